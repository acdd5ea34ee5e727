//! Cleaning away the segments that are under a key from before a rekey.

use crate::Region;

/// Each lot costs a sweep of the whole tree, and needs room for its copy. So it is this share of the region, or this size if that is more.
const LOTS: u64 = 8;
const LEAST_LOT_BYTES: u64 = 64 << 20;

impl Region {
    /// No I/O. Has the next chore clean some of them away, unless the cleaner is busy or the disk short of room. False if none is left.
    pub fn condemn_earlier_keys(&self) -> bool {
        let state = &mut *self.0.state.lock();
        let rows = || state.table.rows.values();
        let old = Vec::from_iter(rows().filter(|row| self.folder().is_under_earlier_key(row.segment.id)));
        if old.is_empty() || state.is_still() || rows().any(|row| row.doomed) {
            return !old.is_empty();
        }
        let (room, lot_bytes) = (state.room(), (state.table.listed_bytes() / LOTS).max(LEAST_LOT_BYTES));
        let (spare_bytes, mut bytes) = (room.free_bytes.saturating_sub(room.reserve_bytes) / 2, 0);
        let lot = old.iter().take_while(|row| {
            let was_short = bytes < lot_bytes;
            bytes += row.kept_bytes();
            was_short && bytes <= spare_bytes
        });
        for number in Vec::from_iter(lot.map(|row| row.segment.number)) {
            state.upkeep.condemn(number);
        }
        true
    }
}
