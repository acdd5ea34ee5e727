//! Orders that end a generation, or start one where none would have begun.

use keelbox_chain::{Descriptor, FenceKind, Head, Label, Record, TenantId};
use tokio::sync::oneshot;

use super::{Lifecycle, Next, Warrant, phases::owned_by};
use crate::{
    Error,
    boot::{Boot, BootError},
    env::Env,
    serving::Serving,
};

/// A dead owner's last anchors land late, so an ordered fence may need a few tries.
const MAX_ORDERED_FENCES: usize = 6;

pub(crate) type Edit = Box<dyn Fn(&Head, &mut Descriptor) -> Result<(), Error> + Send + Sync>;
pub(crate) type Answer = oneshot::Sender<Result<Head, Error>>;

/// What a fence says of itself.
pub(crate) struct Purpose {
    pub kind: FenceKind,
    pub asked_by: Option<Label>,
}

pub(crate) enum Order {
    /// A head that somebody read, at some time.
    Notice(Head),
    /// Read the head afresh, and act on it.
    Recheck,
    /// Fence, with an edited descriptor. Unless `claim` is set, only if this enclave is the owner.
    Fence { purpose: Purpose, claim: bool, newest: Option<Head>, edit: Edit, answer: Answer },
    /// Append this very fence: a restore, or a creation that comes `after` the name's last tenant.
    Publish { fence: Record, after: Option<TenantId>, answer: Answer },
    /// Drain, and wait to hear how the handover went.
    Release { answer: Answer, outcome: oneshot::Receiver<Head> },
}

impl Lifecycle {
    /// Answers an order that cannot be carried out, so that it costs the tenant no pause, and returns any other.
    pub(super) fn vet(&self, order: Order, serving: &Serving) -> Option<Order> {
        let head = serving.head.lock().clone();
        let (answer, error) = match order {
            Order::Notice(seen) if !supersedes(&seen, &head) => return None,
            Order::Recheck if !self.disputed().contains(&serving.tenant) => return None,
            Order::Fence { purpose, claim, newest, edit, answer } => match edited(&self.env, &head, &edit) {
                Ok(_) => return Some(Order::Fence { purpose, claim, newest, edit, answer }),
                Err(error) => (answer, error),
            },
            Order::Publish { fence, answer, .. } if head.admits(&fence).is_err() => {
                (answer, BootError::Overtaken(head).error())
            }
            order => return Some(order),
        };
        let _ = answer.send(Err(error));
        None
    }

    /// Carries out an order while no generation is running. `head` is the chain's, if that is known.
    pub(super) async fn obey(&mut self, order: Order, head: Option<Head>) -> Next {
        let (answer, result) = match order {
            Order::Notice(head) => return self.notice(head),
            Order::Recheck => return Next::Boot(None),
            Order::Fence { purpose, claim, newest, edit, answer } => {
                (answer, self.fence(head.or(newest), &purpose, claim, &edit).await)
            }
            Order::Publish { fence, after, answer } => (answer, self.publish(fence, after).await),
            Order::Release { answer, outcome } => {
                let head = self.head(head).await.and_then(|head| self.owned(head));
                let _ = answer.send(head.clone());
                return Box::pin(self.follow_handover(head.ok(), outcome.await.ok())).await;
            }
        };
        let (reply, next) =
            result.map_or_else(|error| (Err(error), Next::Boot(None)), |(head, next)| (Ok(head), next));
        let _ = answer.send(reply);
        next
    }

    /// If no other host is known to have `taken` the tenant, a fence of this one's voids the offer.
    async fn follow_handover(&mut self, offered: Option<Head>, taken: Option<Head>) -> Next {
        if taken.is_some() || self.paused.is_none() || self.env.stopping.is_cancelled() {
            self.end_pause().await;
            return Next::Boot(taken);
        }
        let purpose = Purpose { kind: FenceKind::Boot, asked_by: None };
        let keep: Edit = Box::new(|_, _| Ok(()));
        self.fence(offered, &purpose, false, &keep).await.map_or(Next::Boot(None), |(_, next)| next)
    }

    /// A noticed head may be old. A first boot trusts it, since its fence will find out. So does an owner that it
    /// shows to have been replaced, which may have no way to the ledger.
    fn notice(&mut self, head: Head) -> Next {
        if !self.disputed().is_empty() {
            return Next::Boot(None);
        }
        let is_first = self.served.is_none() && self.is_mine(&head);
        Next::Boot((is_first || self.is_replaced_by(&head)).then_some(head))
    }

    async fn fence(
        &mut self,
        mut head: Option<Head>,
        purpose: &Purpose,
        claim: bool,
        edit: &Edit,
    ) -> Result<(Head, Next), Error> {
        let mut tries = 0;
        loop {
            let current = self.head(head).await?;
            let current = if claim && !current.is_deleted() { current } else { self.owned(current)? };
            let descriptor = edited(&self.env, &current, edit)?;
            self.announce_boot();
            tries += 1;
            // An owner may change a refused tenant's descriptor: the fence keeps the anchored version.
            let warrant = if claim { Warrant::Claim } else { Warrant::Amend };
            match self.take(&current, purpose, descriptor, warrant).await {
                Ok(taken) => return Ok(taken),
                Err(BootError::Overtaken(newer)) if tries < MAX_ORDERED_FENCES => {
                    head = self.catch_up(newer).await
                }
                Err(BootError::Failed(error @ Error::TryAgain(_))) => return Err(error),
                Err(setback) => {
                    self.end_pause().await;
                    return Err(setback.error());
                }
            }
        }
    }

    async fn publish(&mut self, fence: Record, after: Option<TenantId>) -> Result<(Head, Next), Error> {
        let head = Head { fence: fence.clone(), last: fence };
        let entry = self.entry.clone();
        self.announce_boot();
        let published = async {
            let mut boot = Boot::new(&entry, &head)?;
            boot.is_durable = true;
            let opened = boot.verify(&head, true).await?;
            boot.fence(&head.fence, after).await?;
            boot.save_key(&head).await?;
            self.begin(boot, head.clone(), opened)
        };
        published.await.map(|next| (head, next)).map_err(|setback| setback.error())
    }

    /// The tenants of this name that are refused because the ledger has gone back.
    fn disputed(&self) -> Vec<TenantId> {
        let lost = self.env.mirrors.seen().at_least().lost_named(&self.entry.name);
        lost.iter().filter(|lost| lost.refuses).map(|lost| lost.head.tenant()).collect()
    }

    fn owned(&self, head: Head) -> Result<Head, Error> {
        match () {
            () if head.is_deleted() => Err(Error::NoSuchTenant),
            () if self.is_mine(&head) => Ok(head),
            () => Err(Error::Fenced(owned_by(&head))),
        }
    }
}

fn edited(env: &Env, head: &Head, edit: &Edit) -> Result<Descriptor, Error> {
    let mut descriptor = Descriptor { owner: env.me.clone(), ..head.descriptor().clone() };
    edit(head, &mut descriptor).map(|()| descriptor)
}

pub(super) fn supersedes(seen: &Head, ours: &Head) -> bool {
    seen.tenant() == ours.tenant() && seen.rank() > ours.rank()
}
