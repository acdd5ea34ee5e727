//! Reading the B+tree, and the values that it points at.

use std::{collections::BTreeMap, hint::black_box, sync::Arc};

use bytes::Bytes;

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

const CACHE_LINE_BYTES: usize = 64;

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
        parse: fn(Bytes) -> Option<Block>,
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
                let block = parse(self.read(segment, place)?).ok_or_else(|| segment.damaged(place))?;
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

    fn node(&mut self, segment: &Segment, place: &Place) -> Result<Arc<Node>, Error> {
        match self.block(segment, place, |body| Node::parse(body).map(|node| Block::Node(Arc::new(node))))? {
            Block::Node(node) => Ok(node),
            Block::Value(_) => Err(segment.damaged(place)),
        }
    }

    pub fn value(&mut self, blob: &Blob) -> Result<Bytes, Error> {
        match &blob.0 {
            Location::Memory(value, _) => Ok(value.clone()),
            Location::Disk(segment, place) => {
                match self.block(segment, place, |body| Some(Block::Value(body)))? {
                    Block::Value(value) => Ok(value),
                    Block::Node(_) => Err(segment.damaged(place)),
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

/// Keys in order, each with its value or `None` for a deletion.
pub type Rows = Vec<(Bytes, Option<Blob>)>;

/// One checkpoint's tree. It never changes.
#[derive(Clone)]
pub struct Tree {
    pub root: Option<Place>,
    pub segments: Segments,
}

impl Tree {
    pub fn get(&self, source: &mut Source<'_>, key: &[u8]) -> Result<Option<Blob>, Error> {
        let Some(mut place) = self.root else { return Ok(None) };
        loop {
            let node = source.node(self.segments.get(&place)?, &place)?;
            if node.level == 0 {
                // A search waits for memory at each step in turn. Asking for all of it at once is quicker.
                black_box(node.run.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
                return node.search(key).map_or(Ok(None), |index| self.segments.blob(node.entry(index)));
            }
            place = node.child(node.route(key));
        }
    }

    /// Up to `limit` rows at or after `from` and before `to`.
    pub fn scan(&self, source: &mut Source<'_>, from: &[u8], to: &[u8], limit: usize) -> Result<Rows, Error> {
        let mut rows = Vec::new();
        if let Some(root) = self.root {
            self.scan_below(source, root, from, to, limit, &mut rows)?;
        }
        Ok(rows)
    }

    fn scan_below(
        &self,
        source: &mut Source<'_>,
        place: Place,
        from: &[u8],
        to: &[u8],
        limit: usize,
        rows: &mut Rows,
    ) -> Result<(), Error> {
        let node = source.node(self.segments.get(&place)?, &place)?;
        let first =
            if node.level == 0 { node.search(from).unwrap_or_else(|after| after) } else { node.route(from) };
        for index in first..node.count() {
            let entry = node.entry(index);
            if rows.len() == limit || entry.key >= to {
                break;
            } else if node.level == 0 {
                rows.push((Bytes::copy_from_slice(entry.key), self.segments.blob(entry)?));
            } else {
                self.scan_below(source, node.child(index), from, to, limit, rows)?;
            }
        }
        Ok(())
    }

    /// Blocking. Calls `visit` with every leaf entry, reading each node from the disk.
    pub fn walk(&self, visit: &mut impl FnMut(Entry<'_>) -> Result<(), Error>) -> Result<(), Error> {
        let mut places = Vec::from_iter(self.root);
        while let Some(place) = places.pop() {
            let node = self.segments.get(&place)?.read_node(&place)?;
            match node.level {
                0 => (0..node.count()).try_for_each(|index| visit(node.entry(index)))?,
                _ => places.extend((0..node.count()).rev().map(|index| node.child(index))),
            }
        }
        Ok(())
    }
}
