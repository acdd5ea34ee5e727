//! A folder in memory that stands for one of the machine's. Each entry that the machine has there is a read-only mount.
//!
//! The [scratch folders](super::scratch) are shown so.

use super::mounts::{self, READ_ONLY, WRITABLE, path_of};
use crate::sys;
use rustix::fs::{FileType, RenameFlags};
use rustix::mount::{self, FsPickFlags, UnmountFlags};
use rustix::thread::UnshareFlags;
use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

/// Of the machine's, in each folder. Linux allows a namespace 100,000 mounts.
const MAX_ENTRIES: usize = 40_000;

/// What a listed folder stands for.
pub struct Original {
    /// The machine's folder itself. Its sockets and pipes work, so it is covered, and only this leads there.
    pub folder: OwnedFd,
    /// In the sandbox.
    pub shown_at: PathBuf,
    /// The overlays' other layer.
    pub empty: OwnedFd,
}

pub struct Listed {
    original: Original,
    /// As the command has it.
    view: OwnedFd,
    writable: OwnedFd,
    entries: HashMap<OsString, Entry>,
    shown: HashMap<OsString, Shown>,
    /// When the machine's folder had last changed, at each of the last two listings. One is not enough, since a change
    /// just after it can have the same time.
    listed_at: [Option<(i64, i64)>; 2],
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
    has_own_overlay: bool,
}

impl Listed {
    /// Mounts it on `at`. `overlaid` shows the same folder through overlays.
    pub fn mount(at: &Path, original: Original, overlaid: &OwnedFd) -> io::Result<Self> {
        let view = mounts::create("tmpfs", &[], WRITABLE, at)?.root;
        let (writable, shown) = (mounts::copy(at, WRITABLE)?, HashMap::new());
        let entries = original.list()?;
        if entries.len() > MAX_ENTRIES {
            return Err(io::Error::other(format!(
                "it has over {MAX_ENTRIES} entries; move some into a folder"
            )));
        }
        let mut listed = Self { original, view, writable, entries, shown, listed_at: [None; 2] };
        for (name, &entry) in &listed.entries {
            match listed.add(name, name, entry, Some(overlaid)) {
                Ok(shown) => drop(listed.shown.insert(name.clone(), shown)),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => return Err(error),
                // It has gone or changed since it was listed, or is not ours to see.
                Err(_) => {}
            }
        }
        Ok(listed)
    }

    /// What fails is tried again at the folder's next change. A link that moves has its target throughout.
    pub fn refresh(&mut self) {
        for (name, _) in self.shown.iter().filter(|(_, shown)| shown.has_own_overlay) {
            let _ = mount::fspick(&self.view, name, FsPickFlags::FSPICK_CLOEXEC).map(mounts::forget_names);
        }
        let changed =
            fs::metadata(path_of(&self.original.folder)).ok().map(|it| (it.ctime(), it.ctime_nsec()));
        if self.listed_at != [changed; 2]
            && let Ok(entries) = self.original.list()
        {
            (self.entries, self.listed_at) = (entries, [self.listed_at[1], changed]);
            self.admit();
            self.replace();
            self.prune();
        }
    }

    /// Shows what is new. Each is mounted under another name first, or the command could meet the empty file that it is
    /// mounted on.
    fn admit(&mut self) {
        let mut mounted = Vec::new();
        for (name, &entry) in &self.entries {
            let interim = OsString::from(format!(".keelbox-arriving-{}", mounted.len()));
            match self.shown.get(name) {
                Some(shown) if shown.entry == entry => continue,
                Some(shown) if !shown.entry.is_folder && !entry.is_folder => {
                    if shown.entry.is_link != entry.is_link
                        && let Ok(shown) = self.add(name, &interim, entry, None)
                    {
                        mounted.push((interim, name.clone(), shown));
                    }
                    continue;
                }
                Some(_) => {
                    self.shown.remove(name);
                    self.remove(name);
                }
                None => {}
            }
            // A name that the command has taken stays its own.
            if fs::symlink_metadata(within(&self.view, name)).is_err()
                && self.shown.len() + mounted.len() < MAX_ENTRIES
                && let Ok(shown) = self.add(name, &interim, entry, None)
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
            mount::unmount(&self.original.shown_at, UnmountFlags::DETACH)?;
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
    fn replace(&mut self) {
        for (name, shown) in &mut self.shown {
            if let Some(&entry) = self.entries.get(name).filter(|it| **it != shown.entry)
                && !(entry.is_folder || shown.entry.is_folder)
                && entry.is_link == shown.entry.is_link
                && let Ok(file) = self.original.file(name)
                && mounts::replace(&file, &within(&self.view, name)).is_ok()
            {
                shown.entry = entry;
            }
        }
    }

    /// Takes out what has gone.
    fn prune(&mut self) {
        for (name, _) in Vec::from_iter(self.shown.extract_if(|name, _| !self.entries.contains_key(name))) {
            self.remove(&name);
        }
    }

    /// Mounts the machine's entry `name` as `shown_as`.
    fn add(
        &self,
        name: &OsStr,
        shown_as: &OsStr,
        entry: Entry,
        overlaid: Option<&OwnedFd>,
    ) -> io::Result<Shown> {
        let (made, at) = (within(&self.writable, shown_as), within(&self.view, shown_as));
        let mounted = if entry.is_folder {
            fs::create_dir(made)?;
            match overlaid {
                // One overlay serves them all, since each takes time to make, to refresh and to end.
                Some(overlaid) => mounts::bind(&within(overlaid, name), READ_ONLY, &at),
                None => {
                    mounts::overlay(&within(&self.original.folder, name), &self.original.empty, &at).map(drop)
                }
            }
        } else {
            let file = self.original.file(name)?;
            // A listing gives the type of what is mounted on.
            match rustix::fs::readlinkat(&file, "", []) {
                Ok(target) => rustix::fs::symlink(target, made)?,
                Err(_) => drop(fs::File::create_new(made)?),
            }
            mounts::attach(&file, &at)
        };
        let has_own_overlay = entry.is_folder && overlaid.is_none();
        mounted.map(|()| Shown { entry, has_own_overlay }).inspect_err(|_| self.remove(shown_as))
    }

    fn remove(&self, name: &OsStr) {
        let (made, at) = (within(&self.writable, name), within(&self.view, name));
        while mount::unmount(&at, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW).is_ok() {}
        let _ = fs::remove_file(&made).or_else(|_| fs::remove_dir(&made));
    }
}

impl Original {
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
    fn file(&self, name: &OsStr) -> io::Result<OwnedFd> {
        let file = mounts::copy(&within(&self.folder, name), READ_ONLY)?;
        match FileType::from_raw_mode(rustix::fs::fstat(&file)?.st_mode) {
            FileType::RegularFile | FileType::Symlink => Ok(file),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }
}

fn within(folder: &OwnedFd, name: &OsStr) -> PathBuf {
    Path::new(&path_of(folder)).join(name)
}
