//! Keeps stores through mappings ahead of later calls, where the call that orders them can return too soon.
//!
//! A `sync` that a signal has ended returns before we have heard of it, and cannot report its failure. See
//! [`crate::sandbox::sync_calls`]. On a kernel that writes back copies, `munmap` returns once those are queued, and other
//! calls pass that queue. So the next change does their work. It may hold any file's lock, and therefore cannot wait for
//! the collector.

use std::{io, sync::atomic::Ordering::SeqCst};

use rustix::io::Errno;

use super::Served;
use crate::{
    sandbox::{copies_pages, syncer::Order},
    volume::Lost,
};

impl Served {
    /// Call it before a change, but for a truncation: during that, the kernel writes back nothing of the file.
    /// Like a write, it has first asked for the file's capabilities.
    pub(super) async fn await_earlier_stores(&self) -> Result<(), Errno> {
        let shared = &self.volume.shared;
        if !self.volume.may_have_stores() {
            return Ok(());
        }
        let missed = self.missed_syncs.count();
        let has_missed = missed.is_none_or(|count| count > self.syncs_made_up.load(SeqCst));
        if !has_missed && !copies_pages() {
            return Ok(());
        }
        let (volume, flusher) = (self.volume.clone(), self.flusher.clone());
        let flush = move || -> io::Result<()> {
            let state = &volume.shared.state;
            let files = state.lock().mounted.handles.mappable();
            files.into_iter().try_for_each(|inode| {
                let alias = state.lock().mounted.handles.alias(inode);
                let flushed = flusher.order(Order::Flush { inode, alias });
                state.lock().mounted.handles.drop_alias(alias);
                flushed
            })
        };
        let flushed = async {
            if has_missed {
                shared.runtime.spawn_blocking(flush).await.expect("it does not panic")?;
            }
            self.behind_write_backs(Order::Mark).await
        };
        flushed.await.map_err(|error| {
            shared.lose(Lost(format!("cannot collect the program's last stores: {error}")));
            Errno::IO
        })?;
        drop(self.page_writes.lock().await);
        self.syncs_made_up.fetch_max(missed.unwrap_or(0), SeqCst);
        Ok(())
    }
}
