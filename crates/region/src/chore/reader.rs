//! How a chore reads.
//!
//! A disk limits its operations far more tightly than its bytes. So blocks that lie near one another are read as one
//! **piece**, with whatever lies between them.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    Error,
    format::{entry::Key, frame::Place, node::Node},
    store::cache::Block,
    tree::{
        Segments,
        cursor::{Finger, Nodes},
    },
};

/// A common cloud volume moves 40 KB in the time of one operation.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// The most that such a volume counts as one operation.
const MAX_PIECE_BYTES: u64 = 256 << 10;

pub fn address(place: &Place) -> (u32, u32) {
    (place.segment, place.offset)
}

/// The first of `places` and those that make one piece with it. They are in the order of their addresses.
pub fn first_piece(places: impl Iterator<Item = Place>) -> Vec<Place> {
    let mut piece: Vec<Place> = Vec::new();
    for next in places {
        let joins = |(first, last): (&Place, &Place)| {
            next.segment == last.segment
                && (last.end()..=last.end() + MAX_GAP_BYTES).contains(&next.offset.into())
                && next.end() - u64::from(first.offset) <= MAX_PIECE_BYTES
        };
        if !piece.first().zip(piece.last()).is_none_or(joins) {
            break;
        }
        piece.push(next);
    }
    piece
}

/// It keeps a step's nodes to itself, so as not to push readers' nodes out of the cache.
pub struct Reader {
    pub segments: Segments,
    nodes: BTreeMap<(u32, u32), Arc<Node>>,
    /// What has been [read ahead](Reader::read_ahead), and not yet used.
    ahead: BTreeMap<(u32, u32), Arc<Node>>,
    /// The size of the nodes that this step has used.
    pub bytes: u64,
}

impl Nodes for Reader {
    fn node(&mut self, place: &Place) -> Result<Arc<Node>, Error> {
        if let Some(node) = self.nodes.get(&address(place)) {
            return Ok(node.clone());
        }
        let segment = self.segments.get(place)?;
        let node = match self.ahead.remove(&address(place)).map(Block::Node).or_else(|| segment.cached(place))
        {
            Some(Block::Node(node)) => node,
            _ => segment.read_node(place)?,
        };
        self.bytes += place.frame_bytes();
        self.nodes.insert(address(place), node.clone());
        Ok(node)
    }
}

impl Reader {
    pub fn new(segments: Segments) -> Self {
        Self { segments, nodes: BTreeMap::new(), ahead: BTreeMap::new(), bytes: 0 }
    }

    pub fn end_step(&mut self) {
        (self.nodes, self.bytes) = Default::default();
    }

    /// Blocking. A hint that these nodes will be wanted next, which replaces the last. One that has no neighbour among them,
    /// or is damaged, is left until it is wanted.
    pub fn read_ahead(&mut self, mut places: Vec<Place>) -> Result<(), Error> {
        places.sort_unstable_by_key(address);
        places.dedup();
        self.ahead.retain(|held, _| places.binary_search_by_key(held, address).is_ok());
        places.retain(|place| {
            let is_cached = || self.segments.get(place).is_ok_and(|it| it.cached(place).is_some());
            !self.nodes.contains_key(&address(place))
                && !self.ahead.contains_key(&address(place))
                && !is_cached()
        });
        let mut rest = &places[..];
        while let Some(first) = rest.first() {
            let piece = first_piece(rest.iter().copied());
            rest = &rest[piece.len()..];
            for (place, body) in piece.iter().zip(self.segments.get(first)?.read_together(&piece)) {
                self.ahead.extend(body.and_then(Node::parse).map(|node| (address(place), Arc::new(node))));
            }
        }
        Ok(())
    }

    /// Blocking. Adds to `leaves` about `bytes` of a tree's, from the one that `from` falls to. It reads only branches.
    pub fn list_leaves(
        &mut self,
        root: Option<Place>,
        from: &[u8],
        mut bytes: u64,
        leaves: &mut Vec<Place>,
    ) -> Result<(), Error> {
        let (mut finger, mut next) = (Finger::new(root), Some(Key::from_slice(from)));
        while let Some(key) = next.take().filter(|_| bytes > 0) {
            let leaf = finger.leaf(self, &key)?;
            leaves.extend(leaf.place);
            bytes = bytes.saturating_sub(leaf.place.map_or(0, |place| place.frame_bytes()));
            next = leaf.upper.map(Key::from_slice);
        }
        Ok(())
    }
}
