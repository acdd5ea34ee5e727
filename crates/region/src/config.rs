//! Sizes and limits.

use std::time::Duration;

use crate::format::entry::{self, MAX_INLINE_BYTES};

/// The longest key. Records stop at 1 KiB; the rest is room for a file's bucket and suffix.
pub const MAX_KEY_BYTES: usize = 2048;
/// The longest value, staged or put.
pub const MAX_VALUE_BYTES: usize = keelbox_store::MAX_BODY_BYTES;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// Every size that an enclave's regions work with. None is part of the format.
#[derive(Clone, Debug)]
pub struct Config {
    /// The one cache of tree nodes and values.
    pub cache_bytes: u64,
    /// Descriptors kept open for reading.
    pub open_files: usize,
    /// Memory for all tenants' commits that no checkpoint has folded yet.
    pub unfolded_bytes: u64,
    /// With less free space than this (a sixteenth of a small disk) plus room for a chore, only deletes and
    /// cleaning write.
    pub reserve_bytes: u64,
    /// A file of this size, plus room for a chore, is given up when something else has filled the disk.
    pub ballast_bytes: u64,
    /// Segments are closed at a sixteenth of the region's size, but no sooner than this.
    pub min_segment_bytes: u64,
    /// Segments are closed at this size at the latest.
    pub max_segment_bytes: u64,
    /// The size of a full tree node.
    pub node_bytes: usize,
    /// A tree up to this size takes every change in place. A larger one takes scattered changes through sorted runs.
    pub plain_tree_bytes: u64,
    /// A sorted run is kept this many times smaller than the level below it.
    pub run_ratio: u64,
    /// Records and file data up to this size live in the tree's leaves. Larger ones stay where they were written.
    pub inline_bytes: usize,
    /// Commits are folded once they add up to this. A busy tenant waits longer, to fold more at once.
    pub checkpoint_bytes: u64,
    /// The work of one [`crate::Chore::step`]. Each is synced by itself, unless the region is pressed.
    pub step_bytes: u64,
    /// Background bytes are synced in pieces of this size, and staged bytes in quarters of it.
    pub sync_bytes: u64,
    /// Dead bytes that a region in use may keep on top of its share.
    pub slack_bytes: u64,
    /// The same for an idle region.
    pub idle_slack_bytes: u64,
    /// A busy region may also keep what it wrote in about this time, which makes cleaning much cheaper.
    /// Zero makes every decision independent of the clock.
    pub busy_window: Duration,
    /// The most that being busy adds to the tail, and to the dead bytes.
    pub busy_bytes: u64,
    /// A region this small is read whole when it is opened.
    pub verify_at_open_bytes: u64,
    /// The most that one transaction may write, or have read from disk for it.
    pub transaction_bytes: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cache_bytes: 256 * MIB,
            open_files: 512,
            unfolded_bytes: 256 * MIB,
            reserve_bytes: 256 * MIB,
            ballast_bytes: 8 * MIB,
            min_segment_bytes: MIB,
            max_segment_bytes: 64 * MIB,
            node_bytes: 4096,
            plain_tree_bytes: 512 * KIB,
            run_ratio: 12,
            inline_bytes: 64,
            checkpoint_bytes: 512 * KIB,
            step_bytes: 256 * KIB,
            sync_bytes: 4 * MIB,
            slack_bytes: 256 * KIB,
            idle_slack_bytes: 16 * KIB,
            busy_window: Duration::from_secs(5),
            busy_bytes: 256 * MIB,
            verify_at_open_bytes: 256 * KIB,
            transaction_bytes: 128 * MIB,
        }
    }
}

impl Config {
    /// The sizes of the store below the regions.
    pub fn store(&self) -> keelbox_store::Config {
        keelbox_store::Config {
            reserve_bytes: self.reserve_bytes,
            ballast_bytes: self.ballast_bytes,
            note_bytes: (self.checkpoint_bytes, self.max_segment_bytes),
            note_interval: self.busy_window / 5,
            sync_bytes: self.sync_bytes,
        }
    }

    /// The longest value that the entry of this stored key holds itself.
    pub(crate) fn inline_bytes_for(&self, key: &[u8]) -> usize {
        if entry::is_metadata(key) { MAX_INLINE_BYTES } else { self.inline_bytes.min(MAX_INLINE_BYTES) }
    }

    /// Sizes at which a few dozen writes cause cache misses, new segments, checkpoints and cleaning.
    pub fn tiny() -> Self {
        Self {
            cache_bytes: 8 * KIB,
            open_files: 4,
            unfolded_bytes: 256 * KIB,
            reserve_bytes: 64 * KIB,
            ballast_bytes: 32 * KIB,
            min_segment_bytes: 2 * KIB,
            max_segment_bytes: 16 * KIB,
            node_bytes: 256,
            plain_tree_bytes: KIB / 2,
            run_ratio: 2,
            inline_bytes: 16,
            checkpoint_bytes: KIB,
            step_bytes: KIB,
            sync_bytes: 4 * KIB,
            slack_bytes: 2 * KIB,
            idle_slack_bytes: KIB,
            busy_window: Duration::ZERO,
            verify_at_open_bytes: KIB,
            ..Self::default()
        }
    }
}
