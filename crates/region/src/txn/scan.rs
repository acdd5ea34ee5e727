//! Reading keys in order, through all the layers.

use bytes::Bytes;

use super::{KEY_WORK, Mode, Txn, gaps::after, meter::ROW_WORK};
use crate::{
    Blob, Error, Space,
    format::{entry::Key, space},
    region::state::State,
    tree::{Rows, Skipped},
};

/// Entries put in order in one hold of the lock: by a transaction, and by a dry run.
const LOCKED_ENTRIES: usize = 8192;
const DRY_ENTRIES: usize = 512;
/// The most rows that are taken from each layer at once.
const ROUND_ROWS: usize = 4096;
const FEW_ROWS: usize = 16;
/// A scan that passes this many nodes' worth of deleted keys has the next chore clear them away.
const CLUTTER_NODES: u64 = 8;
/// So many deleted keys in a row are remembered as a [gap](super::gaps).
const GAP_KEYS: u64 = 32;
/// So that one long scan does not push out all the others' gaps.
const MAX_FOUND_GAPS: usize = 8;

/// The first rows of each layer, newest layer first.
struct Layers {
    rows: Vec<Rows>,
    /// The least last key of a layer that was cut short. Past it, that layer might hide or add something.
    horizon: Option<Bytes>,
    /// The last deleted key that was passed in the tree, if there were many. It is among the rows, and stands for them.
    clutter: Option<Bytes>,
}

/// The deleted keys that a scan has passed since its last row.
struct Passed {
    from: Key,
    keys: u64,
    last: Bytes,
}

impl Txn<'_> {
    /// Up to `limit` entries with keys at or after `from`, in order. Fewer only at the end of the space.
    pub fn scan(&mut self, space: Space, from: &[u8], limit: usize) -> Result<Vec<(Bytes, Blob)>, Error> {
        self.scan_range(space, from, None, limit)
    }

    /// As [`Txn::scan`], but only keys before `to`. It does no work for what lies beyond.
    pub fn scan_range(
        &mut self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Blob)>, Error> {
        let rows = self.stored_range(space, from, to, limit)?;
        if let (Some((first, _)), Some((last, _))) = (rows.first(), rows.last()) {
            self.require_plain_range(space, first, last)?;
        }
        Ok(rows)
    }

    fn stored_range(
        &mut self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Blob)>, Error> {
        let first = self.first_byte(space);
        let to = to.map_or_else(|| Key::from_slice(&[first + 1]), |to| space::key(first, to));
        let (mut found, mut from, mut round_rows) = (Vec::new(), space::key(first, from), limit);
        // In a large region few of a page's rows are newer than the tree, and the rest would be fetched in vain.
        let mut recent_rows = limit.min(limit / 8 + FEW_ROWS);
        let (start, mut passed, mut first_own) = (from.clone(), None, None);
        while found.len() < limit {
            round_rows = round_rows.min(ROUND_ROWS);
            let Layers { rows: layers, horizon, clutter } =
                self.layers(&from, &to, recent_rows.min(round_rows), round_rows)?;
            let rows = layers.iter().flatten();
            let key_bytes = rows.clone().map(|(key, _)| key.len() as u64).sum();
            self.spend_reading(KEY_WORK + ROW_WORK * rows.count() as u64, key_bytes)?;
            // What this transaction deletes is still there for others, so no gap reaches that far.
            first_own = first_own.or_else(|| layers[0].first().map(|(key, _)| key.clone()));
            let mut rows: Rows = layers.into_iter().flatten().collect();
            // The sort is stable, so the newest layer's row comes first, and stays.
            rows.sort_by(|a, b| a.0.cmp(&b.0));
            rows.dedup_by(|later, first| later.0 == first.0);
            let rows =
                rows.into_iter().take_while(|(key, _)| horizon.as_ref().is_none_or(|horizon| key <= horizon));
            let found_before = found.len();
            for (key, value) in rows {
                if let Some(value) = value {
                    self.note_gap(passed.take());
                    found.push((key.slice(1..), value));
                    if found.len() == limit {
                        break;
                    }
                } else if first_own.as_ref().is_none_or(|own: &Bytes| key < own) {
                    let from = || {
                        found.last().map_or_else(
                            || start.clone(),
                            |(last, _): &(Bytes, _)| after(&space::key(first, last)),
                        )
                    };
                    let passed =
                        passed.get_or_insert_with(|| Passed { from: from(), keys: 0, last: Bytes::new() });
                    passed.keys += if clutter.as_ref() == Some(&key) { GAP_KEYS } else { 1 };
                    passed.last = key;
                }
            }
            let Some(horizon) = horizon else { break };
            from = after(&horizon);
            round_rows = if recent_rows < round_rows { limit - found.len() } else { round_rows * 2 };
            // The rest will have about the same share of recent rows as this round had.
            let expected =
                recent_rows.saturating_mul(limit - found.len()) / (found.len() - found_before).max(1);
            recent_rows = expected.saturating_add(expected / 4 + FEW_ROWS).max(recent_rows);
        }
        self.note_gap(passed);
        Ok(found)
    }

    fn note_gap(&mut self, passed: Option<Passed>) {
        let long = passed.filter(|passed| passed.keys >= GAP_KEYS && self.found_gaps.len() < MAX_FOUND_GAPS);
        self.found_gaps.extend(long.map(|passed| passed.from..after(&passed.last)));
    }

    /// Deletes the first `limit` keys that are at or after `from` and before `to`, without reading their values,
    /// and says how many there were. Fewer than `limit` means that the range is now empty.
    pub fn delete_range(
        &mut self,
        space: Space,
        from: &[u8],
        to: &[u8],
        limit: usize,
    ) -> Result<usize, Error> {
        self.access.keep();
        let rows = self.stored_range(space, from, Some(to), limit)?;
        for (key, blob) in &rows {
            self.make_plain(space, key)?;
            let key = self.key(space, key);
            self.write(key, None, Some(Some(blob.len() as u32)));
        }
        self.check_size().map(|()| rows.len())
    }

    /// `limit` rows of each layer above the tree, and `tree_limit` of the tree.
    fn layers(&mut self, from: &[u8], to: &[u8], limit: usize, tree_limit: usize) -> Result<Layers, Error> {
        let (is_dry, space) = (self.access.mode == Mode::Dry, from[0]);
        while is_dry && self.access.peek(|state| order(state, space, DRY_ENTRIES)) > 0 {}
        self.writes.order_range(from, to);
        let (own, mut basis) = self.writes.scan(from, to, limit);
        let mut layers = vec![own];
        let (tree, gap) = self.access.with(|state| {
            if !is_dry && order(state, space, 0) > LOCKED_ENTRIES {
                return Err(Error::Cold);
            }
            order(state, space, LOCKED_ENTRIES);
            let gap = state.gaps.skip(from);
            let from = gap.as_ref().map_or(from, |(end, _)| to.min(end));
            for (changes, commit) in state.numbered_changes() {
                let (rows, newest) = changes.scan(from, to, limit);
                layers.push(rows);
                basis = basis.max(newest.min(commit));
            }
            for tail in state.tails() {
                let (rows, newest) = tail.scan(&state.table.segments, from, to, limit)?;
                layers.push(rows);
                basis = basis.max(newest);
            }
            basis = basis.max(state.tree.folded);
            state.tree_was_read = true;
            Ok((state.snapshot(), gap))
        })?;
        let (from, basis) =
            gap.as_ref().map_or((from, basis), |(end, emptied)| (to.min(end), basis.max(*emptied)));
        self.rest_on(basis);
        self.access.let_go();
        let cut_at =
            |rows: &Rows, limit| rows.last().filter(|_| rows.len() == limit).map(|(key, _)| key.clone());
        let horizon = layers.iter().filter_map(|rows| cut_at(rows, limit)).min();
        let past_horizon = horizon.as_ref().map(|key| [&key[..], &[0]].concat());
        let mut skipped = Skipped::default();
        let rows = tree.scan(
            &mut self.source,
            from,
            past_horizon.as_deref().unwrap_or(to),
            tree_limit,
            &mut skipped,
        );
        if skipped.bytes > CLUTTER_NODES * self.region.config().node_bytes as u64 {
            self.access.peek(|state| state.upkeep.note_clutter(from, &skipped.last));
            if let Err(Error::TooLarge { .. }) = rows {
                return Err(Error::Io("many deleted keys have yet to be cleared out of the way".into()));
            }
        }
        let rows = rows?;
        let horizon = cut_at(&rows, tree_limit).or(horizon);
        layers.push(rows);
        let is_cluttered = skipped.bytes >= GAP_KEYS * skipped.last.len().max(1) as u64;
        let clutter = is_cluttered.then(|| Bytes::copy_from_slice(&skipped.last));
        layers.extend(clutter.clone().map(|key| vec![(key, None)]));
        Ok(Layers { rows: layers, horizon, clutter })
    }
}

/// Puts up to `limit` more entries of each layer above the tree in order for a scan of `space`, and returns how many are left.
fn order(state: &mut State, space: u8, limit: usize) -> usize {
    let in_changes: usize = state.changes().map(|changes| changes.order(limit)).sum();
    in_changes + state.tails_mut().map(|tail| tail.order(space, limit)).sum::<usize>()
}
