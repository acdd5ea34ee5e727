//! Commands that set and read when keys expire.

use bytes::Bytes;

use super::{Call, error, name, number, table::is};
use crate::{
    keyspace::{Expiry, Result, Wait},
    reply::{Reply, quote},
};

/// How a time is given.
#[derive(Clone, Copy, PartialEq)]
pub struct Unit {
    millis: i64,
    /// Since 1970, and not from now.
    is_absolute: bool,
}

impl Unit {
    /// The unit of `EX`, `PX`, `EXAT` or `PXAT`.
    pub fn named(option: &[u8]) -> Option<Self> {
        let units = [("ex", 1000, false), ("px", 1, false), ("exat", 1000, true), ("pxat", 1, true)];
        let (_, millis, is_absolute) = units.into_iter().find(|(name, ..)| is(option, name))?;
        Some(Self { millis, is_absolute })
    }

    /// The unit that a command's name gives, as in `TTL`, `PSETEX`, `EXPIREAT` or `PEXPIRETIME`.
    pub fn of(words: &[Bytes]) -> Self {
        let name = &words[0];
        let ends_with = |end: &str| is(&name[name.len().saturating_sub(end.len())..], end);
        Self {
            millis: if is(&name[..1], "p") { 1 } else { 1000 },
            is_absolute: ends_with("at") || ends_with("time"),
        }
    }

    /// The amount in milliseconds, unless the time that it stands for is past what 64 bits hold.
    fn in_millis(self, call: &Call, amount: i64) -> Option<i64> {
        let base = if self.is_absolute { 0 } else { call.keys.heard() as i64 };
        amount.checked_mul(self.millis).filter(|millis| millis.checked_add(base).is_some())
    }

    fn expiry(self, call: &mut Call, millis: i64) -> Result<Expiry> {
        match u64::try_from(millis) {
            Ok(time) if self.is_absolute => Ok(Expiry::At(time)),
            Ok(millis @ 1..) => call.keys.lifetime(millis),
            _ => Ok(Expiry::At(0)),
        }
    }

    /// For commands that take only amounts above zero.
    pub fn positive_expiry(self, call: &mut Call, amount: &[u8], words: &[Bytes]) -> Result<Expiry> {
        match self.in_millis(call, number(amount)?) {
            Some(millis @ 1..) => self.expiry(call, millis),
            _ => invalid_time(words),
        }
    }
}

fn invalid_time<T>(words: &[Bytes]) -> Result<T> {
    error(format_args!("ERR invalid expire time in '{}' command", name(words)))
}

/// `EXPIRE`, `PEXPIRE`, `EXPIREAT` and `PEXPIREAT`.
pub fn expire(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    const OPTIONS: [&str; 4] = ["nx", "xx", "gt", "lt"];
    let (key, unit, options) = (&words[1], Unit::of(words), &words[3..]);
    if let Some(unknown) = options.iter().find(|option| !OPTIONS.iter().any(|name| is(option, name))) {
        return error(format_args!("ERR Unsupported option {}", quote(unknown)));
    }
    let [nx, xx, gt, lt] = OPTIONS.map(|name| options.iter().any(|option| is(option, name)));
    if nx && (xx || gt || lt) {
        return error("ERR NX and XX, GT or LT options at the same time are not compatible");
    } else if gt && lt {
        return error("ERR GT and LT options at the same time are not compatible");
    }
    let Some(millis) = unit.in_millis(call, number(&words[2])?) else { return invalid_time(words) };
    if !nx {
        // The key could outlive a deadline that has passed already.
        call.keys.margin_millis = None;
    }
    let Some(meta) = call.keys.find(key)? else { return Ok(Reply::truth(false)) };
    let expiry = unit.expiry(call, millis)?;
    let applies = match meta.expiry {
        Expiry::Never => !xx && !gt,
        old if gt => call.keys.time_of(expiry)? > call.keys.time_of(old)?,
        old if lt => call.keys.time_of(expiry)? < call.keys.time_of(old)?,
        _ => !nx,
    };
    if applies {
        call.keys.expire(key, meta, expiry)?;
    }
    Ok(Reply::truth(applies))
}

pub fn persist(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let meta = call.keys.meta(&words[1])?;
    if meta.expiry != Expiry::Never {
        call.keys.expire(&words[1], meta, Expiry::Never)?;
    }
    Ok(Reply::truth(meta.expiry != Expiry::Never))
}

/// `TTL`, `PTTL`, `EXPIRETIME` and `PEXPIRETIME`.
pub fn ttl(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let Some(meta) = call.keys.find(&words[1])? else { return Ok(Reply::Integer(-2)) };
    let Some(time) = call.keys.settle_expiry(&words[1], meta)? else { return Ok(Reply::Integer(-1)) };
    let unit = Unit::of(words);
    let rounded = |millis: u64| millis.saturating_add(unit.millis as u64 / 2) / unit.millis as u64;
    let told =
        if unit.is_absolute { rounded(time) } else { tell(call, |now| rounded(time.saturating_sub(now)))? };
    Ok(Reply::Integer(told.try_into().unwrap_or(i64::MAX)))
}

pub fn time(call: &mut Call, _: &[Bytes]) -> Result<Reply> {
    let now = tell(call, |now| now).and_then(|_| call.keys.tell_micros())?;
    Ok(Reply::Array([now / 1_000_000, now % 1_000_000].map(|part| Reply::string(part.to_string())).into()))
}

/// An answer that follows from the time. The next request may be given any time that has not been heard to pass, so
/// this waits until the answer is the same at both ends of the doubt. No later one then goes back on it.
fn tell(call: &mut Call, answer: impl Fn(u64) -> u64) -> Result<u64> {
    let told = answer(call.keys.now()?);
    if told == answer(call.keys.tell_millis()?) { Ok(told) } else { Err(Wait::Time.into()) }
}
