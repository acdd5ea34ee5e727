//! The anchors of the volume that has just closed, by their hashes alone.
//!
//! An owner whose witnesses are late turns to the leader, which has usually logged the anchor by then. If the verdict had
//! to come from the disk, a ledger that is slow would make more work for itself. This is not replicated, and a replica
//! that has just started has only a part of it.

use std::{mem, time::Duration};

use keelbox_chain::Digest;

/// By this long after its volume has closed, an anchor's owner has its verdict or has given up.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Recent {
    open: Vec<Digest>,
    /// Sorted only once it is needed, which it rarely is.
    closed: Vec<Digest>,
    is_sorted: bool,
    closed_at: Duration,
}

impl Recent {
    pub fn add(&mut self, anchor: Digest) {
        self.open.push(anchor);
    }

    /// Lets time pass, by the history's age.
    pub fn age(&mut self, now: Duration, has_closed: bool) {
        if has_closed {
            mem::swap(&mut self.open, &mut self.closed);
            self.open.clear();
            (self.is_sorted, self.closed_at) = (false, now);
        } else if now > self.closed_at + KEPT_FOR {
            self.closed = Vec::new();
        }
    }

    pub fn has(&mut self, anchor: Digest) -> bool {
        if !mem::replace(&mut self.is_sorted, true) {
            self.closed.sort_unstable();
        }
        self.closed.binary_search(&anchor).is_ok()
    }
}
