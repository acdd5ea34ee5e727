//! Bloom filters over the keys of one leaf. They are stored, so the hash and the probes are part of the format.

use super::entry::{MAX_INLINE_BYTES, POINTER_BYTES};

/// About one key in a hundred that is absent passes.
const BITS_PER_KEY: usize = 10;
const PROBES: u32 = 6;

#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// The byte and the bit of each probe, in a filter of `len` bytes.
    fn probes(self, len: usize) -> impl Iterator<Item = (usize, u8)> {
        let (first, stride) = (self.0 as u32, (self.0 >> 32) as u32);
        (0..PROBES).map(move |probe| {
            let bit = (u64::from(first.wrapping_add(stride.wrapping_mul(probe))) * 8 * len as u64) >> 32;
            ((bit / 8) as usize, 1 << (bit % 8))
        })
    }

    /// False only if the filter was built without this key. An empty filter passes everything.
    pub fn passes(self, filter: &[u8]) -> bool {
        filter.is_empty() || self.probes(filter.len()).all(|(byte, bit)| filter[byte] & bit != 0)
    }
}

/// Appends a filter that passes all of `keys`, and fits in an entry beside a pointer.
pub fn build(keys: &[KeyHash], out: &mut Vec<u8>) {
    let (start, len) =
        (out.len(), (keys.len() * BITS_PER_KEY).div_ceil(8).min(MAX_INLINE_BYTES - POINTER_BYTES));
    out.resize(start + len, 0);
    keys.iter().flat_map(|key| key.probes(len)).for_each(|(byte, bit)| out[start + byte] |= bit);
}
