//! The calls that make up one change. A change is applied whole, so only their net effect is kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use keelbox_volume::{
    EXTENT_BYTES,
    protocol::{Change, Edit, MAX_FRAME_BYTES, MAX_PUNCH_BYTES, MAX_RUN_BYTES, MAX_STEPS, MAX_TRUNCATIONS},
};

use super::runs::Runs;

/// The most rows and edits that one call adds. A batch is sealed while a call still fits.
pub const MAX_CALL_STEPS: usize = 256;
pub const MAX_CALL_PUNCH_BYTES: u64 = MAX_PUNCH_BYTES / 2;
/// What a row or a run takes besides its bytes, in memory or in the region.
pub const STEP_BYTES: u64 = 96;

#[derive(Clone, Default)]
pub struct Batch {
    rows: BTreeMap<Bytes, Row>,
    files: BTreeMap<u64, File>,
    edits: usize,
    truncations: usize,
    punched_bytes: u64,
    /// What the owner must write again, of the extents that its writes cover in part.
    rewritten_bytes: u64,
    /// Those extents, by file and number. Each counts once.
    cut_extents: BTreeSet<(u64, u64)>,
    /// The memory that it holds, at most.
    pub held_bytes: u64,
    /// What it adds under the quota, at most.
    pub growth_bytes: u64,
}

#[derive(Clone)]
struct Row {
    value: Option<Bytes>,
    /// It did not exist before this batch, so deleting it leaves nothing to send.
    is_new: bool,
}

/// Applied in this order.
#[derive(Clone, Default)]
struct File {
    /// It had no bytes before this batch, so there are none to free.
    is_new: bool,
    truncate: Option<u64>,
    punches: Vec<Range<u64>>,
    runs: Runs,
}

impl Batch {
    pub fn set(&mut self, key: Bytes, value: Option<Bytes>, is_new: bool) {
        let bytes = STEP_BYTES + (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
        let old = self.rows.remove(&key);
        let old_bytes = old
            .as_ref()
            .map_or(0, |old| STEP_BYTES + (key.len() + old.value.as_ref().map_or(0, Bytes::len)) as u64);
        self.held_bytes += bytes.saturating_sub(old_bytes);
        self.growth_bytes += if is_new { bytes } else { 0 };
        let is_new = old.map_or(is_new, |old| old.is_new);
        if value.is_some() || !is_new {
            self.rows.insert(key, Row { value, is_new });
        }
    }

    pub fn write(&mut self, file: u64, offset: u64, bytes: Bytes, old_size: u64) {
        if offset < old_size {
            let (extent, end) = (EXTENT_BYTES as u64, offset + bytes.len() as u64);
            let after = end.next_multiple_of(extent).min(old_size).saturating_sub(end);
            let edges = [((file, offset / extent), offset % extent), ((file, end / extent), after)];
            let cuts = edges.into_iter().filter(|(_, bytes)| *bytes > 0);
            let new = cuts.clone().filter(|(it, _)| !self.cut_extents.contains(it));
            self.rewritten_bytes += new.map(|(_, bytes)| bytes).sum::<u64>();
            self.cut_extents.extend(cuts.map(|(it, _)| it));
        }
        self.edits += 1;
        self.held_bytes += STEP_BYTES + bytes.len() as u64;
        self.growth_bytes += growth(bytes.len());
        self.files
            .entry(file)
            .or_insert(File { is_new: old_size == 0, ..File::default() })
            .runs
            .insert(offset, bytes);
    }

    pub fn truncate(&mut self, file: u64, len: u64) {
        self.held_bytes += STEP_BYTES;
        let file = self.files.entry(file).or_default();
        file.runs.remove(len..u64::MAX);
        if !file.is_new {
            self.truncations += usize::from(file.truncate.is_none());
            file.truncate = Some(file.truncate.map_or(len, |old| old.min(len)));
        }
    }

    pub fn punch(&mut self, file: u64, range: Range<u64>) {
        self.edits += 1;
        self.punched_bytes += range.end - range.start;
        // The work that it leaves to the owner must fill the window too.
        self.held_bytes += STEP_BYTES + (range.end - range.start) / 64;
        let file = self.files.entry(file).or_default();
        file.runs.remove(range.clone());
        file.punches.extend((!file.is_new).then_some(range));
    }

    /// Whether a write here would have to free, in this one transaction, more of what it has truncated than a punch may.
    pub fn is_far_past_truncation(&self, file: u64, offset: u64) -> bool {
        let truncated = self.files.get(&file).and_then(|file| file.truncate);
        truncated.is_some_and(|len| offset.saturating_sub(len) > MAX_CALL_PUNCH_BYTES)
    }

    /// Whether another call might take it past a limit of the protocol.
    pub fn is_full(&self) -> bool {
        // An edit can split an earlier run in two.
        self.rows.len().max(2 * self.edits + self.truncations) > MAX_STEPS - MAX_CALL_STEPS
            // A change cannot be split later, and must fit in what a full disk has left.
            || self.held_bytes + self.rewritten_bytes >= MAX_FRAME_BYTES as u64 / 2
            || self.truncations == MAX_TRUNCATIONS
            || self.punched_bytes > MAX_PUNCH_BYTES - MAX_CALL_PUNCH_BYTES
    }

    pub fn into_change(self) -> Change {
        let mut edits = Vec::new();
        for (number, File { truncate, punches, runs, .. }) in self.files {
            let frees = truncate.map(Edit::Truncate).into_iter().chain(punches.into_iter().map(Edit::Punch));
            let writes = runs.joined(MAX_RUN_BYTES).map(|(offset, bytes)| Edit::Write(offset, bytes));
            edits.extend(frees.chain(writes).map(|edit| (number, edit)));
        }
        Change { rows: self.rows.into_iter().map(|(key, row)| (key, row.value)).collect(), edits }
    }
}

/// What writing this many bytes adds under the quota, at most, with the keys of their extents.
pub fn growth(bytes: usize) -> u64 {
    STEP_BYTES + (bytes + bytes / 128) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// B1085.
    #[test]
    fn scattered_pages_count_as_the_extents_that_they_rewrite() {
        let pages_in_a_change = |old_size| {
            let mut batch = Batch::default();
            (1..).find(|number| {
                batch.write(1, number * EXTENT_BYTES as u64, vec![0; 4096].into(), old_size);
                batch.is_full()
            })
        };
        assert_eq!([1 << 30, 0].map(pages_in_a_change), [Some(128), Some(501)]);
    }

    #[test]
    fn an_extent_that_is_written_again_counts_once() {
        let mut batch = Batch::default();
        (0..490).for_each(|number| batch.write(1, number % 4 * 4096, vec![0; 4096].into(), 1 << 30));
        assert!(!batch.is_full());
    }
}
