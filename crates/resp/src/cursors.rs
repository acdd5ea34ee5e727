//! The cursors of `SCAN`, `HSCAN` and `ZSCAN`, which go in key order.
//!
//! Clients keep a cursor as a number below 2^53, which cannot hold a key. So it is a random name for the next
//! key, in a table that the tenant's connections share. A cursor that is not there is an error: guessing a
//! place would skip keys without a word.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, OnceLock},
};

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
/// Cursors outlive their connections, so all tenants' together get only this part of the memory for clients.
const MEMORY_FRACTION: usize = 18;

/// All of a host's cursors. Past their limit, the tenant whose cursors take the most loses one. Cheap to clone.
#[derive(Clone)]
pub struct AllCursors(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    limit_bytes: usize,
    bytes: usize,
    last_id: u64,
    by_id: BTreeMap<u64, Table>,
    by_size: BTreeSet<(usize, u64)>,
}

/// One tenant's cursors. A fast scan's used cursors never push out a slow scan's fresh one.
pub struct Cursors {
    machine: Machine,
    all: AllCursors,
    id: u64,
    salt: OnceLock<u64>,
}

struct Table {
    /// The next key, and the cursor's place in `fresh` until it is used.
    keys: BTreeMap<u64, (Bytes, Option<u64>)>,
    fresh: BTreeMap<u64, u64>,
    used: VecDeque<u64>,
    charge: Charge,
}

impl AllCursors {
    pub fn new(client_memory_bytes: usize) -> Self {
        let limit_bytes = client_memory_bytes / MEMORY_FRACTION;
        Self(Arc::new(Mutex::new(Tables { limit_bytes, ..Tables::default() })))
    }

    /// For one more tenant.
    pub fn add(&self, machine: Machine, charge: Charge) -> Cursors {
        let table = Table { keys: BTreeMap::new(), fresh: BTreeMap::new(), used: VecDeque::new(), charge };
        let tables = &mut *self.0.lock();
        tables.last_id += 1;
        tables.by_id.insert(tables.last_id, table);
        Cursors { machine, all: self.clone(), id: tables.last_id, salt: OnceLock::new() }
    }
}

impl Tables {
    fn change<T>(&mut self, id: u64, change: impl FnOnce(&mut Table) -> T) -> T {
        let table = self.by_id.get_mut(&id).expect("a table lasts as long as its handle");
        let (before, result, after) = (table.charge.bytes(), change(table), table.charge.bytes());
        self.bytes = self.bytes - before + after;
        self.by_size.remove(&(before, id));
        self.by_size.extend((after > 0).then_some((after, id)));
        result
    }
}

impl Cursors {
    /// A random number that stays the same.
    pub fn salt(&self) -> u64 {
        *self.salt.get_or_init(|| self.random())
    }

    fn random(&self) -> u64 {
        u64::from_le_bytes(self.machine.random())
    }

    /// A new cursor that goes on from `key`.
    pub fn name(&self, key: &[u8]) -> u64 {
        let cursor = (self.random() >> 11).max(1);
        let tables = &mut *self.all.0.lock();
        tables.change(self.id, |table| table.add(cursor, key));
        while let Some(&(_, largest)) = tables.by_size.last().filter(|_| tables.bytes > tables.limit_bytes) {
            tables.change(largest, Table::forget_one);
        }
        cursor
    }

    pub fn clear(&self) {
        self.all.0.lock().change(self.id, |table| {
            (table.keys, table.fresh, table.used) = Default::default();
            table.charge.force(0);
        });
    }

    /// The key that a scan goes on from. Zero is the start.
    pub fn find(&self, cursor: u64) -> Result<Bytes, Reply> {
        if cursor == 0 {
            return Ok(Bytes::new());
        }
        self.all.0.lock().change(self.id, |table| table.find(cursor)).ok_or_else(|| {
            Reply::error("ERR invalid cursor: it has expired, or the tenant has moved; start again from 0")
        })
    }
}

impl Drop for Cursors {
    fn drop(&mut self) {
        self.clear();
        self.all.0.lock().by_id.remove(&self.id);
    }
}

impl Table {
    fn add(&mut self, cursor: u64, key: &[u8]) {
        let place = self.fresh.last_key_value().map_or(0, |(last, _)| last + 1);
        self.forget(Some(cursor));
        self.keys.insert(cursor, (Bytes::copy_from_slice(key), Some(place)));
        self.fresh.insert(place, cursor);
        self.charge.force(self.charge.bytes() + key.len() + CURSOR_BYTES);
        if !self.charge.is_within_share() && self.keys.len() > LEAST_CURSORS {
            self.forget_one();
        }
        if self.fresh.len() > MAX_FRESH_CURSORS {
            let oldest = self.fresh.pop_first().map(|(_, oldest)| oldest);
            self.forget(oldest);
        }
    }

    fn find(&mut self, cursor: u64) -> Option<Bytes> {
        let (key, place) = self.keys.get_mut(&cursor)?;
        let key = key.clone();
        self.used.extend(place.take().and_then(|place| self.fresh.remove(&place)));
        if self.used.len() > MAX_USED_CURSORS {
            self.forget_one();
        }
        Some(key)
    }

    /// The oldest used cursor, or else the oldest.
    fn forget_one(&mut self) {
        let oldest = self.used.pop_front().or_else(|| self.fresh.pop_first().map(|(_, oldest)| oldest));
        self.forget(oldest);
    }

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
        AllCursors::new(64 << 20).add(Machine::os(), shares.of("tenant").empty_charge())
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
        assert_eq!(cursors.all.0.lock().by_id[&cursors.id].keys.len(), MAX_USED_CURSORS);
    }

    #[tokio::test]
    async fn many_tenants_abandoned_scans_keep_to_one_limit_and_spare_a_modest_tenants() {
        let (shares, all) = (keelbox_shares::Shares::new(Machine::os(), 18 << 20), AllCursors::new(18 << 20));
        let add = |name: &str| all.add(Machine::os(), shares.of(name).empty_charge());
        let (modest, greedy) = (add("modest"), Vec::from_iter((0..50).map(|it| add(&it.to_string()))));
        let paused = modest.name(b"paused");
        for number in 0..50_000 {
            let cursors = &greedy[number * number % greedy.len()];
            assert!(cursors.find(cursors.name(&[0; 1000][..number % 1000])).is_ok());
            cursors.name(&[0; 1000]);
            assert!(shares.held_bytes().0 <= 1 << 20);
        }
        assert_eq!(modest.find(paused).unwrap(), "paused");
        drop((modest, greedy));
        assert_eq!((shares.held_bytes().0, all.0.lock().bytes), (0, 0));
    }

    #[tokio::test]
    async fn abandoned_scans_are_forgotten_oldest_first() {
        let cursors = cursors();
        let names: Vec<_> = (0..=MAX_FRESH_CURSORS).map(|_| cursors.name(b"key")).collect();
        assert!(cursors.find(names[0]).is_err() && cursors.find(names[1]).is_ok());
    }
}
