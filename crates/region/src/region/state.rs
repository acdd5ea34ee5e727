//! All that a region keeps under its lock.
//!
//! A key's value is the first one found, going down these layers:
//!
//! ```text
//! open        applied, not sealed
//! sealing     closed, and being encrypted
//! tail        sealed
//! folding     the tail as it was when the running checkpoint began
//! tree
//! ```
//!
//! Entries only ever move down, and no move changes what lies below a layer as a whole. So what a layer has
//! learned about the values that it replaced stays true.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use keelbox_chain::Version;
use keelbox_store::Room;
use tokio::time::Instant;

use super::{changes::Changes, recent::RecentLookups, table::Table, tail::Tail, uploads::Uploads};
use crate::{
    Blob, Error, Extent,
    chore::{Upkeep, policy},
    format::{commit::Summary, entry::Totals, shelf::Shelves, space::SPACES},
    segment::Appender,
    store,
    tree::Tree,
    txn::{Expired, Gaps, Watches, marks::Marks, room::Overdraft},
};

pub struct State {
    pub store: Arc<store::Shared>,
    /// How many transactions have written, or have counted keys as expired.
    pub writes: u64,
    /// The newest basis of what this generation has written in each space.
    pub bases: [u64; SPACES],
    /// As the newest applied transaction has left them.
    pub shelves: Shelves,
    pub open: Changes,
    pub sealing: Option<Arc<Changes>>,
    pub tail: Tail,
    /// With the number of its newest commit.
    pub folding: Option<(Tail, u64)>,
    pub tree: Summary,
    pub table: Table,
    /// The number of the newest commit that has been closed.
    pub sealed: u64,
    /// The newest commit that has been encoded. While one is being sealed, this is the one before.
    pub head: Version,
    /// The tree has changed, and the next commit must say so. These are the prefixes that it newly needs.
    pub checkpoint: Option<Vec<Extent>>,
    pub log: Option<Appender>,
    pub uploads: Uploads,
    pub upkeep: Upkeep,
    pub mirror_room: Option<Room>,
    pub overdraft: Overdraft,
    /// See [`crate::Region::keep_still`].
    pub still_until: Option<Instant>,
    /// See [`crate::Region::note_undoing`].
    pub undone_at: Option<u64>,
    pub removals: Option<crate::Removals>,
    pub watches: Watches,
    pub expired: Expired,
    pub gaps: Gaps,
    pub recent: RecentLookups,
    pub marks: Marks,
    /// For this many more commits, writes look up what they replace, so that exact totals can catch up.
    pub exact_commits: u32,
    /// Since the last checkpoint began, something was read from the tail, or from the tree. Then what is
    /// written there next is worth caching.
    pub tail_was_read: bool,
    pub tree_was_read: bool,
    /// A commit could not be made durable.
    pub failure: Option<Error>,
    /// This region's part of the store's `unfolded_bytes`.
    charged_bytes: u64,
    /// And of its `tail_disk_bytes`.
    charged_disk_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Size,
    Value,
}

pub enum Lookup {
    Found(Option<Blob>),
    InTree(Tree),
}

impl State {
    pub fn new(store: Arc<store::Shared>, version: Version, tree: Summary, table: Table, tail: Tail) -> Self {
        let others = store.regions.fetch_add(1, Relaxed);
        let mut state = Self {
            open: Changes::new(store.hasher.clone()),
            store,
            writes: 0,
            bases: [0; SPACES],
            shelves: Shelves::default(),
            sealing: None,
            tail,
            folding: None,
            tree,
            table,
            sealed: version.number,
            head: version,
            checkpoint: None,
            log: None,
            uploads: Uploads::default(),
            upkeep: Upkeep::new(others),
            mirror_room: None,
            overdraft: Overdraft::default(),
            still_until: None,
            undone_at: None,
            removals: None,
            watches: Watches::default(),
            expired: Expired::default(),
            gaps: Gaps::default(),
            recent: RecentLookups::default(),
            marks: Marks::default(),
            exact_commits: 0,
            tail_was_read: false,
            tree_was_read: false,
            failure: None,
            charged_bytes: 0,
            charged_disk_bytes: 0,
        };
        state.charge();
        state
    }

    /// The number of the newest version that a transaction can see.
    pub fn visible(&self) -> u64 {
        self.sealed + u64::from(!self.open.map.is_empty())
    }

    /// Of this disk or the mirrors', whichever is shorter.
    pub fn room(&self) -> Room {
        let own = self.store.headroom.room();
        self.mirror_room.map_or(own, |mirrors| own.shared_with(mirrors))
    }

    /// A write that is held or turned away could not end the stillness, so those end it themselves.
    pub fn is_still(&self) -> bool {
        self.still_until.is_some_and(|until| Instant::now() < until)
            && !self.room().is_full()
            && !policy::holds_writers(self)
    }

    pub fn is_dirty(&self) -> bool {
        !self.open.map.is_empty() || self.checkpoint.is_some()
    }

    pub fn snapshot(&self) -> Tree {
        Tree::new(&self.tree, self.table.segments.clone())
    }

    /// The commits that are only in memory, newest first.
    pub fn changes(&self) -> impl Iterator<Item = &Changes> {
        std::iter::once(&self.open).chain(self.sealing.as_deref())
    }

    /// [`State::changes`], each with the number of its commit.
    pub fn numbered_changes(&self) -> impl Iterator<Item = (&Changes, u64)> {
        self.changes().zip([self.sealed + 1, self.sealed])
    }

    /// Newest first.
    pub fn tails(&self) -> impl Iterator<Item = &Tail> {
        std::iter::once(&self.tail).chain(self.folding.as_ref().map(|(tail, _)| tail))
    }

    pub fn tails_mut(&mut self) -> impl Iterator<Item = &mut Tail> {
        std::iter::once(&mut self.tail).chain(self.folding.as_mut().map(|(tail, _)| tail))
    }

    /// Looks for `key` below the first `skip` of [`State::changes`]. Also returns the basis of the answer.
    pub fn lookup(&mut self, key: &[u8], skip: usize, purpose: Purpose) -> Result<(Lookup, u64), Error> {
        let in_memory =
            self.numbered_changes().skip(skip).find_map(|(it, commit)| Some((it.map.get(key)?, commit)));
        if let Some((change, commit)) = in_memory {
            return Ok((Lookup::Found(change.value.clone()), change.basis.min(commit)));
        }
        let in_tail = self.tails().find_map(|tail| tail.get(key));
        if let Some((basis, entry)) = in_tail {
            let (value, is_on_disk) = (self.table.segments.blob(entry)?, entry.pointer().is_some());
            self.tail_was_read |= is_on_disk && purpose == Purpose::Value;
            return Ok((Lookup::Found(value), basis));
        }
        self.tree_was_read = true;
        Ok((Lookup::InTree(self.snapshot()), self.tree.folded))
    }

    /// The totals as if every blind write had made a new key: never too low.
    pub fn totals_bound(&self) -> Totals {
        let mut totals = self.tree.totals;
        self.changes().for_each(|changes| totals += changes.growth);
        self.tails().for_each(|tail| totals += tail.growth);
        totals
    }

    /// One figure of [`State::totals_bound`].
    pub fn bound(&self, figure: impl Fn(&Totals) -> i64) -> i64 {
        let growth = self.changes().map(|it| &it.growth).chain(self.tails().map(|it| &it.growth));
        growth.chain([&self.tree.totals]).map(figure).sum()
    }

    pub fn used_bytes_bound(&self) -> i64 {
        self.bound(|totals| totals.bytes)
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.changes().map(|changes| changes.bytes).sum()
    }

    pub fn unfolded_memory_bytes(&self) -> u64 {
        self.tails().map(|tail| tail.memory_bytes).sum()
    }

    /// Tells the store what this region takes of its memory, and may take of its disk.
    pub fn charge(&mut self) {
        self.store.headroom.keep_room_for(policy::room_bytes(self));
        let bytes = self.unfolded_memory_bytes();
        self.store.unfolded_bytes.fetch_add(bytes.wrapping_sub(self.charged_bytes), Relaxed);
        self.charged_bytes = bytes;
        let bytes = self.tails().map(|tail| tail.disk_bytes).sum::<u64>();
        self.store.tail_disk_bytes.fetch_add(bytes.wrapping_sub(self.charged_disk_bytes), Relaxed);
        self.charged_disk_bytes = bytes;
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.store.unfolded_bytes.fetch_sub(self.charged_bytes, Relaxed);
        self.store.tail_disk_bytes.fetch_sub(self.charged_disk_bytes, Relaxed);
        self.store.regions.fetch_sub(1, Relaxed);
    }
}
