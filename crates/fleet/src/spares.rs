//! Bundles for a replica's later machines. `init` makes them ahead of time, so a replacement needs no `authority.toml`.
//!
//! ```text
//! spares/NAME/platform.key   seals the spares, and goes to no machine
//! spares/NAME/3.bundle       the bundle with serial 3
//! spares/NAME/taken          the last serial that was given to a machine
//! ```
//!
//! The machines that run groups under one name share its spares and its count.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use keelbox_chain::HostName;
use keelbox_machine::Machine;
use keelbox_seal::{Bundle, Fleet, PlatformKey, Serial, Warrant};

use crate::{Access, FleetFolder, Kind, Node, files, plan::address_of_a_node, port, unit};

/// How many `init` keeps ready for each replica.
const SPARES: u32 = 3;

pub(crate) struct Spares(PathBuf);

/// What `replace` has done.
pub struct Replaced {
    pub node: Node,
    pub spares_left: usize,
}

impl Spares {
    pub fn of(folder: &FleetFolder, node: &Node) -> Self {
        Self(folder.path().join("spares").join(node.identity().as_str()))
    }

    fn bundle(&self, serial: u32) -> PathBuf {
        self.0.join(format!("{serial}.bundle"))
    }

    fn key(&self) -> PathBuf {
        self.0.join("platform.key")
    }

    pub fn taken(&self) -> Result<Serial> {
        let path = self.0.join("taken");
        if !path.try_exists()? {
            return Ok(Serial::default());
        }
        let number = files::text_of(&path, &files::read(&path)?)?.trim().parse();
        number.map(Serial).with_context(|| format!("{} must hold one number", path.display()))
    }

    fn note_taken(&self, serial: u32) -> Result<()> {
        files::write(&self.0.join("taken"), format!("{serial}\n").as_bytes())
    }

    fn open(&self, serial: u32) -> Result<Bundle> {
        Ok(Bundle::read(&self.bundle(serial), &PlatformKey::read(&self.key())?)?)
    }

    /// Issues those that are missing, or are not this fleet's. Returns whether there were any.
    pub fn top_up(
        &self,
        machine: &Machine,
        fleet: &Fleet,
        issue: impl Fn(Serial) -> Result<Bundle>,
    ) -> Result<bool> {
        let taken = self.taken()?.0;
        let is_missing = |&serial: &u32| !self.open(serial).is_ok_and(|it| it.identity.fleet() == *fleet);
        let missing =
            Vec::from_iter((1..=SPARES).filter_map(|step| taken.checked_add(step)).filter(is_missing));
        if PlatformKey::read(&self.key()).is_err() {
            files::write(&self.key(), PlatformKey::generate(machine).to_file_text().as_bytes())?;
        }
        for &serial in &missing {
            let sealed = issue(Serial(serial))?.seal(machine, &PlatformKey::read(&self.key())?);
            files::write(&self.bundle(serial), &sealed)?;
        }
        Ok(!missing.is_empty())
    }

    fn after(&self, serial: u32) -> impl Iterator<Item = u32> {
        (1..=SPARES).filter_map(move |step| serial.checked_add(step)).filter(|&it| self.bundle(it).is_file())
    }
}

impl Access {
    pub fn replica(&self, name: &HostName) -> Result<&Node> {
        let names = || Vec::from_iter(self.replicas.iter().map(|it| it.name.as_str())).join(", ");
        let node = self.replicas.iter().find(|node| node.name == *name);
        node.with_context(|| format!("{name} is none of the fleet's replicas: {}", names()))
    }

    /// Fills `nodes/NAME` beside this file for a new machine at `address`, from the first spare that is later than any
    /// taken here or `known` to the ledger. The file gets the new address too.
    pub fn replace(
        &self,
        name: &HostName,
        address: &str,
        listen: Option<IpAddr>,
        known: Serial,
    ) -> Result<Replaced> {
        let (folder, machine, old) = (FleetFolder::new(self.folder())?, Machine::os(), self.replica(name)?);
        let address = address_of_a_node(address).map_err(anyhow::Error::msg)?;
        // The old machine's own address is of no use on the new one.
        let any = if address.contains(':') { IpAddr::from([0; 16]) } else { IpAddr::from([0; 4]) };
        let same = address.parse().ok().filter(|_| !old.listen.is_unspecified());
        let node = Node { listen: listen.or(same).unwrap_or(any), address, ..old.clone() };
        let ports = |it: &Node| Vec::from_iter(it.ports.keys().map(|port| it.advertised(port)));
        for other in self.replicas.iter().chain(&self.hosts).filter(|other| other.name != *name) {
            let shared = ports(other).into_iter().find(|it| ports(&node).contains(it));
            ensure!(shared.is_none(), "{} is at {} already", other.name, shared.unwrap_or_default());
        }

        let spares = Spares::of(&folder, &node);
        // Another operator's copy of the spares has been used, and `init` must make the next ones from there.
        if known > spares.taken()? && spares.0.is_dir() {
            spares.note_taken(known.0)?;
        }
        let serial = spares.after(spares.taken()?.0).next().with_context(|| no_spare(name, &spares.0))?;
        let mut spare = spares.open(serial)?;
        ensure!(
            spare.identity.fleet() == self.credential.fleet() && spare.ledger.groups == self.ledger.groups,
            "{} is another fleet's",
            spares.0.display()
        );
        let warrant = Some(Warrant::issue(&machine, &self.credential, &spare.identity)?);
        let mut access = self.clone();
        access.replicas.iter_mut().filter(|it| it.name == *name).for_each(|it| *it = node.clone());
        let listed = node.takes.as_ref().map_or(name.to_string(), |it| format!("{}/{}", it.from, it.group));
        for replica in access.ledger.replicas.iter_mut().filter(|it| it.name == listed) {
            replica.address = node.advertised(port::PEERS);
        }

        // First, so that a run which is cut short gives no serial out twice.
        spares.note_taken(serial)?;
        let (paths, key) = (folder.node(name), PlatformKey::generate(&machine));
        files::write(&paths.platform_key, key.to_file_text().as_bytes())?;
        (spare.ledger, spare.warrant) = (access.ledger.clone(), warrant);
        files::write(&paths.bundle, &spare.seal(&machine, &key))?;
        files::write_public(&folder.unit(&node), unit::text(Kind::Replica, &node).as_bytes())?;
        access.write(&self.path)?;
        files::remove(&spares.bundle(serial))?;
        Ok(Replaced { node, spares_left: spares.after(serial).count() })
    }
}

fn no_spare(name: &HostName, folder: &Path) -> String {
    format!(
        "{} has no spare bundle for {name}. Copy it from the fleet's folder, or run `keelbox init` again, which needs \
         authority.toml",
        folder.display()
    )
}
