//! What a front end has of its tunnel's trunk, at the relay.
//!
//! A tunnel **watches** its owner until its front end says that it rests. While any does, each end of the trunk hears the other
//! twice a second. Only a tunnel whose writes carry deadlines on the owner's clock may rest.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::Instant;

use super::{Side, clock::OwnersClock, crowding::CROWDED_GAP, presence::PAUSE};
use crate::PATIENCE;

/// Counts the tunnels of one trunk that watch its owner. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Watchers(Arc<AtomicUsize>);

impl Watchers {
    pub fn any(&self) -> bool {
        self.0.load(Relaxed) > 0
    }
}

struct Watcher {
    all: Watchers,
    is_resting: AtomicBool,
}

impl Watcher {
    fn set_resting(&self, is_resting: bool) {
        match (self.is_resting.swap(is_resting, Relaxed), is_resting) {
            (false, true) => _ = self.all.0.fetch_sub(1, Relaxed),
            (true, false) => _ = self.all.0.fetch_add(1, Relaxed),
            _ => {}
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.set_resting(true);
    }
}

/// Dropping it changes nothing.
pub struct Tether {
    clock: OwnersClock,
    /// When the tunnel was opened, and how long the owner's acceptance took.
    opened: (Instant, Duration),
    watcher: Arc<Watcher>,
}

impl Tether {
    /// For a new tunnel, with the side that its end must keep. That keeps the `trunk` open.
    pub(super) fn new(
        clock: &OwnersClock,
        all: &Watchers,
        trunk: impl Send + Sync + 'static,
    ) -> (Self, Side) {
        let watcher = Arc::new(Watcher { all: all.clone(), is_resting: true.into() });
        watcher.set_resting(false);
        let side = Side::Relay { _keeps_open: Box::new((trunk, watcher.clone())) };
        (Self { clock: clock.clone(), opened: (Instant::now(), Duration::ZERO), watcher }, side)
    }

    pub(super) fn accepted(self) -> Self {
        Self { opened: (self.opened.0, self.opened.0.elapsed()), ..self }
    }

    /// The round trip of a crowded path, while the tunnel is new enough to know it.
    pub fn crowded_trip(&self, now: Instant) -> Option<Duration> {
        let (opened, trip) = self.opened;
        (now < opened + trip + PATIENCE && self.gap() >= CROWDED_GAP).then_some(trip)
    }

    /// What the owner's clock shows at least, once `moment` has come here. [`Relayer::moment`](super::Relayer::moment)
    /// is its inverse.
    pub fn on_owners_clock(&self, moment: Instant) -> Duration {
        self.clock.at(moment)
    }

    /// Whether the trunk has missed two beats of the owner's, for a tunnel that has been watching `since` then. An owner that is only
    /// busy or waiting for the ledger misses none.
    pub fn is_stalled(&self, since: Instant, now: Instant) -> bool {
        now > since + 2 * PAUSE && now > self.clock.heard() + 2 * PAUSE
    }

    /// How far apart a client's short batches should go, so that more share a packet. It is zero unless the path is crowded.
    pub fn gap(&self) -> Duration {
        self.clock.gap()
    }

    /// A tunnel rests while its client awaits nothing of the owner. It must stop before the write that asks for something.
    pub fn set_resting(&self, is_resting: bool) {
        self.watcher.set_resting(is_resting);
    }
}
