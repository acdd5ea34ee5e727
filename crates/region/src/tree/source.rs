//! Where a transaction gets nodes and values from.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;

use super::Sieve;
use crate::{
    Blob, Error,
    blob::Location,
    format::{
        entry::{Entry, Payload},
        frame::Place,
        node::Node,
    },
    segment::Segment,
    store::cache::{Block, BlockId},
};

/// What [`crate::Region::warm`] read for a transaction, safe from eviction until this is dropped.
#[derive(Default)]
pub struct Pins {
    blocks: BTreeMap<BlockId, Block>,
    pub(crate) bytes: u64,
}

/// What one transaction may take from the system's memory, perhaps while it holds the region's lock.
const QUICK_BYTES: u32 = 640 << 10;
/// A read's system call takes about as long as checking this much.
const QUICK_CALL_BYTES: u32 = 2 << 10;

/// Where blocks may come from.
pub enum Source<'a> {
    /// Whatever takes no waiting. A miss is `Error::Cold`.
    Memory { pins: &'a Pins, quick_bytes: u32 },
    /// The disk too. Every block that is used gets pinned.
    Disk { pins: &'a mut Pins, limit_bytes: u64 },
}

impl<'a> Source<'a> {
    pub fn memory(pins: &'a Pins) -> Self {
        Self::Memory { pins, quick_bytes: QUICK_BYTES }
    }

    fn block(
        &mut self,
        segment: &Segment,
        place: &Place,
        load: impl FnOnce(&mut Self) -> Result<Block, Error>,
    ) -> Result<Block, Error> {
        let id = segment.block_id(place);
        let pinned = match self {
            Self::Memory { pins, .. } => pins.blocks.get(&id),
            Self::Disk { pins, .. } => pins.blocks.get(&id),
        };
        if let Some(block) = pinned {
            return Ok(block.clone());
        }
        let block = match segment.cached(place) {
            Some(block) => block,
            None => {
                let block = load(self)?;
                segment.remember(place, block.clone());
                block
            }
        };
        if let Self::Disk { pins, limit_bytes } = self {
            pins.bytes += block.memory_bytes();
            pins.blocks.insert(id, block.clone());
            if pins.bytes > *limit_bytes {
                return Err(Error::TooLarge { what: "what a transaction reads", limit_bytes: *limit_bytes });
            }
        }
        Ok(block)
    }

    fn read(&mut self, segment: &Segment, place: &Place) -> Result<Bytes, Error> {
        match self {
            Self::Memory { quick_bytes, .. } => {
                let cost = place.len.saturating_add(QUICK_CALL_BYTES);
                *quick_bytes = quick_bytes.checked_sub(cost).ok_or(Error::Cold)?;
                segment.read_without_waiting(place).ok_or(Error::Cold)
            }
            Self::Disk { .. } => segment.read(place),
        }
    }

    pub fn node(&mut self, segments: &Segments, place: &Place) -> Result<Arc<Node>, Error> {
        let segment = segments.get(place)?;
        let load = |source: &mut Self| {
            let node = Node::parse(source.read(segment, place)?).ok_or_else(|| segment.damaged(place))?;
            Ok(Block::Node(Arc::new(node)))
        };
        match self.block(segment, place, load)? {
            Block::Node(node) => Ok(node),
            _ => Err(segment.damaged(place)),
        }
    }

    /// Of the branch at `place`, whose children are leaves.
    pub fn sieve(&mut self, segments: &Segments, place: &Place) -> Result<Arc<Sieve>, Error> {
        let segment = segments.get(place)?;
        let load = |source: &mut Self| Ok(Block::Sieve(Arc::new(Sieve::of(&*source.node(segments, place)?))));
        // No frame begins at the second byte of another, so that offset is free to name the sieve.
        match self.block(segment, &Place { offset: place.offset + 1, ..*place }, load)? {
            Block::Sieve(sieve) => Ok(sieve),
            _ => Err(segment.damaged(place)),
        }
    }

    pub fn value(&mut self, blob: &Blob) -> Result<Bytes, Error> {
        match &blob.0 {
            Location::Memory(value, _) => Ok(value.clone()),
            Location::Disk(segment, place) => {
                match self.block(segment, place, |source| source.read(segment, place).map(Block::Value))? {
                    Block::Value(value) => Ok(value),
                    _ => Err(segment.damaged(place)),
                }
            }
        }
    }
}

/// The segments that pointers may name, by number. A clone keeps them all on disk.
#[derive(Clone, Default)]
pub struct Segments(Arc<BTreeMap<u32, Arc<Segment>>>);

impl Segments {
    pub fn get(&self, place: &Place) -> Result<&Arc<Segment>, Error> {
        self.0
            .get(&place.segment)
            .ok_or_else(|| Error::Io("a pointer names a segment that is not listed".into()))
    }

    pub fn insert(&mut self, segment: &Arc<Segment>) {
        if !self.0.contains_key(&segment.number) {
            Arc::make_mut(&mut self.0).insert(segment.number, segment.clone());
        }
    }

    pub fn remove(&mut self, number: u32) {
        Arc::make_mut(&mut self.0).remove(&number);
    }

    /// An entry's value, or `None` for a deletion. A short one is copied, as a slice would keep its whole commit
    /// or node in memory for as long as a client left its reply unread.
    pub fn blob(&self, entry: Entry<'_>) -> Result<Option<Blob>, Error> {
        Ok(match entry.payload() {
            Payload::Deleted => None,
            Payload::Inline(value) => Some(Bytes::copy_from_slice(value).into()),
            Payload::Pointer(place) => Some(Blob(Location::Disk(self.get(&place)?.clone(), place))),
        })
    }
}
