//! The pass that makes a new tree from an old one.
//!
//! Each step goes down from the root, works from a cursor until its budget is spent, and leaves a whole tree.
//! Changed neighbours are packed together, so nodes stay nearly full.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;

use super::{output::Output, sorted};
use crate::{
    Error,
    format::{
        commit::Summary,
        entry::{self, Entry, Key, Payload},
        frame::Place,
        node::Node,
    },
    region::{state::State, tail::Position},
    store::cache::Block,
    tree::Segments,
};

/// A chore sweeps for at most this many steps, so that the next tail is not kept waiting.
const SWEEP_STEPS: u32 = 256;

pub struct Fold {
    pub tree: Summary,
    pub output: Output,
    /// The change in each segment's live bytes.
    pub live_changes: BTreeMap<u32, i64>,
    /// Keys from here on have yet to be swept for pointers into doomed segments.
    pub sweep: Option<Key>,
    pub sweep_steps_left: u32,
    /// With their live bytes when the chore began.
    doomed: BTreeMap<u32, u64>,
    segments: Segments,
    runs: Arc<[Bytes]>,
    /// The entries to fold. `None` until the first step has sorted them.
    pending: Option<std::vec::IntoIter<Position>>,
    node_bytes: usize,
    step_bytes: u64,
    /// Where this step began: everything before it is done.
    cursor: Key,
    spent_bytes: u64,
    /// Where this step ran out of budget.
    stopped: Option<Key>,
}

impl Fold {
    pub fn new(state: &State, runs: Vec<Bytes>, folded: u64, output: Output) -> Self {
        let doomed = state.table.rows.iter().filter(|(_, row)| row.doomed);
        let config = &state.store.config;
        // Each step leaves a dead path from the root behind, which a full disk has little room for.
        let least_step_bytes = if state.store.headroom.is_full() { 64 * config.node_bytes as u64 } else { 0 };
        Self {
            tree: Summary { folded, ..state.tree },
            output,
            live_changes: BTreeMap::new(),
            sweep: state.upkeep.sweep.clone(),
            sweep_steps_left: SWEEP_STEPS,
            doomed: doomed.map(|(&number, row)| (number, row.live_bytes)).collect(),
            segments: state.table.segments.clone(),
            runs: runs.into(),
            pending: None,
            node_bytes: config.node_bytes,
            step_bytes: config.step_bytes.max(least_step_bytes),
            cursor: Key::new(),
            spent_bytes: 0,
            stopped: None,
        }
    }

    /// Blocking. Whether the pass is done. The output must be flushed before the next step.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.pending.get_or_insert_with(|| sorted::newest_in_order(&self.runs).into_iter());
        self.output.segments().for_each(|segment| self.segments.insert(segment));
        let is_emptied =
            |(number, &live): (_, &u64)| self.live_changes.get(number).unwrap_or(&0) + live as i64 == 0;
        if self.doomed.iter().all(is_emptied) {
            self.sweep = None;
        }
        self.spent_bytes = 0;
        let changed = match self.tree.levels[0].root {
            Some(root) => self.visit(root, None)?,
            None => self.merge_leaf(&[], None)?.map(|run| (0, run)),
        };
        if let Some((level, run)) = changed {
            self.tree.levels[0].root = self.new_root(level, run);
        }
        let stopped = self.stopped.take();
        if self.sweep_steps_left > 0 {
            match (&mut self.sweep, &stopped) {
                (Some(sweep), Some(stopped)) if *sweep < *stopped => {
                    sweep.clone_from(stopped);
                    self.sweep_steps_left -= 1;
                }
                (_, Some(_)) => {}
                (sweep, None) => *sweep = None,
            }
        }
        Ok(stopped.map(|stopped| self.cursor = stopped).is_none())
    }

    fn new_root(&mut self, mut level: u8, mut run: Vec<u8>) -> Option<Place> {
        loop {
            let (_, first) = entry::entries(&run).next()?;
            if level > 0 && first.raw.len() == run.len() {
                return first.pointer();
            }
            let mut parent = Vec::new();
            self.pack(level, &mut run, &mut parent);
            (level, run) = (level.checked_add(1).expect("each level takes twice the writes"), parent);
        }
    }

    /// Does the work that falls to a node, whose keys are below `upper`. If the node changes, it is given up,
    /// and its level and new entries are returned.
    fn visit(&mut self, place: Place, upper: Option<&[u8]>) -> Result<Option<(u8, Vec<u8>)>, Error> {
        let node = self.load(&place)?;
        let run = if node.level == 0 {
            self.merge_leaf(&node.run, upper)?
        } else {
            self.merge_branch(&node, upper)?
        };
        let run = run.or_else(|| self.doomed.contains_key(&place.segment).then(|| node.run.to_vec()));
        if run.is_some() {
            self.count_node(&place, -1);
        }
        Ok(run.map(|run| (node.level, run)))
    }

    fn merge_branch(&mut self, node: &Node, upper: Option<&[u8]>) -> Result<Option<Vec<u8>>, Error> {
        // `loose` gathers the entries of changed children that are next to each other.
        let (mut out, mut loose, mut changed) = (Vec::new(), Vec::new(), false);
        for index in 0..node.count() {
            let upper = if index + 1 < node.count() { Some(node.entry(index + 1).key) } else { upper };
            let child = node.child(index);
            if self.has_work(upper)
                && let Some((_, run)) = self.visit(child, upper)?
            {
                loose.extend_from_slice(&run);
                changed = true;
            } else if (1..self.node_bytes / 3).contains(&loose.len()) {
                loose.extend_from_slice(&self.load(&child)?.run);
                self.count_node(&child, -1);
            } else {
                self.pack(node.level - 1, &mut loose, &mut out);
                out.extend_from_slice(node.entry(index).raw);
            }
        }
        self.pack(node.level - 1, &mut loose, &mut out);
        Ok(changed.then_some(out))
    }

    /// Whether there is something to do below `upper`, now that everything before this child is done.
    fn has_work(&self, upper: Option<&[u8]>) -> bool {
        let sweeps = |from: &Key| self.sweep_steps_left > 0 && is_below(from, upper);
        self.stopped.is_none()
            && (self.sweep.as_ref().is_some_and(sweeps) || self.next(&self.runs, upper).is_some())
    }

    fn next<'a>(&self, runs: &'a [Bytes], upper: Option<&[u8]>) -> Option<Entry<'a>> {
        let entry = self.pending.as_ref()?.as_slice().first()?.entry(runs);
        is_below(entry.key, upper).then_some(entry)
    }

    fn merge_leaf(&mut self, run: &[u8], upper: Option<&[u8]>) -> Result<Option<Vec<u8>>, Error> {
        let runs = self.runs.clone();
        let (mut out, mut changed) = (Vec::with_capacity(run.len() + run.len() / 4), false);
        let mut olds = entry::entries(run).map(|(_, entry)| entry).peekable();
        let mut next = self.next(&runs, upper);
        loop {
            let (key, takes_old, new) = match (olds.peek(), next) {
                (None, None) => break,
                (Some(old), None) => (old.key, true, None),
                (None, Some(new)) => (new.key, false, Some(new)),
                (Some(old), Some(new)) => match old.key.cmp(new.key) {
                    std::cmp::Ordering::Less => (old.key, true, None),
                    order => (new.key, order.is_eq(), Some(new)),
                },
            };
            if self.spent_bytes >= self.step_bytes && key > &self.cursor[..] {
                self.stopped = Some(Key::from_slice(key));
                olds.for_each(|old| out.extend_from_slice(old.raw));
                break;
            }
            let old = olds.next_if(|_| takes_old);
            match (old, new) {
                (Some(old), None) => changed |= self.keep(old, &mut out)?,
                (_, None) => unreachable!("the key came from one side"),
                (old, Some(new)) => {
                    self.replace(old, new, &mut out)?;
                    changed |= old.is_some() || new.size().is_some();
                    self.pending.as_mut().and_then(Iterator::next);
                    next = self.next(&runs, upper);
                }
            }
        }
        self.spent_bytes += run.len() as u64;
        Ok(changed.then_some(out))
    }

    fn replace(&mut self, old: Option<Entry<'_>>, new: Entry<'_>, out: &mut Vec<u8>) -> Result<(), Error> {
        self.tree.totals.replace(new.key, old.and_then(|old| old.size()), new.size());
        if let Some(place) = old.and_then(|old| old.pointer()) {
            self.count(&place, -1);
        }
        if let Some(place) = new.pointer() {
            self.count(&place, 1);
        }
        if old.is_none() {
            self.spent_bytes += new.raw.len() as u64;
        }
        if new.size().is_some() {
            self.keep(new, out)?;
        }
        Ok(())
    }

    /// Copies a leaf entry, and says whether its value had to move.
    fn keep(&mut self, entry: Entry<'_>, out: &mut Vec<u8>) -> Result<bool, Error> {
        let Some(from) = entry.pointer().filter(|place| self.doomed.contains_key(&place.segment)) else {
            out.extend_from_slice(entry.raw);
            return Ok(false);
        };
        let to = self.output.value(&self.segments.get(&from)?.read(&from)?, &from);
        self.count(&from, -1);
        self.count(&to, 1);
        self.spent_bytes += to.frame_bytes();
        entry::push(out, entry.key, Payload::Pointer(to));
        Ok(true)
    }

    /// Empties `run` into evenly filled nodes, and appends an entry for each to `parent`.
    fn pack(&mut self, level: u8, run: &mut Vec<u8>, parent: &mut Vec<u8>) {
        let mut rest = &run[..];
        while !rest.is_empty() {
            let target = rest.len().div_ceil(rest.len().div_ceil(self.node_bytes));
            // Two entries at least on each side of a cut. With fewer before it, a tree of long keys would never
            // narrow to a root. With fewer after it, every new key could split every level, and add one.
            let mut starts = entry::entries(rest).skip(2).map(|(at, _)| at as usize);
            let cut = starts.find(|&at| at >= target).filter(|_| starts.next().is_some());
            let (node, later) = rest.split_at(cut.unwrap_or(rest.len()));
            let place = self.output.node(level, node);
            self.count_node(&place, 1);
            entry::push(parent, Entry::at(node, 0).key, Payload::Pointer(place));
            rest = later;
        }
        run.clear();
    }

    fn load(&mut self, place: &Place) -> Result<Arc<Node>, Error> {
        let segment = self.segments.get(place)?;
        match segment.cached(place) {
            Some(Block::Node(node)) => Ok(node),
            _ => segment.read_node(place),
        }
    }

    fn count(&mut self, place: &Place, sign: i64) {
        *self.live_changes.entry(place.segment).or_default() += sign * place.frame_bytes() as i64;
    }

    fn count_node(&mut self, place: &Place, sign: i64) {
        self.count(place, sign);
        self.tree.levels[0].node_bytes =
            self.tree.levels[0].node_bytes.saturating_add_signed(sign * place.frame_bytes() as i64);
    }
}

fn is_below(key: &[u8], upper: Option<&[u8]>) -> bool {
    upper.is_none_or(|upper| key < upper)
}
