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
    OwnersClock, Relayer, Side, clock::Follower, far::FarEnd, frame::TrunkFrame, inbox::WINDOW_BYTES, near,
};

/// How long the last answers may take once the way to the owner has closed, as it does at a relay that is stopping.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
/// A near end that has not answered a beat for this long is gone.
const ABSENCE_LIMIT: Duration = Duration::from_secs(60);

/// The near end of a spur. Its tunnels keep it open.
pub struct Spur {
    pub clock: OwnersClock,
    name: TenantName,
    share: Share,
    opener: near::Opener,
    task: AbortOnDropHandle<()>,
}

impl Spur {
    /// On a `stream` whose far end is about to [serve](serve_spur) it.
    pub fn begin(stream: Stream, shares: &Shares, name: &TenantName) -> Arc<Self> {
        let follower = Follower::new(Instant::now(), Thaw::default());
        let clock = follower.clock.clone();
        let (opener, carrying) = near::begin(stream, follower, shares.clone());
        let ending = opener.signs.exiting.clone().drop_guard();
        let task = AbortOnDropHandle::new(tokio::spawn(carrying.map(move |_| drop(ending))));
        Arc::new(Self { clock, name: name.clone(), share: shares.of(name.as_str()), opener, task })
    }

    /// A tunnel that the owner has accepted.
    pub async fn open(self: &Arc<Self>) -> io::Result<Stream> {
        let side = Side::Relay { _keeps_open: self.clone() };
        Ok(self.opener.open(&self.name, &self.share, side).await?.0)
    }

    /// Cancelled once it is to get no more tunnels. Those that it has may still be getting answers.
    pub fn ending(&self) -> &CancellationToken {
        &self.opener.signs.exiting
    }

    /// It changes whenever the owner is heard, which is at least twice a second.
    pub fn reads(&self) -> u64 {
        self.opener.signs.reads.load(Relaxed)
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
                Ok(false) => {}
                Ok(true) => {
                    limit.as_mut().reset(Instant::now() + ABSENCE_LIMIT);
                    // It changes nothing. But a relay in between doubts an owner that lets the near end have the last word.
                    end.switch.put(&TrunkFrame::Window(WINDOW_BYTES));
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
