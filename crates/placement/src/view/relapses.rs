//! A host that keeps losing its tenants waits longer each time before it gets them back. No I/O.
//!
//! Tenants go home once their host has been well for [`SETTLED`]. Each relapse halves what its time counts for, and so doubles
//! that wait. A new process starts afresh.

use std::time::Duration;

use keelbox_machine::Moment;

use super::SETTLED;

/// The longest wait is then a little over five minutes.
const MOST_RELAPSES: u32 = 5;
const STARVATION_RELAPSES: u32 = 2;
/// A loss is no relapse once this many waits have passed since the last.
const WAITS_TO_RECOVER: u32 = 6;

#[derive(Default)]
pub(super) struct Relapses {
    count: u32,
    last_loss: Option<Moment>,
}

impl Relapses {
    pub fn note_loss(&mut self, now: Moment) {
        let wait = SETTLED * self.factor();
        self.count = match self.last_loss.replace(now).map(|last| now - last) {
            // None can have come home since, so it is still the same trouble.
            Some(gap) if gap < wait => self.count,
            Some(gap) if gap < wait * WAITS_TO_RECOVER => MOST_RELAPSES.min(self.count + 1),
            _ => 0,
        };
    }

    /// A host that is short of processor time seems well as soon as its tenants have gone, so its being so proves less.
    pub fn note_starvation(&mut self, now: Moment) {
        self.note_loss(now);
        self.count = self.count.max(STARVATION_RELAPSES);
    }

    pub fn discount(&self, well_for: Duration) -> Duration {
        well_for / self.factor()
    }

    fn factor(&self) -> u32 {
        1 << self.count
    }
}

#[test]
fn each_relapse_doubles_the_wait_up_to_a_limit_and_a_long_calm_ends_that() {
    let (mut relapses, mut now, mut waits) = (Relapses::default(), Moment::START, Vec::new());
    for calm_seconds in [5, 5, 5, 5, 5, 5, 3600, 5] {
        (0..100).for_each(|tenant| relapses.note_loss(now + Duration::from_millis(tenant)));
        let wait = (1..).find(|&it| relapses.discount(Duration::from_secs(it)) >= SETTLED).unwrap();
        waits.push(wait);
        now = now + Duration::from_secs(wait + calm_seconds);
    }
    assert_eq!(waits, [10, 20, 40, 80, 160, 320, 320, 10]);
}
