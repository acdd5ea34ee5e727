//! One group's files on one replica: the log, the snapshot, the witnessed anchors, their trail and the volumes of locked history.
//!
//! Whatever is missing or damaged is treated as never written. That makes the disk an old one, which a replica
//! expects at every start, and it is [marked](lost) first. Files of another ledger or a later release are refused, and so is any damage to the log or
//! snapshot of a replica that is alone in its group.

mod archive;
mod extent;
mod folder;
mod frames;
mod indexed;
mod lanes;
mod log;
mod lost;
mod segments;
mod snapshot;
mod standings;
mod state_machine;
#[cfg(test)]
mod tests;
mod trail;
mod volume;
mod witnessed;

use std::{
    io,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
};

pub(crate) use archive::{Archive, FETCH_BYTES};
pub(crate) use folder::{Folder, UNFINISHED};
pub(crate) use log::{Log, Tail};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;
pub(crate) use state_machine::StateMachine;
pub(crate) use trail::{Offer, Source};
pub(crate) use witnessed::Witnessed;
pub use witnessed::has_every_frame;

use self::{lost::LostMark, snapshot::Saved, standings::StandingsFile, trail::Trail, witnessed::Found};
use crate::{
    Report, Witness,
    dial::Dial,
    state::{State, Stored},
};

/// Segments of the log are this many times smaller than volumes.
const SEGMENT_DIVISOR: u64 = 4;

pub(crate) struct Store {
    pub folder: Folder,
    pub log: Log,
    pub lost: LostMark,
    pub standings: StandingsFile,
    pub archive: Archive,
    pub trail: Arc<Trail>,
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

    /// Sets a closed folder aside, and makes a new group's in its place, which counts as lost. Returns where the old one is. Blocks.
    pub fn format_as_lost(folder: &Folder) -> io::Result<PathBuf> {
        let aside = folder.set_aside()?;
        LostMark::read(folder, &folder.prepare()?).set()?;
        Saved::of(&Stored::formatted()).write(folder).map(|()| aside)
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
        let log = Log::read(&folder, &names, base, members == 1, volume_bytes / SEGMENT_DIVISOR)?;
        let (state, mut witness) = (State::from(stored.unwrap_or_default()), Witness::default());
        witness.install(state.table());
        let trail = Arc::new(Trail::open(&folder, &names));
        let (mut witnessed, found) =
            Witnessed::open(&folder, &names, volume_bytes, &log.anchors, &mut witness, trail.clone())?;
        // A start writes to its log before it takes any anchor, and to its witness's files before it takes any entry.
        let is_damaged = match found {
            Found::Nothing => log.has_noted_a_commit(),
            Found::Whole => log.has_no_file() && witness.kept().next().is_some(),
            Found::Damage => true,
        };
        let (standings, has_bad_standings) = StandingsFile::read(&folder, &names)?;
        let (lost, mut marked) = (LostMark::read(&folder, &names), Ok(()));
        if members == 1 {
            lost.set_in_memory(saved.is_none() || lost.is_set());
        } else if saved.is_none() || log.is_damaged || is_damaged || has_bad_standings {
            tracing::warn!(%folder, "the disk is empty or damaged; what it lacks must come from the other replicas");
            marked = lost.set().inspect_err(|_| witnessed.forbid_writes());
        }
        if has_bad_standings {
            marked = marked.and_then(|()| standings.remove_damaged());
        }
        let log = log.repair(marked, syncs);
        let archive = Archive::open(folder.clone(), &names);
        let (state, saved) = (Mutex::new(state), Mutex::new(saved));
        Ok(Arc::new(Self {
            dial: Arc::new(Dial::new(folder.machine().clone())),
            folder,
            log,
            lost,
            standings,
            archive,
            trail,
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
        // Read first, so that a log from before it was made good never passes for a whole one.
        let is_lost = self.lost.is_set();
        Report { is_lost, ..self.log.report(&self.state.lock().stored.timeline) }
    }

    /// Whether the log counts on a leader's snapshot that is not durable yet.
    pub fn is_installing(&self) -> bool {
        self.log.purged() > self.saved.lock().as_ref().map(|saved| saved.applied)
    }

    /// The witness as the disk has left it, and its files.
    pub fn take_witness(&self) -> (Witness, Witnessed) {
        self.witness.lock().take().expect("a store has one witness loop")
    }
}
