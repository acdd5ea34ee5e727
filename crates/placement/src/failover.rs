//! Taking over from an owner that has gone silent.
//!
//! A holder claims a tenant only when the owner is silent both to it and to the ledger, so a partition between
//! two hosts moves nothing. The ledger counts silence under one continuous leader, so neither does an election.
//! Holders take turns in the descriptor's order, so that they seldom race. `isolation` has the one exception: an
//! owner that the ledger hears and no mirror does.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Descriptor, Head, HostName, Placement, TenantId};
use keelbox_mirror::Held;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::Placer;
use crate::{choose::succeed, isolation::Misses};
use keelbox_enclave::{Error, State};

const TICK: Duration = Duration::from_millis(100);
/// The ledger is asked about a tenant that no owner has claimed here for this long.
pub(crate) const UNCLAIMED: Duration = Duration::from_millis(1000);
/// The silence after which the first holder takes over, and how much longer each later one waits.
const SILENCE: Duration = Duration::from_millis(1250);
pub(crate) const TURN: Duration = Duration::from_millis(500);
/// An owner that the ledger has heard within this is alive.
const HEARD: Duration = Duration::from_millis(400);
/// The extra wait for a host that has started again: its new process boots the tenant or hands it over.
const RESTART_GRACE: Duration = Duration::from_secs(5);
/// For this long after its own start, a host takes nothing from an owner that it has yet to hear.
const START_GRACE: Duration = Duration::from_secs(8);
/// The pause before looking again at a tenant that is not to be taken.
const RECHECK: Duration = Duration::from_secs(1);
const TAKEOVERS_AT_ONCE: usize = 64;

/// How long the ledger has not heard from a tenant's owner.
#[derive(Clone, Copy, Debug)]
struct Silence {
    /// From the process that the fence names.
    run: Duration,
    /// From any process of its host.
    host: Duration,
}

/// How much longer the owner must stay silent before `me` takes over. `None` means never.
fn wait_before_takeover(descriptor: &Descriptor, me: &HostName, silence: Silence) -> Option<Duration> {
    let turn = descriptor.holders().position(|holder| holder == me)?;
    let restarted = turn > 0 && silence.host + SILENCE / 2 < silence.run && silence.host < SILENCE;
    let grace = if restarted { RESTART_GRACE } else { Duration::ZERO };
    Some((SILENCE + TURN * turn.saturating_sub(1) as u32 + grace).saturating_sub(silence.run))
}

/// Where a tenant belongs after its owner has had to give it up.
pub(crate) fn placement_after_loss(descriptor: &Descriptor) -> Placement {
    let home =
        descriptor.placement.home.as_ref().filter(|&home| descriptor.holders().any(|holder| holder == home));
    Placement { home: Some(home.unwrap_or(&descriptor.owner.host).clone()), ..descriptor.placement.clone() }
}

struct Watch {
    /// When each unclaimed tenant is next looked at. `None` while it is being looked at.
    due: Mutex<BTreeMap<TenantId, Option<Instant>>>,
    takeovers: Semaphore,
    misses: Misses,
}

impl Watch {
    /// Those of `unclaimed` that are due, which are then marked as being looked at.
    fn take_due(&self, mut unclaimed: Vec<Held>) -> Vec<Held> {
        let (now, mut due) = (Instant::now(), self.due.lock());
        due.retain(|_, at| at.is_none_or(|at| at > now));
        unclaimed.retain(|held| !due.contains_key(&held.head.tenant()));
        due.extend(unclaimed.iter().map(|held| (held.head.tenant(), None)));
        unclaimed
    }
}

impl Placer {
    pub(crate) async fn watch_owners(self) {
        let env = &self.env;
        let watch = Arc::new(Watch {
            due: Mutex::default(),
            takeovers: Semaphore::new(TAKEOVERS_AT_ONCE),
            misses: Misses::default(),
        });
        loop {
            sleep(TICK).await;
            env.mirrors.successors().into_iter().for_each(|head| self.enclave.take_up(head));
            let mut unclaimed = env.mirrors.unclaimed(UNCLAIMED);
            let starting = self.started.elapsed() < START_GRACE;
            unclaimed.retain(|held| {
                let Descriptor { name, owner, .. } = held.head.descriptor();
                if owner.host != env.me.host {
                    return held.was_claimed || !starting;
                }
                // A tenant of this host that has not been lost to a clone is being booted already.
                owner.run != env.me.run
                    && self.enclave.report_of(name).is_some_and(|report| report.state == State::Fenced)
            });
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for Held { head, .. } in watch.take_due(unclaimed) {
                groups.entry(env.layout.group_of(&head.descriptor().name)).or_default().push(head);
            }
            for (group, heads) in groups {
                self.background(self.clone().look_into(watch.clone(), group, heads));
            }
        }
    }

    /// Asks the ledger about unclaimed tenants of one group, all in one message, and acts on each.
    async fn look_into(self, watch: Arc<Watch>, group: usize, known: Vec<Head>) {
        let ledger = &self.env.ledger;
        let owners = known.iter().map(|head| &head.descriptor().owner);
        let (runs, hosts): (Vec<_>, Vec<_>) = owners.map(|owner| (owner.run, owner.host.clone())).unzip();
        let heads = join_all(known.iter().map(|head| ledger.head(&head.descriptor().name)));
        let (heads, runs, hosts) =
            tokio::join!(heads, ledger.silence(group, &runs), ledger.host_silence(group, &hosts));
        for (((known, head), run), host) in known.into_iter().zip(heads).zip(runs).zip(hosts) {
            let (placer, watch) = (self.clone(), watch.clone());
            self.background(async move {
                let wait = placer.consider(&watch, &known, head, Silence { run, host }).await;
                watch.due.lock().insert(known.tenant(), Some(Instant::now() + wait));
            });
        }
    }

    /// Takes the tenant over if its time has come. Returns how long to wait before looking again.
    async fn consider(&self, watch: &Watch, known: &Head, head: Option<Head>, silence: Silence) -> Duration {
        let env = &self.env;
        // A ledger that has never heard of the tenant is no reason to remove or take anything.
        let Some(head) = head else { return START_GRACE };
        if head.tenant() != known.tenant() {
            env.mirrors.discard(known.tenant());
        }
        if head.generation() != known.generation() {
            self.enclave.take_up(head);
            return Duration::ZERO;
        }
        let descriptor = head.descriptor();
        let asked = Instant::now();
        let why = match wait_before_takeover(descriptor, &env.me.host, silence) {
            Some(Duration::ZERO) => "a silent",
            _ if silence.run < HEARD && self.is_isolated(descriptor, &watch.misses).await => "an isolated",
            wait => return wait.unwrap_or(RECHECK).min(SILENCE).saturating_sub(asked.elapsed()),
        };
        let (Some(_busy), Ok(_turn)) = (self.busy(&descriptor.name), watch.takeovers.acquire().await) else {
            return TICK;
        };
        let (tenant, owner) = (&descriptor.name, &descriptor.owner.host);
        let placement = if *owner == env.me.host {
            descriptor.placement.clone()
        } else {
            placement_after_loss(descriptor)
        };
        match self.take_over(&head, placement).await {
            Ok(_) => tracing::info!(%tenant, from = %owner, "took over from {why} owner"),
            Err(error) => tracing::debug!(%tenant, from = %owner, %error, "could not take over"),
        }
        env.machine.jitter(TURN)
    }

    /// Claims a tenant that this host holds, unless a newer generation than `head`'s has begun.
    pub(crate) async fn take_over(&self, head: &Head, placement: Placement) -> Result<Head, Error> {
        let generation = head.generation();
        let claimed = self.enclave.claim(&head.descriptor().name, move |head, descriptor| {
            if head.generation() != generation {
                return Err(Error::try_again("the tenant has changed hands meanwhile"));
            }
            succeed(descriptor, &head.descriptor().owner.host);
            let home = placement.home.clone().filter(|home| *home != descriptor.owner.host);
            descriptor.placement = Placement { home, pinned: placement.pinned };
            Ok(())
        });
        let head = claimed.await?;
        self.takeovers.inc();
        Ok(head)
    }
}
