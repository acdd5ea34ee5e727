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
    sync::oneshot,
    time::{Instant, interval, sleep},
};
use tokio_util::sync::CancellationToken;

use super::{
    PROBE_EVERY, SILENT_PAUSES, Side, charge_for_trunk,
    clock::Follower,
    frame::{TrunkFrame, TunnelNumber},
    inbox::{ROOM_POLL, relays_window_bytes},
    pump::Pump,
    switch::Switch,
};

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
}

/// The future carries the trunk until its link fails, or is `TimedOut` because the owner has gone silent.
pub(super) fn begin(
    stream: Stream,
    mut follower: Follower,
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
        poll_fn(|context| {
            let mut has_beaten = false;
            pump.receive(context, |frame| {
                match frame {
                    TrunkFrame::Beat(reading) => {
                        follower.hear_beat(reading);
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
            signs.reads.store(pump.reads, Relaxed);
            if has_beaten {
                pump.shrink();
                switch.put(&TrunkFrame::Heard);
                pause.as_mut().reset(Instant::now() + PROBE_EVERY);
                silent_pauses = 0;
            }
            while pause.poll_unpin(context).is_ready() {
                pause.as_mut().reset(Instant::now() + PROBE_EVERY);
                silent_pauses += 1;
            }
            // The first of them was no silence, since the next beat was not yet due.
            if silent_pauses > SILENT_PAUSES {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            while let Some(polls) = room_polls.as_mut()
                && polls.poll_tick(context).is_ready()
            {
                polls.reset();
                switch.widen();
            }
            switch.set_window(relays_window_bytes(&shares));
            pump.poll_send(context)
        })
        .await
    };
    (opener, carrying)
}
