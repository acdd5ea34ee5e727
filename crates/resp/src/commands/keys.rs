//! Commands on keys of any type.

use bytes::Bytes;
use keelbox_enclave::DATABASES;

use super::{
    Call, count, error, number,
    table::{is, syntax_error},
};
use crate::{
    keyspace::{Meta, Result},
    reply::Reply,
};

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
    let (mut options, mut may_replace, mut target) = (&words[3..], false, call.keys.txn.database());
    while let Some(option) = options.split_off_first() {
        if is(option, "replace") {
            may_replace = true;
        } else {
            target =
                database(options.split_off_first().filter(|_| is(option, "db")).ok_or_else(syntax_error)?)?;
        }
    }
    Ok(Reply::truth(copy_to(call, &words[1], (target, &words[2]), may_replace)?.is_some()))
}

pub fn move_key(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let copied = copy_to(call, &words[1], (database(&words[2])?, &words[1]), false)?;
    Ok(Reply::truth(copied.map(|meta| call.keys.remove(&words[1], meta)).transpose()?.is_some()))
}

/// Gives the meta of `from`, if it has been copied.
fn copy_to(
    call: &mut Call,
    from: &[u8],
    (target, to): (u8, &[u8]),
    may_replace: bool,
) -> Result<Option<Meta>> {
    if (call.keys.txn.database(), from) == (target, to) {
        return error(SAME_KEY);
    }
    let Some(meta) = call.keys.find(from)? else { return Ok(None) };
    let copies = may_replace || call.keys.within(target, |keys| keys.find(to))?.is_none();
    copies.then(|| call.keys.copy(from, meta, target, to).map(|()| meta)).transpose()
}

pub fn database(text: &[u8]) -> Result<u8, Reply> {
    let index = u8::try_from(number(text)?).ok().filter(|index| *index < DATABASES);
    index.ok_or_else(|| Reply::error("ERR DB index is out of range"))
}

pub fn swapdb(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    if let Some((which, _)) =
        ["first", "second"].iter().zip(&words[1..]).find(|(_, text)| number(text).is_err())
    {
        return error(format_args!("ERR invalid {which} DB index"));
    }
    call.keys.swap(database(&words[1])?, database(&words[2])?).map(|()| Reply::OK)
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
    let own = call.keys.txn.database();
    call.keys.flush(if is(&words[0], "flushall") { 0..DATABASES } else { own..own + 1 }).map(|()| Reply::OK)
}
