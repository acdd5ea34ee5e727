//! The checkpoint that a chore is making, and how one of its trees takes a batch of edits.
//!
//! An edit copies the path from the root, and leaves a whole tree. Changed neighbours are packed together, so nodes
//! stay nearly full. Nothing here knows what the entries mean.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    haul::Haul,
    output::Output,
    reader::Reader,
    shared::{Moved, least_shared_bytes},
};
use crate::{
    Config, Error,
    format::{
        commit::Summary,
        entry::{self, Entry, Payload},
        frame::Place,
        node::{self, Node},
    },
    tree::{
        Segments,
        cursor::{Nodes, is_below},
    },
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Edit {
    Put,
    Remove,
    Rewrite,
}

/// Changes to one tree, in key order.
#[derive(Default)]
pub struct Edits {
    entries: Vec<u8>,
    list: Vec<(u32, Edit)>,
    done: usize,
}

impl Edits {
    pub fn put(&mut self, entry: Entry<'_>) {
        self.list.push((self.entries.len() as u32, Edit::Put));
        self.entries.extend_from_slice(entry.raw);
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.push_key(key, Edit::Remove);
    }

    /// Writes the nodes on the way to `key` again.
    pub fn rewrite(&mut self, key: &[u8]) {
        self.push_key(key, Edit::Rewrite);
    }

    fn push_key(&mut self, key: &[u8], edit: Edit) {
        self.list.push((self.entries.len() as u32, edit));
        entry::push(&mut self.entries, key, Payload::Deleted);
    }

    fn next(&self, upper: Option<&[u8]>) -> Option<(Entry<'_>, Edit)> {
        let &(at, edit) = self.list.get(self.done)?;
        is_below(Entry::key_at(&self.entries, at), upper).then(|| (Entry::at(&self.entries, at), edit))
    }
}

pub struct Draft {
    pub tree: Summary,
    pub reader: Reader,
    pub output: Output,
    pub moved: Moved,
    pub least_shared_bytes: u32,
    /// The one that an earlier step has begun.
    pub haul: Option<Haul>,
    /// The change in each segment's live bytes.
    pub live_changes: BTreeMap<u32, i64>,
    /// The change in `tree.hidden_bytes` that this step has made so far.
    pub hidden_change: i64,
    node_bytes: usize,
}

impl Draft {
    pub fn new(tree: Summary, segments: Segments, output: Output, moved: Moved, config: &Config) -> Self {
        Self {
            tree,
            reader: Reader::new(segments),
            output,
            moved,
            least_shared_bytes: least_shared_bytes(config),
            haul: None,
            live_changes: BTreeMap::new(),
            hidden_change: 0,
            node_bytes: config.node_bytes,
        }
    }

    /// Blocking. Copies a value out of a doomed segment, unless that has been done for another key. It is read, unless
    /// the caller has its `body`.
    pub fn move_value(&mut self, from: &Place, body: Option<Bytes>) -> Result<Place, Error> {
        if let Some(to) = self.moved.get(from) {
            return Ok(to);
        }
        let body = body.map_or_else(|| self.reader.segments.get(from)?.read(from), Ok)?;
        let to = self.output.value(&body, from);
        if from.len >= self.least_shared_bytes {
            self.moved.insert(from, to);
        }
        Ok(to)
    }

    /// What earlier steps wrote must have been flushed.
    pub fn begin_step(&mut self) {
        self.output.segments().for_each(|(segment, _)| self.reader.segments.insert(segment));
    }

    pub fn end_step(&mut self) {
        self.reader.end_step();
        let change = std::mem::take(&mut self.hidden_change);
        self.tree.hidden_bytes =
            self.tree.hidden_bytes.checked_add_signed(change).expect("they were counted");
    }

    pub fn count(&mut self, place: &Place, sign: i64) {
        *self.live_changes.entry(place.segment).or_default() += sign * place.frame_bytes() as i64;
    }

    /// Blocking. At most once for each level in a step. Every byte that it adds to the leaves counts as hidden.
    pub fn edit(&mut self, level: usize, mut edits: Edits) -> Result<(), Error> {
        if edits.list.is_empty() {
            return Ok(());
        }
        let changed = match self.tree.levels[level].root {
            Some(root) => self.visit(level, root, &mut edits, None)?,
            None => self.edit_leaf(None, &mut edits, None).map(|entries| (0, entries)),
        };
        if let Some((height, entries)) = changed {
            self.tree.levels[level].root = self.new_root(level, height, entries);
        }
        Ok(())
    }

    fn new_root(&mut self, level: usize, mut height: u8, mut entries: Vec<u8>) -> Option<Place> {
        loop {
            let (_, first) = entry::entries(&entries).next()?;
            if height > 0 && first.raw.len() == entries.len() {
                return Some(node::child(first));
            }
            let mut parent = Vec::new();
            self.pack(level, height, &mut entries, &mut parent);
            (height, entries) = (height + 1, parent);
        }
    }

    /// Makes the edits that fall to a node, whose keys are below `upper`. If the node changes, it is given up, and
    /// its new entries are returned.
    fn visit(
        &mut self,
        level: usize,
        place: Place,
        edits: &mut Edits,
        upper: Option<&[u8]>,
    ) -> Result<Option<(u8, Vec<u8>)>, Error> {
        let node = self.reader.node(&place)?;
        let entries = if node.is_leaf() {
            self.edit_leaf(Some(&node), edits, upper)
        } else {
            self.edit_branch(level, &node, edits, upper)?
        };
        if entries.is_some() {
            self.count_node(level, &place, -1);
        }
        Ok(entries.map(|entries| (node.height, entries)))
    }

    fn edit_branch(
        &mut self,
        level: usize,
        node: &Node,
        edits: &mut Edits,
        upper: Option<&[u8]>,
    ) -> Result<Option<Vec<u8>>, Error> {
        // `loose` gathers the entries of changed children that are next to each other.
        let (mut out, mut loose, mut changed) = (Vec::new(), Vec::new(), false);
        for index in 0..node.count() {
            let upper = node.key(index + 1).or(upper);
            if edits.next(upper).is_some()
                && let Some((_, entries)) = self.visit(level, node.child(index), edits, upper)?
            {
                loose.extend_from_slice(&entries);
                changed = true;
            } else if (1..self.node_bytes / 3).contains(&loose.len()) {
                loose.extend_from_slice(&self.reader.node(&node.child(index))?.entries);
                self.count_node(level, &node.child(index), -1);
            } else {
                self.pack(level, node.height - 1, &mut loose, &mut out);
                out.extend_from_slice(node.span(index..index + 1));
            }
        }
        self.pack(level, node.height - 1, &mut loose, &mut out);
        Ok(changed.then_some(out))
    }

    fn edit_leaf(&mut self, leaf: Option<&Node>, edits: &mut Edits, upper: Option<&[u8]>) -> Option<Vec<u8>> {
        let old_bytes = leaf.map_or(0, |leaf| leaf.entries.len());
        let (mut out, mut changed, mut copied) = (Vec::with_capacity(old_bytes + old_bytes / 4), false, 0);
        while let Some((entry, edit)) = edits.next(upper) {
            changed |= edit != Edit::Remove;
            if let Some(leaf) = leaf.filter(|_| edit != Edit::Rewrite) {
                let found = leaf.search_from(copied, entry.key);
                let index = found.unwrap_or_else(|after| after);
                out.extend_from_slice(leaf.span(copied..index));
                (copied, changed) = (index + usize::from(found.is_ok()), changed || found.is_ok());
            }
            if edit == Edit::Put {
                out.extend_from_slice(entry.raw);
            }
            edits.done += 1;
        }
        out.extend_from_slice(leaf.map_or(&[], |leaf| leaf.span(copied..leaf.count())));
        self.hidden_change += out.len() as i64 - old_bytes as i64;
        changed.then_some(out)
    }

    /// Empties `entries` into evenly filled nodes, and appends an entry for each to `parent`.
    fn pack(&mut self, level: usize, height: u8, entries: &mut Vec<u8>, parent: &mut Vec<u8>) {
        let mut rest = &entries[..];
        // BLAKE3 hashes four whole KiB at once, and fewer one by one. So many nodes are all made a little over size.
        let mut nodes_left = match rest.len() / self.node_bytes {
            ..4 => rest.len().div_ceil(self.node_bytes),
            many => many,
        };
        while !rest.is_empty() {
            let target = rest.len().div_ceil(nodes_left.max(1));
            nodes_left = nodes_left.saturating_sub(1);
            // Two entries at least on each side of a cut. With fewer before it, a tree of long keys would never
            // narrow to a root. With fewer after it, every new key could split every node on its path, and the root.
            let mut starts = entry::entries(rest).skip(2).map(|(at, _)| at as usize);
            let cut = starts.find(|&at| at >= target).filter(|_| starts.next().is_some());
            let (node, later) = rest.split_at(cut.unwrap_or(rest.len()));
            let place = self.output.node(level, height, node);
            self.count_node(level, &place, 1);
            node::link(height, node, place, parent);
            rest = later;
        }
        entries.clear();
    }

    fn count_node(&mut self, level: usize, place: &Place, sign: i64) {
        self.count(place, sign);
        let node_bytes = &mut self.tree.levels[level].node_bytes;
        *node_bytes = node_bytes.saturating_add_signed(sign * place.frame_bytes() as i64);
    }
}
