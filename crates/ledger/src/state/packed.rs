//! Records as the open volumes keep them: their bytes alone, packed end to end.
//!
//! A parsed record is over twice the size, and a volume's would be freed all at once, seconds later and out of the cache.
//! This way a replica parses into the same few megabytes all the time.

use bytes::{Bytes, BytesMut};
use keelbox_chain::{Record, Slot};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// What is allocated at a time.
const CHUNK_BYTES: usize = 64 << 10;

/// Its stored form is that of its record.
#[derive(Clone, Debug, PartialEq)]
pub struct Packed {
    slot: Slot,
    bytes: Bytes,
}

#[derive(Default)]
pub(crate) struct Packer(BytesMut);

impl Packer {
    pub fn pack(&mut self, record: &Record) -> Packed {
        if self.0.capacity() < record.bytes().len() {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES);
        }
        self.0.extend_from_slice(record.bytes());
        Packed { slot: record.slot(), bytes: self.0.split().freeze() }
    }
}

impl Packed {
    pub fn slot(&self) -> Slot {
        self.slot
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// It has bytes of its own, so that keeping it keeps no chunk.
    pub fn unpack(&self) -> Record {
        Record::parse(Bytes::copy_from_slice(&self.bytes)).expect("it was a record")
    }
}

impl From<&Record> for Packed {
    fn from(record: &Record) -> Self {
        Self { slot: record.slot(), bytes: record.bytes().clone() }
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.bytes.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Record::deserialize(from).map(|record| Self::from(&record))
    }
}
