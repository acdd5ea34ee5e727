//! The record requests that clients make, and what their replies say about the keys.

use crate::client::records::{Frame, command};
use crate::client::value;
use crate::recorder::Recorder;
use bytes::Bytes;
use keelbox_history::{Key, Outcome, Step, Tenant, Value};
use rand::{Rng, seq::IndexedRandom};
use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

/// Keys below this are overwritten and contended. Each key from here on is written once, so that the
/// read-back misses no lost write.
pub const FIRST_FRESH_KEY: u64 = GROUPS * KEYS_PER_GROUP;
/// A transaction stays within one group.
const GROUPS: u64 = 48;
pub const KEYS_PER_GROUP: u64 = 3;
/// Only the keys of odd groups are ever deleted: in the others, "absent" after a write is always a loss.
const DELETED_EVERY: u64 = 2;

/// A request of one or more commands. A write of `None` is a delete.
pub enum Request {
    Get(Key),
    GetMany(Vec<Key>),
    Set(Key, Value),
    SetMany(Vec<Key>, Value),
    Delete(Key),
    /// `SET .. GET` or `GETDEL`.
    Swap(Key, Option<Value>),
    /// `SET .. NX GET` or `SET .. IFEQ .. GET`.
    SetIf {
        key: Key,
        expected: Option<Value>,
        value: Value,
    },
    Transaction {
        reads: Vec<Key>,
        writes: Vec<Key>,
        value: Value,
    },
    /// `WATCH` and `GET` of one key, then a transaction that writes another, or the same.
    Watched {
        watched: Key,
        key: Key,
        value: Value,
    },
}

pub fn key_name(prefix: &str, key: Key) -> String {
    let (Key::Record(number) | Key::File(number)) = key;
    // The digits are reversed, so that fresh keys land all over the tree.
    format!("{prefix}-{}", number.to_string().chars().rev().collect::<String>())
}

/// What a reply says that a key held.
pub fn found(key: Key, reply: &Frame) -> Option<Step> {
    match reply {
        Frame::BulkString(bytes) => Some(Step::Read(key, Some(value::decode(key, bytes)))),
        Frame::Null => Some(Step::Read(key, None)),
        _ => None,
    }
}

impl Request {
    /// `known` has the values that this client last saw, which conditional writes expect.
    pub fn random(
        rng: &mut impl Rng,
        recorder: &Recorder,
        tenant: Tenant,
        known: &HashMap<Key, Option<Value>>,
    ) -> Self {
        let group = rng.random_range(0..GROUPS).min(rng.random_range(0..GROUPS));
        let keys: Vec<Key> =
            (0..KEYS_PER_GROUP).map(|index| Key::Record(group * KEYS_PER_GROUP + index)).collect();
        let (key, other) = (*keys.choose(rng).expect("not empty"), *keys.choose(rng).expect("not empty"));
        let (value, fresh) = (recorder.unique(), &recorder.account(tenant).fresh_keys);
        let deletes = group % DELETED_EVERY == 1;
        match rng.random_range(0..100) {
            0..30 => Self::Set(Key::Record(FIRST_FRESH_KEY + fresh.fetch_add(1, Relaxed)), value),
            30..36 => {
                let age = 1 << rng.random_range(1..16);
                let back = rng.random_range(0..age);
                Self::Get(Key::Record(FIRST_FRESH_KEY + fresh.load(Relaxed).saturating_sub(back)))
            }
            36..52 => Self::Get(key),
            52..60 => Self::GetMany(keys),
            60..65 => Self::SetMany(keys, value),
            65..71 => Self::Swap(key, Some(value)),
            71..77 => Self::SetIf { key, expected: known.get(&key).copied().flatten(), value },
            77..82 => Self::Transaction { reads: vec![key, other], writes: keys, value },
            82..85 => Self::Watched { watched: other, key, value },
            85..88 if deletes => Self::Delete(key),
            88..91 if deletes => Self::Swap(key, None),
            _ => Self::Set(key, value),
        }
    }

    pub fn commands(&self, prefix: &str) -> Vec<Frame> {
        let name = |key: &Key| Bytes::from(key_name(prefix, *key));
        let with = |word: &'static str, rest: Vec<Bytes>| command([word.into()].into_iter().chain(rest));
        let pair = |key: &Key, stamp: &Value| vec![name(key), value::encode(*key, *stamp)];
        let set = |key, stamp, options: &[Bytes]| with("SET", [&pair(key, stamp), options].concat());
        let get = |key| with("GET", vec![name(key)]);
        let (multi, exec) = (with("MULTI", vec![]), with("EXEC", vec![]));
        match self {
            Self::Get(key) => vec![get(key)],
            Self::GetMany(keys) => vec![with("MGET", keys.iter().map(name).collect())],
            Self::Set(key, value) => vec![set(key, value, &[])],
            Self::SetMany(keys, value) => {
                vec![with("MSET", keys.iter().flat_map(|key| pair(key, value)).collect())]
            }
            Self::Delete(key) => vec![with("DEL", vec![name(key)])],
            Self::Swap(key, None) => vec![with("GETDEL", vec![name(key)])],
            Self::Swap(key, Some(value)) => vec![set(key, value, &["GET".into()])],
            Self::SetIf { key, expected: None, value } => vec![set(key, value, &["NX".into(), "GET".into()])],
            Self::SetIf { key, expected: Some(old), value } => {
                vec![set(key, value, &["IFEQ".into(), value::encode(*key, *old), "GET".into()])]
            }
            Self::Transaction { reads, writes, value } => {
                let queued = reads.iter().map(get).chain(writes.iter().map(|key| set(key, value, &[])));
                [multi].into_iter().chain(queued).chain([exec]).collect()
            }
            Self::Watched { watched, key, value } => {
                vec![with("WATCH", vec![name(watched)]), get(watched), multi, set(key, value, &[]), exec]
            }
        }
    }

    /// What the request does if it takes effect, as far as that is known without a reply.
    pub fn intent(&self) -> Vec<Step> {
        let all = |keys: &[Key], value| keys.iter().map(|&key| Step::Write(key, Some(value))).collect();
        match *self {
            Self::Get(_) | Self::GetMany(_) => Vec::new(),
            Self::Set(key, value) | Self::Watched { key, value, .. } => all(&[key], value),
            Self::SetMany(ref writes, value) | Self::Transaction { ref writes, value, .. } => {
                all(writes, value)
            }
            Self::Delete(key) => vec![Step::Write(key, None)],
            Self::Swap(key, value) => vec![Step::Write(key, value)],
            Self::SetIf { key, expected, value } => {
                vec![Step::Read(key, expected), Step::Write(key, Some(value))]
            }
        }
    }

    /// The operations that took place, given replies of which the last is no error. `None` if the replies
    /// have the wrong shape.
    pub fn effects(&self, replies: &[Frame]) -> Option<Vec<(Vec<Step>, Outcome)>> {
        let is_ok = |reply: &Frame| matches!(reply, Frame::SimpleString(text) if text == "OK");
        let all_found = |keys: &[Key], replies: &[Frame]| -> Option<Vec<Step>> {
            keys.iter().zip(replies).map(|(&key, reply)| found(key, reply)).collect()
        };
        let done = |reads: Vec<Step>| Some(vec![([reads, self.intent()].concat(), Outcome::Done)]);
        let failed =
            |reads: Vec<Step>| Some(vec![(reads, Outcome::Done), (self.intent(), Outcome::Rejected)]);
        match (self, replies.last()?) {
            (Self::Get(key) | Self::Swap(key, _), reply) => done(vec![found(*key, reply)?]),
            (Self::GetMany(keys), Frame::Array(items)) if items.len() == keys.len() => {
                done(all_found(keys, items)?)
            }
            (Self::Set(..) | Self::SetMany(..), reply) if is_ok(reply) => done(vec![]),
            (Self::Delete(key), Frame::Integer(0)) => done(vec![Step::Read(*key, None)]),
            (Self::Delete(_), Frame::Integer(1)) => done(vec![]),
            (Self::SetIf { key, expected, .. }, reply) => match found(*key, reply)? {
                read if read == Step::Read(*key, *expected) => done(vec![]),
                read => failed(vec![read]),
            },
            (Self::Transaction { reads, writes, .. }, Frame::Array(items)) => {
                let (read, written) = items.split_at_checked(reads.len())?;
                (written.len() == writes.len() && written.iter().all(is_ok)).then_some(())?;
                done(all_found(reads, read)?)
            }
            (Self::Watched { watched, .. }, exec) => match (found(*watched, &replies[1]), exec) {
                (Some(read), Frame::Null) => failed(vec![read]),
                (None, Frame::Null) => Some(vec![(self.intent(), Outcome::Rejected)]),
                (read, Frame::Array(items)) if items.len() == 1 && is_ok(&items[0]) => {
                    done(read.filter(|_| is_ok(&replies[0])).into_iter().collect())
                }
                _ => None,
            },
            _ => None,
        }
    }
}
