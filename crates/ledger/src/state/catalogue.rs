//! The catalogue of one tier of locked history.
//!
//! Records gather in an open volume, in memory. The replicated state decides when a volume closes and when it
//! expires, so volume `n` holds the same records on every replica, and any replica can refill it from another.

use std::{collections::VecDeque, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::MAX_TIME_STEP;

/// A volume stays open for at most this share of its retention, and so outlives the lock by no more.
const OPEN_SHARE: u32 = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Catalogue {
    /// Only ever grows, and applies to the records that are already locked too.
    retention: Duration,
    /// The number of the oldest volume that is retained.
    first: u64,
    /// The retained volumes: when each closed, and the bytes of its records.
    closed: VecDeque<(Duration, u64)>,
    /// When the open volume took its first record, and its bytes.
    open: Option<(Duration, u64)>,
}

impl Catalogue {
    /// The numbers of the closed volumes that are retained. The open volume has the next.
    pub fn retained(&self) -> Range<u64> {
        self.first..self.first + self.closed.len() as u64
    }

    pub fn bytes(&self) -> u64 {
        self.closed.iter().chain(&self.open).map(|(_, bytes)| bytes).sum()
    }

    pub fn open_bytes(&self) -> u64 {
        self.open.map_or(0, |(_, bytes)| bytes)
    }

    /// The bytes of the records in a closed volume, if it is retained.
    pub fn bytes_in(&self, number: u64) -> Option<u64> {
        self.closed.get(number.checked_sub(self.first)? as usize).map(|(_, bytes)| *bytes)
    }

    pub(super) fn add(&mut self, now: Duration, bytes: usize) {
        self.open.get_or_insert((now, 0)).1 += bytes as u64;
    }

    /// Lets time pass. Returns the number of the open volume if that has now closed.
    pub(super) fn age(&mut self, now: Duration, retention: Duration, volume_bytes: u64) -> Option<u64> {
        self.retention = self.retention.max(retention);
        // An entry is stamped before it is committed, so up to one step may predate its publication.
        let lock = self.retention.saturating_add(MAX_TIME_STEP);
        while self.closed.pop_front_if(|(closed, _)| now - *closed > lock).is_some() {
            self.first += 1;
        }
        let longest = self.retention / OPEN_SHARE;
        let (_, bytes) =
            self.open.take_if(|(opened, bytes)| *bytes >= volume_bytes || now - *opened >= longest)?;
        self.closed.push_back((now, bytes));
        Some(self.retained().end - 1)
    }
}
