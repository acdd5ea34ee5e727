//! Counting a transaction's work and memory as it goes, so that its caller can stop it.
//!
//! Work is counted and not timed, so that a transaction stops at the same place on every machine. Its unit is
//! about the time that reading one byte takes.

use std::sync::Arc;

use super::{Mode, Txn};
use crate::{Error, tree::Source};

/// Looking up or writing one key.
pub const KEY_WORK: u64 = 2 << 10;
/// Passing one row of a scan.
pub(super) const ROW_WORK: u64 = KEY_WORK / 8;
/// Memory is asked for in steps of this, and the first step is free.
const MEMORY_STEP_BYTES: u64 = 64 << 10;

/// Grants memory to a transaction.
pub trait Grant: Send + Sync {
    /// Whether it may hold `bytes` in all.
    fn hold(&self, bytes: u64) -> bool;
    /// Nobody waits for the transaction any more, so it stops.
    fn is_given_up(&self) -> bool;
}

/// What a transaction may use. It has no limits until [`Txn::allow`] is called.
#[derive(Clone)]
pub struct Allowance {
    pub work: u64,
    /// Without this, only its work bounds its memory.
    pub memory: Option<Arc<dyn Grant>>,
    /// The caller lets no other transaction run meanwhile, so this one need not keep the region's lock.
    pub is_alone: bool,
}

/// What a transaction ran out of. Its calls fail from then on, with [`Error::Cold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    Work,
    /// Work that is counted by the clock. The host may only have been busy, so another try may need less.
    Patience,
    /// With the bytes that it asked for.
    Memory(u64),
    /// A time that is no earlier than its request.
    Time,
    /// More keys have expired than it may pass over: call [`Txn::tally_expired`] until that has caught up.
    Tally,
}

pub(super) struct Meter {
    allowance: Allowance,
    work: u64,
    read_bytes: u64,
    granted_bytes: u64,
    shortage: Option<Shortage>,
}

impl Default for Meter {
    fn default() -> Self {
        let allowance = Allowance { work: u64::MAX, memory: None, is_alone: false };
        Self { allowance, work: 0, read_bytes: 0, granted_bytes: MEMORY_STEP_BYTES, shortage: None }
    }
}

impl Txn<'_> {
    pub fn allow(&mut self, allowance: Allowance) {
        self.meter.allowance = allowance;
    }

    pub fn shortage(&self) -> Option<Shortage> {
        self.meter.shortage
    }

    /// Stops the transaction.
    pub(super) fn lack(&mut self, shortage: Shortage) -> Error {
        self.meter.shortage.get_or_insert(shortage);
        Error::Cold
    }

    /// The work so far.
    pub fn work(&self) -> u64 {
        self.meter.work
    }

    pub fn work_left(&self) -> u64 {
        self.meter.allowance.work.saturating_sub(self.meter.work)
    }

    /// See [`Allowance::is_alone`].
    pub fn is_alone(&self) -> bool {
        self.meter.allowance.is_alone
    }

    /// Stops a transaction that has waited for longer than its allowance of work.
    pub fn lack_patience(&mut self) -> Error {
        self.lack(Shortage::Patience)
    }

    /// The memory that its writes take until they are durable: once as they are, and once sealed.
    pub fn commit_bytes(&self) -> u64 {
        2 * (self.writes.bytes + self.mark_bytes())
            + self.writes.table_bytes()
            + self.writes.order_bytes
            + self.touched.bytes
    }

    /// Counts work that the body is about to do by itself, such as matching a pattern.
    pub fn spend(&mut self, work: u64) -> Result<(), Error> {
        self.spend_reading(work, 0)
    }

    /// [`spend`](Self::spend) for work that only the clock has shown. It does not count in a slice, which is short anyway, or while
    /// the transaction may have waited for the disk.
    pub fn spend_if_long(&mut self, work: u64) -> Result<(), Error> {
        self.spend(if self.is_alone() && matches!(self.source, Source::Memory { .. }) { work } else { 0 })
    }

    /// Counts `work`, and `bytes` that the body is given and may keep.
    pub(super) fn spend_reading(&mut self, work: u64, bytes: u64) -> Result<(), Error> {
        let commit_bytes = self.commit_bytes();
        let meter = &mut self.meter;
        meter.work = meter.work.saturating_add(work).saturating_add(bytes);
        meter.read_bytes += bytes;
        if meter.work > meter.allowance.work {
            meter.shortage.get_or_insert(Shortage::Work);
        }
        if let Some(memory) = &meter.allowance.memory {
            if memory.is_given_up() {
                meter.shortage.get_or_insert(Shortage::Patience);
            }
            let pinned_bytes = match &self.source {
                Source::Memory { pins, .. } => pins.bytes,
                Source::Disk { pins, .. } => pins.bytes,
            };
            // A body that reads more than this drops what it reads, since no reply is larger.
            let kept_bytes = meter.read_bytes.min(self.region.config().transaction_bytes / 2);
            let bytes = (commit_bytes + pinned_bytes + kept_bytes).next_multiple_of(MEMORY_STEP_BYTES);
            if bytes > meter.granted_bytes && meter.shortage.is_none() {
                meter.granted_bytes = bytes;
                meter.shortage = (!memory.hold(bytes)).then_some(Shortage::Memory(bytes));
            }
        }
        self.let_go_if_alone();
        self.meter.shortage.map_or(Ok(()), |_| Err(Error::Cold))
    }

    /// A long transaction must not keep the region's lock, for which the host's own tasks would wait.
    pub(super) fn let_go_if_alone(&mut self) {
        if self.meter.allowance.is_alone && self.access.mode != Mode::Dry {
            self.access.mode = Mode::Optimistic;
            self.access.let_go();
        }
    }
}
