//! Checkpoints and cleaning.
//!
//! Both are one pass over the tree in key order. It folds in the tail, and moves every node and value that it
//! meets in a doomed segment. So cleaning never reads a dead block, and needs no pointers back from values to
//! keys. The result takes effect as an ordinary commit.

mod fold;
mod output;
pub mod policy;
mod sorted;

use std::{mem, sync::atomic::Ordering::Relaxed};

pub use self::policy::Upkeep;
use self::{fold::Fold, output::Output};
use crate::{Chunk, Error, Extent, Region};

pub struct Step {
    /// To be mirrored.
    pub chunks: Vec<Chunk>,
    pub done: bool,
}

/// A checkpoint, perhaps with cleaning. Dropping it abandons it, and a later one starts over.
pub struct Chore {
    region: Region,
    fold: Fold,
    outcome: Option<Result<(), Error>>,
    finished: bool,
}

impl Region {
    /// A chore, if one is due and none is out. Cheap: ask after every persist, and now and then. With `idle`,
    /// the region gives back nearly all the memory and disk that it can.
    pub fn chore(&self, idle: bool) -> Option<Chore> {
        let state = &mut *self.0.state.lock();
        if !policy::plan(state, idle) {
            return None;
        }
        let (tail, folded) = state.folding.get_or_insert_with(|| {
            let next = state.tail.successor();
            (mem::replace(&mut state.tail, next), state.head.number)
        });
        let (runs, folded) = (tail.runs.clone(), *folded);
        state.tail_was_read = false;
        state.store.running_chores.fetch_add(1, Relaxed);
        let output = Output::new(self.clone(), state);
        Some(Chore {
            region: self.clone(),
            fold: Fold::new(state, runs, folded, output),
            outcome: None,
            finished: false,
        })
    }

    /// Makes a chore that is done part of the open commit.
    pub fn finish(&self, mut chore: Chore) {
        assert!(std::sync::Arc::ptr_eq(&self.0, &chore.region.0), "a chore belongs to one region");
        assert_eq!(chore.outcome, Some(Ok(())), "only a chore that is done can be finished");
        let mut state = self.0.state.lock();
        let added = chore.fold.output.segments().map(|segment| {
            state.table.list(segment, segment.written(), 0);
            Extent { segment: segment.id, len: segment.written() }
        });
        let added = added.collect();
        for (number, change) in &chore.fold.live_changes {
            let row = state.table.rows.get_mut(number).expect("only a checkpoint drops a segment");
            row.live_bytes = row.live_bytes.checked_add_signed(*change).expect("every pointer was counted");
        }
        (state.tree, state.checkpoint) = (chore.fold.tree, Some(added));
        state.upkeep.record_finish(chore.fold.sweep.take(), chore.fold.output.take_appenders());
        let folded = state.folding.take();
        state.charge();
        chore.finished = true;
        drop(state);
        drop(folded);
    }
}

impl Chore {
    /// Makes this one chore empty every segment that is being cleaned, however long that takes.
    pub fn sweep_to_the_end(&mut self) {
        self.fold.sweep_steps_left = u32::MAX;
    }

    /// Blocking. After an error, drop the chore; `Error::DiskFull` needs nothing more.
    pub fn step(&mut self) -> Result<Step, Error> {
        if let Some(outcome) = self.outcome.clone() {
            return outcome.map(|()| Step { chunks: Vec::new(), done: true });
        }
        let step = self.fold.step().and_then(|done| Ok(Step { chunks: self.fold.output.flush(done)?, done }));
        self.outcome = step.as_ref().map(|step| step.done.then_some(())).map_err(Error::clone).transpose();
        step
    }
}

impl Drop for Chore {
    fn drop(&mut self) {
        self.region.folder().store().running_chores.fetch_sub(1, Relaxed);
        if !self.finished {
            policy::abandon(&mut self.region.0.state.lock());
        }
    }
}
