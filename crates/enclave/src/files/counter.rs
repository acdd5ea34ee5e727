//! The one entry that all of a tenant's files share.

use bytes::{Buf, Bytes};
use keelbox_region::{Space, Txn};

use super::FileError;

/// Ids start at 1, so no extent has this key.
const KEY: [u8; 8] = [0; 8];
/// Formats are told by their lengths. The first has only the id.
const FORMAT_1_BYTES: usize = 8;
/// It adds a second, and a filter of the names that were written and removed in it.
const FORMAT_2_BYTES: usize = 20;
/// It adds less than any file's entry takes, so a removal that rewrites format 1 still works at the quota.
const FORMAT_3_BYTES: usize = 16;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Counter {
    pub newest_id: u64,
    /// No file that has been removed had a later date, in milliseconds.
    pub latest_removed: u64,
}

impl Counter {
    pub fn load(txn: &mut Txn) -> Result<Self, FileError> {
        txn.get(Space::Extents, &KEY)?.map_or(Ok(Self::default()), |stored| Self::decode(stored, txn.heard()))
    }

    pub fn store(&self, txn: &mut Txn) -> Result<(), FileError> {
        Ok(txn.put(Space::Extents, &KEY, self.encode())?)
    }

    fn encode(&self) -> Bytes {
        [self.newest_id, self.latest_removed].map(u64::to_be_bytes).concat().into()
    }

    fn decode(mut bytes: Bytes, heard: u64) -> Result<Self, FileError> {
        // Earlier formats noted no removal of a file whose second was over.
        let unnoted = (heard - heard % 1000).saturating_sub(1);
        let (newest_id, latest_removed) = match bytes.len() {
            FORMAT_1_BYTES => (bytes.get_u64(), unnoted),
            FORMAT_2_BYTES => (bytes.get_u64(), unnoted.max(u64::from(bytes.get_u32()) * 1000)),
            FORMAT_3_BYTES => (bytes.get_u64(), bytes.get_u64()),
            _ => return Err(FileError::UnknownFormat),
        };
        Ok(Self { newest_id, latest_removed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_format_keeps_its_bytes() {
        let third = b"\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\0\x08";
        for (golden, latest_removed) in [
            (&b"\0\0\0\0\0\0\0\x07"[..], 4999),
            (b"\0\0\0\0\0\0\0\x07\0\0\0\x08\0\0\0\0\0\0\0\x09", 8000),
            (third, 8),
        ] {
            assert_eq!(
                Counter::decode(golden.into(), 5500).unwrap(),
                Counter { newest_id: 7, latest_removed }
            );
        }
        assert_eq!(Counter { newest_id: 7, latest_removed: 8 }.encode(), third[..]);
    }
}
