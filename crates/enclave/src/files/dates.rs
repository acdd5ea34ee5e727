//! The dates of files. They are whole seconds of the ledger's time, rounded up, and clients compare them.
//!
//! - **A date is no earlier than its request.** A transaction guesses the second in which it will be anchored, and
//!   the ledger's answer says whether it was right. If the guess was early, the date is raised before the reply.
//! - **A date is later than any that was shown for an earlier version of its name.** No date is shown as later than
//!   the current second. So a version that shares that second with another is given the next one, and any number of
//!   versions can have the next one, since it is not shown until the last of them has been written.

use std::{collections::BTreeMap, time::Duration};

use keelbox_ledger_client::HeardTime;

use super::{FileError, FileTxn, Files, Metadata, counter::Counter};
use crate::{Error, LedgerTime};

const SECOND: Duration = Duration::from_secs(1);
/// The host's clock moves a guess by no more than this. Under a second, it keeps a date within two of the ledger's.
const MAX_LEAD: Duration = Duration::from_millis(500);

/// The date of what happens at `time`: the next whole second.
pub fn date_at(time: Duration) -> Duration {
    Duration::from_secs(time.as_secs()) + SECOND
}

/// What a transaction reads the time from.
#[derive(Clone)]
pub(super) struct Clock {
    pub heard: HeardTime,
    /// A time that the caller knows the ledger to have reached.
    pub reached: Duration,
}

impl Clock {
    pub fn stopped_at(reached: Duration) -> Self {
        Self { heard: HeardTime::default(), reached }
    }

    pub fn read(&self) -> Duration {
        self.heard.get().since_epoch().max(self.reached)
    }

    /// About how far the ledger will be past [`Clock::read`] when it answers a question that is asked now. A wrong
    /// guess costs a round trip.
    fn lead(&self) -> Duration {
        if self.heard.get().since_epoch() < self.reached {
            Duration::ZERO
        } else {
            self.heard.age().min(MAX_LEAD)
        }
    }
}

/// The versions that a transaction has dated.
#[derive(Clone, Default)]
pub(super) struct Dated {
    /// The date at which it expects to be anchored.
    guess: Duration,
    /// The id, revision and date under each name.
    versions: BTreeMap<Vec<u8>, (u64, u64, Duration)>,
}

impl Dated {
    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }
}

impl FileTxn<'_, '_> {
    /// The date to show for a file. A version that was not the first in its second has the next one as its
    /// [`Metadata::modified`], which must not be shown before it has come.
    pub fn shown_date(&self, file: &Metadata) -> Duration {
        file.modified.min(date_at(self.heard()))
    }

    /// Dates a new version of `name`. `replaced` is the date of the file that has that name, if there is one.
    pub(super) fn date(
        &mut self,
        name: &[u8],
        file: Metadata,
        replaced: Option<Duration>,
    ) -> Result<Metadata, FileError> {
        let current = self.current_date();
        if self.dated.is_empty() {
            // The deadline bounds how early the date is if the host dies before it can be raised.
            self.records().date();
            self.dated.guess = date_at(self.heard() + self.clock.lead());
        }
        let is_shared = match replaced {
            Some(replaced) => replaced >= current,
            None => Counter::load(self.records())?.may_have_removed(name, current),
        };
        let modified = self.dated.guess.max(if is_shared { current + SECOND } else { current });
        self.dated.versions.insert(name.into(), (file.id, file.revision, modified));
        Ok(Metadata { modified, ..file })
    }

    /// Keeps what a file that takes this name within the second needs to know of the one that has left it.
    pub(super) fn note_removal(&mut self, name: &[u8], file: &Metadata) -> Result<(), FileError> {
        let current = self.current_date();
        if file.modified < current {
            return Ok(());
        }
        let mut counter = Counter::load(self.records())?;
        counter.note_removal(name, current);
        counter.store(self.records())
    }

    /// The latest date that any transaction before this one can have shown.
    fn current_date(&mut self) -> Duration {
        self.records().exclude_others();
        self.heard = self.clock.read();
        date_at(self.heard)
    }
}

impl Files {
    /// Follows a transaction that the ledger had anchored by `now`, so that its dates are right when it is answered.
    pub(super) async fn settle_dates(&self, dated: Dated, now: LedgerTime) -> Result<(), FileError> {
        if dated.is_empty() {
            return Ok(());
        }
        let (date, guess) = (date_at(now.since_epoch()), dated.guess);
        if dated.versions.values().any(|(.., modified)| *modified < date) {
            let clock = self.clock(LedgerTime::ZERO);
            let raise = move |txn: &mut FileTxn| raise(txn, &dated, date);
            let raised = self.session.transact(move |txn| FileTxn::run_by(txn, clock.clone(), &raise)).await;
            raised.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
                Error::Unknown(format!("the write has taken effect, but may be dated too early: {error}"))
            })?;
        }
        // A date is shown in full only once the second before it has been heard to begin.
        let shown_from = LedgerTime::ZERO + (guess.min(date + SECOND).max(date) - SECOND);
        if self.session.time() < shown_from {
            let lead = shown_from.since_epoch().saturating_sub(now.since_epoch());
            if lead <= MAX_LEAD {
                tokio::time::sleep(lead).await;
                let _ = self.session.await_time(shown_from).await;
            }
        }
        Ok(())
    }
}

/// A version that has been replaced meanwhile is left alone, since its successor has a date of its own.
fn raise(txn: &mut FileTxn, dated: &Dated, date: Duration) -> Result<(), FileError> {
    for (name, (id, revision, _)) in &dated.versions {
        let is_early = |file: &Metadata| (file.id, file.revision) == (*id, *revision) && file.modified < date;
        if let Some(file) = txn.metadata(name)?.filter(is_early) {
            txn.store(name, Metadata { modified: date, ..file })?;
        }
    }
    Ok(())
}
