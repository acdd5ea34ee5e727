//! Waits for the pages that the kernel has past our end of a file.
//!
//! Any `close` or sync starts a write-back beside the writer's own, so the pieces of one append can arrive in any order.
//! Taken as they came, they would leave a hole for a moment, and a crash would keep it. Only the kernel can tell such a
//! gap from a hole that the program has made.

use std::{io, ops::Range, time::Duration};

use rustix::io::Errno;
use tokio::{sync::MutexGuard, task::JoinHandle, time::sleep};

use super::Served;
use crate::sandbox::syncer::Order;

/// The kernel may hold the missing pages back until we have answered for these, so the wait must end.
const PATIENCE: Duration = Duration::from_millis(250);
/// Each time, the turn must have come round. So a wait for the fleet counts only once.
const MAX_WAITS: u32 = 20;

impl Served {
    /// Takes a turn among the writes of pages, once we have all of the file that lies before `offset`.
    pub(super) async fn turn_at(&self, inode: u64, offset: u64) -> Result<MutexGuard<'_, ()>, Errno> {
        let page = offset - offset % rustix::param::page_size() as u64;
        let (mut written_back, mut is_hole, mut waits) = (None, false, 0);
        loop {
            let turn = self.page_writes.lock().await;
            let size = self.volume.call(|tree| Ok(tree.inode(inode)?.size)).await?;
            if size >= page || is_hole || waits == MAX_WAITS {
                return Ok(turn);
            }
            let pages_taken = self.pages_taken.notified();
            drop(turn);
            tokio::select! {
                done = written_back.get_or_insert_with(|| self.write_back(inode, size..page)) => {
                    is_hole = matches!(done, Ok(Ok(())));
                    // Out of descriptors, most likely.
                    if !is_hole {
                        sleep(PATIENCE).await;
                        (written_back, waits) = (None, waits + 1);
                    }
                }
                () = pages_taken => {}
                () = sleep(PATIENCE) => waits += 1,
            }
        }
    }

    /// Ends once the kernel has no page left to write in the range. Those may be pages that wait for another such order.
    fn write_back(&self, inode: u64, Range { start, end }: Range<u64>) -> JoinHandle<io::Result<()>> {
        let (shared, flusher) = (self.volume.shared.clone(), self.flusher.clone());
        self.volume.shared.runtime.spawn_blocking(move || {
            let alias = shared.state.lock().mounted.handles.alias(inode);
            // A file whose alias has lapsed has been closed, which has written it back.
            let done = flusher.order_apart(&Order::WriteBack { inode, alias, start, end });
            shared.state.lock().mounted.handles.drop_alias(alias);
            done.map(drop)
        })
    }
}
