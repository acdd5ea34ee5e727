//! Checkpoints: the roots of a version's trees, and the segments that it needs.
//!
//! Format 1 has one tree and 8 spaces. Format 2 has sorted runs above the tree, and 16 spaces. Format 3 adds
//! the counts of the later shelves, and is written only if those have keys. Format 1 is never written.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    commit::Link,
    entry::Totals,
    frame::Place,
    shelf::{COUNTED, SHELVES},
};

/// The base tree and the runs above it.
pub const MAX_LEVELS: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub tree: Summary,
    pub segments: Vec<Listed>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Summary {
    /// The base tree, then the runs from the oldest to the newest. Any of them may be empty.
    pub levels: [Level; MAX_LEVELS],
    /// The newest commit that they include.
    pub folded: u64,
    pub totals: Totals,
    /// The size of the leaf entries that are deletions, or that a newer level hides.
    pub hidden_bytes: u64,
}

impl Summary {
    /// Newest first.
    pub fn roots(&self) -> impl Iterator<Item = Place> {
        self.levels.iter().rev().filter_map(|level| level.root)
    }

    pub fn node_bytes(&self) -> u64 {
        self.levels.iter().map(|level| level.node_bytes).sum()
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Level {
    pub root: Option<Place>,
    /// The size of its own nodes.
    pub node_bytes: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listed {
    pub link: Link,
    /// Bytes of nodes, and of the values of entries that are not hidden, counted once for each pointer.
    pub live_bytes: u64,
    /// It holds nodes and no values. Format 1 does not say.
    pub holds_nodes: bool,
}

/// The variant's number is the format's.
#[derive(Serialize, Deserialize)]
enum Stored<'a> {
    Absent,
    Format1(Box<Format1>),
    Format2(Box<Cow<'a, Checkpoint>>),
    Format3(Box<(Cow<'a, Checkpoint>, [[i64; COUNTED]; SHELVES - 1])>),
}

#[derive(Serialize, Deserialize)]
struct Format1 {
    root: Option<Place>,
    folded: u64,
    counts: [i64; 8],
    bytes: i64,
    node_bytes: u64,
    segments: Vec<(Link, u64)>,
}

impl From<Format1> for Checkpoint {
    fn from(Format1 { root, folded, counts, bytes, node_bytes, segments }: Format1) -> Self {
        let mut tree = Summary { folded, ..Summary::default() };
        tree.levels[0] = Level { root, node_bytes };
        tree.totals.counts[..counts.len()].copy_from_slice(&counts);
        tree.totals.bytes = bytes;
        let listed = |(link, live_bytes)| Listed { link, live_bytes, holds_nodes: false };
        Self { tree, segments: segments.into_iter().map(listed).collect() }
    }
}

pub fn serialize<S: Serializer>(checkpoint: &Option<Checkpoint>, serializer: S) -> Result<S::Ok, S::Error> {
    let stored = match checkpoint.as_ref().map(|it| (Cow::Borrowed(it), it.tree.totals.shelved)) {
        None => Stored::Absent,
        Some((it, shelved)) if shelved == Totals::default().shelved => Stored::Format2(Box::new(it)),
        Some(both) => Stored::Format3(Box::new(both)),
    };
    stored.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Checkpoint>, D::Error> {
    Ok(match Stored::deserialize(deserializer)? {
        Stored::Absent => None,
        Stored::Format1(checkpoint) => Some((*checkpoint).into()),
        Stored::Format2(checkpoint) => Some(checkpoint.into_owned()),
        Stored::Format3(both) => {
            let mut checkpoint = both.0.into_owned();
            checkpoint.tree.totals.shelved = both.1;
            Some(checkpoint)
        }
    })
}
