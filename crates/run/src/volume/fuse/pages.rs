//! Takes the kernel's pages, and punches holes under them.
//!
//! A punch is the one change that the kernel makes to its pages only after us, and it lets stores go on meanwhile. A page
//! that was written back in between would bring the old bytes back. So we have the pages dropped before we answer, and
//! until then leave the punched range out of whatever is written back.

use std::{io, ops::Range};

use bytes::Bytes;
use fuser::RequestId;
use rustix::io::Errno;

use super::{Served, probe, room};
use crate::{
    sandbox::syncer::Order,
    volume::{
        Lost,
        tree::{Allocate, Tree},
    },
};

/// Each takes a thread until the next collection.
const MANY_PINS: usize = 16;

impl Served {
    /// The pages may have been read already, so the run ends if they cannot be kept.
    pub(super) async fn write_pages(&self, inode: u64, offset: u64, data: Bytes) -> Result<(), Errno> {
        let _turn = self.turn_for(inode, offset, data.len() as u64).await?;
        self.volume.shared.state.lock().store.note_arrival(inode, data.len());
        let write = |tree: &mut Tree| {
            let has_more_blocks = tree.write(inode, offset, &data)?;
            // Our notice expires all attributes, so the next write has to ask for them. The kernel's own expires only the
            // blocks, but may not keep out an answer of ours that another thread has yet to take in.
            let needs_notice = has_more_blocks
                && (tree.mounted.handles.take_onlookers(inode) || !probe::kernel_expires_blocks());
            Ok(needs_notice || room::must_ask(tree, inode))
        };
        let must_expire = self.volume.call(write).await.inspect_err(|&errno| {
            let why = match errno {
                Errno::NOSPC => "the tenant's quota or its disk is full".into(),
                _ => errno.to_string(),
            };
            let what = "a store through a shared mapping, or a write into a hole,";
            self.volume.shared.lose(Lost(format!("{what} cannot be kept: {why}")));
        })?;
        self.pages_taken.notify_waiters();
        if must_expire {
            self.expire_attributes(inode);
        }
        Ok(())
    }

    pub(super) async fn allocate(
        &self,
        id: RequestId,
        thread: u32,
        inode: u64,
        mut job: Allocate,
    ) -> Result<(), Errno> {
        self.allocations.lock().insert(id);
        if job.punches {
            self.settle_edges(inode).await;
            self.volume.shared.state.lock().mounted.handles.edges.note_punch(inode, &job.range);
        }
        let ended = loop {
            match self.volume.call(|tree| tree.allocate(inode, &mut job)).await {
                Ok(()) if job.range.is_empty() => break Ok(()),
                Ok(()) if self.allocations.lock().contains(&id) => {}
                // A signal that is handled stops no filling, which would have to start over each time.
                Ok(()) if !job.punches && !self.callers.is_dying(thread).await => {}
                Ok(()) => break Err(Errno::INTR),
                Err(errno) => break Err(errno),
            }
        };
        self.allocations.lock().remove(&id);
        self.volume.call(|tree| tree.end_allocation(inode, ended.is_err())).await?;
        if let Some(punched) = self.volume.call(|tree| Ok(tree.mounted.handles.punched(inode))).await? {
            self.drop_pages(inode, &punched).await?;
            let after_writes = self.page_writes.lock().await;
            self.volume.shared.state.lock().mounted.handles.end_punch(inode);
            drop(after_writes);
            // After a failure the kernel zeroes nothing, so a store that has just been left out would still show.
            if ended.is_err() {
                self.drop_pages(inode, &punched).await?;
            } else {
                self.pin_edges(inode).await?;
            }
        }
        ended
    }

    /// Call it before a punch is answered, since its edges may differ from ours at any time after that.
    async fn pin_edges(&self, inode: u64) -> Result<(), Errno> {
        let shared = &self.volume.shared;
        let edges = shared.state.lock().mounted.handles.edges.starts(inode);
        for (id, at) in edges {
            let (flusher, alias) = (self.flusher.clone(), shared.state.lock().mounted.handles.alias(inode));
            let pin = shared.runtime.spawn_blocking(move || flusher.pin(alias, at));
            let pin = pin.await.expect("it does not panic").map_err(|error| {
                shared.lose(Lost(format!("cannot keep the edge of a punch in the cache: {error}")));
                Errno::IO
            })?;
            shared.state.lock().mounted.handles.edges.pin(id, pin);
        }
        if shared.state.lock().mounted.handles.edges.pins() > MANY_PINS {
            shared.wants_round.notify_one();
        }
        Ok(())
    }

    /// Call it when the file's last punch has ended, and the kernel may be about to drop the pages that show how.
    pub(super) async fn settle_edges(&self, inode: u64) {
        let shared = &self.volume.shared;
        let edges = shared.state.lock().mounted.handles.edges.of(inode);
        if !edges.is_empty() {
            let (volume, dropper) = (self.volume.clone(), self.dropper.clone().lock_owned().await);
            let settle = move || volume.settle(&dropper, &edges);
            shared.runtime.spawn_blocking(settle).await.expect("it does not panic");
        }
    }

    /// Returns once every page that the kernel had in the range is gone, and any write-back of it has arrived.
    async fn drop_pages(&self, inode: u64, &Range { start, end }: &Range<u64>) -> Result<(), Errno> {
        let shared = &self.volume.shared;
        let alias = shared.state.lock().mounted.handles.alias(inode);
        self.behind_write_backs(Order::DropPages { alias, start, end }).await.map_err(|error| {
            shared.lose(Lost(format!("cannot drop the pages of a punched file: {error}")));
            Errno::IO
        })
    }

    /// Gives an order that ends with a mark, and waits for that.
    pub(super) async fn behind_write_backs(&self, order: Order) -> io::Result<()> {
        let dropper = self.dropper.clone().lock_owned().await;
        let mut markers = self.markers.subscribe();
        let give = move || dropper.order(&order).map(|()| dropper);
        let _dropper = self.volume.shared.runtime.spawn_blocking(give).await.expect("it does not panic")?;
        markers.changed().await.map_err(io::Error::other)
    }
}
