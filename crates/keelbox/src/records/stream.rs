//! Copying a stream, with its counters, groups, consumers and pending entries.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use redis::{FromRedisValue, Pipeline, Value, cmd};

use super::{
    copy::require_count,
    kind::{Pager, bytes_of},
    print::hash_of,
    server::{Link, Word},
};

const PENDING_PER_PAGE: usize = 2048;

/// An entry's milliseconds in the high half, and its number in the low.
type Id = u128;

fn parse(id: &str) -> Result<Id> {
    let (millis, number) = id.split_once('-').context("a stream has a malformed id")?;
    Ok(Id::from(millis.parse::<u64>()?) << 64 | Id::from(number.parse::<u64>()?))
}

fn show(id: Id) -> String {
    format!("{}-{}", id >> 64, id as u64)
}

/// A reply of `XINFO`. Redis has had some of its fields only since 7.0.
type Info = BTreeMap<String, Value>;

fn field<T: FromRedisValue>(info: &Info, name: &str) -> Option<T> {
    Option::from_redis_value_ref(info.get(name)?).ok()?
}

/// Entries never change, so every write shows in a stream's counters, its groups or their pending entries.
pub fn print(source: &mut Link, key: &[u8]) -> Result<u64> {
    let info: Info = source.ask(cmd("XINFO").arg(("STREAM", key)))?;
    let counters =
        ["length", "last-generated-id", "entries-added", "first-entry", "last-entry"].map(|it| info.get(it));
    let groups: Vec<Info> = source.ask(cmd("XINFO").arg(("GROUPS", key)))?;
    let mut hash = hash_of(format!("{counters:?} {groups:?}"));
    for group in groups.iter().filter_map(|info| field::<Word>(info, "name")) {
        each_pending(source, key, &group, |page| {
            hash =
                page.iter().fold(hash, |hash, (id, consumer, _, count)| hash_of((hash, id, consumer, count)));
            Ok(())
        })?;
    }
    Ok(hash)
}

pub fn copy(source: &mut Link, key: &[u8], target: &mut Link, draft: &[u8]) -> Result<()> {
    let groups: Vec<Info> = source.ask(cmd("XINFO").arg(("GROUPS", key)))?;
    let name = |info| field::<Word>(info, "name").context("a group or a consumer has no name");
    let has_counters = !target.ask::<String>(cmd("INFO").arg("server"))?.contains("redis_version:6.");
    let mut pending = BTreeSet::new();
    for group in &groups {
        each_pending(source, key, &name(group)?, |page| {
            page.iter().try_for_each(|it| parse(&it.0).map(|id| _ = pending.insert(id)))
        })?;
    }
    // Only this makes a stream with no entries.
    target.run(
        Pipeline::new()
            .cmd("XGROUP")
            .arg(("CREATE", draft, "", 0, "MKSTREAM"))
            .cmd("XGROUP")
            .arg(("DESTROY", draft, "")),
    )?;
    let stand_ins = copy_entries(source, key, target, draft, pending)?;
    for info in &groups {
        let (group, mut commands) = (&name(info)?, Pipeline::new());
        let read =
            field::<u64>(info, "entries-read").filter(|_| has_counters).map(|count| ("ENTRIESREAD", count));
        commands.cmd("XGROUP").arg((
            "CREATE",
            draft,
            group,
            field::<String>(info, "last-delivered-id"),
            read,
        ));
        for consumer in source.ask::<Vec<Info>>(cmd("XINFO").arg(("CONSUMERS", key, group)))? {
            commands.cmd("XGROUP").arg(("CREATECONSUMER", draft, group, field::<Word>(&consumer, "name")));
        }
        target.run(&commands)?;
        each_pending(source, key, group, |page| {
            commands.clear();
            for (id, consumer, idle, deliveries) in page {
                commands.cmd("XCLAIM").arg((draft, group, consumer, 0, id));
                commands.arg(("IDLE", idle, "RETRYCOUNT", deliveries, "FORCE", "JUSTID"));
            }
            target.run(&commands)
        })?;
    }
    let info: Info = source.ask(cmd("XINFO").arg(("STREAM", key)))?;
    // `XDEL` raises this counter, and nothing sets it back to zero. A stream that has it so has only been trimmed.
    let was_only_trimmed = field::<String>(&info, "max-deleted-entry-id").is_some_and(|id| id == "0-0");
    let first = field::<(String, Value)>(&info, "first-entry").map_or(Ok(Id::MAX), |(id, _)| parse(&id))?;
    for ids in stand_ins.chunks(PENDING_PER_PAGE) {
        match ids.last().filter(|&&last| was_only_trimmed && last < first) {
            Some(last) => target.ask::<()>(cmd("XTRIM").arg((draft, "MINID", show(last + 1))))?,
            None => target.ask(cmd("XDEL").arg((draft, Vec::from_iter(ids.iter().copied().map(show)))))?,
        }
    }
    let added = field::<u64>(&info, "entries-added").map(|count| ("ENTRIESADDED", count));
    let deleted = field::<String>(&info, "max-deleted-entry-id").map(|id| ("MAXDELETEDID", id));
    target.ask(cmd("XSETID").arg((
        draft,
        field::<String>(&info, "last-generated-id"),
        has_counters.then_some((added, deleted)),
    )))
}

/// An id can be made pending only while it has an entry. So each that has lost its own gets a stand-in, and is returned.
fn copy_entries(
    source: &mut Link,
    key: &[u8],
    target: &mut Link,
    draft: &[u8],
    mut pending: BTreeSet<Id>,
) -> Result<Vec<Id>> {
    let (mut next, mut pager, mut stand_ins, mut added) = (Some(0), Pager::FIRST, Vec::new(), 0);
    while let Some(from) = next.take() {
        let entries = pager.next(|members| {
            let entries: Vec<Value> =
                source.ask(cmd("XRANGE").arg((key, show(from), "+", "COUNT", members)))?;
            let entry = |it| {
                <(String, Vec<Word>)>::from_redis_value(it).map(|(id, fields)| Ok((parse(&id)?, fields)))?
            };
            let entries = entries.into_iter().map(entry).collect::<Result<BTreeMap<_, _>>>()?;
            next =
                entries.keys().last().filter(|_| entries.len() == members).and_then(|id| id.checked_add(1));
            let bytes = entries.values().map(|fields| bytes_of(fields)).sum();
            Ok((entries, bytes))
        })?;
        let (mut entries, mut commands) = (entries, Pipeline::new());
        for id in pending.extract_if(..=next.map_or(Id::MAX, |next| next - 1), |_| true) {
            entries.entry(id).or_insert_with(|| {
                stand_ins.push(id);
                vec![Word::new(); 2]
            });
        }
        added += entries.len();
        entries.into_iter().for_each(|(id, fields)| _ = commands.cmd("XADD").arg((draft, show(id), fields)));
        target.run(&commands)?;
    }
    require_count(target, "XLEN", draft, added).map(|()| stand_ins)
}

/// An id, its consumer, for how many milliseconds it has been idle, and how often it has been delivered.
type Pending = (String, Word, u64, u64);

fn each_pending(
    source: &mut Link,
    key: &[u8],
    group: &[u8],
    mut visit: impl FnMut(&[Pending]) -> Result<()>,
) -> Result<()> {
    let mut next = Some(0);
    while let Some(from) = next {
        let page: Vec<Pending> =
            source.ask(cmd("XPENDING").arg((key, group, show(from), "+", PENDING_PER_PAGE)))?;
        next = page
            .get(PENDING_PER_PAGE - 1)
            .map(|last| parse(&last.0))
            .transpose()?
            .and_then(|id| id.checked_add(1));
        visit(&page)?;
    }
    Ok(())
}
