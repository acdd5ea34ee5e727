//! Keys, and values that name the write they came from.
//!
//! A value is its write's tick, then noise seeded by the tick, the length, the tenant and the key. So it is
//! fresh and incompressible, and a reader can check every byte without having kept it.

use std::ops::RangeInclusive;

use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

use crate::oracle::Tick;

pub const LENGTHS: RangeInclusive<usize> = 16..=1 << 20;
/// The mean of [`mixed_length`].
pub const MEAN_MIXED_LENGTH: usize = 736;

/// 16 B to 4 KiB, with as many values in each doubling as in the next.
pub fn mixed_length(rng: &mut impl Rng) -> usize {
    rng.random_range(4.0..12.0_f64).exp2().round() as usize
}

/// A one-to-one shuffle, so that keys made one after another are far apart in key order.
fn scatter(number: u64) -> u64 {
    let mixed = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mixed ^ (mixed >> 32)
}

/// One key of one tenant.
#[derive(Clone, Copy)]
pub struct Key {
    pub tenant: usize,
    pub number: usize,
}

impl Key {
    /// The part of the key's name after the key space.
    pub fn suffix(self) -> [u8; 16] {
        let bits = scatter(self.number as u64);
        std::array::from_fn(|digit| b"0123456789abcdef"[(bits >> (60 - 4 * digit)) as usize & 15])
    }

    /// Whether it is among a `share` of the keys, which is spread evenly over the popular and the rest.
    pub fn is_among(self, share: f64) -> bool {
        ((self.tenant + self.number) as f64 * 0.618_034).fract() < share
    }

    /// Appends the `length` bytes that the write sent at `tick` stores.
    pub fn append_value(self, tick: Tick, length: usize, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&tick.to_le_bytes());
        out.resize(start + length, 0);
        let seed =
            [self.tenant, self.number, length].iter().fold(tick, |seed, part| scatter(seed) ^ *part as u64);
        SmallRng::seed_from_u64(seed).fill_bytes(&mut out[start + size_of::<Tick>()..]);
    }

    /// The tick of the write that stored `value` under this key, if any write could have.
    pub fn writer_of(self, value: &[u8], scratch: &mut Vec<u8>) -> Option<Tick> {
        let tick = Tick::from_le_bytes(*value.first_chunk()?);
        scratch.clear();
        self.append_value(tick, value.len(), scratch);
        (LENGTHS.contains(&value.len()) && scratch == value).then_some(tick)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_recognised_only_whole_and_under_its_own_key() {
        let (key, scratch, mut value) = (Key { tenant: 1, number: 2 }, &mut Vec::new(), Vec::new());
        key.append_value(77, 100, &mut value);
        assert_eq!(key.writer_of(&value, scratch), Some(77));
        assert_eq!(key.writer_of(&value[..99], scratch), None);
        assert_eq!(key.writer_of(&value[..8], scratch), None);
        assert_eq!(Key { tenant: 2, ..key }.writer_of(&value, scratch), None);
        assert_eq!(Key { number: 3, ..key }.writer_of(&value, scratch), None);
        value[50] ^= 1;
        assert_eq!(key.writer_of(&value, scratch), None);
    }

    #[test]
    fn mixed_lengths_have_the_stated_range_and_mean() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let lengths: Vec<usize> = (0..200_000).map(|_| mixed_length(rng)).collect();
        assert!(lengths.iter().all(|length| (16..=4096).contains(length)));
        assert!((lengths.iter().sum::<usize>() / lengths.len()).abs_diff(MEAN_MIXED_LENGTH) < 10);
    }
}
