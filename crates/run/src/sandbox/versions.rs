//! Where the files are that the secret's path has led to, as they are moved or get more names.

use super::mounts::path_of;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, makedev, statx};
use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

/// An older one stays hidden only where it last was.
const MAX_FOLLOWED_VERSIONS: usize = 8;
/// Linux does not say where a file's other names are. They are sought among this many of the entries nearest to it.
const MAX_SEARCHED_ENTRIES: usize = 20_000;

#[derive(Clone, Copy, PartialEq)]
pub struct Inode {
    pub device: u64,
    pub number: u64,
}

/// Each path, and the file that is there, if any.
pub type Places = BTreeMap<PathBuf, Option<Inode>>;

pub struct Versions {
    /// The latest first.
    followed: VecDeque<Version>,
    /// Has the places, and outlasts the sandbox, so that a fresh start knows them too.
    notes: File,
}

struct Version {
    inode: Inode,
    /// Linux tells where this is, whatever has been renamed since.
    handle: File,
    /// When it had last changed, and how many of its names were missing, after the last search.
    searched: Option<((i64, i64), u64)>,
}

impl Versions {
    /// Also gives the places that an earlier sandbox has left in the `notes`.
    pub fn recall(notes: File) -> (Self, Places) {
        let bytes = fs::read(path_of(&notes)).unwrap_or_default();
        let noted: Vec<(OsString, u64, u64)> = postcard::from_bytes(&bytes).unwrap_or_default();
        let (mut versions, mut places) = (Self { followed: VecDeque::new(), notes }, Places::new());
        for (path, device, number) in noted {
            let (path, inode) = (PathBuf::from(path), Some(Inode { device, number }));
            if inode_of(&path) == inode {
                versions.follow(&path);
                places.insert(path, inode);
            }
        }
        (versions, places)
    }

    /// Takes the file at `latest` for a version, and adds the names of all versions to the `places`.
    pub fn locate(&mut self, latest: &Path, places: &mut Places) {
        self.followed.retain(|it| it.handle.metadata().is_ok_and(|it| it.nlink() > 0));
        self.follow(latest);
        self.followed.iter_mut().for_each(|it| it.locate(latest, places));
        let noted =
            places.iter().filter_map(|(path, it)| it.map(|it| (path.as_os_str(), it.device, it.number)));
        let _ = postcard::to_stdvec(&Vec::from_iter(noted)).map(|it| self.notes.write_all_at(&it, 0));
    }

    fn follow(&mut self, file: &Path) {
        let how = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        if let Ok(handle) = rustix::fs::open(file, how, Mode::empty()).map(File::from)
            && let Some(inode) = handle.metadata().ok().and_then(regular)
        {
            let searched = self.followed.iter().find(|it| it.inode == inode).and_then(|it| it.searched);
            self.followed.retain(|it| it.inode != inode);
            self.followed.push_front(Version { inode, handle, searched });
            self.followed.truncate(MAX_FOLLOWED_VERSIONS);
        }
    }
}

impl Version {
    fn locate(&mut self, latest: &Path, places: &mut Places) {
        let inode = Some(self.inode);
        let place = fs::read_link(path_of(&self.handle)).ok().filter(|it| inode_of(it) == inode);
        places.extend(place.clone().map(|it| (it, inode)));
        let Ok(facts) = self.handle.metadata() else { return };
        let changed = (facts.ctime(), facts.ctime_nsec());
        let missing = |known: &Places| {
            facts.nlink().saturating_sub(known.values().filter(|it| **it == inode).count() as u64)
        };
        if missing(places) > 0 && self.searched != Some((changed, missing(places))) {
            for name in names_near(place.as_deref().unwrap_or(latest), self.inode) {
                places.insert(name, inode);
                if missing(places) == 0 {
                    break;
                }
            }
        }
        self.searched = Some((changed, missing(places)));
    }
}

/// Searches below each folder above `start` in turn, level by level, and stays on the file's own filesystem.
fn names_near(start: &Path, inode: Inode) -> impl Iterator<Item = PathBuf> {
    // This asks nothing of another filesystem, which may have stalled.
    let how = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT | AtFlags::SYMLINK_NOFOLLOW;
    let list = move |folder: PathBuf| {
        let found = statx(CWD, &folder, how, StatxFlags::empty()).ok()?;
        (makedev(found.stx_dev_major, found.stx_dev_minor) == inode.device)
            .then(|| fs::read_dir(folder).ok())?
    };
    let below = move |top: &Path| {
        let (mut folders, mut listing) = (VecDeque::from([top.to_owned()]), None::<fs::ReadDir>);
        std::iter::from_fn(move || {
            loop {
                let Some(Ok(entry)) = listing.as_mut().and_then(Iterator::next) else {
                    listing = list(folders.pop_front()?);
                    continue;
                };
                if entry.file_type().is_ok_and(|it| it.is_dir()) && !start.starts_with(entry.path()) {
                    folders.push_back(entry.path());
                }
                return Some(entry);
            }
        })
    };
    let entries = start.ancestors().skip(1).flat_map(below).take(MAX_SEARCHED_ENTRIES);
    entries
        .filter(move |it| it.ino() == inode.number)
        .map(|it| it.path())
        .filter(move |it| inode_of(it) == Some(inode))
}

/// `None` unless it is a regular file.
pub fn inode_of(file: &Path) -> Option<Inode> {
    fs::symlink_metadata(file).ok().and_then(regular)
}

fn regular(facts: fs::Metadata) -> Option<Inode> {
    facts.is_file().then(|| Inode { device: facts.dev(), number: facts.ino() })
}
