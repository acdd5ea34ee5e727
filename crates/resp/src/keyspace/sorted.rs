//! Sorted sets: each member's name leads to its score, and a [counted tree](Ranks) has the scores and names in order.
//!
//! A long member follows its score in its entry. Its name is not enough to order it among others with the same score and
//! start, so it is read for that.

use std::{cmp::Ordering, ops::Range};

use bytes::Bytes;
use keelbox_enclave::{Blob, Space, Txn};

use super::{
    End, Header, Keyspace, Kind, ROUND_MEMBERS, Result,
    collection::{Entries, LONG_BYTES, PREFIX_BYTES, name_in, rounds, unpack, unreadable},
    ranks::Ranks,
};

const SIGN: u64 = 1 << 63;
const SCORE_BYTES: usize = size_of::<u64>();

/// Bits that are in the order of the scores. The two zeros are one.
fn bits_of(score: f64) -> u64 {
    let bits = (score + 0.0).to_bits();
    if bits & SIGN == 0 { bits | SIGN } else { !bits }
}

fn join(score: f64, rest: &[u8]) -> Vec<u8> {
    [&bits_of(score).to_be_bytes(), rest].concat()
}

fn split(bytes: &[u8]) -> Result<(f64, &[u8])> {
    let ([bits], rest) = unpack(bytes)?;
    Ok((f64::from_bits(if bits & SIGN == 0 { !bits } else { bits ^ SIGN }), rest))
}

/// A member that has been found, and may have yet to be read.
pub struct Ranked {
    pub score: f64,
    name: Bytes,
}

/// A whole member, from its name.
fn member_of(txn: &mut Txn, entries: Entries, name: &[u8]) -> Result<Bytes> {
    if name.len() < LONG_BYTES {
        return Ok(Bytes::copy_from_slice(name));
    }
    let entry = entries.get(txn, name)?.ok_or_else(unreadable)?;
    Ok(entry.slice_ref(split(&entry)?.1))
}

/// Its header has the tree's root, and the last number given to a node.
pub struct SortedSet {
    header: Header<2>,
    ranks: Ranks,
}

impl SortedSet {
    /// An empty one if the key is missing.
    pub fn open(keys: &mut Keyspace, key: &[u8]) -> Result<Self> {
        keys.open(key, Kind::SortedSet).map(Self::new)
    }

    fn new(header: Header<2>) -> Self {
        Self { header, ranks: Ranks::new(header.entries.in_space(Space::Ranks), header.own) }
    }

    pub fn save(mut self, keys: &mut Keyspace, key: &[u8]) -> Result<()> {
        self.header.own = [self.ranks.root, self.ranks.last_number];
        keys.save(key, self.header)
    }

    pub fn len(&self) -> u64 {
        self.header.len
    }

    pub fn score(&self, txn: &mut Txn, member: &Bytes) -> Result<Option<f64>> {
        let name = name_in(txn, member)?;
        self.header.entries.get(txn, &name)?.map(|entry| Ok(split(&entry)?.0)).transpose()
    }

    pub fn member(&self, txn: &mut Txn, ranked: &Ranked) -> Result<Bytes> {
        member_of(txn, self.header.entries, &ranked.name)
    }

    /// How many members have a lower score, or with `counts_equal` no higher.
    pub fn rank_of_score(&mut self, txn: &mut Txn, score: f64, counts_equal: bool) -> Result<u64> {
        self.ranks
            .rank(txn, |_, key| split(key).map(|(other, _)| other < score || counts_equal && other == score))
    }

    /// The same for a score and a member, which need not be there.
    pub fn rank(&mut self, txn: &mut Txn, score: f64, member: &Bytes, counts_equal: bool) -> Result<u64> {
        let (entries, bits, own_name) = (self.header.entries, bits_of(score), name_in(txn, member)?);
        self.ranks.rank(txn, |txn, key| {
            let ([other_bits], name) = unpack(key)?;
            let order = match other_bits.cmp(&bits) {
                Ordering::Equal if name == own_name => Ordering::Equal,
                Ordering::Equal if name.len() >= LONG_BYTES && member.starts_with(&name[..PREFIX_BYTES]) => {
                    member_of(txn, entries, name)?.cmp(member)
                }
                by_score => by_score.then_with(|| name.cmp(member)),
            };
            Ok(order.is_lt() || counts_equal && order.is_eq())
        })
    }

    /// The same for a member alone, which means something if the members rise with their ranks. It looks only at leaves, since a
    /// branch may keep a removed key, whose member need not be in that order.
    pub fn rank_of_member(&mut self, txn: &mut Txn, member: &Bytes, counts_equal: bool) -> Result<u64> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            let ranked = self.range(txn, middle..middle + 1)?;
            let order = self.member(txn, &ranked[0])?.cmp(member);
            (low, high) = if order.is_lt() || counts_equal && order.is_eq() {
                (middle + 1, high)
            } else {
                (low, middle)
            };
        }
        Ok(low)
    }

    /// One of the [`rounds`].
    pub fn range(&mut self, txn: &mut Txn, ranks: Range<u64>) -> Result<Vec<Ranked>> {
        let ranked =
            |key: &Bytes| split(key).map(|(score, name)| Ranked { score, name: key.slice_ref(name) });
        self.ranks.range(txn, ranks)?.iter().map(ranked).collect()
    }

    /// Up to `limit` entries from the name `from` on, for [`Self::scanned`].
    pub fn scan(&self, txn: &mut Txn, from: &[u8], limit: usize) -> Result<Vec<(Bytes, Blob)>> {
        self.header.entries.scan(txn, from, None, limit.min(self.len() as usize))
    }

    pub fn scanned(txn: &mut Txn, name: Bytes, entry: &Blob) -> Result<(f64, Bytes)> {
        let entry = txn.read(entry)?;
        split(&entry).map(|(score, long)| (score, if long.is_empty() { name } else { entry.slice_ref(long) }))
    }

    /// Writes a member's entry, and returns its key for the tree.
    fn put(&mut self, txn: &mut Txn, score: f64, member: &Bytes, is_new: bool) -> Result<Vec<u8>> {
        let name = name_in(txn, member)?;
        let entry = join(score, if name.len() < LONG_BYTES { b"" } else { member });
        self.header.entries.put(txn, &name, (!is_new).then_some(entry.len()), Blob::prepare(entry.into()))?;
        self.header.len += u64::from(is_new);
        self.ranks.nodes = self.header.entries.in_space(Space::Ranks);
        Ok(join(score, &name))
    }

    /// `old` must be the member's score, if it has one.
    pub fn set(&mut self, txn: &mut Txn, member: &Bytes, old: Option<f64>, score: f64) -> Result<()> {
        if let Some(old) = old {
            let rank = self.rank(txn, old, member, false)?;
            self.ranks.remove(txn, rank..rank + 1)?;
        }
        let (key, rank) =
            (self.put(txn, score, member, old.is_none())?, self.rank(txn, score, member, false)?);
        self.ranks.insert(txn, rank, &[key], rank + 1 == self.len())
    }

    /// Adds members that are in order, and after all that it has.
    pub fn append(&mut self, txn: &mut Txn, members: &[(f64, Bytes)]) -> Result<()> {
        for round in members.chunks(ROUND_MEMBERS as usize) {
            let rank = self.len();
            let keys = round.iter().map(|(score, member)| self.put(txn, *score, member, true));
            let keys = keys.collect::<Result<Vec<_>>>()?;
            self.ranks.insert(txn, rank, &keys, true)?;
        }
        Ok(())
    }

    pub fn remove(&mut self, keys: &mut Keyspace, ranks: Range<u64>) -> Result<()> {
        let count = ranks.end - ranks.start;
        let kept = self.len().checked_sub(count).ok_or_else(unreadable)?;
        if count > 1 && keys.should_copy(Kind::SortedSet, kept, count)? {
            return self.rebuild_without(keys, ranks);
        }
        let (txn, entries) = (&mut *keys.txn, self.header.entries);
        for round in rounds(ranks, End::High, ROUND_MEMBERS) {
            for Ranked { name, .. } in self.range(txn, round.clone())? {
                let len = match name.len() {
                    ..LONG_BYTES => SCORE_BYTES,
                    _ => entries.blob(txn, &name)?.ok_or_else(unreadable)?.len(),
                };
                entries.delete(txn, &name, len)?;
            }
            self.ranks.remove(txn, round)?;
        }
        self.header.len = kept;
        Ok(())
    }

    fn rebuild_without(&mut self, keys: &mut Keyspace, ranks: Range<u64>) -> Result<()> {
        let (header, empty) = (self.header.take(), Self::new(self.header));
        let mut old = Self { header, ..std::mem::replace(self, empty) };
        for round in [0..ranks.start, ranks.end..old.len()]
            .into_iter()
            .flat_map(|kept| rounds(kept, End::Low, ROUND_MEMBERS))
        {
            let (rank, mut moved) = (self.len(), Vec::new());
            for Ranked { score, name } in old.range(keys.txn, round)? {
                let entry = header.entries.blob(keys.txn, &name)?.ok_or_else(unreadable)?;
                self.header.entries.put(keys.txn, &name, None, entry)?;
                moved.push(join(score, &name));
            }
            self.header.len += moved.len() as u64;
            self.ranks.nodes = self.header.entries.in_space(Space::Ranks);
            self.ranks.insert(keys.txn, rank, &moved, true)?;
        }
        keys.discard(header)
    }
}
