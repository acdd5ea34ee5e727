//! The time on the owner's clock, which its beats carry to the relay.
//!
//! A relay gives each write a deadline on that clock, and calls the write unknown only afterwards. A reading is at least
//! as old as it looks, so a delay can only bring the deadline forward. The clocks need agree on nothing but their rate.
//!
//! The readings also show a relay that it has been frozen with its clock, whatever has become of the ledger.

use std::{sync::Arc, time::Duration};

use keelbox_ledger_client::Thaw;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The owner's clock is taken to lose at most this fraction of the relay's.
const DRIFT: u32 = 64;
/// An owner's clock that gains this much at one beat shows a freeze. Beats that a busy link has held up gain less.
const LEAP: Duration = Duration::from_secs(2);

/// The time since the owner accepted a trunk, as its relay knows it. Cheap to clone.
#[derive(Clone)]
pub struct OwnersClock(Arc<Mutex<(Duration, Instant)>>);

impl OwnersClock {
    /// What the owner's clock shows at least, once `moment` has come here. [`Relayer::moment`](super::Relayer::moment)
    /// is its inverse.
    pub fn at(&self, moment: Instant) -> Duration {
        let (reading, heard) = *self.0.lock();
        let (ahead, behind) = (moment - heard, heard - moment);
        (reading + ahead - ahead / DRIFT).saturating_sub(behind + behind / DRIFT)
    }
}

/// Keeps an [`OwnersClock`].
pub(super) struct Follower {
    pub clock: OwnersClock,
    thaw: Thaw,
    last: Option<Duration>,
    /// When the last two beats were heard. An owner reads its clock for one only once the one before has arrived.
    heard: [Instant; 2],
}

impl Follower {
    /// For a trunk that the owner has accepted since it was `dialled`.
    pub fn new(dialled: Instant, thaw: Thaw) -> Self {
        let clock = OwnersClock(Arc::new(Mutex::new((Duration::ZERO, Instant::now()))));
        Self { clock, thaw, last: None, heard: [dialled; 2] }
    }

    pub fn hear_beat(&mut self, told: Duration) {
        self.look_for_freeze(told);
        let now = Instant::now();
        (self.last, self.heard) = (Some(told), [self.heard[1], now]);
        // One that has been held up says less than was known.
        let reading = told.max(self.clock.at(now));
        *self.clock.0.lock() = (reading, now);
    }

    /// Takes any reading that has just come.
    pub fn look_for_freeze(&self, told: Duration) {
        if self.last.is_some_and(|last| last + self.heard[0].elapsed() + LEAP < told) {
            self.thaw.note(self.heard[1]);
        }
    }
}
