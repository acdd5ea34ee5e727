//! Writes that depend on the time. All times are the ledger's, in milliseconds since 1970.
//!
//! The host can hold a write back for as long as it likes between its transaction and its anchor. So a transaction
//! that assumes a time gives its commit a deadline, after which the ledger rejects the anchor.

use std::time::Duration;

use super::{Shortage, Txn};
use crate::{Error, Space};

/// How long after its date a write may be anchored. A date may be two seconds old, and a generation waits five for
/// the ledger.
pub const COMMIT_WINDOW: Duration = Duration::from_secs(8);

/// The key of [`Txn::restored_at`] in [`Space::System`].
pub const RESTORED_AT: &[u8] = b"restored";

/// What a transaction is told of the time.
#[derive(Clone, Copy, Default)]
pub struct Time {
    /// The ledger has reached this.
    pub heard: u64,
    /// A time that is no earlier than the request, if the ledger has been asked for one.
    pub now: Option<u64>,
}

impl crate::Region {
    /// Says when writes were given up in a way that has left no mark in the region. Call it before any transaction.
    pub fn note_undoing(&self, time: Option<u64>) {
        self.0.state.lock().undone_at = time;
    }
}

impl Txn<'_> {
    pub fn set_time(&mut self, time: Time) {
        self.time = time;
    }

    pub fn set_copied(&mut self, is_copied: bool) {
        self.is_copied = is_copied;
    }

    /// Its version may be about to be copied, and the copy would lack any later write that completes this one's times.
    pub fn is_copied(&self) -> bool {
        self.is_copied
    }

    /// A time that the ledger has reached: enough to say that something has expired, but not that it is still valid.
    pub fn heard(&self) -> u64 {
        self.time.heard
    }

    /// A time that is no earlier than the request. It costs a trip to the ledger, and another run of the body.
    pub fn now(&mut self) -> Result<u64, Error> {
        self.time.now.ok_or_else(|| self.lack(Shortage::Time))
    }

    /// A time that the ledger has reached. If this transaction writes, it takes effect within [`COMMIT_WINDOW`] of
    /// that time, or never. It may be earlier than the request, and than the date of the transaction before.
    pub fn date(&mut self) -> u64 {
        self.commit_by(self.time.heard + COMMIT_WINDOW.as_millis() as u64);
        self.time.heard
    }

    /// This transaction's writes take effect by `deadline`, or never. A missed deadline ends the generation and fails
    /// its other writes too, so a client should not be able to choose one that is nearer than [`Txn::date`] gives.
    pub fn commit_by(&mut self, deadline: u64) {
        self.writes.tighten_deadline(Some(deadline));
    }

    /// Keeps other transactions out until this one ends. A clock that is read after this call has therefore been read
    /// later than by any transaction that saw the state before this one's writes.
    pub fn exclude_others(&mut self) {
        self.access.keep();
        self.access.peek(|_| ());
    }

    /// Whether this run only finds what to read. It keeps nobody out, and nothing comes of it.
    pub fn is_dry(&self) -> bool {
        self.access.mode == super::access::Mode::Dry
    }

    /// When the region was last restored from a backup, or [otherwise](crate::Region::note_undoing) went back. That gave up
    /// versions which had been written by then.
    pub fn restored_at(&mut self) -> Result<Option<u64>, Error> {
        let stored = self.get(Space::System, RESTORED_AT)?.and_then(|time| time.first_chunk().copied());
        Ok(stored.map(u64::from_le_bytes).max(self.access.peek(|state| state.undone_at)))
    }

    pub fn deadline(&self) -> Option<u64> {
        self.writes.deadline
    }
}
