//! Checkpoints and cleaning.
//!
//! A chore folds the tail into a draft of the next checkpoint, keeps the sorted runs small, and moves what is live out
//! of doomed segments. The result takes effect as an ordinary commit.

mod agenda;
mod brake;
mod draft;
mod fold;
mod haul;
mod output;
pub mod policy;
mod push;
mod reader;
pub mod shared;
mod sorted;
mod sweep;
mod thrift;

use std::{mem, sync::atomic::Ordering::Relaxed};

use self::{
    agenda::Agenda,
    output::{Output, Stream},
};
pub use self::{output::Unsynced, policy::Upkeep};
use crate::{Chunk, Error, Extent, Region};

pub struct Step {
    /// To be mirrored.
    pub chunks: Vec<Chunk>,
    pub done: bool,
    /// Bytes that are worth syncing beside the next steps. If nobody does, a later step will.
    pub unsynced: Option<Unsynced>,
}

/// A checkpoint, perhaps with cleaning. Dropping it abandons it, and a later one starts over.
pub struct Chore {
    region: Region,
    agenda: Agenda,
    /// It has nothing to fold or clean. If it writes nothing, it needs no commit, for which a full disk has little room.
    only_surveys: bool,
    /// What short steps have written. A mirror syncs each piece that it is sent, so these go with a later step's.
    unsent: Vec<Chunk>,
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
        let only_surveys = state.upkeep.progress.survey.is_some()
            && state.tails().all(|tail| tail.is_empty())
            && !state.table.rows.values().any(|row| row.doomed);
        state.folding.get_or_insert_with(|| {
            let next = state.tail.successor();
            (mem::replace(&mut state.tail, next), state.head.number)
        });
        state.tail_was_read = false;
        state.store.running_chores.fetch_add(1, Relaxed);
        let output = Output::new(self.clone(), state);
        let agenda = Agenda::new(state, output);
        state.upkeep.steps_planned = agenda.progress.planned_steps();
        Some(Chore {
            region: self.clone(),
            agenda,
            only_surveys,
            unsent: Vec::new(),
            outcome: None,
            finished: false,
        })
    }

    /// Makes a chore that is done part of the open commit.
    pub fn finish(&self, mut chore: Chore) {
        assert!(std::sync::Arc::ptr_eq(&self.0, &chore.region.0), "a chore belongs to one region");
        assert_eq!(chore.outcome, Some(Ok(())), "only a chore that is done can be finished");
        let mut state = self.0.state.lock();
        let Agenda { draft, progress, surveyed, .. } = &mut chore.agenda;
        let added = draft.output.segments().map(|(segment, stream)| {
            state.table.list(segment, segment.written(), 0).holds_nodes = *stream != Stream::Values;
            Extent { segment: segment.id, len: segment.written() }
        });
        let added = added.collect();
        for (number, change) in &draft.live_changes {
            let row = state.table.rows.get_mut(number).expect("only a checkpoint drops a segment");
            row.live_bytes = row.live_bytes.checked_add_signed(*change).expect("every pointer was counted");
        }
        if !chore.only_surveys || !draft.live_changes.is_empty() {
            (state.tree, state.checkpoint) = (draft.tree, Some(added));
        }
        if progress.sweep.is_some() {
            state.upkeep.moved = mem::take(&mut draft.moved);
        }
        state.upkeep.record_finish(mem::take(progress), draft.output.take_appenders());
        let folded = state.folding.take();
        let changed_bytes = folded.as_ref().map_or(0, |(tail, _)| tail.disk_bytes + tail.freed_bytes);
        policy::record_survey(&mut state, surveyed.take(), changed_bytes);
        state.charge();
        chore.finished = true;
        drop(state);
        drop(folded);
    }
}

impl Chore {
    /// The newest commit that it folds into the tree.
    pub fn folded(&self) -> u64 {
        self.agenda.draft.tree.folded
    }

    /// Makes this one chore empty every segment that is being cleaned, however long that takes.
    pub fn sweep_to_the_end(&mut self) {
        self.agenda.lift_limits();
    }

    /// Blocking. After an error, drop the chore; `Error::DiskFull` needs nothing more.
    pub fn step(&mut self) -> Result<Step, Error> {
        if let Some(outcome) = self.outcome.clone() {
            return outcome.map(|()| Step { chunks: Vec::new(), done: true, unsynced: None });
        }
        let step = self.agenda.step().and_then(|done| {
            let output = &mut self.agenda.draft.output;
            self.unsent.extend(output.flush(done)?);
            let bytes = self.unsent.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
            let is_sent = done || bytes >= self.region.config().step_bytes / 4;
            let chunks = if is_sent { mem::take(&mut self.unsent) } else { Vec::new() };
            Ok(Step { chunks, done, unsynced: output.take_unsynced() })
        });
        let mut state = self.region.0.state.lock();
        state.upkeep.steps_done = self.agenda.progress.steps;
        policy::record_step(&mut state, self.agenda.draft.output.bytes);
        self.agenda.keep_within(policy::fold_bytes(&state));
        if policy::is_overdue(&state) {
            self.agenda.wind_up();
        }
        drop(state);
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
