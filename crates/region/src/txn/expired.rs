//! Counting the Redis keys that have expired and have yet to be deleted.
//!
//! `Due` lists keys by their deadlines, so these are a prefix of it. Millions can expire at once, and deleting them takes
//! far longer than counting. The count is kept in memory, so each key is passed over once in a generation.

use std::collections::BTreeMap;

use super::{Mode, Shortage, Txn};
use crate::{
    Error,
    Space::Due,
    format::entry::Key,
    records::DUE_EXPIRY,
    region::{changes::Changes, state::State},
};

/// The keys that one transaction passes over, which keeps it within a slice of work.
const STEP_KEYS: usize = 4096;

#[derive(Default)]
pub struct Expired {
    /// By the first byte of their shelf's `Due`.
    tallies: BTreeMap<u8, Tally>,
    /// A count has left out the keys whose deadlines are before this, so no later transaction may find them.
    before: u64,
}

/// How many deadlines `Due` lists before `cursor`.
#[derive(Clone, Default)]
struct Tally {
    keys: i64,
    cursor: Key,
}

impl Tally {
    fn note_all(&mut self, writes: &Changes) {
        let Some(deadlines) = self.cursor.get(..2) else { return };
        let is_tallied = |key: &Key| key.starts_with(deadlines) && *key < self.cursor;
        for (_, change) in writes.map.iter().filter(|(key, _)| is_tallied(key)) {
            self.keys += i64::from(change.value.is_some()) - i64::from(change.replaced.flatten().is_some());
        }
    }
}

impl Expired {
    /// Keeps the tallies right through writes.
    pub fn note_all(&mut self, writes: &Changes) {
        self.tallies.values_mut().for_each(|tally| tally.note_all(writes));
    }

    pub fn report(&mut self, before: u64) {
        self.before = self.before.max(before);
    }
}

impl Txn<'_> {
    /// Whether a key with this deadline is known to have expired.
    pub fn has_passed(&mut self, deadline: u64) -> bool {
        deadline < self.heard() || deadline < self.expired_before()
    }

    /// The first deadline that has not passed. It is the same throughout a transaction.
    pub fn expired_before(&mut self) -> u64 {
        self.heard().max(self.access.peek(|state| state.expired.before))
    }

    /// [`heard`](Txn::heard) is read before the transaction's turn, so keys may have been hidden by a later time. This moves it on
    /// to that, and says whether it has. All that the transaction has done by then must be done again.
    pub fn catch_up(&mut self) -> bool {
        let reached = if self.access.mode == Mode::Dry { self.heard() } else { self.expired_before() };
        std::mem::replace(&mut self.time.heard, reached) < reached
    }

    /// Whether `Due` lists a deadline that is before `now`, and has not been heard to pass.
    pub fn has_deadline_in_doubt(&mut self, now: u64) -> Result<bool, Error> {
        let [from, to] = [self.heard(), now].map(|time| [&[DUE_EXPIRY][..], &time.to_be_bytes()].concat());
        Ok(from < to && !self.scan_range(Due, &from, Some(&to), 1)?.is_empty())
    }

    /// Makes every later transaction find a key expired if this one would.
    pub fn hide_expired(&mut self) {
        self.counted_at = Some(self.heard());
    }

    /// Whether expired keys should be left where they are, since the region [is still](crate::Region::keep_still).
    pub fn is_still(&mut self) -> bool {
        self.access.peek(|state| state.is_still())
    }

    /// How many keys `Due` lists with a deadline that [has passed](Txn::has_passed).
    pub fn count_expired(&mut self) -> Result<u64, Error> {
        let (mut tally, rest) = self.expired_past_the_tally()?;
        if rest.len() > STEP_KEYS {
            return Err(self.lack(Shortage::Tally));
        }
        tally.note_all(&self.writes);
        self.hide_expired();
        Ok(tally.keys.max(0) as u64 + rest.len() as u64)
    }

    /// Moves a database's tally on by a step, and says whether all have caught up. It must be all that the transaction does.
    pub fn tally_expired(&mut self) -> Result<bool, Error> {
        let mut keys = 0;
        for database in self.databases_with(Due) {
            self.select(database);
            keys += self.step_tally()?;
            if keys > STEP_KEYS {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns how many keys it has passed over.
    fn step_tally(&mut self) -> Result<usize, Error> {
        let (from, rest) = self.expired_past_the_tally()?;
        let Some(last) = rest.last().filter(|_| self.access.mode != Mode::Dry) else { return Ok(rest.len()) };
        let (heard, cursor) = (self.heard(), self.key(Due, &[&last[..], &[0]].concat()));
        self.access.with(|state| {
            let tally = state.expired.tallies.entry(cursor[0]).or_default();
            // Another transaction may have taken the same step, since neither writes.
            if tally.cursor == from.cursor {
                *tally = Tally { keys: tally.keys + rest.len() as i64, cursor };
            }
            Ok(())
        })?;
        self.access.report_expired(heard)?;
        Ok(rest.len())
    }

    /// The tally, and the expired keys past it: all of them, or one more than a step.
    fn expired_past_the_tally(&mut self) -> Result<(Tally, Vec<bytes::Bytes>), Error> {
        let first = self.first_byte(Due);
        let (tally, before) = self.access.with(|State { expired, .. }| {
            Ok((expired.tallies.get(&first).cloned().unwrap_or_default(), expired.before))
        })?;
        self.rest_on_spaces(&[Due]);
        let from = tally.cursor.get(1..).unwrap_or(&[DUE_EXPIRY]);
        let to = [&[DUE_EXPIRY][..], &self.heard().max(before).to_be_bytes()].concat();
        let rows = self.scan_range(Due, from, Some(&to), STEP_KEYS + 1)?;
        Ok((tally, rows.into_iter().map(|(key, _)| key).collect()))
    }
}
