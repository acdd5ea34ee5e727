//! Collects what is dirty in the kernel: before each barrier, in each `sync` or `syncfs`, and on a timer.
//!
//! That is the stores through shared mappings, and the pages of writes that have yet to return. The kernel tells nobody
//! of either. It hands them over when the file is synced, so one thread has every file synced that is open for writing.
//! It then asks for any times that a killed process did not get to send.
//! All that come to wait during one round share the next.

use std::{collections::BTreeSet, io, thread, time::Duration};

use parking_lot::MutexGuard;
use tokio::{sync::oneshot, time::Instant};

use super::{
    Lost, Pass, State, Volume,
    tree::{Access, EdgeId, SetInode, Tree, format::Time},
};
use crate::sandbox::{
    sync_calls::{SyncCall, SyncCalls},
    syncer::{Order, Syncer},
};

/// Stores that no output waits for are anchored within a second, like any other change.
const INTERVAL: Duration = Duration::from_millis(500);
/// A round holds up the writers of each file in turn, and then the program takes a fault on every page that it stores
/// into. So rounds for barriers must not follow each other without a break.
const REST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Collection {
    /// For the next round.
    waiting: Vec<Waiting>,
    /// The files that the syncer has open, or is about to.
    held: BTreeSet<u64>,
    is_over: bool,
}

enum Waiting {
    /// It gets its number after the round.
    Barrier(Pass),
    /// So many of the pieces that the program has said early.
    Pieces(u64),
    Call(SyncCall),
    End(oneshot::Sender<()>),
}

pub fn start(volume: Volume, syncer: Syncer, sync_calls: SyncCalls) -> io::Result<()> {
    let listener = volume.clone();
    let listen = move || sync_calls.for_each(|call| listener.await_round(Waiting::Call(call)));
    thread::Builder::new().name("sync-calls".into()).spawn(listen)?;
    let run = move || {
        loop {
            volume.round(&syncer);
        }
    };
    thread::Builder::new().name("collector".into()).spawn(run).map(drop)
}

impl State {
    fn must_collect(&self) -> bool {
        // Only a mounted volume has a kernel to collect from, and a collector. A simulated one has neither.
        let is_mounted = self.clock.is_some();
        is_mounted && self.mounted.handles.has_any_to_collect() && !self.collection.is_over
    }

    fn note_collected(&mut self, count: u64) {
        self.exchange.collected(count, &mut self.store.client);
    }
}

impl Volume {
    /// Starts a barrier once all that is dirty now has been collected.
    pub(super) fn collect_for(&self, pass: Pass) {
        let mut state = self.shared.state.lock();
        if state.must_collect() {
            drop(state);
            self.await_round(Waiting::Barrier(pass));
        } else {
            state.start_barrier(pass);
            drop(state);
            self.shared.has_news.notify_one();
        }
    }

    /// The same for the first `count` pieces that the program has said early.
    pub(super) fn collect_for_pieces(&self, mut state: MutexGuard<State>, count: u64) {
        if state.must_collect() {
            state.collection.waiting.push(Waiting::Pieces(count));
            drop(state);
            self.shared.wants_round.notify_one();
        } else {
            state.note_collected(count);
            drop(state);
            self.shared.has_news.notify_one();
        }
    }

    pub(super) fn may_have_stores(&self) -> bool {
        let state = self.shared.state.lock();
        state.mounted.handles.has_mappable() && !state.collection.is_over
    }

    /// Call it when no process is left that could make a page dirty.
    pub(super) async fn collect_for_the_last_time(&self) {
        let (end, ended) = oneshot::channel();
        self.await_round(Waiting::End(end));
        let _ = ended.await;
        // Whoever opens the volume next does what cannot be done now.
        let _ = self.empty_orphans().await;
    }

    /// Notes the end of a handle. Says whether the file's blocks have thereby become certain.
    pub(super) fn release(&self, inode: u64, access: Access) -> bool {
        let state = &mut *self.shared.state.lock();
        let handles = &mut state.mounted.handles;
        let hid_stores = handles.may_hide_stores(inode);
        handles.release(inode, access);
        // The syncer's own handle would keep a deleted file alive.
        let was_last_writer = access.writes() && !handles.is_writable(inode);
        if was_last_writer {
            state.store.note_close(inode);
        }
        if was_last_writer && state.collection.held.contains(&inode) {
            self.shared.wants_round.notify_one();
        }
        was_last_writer || (hid_stores && !handles.may_hide_stores(inode))
    }

    fn await_round(&self, waiting: Waiting) {
        self.shared.state.lock().collection.waiting.push(waiting);
        self.shared.wants_round.notify_one();
    }

    fn round(&self, syncer: &Syncer) {
        let mut state = self.shared.state.lock();
        let has_closed = state.collection.held.iter().any(|file| !state.mounted.handles.is_writable(*file));
        if state.collection.waiting.is_empty() && !has_closed {
            self.shared.wants_round.wait_for(&mut state, INTERVAL);
        }
        let (waiting, began) = (std::mem::take(&mut state.collection.waiting), Instant::now());
        let (files, is_over) = (state.mounted.handles.writable(), state.collection.is_over);
        let held = std::mem::replace(&mut state.collection.held, files.clone());
        // A sync waits for the file's lock, so these punches will have ended.
        let edges = state.mounted.handles.edges.all();
        drop(state);
        if !is_over && let Err(error) = self.sync(syncer, &held, &files) {
            self.shared.lose(Lost(format!("cannot collect the program's last writes and stores: {error}")));
        }
        if !is_over {
            self.settle(syncer, &edges);
            if let Err(error) = self.date(syncer) {
                self.shared.lose(Lost(format!("cannot collect the times of the program's files: {error}")));
            }
        }
        let mut rest = None;
        let mut state = self.shared.state.lock();
        for waiting in waiting {
            match waiting {
                Waiting::Barrier(pass) => {
                    state.start_barrier(pass);
                    rest = Some(REST);
                }
                // Its peer waits for each of these, so the break is only as long as the round.
                Waiting::Pieces(count) => {
                    state.note_collected(count);
                    rest = rest.max(Some(REST.min(began.elapsed())));
                }
                Waiting::Call(call) => call.resume(),
                Waiting::End(end) => {
                    state.collection.is_over = true;
                    let _ = end.send(());
                }
            }
        }
        drop(state);
        if let Some(rest) = rest {
            self.shared.has_news.notify_one();
            thread::sleep(rest);
        }
    }

    /// Makes the edges of punches that have ended match the kernel's pages. It blocks.
    pub(super) fn settle(&self, syncer: &Syncer, edges: &[EdgeId]) {
        if let Err(error) = edges.iter().try_for_each(|&id| self.settle_edge(syncer, id)) {
            self.shared.lose(Lost(format!("cannot read back the edge of a punch: {error}")));
        }
    }

    fn settle_edge(&self, syncer: &Syncer, id: EdgeId) -> io::Result<()> {
        let state = &self.shared.state;
        let edge = state.lock().mounted.handles.edges.get(id).cloned();
        if let Some(edge) = edge.filter(|edge| edge.writes > 0) {
            let alias = state.lock().mounted.handles.alias(edge.inode);
            let shown = bytes::Bytes::from(syncer.read(alias, edge.range.clone())?);
            self.shared.runtime.block_on(self.call(|tree: &mut Tree| {
                // A write-back that has come meanwhile is as true as what we have read, and may be newer.
                if tree.mounted.handles.edges.get(id) == Some(&edge) && !shown.is_empty() {
                    tree.write(edge.inode, edge.range.start, &shown)?;
                }
                Ok(())
            }))?;
        }
        state.lock().mounted.handles.edges.remove(id);
        Ok(())
    }

    /// Stores the times that the kernel has not sent.
    fn date(&self, syncer: &Syncer) -> io::Result<()> {
        let undated = self.shared.state.lock().mounted.handles.undated.clone();
        undated.into_iter().try_for_each(|(inode, note)| self.date_file(syncer, inode, note))
    }

    fn date_file(&self, syncer: &Syncer, inode: u64, note: u64) -> io::Result<()> {
        let look = |waits| {
            let alias = self.shared.state.lock().mounted.handles.alias(inode);
            let times = syncer.times(alias, waits)?;
            io::Result::Ok(times.map(|it| it.map(|(seconds, nanoseconds)| Time { seconds, nanoseconds })))
        };
        let Some([modified, _]) = look(false)? else { return Ok(()) };
        let differing = self.shared.runtime.block_on(self.call(|tree: &mut Tree| {
            let Some(&last) = tree.mounted.handles.undated.get(&inode) else { return Ok(None) };
            let stored = tree.inode(inode)?;
            if stored.modified == modified && last == note {
                tree.mounted.handles.undated.remove(&inode);
            }
            Ok((stored.modified != modified).then_some(stored))
        }))?;
        // The kernel takes a time that a program sets only once we have answered, so what it showed may be the older.
        let Some(before) = differing else { return Ok(()) };
        let Some([modified, changed]) = look(true)? else { return Ok(()) };
        self.shared.runtime.block_on(self.call(|tree: &mut Tree| {
            // Times that have come meanwhile are newer.
            let Some(&last) = tree.mounted.handles.undated.get(&inode) else { return Ok(()) };
            let stored = tree.inode(inode)?;
            let is_untouched = (stored.modified, stored.changed) == (before.modified, before.changed);
            if last == note || is_untouched {
                let changed = Some(if is_untouched { changed } else { stored.changed });
                tree.set_inode(
                    inode,
                    SetInode { modified: Some(Some(modified)), changed, ..SetInode::default() },
                )?;
                tree.mounted.handles.undated.extend((last != note).then_some((inode, last)));
            }
            Ok(())
        }))?;
        Ok(())
    }

    fn sync(&self, syncer: &Syncer, held: &BTreeSet<u64>, files: &BTreeSet<u64>) -> io::Result<()> {
        let state = &self.shared.state;
        held.difference(files).try_for_each(|&inode| syncer.order(&Order::Close { inode }))?;
        for &inode in files.difference(held) {
            let alias = state.lock().mounted.handles.alias(inode);
            if !syncer.ask(&Order::Open { inode, alias })? {
                // It has been closed meanwhile, which has written it back.
                state.lock().collection.held.remove(&inode);
            }
        }
        for (inode, (seconds, nanoseconds)) in if files.is_empty() { Vec::new() } else { syncer.sync()? } {
            // It fails if the file has gone, or the volume.
            let _ = self.shared.runtime.block_on(self.call(|tree: &mut Tree| {
                if tree.inode(inode)?.modified != (Time { seconds, nanoseconds }) {
                    tree.mounted.handles.note_undated(inode);
                }
                Ok(())
            }));
        }
        Ok(())
    }
}
