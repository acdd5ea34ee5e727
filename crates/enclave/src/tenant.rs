//! A tenant as this enclave sees it: a handle that outlives its generations.

use std::{sync::Arc, time::Duration};

use keelbox_chain::{Generation, Head, TenantName};
use tokio::{
    sync::{Notify, Semaphore, mpsc, watch},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    Error, FenceCount, Session,
    committer::Committer,
    env::{Env, stopping},
    lifecycle::{Lifecycle, Order},
    pace::too_many_connections,
    phase::{Entry, Phase},
    serving::{NO_WHOLE_MIRROR, Serving},
};

const MAX_STILLNESS: Duration = Duration::from_secs(24 * 3600);
const STILLNESS_POLL: Duration = Duration::from_millis(20);

/// A tenant of this enclave. Cheap to clone.
#[derive(Clone)]
pub struct Tenant(pub(crate) Arc<Entry>, mpsc::UnboundedSender<Order>);

impl Tenant {
    pub(crate) fn start(env: &Arc<Env>, committer: &Committer, name: &TenantName) -> Self {
        let (orders, inbox) = mpsc::unbounded_channel();
        let tenant = Self(
            Arc::new(Entry {
                name: name.clone(),
                env: env.clone(),
                phase: watch::Sender::new(Phase::Elsewhere),
                newest: Default::default(),
                noticed: watch::Sender::new(None),
                wanted: Notify::new(),
                sessions: Arc::new(Semaphore::new(env.limits.sessions_per_tenant)),
                disk_jobs: Arc::new(Semaphore::new(env.limits.disk_jobs_per_tenant)),
                uploads: Arc::default(),
                stall: Default::default(),
                is_unproven: env.verify_full.into(),
                draining: Default::default(),
            }),
            orders,
        );
        tokio::spawn(Lifecycle::new(tenant.0.clone(), committer.clone(), inbox).run());
        tenant
    }

    pub fn name(&self) -> &TenantName {
        &self.0.name
    }

    /// A session for code that the tenant trusts. It asks for no secret, and stands for the tenant's own.
    pub async fn session(&self) -> Result<Session, Error> {
        self.stranger().await?.admit(|_| Some(())).map(|(session, ())| session)
    }

    /// A session with which to [admit](Session::admit) a client. It ends with any change to the tenant's secrets.
    pub async fn stranger(&self) -> Result<Session, Error> {
        self.session_on(self.0.sessions.clone()).await
    }

    /// A session for the enclave's own work, which the tenant's clients cannot crowd out, and a suspension does not end.
    pub async fn session_without_seat(&self) -> Result<Session, Error> {
        self.session_on(Arc::new(Semaphore::new(1))).await.map(|it| it.for_upkeep())
    }

    async fn session_on(&self, seats: Arc<Semaphore>) -> Result<Session, Error> {
        let serving = self.serving().await?;
        let (access, meter) = (serving.access.clone(), self.0.env.usage.meter(serving.head.lock().tenant()));
        let seat = seats
            .try_acquire_owned()
            .map_err(|_| too_many_connections(self.0.env.limits.sessions_per_tenant as u64))?;
        Ok(Session::new(self.clone(), access, meter, seat))
    }

    /// A session for a client that offers `secret`. The verdict, either way, waits at the gate.
    pub async fn login(&self, secret: &[u8]) -> Result<Session, Error> {
        self.login_after(secret, None).await
    }

    /// The same, where another enclave has asked the ledger since the login arrived, and found a generation to be the
    /// `newest`. If that is the one whose secret matches, the ledger has confirmed it, and is not asked again.
    pub async fn login_after(&self, secret: &[u8], newest: Option<Generation>) -> Result<Session, Error> {
        let session = self.login_unconfirmed(secret).await?;
        if newest.is_none() || session.if_serving(|serving| serving.generation) != newest {
            let verdict = session.submit_for_stranger().await;
            if verdict.must_run_again().await { session.check().await } else { verdict.await }?;
        }
        Ok(session)
    }

    /// The generation that is being served, if its fence was made after this `count` was taken. The ledger took that fence as
    /// the newest, and so has confirmed it for a login that came before.
    pub fn fenced_since(&self, count: FenceCount) -> Option<Generation> {
        match &*self.0.phase.borrow() {
            Phase::Serving(serving) if serving.fence_count > count => Some(serving.generation),
            _ => None,
        }
    }

    /// [`login`](Self::login) for a client that is not told of it, so that only a refusal waits. Its requests pass the gate as ever.
    pub async fn login_unconfirmed(&self, secret: &[u8]) -> Result<Session, Error> {
        let stranger = self.stranger().await?;
        let refusal = match stranger.admit(|own| own.matches(secret).then_some(())) {
            Ok((session, ())) => return Ok(session),
            Err(refusal) => refusal,
        };
        // A stranger must not hold one of the tenant's seats while it waits to be turned away.
        let verdict = stranger.submit_for_stranger().await;
        drop(stranger);
        verdict.await.and(Err(refusal))
    }

    /// For a write whose body can be read only once. A move or a reload waits a moment for those that have begun, and this
    /// waits for that, after which the tenant may have left.
    pub async fn begin_upload(&self) -> impl Send + use<> {
        self.0.uploads.clone().read_owned().await
    }

    /// Whether this host has no way to the tenant's owner: that is a clone of it, or it has stopped.
    pub fn is_dead_end(&self) -> bool {
        matches!(*self.0.phase.borrow(), Phase::Fenced(_) | Phase::Stopped)
    }

    /// The generation that takes requests, after a short wait if one is about to begin.
    pub(crate) async fn serving(&self) -> Result<Arc<Serving>, Error> {
        let mut changes = None;
        loop {
            let (patience, error) = match &*self.0.phase.borrow() {
                Phase::Serving(serving) => return Ok(serving.clone()),
                Phase::Booting { patience, why } => (*patience, Error::TryAgain(format!("booting: {why}"))),
                Phase::Healing { why, .. } => return Err(Error::healing(why)),
                Phase::Refused { why, .. } => return Err(Error::Refused(why.clone())),
                Phase::Fenced(why) => return Err(Error::Fenced(why.clone())),
                Phase::Elsewhere => return Err(Error::Fenced("the tenant has left this host".into())),
                // A mirror has the tenant, or is about to, so the client should go elsewhere.
                Phase::Stopped if self.0.env.copies > 1 => return Err(stopping()),
                Phase::Stopped => return Err(Error::try_again("the enclave is shutting down")),
            };
            self.0.wanted.notify_one();
            // The phase is read again after subscribing, so that no change is missed.
            let Some(changes) = &mut changes else {
                changes = Some(self.0.phase.subscribe());
                continue;
            };
            if timeout_at(patience, changes.changed()).await.is_err() {
                return Err(error);
            }
        }
    }

    /// The newest published record and the state of the copies, after a short wait if a generation is about to begin.
    pub async fn served(&self) -> Result<(Head, keelbox_mirror::Progress), Error> {
        let serving = self.serving().await?;
        let head = serving.head.lock().clone();
        Ok((head, serving.mirrored.borrow().clone()))
    }

    /// How the copies of the generation that is being served stand.
    pub fn mirrored(&self) -> Option<watch::Receiver<keelbox_mirror::Progress>> {
        match &*self.0.phase.borrow() {
            Phase::Serving(serving) => Some(serving.mirrored.clone()),
            _ => None,
        }
    }

    /// Whether writes are turned away for want of room on the mirrors.
    pub fn has_full_mirrors(&self) -> bool {
        let Phase::Serving(serving) = self.0.phase.borrow().clone() else { return false };
        serving.shipper.mirror_room().is_some_and(|room| room.is_full())
    }

    /// Waits until a mirror is whole, if the tenant has any. It fails once writes are turned away for want of one, or of room
    /// in the ledger.
    pub async fn until_mirrored(&self) -> Result<(), Error> {
        let serving = self.serving().await?;
        if serving.env.ledger_room.is_full(serving.group) {
            return Err(Error::try_again(crate::ledger_room::FULL));
        }
        serving.shipper.note_waiting_write();
        let is_mirrored = |it: &keelbox_mirror::Progress| !serving.has_mirrors || !it.whole.is_empty();
        match serving.mirrored.clone().wait_for(|it| is_mirrored(it) || !it.writable).await {
            Ok(progress) if is_mirrored(&progress) => Ok(()),
            _ => Err(Error::try_again(NO_WHOLE_MIRROR)),
        }
    }

    /// Whether the generation that is being served has anchored a write.
    pub fn has_anchored(&self) -> bool {
        let Phase::Serving(serving) = self.0.phase.borrow().clone() else { return false };
        let head = serving.head.lock();
        head.last != head.fence
    }

    /// Turns down the writes that are waiting for a mirror. If any has been applied, that ends the generation.
    pub fn give_up_on_mirrors(&self) {
        let phase = self.0.phase.borrow().clone();
        let serving =
            if let Phase::Serving(serving) = phase { Some(serving) } else { self.0.draining.lock().clone() };
        let Some(serving) = serving else { return };
        let durable = serving.shipper.durable().number();
        let is_stuck = serving.replies.change(|pipeline| {
            *pipeline.held_since_mut() = Instant::now().into_std().checked_sub(self.0.env.limits.hold_wait);
            pipeline.oldest_pending().is_some() && pipeline.gate().released() >= durable
        });
        if is_stuck {
            serving.fail(Error::try_again("too few copies: no mirror is answering"));
        }
    }

    /// Stops the tenant's own upkeep until its next write, or for a day, so that its chain's head stays where it is. It
    /// returns once what was under way has been anchored.
    pub async fn keep_still(&self) -> Result<(), Error> {
        let (serving, until) = (self.serving().await?, Instant::now() + MAX_STILLNESS);
        serving.access.settle().await;
        while !serving.comes_to_rest(until) && !serving.retired.is_cancelled() {
            sleep(STILLNESS_POLL).await;
        }
        Ok(())
    }

    /// What a copy of the generation that is being served takes.
    pub fn disk_bytes(&self) -> Option<u64> {
        match &*self.0.phase.borrow() {
            Phase::Serving(serving) => Some(serving.region.stats().disk_bytes),
            _ => None,
        }
    }

    /// The number of the generation that is being served, if one is.
    pub fn generation(&self) -> Option<u64> {
        match &*self.0.phase.borrow() {
            Phase::Serving(serving) => Some(serving.generation.number),
            _ => None,
        }
    }

    pub(crate) fn is_elsewhere(&self) -> bool {
        matches!(*self.0.phase.borrow(), Phase::Elsewhere)
    }

    pub(crate) async fn stopped(&self) {
        let _ = self.0.phase.subscribe().wait_for(|phase| matches!(phase, Phase::Stopped)).await;
    }

    /// Boots the tenant of a head that names this host, unless it is known to belong to a clone.
    pub(crate) fn adopt(&self, head: Head) {
        // Callers go on to wait for the boot, which they would not do for a tenant that is elsewhere.
        self.0.phase.send_if_modified(|phase| {
            let resting = matches!(phase, Phase::Elsewhere);
            if resting {
                *phase = self.0.booting("verifying the region");
            }
            resting
        });
        self.order(Order::Notice(head));
    }

    pub(crate) fn order(&self, order: Order) {
        if let Order::Notice(head) = &order {
            self.0.noticed.send_replace(Some(head.clone()));
        }
        // After a shutdown the order is dropped, and whoever waits for its answer is told so.
        let _ = self.1.send(order);
    }
}
