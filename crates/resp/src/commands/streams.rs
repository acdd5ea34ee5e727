//! Commands on a stream's entries.
//!
//! A new id has the ledger's time as last heard. Its write is dated, so it takes no second trip, and the host cannot make it
//! older than a commit's window.

pub mod claims;
pub mod groups;
pub mod info;
pub mod reading;

use std::ops::RangeInclusive;

use bytes::Bytes;
use keelbox_enclave::Blob;

use super::{
    Call, MAX_VALUE_BYTES, count, error, number,
    table::{Keys, Spec, in_place, is, reads, syntax_error, wrong_arity},
};
use crate::{
    keyspace::{
        End::{self, High, Low},
        Id, Keyspace, Result, Stream, Walk, pack_fields, packed_bytes, unpack_fields,
    },
    reply::Reply,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    in_place("xadd", -5, Keys::First, xadd, "Adds an entry to a stream."),
    reads("xlen", 2, Keys::First, xlen, "Counts the entries of a stream."),
    reads("xrange", -4, Keys::First, |call, words| range(call, words, Low), "Reads a run of a stream's entries."),
    reads("xrevrange", -4, Keys::First, |call, words| range(call, words, High), "Reads such a run from the newest."),
    in_place("xdel", -3, Keys::First, xdel, "Removes entries from a stream."),
    in_place("xtrim", -4, Keys::First, xtrim, "Removes a stream's oldest entries."),
    in_place("xsetid", -3, Keys::First, xsetid, "Sets a stream's last id."),
];

/// The most that a trim with `~` removes, unless it is told otherwise.
const ROUGH_TRIM_ENTRIES: u64 = 10_000;
const INVALID_ID: &str = "ERR Invalid stream ID specified as stream command argument";

impl From<Id> for Reply {
    fn from(id: Id) -> Self {
        Self::string(id.to_string())
    }
}

fn half(text: &[u8]) -> Result<u64> {
    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).map_or_else(|| error(INVALID_ID), Ok)
}

/// An id that takes this `sequence` if it has none.
fn id_with(text: &[u8], sequence: u64) -> Result<Id> {
    match text.iter().position(|byte| *byte == b'-') {
        Some(dash) => Ok(Id::new(half(&text[..dash])?, half(&text[dash + 1..])?)),
        None => Ok(Id::new(half(text)?, sequence)),
    }
}

fn id(text: &Bytes) -> Result<Id> {
    id_with(text, 0)
}

fn id_or_extreme(text: &[u8], sequence: u64) -> Result<Id> {
    match text {
        b"-" => Ok(Id::ZERO),
        b"+" => Ok(Id::MAX),
        _ => id_with(text, sequence),
    }
}

fn interval(start: &[u8], end: &[u8]) -> Result<RangeInclusive<Id>> {
    let edge = |text: &[u8], sequence, inward: fn(Id) -> Option<Id>, name| match text.strip_prefix(b"(") {
        Some(text) => inward(id_with(text, sequence)?)
            .map_or_else(|| error(format_args!("ERR invalid {name} ID for the interval")), Ok),
        None => id_or_extreme(text, sequence),
    };
    Ok(edge(start, 0, Id::next, "start")?..=edge(end, u64::MAX, Id::previous, "end")?)
}

/// A number, or `message` if it is negative.
fn unsigned(text: &[u8], message: &str) -> Result<u64> {
    u64::try_from(number(text)?).or_else(|_| error(format_args!("ERR {message}")))
}

/// An entry as a part of the reply. One that has been deleted has no fields.
fn entry(call: &mut Call, id: Id, fields: Option<&Blob>) -> Result<Reply> {
    call.hold(4 * size_of::<Reply>() + fields.map_or(0, Blob::len))?;
    let Some(fields) = fields else { return Ok(Reply::Array(vec![id.into(), Reply::NIL_ARRAY])) };
    let words = unpack_fields(&call.keys.txn.read(fields)?)?;
    call.hold(words.len() * size_of::<Reply>())?;
    Ok(Reply::Array(vec![id.into(), Reply::Array(words.into_iter().map(Reply::string).collect())]))
}

fn entries(call: &mut Call, mut walk: Walk) -> Result<Vec<Reply>> {
    let mut items = Vec::new();
    while let Some((id, fields)) = walk.next(call.keys.txn)? {
        items.push(entry(call, id, Some(&fields))?);
    }
    Ok(items)
}

#[derive(Clone, Copy)]
enum Kept {
    Newest(u64),
    From(Id),
}

/// The options of `XADD` and `XTRIM`.
#[derive(Default)]
struct Trimming {
    kept: Option<Kept>,
    /// Zero is none.
    limit: u64,
    must_exist: bool,
}

impl Trimming {
    /// Leaves the words that are no options, which only one that `adds` may have.
    fn parse(words: &mut &[Bytes], adds: bool) -> Result<Self> {
        let (mut trimming, mut is_rough, mut limit) = (Self::default(), false, None);
        loop {
            match *words {
                [option, _, ..] if is(option, "maxlen") || is(option, "minid") => {
                    if trimming.kept.is_some() {
                        return error(
                            "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
                        );
                    }
                    let at = if words.len() > 2 && matches!(&words[1][..], b"~" | b"=") { 2 } else { 1 };
                    trimming.kept = Some(match is(option, "maxlen") {
                        true => Kept::Newest(unsigned(&words[at], "The MAXLEN argument must be >= 0.")?),
                        false => Kept::From(id(&words[at])?),
                    });
                    (is_rough, *words) = (words[1] == "~", &words[at + 1..]);
                }
                [option, count, rest @ ..] if is(option, "limit") => {
                    (limit, *words) = (Some(unsigned(count, "The LIMIT argument must be >= 0.")?), rest)
                }
                [option, rest @ ..] if adds && is(option, "nomkstream") => {
                    (trimming.must_exist, *words) = (true, rest)
                }
                [wish, ..] if adds => break Wish::parse(wish).map(drop)?,
                [_, ..] => return Err(syntax_error().into()),
                [] => break,
            }
        }
        if trimming.kept.is_none() && limit > Some(0) {
            return error("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
        } else if trimming.kept.is_none() && !adds {
            return error("ERR syntax error, XTRIM must be called with a trimming strategy");
        } else if limit.is_some() && !is_rough {
            return error("ERR syntax error, LIMIT cannot be used without the special ~ option");
        }
        Ok(Self { limit: limit.unwrap_or(if is_rough { ROUGH_TRIM_ENTRIES } else { 0 }), ..trimming })
    }

    /// Says how many it removed.
    fn apply(&self, keys: &mut Keyspace, stream: &mut Stream) -> Result<u64> {
        let (len, limit) = (stream.len(), if self.limit == 0 { u64::MAX } else { self.limit });
        match self.kept {
            Some(Kept::Newest(count)) => stream.trim(keys, Id::MAX, limit.min(len.saturating_sub(count)))?,
            Some(Kept::From(id)) => stream.trim(keys, id.previous().unwrap_or_default(), limit)?,
            None => {}
        }
        Ok(len - stream.len())
    }
}

/// The id that `XADD` is asked for.
enum Wish {
    Now,
    Within(u64),
    Exactly(Id),
}

impl Wish {
    fn parse(text: &Bytes) -> Result<Self> {
        match &text[..] {
            b"*" => Ok(Self::Now),
            [millis @ .., b'-', b'*'] => half(millis).map(Self::Within),
            _ => id(text).map(Self::Exactly),
        }
    }
}

fn xadd(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let mut rest = &words[2..];
    let trimming = Trimming::parse(&mut rest, true)?;
    if rest.len() < 3 || rest.len().is_multiple_of(2) {
        return Err(wrong_arity("xadd").into());
    }
    let (wish, fields) = (Wish::parse(&rest[0])?, &rest[1..]);
    if matches!(wish, Wish::Exactly(Id::ZERO)) {
        return error("ERR The ID specified in XADD must be greater than 0-0");
    } else if packed_bytes(fields) > MAX_VALUE_BYTES {
        return error(format_args!(
            "ERR a stream's entry is over its limit of {MAX_VALUE_BYTES} bytes, counting 4 extra for each word"
        ));
    }
    call.keys.txn.expect_write();
    let mut stream = Stream::open(&mut call.keys, &words[1])?;
    if trimming.must_exist && !stream.exists() {
        return Ok(Reply::NIL);
    }
    let id = match (wish, stream.last.next()) {
        (_, None) => {
            return error("ERR The stream has exhausted the last possible ID, unable to add more items");
        }
        (Wish::Now, Some(next)) => Id::new(call.keys.txn.date(), 0).max(next),
        (Wish::Within(millis), Some(next)) if Id::new(millis, u64::MAX) >= next => {
            Id::new(millis, 0).max(next)
        }
        (Wish::Exactly(id), Some(next)) if id >= next => id,
        _ => {
            return error("ERR The ID specified in XADD is equal or smaller than the target stream top item");
        }
    };
    stream.add(call.keys.txn, id, pack_fields(fields))?;
    trimming.apply(&mut call.keys, &mut stream)?;
    stream.save(&mut call.keys, &words[1]).map(|()| id.into())
}

fn xtrim(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (trimming, mut stream) =
        (Trimming::parse(&mut &words[2..], false)?, Stream::open(&mut call.keys, &words[1])?);
    let removed = trimming.apply(&mut call.keys, &mut stream)?;
    if removed > 0 {
        stream.save(&mut call.keys, &words[1])?;
    }
    Ok(removed.into())
}

fn xlen(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(Stream::open(&mut call.keys, &words[1])?.len().into())
}

fn range(call: &mut Call, words: &[Bytes], from: End) -> Result<Reply> {
    let ids = if from == Low { interval(&words[2], &words[3])? } else { interval(&words[3], &words[2])? };
    let mut limit = u64::MAX;
    for option in words[4..].chunks(2) {
        limit = match option {
            [option, count] if is(option, "count") => number(count)?.max(0) as u64,
            _ => return Err(syntax_error().into()),
        };
    }
    match Stream::open(&mut call.keys, &words[1])? {
        stream if stream.exists() && limit == 0 => Ok(Reply::NIL_ARRAY),
        stream => entries(call, stream.walk(ids, from, limit)).map(Reply::Array),
    }
}

fn xdel(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let mut stream = Stream::open(&mut call.keys, &words[1])?;
    let (before, ids) = (stream.len(), if stream.exists() { &words[2..] } else { &[] });
    ids.iter().try_for_each(|text| id(text).map(drop))?;
    let deleted = count(ids, |text| stream.delete(call.keys.txn, id(text)?))?;
    if stream.len() < before {
        stream.save(&mut call.keys, &words[1])?;
    }
    Ok(deleted)
}

fn xsetid(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let too_small = |what: &str, than: &str| {
        error(format_args!("ERR The {what} specified in XSETID is smaller than {than}"))
    };
    let (last, mut added, mut deleted) = (id(&words[2])?, None, Id::ZERO);
    for option in words[3..].chunks(2) {
        match option {
            [option, count] if is(option, "entriesadded") => {
                added = Some(unsigned(count, "entries_added must be positive")?)
            }
            [option, text] if is(option, "maxdeletedid") => deleted = id(text)?,
            _ => return Err(syntax_error().into()),
        }
        if last < deleted {
            return too_small("ID", "the provided max_deleted_entry_id");
        }
    }
    let mut stream = Stream::open(&mut call.keys, &words[1])?;
    if !stream.exists() {
        return error("ERR no such key");
    } else if last < stream.counters(call.keys.txn)?.greatest_deleted {
        return too_small("ID", "current max_deleted_entry_id");
    } else if stream.walk(last.all_after(), Low, 1).next(call.keys.txn)?.is_some() {
        return too_small("ID", "the target stream top item");
    } else if added.is_some_and(|added| added < stream.len()) {
        return too_small("entries_added", "the target stream length");
    } else if deleted != Id::ZERO {
        stream.count(call.keys.txn, |counters| counters.greatest_deleted = deleted)?;
    }
    (stream.last, stream.added) = (last, added.unwrap_or(stream.added));
    stream.save(&mut call.keys, &words[1]).map(|()| Reply::OK)
}
