//! The cursors of `SCAN` and `HSCAN`, which go in key order.
//!
//! Clients keep a cursor as a number below 2^53, which cannot hold a key. So it is a random name for the next
//! key, in a table that the tenant's connections share. A cursor that is not there is an error: guessing a
//! place would skip keys without a word.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keelbox_enclave::Charge;
use keelbox_machine::Machine;
use parking_lot::Mutex;

use crate::reply::Reply;

/// What a cursor takes besides its key.
const CURSOR_BYTES: usize = 160;
/// A tenant keeps this many even when its share of the memory is used up.
const LEAST_CURSORS: usize = 32;
/// Cursors not yet used. Each is a scan in progress, or one that was abandoned.
const MAX_FRESH_CURSORS: usize = 4096;
/// Used cursors, kept for clients that ask for a page again.
const MAX_USED_CURSORS: usize = 1024;

/// One tenant's cursors. A fast scan's used cursors never push out a slow scan's fresh one.
pub struct Cursors {
    machine: Machine,
    table: Mutex<Table>,
}

struct Table {
    /// The next key, and the cursor's place in `fresh` until it is used.
    keys: BTreeMap<u64, (Bytes, Option<u64>)>,
    fresh: BTreeMap<u64, u64>,
    used: VecDeque<u64>,
    charge: Charge,
}

impl Cursors {
    pub fn new(machine: Machine, charge: Charge) -> Self {
        let table = Table { keys: BTreeMap::new(), fresh: BTreeMap::new(), used: VecDeque::new(), charge };
        Self { machine, table: Mutex::new(table) }
    }

    pub fn random(&self) -> u64 {
        u64::from_le_bytes(self.machine.random())
    }

    /// A new cursor that goes on from `key`.
    pub fn name(&self, key: &[u8]) -> u64 {
        let cursor = (self.random() >> 11).max(1);
        let table = &mut *self.table.lock();
        let place = table.fresh.last_key_value().map_or(0, |(last, _)| last + 1);
        table.keys.insert(cursor, (Bytes::copy_from_slice(key), Some(place)));
        table.fresh.insert(place, cursor);
        table.charge.force(table.charge.bytes() + key.len() + CURSOR_BYTES);
        let is_crowded = !table.charge.is_within_share() && table.keys.len() > LEAST_CURSORS;
        let used = if is_crowded { table.used.pop_front() } else { None };
        if used.is_some() {
            table.forget(used);
        } else if is_crowded || table.fresh.len() > MAX_FRESH_CURSORS {
            let oldest = table.fresh.pop_first().map(|(_, oldest)| oldest);
            table.forget(oldest);
        }
        cursor
    }

    pub fn clear(&self) {
        let table = &mut *self.table.lock();
        (table.keys, table.fresh, table.used) = Default::default();
        table.charge.force(0);
    }

    /// The key that a scan goes on from. Zero is the start.
    pub fn find(&self, cursor: u64) -> Result<Bytes, Reply> {
        if cursor == 0 {
            return Ok(Bytes::new());
        }
        let table = &mut *self.table.lock();
        let gone = || {
            Reply::error("ERR invalid cursor: it has expired, or the tenant has moved; start again from 0")
        };
        let (key, place) = table.keys.get_mut(&cursor).ok_or_else(gone)?;
        let key = key.clone();
        table.used.extend(place.take().and_then(|place| table.fresh.remove(&place)));
        if table.used.len() > MAX_USED_CURSORS {
            let oldest = table.used.pop_front();
            table.forget(oldest);
        }
        Ok(key)
    }
}

impl Table {
    fn forget(&mut self, cursor: Option<u64>) {
        if let Some((key, _)) = cursor.and_then(|cursor| self.keys.remove(&cursor)) {
            self.charge.force(self.charge.bytes() - key.len() - CURSOR_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cursors() -> Cursors {
        let shares = keelbox_shares::Shares::new(Machine::os(), 64 << 20);
        Cursors::new(Machine::os(), shares.of("tenant").empty_charge())
    }

    #[tokio::test]
    async fn a_long_scan_does_not_push_out_a_paused_one() {
        let cursors = cursors();
        let paused = cursors.name(b"paused");
        for _ in 0..3 * MAX_FRESH_CURSORS {
            let cursor = cursors.name(b"busy");
            assert!(cursor < 1 << 53);
            assert_eq!([cursors.find(cursor).unwrap(), cursors.find(cursor).unwrap()], ["busy", "busy"]);
        }
        assert_eq!(cursors.find(paused).unwrap(), "paused");
        assert_eq!(cursors.table.lock().keys.len(), MAX_USED_CURSORS);
    }

    #[tokio::test]
    async fn abandoned_scans_are_forgotten_oldest_first() {
        let cursors = cursors();
        let names: Vec<_> = (0..=MAX_FRESH_CURSORS).map(|_| cursors.name(b"key")).collect();
        assert!(cursors.find(names[0]).is_err() && cursors.find(names[1]).is_ok());
    }
}
