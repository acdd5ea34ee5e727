//! The machine's files, as the command sees them.
//!
//! A read-only bind mount would still let it connect to any Unix socket, and write to any named pipe. Both are
//! found by inode, and an overlay has inodes of its own. So every folder is shown through an overlay, in which
//! sockets and pipes are there but lead nowhere.

use super::mounts::{self, READ_ONLY, WRITABLE, path_of};
use anyhow::{Context, Result};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

/// An overlay remembers what it has looked up, so it misses files that are added or replaced below it.
const REFRESH_PERIOD: Duration = Duration::from_millis(500);

/// Folders in these keep their inode numbers, where others get a new one each time that their overlay has forgotten them.
/// It takes `xino`, which suits few of the machine's files: it gives them numbers that JavaScript rounds, and gives
/// btrfs's subvolumes the same one.
const SCRATCH_FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];

/// For all the files of private folders that no overlay can show. The rest of them are read-only.
const MAX_COPIED_BYTES: u64 = 16 << 20;

pub struct Machine {
    mount_points: BTreeSet<PathBuf>,
    /// Stands for `/` in the sandbox.
    root: PathBuf,
    /// Holds the overlays' other layers.
    layers: PathBuf,
    overlays: Vec<OwnedFd>,
    left_out: Vec<String>,
    copied_bytes: u64,
}

impl Machine {
    pub fn new(mount_points: BTreeSet<PathBuf>, root: &Path, layers: &Path) -> io::Result<Self> {
        fs::create_dir(layers.join("empty"))?;
        Ok(Self {
            mount_points,
            root: root.into(),
            layers: layers.into(),
            overlays: vec![],
            left_out: vec![],
            copied_bytes: 0,
        })
    }

    /// Shows a file or folder read-only, at the same path. What cannot be shown safely is left out.
    pub fn show(&mut self, path: &Path) -> Result<()> {
        self.show_as(path, false)
    }

    fn show_as(&mut self, path: &Path, private: bool) -> Result<()> {
        let target = self.target(path);
        let shown = fs::symlink_metadata(path).and_then(|metadata| {
            if !target.exists() {
                stand_in(path, &metadata, &target)?;
            }
            if metadata.is_file() && !(private && self.copy(path, &metadata, &target)) {
                mounts::bind(path, READ_ONLY, &target)?;
            }
            Ok(metadata.is_dir())
        });
        match shown {
            Ok(true) => return self.show_folder(path, private),
            Ok(false) => {}
            Err(error) => self.leave_out(path, &error),
        }
        Ok(())
    }

    /// Says whether the file has been copied.
    fn copy(&mut self, path: &Path, metadata: &fs::Metadata, target: &Path) -> bool {
        let is_copied =
            self.copied_bytes + metadata.len() <= MAX_COPIED_BYTES && fs::copy(path, target).is_ok();
        if is_copied {
            self.copied_bytes += metadata.len();
            let _ = metadata.modified().and_then(|time| fs::File::open(target)?.set_modified(time));
            let _ = imitate(metadata, target);
        }
        is_copied
    }

    /// Shows a folder that can be written, though not the mounts below it. The changes stay in the sandbox.
    pub fn show_private_copy(&mut self, path: &Path) -> Result<()> {
        // It is empty, and open to anyone, if the machine has none.
        mounts::create("tmpfs", &[], WRITABLE, &self.target(path))?;
        if let Ok(metadata) = fs::metadata(path) {
            imitate(&metadata, &self.target(path))?;
        }
        self.show_folder(path, true)
    }

    /// Whether a folder has been shown.
    pub fn has(&self, path: &Path) -> bool {
        self.target(path).is_dir()
    }

    fn show_folder(&mut self, path: &Path, private: bool) -> Result<()> {
        let mut below: Vec<PathBuf> = Vec::new();
        for point in self.mount_points.iter().filter(|point| point.starts_with(path) && *point != path) {
            if !below.last().is_some_and(|outer| point.starts_with(outer)) {
                below.push(point.clone());
            }
        }
        let rest = match self.overlay(path, private) {
            Ok(()) => below,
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
        rest.iter().try_for_each(|path| self.show_as(path, private && !self.mount_points.contains(path)))
    }

    fn overlay(&mut self, path: &Path, private: bool) -> io::Result<()> {
        let folder = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let (lower, layer) = (path_of(&folder), |name: &str| format!("{}/{name}", self.layers.display()));
        let mount = if private {
            let [upper, work] =
                ["upper", "work"].map(|role| layer(&format!("{role}-{}", self.overlays.len())));
            [&upper, &work].into_iter().try_for_each(fs::create_dir_all)?;
            imitate(&fs::metadata(&lower)?, Path::new(&upper))?;
            let xino = if SCRATCH_FOLDERS.iter().any(|it| path.starts_with(it)) { "on" } else { "off" };
            let options = [
                ("lowerdir", &*lower),
                ("upperdir", &upper),
                ("workdir", &work),
                ("userxattr", ""),
                ("xino", xino),
            ];
            mounts::create("overlay", &options, WRITABLE, &self.target(path))?
        } else {
            // Without an upper layer, it takes two lower ones.
            let lower = format!("{lower}:{}", layer("empty"));
            mounts::create(
                "overlay",
                &[("lowerdir", &lower), ("xino", "off")],
                READ_ONLY,
                &self.target(path),
            )?
        };
        self.overlays.push(mount.settings);
        Ok(())
    }

    fn target(&self, path: &Path) -> PathBuf {
        self.root.join(path.strip_prefix("/").unwrap_or(path))
    }

    fn leave_out(&mut self, path: &Path, error: &io::Error) {
        if !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied) {
            self.left_out.push(format!("; {} cannot be shown in the sandbox: {error}", path.display()));
        }
    }

    /// Starts a thread, which keeps our privileges, to make the overlays forget. Gives what was left out.
    pub fn keep_fresh(self) -> io::Result<String> {
        thread::Builder::new().spawn(move || {
            loop {
                thread::sleep(REFRESH_PERIOD);
                for overlay in &self.overlays {
                    // Reconfiguring, even with no change, drops every name that is not in use.
                    let _ = rustix::mount::fsconfig_reconfigure(overlay);
                }
            }
        })?;
        Ok(self.left_out.concat())
    }
}

/// Copies a symbolic link, or makes an empty file or folder to mount on.
fn stand_in(path: &Path, metadata: &fs::Metadata, target: &Path) -> io::Result<()> {
    if metadata.is_symlink() {
        symlink(fs::read_link(path)?, target)?;
    } else if metadata.is_file() {
        fs::File::create(target)?;
    } else if metadata.is_dir() {
        fs::create_dir(target)?;
        imitate(metadata, target)?;
    }
    Ok(())
}

fn imitate(metadata: &fs::Metadata, target: &Path) -> io::Result<()> {
    // A user namespace knows only its own user.
    let _ = lchown(target, Some(metadata.uid()), Some(metadata.gid()));
    fs::set_permissions(target, metadata.permissions())
}
