//! The pace at which heads are saved, and sent to the other holders.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

const LEAST_REST: Duration = Duration::from_millis(100);
const REST_PER_HEAD: Duration = Duration::from_millis(4);
/// How much of a quiet time counts as rest that has been taken ahead.
const SAVED_UP: Duration = Duration::from_secs(1);

/// Keeps a busy host to 10 rounds and 250 heads a second, and holds nothing back on a quiet one.
#[derive(Default)]
pub struct Rests {
    /// When the rests so far end, plus [`SAVED_UP`].
    paid_by: Option<Instant>,
}

impl Rests {
    /// The pause after a round of so many heads.
    pub fn after(&mut self, heads: usize) -> Sleep {
        let (now, rest) = (Instant::now(), LEAST_REST.max(REST_PER_HEAD * heads as u32));
        let paid_by = *self.paid_by.insert(self.paid_by.unwrap_or(now).max(now) + rest);
        sleep_until(now + (paid_by - now).saturating_sub(SAVED_UP))
    }
}
