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
/// The allowance for drift since an older reading could hide a freeze.
const READING_LIFETIME: Duration = Duration::from_secs(60);
/// A group whose time has moved for this long, all of it behind a host's reckoning, has had its clocks set back.
const SET_BACK: Duration = Duration::from_secs(30);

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

/// When any group's time, or another host's clock, last showed that this machine had been frozen with its clock. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Thaw(Arc<AtomicCell<Option<Instant>>>);

impl Thaw {
    pub fn last(&self) -> Option<Instant> {
        self.0.load()
    }

    /// Another host's clock shows a freeze that began after `since`. The ledger's may have shown it already.
    pub fn note(&self, since: Instant) {
        if self.last() <= Some(since) {
            self.0.store(Some(Instant::now()));
            tracing::info!("another host's clock has leapt, so this machine may have been frozen");
        }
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
    reckoning: Mutex<Reckoning>,
    thaw: Thaw,
}

/// The time by lower bounds alone. A host that only relays asks no majority, but it hears the leader several times a second.
#[derive(Debug, Default)]
struct Reckoning {
    /// The newest that the group has said has passed.
    newest: LedgerTime,
    /// The greatest of all bounds, carried forward to the last one's arrival.
    best: Option<(Instant, LedgerTime)>,
    /// The group's time has been seen to move. Until then it may be one that a new leader has found on its disk.
    is_live: bool,
    /// Since when it has moved well behind the best.
    lagging: Option<Instant>,
}

impl Reckoning {
    fn hear(&mut self, passed: LedgerTime) {
        if [LedgerTime::ZERO, self.newest].contains(&passed) {
            return;
        }
        self.is_live |= LedgerTime::ZERO < self.newest && self.newest < passed;
        self.newest = passed;
        let now = Instant::now();
        let lags = self.best.is_some_and(|(then, time)| passed + FREEZE < time + (now - then));
        self.lagging = lags.then(|| self.lagging.unwrap_or(now));
        if self.lagging.take_if(|since| now - *since >= SET_BACK).is_some() {
            self.best = Some((now, passed));
        }
    }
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

    /// What another host is told has passed. Unlike [`get`](Self::get), it follows a ledger whose clocks are set back.
    pub(crate) fn hearsay(&self) -> LedgerTime {
        self.0.reckoning.lock().newest
    }

    /// Looks for a freeze, given a moment that has `passed`. It may be hearsay, so it does not count as heard.
    pub(crate) fn compare(&self, passed: LedgerTime) {
        let latest = *self.0.latest.lock();
        let (Reckoning { best, is_live, .. }, now) = (&mut *self.0.reckoning.lock(), Instant::now());
        let known = [latest.filter(|(then, _)| now - *then < READING_LIFETIME), best.filter(|_| *is_live)];
        if let Some((then, time)) =
            known.into_iter().flatten().find(|(then, _)| self.0.thaw.last() <= Some(*then))
            && time + (now - then) + (now - then) / DRIFT_DIVISOR + FREEZE < passed
        {
            self.0.thaw.0.store(Some(now));
            tracing::info!("the ledger's time has leapt, so this machine may have been frozen");
        }
        let carried = best.map(|(then, time)| time + (now - then - (now - then) / DRIFT_DIVISOR));
        // Each step drops a part of a millisecond, so a bound that is no better makes one only now and then.
        if carried < Some(passed)
            || best.is_some_and(|(then, _)| now - then > FREEZE)
            || self.0.thaw.last() == Some(now)
        {
            *best = Some((now, passed.max(carried.unwrap_or_default())));
        }
    }

    /// Takes the answer to a question that left at `asked`, if that is known.
    pub(crate) fn note(&self, time: Reading, asked: Option<Instant>) {
        self.0.millis.fetch_max(time.earliest.0, SeqCst);
        self.compare(time.earliest);
        self.0.reckoning.lock().hear(time.earliest);
        let Some(asked) = asked else { return };
        let last = &mut *self.0.latest.lock();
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

#[cfg(test)]
mod tests {
    use super::*;

    /// B4
    #[tokio::test(start_paused = true)]
    async fn hearsay_shows_each_freeze_once_to_a_host_that_hears_no_ledger() {
        let (thaw, second) = (Thaw::default(), |count: u64| LedgerTime::from_millis(1000 * count));
        let time = HeardTime::new(thaw.clone());
        // The first is a stale one, and a stall of the group's follows the second.
        for passed in [5, 97, 97, 97, 100] {
            tokio::time::advance(Duration::from_secs(1)).await;
            time.note(Reading { earliest: second(passed), ..Reading::UNKNOWN }, Some(Instant::now()));
        }
        assert_eq!(thaw.last(), None);
        for (told, is_news) in [(90, false), (102, false), (110, true), (111, false), (120, true)] {
            tokio::time::advance(Duration::from_secs(1)).await;
            time.compare(second(told));
            assert_eq!(thaw.last() == Some(Instant::now()), is_news, "{told}");
        }
        assert_eq!((time.get(), time.hearsay()), (second(100), second(100)));
    }

    /// B1422
    #[tokio::test(start_paused = true)]
    async fn a_freeze_is_noticed_hours_after_a_majority_was_last_asked() {
        let (thaw, second) = (Thaw::default(), |count: u64| LedgerTime::from_millis(1000 * count));
        let time = HeardTime::new(thaw.clone());
        time.note(Reading { earliest: second(1), latest: second(1) }, Some(Instant::now()));
        // Near the end, the group's clocks are set back.
        for passed in (2..20_000).chain(19_900..19_940).chain([19_945]) {
            assert_eq!(thaw.last(), None);
            tokio::time::advance(Duration::from_secs(1)).await;
            time.note(Reading { earliest: second(passed), ..Reading::UNKNOWN }, Some(Instant::now()));
        }
        assert!(thaw.last().is_some());
    }
}
