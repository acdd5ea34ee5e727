//! What hashes, lists, sets, sorted sets and streams share: one header, and members stored apart under a number.
//!
//! So changing a member costs a small commit, and deleting or renaming the whole changes only the header.

use std::{hash::BuildHasher, ops::Range};

use bytes::Bytes;
use foldhash::quality::FixedState;
use keelbox_enclave::{
    Blob, KEY_WORK,
    Space::{self, Due, Fields, Records},
    Txn, TxnError,
    records::{self, Members, pack},
};

use super::{Keyspace, Kind, Meta, Result, Stop, after, after_prefix, wrong_type};
use crate::reply::Reply;

/// A collection of up to this many members is deleted at once. A larger one leaves them to the background.
const FEW_MEMBERS: u64 = 64;
/// More entries than so many members take.
const FEW_ENTRIES: usize = 4 * FEW_MEMBERS as usize;
/// Long runs are read this many at a time, so that one too large for a reply is not read to its end.
pub const ROUND_MEMBERS: u64 = 1024;
/// A removal may copy what it keeps, if it takes out this many times as much.
const COPY_RATIO: u64 = 2;
/// A command that changes more entries than this first makes sure that it can finish.
pub(super) const MANY_ENTRIES: u64 = 100_000;
/// What each of those counts for, with its part of the commit.
const ENTRY_WORK: u64 = 2 * KEY_WORK;
const LIKELY_MEMBER_BYTES: u64 = 4 << 10;
/// The key in `Fields` of the last number given to a collection.
const COUNTER: &[u8] = b"";
/// A scan tells sets apart by their numbers, modulo this.
pub const SET_MARKS: u64 = (1 << 21) - 1;
/// A longer header would not stay in the tree's leaves, and a full disk would refuse a delete that rewrites it.
const MAX_HEADER_BYTES: usize = 64;
/// How much of a long member begins its [name](name_of), and the length of that name.
pub(super) const PREFIX_BYTES: usize = 48;
pub(super) const LONG_BYTES: usize = PREFIX_BYTES + blake3::OUT_LEN;

/// A collection as its header describes it, with the `N` numbers that its kind keeps there.
#[derive(Clone, Copy)]
pub struct Header<const N: usize> {
    pub(super) entries: Entries,
    pub len: u64,
    pub(super) own: [u64; N],
    kind: Kind,
    /// The key's meta and the header's numbers, as they are stored.
    stored: Option<(Meta, u64, u64, [u64; N])>,
}

impl<const N: usize> Header<N> {
    pub fn exists(&self) -> bool {
        self.stored.is_some()
    }

    /// It tells the collection from others that its key has had.
    pub fn number(&self) -> u64 {
        self.entries.0.number
    }

    /// Takes out all the members in one step. The key keeps its expiry if it gets others before it is saved.
    pub(super) fn take(&mut self) -> Self {
        std::mem::replace(
            self,
            Self { entries: Entries(Entries::NONE.0, self.entries.1), len: 0, own: [0; N], ..*self },
        )
    }
}

/// A collection's entries in one space, by their names. Their number is zero until the first is written.
#[derive(Clone, Copy)]
pub(super) struct Entries(
    Members,
    /// How many numbers they will skip.
    u64,
);

impl Entries {
    const NONE: Self = Self::of(0);

    const fn of(number: u64) -> Self {
        Self(Members { space: Fields, number }, 0)
    }

    pub fn in_space(self, space: Space) -> Self {
        Self(Members { space, ..self.0 }, self.1)
    }

    /// A value, which is not read.
    pub fn blob(self, txn: &mut Txn, name: &[u8]) -> Result<Option<Blob>> {
        if self.0.number == 0 { Ok(None) } else { Ok(txn.blob(self.0.space, &self.0.key(name))?) }
    }

    pub fn get(self, txn: &mut Txn, name: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.blob(txn, name)?.map(|value| txn.read(&value)).transpose()?)
    }

    /// Up to `limit` in order, from `from` and before `to`.
    pub fn scan(
        self,
        txn: &mut Txn,
        from: &[u8],
        to: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Blob)>> {
        if self.0.number == 0 {
            return Ok(Vec::new());
        }
        let to = to.map_or_else(|| self.0.end(), |to| self.0.key(to));
        let rows = txn.scan_range(self.0.space, &self.0.key(from), Some(&to), limit)?;
        Ok(rows.into_iter().map(|(key, value)| (key.slice(size_of::<u64>()..), value)).collect())
    }

    /// `old_len` must be that of what the entry holds.
    pub fn put(
        &mut self,
        txn: &mut Txn,
        name: &[u8],
        old_len: Option<usize>,
        value: impl Into<Blob>,
    ) -> Result<()> {
        self.claim_number(txn)?;
        Ok(txn.replace_blob(self.0.space, &self.0.key(name), old_len, value.into())?)
    }

    /// `len` must be that of what the entry holds.
    pub fn delete(self, txn: &mut Txn, name: &[u8], len: usize) -> Result<()> {
        Ok(txn.replace(self.0.space, &self.0.key(name), Some(len), None)?)
    }

    /// Deletes the first two of those whose names begin with a section and a number, and leaves the rest to the background.
    pub fn discard_part(self, keys: &mut Keyspace, section: u8, number: u64) -> Result<()> {
        let (part, next) = (pack(section, &[number], b""), pack(section, &[number.saturating_add(1)], b""));
        if keys.txn.delete_range(Fields, &self.0.key(&part), &self.0.key(&next), 2)? == 2 {
            let part = part.try_into().expect("it is a byte and a number");
            keys.txn.put(Due, &self.0.due_key_of(&part), Bytes::new())?;
            keys.agenda.has_garbage = true;
        }
        Ok(())
    }

    /// What has been [left to the background](Self::discard_part), in order.
    fn discarded_parts(self, txn: &mut Txn) -> Result<Vec<Bytes>> {
        let listed = self.0.due_key();
        let marks = txn.scan_range(Due, &after(&listed), after_prefix(&listed).as_deref(), usize::MAX)?;
        Ok(marks.into_iter().map(|(mark, _)| mark.slice(listed.len()..)).collect())
    }

    fn claim_number(&mut self, txn: &mut Txn) -> Result<()> {
        if self.0.number == 0 {
            let last = txn.get(Fields, COUNTER)?.map(|last| unpack(&last).map(|([last], _)| last));
            self.0.number = last.transpose()?.unwrap_or(0) + self.1 + 1;
            txn.put(Fields, COUNTER, numbers(&[self.0.number]).into())?;
        }
        Ok(())
    }
}

/// An entry of the collection that has this header, if it is one. It is only for filling the cache.
pub fn peek_field(txn: &mut Txn, header: &Blob, name: &[u8]) -> Result<Option<Blob>, TxnError> {
    if header.len() > MAX_HEADER_BYTES {
        return Ok(None);
    }
    let Some(([number], _)) = records::unpack(&txn.read(header)?) else { return Ok(None) };
    txn.blob(Fields, &Entries::of(number).0.key(name))
}

impl Keyspace<'_, '_> {
    /// Each database counts its collections, and afresh after a flush. A set skips some numbers at random, so that a scan
    /// tells it from one that a flush or a swap has put in its place.
    fn new_entries(&mut self, kind: Kind) -> Entries {
        let seed = (kind == Kind::Set).then(|| (self.txn.generation(), self.next_draw()));
        Entries(Entries::NONE.0, seed.map_or(0, |seed| FixedState::default().hash_one(seed) % SET_MARKS))
    }

    /// An empty one if the key is missing.
    pub(super) fn open<const N: usize>(&mut self, key: &[u8], kind: Kind) -> Result<Header<N>> {
        const { assert!((2 + N) * size_of::<u64>() <= MAX_HEADER_BYTES) };
        match self.find(key)? {
            None => Ok(Header { entries: self.new_entries(kind), len: 0, own: [0; N], kind, stored: None }),
            Some(meta) if meta.kind == kind => {
                let (entries, len, rest) = self.header(key)?;
                let (own, _) = unpack(&rest)?;
                Ok(Header { entries, len, own, kind, stored: Some((meta, entries.0.number, len, own)) })
            }
            Some(_) => Err(wrong_type().into()),
        }
    }

    /// A collection's entries, its length, and the rest of its header.
    fn header(&mut self, key: &[u8]) -> Result<(Entries, u64, Bytes)> {
        let header = self.txn.get(Records, key)?.ok_or_else(unreadable)?;
        unpack(&header).map(|([number, len], rest)| (Entries::of(number), len, header.slice_ref(rest)))
    }

    /// Call this once, after the last change to a collection. Only a stream exists without members.
    pub fn save<const N: usize>(&mut self, key: &[u8], mut header: Header<N>) -> Result<()> {
        let meta = header.stored.map_or(Meta::PLAIN, |(meta, ..)| meta);
        if header.len == 0 && header.kind != Kind::Stream {
            self.txn.delete(Records, key)?;
            return self.change_meta(key, meta, Meta::PLAIN);
        }
        header.entries.claim_number(self.txn)?;
        let Header { entries: Entries(Members { number, .. }, _), len, own, kind, stored } = header;
        if stored == Some((meta, number, len, own)) {
            self.txn.touch(Records, key);
            return Ok(());
        }
        let bytes = numbers([number, len].iter().chain(&own));
        self.txn.replace(Records, key, stored.map(|_| bytes.len()), Some(bytes.into()))?;
        self.change_meta(key, meta, Meta { kind, ..meta })
    }

    /// Whether to copy the members that stay and discard the original, rather than delete the others one by one. The
    /// original counts toward the quota until the background is done with it.
    pub(super) fn should_copy(&mut self, kind: Kind, kept: u64, removed: u64) -> Result<bool> {
        let copies = kept == 0
            || removed > COPY_RATIO * kept.max(ROUND_MEMBERS)
                && self.txn.has_room_for(kept * LIKELY_MEMBER_BYTES);
        expect_members(self.txn, kind, if copies { kept } else { removed }).map(|()| copies)
    }

    /// Deletes members that have been [taken](Header::take), now or in the background. A read that has found their key
    /// expired deletes none.
    pub(super) fn discard<const N: usize>(
        &mut self,
        Header { kind, entries, len, .. }: Header<N>,
    ) -> Result<()> {
        let at_once = if len <= FEW_MEMBERS && !self.is_reading { FEW_ENTRIES } else { 0 };
        self.agenda.has_garbage |= self.txn.discard_members(kind, entries.0.number, at_once)?;
        Ok(())
    }

    /// The same for the collection at `key`.
    pub(super) fn drop_members(&mut self, key: &[u8], kind: Kind) -> Result<()> {
        if kind == Kind::Stream {
            // Its groups' consumers must wake even if it has only expired, which spoils no watch of its record.
            self.txn.touch(Space::KeyMeta, key);
        }
        let (entries, len, _) = self.header(key)?;
        self.discard(Header { entries, len, own: [], kind, stored: None })
    }

    /// Makes a collection in `database` like the one at `key`, and returns its header. The values are shared.
    pub(super) fn copy_members(&mut self, key: &[u8], kind: Kind, database: u8) -> Result<Bytes> {
        let ((original, len, rest), mut copy) = (self.header(key)?, self.new_entries(kind));
        expect_members(self.txn, kind, len)?;
        self.within(database, |keys| copy.claim_number(keys.txn))?;
        for &space in kind.spaces() {
            self.copy_entries(original.in_space(space), Bytes::new(), database, &mut copy.in_space(space))?;
        }
        Ok([&numbers(&[copy.0.number, len]), &rest[..]].concat().into())
    }

    /// Gives `copy`, in `database`, the entries from the name `from` on.
    pub(super) fn copy_entries(
        &mut self,
        original: Entries,
        from: Bytes,
        database: u8,
        copy: &mut Entries,
    ) -> Result<()> {
        let (mut next, mut gaps) = (Some(from), original.discarded_parts(self.txn)?.into_iter().peekable());
        while let Some(from) = next {
            let rows =
                original.scan(self.txn, &from, gaps.peek().map(|gap| &gap[..]), ROUND_MEMBERS as usize)?;
            next = rows.last().map(|(last, _)| after(last)).or_else(|| after_prefix(&gaps.next()?));
            self.within(database, |keys| {
                rows.into_iter().try_for_each(|(name, value)| copy.put(keys.txn, &name, None, value))
            })?;
        }
        Ok(())
    }
}

/// Stops a transaction at once if it lacks the work to write or delete so many entries. It would otherwise run out of time
/// first, and be told to try again.
pub(super) fn expect_entries(txn: &mut Txn, count: u64) -> Result<()> {
    let work = count.saturating_mul(ENTRY_WORK);
    if count > MANY_ENTRIES && work > txn.work_left() {
        txn.spend(work)?;
    }
    Ok(())
}

fn expect_members(txn: &mut Txn, kind: Kind, count: u64) -> Result<()> {
    expect_entries(txn, count.saturating_mul(if matches!(kind, Kind::Hash | Kind::List) { 1 } else { 2 }))
}

/// What stands for a member in a key: itself, or if it is long, its start and its hash.
pub fn name_of(member: &Bytes) -> Bytes {
    if member.len() < LONG_BYTES {
        return member.clone();
    }
    [&member[..PREFIX_BYTES], blake3::hash(member).as_bytes()].concat().into()
}

/// [`name_of`], with its work counted.
pub(super) fn name_in(txn: &mut Txn, member: &Bytes) -> Result<Bytes> {
    txn.spend(member.len() as u64)?;
    Ok(name_of(member))
}

pub(super) fn numbers<'a>(numbers: impl IntoIterator<Item = &'a u64>) -> Vec<u8> {
    numbers.into_iter().flat_map(|number| number.to_be_bytes()).collect()
}

/// The first numbers, and what follows them.
pub(super) fn unpack<const N: usize>(bytes: &[u8]) -> Result<([u64; N], &[u8])> {
    records::unpack(bytes).ok_or_else(unreadable)
}

pub(super) fn unreadable() -> Stop {
    Reply::error("ERR the key was written by a later release, or changed through the Rust API").into()
}

/// A run of indexes or ranks, cut into pieces that begin small at its `first` end, and grow.
pub fn rounds(mut run: Range<u64>, first: End, mut size: u64) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let count = Some(size.min(run.end.saturating_sub(run.start))).filter(|count| *count > 0)?;
        size = ROUND_MEMBERS.min(4 * size);
        let round;
        (round, run) = match first {
            End::Low => (run.start..run.start + count, run.start + count..run.end),
            End::High => (run.end - count..run.end, run.start..run.end - count),
        };
        Some(round)
    })
}

/// A list's left is low, as are a sorted set's least score and a stream's oldest entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Low,
    High,
}

impl End {
    /// Up to `count` places at this end of `len`.
    pub fn of(self, len: u64, count: u64) -> Range<u64> {
        if self == Self::Low { 0..count.min(len) } else { len.saturating_sub(count)..len }
    }

    /// Puts rising `items` in their order from this end.
    pub fn order<T>(self, mut items: Vec<T>) -> Vec<T> {
        if self == Self::High {
            items.reverse();
        }
        items
    }
}
