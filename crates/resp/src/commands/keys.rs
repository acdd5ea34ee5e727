//! Commands on keys of any type.

use bytes::Bytes;

use super::{
    Call, count, error, number,
    table::{is, syntax_error},
};
use crate::{keyspace::Result, reply::Reply};

const SAME_KEY: &str = "ERR source and destination objects are the same";

pub fn del(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    count(&words[1..], |key| call.keys.meta(key).and_then(|meta| call.keys.remove(key, meta)))
}

pub fn exists(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    count(&words[1..], |key| Ok(call.keys.find(key)?.is_some()))
}

pub fn type_of(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(Reply::Status(call.keys.find(&words[1])?.map_or("none", |meta| meta.kind.name())))
}

/// `RENAME` and `RENAMENX`.
pub fn rename(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (from, to, must_be_new) = (&words[1], &words[2], is(&words[0], "renamenx"));
    let Some(meta) = call.keys.find(from)? else { return error("ERR no such key") };
    let moves = from != to && !(must_be_new && call.keys.find(to)?.is_some());
    if moves {
        call.keys.rename(from, meta, to)?;
    }
    Ok(if must_be_new { Reply::truth(moves) } else { Reply::OK })
}

pub fn copy(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (from, to, mut options, mut may_replace) = (&words[1], &words[2], &words[3..], false);
    while let Some(option) = options.split_off_first() {
        if is(option, "replace") {
            may_replace = true;
        } else if number(options.split_off_first().filter(|_| is(option, "db")).ok_or_else(syntax_error)?)?
            != 0
        {
            return error("ERR DB index is out of range");
        }
    }
    if from == to {
        return error(SAME_KEY);
    }
    let Some(meta) = call.keys.find(from)? else { return Ok(Reply::truth(false)) };
    let copies = may_replace || call.keys.find(to)?.is_none();
    if copies {
        call.keys.copy(from, meta, to)?;
    }
    Ok(Reply::truth(copies))
}

pub fn dbsize(call: &mut Call, _: &[Bytes]) -> Result<Reply> {
    Ok(Reply::Integer(call.keys.count()?.0 as i64))
}

/// `FLUSHDB` and `FLUSHALL`.
pub fn flush(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    match &words[1..] {
        [] => {}
        [mode] if is(mode, "sync") || is(mode, "async") => {}
        _ => return Err(syntax_error().into()),
    }
    call.keys.flush().map(|()| Reply::OK)
}
