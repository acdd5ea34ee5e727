//! How much longer a host with many regions lets each wait for a chore. Nothing here decides safety.
//!
//! A chore costs every holder several syncs, however little it folds or frees. With a few regions that is nothing, and
//! with hundreds it is most of what the disk writes. But a boot reads the tails, so the host's have a limit between them.

use std::sync::atomic::Ordering::Relaxed;

use crate::region::state::State;

/// A host with up to this many regions puts nothing off.
const FEW_REGIONS: f64 = 16.0;
const MOST_STRETCH: f64 = 8.0;
/// The host's tails at which no fold is put off any more, in tails of the usual length: 192 MiB.
const HOST_TAILS: u64 = 384;

/// The factor by which the thresholds of a chore are raised. It is at least 1.
#[derive(Clone, Copy)]
pub struct Stretch(pub f64);

impl Stretch {
    pub fn for_cleaning(state: &State) -> Self {
        let (room, total_bytes) = (state.room(), state.store.headroom.total_bytes());
        if state.store.config.busy_window.is_zero() || room.free_bytes < room.reserve_bytes + total_bytes / 8
        {
            return Self(1.0);
        }
        Self((state.store.regions.load(Relaxed) as f64 / FEW_REGIONS).clamp(1.0, MOST_STRETCH))
    }

    /// It falls as the host's tails grow from half their limit to all of it, so the longest are folded first.
    pub fn for_folding(state: &State) -> Self {
        let store = &state.store;
        let limit_bytes =
            (HOST_TAILS * store.config.checkpoint_bytes).min(store.headroom.total_bytes() / 256);
        let left = 1.0 - store.tail_disk_bytes.load(Relaxed) as f64 / limit_bytes.max(1) as f64;
        Self(1.0 + (Self::for_cleaning(state).0 - 1.0) * (2.0 * left).clamp(0.0, 1.0))
    }

    pub fn of(self, bytes: u64) -> u64 {
        (bytes as f64 * self.0) as u64
    }
}
