//! Sets: the members fill slots from 0, and each member's name leads to its slot.
//!
//! The last member takes the slot of one that is removed. So a random choice is even and takes one lookup, and a scan from the
//! last slot down misses no member that stays. To others, one that a `MULTI` or a script removes and adds again has stayed,
//! so it goes back to its [slot](super::homes).

use std::ops::Range;

use bytes::Bytes;
use keelbox_enclave::{Blob, Txn, records::pack};

use super::{
    End, Header, Keyspace, Kind, Result,
    collection::{name_in, name_of, numbers, unpack, unreadable},
};

/// The first bytes of its entries' names.
const SLOT: u8 = 0;
const MEMBER: u8 = 1;
const SLOT_BYTES: usize = size_of::<u64>();

pub struct Set(pub Header<0>);

fn slot_name(slot: u64) -> Vec<u8> {
    pack(SLOT, &[slot], b"")
}

impl Set {
    /// An empty one if the key is missing.
    pub fn open(keys: &mut Keyspace, key: &[u8]) -> Result<Self> {
        keys.open(key, Kind::Set).map(Self)
    }

    /// The entry that is read to find a member.
    pub fn entry_of(member: &Bytes) -> Bytes {
        pack(MEMBER, &[], &name_of(member)).into()
    }

    fn entry_in(txn: &mut Txn, member: &Bytes) -> Result<Vec<u8>> {
        Ok(pack(MEMBER, &[], &name_in(txn, member)?))
    }

    pub fn contains(&self, txn: &mut Txn, member: &Bytes) -> Result<bool> {
        let entry = Self::entry_in(txn, member)?;
        Ok(self.0.entries.blob(txn, &entry)?.is_some())
    }

    /// A member, which must be there, and is not read.
    pub fn get(&self, txn: &mut Txn, slot: u64) -> Result<Blob> {
        self.0.entries.blob(txn, &slot_name(slot))?.ok_or_else(unreadable)
    }

    /// The same for one of the [`rounds`](super::rounds).
    pub fn range(&self, txn: &mut Txn, slots: Range<u64>) -> Result<Vec<Blob>> {
        let count = (slots.end - slots.start) as usize;
        let rows = self.0.entries.scan(txn, &slot_name(slots.start), Some(&slot_name(slots.end)), count)?;
        Ok(rows.into_iter().map(|(_, member)| member).collect())
    }

    /// Members whose [homes](super::homes) are below `end`, highest first, and not read. Each comes with the `end` of a scan that
    /// stops short of it. There are more than `limit`, or the scan goes on from the `end` that is returned.
    pub fn by_home(&self, keys: &mut Keyspace, end: u64, limit: usize) -> Result<(Vec<(u64, Blob)>, u64)> {
        let slots = End::High.of(self.0.len.min(end), limit as u64);
        let mut members = Vec::from_iter((slots.start + 1..).zip(self.range(keys.txn, slots.clone())?));
        if let Some(homes) = keys.homes.as_mut().and_then(|homes| homes.of(self)) {
            members.retain(|(end, _)| !homes.has_guest(end - 1));
            for (home, slot) in homes.scan(slots.start..end).take(limit + 1) {
                members.push((home + 1, self.get(keys.txn, slot)?));
            }
        }
        members.sort_unstable_by_key(|(end, _)| std::cmp::Reverse(*end));
        Ok((members, slots.start))
    }

    /// Up to `limit` members in the order of their names, from the name `from` on. They are not read.
    pub fn by_name(&self, txn: &mut Txn, from: &[u8], limit: usize) -> Result<Vec<(Bytes, Blob)>> {
        let rows = self.0.entries.scan(txn, &pack(MEMBER, &[], from), None, limit)?;
        rows.iter()
            .map(|(name, slot)| {
                let ([slot], _) = unpack(&txn.read(slot)?)?;
                Ok((name.slice(1..), self.get(txn, slot)?))
            })
            .collect()
    }

    /// Says whether it is new.
    pub fn add(&mut self, keys: &mut Keyspace, member: &Bytes) -> Result<bool> {
        let txn = &mut *keys.txn;
        let mut entry = Self::entry_in(txn, member)?;
        if self.0.entries.blob(txn, &entry)?.is_some() {
            return Ok(false);
        }
        let (mut member, mut entry_len) = (Blob::prepare(member.clone()), None);
        let homes = keys.homes.as_mut().and_then(|homes| homes.of(self)).map(|homes| homes.add(&entry));
        // Whoever has taken its home goes to their own, and so on, so that none ends above the slot that it began in.
        for home in homes.unwrap_or_default() {
            let guest = self.get(txn, home)?;
            let guest_member = txn.read(&guest)?;
            self.0.entries.put(txn, &entry, entry_len, Bytes::from(numbers(&[home])))?;
            self.0.entries.put(txn, &slot_name(home), Some(guest.len()), member)?;
            (entry, member, entry_len) = (Self::entry_in(txn, &guest_member)?, guest, Some(SLOT_BYTES));
        }
        let Header { entries, len, .. } = &mut self.0;
        entries.put(txn, &entry, entry_len, Bytes::from(numbers(&[*len])))?;
        entries.put(txn, &slot_name(*len), None, member)?;
        *len += 1;
        Ok(true)
    }

    /// Says whether it was there.
    pub fn remove(&mut self, keys: &mut Keyspace, member: &Bytes) -> Result<bool> {
        let txn = &mut *keys.txn;
        let entry = Self::entry_in(txn, member)?;
        let Some(slot) = self.0.entries.get(txn, &entry)? else { return Ok(false) };
        let (([slot], _), last) = (unpack(&slot)?, self.0.len.checked_sub(1).ok_or_else(unreadable)?);
        let mut last_len = member.len();
        if slot != last {
            let moved = self.get(txn, last)?;
            let moved_member = txn.read(&moved)?;
            let moved_entry = Self::entry_in(txn, &moved_member)?;
            last_len = moved.len();
            self.0.entries.put(txn, &moved_entry, Some(SLOT_BYTES), Bytes::from(numbers(&[slot])))?;
            self.0.entries.put(txn, &slot_name(slot), Some(member.len()), moved)?;
        }
        self.0.entries.delete(txn, &entry, SLOT_BYTES)?;
        self.0.entries.delete(txn, &slot_name(last), last_len)?;
        if let Some(homes) = &mut keys.homes {
            homes.remove(self, entry, slot);
        }
        self.0.len = last;
        Ok(true)
    }
}
