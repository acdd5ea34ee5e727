//! The stored bytes of a Redis key's kind and expiry. Numbers are eight bytes, most significant first.

use bytes::Bytes;

use super::space::Space;

/// The flags for an expiry. The other bits of that byte are the [`Kind`].
const AT: u8 = 2;
const AFTER: u8 = 4;
const AFTER_DATED: u8 = 8;
const EXPIRY: u8 = AT | AFTER | AFTER_DATED;

/// The first bytes of the keys in `Due`.
pub const DUE_MEMBERS: u8 = 0;
pub const DUE_START: u8 = 1;
pub const DUE_EXPIRY: u8 = 2;
pub const PART_BYTES: usize = 9;

/// Every kind but a string is a **collection**. Its entry in `Records` is a header, which begins with its number. So do the
/// keys of its other entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    String = 0,
    Hash = 1,
    List = 0x10,
    Set = 0x20,
    SortedSet = 0x30,
    Stream = 0x40,
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::String, Self::Hash, Self::List, Self::Set, Self::SortedSet, Self::Stream];

    /// As `TYPE` gives it.
    pub fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Hash => "hash",
            Self::List => "list",
            Self::Set => "set",
            Self::SortedSet => "zset",
            Self::Stream => "stream",
        }
    }

    /// Where a value of this kind has entries under its number.
    pub fn spaces(self) -> &'static [Space] {
        match self {
            Self::String => &[],
            Self::SortedSet => &[Space::Fields, Space::Ranks],
            _ => &[Space::Fields],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Meta {
    pub kind: Kind,
    pub expiry: Expiry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    Never,
    /// Milliseconds since 1970, on the ledger's clock.
    At(u64),
    /// A lifetime whose start was not known when it was written. Its generation learns that by the ticket.
    After {
        generation: u64,
        ticket: u64,
        millis: u64,
        /// The deadline of the commit that wrote it. Earlier releases gave none.
        latest_start: Option<u64>,
    },
}

impl Meta {
    pub const PLAIN: Self = Self { kind: Kind::String, expiry: Expiry::Never };

    pub fn is_collection(self) -> bool {
        self.kind != Kind::String
    }

    pub fn encode(self) -> Bytes {
        let kind = self.kind as u8;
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

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (flags, rest) = bytes.split_first()?;
        let expiry = match flags & EXPIRY {
            0 => Expiry::Never,
            AT => unpack(rest).map(|([time], _)| Expiry::At(time))?,
            AFTER => {
                let ([generation, ticket, millis], _) = unpack(rest)?;
                Expiry::After { generation, ticket, millis, latest_start: None }
            }
            AFTER_DATED => {
                let ([generation, ticket, millis, latest], _) = unpack(rest)?;
                Expiry::After { generation, ticket, millis, latest_start: Some(latest) }
            }
            _ => return None,
        };
        Some(Self { kind: Kind::ALL.into_iter().find(|kind| *kind as u8 == flags & !EXPIRY)?, expiry })
    }
}

impl Expiry {
    /// No owner of the tenant, now or later, finds the key alive after this.
    pub fn latest_deadline(self) -> u64 {
        match self {
            Self::At(time) => time,
            Self::After { millis, latest_start: Some(start), .. } => start.saturating_add(millis),
            _ => u64::MAX,
        }
    }

    /// Where a key with this expiry is listed in `Due`.
    pub fn due_key(self, key: &[u8]) -> Option<Vec<u8>> {
        match self {
            Self::Never => None,
            Self::At(time) => Some(pack(DUE_EXPIRY, &[time], key)),
            Self::After { generation, ticket, .. } => Some(pack(DUE_START, &[generation, ticket], key)),
        }
    }
}

/// The entries that one collection has in one space.
#[derive(Clone, Copy)]
pub struct Members {
    pub space: Space,
    pub number: u64,
}

impl Members {
    pub fn key(self, name: &[u8]) -> Vec<u8> {
        [&self.number.to_be_bytes(), name].concat()
    }

    /// The first key after them.
    pub fn end(self) -> Vec<u8> {
        self.number.saturating_add(1).to_be_bytes().into()
    }

    /// Where they are listed in `Due`, once the collection has been deleted.
    pub fn due_key(self) -> Vec<u8> {
        let space = (self.space != Space::Fields).then_some(self.space as u8);
        pack(DUE_MEMBERS, &[self.number], space.as_slice())
    }

    /// Where those of a stream are listed whose names begin with `part`, a section and a number.
    pub fn due_key_of(self, part: &[u8; PART_BYTES]) -> Vec<u8> {
        pack(DUE_MEMBERS, &[self.number], part)
    }

    /// With what their names begin.
    pub fn listed_at(due_key: &[u8]) -> Option<(Self, &[u8])> {
        match unpack(due_key.strip_prefix(&[DUE_MEMBERS])?)? {
            ([number], part) if [0, PART_BYTES].contains(&part.len()) => {
                Some((Self { space: Space::Fields, number }, part))
            }
            ([number], space) => {
                (space == [Space::Ranks as u8]).then_some((Self { space: Space::Ranks, number }, &[]))
            }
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
pub fn unpack<const N: usize>(bytes: &[u8]) -> Option<([u64; N], &[u8])> {
    let (numbers, rest) = bytes.split_at_checked(N * 8)?;
    let numbers = numbers.as_chunks().0;
    Some((std::array::from_fn(|index| u64::from_be_bytes(numbers[index])), rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_bytes_never_change() {
        let after = |latest_start| Expiry::After { generation: 1, ticket: 2, millis: 3, latest_start };
        let golden = [
            (Kind::Hash, Expiry::Never, "01", None),
            (Kind::String, Expiry::At(0x0102), "020000000000000102", Some("0200000000000001026b")),
            (
                Kind::Hash,
                after(Some(4)),
                "090000000000000001000000000000000200000000000000030000000000000004",
                Some("01000000000000000100000000000000026b"),
            ),
            (
                Kind::Hash,
                after(None),
                "05000000000000000100000000000000020000000000000003",
                Some("01000000000000000100000000000000026b"),
            ),
            (Kind::List, Expiry::At(0x0102), "120000000000000102", Some("0200000000000001026b")),
            (Kind::Set, Expiry::Never, "20", None),
            (Kind::SortedSet, Expiry::Never, "30", None),
            (Kind::Stream, Expiry::Never, "40", None),
        ];
        for (kind, expiry, stored, due) in golden {
            let meta = Meta { kind, expiry };
            assert_eq!((hex::encode(meta.encode()).as_str(), meta.encoded_len()), (stored, stored.len() / 2));
            assert_eq!(Meta::decode(&meta.encode()), Some(meta));
            assert_eq!(expiry.due_key(b"k").map(hex::encode).as_deref(), due);
        }
        assert!([&b""[..], &[0x50], &[0x11], &[AT, 0]].iter().all(|bytes| Meta::decode(bytes).is_none()));
    }
}
