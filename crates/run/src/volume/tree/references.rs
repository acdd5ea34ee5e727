//! How many references the kernel holds to each inode.
//!
//! It may hold millions of inodes, as many as its memory allows, and none can be left out here. So the counts are
//! written in binary, with one compressed set for each digit. A digit that is set takes from one bit to two bytes.

use roaring::RoaringTreemap;

#[derive(Default)]
pub struct References {
    /// The inodes whose count has each digit, from the lowest.
    digits: Vec<RoaringTreemap>,
}

impl References {
    pub fn has(&self, number: u64) -> bool {
        self.digits.iter().any(|digit| digit.contains(number))
    }

    pub fn add(&mut self, number: u64) {
        for digit in &mut self.digits {
            if digit.insert(number) {
                return;
            }
            digit.remove(number);
        }
        self.digits.push([number].into());
    }

    /// Says whether these were the last.
    pub fn remove(&mut self, number: u64, count: u64) -> bool {
        let held = self.digits.iter().rfold(0, |sum, digit| sum << 1 | u64::from(digit.contains(number)));
        let left = held.saturating_sub(count);
        for (place, digit) in self.digits.iter_mut().enumerate() {
            match left >> place & 1 {
                0 => digit.remove(number),
                _ => digit.insert(number),
            };
        }
        held > 0 && left == 0
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn two_million_inodes_take_under_a_mebibyte() {
        let mut references = References::default();
        (0..2_000_000).for_each(|number| (0..=number % 3).for_each(|_| references.add(number)));
        assert!(references.digits.iter().map(RoaringTreemap::serialized_size).sum::<usize>() < 1 << 20);
    }

    #[test]
    fn it_counts_as_plain_numbers_do() {
        let (mut references, mut counts, mut random) =
            (References::default(), [0_u64; 53], SmallRng::seed_from_u64(1));
        for _ in 0..200_000 {
            let at = random.random_range(0..counts.len());
            let (number, held) = (1 << at, counts[at]);
            if random.random_ratio(1, 20) {
                let count = random.random_range(0..40);
                assert_eq!(references.remove(number, count), (1..=count).contains(&held));
                counts[at] = held.saturating_sub(count);
            } else {
                references.add(number);
                counts[at] += 1;
            }
            assert_eq!(references.has(number), counts[at] > 0);
        }
    }
}
