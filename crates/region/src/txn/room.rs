//! Which writes a disk that is short of room admits.
//!
//! A write that has been applied cannot be refused any more, and a tenant's deletes reach the disk only after it. So a
//! write is judged by its size, and by all that is still on its way to the disk.
//!
//! **Whatever was admitted, a delete and its cleaning still fit on every holder.** Net growth says nothing about that:
//! a value that is replaced keeps its room until the cleaner finds its segment worth emptying, which may be never. So
//! no write may leave a value behind unless the disk's floor stays free. The floor follows from the free space alone,
//! so it holds for all tenants together and through restarts. Below it, only the tree's entries may change, and
//! what those leave dead is bounded by the size of the tree.

use super::{Mode, Txn};
use crate::{Error, blob::Location, format::entry::MAX_OVERHEAD_BYTES, region::state::State};

/// What transactions that waive the quota have taken, since the disk last had room.
#[derive(Clone, Copy, Default)]
pub struct Overdraft {
    /// Of scarce room, by writes that were promised it. Free space can fall at a stroke, as it does on btrfs.
    promised_bytes: u64,
    /// What bookkeeping has added, which may come out of the ballast.
    growth_bytes: u64,
}

/// Promised writes may take this share of the reserve once room is scarce, and must leave as much.
const PROMISED_SHARE: u64 = 4;
/// Bookkeeping may add this share of the ballast.
const GROWTH_SHARE: u64 = 16;
/// A write that adds under this share of its values only replaces, as one does that splits an extent and so adds a key.
const REPLACING_SHARE: i64 = 64;

impl State {
    /// What the host has applied and not yet written, but for other tenants' open commits.
    fn pending_bytes(&self) -> u64 {
        self.unwritten_bytes() + self.store.files.buffered_bytes()
    }

    /// What can be written before room is scarce.
    fn bytes_until_scarce(&self) -> u64 {
        self.room().bytes_until_scarce().saturating_sub(self.pending_bytes())
    }

    fn keeps_floor(&self, bytes: u64) -> bool {
        self.pending_bytes() + bytes <= self.room().bytes_above_floor()
    }

    /// Whether `bytes` that make no room, and were promised none, may be written.
    pub(super) fn has_disk_room_for(&self, bytes: u64) -> bool {
        let room = self.room().unclaimed();
        !room.is_full() && bytes <= room.bytes_until_scarce().saturating_sub(self.pending_bytes())
    }
}

impl Txn<'_> {
    /// The room that may be promised to a volume after this transaction. Half of what is left before the disk is full
    /// is shared out among the tenants that have promises, and then among their volumes. Needs no disk.
    pub fn disk_room_bytes(&mut self, volume: u32) -> u64 {
        let volumes = self.promise_disk_room(volume, 0);
        let (room, unwritten_bytes) = self.access.peek(|state| (state.room(), state.unwritten_bytes()));
        let taken_bytes = self.writes.bytes + unwritten_bytes + self.region.folder().buffered_bytes();
        let left_bytes = room.free_bytes.saturating_sub(room.reserve_bytes + room.booked_bytes + taken_bytes);
        left_bytes / 2 / room.promised.tenants.max(1) / volumes
    }

    /// Keeps other writes out of this much room for a few seconds. Returns how many of the tenant's volumes have some.
    pub fn promise_disk_room(&self, volume: u32, bytes: u64) -> u64 {
        let folder = self.region.folder();
        folder.store().headroom.bookings().promise(folder.id(), volume, bytes)
    }

    /// Fails unless the disk can take the writes.
    pub(super) fn admit_to_disk(&mut self) -> Result<(), Error> {
        let (bytes, uses_reserve) = (self.writes.bytes, self.is_quota_waived);
        let is_dry = self.access.mode == Mode::Dry;
        let fits = self.access.with(|state| {
            if state.has_disk_room_for(bytes) {
                state.overdraft = Overdraft::default();
                return Ok(true);
            }
            if !uses_reserve || bytes <= state.bytes_until_scarce() {
                return Ok(uses_reserve);
            }
            let (room, promised_bytes) = (state.room(), state.overdraft.promised_bytes + bytes);
            let share_bytes = room.reserve_bytes / PROMISED_SHARE;
            let fits = promised_bytes <= share_bytes
                && state.pending_bytes() + bytes + share_bytes <= room.free_bytes
                && state.keeps_floor(bytes);
            if fits && !is_dry {
                state.overdraft.promised_bytes = promised_bytes;
            }
            Ok(fits)
        })?;
        if fits {
            return Ok(());
        }
        self.settle_writes()?;
        let (config, growth) = (self.region.config(), self.writes.growth.bytes);
        let (value_bytes, removed_keys) = (self.value_bytes(), -self.writes.growth.keys());
        let deletes = growth <= 0 && self.writes.map.values().any(|change| change.value.is_none());
        // A delete of many keys may note how far it has got, in a small part of what their entries took.
        let leaves_values = value_bytes as i64 > removed_keys.max(0) * (MAX_OVERHEAD_BYTES as i64 / 8);
        let only_deletes = deletes && removed_keys >= 0 && !leaves_values;
        // The floor alone bounds those, or a long run of them would use up what bookkeeping may add, and wait for good.
        let growth = if growth < value_bytes as i64 / REPLACING_SHARE { growth.min(0) } else { growth };
        self.access.with(|state| {
            let growth_bytes = state.overdraft.growth_bytes.saturating_add_signed(growth);
            let may_overdraw = uses_reserve && growth_bytes <= config.ballast_bytes / GROWTH_SHARE;
            // A short one is always tried, since a filesystem can give more than it shows.
            let can_fit = bytes <= state.room().free_bytes.max(config.step_bytes);
            let is_admitted = if only_deletes || may_overdraw && !leaves_values {
                can_fit
            } else {
                // The rest of the reserve is for the writes that have no caller to refuse.
                may_overdraw && state.keeps_floor(bytes) || deletes && bytes <= state.bytes_until_scarce()
            };
            if !is_admitted {
                if uses_reserve {
                    state.upkeep.note_want_of_room();
                }
                return Err(Error::DiskFull);
            }
            if !is_dry {
                state.overdraft.growth_bytes = growth_bytes;
            }
            Ok(())
        })
    }

    /// The new values that are too long for the tree, and so stay where they are written.
    fn value_bytes(&self) -> u64 {
        let config = self.region.config();
        let values = self.writes.map.iter().filter_map(|(key, change)| match &change.value.as_ref()?.0 {
            Location::Memory(value, _) if value.len() > config.inline_bytes_for(key) => {
                Some(value.len() as u64)
            }
            _ => None,
        });
        values.sum()
    }
}
