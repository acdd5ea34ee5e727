//! `SORT`, which orders a list's, a set's or a sorted set's members by themselves or by other keys.

use bytes::Bytes;
use keelbox_enclave::{Blob, KEY_WORK};

use super::{
    Call, error, number, sorted,
    table::{Keys, MAX_KEY_BYTES, Spec, check_key, is, reads, syntax_error, writes},
};
use crate::{
    keyspace::{End, Hash, Kind, List, ROUND_MEMBERS, Result, Set, SortedSet, rounds},
    reply::Reply,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    writes("sort", -2, Keys::First, |call, words| sort(call, words, true), "Sorts a list, a set or a sorted set, and may store that."),
    reads("sort_ro", -2, Keys::First, |call, words| sort(call, words, false), "Sorts a list, a set or a sorted set."),
];

/// The key or field that a pattern names for a member: `#`, `before*after` or `before*after->field`.
fn look_up(call: &mut Call, pattern: &[u8], member: &Bytes) -> Result<Option<Bytes>> {
    call.keys.txn.spend(KEY_WORK / 8 + pattern.len() as u64)?;
    let found = match pattern.iter().position(|byte| *byte == b'*') {
        Some(star) if member.len() <= MAX_KEY_BYTES => {
            let rest = &pattern[star + 1..];
            let arrow = rest.windows(3).position(|it| it.starts_with(b"->"));
            let key = [&pattern[..star], member, &rest[..arrow.unwrap_or(rest.len())]].concat();
            match (call.keys.meta(&key)?.kind, arrow) {
                (Kind::String, None) => call.keys.string(&key)?,
                (Kind::Hash, Some(arrow)) => {
                    let value = Hash::open(&mut call.keys, &key)?.get(call.keys.txn, &rest[arrow + 2..])?;
                    value.map(|value| call.keys.txn.read(&value)).transpose()?
                }
                _ => None,
            }
        }
        _ => (pattern == b"#").then(|| member.clone()),
    };
    call.hold(Reply::string_bytes(found.as_ref().map_or(0, Bytes::len))).map(|()| found)
}

/// All of them, in their own order.
fn members(call: &mut Call, key: &[u8], kind: Kind) -> Result<Vec<Bytes>> {
    let mut members = Vec::new();
    let mut add = |call: &mut Call, round: Vec<Blob>| {
        call.hold(round.iter().map(|member| 2 * size_of::<Reply>() + member.len()).sum())?;
        round.iter().try_for_each(|member| call.keys.txn.read(member).map(|member| members.push(member)))?;
        Result::<()>::Ok(())
    };
    if kind == Kind::SortedSet {
        let mut set = SortedSet::open(&mut call.keys, key)?;
        let all = 0..set.len();
        return Ok(sorted::members(call, &mut set, all, End::Low)?
            .into_iter()
            .map(|(_, member)| member)
            .collect());
    } else if kind == Kind::Set {
        let set = Set::open(&mut call.keys, key)?;
        rounds(0..set.0.len, End::Low, ROUND_MEMBERS)
            .try_for_each(|slots| set.range(call.keys.txn, slots).and_then(|round| add(call, round)))?;
    } else {
        let list = List::open(&mut call.keys, key)?;
        rounds(0..list.0.len, End::Low, ROUND_MEMBERS)
            .try_for_each(|indexes| list.range(call.keys.txn, indexes).and_then(|round| add(call, round)))?;
    }
    Ok(members)
}

fn in_order(call: &mut Call, members: Vec<Bytes>, by: Option<&Bytes>, is_text: bool) -> Result<Vec<Bytes>> {
    let (comparisons, mut rows) = (u64::from((members.len() + 1).ilog2()), Vec::new());
    for member in members {
        let weight = by.map_or(Ok(Some(member.clone())), |pattern| look_up(call, pattern, &member))?;
        call.keys.txn.spend(
            KEY_WORK / 4 + comparisons * (member.len() + weight.as_ref().map_or(0, Bytes::len)) as u64,
        )?;
        let score = weight.as_ref().filter(|_| !is_text).map_or(Ok(0.0), |text| sorted::score(text));
        let score = score.or_else(|_| error("ERR One or more scores can't be converted into double"))?;
        rows.push((score + 0.0, (weight.filter(|_| is_text), member)));
    }
    rows.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then_with(|| a.1.cmp(&b.1)));
    Ok(rows.into_iter().map(|(_, (_, member))| member).collect())
}

fn sort(call: &mut Call, words: &[Bytes], may_store: bool) -> Result<Reply> {
    let (mut from, mut is_text, mut limit, mut by, mut gets, mut store) =
        (End::Low, false, (0, -1), None, Vec::new(), None);
    let mut options = &words[2..];
    while let Some(option) = options.split_off_first() {
        match options {
            _ if is(option, "asc") => from = End::Low,
            _ if is(option, "desc") => from = End::High,
            _ if is(option, "alpha") => is_text = true,
            [first, count, rest @ ..] if is(option, "limit") => {
                (limit, options) = ((number(first)?, number(count)?), rest)
            }
            [key, rest @ ..] if may_store && is(option, "store") => {
                (store, options) = (check_key(key).map(|()| Some(key))?, rest)
            }
            [pattern, rest @ ..] if is(option, "by") => (by, options) = (Some(pattern), rest),
            [_, ..] if is(option, "get") => gets.extend(options.split_off_first()),
            _ => return Err(syntax_error().into()),
        }
    }
    let kind = call.keys.meta(&words[1])?.kind;
    let members = match (members(call, &words[1], kind)?, by.is_none_or(|pattern| pattern.contains(&b'*'))) {
        (members, true) => in_order(call, members, by, is_text)?,
        // A set has no order of its own to store, or for a script to page through.
        (members, false) if kind == Kind::Set && (store.is_some() || call.is_in_script) => {
            in_order(call, members, None, true)?
        }
        (members, false) => members,
    };
    let mut values = Vec::new();
    for member in from
        .order(members)
        .into_iter()
        .skip(limit.0.max(0) as usize)
        .take(limit.1.try_into().unwrap_or(usize::MAX))
    {
        for pattern in &gets {
            values.push(look_up(call, pattern, &member)?);
        }
        values.extend(gets.is_empty().then_some(Some(member)));
    }
    let Some(key) = store else { return Ok(Reply::Array(values.into_iter().map(Reply::String).collect())) };
    call.keys.vacate(key)?;
    let mut list = List::open(&mut call.keys, key)?;
    values
        .into_iter()
        .try_for_each(|value| list.push(call.keys.txn, End::High, value.unwrap_or_default().into()))?;
    call.keys.save(key, list.0).map(|()| list.0.len.into())
}
