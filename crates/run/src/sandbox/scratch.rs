//! `/tmp` and `/dev/shm`: folders in memory, in which each entry that the machine has there is a read-only mount.
//!
//! So the command can add to them, and cannot change, replace or remove anything of the machine's. Such a change would
//! seem to work, and be gone at the next run.

use super::mounts::{self, READ_ONLY, WRITABLE, path_of};
use crate::sys;
use anyhow::{Result, ensure};
use rustix::fs::{FileType, RenameFlags};
use rustix::mount::{self, FsPickFlags, UnmountFlags};
use rustix::thread::UnshareFlags;
use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io, thread};

pub const FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];
/// Of the machine's, in each folder. Linux allows a namespace 100,000 mounts.
const MAX_ENTRIES: usize = 40_000;

pub struct Scratch {
    own: OwnedFd,
    /// The machine's folder itself. Its sockets and pipes work, so it is covered, and only this leads there.
    machines: OwnedFd,
    shown: HashMap<OsString, Shown>,
    /// It takes the secret's file out, if that is here or below.
    mask: Option<OwnedFd>,
    /// When the machine's folder had last changed, at each of the last two listings. One is not enough, since a change
    /// just after it can have the same time.
    listed_at: [Option<(i64, i64)>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    /// No other file can get it while this one is mounted.
    inode: u64,
    is_folder: bool,
}

struct Shown {
    entry: Entry,
    has_own_overlay: bool,
}

impl Scratch {
    /// Mounts it on `at`, where the machine's folder is shown through overlays. Under those is `machines`.
    pub fn cover(at: &Path, machines: OwnedFd, mask: Option<OwnedFd>) -> Result<Self> {
        let overlaid = mounts::locate(at)?;
        let own = mounts::create("tmpfs", &[], WRITABLE, at)?.root;
        let mut scratch = Self { own, machines, shown: HashMap::new(), mask, listed_at: [None; 2] };
        let entries = scratch.list()?;
        ensure!(entries.len() <= MAX_ENTRIES, "it has over {MAX_ENTRIES} entries; move some into a folder");
        for (name, entry) in entries {
            // One overlay serves them all, since each takes time to make, to refresh and to end.
            let mount = |at: &Path| match entry.is_folder {
                true => mounts::bind(&within(&overlaid, &name), READ_ONLY, at),
                false => mounts::attach(&scratch.file(&name)?, at),
            };
            match scratch.add(&name, entry, mount) {
                Ok(()) => drop(scratch.shown.insert(name, Shown { entry, has_own_overlay: false })),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => return Err(error.into()),
                // It has gone or changed since it was listed, or is not ours to see.
                Err(_) => {}
            }
        }
        Ok(scratch)
    }

    /// Follows what the machine has added, replaced and removed. What fails is tried again at its next change.
    pub fn refresh(&mut self, empty: &OwnedFd) -> io::Result<()> {
        for (name, _) in self.shown.iter().filter(|(_, shown)| shown.has_own_overlay) {
            let _ = mount::fspick(&self.own, name, FsPickFlags::FSPICK_CLOEXEC).map(mounts::forget_names);
        }
        let changed = fs::metadata(path_of(&self.machines)).map(|it| Some((it.ctime(), it.ctime_nsec())))?;
        if self.listed_at == [changed; 2] {
            return Ok(());
        }
        let mut listed = self.list()?;
        self.listed_at = [self.listed_at[1], changed];
        for (name, mut shown) in std::mem::take(&mut self.shown) {
            match listed.get(&name) {
                Some(&entry) if entry == shown.entry => {}
                Some(&entry) if !entry.is_folder && !shown.entry.is_folder => {
                    if self.file(&name).and_then(|it| mounts::replace(&it, &within(&self.own, &name))).is_ok()
                    {
                        shown.entry = entry;
                    }
                }
                _ => {
                    self.remove(&name);
                    continue;
                }
            }
            self.shown.insert(name, shown);
        }
        // A name that the command has taken stays its own.
        listed.retain(|name, _| {
            !self.shown.contains_key(name) && fs::symlink_metadata(within(&self.own, name)).is_err()
        });
        self.admit(listed, empty)
    }

    /// Each is mounted under another name first, or the command could meet the empty file that it is mounted on.
    fn admit(&mut self, entries: HashMap<OsString, Entry>, empty: &OwnedFd) -> io::Result<()> {
        let mut mounted = Vec::new();
        for (name, entry) in entries.into_iter().take(MAX_ENTRIES - self.shown.len()) {
            let interim = OsString::from(format!(".keelbox-arriving-{}", mounted.len()));
            let mount = |at: &Path| match entry.is_folder {
                true => mounts::overlay(
                    &within(&self.machines, &name),
                    empty,
                    self.mask_of(&name).map(|it| mounts::locate(&it)).transpose()?,
                    at,
                )
                .map(drop),
                false => mounts::attach(&self.file(&name)?, at),
            };
            if self.add(&interim, entry, mount).is_ok() {
                mounted.push((interim, name, entry));
            }
        }
        if mounted.is_empty() {
            return Ok(());
        }
        let rename = || {
            // Linux renames a mount point only for a thread whose own namespace has no mount there.
            sys::unshare(UnshareFlags::NEWNS)?;
            FOLDERS.iter().try_for_each(|folder| mount::unmount(*folder, UnmountFlags::DETACH))?;
            for (interim, name, entry) in &mounted {
                if rustix::fs::renameat_with(&self.own, interim, &self.own, name, RenameFlags::NOREPLACE)
                    .is_ok()
                {
                    self.shown
                        .insert(name.clone(), Shown { entry: *entry, has_own_overlay: entry.is_folder });
                }
            }
            Ok(())
        };
        let renamed = thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, rename)?.join().expect("it does not panic")
        });
        mounted.iter().for_each(|(interim, ..)| self.remove(interim));
        renamed
    }

    /// Without sockets, pipes and devices.
    fn list(&self) -> io::Result<HashMap<OsString, Entry>> {
        let mut entries = HashMap::new();
        for entry in fs::read_dir(path_of(&self.machines))? {
            let entry = entry?;
            if let Ok(kind) = entry.file_type()
                && (kind.is_dir() || kind.is_file() || kind.is_symlink())
                && (kind.is_dir() || self.mask_of(&entry.file_name()).is_none())
            {
                entries.insert(entry.file_name(), Entry { inode: entry.ino(), is_folder: kind.is_dir() });
            }
        }
        Ok(entries)
    }

    fn mask_of(&self, name: &OsStr) -> Option<PathBuf> {
        self.mask.as_ref().map(|mask| within(mask, name)).filter(|it| it.exists())
    }

    /// A mount of a file or link of the machine's. A pipe may have taken its name since it was listed.
    fn file(&self, name: &OsStr) -> io::Result<OwnedFd> {
        let file = mounts::copy(&within(&self.machines, name), READ_ONLY)?;
        match FileType::from_raw_mode(rustix::fs::fstat(&file)?.st_mode) {
            FileType::RegularFile | FileType::Symlink => Ok(file),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    fn add(&self, name: &OsStr, entry: Entry, mount: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let at = within(&self.own, name);
        if entry.is_folder { fs::create_dir(&at) } else { fs::File::create_new(&at).map(drop) }?;
        mount(&at).inspect_err(|_| self.remove(name))
    }

    fn remove(&self, name: &OsStr) {
        let at = within(&self.own, name);
        let _ = mount::unmount(&at, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
        let _ = fs::remove_file(&at).or_else(|_| fs::remove_dir(&at));
    }
}

/// Where a scratch folder shows this path of the machine's, if one does. `/tmp` may be a link.
pub fn shown_at(real: &Path) -> Option<PathBuf> {
    FOLDERS
        .iter()
        .map(Path::new)
        .find_map(|own| Some(own.join(real.strip_prefix(own.canonicalize().ok()?).ok()?)))
}

fn within(folder: &OwnedFd, name: &OsStr) -> PathBuf {
    Path::new(&path_of(folder)).join(name)
}

/// A folder of the machine's, such as `/tmp/user/1000`, can take no temporary files.
pub fn take_temporary_files(command: &mut Command) {
    let folder = PathBuf::from(env::var_os("TMPDIR").unwrap_or_default());
    let is_own = super::lasts(&folder) || FOLDERS.iter().any(|own| folder == Path::new(own));
    if folder.is_absolute() && !is_own && folder.is_dir() {
        command.env("TMPDIR", "/tmp");
    }
}
