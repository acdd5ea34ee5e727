//! Sizes and limits.

use std::time::Duration;

/// The longest body of a frame.
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// No [`crate::Chunk`] is longer than this.
pub const MAX_CHUNK_BYTES: usize = 2 * MAX_BODY_BYTES + 1024;

/// Every size that a store works with. None is part of the format.
#[derive(Clone, Debug)]
pub struct Config {
    /// The free space below which tenants' own writes stop.
    pub reserve_bytes: u64,
    /// The size of the file that is given up when something else has filled the disk.
    pub ballast_bytes: u64,
    /// A folder's note is written again once it lacks the first of these and is `note_interval` old, or lacks the
    /// second.
    pub note_bytes: (u64, u64),
    pub note_interval: Duration,
    /// The most that background work syncs at once. The log's sizes follow it.
    pub sync_bytes: u64,
}

impl Config {
    /// A longer commit is not worth writing twice, and would keep other tenants' commits waiting in the log.
    pub(crate) fn logged_bytes(&self) -> u64 {
        (self.sync_bytes / 8).min(64 << 10)
    }

    /// The step by which a file of the log grows.
    pub(crate) fn log_step_bytes(&self) -> u64 {
        self.sync_bytes / 16
    }

    pub(crate) fn log_file_bytes(&self) -> u64 {
        self.sync_bytes * 16
    }

    /// A folder that has buffered this much is synced without waiting for its turn.
    pub(crate) fn folder_buffer_bytes(&self) -> u64 {
        self.sync_bytes / 4
    }

    /// A sweep of no more folders than this costs too little to be put off.
    pub(crate) fn few_folders(&self) -> usize {
        (self.sync_bytes / (128 << 10)) as usize
    }

    /// The most that all folders buffer before the largest buffers hold their writers back.
    pub fn buffer_bytes(&self) -> u64 {
        self.log_file_bytes() * 2
    }
}
