//! Shelves: the spaces of Redis keys exist many times over, and each database is one such set.
//!
//! Shelf 0 has the spaces' own bytes, and the others follow the last space. So swapping two databases moves no key.

use super::space::{
    SPACES,
    Space::{self, Due, Fields, KeyMeta, Ranks, Records},
};

/// Those that clients can select. As many spare ones follow, in which flushed keys wait to be deleted.
pub const DATABASES: u8 = 16;
pub const SHELVES: usize = 2 * DATABASES as usize;
/// The spaces that each shelf has, in the order of their bytes.
const SHELVED: [Space; 5] = [Records, KeyMeta, Due, Fields, Ranks];
/// So many of those have a count of keys for each shelf. The others have one for all.
pub const COUNTED: usize = 3;
/// No key begins with this byte, or a later one.
pub const END: usize = SPACES + (SHELVES - 1) * SHELVED.len();

/// Each database's shelf.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Shelves(pub [u8; SHELVES]);

impl Default for Shelves {
    fn default() -> Self {
        Self(std::array::from_fn(|database| database as u8))
    }
}

impl Shelves {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let has_all = (0..SHELVES as u8).all(|shelf| bytes.contains(&shelf));
        bytes.try_into().ok().filter(|_| has_all).map(Self)
    }
}

/// The first byte of the keys of a space. `shelf` is asked only if the space has shelves.
pub fn byte(space: Space, shelf: impl FnOnce() -> u8) -> u8 {
    match SHELVED.iter().position(|it| *it == space).map(|index| (usize::from(shelf()), index)) {
        Some((shelf @ 1.., index)) => (SPACES + (shelf - 1) * SHELVED.len() + index) as u8,
        _ => space as u8,
    }
}

/// For a byte of a later shelf than the first: which of those, and which of its spaces.
pub fn split(byte: u8) -> Option<(usize, usize)> {
    usize::from(byte).checked_sub(SPACES).map(|it| (it / SHELVED.len(), it % SHELVED.len()))
}

/// The number of the space whose keys begin with this byte.
pub fn space_of(byte: u8) -> usize {
    split(byte).map_or(byte.into(), |(_, index)| SHELVED[index] as usize)
}

/// The shelf whose `Records` begin with this byte.
pub fn of_records(byte: u8) -> Option<u8> {
    (space_of(byte) == Records as usize).then(|| split(byte).map_or(0, |(later, _)| later as u8 + 1))
}
