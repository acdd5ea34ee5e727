//! What the replicated state tells its replica's witness, which keeps a table of its own so that it never waits for Raft.

use std::collections::BTreeSet;

use keelbox_chain::{HostName, Record, TenantId};

use super::{Chain, Closure, State};

/// What one write has changed. A table that has taken only the first few of an entry's is that of a shorter entry.
#[derive(Clone, Debug)]
pub enum Change {
    Appended(Record),
    /// The tenant's newest generation.
    Barred(TenantId),
    Closure(Closure),
    Revoked(HostName),
}

/// All that a witness needs of the state.
pub struct Table {
    /// With no history.
    pub(crate) chains: Vec<Chain>,
    pub(crate) closure: Closure,
    pub(crate) revoked: BTreeSet<HostName>,
}

impl State {
    /// What the last command has changed.
    pub fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    pub fn table(&self) -> Table {
        let bare = |chain: &Chain| Chain { barred: chain.barred, ..Chain::new(chain.head.clone()) };
        let chains = self.stored.chains.iter().map(bare).collect();
        Table { chains, closure: self.stored.closure.clone(), revoked: self.stored.revoked.clone() }
    }
}
