//! The CRC of joined parts, from the parts' own CRCs.
//!
//! `crc_fast::checksum_combine` builds its matrices anew for each part, which takes over a second for the
//! largest upload, inside the transaction that completes it.

/// A CRC whose bits are reflected, and which starts and ends by inverting them all.
#[derive(Clone, Copy)]
pub struct Polynomial {
    bits: u32,
    reflected: u64,
}

impl Polynomial {
    pub const CRC32: Self = Self { bits: 32, reflected: 0xedb8_8320 };
    pub const CRC32C: Self = Self { bits: 32, reflected: 0x82f6_3b78 };
    pub const CRC64NVME: Self = Self { bits: 64, reflected: 0x9a6c_9329_ac4b_c9b5 };

    /// Takes each part's CRC and length in bytes.
    pub fn join(self, parts: impl Iterator<Item = (u64, u64)>) -> u64 {
        // A byte that follows multiplies a CRC by x^8. Factor `k` does it for 2^k bytes.
        let squares = std::iter::successors(Some(1 << (self.bits - 9)), |&it| Some(self.multiply(it, it)));
        let factors: Vec<u64> = squares.take(u64::BITS as usize).collect();
        parts.fold(0, |whole, (crc, len)| {
            let needed = factors.iter().zip(0..).filter(|&(_, k)| len >> k & 1 == 1);
            crc ^ needed.fold(whole, |whole, (&factor, _)| self.multiply(whole, factor))
        })
    }

    /// The highest bit stands for x^0.
    fn multiply(self, one: u64, mut other: u64) -> u64 {
        let mut product = 0;
        for bit in (0..self.bits).rev() {
            product ^= (one >> bit & 1) * other;
            other = (other >> 1) ^ ((other & 1) * self.reflected);
        }
        product
    }
}
