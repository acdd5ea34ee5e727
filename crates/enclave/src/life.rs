//! One tenant's life on this enclave: when it boots, when it stands down, and the orders in between.
//!
//! Until this process has served a tenant, it tries for as long as the newest fence names its host. From then
//! on it boots only while that fence is its own, or on an order. So racing clones settle after one win each.

use std::{sync::Arc, time::Duration};

use keelbox_chain::{Descriptor, FenceKind, Head, Record, TenantId};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
    time::{Instant, sleep},
};

use crate::{
    Error,
    boot::{Boot, Setback},
    host::{Host, checked},
    pipeline::Pipeline,
    serving::{Access, Serving},
    tenant::{Entry, Standing},
};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A generation that lasted this long was sound, so the back-off starts over.
const SOUND_GENERATION: Duration = Duration::from_secs(3);
/// A dead owner's last anchors land late, so an ordered fence may need a few tries.
const MAX_ORDERED_FENCES: usize = 6;

pub(crate) type Edit = Box<dyn Fn(&Head, &mut Descriptor) -> Result<(), Error> + Send + Sync>;
pub(crate) type Answer = oneshot::Sender<Result<Head, Error>>;

pub(crate) enum Order {
    /// A head that somebody read, at some time.
    Notice(Head),
    /// Fence, with an edited descriptor. Unless `claim` is set, only if this enclave is the owner.
    Fence { kind: FenceKind, claim: bool, edit: Edit, answer: Answer },
    /// Append this very fence: a creation or a restore.
    Publish { fence: Record, answer: Answer },
    /// Drain, and wait to hear how the handover went.
    Release { answer: Answer, outcome: oneshot::Receiver<Head> },
}

enum Next {
    /// Act on this head, or else on a fresh one.
    Boot(Option<Head>),
    Serve(Running),
    Retry(Duration),
    Rest,
    Stop,
}

struct Running {
    serving: Arc<Serving>,
    pipeline: JoinHandle<Result<(), Error>>,
    began: Instant,
}

pub(crate) struct Life {
    entry: Arc<Entry>,
    host: Arc<Host>,
    orders: mpsc::UnboundedReceiver<Order>,
    /// The tenant of this name that this process has served, if any.
    served: Option<TenantId>,
    access: Option<Arc<Access>>,
    /// A live block was bad, so the root alone does not show that the right bytes are back.
    damaged: bool,
    backoff: Duration,
}

impl Life {
    pub fn new(entry: Arc<Entry>, orders: mpsc::UnboundedReceiver<Order>) -> Self {
        let host = entry.host.clone();
        Self { entry, host, orders, served: None, access: None, damaged: false, backoff: FIRST_BACKOFF }
    }

    pub async fn run(mut self) {
        let mut next = Next::Rest;
        loop {
            next = match next {
                Next::Serve(running) => self.serve(running).await,
                Next::Stop => break,
                _ if self.host.stopping.is_cancelled() => break,
                Next::Boot(head) => self.boot(head).await,
                Next::Retry(delay) => self.wait(Some(delay)).await,
                Next::Rest => self.wait(None).await,
            };
        }
        self.leave(Standing::Stopped);
    }

    async fn wait(&mut self, retry_in: Option<Duration>) -> Next {
        tokio::select! {
            biased;
            () = self.host.stopping.cancelled() => Next::Stop,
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
                () = self.host.stopping.cancelled() => None,
                order = self.orders.recv() => order,
            };
            // An order that cannot be carried out should not cost the tenant a pause.
            let head = serving.head.lock().clone();
            let order = match order {
                Some(Order::Notice(seen)) if !supersedes(&seen, &head) => continue,
                Some(Order::Fence { kind, claim, edit, answer }) => match edited(&self.host, &head, &edit) {
                    Ok(_) => Some(Order::Fence { kind, claim, edit, answer }),
                    Err(error) => {
                        let _ = answer.send(Err(error));
                        continue;
                    }
                },
                Some(Order::Publish { fence, answer }) if head.admits(&fence).is_err() => {
                    let _ = answer.send(Err(Setback::Overtaken(head).error()));
                    continue;
                }
                order => order,
            };
            let head = self.retire(&mut running).await;
            return match order {
                Some(Order::Notice(_)) => Next::Boot(None),
                Some(order) => self.obey(order, head).await,
                None if running.began.elapsed() < SOUND_GENERATION => self.retry(Duration::ZERO),
                None => Next::Boot(None),
            };
        }
    }

    /// Waits for the generation's last replies. Returns its last record, if it is certain which that is.
    async fn retire(&mut self, running: &mut Running) -> Option<Head> {
        let serving = &running.serving;
        let why =
            serving.replies.cause().map_or("starting the next generation".into(), |why| why.to_string());
        self.entry.standing.send_replace(self.entry.booting(why));
        serving.drain();
        let drained = (&mut running.pipeline).await.expect("the pipeline does not panic");
        serving.shipper.close();
        self.damaged |= serving.marks.lock().damaged;
        if running.began.elapsed() >= SOUND_GENERATION {
            self.backoff = FIRST_BACKOFF;
        }
        if let Err(cause) = &drained {
            tracing::warn!(tenant = %self.entry.name, generation = serving.generation.number, %cause, "generation ended");
        }
        drained.ok().map(|()| serving.head.lock().clone())
    }

    async fn boot(&mut self, head: Option<Head>) -> Next {
        let head = match self.head(head).await {
            Ok(head) => head,
            Err(Error::NoSuchTenant) => return self.leave(Standing::Elsewhere),
            Err(error) => return self.set_back(Setback::Failed(error), Duration::ZERO),
        };
        if head.is_deleted() || !self.is_mine(&head) {
            return self.stand_down(&head);
        }
        self.announce_boot();
        let began = Instant::now();
        let descriptor = Descriptor { owner: self.host.me.clone(), ..head.descriptor().clone() };
        match self.take(&head, FenceKind::Boot, descriptor, true).await {
            Ok((_, next)) => next,
            Err(Setback::Overtaken(newer)) if self.backoff == FIRST_BACKOFF => {
                self.backoff *= 2;
                Next::Boot(Some(newer))
            }
            // The version may be missing only because a live owner on the same disk has moved on from it.
            Err(Setback::Refused(_)) if !self.is_refused() && !self.still_the_head(&head).await => {
                self.retry(Duration::ZERO)
            }
            Err(setback) => {
                self.set_back(setback, if self.damaged { began.elapsed() * 2 } else { Duration::ZERO })
            }
        }
    }

    /// Carries out an order while no generation is running. `head` is the chain's, if that is known.
    async fn obey(&mut self, order: Order, head: Option<Head>) -> Next {
        let (answer, result) = match order {
            Order::Notice(head) => return self.notice(head),
            Order::Fence { kind, claim, edit, answer } => {
                (answer, self.fence(head, kind, claim, &edit).await)
            }
            Order::Publish { fence, answer } => (answer, self.publish(fence).await),
            Order::Release { answer, outcome } => {
                let head = self.head(head).await.and_then(|head| self.owned(head));
                let _ = answer.send(head);
                return Next::Boot(outcome.await.ok());
            }
        };
        let (reply, next) =
            result.map_or_else(|error| (Err(error), Next::Boot(None)), |(head, next)| (Ok(head), next));
        let _ = answer.send(reply);
        next
    }

    /// A noticed head may be old. Only a first boot trusts it, since its fence will find out.
    fn notice(&mut self, head: Head) -> Next {
        Next::Boot(Some(head).filter(|head| self.served.is_none() && self.is_mine(head)))
    }

    async fn fence(
        &mut self,
        mut head: Option<Head>,
        kind: FenceKind,
        claim: bool,
        edit: &Edit,
    ) -> Result<(Head, Next), Error> {
        let mut tries = 0;
        loop {
            let current = self.head(head).await?;
            let current = if claim && !current.is_deleted() { current } else { self.owned(current)? };
            let descriptor = edited(&self.host, &current, edit)?;
            self.announce_boot();
            tries += 1;
            // An owner may change a refused tenant's descriptor: the fence keeps the anchored version.
            match self.take(&current, kind, descriptor, claim).await {
                Ok(taken) => return Ok(taken),
                Err(Setback::Overtaken(newer)) if tries < MAX_ORDERED_FENCES => head = Some(newer),
                Err(setback) => return Err(setback.error()),
            }
        }
    }

    async fn publish(&mut self, fence: Record) -> Result<(Head, Next), Error> {
        let head = Head { fence: fence.clone(), last: fence };
        let entry = self.entry.clone();
        self.announce_boot();
        let published = async {
            let boot = Boot::new(&entry, &head)?;
            let opened = boot.verify(&head, true).await?;
            boot.fence(&head.fence).await?;
            self.begin(boot, head.clone(), opened)
        };
        published.await.map(|next| (head, next)).map_err(|setback| setback.error())
    }

    /// Verifies, fences and serves. Without `must_verify` a version that does not open stops only the serving.
    async fn take(
        &mut self,
        head: &Head,
        kind: FenceKind,
        descriptor: Descriptor,
        must_verify: bool,
    ) -> Result<(Head, Next), Setback> {
        let entry = self.entry.clone();
        let boot = Boot::new(&entry, head)?;
        let fully = self.damaged || (self.host.verify_full && self.served.is_none());
        let opened = match kind {
            FenceKind::Tombstone => None,
            _ if must_verify => Some(boot.verify(head, fully).await?),
            _ => boot.verify(head, fully).await.ok(),
        };
        let fence = head.next_fence(kind, descriptor, self.host.machine.random(), &boot.key.signing_key());
        boot.fence(&fence).await?;
        let head = Head { fence: fence.clone(), last: fence };
        let next = match opened {
            Some(opened) => self.begin(boot, head.clone(), opened)?,
            None if head.is_deleted() => self.stand_down(&head),
            None => {
                self.close_sessions();
                Next::Boot(Some(head.clone()))
            }
        };
        Ok((head, next))
    }

    fn begin(&mut self, boot: Boot, head: Head, opened: keelbox_region::Opened) -> Result<Next, Setback> {
        let key = boot.key.signing_key();
        let serving = Arc::new(boot.begin(head, opened, self.access.as_ref())?);
        if !self.access.as_ref().is_some_and(|access| Arc::ptr_eq(access, &serving.access)) {
            self.close_sessions();
        }
        (self.access, self.served, self.damaged) =
            (Some(serving.access.clone()), Some(serving.tenant), false);
        let pipeline = tokio::spawn(Pipeline::new(serving.clone(), key).run());
        tokio::spawn(serving.retired.clone().run_until_cancelled_owned(crate::chores::run(serving.clone())));
        tokio::spawn(serving.retired.clone().run_until_cancelled_owned(crate::scrub::run(serving.clone())));
        tracing::debug!(tenant = %self.entry.name, generation = serving.generation.number, "serving");
        self.entry.standing.send_replace(Standing::Serving(serving.clone()));
        Ok(Next::Serve(Running { serving, pipeline, began: Instant::now() }))
    }

    fn is_mine(&self, head: &Head) -> bool {
        let (owner, me) = (&head.descriptor().owner, &self.host.me);
        owner.run == me.run || (owner.host == me.host && self.served != Some(head.tenant()))
    }

    fn owned(&self, head: Head) -> Result<Head, Error> {
        match () {
            () if head.is_deleted() => Err(Error::NoSuchTenant),
            () if self.is_mine(&head) => Ok(head),
            () => Err(Error::Fenced(owned_by(&head))),
        }
    }

    async fn head(&self, known: Option<Head>) -> Result<Head, Error> {
        match known {
            Some(head) => checked(head),
            None => self.host.head(&self.entry.name).await,
        }
    }

    async fn still_the_head(&self, head: &Head) -> bool {
        self.head(None).await.is_ok_and(|fresh| fresh == *head)
    }

    fn is_refused(&self) -> bool {
        matches!(*self.entry.standing.borrow(), Standing::Refused { .. })
    }

    /// A refused or healing tenant stays so while it is tried again.
    fn announce_boot(&self) {
        if matches!(*self.entry.standing.borrow(), Standing::Elsewhere | Standing::Fenced(_)) {
            self.entry.standing.send_replace(self.entry.booting("verifying the region"));
        }
    }

    fn set_back(&mut self, setback: Setback, at_least: Duration) -> Next {
        let error = setback.error();
        let why = error.to_string();
        let standing = match (setback, &*self.entry.standing.borrow()) {
            (Setback::Refused(mismatch), _) => Standing::Refused { why, mismatch: Some(mismatch) },
            (Setback::Unhealed(mismatch, cause), _) => {
                Standing::Healing { why: format!("{cause}; {mismatch}"), mismatch }
            }
            _ if matches!(error, Error::Refused(_)) => Standing::Refused { why, mismatch: None },
            (_, Standing::Booting { patience, .. }) => Standing::Booting { patience: *patience, why },
            (_, resting @ (Standing::Elsewhere | Standing::Fenced(_))) => resting.clone(),
            _ => Standing::Booting { patience: Instant::now(), why },
        };
        if matches!(error, Error::Refused(_)) && !self.is_refused() {
            self.host.metrics.refusals.inc();
            tracing::error!(tenant = %self.entry.name, cause = %error, "refused");
        }
        self.entry.standing.send_replace(standing);
        self.retry(at_least)
    }

    fn retry(&mut self, at_least: Duration) -> Next {
        let delay = self.host.machine.jitter(self.backoff).max(at_least);
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        Next::Retry(delay)
    }

    fn stand_down(&mut self, head: &Head) -> Next {
        if !head.is_deleted() && head.descriptor().owner.host == self.host.me.host {
            return self.leave(Standing::Fenced(owned_by(head)));
        }
        // The folder is a mirror's business from here on: it is kept current, or removed.
        self.host.mirrors.hold(head);
        self.leave(Standing::Elsewhere)
    }

    fn leave(&mut self, standing: Standing) -> Next {
        self.entry.standing.send_replace(standing);
        self.close_sessions();
        self.backoff = FIRST_BACKOFF;
        Next::Rest
    }

    fn close_sessions(&mut self) {
        if let Some(access) = self.access.take() {
            access.closed.cancel();
        }
    }
}

fn edited(host: &Host, head: &Head, edit: &Edit) -> Result<Descriptor, Error> {
    let mut descriptor = Descriptor { owner: host.me.clone(), ..head.descriptor().clone() };
    edit(head, &mut descriptor).map(|()| descriptor)
}

fn supersedes(seen: &Head, ours: &Head) -> bool {
    seen.tenant() == ours.tenant() && seen.generation().number > ours.generation().number
}

fn owned_by(head: &Head) -> String {
    let (generation, owner) = (head.generation().number, &head.descriptor().owner);
    format!("generation {generation} owns the tenant, on {} at {}", owner.host, owner.address)
}
