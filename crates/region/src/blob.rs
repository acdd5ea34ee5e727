//! Handles on values.

use std::{fmt, sync::Arc};

use bytes::Bytes;

use crate::{Error, Pins, format::frame::Place, segment::Segment, tree::Source};

/// A cheap handle on one value. It keeps the value's segment on disk, whatever happens to the key.
#[derive(Clone)]
pub struct Blob(pub(crate) Location);

#[derive(Clone)]
pub(crate) enum Location {
    Memory(Bytes),
    Disk(Arc<Segment>, Place),
}

impl Blob {
    pub fn len(&self) -> usize {
        match &self.0 {
            Location::Memory(value) => value.len(),
            Location::Disk(_, place) => place.len as usize,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The value, if that takes no waiting for the disk.
    pub fn cached(&self) -> Option<Bytes> {
        Source::memory(&Pins::default()).value(self).ok()
    }

    /// Blocking. Values above 64 KiB pass the cache by.
    pub fn read(&self) -> Result<Bytes, Error> {
        Source::Disk { pins: &mut Pins::default(), limit_bytes: u64::MAX }.value(self)
    }
}

impl From<Bytes> for Blob {
    fn from(value: Bytes) -> Self {
        Self(Location::Memory(value))
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Blob({} bytes)", self.len())
    }
}
