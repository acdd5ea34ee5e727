//! Commands on lists.

use bytes::Bytes;
use keelbox_enclave::{Blob, Txn};

use super::{
    Call,
    arguments::{self, Span, amount, at_least, signed},
    error, name,
    table::{Keys, Spec, in_place, is, reads, syntax_error, writes, wrong_arity},
};
use crate::{
    keyspace::{
        End::{self, High, Low},
        Kind, List, ROUND_MEMBERS, Result, rounds,
    },
    reply::Reply,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    in_place("lpush", -3, Keys::First, |call, words| push(call, words, Low, true), "Adds elements at the left of a list."),
    in_place("rpush", -3, Keys::First, |call, words| push(call, words, High, true), "Adds elements at the right of a list."),
    in_place("lpushx", -3, Keys::First, |call, words| push(call, words, Low, false), "Adds at the left of a list that exists."),
    in_place("rpushx", -3, Keys::First, |call, words| push(call, words, High, false), "Adds at the right of a list that exists."),
    in_place("lpop", -2, Keys::First, |call, words| pop(call, words, Low), "Takes elements from the left of a list."),
    in_place("rpop", -2, Keys::First, |call, words| pop(call, words, High), "Takes elements from the right of a list."),
    writes("lmpop", -4, Keys::Counted, lmpop, "Takes elements from the first list that has any."),
    writes("lmove", 5, Keys::FirstTwo, lmove, "Moves an element from an end of one list to an end of another."),
    writes("rpoplpush", 3, Keys::FirstTwo, |call, words| shift(call, words, [High, Low], None), "Moves a list's last element to the left of another."),
    in_place("blpop", -3, Keys::AllButLast, |call, words| bpop(call, words, Low), "Waits for an element at the left of any of some lists.").blocking(),
    in_place("brpop", -3, Keys::AllButLast, |call, words| bpop(call, words, High), "Waits for an element at the right of any of some lists.").blocking(),
    in_place("blmpop", -5, Keys::CountedSecond, blmpop, "Waits for elements in any of some lists.").blocking(),
    writes("blmove", 6, Keys::FirstTwo, lmove, "Waits for an element, and moves it to another list.").blocking(),
    writes("brpoplpush", 4, Keys::FirstTwo, |call, words| shift(call, words, [High, Low], words.get(3)), "Waits for an element, and moves it to the left of another list.").blocking(),
    reads("llen", 2, Keys::First, llen, "Counts the elements of a list."),
    reads("lrange", 4, Keys::First, lrange, "Reads a run of a list's elements."),
    reads("lindex", 3, Keys::First, lindex, "Reads an element of a list."),
    reads("lpos", -3, Keys::First, lpos, "Finds where a list has an element."),
    in_place("lset", 4, Keys::First, lset, "Replaces an element of a list."),
    in_place("linsert", 5, Keys::First, linsert, "Adds an element beside another."),
    in_place("lrem", 4, Keys::First, lrem, "Removes elements by their value."),
    in_place("ltrim", 4, Keys::First, ltrim, "Keeps only a run of a list's elements."),
];

const ENDS: [&str; 2] = ["left", "right"];
/// What is searched for is usually near the end.
const FIRST_SEARCHED: u64 = 16;

fn push(call: &mut Call, words: &[Bytes], end: End, may_create: bool) -> Result<Reply> {
    call.keys.txn.expect_write();
    let mut list = List::open(&mut call.keys, &words[1])?;
    if !may_create && !list.0.exists() {
        return Ok(Reply::Integer(0));
    }
    words[2..].iter().try_for_each(|value| list.push(call.keys.txn, end, Blob::prepare(value.clone())))?;
    call.keys.save(&words[1], list.0).map(|()| list.0.len.into())
}

fn take(call: &mut Call, key: &[u8], mut list: List, end: End, count: u64) -> Result<Vec<Reply>> {
    let values = list.pop(call.keys.txn, end, count)?;
    if count > 0 {
        call.keys.save(key, list.0)?;
    }
    call.read_all(&values)
}

fn pop(call: &mut Call, words: &[Bytes], end: End) -> Result<Reply> {
    if words.len() > 3 {
        return Err(wrong_arity(&name(words)).into());
    }
    let count = words.get(2).map(|count| amount(count)).transpose()?;
    call.keys.txn.expect_write();
    let list = List::open(&mut call.keys, &words[1])?;
    Ok(match (count, list.0.exists()) {
        (None, false) => Reply::NIL,
        (Some(_), false) => Reply::NIL_ARRAY,
        (None, true) => take(call, &words[1], list, end, 1)?.pop().unwrap_or(Reply::NIL),
        (Some(count), true) => Reply::Array(take(call, &words[1], list, end, count)?),
    })
}

fn lmpop(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (keys, end, count) = arguments::of_mpop(words, ENDS)?;
    for key in keys {
        let list = List::open(&mut call.keys, key)?;
        if list.0.exists() {
            return take_many(call, key, list, end, count);
        }
    }
    Ok(Reply::NIL_ARRAY)
}

fn take_many(call: &mut Call, key: &Bytes, list: List, end: End, count: u64) -> Result<Reply> {
    Ok(Reply::Array(vec![call.string(key.clone())?, Reply::Array(take(call, key, list, end, count)?)]))
}

/// The first list that has an element for a client that may wait for so many `seconds`.
fn first_ready<'k>(
    call: &mut Call,
    keys: &'k [Bytes],
    seconds: &[u8],
    count: u64,
) -> Result<Option<(&'k Bytes, List)>> {
    call.wait_seconds(seconds, keys)?;
    let key =
        call.first_to_pop(keys, (Kind::List, count), |call, key| Ok(List::open(&mut call.keys, key)?.0.len))?;
    key.map(|key| Ok((key, List::open(&mut call.keys, key)?))).transpose()
}

fn bpop(call: &mut Call, words: &[Bytes], end: End) -> Result<Reply> {
    let [_, keys @ .., seconds] = words else { unreachable!("its arity has been checked") };
    let Some((key, list)) = first_ready(call, keys, seconds, 1)? else { return Ok(Reply::NIL_ARRAY) };
    // A dry run may find the list gone at its second look.
    let value = take(call, key, list, end, 1)?.pop().unwrap_or(Reply::NIL);
    Ok(Reply::Array(vec![call.string(key.clone())?, value]))
}

fn blmpop(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (keys, end, count) = arguments::of_mpop(&words[1..], ENDS)?;
    let Some((key, list)) = first_ready(call, keys, &words[1], count)? else { return Ok(Reply::NIL_ARRAY) };
    take_many(call, key, list, end, count)
}

fn lmove(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    shift(call, words, [arguments::end(&words[3], ENDS)?, arguments::end(&words[4], ENDS)?], words.get(5))
}

fn shift(call: &mut Call, words: &[Bytes], [from, to]: [End; 2], seconds: Option<&Bytes>) -> Result<Reply> {
    call.keys.txn.expect_write();
    let mut source = match seconds.map(|seconds| first_ready(call, &words[1..2], seconds, 1)).transpose()? {
        None => List::open(&mut call.keys, &words[1])?,
        Some(Some((_, source))) => source,
        Some(None) => return Ok(if call.waiting.is_some() { Reply::NIL_ARRAY } else { Reply::NIL }),
    };
    if source.0.len == 0 {
        return Ok(Reply::NIL);
    }
    let mut other = (words[1] != words[2]).then(|| List::open(&mut call.keys, &words[2])).transpose()?;
    let Some(value) = source.pop(call.keys.txn, from, 1)?.pop() else { return Ok(Reply::NIL) };
    other.as_mut().unwrap_or(&mut source).push(call.keys.txn, to, value.clone())?;
    call.keys.save(&words[1], source.0)?;
    other.map_or(Ok(()), |other| call.keys.save(&words[2], other.0))?;
    call.read(Some(&value))
}

fn llen(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(List::open(&mut call.keys, &words[1])?.0.len.into())
}

fn lrange(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (span, list) = (Span::parse(&words[2], &words[3])?, List::open(&mut call.keys, &words[1])?);
    let mut items = Vec::new();
    for round in rounds(span.within(list.0.len), Low, ROUND_MEMBERS) {
        let values = list.range(call.keys.txn, round)?;
        items.extend(call.read_all(&values)?);
    }
    Ok(Reply::Array(items))
}

fn lindex(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let list = List::open(&mut call.keys, &words[1])?;
    let index = if list.0.exists() { index_in(&list, &words[2])? } else { None };
    let value = index.map(|index| list.get(call.keys.txn, index)).transpose()?;
    call.reply_with(value)
}

fn index_in(list: &List, text: &[u8]) -> Result<Option<u64>> {
    Ok(Span::parse(text, text)?.within(list.0.len).next())
}

fn lset(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let mut list = List::open(&mut call.keys, &words[1])?;
    if !list.0.exists() {
        return error("ERR no such key");
    }
    let Some(index) = index_in(&list, &words[2])? else { return error("ERR index out of range") };
    list.set(call.keys.txn, index, words[3].clone())?;
    call.keys.save(&words[1], list.0).map(|()| Reply::OK)
}

/// The indexes of up to `count` elements that equal `wanted`, among so many at an end, in their order from there.
fn search(
    txn: &mut Txn,
    list: &List,
    wanted: &[u8],
    (from, depth): (End, u64),
    count: u64,
) -> Result<Vec<u64>> {
    let mut found = Vec::new();
    for round in rounds(from.of(list.0.len, depth), from, FIRST_SEARCHED) {
        for (index, value) in from.order(round.clone().zip(list.range(txn, round)?).collect()) {
            if value.len() == wanted.len() && txn.read(&value)? == wanted {
                found.push(index);
                if found.len() as u64 == count {
                    return Ok(found);
                }
            }
        }
    }
    Ok(found)
}

/// Zero stands for no limit.
fn limit(count: u64) -> u64 {
    if count == 0 { u64::MAX } else { count }
}

fn lpos(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (mut rank, mut count, mut depth) = (1, None, 0);
    for option in words[3..].chunks(2) {
        match option {
            [option, text] if is(option, "rank") => rank = signed(text)?,
            [option, text] if is(option, "count") => {
                count = Some(at_least(0, text, "COUNT can't be negative")?)
            }
            [option, text] if is(option, "maxlen") => depth = at_least(0, text, "MAXLEN can't be negative")?,
            _ => return Err(syntax_error().into()),
        }
        if rank == 0 {
            return error(
                "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative \
                 to start from the end of the list",
            );
        }
    }
    let (list, skipped) = (List::open(&mut call.keys, &words[1])?, rank.unsigned_abs() - 1);
    let place = (if rank < 0 { High } else { Low }, limit(depth));
    let found =
        search(call.keys.txn, &list, &words[2], place, count.map_or(1, limit).saturating_add(skipped))?;
    let mut found = found.into_iter().skip(skipped as usize).map(Reply::from);
    call.hold(found.len() * size_of::<Reply>())?;
    Ok(if count.is_some() { Reply::Array(found.collect()) } else { found.next().unwrap_or(Reply::NIL) })
}

fn linsert(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (side, mut list) =
        (arguments::end(&words[2], ["before", "after"])?, List::open(&mut call.keys, &words[1])?);
    let Some(pivot) = search(call.keys.txn, &list, &words[3], (Low, u64::MAX), 1)?.pop() else {
        return Ok(Reply::Integer(-i64::from(list.0.exists())));
    };
    list.insert(call.keys.txn, pivot + u64::from(side == High), words[4].clone())?;
    call.keys.save(&words[1], list.0).map(|()| list.0.len.into())
}

fn lrem(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (count, mut list) = (signed(&words[2])?, List::open(&mut call.keys, &words[1])?);
    let from = if count < 0 { High } else { Low };
    let found =
        from.order(search(call.keys.txn, &list, &words[3], (from, u64::MAX), limit(count.unsigned_abs()))?);
    if !found.is_empty() {
        list.remove(call.keys.txn, &found)?;
        call.keys.save(&words[1], list.0)?;
    }
    Ok(Reply::count(found.len()))
}

fn ltrim(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (span, mut list) = (Span::parse(&words[2], &words[3])?, List::open(&mut call.keys, &words[1])?);
    let kept = span.within(list.0.len);
    if kept != (0..list.0.len) {
        list.trim(&mut call.keys, kept)?;
        call.keys.save(&words[1], list.0)?;
    }
    Ok(Reply::OK)
}
