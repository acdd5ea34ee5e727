//! Choosing, swapping and flushing databases.
//!
//! A large database is flushed by swapping it for an empty spare one, whose keys the background then deletes. `Flush`
//! lists each spare that is in use, by its number, with the space and the key that the deleting has reached.

use std::ops::Range;

use bytes::Bytes;
use keelbox_enclave::{
    DATABASES,
    Space::{self, Due, Fields, Flush, KeyMeta, Ranks, Records},
    records::pack,
};

use super::{HasMeta, Keyspace, Result, Wait, collection::unreadable};

/// What a flush empties, in this order.
const FLUSHED: [Space; 5] = [Due, KeyMeta, Fields, Records, Ranks];
/// The entries that a flush deletes by itself.
const FLUSHED_AT_ONCE: usize = 20_000;
/// With more keys than this it leaves them all to the background.
const HUGE_KEYS: u64 = 3 * FLUSHED_AT_ONCE as u64;
/// More than a swap and its entry in `Flush` take.
const SWAP_BYTES: u64 = 256;
const START: &[u8] = &[0];
const SPARES: Range<u8> = DATABASES..2 * DATABASES;

/// Releases up to 0.5.0 listed their one flush under the empty key. A region opens with that in its first spare.
fn spare_listed_at(key: &[u8]) -> u8 {
    key.first().copied().unwrap_or(SPARES.start).clamp(SPARES.start, SPARES.end - 1)
}

impl Keyspace<'_, '_> {
    pub fn select(&mut self, database: u8) -> Result<()> {
        if database != self.txn.database() {
            self.forget_meta()?;
            self.txn.select(database);
        }
        Ok(())
    }

    pub fn within<T>(&mut self, database: u8, call: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let own = self.txn.database();
        self.select(database)?;
        let outcome = call(self);
        self.select(own).and(outcome)
    }

    /// Other keys come into view, to which this transaction may have given meta already.
    fn forget_meta(&mut self) -> Result<()> {
        self.has_meta().map(|_| self.has_meta = HasMeta::Yes)
    }

    pub fn swap(&mut self, first: u8, second: u8) -> Result<()> {
        self.forget_meta()?;
        self.swaps.push([first, second]);
        Ok(self.txn.swap(first, second)?)
    }

    /// Where a rollback would leave the keys that are in view.
    pub(super) fn database_before_swaps(&mut self) -> Result<u8> {
        self.txn.spend(self.swaps.len() as u64)?;
        let undo = |database, pair: &[u8; 2]| {
            pair.iter().position(|it| *it == database).map_or(database, |at| pair[1 - at])
        };
        Ok(self.swaps.iter().rfold(self.txn.database(), undo))
    }

    /// Deletes every key of these databases.
    pub fn flush(&mut self, databases: Range<u8>) -> Result<()> {
        self.has_meta()?;
        let mut limit = FLUSHED_AT_ONCE;
        for database in databases {
            let begin = |keys: &mut Self| {
                // A scan must first sort all recent writes. But only a write that deletes is taken when room is short.
                let is_huge =
                    keys.txn.count_bounds([Records])[0] > HUGE_KEYS && keys.txn.has_room_for(SWAP_BYTES);
                if is_huge {
                    return Ok(Some(START.into()));
                }
                let expired = keys.expired_keys(limit)?;
                keys.delete_from(START, &expired, &mut limit)
            };
            let Some(rest) = self.within(database, begin)? else { continue };
            let taken = self.txn.scan(Flush, b"", usize::MAX)?;
            let is_free = |spare: &u8| taken.iter().all(|(key, _)| spare_listed_at(key) != *spare);
            let spare = SPARES.clone().find(is_free).ok_or(Wait::Flush)?;
            self.txn.put(Flush, &[spare], rest.into())?;
            self.swap(database, spare)?;
            self.agenda.has_garbage = true;
        }
        Ok(())
    }

    /// Deletes up to `limit` entries that have been flushed, and says whether there may be more.
    pub(super) fn delete_flushed(&mut self, mut limit: usize) -> Result<bool> {
        if self.txn.count_bounds([Flush]) == [0] {
            return Ok(false);
        }
        // The last one first, so that later and smaller flushes do not use up the spares behind a huge one.
        let Some((key, reached)) = self.txn.scan(Flush, b"", SPARES.len())?.pop() else { return Ok(false) };
        let (spare, reached) = (spare_listed_at(&key), self.txn.read(&reached)?);
        match self.within(spare, |keys| keys.delete_from(&reached, &[], &mut limit))? {
            Some(rest) => self.txn.put(Flush, &key, rest.into())?,
            None => {
                self.txn.delete(Flush, &key)?;
                if key.is_empty() {
                    // This stores the swap for which that key has stood.
                    self.swap(spare, spare)?;
                }
            }
        }
        Ok(true)
    }

    /// Has a write wait, and not fail, while flushed keys take the room that it needs.
    pub(super) fn await_flushed_room(&mut self) -> Result<()> {
        let is_short = self.txn.may_grow() && !self.txn.has_room_for(0);
        if is_short && self.txn.count_bounds([Flush]) != [0] && !self.txn.scan(Flush, b"", 1)?.is_empty() {
            return Err(Wait::Flush.into());
        }
        Ok(())
    }

    /// A place is an index in [`FLUSHED`] and a key. Returns the first that is left when `limit` is used up.
    /// Deleting the `expired` keys spoils no watch.
    fn delete_from(&mut self, place: &[u8], expired: &[Bytes], limit: &mut usize) -> Result<Option<Vec<u8>>> {
        let (first, mut from) = place.split_first().ok_or_else(unreadable)?;
        for (index, space) in FLUSHED.into_iter().enumerate().skip((*first).into()) {
            if space == Records {
                self.tidily(|keys| {
                    Ok(expired.iter().try_for_each(|key| keys.txn.delete(Records, key).map(drop))?)
                })?;
            }
            if let Some(next) = self.delete_some(space, std::mem::take(&mut from), None, limit)? {
                return Ok(Some(pack(index as u8, &[], &next)));
            }
        }
        Ok(None)
    }
}
