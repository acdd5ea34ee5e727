//! The numbers and hashes that identify things.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A fixed run of bytes: hex for people and in JSON, and raw in binary formats.
macro_rules! byte_id {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() { hex::deserialize(from) } else { <[u8; $len]>::deserialize(from) }
                    .map(Self)
            }
        }
    };
}
pub(crate) use byte_id;

byte_id!(
    /// A BLAKE3 hash.
    Digest, 32
);
byte_id!(
    /// Different for each tenant. A reused name gets a new one.
    TenantId, 16
);

impl TenantId {
    /// Eight of the `random` bytes, six of a time that the tenant's creation follows, and two that check those.
    pub fn dated(mut random: [u8; 16], millis: u64) -> Self {
        random[8..14].copy_from_slice(&millis.to_be_bytes()[2..]);
        let check = Digest::of(&random[..14]);
        random[14..].copy_from_slice(&check.0[..2]);
        Self(random)
    }

    /// A time of the ledger's before which the tenant did not exist. Up to release 0.7.0 ids were all random, and the check
    /// passes one in 65,536 of those. Nearly all of these have a date after the `latest` that can be true.
    pub fn created_after(self, latest: u64) -> Option<u64> {
        let millis = self.0[8..14].iter().fold(0, |millis, byte| millis << 8 | u64::from(*byte));
        (Self::dated(self.0, millis) == self && millis <= latest).then_some(millis)
    }
}

byte_id!(
    /// Random for each start of an enclave process.
    RunId, 16
);

/// Random for each fence, so that two clones never sign the same one.
pub type BootId = [u8; 16];

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// A place in a tenant's chain, counted from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u64);

impl Slot {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Which of a tenant's reinstatements a fence comes after, or 0. Only an operator raises it, whereas a host can raise
/// slots and generations at will on a ledger that has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(pub u64);

impl fmt::Display for Era {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The records from one fence to the next. Two clones try the same number, so the fence's hash tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation {
    /// Counted from 1.
    pub number: u64,
    pub fence: Digest,
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({:?})", self.number, self.fence)
    }
}

/// One segment of a tenant, and the generation that created it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub generation: u64,
    pub random: [u8; 16],
}

impl SegmentId {
    /// How the random part begins in the segments that a restore makes, and in no other.
    const RESTORE_MARK: [u8; 4] = *b"rstr";

    pub fn new(generation: u64, mut random: [u8; 16], is_of_restore: bool) -> Self {
        if is_of_restore {
            random[..4].copy_from_slice(&Self::RESTORE_MARK);
        } else if random.starts_with(&Self::RESTORE_MARK) {
            random[0] ^= 1;
        }
        Self { generation, random }
    }

    /// Whether it was made ahead of its generation's fence, and so perhaps for a fence that never landed.
    pub fn is_of_restore(&self) -> bool {
        self.random.starts_with(&Self::RESTORE_MARK)
    }

    /// Whether it was there before a generation with this number began, which then cannot have made it.
    pub fn precedes(&self, generation: u64) -> bool {
        self.generation < generation || self.generation == generation && self.is_of_restore()
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.generation, hex::encode(self.random))
    }
}

impl fmt::Debug for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.generation, hex::encode(&self.random[12..]))
    }
}

/// The number, place and hash of one commit on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub number: u64,
    pub segment: SegmentId,
    pub offset: u64,
    pub len: u32,
    pub digest: Digest,
}

impl Version {
    /// A new tenant's version, which needs no bytes.
    pub const EMPTY: Self = Self {
        number: 0,
        segment: SegmentId { generation: 0, random: [0; 16] },
        offset: 0,
        len: 0,
        digest: Digest::ZERO,
    };
}

/// The first `len` bytes of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub segment: SegmentId,
    pub len: u64,
}
