//! The real disk, and how a node stays on the drive that it started on.
//!
//! A drive that is mounted late gives a node's paths other files, which the node has never read and would write over.
//! So a [`Drive`] opens its folder once, and finds every path inside it from there. That costs no further calls.
//! A folder that is put in its place on the same filesystem is taken up only if the node could have started on it.
//! And no file is replaced or removed once the folder is seen to have another node's files.
#![allow(clippy::disallowed_methods)]

use std::{
    fs, io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::RwLock;
use rustix::{
    fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, StatxFlags, mkdirat, openat, statx},
    io::Errno,
};

use crate::{
    Disk, File, Machine, Open, Os, Space, btrfs,
    file::{Uncached, WITHOUT_TIMES},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A node's folder, on the filesystem that held it when it was opened.
pub struct Drive {
    path: PathBuf,
    mount: u64,
    folder: RwLock<Arc<OwnedFd>>,
    check: Box<Check>,
    glance: OnceLock<Box<Glance>>,
}

/// Blocking. Fails if the files that this machine's disk shows are another node's.
type Check = dyn Fn(Machine) -> io::Result<()> + Send + Sync;
type Glance = dyn Fn(&dyn Disk) -> io::Result<()> + Send + Sync;

impl Drive {
    /// Blocking. Creates the folder if need be. `check` must fail on another node's files, and change none.
    pub fn open(
        path: &Path,
        check: impl Fn(Machine) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        fs::create_dir_all(path)?;
        let folder = open_folder(CWD, path, OFlags::PATH)?;
        let (path, mount) = (path.into(), identify(&folder)?.0);
        Ok(Arc::new(Self {
            path,
            mount,
            folder: Arc::new(folder).into(),
            check: Box::new(check),
            glance: OnceLock::new(),
        }))
    }

    /// The real machine, with this drive as its disk.
    pub fn machine(self: &Arc<Self>) -> Machine {
        Machine { disk: self.clone(), ..Machine::os() }
    }

    /// Returns once the path leads to another filesystem, or to another node's files. The node should then stop.
    ///
    /// Files can be replaced while their folder stays, so `glance` is asked at each look. It is a cheaper `check`.
    pub async fn displaced(
        self: Arc<Self>,
        glance: impl Fn(&dyn Disk) -> io::Result<()> + Send + Sync + 'static,
    ) -> io::Error {
        let machine = self.machine();
        self.glance.get_or_init(|| Box::new(glance));
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let drive = self.clone();
            let look = move || match drive.follow() {
                Ok(Found::Same) => drive.require_own().err(),
                Ok(Found::Foreign(refusal)) => Some(refusal),
                Ok(Found::OtherMount) => Some(io::Error::other(format!(
                    "a drive has been mounted or unmounted at {} since this node started. It has left the files \
                     that are there now untouched; start it again",
                    drive.path.display()
                ))),
                Ok(Found::Successor | Found::Nothing) | Err(_) => None,
            };
            if let Some(cause) = machine.blocking(look).await {
                return cause;
            }
        }
    }

    /// Takes up a folder that has replaced this one on the same filesystem, which is how a disk is emptied.
    fn follow(&self) -> io::Result<Found> {
        let open = |(depth, path): (usize, &Path)| Some((depth, open_folder(CWD, path, OFlags::PATH).ok()?));
        let (depth, nearest) = self.path.ancestors().enumerate().find_map(open).ok_or(Errno::NOENT)?;
        let (found, current) = (identify(&nearest)?, self.folder.read().clone());
        Ok(if found.0 != self.mount {
            Found::OtherMount
        } else if depth > 0 {
            Found::Nothing
        } else if found == identify(&current)? {
            Found::Same
        } else {
            let successor = Pinned { path: self.path.clone(), folder: Arc::new(nearest) };
            let folder = successor.folder.clone();
            (self.check)(Machine { disk: Arc::new(successor), ..Machine::os() }).map_or_else(
                Found::Foreign,
                |()| {
                    *self.folder.write() = folder;
                    Found::Successor
                },
            )
        })
    }
}

/// A folder, whatever its path comes to lead to.
struct Pinned {
    path: PathBuf,
    folder: Arc<OwnedFd>,
}

impl Base for Pinned {
    fn at<T>(&self, path: &Path, call: impl Fn(BorrowedFd, &Path) -> io::Result<T>) -> io::Result<T> {
        call(self.folder.as_fd(), path.strip_prefix(&self.path).map_err(io::Error::other)?)
    }
}

/// What a drive's path leads to.
enum Found {
    Same,
    Successor,
    Foreign(io::Error),
    Nothing,
    OtherMount,
}

/// A folder's mount and inode. Before Linux 5.8, its device stands for the mount.
fn identify(folder: &OwnedFd) -> io::Result<(u64, u64)> {
    let stat = statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID | StatxFlags::INO)?;
    let device = rustix::fs::makedev(stat.stx_dev_major, stat.stx_dev_minor);
    let has_mount = StatxFlags::from_bits_retain(stat.stx_mask).contains(StatxFlags::MNT_ID);
    Ok((if has_mount { stat.stx_mnt_id } else { device }, stat.stx_ino))
}

/// Without `DIRECTORY`, a pipe put in the folder's place would block the open forever.
pub(crate) fn open_folder(base: BorrowedFd, path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    let path = if path.as_os_str().is_empty() { Path::new(".") } else { path };
    Ok(openat(base, path, flags | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Says where a path starts from.
trait Base: Send + Sync + 'static {
    /// Makes `call` with a folder and the way from there to `path`.
    fn at<T>(&self, path: &Path, call: impl Fn(BorrowedFd, &Path) -> io::Result<T>) -> io::Result<T>;

    /// Called before a file that may exist is changed.
    fn require_own(&self) -> io::Result<()> {
        Ok(())
    }

    /// Called before a folder is made.
    fn restore(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Base for Os {
    fn at<T>(&self, path: &Path, call: impl Fn(BorrowedFd, &Path) -> io::Result<T>) -> io::Result<T> {
        call(CWD, path)
    }
}

impl Base for Drive {
    fn at<T>(&self, path: &Path, call: impl Fn(BorrowedFd, &Path) -> io::Result<T>) -> io::Result<T> {
        let Ok(inside) = path.strip_prefix(&self.path) else { return call(CWD, path) };
        let folder = self.folder.read().clone();
        let outcome = call(folder.as_fd(), inside);
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
            drop(self.follow());
            let successor = self.folder.read().clone();
            if !Arc::ptr_eq(&folder, &successor) {
                return call(successor.as_fd(), inside);
            }
        }
        outcome
    }

    fn require_own(&self) -> io::Result<()> {
        let folder = Pinned { path: self.path.clone(), folder: self.folder.read().clone() };
        self.glance.get().map_or(Ok(()), |glance| glance(&folder))
    }

    fn restore(&self) -> io::Result<()> {
        if let Found::Nothing = self.follow()? {
            fs::create_dir_all(&self.path)?;
            self.follow()?;
        }
        Ok(())
    }
}

impl<T: Base> Disk for T {
    fn open(&self, path: &Path, how: Open) -> io::Result<Arc<dyn File>> {
        if how == Open::OrCreate {
            self.require_own()?;
        }
        let access = match how {
            // Or else a pipe that was put in the file's place would block the open forever.
            Open::ToRead | Open::PastCache => OFlags::RDONLY | OFlags::NONBLOCK,
            Open::Existing => OFlags::RDWR,
            Open::OrCreate => OFlags::RDWR | OFlags::CREATE,
            Open::New => OFlags::RDWR | OFlags::CREATE | OFlags::EXCL,
        };
        let (flags, mode) = (access | OFlags::CLOEXEC, Mode::from_raw_mode(0o666));
        let open = |base: BorrowedFd, path: &Path| {
            Ok(rustix::io::retry_on_intr(|| openat(base, path, flags, mode))?)
        };
        let file = fs::File::from(self.at(path, open)?);
        if matches!(how, Open::ToRead | Open::PastCache) {
            crate::reaper::spare(&file);
        }
        Ok(if how == Open::PastCache { Arc::new(Uncached(file)) } else { Arc::new(file) })
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        let stat = self.at(path, |base, path| Ok(statx(base, path, AtFlags::empty(), WITHOUT_TIMES)?))?;
        let is_file = FileType::from_raw_mode(stat.stx_mode.into()).is_file();
        if is_file { Ok(stat.stx_size) } else { Err(io::Error::other("not a regular file")) }
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let entries = Dir::new(self.at(dir, |base, dir| open_folder(base, dir, OFlags::RDONLY))?)?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort_unstable();
        Ok(names)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.restore()?;
        self.at(dir, create_with_parents)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        Ok(rustix::fs::fsync(self.at(dir, |base, dir| open_folder(base, dir, OFlags::RDONLY))?)?)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.require_own()?;
        self.at(from, |old, from| self.at(to, |new, to| Ok(rustix::fs::renameat(old, from, new, to)?)))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.require_own()?;
        self.at(path, crate::reaper::remove)
    }

    fn remove_dir(&self, dir: &Path) -> io::Result<()> {
        self.at(dir, |base, dir| Ok(rustix::fs::unlinkat(base, dir, AtFlags::REMOVEDIR)?))
    }

    fn space(&self, dir: &Path) -> io::Result<Space> {
        let folder = self.at(dir, |base, dir| open_folder(base, dir, OFlags::PATH))?;
        let stat = rustix::fs::fstatvfs(&folder)?;
        let free_bytes = match btrfs::holds(folder.as_fd()) {
            true => btrfs::free_bytes(folder.as_fd())?,
            false => stat.f_bavail * stat.f_frsize,
        };
        Ok(Space { free_bytes, total_bytes: stat.f_blocks * stat.f_frsize })
    }
}

fn create_with_parents(base: BorrowedFd, dir: &Path) -> io::Result<()> {
    let create = || match mkdirat(base, dir, Mode::from_raw_mode(0o777)) {
        Err(_) if open_folder(base, dir, OFlags::PATH).is_ok() => Ok(()),
        created => created,
    };
    match (create(), dir.parent()) {
        (Err(Errno::NOENT), Some(parent)) => create_with_parents(base, parent).and_then(|()| Ok(create()?)),
        (created, _) => Ok(created?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_is_emptied_or_removed_is_followed() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("a/disk");
        let (drive, file) = (Drive::open(&path, |_| Ok(())).unwrap(), path.join("x/y/file"));
        for is_made_again in [true, false] {
            drive.create_dir(file.parent().unwrap()).unwrap();
            Disk::open(&*drive, &file, Open::New).unwrap().write_at(b"abc", 0).unwrap();
            assert_eq!(
                Disk::open(&*drive, &file, Open::New).err().unwrap().kind(),
                io::ErrorKind::AlreadyExists
            );
            assert_eq!(
                (fs::read(&file).unwrap(), drive.list(&path).unwrap()),
                (b"abc".into(), vec!["x".into()])
            );
            fs::remove_dir_all(scratch.path().join("a")).unwrap();
            if is_made_again {
                fs::create_dir_all(&path).unwrap();
                fs::write(path.join("other"), "four").unwrap();
                assert_eq!(drive.size(&path.join("other")).unwrap(), 4);
                drive.remove(&path.join("other")).unwrap();
            }
        }
        drive.create_dir(&path).unwrap();
        assert!(path.is_dir());
    }

    #[tokio::test]
    async fn files_that_are_moved_in_are_spared_before_the_next_look() {
        let scratch = tempfile::tempdir().unwrap();
        let [label, own, other] = ["label", "own", "other"].map(|name| scratch.path().join(name));
        let (drive, looked_for) = (Drive::open(scratch.path(), |_| Ok(())).unwrap(), label.clone());
        let glance = move |disk: &dyn Disk| {
            disk.size(&looked_for).map_or(Ok(()), |_| Err(io::Error::other("foreign")))
        };
        tokio::time::timeout(Duration::ZERO, drive.clone().displaced(glance)).await.unwrap_err();
        Disk::open(&*drive, &own, Open::OrCreate).unwrap();
        fs::write(&other, "theirs").and(fs::write(label, "")).unwrap();
        assert!(drive.rename(&own, &other).is_err() && drive.remove(&other).is_err());
        assert!(Disk::open(&*drive, &other, Open::OrCreate).is_err());
        assert_eq!(fs::read(other).unwrap(), b"theirs");
    }

    /// A link that is pointed at another filesystem does to a path what a mount does, and needs no privilege.
    #[tokio::test]
    async fn files_that_appear_with_another_mount_are_left_alone() {
        let (early, late) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let (path, log) = (early.path().join("disk"), early.path().join("disk/log"));
        fs::create_dir(early.path().join("under")).unwrap();
        std::os::unix::fs::symlink("under", &path).unwrap();
        let drive = Drive::open(&path, |_| Ok(())).unwrap();
        fs::write(late.path().join("log"), "real").unwrap();
        fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(late.path(), &path)).unwrap();

        assert_eq!(drive.size(&log).unwrap_err().kind(), io::ErrorKind::NotFound);
        Disk::open(&*drive, &log, Open::OrCreate).unwrap().write_at(b"fake", 0).unwrap();
        drive.create_dir(&path.join("folder")).unwrap();
        drive.rename(&log, &path.join("snapshot")).unwrap();
        drive.remove(&log).unwrap_err();
        assert_eq!((Os.list(&path).unwrap(), fs::read(&log).unwrap()), (vec!["log".into()], b"real".into()));
        assert!(drive.displaced(|_| Ok(())).await.to_string().contains("start it again"));
    }
}
