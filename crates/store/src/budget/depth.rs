//! How much work may be at the disk at once. It halves when the disk is late, and doubles while it is not.

use std::time::Duration;

use tokio::time::Instant;

const DOUBLING: Duration = Duration::from_millis(500);
/// The quickest append is forgotten after one to two of these, so a disk that has become slower gets a new one.
const MEMORY: Duration = Duration::from_secs(30);

/// A number of jobs, on average. Under one, a single job runs for that share of the time.
pub(super) struct Depth {
    least: f64,
    most: f64,
    /// What it was last cut to, and when.
    cut: Option<(f64, Instant)>,
}

impl Depth {
    pub fn between(least: f64, most: f64) -> Self {
        Self { least, most, cut: None }
    }

    pub fn at(&self, now: Instant) -> f64 {
        self.cut.map_or(self.most, |(depth, then)| {
            (depth * now.saturating_duration_since(then).div_duration_f64(DOUBLING).exp2()).min(self.most)
        })
    }

    /// A call that `began` then has been late, with `in_use` jobs under way. One that began before the last cut says nothing of it.
    pub fn cut(&mut self, began: Instant, now: Instant, in_use: usize) {
        if self.cut.is_none_or(|(_, then)| began >= then) {
            self.cut = Some(((self.at(now).min(in_use.max(1) as f64) / 2.0).max(self.least), now));
        }
    }
}

/// What the disk takes with no queue: its quickest append of late.
#[derive(Default)]
pub(super) struct Quickest {
    earlier: Option<Duration>,
    current: Option<(Duration, Instant)>,
}

impl Quickest {
    pub fn note(&mut self, took: Duration, now: Instant) {
        match &mut self.current {
            Some((least, since)) if now < *since + MEMORY => *least = took.min(*least),
            current => self.earlier = current.replace((took, now)).map(|(least, _)| least),
        }
    }

    pub fn get(&self) -> Duration {
        self.current.map(|(least, _)| least).into_iter().chain(self.earlier).min().unwrap_or_default()
    }
}
