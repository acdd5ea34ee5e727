//! A group's folder, and the reading and replacing of whole files in it.

use std::{
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use keelbox_chain::Digest;
use keelbox_machine::{File, Machine, Open, Space, is_bad_block, is_foreign_dir};
use serde::de::DeserializeOwned;
use tokio_util::task::TaskTracker;

use super::frames::Frames;

/// The most that is read of a file past its intact frames, since its length may be damaged too.
const UNCHECKED_BYTES: u64 = 64 << 20;
/// The piece of a file that a disk can read or not as one.
const BLOCK_BYTES: usize = 4096;
/// Marks a file that is still being written.
pub(crate) const UNFINISHED: &str = ".new";
/// A large file is synced after each piece of this size, so that the log's syncs never queue behind much.
const PIECE_BYTES: usize = 512 << 10;
/// Between two pieces the log has the disk to itself. All replicas write the same file at the same moment.
const PIECE_PAUSE: Duration = Duration::from_millis(1);

/// Cheap to clone. All but [`blocking`](Self::blocking) and [`close`](Self::close) may block.
#[derive(Clone)]
pub(crate) struct Folder(Arc<Inner>);

struct Inner {
    machine: Machine,
    path: PathBuf,
    group: Digest,
    jobs: TaskTracker,
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.path.display().fmt(f)
    }
}

impl Folder {
    pub fn new(machine: Machine, path: PathBuf, group: Digest) -> Self {
        Self(Arc::new(Inner { machine, path, group, jobs: TaskTracker::new() }))
    }

    pub fn machine(&self) -> &Machine {
        &self.0.machine
    }

    /// Starts `job` where it may block, unless the folder is closed.
    pub fn blocking<T, F>(&self, job: F) -> impl Future<Output = io::Result<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> io::Result<T> + Send + 'static,
    {
        let running = self.0.jobs.token();
        self.0.machine.blocking(move || {
            if running.task_tracker().is_closed() {
                Err(io::Error::other("the group has stopped"))
            } else {
                job()
            }
        })
    }

    /// [`blocking`](Self::blocking) for a job that comes in steps, and has no result.
    pub fn spawn_steps(&self, job: impl Future<Output = ()> + Send + 'static) {
        let running = self.0.jobs.token();
        self.0.machine.system.spawn_steps(Box::pin(async move {
            if !running.task_tracker().is_closed() {
                job.await;
            }
        }));
    }

    /// Waits for the jobs that have begun and lets no more begin, so that the folder can be opened again.
    pub async fn close(&self) {
        self.0.jobs.close();
        self.0.jobs.wait().await;
    }

    /// Creates the folder if need be, makes it durable with all its files, and returns the names of its files.
    pub fn prepare(&self) -> io::Result<Vec<String>> {
        let Inner { machine, path, .. } = &*self.0;
        let absent = |dir: &&Path| !dir.as_os_str().is_empty() && machine.disk.list(dir).is_err();
        let created = path.ancestors().take_while(absent).count();
        machine.disk.create_dir(path)?;
        // An earlier start may have created the group's folder and the disk's, and died before it synced them.
        for dir in path.ancestors().take(created.max(2) + 1).filter(|dir| !dir.as_os_str().is_empty()) {
            match machine.disk.sync_dir(dir) {
                Err(error) if is_foreign_dir(&error) && dir != path => {}
                synced => synced?,
            }
        }
        let (unfinished, names): (Vec<_>, _) =
            machine.disk.list(path)?.into_iter().partition(|name| name.ends_with(UNFINISHED));
        unfinished.iter().try_for_each(|name| self.remove(name))?;
        // Whoever put the files here, from a backup for one, may have synced none of them.
        for name in &names {
            match self.open(name, Open::ToRead) {
                // Reading it will show the damage.
                Err(error) if is_lost(&error) => {}
                opened => opened?.sync()?,
            }
        }
        Ok(names)
    }

    /// Renames the folder, which must be closed, so that the next start finds none. Returns its new path.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let Inner { machine, path, .. } = &*self.0;
        let disk = path.parent().expect("a group's folder is on a disk");
        let taken = machine.disk.list(disk)?;
        let mut paths = (1..).map(|number| path.with_extension(format!("aside-{number}")));
        let aside = paths.find(|it| !taken.iter().any(|name| it.ends_with(name))).expect("a name is free");
        machine.disk.rename(path, &aside)?;
        machine.disk.sync_dir(disk).map(|()| aside)
    }

    /// Why a replica that is alone in its group exits.
    pub fn beyond_repair(&self, part: &str) -> io::Error {
        let cause = format!("the {part} in {self} is damaged, and its group has no other replica");
        io::Error::new(io::ErrorKind::Unsupported, cause)
    }

    pub fn space(&self) -> io::Result<Space> {
        self.0.machine.disk.space(&self.0.path)
    }

    pub fn open(&self, name: &str, how: Open) -> io::Result<Arc<dyn File>> {
        self.0.machine.disk.open(&self.0.path.join(name), how)
    }

    /// A whole file, unless it goes on far past its intact frames.
    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let (file, size) = self.open_to_read(name)?;
        read_range(&*file, 0, size)
    }

    /// The value in a file that holds only one.
    pub fn read_value<T: DeserializeOwned>(&self, name: &str) -> io::Result<T> {
        let (frames, file) = (self.frames(name), self.read(name)?);
        let start = frames.check_header(&file)?;
        Ok(frames.take(&file[start..], start as u64)?.0)
    }

    /// A file, and how much of it is worth reading.
    fn open_to_read(&self, name: &str) -> io::Result<(Arc<dyn File>, u64)> {
        let (file, frames, mut intact) = (self.open(name, Open::Existing)?, self.frames(name), 0);
        let size = file.size()?;
        while intact + UNCHECKED_BYTES < size
            && let Some(frame) = frames.intact_in(&*file, intact)?
        {
            intact += frame;
        }
        Ok((file, size.min(intact + UNCHECKED_BYTES)))
    }

    /// A file as far as its first bad block, and whether that is all of it.
    pub fn read_good_part(&self, name: &str) -> io::Result<(Vec<u8>, bool)> {
        match self.read(name) {
            Err(error) if is_bad_block(&error) => {
                tracing::warn!(folder = %self, name, %error, "a file has a bad block")
            }
            read => return Ok((read?, true)),
        }
        let mut good = Vec::new();
        let mut read = || -> io::Result<()> {
            let (file, size) = self.open_to_read(name)?;
            for from in (0..size).step_by(BLOCK_BYTES) {
                good.extend(read_range(&*file, from, size.min(from + BLOCK_BYTES as u64))?);
            }
            Ok(())
        };
        match read() {
            Err(error) if !is_bad_block(&error) => Err(error),
            read => Ok((good, read.is_ok())),
        }
    }

    /// Puts a whole file in place of any with that name, durably and all at once.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let unfinished = format!("{name}.{:x}{UNFINISHED}", u64::from_le_bytes(self.0.machine.random()));
        let write = || {
            let file = self.open(&unfinished, Open::New)?;
            for (number, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
                if number > 0 {
                    thread::sleep(PIECE_PAUSE);
                }
                file.write_at(piece, (number * PIECE_BYTES) as u64)?;
                file.sync()?;
            }
            self.rename(&unfinished, name)?;
            self.sync()
        };
        write().inspect_err(|_| drop(self.remove(&unfinished)))
    }

    pub fn size(&self, name: &str) -> io::Result<u64> {
        self.0.machine.disk.size(&self.0.path.join(name))
    }

    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.machine.disk.rename(&self.0.path.join(from), &self.0.path.join(to))
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        match self.0.machine.disk.remove(&self.0.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.machine.disk.sync_dir(&self.0.path)
    }

    pub fn frames(&self, name: &str) -> Frames {
        Frames::new(name, self.0.group, self.0.path.join(name))
    }
}

pub(super) fn read_range(file: &dyn File, from: u64, to: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; to.checked_sub(from).ok_or(io::ErrorKind::InvalidData)? as usize];
    file.read_at(&mut bytes, from)?;
    Ok(bytes)
}

/// The number in a name such as `log-0000000042`.
pub(super) fn number_in(name: &str, kind: &str) -> Option<u64> {
    name.strip_prefix(kind)?.strip_prefix('-')?.parse().ok().filter(|&number| numbered(kind, number) == name)
}

pub(super) fn numbered(kind: &str, number: u64) -> String {
    format!("{kind}-{number:010}")
}

/// Whether reading failed because the bytes are gone or bad, rather than for a cause that may pass.
pub(super) fn is_lost(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) || is_bad_block(error)
}
