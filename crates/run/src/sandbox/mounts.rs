//! Making mounts, and listing the machine's.

use crate::sys;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{
    self, FsMountFlags, FsOpenFlags, MountAttrFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags,
};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io};

pub const DEVICES: MountAttrFlags = MountAttrFlags::MOUNT_ATTR_NOSUID;
pub const WRITABLE: MountAttrFlags = DEVICES.union(MountAttrFlags::MOUNT_ATTR_NODEV);
pub const READ_ONLY: MountAttrFlags = WRITABLE.union(MountAttrFlags::MOUNT_ATTR_RDONLY);

/// Without an upper layer, an overlay takes two lower ones. These are the ways to join them, the best first.
///
/// If the second is only for data, inodes keep their numbers. Before Linux 6.16 that takes `metacopy`, and so root.
/// Otherwise a folder gets a new number whenever it has been forgotten. `xino` would give it one that JavaScript
/// rounds, or that another of btrfs's subvolumes has.
const LAYERINGS: [(&str, (&str, &str)); 3] =
    [("::", ("userxattr", "")), ("::", ("metacopy", "on")), (":", ("xino", "off"))];

pub struct Mount {
    pub root: OwnedFd,
    /// Reconfigures the filesystem.
    pub settings: OwnedFd,
}

/// Mounts a new filesystem. An option with an empty value is a flag.
pub fn create(kind: &str, options: &[(&str, &str)], flags: MountAttrFlags, at: &Path) -> io::Result<Mount> {
    let settings = mount::fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for &(key, value) in options {
        match value {
            "" => mount::fsconfig_set_flag(&settings, key)?,
            _ => mount::fsconfig_set_string(&settings, key, value)?,
        }
    }
    mount::fsconfig_create(&settings)?;
    let root = mount::fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, flags)?;
    attach(&root, at)?;
    Ok(Mount { root, settings })
}

/// Shows a folder read-only, without the mounts below it, and with inodes that are not the machine's own.
pub fn overlay(folder: &Path, empty: &OwnedFd, at: &Path) -> io::Result<Mount> {
    /// The kernel logs each refusal, so a way that has lost to a later one is not tried again.
    static FIRST_WAY: AtomicUsize = AtomicUsize::new(0);
    let (folder, mut way) = (locate(folder)?, FIRST_WAY.load(Relaxed));
    loop {
        let (separator, option) = LAYERINGS[way];
        let layers = [path_of(&folder), path_of(empty)].join(separator);
        match create("overlay", &[("lowerdir", &layers), option], READ_ONLY, at) {
            Err(error)
                if matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::PERM))
                    && way + 1 < LAYERINGS.len() =>
            {
                way += 1
            }
            made => return made.inspect(|_| FIRST_WAY.store(way, Relaxed)),
        }
    }
}

/// Reconfiguring a filesystem, even with no change, drops every name that is not in use.
pub fn forget_names(settings: impl AsFd) {
    // Without the flag it asks to be writable. An overlay refuses that, and `settings` is then of no more use.
    let _ = mount::fsconfig_set_flag(&settings, "ro").and_then(|()| mount::fsconfig_reconfigure(&settings));
}

/// Shows a file, a link, or a folder with the mounts below it, in a second place.
pub fn bind(source: &Path, flags: MountAttrFlags, at: &Path) -> io::Result<()> {
    attach(&copy(source, flags)?, at)
}

/// The first half of [`bind`].
pub fn copy(source: &Path, flags: MountAttrFlags) -> io::Result<OwnedFd> {
    let how = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
    let tree = mount::open_tree(CWD, source, how | OpenTreeFlags::AT_SYMLINK_NOFOLLOW)?;
    sys::restrict_mount(tree.as_fd(), flags, true)?;
    Ok(tree)
}

/// Takes the place of the mount at `at`, which is never left bare.
pub fn replace(root: &OwnedFd, at: &Path) -> io::Result<()> {
    let how = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_BENEATH;
    mount::move_mount(root, "", CWD, at, how)?;
    Ok(mount::unmount(at, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW)?)
}

/// A way to a folder that still works once it is covered.
pub fn locate(folder: &Path) -> io::Result<OwnedFd> {
    let how = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::open(folder, how, Mode::empty())?)
}

pub fn attach(root: &OwnedFd, at: &Path) -> io::Result<()> {
    Ok(mount::move_mount(root, "", CWD, at, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

/// A short name for an open file, which needs no escaping in a mount option.
pub fn path_of(file: &impl AsRawFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// One of the mounts of this namespace.
#[derive(PartialEq)]
pub struct Mounted {
    pub device: u64,
    pub point: PathBuf,
}

/// From `proc_pid_mountinfo(5)`.
#[allow(clippy::disallowed_methods, reason = "the simulator runs no sandbox")]
pub fn table() -> io::Result<Vec<Mounted>> {
    let row = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ');
        let (major, minor) = str::from_utf8(fields.nth(2)?).ok()?.split_once(':')?;
        let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
        Some(Mounted { device, point: unescape(fields.nth(1)?) })
    };
    Ok(fs::read("/proc/self/mountinfo")?.split(|&byte| byte == b'\n').filter_map(row).collect())
}

/// Covers every mount of these filesystems, and gives their places. A user namespace may not unmount them.
pub fn cover(devices: &BTreeSet<u64>) -> io::Result<BTreeSet<PathBuf>> {
    let (mut covered, mut last) = (BTreeSet::new(), Vec::new());
    loop {
        let found = Vec::from_iter(table()?.into_iter().filter(|it| devices.contains(&it.device)));
        // Else a folder above one may have been renamed meanwhile.
        if found == last {
            return Ok(covered);
        }
        for Mounted { device, point } in &found {
            match fs::symlink_metadata(point) {
                Ok(top) if top.dev() != *device => continue,
                Ok(top) if top.is_dir() => drop(create("tmpfs", &[("mode", "755")], READ_ONLY, point)?),
                Ok(_) => take_file_away(point)?,
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                Err(error) => return Err(io::Error::other(format!("{}: {error}", point.display()))),
            }
            covered.insert(point.clone());
        }
        last = found;
    }
}

/// A cover would rest on the file itself, and Linux drops it when that is deleted or replaced under its first name.
fn take_file_away(point: &Path) -> io::Result<()> {
    mount::unmount(point, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW).map_err(|error| {
        io::Error::other(format!(
            "{} is a mount of a single file, which only the machine's root can hide ({error}); mount its \
             folder instead",
            point.display()
        ))
    })
}

/// The table writes a space, tab, newline or backslash as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}
