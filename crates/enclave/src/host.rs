//! One enclave process: what its tenants share, and the table of those tenants.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use keelbox_chain::{Head, Owner, RunId, TenantName};
use keelbox_ledger::{Client, ClientConfig};
use keelbox_machine::Machine;
use keelbox_mirror::Mirrors;
use keelbox_region::Store;
use keelbox_seal::{FleetKey, LedgerLayout};
use keelbox_wire::{Node, Services};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config, Error, Limits, Tenant, life::Order, metrics::Metrics, placement::Placer, relay::Relays,
    turns::Turns,
};

/// A dead predecessor's last fence can land after the first read of the heads, so they are soon read again.
const FIRST_SWEEP_GAP: Duration = Duration::from_secs(8);
const SWEEP_GAP: Duration = Duration::from_secs(120);
const SPACE_INTERVAL: Duration = Duration::from_secs(1);
/// How long writes are turned away after the ledger has said that it is full.
const LEDGER_FULL_PAUSE: Duration = Duration::from_secs(15);

/// A name and a port. The host chooses it, and it goes into fences and answers that other hosts must read.
const MAX_ADDRESS_BYTES: usize = 260;

/// A running enclave. Cheap to clone.
#[derive(Clone)]
pub struct Enclave {
    pub(crate) host: Arc<Host>,
}

pub(crate) struct Host {
    pub machine: Machine,
    pub me: Owner,
    pub node: Node,
    pub ledger: Client,
    pub layout: LedgerLayout,
    pub store: Store,
    pub mirrors: Mirrors,
    pub keys: FleetKey,
    /// How many hosts keep each new tenant's region.
    pub copies: usize,
    pub limits: Limits,
    pub verify_full: bool,
    pub metrics: Metrics,
    pub relays: Relays,
    pub placer: Placer,
    pub boots: Semaphore,
    pub chores: Semaphore,
    pub turns: Turns,
    /// Cancelled when the process begins to shut down.
    pub stopping: CancellationToken,
    /// An entry stays when its tenant leaves, as it remembers not to fight for it.
    tenants: RwLock<BTreeMap<TenantName, Tenant>>,
    /// The ledger groups whose heads have yet to be read once.
    unread_groups: watch::Sender<usize>,
    ledger_full_until: Mutex<BTreeMap<usize, Instant>>,
}

impl Enclave {
    /// Starts the enclave, and returns once its peer port is open. Tenants boot in the background.
    pub async fn start(machine: Machine, config: Config, registry: &mut Registry) -> io::Result<Self> {
        let Config { bundle, limits, .. } = config;
        let keys = bundle.fleet_key.ok_or_else(|| io::Error::other("the bundle is not an enclave's"))?;
        let listener = machine.net.listen(&config.peers).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", config.peers))
        })?;
        let me = Owner {
            host: bundle.identity.peer.name.parse().map_err(io::Error::other)?,
            address: config.advertise.unwrap_or_else(|| listener.address()),
            run: RunId(machine.random()),
        };
        if me.address.len() > MAX_ADDRESS_BYTES {
            return Err(io::Error::other(format!(
                "the address to advertise is over {MAX_ADDRESS_BYTES} bytes"
            )));
        }
        let node = Node::new(machine.clone(), &bundle.identity, config.via)?;
        let link = ClientConfig { added_rtt: config.ledger_rtt, presence: Some(me.clone()) };
        let ledger = Client::start(machine.clone(), node.clone(), bundle.ledger.clone(), link);
        let store = Store::new(machine.clone(), &config.disk, config.region);
        check_space(&machine, &store).await;
        tokio::spawn(watch_space(machine.clone(), store.clone()));
        let mirrors = Mirrors::new(
            machine.clone(),
            node.clone(),
            ledger.clone(),
            store.clone(),
            keys.clone(),
            me.clone(),
            registry,
        );
        let groups = bundle.ledger.groups.len();
        let host = Arc::new(Host {
            metrics: Metrics::register(registry),
            relays: Relays::default(),
            placer: Placer::new(&node, groups),
            boots: Semaphore::new(limits.boots_at_once),
            chores: Semaphore::new(limits.chores_at_once),
            turns: Turns::new(limits.commits_per_second, limits.commit_wait),
            stopping: CancellationToken::new(),
            tenants: RwLock::default(),
            unread_groups: watch::Sender::new(groups),
            ledger_full_until: Mutex::default(),
            layout: bundle.ledger,
            copies: bundle.copies,
            verify_full: config.verify_full,
            machine,
            me,
            node,
            ledger,
            store,
            mirrors,
            keys,
            limits,
        });
        let enclave = Self { host: host.clone() };
        crate::metrics::register_census(&enclave, registry);

        let mut services = Services::new();
        host.mirrors.register(&mut services);
        crate::relay::register(&enclave, &mut services);
        crate::placement::start(&enclave, &mut services);
        crate::admin::register(&enclave, &config.disk, &mut services);
        tokio::spawn(host.node.serve(listener, services));
        for group in 0..groups {
            tokio::spawn(host.clone().sweep(group));
        }
        Ok(enclave)
    }

    pub fn machine(&self) -> &Machine {
        &self.host.machine
    }

    /// This process, as fences name it.
    pub fn me(&self) -> &Owner {
        &self.host.me
    }

    /// Whether every ledger group has said which tenants this host owns.
    pub fn knows_its_tenants(&self) -> bool {
        *self.host.unread_groups.borrow() == 0
    }

    /// The tenants that this enclave serves, or is trying to.
    pub fn tenants(&self) -> Vec<Tenant> {
        self.host.tenants.read().values().filter(|tenant| !tenant.is_elsewhere()).cloned().collect()
    }

    /// Takes no more requests, and returns once those under way have their replies.
    pub async fn drain(&self) {
        self.host.stopping.cancel();
        let tenants = self.tenants();
        let stopped = futures::future::join_all(tenants.iter().map(Tenant::stopped));
        // A boot that is waiting for the ledger has nobody to answer.
        let _ = timeout(self.host.limits.stall + Duration::from_secs(1), stopped).await;
        self.host.mirrors.stop();
    }
}

impl Host {
    pub fn known(&self, name: &TenantName) -> Option<Tenant> {
        self.tenants.read().get(name).cloned()
    }

    /// The tenant's entry, made at rest if there is none.
    pub fn entry(self: &Arc<Self>, name: &TenantName) -> Tenant {
        self.tenants.write().entry(name.clone()).or_insert_with(|| Tenant::start(self, name)).clone()
    }

    /// The newest head of a name, with its signatures checked. It may be a tombstone.
    pub async fn head(&self, name: &TenantName) -> Result<Head, Error> {
        let head = timeout(self.limits.boot_wait, self.ledger.head(name)).await;
        let head = head.map_err(|_| ledger_out_of_reach())?.ok_or(Error::NoSuchTenant)?;
        checked(head)
    }

    /// Reads one group's heads now and then, and takes up whatever they give this host to do.
    async fn sweep(self: Arc<Self>, group: usize) {
        for round in 0.. {
            for head in self.ledger.heads_of(group, &self.me.host).await {
                self.take_up(head);
            }
            if round == 0 {
                self.unread_groups.send_modify(|unread| *unread -= 1);
            }
            sleep(self.machine.jitter(if round == 0 { FIRST_SWEEP_GAP } else { SWEEP_GAP })).await;
        }
    }

    /// Boots, keeps or removes this host's copy of a tenant, as `head` says.
    pub fn take_up(self: &Arc<Self>, head: Head) {
        self.mirrors.hold(&head);
        let descriptor = head.descriptor();
        if descriptor.owner.host == self.me.host && !head.is_deleted() {
            self.entry(&descriptor.name).adopt(head.clone());
        } else if let Some(tenant) = self.known(&descriptor.name) {
            tenant.order(Order::Notice(head.clone()));
        }
    }

    /// A mirror watches only the tenants that it knows of, and an owner can die before it has told any.
    pub fn watch_if_mirror(&self, head: &Head) {
        if head.descriptor().mirrors.contains(&self.me.host) {
            self.mirrors.hold(head);
        }
    }

    pub fn note_ledger_full(&self, group: usize) {
        self.ledger_full_until.lock().insert(group, Instant::now() + LEDGER_FULL_PAUSE);
    }

    /// Until when writes to a group are turned away, if it has been full.
    pub fn ledger_full_until(&self, group: usize) -> Option<Instant> {
        self.ledger_full_until.lock().get(&group).copied()
    }
}

async fn check_space(machine: &Machine, store: &Store) {
    let store = store.clone();
    machine.blocking(move || store.check_space()).await;
}

async fn watch_space(machine: Machine, store: Store) {
    loop {
        sleep(SPACE_INTERVAL).await;
        check_space(&machine, &store).await;
    }
}

pub(crate) fn checked(head: Head) -> Result<Head, Error> {
    match head.verify() {
        Ok(()) => Ok(head),
        Err(invalid) => Err(Error::Refused(format!("the head of the chain does not verify: {invalid}"))),
    }
}

pub(crate) fn ledger_out_of_reach() -> Error {
    Error::try_again("the ledger is out of reach")
}
