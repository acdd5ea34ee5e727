//! Entries: a key with a value, a pointer or a deletion. Commits, leaves and branches are all runs of them,
//! so a checkpoint moves them without decoding.

use serde::{Deserialize, Serialize};

pub use super::space::{Key, is_metadata};
use super::{
    frame::Place,
    shelf::{self, COUNTED, SHELVES},
    space::{SPACES, Space},
};
use crate::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

const HEADER_BYTES: usize = 4;
pub const POINTER_BYTES: usize = 28;
/// The most that an entry takes besides the caller's key and value.
pub const MAX_OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + POINTER_BYTES;
const DELETED: u16 = 0xffff;
const POINTER: u16 = 0xfffe;
pub const MAX_INLINE_BYTES: usize = 1024;

#[derive(Clone, Copy)]
pub enum Payload<'a> {
    Deleted,
    Inline(&'a [u8]),
    Pointer(Place),
}

pub fn push(out: &mut Vec<u8>, key: &[u8], payload: Payload<'_>) {
    let tag = match payload {
        Payload::Deleted => DELETED,
        Payload::Pointer(_) => POINTER,
        Payload::Inline(value) => value.len() as u16,
    };
    out.extend_from_slice(&(key.len() as u16).to_le_bytes());
    out.extend_from_slice(&tag.to_le_bytes());
    out.extend_from_slice(key);
    match payload {
        Payload::Deleted => {}
        Payload::Inline(value) => out.extend_from_slice(value),
        Payload::Pointer(place) => out.extend_from_slice(&encode_pointer(&place)),
    }
}

pub fn encode_pointer(place: &Place) -> [u8; POINTER_BYTES] {
    let mut bytes = [0; POINTER_BYTES];
    for (to, word) in bytes.chunks_mut(4).zip([place.segment, place.offset, place.len]) {
        to.copy_from_slice(&word.to_le_bytes());
    }
    bytes[12..].copy_from_slice(&place.digest);
    bytes
}

pub fn decode_pointer(bytes: &[u8; POINTER_BYTES]) -> Place {
    let word = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().expect("four bytes"));
    let digest = bytes[12..].try_into().expect("the rest is the digest");
    Place { segment: word(0), offset: word(4), len: word(8), digest }
}

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub raw: &'a [u8],
    pub key: &'a [u8],
    tag: u16,
}

impl<'a> Entry<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let &[a, b, c, d] = bytes.first_chunk()?;
        let key_end = HEADER_BYTES + usize::from(u16::from_le_bytes([a, b]));
        let tag = u16::from_le_bytes([c, d]);
        let payload_bytes = match tag {
            DELETED => 0,
            POINTER => POINTER_BYTES,
            inline => usize::from(inline),
        };
        let raw = bytes.get(..key_end + payload_bytes)?;
        Some(Self { raw, key: &raw[HEADER_BYTES..key_end], tag })
    }

    /// The entry that starts at `at` in a run that [`is_valid`].
    pub fn at(run: &'a [u8], at: u32) -> Self {
        Self::parse(&run[at as usize..]).expect("the run was checked")
    }

    /// The key of [`Entry::at`], which takes less to find.
    pub fn key_at(run: &'a [u8], at: u32) -> &'a [u8] {
        let bytes = &run[at as usize..];
        &bytes[HEADER_BYTES..][..usize::from(u16::from_le_bytes([bytes[0], bytes[1]]))]
    }

    pub fn payload_bytes(&self) -> &'a [u8] {
        &self.raw[HEADER_BYTES + self.key.len()..]
    }

    pub fn payload(&self) -> Payload<'a> {
        let bytes = self.payload_bytes();
        match self.tag {
            DELETED => Payload::Deleted,
            POINTER => Payload::Pointer(decode_pointer(bytes.try_into().expect("it was parsed"))),
            _ => Payload::Inline(bytes),
        }
    }

    pub fn is_pointer(&self) -> bool {
        self.tag == POINTER
    }

    pub fn is_deletion(&self) -> bool {
        self.tag == DELETED
    }

    pub fn pointer(&self) -> Option<Place> {
        match self.payload() {
            Payload::Pointer(place) => Some(place),
            _ => None,
        }
    }

    /// The value's length, or `None` for a deletion.
    pub fn size(&self) -> Size {
        match self.payload() {
            Payload::Deleted => None,
            Payload::Inline(value) => Some(value.len() as u32),
            Payload::Pointer(place) => Some(place.len),
        }
    }
}

/// The entries of a run, each with its position.
pub fn entries(run: &[u8]) -> impl Iterator<Item = (u32, Entry<'_>)> + Clone {
    let mut next = 0;
    std::iter::from_fn(move || {
        let at = next;
        let entry = Entry::parse(&run[at..])?;
        next += entry.raw.len();
        Some((at as u32, entry))
    })
}

impl Entry<'_> {
    pub fn is_valid(&self) -> bool {
        self.key.first().is_some_and(|&space| usize::from(space) < shelf::END)
            && self.key.len() <= MAX_KEY_BYTES + 1
            && match self.tag {
                DELETED => true,
                POINTER => self.payload_bytes()[8..]
                    .first_chunk()
                    .is_some_and(|len| u32::from_le_bytes(*len) <= MAX_VALUE_BYTES as u32),
                inline => usize::from(inline) <= MAX_INLINE_BYTES,
            }
    }
}

pub fn is_valid(run: &[u8]) -> bool {
    let valid = entries(run).take_while(|(_, entry)| entry.is_valid());
    valid.map(|(_, entry)| entry.raw.len()).sum::<usize>() == run.len()
}

/// The length of a key's value, or `None` if the key is absent.
pub type Size = Option<u32>;

/// Keys in each space, and the bytes of all keys and values; or a change in those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub counts: [i64; SPACES],
    pub bytes: i64,
    /// The counts of the shelves after the first.
    #[serde(skip)]
    pub shelved: [[i64; COUNTED]; SHELVES - 1],
}

impl Totals {
    pub fn keys(&self) -> i64 {
        self.counts.iter().chain(self.shelved.as_flattened()).sum()
    }

    /// Of the keys that begin with this byte.
    pub fn count(&self, first: u8) -> i64 {
        match shelf::split(first) {
            Some((shelf, index @ ..COUNTED)) => self.shelved[shelf][index],
            _ => self.counts[shelf::space_of(first)],
        }
    }

    pub fn replace(&mut self, key: &[u8], old: Size, new: Size) {
        let bytes = |size: Size| size.map_or(0, |size| key.len() as i64 - 1 + i64::from(size));
        let count = match shelf::split(key[0]) {
            Some((shelf, index @ ..COUNTED)) => &mut self.shelved[shelf][index],
            _ => &mut self.counts[shelf::space_of(key[0])],
        };
        *count += i64::from(new.is_some()) - i64::from(old.is_some());
        // No client can delete these entries.
        if ![Space::Shelves as u8, Space::Calls as u8].contains(&key[0]) {
            self.bytes += bytes(new) - bytes(old);
        }
    }
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        let add =
            |counts: &mut [i64], more: &[i64]| counts.iter_mut().zip(more).for_each(|(it, more)| *it += more);
        add(&mut self.counts, &other.counts);
        add(self.shelved.as_flattened_mut(), other.shelved.as_flattened());
        self.bytes += other.bytes;
    }
}
