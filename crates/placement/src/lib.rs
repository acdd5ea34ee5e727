//! Which hosts own and mirror each tenant, decided with no master.
//!
//! Every change here is a fence, so the ledger settles any race, and a wrong guess about who is alive costs
//! only time. Mirrors take over from an owner that is dead, hung or cut off. Everything else is the owner's job: it hands over
//! what it cannot serve, replaces mirrors that stay away, keeps copies in its cell, and evens out load. `docs/failover.md` has the rules.

mod balance;
mod calls;
mod capacity;
mod cells;
mod choose;
mod disk_speed;
mod failover;
mod handover;
mod health;
mod heartbeats;
mod hosts;
mod leave;
mod liveness;
mod offers;
mod regroup;
mod restored;
mod room;
mod setbacks;
mod takeover;
mod upkeep;

use std::{collections::BTreeSet, ops::Deref, sync::Arc, time::Duration};

pub use cells::{Cell, cells};
use keelbox_chain::{HostName, TenantName};
use keelbox_seal::Role;
use keelbox_wire::{Services, rpc};
use parking_lot::Mutex;
use prometheus_client::{metrics::counter::Counter, registry::Registry};
use tokio::{
    sync::{
        Notify,
        broadcast::{self, error::RecvError},
        watch,
    },
    time::{Instant, sleep, timeout},
};

use keelbox_enclave::{Enclave, Env, Error, Event, ledger_out_of_reach};

use self::{
    calls::{Callers, Status},
    choose::order_mirrors,
    health::Health,
    hosts::Hosts,
    liveness::{Heartbeat, Liveness, Opinion},
    offers::DiskFaults,
    room::Bookings,
    setbacks::Setbacks,
};

/// How often the ledger is asked which hosts there are, and which are draining.
const HOSTS_EVERY: Duration = Duration::from_secs(2);
/// The list is read again for a new tenant if it is older than this.
const HOSTS_FRESH: Duration = Duration::from_millis(100);
/// How long creating a tenant waits for enough hosts to make themselves known.
const PICK_WAIT: Duration = Duration::from_secs(3);

/// One enclave's part in placement. Cheap to clone.
#[derive(Clone)]
pub struct Placer(Arc<Inner>);

#[doc(hidden)]
pub struct Inner {
    enclave: Enclave,
    env: Arc<Env>,
    liveness: Mutex<Liveness>,
    /// Says that a neighbour's port has just closed.
    news: Notify,
    heartbeat: watch::Sender<Heartbeat>,
    disk_faults: Mutex<DiskFaults>,
    bookings: Mutex<Bookings>,
    setbacks: Mutex<Setbacks>,
    health: Mutex<Health>,
    hosts: Mutex<Hosts>,
    hosts_read_at: tokio::sync::Mutex<Option<Instant>>,
    callers: Callers,
    /// Tenants that a task is creating, moving, claiming or amending.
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
    pub fn start(
        enclave: &Enclave,
        zone: Option<String>,
        services: &mut Services,
        registry: &mut Registry,
    ) -> Self {
        let env = enclave.env();
        let placer = Self(Arc::new(Inner {
            enclave: enclave.clone(),
            env: env.clone(),
            liveness: Mutex::new(Liveness::new((&env.me).into(), Instant::now())),
            news: Notify::new(),
            heartbeat: watch::Sender::new(Heartbeat {
                run: env.me.run,
                status: Status { most_held: env.limits.copies_per_host, ..Status::default() },
                deaf: Vec::new(),
                misses: Vec::new(),
            }),
            disk_faults: Mutex::default(),
            bookings: Mutex::default(),
            setbacks: Mutex::default(),
            health: Mutex::new(Health::new(env.ledger.groups())),
            hosts: Mutex::new(Hosts::new(env.me.clone(), zone, env.copies, Instant::now())),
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
        tokio::spawn(placer.clone().send_heartbeats());
        tokio::spawn(placer.clone().beat());
        placer.background(placer.clone().follow_events(env.events()));
        placer.background(placer.clone().follow_hosts());
        placer.background(placer.clone().watch_owners());
        tokio::spawn(placer.clone().watch_neighbours());
        placer.background(placer.clone().watch_isolation());
        placer.background(placer.clone().offer_what_fails());
        placer.background(placer.clone().keep_up());
        placer.background(placer.clone().even_out());
        placer.background(placer.clone().follow_bookings());
        placer
    }

    pub fn enclave(&self) -> &Enclave {
        &self.enclave
    }

    async fn follow_events(self, mut events: broadcast::Receiver<Event>) {
        loop {
            match events.recv().await {
                Ok(Event::DiskFault(name)) => {
                    self.health.lock().note_trouble();
                    self.disk_faults.lock().note(name);
                }
                Ok(Event::OwnerUnreachable(head)) => self.alert_mirrors(&head),
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            }
        }
    }

    /// By the last list from the ledger.
    pub fn is_draining(&self, host: &HostName) -> bool {
        self.hosts.lock().is_draining(host)
    }

    /// For how long a neighbour has been out of reach, if it is.
    fn missed_for(&self, host: &HostName) -> Option<Duration> {
        self.liveness.lock().opinion_of_host(host, Instant::now()).missed_for()
    }

    /// What a neighbour's last heartbeat said, if it is alive.
    fn heard_status(&self, host: &HostName) -> Option<Status> {
        match self.liveness.lock().opinion_of_host(host, Instant::now()) {
            Opinion::Alive(heartbeat, _) => Some(heartbeat.status.clone()),
            _ => None,
        }
    }
}

/// The right to change one tenant's placement, which one task on a host has at a time.
pub struct Busy {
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
    pub async fn pick_mirrors(&self) -> Result<Vec<HostName>, Error> {
        let (env, deadline) = (&self.env, Instant::now() + PICK_WAIT);
        if env.copies <= 1 {
            return Ok(Vec::new());
        }
        loop {
            timeout(PICK_WAIT, self.read_hosts()).await.map_err(|_| ledger_out_of_reach())?;
            let mut mirrors = self.hosts.lock().mirrors_for_new_tenant();
            // With one mirror a write has its full promise, and the rest are added when hosts appear.
            let late = Instant::now() >= deadline;
            let awaits_zones = !late && self.hosts.lock().awaits_zones();
            match mirrors.len() + 1 {
                _ if awaits_zones => sleep(PICK_WAIT / 20).await,
                copies if copies >= env.copies || (late && copies > 1) => {
                    order_mirrors(&mut mirrors, self.hosts.lock().next_turn());
                    return Ok(mirrors);
                }
                _ if late => return Err(Error::try_again("too few copies: no other host is up")),
                _ => sleep(PICK_WAIT / 20).await,
            }
        }
    }

    async fn follow_hosts(self) {
        // More often at first, as the other hosts may be starting too.
        let mut pause = HOSTS_FRESH * 2;
        loop {
            self.tell_ties();
            self.read_hosts().await;
            sleep(self.env.machine.jitter(pause)).await;
            pause = (pause * 2).min(HOSTS_EVERY);
        }
    }

    /// Has the next reading of the list say where this host's tenants are.
    fn tell_ties(&self) {
        if self.enclave.knows_its_tenants() {
            let (held, shipped) = (self.env.mirrors.unclaimed(Duration::ZERO), self.env.mirrors.shipped());
            let heads = held.iter().map(|held| &held.head).chain(shipped.iter().map(|(head, _)| head));
            let descriptors = Vec::from_iter(heads.map(|head| head.descriptor()));
            self.env.ledger.set_ties(self.hosts.lock().review_ties(&descriptors, Instant::now()));
        }
    }

    /// Brings the list of hosts up to date. Callers that come together share one read.
    async fn read_hosts(&self) {
        let mut read_at = self.hosts_read_at.lock().await;
        if read_at.is_none_or(|at| at.elapsed() > HOSTS_FRESH) {
            let hosts = self.env.ledger.hosts().await;
            self.hosts.lock().update(hosts, Instant::now());
            *read_at = Some(Instant::now());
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
