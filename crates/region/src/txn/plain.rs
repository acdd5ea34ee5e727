//! `Records` for code that knows only plain strings.
//!
//! Redis clients can make a key a hash or give it an expiry, which other spaces record (see `docs/records.md`). Its
//! entry in `Records` alone then misleads. So a transaction that [keeps to plain
//! records](Txn::keep_to_plain_records) cannot read such a key, and makes it plain before it writes it, as `SET` does.

use super::{Shortage, Txn};
use crate::{
    Error,
    Space::{self, Due, Fields, Flush, KeyMeta, Records},
    region::state::Purpose,
};

/// The flags of an entry in `KeyMeta`.
const HASH: u8 = 1;
const AT: u8 = 2;
const AFTER: u8 = 4;
const AFTER_DATED: u8 = 8;
/// The first bytes of the keys in `Due`.
const DUE_START: u8 = 1;
pub(super) const DUE_EXPIRY: u8 = 2;

impl Txn<'_> {
    /// Whether `Records` is guarded from here on. Only code that maintains types and expiry itself may turn that off.
    pub fn keep_to_plain_records(&mut self, is_plain: bool) {
        self.is_plain = is_plain;
    }

    /// Whether an access to this space has to look at `KeyMeta`. Needs no disk, unless there has been a `FLUSHDB`.
    pub(super) fn is_guarded(&mut self, space: Space) -> Result<bool, Error> {
        if space != Records || !self.is_plain {
            return Ok(false);
        }
        let [metas, flushes] = self.count_bounds([KeyMeta, Flush]);
        // What is left of the keys is deleted already, and the rest of the flush would take a new one with it.
        if flushes > 0 && self.size(Flush, b"")?.is_some() {
            return Err(Error::Flushing);
        }
        Ok(metas > 0)
    }

    pub(super) fn require_plain(&mut self, space: Space, key: &[u8]) -> Result<(), Error> {
        if self.is_guarded(space)? && self.size(KeyMeta, key)?.is_some() {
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
        if self.is_guarded(space)?
            && !self.scan_range(KeyMeta, first, Some(&[last, &[0]].concat()), 1)?.is_empty()
        {
            return Err(Error::NotPlain { saw: self.access.saw });
        }
        Ok(())
    }

    pub(super) fn has_expired(&mut self, key: &[u8]) -> Result<bool, Error> {
        match self.get(KeyMeta, key)?.and_then(|meta| latest_deadline(&meta)) {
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

    /// Removes the expiry, type and fields of a key that is about to be replaced or deleted.
    pub(super) fn make_plain(&mut self, space: Space, key: &[u8]) -> Result<(), Error> {
        let meta = if self.is_guarded(space)? { self.get(KeyMeta, key)? } else { None };
        let Some(meta) = meta else { return Ok(()) };
        let unknown = Error::NotPlain { saw: self.access.saw };
        let (flags, numbers) = meta.split_first().ok_or(unknown.clone())?;
        match (flags & !HASH, numbers.len()) {
            (0, 0) => false,
            (AT, 8) => self.delete(Due, &[&[DUE_EXPIRY], numbers, key].concat())?,
            (AFTER, 24) | (AFTER_DATED, 32) => {
                self.delete(Due, &[&[DUE_START], &numbers[..16], key].concat())?
            }
            _ => return Err(unknown),
        };
        if flags & HASH != 0 {
            let header = self.find(&Records.key(key), Purpose::Value)?.ok_or(unknown.clone())?;
            let number = *self.read(&header)?.first_chunk().ok_or(unknown)?;
            let next = u64::from_be_bytes(number).saturating_add(1).to_be_bytes();
            self.delete_range(Fields, &number, &next, usize::MAX)?;
        }
        self.delete(KeyMeta, key).map(drop)
    }
}

/// The deadline in an entry of `KeyMeta`. For a lifetime whose start has yet to be stored, the latest that it can be.
fn latest_deadline(meta: &[u8]) -> Option<u64> {
    let (flags, numbers) = meta.split_first()?;
    match (flags & !HASH, numbers.as_chunks().0) {
        (AT, [deadline]) => Some(u64::from_be_bytes(*deadline)),
        (AFTER_DATED, [_, _, millis, latest_start]) => {
            Some(u64::from_be_bytes(*latest_start).saturating_add(u64::from_be_bytes(*millis)))
        }
        _ => None,
    }
}
