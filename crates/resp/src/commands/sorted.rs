//! Commands on a sorted set's members, one by one or from an end.

pub mod ranges;

use std::ops::Range;

use bytes::Bytes;

use super::{
    Call, MAX_VALUE_BYTES,
    arguments::{self, Draw, amount},
    error,
    listing::{PAGE_VALUE_BYTES, Scan, cursor, page},
    name,
    table::{Keys, Spec, in_place, is, reads, syntax_error, writes, wrong_arity},
};
use crate::{
    keyspace::{
        End::{self, High, Low},
        Kind, ROUND_MEMBERS, Result, SortedSet, name_of, rounds,
    },
    reply::{Dialect, Reply, decimal},
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    in_place("zadd", -4, Keys::First, zadd, "Adds members to a sorted set, or changes their scores.").fetching_members(1, name_of),
    in_place("zincrby", 4, Keys::First, zincrby, "Adds to a member's score.").fetching_members(1, name_of),
    in_place("zrem", -3, Keys::First, zrem, "Removes members from a sorted set.").fetching_members(1, name_of),
    reads("zscore", 3, Keys::First, zscore, "Gives a member's score.").fetching_members(1, name_of),
    reads("zmscore", -3, Keys::First, zmscore, "Gives several members' scores.").fetching_members(1, name_of),
    reads("zcard", 2, Keys::First, zcard, "Counts the members of a sorted set."),
    reads("zrank", -3, Keys::First, |call, words| rank(call, words, Low), "Counts the members before one.").fetching_members(1, name_of),
    reads("zrevrank", -3, Keys::First, |call, words| rank(call, words, High), "Counts the members after one.").fetching_members(1, name_of),
    in_place("zpopmin", -2, Keys::First, |call, words| pop(call, words, Low), "Takes the members with the least scores."),
    in_place("zpopmax", -2, Keys::First, |call, words| pop(call, words, High), "Takes the members with the greatest scores."),
    in_place("bzpopmin", -3, Keys::AllButLast, |call, words| bpop(call, words, Low), "Waits for a member, and takes the one with the least score.").blocking(),
    in_place("bzpopmax", -3, Keys::AllButLast, |call, words| bpop(call, words, High), "Waits for a member, and takes the one with the greatest score.").blocking(),
    in_place("bzmpop", -5, Keys::CountedSecond, bzmpop, "Waits for members in any of some sorted sets.").blocking(),
    writes("zmpop", -4, Keys::Counted, zmpop, "Takes members from the first sorted set that has any."),
    reads("zrandmember", -2, Keys::First, zrandmember, "Picks members of a sorted set."),
    reads("zscan", -3, Keys::First, zscan, "Lists a sorted set, a page at a time."),
];

/// It is stored with its score.
const MAX_MEMBER_BYTES: usize = MAX_VALUE_BYTES - size_of::<f64>();

pub type Scored = (f64, Bytes);

/// Any number, even one that is too large or too small for 64 bits.
fn rough_score(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok().filter(|score: &f64| !score.is_nan())
}

pub fn score(text: &[u8]) -> Result<f64> {
    let has_magnitude =
        text.iter().take_while(|byte| !b"eE".contains(byte)).any(|byte| (b'1'..=b'9').contains(byte));
    let score = rough_score(text).filter(|score| !has_magnitude || score.is_finite() && *score != 0.0);
    score.map_or_else(|| error("ERR value is not a valid float"), Ok)
}

/// The members with these ranks in their order from an end, with room for them in a reply.
pub fn members(call: &mut Call, set: &mut SortedSet, ranks: Range<u64>, from: End) -> Result<Vec<Scored>> {
    let mut members = Vec::new();
    for round in rounds(ranks, Low, ROUND_MEMBERS) {
        for ranked in set.range(call.keys.txn, round)? {
            let member = set.member(call.keys.txn, &ranked)?;
            call.hold(member.len() + 2 * size_of::<Reply>())?;
            members.push((ranked.score, member));
        }
    }
    Ok(from.order(members))
}

/// Members alone, or with their scores as a dialect gives them.
pub fn items(members: Vec<Scored>, scores: Option<Dialect>) -> Vec<Reply> {
    let pairs = members.into_iter().map(|(score, member)| [Reply::string(member), Reply::Double(score)]);
    match scores {
        None => pairs.map(|[member, _]| member).collect(),
        Some(Dialect::Resp2) => pairs.flatten().collect(),
        Some(Dialect::Resp3) => pairs.map(|pair| Reply::Array(pair.into())).collect(),
    }
}

/// Makes the key a sorted set of these members, which are in order, whatever it was.
pub fn store(call: &mut Call, key: &[u8], members: &[Scored]) -> Result<Reply> {
    members.iter().try_for_each(|(_, member)| check_member(member))?;
    call.keys.vacate(key)?;
    let mut set = SortedSet::open(&mut call.keys, key)?;
    set.append(call.keys.txn, members)?;
    set.save(&mut call.keys, key).map(|()| Reply::count(members.len()))
}

fn check_member(member: &[u8]) -> Result<()> {
    if member.len() > MAX_MEMBER_BYTES {
        return error(format_args!(
            "ERR a sorted set's member is over its limit of {MAX_MEMBER_BYTES} bytes"
        ));
    }
    Ok(())
}

const OPTIONS: [&str; 6] = ["nx", "xx", "gt", "lt", "ch", "incr"];

fn zadd(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let count = words[2..].iter().take_while(|word| OPTIONS.iter().any(|name| is(word, name))).count();
    let (options, pairs) = words[2..].split_at(count);
    add(call, &words[1], OPTIONS.map(|name| options.iter().any(|option| is(option, name))), pairs)
}

fn zincrby(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    add(call, &words[1], OPTIONS.map(|name| name == "incr"), &words[2..])
}

fn add(call: &mut Call, key: &[u8], [nx, xx, gt, lt, ch, incr]: [bool; 6], pairs: &[Bytes]) -> Result<Reply> {
    let (pairs @ [_, ..], []) = pairs.as_chunks() else { return Err(syntax_error().into()) };
    if nx && xx {
        return error("ERR XX and NX options at the same time are not compatible");
    } else if nx && (gt || lt) || gt && lt {
        return error("ERR GT, LT, and/or NX options at the same time are not compatible");
    } else if incr && pairs.len() > 1 {
        return error("ERR INCR option supports a single increment-element pair");
    }
    let scores = pairs.iter().map(|[text, member]| check_member(member).and_then(|()| score(text)));
    let scores = scores.collect::<Result<Vec<_>>>()?;
    call.keys.txn.expect_write();
    let mut set = SortedSet::open(&mut call.keys, key)?;
    let (before, mut changed, mut last) = (set.len(), 0, None);
    for (given, [_, member]) in scores.into_iter().zip(pairs) {
        let old = set.score(call.keys.txn, member)?;
        let new = old.filter(|_| incr).map_or(given, |old| old + given);
        if old.map_or(xx, |old| nx || gt && new <= old || lt && new >= old) {
            continue;
        } else if new.is_nan() {
            return error("ERR resulting score is not a number (NaN)");
        } else if old != Some(new) {
            set.set(call.keys.txn, member, old, new)?;
            changed += 1;
        }
        last = Some(new);
    }
    let added = set.len() - before;
    if changed > 0 {
        set.save(&mut call.keys, key)?;
    }
    Ok(if incr {
        last.map_or(Reply::NIL, Reply::Double)
    } else {
        Reply::from(if ch { changed } else { added })
    })
}

/// A member's rank and score.
fn find(call: &mut Call, set: &mut SortedSet, member: &Bytes) -> Result<Option<(u64, f64)>> {
    let Some(score) = set.score(call.keys.txn, member)? else { return Ok(None) };
    Ok(Some((set.rank(call.keys.txn, score, member, false)?, score)))
}

fn zrem(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    call.keys.txn.expect_write();
    let (mut set, mut removed) = (SortedSet::open(&mut call.keys, &words[1])?, 0);
    for member in &words[2..] {
        if let Some((rank, _)) = find(call, &mut set, member)? {
            set.remove(&mut call.keys, rank..rank + 1)?;
            removed += 1;
        }
    }
    if removed > 0 {
        set.save(&mut call.keys, &words[1])?;
    }
    Ok(Reply::count(removed))
}

fn zscore(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let set = SortedSet::open(&mut call.keys, &words[1])?;
    Ok(set.score(call.keys.txn, &words[2])?.map_or(Reply::NIL, Reply::Double))
}

fn zmscore(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let set = SortedSet::open(&mut call.keys, &words[1])?;
    call.hold(words.len() * size_of::<Reply>())?;
    let score = |member| Ok(set.score(call.keys.txn, member)?.map_or(Reply::NIL, Reply::Double));
    words[2..].iter().map(score).collect::<Result<_>>().map(Reply::Array)
}

fn zcard(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(SortedSet::open(&mut call.keys, &words[1])?.len().into())
}

fn rank(call: &mut Call, words: &[Bytes], from: End) -> Result<Reply> {
    let wants_score = match &words[3..] {
        [] => false,
        [option] if is(option, "withscore") => true,
        [_] => return Err(syntax_error().into()),
        _ => return Err(wrong_arity(&name(words)).into()),
    };
    let mut set = SortedSet::open(&mut call.keys, &words[1])?;
    let Some((rank, score)) = find(call, &mut set, &words[2])? else {
        return Ok(if wants_score { Reply::NIL_ARRAY } else { Reply::NIL });
    };
    let rank = Reply::from(if from == Low { rank } else { set.len().saturating_sub(rank + 1) });
    Ok(if wants_score { Reply::Array(vec![rank, Reply::Double(score)]) } else { rank })
}

fn remove(call: &mut Call, key: &[u8], mut set: SortedSet, ranks: Range<u64>) -> Result<()> {
    if ranks.is_empty() {
        return Ok(());
    }
    set.remove(&mut call.keys, ranks)?;
    set.save(&mut call.keys, key)
}

fn take(call: &mut Call, key: &[u8], end: End, count: u64) -> Result<Vec<Scored>> {
    call.keys.txn.expect_write();
    let mut set = SortedSet::open(&mut call.keys, key)?;
    let ranks = end.of(set.len(), count);
    let members = members(call, &mut set, ranks.clone(), end)?;
    remove(call, key, set, ranks).map(|()| members)
}

fn pop(call: &mut Call, words: &[Bytes], end: End) -> Result<Reply> {
    let (count, dialect) = match &words[2..] {
        [] => (1, Dialect::Resp2),
        [count] => (amount(count)?, call.dialect),
        _ => return Err(syntax_error().into()),
    };
    Ok(Reply::Array(items(take(call, &words[1], end, count)?, Some(dialect))))
}

fn zmpop(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (keys, end, count) = arguments::of_mpop(words, ["min", "max"])?;
    take_from_first(call, keys, end, count)
}

/// The first sorted set that has a member for a client that may wait for so many `seconds`.
fn first_ready<'k>(
    call: &mut Call,
    keys: &'k [Bytes],
    seconds: &[u8],
    count: u64,
) -> Result<Option<&'k Bytes>> {
    call.wait_seconds(seconds, keys)?;
    call.first_to_pop(keys, (Kind::SortedSet, count), |call, key| {
        Ok(SortedSet::open(&mut call.keys, key)?.len())
    })
}

fn bpop(call: &mut Call, words: &[Bytes], end: End) -> Result<Reply> {
    let [_, keys @ .., seconds] = words else { unreachable!("its arity has been checked") };
    let Some(key) = first_ready(call, keys, seconds, 1)? else { return Ok(Reply::NIL_ARRAY) };
    let taken = items(take(call, key, end, 1)?, Some(Dialect::Resp2));
    Ok(Reply::Array([call.string(key.clone())?].into_iter().chain(taken).collect()))
}

fn bzmpop(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (keys, end, count) = arguments::of_mpop(&words[1..], ["min", "max"])?;
    let key = first_ready(call, keys, &words[1], count)?.cloned();
    take_from_first(call, key.as_slice(), end, count)
}

fn take_from_first(call: &mut Call, keys: &[Bytes], end: End, count: u64) -> Result<Reply> {
    for key in keys {
        let taken = items(take(call, key, end, count)?, Some(Dialect::Resp3));
        if !taken.is_empty() {
            return Ok(Reply::Array(vec![call.string(key.clone())?, Reply::Array(taken)]));
        }
    }
    Ok(Reply::NIL_ARRAY)
}

fn zrandmember(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (draw, mut set) = (Draw::parse(words, "withscores")?, SortedSet::open(&mut call.keys, &words[1])?);
    let mut drawn = Vec::new();
    for rank in draw.places(call, set.len())? {
        drawn.extend(members(call, &mut set, rank..rank + 1, Low)?);
    }
    Ok(draw.reply(items(drawn, draw.wants_pairs.then_some(call.dialect))))
}

fn zscan(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (cursor, set, mut items) =
        (cursor(&words[2])?, SortedSet::open(&mut call.keys, &words[1])?, Vec::new());
    if set.len() == 0 {
        return Ok(page(None, items));
    }
    let (mut scan, mut read_bytes) = (Scan::parse(&words[3..], Some(Kind::SortedSet))?, 0);
    let entries = set.scan(call.keys.txn, &call.cursors.find(cursor)?, scan.keys + 1)?;
    for (index, (name, entry)) in entries.into_iter().enumerate() {
        if index == scan.keys || scan.pattern.is_spent() || read_bytes >= PAGE_VALUE_BYTES {
            return Ok(page(Some(name), items));
        }
        read_bytes += entry.len();
        let (score, member) = SortedSet::scanned(call.keys.txn, name, &entry)?;
        if scan.pattern.matches(call, &member)? {
            items.push(call.string(member)?);
            items.extend(scan.wants_values.then(|| call.string(decimal(score))).transpose()?);
        }
    }
    Ok(page(None, items))
}
