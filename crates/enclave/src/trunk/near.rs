//! The relay's end of a trunk.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::poll_fn,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
};

use futures::FutureExt;
use keelbox_chain::TenantName;
use keelbox_ledger_client::LedgerTime;
use keelbox_machine::Stream;
use keelbox_shares::{Share, Shares};
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, interval, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{
    PROBE_EVERY, SILENT_PAUSES, Side,
    answers::Answers,
    charge_for_trunk,
    clock::Follower,
    crowding::CROWDED_GAP,
    frame::{TrunkFrame, TunnelNumber},
    inbox::{ROOM_POLL, relays_window_bytes},
    pump::Pump,
    switch::Switch,
    tether::Watchers,
};

/// A trunk whose path was crowded when it was last heard is probably only slow, and a new one would add a handshake and its
/// clients' logins to that crowd. Its tunnels are still cut as soon as the ledger misses their owner.
const CROWDED_PAUSES: u32 = 4 * SILENT_PAUSES;

type Accepts = BTreeMap<TunnelNumber, oneshot::Sender<Vec<LedgerTime>>>;

pub(super) struct Opener {
    switch: Arc<Switch>,
    opened: AtomicU64,
    /// The tunnels that the owner has yet to accept. The trunk's task holds them.
    accepts: std::sync::Weak<Mutex<Accepts>>,
    pub signs: Arc<Signs>,
}

/// What has been heard of the owner.
#[derive(Default)]
pub(super) struct Signs {
    pub reads: AtomicU64,
    pub is_resting: watch::Sender<bool>,
    /// Once it is cancelled, the trunk rests no more.
    pub exiting: CancellationToken,
}

impl Opener {
    pub async fn open(
        &self,
        name: &TenantName,
        share: &Share,
        side: Side,
    ) -> io::Result<(Stream, Vec<LedgerTime>)> {
        let (tunnel, (accept, accepted)) =
            (TunnelNumber(self.opened.fetch_add(1, Relaxed)), oneshot::channel());
        self.accepts.upgrade().map(|accepts| accepts.lock().insert(tunnel, accept));
        let end = self.switch.add(tunnel, &TrunkFrame::Open(tunnel, name.clone()), share, side)?;
        Ok((Box::new(end), accepted.await.map_err(|_| io::ErrorKind::ConnectionReset)?))
    }

    /// Sends the answer that is being kept back, so that the owner tells its clock.
    pub fn rouse(&self) {
        self.switch.nudge();
    }
}

/// The future carries the trunk until its link fails, or is `TimedOut` because the owner has gone silent.
pub(super) fn begin(
    stream: Stream,
    mut follower: Follower,
    watchers: Watchers,
    shares: Shares,
) -> (Opener, impl Future<Output = io::Result<Infallible>>) {
    let (switch, accepts) = (Switch::new(true), Arc::new(Mutex::new(Accepts::new())));
    let signs = Arc::new(Signs::default());
    let opener = Opener {
        switch: switch.clone(),
        opened: 0.into(),
        accepts: Arc::downgrade(&accepts),
        signs: signs.clone(),
    };
    let mut pump = Pump::new(stream, switch.clone(), charge_for_trunk(&shares, 0));
    let carrying = async move {
        let (mut pause, mut silent_pauses, mut room_polls) = (pin!(sleep(PROBE_EVERY)), 0, None);
        let (mut answers, mut due) = (Answers::default(), pin!(sleep(PROBE_EVERY)));
        let (mut exiting, mut is_exiting) = (pin!(signs.exiting.cancelled().fuse()), false);
        poll_fn(|context| {
            let (now, was_resting, mut has_beaten) = (Instant::now(), answers.is_resting(), false);
            pump.receive(context, |frame| {
                match frame {
                    TrunkFrame::Beat(reading) => {
                        follower.hear_beat(reading);
                        answers.hear_beat(reading, now);
                        has_beaten = true;
                    }
                    TrunkFrame::Accept(tunnel, reading, times) => {
                        follower.look_for_freeze(reading);
                        accepts.lock().remove(&tunnel).map(|accept| accept.send(times));
                    }
                    TrunkFrame::Exiting => {
                        room_polls = Some(interval(ROOM_POLL));
                        signs.exiting.cancel();
                    }
                    frame => switch.take(frame)?,
                }
                Ok(())
            })?;
            if has_beaten {
                follower.time_beat(std::mem::take(&mut pump.read_bytes));
            }
            signs.reads.store(pump.reads, Relaxed);
            while let Some(polls) = room_polls.as_mut()
                && polls.poll_tick(context).is_ready()
            {
                polls.reset();
                switch.widen();
            }
            switch.set_window(relays_window_bytes(&shares));
            is_exiting |= exiting.poll_unpin(context).is_ready();
            let mut answer = |answers: &mut Answers| {
                answers.take(now, &follower.clock).inspect(|_| follower.note_answer(now))
            };
            if answers.must_go(now, is_exiting || watchers.any()) {
                answer(&mut answers).inspect(|frame| switch.put(frame));
            }
            let sent = pump.poll_send(context, now, || answer(&mut answers))?;
            if let Some(at) = answers.due() {
                if at != due.deadline() {
                    due.as_mut().reset(at);
                }
                if due.poll_unpin(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            if answers.is_resting() != was_resting {
                signs.is_resting.send_replace(!was_resting);
            }
            if has_beaten || was_resting && !answers.is_resting() {
                pause.as_mut().reset(Instant::now() + PROBE_EVERY);
                silent_pauses = 0;
            }
            while !answers.is_resting() && pause.poll_unpin(context).is_ready() {
                pause.as_mut().reset(Instant::now() + PROBE_EVERY);
                silent_pauses += 1;
            }
            // The first of them was no silence, since the next beat was not yet due.
            let is_crowded = || follower.clock.gap() >= CROWDED_GAP;
            if silent_pauses > SILENT_PAUSES && (silent_pauses > CROWDED_PAUSES || !is_crowded()) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            sent.map(Ok)
        })
        .await
    };
    (opener, carrying)
}
