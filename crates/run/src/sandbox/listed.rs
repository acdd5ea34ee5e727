//! A folder in memory that stands for one of the machine's. Each entry that the machine has there is a read-only mount.
//!
//! The [scratch folders](super::scratch) are shown so, and those on the way to [the secret](super::hidden).

use super::hidden::{Hidden, Trail};
use super::machine::copy_owner_and_mode;
use super::mounts::{self, READ_ONLY, WRITABLE, path_of};
use super::outlets::Guard;
use super::versions::Inode;
use crate::sys;
use rustix::fs::{FileType, RenameFlags};
use rustix::mount::{self, FsPickFlags, UnmountFlags};
use rustix::thread::UnshareFlags;
use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

/// Of the machine's, in each folder. Linux allows a namespace 100,000 mounts.
const MAX_ENTRIES: usize = 40_000;
/// In each folder. The oldest make way.
const MAX_RETIRED: usize = 64;

/// What a listed folder stands for.
pub struct Original {
    /// The machine's folder itself. Its sockets and pipes work, so it is covered, and only this leads there.
    pub folder: OwnedFd,
    /// On the machine, with no links in it.
    pub path: PathBuf,
    /// The outermost listed folder that holds this one, in the sandbox.
    pub top: PathBuf,
    pub guard: Guard,
}

/// What all listed folders share.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub hidden: Option<&'a Hidden>,
    /// The overlays' other layer.
    pub empty: &'a OwnedFd,
}

pub struct Listed {
    original: Original,
    /// As the command has it.
    view: OwnedFd,
    writable: OwnedFd,
    /// Lies beneath the view if there is a secret, and holds the mounts of the retired.
    cellar: Option<OwnedFd>,
    /// Listed folders that have been moved away. A process may be in one, and unmounting it would empty it.
    retired: Vec<(PathBuf, Listed)>,
    entries: HashMap<OsString, Entry>,
    shown: HashMap<OsString, Shown>,
    /// When the machine's folder had last changed, at each of the last two listings. One is not enough, since a change
    /// just after it can have the same time.
    listed_at: [Option<(i64, i64)>; 2],
    /// Whether what is shown may have to change.
    is_due: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    /// No other file can get it while this one is mounted.
    inode: u64,
    is_folder: bool,
    is_link: bool,
}

struct Shown {
    entry: Entry,
    means: Means,
}

enum Means {
    Bound,
    OwnOverlay,
    Listed(Box<Listed>),
}

impl Setting<'_> {
    fn has(&self, test: impl FnOnce(&Trail) -> bool) -> bool {
        self.hidden.is_some_and(|it| test(&it.trail))
    }

    /// Whether to list the machine's folder `path`, which is at `found`.
    pub fn lists(&self, path: &Path, found: &Path) -> bool {
        self.has(|trail| trail.passes(path)) && fs::read_dir(found).is_ok_and(|it| it.count() <= MAX_ENTRIES)
    }
}

impl Listed {
    /// Mounts it on `at`. `overlaid` may show the same folder through overlays.
    pub fn mount(
        at: &Path,
        original: Original,
        overlaid: Option<OwnedFd>,
        setting: Setting,
    ) -> io::Result<Self> {
        let cover = || mounts::create("tmpfs", &[], WRITABLE, at).map(|it| it.root);
        let (cellar, view) = (setting.hidden.map(|_| cover()).transpose()?, cover()?);
        let (writable, shown) = (mounts::copy(at, WRITABLE)?, HashMap::new());
        let entries = original.list()?;
        if entries.len() > MAX_ENTRIES {
            return Err(io::Error::other(format!(
                "it has over {MAX_ENTRIES} entries; move some into a folder"
            )));
        }
        let mut listed = Self {
            original,
            view,
            writable,
            cellar,
            retired: vec![],
            entries,
            shown,
            listed_at: [None; 2],
            is_due: false,
        };
        for (name, &entry) in &listed.entries {
            match listed.add(name, name, entry, overlaid.as_ref(), setting) {
                Ok(shown) => drop(listed.shown.insert(name.clone(), shown)),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => return Err(error),
                // It has gone or changed since it was listed, or is not ours to see.
                Err(_) => {}
            }
        }
        Ok(listed)
    }

    /// Gives it the original's owner and mode, and keeps the command from adding to it.
    pub fn seal(self) -> io::Result<Self> {
        let root = within(&self.writable, ".".as_ref());
        copy_owner_and_mode(&fs::metadata(path_of(&self.original.folder))?, &root)?;
        sys::restrict_mount(self.view.as_fd(), READ_ONLY, false).map(|()| self)
    }

    /// Takes one step of a refresh, here and in the listed folders below.
    pub fn visit(&mut self, step: &impl Fn(&mut Self)) {
        step(self);
        for shown in self.shown.values_mut() {
            if let Means::Listed(below) = &mut shown.means {
                below.visit(step);
            }
        }
    }

    /// The first step. What fails in any of them is tried again at the folder's next change.
    pub fn list(&mut self) {
        for (name, _) in self.shown.iter().filter(|(_, shown)| matches!(shown.means, Means::OwnOverlay)) {
            let _ = mount::fspick(&self.view, name, FsPickFlags::FSPICK_CLOEXEC).map(mounts::forget_names);
        }
        let changed =
            fs::metadata(path_of(&self.original.folder)).ok().map(|it| (it.ctime(), it.ctime_nsec()));
        self.is_due = false;
        if self.listed_at != [changed; 2]
            && let Ok(entries) = self.original.list()
        {
            (self.entries, self.listed_at, self.is_due) = (entries, [self.listed_at[1], changed], true);
        }
    }

    pub fn note_new_trail(&mut self) {
        self.is_due = true;
    }

    /// Shows what is new. Each is mounted under another name first, or the command could meet the empty file that it is
    /// mounted on.
    pub fn admit(&mut self, setting: Setting) {
        let mut mounted = Vec::new();
        for (name, &entry) in self.entries.iter().take_while(|_| self.is_due) {
            let (path, found) = (self.original.path.join(name), within(&self.original.folder, name));
            let interim = OsString::from(format!(".keelbox-arriving-{}", mounted.len()));
            match self.shown.get(name) {
                Some(shown) if shown.entry == entry && entry.is_folder => {
                    // A process may be in that folder, so the old mount stays below.
                    if !matches!(shown.means, Means::Listed(_))
                        && setting.lists(&path, &found)
                        && let Ok(shown) = self.add(name, &interim, entry, None, setting)
                    {
                        if let Means::Listed(below) = &shown.means
                            && below.move_to(&within(&self.view, name)).is_ok()
                        {
                            self.shown.insert(name.clone(), shown);
                        }
                        self.remove(&interim);
                    }
                    continue;
                }
                Some(shown) if !shown.entry.is_folder && !entry.is_folder => {
                    if shown.entry.is_link != entry.is_link
                        && let Ok(shown) = self.add(name, &interim, entry, None, setting)
                    {
                        mounted.push((interim, name.clone(), shown));
                    }
                    continue;
                }
                Some(_) => {
                    let retired = self.shown.remove(name).and_then(|shown| self.retire(name, shown));
                    self.retired.extend(retired);
                }
                None => {}
            }
            // A name that the command has taken stays its own.
            if fs::symlink_metadata(within(&self.view, name)).is_err()
                && self.shown.len() + mounted.len() < MAX_ENTRIES
                && !setting.has(|trail| trail.expects(&path))
                && let Ok(shown) = self.add(name, &interim, entry, None, setting)
            {
                mounted.push((interim, name.clone(), shown));
            }
        }
        if !mounted.is_empty() {
            self.rename(mounted);
        }
    }

    fn rename(&mut self, mounted: Vec<(OsString, OsString, Shown)>) {
        let interims: Vec<_> = mounted.iter().map(|(interim, ..)| interim.clone()).collect();
        let rename = || -> io::Result<()> {
            // Linux renames a mount point only for a thread whose own namespace has no mount there.
            sys::unshare(UnshareFlags::NEWNS)?;
            mount::unmount(&self.original.top, UnmountFlags::DETACH)?;
            for (interim, name, shown) in mounted {
                let folder = &self.writable;
                let how = if self.shown.contains_key(&name) {
                    RenameFlags::EXCHANGE
                } else {
                    RenameFlags::NOREPLACE
                };
                if rustix::fs::renameat_with(folder, interim, folder, &name, how).is_ok() {
                    self.shown.insert(name, shown);
                }
            }
            Ok(())
        };
        thread::scope(|scope| drop(thread::Builder::new().spawn_scoped(scope, rename)));
        interims.iter().for_each(|interim| self.remove(interim));
    }

    /// Follows the files and links that have been replaced by their like.
    pub fn replace(&mut self, setting: Setting) {
        for (name, shown) in self.shown.iter_mut().take_while(|_| self.is_due) {
            if let Some(&entry) = self.entries.get(name).filter(|it| **it != shown.entry)
                && !(entry.is_folder || shown.entry.is_folder)
                && entry.is_link == shown.entry.is_link
                && let Ok(file) = self.original.file(name, setting)
                && mounts::replace(&file, &within(&self.view, name)).is_ok()
            {
                shown.entry = entry;
            }
        }
    }

    /// Takes out what has gone, or has become the secret.
    pub fn prune(&mut self, setting: Setting) {
        self.clear_cellar();
        if !self.is_due {
            return;
        }
        let has_gone = |name: &OsString, _: &mut Shown| {
            !self.entries.contains_key(name) || setting.has(|it| it.hides(&self.original.path.join(name)))
        };
        for (name, shown) in Vec::from_iter(self.shown.extract_if(has_gone)) {
            self.retired.extend(self.retire(&name, shown));
        }
    }

    /// Takes an entry out. A listed folder goes to the cellar, and is given back with its place there.
    fn retire(&self, name: &OsStr, shown: Shown) -> Option<(PathBuf, Self)> {
        let mut retired = None;
        if let (Means::Listed(below), Some(cellar)) = (shown.means, &self.cellar) {
            let place = within(cellar, below.view.as_raw_fd().to_string().as_ref());
            retired = fs::create_dir_all(&place)
                .and_then(|()| below.move_to(&place))
                .ok()
                .map(|()| (place, *below));
        }
        self.remove(name);
        retired
    }

    /// Unmounts the retired folders that have been deleted, or are too many.
    fn clear_cellar(&mut self) {
        let mut cleared = Vec::from_iter(self.retired.extract_if(.., |(_, it)| it.original.is_deleted()));
        cleared.extend(self.retired.drain(..self.retired.len().saturating_sub(MAX_RETIRED)));
        for (place, _) in cleared {
            unmount_all(&place);
            let _ = fs::remove_dir(place);
        }
    }

    fn move_to(&self, place: &Path) -> io::Result<()> {
        mounts::attach(self.cellar.as_ref().unwrap_or(&self.view), place)
    }

    /// Stops following this path of the machine's, if it is one of the entries.
    pub fn let_go(&mut self, path: &Path) {
        self.shown.retain(|name, _| self.original.path.join(name) != path);
    }

    /// Mounts the machine's entry `name` as `shown_as`.
    fn add(
        &self,
        name: &OsStr,
        shown_as: &OsStr,
        entry: Entry,
        overlaid: Option<&OwnedFd>,
        setting: Setting,
    ) -> io::Result<Shown> {
        let (made, at) = (within(&self.writable, shown_as), within(&self.view, shown_as));
        let mounted = if entry.is_folder {
            fs::create_dir(made)?;
            self.original.mount_folder(name, &at, overlaid, setting)
        } else {
            let file = self.original.file(name, setting)?;
            // A listing gives the type of what is mounted on.
            match rustix::fs::readlinkat(&file, "", []) {
                Ok(target) => rustix::fs::symlink(target, made)?,
                Err(_) => drop(fs::File::create_new(made)?),
            }
            mounts::attach(&file, &at).map(|()| Means::Bound)
        };
        mounted.map(|means| Shown { entry, means }).inspect_err(|_| self.remove(shown_as))
    }

    fn remove(&self, name: &OsStr) {
        let (made, at) = (within(&self.writable, name), within(&self.view, name));
        unmount_all(&at);
        let _ = fs::remove_file(&made).or_else(|_| fs::remove_dir(&made));
    }
}

impl Original {
    fn is_deleted(&self) -> bool {
        rustix::fs::fstat(&self.folder).is_ok_and(|it| it.st_nlink == 0)
    }

    /// Without sockets, pipes and devices.
    fn list(&self) -> io::Result<HashMap<OsString, Entry>> {
        let mut entries = HashMap::new();
        for entry in fs::read_dir(path_of(&self.folder))? {
            let entry = entry?;
            if let Ok(kind) = entry.file_type()
                && (kind.is_dir() || kind.is_file() || kind.is_symlink())
            {
                let (is_folder, is_link) = (kind.is_dir(), kind.is_symlink());
                entries.insert(entry.file_name(), Entry { inode: entry.ino(), is_folder, is_link });
            }
        }
        Ok(entries)
    }

    /// A mount of a file or link. A pipe may have taken its name since it was listed.
    fn file(&self, name: &OsStr, setting: Setting) -> io::Result<OwnedFd> {
        let (file, path) = (mounts::copy(&within(&self.folder, name), READ_ONLY)?, self.path.join(name));
        let facts = rustix::fs::fstat(&file)?;
        let inode = Inode { device: facts.st_dev, number: facts.st_ino };
        let is_shown = match FileType::from_raw_mode(facts.st_mode) {
            // This folder may have been renamed, so the path is not enough.
            _ if setting.has(|trail| trail.hides(&path) || trail.has(inode)) => false,
            FileType::Symlink => {
                let target = rustix::fs::readlinkat(&file, "", [])?;
                !setting.has(|trail| !trail.allows_link(&path, OsStr::from_bytes(target.as_bytes()).as_ref()))
            }
            kind => kind.is_file(),
        };
        if is_shown { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    fn mount_folder(
        &self,
        name: &OsStr,
        at: &Path,
        overlaid: Option<&OwnedFd>,
        setting: Setting,
    ) -> io::Result<Means> {
        let (path, found) = (self.path.join(name), within(&self.folder, name));
        let (mask, overlaid) =
            (setting.hidden.and_then(|it| it.mask(&path)), overlaid.map(|it| within(it, name)));
        if setting.lists(&path, &found) {
            let original = Self { folder: mounts::locate(&found)?, path, top: self.top.clone(), ..*self };
            let below =
                Listed::mount(at, original, overlaid.and_then(|it| mounts::locate(&it).ok()), setting)?;
            Ok(Means::Listed(below.seal()?.into()))
        } else if self.guard == Guard::Landlock && mask.is_none() {
            mounts::bind(&found, READ_ONLY, at).map(|()| Means::Bound)
        } else if let Some(overlaid) = overlaid {
            // One overlay serves them all, since each takes time to make, to refresh and to end.
            mounts::bind(&overlaid, READ_ONLY, at).map(|()| Means::Bound)
        } else {
            mounts::overlay(&found, setting.empty, mask, at).map(|_| Means::OwnOverlay)
        }
    }
}

fn unmount_all(at: &Path) {
    while mount::unmount(at, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW).is_ok() {}
}

fn within(folder: &OwnedFd, name: &OsStr) -> PathBuf {
    Path::new(&path_of(folder)).join(name)
}
