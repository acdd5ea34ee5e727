//! The room that a session is told of, and the overdraft that its changes make.
//!
//! **Room that was given stays given.** All of a tenant's volumes may use theirs at once, so together they get little more
//! than the quota leaves. What they overdraw by doing so takes nothing from the room for rewrites, which a database needs
//! in order to delete. A large write does not go by that figure, but makes a [claim](crate::claims).

use std::sync::Arc;

use keelbox_enclave::{Space, Txn, files::FileError};
use parking_lot::Mutex;

use crate::{
    claims::Claims,
    layout::{self, Kind, VolumeId, key, put},
    protocol::{AMPLE_BYTES, MAX_FRAME_BYTES, Room, Verdict, WINDOW_BYTES},
};

/// For all of a tenant's volumes together.
const MAX_OVERDRAFT_BYTES: u64 = 2 * WINDOW_BYTES;
/// A tenant's rewrites have this much room at the quota. Most add nothing, so they get it again with each reply.
const REWRITE_BYTES: u64 = 64 << 20;
/// More than any one change adds: its frame, and a key for each of its steps.
pub const MAX_GROWTH_BYTES: u64 = 2 * MAX_FRAME_BYTES as u64;
const MAX_ALLOWANCE_BYTES: u64 = WINDOW_BYTES + REWRITE_BYTES;

/// What one connection's changes may still add: the room that it was given, and that for rewrites. The owner cannot
/// tell which of the two a change was admitted on.
pub struct Allowance {
    left: Mutex<Left>,
    claims: Arc<Claims>,
    resumes: bool,
}

struct Left {
    bytes: u64,
    /// The last change that has been counted. A transaction may be run again.
    change: u64,
}

impl Allowance {
    /// A session that `resumes` may send changes for which an earlier connection had given room.
    pub fn new(resumes: bool, claims: Arc<Claims>) -> Self {
        let bytes = if resumes { MAX_ALLOWANCE_BYTES } else { REWRITE_BYTES };
        Self { left: Mutex::new(Left { bytes, change: 0 }), claims, resumes }
    }

    /// The room to report. A client has calls accepted only on that word, so any earlier overdraft ends with it.
    pub fn grant(&self, txn: &mut Txn, id: VolumeId, offers_rewrites: bool) -> Result<Room, FileError> {
        let volume = u32::from_be_bytes(id.0);
        let disk_bytes = on_disk(txn, id);
        let volumes = txn.promise_disk_room(volume, 0);
        let (own_bytes, other_bytes) = self.claims.bytes(id);
        let wanted_bytes = disk_bytes.max((volumes - 1) * WINDOW_BYTES) + own_bytes + other_bytes;
        let left_bytes = under_quota(txn, wanted_bytes)?;
        let unclaimed_bytes = left_bytes.saturating_sub(own_bytes + other_bytes);
        let new_bytes = (own_bytes + share(unclaimed_bytes, volumes)).min(left_bytes).min(disk_bytes);
        if new_bytes > 0 {
            set_overdraft(txn, 0)?;
            let left = &mut self.left.lock().bytes;
            *left = (REWRITE_BYTES + new_bytes).clamp(*left, MAX_ALLOWANCE_BYTES);
        }
        let mut rewritten_bytes = new_bytes;
        if offers_rewrites && new_bytes < REWRITE_BYTES {
            let owed_bytes = layout::counters(txn)?.overdraft_bytes + MAX_GROWTH_BYTES;
            let share_bytes = REWRITE_BYTES.min(MAX_OVERDRAFT_BYTES.saturating_sub(owed_bytes)) / volumes;
            rewritten_bytes = share_bytes.min(self.left.lock().bytes).min(disk_bytes).max(new_bytes);
        }
        txn.promise_disk_room(volume, rewritten_bytes);
        Ok(Room { new_bytes, rewritten_bytes, is_shared: volumes > 1 })
    }

    /// Only the quota and the disk refuse it, however the last room has been divided.
    pub fn claim(&self, txn: &mut Txn, id: VolumeId, bytes: u64) -> Result<Verdict, FileError> {
        if bytes > on_disk(txn, id) {
            return Ok(Verdict::NoRoom);
        }
        let left_bytes = under_quota(txn, AMPLE_BYTES + self.claims.bytes(id).1)?;
        let verdict = self.claims.make(id, bytes, left_bytes, self.resumes);
        if verdict == Verdict::Granted {
            txn.promise_disk_room(u32::from_be_bytes(id.0), bytes);
        }
        Ok(verdict)
    }

    /// Counts what a change near the quota has added, and says whether that is allowed.
    pub fn overdraw(&self, txn: &mut Txn, change: u64, used_before: u64) -> Result<bool, FileError> {
        let (used, quota) = (txn.used_bytes()?, txn.quota_bytes());
        let owed = layout::counters(txn)?.overdraft_bytes.min(used_before.saturating_sub(quota));
        let overdraft_bytes = (owed + used).saturating_sub(used_before.max(quota));
        set_overdraft(txn, overdraft_bytes)?;
        let mut left = self.left.lock();
        if change > left.change {
            *left = Left {
                bytes: (left.bytes + used_before).saturating_sub(used).min(MAX_ALLOWANCE_BYTES),
                change,
            };
        }
        Ok(overdraft_bytes <= MAX_OVERDRAFT_BYTES)
    }
}

/// One volume's part of what the quota leaves, such that all together overdraw it by one window. None has more than a
/// window under way, so a larger part need not be divided.
fn share(left_bytes: u64, volumes: u64) -> u64 {
    let share_bytes = (left_bytes + WINDOW_BYTES) / volumes;
    if share_bytes < WINDOW_BYTES { share_bytes.min(left_bytes) } else { left_bytes }
}

/// Half of the volume's part, since a byte takes more than a byte of the disk until it has been folded and cleaned.
fn on_disk(txn: &mut Txn, id: VolumeId) -> u64 {
    AMPLE_BYTES.min(txn.disk_room_bytes(u32::from_be_bytes(id.0)) / 2)
}

/// As much of `most_bytes` as fits. Exact totals cost lookups, so they are worked out only near the quota.
fn under_quota(txn: &mut Txn, most_bytes: u64) -> Result<u64, FileError> {
    if most_bytes == 0 || txn.has_room_for(most_bytes) {
        return Ok(most_bytes);
    }
    Ok(txn.quota_bytes().saturating_sub(txn.used_bytes()?).min(most_bytes))
}

fn set_overdraft(txn: &mut Txn, overdraft_bytes: u64) -> Result<(), FileError> {
    let old = layout::counters(txn)?;
    if overdraft_bytes == old.overdraft_bytes {
        return Ok(());
    }
    txn.waive_quota();
    put(txn, Space::Volumes, &key(Kind::Counters, &[]), &layout::Counters { overdraft_bytes, ..old })
}
