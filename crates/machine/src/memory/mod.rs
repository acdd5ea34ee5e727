//! A disk in memory, for tests and the simulator, that breaks in every way that a real one may.
//!
//! It keeps only what [`crate::Disk`] promises. A power cut drops, tears and reorders unsynced writes, and keeps
//! any subset of each folder's unsynced entries. Syncing a file syncs neither its name nor its folder's. Every
//! choice comes from the seed.

mod calls;
mod held;
mod tree;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use held::{HeldSync, HeldSyncs};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tree::{BLOCK_BYTES, Luck, Node};

use crate::Machine;

/// The capacity of a new disk.
const ROOMY_BYTES: u64 = 1 << 40;

/// The chance, from 0 to 1, that each call of a kind fails.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Faults {
    pub read: f64,
    /// Any change to a file or a folder. A failed write may leave a prefix of its bytes.
    pub write: f64,
    /// A failed sync leaves the file's bytes readable, but some may never become durable. As on Linux, each
    /// descriptor that was open at the time hears of it once.
    pub sync: f64,
}

/// What a power cut does to unsynced changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// None survives.
    All,
    /// The seed decides: none, some in pieces, or all survive.
    Random,
}

/// What a disk has been asked to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Calls that change or sync something.
    pub steps: u64,
    pub syncs: u64,
    pub reads: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

/// Every folder (`None`) and file, as a reader saw them at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot(pub BTreeMap<PathBuf, Option<Arc<Vec<u8>>>>);

type Hook = Arc<dyn Fn(&MemoryDisk, &Path) + Send + Sync>;

/// Clones are handles on one disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

struct State {
    root: Node,
    rng: SmallRng,
    /// Files opened before a power cut are dead after it.
    power_cuts: u64,
    faults: Faults,
    capacity_bytes: u64,
    quota_bytes: Option<u64>,
    loses_on_close: bool,
    /// The count of steps from which every call fails.
    stops_at: Option<u64>,
    counts: Counts,
    before_step: Option<Hook>,
    hold: Option<held::Hold>,
    /// The files that have been synced since they were last asked for, if they ever were.
    synced: Option<Vec<PathBuf>>,
}

impl State {
    fn survivors(&mut self, loss: Loss) -> Node {
        let keep = match loss {
            Loss::All => 0.0,
            Loss::Random => [0.0, 0.3, 0.5, 0.9, 1.0][self.rng.random_range(0..5)],
        };
        self.root.survivors(&mut Luck { keep, rng: &mut self.rng })
    }
}

impl MemoryDisk {
    /// An empty disk with no faults.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            root: Node::new_folder(),
            rng: SmallRng::seed_from_u64(seed),
            power_cuts: 0,
            faults: Faults::default(),
            capacity_bytes: ROOMY_BYTES,
            quota_bytes: None,
            loses_on_close: false,
            stops_at: None,
            counts: Counts::default(),
            before_step: None,
            hold: None,
            synced: None,
        })))
    }

    /// The real machine with this disk in it.
    pub fn machine(&self) -> Machine {
        Machine { disk: Arc::new(self.clone()), ..Machine::os() }
    }

    pub fn set_faults(&self, faults: Faults) {
        self.0.lock().faults = faults;
    }

    /// Writes that would grow the files past this fail with `StorageFull`. `None` lifts the limit.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes.unwrap_or(ROOMY_BYTES);
    }

    /// Like a user's quota: writes past it, and new names at it, fail with `QuotaExceeded`, while [`crate::Disk::space`] still shows room.
    pub fn set_quota(&self, bytes: Option<u64>) {
        self.0.lock().quota_bytes = bytes;
    }

    /// Bytes that are unsynced when a file's last descriptor closes never become durable, and no later sync says so.
    /// Linux does that if their write-back fails, and it then drops the file from memory.
    pub fn lose_unsynced_on_close(&self) {
        self.0.lock().loses_on_close = true;
    }

    /// Makes the 4 KiB blocks that hold these bytes bad, through power cuts too. Reading one fails with `EIO`, and so
    /// does writing a part of one, since Linux must read the rest. Writing all of it, or cutting it off, mends it.
    pub fn spoil(&self, path: &Path, bytes: Range<u64>) -> io::Result<()> {
        let file = self.0.lock().root.find(path)?.file()?;
        let mut file = file.lock();
        let end = bytes.end.min(file.visible.len() as u64);
        file.bad_blocks.extend(bytes.start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES));
        Ok(())
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().root.used_bytes()
    }

    pub fn counts(&self) -> Counts {
        self.0.lock().counts
    }

    /// The files that have been synced since the last call, in order. The first call gives none.
    pub fn take_synced(&self) -> Vec<PathBuf> {
        self.0.lock().synced.replace(Vec::new()).unwrap_or_default()
    }

    /// Allows `steps` more changes and syncs. Every call after them fails, until a power cut.
    pub fn stop_after(&self, steps: u64) {
        let mut state = self.0.lock();
        state.stops_at = Some(state.counts.steps + steps);
    }

    /// Undoes [`stop_after`](Self::stop_after) and loses nothing, as when only the process died at that step.
    pub fn carry_on(&self) {
        self.0.lock().stops_at = None;
    }

    pub fn has_stopped(&self) -> bool {
        self.0.lock().has_stopped()
    }

    /// Calls `hook` with the path concerned before each change or sync. It may copy the disk or cut its power.
    pub fn before_each_step(&self, hook: impl Fn(&Self, &Path) + Send + Sync + 'static) {
        self.0.lock().before_step = Some(Arc::new(hook));
    }

    /// Cuts the power and brings it back. Files that were open fail from now on.
    pub fn power_cut(&self, loss: Loss) {
        let mut state = self.0.lock();
        state.root = state.survivors(loss);
        state.power_cuts += 1;
        state.stops_at = None;
    }

    /// Another disk that holds what a power cut would leave now. This one carries on.
    pub fn copy_after_power_cut(&self, loss: Loss) -> Self {
        let mut state = self.0.lock();
        let copy = Self::new(state.rng.random());
        copy.0.lock().root = state.survivors(loss);
        copy
    }

    /// Another disk that holds, durably, all that this one shows now.
    pub fn copy(&self) -> Self {
        let copy = Self::new(self.0.lock().rng.random());
        copy.rewind(&self.snapshot(), Path::new("/"));
        copy
    }

    pub fn snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::default();
        self.0.lock().root.walk("/".into(), &mut |path, node| {
            snapshot.0.insert(path, node.clone().file().ok().map(|file| file.lock().visible.clone()));
        });
        snapshot
    }

    /// The regular files at or below `path`, sorted.
    pub fn files(&self, path: &Path) -> Vec<PathBuf> {
        let path = Path::new("/").join(path);
        let files =
            self.snapshot().0.into_iter().filter(|(at, bytes)| bytes.is_some() && at.starts_with(&path));
        files.map(|(at, _)| at).collect()
    }

    /// Durably makes everything at or below `path` as it is in `snapshot`; an empty snapshot wipes it.
    /// Files are overwritten in place, so whoever has one open sees the change.
    pub fn rewind(&self, snapshot: &Snapshot, path: &Path) {
        let path = Path::new("/").join(path);
        let now = self.snapshot();
        let root = self.0.lock().root.clone();
        let differs = |at: &PathBuf, is_file| snapshot.0.get(at).map(Option::is_some) != Some(is_file);
        for (at, bytes) in &now.0 {
            if at.starts_with(&path)
                && differs(at, bytes.is_some())
                && let Ok((folder, name)) = root.parent(at)
            {
                folder.lock().force(name, None);
            }
        }
        for (at, bytes) in snapshot.0.iter().filter(|(at, _)| at.starts_with(&path) || path.starts_with(at)) {
            let Ok((folder, name)) = root.parent(at) else { continue };
            let fresh = || if bytes.is_some() { Node::File(Arc::default()) } else { Node::new_folder() };
            let node = root.find(at).unwrap_or_else(|_| fresh());
            if let (Node::File(file), Some(bytes)) = (&node, bytes) {
                file.lock().overwrite(bytes.clone());
            }
            folder.lock().force(name, Some(node));
        }
    }

    /// Durably changes a file's bytes in place.
    pub fn tamper(&self, path: &Path, edit: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let file = self.0.lock().root.find(path)?.file()?;
        let mut bytes = file.lock().visible.clone();
        edit(Arc::make_mut(&mut bytes));
        file.lock().overwrite(bytes);
        Ok(())
    }
}
