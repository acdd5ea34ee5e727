//! The task at the owner's end of a trunk.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
};

use futures::FutureExt;
use keelbox_chain::{RunId, TenantName};
use keelbox_ledger_client::LedgerTime;
use keelbox_machine::Stream;
use keelbox_shares::{Charge, Share, Shares};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
    time::{Instant, Sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{
    Side, charge_for_trunk,
    frame::TrunkFrame,
    presence::{PAUSE, Presence, REST, Relayer},
    pump::Pump,
    switch::Switch,
};

type Arrivals = mpsc::UnboundedSender<(Stream, Relayer)>;

/// What an owner serves the trunks of one protocol with.
pub(crate) struct Terminus {
    pub run: RunId,
    pub shares: Shares,
    /// Once it is cancelled, each relay takes as many of the last replies as it has room for.
    pub exiting: CancellationToken,
    /// Once it is cancelled, another process has this one's address.
    pub retired: CancellationToken,
    /// One for each of the ledger's groups.
    pub times: Box<dyn Fn() -> Vec<LedgerTime> + Send + Sync>,
    /// Who takes the tunnels, if anybody does.
    pub arrivals: Box<dyn Fn() -> Option<Arrivals> + Send + Sync>,
}

/// The owner's end of a trunk or a spur. Dropping it breaks all the tunnels.
pub(super) struct FarEnd<S> {
    presence: Arc<Presence>,
    pub switch: Arc<Switch>,
    pub pump: Pump<S>,
    pause: Pin<Box<Sleep>>,
    /// When the beat was sent that has yet to be answered.
    unanswered: Option<Instant>,
    /// No beat rides with the next write.
    is_nudging: bool,
}

/// How a beat has been answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answered {
    No,
    /// The owner is about to send something: a reply, or the next beat.
    InTalk,
    Alone,
}

impl<S: AsyncRead + AsyncWrite + Unpin> FarEnd<S> {
    pub fn new(stream: S, charge: Charge) -> Self {
        let (presence, switch) = (Arc::new(Presence::new()), Switch::new(false));
        let (pump, pause) =
            (Pump::new(stream, switch.clone(), charge), Box::pin(sleep_until(presence.began)));
        Self { presence, switch, pump, pause, unanswered: None, is_nudging: false }
    }

    /// Takes the frames that have come. `accept` gives a new tunnel's share, and the times that its relay is to hear.
    pub fn receive(
        &mut self,
        context: &mut Context,
        accept: impl Fn(&TenantName) -> (Share, Vec<LedgerTime>),
        mut pass_on: impl FnMut(Relayer, Stream),
    ) -> io::Result<Answered> {
        let Self { presence, switch, pump, pause, unanswered, .. } = self;
        let (was_waiting, deliveries, mut has_rested) = (unanswered.is_some(), pump.deliveries, false);
        pump.receive(context, |frame| match frame {
            TrunkFrame::Heard => {
                let sent = unanswered.take().ok_or(io::ErrorKind::InvalidData)?;
                presence.note_answer(sent);
                pause.as_mut().reset(sent + PAUSE);
                Ok(())
            }
            TrunkFrame::Rested(date) => {
                let sent = unanswered.take().ok_or(io::ErrorKind::InvalidData)?;
                pause.as_mut().reset(presence.note_rest(sent, date) + PAUSE);
                has_rested = true;
                Ok(())
            }
            TrunkFrame::Open(tunnel, name) => {
                let (share, times) = accept(&name);
                let accepted = TrunkFrame::Accept(tunnel, presence.began.elapsed(), times);
                let end = switch.add(tunnel, &accepted, &share, Side::Owner(presence.clone()))?;
                pass_on(Relayer::new(presence.clone(), end.inbox.clone()), Box::new(end));
                Ok(())
            }
            frame => switch.take(frame),
        })?;
        Ok(match () {
            () if !was_waiting || unanswered.is_some() => Answered::No,
            () if pump.deliveries > deliveries => Answered::InTalk,
            // The relay has asked for the time, and no reply is coming that it could ride with.
            () if has_rested => {
                pause.as_mut().reset(Instant::now());
                Answered::InTalk
            }
            () => Answered::Alone,
        })
    }

    /// Sends a frame that needs no answer.
    pub fn nudge(&mut self) {
        self.switch.nudge();
        self.is_nudging = true;
    }

    /// Sends what the link has room for. A beat rides with that, or goes alone once it is due. Ready only with an error.
    pub fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<Infallible>> {
        let Self { presence, switch, pump, pause, unanswered, is_nudging } = self;
        let now = Instant::now();
        let beat =
            |unanswered: &mut Option<Instant>| TrunkFrame::Beat(*unanswered.insert(now) - presence.began);
        while now >= pause.deadline() || pause.poll_unpin(context).is_ready() {
            match unanswered {
                None => switch.put(&beat(unanswered)),
                // The link finds out that its other end is gone only if it has something to deliver.
                Some(sent) if now - *sent > 2 * REST => switch.nudge(),
                Some(_) => {}
            }
            pause.as_mut().reset(Instant::now() + 2 * REST);
        }
        let may_ride = !std::mem::take(is_nudging);
        pump.poll_send(context, now, || (may_ride && unanswered.is_none()).then(|| beat(unanswered)))
    }
}

impl<S> Drop for FarEnd<S> {
    fn drop(&mut self) {
        self.presence.end();
    }
}

impl Terminus {
    /// Returns when the trunk has closed.
    pub async fn serve(self: Arc<Self>, mut stream: Stream) -> io::Result<Infallible> {
        stream.write_all(&self.run.0).await?;
        let mut end = FarEnd::new(stream, charge_for_trunk(&self.shares, 0));
        let mut exiting = pin!(self.exiting.cancelled().fuse());
        poll_fn(|context| {
            let accept = |name: &TenantName| (self.shares.of(name.as_str()), (self.times)());
            end.receive(context, accept, |relayer, tunnel| self.pass_on(relayer, tunnel))?;
            if exiting.poll_unpin(context).is_ready() {
                end.switch.put(&TrunkFrame::Exiting);
            }
            end.poll_send(context)
        })
        .await
    }

    pub(super) fn pass_on(&self, relayer: Relayer, end: Stream) {
        (self.arrivals)().map(|arrivals| arrivals.send((end, relayer)));
    }
}
