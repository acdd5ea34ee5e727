//! The ledger's calendar time, as its clients see it.

use std::{
    ops::Add,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Milliseconds since 1970 on one group's clock, which never goes back, and follows a majority of its replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LedgerTime(u64);

impl LedgerTime {
    pub const ZERO: Self = Self(0);
    /// The end of the year 9999, so that every time can be written as a date.
    pub const MAX: Self = Self(253_402_300_799_999);

    /// Stops at [`MAX`](Self::MAX).
    pub fn from_millis(millis: u64) -> Self {
        Self(millis).min(Self::MAX)
    }

    pub fn as_millis(self) -> u64 {
        self.0
    }

    pub fn since_epoch(self) -> Duration {
        Duration::from_millis(self.0)
    }
}

impl Add<Duration> for LedgerTime {
    type Output = Self;

    /// Stops at [`MAX`](Self::MAX).
    fn add(self, span: Duration) -> Self {
        Self::from_millis(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// The newest time that a client has heard from one group. Cheap to clone.
///
/// It is only a lower bound, since the host can delay the ledger's answers. Read after the answer to a call, it
/// is no earlier than the group's time when that call was made.
#[derive(Clone, Debug, Default)]
pub struct HeardTime(Arc<Heard>);

#[derive(Debug, Default)]
struct Heard {
    millis: AtomicU64,
    asked: Mutex<Option<Instant>>,
}

impl HeardTime {
    /// Zero until the group has answered.
    pub fn get(&self) -> LedgerTime {
        LedgerTime(self.0.millis.load(SeqCst))
    }

    /// How long ago the newest question was asked that has been answered with a time. It is counted from the question,
    /// since an answer can lie unread through a pause. The host's clock measures it, so it must not decide safety.
    pub fn age(&self) -> Duration {
        self.0.asked.lock().map_or(Duration::MAX, |asked| asked.elapsed())
    }

    pub(crate) fn note(&self, time: LedgerTime) {
        self.0.millis.fetch_max(time.0, SeqCst);
    }

    /// The time that was noted last answers a question that was asked at this moment.
    pub(crate) fn note_asked(&self, at: Instant) {
        let asked = &mut *self.0.asked.lock();
        *asked = (*asked).max(Some(at));
    }
}
