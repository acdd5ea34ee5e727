//! Heads that stand for records which the ledger has lost, and which no host remembers.
//!
//! Only a commit's stamp shows that there were such records. A **presumed** head lets its holder refuse the tenant, keep the
//! files and offer the commits, just as for a head that it had seen. Its anchor names no record before it, so no chain admits it.

use crate::{
    Digest, Head, Record, SigningKey, Slot, Version,
    record::{Body, Kind},
};

impl Head {
    /// Presumes that the generation of `fence` went on from `version`, and reached `slot`.
    pub fn presumed(fence: &Record, slot: Slot, version: Version, key: &SigningKey) -> Self {
        let (tenant, generation) = (fence.tenant(), fence.generation().number);
        let kind = Kind::Anchor { fence: fence.hash() };
        let body = Body { tenant, slot, generation, previous: Digest::ZERO, version, kind };
        Self { fence: fence.clone(), last: Record::sign(body, key) }
    }

    /// Presumes a branch beside this head that ends in `version`, for when the fence at the fork is no longer known.
    pub fn presumed_rival(&self, version: Version, key: &SigningKey) -> Self {
        let fence = Record::sign(Body { previous: self.fence.hash(), ..self.fence.body().clone() }, key);
        // Of two holders' versions, the later has the later slot.
        Self::presumed(&fence, Slot(fence.slot().0.saturating_add(version.number)), version, key)
    }

    pub fn is_presumed(&self) -> bool {
        self.last.fence().is_none() && self.last.previous() == Digest::ZERO
    }
}
