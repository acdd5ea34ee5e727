//! Slows writers who make dead bytes faster than chores clean them away.
//!
//! A sweep frees little until its end, and a chore that writers wait for puts the sweep off. So once the region has grown
//! past a mark, each step of a chore lets only so many bytes be written, and fewer the further past it is. That is many
//! short waits, and never a stop. See `journal/region-churn.md`.

/// The brake is fully on once the region is this part of the mark beyond it.
const SPAN: f64 = 0.2;
/// What a step lets through at the mark, and with the brake fully on, in steps' sizes.
const MOST_EARNED: f64 = 4.0;
const LEAST_EARNED: f64 = 1.0 / 64.0;
/// How far writers may be ahead, in the same unit. What is past twice this is forgiven, so that no wait is long.
const BURST: f64 = 4.0;

#[derive(Default)]
pub struct Brake {
    mark_bytes: u64,
    /// How far writers are ahead, in steps' sizes. `None` below the mark.
    owed: Option<f64>,
}

impl Brake {
    pub fn record_commit(&mut self, bytes: u64, step_bytes: u64) {
        self.owed = self.owed.map(|owed| (owed + bytes as f64 / step_bytes as f64).min(2.0 * BURST));
    }

    pub fn record_step(&mut self, region_bytes: u64, mark_bytes: u64) {
        // Deletes make dead bytes too, but no larger region. So the mark comes down only as the region does.
        self.mark_bytes = self.mark_bytes.min(region_bytes + region_bytes / 4).max(mark_bytes).max(1);
        self.owed = region_bytes.checked_sub(self.mark_bytes).map(|excess_bytes| {
            let pressure = (excess_bytes as f64 / self.mark_bytes as f64 / SPAN).min(1.0);
            let earned = MOST_EARNED * (LEAST_EARNED / MOST_EARNED).powf(pressure);
            (self.owed.unwrap_or(0.0) - earned).max(0.0)
        });
    }

    /// Whether writers will soon wait for the chore.
    pub fn is_biting(&self) -> bool {
        self.owed > Some(BURST / 4.0)
    }

    /// It counts only while a chore is running.
    pub fn holds_writers(&self) -> bool {
        self.owed > Some(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many writes of a step's size get through in 1,000 steps.
    fn writes(brake: &mut Brake, region_bytes: u64, mark_bytes: u64) -> usize {
        let try_one = |_: &u32| {
            brake.record_step(region_bytes, mark_bytes);
            (!brake.holds_writers()).then(|| brake.record_commit(1, 1)).is_some()
        };
        (0..1000).filter(try_one).count()
    }

    #[test]
    fn growth_slows_writers_without_stopping_them() {
        let counts = [100, 110, 120, 900].map(|bytes| writes(&mut Brake::default(), bytes, 100));
        assert_eq!(counts, [1000, 254, 20, 20]);
    }

    #[test]
    fn deletes_slow_nobody_until_the_region_has_shrunk_and_grows_again() {
        let mut brake = Brake::default();
        let counts =
            [(90, 100), (90, 10), (40, 10), (8, 10), (40, 10)].map(|it| writes(&mut brake, it.0, it.1));
        assert_eq!(counts, [1000, 1000, 1000, 1000, 20]);
    }
}
