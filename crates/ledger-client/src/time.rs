//! The ledger's calendar time, as its clients see it.

use std::{
    ops::Add,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Reading;

/// A clock that has lost this much on the ledger's has stood still. A client waits this much longer than a write may.
const FREEZE: Duration = Duration::from_secs(1);
/// A clock that runs may lose one part in so many.
const DRIFT_DIVISOR: u32 = 1000;

/// Milliseconds since 1970 on one group's clock, which is what a majority of its replicas say.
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

/// When any group's time last showed that this machine had been frozen with its clock. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Thaw(Arc<AtomicCell<Option<Instant>>>);

impl Thaw {
    pub fn last(&self) -> Option<Instant> {
        self.0.load()
    }
}

/// The latest moment that a client has heard a majority of one group say has passed. Cheap to clone.
///
/// It is only a lower bound, since the host can delay the ledger's answers.
#[derive(Clone, Debug, Default)]
pub struct HeardTime(Arc<Heard>);

#[derive(Debug, Default)]
struct Heard {
    millis: AtomicU64,
    doubt_millis: AtomicU64,
    /// When a majority was last asked, and its `latest`.
    latest: Mutex<Option<(Instant, LedgerTime)>>,
    thaw: Thaw,
}

impl HeardTime {
    pub(crate) fn new(thaw: Thaw) -> Self {
        Self(Arc::new(Heard { thaw, ..Heard::default() }))
    }

    /// Zero until the group has answered.
    pub fn get(&self) -> LedgerTime {
        LedgerTime(self.0.millis.load(SeqCst))
    }

    /// How far the ledger's time may be past [`get`](Self::get) by now. It is counted from the question, since an answer
    /// can lie unread through a pause. The host's clock measures it, so it must not decide safety.
    pub fn age(&self) -> Duration {
        self.present().map_or(Duration::MAX, |present| present.saturating_sub(self.get().since_epoch()))
    }

    /// [`get`](Self::get) plus its [`age`](Self::age), unless that is over `max_age`.
    pub fn estimate(&self, max_age: Duration) -> Option<LedgerTime> {
        let (present, heard) = (self.present()?, self.get());
        let age = present.saturating_sub(heard.since_epoch());
        (age <= max_age).then(|| heard + age)
    }

    fn present(&self) -> Option<Duration> {
        self.0.latest.lock().map(|(asked, latest)| latest.since_epoch() + asked.elapsed())
    }

    /// The doubt in the last reading, and so probably in the next.
    pub fn doubt(&self) -> Duration {
        Duration::from_millis(self.0.doubt_millis.load(SeqCst))
    }

    /// Takes the answer to a question that left at `asked`, if that is known.
    pub(crate) fn note(&self, time: Reading, asked: Option<Instant>) {
        self.0.millis.fetch_max(time.earliest.0, SeqCst);
        let last = &mut *self.0.latest.lock();
        if let Some((then, latest)) = *last
            && latest + then.elapsed() + then.elapsed() / DRIFT_DIVISOR + FREEZE < time.earliest
            && self.0.thaw.last() <= Some(then)
        {
            self.0.thaw.0.store(Some(Instant::now()));
            tracing::info!("the ledger's time has leapt, so this machine may have been frozen");
        }
        let Some(asked) = asked else { return };
        if time.latest < LedgerTime::MAX {
            self.0.doubt_millis.store(time.doubt().as_millis() as u64, SeqCst);
            *last = (*last).max(Some((asked, time.latest)));
        } else if last
            .is_some_and(|(then, latest)| latest + asked.saturating_duration_since(then) < time.earliest)
        {
            // A leader that has asked nobody can show that this host's clock is slow, but not that the time stands still.
            *last = Some((asked, time.earliest));
        }
    }
}
