//! The folder that `keelbox init` and `keelbox dev` fill with a fleet's keys and bundles.
//!
//! ```text
//! authority.toml   the root of trust, the ledger's id, and the plan that was last applied
//! admin.toml       the administrator's credential, and where the nodes are
//! archiver/        a credential that reads only heads and ciphertext, and a systemd unit
//! ca.pem           what clients trust
//! nodes/NAME/      bundle, platform.key and a systemd unit
//! spares/NAME/     bundles for a replica's later machines
//! unfinished       only until the first admin.toml is written
//! ```

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use keelbox_chain::{Head, HostName};
use keelbox_machine::Machine;
use keelbox_seal::{
    Authority, Bundle, Edition, FIRST_LABEL, Identity, LedgerId, Peer, PlatformKey, RecoveryKey, Role, Serial,
};
use serde::{Deserialize, Serialize};

use crate::{
    Access, Audited, Kind, Node, Plan,
    files::{self, Source, Version1},
    port,
    spares::Spares,
    unit,
};

/// Each node's files take six syncs, which a disk does much faster side by side.
const ISSUING_THREADS: usize = 16;

pub struct FleetFolder(PathBuf);

#[derive(Serialize, Deserialize)]
struct Root {
    version: Version1,
    #[serde(with = "files::packed")]
    authority: Authority,
    plan: Plan,
    /// False while some bundles may still be those of another plan.
    applied: bool,
}

/// What is stored in its place if the ledger has an id, which release 0.8.0 would drop from a file that it could read.
#[derive(Serialize, Deserialize)]
struct Root2 {
    version: u32,
    #[serde(with = "files::packed")]
    ledger_id: LedgerId,
    #[serde(with = "files::packed")]
    authority: Authority,
    plan: Plan,
    applied: bool,
}

#[derive(Deserialize)]
struct RootVersion {
    version: u32,
}

impl Root {
    fn unapplied(authority: Authority, plan: &Plan) -> Self {
        Self { version: Version1, authority, plan: plan.clone(), applied: false }
    }

    fn read(path: &Path) -> Result<Self> {
        let source = Source::read(path)?;
        if !source.parse().is_ok_and(|RootVersion { version }| version == 2) {
            return source.parse();
        }
        let Root2 { ledger_id, mut authority, plan, applied, .. } = source.parse()?;
        authority.ledger = ledger_id;
        Ok(Self { version: Version1, authority, plan, applied })
    }

    fn write(&self, path: &Path) -> Result<()> {
        const COMMENT: &str = "Whoever has this file can read every tenant. Keep it offline.";
        if self.authority.ledger.is_first() {
            return files::write_toml(path, COMMENT, self);
        }
        let (ledger_id, authority, plan) = (self.authority.ledger, self.authority.clone(), self.plan.clone());
        files::write_toml(
            path,
            COMMENT,
            &Root2 { version: 2, ledger_id, authority, plan, applied: self.applied },
        )
    }
}

impl FleetFolder {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path)?))
    }

    /// The one that holds this file, for issuing credentials that work where it does.
    pub fn beside(access: &Access) -> Result<Self> {
        let folder = Self::new(access.folder())?;
        if let Some(root) = folder.root()? {
            folder.require_ledger(&root, &access.path, access.credential.ledger())?;
        }
        Ok(folder)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn ca(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn admin_config(&self) -> PathBuf {
        self.0.join("admin.toml")
    }

    pub fn node(&self, name: &HostName) -> NodeFiles {
        NodeFiles::inside(&self.0.join("nodes").join(name.as_str()))
    }

    fn root_file(&self) -> PathBuf {
        self.0.join("authority.toml")
    }

    /// It holds the new fleet's certificate, so it says nothing of another fleet's keys that are put beside it. It is
    /// no part of `authority.toml`, as a backup of that outlives the time when the fleet was new.
    fn unfinished_mark(&self) -> PathBuf {
        self.0.join("unfinished")
    }

    /// Whether the fleet is sure to have no data, since it has never had an administrator to create a tenant.
    pub fn is_new(&self) -> Result<bool> {
        let mark = fs::read_to_string(self.unfinished_mark());
        Ok(self.root()?.is_none_or(|root| mark.is_ok_and(|ca| ca == root.authority.ca_pem())))
    }

    fn root(&self) -> Result<Option<Root>> {
        let path = self.root_file();
        if path.try_exists()? {
            let root = Root::read(&path)?;
            // The file is kept offline, so another fleet's may come back in its place.
            let bare = |pem: &str| pem.split_whitespace().collect::<String>();
            ensure!(
                fs::read_to_string(self.ca())
                    .map_or(true, |ca| bare(&ca).contains(&bare(&root.authority.ca_pem()))),
                "{} and the ca.pem beside it are of different fleets; remove the one that does not belong",
                path.display()
            );
            // So may a backup from before a recovery, whose bundles this fleet would refuse.
            if let Some((file, ledger)) = self.ledger_in_use() {
                self.require_ledger(&root, &file, ledger)?;
            }
            return Ok(Some(root));
        }
        // New keys would replace the only bundles that can open the tenants' data.
        ensure!(
            !self.0.join("nodes").exists(),
            "{} is missing, but its folder holds a fleet's bundles; put it back, or use another folder",
            path.display()
        );
        Ok(None)
    }

    /// The id in the files that were last made here, and one such file. The first operator's may have been thrown away.
    fn ledger_in_use(&self) -> Option<(PathBuf, LedgerId)> {
        if let Ok(access) = Access::read(&self.admin_config()) {
            return Some((self.admin_config(), access.credential.ledger()));
        }
        fs::read_dir(self.0.join("nodes")).ok()?.flatten().find_map(|node| {
            let files = NodeFiles::inside(&node.path());
            let ledger = files.open().ok()?.identity.ledger();
            Some((files.bundle, ledger))
        })
    }

    fn require_ledger(&self, root: &Root, file: &Path, ledger: LedgerId) -> Result<()> {
        ensure!(
            ledger == root.authority.ledger,
            "{} and {} are of different ledgers. Use the authority.toml that the latter's fleet was made with. If it is \
             lost, give this one the lines `version = {}` and `ledger_id = \"{ledger}\"` at its top, in place of its own",
            self.root_file().display(),
            file.display(),
            if ledger.is_first() { 1 } else { 2 }
        );
        Ok(())
    }

    fn save(&self, root: &Root) -> Result<()> {
        root.write(&self.root_file())
    }

    /// The plan that this folder was last given, or `None` if it holds no fleet yet.
    pub fn plan(&self) -> Result<Option<Plan>> {
        Ok(self.root()?.map(|root| root.plan))
    }

    /// For a fleet that has only the keys of an earlier one. Its ledger gets an id of its own, and is to be as `plan` has it.
    pub fn start_another_ledger(&self, plan: &Plan) -> Result<()> {
        let Some(Root { mut authority, applied, .. }) = self.root()? else {
            bail!(
                "{} is missing, and new keys could open nothing of the lost fleet. Put a copy of that fleet's authority.toml \
                 there, or for a fleet that is all new, leave out --new-ledger",
                self.root_file().display()
            );
        };
        if self.0.join("nodes").exists() || self.admin_config().exists() {
            let was_cut_short = !applied && !authority.ledger.is_first();
            ensure!(
                was_cut_short,
                "{} holds a fleet's files; for --new-ledger, put a copy of its authority.toml in an empty folder. If this \
                 is that folder, its ledger is new already: leave the flag out",
                self.0.display()
            );
            return Ok(());
        }
        authority.ledger = LedgerId(Machine::os().random());
        self.save(&Root::unapplied(authority, plan))
    }

    /// After [`start_another_ledger`](Self::start_another_ledger) and [`apply`](Self::apply).
    pub fn note_new_ledger(&self) -> Result<()> {
        let path = self.admin_config();
        Access { drew_ledger_id: true, ..Access::read(&path)? }.write(&path)
    }

    /// Creates the fleet's keys, or keeps those that exist, and writes what `plan` changes.
    /// Returns the nodes that have new files.
    pub fn apply(&self, plan: &Plan) -> Result<Vec<HostName>> {
        let machine = Machine::os();
        let root = self.root()?;
        let plan = &Plan { ring: root.as_ref().map_or(plan, |root| &root.plan).ring.clone(), ..plan.clone() };
        let layout = plan.layout();
        let (authority, before) = match root {
            Some(Root { authority, plan: before, applied, .. }) => {
                ensure!(
                    before.layout().groups == layout.groups,
                    "the replicas' names, ledger_groups and ledger_group_size of the fleet in {} cannot \
                     change; to replace or move a replica, keep its name, and to add a machine, have it take a group. \
                     For a new fleet on empty disks, add --new-ledger",
                    self.0.display()
                );
                if applied {
                    self.refuse_to_drop_edits(&before, plan)?;
                }
                (authority, applied.then_some(before))
            }
            None => {
                let authority = Authority::generate(&machine);
                files::write(&self.unfinished_mark(), authority.ca_pem().as_bytes())?;
                (authority, None)
            }
        };
        // A run that fails half way leaves no bundle to be trusted, so what can be checked first is.
        for (_, node) in plan.nodes() {
            let key = self.node(&node.name).platform_key;
            if key.exists() {
                PlatformKey::read(&key)?;
            }
        }
        let mut root = Root::unapplied(authority, plan);
        self.save(&root)?;
        let common = |plan: &Plan| (plan.layout(), plan.copies, plan.client_names.clone());
        let before = before.filter(|before| common(before) == common(plan));
        let is_current = |&(kind, node): &(Kind, &Node)| {
            before.iter().flat_map(Plan::nodes).any(|old| old == (kind, node))
                && self
                    .node(&node.name)
                    .open()
                    .is_ok_and(|it| it.keyring().is_none_or(|keys| keys.has_own_key()))
                && fs::read_to_string(self.unit(node)).is_ok_and(|found| found == unit::text(kind, node))
        };
        let changed: Vec<_> = plan.nodes().filter(|node| !is_current(node)).collect();
        let found = Access::read(&self.admin_config()).ok();
        // The clock, since the folder may have come from a backup.
        let seconds = machine.wall_time().as_secs();
        let edition = Edition(found.as_ref().map_or(0, |it| it.edition.0.saturating_add(1)).max(seconds));
        thread::scope(|scope| {
            let issue = |share: &[_]| {
                share.iter().try_for_each(|&(kind, node)| self.issue(&machine, &root, kind, node, edition))
            };
            let shares = changed.chunks(changed.len().div_ceil(ISSUING_THREADS).max(1));
            let threads: Vec<_> = shares.map(|share| scope.spawn(move || issue(share))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("issuing does not panic"))
        })?;
        files::write_public(&self.ca(), root.authority.ca_pem().as_bytes())?;
        files::remove(&self.unfinished_mark())?;
        let access = Self::access(&root, Peer::new(Role::Administrator, FIRST_LABEL));
        let drew_ledger_id = found.as_ref().is_some_and(|it| it.drew_ledger_id);
        // An issued credential that has been put in the first one's place may be the last operator's.
        let found = found.map(|found| found.credential);
        let issued =
            found.filter(|it| it.fleet() == access.credential.fleet() && it.peer.name != FIRST_LABEL);
        Access {
            credential: issued.unwrap_or(access.credential),
            copies: Some(plan.copies),
            edition,
            drew_ledger_id,
            replicas: plan.replicas.clone(),
            hosts: plan.hosts.clone(),
            ..access
        }
        .write(&self.admin_config())?;
        let archiver = self.0.join("archiver");
        Access { hosts: plan.hosts.clone(), ..Self::access(&root, Peer::new(Role::Archiver, "archiver")) }
            .write(&archiver.join("archiver.toml"))?;
        files::write_public(&archiver.join("keelbox-archiver.service"), unit::archiver().as_bytes())?;
        files::write_public(&self.0.join(crate::targets::FILE), crate::targets::text(plan).as_bytes())?;
        root.applied = true;
        self.save(&root)?;
        Ok(changed.iter().map(|(_, node)| node.name.clone()).collect())
    }

    fn issue(&self, machine: &Machine, root: &Root, kind: Kind, node: &Node, edition: Edition) -> Result<()> {
        let paths = self.node(&node.name);
        if !paths.platform_key.exists() {
            files::write(&paths.platform_key, PlatformKey::generate(machine).to_file_text().as_bytes())?;
        }
        let serial = if kind == Kind::Replica { Spares::of(self, node).taken()? } else { Serial::default() };
        let mut bundle = Self::bundle(machine, root, kind, node, serial)?;
        bundle.edition = edition;
        if serial > Serial::default() {
            bundle.warrant = Some(root.authority.warrant(machine, &bundle.identity)?);
        }
        files::write(&paths.bundle, &bundle.seal(machine, &PlatformKey::read(&paths.platform_key)?))?;
        files::write_public(&self.unit(node), unit::text(kind, node).as_bytes())
    }

    fn bundle(machine: &Machine, root: &Root, kind: Kind, node: &Node, serial: Serial) -> Result<Bundle> {
        let Root { authority, plan, .. } = root;
        let names = [std::slice::from_ref(&node.address), &plan.client_names].concat();
        let peer = Peer::new(kind.role(), node.identity().as_str());
        let mut bundle = authority.bundle(machine, peer.clone(), &plan.layout(), plan.copies, &names)?;
        bundle.identity = authority.identity_with(machine, peer, serial);
        Ok(bundle)
    }

    /// Gives each replica the spare bundles that it lacks. Returns whether it has written any.
    pub fn top_up_spares(&self) -> Result<bool> {
        let root = &self.root()?.with_context(|| format!("{} is missing", self.root_file().display()))?;
        let fleet = &Access::read(&self.admin_config())?.credential.fleet();
        let top_up = |node| {
            let machine = Machine::os();
            let issue = |serial| Self::bundle(&machine, root, Kind::Replica, node, serial);
            Spares::of(self, node).top_up(&machine, fleet, issue)
        };
        thread::scope(|scope| {
            let members = root.plan.replicas.iter().filter(|node| node.takes.is_none());
            let threads: Vec<_> = members.map(|node| scope.spawn(move || top_up(node))).collect();
            threads
                .into_iter()
                .try_fold(false, |any, it| Ok(it.join().expect("issuing does not panic")? || any))
        })
    }

    pub(crate) fn unit(&self, node: &Node) -> PathBuf {
        self.node(&node.name).bundle.with_file_name(format!("keelbox-{}.service", node.name))
    }

    fn refuse_to_drop_edits(&self, before: &Plan, plan: &Plan) -> Result<()> {
        let before: BTreeMap<_, _> = before.nodes().map(|(kind, node)| (&node.name, (kind, node))).collect();
        for (kind, node) in plan.nodes() {
            let (path, Some(&(old_kind, old))) = (self.unit(node), before.get(&node.name)) else { continue };
            let found = fs::read_to_string(&path).unwrap_or_default();
            let written = [unit::text, unit::of_earlier_releases]
                .map(|text| [text(old_kind, old), text(kind, node)])
                .concat();
            let edited = unit::edited_line(&found, &written).map(|line| (line, "be lost"));
            if let Some((line, fate)) =
                edited.or(unit::removed_line(&found, &written).map(|it| (it, "come back")))
            {
                bail!(
                    "{} was changed by hand, and this line would {fate}:\n  {line}\nGive a flag as a key of the \
                     fleet file, such as memory = \"2GiB\", and anything else with `systemctl edit`. Then delete the \
                     unit, and run this again.",
                    path.display()
                );
            }
        }
        Ok(())
    }

    fn access(root: &Root, peer: Peer) -> Access {
        Access {
            version: Version1,
            credential: root.authority.identity(&Machine::os(), peer),
            copies: None,
            edition: Edition::default(),
            drew_ledger_id: false,
            audits: None,
            ledger: root.plan.layout(),
            replicas: Vec::new(),
            hosts: Vec::new(),
            path: PathBuf::new(),
        }
    }

    /// `None` while `authority.toml` is kept elsewhere.
    pub fn recovery_key(access: &Access) -> Result<Option<RecoveryKey>> {
        if !Self::new(access.folder())?.root_file().try_exists()? {
            return Ok(None);
        }
        Ok(Self::beside(access)?.root()?.map(|root| root.authority.recovery_key()))
    }

    /// A credential that the authority signs, so that it works before any roster lists it.
    pub fn credential(&self, peer: Peer) -> Result<Identity> {
        let root = self.root()?.with_context(|| format!("{} is missing", self.root_file().display()))?;
        Ok(root.authority.identity(&Machine::os(), peer))
    }

    /// Issues a credential that can read one tenant's chain from the ledger, and do nothing else.
    pub fn auditor(&self, head: &Head) -> Result<Access> {
        let root = self.root()?.with_context(|| format!("{} is missing", self.root_file().display()))?;
        let audits =
            Audited { tenant: head.descriptor().name.clone(), public_key: head.descriptor().public_key };
        Ok(Access { audits: Some(audits), ..Self::access(&root, Peer::auditor(head)) })
    }
}

/// The two files that a node starts from. Both lie outside its disk.
pub struct NodeFiles {
    pub bundle: PathBuf,
    pub platform_key: PathBuf,
}

impl NodeFiles {
    pub(crate) fn inside(folder: &Path) -> Self {
        Self { bundle: folder.join("bundle"), platform_key: folder.join("platform.key") }
    }

    pub fn open(&self) -> Result<Bundle> {
        Ok(Bundle::read(&self.bundle, &PlatformKey::read(&self.platform_key)?)?)
    }

    /// The arguments of `keelbox` that run `node` from these files.
    pub fn arguments(&self, kind: Kind, node: &Node) -> Vec<String> {
        [vec![kind.role().to_string()], self.flags(node)].concat()
    }

    pub(crate) fn flags(&self, node: &Node) -> Vec<String> {
        let mut arguments = Vec::new();
        let paths = [("bundle", &self.bundle), ("platform-key", &self.platform_key), ("disk", &node.disk)];
        arguments
            .extend(paths.iter().flat_map(|(flag, path)| [format!("--{flag}"), path.display().to_string()]));
        arguments.extend(node.ports.keys().flat_map(|port| [format!("--{port}"), node.bound(port)]));
        arguments.extend(node.takes.iter().flat_map(|takes| ["--group".to_owned(), takes.group.to_string()]));
        // Left out when it says nothing new, so that a clone with other ports advertises its own.
        if node.advertised(port::PEERS) != node.bound(port::PEERS) {
            arguments.extend(["--advertise".to_owned(), node.advertised(port::PEERS)]);
        }
        arguments.extend(node.zone.iter().flat_map(|zone| ["--zone".to_owned(), zone.clone()]));
        arguments.extend(node.settings.arguments());
        arguments
    }
}
