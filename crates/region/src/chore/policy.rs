//! When to fold, what to clean, and when to hold writers back. Nothing here decides safety.
//!
//! A quiet tenant folds early, so that it boots fast. A busy one folds late, so that each rewritten leaf takes
//! many changes; and it may keep what it wrote in the last few seconds, so that it cleans only segments that
//! are mostly dead.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tokio::time::Instant;

use super::{
    agenda::{Progress, USUAL_RUNS},
    brake::Brake,
    output::Appenders,
    shared::{Moved, Survey},
    thrift::Stretch,
};
use crate::{
    Config,
    format::entry::Key,
    region::{
        state::State,
        table::{self, Row},
    },
};

/// A tail is folded once it has written this many times the size of the tree's nodes.
const TAIL_PER_TREE: u64 = 8;
/// Chores in a row that may fail to shrink the region before it waits for a write.
const FRUITLESS_ROUNDS: u32 = 4;
/// A chore hurries once the tail is within this factor of holding writers.
const PRESSED_FACTOR: u64 = 16;
/// A chore takes one such share of the spare space, since its output is copied to mirrors that may be on the same
/// disk, and other hosts' chores may be too.
const ROOM_SHARES: u64 = 8;
/// Small closed segments that any region may have. A large one, whose sweeps cost more, may have more.
const SMALL_SEGMENTS: usize = 5;

/// What a region remembers from one chore to the next.
pub struct Upkeep {
    pub appenders: Appenders,
    pub progress: Progress,
    pub is_running: bool,
    /// By the chore that is running.
    pub steps_done: u64,
    pub steps_planned: u64,
    brake: Brake,
    /// Dead bytes come to light only at a checkpoint, so they are reviewed only after one.
    wants_review: bool,
    /// By the sweep that is under way.
    pub moved: Moved,
    /// The disk has been about full, and dead bytes are worth cleaning however thinly they are spread.
    is_reclaiming: bool,
    /// A write has waited for room since the last sweep began.
    is_room_wanted: bool,
    /// What has been written or deleted since the last survey.
    unsurveyed_bytes: u64,
    /// What the host keeps free for this region's chores.
    need: Option<Arc<AtomicU64>>,
    /// Segments with a damaged dead block, or abandoned values that are in the way, which the next chore dooms.
    condemned: Vec<u32>,
    /// Bytes committed, fading over the busy window, as of `recent_at`.
    recent_bytes: f64,
    recent_at: Instant,
    unfolded_since: Option<Instant>,
    /// The age at which its tail is folded however short it is, in busy windows.
    oldest_tail: f64,
    not_before: Option<Instant>,
    fruitless_rounds: u32,
    least_listed_bytes: u64,
}

impl Upkeep {
    /// For a region that is opened while the host has so many `others`.
    pub fn new(others: u64) -> Self {
        Self {
            appenders: Appenders::default(),
            progress: Progress::default(),
            is_running: false,
            steps_done: 0,
            steps_planned: 1,
            brake: Brake::default(),
            wants_review: true,
            moved: Moved::default(),
            is_reclaiming: false,
            is_room_wanted: false,
            unsurveyed_bytes: u64::MAX,
            need: None,
            condemned: Vec::new(),
            recent_bytes: 0.0,
            recent_at: Instant::now(),
            unfolded_since: None,
            oldest_tail: oldest_tail(others),
            not_before: None,
            fruitless_rounds: 0,
            least_listed_bytes: u64::MAX,
        }
    }

    pub fn recent_bytes(&self, config: &Config) -> u64 {
        if config.busy_window.is_zero() {
            return 0;
        }
        let faded =
            self.recent_bytes * (-self.recent_at.elapsed().div_duration_f64(config.busy_window)).exp();
        (faded as u64).min(config.busy_bytes)
    }

    /// `bytes` is 0 for a commit that holds only a checkpoint.
    pub fn record_commit(&mut self, config: &Config, bytes: u64) {
        if bytes > 0 {
            (self.recent_bytes, self.recent_at) =
                ((self.recent_bytes(config) + bytes) as f64, Instant::now());
            self.brake.record_commit(bytes, config.step_bytes);
            self.unfolded_since.get_or_insert(self.recent_at);
            (self.fruitless_rounds, self.least_listed_bytes) = (0, u64::MAX);
        }
    }

    pub fn record_finish(&mut self, mut progress: Progress, appenders: Appenders) {
        progress.clutter = progress.clutter.or(self.progress.clutter.take());
        if progress.has_advanced {
            (self.fruitless_rounds, self.least_listed_bytes) = (0, u64::MAX);
        }
        (self.progress, self.appenders) = (progress, appenders);
        (self.is_running, self.wants_review) = (false, true);
    }

    /// A write that cannot be given up waits for room. It may be so large that the disk is not yet about full.
    pub fn note_want_of_room(&mut self) {
        (self.is_reclaiming, self.is_room_wanted) = (true, true);
    }

    pub fn condemn(&mut self, segment: u32) {
        if !self.condemned.contains(&segment) {
            self.condemned.push(segment);
        }
    }

    /// A scan has passed many deleted keys between these two.
    pub fn note_clutter(&mut self, first: &[u8], last: &[u8]) {
        let keys = Key::from_slice(first)..last.iter().copied().chain([0]).collect();
        self.progress.clutter = Some(Box::new(keys));
    }

    pub fn drop_closed_appenders(&mut self) {
        self.appenders.retain(|(_, appender)| !appender.segment.is_closed());
    }

    /// The last chore left something for the next.
    fn has_leftovers(&self) -> bool {
        self.progress.sweep.is_some() || self.progress.is_cut_short
    }
}

/// From 8 to 16, and evenly spread over any run of numbers. A host's tenants get their first writes together after a
/// restart or a failover, and with one age they would all fold together for ever.
fn oldest_tail(number: u64) -> f64 {
    8.0 + 8.0 * (0.5 + number as f64 * std::f64::consts::GOLDEN_RATIO).fract()
}

/// The chore may have run out of room, so the next one only folds, which may well free some.
pub fn abandon(state: &mut State) {
    state.table.rows.values_mut().for_each(|row| row.doomed = false);
    let upkeep = &mut state.upkeep;
    (upkeep.is_running, upkeep.progress.sweep, upkeep.progress.is_cut_short) = (false, None, false);
    upkeep.progress.survey = None;
    upkeep.not_before = Some(Instant::now() + state.store.config.busy_window / 5);
}

/// The size that a region reaches with few writers: where cleaning begins, and what that adds before it frees anything.
fn mark_bytes(state: &State) -> u64 {
    let dead_bytes =
        dead_share(state, Class::Values) + dead_share(state, Class::Nodes).max(round_bytes(state));
    let visible_bytes = state.table.live_bytes().saturating_sub(state.tree.hidden_bytes);
    visible_bytes + dead_bytes.max(state.store.config.busy_bytes * 7 / 2)
}

/// A chore has taken a step, and has written `output_bytes` so far.
pub fn record_step(state: &mut State, output_bytes: u64) {
    // A sweep's copies count from its start, so that writers are not fast then and slow at its end.
    let region_bytes = state.table.listed_bytes() + bytes_to_move(state) + output_bytes;
    let mark_bytes = mark_bytes(state);
    state.upkeep.brake.record_step(region_bytes, mark_bytes);
}

/// A chore has folded `changed_bytes`, and may have ended a survey.
pub fn record_survey(state: &mut State, survey: Option<Survey>, changed_bytes: u64) {
    let unsurveyed_bytes = &mut state.upkeep.unsurveyed_bytes;
    *unsurveyed_bytes = if survey.is_some() { 0 } else { unsurveyed_bytes.saturating_add(changed_bytes) };
    for (number, dead_bytes) in survey.iter().flat_map(Survey::dead_bytes) {
        state.table.rows.entry(number).and_modify(|row| row.surveyed_dead_bytes = dead_bytes);
    }
}

/// Whether shared values may hide enough dead bytes to be worth cleaning on a full disk.
fn wants_survey(state: &State) -> bool {
    let value_bytes = state.table.live_bytes().saturating_sub(state.tree.node_bytes());
    state.upkeep.unsurveyed_bytes.min(value_bytes) > allowance(state, Class::Values, true).0 / 2
}

/// The free space that lets chores fold the tail, empty a few segments, and leave dead nodes that are not yet worth
/// cleaning.
pub fn room_bytes(state: &State) -> u64 {
    let share_bytes = state.tree.totals.bytes as u64 / 16;
    let segment_bytes = table::segment_bytes(&state.store, share_bytes).min(share_bytes);
    2 * state.tails().map(|tail| tail.entry_bytes).sum::<u64>() + 2 * segment_bytes + state.tree.node_bytes()
}

/// Has the host keep [`room_bytes`] free for as long as the region lasts, or until the next call.
pub fn keep_room(state: &mut State) {
    let bytes = room_bytes(state);
    state.upkeep.need.get_or_insert_with(|| state.store.headroom.standing_need()).store(bytes, Relaxed);
}

/// What a chore may write to fold its tail, unless the tail itself is larger.
pub fn fold_bytes(state: &State) -> u64 {
    state.room().spare_bytes / ROOM_SHARES
}

/// What a chore may write before it makes a checkpoint, so that what it has replaced can go.
pub fn chore_bytes(state: &State) -> u64 {
    let (config, tail_bytes) = (&state.store.config, state.tails().map(|tail| tail.entry_bytes).sum::<u64>());
    let wanted_bytes =
        (state.table.live_bytes() / 8).max(config.busy_bytes / 4).max(config.run_ratio * tail_bytes);
    fold_bytes(state).min(wanted_bytes)
}

/// Whether a chore should begin now. If so, the segments to clean have been doomed.
pub fn plan(state: &mut State, idle: bool) -> bool {
    if idle {
        state.uploads.close_segments(|_| true);
        state.upkeep.brake = Brake::default();
        // A tail that an earlier generation has left grows old too.
        if !state.tail.is_empty() {
            state.upkeep.unfolded_since.get_or_insert_with(Instant::now);
        }
    }
    let upkeep = &state.upkeep;
    // A checkpoint must be in the tail before the next one folds past it.
    let is_settling = state.checkpoint.is_some() || state.sealing.iter().any(|it| it.map.is_empty());
    if upkeep.is_running || is_settling || state.failure.is_some() || upkeep.not_before > Some(Instant::now())
    {
        return false;
    }
    if state.is_still() && upkeep.condemned.is_empty() {
        return false;
    }
    let is_full = state.room().is_full();
    // There may be room for only one.
    if is_full && state.store.running_chores.load(Relaxed) > 0 {
        return false;
    }
    let is_due = upkeep.has_leftovers()
        || upkeep.progress.clutter.is_some()
        || state.folding.is_some()
        || must_fold(state, idle);
    let is_reclaiming = is_about_full(state) || upkeep.is_reclaiming && !is_roomy(state);
    state.upkeep.is_reclaiming = is_reclaiming;
    let (upkeep, is_tight) = (&state.upkeep, idle || is_reclaiming);
    if !(is_due || is_tight || upkeep.wants_review || !upkeep.condemned.is_empty()) {
        return false;
    }
    state.upkeep.wants_review = false;
    let mut victims = std::mem::take(&mut state.upkeep.condemned);
    let is_wanted = !victims.is_empty();
    let may_clean = state.folding.is_none() && state.upkeep.fruitless_rounds < FRUITLESS_ROUNDS;
    // A sweep for values takes many chores, and leaves dead nodes behind it. Those need not wait for its end.
    let is_sweeping = state.upkeep.progress.sweep.is_some();
    if may_clean && !state.table.rows.values().any(|row| row.doomed && row.holds_nodes) {
        victims.extend(choose_victims(state, Class::Nodes, is_tight, idle));
    }
    if is_sweeping && state.room().is_scarce() {
        spare_victims(state);
    }
    if may_clean && !is_sweeping {
        victims.extend(choose_victims(state, Class::Values, is_tight, idle));
        if is_due && !is_reclaiming {
            victims.extend(spent_segments_of_the_tail(state, is_tight));
        }
    }
    let has_new_victims = !victims.is_empty();
    for number in victims {
        if let Some(row) = state.table.rows.get_mut(&number) {
            row.doomed = true;
            row.segment.close();
            if !row.holds_nodes {
                (state.upkeep.progress.sweep, state.upkeep.is_room_wanted) = (Some(Key::new()), false);
            }
        }
    }
    if !is_sweeping {
        state.upkeep.progress.is_sweep_dense =
            bytes_to_move(state) * state.store.config.run_ratio >= state.tree.totals.bytes as u64;
    }
    if !is_reclaiming || state.upkeep.progress.sweep.is_some() {
        state.upkeep.progress.survey = None;
    } else if state.upkeep.progress.survey.is_none() && wants_survey(state) {
        state.upkeep.progress.survey = Some(Box::default());
    }
    let is_wanted = is_wanted || state.upkeep.progress.survey.is_some();
    let has_victims = || state.table.rows.values().any(|row| row.doomed) || is_scattered(state);
    if !(is_due || is_wanted || may_clean && has_victims()) {
        // Deletes that are not folded yet may leave more to clean.
        state.upkeep.is_reclaiming &= !state.tail.is_empty();
        return false;
    }
    let listed_bytes = state.table.listed_bytes();
    let upkeep = &mut state.upkeep;
    if listed_bytes < upkeep.least_listed_bytes {
        (upkeep.least_listed_bytes, upkeep.fruitless_rounds) = (listed_bytes, 0);
    } else if has_new_victims || may_clean && !upkeep.has_leftovers() {
        upkeep.fruitless_rounds += 1;
    }
    (upkeep.is_running, upkeep.steps_done, upkeep.unfolded_since) = (true, 0, None);
    true
}

/// What the sweep has left to move, as of the last checkpoint.
fn bytes_to_move(state: &State) -> u64 {
    state.table.rows.values().filter(|row| row.doomed && !row.holds_nodes).map(Row::kept_bytes).sum()
}

/// A write is refused before it makes the disk full, so cleaning must begin a little earlier.
fn is_about_full(state: &State) -> bool {
    let room = state.room();
    room.free_bytes < room.reserve_bytes + room.reserve_bytes / 4
}

fn is_roomy(state: &State) -> bool {
    let room = state.room();
    room.free_bytes > room.reserve_bytes + state.store.headroom.total_bytes() / 8
}

fn must_fold(state: &State, idle: bool) -> bool {
    let (config, tail) = (&state.store.config, &state.tail);
    if tail.is_empty() {
        return false;
    }
    let recent = state.upkeep.recent_bytes(config);
    let limit = (TAIL_PER_TREE * state.tree.node_bytes()).clamp(recent / 5, recent);
    let stretch = Stretch::for_folding(state);
    let slack = stretch.of(if state.room().is_full() { config.idle_slack_bytes } else { config.slack_bytes });
    let oldest = config.busy_window.mul_f64(state.upkeep.oldest_tail * stretch.0);
    let is_old = |since: Instant| !oldest.is_zero() && since.elapsed() > oldest;
    let least_gain_bytes = stretch.of(config.idle_slack_bytes);
    let is_stale = idle && likely_gain_bytes(state) + config.idle_slack_bytes >= least_gain_bytes
        || state.upkeep.unfolded_since.is_some_and(is_old);
    tail.disk_bytes >= limit.max(stretch.of(config.checkpoint_bytes))
        // The brake works only during a chore.
        || tail.disk_bytes >= (recent / 5).max(config.checkpoint_bytes) && state.table.listed_bytes() > mark_bytes(state)
        || tail.entry_bytes >= most_tail_bytes(state)
        || crowds_a_full_disk(state)
        || tail.freed_bytes >= slack + recent + state.tree.totals.bytes as u64 / 16
        || tail.memory_bytes >= state.store.unfolded_limit_bytes() / 4
        || has_more_than_its_share(state, tail.memory_bytes, state.store.unfolded_limit_bytes() / 2)
        // However short the tail, a blind write in it may have replaced something large.
        || is_stale && state.table.disk_bytes() > least_gain_bytes
}

/// What a fold would spare a boot, or show to be dead if each blind write has replaced a value of the usual size.
fn likely_gain_bytes(state: &State) -> u64 {
    let (tail, totals) = (&state.tail, &state.tree.totals);
    let usual_bytes = totals.bytes as u64 / totals.keys().max(1) as u64;
    tail.disk_bytes + tail.freed_bytes + tail.blind_keys().len() as u64 * usual_bytes
}

/// The segments of commits that a short tail has itself left mostly dead, if they would be cleaned straight after its
/// fold. One chore then does for both.
fn spent_segments_of_the_tail(state: &State, is_tight: bool) -> Vec<u32> {
    let is_of_tail = |row: &&Row| {
        row.last_use > state.tree.folded
            && !row.doomed
            && !row.segment.is_bulk_of(state.head.segment.generation)
    };
    let rows = Vec::from_iter(state.table.rows.values().filter(is_of_tail));
    let (begin, _) = allowance(state, Class::Values, is_tight);
    if state.tail.entry_bytes > state.store.config.checkpoint_bytes
        || rows.iter().map(|row| row.dead_bytes()).sum::<u64>() <= begin
    {
        return Vec::new();
    }
    let mut kept = BTreeMap::from_iter(rows.iter().map(|row| (row.segment.number, row.kept_bytes())));
    for place in state.tail.newest_entries().filter_map(|entry| entry.pointer()) {
        kept.entry(place.segment).and_modify(|bytes| *bytes += place.frame_bytes());
    }
    let (mut victims, mut moved_bytes, mut dead_bytes) = (Vec::new(), 0, 0);
    for row in rows {
        let (kept_bytes, disk_bytes) = (kept[&row.segment.number], row.segment.disk_bytes());
        if 2 * kept_bytes <= disk_bytes {
            victims.push(row.segment.number);
            (moved_bytes, dead_bytes) = (moved_bytes + kept_bytes, dead_bytes + disk_bytes - kept_bytes);
        }
    }
    if dead_bytes > begin && moved_bytes <= fold_bytes(state) / 2 { victims } else { Vec::new() }
}

/// Whether the host's tails take more memory than `limit_bytes`, and `own_bytes` is at least the average.
fn has_more_than_its_share(state: &State, own_bytes: u64, limit_bytes: u64) -> bool {
    let total = state.store.unfolded_bytes.load(Relaxed);
    total > limit_bytes && own_bytes >= total / state.store.regions.load(Relaxed).max(1)
}

/// A fold writes the tail's entries again before it frees anything, so they must fit the reserve of a small disk.
fn most_tail_bytes(state: &State) -> u64 {
    (state.store.headroom.total_bytes() / 256).max(state.store.config.checkpoint_bytes)
}

/// Whether chores have had so little room for pushing that the runs have piled up.
fn has_too_many_runs(state: &State) -> bool {
    let (base, runs) = state.tree.levels.split_first().expect("there is a base tree");
    let run_bytes = state.tree.node_bytes() - base.node_bytes;
    state.upkeep.progress.is_cut_short
        && (runs[USUAL_RUNS].root.is_some() || run_bytes * state.store.config.run_ratio > 6 * base.node_bytes)
}

/// Whether the tail has taken its share of the reserve. A delete takes room, and gives none back until it is folded.
fn crowds_a_full_disk(state: &State) -> bool {
    state.room().is_full() && !state.tail.is_empty() && state.tail.disk_bytes >= fold_bytes(state) / 4
}

/// Only for chores that are out or due, and so sure to end. Otherwise deletes on a full disk could wait forever.
pub fn holds_writers(state: &State) -> bool {
    let (upkeep, room) = (&state.upkeep, state.room());
    let is_cleaning = upkeep.is_running || upkeep.has_leftovers();
    upkeep.is_running && (is_behind(state, 1) || outruns_chore(state) || upkeep.brake.holds_writers())
        || crowds_a_full_disk(state)
        || room.is_scarce() && is_cleaning
        || has_too_many_runs(state)
}

/// Whether the next tail has grown further towards its limit than the chore has got through its planned steps. Holding
/// writers for that is many short waits, in place of one long one at the limit.
fn outruns_chore(state: &State) -> bool {
    let (done, planned) = (state.upkeep.steps_done, state.upkeep.steps_planned);
    let limit_bytes = state.store.unfolded_limit_bytes() * 3 / 8;
    let (first_bytes, paced_bytes) = (limit_bytes / 16, limit_bytes * 3 / 4);
    let late_bytes = limit_bytes - first_bytes - paced_bytes;
    let allowed_bytes = match done.checked_sub(planned) {
        None => first_bytes + paced_bytes * done / planned,
        // Only a fold goes on for long past the plan. It slows writers more and more.
        Some(late) => first_bytes + paced_bytes + late_bytes * late / (late + planned / 3 + 1),
    };
    state.tail.memory_bytes >= allowed_bytes
}

/// Whether the chore has used up its planned steps while writers wait for it, and should leave the rest to the next.
pub fn is_overdue(state: &State) -> bool {
    state.upkeep.steps_done >= state.upkeep.steps_planned && outruns_chore(state)
}

pub fn is_pressed(state: &State) -> bool {
    is_behind(state, PRESSED_FACTOR)
        || has_too_many_runs(state)
        || state.room().is_full()
        || state.upkeep.brake.is_biting()
}

/// Whether the commits that the running chore leaves out would be too many, if they were `factor` times as many.
fn is_behind(state: &State, factor: u64) -> bool {
    let (config, tail) = (&state.store.config, &state.tail);
    // The folders' write buffers come out of the same memory.
    let buffered_bytes = state.store.files.buffered_bytes().min(state.store.unfolded_limit_bytes() / 2);
    let unbuffered_bytes = state.store.unfolded_limit_bytes() - buffered_bytes;
    tail.memory_bytes * factor >= state.store.unfolded_limit_bytes() * 3 / 8
        || tail.entry_bytes * factor >= 2 * most_tail_bytes(state)
        || tail.disk_bytes * factor >= 4 * config.busy_bytes
        || has_more_than_its_share(state, state.unfolded_memory_bytes(), unbuffered_bytes)
}

/// The rows whose live bytes are known, because no unfolded commit points into them.
fn settled_rows(state: &State) -> impl Iterator<Item = &Row> {
    let is_all_folded =
        state.tails().all(|tail| tail.is_empty()) && state.changes().all(|it| it.map.is_empty());
    state
        .table
        .rows
        .values()
        .filter(move |row| !row.doomed && (is_all_folded || row.last_use <= state.tree.folded))
}

/// Nodes and values are cleaned apart. Nodes mostly die in the order in which they were written, and are cheap to
/// move. To move values takes a pass over the whole tree, so it pays only in large rounds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Nodes,
    Values,
}

impl Class {
    fn has(self, row: &Row) -> bool {
        row.holds_nodes == (self == Self::Nodes)
    }
}

/// The dead bytes that a region of this size may keep on a roomy disk.
fn dead_share(state: &State, class: Class) -> u64 {
    let (used, live, nodes) =
        (state.tree.totals.bytes as u64, state.table.live_bytes(), state.tree.node_bytes());
    match class {
        Class::Nodes => nodes / 2,
        // Under twice, to leave room for the open segments and for the chore's own copies. Short records take so much
        // more room than their own bytes that twice those is out of reach. They may keep a little more than a fresh
        // load leaves, which is its commits' entries.
        Class::Values => (used * 17 / 10).saturating_sub(live).max((nodes + live / 32).min(live / 2)),
    }
}

/// The most values that one sweep moves. Both copies are kept until its end.
fn round_bytes(state: &State) -> u64 {
    (state.table.live_bytes() / 8).max(state.store.config.busy_bytes / 2)
}

/// The dead bytes at which cleaning begins, and those at which it ends.
fn allowance(state: &State, class: Class, is_tight: bool) -> (u64, u64) {
    let (config, room, live) = (&state.store.config, state.room(), state.table.live_bytes());
    let slack = if is_tight {
        Stretch::for_cleaning(state).of(config.idle_slack_bytes)
    } else {
        config.slack_bytes + state.upkeep.recent_bytes(config)
    } / 2;
    if state.upkeep.is_reclaiming {
        let begin = (live.min(state.table.disk_bytes()) / 32).min(room.spare_bytes / 8);
        return (begin + slack, begin / 2);
    }
    let share = dead_share(state, class);
    // A large share has room for what is recent already.
    let slack = slack.min(config.busy_bytes.saturating_sub(share).max(config.slack_bytes / 2));
    // Cleaning much at once takes more room while it lasts, which is worth it only where the tree is large.
    let round = (share / 3).max(state.tree.node_bytes()).min(share / 2);
    (share + slack, share - round + if is_tight { 0 } else { slack * 2 / 3 })
}

pub fn debt_bytes(state: &State) -> u64 {
    let debt = |class: Class| {
        let rows = settled_rows(state).chain(state.table.rows.values().filter(|row| row.doomed));
        let dead_bytes = rows.filter(|row| class.has(row)).map(Row::dead_bytes).sum::<u64>();
        dead_bytes.saturating_sub(allowance(state, class, false).0)
    };
    debt(Class::Nodes) + debt(Class::Values)
}

/// A sweep frees nothing until its end. If the disk has filled since it began, it goes on with the emptiest of its
/// segments only, as far as there is room to move what is left in them.
fn spare_victims(state: &mut State) {
    let mut room = fold_bytes(state);
    let mut rows: Vec<_> =
        state.table.rows.values_mut().filter(|row| row.doomed && !row.holds_nodes).collect();
    rows.sort_by_key(|row| row.kept_bytes());
    for (index, row) in rows.into_iter().enumerate() {
        row.doomed = index == 0 || row.kept_bytes() <= room;
        room = room.saturating_sub(row.kept_bytes());
    }
}

fn is_small(state: &State, row: &Row) -> bool {
    row.segment.is_closed() && row.segment.disk_bytes() < state.store.config.min_segment_bytes / 2
}

/// Every generation starts new segments, so reboots would pile them up.
fn is_scattered(state: &State) -> bool {
    let extra = (state.table.live_bytes() / (8 * state.store.config.min_segment_bytes)).min(32) as usize;
    state.table.rows.values().filter(|row| is_small(state, row)).count() > SMALL_SEGMENTS + extra
}

/// The dead bytes that a segment of values must have for each live one, to be worth cleaning.
///
/// A value that moves gets a second entry until that is pushed down to its first, and the reserve grows by as much again. So a
/// round over thin dead bytes at first takes more room than it frees. One after another, they would make room scarce, and
/// hold deletes until the last had ended.
fn least_dead_ratio(state: &State, idle: bool) -> f64 {
    let (upkeep, node_bytes) = (&state.upkeep, state.tree.node_bytes());
    if !upkeep.is_reclaiming {
        return 1.0 / 8.0;
    }
    let can_afford = !upkeep.progress.is_cut_short && (idle || !state.room().is_scarce());
    if can_afford || upkeep.is_room_wanted {
        return 0.0;
    }
    let value_bytes = state.table.live_bytes().saturating_sub(node_bytes).max(1);
    // Values that are kept in the tree have nodes too, and do not move.
    (2.0 * node_bytes as f64 / value_bytes as f64).min(0.5)
}

/// The emptiest segments first, as far as there is room to move what is in them.
fn choose_victims(state: &State, class: Class, is_tight: bool, idle: bool) -> Vec<u32> {
    let least_dead_ratio = least_dead_ratio(state, idle);
    let (begin, end) = allowance(state, class, is_tight);
    // Read once, since other threads append to the open segments meanwhile.
    let rows = settled_rows(state).filter(|row| class.has(row));
    let mut rows: Vec<_> = rows.map(|row| (row, row.kept_bytes(), row.dead_bytes())).collect();
    let mut dead: u64 = rows.iter().map(|(_, _, dead_bytes)| dead_bytes).sum();
    let (is_wasteful, is_scattered) = (dead > begin, is_scattered(state));
    rows.sort_by_key(|&(_, kept_bytes, dead_bytes)| {
        u128::from(kept_bytes) * 1024 / u128::from((kept_bytes + dead_bytes).max(1))
    });
    let all_room = fold_bytes(state).min(if class == Class::Values { round_bytes(state) } else { u64::MAX });
    let (mut room, all_dead, mut is_short_of_room) = (all_room, dead, false);
    let mut victims = Vec::new();
    for (row, kept_bytes, dead_bytes) in rows {
        // Moving a node also rewrites the branches above it.
        let is_worth_it = match class {
            Class::Nodes => dead_bytes > kept_bytes / 2,
            Class::Values => dead_bytes > (kept_bytes as f64 * least_dead_ratio) as u64,
        };
        let is_wanted = is_wasteful && dead > end && is_worth_it || is_scattered && is_small(state, row);
        // One may be larger than the room. The last checkpoint's own segment, which is all dead, must not take that place.
        let fits = kept_bytes <= room || room >= all_room / 2 && kept_bytes <= 4 * room;
        if is_wanted && fits {
            (room, dead) = (room.saturating_sub(kept_bytes), dead - dead_bytes);
            victims.push(row.segment.number);
        }
        is_short_of_room |= is_wanted && !fits;
    }
    // The rest of the dead bytes may be spread too thinly to clean, which is no reason for a round over scraps.
    if all_dead - dead >= (begin - end) / 2 || is_short_of_room || is_scattered {
        victims
    } else {
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_that_boot_together_fold_apart() {
        for first in [0, 3333] {
            let mut seconds = [0; 80];
            for number in first..first + 133 {
                seconds[Config::default().busy_window.mul_f64(oldest_tail(number)).as_secs() as usize] += 1;
            }
            assert!(seconds.iter().all(|&folds| folds <= 5), "{seconds:?}");
        }
    }
}
