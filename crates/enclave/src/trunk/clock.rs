//! What a trunk's first stream carries from the owner: the time on its clock, and whether it is about to exit.
//!
//! A relay gives each write a deadline on that clock, and calls the write unknown only afterwards. A reading is at least
//! as old as it looks, so a delay can only bring the deadline forward. The clocks need agree on nothing but their rate.
//!
//! The readings also show a relay that it has been frozen with its clock, whatever has become of the ledger.

use std::{sync::Arc, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use h2::RecvStream;
use keelbox_ledger_client::Thaw;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

/// The owner's clock is taken to lose at most this fraction of the relay's.
const DRIFT: u32 = 64;
/// An owner's clock that gains this much at one beat shows a freeze. Beats that a busy link has held up gain less.
const LEAP: Duration = Duration::from_secs(2);
const BEAT_BYTES: usize = 9;

/// The time since the owner accepted a trunk, as its relay knows it. Cheap to clone.
#[derive(Clone)]
pub struct OwnersClock(Arc<Mutex<(Duration, Instant)>>);

impl OwnersClock {
    /// For a trunk that the owner has accepted by now.
    pub(super) fn start() -> Self {
        Self(Arc::new(Mutex::new((Duration::ZERO, Instant::now()))))
    }

    /// What the owner's clock shows at least, once `moment` has come here. [`Relayer::moment`](super::Relayer::moment)
    /// is its inverse.
    pub fn at(&self, moment: Instant) -> Duration {
        let (reading, heard) = *self.0.lock();
        let (ahead, behind) = (moment - heard, heard - moment);
        (reading + ahead - ahead / DRIFT).saturating_sub(behind + behind / DRIFT)
    }

    /// Returns when the stream ends. It drops each of the `askers` once it has taken all the beats that have come.
    pub(super) async fn follow(
        &self,
        mut beats: RecvStream,
        mut askers: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
        exiting: &CancellationToken,
        thaw: &Thaw,
    ) {
        let (mut bytes, mut last) = (BytesMut::new(), None);
        // When the last two beats were heard. An owner reads its clock for one only once the one before has arrived.
        let mut heard = [self.0.lock().1; 2];
        loop {
            let frame = tokio::select! {
                biased;
                frame = beats.data() => frame,
                Some(_) = askers.recv() => continue,
            };
            let Some(Ok(frame)) = frame else { return };
            let _ = beats.flow_control().release_capacity(frame.len());
            bytes.extend_from_slice(&frame);
            while bytes.len() >= BEAT_BYTES {
                let (told, now) = (Duration::from_micros(bytes.get_u64()), Instant::now());
                if last.replace(told).is_some_and(|last| last + (now - heard[0]) + LEAP < told) {
                    thaw.note(heard[1]);
                }
                heard = [heard[1], Instant::now()];
                // One that has been held up says less than was known.
                let reading = told.max(self.at(now));
                *self.0.lock() = (reading, now);
                if bytes.get_u8() != 0 {
                    exiting.cancel();
                }
            }
        }
    }
}

/// What the owner of a trunk that it `accepted` then says now.
pub(super) fn beat(accepted: Instant, is_exiting: bool) -> Bytes {
    [&(accepted.elapsed().as_micros() as u64).to_be_bytes()[..], &[is_exiting.into()]].concat().into()
}
