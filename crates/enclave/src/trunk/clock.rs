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

use super::crowding::{Crowding, Gap};

/// The owner's clock is taken to lose at most this fraction of the relay's.
const DRIFT: u32 = 64;
/// An owner's clock that gains this much at one beat shows a freeze. Beats that a busy link has held up gain less.
const LEAP: Duration = Duration::from_secs(2);

/// The time since the owner accepted a trunk, as its relay knows it. Cheap to clone.
#[derive(Clone)]
pub(super) struct OwnersClock(Arc<Mutex<Known>>);

struct Known {
    reading: Duration,
    heard: Instant,
    crowding: Crowding,
}

impl OwnersClock {
    /// What the owner's clock shows at least, once `moment` has come here.
    pub fn at(&self, moment: Instant) -> Duration {
        let Known { reading, heard, .. } = *self.0.lock();
        let (ahead, behind) = (moment - heard, heard - moment);
        (reading + ahead - ahead / DRIFT).saturating_sub(behind + behind / DRIFT)
    }

    /// When the last reading came.
    pub fn heard(&self) -> Instant {
        self.0.lock().heard
    }

    /// What the readings have shown of a queue on the path. See [`Crowding`].
    pub fn gap(&self) -> Duration {
        self.0.lock().crowding.gap()
    }
}

/// Keeps an [`OwnersClock`].
pub(super) struct Follower {
    pub clock: OwnersClock,
    thaw: Thaw,
    /// The last beat's reading, and a moment before it was taken.
    last: Option<(Duration, Instant)>,
    heard: Instant,
    /// An owner reads its clock for a beat only once the one before has been answered. That was no sooner than this.
    answered: Instant,
}

impl Follower {
    /// For a trunk that the owner has accepted since it was `dialled`.
    pub fn new(dialled: Instant, thaw: Thaw, hosts_gap: Arc<Mutex<Gap>>) -> Self {
        let known =
            Known { reading: Duration::ZERO, heard: Instant::now(), crowding: Crowding::new(hosts_gap) };
        let clock = OwnersClock(Arc::new(Mutex::new(known)));
        Self { clock, thaw, last: None, heard: dialled, answered: dialled }
    }

    pub fn hear_beat(&mut self, told: Duration) {
        self.look_for_freeze(told);
        let now = Instant::now();
        // One that has been held up says less than was known. If more was known than is possible, the owner's clock has stood still.
        let possible = told..=told + (now - self.answered);
        let reading = Some(self.clock.at(now)).filter(|known| possible.contains(known)).unwrap_or(told);
        let known = &mut *self.clock.0.lock();
        (known.reading, known.heard) = (reading, now);
        (self.last, self.heard, self.answered) = (Some((told, self.answered)), now, now);
    }

    /// The last beat has come behind so many `bytes`.
    pub fn time_beat(&self, bytes: usize) {
        if let Some((told, _)) = self.last {
            self.clock.0.lock().crowding.hear_beat(told, bytes, self.heard);
        }
    }

    pub fn note_answer(&mut self, now: Instant) {
        self.answered = now;
    }

    /// Takes any reading that has just come.
    pub fn look_for_freeze(&self, told: Duration) {
        if self.last.is_some_and(|(last, asked)| last + asked.elapsed() + LEAP < told) {
            self.thaw.note(self.heard);
        }
    }
}
