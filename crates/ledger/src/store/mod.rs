//! One group's files on one replica: the log, the snapshot and the volumes of locked history.
//!
//! Whatever is missing or damaged is treated as never written. That makes the disk an old one, which a replica
//! expects at every start. Only files of another ledger or a later release are refused.

mod archive;
mod folder;
mod log;
mod segments;
mod snapshot;
mod state_machine;
#[cfg(test)]
mod tests;
mod volume;

use std::{
    io,
    sync::{Arc, atomic::AtomicU64},
};

pub(crate) use archive::{Archive, FETCH_BYTES};
pub(crate) use folder::Folder;
use keelbox_chain::Record;
pub(crate) use log::Log;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
pub(crate) use state_machine::StateMachine;
use tokio::sync::oneshot;

use self::snapshot::Saved;
use crate::{
    Witness,
    dial::Dial,
    state::{State, Stored},
};

/// Segments of the log are this many times smaller than volumes.
const SEGMENT_DIVISOR: u64 = 4;

pub(crate) struct Store {
    pub folder: Folder,
    pub log: Log,
    pub archive: Archive,
    pub state: Mutex<State>,
    /// Locked after `state`, if both are.
    pub witness: Mutex<Witness>,
    pub dial: Dial,
    /// The snapshot on disk.
    saved: Mutex<Option<Saved>>,
    /// The log is to be dropped from memory up to this index.
    forgotten: AtomicU64,
    members: usize,
    volume_bytes: u64,
}

impl Store {
    /// Makes an empty folder that of a new group.
    pub fn format(folder: &Folder) -> io::Result<()> {
        if !folder.prepare()?.is_empty() {
            return Err(io::Error::new(
                io::ErrorKind::AlreadyExists,
                format!("{folder} already holds a ledger"),
            ));
        }
        Saved::of(&Stored::formatted()).write(folder)
    }

    /// Reads the folder, and leaves all that it found durable. Blocks.
    pub fn open(
        folder: Folder,
        members: usize,
        volume_bytes: u64,
        syncs: Histogram,
    ) -> io::Result<Arc<Self>> {
        let names = folder.prepare()?;
        let (saved, stored) = Saved::read(&folder)?.unzip();
        let base = saved.as_ref().map(|saved| saved.applied);
        let (log, anchors) =
            Log::open(&folder, &names, base, members == 1, volume_bytes / SEGMENT_DIVISOR, syncs)?;
        let mut witness = Witness::default();
        for anchor in &anchors {
            witness.inherit(anchor);
        }
        let archive = Archive::open(folder.clone(), &names);
        let (state, saved) = (Mutex::new(stored.unwrap_or_default().into()), Mutex::new(saved));
        Ok(Arc::new(Self {
            dial: Dial::new(folder.machine().clone()),
            folder,
            log,
            archive,
            state,
            witness: Mutex::new(witness),
            saved,
            forgotten: 0.into(),
            members,
            volume_bytes,
        }))
    }

    /// Durably takes over a peer's witnessed anchors.
    pub async fn inherit(&self, anchors: &[Record]) -> io::Result<()> {
        let (done, synced) = oneshot::channel();
        {
            let mut witness = self.witness.lock();
            let new: Vec<_> = anchors.iter().filter(|anchor| witness.inherit(anchor)).cloned().collect();
            self.log.keep_anchors(&witness, new, Box::new(|result| drop(done.send(result))));
        }
        synced.await.map_err(io::Error::other)?
    }

    /// Removes the files of the log that a durable snapshot at `index` has made needless.
    async fn release_log(&self, index: u64) -> io::Result<()> {
        self.log.rewrite_anchors(&self.witness.lock());
        self.log.release(index).await
    }
}
