//! The machine's files, as the command sees them.
//!
//! A read-only bind mount shows them exactly, but would still let it connect to any Unix socket, and write to any named
//! pipe. So it is used only where [Landlock](super::outlets) refuses both. Elsewhere a folder is shown through an
//! overlay. That has inodes of its own, so its sockets and pipes lead nowhere.

use super::listed::{Listed, Original};
use super::mounts::{self, READ_ONLY, WRITABLE};
use super::outlets::Guard;
use crate::sys;
use anyhow::{Context, Result};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;
use std::{fs, io, thread};

/// An overlay remembers what it has looked up, so it misses files that are added or replaced below it.
const REFRESH_PERIOD: Duration = Duration::from_millis(500);
/// A refresh takes longer only on a filesystem that has stalled.
const REFRESH_PATIENCE: Duration = Duration::from_secs(5);

/// Asks for a refresh out of turn. The answer is that the inner sender is dropped.
#[derive(Default)]
pub struct Refresher(Option<Sender<Sender<()>>>);

impl Refresher {
    pub fn refresh(&self) {
        let (request, done) = mpsc::channel();
        drop(self.0.as_ref().map(move |it| it.send(request)));
        let _ = done.recv_timeout(REFRESH_PATIENCE);
    }
}

pub struct Machine {
    mount_points: BTreeSet<PathBuf>,
    /// Stands for `/` in the sandbox.
    root: PathBuf,
    /// The overlays' other layer.
    empty: OwnedFd,
    overlays: Vec<OwnedFd>,
    listed: Vec<Listed>,
    left_out: Vec<String>,
}

impl Machine {
    /// The secret's mounts have been `covered`.
    pub fn new(
        mount_points: BTreeSet<PathBuf>,
        root: &Path,
        empty: OwnedFd,
        covered: &BTreeSet<PathBuf>,
    ) -> Self {
        let left_out = covered
            .iter()
            .map(|it| format!("; {} is left out, since it holds the secret", it.display()))
            .collect();
        Self { mount_points, root: root.into(), empty, overlays: vec![], listed: vec![], left_out }
    }

    /// Shows an entry of `/` read-only, at the same path. What cannot be shown safely is left out.
    pub fn show(&mut self, path: &Path, guard: Guard) -> Result<()> {
        let may_bind = guard == Guard::Landlock;
        let target = self.target(path);
        let needs_overlay = fs::symlink_metadata(path).and_then(|metadata| {
            if !target.exists() {
                stand_in(path, &metadata, &target)?;
            }
            if metadata.is_file() || (metadata.is_dir() && may_bind) {
                return mounts::bind(path, READ_ONLY, &target).map(|()| false);
            }
            Ok(metadata.is_dir())
        });
        match needs_overlay {
            Ok(true) => return self.show_overlaid(path),
            Ok(false) => {}
            Err(error) => self.leave_out(path, &error),
        }
        Ok(())
    }

    /// Shows a folder's entries read-only, and lets the command make others beside them.
    pub fn show_as_scratch(&mut self, path: &Path) -> Result<()> {
        let target = self.target(path);
        let Some(real) = path.canonicalize().ok().filter(|real| fs::read_dir(real).is_ok()) else {
            return Ok(mounts::create("tmpfs", &[], WRITABLE, &target).map(drop)?);
        };
        // Each of these mounts covers the one before. Linux copies only from those that are in our namespace.
        let folder = mounts::copy(&real, READ_ONLY)?;
        mounts::attach(&folder, &target)?;
        let stand_ins = mounts::create("tmpfs", &[], WRITABLE, &target)?.root;
        self.show_overlaid(path)?;
        sys::restrict_mount(stand_ins.as_fd(), READ_ONLY, false)?;
        let original = Original { folder, shown_at: path.into(), empty: self.empty.try_clone()? };
        self.listed.push(Listed::mount(&target, original, &mounts::locate(&target)?)?);
        Ok(())
    }

    fn show_overlaid(&mut self, path: &Path) -> Result<()> {
        let mut below: Vec<PathBuf> = Vec::new();
        for point in self.mount_points.iter().filter(|point| point.starts_with(path) && *point != path) {
            if !below.last().is_some_and(|outer| point.starts_with(outer)) {
                below.push(point.clone());
            }
        }
        // The dot follows a link, which `/tmp` may be.
        let overlay = mounts::overlay(&path.join("."), &self.empty, &self.target(path));
        let rest = match overlay {
            Ok(overlay) => {
                self.overlays.push(overlay.settings);
                below
            }
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NODEV | Errno::PERM)) => {
                return Err(error).context("this machine refuses an overlay filesystem");
            }
            // In a user namespace, no overlay may uncover what a mount hides. So go down a level.
            Err(_) if !below.is_empty() => {
                let names = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.file_name());
                let ways = below.iter().filter_map(|point| point.strip_prefix(path).ok()?.iter().next());
                let names: BTreeSet<_> = names.chain(ways.map(Into::into)).collect();
                names.iter().map(|name| path.join(name)).collect()
            }
            Err(error) => {
                self.leave_out(path, &error);
                Vec::new()
            }
        };
        rest.iter().try_for_each(|path| self.show(path, Guard::Overlays))
    }

    fn target(&self, path: &Path) -> PathBuf {
        self.root.join(path.strip_prefix("/").unwrap_or(path))
    }

    fn leave_out(&mut self, path: &Path, error: &io::Error) {
        if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) {
            self.left_out.push(format!("; {} cannot be shown in the sandbox: {error}", path.display()));
        }
    }

    /// Starts a thread, which keeps our privileges, to follow the machine's changes. Gives what was left out.
    pub fn keep_fresh(mut self) -> io::Result<(String, Refresher)> {
        let (left_out, (refresher, requests)) = (self.left_out.concat(), mpsc::channel());
        let kept = refresher.clone();
        thread::Builder::new().spawn(move || {
            let _keeps_requests_open = kept;
            loop {
                let first = requests.recv_timeout(REFRESH_PERIOD);
                let _waiting = Vec::from_iter(first.into_iter().chain(requests.try_iter()));
                self.refresh();
            }
        })?;
        Ok((left_out, Refresher(Some(refresher))))
    }

    fn refresh(&mut self) {
        self.overlays.iter().for_each(mounts::forget_names);
        self.listed.iter_mut().for_each(Listed::refresh);
    }
}

/// Copies a symbolic link, or makes an empty file or folder to mount on.
pub fn stand_in(path: &Path, metadata: &fs::Metadata, target: &Path) -> io::Result<()> {
    if metadata.is_symlink() {
        symlink(fs::read_link(path)?, target)?;
    } else if metadata.is_file() {
        fs::File::create(target)?;
    } else if metadata.is_dir() {
        fs::create_dir(target)?;
        copy_owner_and_mode(metadata, target)?;
    }
    Ok(())
}

pub fn copy_owner_and_mode(metadata: &fs::Metadata, target: &Path) -> io::Result<()> {
    // A user namespace knows only its own user.
    let _ = lchown(target, Some(metadata.uid()), Some(metadata.gid()));
    fs::set_permissions(target, metadata.permissions())
}
