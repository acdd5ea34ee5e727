//! What the replicated state tells its replica's witness, which keeps a table of its own so that it never waits for Raft.

use std::collections::BTreeSet;

use keelbox_chain::{Digest, Head, HostName, Record, Slot, TenantId};

use super::{Closure, State};
use crate::witness::Mark;

/// What one write has changed. A table that has taken only the first few of an entry's is that of a shorter entry.
#[derive(Clone, Debug)]
pub enum Change {
    /// An anchor has taken this slot. It is given by its hash, so that the witness need fetch no record from memory.
    Anchor(TenantId, Slot, Digest),
    Fence(TenantId, Box<Mark>),
    /// The tenant's newest generation.
    Barred(TenantId),
    Closure(Closure),
    Revoked(HostName),
}

impl Change {
    /// That `record` is appended.
    pub fn of(record: &Record) -> Self {
        if record.fence().is_none() {
            return Self::Anchor(record.tenant(), record.slot(), record.hash());
        }
        let head = Head { fence: record.clone(), last: record.clone() };
        Self::Fence(record.tenant(), Box::new(Mark::of(&head, false)))
    }
}

/// All that a witness needs of the state.
pub struct Table {
    pub(crate) heads: Vec<(TenantId, Mark)>,
    pub(crate) closure: Closure,
    pub(crate) revoked: BTreeSet<HostName>,
}

impl State {
    /// What the last command has changed.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    pub fn table(&self) -> Table {
        let heads =
            self.stored.chains.iter().map(|it| (it.head.tenant(), Mark::of(&it.head, it.barred))).collect();
        Table { heads, closure: self.stored.closure.clone(), revoked: self.stored.revoked.clone() }
    }
}
