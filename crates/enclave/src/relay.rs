//! Finding a tenant: here, or through a byte tunnel to its owner.
//!
//! Tunnels share [trunks](crate::trunk), whose far end says which run it is. A tunnel adds nothing and retries nothing, and the owner serves it like
//! any client's connection.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::future::{OptionFuture, join};
use keelbox_chain::{Descriptor, Generation, Head, Owner, TenantName};
use keelbox_machine::Stream;
use keelbox_wire::Services;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Condition, Enclave, Error, Tenant,
    env::{Alarm, Env, Event},
    phase::Phase,
    trunk::{self, Relayer, Service, Terminus, Tether, Trunks},
    tunnel::Tunnels,
};

/// A lost owner must not hold a client for longer than its successor takes to appear.
const DIAL_LIMIT: Duration = Duration::from_millis(2500);
/// A dial that takes longer than this may be to a hung owner, so its head is watched.
const SLOW_DIAL: Duration = Duration::from_millis(50);
/// An owner that the ledger has heard within this time is only slow. It is well short of the silence that a takeover needs.
const MISSED_HEARTBEAT: Duration = Duration::from_millis(200);
/// A mirror's head names the owner if that has claimed the copy this lately.
const FRESH_CLAIM: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Records,
    Files,
}

impl Protocol {
    fn service(self) -> Service {
        match self {
            Self::Records => Service::RECORDS,
            Self::Files => Service::FILES,
        }
    }
}

pub enum Route {
    Local(Tenant),
    /// A connection to the owner's front end, on which nothing has been said yet, and the process at its far end.
    /// Writes must be flushed. Last comes the generation that the ledger has confirmed on the way, if any.
    Relay(Stream, Owner, Tether, Option<Generation>),
}

pub(crate) struct Relays {
    /// A front end takes each tunnel at once, as a stranger, and those have a budget.
    arrivals: Mutex<BTreeMap<Protocol, mpsc::UnboundedSender<(Stream, Relayer)>>>,
    trunks: Arc<Trunks>,
    tunnels: Tunnels,
}

impl Relays {
    pub fn new(env: &Env) -> Self {
        let trunks = Trunks::new(env.node.clone(), env.shares.clone(), env.ledger.thaw().clone());
        Self { arrivals: Mutex::default(), trunks, tunnels: Tunnels::default() }
    }
}

enum Place {
    Here(Tenant),
    /// With the owner that this head names, and any generation that the ledger has confirmed during the search.
    At(Box<Head>, Option<Generation>),
}

/// Whether a mirror's own head may say who the owner is, which needs no ledger. An owner that is wrongly chosen refuses.
enum Hint<'a> {
    None,
    Except(Option<&'a Owner>),
}

impl Enclave {
    /// A tenant that this enclave owns.
    pub async fn tenant(&self, name: &TenantName) -> Result<Tenant, Error> {
        match self.find(name, Hint::None).await? {
            Place::Here(tenant) => Ok(tenant),
            Place::At(head, _) => {
                Err(Error::Fenced(format!("{} owns the tenant", head.descriptor().owner.host)))
            }
        }
    }

    /// The way to any tenant of the fleet. During a failover it waits for the new owner.
    pub async fn route(&self, name: &TenantName, protocol: Protocol) -> Result<Route, Error> {
        self.route_past(name, protocol, None, None).await
    }

    /// The head that has taken a tenant from this host, for a client that is sent on.
    pub fn heir(&self, name: &TenantName) -> Option<Head> {
        let held = self.env.mirrors.held(name).pop().map(|held| held.head);
        held.filter(|head| !self.env.answers_for(&head.descriptor().owner) && !head.is_deleted())
    }

    /// As [`route`](Self::route), for a caller that has found the owner in `stale` to be gone or replaced. If that
    /// has named its `heir`, the ledger is not asked first.
    pub async fn route_past(
        &self,
        name: &TenantName,
        protocol: Protocol,
        stale: Option<&Owner>,
        heir: Option<Head>,
    ) -> Result<Route, Error> {
        let (began, mut stale) = (Instant::now(), stale.cloned());
        let mut alarm = Alarm::default();
        let mut heir = heir.filter(|head| !self.env.answers_for(&head.descriptor().owner));
        loop {
            let place = match heir.take() {
                Some(head) => Place::At(Box::new(head), None),
                None => self.find(name, Hint::Except(stale.as_ref())).await?,
            };
            let (confirmed, head) = match place {
                Place::Here(tenant) => return Ok(Route::Local(tenant)),
                Place::At(head, confirmed) => (confirmed, head),
            };
            if self.env.conditions().contains(&Condition::CutOffFromHosts) {
                return Err(Error::Fenced(
                    "this host is cut off from the tenant's owner: connect to another".into(),
                ));
            }
            let owner = head.descriptor().owner.clone();
            let mut port = owner.clone();
            if owner.host == self.env.me.host {
                port.address.clone_from(&self.env.succession.own_port);
            }
            // After a restart, the run that answers is not yet the one that the head names.
            let dial = self.relays.trunks.open(&port, protocol.service(), name);
            let dialled = tokio::select! {
                biased;
                dialled = timeout_at(began + DIAL_LIMIT, dial) => dialled.unwrap_or_else(|late| Err(late.into())),
                () = self.owner_replaced(&head, began, &mut alarm) => Err(io::ErrorKind::Interrupted.into()),
            };
            match dialled {
                Ok((stream, (run, tether, times))) => {
                    self.env.ledger.note_hearsay(&times);
                    let tunnel = self.relays.tunnels.open(stream, name, run, owner.run);
                    return Ok(Route::Relay(tunnel, Owner { run, ..owner }, tether, confirmed));
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                // A mirror is about to take over. Turned away now, every client would come back again and again.
                Err(_) if self.env.copies > 1 && began.elapsed() < DIAL_LIMIT => {
                    alarm.raise(&self.env, &head);
                    pause_since(began).await;
                }
                Err(error) => {
                    self.env.report(Event::OwnerUnreachable(head));
                    let host = owner.host;
                    return Err(Error::TryAgain(format!(
                        "the tenant's owner, {host}, is out of reach: {error}"
                    )));
                }
            }
            stale = Some(owner);
        }
    }

    /// The far ends of other hosts' tunnels. One front end takes each protocol's.
    pub fn relayed(&self, protocol: Protocol) -> mpsc::UnboundedReceiver<(Stream, Relayer)> {
        let (arrive, arrivals) = mpsc::unbounded_channel();
        self.relays.arrivals.lock().insert(protocol, arrive);
        arrivals
    }

    /// Returns once `owner` can no longer run a write from a tunnel that has just been dropped: it has had the reset, or
    /// missed this host's answers to its probes, or lost the tenant.
    pub async fn outlast(&self, name: &TenantName, owner: &Owner) {
        let began = Instant::now();
        let moved = async {
            while self.env.ledger.head(name).await.is_some_and(|it| it.descriptor().owner.host == owner.host)
            {
                sleep(SLOW_DIAL + began.elapsed() / 4).await;
            }
        };
        let _ = timeout_at(began + trunk::VALIDITY, moved).await;
    }

    /// Returns once a fence names another owner, which ends the wait for one that hangs.
    async fn owner_replaced(&self, dialled: &Head, began: Instant, alarm: &mut Alarm) {
        let Descriptor { name, owner, .. } = dialled.descriptor();
        sleep(SLOW_DIAL).await;
        let (ledger, group) = (&self.env.ledger, self.env.layout.group_of(name));
        while let (Some(head), silence) = join(ledger.head(name), ledger.silence(group, &[owner.run])).await {
            if head.descriptor().owner != *owner {
                return self.env.watch_if_mirror(&head);
            }
            // On a congested network every dial is slow, and an alarm may cost a handshake with each mirror.
            match silence.first().and_then(|silence| MISSED_HEARTBEAT.checked_sub(*silence)) {
                Some(calm) => sleep(calm).await,
                None => {
                    alarm.raise(&self.env, &head);
                    pause_since(began).await;
                }
            }
        }
    }

    async fn find(&self, name: &TenantName, hint: Hint<'_>) -> Result<Place, Error> {
        let env = &self.env;
        if let Some(tenant) = self.known(name) {
            // The end of a boot may be that the tenant has moved.
            let waited = tenant.serving().await;
            if waited.is_ok()
                || !matches!(*tenant.0.phase.borrow(), Phase::Elsewhere | Phase::Fenced(_) | Phase::Stopped)
            {
                return Ok(Place::Here(tenant));
            }
        }
        if let Hint::Except(stale) = hint
            && let [held] = &env.mirrors.held(name)[..]
            && let owner = &held.head.descriptor().owner
            && held.unclaimed < FRESH_CLAIM
            && owner.host != env.me.host
            && stale.is_none_or(|stale| stale.address != owner.address)
        {
            return Ok(Place::At(Box::new(held.head.clone()), None));
        }
        // The head alone proves nothing: a forced ledger may have lost its successor.
        let is_wanted = matches!(hint, Hint::Except(_));
        let confirmation = OptionFuture::from(is_wanted.then(|| env.ledger.confirmable(name)));
        let Some(head) =
            env.read_head(name).await?.map(crate::checked).transpose()?.filter(|it| !it.is_deleted())
        else {
            return Err(env.deny(name).await);
        };
        if env.answers_for(&head.descriptor().owner) {
            let tenant = self.entry(name);
            if tenant.is_elsewhere() {
                tenant.adopt(head);
            }
            Ok(Place::Here(tenant))
        } else {
            env.watch_if_mirror(&head);
            let confirmed = timeout(env.limits.boot_wait, confirmation).await;
            Ok(Place::At(Box::new(head), confirmed.unwrap_or_default().flatten()))
        }
    }
}

/// The pause between two reads of a head: short while a successor is due, and longer as the wait drags on.
async fn pause_since(began: Instant) {
    sleep(began.elapsed() / 16).await;
}

pub(crate) fn register(enclave: &Enclave, services: &mut Services) {
    for protocol in [Protocol::Records, Protocol::Files] {
        let (relays, env, ledger) = (enclave.relays.clone(), &enclave.env, enclave.env.ledger.clone());
        let terminus = Terminus {
            run: env.me.run,
            shares: env.shares.clone(),
            // The rest of a download is not in memory, and has no bound.
            exiting: if protocol == Protocol::Records { env.stopping.clone() } else { Default::default() },
            retired: env.succession.retired.clone(),
            times: Box::new(move || ledger.hearsay()),
            arrivals: Box::new(move || relays.arrivals.lock().get(&protocol).cloned()),
        };
        protocol.service().add_to(services, terminus);
    }
    let (relays, env) = (enclave.relays.clone(), enclave.env.clone());
    tokio::spawn(async move { relays.tunnels.watch(env).await });
}
