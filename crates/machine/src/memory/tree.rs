//! Files and folders that remember what has been synced.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::Range,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng};

/// The piece of a write that lands or not as one. Far below a real sector, so that small writes tear too.
const SECTOR_BYTES: usize = 64;
/// The piece of a file that can be read or not as one.
pub(super) const BLOCK_BYTES: u64 = 4096;

/// The chance that each unsynced change survives.
pub(super) struct Luck<'a> {
    pub keep: f64,
    pub rng: &'a mut SmallRng,
}

impl Luck<'_> {
    fn keeps(&mut self) -> bool {
        self.rng.random_bool(self.keep)
    }
}

pub(super) enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate(usize),
}

impl Change {
    fn apply(&self, file: &mut Arc<Vec<u8>>) {
        match self {
            Self::Write { offset, bytes } => write(file, *offset, bytes),
            Self::Truncate(len) => Arc::make_mut(file).resize(*len, 0),
        }
    }

    /// Applies some sectors of a write. The file may grow without the bytes arriving.
    fn tear(&self, file: &mut Arc<Vec<u8>>, luck: &mut Luck) {
        let Self::Write { offset, bytes } = self else { return };
        if luck.keeps() {
            write(file, offset + bytes.len(), &[]);
        }
        for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
            if luck.keeps() {
                write(file, offset + index * SECTOR_BYTES, sector);
            }
        }
    }
}

fn write(file: &mut Arc<Vec<u8>>, offset: usize, bytes: &[u8]) {
    let file = Arc::make_mut(file);
    let end = offset + bytes.len();
    file.resize(end.max(file.len()), 0);
    file[offset..end].copy_from_slice(bytes);
}

#[derive(Default)]
pub(super) struct Contents {
    pub visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
    /// The numbers of the blocks that cannot be read.
    pub bad_blocks: BTreeSet<u64>,
    pub open_files: usize,
    pub failed_syncs: u64,
}

impl Contents {
    pub fn synced(bytes: Arc<Vec<u8>>) -> Self {
        Self { visible: bytes.clone(), durable: bytes, ..Self::default() }
    }

    /// Changes the bytes durably, under whoever has the file open.
    pub fn overwrite(&mut self, bytes: Arc<Vec<u8>>) {
        *self = Self { open_files: self.open_files, failed_syncs: self.failed_syncs, ..Self::synced(bytes) };
    }

    /// The extent of each bad block that overlaps `bytes`.
    pub fn bad_within(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let len = self.visible.len() as u64;
        let extents =
            self.bad_blocks.iter().map(move |block| block * BLOCK_BYTES..len.min((block + 1) * BLOCK_BYTES));
        extents.filter(move |extent| extent.start.max(bytes.start) < extent.end.min(bytes.end))
    }

    pub fn change(&mut self, change: Change) {
        change.apply(&mut self.visible);
        let replaced = match &change {
            Change::Write { offset, bytes } => *offset as u64..(offset + bytes.len()) as u64,
            Change::Truncate(len) => *len as u64..u64::MAX,
        };
        self.bad_blocks.retain(|block| !replaced.contains(&(block * BLOCK_BYTES)));
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(&mut self.durable);
        }
    }

    /// As on Linux, what a failed sync did not write stays readable, and no later sync writes it.
    pub fn fail_sync(&mut self, luck: &mut Luck) {
        self.durable = self.survivors(luck);
        self.unsynced.clear();
        self.failed_syncs += 1;
    }

    fn survivors(&self, luck: &mut Luck) -> Arc<Vec<u8>> {
        let mut file = self.durable.clone();
        for change in &self.unsynced {
            if luck.keeps() {
                change.apply(&mut file);
            } else if luck.keeps() {
                change.tear(&mut file, luck);
            }
        }
        file
    }
}

#[derive(Clone)]
pub(super) enum Node {
    File(Arc<Mutex<Contents>>),
    Folder(Arc<Mutex<Entries>>),
}

/// Names that change as one: a rename within a folder has two.
type Relink = Vec<(String, Option<Node>)>;

#[derive(Default)]
pub(super) struct Entries {
    pub visible: BTreeMap<String, Node>,
    durable: BTreeMap<String, Node>,
    unsynced: Vec<Relink>,
}

fn relink(entries: &mut BTreeMap<String, Node>, change: &Relink) {
    for (name, node) in change {
        match node {
            Some(node) => entries.insert(name.clone(), node.clone()),
            None => entries.remove(name),
        };
    }
}

impl Entries {
    pub fn change(&mut self, change: Relink) {
        relink(&mut self.visible, &change);
        self.unsynced.push(change);
    }

    /// Changes one name durably, and syncs no other.
    pub fn force(&mut self, name: String, node: Option<Node>) {
        self.unsynced.iter_mut().for_each(|change| change.retain(|(changed, _)| *changed != name));
        let change = vec![(name, node)];
        relink(&mut self.visible, &change);
        relink(&mut self.durable, &change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            relink(&mut self.durable, &change);
        }
    }
}

impl Node {
    pub fn new_folder() -> Self {
        Self::Folder(Arc::default())
    }

    pub fn file(self) -> io::Result<Arc<Mutex<Contents>>> {
        if let Self::File(file) = self { Ok(file) } else { Err(ErrorKind::IsADirectory.into()) }
    }

    pub fn folder(self) -> io::Result<Arc<Mutex<Entries>>> {
        if let Self::Folder(folder) = self { Ok(folder) } else { Err(ErrorKind::NotADirectory.into()) }
    }

    pub fn find(&self, path: &Path) -> io::Result<Self> {
        names(path).try_fold(self.clone(), |node, name| {
            node.folder()?.lock().visible.get(name).cloned().ok_or(ErrorKind::NotFound.into())
        })
    }

    /// The folder that holds `path`, and the name in it.
    pub fn parent(&self, path: &Path) -> io::Result<(Arc<Mutex<Entries>>, String)> {
        let name = names(path).last().ok_or(ErrorKind::InvalidInput)?;
        Ok((self.find(path.parent().unwrap_or(path))?.folder()?, name.to_owned()))
    }

    /// Visits this node, which is at `path`, and all below it, parents first.
    pub fn walk(&self, path: PathBuf, visit: &mut impl FnMut(PathBuf, &Self)) {
        visit(path.clone(), self);
        if let Self::Folder(folder) = self {
            folder.lock().visible.iter().for_each(|(name, node)| node.walk(path.join(name), visit));
        }
    }

    pub fn used_bytes(&self) -> u64 {
        match self {
            Self::File(file) => file.lock().visible.len() as u64,
            Self::Folder(folder) => folder.lock().visible.values().map(Self::used_bytes).sum(),
        }
    }

    /// A copy of this node as a power cut leaves it.
    pub fn survivors(&self, luck: &mut Luck) -> Self {
        match self {
            Self::File(file) => {
                let file = file.lock();
                let bad_blocks = file.bad_blocks.clone();
                Self::File(Arc::new(Contents { bad_blocks, ..Contents::synced(file.survivors(luck)) }.into()))
            }
            Self::Folder(folder) => {
                let folder = folder.lock();
                let mut durable = folder.durable.clone();
                folder
                    .unsynced
                    .iter()
                    .filter(|_| luck.keeps())
                    .for_each(|change| relink(&mut durable, change));
                durable.values_mut().for_each(|node| *node = node.survivors(luck));
                Self::Folder(Arc::new(
                    Entries { visible: durable.clone(), durable, unsynced: Vec::new() }.into(),
                ))
            }
        }
    }
}

/// The parts of a path. Relative paths start at the root too.
pub(super) fn names(path: &Path) -> impl Iterator<Item = &str> {
    path.components().filter_map(|part| if let Component::Normal(name) = part { name.to_str() } else { None })
}
