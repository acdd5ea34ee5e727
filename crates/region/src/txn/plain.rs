//! `Records` for code that knows only plain strings.
//!
//! Redis clients can make a key a collection or give it an expiry, which other spaces record (see
//! `docs/internals/records-details.md`). Its
//! entry in `Records` alone then misleads. So a transaction that [keeps to plain
//! records](Txn::keep_to_plain_records) cannot read such a key, and makes it plain before it writes it, as `SET` does.

use bytes::Bytes;

use super::{Shortage, Txn};
use crate::{
    Error,
    Space::{self, Due, KeyMeta, Records},
    records::{DUE_EXPIRY, DUE_START, Kind, Members, Meta, unpack},
    region::state::Purpose,
};

/// The most entries of a collection that are deleted along with its key. The rest go when the tenant is next swept.
const DELETED_AT_ONCE: usize = 1 << 18;

impl Txn<'_> {
    /// Whether `Records` is guarded from here on. Only code that maintains types and expiry itself may turn that off.
    pub fn keep_to_plain_records(&mut self, is_plain: bool) {
        self.is_plain = is_plain;
    }

    /// Whether an access to this space has to look at `KeyMeta`. Needs no disk.
    pub(super) fn is_guarded(&mut self, space: Space) -> bool {
        space == Records && self.is_plain && self.count_bounds([KeyMeta]) != [0]
    }

    pub(super) fn require_plain(&mut self, space: Space, key: &[u8]) -> Result<(), Error> {
        if self.is_guarded(space) && self.size(KeyMeta, key)?.is_some() {
            return Err(Error::NotPlain { saw: self.access.saw });
        }
        Ok(())
    }

    /// The same for all the keys from `first` to `last`.
    pub(super) fn require_plain_range(
        &mut self,
        space: Space,
        first: &[u8],
        last: &[u8],
    ) -> Result<(), Error> {
        if self.is_guarded(space)
            && !self.scan_range(KeyMeta, first, Some(&[last, &[0]].concat()), 1)?.is_empty()
        {
            return Err(Error::NotPlain { saw: self.access.saw });
        }
        Ok(())
    }

    pub(super) fn has_expired(&mut self, key: &[u8]) -> Result<bool, Error> {
        match self
            .get(KeyMeta, key)?
            .and_then(|meta| Meta::decode(&meta))
            .map(|meta| meta.expiry.latest_deadline())
        {
            Some(deadline) if self.has_passed(deadline) => Ok(true),
            Some(deadline) if deadline < self.now()? => Err(self.lack(Shortage::Time)),
            _ => Ok(false),
        }
    }

    pub(super) fn count_expired_records(&mut self) -> Result<u64, Error> {
        if self.count_bounds([Due]) == [0] {
            return Ok(0);
        }
        let now = self.now()?;
        if self.has_deadline_in_doubt(now)? {
            return Err(self.lack(Shortage::Time));
        }
        let mut expired = self.count_expired()?;
        for (due, _) in self.scan_range(Due, &[DUE_START], Some(&[DUE_EXPIRY]), usize::MAX)? {
            let key = due.get(1 + 2 * size_of::<u64>()..).unwrap_or_default();
            expired += u64::from(self.has_expired(key)?);
        }
        Ok(expired)
    }

    /// Removes the expiry, kind and members of a key that is about to be replaced or deleted.
    pub(super) fn make_plain(&mut self, space: Space, key: &[u8]) -> Result<(), Error> {
        let meta = if self.is_guarded(space) { self.get(KeyMeta, key)? } else { None };
        let Some(meta) = meta else { return Ok(()) };
        let unknown = Error::NotPlain { saw: self.access.saw };
        let meta = Meta::decode(&meta).ok_or(unknown.clone())?;
        if let Some(due) = meta.expiry.due_key(key) {
            self.delete(Due, &due)?;
        }
        if meta.is_collection() {
            let header = self.key(Records, key);
            let header = self.find(&header, Purpose::Value)?.ok_or(unknown.clone())?;
            let ([number], _) = unpack(&self.read(&header)?).ok_or(unknown)?;
            self.discard_members(meta.kind, number, DELETED_AT_ONCE)?;
        }
        self.delete(KeyMeta, key).map(drop)
    }

    /// Deletes a collection's entries, up to `at_once` in each space. Says whether it has listed the rest in `Due`.
    pub fn discard_members(&mut self, kind: Kind, number: u64, at_once: usize) -> Result<bool, Error> {
        let mut has_rest = false;
        for &space in kind.spaces() {
            let members = Members { space, number };
            if self.delete_range(space, &members.key(b""), &members.end(), at_once)? == at_once {
                self.put(Due, &members.due_key(), Bytes::new())?;
                has_rest = true;
            }
        }
        Ok(has_rest)
    }
}
