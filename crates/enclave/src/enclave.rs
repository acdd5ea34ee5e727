//! One enclave process: its start, its stop, and the table of its tenants.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use keelbox_chain::{Head, Owner, RunId, TenantName};
use keelbox_ledger_client::{Client, ClientConfig};
use keelbox_machine::Machine;
use keelbox_mirror::Mirrors;
use keelbox_region::Store;
use keelbox_store::Log;
use keelbox_wire::{Node, Services};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tokio::{
    sync::{Semaphore, broadcast, watch},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config, Succession, Tenant,
    committer::Committer,
    config::memory_for_copies,
    env::{EVENT_QUEUE_EVENTS, Env},
    lifecycle::{Line, Order},
    metrics::Metrics,
    relay::Relays,
};

const SPACE_INTERVAL: Duration = Duration::from_secs(1);
const COPIES_INTERVAL: Duration = Duration::from_secs(1);

/// A name and a port. The host chooses it, and it goes into fences and answers that other hosts must read.
const MAX_ADDRESS_BYTES: usize = 260;

/// A running enclave. Cheap to clone.
#[derive(Clone)]
pub struct Enclave {
    pub(crate) env: Arc<Env>,
    committer: Committer,
    pub(crate) relays: Arc<Relays>,
    /// An entry stays when its tenant leaves, as it remembers not to fight for it.
    tenants: Arc<RwLock<BTreeMap<TenantName, Tenant>>>,
    /// Cancelled once the groups that a start reads at once have been read.
    pub(crate) swept: CancellationToken,
}

impl Enclave {
    /// Starts the enclave, and returns once its peer port is open. Tenants boot in the background.
    pub async fn start(machine: Machine, config: Config, registry: &mut Registry) -> io::Result<Self> {
        Ok(Self::start_with(machine, config, registry, |_, _, _| ()).await?.0)
    }

    /// As [`start`](Self::start). `extend` adds services to the peer port, before any tenant boots.
    pub async fn start_with<T>(
        machine: Machine,
        config: Config,
        registry: &mut Registry,
        extend: impl FnOnce(&Self, &mut Services, &mut Registry) -> T,
    ) -> io::Result<(Self, T)> {
        let Config { bundle, limits, .. } = config;
        let keys = bundle.keyring().ok_or_else(|| io::Error::other("the bundle is not an enclave's"))?;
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
        let succession = Succession::new(listener.address(), config.predecessor.is_some());
        let node = Node::new(machine.clone(), &bundle.identity, config.via)?;
        let link = ClientConfig { presence: Some(me.clone()) };
        let ledger = Client::start(machine.clone(), node.clone(), bundle.ledger.clone(), link);
        let store = Store::new(machine.clone(), &config.disk, config.region);
        check_space(&machine, &store).await;
        succession.spawn(watch_space(machine.clone(), store.clone()));
        succession.spawn(store.files().check_up());
        succession.spawn(store.files().note_quiet_folders());
        succession.spawn(store.files().resume_scrub(limits.scrub_share).await);
        let log = Log::new(store.files(), keys.clone(), me.run);
        succession.spawn(keelbox_machine::in_crew(log.clone().run()));
        let mirrors = Mirrors::new(
            machine.clone(),
            node.clone(),
            ledger.clone(),
            log.clone(),
            keys.clone(),
            me.clone(),
            registry,
        );
        mirrors.limit_backlog(limits.backlog_bytes);
        mirrors.load_seen().await;
        ledger.note_recalled();
        crate::rewind::list_folders(&machine, &store, &mirrors).await;
        let stopping = CancellationToken::new();
        let env = Arc::new(Env {
            metrics: Metrics::register(registry),
            fronts: crate::Fronts::register(registry),
            shares: keelbox_shares::Shares::new(machine.clone(), limits.client_memory_bytes),
            boots: Semaphore::new(limits.boots_at_once),
            starts: Semaphore::new(limits.starts_at_once),
            boot_lines: bundle.ledger.groups.iter().map(|_| Line::new(limits.starts_at_once)).collect(),
            begun: Mutex::default(),
            sweeper: Default::default(),
            fences_made: 0.into(),
            chores: Semaphore::new(limits.chores_at_once),
            signals: Arc::default(),
            leaving: stopping.child_token(),
            dismissal: stopping.child_token().into(),
            lost_to_clone: watch::Sender::new(()),
            stopping,
            succession,
            conditions: Mutex::default(),
            pulse: Default::default(),
            inquiry: Default::default(),
            roll_calls: crate::rewind::RollCalls::new(&node, bundle.ledger.groups.len()),
            checks: crate::rewind::Checks::new(&node),
            events: broadcast::Sender::new(EVENT_QUEUE_EVENTS),
            started: tokio::time::Instant::now(),
            ledger_room: crate::ledger_room::LedgerRoom::new(bundle.ledger.groups.len()),
            layout: bundle.ledger,
            copies: bundle.copies,
            edition: bundle.edition,
            readers: Default::default(),
            relayed_clients: Default::default(),
            usage: crate::usage::Usage::start(&machine, &config.disk, &keys, &me).await,
            verify_full: config.verify_full,
            machine,
            me,
            node,
            ledger,
            store,
            log,
            mirrors,
            keys,
            limits,
        });
        let enclave = Self {
            env: env.clone(),
            committer: Committer::start(env.clone()),
            relays: Arc::new(Relays::new(&env)),
            tenants: Arc::default(),
            swept: CancellationToken::new(),
        };
        let store = env.store.clone();
        env.shares.count_backlog(move || store.backlog_bytes() as usize);
        tokio::spawn(make_room(env.clone()));
        env.succession.spawn(env.usage.clone().keep_saving());
        tokio::spawn(crate::keys::review_loans(env.clone()));
        crate::census::register(&enclave, registry);

        let mut services = Services::new();
        env.mirrors.register(&mut services);
        crate::relay::register(&enclave, &mut services);
        crate::clones::register(&enclave, &mut services);
        crate::rewind::start(&enclave, &mut services);
        let extension = extend(&enclave, &mut services, registry);
        crate::succession::register(&enclave, &mut services);
        tokio::spawn(env.node.serve(env.succession.share(listener), services));
        config.predecessor.into_iter().for_each(|gone| enclave.succeed(gone));
        env.succession.spawn(enclave.clone().sweep());
        env.succession.spawn(crate::rekey::take_keys_back(enclave.clone()));
        Ok((enclave, extension))
    }

    pub fn env(&self) -> &Arc<Env> {
        &self.env
    }

    pub fn machine(&self) -> &Machine {
        &self.env.machine
    }

    /// This process, as fences name it.
    pub fn me(&self) -> &Owner {
        &self.env.me
    }

    /// Whether the ledger groups that its disk points to have said which tenants this host owns. Others may yet name it.
    pub fn knows_its_tenants(&self) -> bool {
        self.swept.is_cancelled()
    }

    /// The tenants that this enclave serves, or is trying to.
    pub fn tenants(&self) -> Vec<Tenant> {
        self.tenants.read().values().filter(|tenant| !tenant.is_elsewhere()).cloned().collect()
    }

    /// The tenants that have begun a generation since the last call, for the one task that sees to their keys.
    pub fn take_begun(&self) -> Vec<Tenant> {
        let names = std::mem::take(&mut *self.env.begun.lock());
        names.iter().filter_map(|name| self.known(name)).collect()
    }

    /// For that same task. It drops each call once the data that was dead at its coming has [given its quota back](crate::Session::await_sweep).
    pub fn calls_to_sweep(&self) -> tokio::sync::mpsc::UnboundedReceiver<crate::env::SweepCall> {
        let (sweeper, calls) = tokio::sync::mpsc::unbounded_channel();
        *self.env.sweeper.lock() = Some(sweeper);
        calls
    }

    /// Takes no more requests, and returns once those under way have their replies.
    pub async fn stop_serving(&self) {
        self.env.stopping.cancel();
        let tenants = self.tenants();
        let stopped = futures::future::join_all(tenants.iter().map(Tenant::stopped));
        // A boot that is waiting for the ledger has nobody to answer.
        let _ = timeout(self.env.limits.stall + Duration::from_secs(1), stopped).await;
    }

    /// Stops serving, and then stops keeping copies for other hosts too.
    pub async fn drain(&self) {
        if !self.env.stopping.is_cancelled() {
            self.stop_serving().await;
        }
        self.leave_the_disk().await;
    }

    pub(crate) async fn leave_the_disk(&self) {
        self.env.mirrors.stop();
        self.env.usage.save().await;
        // What a hung disk keeps from the folders is in the log, which the next start replays.
        let saved = futures::future::join(self.env.log.empty(), self.env.mirrors.save_seen());
        let _ = timeout(self.env.limits.stall, saved).await;
    }

    /// The tenant's entry, if this enclave has ever had to do with it.
    pub fn known(&self, name: &TenantName) -> Option<Tenant> {
        self.tenants.read().get(name).cloned()
    }

    /// The tenant's entry, made at rest if there is none.
    pub(crate) fn entry(&self, name: &TenantName) -> Tenant {
        self.tenants
            .write()
            .entry(name.clone())
            .or_insert_with(|| Tenant::start(&self.env, &self.committer, name))
            .clone()
    }

    /// Boots, keeps or removes this host's copy of a tenant, as `head` says.
    pub fn take_up(&self, head: Head) {
        self.env.mirrors.hold(&head);
        let descriptor = head.descriptor();
        if self.env.answers_for(&descriptor.owner) && !head.is_deleted() {
            self.entry(&descriptor.name).adopt(head.clone());
        } else if let Some(tenant) = self.known(&descriptor.name) {
            tenant.order(Order::Notice(head.clone()));
        }
    }
}

/// Leaves memory for the copies, and for the host's other processes. The cache yields first and the tenants' pool last, since that alone turns requests away.
async fn make_room(env: Arc<Env>) {
    let (mut given_bytes, mut others_bytes) = (0, env.succession.others_bytes.subscribe());
    loop {
        let _ = timeout(COPIES_INTERVAL, others_bytes.changed()).await;
        let copies = if env.limits.is_capped { env.mirrors.held_count() } else { 0 };
        let bytes = memory_for_copies(copies) + *others_bytes.borrow();
        if std::mem::replace(&mut given_bytes, bytes) != bytes {
            env.shares.give_up_memory(env.store.give_up_memory(bytes) as usize);
        }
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
