//! For how long a tenant's writes have been waiting. A stall ends a generation, so this is kept across them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::serving::Serving;

/// A stall goes on if the next write comes this soon after the last was given up.
const BETWEEN_TRIES: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Stall(Mutex<Option<GivenUp>>);

/// Writes that earlier generations never acknowledged, with none acknowledged since.
#[derive(Clone, Copy)]
struct GivenUp {
    first_applied: Instant,
    at: Instant,
}

impl Stall {
    /// Since when writes have waited, with no acknowledgement in between. `serving` is the generation that runs.
    pub fn since(&self, serving: Option<&Serving>) -> Option<Instant> {
        let pending = serving.and_then(|it| {
            let (is_held, pipeline) = (it.is_alone_on_a_failing_disk(), it.replies.look());
            pipeline.oldest_pending().or(pipeline.held_since().filter(|_| is_held)).map(Instant::from_std)
        });
        let has_anchored = serving.map(|it| it.head.lock()).is_some_and(|head| head.last != head.fence);
        let goes_on = |earlier: &GivenUp| {
            !has_anchored && pending.unwrap_or_else(Instant::now) < earlier.at + BETWEEN_TRIES
        };
        self.0.lock().filter(goes_on).map(|earlier| earlier.first_applied).or(pending)
    }

    pub fn note_end(&self, serving: &Serving) {
        let (since, has_pending) = (self.since(Some(serving)), serving.replies.oldest_pending().is_some());
        let given_up = &mut *self.0.lock();
        if has_pending || since.is_none() {
            *given_up = since.map(|first_applied| GivenUp { first_applied, at: Instant::now() });
        }
    }
}
