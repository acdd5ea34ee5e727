//! When a relay answers the owner's beat, and with what. No I/O.
//!
//! An answer rides with the trunk's next write. It goes alone when the owner would soon need it, unless no tunnel
//! [watches](super::tether) the owner. The trunk then **rests**: the relay keeps the answer, so the owner sends no other beat.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    clock::OwnersClock,
    frame::TrunkFrame,
    presence::{PAUSE, REST},
};

#[derive(Default)]
pub(super) struct Answers {
    /// The time on the owner's clock at which the last answer showed this end to be there.
    proved: Duration,
    owed: Option<Owed>,
}

struct Owed {
    reading: Duration,
    due: Instant,
    is_resting: bool,
}

impl Answers {
    pub fn hear_beat(&mut self, reading: Duration, now: Instant) {
        let due = now + PAUSE.saturating_sub(reading.abs_diff(self.proved));
        self.owed = Some(Owed { reading, due, is_resting: false });
    }

    pub fn is_resting(&self) -> bool {
        self.owed.as_ref().is_some_and(|it| it.is_resting)
    }

    /// When [`must_go`](Self::must_go) is to be asked again.
    pub fn due(&self) -> Option<Instant> {
        self.owed.as_ref().map(|it| it.due)
    }

    /// Whether an answer is to go now, even alone.
    pub fn must_go(&mut self, now: Instant, is_watched: bool) -> bool {
        match &mut self.owed {
            None => false,
            Some(owed) if owed.is_resting => is_watched || now >= owed.due,
            Some(owed) if now >= owed.due && !is_watched => {
                (owed.due, owed.is_resting) = (now + REST, true);
                false
            }
            Some(owed) => now >= owed.due,
        }
    }

    /// The answer that is owed, for a write that leaves no sooner than `now`.
    pub fn take(&mut self, now: Instant, clock: &OwnersClock) -> Option<TrunkFrame> {
        let Owed { reading, is_resting, .. } = self.owed.take()?;
        self.proved = if is_resting { clock.at(now) } else { reading };
        Some(if is_resting { TrunkFrame::Rested(self.proved) } else { TrunkFrame::Heard })
    }
}
