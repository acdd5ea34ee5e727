//! Applies committed entries, and saves what they leave behind.
//!
//! Closed volumes and snapshots are written in the background, in order. A snapshot is therefore durable only
//! after the volumes that closed before it, and the log that could rebuild them goes only after that.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, alias,
    storage::{EntryResponder, RaftStateMachine},
};
use tokio::sync::{mpsc, oneshot};

use super::{Store, snapshot::Saved};
use crate::{
    protocol::{Answer, Tier},
    raft::{self, Entry, LogId, Raft, Snapshot, Types},
    replica::witness_loop,
    state::{Change, Runs, State, Stored, VolumeId},
};

/// Chores that may wait. With more, applying waits for the disk, which keeps memory bounded.
const MAX_CHORES: usize = 4;
/// The log in memory reaches back by at most this many snapshots, which is time enough to install one.
const MAX_KEPT_SNAPSHOTS: usize = 8;
/// What an entry costs in memory and in replay, beyond its command.
const ENTRY_BYTES: u64 = 200;
/// About what a chain adds to a snapshot.
const HEAD_BYTES: u64 = 600;
/// Applying lets other tasks run after this much.
const YIELD_BYTES: u64 = 256 << 10;

pub(crate) enum Chore {
    Volume(VolumeId, Arc<Runs>),
    Snapshot(Box<Stored>),
    /// A snapshot from the leader.
    Install(Bytes, oneshot::Sender<State>),
}

pub(crate) struct StateMachine {
    store: Arc<Store>,
    witness: witness_loop::Handle,
    chores: mpsc::Sender<Chore>,
    /// The size of the log since the last snapshot.
    log_bytes: u64,
}

impl StateMachine {
    /// The chores go to [`Store::do_chores`].
    pub fn new(store: Arc<Store>, witness: witness_loop::Handle) -> (Self, mpsc::Receiver<Chore>) {
        let (chores, queue) = mpsc::channel(MAX_CHORES);
        (Self { store, witness, chores, log_bytes: 0 }, queue)
    }

    fn apply_one(
        &mut self,
        entry: &Entry,
        chores: &mut Vec<Chore>,
        changes: &mut Vec<Change>,
    ) -> io::Result<Vec<Answer>> {
        let mut command = None;
        if let EntryPayload::Normal(encoded) = &entry.payload {
            self.log_bytes += encoded.bytes.len() as u64;
            command = Some(encoded.take_command().map_err(io::Error::other)?);
        }
        self.log_bytes += ENTRY_BYTES;
        let mut state = self.store.state.lock();
        state.now = self.store.dial.read().latest;
        let (answers, closed) = command.as_ref().map(|command| state.apply(command)).unwrap_or_default();
        changes.append(&mut state.take_changes());
        state.stored.note_applied(entry.log_id.into(), command.and_then(|it| it.author));
        self.store.log.note_committed(entry.log_id.into());
        // A snapshot is smallest just after a volume of anchors has closed, and is worth writing once the log
        // is well larger than it.
        let volume_bytes = self.store.volume_bytes;
        let least = (volume_bytes / 2).max(2 * HEAD_BYTES * state.chains() as u64);
        let smallest = closed.iter().any(|((tier, _), _)| *tier == Tier::Anchors);
        for (id, runs) in closed {
            let runs = Arc::new(runs);
            self.store.archive.hold(id, runs.clone());
            chores.push(Chore::Volume(id, runs));
        }
        if self.log_bytes >= least + if smallest { 0 } else { 2 * volume_bytes } {
            self.log_bytes = 0;
            chores.push(Chore::Snapshot(Box::new(state.stored.clone())));
        }
        Ok(answers)
    }

    async fn order(&self, chore: Chore) -> io::Result<()> {
        self.chores.send(chore).await.map_err(|_| io::Error::other("the group has stopped"))
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Arc<Store>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, alias::StoredMembershipOf<Types>)> {
        let applied = self.store.state.lock().stored.applied;
        Ok((applied.map(Into::into), raft::membership(applied, self.store.members)))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut yielded_at = self.log_bytes;
        while let Some((entry, responder)) = entries.try_next().await? {
            let (mut chores, mut changes) = (Vec::new(), Vec::new());
            let answers = self.apply_one(&entry, &mut chores, &mut changes)?;
            // Before anyone hears that the entry is applied, so that their orders to the witness come after it.
            self.witness.apply(changes).await;
            if let Some(responder) = responder {
                responder.send(answers);
            }
            for chore in chores {
                self.order(chore).await?;
            }
            if self.log_bytes.abs_diff(yielded_at) >= YIELD_BYTES {
                yielded_at = self.log_bytes;
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Arc<Store> {
        self.store.clone()
    }

    async fn install_snapshot(&mut self, _: &alias::SnapshotMetaOf<Types>, bytes: Bytes) -> io::Result<()> {
        let (done, installed) = oneshot::channel();
        self.order(Chore::Install(bytes, done)).await?;
        let state = installed.await.map_err(io::Error::other)?;
        let table = state.table();
        let _freed_unlocked = std::mem::replace(&mut *self.store.state.lock(), state);
        self.witness.install(table).await;
        self.log_bytes = 0;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.snapshot())
    }
}

/// Snapshots are taken while applying. Raft is only told of the newest that is durable.
impl RaftSnapshotBuilder<Types> for Arc<Store> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.snapshot().ok_or_else(|| io::Error::other("there is no snapshot"))
    }
}

impl Store {
    fn snapshot(&self) -> Option<Snapshot> {
        self.saved.lock().clone().map(|saved| raft::snapshot(saved.applied, self.members, saved.bytes))
    }

    pub fn is_forgetting(&self, index: u64) -> bool {
        index <= self.forgotten.load(Relaxed)
    }

    /// Runs until the state machine is gone or the disk fails. `slowest` tells what the followers have applied.
    pub async fn do_chores(
        self: &Arc<Self>,
        mut chores: mpsc::Receiver<Chore>,
        raft: &Raft,
        slowest: impl Fn() -> u64,
    ) -> io::Result<()> {
        let mut snapshots = VecDeque::new();
        while let Some(chore) = chores.recv().await {
            let store = self.clone();
            match chore {
                Chore::Volume(id, runs) => {
                    // A disk that has a volume must know its entries to be committed, or it could join another history.
                    self.log.sync().await?;
                    self.folder.blocking(move || store.archive.write(id, &runs)).await?
                }
                Chore::Snapshot(stored) => {
                    let index = self.folder.blocking(move || store.save(Saved::of(&stored))).await?;
                    self.log.release(index).await?;
                    raft.trigger().snapshot().await.map_err(io::Error::other)?;
                    snapshots.push_back(index);
                    // The entries since the snapshot before stay in memory, and more for a follower that is behind.
                    while snapshots.len() > MAX_KEPT_SNAPSHOTS
                        || snapshots.len() > 1 && snapshots[0] <= slowest()
                    {
                        let older = snapshots.pop_front().expect("there are several");
                        self.forgotten.store(older, Relaxed);
                        raft.trigger().purge_log(older).await.map_err(io::Error::other)?;
                    }
                }
                Chore::Install(bytes, done) => {
                    let install = move || {
                        let (saved, stored) = Saved::decode(bytes)?;
                        Ok((store.save(saved)?, State::from(stored)))
                    };
                    let (index, state) = self.folder.blocking(install).await?;
                    self.log.release(index).await?;
                    drop(done.send(state));
                }
            }
        }
        Ok(())
    }

    pub(super) fn save(&self, saved: Saved) -> io::Result<u64> {
        saved.write(&self.folder)?;
        let index = saved.applied.index;
        *self.saved.lock() = Some(saved);
        Ok(index)
    }
}
