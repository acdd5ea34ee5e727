//! The ciphertext that rides with anchors whose versions are not durable yet. No I/O.
//!
//! Each such slot has one **parcel**, which the ledger never looks into. An anchor's cargo is the parcels of all the slots
//! after its generation's newest **word**, up to its own. So the number of parcels says where the word is.

use std::{fmt, iter};

use bytes::Bytes;
use keelbox_chain::Slot;
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize, Serializer};

/// The most bytes, and the most slots, that one tenant has without a word.
pub const MAX_TENANT_CARGO: usize = 256 << 10;
pub const MAX_RIDING_SLOTS: u64 = 256;
/// The most bytes that one pipe has without a word.
pub const MAX_HOST_CARGO: usize = 2 << 20;
pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

/// The parcels of consecutive slots, oldest first, each after its length as a little-endian `u32`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "&[u8]", bound(deserialize = "'de: 'a"))]
pub struct Parcels<'a> {
    count: u64,
    bytes: &'a [u8],
}

/// What comes with an anchor, in a message or a file. The default is that of a bare one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load<'a> {
    /// The slots after the word, up to the anchor's own.
    pub riding: u64,
    /// Those of the last few. The receiver must have the others.
    #[serde(borrow)]
    pub parcels: Parcels<'a>,
}

/// All the parcels of one anchor.
#[derive(Clone, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Cargo {
    count: u64,
    bytes: Vec<u8>,
}

impl<'a> Parcels<'a> {
    pub fn count(self) -> u64 {
        self.count
    }

    pub fn size(self) -> usize {
        self.bytes.len()
    }

    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.bytes;
        iter::from_fn(move || {
            let length = u32::from_le_bytes(*rest.split_off(..LENGTH_BYTES)?.first_chunk()?);
            rest.split_off(..length as usize)
        })
    }

    /// The earlier ones, and at most the last `count`.
    pub fn split_last(self, count: u64) -> (Self, Self) {
        let earlier = self.count.saturating_sub(count);
        let size = self.iter().take(earlier as usize).map(|parcel| LENGTH_BYTES + parcel.len()).sum();
        let (before, after) = self.bytes.split_at(size);
        (Self { count: earlier, bytes: before }, Self { count: self.count - earlier, bytes: after })
    }
}

impl Load<'_> {
    /// The word, if this came with the anchor in `slot`.
    pub fn word(self, slot: Slot) -> Slot {
        Slot(slot.0.saturating_sub(self.riding))
    }

    /// The same word, for a receiver that lacks only the last `count` parcels.
    pub fn with_last(self, count: u64) -> Self {
        Self { parcels: self.parcels.split_last(count).1, ..self }
    }
}

impl Cargo {
    pub fn parcels(&self) -> Parcels<'_> {
        Parcels { count: self.count, bytes: &self.bytes }
    }

    pub fn load(&self) -> Load<'_> {
        Load { riding: self.count, parcels: self.parcels() }
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// The word, if this is the cargo of the anchor in `newest`.
    pub fn word(&self, newest: Slot) -> Slot {
        self.load().word(newest)
    }

    /// Adds the next slot's parcel.
    pub fn push(&mut self, parcel: &[u8]) {
        self.bytes.reserve(LENGTH_BYTES + parcel.len());
        self.bytes.extend(u32::try_from(parcel.len()).expect("a commit is under 4 GiB").to_le_bytes());
        self.bytes.extend_from_slice(parcel);
        self.count += 1;
    }

    /// Drops what `word` covers of the cargo of the anchor in `newest`.
    pub fn release(&mut self, newest: Slot, word: Slot) {
        let (dropped, kept) = self.parcels().split_last(newest.0.saturating_sub(word.0));
        let size;
        (size, self.count) = (dropped.size(), kept.count);
        self.bytes.drain(..size);
        if self.count == 0 {
            self.bytes = Vec::new();
        }
    }

    /// The one way in which two rows of a generation combine: the later word, and all cargo after it. This is the cargo of
    /// the anchor in `newest`, and `load` came with that in `slot`. False, and no change, if the later of the two would be
    /// short of cargo or have too much.
    #[must_use]
    pub fn merge(&mut self, newest: Slot, slot: Slot, load: Load) -> bool {
        let word = self.word(newest).max(load.word(slot));
        let lacking = slot.0.saturating_sub(newest.max(word).0);
        let (dropped, kept) = self.parcels().split_last(newest.0.saturating_sub(word.0));
        let added = load.parcels.split_last(lacking).1;
        if (added.count < lacking && !planted::is_on(Bug::RiderSkipsCargo))
            || kept.size() + added.size() > MAX_TENANT_CARGO
            || kept.count + added.count > MAX_RIDING_SLOTS
        {
            return false;
        }
        let size;
        (size, self.count) = (dropped.size(), kept.count + added.count);
        if self.count == 0 || (load.riding == 0 && planted::is_on(Bug::BareDropsLaterCargo)) {
            *self = Self::default();
        } else {
            self.bytes.drain(..size);
            self.bytes.extend_from_slice(added.bytes);
        }
        true
    }
}

impl<'a> TryFrom<&'a [u8]> for Parcels<'a> {
    type Error = &'static str;

    fn try_from(bytes: &'a [u8]) -> Result<Self, Self::Error> {
        let each = Self { count: 0, bytes }.iter();
        let (count, size) =
            each.fold((0, 0), |(count, size), it| (count + 1, size + LENGTH_BYTES + it.len()));
        if size == bytes.len() { Ok(Self { count, bytes }) } else { Err("these are not parcels") }
    }
}

impl From<Parcels<'_>> for Cargo {
    fn from(Parcels { count, bytes }: Parcels) -> Self {
        Self { count, bytes: bytes.to_vec() }
    }
}

impl TryFrom<Bytes> for Cargo {
    type Error = &'static str;

    fn try_from(bytes: Bytes) -> Result<Self, Self::Error> {
        Ok(Self { count: Parcels::try_from(&bytes[..])?.count, bytes: bytes.into() })
    }
}

impl<Parcel: AsRef<[u8]>> FromIterator<Parcel> for Cargo {
    fn from_iter<I: IntoIterator<Item = Parcel>>(parcels: I) -> Self {
        let mut cargo = Self::default();
        parcels.into_iter().for_each(|parcel| cargo.push(parcel.as_ref()));
        cargo
    }
}

impl Serialize for Parcels<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(self.bytes)
    }
}

impl Serialize for Cargo {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.parcels().serialize(to)
    }
}

impl fmt::Debug for Cargo {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} parcels in {} bytes", self.count, self.size())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each slot's parcel is its number, that many times.
    fn between(word: u64, anchor: u64) -> Cargo {
        (word + 1..=anchor).map(|slot| vec![slot as u8; slot as usize]).collect()
    }

    #[test]
    fn rows_combine_to_the_later_anchor_the_later_word_and_all_between_or_not_at_all() {
        let rows = || (1..6).flat_map(|anchor| (1..=anchor).map(move |word| (word, anchor)));
        for ((my_word, newest), (word, slot)) in rows().flat_map(|mine| rows().map(move |it| (mine, it))) {
            for sent in 0..=slot - word {
                let (mut mine, theirs) = (between(my_word, newest), between(word, slot));
                let is_whole = (my_word.max(word) + 1..=slot).all(|it| it <= newest || it > slot - sent);
                assert_eq!(mine.merge(Slot(newest), Slot(slot), theirs.load().with_last(sent)), is_whole);
                let (word, slot) = if is_whole { (word, slot) } else { (0, 0) };
                assert_eq!(mine, between(my_word.max(word), newest.max(slot)));
            }
        }
    }

    #[test]
    fn no_row_passes_its_limits() {
        let (full, long) = (vec![0; MAX_TENANT_CARGO - LENGTH_BYTES], MAX_RIDING_SLOTS);
        for mut cargo in [Cargo::from_iter([full]), between(0, long)] {
            let (next, riding) = (Cargo::from_iter([b""]), cargo.count);
            assert!(!cargo.merge(Slot(long), Slot(long + 1), Load { riding: riding + 1, ..next.load() }));
            assert!(cargo.merge(Slot(long), Slot(long + 1), Load { riding, ..next.load() }));
        }
    }

    #[test]
    fn only_whole_parcels_are_read() {
        let cargo = between(0, 3);
        let read = (0..=cargo.size()).filter_map(|size| Parcels::try_from(&cargo.bytes[..size]).ok());
        assert!(read.map(Cargo::from).eq((0..=3).map(|anchor| between(0, anchor))));
    }
}
