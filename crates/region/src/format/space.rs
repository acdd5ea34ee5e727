//! Key spaces: the separate ordered maps of a region.

use smallvec::SmallVec;

/// The format has room for this many spaces.
pub const SPACES: usize = 16;

/// A space's byte, then the caller's key. All spaces share one tree.
pub type Key = SmallVec<[u8; 32]>;

/// The numbers are stored, so they never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Space {
    Records = 0,
    Files = 1,
    Extents = 2,
    Buckets = 3,
    Uploads = 4,
    System = 5,
    /// The type and expiry of each Redis key that is more than a plain string.
    KeyMeta = 6,
    /// The members of hashes, lists, sets, sorted sets and streams.
    Fields = 7,
    /// Background work on Redis keys, in the order in which it falls due.
    Due = 8,
    /// The spare databases that are being emptied.
    Flush = 9,
    Volumes = 10,
    /// Which session holds each volume. A restore leaves this space out, and so ends them all.
    Holders = 11,
    /// The trees that keep sorted sets in order.
    Ranks = 12,
    /// The Lua scripts that Redis clients have loaded.
    Scripts = 13,
    /// Which [shelf](super::shelf) each database is on, once two have been swapped.
    Shelves = 14,
    /// The recent calls of S3 clients, so that each runs once.
    Calls = 15,
}

impl Space {
    pub const ALL: &[Self] = &[
        Self::Records,
        Self::Files,
        Self::Extents,
        Self::Buckets,
        Self::Uploads,
        Self::System,
        Self::KeyMeta,
        Self::Fields,
        Self::Due,
        Self::Flush,
        Self::Volumes,
        Self::Holders,
        Self::Ranks,
        Self::Scripts,
        Self::Shelves,
        Self::Calls,
    ];

    /// Spaces of bulk values, which stay where they were written unless they are very short. The others hold
    /// metadata, which listings read with the key, so their values of up to 1 KiB stay in the leaves.
    const BULK: &[Self] = &[Self::Records, Self::Extents, Self::Fields];
}

pub fn key(first: u8, key: &[u8]) -> Key {
    let mut whole = Key::with_capacity(key.len() + 1);
    whole.push(first);
    whole.extend_from_slice(key);
    whole
}

/// Whether the key's space holds metadata.
pub fn is_metadata(key: &[u8]) -> bool {
    !Space::BULK.iter().any(|&space| space as usize == super::shelf::space_of(key[0]))
}
