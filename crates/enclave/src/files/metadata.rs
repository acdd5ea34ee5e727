//! What is kept under a file's name.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FileError;

const FORMAT: u8 = 1;
/// Format 1, followed by [`Metadata::extents`].
const FORMAT_WITH_EXTENTS: u8 = 2;
/// Format 2, followed by the milliseconds from [`Metadata::written`] to [`Metadata::modified`].
const FORMAT_WITH_EXACT_DATE: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// Stays with the file when it is renamed or its content is replaced, and is never given to another.
    pub id: u64,
    /// Rises with every change to the content, so that `(id, revision)` names one content until a restore.
    pub revision: u64,
    pub len: u64,
    /// When the content or the name last changed: the ledger's time since the Unix epoch, rounded up to a second. It
    /// is a second more if an earlier version of the name had that date.
    pub modified: Duration,
    /// The same to the millisecond, between the change's call and its return. Releases before 0.5.0 did not keep it,
    /// and nor does [`super::FileTxn::run`].
    #[serde(skip)]
    pub written: Option<Duration>,
    pub labels: Labels,
    /// Most files are never written in place, and need not be searched for patches or garbage.
    pub(super) is_edited: bool,
    /// The prefix of its extents: its id, unless it has replaced content that is too much to delete at once.
    #[serde(skip)]
    pub(super) extents: u64,
}

/// Bytes that an application keeps beside a file. Keelbox does not look inside them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    /// About the file, such as its type or its permissions.
    pub attributes: Bytes,
    /// About its present content, such as a checksum. A write or a truncation clears it.
    pub summary: Bytes,
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub name: Bytes,
    pub metadata: Metadata,
}

impl Metadata {
    pub(super) fn encode(&self) -> Bytes {
        let encoded = match self.written {
            Some(written) => {
                let rounded_millis = (self.modified - written).as_millis() as u64;
                postcard::to_stdvec(&(FORMAT_WITH_EXACT_DATE, self, self.extents, rounded_millis))
            }
            None if self.extents == self.id => postcard::to_stdvec(&(FORMAT, self)),
            None => postcard::to_stdvec(&(FORMAT_WITH_EXTENTS, self, self.extents)),
        };
        encoded.expect("a vector takes any value").into()
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, FileError> {
        let decoded = match bytes {
            [FORMAT, rest @ ..] => postcard::from_bytes(rest).map(|file: Self| (file.id, file)),
            [FORMAT_WITH_EXTENTS, rest @ ..] => {
                postcard::from_bytes(rest).map(|(file, extents)| (extents, file))
            }
            [FORMAT_WITH_EXACT_DATE, rest @ ..] => {
                postcard::from_bytes(rest).map(|(file, extents, rounded): (Self, _, _)| {
                    (
                        extents,
                        Self { written: file.modified.checked_sub(Duration::from_millis(rounded)), ..file },
                    )
                })
            }
            _ => return Err(FileError::UnknownFormat),
        };
        decoded.map(|(extents, file)| Self { extents, ..file }).map_err(|_| FileError::UnknownFormat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_format_keeps_its_bytes() {
        let labels = Labels { attributes: "a".into(), summary: "s".into() };
        let modified = Duration::new(4, 5);
        let file = Metadata {
            id: 1,
            revision: 2,
            len: 3,
            modified,
            written: None,
            labels,
            is_edited: true,
            extents: 1,
        };
        let moved = Metadata { extents: 9, ..file.clone() };
        let exact = Metadata { written: Some(modified - Duration::from_millis(7)), ..moved.clone() };
        for (file, golden) in [
            (file, &b"\x01\x01\x02\x03\x04\x05\x01a\x01s\x01"[..]),
            (moved, b"\x02\x01\x02\x03\x04\x05\x01a\x01s\x01\x09"),
            (exact, b"\x03\x01\x02\x03\x04\x05\x01a\x01s\x01\x09\x07"),
        ] {
            assert_eq!(file.encode(), golden);
            assert_eq!(Metadata::decode(golden).unwrap(), file);
        }
    }
}
