//! Which commits a transaction's answer rests on.
//!
//! An answer must not leave before all that it saw is anchored. But a commit that cannot be anchored should stop only
//! those who have looked at its writes. So each entry has a **basis**, the commit since which it has been as it is, and a
//! transaction takes the newest basis of all that it looks at. It would have found the same in that version and in
//! each later one, so it does not matter to it which of those a crash leaves.
//!
//! A write's basis is its own commit. One that only [tidies](Txn::set_tidying) has the basis of what called for it.

use super::Txn;
use crate::{
    Blob, Space,
    format::entry::{Key, Size},
    region::changes::{Change, OWN_COMMIT, WRITTEN},
};

impl Txn<'_> {
    /// Makes the answer wait for every earlier write, whether or not this transaction looks at it.
    pub fn see_everything(&mut self) {
        self.basis = OWN_COMMIT;
    }

    /// While this is set, writes must change no answer: as when a key that has expired is deleted. The transaction
    /// must have looked up each key, and all that makes it so. Nobody then waits for those writes, and they spoil no watch.
    pub fn set_tidying(&mut self, is_tidying: bool) {
        self.is_tidying = is_tidying;
    }

    /// Whether it has written more than to [tidy](Txn::set_tidying).
    pub fn has_effect(&self) -> bool {
        self.writes.bases.contains(&WRITTEN)
    }

    /// Whether a write would find nobody to anchor it. One that can be put off should be.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    pub fn set_held(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    pub(super) fn rest_on(&mut self, basis: u64) {
        self.basis = self.basis.max(basis.min(OWN_COMMIT));
    }

    /// For an answer that any write in these spaces could change.
    pub(super) fn rest_on_spaces(&mut self, spaces: &[Space]) {
        let bases = self.access.peek(|state| state.bases);
        for &space in spaces {
            self.rest_on(bases[space as usize].max(self.writes.bases[space as usize]));
        }
    }

    /// Returns the bytes that it adds.
    pub(super) fn write(&mut self, key: Key, value: Option<Blob>, replaced: Option<Size>) -> u64 {
        let basis = if self.is_tidying { self.basis } else { WRITTEN };
        self.writes.insert(key, Change { value, replaced, basis })
    }
}
