//! Commands on strings.

use bytes::Bytes;
use keelbox_enclave::Space::Records;

use super::{
    Call, MAX_VALUE_BYTES, add, error,
    expiry::Unit,
    float::Float,
    name, number,
    table::{is, syntax_error, wrong_arity},
};
use crate::{
    keyspace::{Expiry, Result},
    reply::Reply,
};

#[derive(Clone, Copy, Default, PartialEq)]
enum Condition<'a> {
    #[default]
    Always,
    Absent,
    Present,
    Equal(&'a Bytes),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Timing<'a> {
    #[default]
    Unsaid,
    Keep,
    Persist,
    Expire(Unit, &'a Bytes),
}

/// The options of `SET` and `GETEX`.
#[derive(Default)]
struct Options<'a> {
    condition: Condition<'a>,
    timing: Timing<'a>,
    wants_old: bool,
}

impl<'a> Options<'a> {
    fn parse(mut words: &'a [Bytes], is_set: bool) -> Result<Self, Reply> {
        let mut options = Self::default();
        while let Some(word) = words.split_off_first() {
            let mut argument = || words.split_off_first().ok_or_else(syntax_error);
            let Self { condition, timing, wants_old } = &mut options;
            match (*condition, *timing, Unit::named(word)) {
                (_, Timing::Unsaid, Some(unit)) => *timing = Timing::Expire(unit, argument()?),
                (_, Timing::Expire(earlier, _), Some(unit)) if earlier == unit => {
                    *timing = Timing::Expire(unit, argument()?)
                }
                (_, Timing::Unsaid | Timing::Persist, _) if !is_set && is(word, "persist") => {
                    *timing = Timing::Persist
                }
                _ if !is_set => return Err(syntax_error()),
                _ if is(word, "get") => *wants_old = true,
                (_, Timing::Unsaid | Timing::Keep, _) if is(word, "keepttl") => *timing = Timing::Keep,
                (Condition::Always | Condition::Absent, ..) if is(word, "nx") => {
                    *condition = Condition::Absent
                }
                (Condition::Always | Condition::Present, ..) if is(word, "xx") => {
                    *condition = Condition::Present
                }
                (Condition::Always, ..) if is(word, "ifeq") => *condition = Condition::Equal(argument()?),
                _ => return Err(syntax_error()),
            }
        }
        Ok(options)
    }

    fn expiry(&self, call: &mut Call, words: &[Bytes]) -> Result<Expiry> {
        match self.timing {
            Timing::Expire(unit, amount) => unit.positive_expiry(call, amount, words),
            _ => Ok(Expiry::Never),
        }
    }
}

/// Whether it was stored, and the old value if that is wanted.
fn store(call: &mut Call, words: &[Bytes], value: &Bytes, options: Options) -> Result<(bool, Option<Reply>)> {
    let (key, mut expiry) = (&words[1], options.expiry(call, words)?);
    if matches!(options.condition, Condition::Present | Condition::Equal(_)) && options.timing != Timing::Keep
    {
        // The new value would outlive a key that was wrongly taken to be alive.
        call.keys.margin_millis = None;
    }
    let old = options.wants_old.then(|| get(call, words)).transpose()?;
    let holds = match options.condition {
        Condition::Always => true,
        Condition::Absent => call.keys.find(key)?.is_none(),
        Condition::Present => call.keys.find(key)?.is_some(),
        Condition::Equal(expected) => call.keys.string(key)?.as_ref() == Some(expected),
    };
    if holds {
        if options.timing == Timing::Keep {
            expiry = call.keys.meta(key)?.expiry;
        }
        call.keys.set(key, value.clone(), expiry)?;
    }
    Ok((holds, old))
}

/// Whether a `SET` has no option but a lifetime.
pub fn only_replaces(words: &[Bytes]) -> bool {
    words.len() == 3 || words.len() == 5 && Unit::named(&words[3]).is_some()
}

pub fn set(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (is_stored, old) = store(call, words, &words[2], Options::parse(&words[3..], true)?)?;
    Ok(old.unwrap_or(if is_stored { Reply::OK } else { Reply::NIL }))
}

pub fn setnx(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let options = Options { condition: Condition::Absent, ..Options::default() };
    store(call, words, &words[2], options).map(|(is_stored, _)| Reply::truth(is_stored))
}

pub fn setex(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let options = Options { timing: Timing::Expire(Unit::of(words), &words[2]), ..Options::default() };
    store(call, words, &words[3], options).map(|_| Reply::OK)
}

pub fn getset(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let old = get(call, words)?;
    call.keys.set(&words[1], words[2].clone(), Expiry::Never).map(|()| old)
}

pub fn get(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    // A long pipeline's values have been read ahead instead.
    if call.may_leave_unread {
        return call.keys.string_blob(&words[1]).and_then(|value| call.reply_with(value));
    }
    let value = call.keys.string(&words[1])?;
    call.room.take(Reply::String(value))
}

pub fn getex(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (key, options) = (&words[1], Options::parse(&words[2..], false)?);
    let expiry = options.expiry(call, words)?;
    if options.timing != Timing::Unsaid {
        call.keys.margin_millis = None;
    }
    let meta = call.keys.string_meta(key)?;
    let value = call.value(key)?;
    if options.timing != Timing::Unsaid && expiry != meta.expiry && !matches!(value, Reply::String(None)) {
        call.keys.expire(key, meta, expiry)?;
    }
    Ok(value)
}

pub fn getdel(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let meta = call.keys.string_meta(&words[1])?;
    let old = call.value(&words[1])?;
    call.keys.remove(&words[1], meta).map(|_| old)
}

pub fn delifeq(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let meta = call.keys.string_meta(&words[1])?;
    let is_equal = call.keys.txn.get(Records, &words[1])?.as_ref() == Some(&words[2]);
    Ok(Reply::truth(is_equal && call.keys.remove(&words[1], meta)?))
}

pub fn mget(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let value = |key: &Bytes| match call.keys.meta(key)?.is_collection() {
        true => call.room.take(Reply::NIL),
        false => call.value(key),
    };
    words[1..].iter().map(value).collect::<Result<_>>().map(Reply::Array)
}

fn pairs(words: &[Bytes]) -> Result<&[[Bytes; 2]], Reply> {
    match words[1..].as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(wrong_arity(&name(words))),
    }
}

pub fn mset(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    pairs(words)?.iter().try_for_each(|[key, value]| call.keys.set(key, value.clone(), Expiry::Never))?;
    Ok(Reply::OK)
}

pub fn msetnx(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    for [key, _] in pairs(words)? {
        if call.keys.find(key)?.is_some() {
            return Ok(Reply::truth(false));
        }
    }
    mset(call, words).map(|_| Reply::truth(true))
}

pub fn strlen(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    call.keys.string_meta(&words[1])?;
    Ok(Reply::count(call.keys.txn.size(Records, &words[1])?.unwrap_or(0)))
}

fn check_length(length: usize) -> Result<usize> {
    if length > MAX_VALUE_BYTES {
        return error(format_args!("ERR the value would be over its limit of {MAX_VALUE_BYTES} bytes"));
    }
    Ok(length)
}

pub fn append(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let old = call.keys.string(&words[1])?.unwrap_or_default();
    let length = check_length(old.len() + words[2].len())?;
    call.keys.update(&words[1], [&old[..], &words[2]].concat().into())?;
    Ok(Reply::count(length))
}

pub fn getrange(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (start, end) = (number(&words[2])?, number(&words[3])?);
    let value = call.keys.string(&words[1])?.unwrap_or_default();
    let place = |index: i64| if index < 0 { (value.len() as i64 + index).max(0) } else { index } as usize;
    let range = place(start)..value.len().min(place(end).saturating_add(1));
    let part = value.get(range).filter(|_| start <= end || start >= 0 || end >= 0).unwrap_or_default();
    // A slice would keep the whole value in memory.
    call.room.take(Reply::string(Bytes::copy_from_slice(part)))
}

pub fn setrange(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let Ok(offset) = usize::try_from(number(&words[2])?) else { return error("ERR offset is out of range") };
    let (old, part) = (call.keys.string(&words[1])?.unwrap_or_default(), &words[3]);
    if part.is_empty() {
        return Ok(Reply::count(old.len()));
    }
    let end = check_length(offset + part.len())?;
    let mut value = vec![0; end.max(old.len())];
    value[..old.len()].copy_from_slice(&old);
    value[offset..end].copy_from_slice(part);
    call.keys.update(&words[1], value.into())?;
    Ok(Reply::count(end.max(old.len())))
}

pub fn increment(call: &mut Call, key: &[u8], amount: i64) -> Result<Reply> {
    let (new, text) = add(call.keys.string(key)?.map_or(Ok(0), |old| number(&old))?, amount)?;
    call.keys.update(key, text).map(|()| Reply::Integer(new))
}

pub fn incr(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    increment(call, &words[1], words.get(2).map_or(Ok(1), |amount| number(amount))?)
}

pub fn decr(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    match words.get(2).map_or(Ok(1), |amount| number(amount))?.checked_neg() {
        Some(amount) => increment(call, &words[1], amount),
        None => error("ERR decrement would overflow"),
    }
}

pub fn incrbyfloat(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    const INVALID: &str = "ERR value is not a valid float";
    let old = call.keys.string(&words[1])?;
    let old = Float::parse(call, old.as_deref().unwrap_or(b"0"), INVALID)?;
    let text = old.plus(Float::parse(call, &words[2], INVALID)?)?;
    let reply = call.room.take(Reply::string(text.clone()))?;
    call.keys.update(&words[1], text).map(|()| reply)
}
