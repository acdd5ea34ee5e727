//! One group's files on one replica: the log, the snapshot, the witnessed anchors and the volumes of locked history.
//!
//! Whatever is missing or damaged is treated as never written. That makes the disk an old one, which a replica
//! expects at every start. Files of another ledger or a later release are refused, and so is any damage to the log or
//! snapshot of a replica that is alone in its group.

mod archive;
mod extent;
mod folder;
mod frames;
mod log;
mod segments;
mod snapshot;
mod state_machine;
#[cfg(test)]
mod tests;
mod volume;
mod witnessed;

use std::{
    io,
    sync::{Arc, atomic::AtomicU64},
};

pub(crate) use archive::{Archive, FETCH_BYTES};
pub(crate) use folder::{Folder, UNFINISHED};
pub(crate) use log::Log;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
pub(crate) use state_machine::StateMachine;
pub(crate) use witnessed::Witnessed;

use self::snapshot::Saved;
use crate::{
    Report, Witness,
    dial::Dial,
    state::{State, Stored},
};

/// Segments of the log are this many times smaller than volumes.
const SEGMENT_DIVISOR: u64 = 4;
/// Likewise for the files of witnessed anchors.
const LAP_DIVISOR: u64 = 8;

pub(crate) struct Store {
    pub folder: Folder,
    pub log: Log,
    pub archive: Archive,
    pub state: Mutex<State>,
    /// Until the witness loop takes them.
    witness: Mutex<Option<(Witness, Witnessed)>>,
    pub dial: Arc<Dial>,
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

    /// Fails with `Unsupported` if the folder is another ledger's. Changes nothing. Blocks.
    pub fn check_owner(folder: &Folder) -> io::Result<()> {
        Saved::check_header(folder)
    }

    /// Reads the folder, and leaves all that it found durable. Blocks.
    pub fn open(
        folder: Folder,
        members: usize,
        volume_bytes: u64,
        syncs: Histogram,
    ) -> io::Result<Arc<Self>> {
        let names = folder.prepare()?;
        let (saved, stored) = Saved::read(&folder, members == 1)?.unzip();
        let base = saved.as_ref().map(|saved| saved.applied);
        let (log, mut anchors) =
            Log::open(&folder, &names, base, members == 1, volume_bytes / SEGMENT_DIVISOR, syncs)?;
        let witnessed = Witnessed::open(&folder, &names, volume_bytes / LAP_DIVISOR, &mut anchors)?;
        let (state, mut witness) = (State::from(stored.unwrap_or_default()), Witness::default());
        witness.install(state.table());
        for anchor in &anchors {
            witness.inherit(anchor);
        }
        let archive = Archive::open(folder.clone(), &names);
        let (state, saved) = (Mutex::new(state), Mutex::new(saved));
        Ok(Arc::new(Self {
            dial: Arc::new(Dial::new(folder.machine().clone())),
            folder,
            log,
            archive,
            state,
            witness: Mutex::new(Some((witness, witnessed))),
            saved,
            forgotten: 0.into(),
            members,
            volume_bytes,
        }))
    }

    /// What this replica tells a peer that is starting.
    pub fn report(&self) -> Report {
        self.log.report(&self.state.lock().stored.timeline)
    }

    /// The witness as the disk has left it, and its files.
    pub fn take_witness(&self) -> (Witness, Witnessed) {
        self.witness.lock().take().expect("a store has one witness loop")
    }
}
