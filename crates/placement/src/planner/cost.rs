//! What a copy costs, against how likely it is to be needed.
//!
//! A copy is wasted if the host that it replaces comes back, and most hosts do. Waiting for that is not free either,
//! since the tenants are a copy short meanwhile. But they are so while they are copied too. So the wait is a share of
//! the time that the copying would take: it adds only that share to the risk, and grows with what it can save.

use std::time::Duration;

use keelbox_chain::HostName;
use keelbox_machine::Moment;
use keelbox_mirror::refill_time;

use crate::view::{SETTLED, View, tenants::Owned};

/// The least and the longest wait for a mirror, while its tenants take writes without it.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(15 * 60));
/// The wait is the time of the copying divided by this: for a host that was told to stop, as one is for a reboot, and
/// for one that has vanished.
const STOPPED_DIVISOR: u32 = 4;
const VANISHED_DIVISOR: u32 = 8;
/// Copies are begun this far ahead of the link. That keeps it full, and leaves little to undo if the host returns.
const LEAD: Duration = Duration::from_secs(1);

/// How long to wait for a mirror that takes no bytes.
pub(super) fn patience(view: &View, mirror: &HostName) -> Duration {
    let bytes = view.tenants.owned.bytes(|owned| owned.lineup.is_held_by(mirror));
    let share = |divisor| share_of_copying(view, bytes, divisor).max(view.all_turns / divisor);
    match view.liveness.last_word(mirror) {
        // Nothing is gained by waiting for a disk.
        Some(status) if status.has_bad_disk => PATIENCE.0,
        Some(status) if status.leaving => share(STOPPED_DIVISOR),
        _ => share(VANISHED_DIVISOR),
    }
}

/// The cell's other owners have about as many `bytes` to send, and to the same host.
fn share_of_copying(view: &View, bytes: u64, divisor: u32) -> Duration {
    let owners = view.copies.saturating_sub(1).max(1) as u32;
    (refill_time(bytes) * owners / divisor).clamp(PATIENCE.0, PATIENCE.1)
}

/// Whether the cell has stayed the same for long enough to be worth copying this host's tenants for. It may have changed
/// only because a host is away.
pub(super) fn is_cell_steady(view: &View) -> bool {
    let wait = share_of_copying(view, view.tenants.owned.bytes(|_| true), VANISHED_DIVISOR);
    view.now - view.hosts.mirrors_since() >= wait - (PATIENCE.0 - SETTLED)
}

/// The copies that are under way. They drain with time too, so one that is stuck holds up no other for long.
#[derive(Default)]
pub(super) struct Backlog {
    done_by: Moment,
    unwritable_bytes: u64,
}

impl Backlog {
    pub fn add(&mut self, bytes: u64, now: Moment) {
        self.done_by = self.done_by.max(now) + refill_time(bytes);
    }

    /// Corrects it by what is left to copy. Unless `is_complete`, some copies have begun that the view does not show.
    pub fn review(&mut self, view: &View, is_complete: bool) {
        let is_filling = |it: &Owned| {
            it.lineup.others().any(|host| !it.progress.whole.contains(host) && view.is_willing(host))
        };
        if is_complete {
            self.done_by = self.done_by.min(view.now + refill_time(view.tenants.owned.bytes(is_filling)));
        }
        // Tenants that cannot write have the link for as long as they keep getting their copies.
        let bytes = view.tenants.owned.bytes(|it| !it.progress.writable && is_filling(it));
        if std::mem::replace(&mut self.unwritable_bytes, bytes) != bytes {
            self.done_by = self.done_by.max(view.now + refill_time(bytes));
        }
    }

    pub fn has_room(&self, now: Moment) -> bool {
        self.done_by - now < LEAD
    }
}
