//! `EVAL`, for the two scripts by which django-redis counts. There is no Lua: each is known by its text.
//!
//! That library takes any error for an overflow, and then reads and writes the counter in two steps, which loses
//! increments.

use bytes::Bytes;

use super::{Call, number, strings};
use crate::{keyspace::Result, reply::Reply};

#[derive(Clone, Copy, PartialEq)]
pub enum Script {
    Increment,
    IncrementIfPresent,
}

const TEXTS: [(Script, &str); 2] = [
    (Script::Increment, "return redis.call('INCRBY', KEYS[1], ARGV[1])"),
    (
        Script::IncrementIfPresent,
        "local exists = redis.call('EXISTS', KEYS[1]) if (exists == 1) then \
         return redis.call('INCRBY', KEYS[1], ARGV[1]) else return false end",
    ),
];
/// More than either text takes with its indentation.
const MAX_TEXT_BYTES: usize = 1 << 10;

impl Script {
    /// The script that an `EVAL` has, if it is a known one with its key and its amount.
    pub fn of(words: &[Bytes]) -> Option<Self> {
        let [_, text, key_count, _key, _amount] = words else { return None };
        if text.len() > MAX_TEXT_BYTES || key_count != "1" {
            return None;
        }
        let text = str::from_utf8(text).ok()?;
        let is_it = |known: &str| text.split_ascii_whitespace().eq(known.split(' '));
        TEXTS.iter().find(|(_, known)| is_it(known)).map(|(script, _)| *script)
    }
}

pub fn eval(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let key = &words[3];
    if Script::of(words) == Some(Script::IncrementIfPresent) && call.keys.find(key)?.is_none() {
        return Ok(Reply::NIL);
    }
    strings::increment(call, key, number(&words[4])?)
}
