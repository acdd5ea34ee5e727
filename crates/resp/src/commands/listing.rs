//! Commands that go through keys or fields: in order, or at random.

use bytes::Bytes;
use keelbox_enclave::SLICE_WORK;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use super::{
    Call,
    arguments::Draw,
    error, number,
    table::{MAX_KEY_BYTES, is, syntax_error},
};
use crate::{
    glob,
    keyspace::{Hash, Kind, Meta, Result, after, after_prefix},
    reply::{Dialect, Reply, quote},
};

const DEFAULT_PAGE_KEYS: usize = 10;
const MAX_PAGE_KEYS: usize = 10_000;
const MAX_PATTERN_BYTES: usize = 2 * MAX_KEY_BYTES;
/// A page ends early once matching its keys has taken this much work.
const PAGE_MATCHING_WORK: u64 = SLICE_WORK / 4;
const MATCHING_STEP_WORK: u64 = 4;
/// A page of a collection ends early once its values take this much.
pub const PAGE_VALUE_BYTES: usize = 1 << 20;
/// A random choice is made among this many neighbours, or among all if there are no more.
const SAMPLE_KEYS: usize = 256;

pub struct Pattern<'a> {
    text: Option<&'a [u8]>,
    /// The work of matching it so far.
    work: u64,
}

impl<'a> Pattern<'a> {
    fn new(text: Option<&'a [u8]>) -> Result<Self> {
        if text.is_some_and(|text| text.len() > MAX_PATTERN_BYTES) {
            return error(format_args!("ERR a pattern is over its limit of {MAX_PATTERN_BYTES} bytes"));
        }
        Ok(Self { text, work: 0 })
    }

    /// Where the keys that can match begin and end, from `from` on.
    fn range(&self, from: Bytes) -> (Bytes, Option<Bytes>) {
        let prefix = self.text.map_or(&[][..], glob::prefix);
        (from.max(Bytes::copy_from_slice(prefix)), after_prefix(prefix))
    }

    /// Whether its page must end.
    pub fn is_spent(&self) -> bool {
        self.work > PAGE_MATCHING_WORK
    }

    pub fn matches(&mut self, call: &mut Call, key: &[u8]) -> Result<bool> {
        let Some(text) = self.text else { return Ok(true) };
        if key.len() > MAX_KEY_BYTES {
            // One match of a long member could hold the thread.
            call.keys.txn.spend((key.len() * text.len()) as u64 * MATCHING_STEP_WORK)?;
        }
        let (matches, steps) = glob::matches(text, key);
        self.work += steps * MATCHING_STEP_WORK;
        call.keys.txn.spend(steps * MATCHING_STEP_WORK)?;
        Ok(matches)
    }
}

/// The options of `SCAN`, or of a scan `within` a collection.
pub struct Scan<'a> {
    pub keys: usize,
    pub pattern: Pattern<'a>,
    kind: Option<Kind>,
    pub wants_values: bool,
}

impl<'a> Scan<'a> {
    pub fn parse(mut options: &'a [Bytes], within: Option<Kind>) -> Result<Self> {
        let (mut keys, mut pattern, mut kind, mut wants_values) = (DEFAULT_PAGE_KEYS, None, None, true);
        while let Some(option) = options.split_off_first() {
            let bare = [("NOVALUES", Kind::Hash, "HSCAN"), ("NOSCORES", Kind::SortedSet, "ZSCAN")];
            if let Some((name, kind, command)) = bare.into_iter().find(|(name, ..)| is(option, name)) {
                if within != Some(kind) {
                    return error(format_args!("ERR {name} option can only be used in {command}"));
                }
                wants_values = false;
                continue;
            }
            match options.split_off_first() {
                Some(count) if is(option, "count") => {
                    let count = usize::try_from(number(count)?).ok().filter(|count| *count > 0);
                    keys = count.ok_or_else(syntax_error)?.min(MAX_PAGE_KEYS);
                }
                Some(text) if is(option, "match") => pattern = Some(&text[..]),
                Some(name) if is(option, "type") && within.is_none() => {
                    kind = Kind::ALL.into_iter().find(|kind| is(name, kind.name()));
                    if kind.is_none() {
                        return error(format_args!("ERR unknown type name '{}'", quote(name)));
                    }
                }
                _ => return Err(syntax_error().into()),
            }
        }
        Ok(Self { keys, pattern: Pattern::new(pattern)?, kind, wants_values })
    }
}

pub fn cursor(text: &[u8]) -> Result<u64> {
    str::from_utf8(text)
        .ok()
        .and_then(|text| text.parse().ok())
        .map_or_else(|| error("ERR invalid cursor"), Ok)
}

pub fn page(next: Option<Bytes>, items: Vec<Reply>) -> Reply {
    Reply::Array(vec![Reply::Cursor(next), Reply::Array(items)])
}

pub fn scan(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (cursor, mut scan) = (cursor(&words[1])?, Scan::parse(&words[2..], None)?);
    let (from, to) = scan.pattern.range(call.cursors.find(cursor)?);
    let mut items = Vec::new();
    for (index, (key, meta)) in call.keys.list(&from, to.as_deref(), scan.keys + 1)?.into_iter().enumerate() {
        if index == scan.keys || scan.pattern.is_spent() {
            return Ok(page(Some(key), items));
        }
        let is_wanted = meta.is_some_and(|meta| scan.kind.is_none_or(|kind| kind == meta.kind));
        if is_wanted && scan.pattern.matches(call, &key)? {
            items.push(call.room.take(Reply::string(key))?);
        }
    }
    Ok(page(None, items))
}

pub fn hscan(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (cursor, hash) = (cursor(&words[2])?, Hash::open(&mut call.keys, &words[1])?);
    if hash.0.len == 0 {
        return Ok(page(None, Vec::new()));
    }
    let mut scan = Scan::parse(&words[3..], Some(Kind::Hash))?;
    let (from, to) = scan.pattern.range(call.cursors.find(cursor)?);
    let fields = hash.scan(call.keys.txn, &from, to.as_deref(), scan.keys + 1)?;
    let (mut items, mut value_bytes) = (Vec::new(), 0);
    for (index, (field, value)) in fields.into_iter().enumerate() {
        if index == scan.keys || scan.pattern.is_spent() || value_bytes >= PAGE_VALUE_BYTES {
            return Ok(page(Some(field), items));
        }
        if scan.pattern.matches(call, &field)? {
            items.push(call.room.take(Reply::string(field))?);
            if scan.wants_values {
                value_bytes += value.len();
                items.push(call.read(Some(&value))?);
            }
        }
    }
    Ok(page(None, items))
}

pub fn keys(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let mut pattern = Pattern::new(Some(&words[1]))?;
    let ((mut from, to), mut items) = (pattern.range(Bytes::new()), Vec::new());
    loop {
        let keys = call.keys.list(&from, to.as_deref(), SAMPLE_KEYS * 4)?;
        let Some((last, _)) = keys.last() else { return Ok(Reply::Array(items)) };
        from = after(last);
        for (key, meta) in keys {
            if meta.is_some() && pattern.matches(call, &key)? {
                items.push(call.room.take(Reply::string(key))?);
            }
        }
    }
}

/// At least `least` neighbours, or all that there are. The tree does not count its keys, so the first is found by
/// taking one random branch after another among the keys' bytes, and the choice is not even.
fn sample<T>(
    rng: &mut SmallRng,
    least: usize,
    mut list: impl FnMut(&[u8], Option<&[u8]>, usize) -> Result<Vec<(Bytes, T)>>,
) -> Result<Vec<(Bytes, T)>> {
    let wanted = least.max(SAMPLE_KEYS);
    let first = list(b"", None, wanted)?;
    let [(lowest, _), .., (beyond, _)] = &first[..] else { return Ok(first) };
    if first.len() < wanted {
        return Ok(first);
    }
    // The first neighbours differ from some place on. Others differ from them before that place.
    let shared = lowest.iter().zip(beyond).take_while(|(a, b)| a == b).count();
    let mut from = Bytes::new();
    for length in 0..=shared.min(32) {
        let (prefix, mut branches) = (from.slice(..length.min(from.len())), Vec::new());
        let (mut next, end) = (Some(after(&prefix)), after_prefix(&prefix));
        while let Some(key) = next.take().filter(|_| branches.len() < 32) {
            let Some((key, _)) = list(&key, end.as_deref(), 1)?.pop() else { break };
            next = after_prefix(&key[..=prefix.len()]);
            branches.push(key);
        }
        if branches.is_empty() {
            break;
        }
        from = branches.swap_remove(rng.random_range(0..branches.len()));
    }
    let mut rows = list(&from, None, wanted)?;
    let missing = wanted - rows.len();
    rows.extend(first.into_iter().filter(|(key, _)| *key < from).take(missing));
    Ok(rows)
}

pub fn randomkey(call: &mut Call, _: &[Bytes]) -> Result<Reply> {
    let rng = &mut SmallRng::seed_from_u64(call.seed());
    let mut keys = sample(rng, 1, |from, to, limit| call.keys.list(from, to, limit))?;
    let has_none = |keys: &[(Bytes, Option<Meta>)]| keys.iter().all(|(_, meta)| meta.is_none());
    // Counting is far quicker than passing over all that have expired.
    if !keys.is_empty() && has_none(&keys) && call.keys.count()?.0 > 0 {
        keys = call.keys.list(b"", None, SAMPLE_KEYS)?;
        while let Some((last, _)) = keys.last().filter(|_| has_none(&keys)) {
            keys = call.keys.list(&after(last), None, SAMPLE_KEYS * 4)?;
        }
    }
    keys.shuffle(rng);
    call.room.take(Reply::String(keys.into_iter().find(|(_, meta)| meta.is_some()).map(|(key, _)| key)))
}

pub fn hrandfield(call: &mut Call, words: &[Bytes]) -> Result<Reply> {
    let (draw, hash) = (Draw::parse(words, "withvalues")?, Hash::open(&mut call.keys, &words[1])?);
    let (wanted, may_repeat) = (draw.wanted(call, hash.0.len)?, draw.may_repeat());
    let rng = &mut SmallRng::seed_from_u64(call.seed());
    let mut fields = sample(rng, wanted, |from, to, limit| hash.scan(call.keys.txn, from, to, limit))?;
    fields.shuffle(rng);
    let mut items = Vec::new();
    for index in (0..wanted).take_while(|index| *index < fields.len() || may_repeat && !fields.is_empty()) {
        let (field, value) = &fields[if may_repeat { rng.random_range(0..fields.len()) } else { index }];
        let field = call.room.take(Reply::string(field.clone()))?;
        match draw.wants_pairs.then(|| call.read(Some(value))).transpose()? {
            Some(value) if call.dialect == Dialect::Resp3 => items.push(Reply::Array(vec![field, value])),
            value => items.extend([field].into_iter().chain(value)),
        }
    }
    Ok(draw.reply(items))
}
