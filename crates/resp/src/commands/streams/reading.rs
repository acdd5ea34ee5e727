//! `XREAD` and `XREADGROUP`.

use bytes::Bytes;

use super::{
    entries, entry,
    groups::{self, Progress, check_name},
    id,
};
use crate::{
    commands::{
        Call, error, name, number,
        table::{Keys, Spec, is, reads, syntax_error, writes},
    },
    keyspace::{Consumer, End, Group, Id, Kind, Result, Stream, Wait, wrong_type},
    parser::integer,
    reply::{Dialect, Reply},
    stay::lines::Want,
};

#[rustfmt::skip]
pub static COMMANDS: &[Spec] = &[
    Spec { may_block, ..reads("xread", -4, Keys::Streams, xread, "Reads the entries of streams after some ids.") },
    Spec { may_block, ..writes("xreadgroup", -7, Keys::Streams, xreadgroup, "Gives a group's consumer new entries, or its own again.") },
];

/// A consumer that asks in vain is noted no more often than this, so that most such requests write nothing.
const SEEN_MILLIS: u64 = 1000;

#[derive(Default)]
struct Reading<'a> {
    /// A group's name and its consumer's.
    names: Option<[&'a Bytes; 2]>,
    limit: u64,
    block_millis: Option<i64>,
    skips_acknowledgement: bool,
    keys: &'a [Bytes],
    starts: &'a [Bytes],
}

impl<'a> Reading<'a> {
    fn parse(words: &'a [Bytes]) -> Result<Self> {
        let (has_group, mut options) = (is(&words[0], "xreadgroup"), &words[1..]);
        let misplaced = |option| {
            error(format_args!(
                "ERR The {option} option is only supported by XREADGROUP. You called XREAD instead."
            ))
        };
        let mut reading = Self { limit: u64::MAX, ..Self::default() };
        while reading.keys.is_empty() {
            let option = options.split_off_first().ok_or_else(syntax_error)?;
            match options {
                [millis, rest @ ..] if is(option, "block") => {
                    let unfit = || Reply::error("ERR timeout is not an integer or out of range");
                    (reading.block_millis, options) = (Some(integer(millis).ok_or_else(unfit)?), rest);
                }
                [count, rest @ ..] if is(option, "count") => {
                    let count = u64::try_from(number(count)?).ok().filter(|count| *count > 0);
                    (reading.limit, options) = (count.unwrap_or(u64::MAX), rest);
                }
                [_, ..] if is(option, "streams") => {
                    (reading.keys, reading.starts) = options.split_at(options.len().div_ceil(2))
                }
                [_, _, ..] if is(option, "group") && !has_group => return misplaced("GROUP"),
                [group, consumer, rest @ ..] if is(option, "group") => {
                    (reading.names, options) = (Some([group, consumer]), rest)
                }
                _ if is(option, "noack") && !has_group => return misplaced("NOACK"),
                _ if is(option, "noack") => reading.skips_acknowledgement = true,
                _ => return Err(syntax_error().into()),
            }
        }
        if reading.keys.len() != reading.starts.len() {
            let (name, sign) = (name(words), if has_group { '>' } else { '$' });
            return error(format_args!(
                "ERR Unbalanced '{name}' list of streams: for each stream key an ID or '{sign}' must be specified."
            ));
        }
        Ok(reading)
    }

    fn begin(call: &mut Call, words: &'a [Bytes]) -> Result<Self> {
        let reading = Self::parse(words)?;
        reading.block_millis.map(|millis| call.wait_millis(millis, reading.keys)).transpose()?;
        Ok(reading)
    }
}

fn may_block(words: &[Bytes]) -> bool {
    Reading::parse(words).is_ok_and(|reading| reading.block_millis.is_some())
}

/// Where the keys of such a request are, and how many. One that will be refused has none.
pub fn keys_among(words: &[Bytes]) -> (usize, usize) {
    let count = Reading::parse(words).map_or(0, |reading| reading.keys.len());
    (words.len() - 2 * count, count)
}

fn reply(call: &mut Call, found: Vec<(&Bytes, Vec<Reply>)>) -> Result<Reply> {
    let pair = |(key, items): (&Bytes, _)| Ok([call.string(key.clone())?, Reply::Array(items)]);
    let pairs = found.into_iter().map(pair).collect::<Result<Vec<_>>>()?;
    Ok(match call.dialect {
        _ if pairs.is_empty() => Reply::NIL_ARRAY,
        Dialect::Resp2 => Reply::Array(pairs.into_iter().map(|pair| Reply::Array(pair.into())).collect()),
        Dialect::Resp3 => Reply::Pairs(pairs.into_flattened()),
    })
}

fn xread(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (reading, mut found) = (Reading::begin(call, words)?, Vec::new());
    let (mut lasts, mut has_met_other) = (Vec::new(), false);
    for (key, start) in reading.keys.iter().zip(reading.starts) {
        if call.has_become_other(key, Kind::Stream)? {
            has_met_other = true;
            continue;
        }
        let stream = Stream::open(&mut call.keys, key)?;
        lasts.push(stream.last);
        let walk = match &start[..] {
            b"$" => continue,
            b"+" => stream.walk(stream.last..=stream.last, End::Low, 1),
            b">" => {
                return error(
                    "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
                );
            }
            _ => stream.walk(id(start)?.all_after(), End::Low, reading.limit),
        };
        found.extend(Some((key, entries(call, walk)?)).filter(|(_, items)| !items.is_empty()));
    }
    if has_met_other && !found.is_empty() {
        return Err(wrong_type().into());
    }
    if let Some(waiting) = call.waiting.as_mut().filter(|_| found.is_empty()) {
        // Only a first attempt has these signs.
        let is_sign = |start: &Bytes| matches!(start[..], [b'$' | b'+']);
        if reading.starts.iter().any(is_sign) {
            let pin =
                |(start, last): (&Bytes, Id)| Ok(if is_sign(start) { last } else { id(start)? }.halves());
            waiting.blocked.starts = reading.starts.iter().zip(lasts).map(pin).collect::<Result<_>>()?;
        }
        let want = Want::Entry(waiting.ticket);
        reading.keys.iter().try_for_each(|key| call.lack(key, (want.clone(), 1), true))?;
    }
    reply(call, found)
}

/// The id after which a consumer wants its own entries again, or `None` for new ones.
fn start_in_group(start: &Bytes) -> Result<Option<Id>> {
    match start[..] {
        [b'>'] => Ok(None),
        [sign @ (b'$' | b'+')] => error(format_args!(
            "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by \
             specifying a proper ID, or use the > ID to get new messages. The {0} ID would just return an empty result set.",
            char::from(sign)
        )),
        _ => id(start).map(Some),
    }
}

fn xreadgroup(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (reading, mut found) = (Reading::begin(call, words)?, Vec::new());
    let Some([group, consumer]) = reading.names else {
        return error("ERR Missing GROUP option for XREADGROUP");
    };
    let open = |call: &mut Call, key| groups::open(call, key, group, " in XREADGROUP with GROUP option");
    call.keys.txn.expect_write();
    let mut has_skipped = false;
    // No stream may change before all have been checked.
    for (key, start) in reading.keys.iter().zip(reading.starts).filter(|_| reading.keys.len() > 1) {
        open(call, key).and_then(|_| start_in_group(start))?;
    }
    for (key, start) in reading.keys.iter().zip(reading.starts) {
        let (opened, start) = (open(call, key)?, start_in_group(start)?);
        let mut turn = Turn::begin(call, opened, consumer)?;
        let want = Want::NewEntry(group.clone());
        let is_first = call.left_of(key, &want, 1) == 1;
        let items = match start {
            Some(start) => turn.read_again(call, start, reading.limit)?,
            None if is_first => turn.read_new(call, &reading)?,
            None => {
                let mut new = turn.stream.walk(turn.group.last_delivered.all_after(), End::Low, 1);
                has_skipped |= new.next(call.keys.txn)?.is_some();
                Vec::new()
            }
        };
        turn.finish(call, key)?;
        if start.is_some() || !items.is_empty() {
            found.push((key, items));
        } else {
            call.lack(key, (want, 1), is_first)?;
        }
    }
    // Those ahead may leave some of the entries, so no reply may pass over them.
    if has_skipped && (!found.is_empty() || call.is_last_attempt()) {
        return Err(Wait::Turn.into());
    }
    reply(call, found)
}

/// One request of a consumer's, on one stream.
pub(super) struct Turn {
    pub stream: Stream,
    pub group: Group,
    pub consumer: Consumer,
    pub has_changed: bool,
}

impl Turn {
    /// It may write, so the request must have been checked.
    pub fn begin(
        call: &mut Call,
        (mut stream, mut group): (Stream, Group),
        consumer: &Bytes,
    ) -> Result<Self> {
        let consumer = group.join(call.keys.txn, &mut stream, check_name(consumer)?)?;
        Ok(Self { stream, group, has_changed: !consumer.is_stored, consumer })
    }

    pub fn finish(mut self, call: &mut Call, key: &[u8]) -> Result<()> {
        if self.has_changed {
            call.keys.touch_groups(key);
        }
        let txn = &mut *call.keys.txn;
        if !self.has_changed && txn.heard().saturating_sub(self.consumer.seen) < SEEN_MILLIS {
            return Ok(());
        }
        self.consumer.seen = txn.date();
        self.group.save_consumer(txn, &mut self.stream, &mut self.consumer)?;
        self.group.save(txn, &mut self.stream)
    }

    fn read_new(&mut self, call: &mut Call, reading: &Reading) -> Result<Vec<Reply>> {
        let Self { stream, group, consumer, has_changed } = self;
        let (progress, mut items) = (Progress::of(call, stream)?, Vec::new());
        let mut new = stream.walk(group.last_delivered.all_after(), End::Low, reading.limit);
        while let Some((id, fields)) = new.next(call.keys.txn)? {
            items.push(entry(call, id, Some(&fields))?);
            progress.advance(group, id);
            let (time, txn) = (call.keys.txn.date(), &mut *call.keys.txn);
            if !reading.skips_acknowledgement {
                // The group may have been set back.
                let old = group.delivery(txn, stream, id)?;
                group.deliver(txn, stream, consumer, (id, old), (time, 1))?;
                consumer.active = Some(time);
            }
            *has_changed = true;
        }
        Ok(items)
    }

    fn read_again(&mut self, call: &mut Call, start: Id, limit: u64) -> Result<Vec<Reply>> {
        let Self { stream, group, consumer, has_changed } = self;
        let (mut pending, mut items) = (consumer.walk(stream, start.all_after(), limit), Vec::new());
        while let Some((id, _)) = pending.next(call.keys.txn)? {
            let (fields, txn) = (stream.get(call.keys.txn, id)?, &mut *call.keys.txn);
            if let Some(old) = group.delivery(txn, stream, id)?.filter(|_| fields.is_some()) {
                let again = (txn.date(), old.count.saturating_add(1));
                group.deliver(txn, stream, consumer, (id, Some(old)), again)?;
            }
            *has_changed = true;
            items.push(entry(call, id, fields.as_ref())?);
        }
        Ok(items)
    }
}
