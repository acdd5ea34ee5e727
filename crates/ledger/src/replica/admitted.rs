//! Entries that a follower has let in, and that may still wait in Raft's queue.
//!
//! A start takes its floor from its peers' logs. An entry of a replaced leader that reached a log afterwards would be on
//! two disks that no later leader need hear of, and would pass for committed at their next start. So a replica reports
//! nothing while it may yet append one.

use std::sync::{Arc, Weak};

use keelbox_ledger_client::StartId;
use parking_lot::Mutex;

use crate::{Recovery, raft::Position};

/// The leaders' streams. Each counts until its [`Feed`] is dropped.
#[derive(Default)]
pub(super) struct Admitted(Mutex<Vec<Weak<Feed>>>);

pub(super) struct Feed {
    leader: usize,
    start: StartId,
    highest: Mutex<Option<Position>>,
}

impl Admitted {
    pub fn open(&self, leader: usize, start: StartId) -> Arc<Feed> {
        let (feed, mut feeds) = (Arc::new(Feed { leader, start, highest: Mutex::default() }), self.0.lock());
        feeds.retain(|feed| feed.strong_count() > 0);
        feeds.push(Arc::downgrade(&feed));
        feed
    }

    /// The highest entry that a start which `recovery` no longer names may still add. Read the log afterwards.
    pub fn of_replaced_starts(&self, recovery: &Recovery) -> Option<Position> {
        let feeds = self.0.lock();
        let replaced =
            feeds.iter().filter_map(Weak::upgrade).filter(|it| !recovery.knows(it.leader, it.start));
        replaced.filter_map(|feed| *feed.highest.lock()).max()
    }
}

impl Feed {
    /// To be called before the sender's start is checked.
    pub fn admit(&self, entry: Option<Position>) {
        let mut highest = self.highest.lock();
        *highest = entry.max(*highest);
    }
}
