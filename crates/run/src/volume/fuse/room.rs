//! Refuses a write that does not fit, before it has touched a page.
//!
//! The kernel makes sure of a file's attributes before each write, and fails the write if it cannot have them. So while
//! room is short, the attributes of files that are open for writing do not last. Each write then asks us first, and the
//! [caller](super::caller) shows how large it is. Its room is held until its pages arrive.
//!
//! Any number of writes can pass that point while room is ample. But the kernel then asks whether the file has
//! capabilities, which the write must take away. So that is where those are checked: one that does not fit is told
//! that there are some, and fails when they cannot be removed.
//!
//! A write that finds no room under the quota is still admitted if all its bytes are stored already, and the disk has room.
//!
//! A write that is not stopped here is kept, if need be on the overdraft.

use std::sync::Arc;

use keelbox_volume::protocol::AMPLE_BYTES;
use rustix::io::Errno;

use super::{Served, caller::Doing};
use crate::volume::{
    store::{Stop, Store, Writing},
    tree::{Access, BLOCK_BYTES, Mounted, Tree},
};

pub const CAPABILITIES: &str = "security.capability";

/// A copy does not show its length, and nor does a caller that we may not look at. They are stopped within this margin.
const SHORT_BYTES: u64 = 64 << 20;
/// Linux cuts every write short at 2 GiB.
const ANY_WRITE_BYTES: u64 = AMPLE_BYTES / 4 * 3;

/// A write that needs the room of deleted files waits for the collector to close them. So it must ask before it has its
/// file's lock, for which the collector may wait.
pub fn is_short(store: &Store, mounted: &Mounted) -> bool {
    !store.has_room_for(if mounted.handles.may_free_much() { ANY_WRITE_BYTES } else { SHORT_BYTES })
}

/// Whether each write to this file must ask first.
pub fn must_ask(tree: &Tree, number: u64) -> bool {
    is_short(tree.store, tree.mounted) && tree.mounted.handles.is_writable(number)
}

impl Served {
    /// A read past the end of the file, and a seek to it, ask in the same way as a write.
    pub(super) async fn admit_caller(&self, thread: u32, inode: u64, access: Access) -> Result<(), Errno> {
        if !access.writes() || !self.volume.call(|tree| Ok(must_ask(tree, inode))).await? {
            return Ok(());
        }
        let bytes = match self.callers.doing(thread).await {
            Doing::Writing(bytes) => bytes,
            Doing::Copying => BLOCK_BYTES,
            Doing::Unknown if access == Access::Write => BLOCK_BYTES,
            Doing::Unknown | Doing::Reading(_) | Doing::SomethingElse => return Ok(()),
        };
        self.admit_write(thread, inode, bytes).await
    }

    /// For a call about the file's capabilities. Says whether it is part of a write that has had to be checked.
    pub(super) async fn admit_unasked(&self, thread: u32, inode: u64) -> Result<bool, Errno> {
        let may_be_unasked = |tree: &mut Tree| {
            let has_asked = must_ask(tree, inode) && tree.store.promises.has(thread, inode);
            Ok(tree.mounted.handles.is_writable(inode) && !has_asked)
        };
        let looks = self.volume.call(may_be_unasked).await?;
        let bytes = match if looks { self.callers.doing(thread).await } else { Doing::Unknown } {
            Doing::Writing(bytes) => Some(bytes),
            _ => None,
        };
        self.volume.shared.state.lock().mounted.handles.note_writer(inode, thread, bytes);
        let Some(bytes) = bytes else { return Ok(false) };
        self.admit_write(thread, inode, bytes).await.map(|()| true)
    }

    async fn admit_write(&self, thread: u32, inode: u64, bytes: u64) -> Result<(), Errno> {
        // The kernel refuses or shortens a longer one.
        let bytes = bytes.min(i32::MAX as u64);
        let admit = |tree: &mut Tree, offset: Option<u64>| {
            let is_rewrite =
                offset.map_or(Ok(false), |at| tree.has_data(inode, &(at..at.saturating_add(bytes))))?;
            let file = tree.inode(inode)?;
            let writing = match () {
                () if is_rewrite => Writing::Again,
                () if file.size + bytes <= BLOCK_BYTES => Writing::Little,
                () => Writing::More,
            };
            // In a hole its pages will be taken for stores, which need room for whole blocks. It may begin anywhere in one.
            let may_be_store =
                bytes > 0 && tree.mounted.handles.is_mappable(inode) && file.holes.next(0).is_some();
            let bytes =
                if may_be_store { (bytes - 1).next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES } else { bytes };
            tree.store.admit_write(thread, inode, bytes as usize, writing)
        };
        // Its offset takes another look at the caller, which most writes can do without.
        let fits_anywhere = |tree: &mut Tree| match admit(tree, None) {
            Err(Stop::NoRoom { .. }) => Ok(false),
            admitted => admitted.map(|()| true),
        };
        if self.volume.call(fits_anywhere).await? {
            return Ok(());
        }
        let offset = self.callers.write_offset(thread).await;
        self.volume.call(|tree| admit(tree, offset)).await
    }

    /// Lets the store see which writes are over, and makes the files that are open already ask whenever room has become short.
    pub(super) async fn watch_room(self: Arc<Self>) {
        let callers = self.callers.clone();
        let is_done = Arc::new(move |thread| callers.is_done_writing(thread));
        self.volume.shared.state.lock().store.promises.is_done = Some(is_done);
        let mut is_short = self.volume.shared.is_room_short.subscribe();
        while is_short.changed().await.is_ok() {
            if *is_short.borrow_and_update() {
                self.make_writers_ask();
            }
        }
    }

    pub(super) fn make_writers_ask(&self) {
        let files = self.volume.shared.state.lock().mounted.handles.writable();
        files.into_iter().for_each(|file| self.expire_attributes(file));
    }
}
