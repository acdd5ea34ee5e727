//! A B+tree of short keys whose branches count the keys below them, with one node in each entry of `Ranks`.
//!
//! It is read only by lookups of whole nodes. So a rank, or a range from either end, takes one lookup for each level, and
//! never passes a deleted entry.
//!
//! ```text
//! node     height 1 │ items
//! item     key length 1 │ key                                     in a leaf, whose height is 0
//!          key length 1 │ key │ child's number 6 │ its keys 6     in a branch
//! ```
//!
//! A branch's key is no greater than any below it, and greater than all to its left. It is the least below it, or else a
//! removed key that is shorter. So a removal never adds a byte, and succeeds past the quota, and the longest keys in a branch
//! are never removed ones. Nodes are not merged: an empty one goes, and so does a root with one child.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use keelbox_enclave::Txn;

use super::{
    Result,
    collection::{Entries, unreadable},
};

/// The most that the region keeps in its own leaves.
const NODE_BYTES: usize = 1 << 10;
const NUMBER_BYTES: usize = 6;
/// More than a path from the root, so that a change finds what its search has just read.
const RECENT_NODES: usize = 12;

#[derive(Clone, Copy)]
struct Item<'a>(&'a [u8]);

impl<'a> Item<'a> {
    fn encode(key: &[u8], numbers: &[u64]) -> Vec<u8> {
        let mut item = Vec::with_capacity(1 + key.len() + numbers.len() * NUMBER_BYTES);
        item.push(u8::try_from(key.len()).expect("keys are short"));
        item.extend_from_slice(key);
        numbers.iter().for_each(|number| item.extend_from_slice(&number.to_be_bytes()[8 - NUMBER_BYTES..]));
        item
    }

    fn key(self) -> &'a [u8] {
        &self.0[1..][..self.0[0].into()]
    }

    fn number(self, index: usize) -> Option<u64> {
        let &[a, b, c, d, e, f] =
            self.0.get(1 + usize::from(self.0[0]) + index * NUMBER_BYTES..)?.first_chunk()?;
        Some(u64::from_be_bytes([0, 0, a, b, c, d, e, f]))
    }

    fn child(self) -> u64 {
        self.number(0).expect("it is a branch's")
    }

    fn count(self) -> u64 {
        self.number(1).unwrap_or(1)
    }
}

#[derive(Clone)]
struct Node {
    number: u64,
    bytes: Bytes,
}

impl Node {
    fn height(&self) -> u8 {
        self.bytes[0]
    }

    /// There is at least one.
    fn items(&self) -> Result<Vec<Item<'_>>> {
        let fixed_bytes = if self.height() == 0 { 1 } else { 1 + 2 * NUMBER_BYTES };
        let (mut items, mut rest) = (Vec::with_capacity(self.bytes.len() / 16 + 2), &self.bytes[1..]);
        while let Some(&len) = rest.first() {
            items.push(Item(rest.split_off(..fixed_bytes + usize::from(len)).ok_or_else(unreadable)?));
        }
        Ok(items)
    }
}

/// Each child that has some of `ranks`, by its index, with those ranks as it counts them. An empty run is a place before a
/// key, or after the last.
fn children_with(items: &[Item], ranks: &Range<u64>) -> Vec<(usize, Range<u64>)> {
    let (mut found, mut start) = (Vec::new(), 0);
    for (index, item) in items.iter().enumerate() {
        let end = start + item.count();
        if ranks.start < end || index == items.len() - 1 {
            found.push((index, ranks.start.saturating_sub(start)..ranks.end.min(end) - start));
            if ranks.end <= end {
                break;
            }
        }
        start = end;
    }
    found
}

fn within_leaf(items: &[Item], ranks: Range<u64>) -> Result<Range<usize>> {
    let indexes = ranks.start as usize..ranks.end as usize;
    items.get(indexes.clone()).map(|_| indexes).ok_or_else(unreadable)
}

pub struct Ranks {
    /// They must have their number before the first change.
    pub nodes: Entries,
    /// Zero if there are no keys.
    pub root: u64,
    pub last_number: u64,
    recent: VecDeque<Node>,
    /// The running change adds keys after the last, so it leaves full nodes behind it.
    is_appending: bool,
}

impl Ranks {
    pub fn new(nodes: Entries, [root, last_number]: [u64; 2]) -> Self {
        Self { nodes, root, last_number, recent: VecDeque::new(), is_appending: false }
    }

    /// It must be lower than its parent, which ends every descent whatever is stored.
    fn load(&mut self, txn: &mut Txn, number: u64, parents_height: u8) -> Result<Node> {
        let node = match self.recent.iter().find(|node| node.number == number) {
            Some(node) => node.clone(),
            None => {
                let bytes = self.nodes.get(txn, &number.to_be_bytes())?.ok_or_else(unreadable)?;
                self.remember(Node { number, bytes })
            }
        };
        if node.bytes.len() > 1 && node.height() < parents_height { Ok(node) } else { Err(unreadable()) }
    }

    fn load_root(&mut self, txn: &mut Txn) -> Result<Option<Node>> {
        (self.root != 0).then(|| self.load(txn, self.root, u8::MAX)).transpose()
    }

    fn remember(&mut self, node: Node) -> Node {
        self.recent.retain(|other| other.number != node.number);
        self.recent.truncate(RECENT_NODES);
        self.recent.push_front(node.clone());
        node
    }

    fn delete(&mut self, txn: &mut Txn, node: &Node) -> Result<()> {
        self.nodes.delete(txn, &node.number.to_be_bytes(), node.bytes.len())
    }

    /// Of how many keys `is_before` holds. They must be the first.
    pub fn rank(
        &mut self,
        txn: &mut Txn,
        mut is_before: impl FnMut(&mut Txn, &[u8]) -> Result<bool>,
    ) -> Result<u64> {
        let (mut next, mut rank) = (self.load_root(txn)?, 0);
        while let Some(node) = next.take() {
            let items = node.items()?;
            let (mut low, mut high) = (0, items.len());
            while low < high {
                let middle = low.midpoint(high);
                (low, high) =
                    if is_before(txn, items[middle].key())? { (middle + 1, high) } else { (low, middle) };
            }
            if node.height() > 0 && low > 0 {
                low -= 1;
                next = Some(self.load(txn, items[low].child(), node.height())?);
            }
            rank += items[..low].iter().map(|item| item.count()).sum::<u64>();
        }
        Ok(rank)
    }

    /// The keys with these ranks, which must be there.
    pub fn range(&mut self, txn: &mut Txn, ranks: Range<u64>) -> Result<Vec<Bytes>> {
        let mut keys = Vec::new();
        let mut stack = Vec::from_iter(self.load_root(txn)?.map(|root| (root, ranks.clone())));
        while let Some((node, ranks)) = stack.pop() {
            let items = node.items()?;
            if node.height() == 0 {
                keys.extend(
                    items[within_leaf(&items, ranks)?].iter().map(|item| node.bytes.slice_ref(item.key())),
                );
                continue;
            }
            for (index, ranks) in children_with(&items, &ranks).into_iter().rev() {
                stack.push((self.load(txn, items[index].child(), node.height())?, ranks));
            }
        }
        if keys.len() as u64 == ranks.end - ranks.start { Ok(keys) } else { Err(unreadable()) }
    }

    /// Puts `keys` at this rank, which must keep the order.
    pub fn insert(&mut self, txn: &mut Txn, rank: u64, keys: &[Vec<u8>], is_appending: bool) -> Result<()> {
        self.is_appending = is_appending;
        self.splice(txn, rank..rank, keys.iter().map(|key| Item::encode(key, &[])).collect())
    }

    pub fn remove(&mut self, txn: &mut Txn, ranks: Range<u64>) -> Result<()> {
        self.splice(txn, ranks, Vec::new())?;
        while let Some(root) = self.load_root(txn)?.filter(|root| root.height() > 0) {
            let [only] = root.items()?[..] else { break };
            self.root = only.child();
            self.delete(txn, &root)?;
        }
        Ok(())
    }

    fn splice(&mut self, txn: &mut Txn, ranks: Range<u64>, new: Vec<Vec<u8>>) -> Result<()> {
        let new: Vec<_> = new.iter().map(|item| Item(item)).collect();
        let (mut top, mut height) = match self.load_root(txn)? {
            Some(root) => (self.splice_below(txn, &root, ranks, &new)?, root.height()),
            None => (self.store(txn, None, 0, &new)?, 0),
        };
        while top.len() > 1 {
            height += 1;
            top = self.store(txn, None, height, &top.iter().map(|item| Item(item)).collect::<Vec<_>>())?;
        }
        self.root = top.first().map_or(0, |root| Item(root).child());
        Ok(())
    }

    /// Returns the items that take the node's place in its parent.
    fn splice_below(
        &mut self,
        txn: &mut Txn,
        node: &Node,
        ranks: Range<u64>,
        new: &[Item],
    ) -> Result<Vec<Vec<u8>>> {
        let (mut replacements, mut items) = (Vec::new(), node.items()?);
        if node.height() == 0 {
            items.splice(within_leaf(&items, ranks)?, new.iter().copied());
            return self.store(txn, Some(node), 0, &items);
        }
        let children = children_with(&items, &ranks);
        let replaced = children[0].0..children[0].0 + children.len();
        for (index, ranks) in children {
            let (old, child) = (items[index], self.load(txn, items[index].child(), node.height())?);
            for item in self.splice_below(txn, &child, ranks, new)? {
                let keeps_key = new.is_empty() && item.len() > old.0.len();
                replacements.push(if keeps_key {
                    Item::encode(old.key(), &[old.child(), Item(&item).count()])
                } else {
                    item
                });
            }
        }
        items.splice(replaced, replacements.iter().map(|item| Item(item)));
        self.store(txn, Some(node), node.height(), &items)
    }

    /// Writes `items` as any number of nodes in the place of `old`, and returns an item for each.
    fn store(
        &mut self,
        txn: &mut Txn,
        mut old: Option<&Node>,
        height: u8,
        mut items: &[Item],
    ) -> Result<Vec<Vec<u8>>> {
        let total_bytes: usize = items.iter().map(|item| item.0.len()).sum();
        let even_bytes = total_bytes.div_ceil(total_bytes.div_ceil(NODE_BYTES - 1).max(1));
        let (enough_bytes, mut stored) =
            (if self.is_appending { NODE_BYTES } else { even_bytes }, Vec::new());
        while let Some(first) = items.first() {
            let (mut bytes, mut count) = (Vec::with_capacity(NODE_BYTES.min(1 + total_bytes)), 0);
            bytes.push(height);
            while let [item, rest @ ..] = items
                && bytes.len() <= enough_bytes
                && bytes.len() + item.0.len() <= NODE_BYTES
            {
                bytes.extend_from_slice(item.0);
                (count, items) = (count + item.count(), rest);
            }
            let old = old.take();
            self.last_number += u64::from(old.is_none());
            let number = old.map_or(self.last_number, |old| old.number);
            let node = self.remember(Node { number, bytes: bytes.into() });
            self.nodes.put(txn, &number.to_be_bytes(), old.map(|old| old.bytes.len()), node.bytes)?;
            stored.push(Item::encode(first.key(), &[number, count]));
        }
        old.map_or(Ok(()), |empty| self.delete(txn, empty)).map(|()| stored)
    }
}
