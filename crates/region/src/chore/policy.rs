//! When to fold, what to clean, and when to hold writers back. Nothing here decides safety.
//!
//! A quiet tenant folds early, so that it boots fast. A busy one folds late, so that each rewritten leaf takes
//! many changes; and it may keep what it wrote in the last few seconds, so that it cleans only segments that
//! are mostly dead.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::Instant;

use super::output::Appenders;
use crate::{
    Config,
    format::entry::Key,
    region::{state::State, table::Row},
};

/// A tail is folded once it has written this many times the size of the tree's nodes.
const TAIL_PER_TREE: u64 = 8;
/// Chores in a row that may fail to shrink the region before it waits for a write.
const FRUITLESS_ROUNDS: u32 = 4;
/// A chore hurries once the tail is within this factor of holding writers.
const PRESSED_FACTOR: u64 = 16;
/// Small closed segments that any region may have. A large one, whose sweeps cost more, may have more.
const SMALL_SEGMENTS: usize = 5;

/// What a region remembers from one chore to the next.
pub struct Upkeep {
    pub appenders: Appenders,
    /// Where the search for pointers into doomed segments goes on.
    pub sweep: Option<Key>,
    is_running: bool,
    /// Dead bytes come to light only at a checkpoint, so they are reviewed only after one.
    wants_review: bool,
    /// Segments with a damaged dead block, which the next chore dooms.
    condemned: Vec<u32>,
    /// Bytes committed, fading over the busy window, as of `recent_at`.
    recent_bytes: f64,
    recent_at: Instant,
    unfolded_since: Option<Instant>,
    not_before: Option<Instant>,
    fruitless_rounds: u32,
    least_listed_bytes: u64,
}

impl Upkeep {
    pub fn new() -> Self {
        Self {
            appenders: Appenders::default(),
            sweep: None,
            is_running: false,
            wants_review: true,
            condemned: Vec::new(),
            recent_bytes: 0.0,
            recent_at: Instant::now(),
            unfolded_since: None,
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
            self.unfolded_since.get_or_insert(self.recent_at);
            (self.fruitless_rounds, self.least_listed_bytes) = (0, u64::MAX);
        }
    }

    pub fn record_finish(&mut self, sweep: Option<Key>, appenders: Appenders) {
        (self.sweep, self.appenders) = (sweep, appenders);
        (self.is_running, self.wants_review) = (false, true);
    }

    pub fn condemn(&mut self, segment: u32) {
        self.condemned.push(segment);
    }

    pub fn drop_closed_appenders(&mut self) {
        for slot in [&mut self.appenders.nodes, &mut self.appenders.values] {
            slot.take_if(|appender| appender.segment.is_closed());
        }
    }
}

/// The chore may have run out of room, so the next one only folds, which may well free some.
pub fn abandon(state: &mut State) {
    state.table.rows.values_mut().for_each(|row| row.doomed = false);
    let upkeep = &mut state.upkeep;
    (upkeep.is_running, upkeep.sweep) = (false, None);
    upkeep.not_before = Some(Instant::now() + state.store.config.busy_window / 5);
}

/// What a chore writes if it changes every leaf.
fn rewrite_bytes(state: &State) -> u64 {
    (state.tree.levels[0].node_bytes + state.tails().map(|tail| tail.entry_bytes).sum::<u64>()) * 9 / 8
}

/// The free space that lets a chore rewrite the tree and empty a segment.
pub fn room_bytes(state: &State) -> u64 {
    rewrite_bytes(state) + (state.tree.totals.bytes as u64 / 16).min(state.store.config.max_segment_bytes)
}

/// Whether a chore should begin now. If so, the segments to clean have been doomed.
pub fn plan(state: &mut State, idle: bool) -> bool {
    if idle {
        state.stagers.clear();
    }
    let upkeep = &state.upkeep;
    // A checkpoint must be in the tail before the next one folds past it.
    let is_settling = state.checkpoint.is_some() || state.sealing.iter().any(|it| it.map.is_empty());
    if upkeep.is_running || is_settling || state.failure.is_some() || upkeep.not_before > Some(Instant::now())
    {
        return false;
    }
    let is_full = state.store.headroom.is_full();
    // There may be room for only one.
    if is_full && state.store.running_chores.load(Relaxed) > 0 {
        return false;
    }
    let is_due = upkeep.sweep.is_some() || state.folding.is_some() || must_fold(state, idle);
    let is_tight = idle || is_full;
    if !(is_due || is_tight || upkeep.wants_review || !upkeep.condemned.is_empty()) {
        return false;
    }
    state.upkeep.wants_review = false;
    let mut victims = std::mem::take(&mut state.upkeep.condemned);
    let is_wanted = !victims.is_empty();
    let may_clean = state.upkeep.sweep.is_none()
        && state.folding.is_none()
        && state.upkeep.fruitless_rounds < FRUITLESS_ROUNDS;
    if may_clean {
        victims.extend(choose_victims(state, is_tight));
    }
    for number in victims {
        if let Some(row) = state.table.rows.get_mut(&number) {
            row.doomed = true;
            row.segment.close();
            state.upkeep.sweep = Some(Key::new());
        }
    }
    let has_leftovers = || state.table.rows.values().any(|row| row.doomed) || is_scattered(state);
    if !(is_due || is_wanted || may_clean && has_leftovers()) {
        return false;
    }
    let listed_bytes = state.table.rows.values().map(|row| row.segment.disk_bytes()).sum();
    let upkeep = &mut state.upkeep;
    if listed_bytes < upkeep.least_listed_bytes {
        (upkeep.least_listed_bytes, upkeep.fruitless_rounds) = (listed_bytes, 0);
    } else if may_clean {
        upkeep.fruitless_rounds += 1;
    }
    (upkeep.is_running, upkeep.unfolded_since) = (true, None);
    true
}

fn must_fold(state: &State, idle: bool) -> bool {
    let (config, tail) = (&state.store.config, &state.tail);
    if tail.is_empty() {
        return false;
    }
    let recent = state.upkeep.recent_bytes(config);
    let limit = (TAIL_PER_TREE * state.tree.levels[0].node_bytes).clamp(recent / 5, recent);
    let slack = if state.store.headroom.is_full() { config.idle_slack_bytes } else { config.slack_bytes };
    let is_old = |since: Instant| !config.busy_window.is_zero() && since.elapsed() > 12 * config.busy_window;
    let is_stale = idle || state.upkeep.unfolded_since.is_some_and(is_old);
    tail.disk_bytes >= limit.max(config.checkpoint_bytes)
        || tail.freed_bytes >= slack + recent + state.tree.totals.bytes as u64 / 16
        || tail.memory_bytes >= config.unfolded_bytes / 4
        || has_more_than_its_share(state, tail.memory_bytes, config.unfolded_bytes / 2)
        // However short the tail, a blind write in it may have replaced something large.
        || is_stale && state.table.disk_bytes() > config.idle_slack_bytes
}

/// Whether the host's tails take more memory than `limit_bytes`, and `own_bytes` is at least the average.
fn has_more_than_its_share(state: &State, own_bytes: u64, limit_bytes: u64) -> bool {
    let total = state.store.unfolded_bytes.load(Relaxed);
    total > limit_bytes && own_bytes >= total / state.store.regions.load(Relaxed).max(1)
}

/// Only while a chore is out, whose end is sure to come. Otherwise deletes on a full disk could wait forever.
pub fn holds_writers(state: &State) -> bool {
    state.upkeep.is_running && is_behind(state, 1)
}

pub fn is_pressed(state: &State) -> bool {
    is_behind(state, PRESSED_FACTOR) || state.store.headroom.is_full()
}

/// Whether the commits that the running chore leaves out would be too many, if they were `factor` times as many.
fn is_behind(state: &State, factor: u64) -> bool {
    let (config, tail) = (&state.store.config, &state.tail);
    tail.memory_bytes * factor >= config.unfolded_bytes * 3 / 8
        || tail.disk_bytes * factor >= 4 * config.busy_bytes
        || has_more_than_its_share(state, state.unfolded_memory_bytes(), config.unfolded_bytes)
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

/// The dead bytes at which cleaning begins, and those at which it ends.
fn allowance(state: &State, is_tight: bool) -> (u64, u64) {
    let config = &state.store.config;
    let (used, live) = (state.tree.totals.bytes as u64, state.table.live_bytes());
    let slack = if is_tight {
        config.idle_slack_bytes
    } else {
        config.slack_bytes + state.upkeep.recent_bytes(config)
    };
    if state.store.headroom.is_full() {
        let begin = (live / 16).min(state.store.headroom.spare_bytes() / 4);
        return (begin + slack, begin / 2);
    }
    // Under twice, to leave room for the open segments and for the chore's own copies.
    // Short records take so much more room than their own bytes that twice those is out of reach.
    let begin = (used * 17 / 10).saturating_sub(live).max(live / 4) + slack;
    (begin, begin * 2 / 3 - if is_tight { slack / 2 } else { 0 })
}

pub fn debt_bytes(state: &State) -> u64 {
    let doomed = state.table.rows.values().filter(|row| row.doomed);
    settled_rows(state)
        .chain(doomed)
        .map(Row::dead_bytes)
        .sum::<u64>()
        .saturating_sub(allowance(state, false).0)
}

fn is_small(state: &State, row: &Row) -> bool {
    row.segment.is_closed() && row.segment.disk_bytes() < state.store.config.min_segment_bytes / 2
}

/// Every generation starts new segments, so reboots would pile them up.
fn is_scattered(state: &State) -> bool {
    let extra = (state.table.live_bytes() / (8 * state.store.config.min_segment_bytes)).min(32) as usize;
    state.table.rows.values().filter(|row| is_small(state, row)).count() > SMALL_SEGMENTS + extra
}

/// The emptiest segments first, as far as there is room to move what is in them.
fn choose_victims(state: &State, is_tight: bool) -> Vec<u32> {
    let (begin, end) = allowance(state, is_tight);
    // Read once, since other threads append to the open segments meanwhile.
    let mut rows: Vec<_> = settled_rows(state).map(|row| (row, row.dead_bytes())).collect();
    let mut dead: u64 = rows.iter().map(|(_, dead_bytes)| dead_bytes).sum();
    let (is_wasteful, is_scattered) = (dead > begin, is_scattered(state));
    rows.sort_by_key(|(row, dead_bytes)| {
        u128::from(row.live_bytes) * 1024 / u128::from((row.live_bytes + dead_bytes).max(1))
    });
    let spare_bytes = state.store.headroom.spare_bytes();
    let mut room = spare_bytes.saturating_sub(rewrite_bytes(state)).max(spare_bytes / 8);
    let mut victims = Vec::new();
    for (row, dead_bytes) in rows {
        let is_worth_it = dead_bytes > row.live_bytes / 8;
        let is_wanted = is_wasteful && dead > end && is_worth_it || is_scattered && is_small(state, row);
        if is_wanted && row.live_bytes <= room {
            (room, dead) = (room - row.live_bytes, dead - dead_bytes);
            victims.push(row.segment.number);
        }
    }
    victims
}
