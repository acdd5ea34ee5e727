//! Waits for the pages that the kernel has past our end of a file.
//!
//! Any `close` or sync starts a write-back beside the writer's own, so the pieces of one append can arrive in any order.
//! Taken as they came, they would leave a hole for a moment, and a crash would keep it. Unless a write comes in one piece,
//! only the kernel can tell such a gap from a hole that the program has made. So we wait for its word, however long that takes.
//!
//! The kernel may hold the missing pages back until we have answered for the later ones. So those that are slow to come
//! are read from its cache.

use std::{io, ops::Range, time::Duration};

use bytes::Bytes;
use rustix::io::Errno;
use tokio::{
    sync::MutexGuard,
    task::JoinSet,
    time::{MissedTickBehavior, interval},
};

use super::Served;
use crate::{
    sandbox::syncer::{Found, Order},
    volume::{Lost, store::Stop, tree::Tree},
};

const PATIENCE: Duration = Duration::from_millis(50);
/// Pages that are both held back and dropped from the cache would never come, so the run ends after a minute. Each time,
/// the turn must have come round. So a wait for the fleet counts only once, and so does a pause of this process.
const MAX_WAITS: u32 = 1200;

impl Served {
    /// The turn of these pages. If only one write can be under way, nothing else has grown the file, so it reaches at least
    /// to their end. If it is no longer than they are, it has nothing before them, and the kernel need not be asked.
    pub(super) async fn turn_for(
        &self,
        inode: u64,
        offset: u64,
        len: u64,
    ) -> Result<MutexGuard<'_, ()>, Errno> {
        let sole_write = self.volume.shared.state.lock().mounted.handles.sole_write_bytes(inode);
        if sole_write.is_some_and(|bytes| bytes <= len) {
            return Ok(self.page_writes.lock().await);
        }
        self.turn_at(inode, offset).await
    }

    /// Takes a turn among the writes of pages, once we have all of the file that lies before `offset`. Call it only while
    /// the file cannot be truncated: for a write-back, or a call that holds the file's lock.
    pub(super) async fn turn_at(&self, inode: u64, offset: u64) -> Result<MutexGuard<'_, ()>, Errno> {
        let mut gap = 0..offset - offset % rustix::param::page_size() as u64;
        let (mut orders, mut ticks, mut waits) = (JoinSet::new(), None, 0);
        let (mut found, mut peeks, mut peeked_at) = (Found::default(), false, None);
        loop {
            let turn = self.page_writes.lock().await;
            let (sure_until, has_grown) = self.volume.call(|tree| append(tree, inode, &found)).await?;
            if has_grown {
                self.expire_attributes(inode);
                self.pages_taken.notify_waiters();
            }
            if sure_until > gap.start {
                (gap.start, waits) = (sure_until, 0);
            }
            if gap.is_empty() {
                return Ok(turn);
            }
            let pages_taken = self.pages_taken.notified();
            drop(turn);
            let ticks = ticks.get_or_insert_with(|| {
                orders.spawn_blocking(self.order(inode, gap.clone(), false));
                let mut ticks = interval(PATIENCE);
                ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
                ticks.reset();
                ticks
            });
            if std::mem::take(&mut peeks) && peeked_at.replace(gap.start) != Some(gap.start) {
                orders.spawn_blocking(self.order(inode, gap.clone(), true));
            }
            tokio::select! {
                Some(done) = orders.join_next() => {
                    peeked_at = None;
                    // A failure, for lack of descriptors most likely, is tried again at the next tick.
                    if let Ok(Ok(next)) = done {
                        (found, peeks) = (next, true);
                    }
                }
                () = pages_taken => {}
                _ = ticks.tick() => (peeks, waits) = (true, waits + 1),
            }
            if waits > MAX_WAITS {
                self.volume.shared.lose(Lost("the kernel has not handed over all pages of a write".into()));
                return Err(Errno::IO);
            }
        }
    }

    /// It ends once the kernel has written back the whole gap, or else the part before what it `peeks` at.
    fn order(&self, inode: u64, gap: Range<u64>, peeks: bool) -> impl FnOnce() -> io::Result<Found> + use<> {
        let (shared, flusher) = (self.volume.shared.clone(), self.flusher.clone());
        move || {
            let (alias, Range { start, end }) = (shared.state.lock().mounted.handles.alias(inode), gap);
            let found = flusher.find(Order::WriteBack { inode, alias, start, end, peeks });
            shared.state.lock().mounted.handles.drop_alias(alias);
            // A file whose alias has lapsed has been closed, which has written it back.
            Ok(found?.unwrap_or(Found { at: end, bytes: Vec::new() }))
        }
    }
}

/// Takes what lies past our end of the file. Says up to where nothing is missing, and whether the file has grown.
fn append(tree: &mut Tree, inode: u64, Found { at, bytes }: &Found) -> Result<(u64, bool), Stop> {
    let size = tree.inode(inode)?.size;
    let new = bytes.get(size.saturating_sub(*at) as usize..).unwrap_or_default();
    // The cache also has the holes that have been read.
    let is_data = new.iter().any(|&byte| byte != 0);
    if is_data {
        tree.write(inode, size.max(*at), &Bytes::copy_from_slice(new))?;
    }
    Ok((size.max(at + bytes.len() as u64), is_data))
}
