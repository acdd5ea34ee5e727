//! Collects the stores that a program has made through shared mappings, before each barrier, in each `sync` or
//! `syncfs`, and on a timer.
//!
//! The kernel tells nobody of such a store. It hands the page over when the file is synced, so one thread has every
//! file synced that may be mapped. All the barriers that come during one round share the next.

use std::{collections::BTreeSet, io, thread, time::Duration};

use super::{Lost, Volume};
use crate::sandbox::{
    sync_calls::{SyncCall, SyncCalls},
    syncer::{Order, Syncer},
};

/// Stores that no output waits for are anchored within a second, like any other change.
const INTERVAL: Duration = Duration::from_millis(500);
/// After each round the program takes a fault on every page that it stores into, and waits if that is being written back.
/// So rounds for barriers must not follow each other without a break.
const REST: Duration = Duration::from_millis(1);

pub fn start(volume: Volume, syncer: Syncer, sync_calls: SyncCalls) -> io::Result<()> {
    let shared = volume.shared.clone();
    let listen = move || {
        for call in sync_calls {
            shared.state.lock().sync_calls.push(call);
            shared.wants_write_back.notify_one();
        }
    };
    thread::Builder::new().name("sync-calls".into()).spawn(listen)?;
    let mut writer = WriteBack { volume, syncer, open: BTreeSet::new() };
    let run = move || {
        loop {
            writer.round();
        }
    };
    thread::Builder::new().name("write-back".into()).spawn(run).map(drop)
}

struct WriteBack {
    volume: Volume,
    syncer: Syncer,
    /// The files that the syncer has open.
    open: BTreeSet<u64>,
}

impl WriteBack {
    fn round(&mut self) {
        let shared = self.volume.shared.clone();
        let mut state = shared.state.lock();
        let is_awaited = !(state.early_barriers.is_empty() && state.sync_calls.is_empty());
        if !is_awaited && self.open.is_subset(state.mounted.mappings.files()) {
            shared.wants_write_back.wait_for(&mut state, INTERVAL);
        }
        let barriers = std::mem::take(&mut state.early_barriers);
        let sync_calls = std::mem::take(&mut state.sync_calls);
        let mapped = state.mounted.mappings.files().clone();
        drop(state);
        if let Err(error) = self.sync(&mapped) {
            shared.lose(Lost(format!("cannot collect the stores that were made through a mapping: {error}")));
        }
        sync_calls.into_iter().for_each(SyncCall::resume);
        if !barriers.is_empty() {
            let mut state = shared.state.lock();
            barriers.into_iter().for_each(|pass| state.start_barrier(pass));
            drop(state);
            shared.has_news.notify_one();
            thread::sleep(REST);
        }
    }

    fn sync(&mut self, mapped: &BTreeSet<u64>) -> io::Result<()> {
        for inode in &self.open - mapped {
            self.open.remove(&inode);
            self.syncer.order(&Order::Close { inode })?;
        }
        for inode in mapped - &self.open {
            self.open_file(inode)?;
        }
        if self.open.is_empty() { Ok(()) } else { self.syncer.order(&Order::Sync) }
    }

    /// The file may have no name, so it gets one for a moment.
    fn open_file(&mut self, inode: u64) -> io::Result<()> {
        let state = &self.volume.shared.state;
        // A new one each time, since the kernel remembers that the last one has gone.
        let name = format!(".keelbox-{:x}", u128::from_le_bytes(self.volume.shared.machine.random()));
        state.lock().mounted.mappings.alias = Some((name.clone().into(), inode));
        match self.syncer.order(&Order::Open { inode, name }) {
            Ok(()) => drop(self.open.insert(inode)),
            // It has been closed and deleted meanwhile.
            Err(_) if !state.lock().mounted.mappings.files().contains(&inode) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
