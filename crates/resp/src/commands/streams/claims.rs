//! Commands on the entries that a group's consumers have been given, and have yet to acknowledge.

use bytes::Bytes;

use super::{entry, groups, id, interval, reading::Turn};
use crate::{
    commands::{
        Call, error, name, number,
        table::{Keys, Spec, in_place, is, reads, syntax_error},
    },
    keyspace::{Delivery, End, Group, Id, Result, Stream},
    parser::integer,
    reply::{Reply, quote},
};

pub static COMMANDS: &[Spec] = &[
    in_place("xack", -4, Keys::First, xack, "Acknowledges entries that a group has been given."),
    reads("xpending", -3, Keys::First, xpending, "Describes the entries that await acknowledgement."),
    in_place("xclaim", -6, Keys::First, xclaim, "Gives such entries to another consumer."),
    in_place("xautoclaim", -6, Keys::First, xautoclaim, "Does so for those that have waited too long."),
];

const DEFAULT_CLAIMS: u64 = 100;
/// `XAUTOCLAIM` looks at this many entries for each that it may claim.
const LOOKS_PER_CLAIM: u64 = 10;

fn xack(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    call.keys.txn.expect_write();
    let (mut stream, txn) = (Stream::open(&mut call.keys, &words[1])?, &mut *call.keys.txn);
    let Some(mut group) = stream.group(txn, &words[2])? else { return Ok(Reply::Integer(0)) };
    let before = group.pending;
    for id in words[3..].iter().map(id).collect::<Result<Vec<_>>>()? {
        if let Some(delivery) = group.delivery(txn, &stream, id)? {
            group.acknowledge(txn, &mut stream, id, &delivery)?;
        }
    }
    if group.pending < before {
        group.save(txn, &mut stream)?;
        call.keys.touch_groups(&words[1]);
    }
    Ok((before - group.pending).into())
}

/// It asks the ledger for the time only if the time last heard does not settle it.
fn has_waited(call: &Call, delivery: &Delivery, millis: i64) -> Result<bool> {
    let due = delivery.time.saturating_add_signed(millis);
    Ok(millis <= 0 || call.keys.heard() >= due || call.keys.now()? >= due)
}

fn xpending(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (least_idle, rest) = match &words[3..] {
        [] => {
            return groups::open(call, &words[1], &words[2], "")
                .and_then(|(stream, group)| summary(call, &stream, &group));
        }
        rest if !(3..=6).contains(&rest.len()) => return Err(syntax_error().into()),
        [option, millis, rest @ ..] if is(option, "idle") => (number(millis)?, rest),
        rest => (0, rest),
    };
    let [start, end, count, consumer @ ..] = rest else { return Err(syntax_error().into()) };
    let (count, ids) = (number(count)?.max(0) as u64, interval(start, end)?);
    let ((stream, group), mut items) = (groups::open(call, &words[1], &words[2], "")?, Vec::new());
    let looks = if least_idle > 0 { u64::MAX } else { count };
    let mut pending =
        match consumer.first().map(|name| group.consumer(call.keys.txn, &stream, name)).transpose()? {
            None => group.walk(&stream, ids, End::Low, looks),
            Some(consumer) => consumer.unwrap_or_default().walk(&stream, ids, looks),
        };
    while (items.len() as u64) < count
        && let Some((id, _)) = pending.next(call.keys.txn)?
    {
        if let Some(delivery) = group.delivery(call.keys.txn, &stream, id)?
            && has_waited(call, &delivery, least_idle)?
        {
            let idle = call.keys.now()?.saturating_sub(delivery.time);
            let item = vec![id.into(), Reply::string(delivery.consumer), idle.into(), delivery.count.into()];
            items.push(call.room.take(Reply::Array(item))?);
        }
    }
    Ok(Reply::Array(items))
}

fn summary(call: &mut Call, stream: &Stream, group: &Group) -> Result<Reply> {
    let (mut items, mut owners) = (vec![group.pending.into()], Vec::new());
    for end in [End::Low, End::High] {
        items.push(
            group.walk(stream, Id::ALL, end, 1).next(call.keys.txn)?.map_or(Reply::NIL, |(id, _)| id.into()),
        );
    }
    super::info::each_consumer(call, stream, group, |call, consumer| {
        if consumer.pending > 0 {
            owners.push(Reply::Array(vec![
                call.string(consumer.name.clone())?,
                call.string(consumer.pending.to_string())?,
            ]));
        }
        Ok(())
    })?;
    items.push(if owners.is_empty() { Reply::NIL_ARRAY } else { Reply::Array(owners) });
    Ok(Reply::Array(items))
}

#[derive(Default)]
struct Claim {
    least_idle: i64,
    /// What to record of the delivery, if not its own time and one more.
    time: Option<u64>,
    count: Option<u64>,
    /// It takes an entry that nobody has.
    is_forced: bool,
    wants_only_ids: bool,
    claimed: Vec<Reply>,
    /// The ids that were pending, and whose entries have been deleted.
    gone: Vec<Reply>,
}

impl Claim {
    fn try_one(&mut self, call: &mut Call, turn: &mut Turn, id: Id) -> Result<()> {
        let Turn { stream, group, consumer, has_changed } = turn;
        let (fields, old) = (stream.get(call.keys.txn, id)?, group.delivery(call.keys.txn, stream, id)?);
        match (&fields, &old) {
            (None, Some(old)) => {
                // The entry may be this consumer's own, which is then saved again over what this stores.
                consumer.pending = consumer.pending.saturating_sub((old.consumer == consumer.name).into());
                group.acknowledge(call.keys.txn, stream, id, old)?;
                self.gone.push(call.string(id.to_string())?);
                *has_changed = true;
                return Ok(());
            }
            (Some(_), Some(old)) if has_waited(call, old, self.least_idle)? => {}
            (Some(_), None) if self.is_forced => {}
            _ => return Ok(()),
        }
        let now = call.keys.txn.date();
        let count = old.as_ref().map_or(1, |old| old.count).saturating_add((!self.wants_only_ids).into());
        group.deliver(
            call.keys.txn,
            stream,
            consumer,
            (id, old),
            (self.time.unwrap_or(now), self.count.unwrap_or(count)),
        )?;
        self.claimed.push(if self.wants_only_ids {
            call.string(id.to_string())?
        } else {
            entry(call, id, fields.as_ref())?
        });
        (consumer.active, *has_changed) = (Some(now), true);
        Ok(())
    }
}

fn argument(words: &[Bytes], text: &[u8], what: &str) -> Result<i64> {
    integer(text).map_or_else(
        || error(format_args!("ERR Invalid {what} argument for {}", name(words).to_uppercase())),
        Ok,
    )
}

fn xclaim(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (opened, now) = (groups::open(call, &words[1], &words[2], "")?, call.keys.heard());
    let mut claim = Claim { least_idle: argument(words, &words[4], "min-idle-time")?, ..Claim::default() };
    let ids: Vec<_> = words[5..].iter().map_while(|text| id(text).ok()).collect();
    let (mut options, mut last) = (&words[5 + ids.len()..], Id::ZERO);
    let unsigned = |text, what| argument(words, text, what).map(|number| u64::try_from(number).ok());
    while let Some(option) = options.split_off_first() {
        let is_flag = is(option, "force") || is(option, "justid");
        match if is_flag { None } else { options.split_off_first() } {
            None if is(option, "force") => claim.is_forced = true,
            None if is(option, "justid") => claim.wants_only_ids = true,
            Some(text) if is(option, "idle") => {
                claim.time = unsigned(text, "IDLE option")?.and_then(|idle| now.checked_sub(idle))
            }
            Some(text) if is(option, "time") => {
                claim.time = unsigned(text, "TIME option")?.filter(|time| *time <= now)
            }
            Some(text) if is(option, "retrycount") => claim.count = unsigned(text, "RETRYCOUNT option")?,
            Some(text) if is(option, "lastid") => last = id(text)?,
            _ => return error(format_args!("ERR Unrecognized XCLAIM option '{}'", quote(option))),
        }
    }
    let mut turn = Turn::begin(call, opened, &words[3])?;
    if last > turn.group.last_delivered {
        (turn.group.last_delivered, turn.has_changed) = (last, true);
    }
    ids.into_iter().try_for_each(|id| claim.try_one(call, &mut turn, id))?;
    turn.finish(call, &words[1]).map(|()| Reply::Array(claim.claimed))
}

fn xautoclaim(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let mut claim = Claim { least_idle: argument(words, &words[4], "min-idle-time")?, ..Claim::default() };
    let (ids, mut options, mut count) = (interval(&words[5], b"+")?, &words[6..], DEFAULT_CLAIMS);
    while let Some(option) = options.split_off_first() {
        match options {
            [text, rest @ ..] if is(option, "count") => {
                let given =
                    integer(text).filter(|count| (1..=i64::MAX / size_of::<Id>() as i64).contains(count));
                (count, options) = (given.map_or_else(|| error("ERR COUNT must be > 0"), Ok)? as u64, rest);
            }
            _ if is(option, "justid") => claim.wants_only_ids = true,
            _ => return Err(syntax_error().into()),
        }
    }
    let opened = groups::open(call, &words[1], &words[2], "")?;
    let (mut turn, mut looks) = (Turn::begin(call, opened, &words[3])?, count * LOOKS_PER_CLAIM);
    let mut pending = turn.group.walk(&turn.stream, ids, End::Low, looks + 1);
    let next = loop {
        match pending.next(call.keys.txn)? {
            Some((id, _)) if looks > 0 && ((claim.claimed.len() + claim.gone.len()) as u64) < count => {
                looks -= 1;
                claim.try_one(call, &mut turn, id)?;
            }
            next => break next.map_or(Id::ZERO, |(id, _)| id),
        }
    };
    turn.finish(call, &words[1])?;
    Ok(Reply::Array(vec![next.into(), Reply::Array(claim.claimed), Reply::Array(claim.gone)]))
}
