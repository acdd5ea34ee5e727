//! Which writes a disk that is short of room admits.
//!
//! A write that has been applied cannot be refused any more, and a tenant's deletes reach the disk only after it. So a
//! write is judged by its size, and by all that is still on its way to the disk.

use super::{Mode, Txn};
use crate::{Error, region::state::State};

/// What transactions that waive the quota may add on a full disk is this share of the ballast.
const OVERDRAFT_SHARE: u64 = 16;

impl State {
    /// What can be written before room is scarce.
    fn bytes_until_scarce(&self) -> u64 {
        self.room()
            .bytes_until_scarce()
            .saturating_sub(self.unwritten_bytes() + self.store.files.buffered_bytes())
    }

    /// Whether `bytes` that make no room may be written.
    pub(super) fn has_disk_room_for(&self, bytes: u64) -> bool {
        !self.room().is_full() && bytes <= self.bytes_until_scarce()
    }
}

impl Txn<'_> {
    /// What can be written after this transaction, before the disk is full. Needs no disk.
    pub fn disk_room_bytes(&mut self) -> u64 {
        let (room, unwritten_bytes) = self.access.peek(|state| (state.room(), state.unwritten_bytes()));
        let taken_bytes = self.writes.bytes + unwritten_bytes + self.region.folder().buffered_bytes();
        room.free_bytes.saturating_sub(room.reserve_bytes + taken_bytes)
    }

    /// Fails unless the disk can take the writes.
    pub(super) fn admit_to_disk(&mut self) -> Result<(), Error> {
        let (bytes, uses_reserve) = (self.writes.bytes, self.is_quota_waived);
        let fits = self.access.with(|state| {
            if state.has_disk_room_for(bytes) {
                state.disk_overdraft_bytes = 0;
                return Ok(true);
            }
            Ok(uses_reserve && bytes <= state.bytes_until_scarce())
        })?;
        if fits {
            return Ok(());
        }
        self.settle_writes()?;
        let (config, growth) = (self.region.config(), self.writes.growth.bytes);
        // Even an overwrite takes room until the cleaner has been.
        let makes_room = growth <= 0 && self.writes.map.values().any(|change| change.value.is_none());
        let is_dry = self.access.mode == Mode::Dry;
        self.access.with(|state| {
            let overdraft_bytes = state.disk_overdraft_bytes.saturating_add_signed(growth);
            let may_overdraw = uses_reserve && overdraft_bytes <= config.ballast_bytes / OVERDRAFT_SHARE;
            // A short one is always tried, since a filesystem can give more than it shows.
            let can_fit = bytes <= state.room().free_bytes.max(config.step_bytes);
            if !(can_fit && (makes_room || may_overdraw)) {
                return Err(Error::DiskFull);
            }
            if !is_dry {
                state.disk_overdraft_bytes = overdraft_bytes;
            }
            Ok(())
        })
    }
}
