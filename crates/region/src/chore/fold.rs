//! Folding changes into the levels.
//!
//! Changes that are many for their leaf of the base tree go straight into it. Scattered ones would cost a leaf each,
//! so they go into the newest sorted run. Either way each is looked up first, which keeps the totals and every
//! segment's live bytes exact, although the entry that it hides stays in its leaf.

use std::collections::BTreeMap;

use super::draft::{Draft, Edits};
use crate::{
    Error,
    format::{
        commit::MAX_LEVELS,
        entry::{self, Entry, Key, Payload, Size},
        filter::KeyHash,
        frame::Place,
    },
    tree::cursor::{Finger, is_below},
};

/// Reading a node takes a step this many times less than writing one.
pub const READS_PER_WRITE: u64 = 8;

/// With more changes than this, a leaf of the base tree is taken to be needed, and the rest are not looked at ahead.
const LOOKS_PER_LEAF: usize = 3;

/// Which changes go straight into the base tree.
#[derive(Clone, Copy)]
pub enum Direct {
    All,
    /// Those that make up at least this fraction of their leaf, as its denominator.
    Dense(u64),
    None,
}

#[derive(Clone, Copy)]
pub struct Route {
    pub direct: Direct,
    /// The level that takes the other changes.
    pub run: usize,
}

pub struct Fold {
    /// No newer level than this has any entries.
    pub top: usize,
    /// The segments that are being emptied, with their live bytes when the chore began.
    pub doomed: BTreeMap<u32, u64>,
}

/// What is known of the entry that a change replaces.
#[derive(Clone, Copy)]
struct Old {
    size: Size,
    pointer: Option<Place>,
    bytes: usize,
}

impl Fold {
    /// Blocking. Folds some of `changes`, which are in key order, and at least one. Returns how many.
    pub fn step<'a>(
        &self,
        draft: &mut Draft,
        changes: impl Iterator<Item = Entry<'a>> + Clone,
        route: Route,
        budget_bytes: u64,
    ) -> Result<usize, Error> {
        self.read_ahead(draft, changes.clone(), route, budget_bytes)?;
        let mut step = Step {
            fingers: draft.tree.levels.map(|level| Finger::new(level.root)),
            edits: Default::default(),
            last_leaves: [None; MAX_LEVELS],
            spent_bytes: 0,
            fold: self,
            draft,
        };
        let (mut changes, mut count) = (changes.peekable(), 0);
        let has_budget =
            |step: &Step<'_>| step.spent_bytes + step.draft.reader.bytes / READS_PER_WRITE < budget_bytes;
        while let Some(&first) = changes.peek().filter(|_| count == 0 || has_budget(&step)) {
            let leaf = step.fingers[0].leaf(&mut step.draft.reader, first.key)?;
            let (upper, leaf_bytes) = (leaf.upper.map(Key::from_slice), leaf.place.map_or(0, |it| it.len));
            let in_leaf = |change: &Entry<'_>| is_below(change.key, upper.as_deref());
            let is_direct =
                route.is_direct(step.draft, changes.clone().take_while(in_leaf), leaf_bytes.into());
            // The budget may end a leaf's changes early only once they have paid for that leaf.
            let paid_bytes = budget_bytes.max(step.spent_bytes + 2 * u64::from(leaf_bytes) + 1);
            while let Some(change) =
                changes.next_if(|change| in_leaf(change) && step.spent_bytes < paid_bytes)
            {
                step.take(change, if is_direct { 0 } else { route.run })?;
                count += 1;
            }
        }
        step.edits.into_iter().enumerate().try_for_each(|(level, edits)| draft.edit(level, edits))?;
        Ok(count)
    }

    /// Blocking. Has the leaves that a step will need read together. The branches' filters say which those are.
    fn read_ahead<'a>(
        &self,
        draft: &mut Draft,
        changes: impl Iterator<Item = Entry<'a>>,
        route: Route,
        budget_bytes: u64,
    ) -> Result<(), Error> {
        let mut fingers = draft.tree.levels.map(|level| Finger::new(level.root));
        let rewritten = if matches!(route.direct, Direct::All) { 0 } else { route.run };
        let (mut leaves, mut last_leaves, mut spent_bytes) = (Vec::new(), [None; MAX_LEVELS], 0);
        let (mut upper, mut looks) = (Some(Key::new()), 0);
        for change in changes {
            if spent_bytes + draft.reader.bytes / READS_PER_WRITE >= budget_bytes {
                break;
            }
            if !is_below(change.key, upper.as_deref()) {
                (upper, looks) =
                    (fingers[0].leaf(&mut draft.reader, change.key)?.upper.map(Key::from_slice), 0);
            }
            (spent_bytes, looks) = (spent_bytes + change.raw.len() as u64, looks + 1);
            if looks > LOOKS_PER_LEAF + 1 {
                continue;
            }
            let (hash, mut is_found) = (KeyHash::of(change.key), false);
            for level in (0..=self.top).rev() {
                let leaf = fingers[level].leaf(&mut draft.reader, change.key)?;
                let may_hold = !is_found && hash.passes(leaf.filter);
                let Some(place) = leaf.place else { continue };
                // A level of one leaf has no filter, and probably lacks the key.
                is_found |= may_hold && !leaf.filter.is_empty();
                let is_needed = may_hold || level == rewritten || level == 0 && looks > LOOKS_PER_LEAF;
                if is_needed && last_leaves[level].replace(place) != Some(place) {
                    leaves.push(place);
                    spent_bytes += place.frame_bytes() / if level == rewritten { 1 } else { READS_PER_WRITE };
                }
            }
        }
        draft.reader.read_ahead(leaves)
    }
}

impl Route {
    fn is_direct<'a>(
        &self,
        draft: &Draft,
        mut changes: impl Iterator<Item = Entry<'a>>,
        leaf_bytes: u64,
    ) -> bool {
        let ratio = match self.direct {
            Direct::All => return true,
            Direct::Dense(ratio) => ratio,
            Direct::None => return false,
        };
        // A deletion is short, but changes as much of a leaf as any other entry.
        let usual_bytes = || draft.tree.node_bytes() / draft.tree.totals.keys().max(1) as u64;
        let mut bytes = 0;
        changes.any(|change| {
            bytes += if change.is_deletion() { usual_bytes() } else { change.raw.len() as u64 };
            bytes * ratio >= leaf_bytes
        })
    }
}

struct Step<'a> {
    fold: &'a Fold,
    draft: &'a mut Draft,
    fingers: [Finger; MAX_LEVELS],
    edits: [Edits; MAX_LEVELS],
    /// The leaf of each level that was last charged for.
    last_leaves: [Option<Place>; MAX_LEVELS],
    spent_bytes: u64,
}

impl Step<'_> {
    /// Plans for `change` to become the newest entry of its key, in level `target`.
    fn take(&mut self, change: Entry<'_>, target: usize) -> Result<(), Error> {
        let (key, mut old) = (change.key, None);
        for level in (target + 1..=self.fold.top).rev() {
            if let Some(found) = self.find(level, key)? {
                old = old.or(Some(found));
                self.charge(level, key)?;
                self.edits[level].remove(key);
            }
        }
        let in_target = self.find(target, key)?;
        old = old.or(in_target);
        let mut below = None;
        for level in (0..target).rev() {
            if below.is_none() && (old.is_none() || change.is_deletion()) {
                below = self.find(level, key)?;
            }
        }
        self.account(change, old.or(below));
        if !change.is_deletion() || below.is_some_and(|below| below.size.is_some()) {
            self.charge(target, key)?;
            self.put(change, target)?;
        } else if in_target.is_some() {
            self.charge(target, key)?;
            self.edits[target].remove(key);
        }
        Ok(())
    }

    fn find(&mut self, level: usize, key: &[u8]) -> Result<Option<Old>, Error> {
        let found = self.fingers[level].find(&mut self.draft.reader, key)?;
        Ok(found.map(|entry| Old { size: entry.size(), pointer: entry.pointer(), bytes: entry.raw.len() }))
    }

    /// Counts the leaf that an edit will rewrite.
    fn charge(&mut self, level: usize, key: &[u8]) -> Result<(), Error> {
        let place = self.fingers[level].leaf(&mut self.draft.reader, key)?.place;
        if std::mem::replace(&mut self.last_leaves[level], place) != place {
            self.spent_bytes += place.map_or(0, |place| place.frame_bytes());
        }
        Ok(())
    }

    fn account(&mut self, change: Entry<'_>, old: Option<Old>) {
        let old = old.filter(|old| old.size.is_some());
        self.draft.tree.totals.replace(change.key, old.and_then(|old| old.size), change.size());
        let new_bytes = if change.is_deletion() { 0 } else { change.raw.len() };
        self.draft.hidden_change += old.map_or(0, |old| old.bytes) as i64 - new_bytes as i64;
        if let Some(place) = old.and_then(|old| old.pointer) {
            self.draft.count(&place, -1);
        }
    }

    /// A value in a doomed segment is moved on the way.
    fn put(&mut self, change: Entry<'_>, level: usize) -> Result<(), Error> {
        self.spent_bytes += change.raw.len() as u64;
        match change.pointer() {
            Some(from) if self.fold.doomed.contains_key(&from.segment) => {
                let before = self.draft.output.bytes;
                let to = self.draft.move_value(&from, None)?;
                self.draft.count(&to, 1);
                self.spent_bytes += self.draft.output.bytes - before;
                let mut moved = Vec::with_capacity(change.raw.len());
                entry::push(&mut moved, change.key, Payload::Pointer(to));
                self.edits[level].put(Entry::at(&moved, 0));
            }
            pointer => {
                pointer.iter().for_each(|place| self.draft.count(place, 1));
                self.edits[level].put(change);
            }
        }
        Ok(())
    }
}
