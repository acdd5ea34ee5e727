//! Commands on one set, or on a member of two.

use bytes::Bytes;
use keelbox_enclave::Blob;

use super::{
    Call,
    arguments::{Draw, amount},
    count,
    listing::{PAGE_VALUE_BYTES, Scan, cursor, page},
    table::{Keys, Spec, in_place, reads, syntax_error, writes},
};
use crate::{
    keyspace::{End, Keyspace, Kind, ROUND_MEMBERS, Result, SET_MARKS, Set, rounds},
    reply::Reply,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    in_place("sadd", -3, Keys::First, |call, words| change(call, words, Set::add), "Adds members to a set.").fetching_members(1, Set::entry_of),
    in_place("srem", -3, Keys::First, |call, words| change(call, words, Set::remove), "Removes members from a set.").fetching_members(1, Set::entry_of),
    reads("sismember", 3, Keys::First, sismember, "Says whether a set has a member.").fetching_members(1, Set::entry_of),
    reads("smismember", -3, Keys::First, smismember, "Says which of some members a set has.").fetching_members(1, Set::entry_of),
    reads("scard", 2, Keys::First, scard, "Counts the members of a set."),
    reads("smembers", 2, Keys::First, smembers, "Reads a whole set."),
    reads("srandmember", -2, Keys::First, srandmember, "Picks members of a set."),
    in_place("spop", -2, Keys::First, spop, "Takes members from a set at random."),
    writes("smove", 4, Keys::FirstTwo, smove, "Moves a member from one set to another."),
    reads("sscan", -3, Keys::First, sscan, "Lists a set, a page at a time."),
];

/// The low part of a scan's cursor. With its set's mark, that fits a JavaScript number.
const CURSOR_SLOTS: u64 = 1 << 32;

type Change = fn(&mut Set, &mut Keyspace, &Bytes) -> Result<bool>;

fn change(call: &mut Call, words: &[Bytes], change: Change) -> Result<Reply> {
    call.keys.txn.expect_write();
    let set = Set::open(&mut call.keys, &words[1])?;
    apply(call, &words[1], set, &words[2..], change)
}

fn apply(call: &mut Call, key: &[u8], mut set: Set, members: &[Bytes], change: Change) -> Result<Reply> {
    let before = set.0.len;
    let changed = count(members, |member| change(&mut set, &mut call.keys, member))?;
    if set.0.len != before {
        call.keys.save(key, set.0)?;
    }
    Ok(changed)
}

fn sismember(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Set::open(&mut call.keys, &words[1])?.contains(call.keys.txn, &words[2]).map(Reply::truth)
}

fn smismember(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let set = Set::open(&mut call.keys, &words[1])?;
    call.hold(words.len() * size_of::<Reply>())?;
    let answers = words[2..].iter().map(|member| set.contains(call.keys.txn, member).map(Reply::truth));
    answers.collect::<Result<_>>().map(Reply::Array)
}

fn scard(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    Ok(Set::open(&mut call.keys, &words[1])?.0.len.into())
}

fn smembers(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (set, mut items) = (Set::open(&mut call.keys, &words[1])?, Vec::new());
    for round in rounds(0..set.0.len, End::Low, ROUND_MEMBERS) {
        let members = set.range(call.keys.txn, round)?;
        items.extend(call.read_all(&members)?);
    }
    Ok(Reply::Set(items))
}

fn drawn(call: &mut Call, set: &Set, draw: Draw) -> Result<Vec<Bytes>> {
    let slots = draw.places(call, set.0.len)?;
    let member = |slot| {
        let member = set.get(call.keys.txn, slot)?;
        call.hold(member.len())?;
        Ok(call.keys.txn.read(&member)?)
    };
    slots.into_iter().map(member).collect()
}

fn srandmember(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    if words.len() > 3 {
        return Err(syntax_error().into());
    }
    let (draw, set) = (Draw::parse(words, "")?, Set::open(&mut call.keys, &words[1])?);
    Ok(draw.reply(drawn(call, &set, draw)?.into_iter().map(Reply::string).collect()))
}

fn spop(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let count = match &words[2..] {
        [] => None,
        [count] => Some(amount(count)? as i64),
        _ => return Err(syntax_error().into()),
    };
    call.keys.txn.expect_write();
    let (draw, set) = (Draw { count, wants_pairs: false }, Set::open(&mut call.keys, &words[1])?);
    let members = drawn(call, &set, draw)?;
    apply(call, &words[1], set, &members, Set::remove)?;
    let items = members.into_iter().map(Reply::string).collect();
    Ok(if count.is_some() { Reply::Set(items) } else { draw.reply(items) })
}

fn smove(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let source = Set::open(&mut call.keys, &words[1])?;
    if !source.0.exists() {
        return Ok(Reply::truth(false));
    }
    let other = Set::open(&mut call.keys, &words[2])?;
    let is_there = source.contains(call.keys.txn, &words[3])?;
    if is_there && words[1] != words[2] {
        apply(call, &words[1], source, &words[3..], Set::remove)?;
        apply(call, &words[2], other, &words[3..], Set::add)?;
    }
    Ok(Reply::truth(is_there))
}

/// Its cursor is how many slots are left, and a mark of the set, so it outlasts the owner.
///
/// A set that has taken that one's place has other slots. The scan then starts again, and goes by names, which no set can reorder.
fn sscan(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (cursor, set) = (cursor(&words[2])?, Set::open(&mut call.keys, &words[1])?);
    if !set.0.exists() {
        return Ok(page(None, Vec::new()));
    }
    let (mut scan, mark) = (Scan::parse(&words[3..], Some(Kind::Set))?, set.0.number() % SET_MARKS + 1);
    let from = call.cursors.find(cursor).ok().filter(|_| cursor > 0);
    // The cursors of release 0.7.0 have no mark.
    if from.is_some() || ![0, mark].contains(&(cursor / CURSOR_SLOTS)) || set.0.len >= CURSOR_SLOTS {
        let rows = set.by_name(call.keys.txn, &from.unwrap_or_default(), scan.keys + 1)?;
        let (count, items) =
            fill_page(call, rows.iter().take(scan.keys).map(|(_, member)| member), &mut scan)?;
        return Ok(page(rows.get(count).map(|(name, _)| name.clone()), items));
    }
    let end = if cursor == 0 { CURSOR_SLOTS - 1 } else { cursor % CURSOR_SLOTS };
    let (members, rest) = set.by_home(&mut call.keys, end, scan.keys)?;
    let (count, items) =
        fill_page(call, members.iter().take(scan.keys).map(|(_, member)| member), &mut scan)?;
    let left = members.get(count).map_or(rest, |(end, _)| *end);
    let next = if left > 0 { mark * CURSOR_SLOTS + left } else { 0 };
    Ok(Reply::Array(vec![Reply::string(next.to_string()), Reply::Array(items)]))
}

/// How many of the members fit a page, and those of them that match.
fn fill_page<'a>(
    call: &mut Call,
    members: impl Iterator<Item = &'a Blob>,
    scan: &mut Scan,
) -> Result<(usize, Vec<Reply>)> {
    let (mut count, mut read_bytes, mut items) = (0, 0, Vec::new());
    for member in members {
        if scan.pattern.is_spent() || read_bytes >= PAGE_VALUE_BYTES {
            break;
        }
        let member = call.keys.txn.read(member)?;
        (count, read_bytes) = (count + 1, read_bytes + member.len());
        if scan.pattern.matches(call, &member)? {
            items.push(call.string(member)?);
        }
    }
    Ok((count, items))
}
