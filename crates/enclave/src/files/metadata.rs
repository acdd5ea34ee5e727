//! What is kept under a file's name.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::FileError;

const FORMAT: u8 = 1;
/// Format 1, followed by [`Metadata::extents`].
const FORMAT_WITH_EXTENTS: u8 = 2;
/// Format 2, followed by the milliseconds from [`Metadata::completed`] to [`Metadata::modified`], which was rounded up.
const FORMAT_WITH_EXACT_DATE: u8 = 3;
/// Format 2, followed by any milliseconds from [`Metadata::modified`] to [`Metadata::completed`], with a sign, and then
/// [`Metadata::shares_second`].
const FORMAT_WITH_COMPLETION: u8 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// Stays with the file when it is renamed or its content is replaced, and is never given to another.
    pub id: u64,
    /// Rises with every change to the content, so that `(id, revision)` names one content until a restore.
    pub revision: u64,
    pub len: u64,
    /// When the last change of the content or the name began: the ledger's time since the Unix epoch, to the millisecond.
    /// It is no earlier than that of any earlier version of the name. Releases before 0.6.0 gave whole seconds.
    pub modified: Duration,
    /// When that change took effect. Releases before 0.5.0 did not keep it.
    #[serde(skip)]
    pub completed: Option<Duration>,
    /// An earlier version of the name may have been written or read in the same second.
    #[serde(skip)]
    pub(super) shares_second: bool,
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
        let took = self.completed.map(|it| it.as_millis() as i64 - self.modified.as_millis() as i64);
        let entry = (FORMAT_WITH_COMPLETION, self, self.extents, took, self.shares_second);
        postcard::to_stdvec(&entry).expect("a vector takes any value").into()
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, FileError> {
        let decoded = match bytes {
            [FORMAT, rest @ ..] => postcard::from_bytes(rest).map(|file: Self| (file.id, None, false, file)),
            [FORMAT_WITH_EXTENTS, rest @ ..] => {
                postcard::from_bytes(rest).map(|(file, extents)| (extents, None, false, file))
            }
            [FORMAT_WITH_EXACT_DATE, rest @ ..] => postcard::from_bytes(rest)
                .map(|(file, extents, rounded): (_, _, u64)| (extents, Some(-(rounded as i64)), false, file)),
            [FORMAT_WITH_COMPLETION, rest @ ..] => {
                postcard::from_bytes(rest).map(|(file, extents, took, shares)| (extents, took, shares, file))
            }
            _ => return Err(FileError::UnknownFormat),
        };
        let (extents, took, shares_second, file) = decoded.map_err(|_| FileError::UnknownFormat)?;
        let completed = took.map(|took| {
            Duration::from_millis((file.modified.as_millis() as u64).saturating_add_signed(took))
        });
        // The first releases stored a fraction that they never showed.
        let modified =
            if took.is_some() { file.modified } else { Duration::from_secs(file.modified.as_secs()) };
        Ok(Self { modified, completed, shares_second, extents, ..file })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_format_keeps_its_bytes() {
        let labels = Labels { attributes: "a".into(), summary: "s".into() };
        let file = Metadata {
            id: 1,
            revision: 2,
            len: 3,
            modified: Duration::from_secs(4),
            completed: None,
            shares_second: false,
            labels,
            is_edited: true,
            extents: 1,
        };
        let moved = Metadata { extents: 9, ..file.clone() };
        let completed_at = |millis| Metadata {
            modified: Duration::new(4, 5),
            completed: Some(Duration::from_millis(millis)),
            ..moved.clone()
        };
        let newest = (
            Metadata { shares_second: true, ..completed_at(4007) },
            &b"\x04\x01\x02\x03\x04\x05\x01a\x01s\x01\x09\x01\x0e\x01"[..],
        );
        assert_eq!(newest.0.encode(), newest.1);
        for (file, golden) in [
            (file, &b"\x01\x01\x02\x03\x04\x05\x01a\x01s\x01"[..]),
            (moved.clone(), b"\x02\x01\x02\x03\x04\x05\x01a\x01s\x01\x09"),
            (completed_at(3993), b"\x03\x01\x02\x03\x04\x05\x01a\x01s\x01\x09\x07"),
            newest,
        ] {
            assert_eq!(Metadata::decode(golden).unwrap(), file);
            assert_eq!(Metadata::decode(&file.encode()).unwrap(), file);
        }
    }
}
