//! A stream's consumer groups, their consumers, and the entries that those have been given and not acknowledged.

use std::ops::RangeInclusive;

use bytes::Bytes;
use keelbox_enclave::{Txn, records::pack};

use super::{
    End, Keyspace, Kind, ROUND_MEMBERS, Result, after, after_prefix,
    collection::{expect_entries, numbers, unpack, unreadable},
    stream::{CONSUMER, CONSUMERS_PENDING, GROUP, GROUPS_PENDING, Id, Shelf, Stream, Walk},
};

/// Stands for `None` among stored numbers.
const NONE: u64 = u64::MAX;
/// How many of its stream's entries a delivery takes.
const DELIVERY_ENTRIES: u64 = 3;
/// The most entries of a group or a consumer that are deleted along with it.
const DELETED_AT_ONCE: u64 = 10_000;
/// Leaving a consumer's entries to the background counts as deleting this many.
const CONSUMER_WORK: u64 = 10;

fn known(number: u64) -> Option<u64> {
    (number != NONE).then_some(number)
}

#[derive(Default)]
pub struct Group {
    pub name: Bytes,
    number: u64,
    pub last_delivered: Id,
    /// How many entries the stream had had by that one, if that is known.
    pub entries_read: Option<u64>,
    pub pending: u64,
    pub consumers: u64,
    is_stored: bool,
}

#[derive(Default)]
pub struct Consumer {
    pub name: Bytes,
    number: u64,
    /// The ledger's time when it last asked for entries, and when it last got some.
    pub seen: u64,
    pub active: Option<u64>,
    pub pending: u64,
    pub is_stored: bool,
}

/// An entry that awaits its acknowledgement.
#[derive(Clone)]
pub struct Delivery {
    pub consumer: Bytes,
    /// The ledger's time when it was last delivered.
    pub time: u64,
    pub count: u64,
}

impl Delivery {
    fn encode(&self) -> Bytes {
        [&numbers(&[self.time, self.count]), &self.consumer[..]].concat().into()
    }
}

impl Consumer {
    fn decode(name: Bytes, stored: &[u8]) -> Result<Self> {
        let ([number, seen, active, pending], _) = unpack(stored)?;
        Ok(Self { name, number, seen, active: known(active), pending, is_stored: true })
    }

    fn shelf(&self) -> Shelf {
        Shelf { section: CONSUMERS_PENDING, owner: Some(self.number), goes_both_ways: false }
    }

    pub fn walk(&self, stream: &Stream, ids: RangeInclusive<Id>, limit: u64) -> Walk {
        self.shelf().walk(stream.header.entries, ids, End::Low, limit.min(self.pending))
    }
}

impl Stream {
    pub fn group(&self, txn: &mut Txn, name: &Bytes) -> Result<Option<Group>> {
        let stored = self.header.entries.get(txn, &pack(GROUP, &[], name))?;
        stored.map(|stored| Group::decode(name.clone(), &stored)).transpose()
    }

    /// It has yet to be [saved](Group::save).
    pub fn new_group(&mut self, txn: &mut Txn, name: &Bytes) -> Result<Group> {
        Ok(Group { name: name.clone(), number: self.next_number(txn)?, ..Group::default() })
    }

    /// A round of them in order: the first, or those after one.
    pub fn groups(&self, txn: &mut Txn, last: Option<&Group>) -> Result<Vec<Group>> {
        self.list(txn, &[GROUP], last.map(|last| &last.name), Group::decode)
    }

    fn next_number(&mut self, txn: &mut Txn) -> Result<u64> {
        Ok(self.count(txn, |counters| counters.last_number += 1)?.last_number)
    }

    fn list<T>(
        &self,
        txn: &mut Txn,
        prefix: &[u8],
        last: Option<&Bytes>,
        decode: fn(Bytes, &[u8]) -> Result<T>,
    ) -> Result<Vec<T>> {
        let from = [prefix, &last.map(|last| after(last)).unwrap_or_default()].concat();
        let rows =
            self.header.entries.scan(txn, &from, after_prefix(prefix).as_deref(), ROUND_MEMBERS as usize)?;
        rows.into_iter()
            .map(|(name, stored)| decode(name.slice(prefix.len()..), &txn.read(&stored)?))
            .collect()
    }

    fn put_numbers(
        &mut self,
        txn: &mut Txn,
        name: &[u8],
        is_stored: &mut bool,
        stored: &[u64],
    ) -> Result<()> {
        let old_len = std::mem::replace(is_stored, true).then_some(size_of_val(stored));
        self.header.entries.put(txn, name, old_len, Bytes::from(numbers(stored)))
    }
}

impl Group {
    const BYTES: usize = size_of::<[u64; 6]>();
    const CONSUMER_BYTES: usize = size_of::<[u64; 4]>();

    fn decode(name: Bytes, stored: &[u8]) -> Result<Self> {
        let ([number, millis, sequence, read, pending, consumers], _) = unpack(stored)?;
        let (last_delivered, entries_read) = (Id::new(millis, sequence), known(read));
        Ok(Self { name, number, last_delivered, entries_read, pending, consumers, is_stored: true })
    }

    pub fn save(&mut self, txn: &mut Txn, stream: &mut Stream) -> Result<()> {
        let ([millis, sequence], read) = (self.last_delivered.halves(), self.entries_read.unwrap_or(NONE));
        let stored = [self.number, millis, sequence, read, self.pending, self.consumers];
        stream.put_numbers(txn, &pack(GROUP, &[], &self.name), &mut self.is_stored, &stored)
    }

    /// How many of its stream's entries it takes.
    pub(super) fn entries(&self) -> u64 {
        1 + self.consumers + DELIVERY_ENTRIES * self.pending
    }

    /// A large one leaves its entries to the background. No later group or consumer gets their numbers.
    pub fn delete(mut self, keys: &mut Keyspace, stream: &Stream) -> Result<()> {
        let (entries, is_large) = (stream.header.entries, self.entries() > DELETED_AT_ONCE);
        expect_entries(
            keys.txn,
            if is_large { self.entries().min(CONSUMER_WORK * self.consumers) } else { self.entries() },
        )?;
        let mut round = self.list_consumers(keys.txn, stream, None)?;
        while !round.is_empty() {
            for consumer in &round {
                if !is_large {
                    self.delete_consumer_at_once(keys.txn, stream, consumer)?;
                } else if consumer.pending > 0 {
                    entries.discard_part(keys, CONSUMERS_PENDING, consumer.number)?;
                }
            }
            round = self.list_consumers(keys.txn, stream, round.last())?;
        }
        if is_large {
            self.discard_parts(keys, stream)?;
        }
        entries.delete(keys.txn, &pack(GROUP, &[], &self.name), Self::BYTES)
    }

    /// Leaves all that lies under its number to the background.
    fn discard_parts(&self, keys: &mut Keyspace, stream: &Stream) -> Result<()> {
        [CONSUMER, GROUPS_PENDING, GROUPS_PENDING + 1]
            .into_iter()
            .try_for_each(|section| stream.header.entries.discard_part(keys, section, self.number))
    }

    fn consumer_name(&self, name: &[u8]) -> Vec<u8> {
        pack(CONSUMER, &[self.number], name)
    }

    pub fn consumer(&self, txn: &mut Txn, stream: &Stream, name: &Bytes) -> Result<Option<Consumer>> {
        let stored = stream.header.entries.get(txn, &self.consumer_name(name))?;
        stored.map(|stored| Consumer::decode(name.clone(), &stored)).transpose()
    }

    /// Finds a consumer or adds it. A new one has yet to be saved, and so has the group then.
    pub fn join(&mut self, txn: &mut Txn, stream: &mut Stream, name: &Bytes) -> Result<Consumer> {
        if let Some(consumer) = self.consumer(txn, stream, name)? {
            return Ok(consumer);
        }
        self.consumers += 1;
        Ok(Consumer { name: name.clone(), number: stream.next_number(txn)?, ..Consumer::default() })
    }

    /// A round of them in order: the first, or those after one.
    pub fn list_consumers(
        &self,
        txn: &mut Txn,
        stream: &Stream,
        last: Option<&Consumer>,
    ) -> Result<Vec<Consumer>> {
        stream.list(txn, &self.consumer_name(b""), last.map(|last| &last.name), Consumer::decode)
    }

    pub fn save_consumer(&self, txn: &mut Txn, stream: &mut Stream, consumer: &mut Consumer) -> Result<()> {
        let stored = [consumer.number, consumer.seen, consumer.active.unwrap_or(NONE), consumer.pending];
        stream.put_numbers(txn, &self.consumer_name(&consumer.name), &mut consumer.is_stored, &stored)
    }

    /// What it has pending is forgotten. If that is much, and most of the group's, the others go to a new number, and the
    /// old one is left to the background. The group has yet to be saved.
    pub fn delete_consumer(
        &mut self,
        keys: &mut Keyspace,
        stream: &mut Stream,
        consumer: &Consumer,
    ) -> Result<()> {
        let (pending, consumers) =
            (self.pending.saturating_sub(consumer.pending), self.consumers.saturating_sub(1));
        let is_large = DELIVERY_ENTRIES * consumer.pending > DELETED_AT_ONCE;
        if !is_large || !keys.should_copy(Kind::Stream, pending + consumers, consumer.pending)? {
            return self.delete_consumer_at_once(keys.txn, stream, consumer);
        }
        let (name, number) = (self.name.clone(), stream.next_number(keys.txn)?);
        let old = std::mem::replace(self, Self { name, number, pending, consumers, ..*self });
        let mut round = old.list_consumers(keys.txn, stream, None)?;
        while !round.is_empty() {
            for other in round.iter().filter(|other| other.name != consumer.name) {
                self.copy_consumer(keys.txn, stream, &old, other)?;
            }
            round = old.list_consumers(keys.txn, stream, round.last())?;
        }
        stream.header.entries.discard_part(keys, CONSUMERS_PENDING, consumer.number)?;
        old.discard_parts(keys, stream)
    }

    /// Its own list of entries stays where it is.
    fn copy_consumer(
        &self,
        txn: &mut Txn,
        stream: &mut Stream,
        from: &Self,
        consumer: &Consumer,
    ) -> Result<()> {
        let mut pending = consumer.walk(stream, Id::ALL, u64::MAX);
        while let Some((id, _)) = pending.next(txn)? {
            // A dry run may find it gone at this second look.
            if let Some(delivery) = from.delivery(txn, stream, id)? {
                self.shelf().add(txn, &mut stream.header.entries, id, delivery.encode())?;
            }
        }
        self.save_consumer(
            txn,
            stream,
            &mut Consumer { name: consumer.name.clone(), is_stored: false, ..*consumer },
        )
    }

    fn delete_consumer_at_once(&mut self, txn: &mut Txn, stream: &Stream, consumer: &Consumer) -> Result<()> {
        expect_entries(txn, DELIVERY_ENTRIES * consumer.pending)?;
        let (mut pending, entries) = (consumer.walk(stream, Id::ALL, u64::MAX), stream.header.entries);
        let len = Delivery { consumer: consumer.name.clone(), time: 0, count: 0 }.encode().len();
        while let Some((id, _)) = pending.next(txn)? {
            consumer.shelf().remove(txn, entries, id, 0)?;
            self.shelf().remove(txn, entries, id, len)?;
        }
        self.pending = self.pending.saturating_sub(consumer.pending);
        self.consumers = self.consumers.saturating_sub(1);
        entries.delete(txn, &self.consumer_name(&consumer.name), Self::CONSUMER_BYTES)
    }

    fn shelf(&self) -> Shelf {
        Shelf { section: GROUPS_PENDING, owner: Some(self.number), goes_both_ways: true }
    }

    pub fn walk(&self, stream: &Stream, ids: RangeInclusive<Id>, from: End, limit: u64) -> Walk {
        self.shelf().walk(stream.header.entries, ids, from, limit.min(self.pending))
    }

    pub fn delivery(&self, txn: &mut Txn, stream: &Stream, id: Id) -> Result<Option<Delivery>> {
        let Some(stored) = stream.header.entries.get(txn, &self.shelf().name(End::Low, id))? else {
            return Ok(None);
        };
        unpack(&stored)
            .map(|([time, count], name)| Some(Delivery { consumer: stored.slice_ref(name), time, count }))
    }

    /// Gives an entry to a consumer, which has yet to be saved, as has the group. `old` must be its [delivery](Self::delivery).
    pub fn deliver(
        &mut self,
        txn: &mut Txn,
        stream: &mut Stream,
        consumer: &mut Consumer,
        (id, old): (Id, Option<Delivery>),
        (time, count): (u64, u64),
    ) -> Result<()> {
        let new = Delivery { consumer: consumer.name.clone(), time, count }.encode();
        if let Some(old) = old {
            stream.header.entries.put(
                txn,
                &self.shelf().name(End::Low, id),
                Some(old.encode().len()),
                new,
            )?;
            if old.consumer == consumer.name {
                return Ok(());
            }
            self.take_back(txn, stream, id, &old)?;
        } else {
            self.shelf().add(txn, &mut stream.header.entries, id, new)?;
            self.pending += 1;
        }
        consumer.pending += 1;
        consumer.shelf().add(txn, &mut stream.header.entries, id, Bytes::new())
    }

    /// Ends a delivery. This saves its consumer, of which the caller must hold no unsaved copy.
    pub fn acknowledge(
        &mut self,
        txn: &mut Txn,
        stream: &mut Stream,
        id: Id,
        delivery: &Delivery,
    ) -> Result<()> {
        self.pending = self.pending.saturating_sub(1);
        self.shelf().remove(txn, stream.header.entries, id, delivery.encode().len())?;
        self.take_back(txn, stream, id, delivery)
    }

    fn take_back(&self, txn: &mut Txn, stream: &mut Stream, id: Id, delivery: &Delivery) -> Result<()> {
        let mut owner = self.consumer(txn, stream, &delivery.consumer)?.ok_or_else(unreadable)?;
        owner.pending = owner.pending.saturating_sub(1);
        owner.shelf().remove(txn, stream.header.entries, id, 0)?;
        self.save_consumer(txn, stream, &mut owner)
    }
}
