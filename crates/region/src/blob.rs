//! Handles on values.

use std::{fmt, sync::Arc};

use bytes::Bytes;

use crate::{Error, format::frame::Place, segment::Segment, store::cache::Block};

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

    /// The value, if that takes no I/O.
    pub fn cached(&self) -> Option<Bytes> {
        match &self.0 {
            Location::Memory(value) => Some(value.clone()),
            Location::Disk(segment, place) => match segment.cached(place)? {
                Block::Value(value) => Some(value),
                Block::Node(_) => None,
            },
        }
    }

    /// Blocking. Values above 64 KiB pass the cache by.
    pub fn read(&self) -> Result<Bytes, Error> {
        match (self.cached(), &self.0) {
            (Some(value), _) => Ok(value),
            (None, Location::Memory(value)) => Ok(value.clone()),
            (None, Location::Disk(segment, place)) => {
                segment.read(place).inspect(|value| segment.remember(place, Block::Value(value.clone())))
            }
        }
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
