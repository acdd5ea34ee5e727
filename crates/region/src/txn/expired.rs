//! Counting the Redis keys that have expired and have yet to be deleted.
//!
//! `Due` lists keys by their deadlines, so these are a prefix of it. Millions can expire at once, and deleting them takes
//! far longer than counting. The count is kept in memory, so each key is passed over once in a generation.

use super::{Mode, Shortage, Txn};
use crate::{Error, Space::Due, format::entry::Key, records::DUE_EXPIRY, region::changes::Changes};

/// The keys that one transaction passes over, which keeps it within a slice of work.
const STEP_KEYS: usize = 4096;

#[derive(Clone, Default)]
pub struct Expired {
    /// How many deadlines `Due` lists before `cursor`.
    tally: i64,
    cursor: Key,
    /// A count has left out the keys whose deadlines are before this, so no later transaction may find them.
    before: u64,
}

impl Expired {
    /// Keeps the tally right through writes.
    pub fn note_all(&mut self, writes: &Changes) {
        if self.cursor.is_empty() {
            return;
        }
        let is_tallied = |key: &Key| key.starts_with(&[Due as u8, DUE_EXPIRY]) && *key < self.cursor;
        for (_, change) in writes.map.iter().filter(|(key, _)| is_tallied(key)) {
            self.tally += i64::from(change.value.is_some()) - i64::from(change.replaced.flatten().is_some());
        }
    }

    pub fn report(&mut self, before: u64) {
        self.before = self.before.max(before);
    }
}

impl Txn<'_> {
    /// Whether a key with this deadline is known to have expired.
    pub fn has_passed(&mut self, deadline: u64) -> bool {
        deadline < self.heard() || self.access.peek(|state| deadline < state.expired.before)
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
        let (mut expired, rest) = self.expired_past_the_tally()?;
        if rest.len() > STEP_KEYS {
            return Err(self.lack(Shortage::Tally));
        }
        expired.note_all(&self.writes);
        self.hide_expired();
        Ok(expired.tally.max(0) as u64 + rest.len() as u64)
    }

    /// Moves the tally on by a step, and says whether it has caught up. It must be all that the transaction does.
    pub fn tally_expired(&mut self) -> Result<bool, Error> {
        let (from, rest) = self.expired_past_the_tally()?;
        let Some(last) = rest.last().filter(|_| self.access.mode != Mode::Dry) else { return Ok(true) };
        let heard = self.heard();
        self.access.with(|state| {
            // Another transaction may have taken the same step, since neither writes.
            if state.expired.cursor == from.cursor {
                state.expired.report(heard);
                state.expired.tally += rest.len() as i64;
                state.expired.cursor = Due.key(&[&last[..], &[0]].concat());
            }
            Ok(())
        })?;
        Ok(rest.len() <= STEP_KEYS)
    }

    /// The tally, and the expired keys past it: all of them, or one more than a step.
    fn expired_past_the_tally(&mut self) -> Result<(Expired, Vec<bytes::Bytes>), Error> {
        let expired = self.access.with(|state| Ok(state.expired.clone()))?;
        self.rest_on_spaces(&[Due]);
        let from = expired.cursor.get(1..).unwrap_or(&[DUE_EXPIRY]);
        let to = [&[DUE_EXPIRY][..], &self.heard().max(expired.before).to_be_bytes()].concat();
        let rows = self.scan_range(Due, from, Some(&to), STEP_KEYS + 1)?;
        Ok((expired, rows.into_iter().map(|(key, _)| key).collect()))
    }
}
