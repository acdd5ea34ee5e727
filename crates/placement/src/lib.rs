//! Which hosts own and mirror each tenant, decided with no master.
//!
//! Every change here is a fence, so the ledger settles any race, and a wrong guess about who is alive costs
//! only time. Mirrors take over from a silent or isolated owner. Everything else is the owner's job: it hands over
//! what it cannot serve, replaces mirrors that stay away, and evens out load. `docs/mirrors.md` has the rules.

mod balance;
mod calls;
mod choose;
mod failover;
mod handover;
mod health;
mod isolation;
mod leftovers;
mod restored;
mod upkeep;

use std::{collections::BTreeSet, ops::Deref, sync::Arc, time::Duration};

pub use choose::choose_mirrors;
use keelbox_chain::{HostName, TenantName};
use keelbox_ledger_client::HostInfo;
use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    sync::broadcast::{self, error::RecvError},
    time::{Instant, sleep, timeout},
};

use self::{calls::Callers, health::Health};
use keelbox_enclave::{Enclave, Env, Error, Event, ledger_out_of_reach};

/// How often the ledger is asked which hosts there are, and which are draining.
const HOSTS_EVERY: Duration = Duration::from_secs(2);
/// The list is read again for a new tenant if it is older than this.
const HOSTS_FRESH: Duration = Duration::from_millis(100);
/// A host that the ledger has not heard for this long is given no new copies.
const ALIVE: Duration = Duration::from_secs(3);
/// How long creating a tenant waits for enough hosts to make themselves known.
const PICK_WAIT: Duration = Duration::from_secs(3);

/// One enclave's part in placement. Cheap to clone.
#[derive(Clone)]
pub struct Placer(Arc<Inner>);

#[doc(hidden)]
pub struct Inner {
    enclave: Enclave,
    env: Arc<Env>,
    started: Instant,
    health: Mutex<Health>,
    hosts: Mutex<Vec<HostInfo>>,
    hosts_read_at: tokio::sync::Mutex<Option<Instant>>,
    callers: Callers,
    /// Tenants that a task is moving, claiming or amending.
    busy: Mutex<BTreeSet<TenantName>>,
    takeovers: Counter,
}

impl Deref for Placer {
    type Target = Inner;
    fn deref(&self) -> &Inner {
        &self.0
    }
}

impl Placer {
    /// Adds placement's service, and starts its work, which ends when the enclave drains.
    pub fn start(enclave: &Enclave, services: &mut Services, registry: &mut Registry) -> Self {
        let env = enclave.env();
        let placer = Self(Arc::new(Inner {
            enclave: enclave.clone(),
            env: env.clone(),
            started: Instant::now(),
            health: Mutex::new(Health::new(env.ledger.groups())),
            hosts: Mutex::default(),
            hosts_read_at: None.into(),
            callers: Callers::new(&env.node, calls::SERVICE),
            busy: Mutex::default(),
            takeovers: Counter::default(),
        }));
        registry.register("takeovers", "Tenants taken from another owner", placer.takeovers.clone());
        let answering = placer.clone();
        services.add(calls::SERVICE, &[Role::Enclave], move |_, link| {
            let placer = answering.clone();
            rpc::serve(link, move |request| placer.clone().answer(request))
        });
        placer.background(placer.clone().follow_events(env.events()));
        placer.background(placer.clone().follow_hosts());
        placer.background(placer.clone().watch_owners());
        placer.background(placer.clone().watch_own_health());
        placer.background(placer.clone().keep_up());
        placer.background(placer.clone().even_out());
        placer.background(placer.clone().clear_leftovers());
        placer
    }

    pub fn enclave(&self) -> &Enclave {
        &self.enclave
    }

    async fn follow_events(self, mut events: broadcast::Receiver<Event>) {
        loop {
            match events.recv().await {
                Ok(Event::DiskFault(name)) => self.health.lock().note_disk_fault(&name),
                Ok(Event::OwnerUnreachable(head)) => self.alert_mirrors(&head),
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            }
        }
    }

    /// The hosts that may be given copies, by the last list from the ledger.
    fn eligible(&self) -> Vec<HostName> {
        let hosts = self.hosts.lock();
        let eligible = hosts.iter().filter(|info| !info.draining && info.silence < ALIVE);
        eligible.map(|info| info.owner.host.clone()).collect()
    }

    /// By the last list from the ledger.
    pub fn is_draining(&self, host: &HostName) -> bool {
        let hosts = self.hosts.lock();
        hosts.binary_search_by(|info| info.owner.host.cmp(host)).is_ok_and(|at| hosts[at].draining)
    }
}

/// The right to change one tenant's placement, which one task on a host has at a time.
struct Busy {
    placer: Placer,
    name: TenantName,
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.placer.busy.lock().remove(&self.name);
    }
}

impl Placer {
    /// The mirrors for a new tenant of this host. It fails rather than choose too few.
    pub async fn pick_mirrors(&self, name: &TenantName) -> Result<Vec<HostName>, Error> {
        let (env, deadline) = (&self.env, Instant::now() + PICK_WAIT);
        if env.copies <= 1 {
            return Ok(Vec::new());
        }
        loop {
            timeout(PICK_WAIT, self.read_hosts()).await.map_err(|_| ledger_out_of_reach())?;
            let mirrors = choose_mirrors(&env.me.host, name, &self.eligible(), env.copies);
            // With one mirror a write has its full promise, and the rest are added when hosts appear.
            let late = Instant::now() >= deadline;
            match mirrors.len() + 1 {
                copies if copies >= env.copies || (late && copies > 1) => return Ok(mirrors),
                _ if late => return Err(Error::try_again("too few copies: no other host is up")),
                _ => sleep(PICK_WAIT / 20).await,
            }
        }
    }

    async fn follow_hosts(self) {
        loop {
            self.read_hosts().await;
            sleep(self.env.machine.jitter(HOSTS_EVERY)).await;
        }
    }

    /// Brings the list of hosts up to date. Callers that come together share one read.
    async fn read_hosts(&self) {
        let placer = self;
        let mut read_at = placer.hosts_read_at.lock().await;
        if read_at.is_none_or(|at| at.elapsed() > HOSTS_FRESH) {
            let hosts = self.env.ledger.hosts().await;
            (*placer.hosts.lock(), *read_at) = (hosts, Some(Instant::now()));
        }
    }

    fn busy(&self, name: &TenantName) -> Option<Busy> {
        let free = self.busy.lock().insert(name.clone());
        free.then(|| Busy { placer: self.clone(), name: name.clone() })
    }

    fn background(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.env.stopping.clone().run_until_cancelled_owned(work));
    }
}
