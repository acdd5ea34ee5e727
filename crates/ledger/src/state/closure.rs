//! The close that is in force, which is what lets a generation end.
//!
//! A fence or a bar must not pass an anchor that a majority has witnessed. So a leader first commits a close, which stops
//! the witnessing of some tenants, and then a majority's anchors of those. Only then may their generations end. Raft may
//! drop one entry and take the next, so the state checks that order, and does not leave it to the leader.

use std::collections::BTreeSet;

use keelbox_chain::TenantId;
use serde::{Deserialize, Serialize};

use crate::protocol::CloseId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closure {
    /// The newest close, even if it is over.
    id: CloseId,
    tenants: BTreeSet<TenantId>,
    /// A majority's anchors have been appended under this close.
    is_collected: bool,
}

impl Closure {
    pub fn id(&self) -> CloseId {
        self.id
    }

    pub fn is_in_force(&self) -> bool {
        !self.tenants.is_empty()
    }

    pub fn covers(&self, tenant: TenantId) -> bool {
        self.tenants.contains(&tenant)
    }

    pub(super) fn lets_end(&self, tenant: TenantId) -> bool {
        self.is_collected && self.covers(tenant)
    }

    /// Replaces the close before, whose other tenants are open again.
    pub(super) fn close(&mut self, tenants: &BTreeSet<TenantId>) -> CloseId {
        *self = Self { id: CloseId(self.id.0 + 1), tenants: tenants.clone(), is_collected: false };
        self.id
    }

    /// Answers to an earlier close do not count, as anchors may have been witnessed since.
    pub(super) fn collected(&mut self, close: CloseId) {
        self.is_collected |= close == self.id;
    }

    pub(super) fn reopen(&mut self) {
        self.tenants.clear();
    }
}
