//! A disk's free space, as regions and other hosts see it.

use serde::{Deserialize, Serialize};

/// The room that has been promised to volumes, and how many tenants share it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promised {
    pub bytes: u64,
    pub tenants: u64,
}

/// How much of a disk is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub free_bytes: u64,
    /// What cleaning may use.
    pub spare_bytes: u64,
    pub reserve_bytes: u64,
    /// The part of the reserve that only deletes and cleaning may use.
    pub floor_bytes: u64,
    /// What is on its way here: pieces of uploads, and new copies.
    pub booked_bytes: u64,
    /// What volumes may write without asking again.
    pub promised: Promised,
}

impl Room {
    /// Nothing may be added.
    pub fn is_full(&self) -> bool {
        self.free_bytes < self.reserve_bytes
    }

    /// A quarter of the reserve has gone too.
    pub fn is_scarce(&self) -> bool {
        self.free_bytes < self.scarce_bytes()
    }

    /// What can be written before room is scarce.
    pub fn bytes_until_scarce(&self) -> u64 {
        self.free_bytes.saturating_sub(self.scarce_bytes())
    }

    fn scarce_bytes(&self) -> u64 {
        self.floor_bytes.max(self.reserve_bytes / 4 * 3)
    }

    pub fn bytes_above_floor(&self) -> u64 {
        self.free_bytes.saturating_sub(self.floor_bytes)
    }

    /// What is left for a write that has neither a booking nor a promise.
    pub fn unclaimed(self) -> Self {
        let free_bytes =
            self.free_bytes.saturating_sub(self.booked_bytes.saturating_add(self.promised.bytes));
        Self { free_bytes, booked_bytes: 0, promised: Promised::default(), ..self }
    }

    /// The room for what must be written to both disks.
    pub fn shared_with(self, other: Self) -> Self {
        let margin = |room: &Self| i128::from(room.free_bytes) - i128::from(room.reserve_bytes);
        let shorter = std::cmp::min_by_key(self, other, margin);
        let above_floor = self.bytes_above_floor().min(other.bytes_above_floor());
        // What must be taken from the shorter, to leave as little as on either disk.
        let taken = |bytes: fn(&Self) -> u64| {
            let left = |room: &Self| margin(room) - i128::from(bytes(room));
            (margin(&shorter) - left(&self).min(left(&other))) as u64
        };
        let booked_bytes = taken(|room| room.booked_bytes);
        Self {
            booked_bytes,
            promised: Promised {
                bytes: taken(|room| room.booked_bytes.saturating_add(room.promised.bytes)) - booked_bytes,
                tenants: self.promised.tenants.max(other.promised.tenants),
            },
            spare_bytes: self.spare_bytes.min(other.spare_bytes),
            floor_bytes: shorter.floor_bytes.max(shorter.free_bytes - above_floor),
            ..shorter
        }
    }
}
