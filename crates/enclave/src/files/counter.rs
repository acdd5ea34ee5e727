//! The one entry that all of a tenant's files share.

use std::time::Duration;

use bytes::{Buf, Bytes};
use keelbox_region::{Space, Txn};

use super::FileError;

/// Ids start at 1, so no extent has this key.
const KEY: [u8; 8] = [0; 8];
/// Format 1 has only the id, and is told by its length.
const FORMAT_1_BYTES: usize = 8;
/// It adds less than any file's entry takes, so a removal that rewrites format 1 still works at the quota.
const FORMAT_2_BYTES: usize = 20;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Counter {
    pub newest_id: u64,
    /// The latest date, in seconds, of the files that were removed while their date was current.
    removed_at: u32,
    /// A Bloom filter of those files' names.
    removed_names: u64,
}

impl Counter {
    pub fn load(txn: &mut Txn) -> Result<Self, FileError> {
        txn.get(Space::Extents, &KEY)?.map_or(Ok(Self::default()), Self::decode)
    }

    pub fn store(&self, txn: &mut Txn) -> Result<(), FileError> {
        Ok(txn.put(Space::Extents, &KEY, self.encode())?)
    }

    /// `shown` is the latest date that the file can have been shown with. Dates before `current` are given no more.
    pub fn note_removal(&mut self, name: &[u8], shown: Duration, current: Duration) {
        if u64::from(self.removed_at) < current.as_secs() {
            self.removed_names = 0;
        }
        self.removed_names |= bits(name);
        self.removed_at = self.removed_at.max(shown.as_secs() as u32);
    }

    /// No earlier than the date that was noted for a removed file of this name, if that can still be given.
    pub fn date_if_removed(&self, name: &[u8]) -> Duration {
        Duration::from_secs(if bits(name) & !self.removed_names == 0 { self.removed_at.into() } else { 0 })
    }

    fn encode(&self) -> Bytes {
        let Self { newest_id, removed_at, removed_names } = self;
        [&newest_id.to_be_bytes()[..], &removed_at.to_be_bytes(), &removed_names.to_be_bytes()]
            .concat()
            .into()
    }

    fn decode(mut bytes: Bytes) -> Result<Self, FileError> {
        match bytes.len() {
            FORMAT_1_BYTES => Ok(Self { newest_id: bytes.get_u64(), ..Self::default() }),
            FORMAT_2_BYTES => Ok(Self {
                newest_id: bytes.get_u64(),
                removed_at: bytes.get_u32(),
                removed_names: bytes.get_u64(),
            }),
            _ => Err(FileError::UnknownFormat),
        }
    }
}

/// A name's three places in the filter.
fn bits(name: &[u8]) -> u64 {
    blake3::hash(name).as_bytes()[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_formats_keep_their_bytes() {
        let first = Counter::decode(Bytes::from_static(b"\0\0\0\0\0\0\0\x07")).unwrap();
        assert_eq!(first, Counter { newest_id: 7, ..Counter::default() });
        let second = Counter { newest_id: 7, removed_at: 8, removed_names: 9 };
        let golden = Bytes::from_static(b"\0\0\0\0\0\0\0\x07\0\0\0\x08\0\0\0\0\0\0\0\x09");
        assert_eq!(second.encode(), golden);
        assert_eq!(Counter::decode(golden).unwrap(), second);
    }
}
