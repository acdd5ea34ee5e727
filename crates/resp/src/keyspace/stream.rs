//! Streams: each entry is named by its id.
//!
//! The region scans only forward. So each id is listed a second time with its bits inverted, for ranges from the newest.

use std::{fmt, ops::RangeInclusive};

use bytes::Bytes;
use keelbox_enclave::{Blob, Txn, records::pack};

use super::{
    End, Group, Header, Keyspace, Kind, ROUND_MEMBERS, Result, after,
    collection::{Entries, MANY_ENTRIES, numbers, unpack, unreadable},
};

/// The first bytes of a stream's names. A [`Shelf`] that goes both ways takes the next number too.
const ENTRIES: Shelf = Shelf { section: 0, owner: None, goes_both_ways: true };
const COUNTERS: u8 = 2;
pub(super) const GROUP: u8 = 3;
pub(super) const CONSUMER: u8 = 4;
pub(super) const GROUPS_PENDING: u8 = 5;
pub(super) const CONSUMERS_PENDING: u8 = 7;

/// Milliseconds in the high half, and a sequence number in the low.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id(pub u128);

impl Id {
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u128::MAX);
    pub const ALL: RangeInclusive<Self> = Self::ZERO..=Self::MAX;

    pub fn new(millis: u64, sequence: u64) -> Self {
        Self(u128::from(millis) << 64 | u128::from(sequence))
    }

    pub fn halves(self) -> [u64; 2] {
        [(self.0 >> 64) as u64, self.0 as u64]
    }

    pub fn next(self) -> Option<Self> {
        self.0.checked_add(1).map(Self)
    }

    pub fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    /// What is left of `ids` for one who comes from that end, and has got to this one.
    pub fn rest_of(self, ids: RangeInclusive<Self>, from: End) -> RangeInclusive<Self> {
        let rest = match from {
            End::Low => self.next().map(|next| next..=*ids.end()),
            End::High => self.previous().map(|previous| *ids.start()..=previous),
        };
        rest.unwrap_or(Self::MAX..=Self::ZERO)
    }

    pub fn all_after(self) -> RangeInclusive<Self> {
        self.rest_of(Self::ALL, End::Low)
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [millis, sequence] = self.halves();
        write!(formatter, "{millis}-{sequence}")
    }
}

/// Entries that are named by ids.
#[derive(Clone, Copy)]
pub(super) struct Shelf {
    pub section: u8,
    /// A group's or a consumer's number.
    pub owner: Option<u64>,
    pub goes_both_ways: bool,
}

impl Shelf {
    pub fn name(self, from: End, id: Id) -> Vec<u8> {
        let (section, bits) = if from == End::Low { (self.section, id.0) } else { (self.section + 1, !id.0) };
        pack(section, self.owner.as_slice(), &bits.to_be_bytes())
    }

    /// It must be new.
    pub fn add(self, txn: &mut Txn, entries: &mut Entries, id: Id, value: Bytes) -> Result<()> {
        self.add_blob(txn, entries, id, Blob::prepare(value))
    }

    fn add_blob(self, txn: &mut Txn, entries: &mut Entries, id: Id, value: Blob) -> Result<()> {
        if self.goes_both_ways {
            entries.put(txn, &self.name(End::High, id), None, Bytes::new())?;
        }
        entries.put(txn, &self.name(End::Low, id), None, value)
    }

    pub fn remove(self, txn: &mut Txn, entries: Entries, id: Id, len: usize) -> Result<()> {
        if self.goes_both_ways {
            entries.delete(txn, &self.name(End::High, id), 0)?;
        }
        entries.delete(txn, &self.name(End::Low, id), len)
    }

    pub fn walk(self, entries: Entries, ids: RangeInclusive<Id>, from: End, limit: u64) -> Walk {
        Walk { shelf: self, entries, ids, from, limit, round: Vec::new().into_iter() }
    }
}

/// Goes through a range of ids, and fetches a round of them at a time.
pub struct Walk {
    shelf: Shelf,
    entries: Entries,
    ids: RangeInclusive<Id>,
    from: End,
    limit: u64,
    round: std::vec::IntoIter<(Bytes, Blob)>,
}

impl Walk {
    fn count(mut self, txn: &mut Txn) -> Result<u64> {
        std::iter::from_fn(|| self.next(txn).transpose()).map(|entry| entry.map(|_| 1)).sum()
    }

    /// The next id and its value, which is not read.
    pub fn next(&mut self, txn: &mut Txn) -> Result<Option<(Id, Blob)>> {
        let Self { shelf, entries, from, .. } = *self;
        if self.round.len() == 0 && self.limit > 0 && !self.ids.is_empty() {
            let mut ends = [*self.ids.start(), *self.ids.end()].map(|id| shelf.name(from, id));
            ends.sort();
            let wanted = self.limit.min(ROUND_MEMBERS);
            self.round = entries.scan(txn, &ends[0], Some(&after(&ends[1])), wanted as usize)?.into_iter();
            self.limit = if self.round.len() as u64 == wanted { self.limit - wanted } else { 0 };
        }
        let Some((name, mut value)) = self.round.next() else { return Ok(None) };
        let mut id = Id(u128::from_be_bytes(*name.last_chunk().ok_or_else(unreadable)?));
        if from == End::High {
            id = Id(!id.0);
            value = entries.blob(txn, &shelf.name(End::Low, id))?.ok_or_else(unreadable)?;
        }
        self.ids = id.rest_of(self.ids.clone(), from);
        Ok(Some((id, value)))
    }
}

/// What a stream keeps outside its header, since adding an entry needs neither.
#[derive(Default)]
pub struct Counters {
    /// The greatest that `XDEL` has removed.
    pub greatest_deleted: Id,
    /// The last number given to a group or a consumer.
    pub(super) last_number: u64,
    is_stored: bool,
}

pub struct Stream {
    pub(super) header: Header<5>,
    /// Zero while it is empty.
    pub first: Id,
    /// The greatest that it has ever had.
    pub last: Id,
    /// How many entries it has ever had.
    pub added: u64,
}

impl Stream {
    /// One that does not [exist](Self::exists) if the key is missing.
    pub fn open(keys: &mut Keyspace, key: &[u8]) -> Result<Self> {
        let header @ Header { own: [a, b, c, d, added], .. } = keys.open(key, Kind::Stream)?;
        Ok(Self { header, first: Id::new(a, b), last: Id::new(c, d), added })
    }

    /// A change to its groups alone needs none, and as in Valkey spoils no watch.
    pub fn save(mut self, keys: &mut Keyspace, key: &[u8]) -> Result<()> {
        let ([a, b], [c, d]) = (self.first.halves(), self.last.halves());
        self.header.own = [a, b, c, d, self.added];
        keys.save(key, self.header)
    }

    pub fn exists(&self) -> bool {
        self.header.exists()
    }

    pub fn len(&self) -> u64 {
        self.header.len
    }

    /// An entry's [packed](pack_fields) fields, which are not read.
    pub fn get(&self, txn: &mut Txn, id: Id) -> Result<Option<Blob>> {
        self.header.entries.blob(txn, &ENTRIES.name(End::Low, id))
    }

    pub fn walk(&self, ids: RangeInclusive<Id>, from: End, limit: u64) -> Walk {
        let ids = self.first.max(*ids.start())..=self.last.min(*ids.end());
        ENTRIES.walk(self.header.entries, ids, from, limit.min(self.len()))
    }

    /// `id` must be after the last.
    pub fn add(&mut self, txn: &mut Txn, id: Id, fields: Bytes) -> Result<()> {
        if self.len() == 0 {
            self.first = id;
        }
        (self.last, self.added, self.header.len) = (id, self.added + 1, self.len() + 1);
        ENTRIES.add(txn, &mut self.header.entries, id, fields)
    }

    fn remove(&mut self, txn: &mut Txn, id: Id, fields: &Blob) -> Result<()> {
        self.header.len = self.len().checked_sub(1).ok_or_else(unreadable)?;
        ENTRIES.remove(txn, self.header.entries, id, fields.len())
    }

    fn find_first(&mut self, txn: &mut Txn) -> Result<()> {
        self.first = self.walk(self.first.all_after(), End::Low, 1).next(txn)?.map_or(Id::ZERO, |(id, _)| id);
        Ok(())
    }

    /// Says whether it was there.
    pub fn delete(&mut self, txn: &mut Txn, id: Id) -> Result<bool> {
        let Some(fields) = self.get(txn, id)? else { return Ok(false) };
        self.remove(txn, id, &fields)?;
        if id == self.first {
            self.find_first(txn)?;
        }
        self.count(txn, |counters| counters.greatest_deleted = id.max(counters.greatest_deleted))
            .map(|_| true)
    }

    /// Removes up to `limit` of the oldest entries, as far as `until`.
    pub fn trim(&mut self, keys: &mut Keyspace, until: Id, limit: u64) -> Result<()> {
        if let Some(kept) = self.left_by_long_trim(keys.txn, until, limit)? {
            let (mut groups_entries, mut round) = (0, self.groups(keys.txn, None)?);
            while !round.is_empty() {
                groups_entries += round.iter().map(Group::entries).sum::<u64>();
                round = self.groups(keys.txn, round.last())?;
            }
            if keys.should_copy(Kind::Stream, kept + groups_entries / 2, self.len() - kept)? {
                return self.rebuild_with_newest(keys, kept);
            }
        }
        let txn = &mut *keys.txn;
        let (mut oldest, before) = (self.walk(Id::ZERO..=until, End::Low, limit), self.len());
        while let Some((id, fields)) = oldest.next(txn)? {
            self.remove(txn, id, &fields)?;
            self.first = id;
        }
        if self.len() < before { self.find_first(txn) } else { Ok(()) }
    }

    /// How many entries such a trim keeps, if it removes very many.
    fn left_by_long_trim(&self, txn: &mut Txn, until: Id, limit: u64) -> Result<Option<u64>> {
        let mut removed = limit.min(self.len());
        if removed > MANY_ENTRIES && until < self.last {
            let mut count = |ids, limit| self.walk(ids, End::Low, limit).count(txn);
            if count(Id::ZERO..=until, MANY_ENTRIES + 1)? <= MANY_ENTRIES {
                return Ok(None);
            }
            removed = match count(until.all_after(), MANY_ENTRIES)? {
                MANY_ENTRIES => count(Id::ZERO..=until, removed)?,
                kept => removed.min(self.len() - kept),
            };
        }
        Ok((removed > MANY_ENTRIES).then(|| self.len() - removed))
    }

    /// Copies those, and the groups, and discards the original.
    fn rebuild_with_newest(&mut self, keys: &mut Keyspace, kept: u64) -> Result<()> {
        let (mut newest, old) = (self.walk(Id::ALL, End::High, kept), self.header.take());
        (self.first, self.header.len) = (Id::ZERO, kept);
        while let Some((id, fields)) = newest.next(keys.txn)? {
            ENTRIES.add_blob(keys.txn, &mut self.header.entries, id, fields)?;
            self.first = id;
        }
        let database = keys.txn.database();
        keys.copy_entries(old.entries, Bytes::from_static(&[COUNTERS]), database, &mut self.header.entries)?;
        keys.discard(old)
    }

    pub fn counters(&self, txn: &mut Txn) -> Result<Counters> {
        let Some(stored) = self.header.entries.get(txn, &[COUNTERS])? else { return Ok(Counters::default()) };
        let ([millis, sequence, last_number], _) = unpack(&stored)?;
        Ok(Counters { greatest_deleted: Id::new(millis, sequence), last_number, is_stored: true })
    }

    pub fn count(&mut self, txn: &mut Txn, change: impl FnOnce(&mut Counters)) -> Result<Counters> {
        let mut counters = self.counters(txn)?;
        change(&mut counters);
        let bytes =
            Bytes::from(numbers(counters.greatest_deleted.halves().iter().chain([&counters.last_number])));
        self.header.entries.put(txn, &[COUNTERS], counters.is_stored.then_some(bytes.len()), bytes)?;
        Ok(counters)
    }
}

/// An entry's fields and values in turn, each behind four bytes of length.
pub fn pack_fields(words: &[Bytes]) -> Bytes {
    let mut packed = Vec::with_capacity(packed_bytes(words));
    for word in words {
        packed.extend((word.len() as u32).to_be_bytes());
        packed.extend_from_slice(word);
    }
    packed.into()
}

pub fn packed_bytes(words: &[Bytes]) -> usize {
    words.iter().map(|word| size_of::<u32>() + word.len()).sum()
}

pub fn unpack_fields(packed: &Bytes) -> Result<Vec<Bytes>> {
    let (mut words, mut rest) = (Vec::new(), &packed[..]);
    while let Some((len, after)) = rest.split_first_chunk() {
        let word;
        (word, rest) = after.split_at_checked(u32::from_be_bytes(*len) as usize).ok_or_else(unreadable)?;
        words.push(packed.slice_ref(word));
    }
    Ok(words)
}
