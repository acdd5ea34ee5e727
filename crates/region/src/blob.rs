//! Handles on values.

use std::{fmt, sync::Arc};

use bytes::Bytes;

use crate::{
    Error, Pins,
    format::frame::{self, BodyDigest, Place},
    segment::Segment,
    store::outlasting::Transfer,
    tree::Source,
};

/// A cheap handle on one value. It keeps the value's segment on disk, whatever happens to the key.
#[derive(Clone)]
pub struct Blob(pub(crate) Location);

#[derive(Clone)]
pub(crate) enum Location {
    /// With its digest, if that is known already.
    Memory(Bytes, Option<BodyDigest>),
    Disk(Arc<Segment>, Place),
}

/// A shorter value is hashed in one step, and usually lives in a leaf and is not hashed at all.
const LEAST_PREPARED_BYTES: usize = 65;

impl Blob {
    /// A value for [`crate::Txn::put_blob`], hashed on this thread. Otherwise the commit hashes it, and a
    /// tenant's commits are sealed one at a time.
    pub fn prepare(value: Bytes) -> Self {
        let digest = (value.len() >= LEAST_PREPARED_BYTES).then(|| frame::digest(&value));
        Self(Location::Memory(value, digest))
    }

    pub fn len(&self) -> usize {
        match &self.0 {
            Location::Memory(value, _) => value.len(),
            Location::Disk(_, place) => place.len as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn is_on_disk(&self) -> bool {
        matches!(self.0, Location::Disk(..))
    }

    /// The value, if that takes no waiting for the disk.
    pub fn cached(&self) -> Option<Bytes> {
        Source::memory(&Pins::default()).value(self).ok()
    }

    /// Keeps the value readable after its generation has ended, even if this process then removes its segment. No I/O.
    pub fn outlast(&self) {
        if let Location::Disk(segment, _) = &self.0 {
            segment.outlast();
        }
    }

    /// Blocking. The same, against another process on this disk, such as this host's successor.
    pub fn keep_open(&self) {
        if let Location::Disk(segment, _) = &self.0 {
            segment.keep_open();
        }
    }

    /// For a value that outlasts its generation, and has been deleted. See [`crate::Region::overstay`].
    pub fn count_as_deleted(&self) {
        if let Location::Disk(segment, _) = &self.0 {
            segment.count_for(Transfer::DownloadOfDeleted, segment.disk_bytes());
        }
    }

    /// Needs no disk.
    pub fn has_same_bytes(&self, other: &Self) -> bool {
        let digest = |blob: &Self| match &blob.0 {
            Location::Memory(value, digest) => digest.unwrap_or_else(|| frame::digest(value)),
            Location::Disk(_, place) => place.digest,
        };
        digest(self) == digest(other)
    }

    /// Has [`crate::Txn::put_blob`] name `copy`, which a later generation has staged, in the place of this value.
    pub fn forward_to(&self, copy: Self) {
        if let Location::Disk(segment, place) = &self.0 {
            segment.copies.lock().insert(place.offset, copy);
        }
    }

    /// Itself, or the last copy that it has been [forwarded to](Self::forward_to).
    pub(crate) fn forwarded(self) -> Self {
        let Location::Disk(segment, place) = &self.0 else { return self };
        let copy = segment.copies.lock().get(&place.offset).cloned();
        copy.map_or(self, Self::forwarded)
    }

    /// Blocking. Values above 64 KiB pass the cache by.
    pub fn read(&self) -> Result<Bytes, Error> {
        Source::Disk { pins: &mut Pins::default(), limit_bytes: u64::MAX }.value(self)
    }
}

impl From<Bytes> for Blob {
    fn from(value: Bytes) -> Self {
        Self(Location::Memory(value, None))
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Blob({} bytes)", self.len())
    }
}
