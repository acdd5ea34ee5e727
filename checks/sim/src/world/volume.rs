//! A volume whose syncs take time. As on Linux, those of one file take turns, and those of different files overlap.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use keelbox_machine::memory::MemoryDisk;
use tokio::time::Instant;

pub(super) struct Volume {
    disk: MemoryDisk,
    sync_time: Duration,
    /// When each file's last sync ends.
    busy_until: BTreeMap<PathBuf, Instant>,
}

impl Volume {
    pub fn new(disk: MemoryDisk, sync_time: Duration) -> Self {
        disk.take_synced();
        Self { disk, sync_time, busy_until: BTreeMap::new() }
    }

    /// How long the syncs take that a job has made in its last step, one after the other.
    pub fn time_last_step(&mut self) -> Duration {
        let now = Instant::now();
        self.busy_until.retain(|_, until| *until > now);
        let end = self.disk.take_synced().into_iter().fold(now, |began, path| {
            let until = self.busy_until.entry(path).or_insert(began);
            *until = began.max(*until) + self.sync_time;
            *until
        });
        end - now
    }
}
