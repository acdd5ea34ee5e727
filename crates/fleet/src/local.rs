//! The plan of a `keelbox dev` fleet: every node on this machine, inside one folder.

use std::{
    fs::{self, File},
    net::Ipv4Addr,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use keelbox_seal::LedgerLayout;

use crate::{
    Delay, FleetFolder, Kind, Node, Plan, Ports, files,
    plan::{DEFAULT_COPIES, MAX_GROUPS},
};

const DEFAULT_HOSTS: usize = 3;
const DEFAULT_REPLICAS: usize = 3;
const DEFAULT_TENANTS_PER_HOST: usize = 2;
/// How long a process that is already stopping may take to let go of a folder.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

/// What was asked for. `None` keeps what the folder has, or takes the default in a new one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    pub hosts: Option<usize>,
    pub tenants: Option<usize>,
    pub copies: Option<usize>,
    pub ledger_replicas: Option<usize>,
    pub ledger_groups: Option<usize>,
}

/// A folder whose bundles are written and whose ports are reserved. Only one exists for a folder at a time.
pub struct LocalFleet {
    pub folder: FleetFolder,
    pub plan: Plan,
    /// How many numbered tenants the fleet starts with.
    pub tenants: usize,
    /// A port for a [`Delay`] before each replica, and as many again for each further [`Delay::MAX_HOSTS`] hosts.
    pub delay_ports: Vec<u16>,
    _ports: Ports,
    _lock: File,
}

impl LocalFleet {
    pub fn prepare(dir: &Path, shape: Shape) -> Result<Self> {
        let folder = FleetFolder::new(dir)?;
        let lock = lock(folder.path(), "another `keelbox dev`")?;
        let before = folder.plan()?;
        let count_file = folder.path().join("tenant-count");
        ensure!(before.is_none() || count_file.exists(), "{} was made by `keelbox init`", dir.display());
        let mut plan = grow(folder.path(), before.clone(), shape)?;
        if before.is_none() {
            for (_, Node { disk, .. }) in plan.nodes() {
                let is_used = fs::read_dir(disk).is_ok_and(|mut entries| entries.next().is_some());
                ensure!(!is_used, "{} holds files of no known fleet; use another --dir", disk.display());
            }
            files::write(&unformatted(&folder), b"")?;
        }
        let stored = fs::read_to_string(&count_file).ok().and_then(|text| text.trim().parse().ok());
        let tenants = shape.tenants.or(stored).unwrap_or(DEFAULT_TENANTS_PER_HOST * plan.hosts.len());
        files::write(&count_file, format!("{tenants}\n").as_bytes())?;
        // From here on the file would describe processes that are gone.
        let _ = fs::remove_file(folder.path().join("cluster.json"));
        for replica in &plan.replicas {
            self::lock(&replica.disk, "a ledger replica that was started by hand")?;
        }
        let delays_file = folder.path().join("delay-ports");
        let stored = fs::read_to_string(&delays_file).unwrap_or_default();
        let mut delay_ports: Vec<u16> = stored.lines().flat_map(str::parse).collect();
        delay_ports.resize(plan.replicas.len() * plan.hosts.len().div_ceil(Delay::MAX_HOSTS), 0);
        let mut ports = Ports::new()?;
        let wanted = plan.replicas.iter_mut().chain(&mut plan.hosts).flat_map(|node| node.ports.values_mut());
        for port in wanted.chain(&mut delay_ports).filter(|port| !ports.keep(**port)).collect::<Vec<_>>() {
            *port = ports.take()?;
        }
        let lines: String = delay_ports.iter().map(|port| format!("{port}\n")).collect();
        files::write(&delays_file, lines.as_bytes())?;
        folder.apply(&plan)?;
        Ok(Self { folder, plan, tenants, delay_ports, _ports: ports, _lock: lock })
    }

    /// Gives each replica of a new fleet to `format`. Once a replica may have run, this does nothing, so
    /// emptied disks are never taken for a new ledger.
    pub fn format_once(&self, format: impl Fn(&Node) -> Result<()>) -> Result<()> {
        let marker = unformatted(&self.folder);
        if marker.exists() {
            for replica in &self.plan.replicas {
                // An earlier attempt may have been cut short.
                fs::remove_dir_all(&replica.disk)?;
                format(replica)?;
            }
            fs::remove_file(marker)?;
            File::open(self.folder.path())?.sync_all()?;
        }
        Ok(())
    }
}

fn unformatted(folder: &FleetFolder) -> std::path::PathBuf {
    folder.path().join("ledger-is-unformatted")
}

/// Creates a folder and takes it for this process alone, until the file is dropped.
pub fn lock(dir: &Path, rival: &str) -> Result<File> {
    let opened = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let folder = opened.with_context(|| format!("cannot use the folder {}", dir.display()))?;
    let give_up = Instant::now() + LOCK_PATIENCE;
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(fs::TryLockError::WouldBlock) if Instant::now() < give_up => {
                thread::sleep(Duration::from_millis(20));
            }
            Err(fs::TryLockError::WouldBlock) => bail!("{} is in use by {rival}", dir.display()),
            Err(error) => bail!("cannot lock {}: {error}", dir.display()),
        }
    }
}

/// The plan for `shape`, in which new ports are 0.
fn grow(dir: &Path, before: Option<Plan>, shape: Shape) -> Result<Plan> {
    let node = |kind: Kind, name: String| Node {
        takes: None,
        zone: None,
        settings: Default::default(),
        disk: dir.join(&name),
        name: name.parse().expect("a word and a number make a name"),
        address: Ipv4Addr::LOCALHOST.to_string(),
        listen: Ipv4Addr::LOCALHOST.into(),
        ports: kind.default_ports().iter().map(|&(port, _)| (port.to_owned(), 0)).collect(),
    };
    let mut plan = match before {
        Some(plan) => plan,
        None => {
            let hosts = shape.hosts.unwrap_or(DEFAULT_HOSTS);
            let replicas = shape.ledger_replicas.unwrap_or(DEFAULT_REPLICAS);
            let size = if replicas <= 5 { replicas } else { DEFAULT_REPLICAS };
            let least_groups = replicas.div_ceil(size);
            let groups = shape
                .ledger_groups
                .unwrap_or(hosts.div_ceil(LedgerLayout::HOSTS_PER_GROUP).max(least_groups));
            ensure!(
                (least_groups..=MAX_GROUPS).contains(&groups),
                "with {replicas} replicas, --ledger-groups must be from {least_groups} to {MAX_GROUPS}"
            );
            Plan {
                copies: shape.copies.unwrap_or(hosts.min(DEFAULT_COPIES)),
                ring: Vec::new(),
                client_names: vec!["localhost".to_owned()],
                ledger_groups: groups,
                ledger_group_size: size,
                replicas: (0..replicas).map(|index| node(Kind::Replica, format!("ledger-{index}"))).collect(),
                hosts: (0..hosts).map(|index| node(Kind::Host, format!("host-{index}"))).collect(),
            }
        }
    };
    let more = plan.hosts.len()..shape.hosts.unwrap_or_default();
    plan.hosts.extend(more.map(|index| node(Kind::Host, format!("host-{index}"))));
    for (flag, asked, has) in [
        ("--hosts", shape.hosts, plan.hosts.len()),
        ("--copies", shape.copies, plan.copies),
        ("--ledger-replicas", shape.ledger_replicas, plan.replicas.len()),
        ("--ledger-groups", shape.ledger_groups, plan.ledger_groups),
    ] {
        let dir = dir.display();
        ensure!(
            asked.is_none_or(|asked| asked == has),
            "the fleet in {dir} has {flag} {has}; use another --dir"
        );
    }
    ensure!(plan.copies <= plan.hosts.len(), "--copies {} needs as many --hosts", plan.copies);
    // The folder may have been moved or copied.
    for node in plan.replicas.iter_mut().chain(&mut plan.hosts) {
        node.disk = dir.join(node.name.as_str());
    }
    Ok(plan)
}
