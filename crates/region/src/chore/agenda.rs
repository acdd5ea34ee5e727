//! What a chore does, step by step.
//!
//! It folds the whole tail. Then it does as much as it has room for of the rest: moving nodes out of doomed segments,
//! pushing down runs that have grown too large, and moving values. A chore frees nothing until its checkpoint is
//! anchored, so it stops early rather than use up the disk, and the next one goes on.

use std::{mem, ops::Range};

use bytes::Bytes;

use super::{
    draft::Draft,
    fold::{Direct, Fold, Route},
    haul::{self, Terms},
    output::Output,
    policy, push,
    shared::Survey,
    sorted, sweep,
};
use crate::{
    Error,
    format::{
        commit::{MAX_LEVELS, Summary},
        entry::{Key, MAX_OVERHEAD_BYTES},
    },
    region::{state::State, tail::Position},
};

/// Each run costs every read a look at a filter. There are more than this only while the disk is short.
pub const USUAL_RUNS: usize = 3;
/// A chore sweeps for at most this many steps, so that the next tail is not kept waiting.
const SWEEP_STEPS: u64 = 512;
/// How many times its usual size the oldest run may be, while a sweep is taking it along.
const SWEPT_RUN_FACTOR: u64 = 3;

/// Where one chore left off.
#[derive(Clone, Default)]
pub struct Progress {
    /// Keys from here on have yet to be swept for pointers into doomed segments.
    pub sweep: Option<Key>,
    /// The sweep has so much to move that it rewrites most leaves of the base tree.
    pub is_sweep_dense: bool,
    /// A survey that is under way, with the key that it has got to.
    pub survey: Option<Box<(Survey, Key)>>,
    /// Where each run's next slice begins.
    slices: Vec<Key>,
    /// Keys among which a scan met many deleted ones.
    pub clutter: Option<Box<Range<Key>>>,
    /// It ran out of room or of time.
    pub is_cut_short: bool,
    /// It pushed a run or swept, which leaves dead nodes that are no fault of the cleaner's.
    pub has_advanced: bool,
    pub steps: u64,
    /// How many steps it was expected to take.
    expected_steps: u64,
    /// The largest of the last few tails, so that one short tail in a bulk load does not shrink the newest run.
    pub usual_tail_bytes: u64,
}

impl Progress {
    /// How long the chore may take while writers wait for it. Work that is put off makes each chore longer than the
    /// last, until they have caught up.
    pub fn planned_steps(&self) -> u64 {
        self.expected_steps + self.expected_steps / 8 + 1
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    MoveNodes,
    Push(usize),
    ClearClutter,
    MoveValues,
    Survey,
}

impl Task {
    fn passes_over_the_tree(self) -> bool {
        matches!(self, Self::MoveValues | Self::Survey)
    }
}

pub struct Agenda {
    pub draft: Draft,
    pub progress: Progress,
    /// The survey, if this chore has ended it.
    pub surveyed: Option<Survey>,
    fold: Fold,
    /// For the tail.
    route: Route,
    commits: Vec<Bytes>,
    /// The entries to fold. `None` until the first step has sorted them.
    pending: Option<std::vec::IntoIter<Position>>,
    tail_bytes: u64,
    /// The level and the key that the search for doomed nodes, and the clearing of clutter, have got to.
    node_sweep: Option<(usize, Key)>,
    clearing: Option<(usize, Key)>,
    run_ratio: u64,
    step_bytes: u64,
    long_step_bytes: u64,
    room_bytes: u64,
    is_full: bool,
    /// The disk is so short that dead nodes must go before anything makes more of them.
    only_moves_nodes: bool,
    sweep_steps_left: u32,
    /// Each kind of task gets one step even without room, so that none is starved, unless the disk is full.
    begun: Vec<mem::Discriminant<Task>>,
}

impl Agenda {
    pub fn new(state: &mut State, output: Output) -> Self {
        let (config, room_bytes) = (&state.store.config, policy::chore_bytes(state));
        let (tail, folded) = state.folding.as_ref().expect("a chore has a tail to fold");
        let doomed = state.table.rows.iter().filter(|(_, row)| row.doomed);
        let doomed = doomed.map(|(&number, row)| (number, row.live_bytes)).collect();
        let route = choose_route(state, tail.entry_bytes);
        let tree = Summary { folded: *folded, ..state.tree };
        // Each step leaves a dead path from the root behind. A full disk has little room for that, and moving nodes
        // must leave far less than it frees.
        let long_step_bytes = config.step_bytes.max(32 * config.node_bytes as u64);
        let clutter = state.upkeep.progress.clutter.take();
        let mut moved = mem::take(&mut state.upkeep.moved);
        // A segment that is listed now stays so until this chore's checkpoint.
        moved.keep_in(|segment| state.table.rows.get(&segment).is_some_and(|row| !row.doomed));
        Self {
            draft: Draft::new(tree, state.table.segments.clone(), output, moved, config),
            surveyed: None,
            clearing: clutter.as_ref().map(|keys| (MAX_LEVELS - 1, keys.start.clone())),
            progress: Progress {
                clutter,
                is_cut_short: false,
                has_advanced: false,
                steps: 0,
                expected_steps: expected_steps(state, route, tail.entry_bytes),
                usual_tail_bytes: tail.entry_bytes.max(state.upkeep.progress.usual_tail_bytes / 8 * 7),
                ..state.upkeep.progress.clone()
            },
            fold: Fold { top: route.run, doomed },
            route,
            commits: tail.runs.clone(),
            pending: None,
            tail_bytes: tail.entry_bytes,
            node_sweep: Some((0, Key::new())),
            run_ratio: config.run_ratio,
            step_bytes: if state.room().is_full() { long_step_bytes } else { config.step_bytes },
            long_step_bytes,
            room_bytes,
            is_full: state.room().is_full(),
            only_moves_nodes: state.room().is_scarce()
                && state.table.rows.values().any(|it| it.doomed && it.holds_nodes),
            sweep_steps_left: (config.busy_bytes / 2 / config.step_bytes).clamp(1, SWEEP_STEPS) as u32,
            begun: Vec::new(),
        }
    }

    pub fn lift_limits(&mut self) {
        (self.sweep_steps_left, self.room_bytes, self.only_moves_nodes) = (u32::MAX, u64::MAX, false);
    }

    /// Ends the chore as soon as its tail is folded and each kind of task has had a step, unless its limits are lifted.
    pub fn wind_up(&mut self) {
        self.lower_room(0);
    }

    /// Something else may have filled the disk since the chore began, and left it only `bytes` more.
    pub fn keep_within(&mut self, bytes: u64) {
        self.lower_room(self.draft.output.bytes + bytes);
    }

    fn lower_room(&mut self, bytes: u64) {
        if self.room_bytes != u64::MAX {
            self.room_bytes = self.room_bytes.min(bytes);
        }
    }

    /// Blocking. Whether the chore is done. The output must be flushed before the next step.
    pub fn step(&mut self) -> Result<bool, Error> {
        self.draft.begin_step();
        self.progress.steps += 1;
        let pending = self.pending.get_or_insert_with(|| sorted::newest_in_order(&self.commits).into_iter());
        if pending.len() > 0 {
            let changes = pending.as_slice().iter().map(|position| position.entry(&self.commits));
            let count = self.fold.step(&mut self.draft, changes, self.route, self.step_bytes)?;
            pending.nth(count - 1);
        } else if let Some(task) = self.next_task() {
            self.begun.extend(Some(mem::discriminant(&task)).filter(|kind| !self.begun.contains(kind)));
            self.perform(task)?;
            self.progress.has_advanced |= match task {
                Task::MoveNodes => false,
                Task::Survey => self.surveyed.as_ref().is_some_and(|it| it.dead_bytes().next().is_some()),
                Task::MoveValues => self.progress.sweep.is_some(),
                Task::Push(_) | Task::ClearClutter => true,
            };
        }
        self.draft.end_step();
        let is_done = self.pending.as_ref().is_some_and(|it| it.len() == 0) && self.next_task().is_none();
        if is_done {
            self.progress.is_cut_short = self.tasks().any(|task| !task.passes_over_the_tree());
            self.close_gaps();
        }
        Ok(is_done)
    }

    fn next_task(&mut self) -> Option<Task> {
        let change = |number| self.draft.live_changes.get(number).unwrap_or(&0);
        if self.fold.doomed.iter().all(|(number, &live)| live as i64 + change(number) == 0) {
            (self.node_sweep, self.progress.sweep) = (None, None);
        }
        let is_owed_a_step = |task: &Task| {
            self.draft.output.bytes == 0 || !self.is_full && !self.begun.contains(&mem::discriminant(task))
        };
        // What a haul has copied would be wasted.
        let ends_haul = self.draft.haul.is_some() && !self.draft.output.is_pressed();
        self.tasks().find(|task| {
            let room_bytes = if *task == Task::MoveNodes { self.room_bytes / 2 } else { self.room_bytes };
            (self.draft.output.bytes < room_bytes
                || is_owed_a_step(task)
                || ends_haul && *task == Task::MoveValues)
                && (*task == Task::MoveNodes || !self.only_moves_nodes)
                && (!task.passes_over_the_tree() || self.sweep_steps_left > 0)
        })
    }

    /// What is left to do, the most urgent first.
    fn tasks(&self) -> impl Iterator<Item = Task> + use<> {
        let survey = self.progress.survey.as_ref().map(|_| Task::Survey);
        let mut tasks = [
            self.node_sweep.as_ref().map(|_| Task::MoveNodes),
            self.run_to_push().map(Task::Push),
            self.clearing.as_ref().map(|_| Task::ClearClutter),
            self.progress.sweep.as_ref().map(|_| Task::MoveValues).or(survey),
        ];
        // Sweeping frees more than pushing does.
        if self.is_full {
            tasks[1..].rotate_right(1);
        }
        tasks.into_iter().flatten()
    }

    /// The run that is furthest past its size.
    fn run_to_push(&self) -> Option<usize> {
        let levels = &self.draft.tree.levels;
        let runs = (1..MAX_LEVELS).filter(|&level| levels[level].root.is_some());
        let below_bytes = |level| levels[push::level_below(&self.draft, level)].node_bytes;
        // Each tail rewrites the newest run, and each round of that run the level below. This size costs least in all.
        let balanced_bytes =
            |level| (below_bytes(level) / 2).saturating_mul(self.progress.usual_tail_bytes).isqrt();
        let limit = |level| {
            let patience = if push::level_below(&self.draft, level) == 0 { self.patience() } else { 1 };
            (patience * below_bytes(level) / self.run_ratio).max(if level == self.route.run {
                balanced_bytes(level)
            } else {
                0
            })
        };
        // A run with no room for even one tail only adds a copy.
        let is_over =
            |&level: &usize| levels[level].node_bytes > limit(level) || limit(level) < self.tail_bytes;
        let over = runs
            .clone()
            .filter(is_over)
            .max_by_key(|&level| 64 * levels[level].node_bytes / limit(level).max(1));
        let largest = || runs.max_by_key(|&level| levels[level].node_bytes);
        over.or_else(|| largest().filter(|_| self.hides_too_much()))
    }

    /// Whether the sweep carries the runs into the base tree as it goes.
    fn sweep_takes_runs(&self) -> bool {
        self.progress.sweep.is_some() && self.progress.is_sweep_dense && !self.is_full
    }

    /// A push would rewrite leaves that the sweep soon will.
    fn patience(&self) -> u64 {
        if self.sweep_takes_runs() { SWEPT_RUN_FACTOR } else { 1 }
    }

    /// Deletions are short, so runs that are small enough may still hide much.
    fn hides_too_much(&self) -> bool {
        let Summary { levels, totals, hidden_bytes, .. } = &self.draft.tree;
        let visible_bytes = totals.bytes + totals.keys() * MAX_OVERHEAD_BYTES as i64;
        hidden_bytes * self.run_ratio > (1 + self.patience()) * levels[0].node_bytes.min(visible_bytes as u64)
    }

    fn perform(&mut self, task: Task) -> Result<(), Error> {
        let takes_runs = self.sweep_takes_runs();
        let (draft, progress, budget) = (&mut self.draft, &mut self.progress, self.step_bytes);
        match task {
            Task::MoveNodes => {
                let (level, from) = self.node_sweep.take().expect("the task is due");
                let next = (level + 1..MAX_LEVELS).find(|&next| draft.tree.levels[next].root.is_some());
                let stopped = sweep::nodes(draft, &self.fold, level, &from, self.long_step_bytes)?;
                self.node_sweep = stopped.map(|key| (level, key)).or(next.map(|next| (next, Key::new())));
            }
            Task::Push(level) => {
                progress.slices.resize(progress.slices.len().max(level + 1), Key::new());
                let slice = &mut progress.slices[level];
                *slice = push::step(draft, level, slice, None, budget)?.unwrap_or_default();
            }
            Task::ClearClutter => {
                let (level, from) = self.clearing.take().expect("the task is due");
                let keys = progress.clutter.as_ref().expect("the task is due");
                let next = Some(push::level_below(draft, level)).filter(|&next| next > 0);
                let stopped = push::step(draft, level, &from, Some(&keys.end), budget)?;
                self.clearing =
                    stopped.map(|key| (level, key)).or(next.map(|next| (next, keys.start.clone())));
                progress.clutter.take_if(|_| self.clearing.is_none());
            }
            Task::MoveValues => {
                let from = progress.sweep.take().expect("the task is due");
                // A whole sweep rewrites the oldest run once at most, so the newer ones would save nothing.
                let route = match self.route.direct {
                    Direct::All => self.route,
                    // Leaves that are rewritten here and there leave dead ones that are spread too thinly to clean.
                    _ if self.is_full => Route { direct: Direct::None, ..self.route },
                    _ => Route { direct: Direct::Dense(self.run_ratio), run: 1 },
                };
                let left_bytes = self.room_bytes.saturating_sub(draft.output.bytes);
                let room_bytes = left_bytes.min(u64::from(self.sweep_steps_left) * budget);
                let terms = Terms { fold: &self.fold, route, takes_runs, budget_bytes: budget, room_bytes };
                progress.sweep = haul::step(draft, terms, &from)?;
                self.sweep_steps_left = (self.sweep_steps_left - 1).max(draft.haul.is_some().into());
            }
            Task::Survey => {
                let (mut survey, from) = *progress.survey.take().expect("the task is due");
                match sweep::survey(draft, &mut survey, &from, budget)? {
                    Some(next) => progress.survey = Some(Box::new((survey, next))),
                    None => self.surveyed = Some(survey),
                }
                self.sweep_steps_left -= 1;
            }
        }
        Ok(())
    }

    /// Leaves the empty levels at the top, where new runs begin.
    fn close_gaps(&mut self) {
        let (levels, slices) = (&mut self.draft.tree.levels, &mut self.progress.slices);
        for level in (1..MAX_LEVELS).rev() {
            if levels[level].root.is_none() {
                levels[level..].rotate_left(1);
                if level < slices.len() {
                    slices.remove(level);
                }
            }
        }
        assert!(levels[1].root.is_some() || self.draft.tree.hidden_bytes == 0, "only runs hide entries");
    }
}

/// As many as the longest of the last few chores took, and enough to rewrite the level that takes the tail. Too many
/// only slow the writers until the chore ends, while too few would stop them.
fn expected_steps(state: &State, route: Route, tail_bytes: u64) -> u64 {
    let last = &state.upkeep.progress;
    let level = if matches!(route.direct, Direct::All) { 0 } else { route.run };
    let fold_steps = (state.tree.levels[level].node_bytes + tail_bytes) / state.store.config.step_bytes;
    fold_steps.max(last.steps).max(last.expected_steps * 7 / 8)
}

/// Where a tail of this size goes. Scattered changes rewrite all of the level that takes them, so that one should be
/// within a few times the tail's size, and must fit the disk.
fn choose_route(state: &State, tail_bytes: u64) -> Route {
    let (config, levels, room_bytes) = (&state.store.config, &state.tree.levels, policy::fold_bytes(state));
    let cheap_bytes = |tails: u64| (tails * tail_bytes).max(config.plain_tree_bytes).min(room_bytes);
    // About what a byte costs on its way through one run.
    let cost = config.run_ratio.div_ceil(2);
    let direct = if levels[0].node_bytes <= cheap_bytes(cost) {
        Direct::All
    } else if state.tree.node_bytes().min(4 * cost * tail_bytes) <= room_bytes {
        Direct::Dense(cost)
    } else {
        Direct::None
    };
    let newest = levels.iter().rposition(|level| level.root.is_some()).unwrap_or(0);
    let most_runs = if levels[newest].node_bytes > room_bytes { MAX_LEVELS - 1 } else { USUAL_RUNS };
    let needs_run =
        newest == 0 || levels[newest].node_bytes > cheap_bytes(2 * config.run_ratio) && newest < most_runs;
    Route { direct, run: newest + usize::from(needs_run) }
}
