//! The dates of files, by the ledger's time and to the millisecond. HTTP shows them rounded down to a second.
//!
//! - **A date lies between its request and its answer.** It is the time last heard plus its age, so it costs no trip to the
//!   ledger. The host's clock measures that age, so a second of it is the most that counts, and no deadline depends on it.
//!   A transaction is not answered until the dates that it gave or saw have passed.
//! - **An upload is dated at its start,** so a local file that changed while it was sent is the newer.
//! - **No date is before that of an earlier version of its name,** be that replaced, removed or undone. A version knows
//!   whether one of those had its second, or [was read](super::reads) in it.
//! - **A restore writes every name again,** since any may have had a version that it gave up. So does a reinstatement
//!   that gives writes up.

use std::time::Duration;

use keelbox_ledger_client::{HeardTime, MAX_DOUBT};
use keelbox_region::COMMIT_WINDOW;

use super::{FileError, FileTxn, Files, Metadata, Reads};
use crate::{LedgerTime, Tenant};

const SECOND: Duration = Duration::from_secs(1);
/// The ledger's readings leave out the fraction of this.
const TICK: Duration = Duration::from_millis(1);
/// An older time is asked for again. It is also how far a host can move a date ahead.
const MAX_AGE: Duration = SECOND;
/// No date from the ledger's time is further past the time heard. A restore's can be this far.
const MAX_AHEAD: Duration = MAX_DOUBT.saturating_add(Duration::from_secs(3));
/// How old a date may be and still leave its commit enough of [`COMMIT_WINDOW`].
const MAX_UNPROVEN_AGE: Duration = Duration::from_secs(2);

/// The date of the files of a restore at `time`: the first second that no version which it gave up can have had.
pub fn restored_date(time: Duration) -> Duration {
    Duration::from_secs((time + MAX_AGE).as_secs()) + SECOND
}

/// What a transaction reads the time from.
#[derive(Clone)]
pub(super) struct Clock {
    /// `None` if the caller has chosen the time.
    pub heard: Option<HeardTime>,
    /// A time that the caller knows the ledger to have reached.
    pub reached: Duration,
    /// `None` if the caller has chosen the time.
    pub tenant: Option<Tenant>,
}

impl Clock {
    pub fn read(&self) -> Duration {
        self.heard.as_ref().map_or(self.reached, |heard| heard.get().since_epoch().max(self.reached))
    }

    /// The present, however long ago the ledger was heard.
    pub fn guess(&self) -> Duration {
        let estimate = self.heard.as_ref().and_then(|heard| heard.estimate(Duration::MAX));
        estimate.map_or_else(|| self.read(), |now| now.since_epoch())
    }

    /// Uses the reads of the newest generation, and its age.
    pub fn with_reads<T>(&self, call: impl FnOnce(&mut Reads, Duration) -> T) -> Option<T> {
        let serving = self.tenant.as_ref()?.0.newest.lock().upgrade()?;
        Some(call(&mut serving.reads.lock(), serving.began.elapsed()))
    }

    fn may_have_shown(&self, name: &[u8], date: Duration) -> bool {
        let verdict =
            self.with_reads(|reads, age| reads.may_have(name, date, self.guess().saturating_sub(age)));
        verdict.unwrap_or(self.tenant.is_some())
    }

    /// The present, unless the ledger must be asked for it. The request's client said that it was `signed` already.
    fn estimate(&self, signed: Duration) -> Option<Duration> {
        let Some(heard) = &self.heard else { return Some(self.reached) };
        // Both the reading and its age have lost their fractions.
        let now = heard.estimate(MAX_AGE)?.since_epoch() + 2 * TICK;
        (now >= signed).then_some(now)
    }
}

/// When an upload began.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    date: Duration,
    /// The ledger has shown that it is no more than [`COMMIT_WINDOW`] before the request.
    is_proven: bool,
}

impl Start {
    /// From what [`FileTxn::begin_upload`] gave in an earlier transaction.
    pub fn at(date: Duration) -> Self {
        Self { date, is_proven: true }
    }

    /// An upload that takes over two seconds keeps its start only if it is given a time that was asked for since, such as
    /// by [`Files::transact_timed`]. Otherwise a host that held the ledger's answers back could make it as old as it liked.
    pub fn proven_by(self, now: LedgerTime) -> Self {
        if self.is_proven {
            self
        } else {
            Self::at(self.date.max(now.since_epoch().saturating_sub(COMMIT_WINDOW)))
        }
    }
}

impl Metadata {
    /// Whether an HTTP date, in `seconds` since the Unix epoch, can stand for no earlier version of this file's name.
    pub fn is_unmodified_since(&self, seconds: u64) -> bool {
        Duration::from_secs(seconds) > self.modified.max(self.completed.unwrap_or_default())
            || seconds == self.modified.as_secs() && !self.shares_second
    }
}

impl FileTxn<'_, '_> {
    /// [`Metadata::modified`], or the present if that lies far ahead. The first release took it from the host's clock.
    pub fn shown_date(&self, file: &Metadata) -> Duration {
        self.credible(file.modified)
    }

    fn credible(&self, date: Duration) -> Duration {
        let heard = self.clock.read();
        if date > heard + MAX_AHEAD { heard } else { date }
    }

    /// Says when the request was made by its client's clock. The ledger is asked before an earlier date is given.
    pub fn note_signed_date(&mut self, signed: Duration) {
        self.signed = signed;
    }

    /// The date for a write. It has passed when the transaction is answered.
    pub(super) fn now(&mut self) -> Result<Duration, FileError> {
        // So the clock is read later than by any transaction that has seen an earlier version.
        self.records().exclude_others();
        self.records().date();
        let now = match self.clock.estimate(self.signed) {
            Some(now) => now,
            None => Duration::from_millis(self.records().now()?) + TICK,
        };
        self.newest_date = self.newest_date.max(now);
        Ok(now.max(self.clock.read()))
    }

    /// Dates a new version of `name`, which takes the place of `replaced`.
    pub(super) fn date(
        &mut self,
        name: &[u8],
        file: Metadata,
        replaced: Option<&Metadata>,
        start: Option<Start>,
    ) -> Result<Metadata, FileError> {
        let now = self.now()?;
        self.clock.with_reads(|reads, _| reads.note_write(name));
        let began = match start {
            None => now,
            Some(Start { date, is_proven: true }) => date.min(now),
            Some(Start { date, is_proven: false }) => {
                let began = date.clamp(now.saturating_sub(MAX_UNPROVEN_AGE), now);
                self.records().commit_by((began + COMMIT_WINDOW).as_millis() as u64);
                began
            }
        };
        let earlier = match replaced {
            Some(replaced) => replaced.modified,
            None => {
                let undone = self.restored_at()?.map_or(Duration::ZERO, |time| time + MAX_AGE);
                undone.max(self.date_if_removed(name)?)
            }
        };
        let earlier = self.await_credible(earlier);
        // Later if it can be, but a name that changes many times in a millisecond must not run ahead.
        let modified = began.max(earlier).max(now.min(earlier + TICK));
        let has_second = |date: Duration| date.as_secs() == modified.as_secs();
        let shares_second = has_second(earlier)
            || replaced.and_then(|it| it.completed).is_some_and(has_second)
            || self.clock.may_have_shown(name, modified);
        Ok(Metadata { modified, completed: Some(now.max(modified)), shares_second, ..file })
    }

    /// A stored file, with the dates that it has now.
    pub(super) fn decode(&mut self, stored: &[u8]) -> Result<Metadata, FileError> {
        let mut file = Metadata::decode(stored)?;
        if let Some(time) = self.restored_at()?.filter(|time| file.completed <= Some(*time)) {
            // A date that was rounded up stays so, as do those of the versions that followed it.
            let rounding = if file.completed < Some(file.modified) { SECOND } else { Duration::ZERO };
            let modified = restored_date(time) + rounding;
            file = Metadata { modified, completed: Some(time), shares_second: false, ..file };
        }
        self.await_credible(file.modified);
        Ok(file)
    }

    /// Holds the answer until `date` has passed, so that nobody is shown one that is to come.
    fn await_credible(&mut self, date: Duration) -> Duration {
        let date = self.credible(date);
        if date > self.clock.reached {
            self.newest_date = self.newest_date.max(date);
        }
        date
    }

    fn restored_at(&mut self) -> Result<Option<Duration>, FileError> {
        if self.restored_at.is_none() {
            self.restored_at = Some(self.records().restored_at()?.map(Duration::from_millis));
        }
        Ok(self.restored_at.flatten())
    }
}

impl Files {
    pub(super) fn clock(&self, reached: LedgerTime) -> Clock {
        let ledger = &self.session.tenant().0.env.ledger;
        let heard = Some(ledger.heard_time(ledger.group_of(self.session.name())).clone());
        Clock { heard, reached: reached.since_epoch(), tenant: Some(self.session.tenant().clone()) }
    }

    /// The start of an upload that begins now, for [`FileTxn::put_upload`]. For `signed`, which may be zero, see
    /// [`FileTxn::note_signed_date`].
    pub async fn start(&self, signed: Duration) -> Result<Start, FileError> {
        Ok(match self.clock(LedgerTime::ZERO).estimate(signed) {
            Some(date) => Start { date, is_proven: false },
            None => Start::at(self.session.now().await?.since_epoch() + TICK),
        })
    }

    /// Returns once a date that an anchored transaction has given is past. Mostly the anchor's answer has said so.
    pub(super) async fn await_date(&self, date: Duration) {
        let doubt = date.saturating_sub(self.session.time().since_epoch());
        if !doubt.is_zero() {
            // With no leader the ledger says of no new moment that it has passed, and the write must still be answered.
            let heard = async {
                if self.session.await_time(LedgerTime::ZERO + date).await.is_err() {
                    std::future::pending().await
                }
            };
            let _ = tokio::time::timeout(doubt, heard).await;
        }
    }
}
