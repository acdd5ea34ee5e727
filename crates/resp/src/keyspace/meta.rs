//! The stored bytes of a key's type and expiry. Numbers are eight bytes, most significant first.

use bytes::Bytes;

use super::{Result, Stop};
use crate::reply::Reply;

const HASH: u8 = 1;
const AT: u8 = 2;
const AFTER: u8 = 4;
const AFTER_DATED: u8 = 8;

/// The first bytes of the keys in `Due`.
pub const DUE_FIELDS: u8 = 0;
pub const DUE_START: u8 = 1;
pub const DUE_EXPIRY: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Meta {
    pub is_hash: bool,
    pub expiry: Expiry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    Never,
    /// Milliseconds since 1970, on the ledger's clock.
    At(u64),
    /// A lifetime whose start was not known when it was written. The [`super::Timeline`] learns it by the ticket.
    After {
        generation: u64,
        ticket: u64,
        millis: u64,
        /// The deadline of the commit that wrote it. Earlier releases gave none.
        latest_start: Option<u64>,
    },
}

impl Meta {
    pub const PLAIN: Self = Self { is_hash: false, expiry: Expiry::Never };

    pub fn encode(self) -> Bytes {
        let kind = if self.is_hash { HASH } else { 0 };
        match self.expiry {
            Expiry::Never => pack(kind, &[], b""),
            Expiry::At(time) => pack(kind | AT, &[time], b""),
            Expiry::After { generation, ticket, millis, latest_start } => match latest_start {
                Some(latest) => pack(kind | AFTER_DATED, &[generation, ticket, millis, latest], b""),
                None => pack(kind | AFTER, &[generation, ticket, millis], b""),
            },
        }
        .into()
    }

    pub fn encoded_len(self) -> usize {
        let numbers = match self.expiry {
            Expiry::Never => 0,
            Expiry::At(_) => 1,
            Expiry::After { latest_start: None, .. } => 3,
            Expiry::After { .. } => 4,
        };
        1 + numbers * size_of::<u64>()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (flags, rest) = bytes.split_first().ok_or_else(unreadable)?;
        let expiry = match flags & !HASH {
            0 => unpack(rest).map(|([], _)| Expiry::Never)?,
            AT => unpack(rest).map(|([time], _)| Expiry::At(time))?,
            AFTER => {
                let ([generation, ticket, millis], _) = unpack(rest)?;
                Expiry::After { generation, ticket, millis, latest_start: None }
            }
            AFTER_DATED => {
                let ([generation, ticket, millis, latest], _) = unpack(rest)?;
                Expiry::After { generation, ticket, millis, latest_start: Some(latest) }
            }
            _ => return Err(unreadable()),
        };
        Ok(Self { is_hash: flags & HASH != 0, expiry })
    }
}

impl Expiry {
    /// No owner of the tenant, now or later, finds the key alive after this.
    pub(super) fn latest_deadline(self) -> u64 {
        match self {
            Self::At(time) => time,
            Self::After { millis, latest_start: Some(start), .. } => start.saturating_add(millis),
            _ => u64::MAX,
        }
    }

    /// Where a key with this expiry is listed in `Due`.
    pub(super) fn due_key(self, key: &[u8]) -> Option<Vec<u8>> {
        match self {
            Self::Never => None,
            Self::At(time) => Some(pack(DUE_EXPIRY, &[time], key)),
            Self::After { generation, ticket, .. } => Some(pack(DUE_START, &[generation, ticket], key)),
        }
    }
}

pub fn pack(first: u8, numbers: &[u64], rest: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(1 + size_of_val(numbers) + rest.len());
    bytes.push(first);
    numbers.iter().for_each(|number| bytes.extend(number.to_be_bytes()));
    bytes.extend_from_slice(rest);
    bytes
}

/// The first numbers, and what follows them.
pub fn unpack<const N: usize>(bytes: &[u8]) -> Result<([u64; N], &[u8])> {
    let (numbers, rest) = bytes.split_at_checked(N * 8).ok_or_else(unreadable)?;
    let numbers = numbers.as_chunks().0;
    Ok((std::array::from_fn(|index| u64::from_be_bytes(numbers[index])), rest))
}

pub fn unreadable() -> Stop {
    Reply::error("ERR the key was written by a later release, or changed through the Rust API").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_bytes_never_change() {
        let after = |latest_start| Expiry::After { generation: 1, ticket: 2, millis: 3, latest_start };
        let golden = [
            (true, Expiry::Never, "01", None),
            (false, Expiry::At(0x0102), "020000000000000102", Some("0200000000000001026b")),
            (
                true,
                after(Some(4)),
                "090000000000000001000000000000000200000000000000030000000000000004",
                Some("01000000000000000100000000000000026b"),
            ),
            (
                true,
                after(None),
                "05000000000000000100000000000000020000000000000003",
                Some("01000000000000000100000000000000026b"),
            ),
        ];
        for (is_hash, expiry, stored, due) in golden {
            let meta = Meta { is_hash, expiry };
            assert_eq!((hex::encode(meta.encode()).as_str(), meta.encoded_len()), (stored, stored.len() / 2));
            assert_eq!(Meta::decode(&meta.encode()).ok(), Some(meta));
            assert_eq!(expiry.due_key(b"k").map(hex::encode).as_deref(), due);
        }
        assert!([&b""[..], &[16], &[AT, 0]].iter().all(|bytes| Meta::decode(bytes).is_err()));
    }
}
