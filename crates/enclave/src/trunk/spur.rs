//! Spurs: the trunks from `keelbox connect` to its tenant's owner, on a connection that has logged in.
//!
//! The near end is the tenant's own process, so the owner trusts it no more than any client. Every tunnel is that tenant's, and
//! the tenant pays for all that the spur holds.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
    time::Duration,
};

use futures::FutureExt;
use keelbox_chain::TenantName;
use keelbox_ledger_client::Thaw;
use keelbox_machine::Stream;
use keelbox_shares::{Share, Shares};
use tokio::time::{Instant, sleep};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    Relayer, Tether,
    clock::{Follower, OwnersClock},
    far::{Answered, FarEnd},
    frame::TrunkFrame,
    near,
    tether::Watchers,
};

/// How long the last answers may take once the way to the owner has closed, as it does at a relay that is stopping.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
/// A near end that has not answered a beat for this long is gone.
const ABSENCE_LIMIT: Duration = Duration::from_secs(60);

/// The near end of a spur. Its tunnels keep it open.
pub struct Spur {
    clock: OwnersClock,
    watchers: Watchers,
    name: TenantName,
    share: Share,
    opener: near::Opener,
    task: AbortOnDropHandle<()>,
}

impl Spur {
    /// On a `stream` whose far end is about to [serve](serve_spur) it.
    pub fn begin(stream: Stream, shares: &Shares, name: &TenantName) -> Arc<Self> {
        let follower = Follower::new(Instant::now(), Thaw::default(), Arc::default());
        let (clock, watchers) = (follower.clock.clone(), Watchers::default());
        let (opener, carrying) = near::begin(stream, follower, watchers.clone(), shares.clone());
        let ending = opener.signs.exiting.clone().drop_guard();
        let task = AbortOnDropHandle::new(tokio::spawn(carrying.map(move |_| drop(ending))));
        Arc::new(Self { clock, watchers, name: name.clone(), share: shares.of(name.as_str()), opener, task })
    }

    /// A tunnel that the owner has accepted.
    pub async fn open(self: &Arc<Self>) -> io::Result<(Stream, Tether)> {
        let (tether, side) = Tether::new(&self.clock, &self.watchers, self.clone());
        Ok((self.opener.open(&self.name, &self.share, side).await?.0, tether.accepted()))
    }

    /// Cancelled once it is to get no more tunnels. Those that it has may still be getting answers.
    pub fn ending(&self) -> &CancellationToken {
        &self.opener.signs.exiting
    }

    /// It changes whenever the owner is heard, which is at least twice a second unless the spur rests.
    pub fn reads(&self) -> u64 {
        self.opener.signs.reads.load(Relaxed)
    }

    /// It does while no tunnel awaits anything, unless it is ending.
    pub fn is_resting(&self) -> bool {
        *self.opener.signs.is_resting.borrow()
    }

    /// Returns once a rest has ended, or at once if there is none.
    pub async fn rested(&self) {
        let mut is_resting = self.opener.signs.is_resting.subscribe();
        if *is_resting.borrow_and_update() {
            is_resting.changed().await.expect("this holds the sender");
        }
    }

    /// Breaks all its tunnels.
    pub fn cut(&self) {
        self.task.abort();
    }
}

/// Serves a spur until it closes, and passes each of its tunnels on. The near end is told when `ending` has been cancelled.
pub async fn serve_spur(
    stream: &mut Stream,
    share: &Share,
    ending: &CancellationToken,
    mut pass_on: impl FnMut(Relayer, Stream),
) -> io::Result<()> {
    let (mut end, mut exiting) = (FarEnd::new(stream, share.empty_charge()), pin!(ending.cancelled().fuse()));
    let (mut limit, mut is_closed) = (pin!(sleep(ABSENCE_LIMIT)), false);
    poll_fn(|context| {
        if !is_closed {
            match end.receive(context, |_| (share.clone(), Vec::new()), &mut pass_on) {
                Ok(Answered::No) => {}
                Ok(answered) => {
                    limit.as_mut().reset(Instant::now() + ABSENCE_LIMIT);
                    // A relay in between doubts an owner that lets the near end have the last word.
                    if answered == Answered::Alone {
                        end.nudge();
                    }
                }
                Err(_) if end.pump.is_closed => {
                    is_closed = true;
                    ending.cancel();
                    limit.as_mut().reset(Instant::now() + LAST_ANSWERS);
                }
                Err(error) => return Poll::Ready(Err(error)),
            }
        }
        if exiting.poll_unpin(context).is_ready() {
            end.switch.put(&TrunkFrame::Exiting);
        }
        if end.pump.is_overloaded() {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        let _ = end.poll_send(context)?;
        limit.poll_unpin(context).map(Ok)
    })
    .await
}
