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
    collection::{Entries, LONG_BYTES, unreadable},
};

/// The most that the region keeps in its own leaves.
const NODE_BYTES: usize = 1 << 10;
const NUMBER_BYTES: usize = 6;
/// A branch's, with a score and the longest name.
const MAX_ITEM_BYTES: usize = 1 + size_of::<f64>() + LONG_BYTES + 2 * NUMBER_BYTES;
/// More than a path from the root, so that a change finds what its search has just read.
const RECENT_NODES: usize = 12;

#[derive(Clone, Copy)]
struct Item<'a>(&'a [u8]);

impl<'a> Item<'a> {
    fn push(run: &mut Vec<u8>, key: &[u8], numbers: &[u64]) {
        run.push(u8::try_from(key.len()).expect("keys are short"));
        run.extend_from_slice(key);
        numbers.iter().for_each(|number| run.extend_from_slice(&number.to_be_bytes()[8 - NUMBER_BYTES..]));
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

    /// Those of `ranks` that are below it, as it counts them, if its own begin at `start`.
    fn share_of(self, ranks: &Range<u64>, start: u64) -> Range<u64> {
        ranks.start.saturating_sub(start)..ranks.end.saturating_sub(start).min(self.count())
    }
}

/// A run of items. It ends before one that is cut short.
#[derive(Clone)]
struct Items<'a> {
    rest: &'a [u8],
    fixed_bytes: usize,
}

impl<'a> Iterator for Items<'a> {
    type Item = Item<'a>;

    fn next(&mut self) -> Option<Item<'a>> {
        let len = self.fixed_bytes + usize::from(*self.rest.first()?);
        self.rest.split_off(..len).map(Item)
    }
}

impl<'a> Items<'a> {
    fn of(height: u8, run: &'a [u8]) -> Self {
        Self { rest: run, fixed_bytes: if height == 0 { 1 } else { 1 + 2 * NUMBER_BYTES } }
    }

    /// Passes so many, which must be there.
    fn pass(&mut self, count: u64) -> Result<()> {
        (0..count).try_for_each(|_| self.next().map(drop)).ok_or_else(unreadable)
    }

    /// Stops before the child that has this rank, or else the last, and returns the count of the keys that it has passed.
    fn seek(&mut self, rank: u64) -> u64 {
        let (mut ahead, mut passed) = (self.clone(), 0);
        while let Some(item) = ahead.next()
            && passed + item.count() <= rank
            && !ahead.rest.is_empty()
        {
            (passed, self.rest) = (passed + item.count(), ahead.rest);
        }
        passed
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

    fn items(&self) -> Items<'_> {
        Items::of(self.height(), &self.bytes[1..])
    }

    /// All of them, of which there is at least one.
    fn listed(&self) -> Result<Vec<Item<'_>>> {
        let (mut items, mut listed) = (self.items(), Vec::with_capacity(self.bytes.len() / 16 + 2));
        listed.extend(&mut items);
        if items.rest.is_empty() { Ok(listed) } else { Err(unreadable()) }
    }
}

/// A dry run may see a parent and a child that disagree.
fn len_of(ranks: &Range<u64>) -> Result<u64> {
    ranks.end.checked_sub(ranks.start).ok_or_else(unreadable)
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
            let items = node.listed()?;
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
        let mut stack = Vec::from_iter((self.root != 0).then(|| (self.root, u8::MAX, ranks.clone())));
        while let Some((number, parents_height, ranks)) = stack.pop() {
            let node = self.load(txn, number, parents_height)?;
            let mut items = node.items();
            if node.height() == 0 {
                items.pass(ranks.start)?;
                let items = items.take(len_of(&ranks)? as usize);
                keys.extend(items.map(|item| node.bytes.slice_ref(item.key())));
                continue;
            }
            let (mut start, first) = (items.seek(ranks.start), stack.len());
            while let Some(item) = items.next().filter(|_| start < ranks.end) {
                stack.push((item.child(), node.height(), item.share_of(&ranks, start)));
                start += item.count();
            }
            stack[first..].reverse();
        }
        if keys.len() as u64 == ranks.end - ranks.start { Ok(keys) } else { Err(unreadable()) }
    }

    /// Puts `keys` at this rank, which must keep the order.
    pub fn insert(&mut self, txn: &mut Txn, rank: u64, keys: &[Vec<u8>], is_appending: bool) -> Result<()> {
        self.is_appending = is_appending;
        let mut new = Vec::with_capacity(keys.iter().map(|key| 1 + key.len()).sum());
        keys.iter().for_each(|key| Item::push(&mut new, key, &[]));
        self.splice(txn, rank..rank, &new)
    }

    pub fn remove(&mut self, txn: &mut Txn, ranks: Range<u64>) -> Result<()> {
        self.splice(txn, ranks, &[])?;
        while let Some(root) = self.load_root(txn)?.filter(|root| root.height() > 0) {
            let mut items = root.items();
            let (Some(only), None) = (items.next(), items.next()) else { break };
            self.root = only.child();
            self.delete(txn, &root)?;
        }
        Ok(())
    }

    /// `new` is a run of a leaf's items.
    fn splice(&mut self, txn: &mut Txn, ranks: Range<u64>, new: &[u8]) -> Result<()> {
        let (mut top, mut height) = (Vec::with_capacity(MAX_ITEM_BYTES), 0);
        match self.load_root(txn)? {
            Some(root) => {
                height = root.height();
                self.splice_below(txn, &root, ranks, new, &mut top)?
            }
            None => self.store(txn, None, [&[0], new].concat(), &mut top)?,
        }
        while Items::of(height + 1, &top).nth(1).is_some() {
            height += 1;
            let bytes = [&[height], &std::mem::take(&mut top)[..]].concat();
            self.store(txn, None, bytes, &mut top)?;
        }
        self.root = Items::of(height + 1, &top).next().map_or(0, Item::child);
        Ok(())
    }

    /// Adds to `parent` the items that take the node's place there. The node's other items are copied in two runs.
    fn splice_below(
        &mut self,
        txn: &mut Txn,
        node: &Node,
        ranks: Range<u64>,
        new: &[u8],
        parent: &mut Vec<u8>,
    ) -> Result<()> {
        let mut bytes =
            Vec::with_capacity(node.bytes.len() + if new.is_empty() { 0 } else { MAX_ITEM_BYTES });
        let mut items = node.items();
        let before = |items: &Items| &node.bytes[..node.bytes.len() - items.rest.len()];
        if node.height() == 0 {
            items.pass(ranks.start)?;
            bytes.extend_from_slice(before(&items));
            bytes.extend_from_slice(new);
            items.pass(len_of(&ranks)?)?;
        } else {
            let mut start = items.seek(ranks.start);
            bytes.extend_from_slice(before(&items));
            loop {
                let (old, at) = (items.next().ok_or_else(unreadable)?, bytes.len());
                let child = self.load(txn, old.child(), node.height())?;
                self.splice_below(txn, &child, old.share_of(&ranks, start), new, &mut bytes)?;
                if new.is_empty() && bytes.len() - at > old.0.len() {
                    let count = Item(&bytes[at..]).count();
                    bytes.truncate(at);
                    Item::push(&mut bytes, old.key(), &[old.child(), count]);
                }
                start += old.count();
                if ranks.end <= start || items.rest.is_empty() {
                    break;
                }
            }
        }
        bytes.extend_from_slice(items.rest);
        self.store(txn, Some(node), bytes, parent)
    }

    /// Writes a node of any length as any number of nodes in the place of `old`, and adds an item for each to `parent`.
    fn store(
        &mut self,
        txn: &mut Txn,
        mut old: Option<&Node>,
        whole: Vec<u8>,
        parent: &mut Vec<u8>,
    ) -> Result<()> {
        match whole.len() {
            1 => return old.map_or(Ok(()), |empty| self.delete(txn, empty)),
            ..=NODE_BYTES => return self.put(txn, old, whole, parent),
            _ => {}
        }
        let (height, total_bytes) = (whole[0], whole.len() - 1);
        let even_bytes = total_bytes.div_ceil(total_bytes.div_ceil(NODE_BYTES - 1));
        let enough_bytes = if self.is_appending { NODE_BYTES } else { even_bytes };
        let mut items = Items::of(height, &whole[1..]).peekable();
        while items.peek().is_some() {
            let mut bytes = Vec::with_capacity(NODE_BYTES);
            bytes.push(height);
            while let Some(item) =
                items.next_if(|item| bytes.len() <= enough_bytes && bytes.len() + item.0.len() <= NODE_BYTES)
            {
                bytes.extend_from_slice(item.0);
            }
            self.put(txn, old.take(), bytes, parent)?;
        }
        Ok(())
    }

    fn put(&mut self, txn: &mut Txn, old: Option<&Node>, bytes: Vec<u8>, parent: &mut Vec<u8>) -> Result<()> {
        self.last_number += u64::from(old.is_none());
        let number = old.map_or(self.last_number, |old| old.number);
        let node = self.remember(Node { number, bytes: bytes.into() });
        let first = node.items().next().ok_or_else(unreadable)?;
        Item::push(parent, first.key(), &[number, node.items().map(Item::count).sum()]);
        self.nodes.put(txn, &number.to_be_bytes(), old.map(|old| old.bytes.len()), node.bytes)
    }
}
