//! `SCAN`, in key order.
//!
//! Clients keep a cursor as a number below 2^53, which cannot hold a key. So it is a random name for the next
//! key, in a table that the tenant's connections share. A cursor that is not there is an error: guessing a
//! place would skip keys without a word.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use keelbox_enclave::{Space, Txn, TxnError as Error};
use keelbox_machine::Machine;
use parking_lot::Mutex;

use crate::{
    glob,
    records::number,
    reply::{Reply, quote},
    table::{MAX_KEY_BYTES, is, syntax_error},
};

const DEFAULT_PAGE_KEYS: usize = 10;
const MAX_PAGE_KEYS: usize = 10_000;
/// The most keys in a page times the pattern's length after its literal start, which bounds the matching.
const MAX_PATTERN_BYTES_PER_PAGE: usize = 50_000;
/// Cursors not yet used. Each is a scan in progress, or one that was abandoned.
const MAX_FRESH_CURSORS: usize = 4096;
/// Used cursors, kept for clients that ask for a page again.
const MAX_USED_CURSORS: usize = 1024;
const OTHER_TYPES: [&str; 5] = ["list", "set", "zset", "hash", "stream"];

pub struct Scan {
    from: Bytes,
    keys: usize,
    pattern: Option<Arc<[u8]>>,
}

#[derive(Clone, Debug)]
pub struct Page {
    /// Not yet matched against the pattern: that happens outside the tenant's lock.
    keys: Vec<Bytes>,
    pattern: Option<Arc<[u8]>>,
    next: Option<Bytes>,
}

impl Scan {
    pub fn parse(arguments: &[Bytes], cursors: &Cursors) -> Result<Self, Reply> {
        let cursor = str::from_utf8(&arguments[0]).ok().and_then(|text| text.parse().ok());
        let cursor: u64 = cursor.ok_or_else(|| Reply::error("ERR invalid cursor"))?;
        let (mut keys, mut pattern, mut wants_strings) = (DEFAULT_PAGE_KEYS, None, true);
        for option in arguments[1..].chunks(2) {
            match option {
                [name, count] if is(name, "count") => {
                    keys = usize::try_from(number(count)?)
                        .ok()
                        .filter(|keys| *keys > 0)
                        .ok_or_else(syntax_error)?;
                }
                [name, text] if is(name, "match") => pattern = Some(text),
                [name, kind] if is(name, "type") => {
                    wants_strings = is(kind, "string");
                    if !wants_strings && !OTHER_TYPES.iter().any(|other| is(kind, other)) {
                        return Err(Reply::error(format_args!("ERR unknown type name '{}'", quote(kind))));
                    }
                }
                _ => return Err(syntax_error()),
            }
        }
        let text = pattern.map_or(&[][..], |pattern| pattern);
        if text.len() > 2 * MAX_KEY_BYTES {
            return Err(Reply::error(format_args!(
                "ERR a pattern is over its limit of {} bytes",
                2 * MAX_KEY_BYTES
            )));
        }
        let prefix = glob::prefix(text);
        let keys =
            keys.min(MAX_PAGE_KEYS).min(MAX_PATTERN_BYTES_PER_PAGE / (text.len() - prefix.len()).max(1));
        let from = if cursor == 0 { Bytes::new() } else { cursors.find(cursor)? };
        Ok(Self {
            from: from.max(Bytes::copy_from_slice(prefix)),
            keys: if wants_strings { keys } else { 0 },
            pattern: pattern.map(|pattern| pattern[..].into()),
        })
    }

    pub fn run(&self, txn: &mut Txn) -> Result<Page, Error> {
        let prefix = self.pattern.as_deref().map_or(&[][..], glob::prefix);
        let entries = txn.scan(Space::Records, &self.from, self.keys + 1)?.into_iter();
        let mut keys: Vec<_> = entries.map(|(key, _)| key).collect();
        keys.truncate(keys.partition_point(|key| key.starts_with(prefix)));
        let next = if keys.len() > self.keys { keys.pop().filter(|_| self.keys > 0) } else { None };
        Ok(Page { keys, pattern: self.pattern.clone(), next })
    }
}

impl Page {
    pub fn bytes(&self) -> usize {
        self.keys.iter().map(|key| key.len() + size_of::<Bytes>()).sum()
    }

    pub fn into_reply(self, cursors: &Cursors) -> Reply {
        let cursor = self.next.map_or(0, |key| cursors.name(&key));
        let wanted = |key: &Bytes| self.pattern.as_ref().is_none_or(|pattern| glob::matches(pattern, key));
        let keys = self.keys.into_iter().filter(wanted).map(Reply::string).collect();
        Reply::Array(vec![Reply::string(cursor.to_string()), Reply::Array(keys)])
    }
}

/// One tenant's cursors. A fast scan's used cursors never push out a slow scan's fresh one.
pub struct Cursors {
    machine: Machine,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// The next key, and the cursor's place in `fresh` until it is used.
    keys: BTreeMap<u64, (Bytes, Option<u64>)>,
    fresh: BTreeMap<u64, u64>,
    used: VecDeque<u64>,
}

impl Cursors {
    pub fn new(machine: Machine) -> Self {
        Self { machine, table: Mutex::default() }
    }

    fn name(&self, key: &[u8]) -> u64 {
        let cursor = (u64::from_le_bytes(self.machine.random()) >> 11).max(1);
        let table = &mut *self.table.lock();
        let place = table.fresh.last_key_value().map_or(0, |(last, _)| last + 1);
        // A copy, because the key may be a slice of a whole block.
        table.keys.insert(cursor, (Bytes::copy_from_slice(key), Some(place)));
        table.fresh.insert(place, cursor);
        if table.fresh.len() > MAX_FRESH_CURSORS {
            table.fresh.pop_first().and_then(|(_, oldest)| table.keys.remove(&oldest));
        }
        cursor
    }

    fn find(&self, cursor: u64) -> Result<Bytes, Reply> {
        let table = &mut *self.table.lock();
        let gone = || {
            Reply::error("ERR invalid cursor: it has expired, or the tenant has moved; start again from 0")
        };
        let (key, place) = table.keys.get_mut(&cursor).ok_or_else(gone)?;
        let key = key.clone();
        table.used.extend(place.take().and_then(|place| table.fresh.remove(&place)));
        if table.used.len() > MAX_USED_CURSORS {
            table.used.pop_front().and_then(|oldest| table.keys.remove(&oldest));
        }
        Ok(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_scan_does_not_push_out_a_paused_one() {
        let cursors = Cursors::new(Machine::os());
        let paused = cursors.name(b"paused");
        for _ in 0..3 * MAX_FRESH_CURSORS {
            let cursor = cursors.name(b"busy");
            assert!(cursor < 1 << 53);
            assert_eq!([cursors.find(cursor).unwrap(), cursors.find(cursor).unwrap()], ["busy", "busy"]);
        }
        assert_eq!(cursors.find(paused).unwrap(), "paused");
        assert_eq!(cursors.table.lock().keys.len(), MAX_USED_CURSORS);
    }

    #[test]
    fn abandoned_scans_are_forgotten_oldest_first() {
        let cursors = Cursors::new(Machine::os());
        let names: Vec<_> = (0..=MAX_FRESH_CURSORS).map(|_| cursors.name(b"key")).collect();
        assert!(cursors.find(names[0]).is_err() && cursors.find(names[1]).is_ok());
    }
}
