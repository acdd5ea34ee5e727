//! One tenant's life cycle on this enclave: when it boots, when it stands down, and the orders in between.
//!
//! Until this process has served a tenant, it tries for as long as the newest fence names its host, unless its disk is
//! old and a clone is at work. From then on it boots only while that fence is its own, or on an order. So racing clones settle after one win each.

mod line;
mod orders;
mod pause;
mod phases;
mod turns;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_chain::{Descriptor, FenceKind, Head, RunId};
use keelbox_machine::Backoff;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

pub(crate) use self::{
    line::Line,
    orders::{Answer, Order, Purpose},
};
use crate::{
    Error,
    access::Access,
    boot::{Boot, BootError},
    committer::Committer,
    env::{Env, checked},
    phase::{Entry, Phase},
    serving::Serving,
};

const REBOOT: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
/// A generation that lasted this long was sound, so the back-off starts over.
const SOUND_GENERATION: Duration = Duration::from_secs(3);
/// How long an owner that has been replaced still waits for the ledger, to hear the fate of its last anchors.
const LAST_VERDICTS: Duration = Duration::from_millis(100);
/// How long a generation that is about to be drained goes on for the sake of its background work.
const SETTLING: Duration = Duration::from_millis(500);
/// A long transaction runs again if it has been allowed too little. A drain waits for so many attempts that begin in this time.
const LONG_ATTEMPTS: (usize, Duration) = (4, crate::PATIENCE);
const ATTEMPT_GAP: Duration = Duration::from_millis(50);
const WRITE_POLL: Duration = Duration::from_millis(5);

enum Next {
    /// Act on this head, or else on a fresh one.
    Boot(Option<Head>),
    Serve(Running),
    Retry(Duration),
    Rest,
    Stop,
}

/// Why a fence is made.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Warrant {
    /// The newest fence names this host.
    Named,
    /// An order to take the tenant.
    Claim,
    /// An order to the owner. A version that does not open stops only the serving.
    Amend,
}

struct Running {
    serving: Arc<Serving>,
    ended: oneshot::Receiver<Result<(), Error>>,
    began: Instant,
}

pub(crate) struct Lifecycle {
    entry: Arc<Entry>,
    env: Arc<Env>,
    committer: Committer,
    orders: mpsc::UnboundedReceiver<Order>,
    /// The fence of the last generation that this process has served under this name.
    served: Option<Head>,
    /// Another process of this host that was found at work, with a newer disk than this one's.
    yielded_to: Option<RunId>,
    access: Option<Arc<Access>>,
    /// The generation that has been drained for the order that is being carried out.
    drained: Option<Arc<Serving>>,
    /// The same, for as long as that can be taken back.
    paused: Option<pause::Paused>,
    backoff: Backoff,
}

impl Lifecycle {
    pub fn new(entry: Arc<Entry>, committer: Committer, orders: mpsc::UnboundedReceiver<Order>) -> Self {
        let env = entry.env.clone();
        Self {
            entry,
            env,
            committer,
            orders,
            served: None,
            yielded_to: None,
            access: None,
            drained: None,
            paused: None,
            backoff: REBOOT,
        }
    }

    pub async fn run(mut self) {
        let mut next = Next::Rest;
        loop {
            next = match next {
                Next::Serve(running) => self.serve(running).await,
                Next::Stop => break,
                _ if self.env.stopping.is_cancelled() => break,
                // It stands down, or goes on from a fence. What is boxed takes no room in the task of an idle tenant.
                Next::Boot(head @ Some(_)) if self.served.is_some() => Box::pin(self.boot(head)).await,
                Next::Boot(head) => Box::pin(self.boot_in_turn(head)).await,
                Next::Retry(delay) => self.wait(Some(delay)).await,
                Next::Rest => self.wait(None).await,
            };
        }
        self.leave(Phase::Stopped);
    }

    async fn wait(&mut self, retry_in: Option<Duration>) -> Next {
        tokio::select! {
            biased;
            () = self.env.stopping.cancelled() => Next::Stop,
            Some(order) = self.orders.recv() => self.obey(order, None).await,
            () = sleep(retry_in.unwrap_or_default()), if retry_in.is_some() => Next::Boot(None),
        }
    }

    async fn serve(&mut self, mut running: Running) -> Next {
        let serving = running.serving.clone();
        loop {
            let order = tokio::select! {
                biased;
                () = serving.retired.cancelled() => None,
                () = self.env.stopping.cancelled() => None,
                () = self.env.succession.retired.cancelled() => None,
                order = self.orders.recv() => order,
            };
            let order = match order.map(|order| self.vet(order, &serving)) {
                Some(None) => continue,
                order => order.flatten(),
            };
            match order {
                Some(order @ (Order::Fence { claim: false, .. } | Order::Release { .. })) => {
                    return Box::pin(self.obey_in_a_pause(order, running)).await;
                }
                Some(Order::Fence { claim: true, .. }) => {
                    serving.fail(Error::try_again("too few copies: no mirror is answering"));
                }
                // A restore's consent is for the head as it is, and a noticed head has replaced this one.
                Some(Order::Publish { .. } | Order::Notice(_) | Order::Recheck) => {}
                None => _ = serving.retired.run_until_cancelled(self.prepare_to_drain(&serving)).await,
            }
            if !matches!(order, Some(Order::Publish { .. } | Order::Notice(_))) {
                serving.end_early_answers().await;
            }
            let head = self.retire(&mut running).await;
            return match order {
                Some(order) => {
                    self.drained = head.is_some().then_some(serving);
                    let next = self.obey(order, head).await;
                    self.drained = None;
                    next
                }
                None if running.began.elapsed() < SOUND_GENERATION => {
                    // Each such try costs a fence, which the ledger keeps, so it counts twice towards the back-off.
                    let next = self.retry(Duration::ZERO);
                    self.backoff.pause();
                    next
                }
                None => Next::Boot(None),
            };
        }
    }

    /// A drain stops reads too, and lasts until every write has its answer. So the tenant is served for as long as the
    /// writes that came before the order are waiting. After that only reads are, until the later writes are on their holders.
    async fn prepare_to_drain(&self, serving: &Serving) {
        serving.access.tenure.await_clients().await;
        let ordered = Instant::now();
        let _ = timeout(SETTLING, serving.access.settle()).await;
        self.serve_while(|| serving.replies.oldest_pending().is_some_and(|at| at <= ordered)).await;
        self.outlast_long_transaction(serving).await;
        serving.end_early_answers().await;
        serving.is_ending.store(true, Relaxed);
        self.serve_while(|| serving.replies.look().awaits_holders()).await;
    }

    /// No generation can follow before it has ended, and requests wait longer for it than they would for an owner.
    async fn outlast_long_transaction(&self, serving: &Serving) {
        let (began, long) = (Instant::now(), || serving.replies.look().long());
        for _ in 0..LONG_ATTEMPTS.0 {
            let Some(attempt) = long().filter(|_| began.elapsed() < LONG_ATTEMPTS.1) else { return };
            self.serve_while(|| long() == Some(attempt)).await;
            let ended = Instant::now();
            self.serve_while(|| long().is_none() && ended.elapsed() < ATTEMPT_GAP).await;
        }
    }

    async fn serve_while(&self, is_waiting: impl Fn() -> bool) {
        while is_waiting() && !self.env.leaving.is_cancelled() && !self.env.stopping.is_cancelled() {
            if timeout(WRITE_POLL, self.successor()).await.is_ok() {
                return;
            }
        }
    }

    /// Has new requests wait for the next generation.
    fn hold_requests(&self, serving: &Arc<Serving>) {
        let why =
            serving.replies.cause().map_or("starting the next generation".into(), |why| why.to_string());
        *self.entry.draining.lock() = Some(serving.clone());
        self.entry.phase.send_replace(self.entry.booting(why));
    }

    /// Waits for the generation's last replies. Returns its last record, if it is certain which that is.
    async fn retire(&mut self, running: &mut Running) -> Option<Head> {
        let serving = &running.serving;
        self.hold_requests(serving);
        serving.drain();
        let voiding = tokio::spawn(serving.clone().void_failed_commits());
        if let Some(keep_open) = serving.region.keep_uploads_open() {
            drop(self.env.machine.blocking(keep_open));
        }
        let abandon = async {
            self.successor().await;
            serving.fail(serving.fenced());
            sleep(LAST_VERDICTS).await;
            serving.replies.abandon(serving.fenced());
            serving.drain();
            std::future::pending().await
        };
        let drained = tokio::select! {
            biased;
            never = abandon => never,
            drained = &mut running.ended => drained,
        };
        let drained = drained.unwrap_or_else(|_| Err(Error::try_again("the enclave is shutting down")));
        if drained.is_ok() {
            serving.shipper.level().await;
        }
        serving.shipper.close();
        if self.env.stopping.is_cancelled() {
            let _ = voiding.await;
        }
        *self.entry.draining.lock() = None;
        self.entry.stall.note_end(serving);
        self.entry.is_unproven.fetch_or(serving.is_damaged.load(Relaxed), Relaxed);
        if running.began.elapsed() >= SOUND_GENERATION {
            self.backoff.reset();
        }
        // One that was at rest has been replaced on purpose.
        if let Err(cause) = &drained
            && !serving.replies.look().is_at_rest()
        {
            tracing::warn!(tenant = %self.entry.name, generation = serving.generation.number, %cause, "generation ended");
        }
        drained.ok().map(|()| serving.head.lock().clone())
    }

    async fn boot(&mut self, head: Option<Head>) -> Next {
        let env = self.env.clone();
        if env.succession.has_predecessor()
            && env.stopping.run_until_cancelled(env.succession.until_arrived()).await.is_none()
        {
            return Next::Stop;
        }
        let read = tokio::select! {
            biased;
            head = self.head(head) => head,
            head = async { sleep(LAST_VERDICTS).await; self.successor().await } => checked(head),
        };
        let head = match read {
            Ok(head) => head,
            Err(Error::NoSuchTenant) => return self.leave(Phase::Elsewhere),
            Err(error) => return self.set_back(BootError::Failed(error), Duration::ZERO),
        };
        if head.is_deleted() || !self.is_mine(&head) {
            return self.stand_down(&head);
        }
        // If the boot fails, this is the generation that is offered to a mirror.
        self.env.mirrors.hold(&head);
        self.announce_boot();
        let mut released = None;
        if env.succession.has_predecessor() {
            released = Box::pin(env.succession.ask_for(&self.entry, &head)).await;
        }
        let (began, is_released, head) = (Instant::now(), released.is_some(), released.unwrap_or(head));
        let descriptor = Descriptor { owner: self.env.me.clone(), ..head.descriptor().clone() };
        let purpose = Purpose { kind: FenceKind::Boot, asked_by: None };
        let taken = self.take(&head, &purpose, descriptor, Warrant::Named).await;
        if is_released {
            env.succession.note_taken(&self.entry.name, taken.as_ref().ok().map(|(head, _)| head.clone()));
        }
        match taken {
            Ok((_, next)) => next,
            Err(BootError::CloneAtWork) => {
                self.yielded_to = Some(head.descriptor().owner.run);
                self.stand_down(&head)
            }
            Err(BootError::Overtaken(newer)) if self.backoff.is_fresh() => {
                self.backoff.pause();
                Next::Boot(Some(newer))
            }
            // The version may be missing only because a live owner on the same disk has moved on from it.
            Err(BootError::Refused(_)) if !self.is_refused() && !self.still_the_head(&head).await => {
                self.retry(Duration::ZERO)
            }
            Err(setback) => {
                let has_read_all = self.entry.is_unproven.load(Relaxed);
                self.set_back(setback, if has_read_all { began.elapsed() * 2 } else { Duration::ZERO })
            }
        }
    }

    /// Verifies, fences and serves.
    async fn take(
        &mut self,
        head: &Head,
        Purpose { kind, asked_by }: &Purpose,
        mut descriptor: Descriptor,
        warrant: Warrant,
    ) -> Result<(Head, Next), BootError> {
        let entry = self.entry.clone();
        let mut boot = Boot::new(&entry, head)?;
        boot.write_under(&descriptor)?;
        boot.yields = warrant == Warrant::Named && head.descriptor().holders().nth(1).is_some();
        boot.is_durable = self.drained.as_ref().is_some_and(|it| *it.head.lock() == *head);
        Box::pin(self.env.require_boxes(head, &boot.key, &mut descriptor)).await?;
        let fully = self.entry.is_unproven.load(Relaxed);
        self.require_unrewound(head).await?;
        let opened = match kind {
            FenceKind::Tombstone => None,
            _ if warrant == Warrant::Amend => boot.verify(head, fully).await.ok(),
            _ => Some(boot.verify(head, fully).await?),
        };
        if opened.is_some() && self.served.is_none() {
            Box::pin(self.env.examine_opened(head)).await?;
        }
        // Relays have given up on what they sent to these sessions, and their clients have written since at the other owner.
        if head.descriptor().owner.run != self.env.me.run {
            self.close_sessions();
        }
        let key = boot.key.signing_key();
        boot.fence_count = self.env.count_fence();
        let fence = head.next_fence(*kind, descriptor, self.env.machine.random(), &key);
        let fence = self.env.stamped(fence, Some(head), asked_by.as_ref(), &key);
        Box::pin(self.append(&boot, &fence)).await?;
        let head = Head { fence: fence.clone(), last: fence };
        let next = match opened {
            Some(opened) => {
                boot.save_key(&head).await?;
                self.begin(boot, head.clone(), opened)?
            }
            None if head.is_deleted() => self.stand_down(&head),
            None => {
                self.close_sessions();
                Next::Boot(Some(head.clone()))
            }
        };
        Ok((head, next))
    }

    /// Fails if `head` lacks one that is known to have been published. Only a fresh read tells a stale head from an old ledger.
    async fn require_unrewound(&self, head: &Head) -> Result<(), BootError> {
        if !self.env.mirrors.seen().at_least().beyond(head).is_empty() {
            let fresh = self.head(None).await.map_err(BootError::Failed)?;
            if fresh != *head {
                return Err(BootError::Overtaken(fresh));
            }
        }
        // A takeover does not wait for the holders, one of which is lost. They are told of its fence.
        if self.served.is_none() && head.descriptor().owner.host == self.env.me.host {
            self.env.consult_holders(head).await.map_err(BootError::Failed)?;
        } else if head.descriptor().owner.run != self.env.me.run
            && let Some(patience) = self.env.patience_before_takeover(head)
        {
            let mirrors =
                Vec::from_iter(head.descriptor().mirrors.iter().filter(|it| **it != self.env.me.host));
            self.env.require_no_later_stamp(head, &mirrors, patience).await?;
        }
        Ok(())
    }

    fn begin(&mut self, boot: Boot, head: Head, opened: keelbox_region::Opened) -> Result<Next, BootError> {
        let key = boot.key.signing_key();
        let serving = Arc::new(boot.begin(head.clone(), opened, self.access.as_ref())?);
        if let Some(earlier) = self.drained.take().filter(|it| only_changes_holders(&it.head.lock(), &head)) {
            serving.region.inherit_watches(&earlier.region);
        }
        serving.access.tenure.begin(&serving);
        if let Some(earlier) = self.access.replace(serving.access.clone()) {
            earlier.give_way_to(Some(&serving.access));
        }
        self.served = Some(head);
        self.entry.is_unproven.store(false, Relaxed);
        let ended = self.committer.run(serving.clone(), key);
        let chores = serving.retired.clone().run_until_cancelled_owned(crate::chores::run(serving.clone()));
        tokio::spawn(keelbox_machine::in_crew(chores));
        let scrub = crate::scrub::run(self.entry.clone(), serving.clone());
        tokio::spawn(serving.retired.clone().run_until_cancelled_owned(scrub));
        tracing::debug!(tenant = %self.entry.name, generation = serving.generation.number, "serving");
        *self.entry.newest.lock() = Arc::downgrade(&serving);
        self.entry.phase.send_replace(Phase::Serving(serving.clone()));
        self.env.begun.lock().insert(self.entry.name.clone());
        Ok(Next::Serve(Running { serving, ended, began: Instant::now() }))
    }

    fn is_mine(&self, head: &Head) -> bool {
        let (owner, me) = (&head.descriptor().owner, &self.env.me);
        // A new era is an operator's order, and may name a process from before this one.
        let has_served =
            self.served.as_ref().is_some_and(|it| (it.tenant(), it.era()) == (head.tenant(), head.era()));
        let is_free = !has_served && self.yielded_to != Some(owner.run);
        self.env.answers_for(owner)
            && (owner.run == me.run || is_free || self.env.succession.has_failed(owner.run))
    }

    async fn head(&self, known: Option<Head>) -> Result<Head, Error> {
        match known {
            Some(head) => checked(head),
            None => self.env.await_head(&self.entry.name).await,
        }
    }

    /// Resolves when a noticed head shows that another process has replaced the last generation served here. An owner
    /// that is cut off from the ledger has no other way to learn it.
    async fn successor(&self) -> Head {
        let mut noticed = self.entry.noticed.subscribe();
        loop {
            if let Some(head) = noticed.borrow_and_update().as_ref().filter(|head| self.is_replaced_by(head))
            {
                return head.clone();
            }
            noticed.changed().await.expect("the entry has the sender");
        }
    }

    fn is_replaced_by(&self, head: &Head) -> bool {
        self.served.as_ref().is_some_and(|ours| orders::supersedes(head, ours)) && !self.is_mine(head)
    }

    async fn still_the_head(&self, head: &Head) -> bool {
        self.head(None).await.is_ok_and(|fresh| fresh == *head)
    }

    fn retry(&mut self, at_least: Duration) -> Next {
        let delay = self.env.machine.jitter(self.backoff.pause()).max(at_least);
        Next::Retry(delay)
    }
}

/// Whether the fence of `next` comes straight after `last`, keeps its version, and names other holders.
fn only_changes_holders(last: &Head, next: &Head) -> bool {
    let holders = |head: &Head| (head.descriptor().mirrors.clone(), head.descriptor().former.clone());
    next.fence.previous() == last.last.hash()
        && next.version() == last.version()
        && holders(next) != holders(last)
}
