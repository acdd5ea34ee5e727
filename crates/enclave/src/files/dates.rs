//! The dates of files, by the ledger's time. Each version has two, since HTTP's dates are whole seconds.
//!
//! - **Its exact date lies between its request and its answer.** Sync tools compare that with a local file's time, and
//!   with their own clock. So a transaction asks the ledger for the time before it dates anything, and is not answered
//!   until that date has passed.
//! - **Its date in seconds is later than any that was shown for an earlier version of its name.** It is the exact date
//!   rounded up, and none is shown as later than the current second. So a version that shares that second with another
//!   is given the next one, and any number of versions can have the next one, since it is not shown until the last of
//!   them has been written.
//! - **A restore writes every name again,** since any may have had a version that it gave up. So does a reinstatement
//!   that gives writes up.

use std::time::Duration;

use keelbox_ledger_client::{HeardTime, MAX_DOUBT};

use super::{FileError, FileTxn, Files, Metadata, counter::Counter};
use crate::LedgerTime;

const SECOND: Duration = Duration::from_secs(1);
/// The ledger's readings leave out the fraction of this.
const TICK: Duration = Duration::from_millis(1);

/// The date in seconds of what happens at `time`: the next whole second.
fn date_at(time: Duration) -> Duration {
    Duration::from_secs(time.as_secs()) + SECOND
}

/// The latest date in seconds that can have been shown for a version that a restore at `time` gave up.
fn last_undone_date(time: Duration) -> Duration {
    date_at(time) + SECOND
}

/// What a transaction reads the time from.
#[derive(Clone)]
pub(super) struct Clock {
    /// `None` if the caller has chosen the time.
    pub heard: Option<HeardTime>,
    /// A time that the caller knows the ledger to have reached.
    pub reached: Duration,
}

impl Clock {
    pub fn read(&self) -> Duration {
        self.heard.as_ref().map_or(self.reached, |heard| heard.get().since_epoch().max(self.reached))
    }
}

impl FileTxn<'_, '_> {
    /// When a file was written, to the millisecond. One with no [`Metadata::written`] has whole seconds.
    pub fn exact_date(&self, file: &Metadata) -> Duration {
        file.written.unwrap_or(Duration::from_secs(file.modified.as_secs()).min(self.heard()))
    }

    /// The date in seconds to show for a file. A version that was not the first in its second has the next one as its
    /// [`Metadata::modified`], which must not be shown before it has come.
    pub fn shown_date(&self, file: &Metadata) -> Duration {
        file.modified.min(date_at(self.heard().max(file.written.unwrap_or_default())))
    }

    /// A time that is no earlier than the request. It costs a trip to the ledger, and has passed when the transaction
    /// is answered.
    pub fn now(&mut self) -> Result<Duration, FileError> {
        if self.clock.heard.is_none() {
            return Ok(self.clock.reached);
        }
        let now = Duration::from_millis(self.records().now()?) + TICK;
        self.newest_date = self.newest_date.max(now);
        Ok(now)
    }

    /// Dates a new version of `name`, which takes the place of `replaced`.
    pub(super) fn date(
        &mut self,
        name: &[u8],
        file: Metadata,
        replaced: Option<&Metadata>,
    ) -> Result<Metadata, FileError> {
        let now = self.now()?;
        self.records().date();
        self.hear_last();
        let (written_before, shown_before) = match replaced {
            Some(replaced) => (self.exact_date(replaced), self.shown_date(replaced)),
            None => {
                let removed = Counter::load(self.records())?.date_if_removed(name);
                let undone = self.restored_at()?.map_or(Duration::ZERO, last_undone_date);
                (removed.saturating_sub(SECOND), removed.max(undone.min(date_at(now.max(self.heard)))))
            }
        };
        let written_before =
            written_before.max(self.restored_at()?.map_or(Duration::ZERO, |time| time + TICK));
        let written = now.max(self.heard).max(written_before.min(now + MAX_DOUBT));
        if written > self.heard {
            self.newest_date = self.newest_date.max(written);
        }
        let modified = date_at(written).max(date_at(shown_before));
        Ok(Metadata { written: self.clock.heard.is_some().then_some(written), modified, ..file })
    }

    /// Keeps what a file that takes this name within the second needs to know of the one that has left it.
    pub(super) fn note_removal(&mut self, name: &[u8], file: &Metadata) -> Result<(), FileError> {
        self.hear_last();
        let (shown, current) = (self.shown_date(file), date_at(self.heard));
        if shown < current {
            return Ok(());
        }
        let mut counter = Counter::load(self.records())?;
        counter.note_removal(name, shown, current);
        counter.store(self.records())
    }

    /// A stored file, with the dates that it has now.
    pub(super) fn decode(&mut self, stored: &[u8]) -> Result<Metadata, FileError> {
        let file = Metadata::decode(stored)?;
        Ok(match self.restored_at()?.filter(|time| file.written <= Some(*time)) {
            Some(time) => Metadata { written: Some(time), modified: last_undone_date(time) + SECOND, ..file },
            None => file,
        })
    }

    fn restored_at(&mut self) -> Result<Option<Duration>, FileError> {
        if self.restored_at.is_none() {
            self.restored_at = Some(self.records().restored_at()?.map(Duration::from_millis));
        }
        Ok(self.restored_at.flatten())
    }

    /// Reads the clock later than any transaction that comes before this one.
    fn hear_last(&mut self) {
        self.records().exclude_others();
        self.heard = self.clock.read();
    }
}

impl Files {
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
