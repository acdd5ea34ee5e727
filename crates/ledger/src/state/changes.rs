//! What the replicated state tells its replica's witness, which keeps a table of its own so that it never waits for Raft.

use std::collections::BTreeSet;

use keelbox_chain::{HostName, Record, TenantId};

use super::{Chain, Closure, State};
use crate::{Cargo, Sender};

/// What one write has changed. A table that has taken only the first few of an entry's is that of a shorter entry.
#[derive(Clone, Debug)]
pub enum Change {
    /// A head's last record and its cargo, of which either has changed.
    Appended(Record, Cargo),
    /// The tenant's newest generation.
    Barred(TenantId),
    Closure(Closure),
    Revoked(HostName),
}

/// All that a witness needs of the state.
pub struct Table {
    /// Each chain's last record, its owner, its cargo, and whether its generation is barred or its tenant deleted.
    pub(crate) heads: Vec<(Record, Sender, Cargo, bool)>,
    pub(crate) closure: Closure,
    pub(crate) revoked: BTreeSet<HostName>,
}

impl State {
    /// What the last command has changed.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    pub fn table(&self) -> Table {
        let heads = self
            .stored
            .chains
            .iter()
            .map(|Chain { head, barred, .. }| {
                let owner = Sender::of(head.descriptor().owner.host.as_str());
                (head.last.clone(), owner, self.cargo(head.tenant()), *barred || head.is_deleted())
            })
            .collect();
        Table { heads, closure: self.stored.closure.clone(), revoked: self.stored.revoked.clone() }
    }
}
