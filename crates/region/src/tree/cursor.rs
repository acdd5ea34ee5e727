//! Going through trees in key order. A node is read only once something in it is wanted.

use std::sync::Arc;

use crate::{
    Error,
    format::{entry::Entry, filter::KeyHash, frame::Place, node::Node},
};

/// Gets the node at a place.
pub trait Nodes {
    fn node(&mut self, place: &Place) -> Result<Arc<Node>, Error>;
}

impl<F: FnMut(&Place) -> Result<Arc<Node>, Error>> Nodes for F {
    fn node(&mut self, place: &Place) -> Result<Arc<Node>, Error> {
        self(place)
    }
}

/// Looks up rising keys in one tree.
pub struct Finger {
    root: Option<Place>,
    /// From the root, each node with the entry that the last key led to.
    path: Vec<(Arc<Node>, usize)>,
}

/// The leaf that a key falls to.
pub struct Leaf<'a> {
    /// `None` in an empty tree.
    pub place: Option<Place>,
    /// The least key of the next leaf.
    pub upper: Option<&'a [u8]>,
    /// Of its keys. It is empty if no branch has one.
    pub filter: &'a [u8],
}

impl Finger {
    pub fn new(root: Option<Place>) -> Self {
        Self { root, path: Vec::new() }
    }

    /// Follows `key` down to the last branch, and returns how many branches there are on the way.
    fn route(&mut self, nodes: &mut impl Nodes, key: &[u8]) -> Result<usize, Error> {
        if let (Some(root), true) = (&self.root, self.path.is_empty()) {
            self.path.push((nodes.node(root)?, 0));
        }
        let mut depth = 0;
        while let Some((node, index)) = self.path.get_mut(depth).filter(|(node, _)| !node.is_leaf()) {
            let (has_moved, is_last) =
                (node.key(*index + 1).is_some_and(|next| next <= key), node.height == 1);
            if has_moved {
                *index = node.search_from(*index + 1, key).unwrap_or_else(|after| after - 1);
                self.path.truncate(depth + 1);
            }
            if !is_last && self.path.len() == depth + 1 {
                let (node, index) = &self.path[depth];
                self.path.push((nodes.node(&node.child(*index))?, 0));
            }
            depth += 1;
        }
        Ok(depth)
    }

    /// Does not read the leaf.
    pub fn leaf(&mut self, nodes: &mut impl Nodes, key: &[u8]) -> Result<Leaf<'_>, Error> {
        let depth = self.route(nodes, key)?;
        let branches = &self.path[..depth];
        Ok(Leaf {
            place: branches.last().map_or(self.root, |(node, index)| Some(node.child(*index))),
            upper: branches.iter().rev().find_map(|(node, index)| node.key(index + 1)),
            filter: branches.last().map_or(&[], |(node, index)| node.filter(*index)),
        })
    }

    pub fn find(&mut self, nodes: &mut impl Nodes, key: &[u8]) -> Result<Option<Entry<'_>>, Error> {
        let depth = self.route(nodes, key)?;
        if self.path.len() == depth {
            let Some((node, index)) = self.path.last() else { return Ok(None) };
            if !node.child_may_hold(*index, KeyHash::of(key)) {
                return Ok(None);
            }
            self.path.push((nodes.node(&node.child(*index))?, 0));
        }
        let (leaf, index) = &mut self.path[depth];
        let found = leaf.search_from(*index, key);
        *index = found.unwrap_or_else(|after| after);
        Ok(found.ok().map(|index| leaf.entry(index)))
    }
}

/// Yields the entries of one tree.
pub struct Cursor {
    /// From the root. It ends at a branch while the next entry is the first below that branch's.
    path: Vec<(Arc<Node>, usize)>,
}

impl Cursor {
    /// At the first key that is not before `from`.
    pub fn seek(nodes: &mut impl Nodes, root: Option<Place>, from: &[u8]) -> Result<Self, Error> {
        let (mut cursor, mut next) = (Self { path: Vec::with_capacity(4) }, root);
        while let Some(place) = next {
            let node = nodes.node(&place)?;
            let index = match node.search(from) {
                Err(after) if after > 0 && !node.is_leaf() => after - 1,
                Ok(index) | Err(index) => index,
            };
            next = (!node.is_leaf() && node.key(index) < Some(from)).then(|| node.child(index));
            cursor.path.push((node, index));
        }
        cursor.leave_finished_nodes();
        Ok(cursor)
    }

    /// `None` at the end.
    pub fn key(&self) -> Option<&[u8]> {
        self.path.last().and_then(|(node, index)| node.key(*index))
    }

    /// Not at the end.
    pub fn entry(&mut self, nodes: &mut impl Nodes) -> Result<Entry<'_>, Error> {
        while let Some((node, index)) = self.path.last().filter(|(node, _)| !node.is_leaf()) {
            self.path.push((nodes.node(&node.child(*index))?, 0));
        }
        let (leaf, index) = self.path.last().expect("the cursor is not at the end");
        Ok(leaf.entry(*index))
    }

    /// Only after [`Cursor::entry`].
    pub fn advance(&mut self) {
        self.path.last_mut().expect("the cursor is at an entry").1 += 1;
        self.leave_finished_nodes();
    }

    fn leave_finished_nodes(&mut self) {
        while self.path.pop_if(|(node, index)| *index == node.count()).is_some() {
            if let Some((_, index)) = self.path.last_mut() {
                *index += 1;
            }
        }
    }
}

/// Yields the newest entry of each key in several trees.
pub struct Merged {
    /// Newest first.
    cursors: Vec<Cursor>,
}

impl Merged {
    /// `roots` are newest first.
    pub fn seek(
        nodes: &mut impl Nodes,
        roots: impl Iterator<Item = Place>,
        from: &[u8],
    ) -> Result<Self, Error> {
        Ok(Self {
            cursors: roots.map(|root| Cursor::seek(nodes, Some(root), from)).collect::<Result<_, _>>()?,
        })
    }

    /// The first cursor that is at the least key.
    fn least(&self) -> Option<(&[u8], usize)> {
        self.cursors.iter().zip(0..).filter_map(|(cursor, index)| Some((cursor.key()?, index))).min()
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.least().map(|(key, _)| key)
    }

    /// Whether the next entry is of any tree but the oldest.
    pub fn is_in_a_run(&self) -> bool {
        self.least().is_some_and(|(_, index)| index + 1 < self.cursors.len())
    }

    /// Unless there is no key before `to`, passes `visit` the next entry, which may be a deletion, and the size of the
    /// entries that it hides.
    pub fn next<T>(
        &mut self,
        nodes: &mut impl Nodes,
        to: Option<&[u8]>,
        visit: impl FnOnce(Entry<'_>, usize) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let Some((_, index)) = self.least().filter(|(key, _)| is_below(key, to)) else { return Ok(None) };
        let (newest, older) = self.cursors[index..].split_first_mut().expect("it was just found");
        let (entry, mut hidden_bytes) = (newest.entry(nodes)?, 0);
        for cursor in older.iter_mut().filter(|cursor| cursor.key() == Some(entry.key)) {
            hidden_bytes += cursor.entry(nodes)?.raw.len();
            cursor.advance();
        }
        let result = visit(entry, hidden_bytes)?;
        newest.advance();
        Ok(Some(result))
    }
}

pub fn is_below(key: &[u8], upper: Option<&[u8]>) -> bool {
    upper.is_none_or(|upper| key < upper)
}
