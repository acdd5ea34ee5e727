//! A Keelbox fleet in a [`World`].

mod administrators;
mod counters;
mod releases;
mod reloads;
mod replicas;
mod requests;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures::future::try_join_all;
use keelbox_admin::{Admin, Place};
use keelbox_chain::{HostName, TenantName};
use keelbox_enclave::Enclave;
use keelbox_ledger::{Replica, ReplicaConfig};
use keelbox_machine::{
    Disk, Machine,
    memory::{Loss, MemoryDisk},
};
use keelbox_seal::{Authority, Bundle, LedgerLayout, Peer, ReplicaAddress, Role, Serial};
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

pub use self::releases::Release;
use self::{counters::Counters, releases::Office};
use crate::{
    Shape,
    log::Log,
    world::{Millis, Site, Task, World},
};

/// Where every node keeps its files.
pub const DISK: &str = "/disk";
/// Anything that must happen is given this long. It is far more than any time-out or back-off.
pub const PATIENCE: Millis = 90_000;

type Job = Box<dyn FnOnce(&Enclave) + Send>;

struct Node {
    bundle: Bundle,
    is_copy: bool,
    release: Release,
    /// The process ends when this task does.
    main: Option<Task<()>>,
    jobs: Option<mpsc::UnboundedSender<Job>>,
    /// Set once a replica's present process listens.
    replica: Arc<OnceLock<Weak<Replica>>>,
    registry: Weak<OnceLock<Registry>>,
    elder: Option<reloads::Elder>,
    /// The process had retired when its successor died, and is done with its clients.
    has_relayed: CancellationToken,
}

impl Node {
    fn new(bundle: Bundle, is_copy: bool) -> Self {
        let (release, main, jobs, replica, registry, elder, has_relayed) = Default::default();
        Self { bundle, is_copy, release, main, jobs, replica, registry, elder, has_relayed }
    }
}

pub struct Fleet {
    pub world: World,
    pub shape: Shape,
    pub replicas: Vec<Site>,
    pub hosts: Vec<Site>,
    /// Each clone, and the host that it copies.
    pub clones: BTreeMap<Site, Site>,
    pub names: Vec<TenantName>,
    /// Tenants whose only copy was attacked. They may be refused until it is mended.
    pub exposed: BTreeSet<TenantName>,
    /// Those among them whose bytes may be gone for good.
    pub forfeit: BTreeSet<TenantName>,
    /// When a host's disk was last changed under a running process.
    pub(crate) tampered_at: Option<Millis>,
    /// How long a retired process relays.
    pub relay_for: Duration,
    pub(crate) log: Log,
    pub(crate) authority: Authority,
    /// The administrator's link to the ledger.
    pub(crate) ledger: keelbox_ledger_client::Client,
    pub(crate) is_loaded: bool,
    pub(crate) programs: Option<Arc<crate::programs::Programs>>,
    pub(crate) spoiled_replica: Option<Site>,
    /// A second process of one replica. It is among `replicas` while it lasts.
    pub(crate) twin: Option<Site>,
    nodes: BTreeMap<Site, Node>,
    office: Office,
    admin: Arc<Admin>,
}

fn address(name: &str) -> String {
    format!("{name}:1")
}

impl Fleet {
    /// Starts the ledger and the hosts, and creates tenant `n` on host `n`, wrapping round.
    pub fn start(seed: u64, shape: Shape) -> Self {
        let mut world = World::new(seed);
        let office = world.add_site("admin", None);
        let machine = world.boot(office);
        let mut add = |role: &str, count| -> Vec<Site> {
            (0..count).map(|index| world.add_site(&format!("{role}-{index}"), None)).collect()
        };
        let (replicas, hosts) = (add("ledger", shape.replicas), add("host", shape.hosts));
        let named = |site: &Site| (world.name(*site).to_owned(), address(world.name(*site)));
        let members = replicas.iter().map(named).map(|(name, address)| ReplicaAddress { name, address });
        let layout = LedgerLayout::spread(members.collect(), shape.groups, shape.replicas);
        let places: Vec<_> =
            hosts.iter().map(named).map(|(name, address)| Place { host: parse(&name), address }).collect();

        let authority = Authority::generate(&machine);
        let mut nodes = BTreeMap::new();
        for &site in replicas.iter().chain(&hosts) {
            let role = if hosts.contains(&site) { Role::Enclave } else { Role::Ledger };
            let bundle =
                authority.bundle(&machine, Peer::new(role, world.name(site)), &layout, shape.copies, &[]);
            nodes.insert(site, Node::new(bundle.expect("a bundle"), false));
            let disk = world.disk(site);
            disk.create_dir(Path::new(DISK))
                .and_then(|()| disk.sync_dir(Path::new("/")))
                .expect("a new disk works");
            if role == Role::Ledger {
                Replica::format(&disk.machine(), &nodes[&site].bundle, Path::new(DISK))
                    .expect("a new disk formats");
            }
        }
        let identity = authority.identity(&machine, Peer::new(Role::Administrator, "admin"));
        let office = Office {
            site: office,
            machine,
            identity,
            layout,
            hosts: places.clone(),
            copies: shape.copies,
            recovery: Some(authority.recovery_key()),
        };
        let (admin, ledger) = office.connect(&mut world, Release::default());
        let mut fleet = Self {
            admin,
            ledger,
            log: Log::new(world.clock.clone()),
            names: (0..shape.tenants).map(|index| parse(&format!("t{index}"))).collect(),
            clones: BTreeMap::new(),
            exposed: BTreeSet::new(),
            forfeit: BTreeSet::new(),
            tampered_at: None,
            relay_for: Duration::from_secs(5),
            is_loaded: false,
            programs: None,
            spoiled_replica: None,
            twin: None,
            world,
            shape,
            replicas,
            hosts,
            authority,
            nodes,
            office,
        };
        let old_hosts = if fleet.shape.has_old_tenants { fleet.hosts.clone() } else { Vec::new() };
        old_hosts.iter().for_each(|host| fleet.give_bundle(*host, false));
        fleet.start_all();
        let tenants: Vec<_> = fleet.names.iter().cloned().zip(places.into_iter().cycle()).collect();
        let quota_bytes = fleet.shape.quota_bytes;
        let created = fleet.administer(async move |admin| {
            try_join_all(
                tenants.iter().map(|(name, place)| admin.create(name, quota_bytes, Some(&place.host))),
            )
            .await
        });
        fleet.wait(created).expect("the administrator lives").expect("a healthy fleet creates tenants");
        for host in old_hosts {
            fleet.give_bundle(host, true);
            fleet.restart(host);
        }
        fleet
    }

    /// The replicas, the hosts and the clones.
    pub fn sites(&self) -> Vec<Site> {
        self.nodes.keys().copied().collect()
    }

    pub fn host_name(&self, site: Site) -> HostName {
        parse(&self.nodes[&site].bundle.identity.peer.name)
    }

    /// Where a host runs, unless it has been destroyed.
    pub fn site_of(&self, host: &HostName) -> Option<Site> {
        self.hosts.iter().copied().find(|site| self.host_name(*site) == *host)
    }

    /// Cuts a host's power for good.
    pub fn destroy(&mut self, host: Site) {
        self.world.cut_power(host, Loss::All);
        self.nodes.remove(&host);
        self.hosts.retain(|other| *other != host);
    }

    /// Starts every node that is down.
    pub fn start_all(&mut self) {
        for site in self.sites() {
            if !self.world.is_up(site) {
                self.restart(site);
            }
        }
    }

    /// Starts a node, killing it first if it is up.
    pub fn restart(&mut self, site: Site) {
        let machine = self.world.boot(site);
        self.start_node(site, machine, None);
    }

    fn start_node(&mut self, site: Site, machine: Machine, predecessor: Option<CancellationToken>) {
        let levels = self.nodes[&site].release.levels();
        let machine = Machine { levels: levels.clone(), ..machine };
        let (bundle, listen) = (self.nodes[&site].bundle.clone(), address(self.world.name(site)));
        let (jobs, mut inbox) = mpsc::unbounded_channel::<Job>();
        let (running, counters) = (Arc::new(OnceLock::new()), Counters::new(&self.log));
        let registry = counters.watch();
        let main = if self.replicas.contains(&site) {
            let Shape { retention, volume_bytes, .. } = self.shape;
            let config = ReplicaConfig {
                retention,
                volume_bytes,
                reserve_bytes: 64 << 10,
                advertise: Some(listen.clone()),
                ..ReplicaConfig::new(bundle, DISK, listen)
            };
            let running = running.clone();
            self.world.spawn(site, async move {
                let mut counters = counters;
                let error = match Replica::start(machine, config, &mut counters.registry).await {
                    Ok(replica) => {
                        let replica = Arc::new(replica);
                        running.get_or_init(|| Arc::downgrade(&replica));
                        tokio::select! {
                            biased;
                            error = replica.failed() => error,
                            outdated = levels.outdated() => std::io::Error::other(outdated),
                            None = inbox.recv() => return Arc::into_inner(replica).expect("nobody shares it").stop().await,
                        }
                    }
                    Err(error) => error,
                };
                tracing::warn!(%error, "the replica exits");
            })
        } else {
            let Shape { region, limits, .. } = self.shape.clone();
            let place = self.hosts.iter().position(|&host| host == site);
            let shared = place.zip(self.shape.shared_zones).map(|(place, zones)| (place % zones).to_string());
            let config = keelbox_enclave::Config {
                zone: shared.or(self.shape.has_zones.then(|| bundle.identity.peer.name.clone())),
                region,
                limits,
                predecessor,
                ..keelbox_enclave::Config::new(bundle, DISK.into(), listen)
            };
            self.world.spawn(site, async move {
                let mut counters = counters;
                let started = keelbox_node::start(machine, config, &mut counters.registry).await;
                counters.note_started();
                match started {
                    Ok((enclave, placer)) => loop {
                        tokio::select! {
                            biased;
                            outdated = levels.outdated() => return tracing::warn!(%outdated, "the enclave exits"),
                            job = inbox.recv() => match job {
                                Some(job) => job(&enclave),
                                None => return placer.leave().await,
                            },
                        }
                    },
                    Err(error) => tracing::warn!(%error, "the enclave exits"),
                }
            })
        };
        let node = self.nodes.get_mut(&site).expect("the site is a node's");
        (node.main, node.jobs, node.replica, node.registry) = (Some(main), Some(jobs), running, registry);
        node.has_relayed = CancellationToken::new();
        if self.is_loaded && !self.replicas.contains(&site) {
            self.load(site);
        }
    }

    /// Has a node hand its work over and exit, as SIGTERM does.
    pub fn drain(&mut self, site: Site) {
        self.nodes.get_mut(&site).expect("the site is a node's").jobs = None;
        self.drain_elder(site);
    }

    /// Starts a second enclave with a host's identity, on this disk or else on the host's own.
    pub fn start_clone(&mut self, host: Site, disk: Option<MemoryDisk>) -> Site {
        let (name, is_copy) = (format!("clone-{}", self.world.sites().count()), disk.is_some());
        let site =
            if is_copy { self.world.add_site(&name, disk) } else { self.world.add_site_beside(&name, host) };
        self.nodes.insert(site, Node::new(self.nodes[&host].bundle.clone(), is_copy));
        self.install(site, self.nodes[&host].release);
        self.clones.insert(site, host);
        self.restart(site);
        site
    }

    /// Kills every clone for good. Its host is killed too, as only a restart claims back what a clone has won.
    pub(crate) fn end_clones(&mut self) {
        for (clone, host) in std::mem::take(&mut self.clones) {
            self.nodes.remove(&clone);
            self.world.kill(clone);
            self.world.kill(host);
        }
    }

    /// Starts a second process with a replica's identity at another address, on this disk or else an empty one.
    pub fn start_twin(&mut self, replica: Site, disk: Option<MemoryDisk>) -> Site {
        let site = self.world.add_site(&format!("twin-{}", self.world.sites().count()), disk);
        let bundle = self.nodes[&replica].bundle.clone();
        self.nodes.insert(site, Node::new(bundle, true));
        self.install(site, self.nodes[&replica].release);
        self.replicas.push(site);
        self.twin = Some(site);
        self.restart(site);
        site
    }

    /// Starts a replica's next machine, at another address and on an empty disk. The old one goes on as its twin.
    pub fn replace_replica(&mut self, old: Site) -> Site {
        self.end_twin();
        let site = self.world.add_site(&format!("machine-{}", self.world.sites().count()), None);
        let (mut bundle, machine) = (self.nodes[&old].bundle.clone(), self.world.boot(site));
        let serial = Serial(bundle.identity.serial().0 + 1);
        bundle.identity = self.authority.identity_with(&machine, bundle.identity.peer.clone(), serial);
        bundle.warrant =
            Some(self.authority.warrant(&machine, &bundle.identity).expect("the authority signs"));
        self.nodes.insert(site, Node::new(bundle, false));
        self.replicas.iter_mut().filter(|it| **it == old).for_each(|it| *it = site);
        self.replicas.push(old);
        self.twin = Some(old);
        self.restart(site);
        site
    }

    /// Kills the twin for good. The process that it was to replace must rejoin by itself.
    pub(crate) fn end_twin(&mut self) {
        if let Some(twin) = self.twin.take() {
            self.nodes.remove(&twin);
            self.replicas.retain(|&replica| replica != twin);
            self.world.kill(twin);
        }
    }

    /// Moves the world on by a millisecond. A process that has exited or whose disk has stopped is killed.
    pub fn tick(&mut self) {
        self.world.tick();
        (0..self.hosts.len()).for_each(|host| self.supervise_reload(self.hosts[host]));
        for (&site, node) in &mut self.nodes {
            if node.main.take_if(|main| main.has_ended() || self.world.disk(site).has_stopped()).is_some() {
                self.world.kill(site);
            }
        }
    }

    pub fn run_for(&mut self, millis: Millis) {
        (0..millis).for_each(|_| self.tick());
    }

    /// Runs until `holds`, and says whether that happened within [`PATIENCE`].
    pub fn run_until(&mut self, mut holds: impl FnMut(&mut Self) -> bool) -> bool {
        let deadline = self.world.now() + PATIENCE;
        while !holds(self) {
            if self.world.now() >= deadline {
                return false;
            }
            self.tick();
        }
        true
    }

    /// The task's result, unless its process dies or it outlasts [`PATIENCE`].
    pub fn wait<T>(&mut self, task: Task<T>) -> Option<T> {
        self.run_until(|_| task.has_ended());
        task.result()
    }
}

fn parse<T: std::str::FromStr>(name: &str) -> T {
    name.parse().unwrap_or_else(|_| panic!("{name} is a valid name"))
}
