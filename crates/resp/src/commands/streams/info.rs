//! `XINFO`.

use bytes::Bytes;

use super::{
    entries,
    groups::{Progress, no_group, verb, wrong_options},
};
use crate::{
    commands::{
        Call, error, number,
        table::{Keys, Spec, is, reads},
    },
    keyspace::{Consumer, End, Group, Id, Result, Stream, Walk},
    reply::Reply,
};

pub static COMMANDS: &[Spec] =
    &[reads("xinfo", -2, Keys::Second, xinfo, "Describes a stream, its groups or their consumers.")];

const VERBS: [(&str, i8); 3] = [("stream", -3), ("groups", 3), ("consumers", 4)];
const DEFAULT_FULL_ENTRIES: u64 = 10;

fn xinfo(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (verb, stream) = (verb(words, &VERBS)?, &Stream::open(&mut call.keys, &words[2])?);
    match (verb, &words[3..]) {
        _ if !stream.exists() => error("ERR no such key"),
        ("groups", _) => groups(call, stream, None),
        ("consumers", [name]) => match stream.group(call.keys.txn, name)? {
            Some(group) => consumers(call, stream, &group, None),
            None => no_group(&words[2], name),
        },
        (_, []) => describe(call, stream, None),
        (_, [full]) if is(full, "full") => describe(call, stream, Some(DEFAULT_FULL_ENTRIES)),
        (_, [full, option, count]) if is(full, "full") && is(option, "count") => {
            let count = u64::try_from(number(count)?).unwrap_or(DEFAULT_FULL_ENTRIES);
            describe(call, stream, Some(if count == 0 { u64::MAX } else { count }))
        }
        _ => wrong_options(words),
    }
}

/// A `full` description lists up to so many entries, here and in each group and consumer.
fn describe(call: &mut Call, stream: &Stream, full: Option<u64>) -> Result<Reply> {
    let mut facts = vec![
        ("length", stream.len().into()),
        // There is no such tree, but clients expect these.
        ("radix-tree-keys", Reply::Integer(0)),
        ("radix-tree-nodes", Reply::Integer(0)),
        ("last-generated-id", stream.last.into()),
        ("max-deleted-entry-id", Progress::of(call, stream)?.greatest_deleted.into()),
        ("entries-added", stream.added.into()),
        ("recorded-first-entry-id", stream.first.into()),
    ];
    let groups = groups(call, stream, full)?;
    if let (None, Reply::Array(groups)) = (full, &groups) {
        facts.push(("groups", Reply::count(groups.len())));
        for (name, end) in [("first-entry", End::Low), ("last-entry", End::High)] {
            facts.push((name, entries(call, stream.walk(Id::ALL, end, 1))?.pop().unwrap_or(Reply::NIL)));
        }
    } else if let Some(limit) = full {
        facts.extend([
            ("entries", Reply::Array(entries(call, stream.walk(Id::ALL, End::Low, limit))?)),
            ("groups", groups),
        ]);
    }
    Ok(Reply::Map(facts))
}

fn groups(call: &mut Call, stream: &Stream, full: Option<u64>) -> Result<Reply> {
    let (progress, mut round, mut items) =
        (Progress::of(call, stream)?, stream.groups(call.keys.txn, None)?, Vec::new());
    while !round.is_empty() {
        for group in &round {
            let mut facts = vec![("name", Reply::string(group.name.clone()))];
            if full.is_none() {
                facts.extend([("consumers", group.consumers.into()), ("pending", group.pending.into())]);
            }
            facts.extend([
                ("last-delivered-id", group.last_delivered.into()),
                ("entries-read", group.entries_read.map_or(Reply::NIL, Reply::from)),
                ("lag", progress.lag(group).map_or(Reply::NIL, Reply::Integer)),
            ]);
            call.hold(group.name.len() + 2 * size_of_val(&facts[..]))?;
            if let Some(limit) = full {
                facts.extend([
                    ("pel-count", group.pending.into()),
                    (
                        "pending",
                        deliveries(call, stream, group, group.walk(stream, Id::ALL, End::Low, limit), true)?,
                    ),
                    ("consumers", consumers(call, stream, group, full)?),
                ]);
            }
            items.push(Reply::Map(facts));
        }
        round = stream.groups(call.keys.txn, round.last())?;
    }
    Ok(Reply::Array(items))
}

pub(super) fn each_consumer(
    call: &mut Call,
    stream: &Stream,
    group: &Group,
    mut visit: impl FnMut(&mut Call, &Consumer) -> Result<()>,
) -> Result<()> {
    let mut round = group.list_consumers(call.keys.txn, stream, None)?;
    while !round.is_empty() {
        round.iter().try_for_each(|consumer| visit(call, consumer))?;
        round = group.list_consumers(call.keys.txn, stream, round.last())?;
    }
    Ok(())
}

fn consumers(call: &mut Call, stream: &Stream, group: &Group, full: Option<u64>) -> Result<Reply> {
    let (mut items, or_never) =
        (Vec::new(), |time: Option<u64>| time.map_or(Reply::Integer(-1), Reply::from));
    each_consumer(call, stream, group, |call, consumer| {
        let name = ("name", Reply::string(consumer.name.clone()));
        let facts = match full {
            Some(limit) => vec![
                name,
                ("seen-time", consumer.seen.into()),
                ("active-time", or_never(consumer.active)),
                ("pel-count", consumer.pending.into()),
                ("pending", deliveries(call, stream, group, consumer.walk(stream, Id::ALL, limit), false)?),
            ],
            None => {
                let now = call.keys.now()?;
                let inactive = or_never(consumer.active.map(|active| now.saturating_sub(active)));
                vec![
                    name,
                    ("pending", consumer.pending.into()),
                    ("idle", now.saturating_sub(consumer.seen).into()),
                    ("inactive", inactive),
                ]
            }
        };
        call.hold(consumer.name.len() + 2 * size_of_val(&facts[..]))?;
        items.push(Reply::Map(facts));
        Ok(())
    })?;
    Ok(Reply::Array(items))
}

fn deliveries(
    call: &mut Call,
    stream: &Stream,
    group: &Group,
    mut pending: Walk,
    names_consumers: bool,
) -> Result<Reply> {
    let mut items = Vec::new();
    while let Some((id, _)) = pending.next(call.keys.txn)? {
        let Some(delivery) = group.delivery(call.keys.txn, stream, id)? else { continue };
        let consumer = names_consumers.then(|| Reply::string(delivery.consumer));
        let item =
            [id.into()].into_iter().chain(consumer).chain([delivery.time.into(), delivery.count.into()]);
        items.push(call.room.take(Reply::Array(item.collect()))?);
    }
    Ok(Reply::Array(items))
}
