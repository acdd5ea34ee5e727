//! A group's folder, and the checksummed frames that all of its files are made of.
//!
//! A frame is a little-endian `u32` length, 16 bytes of keyed BLAKE3, and that many bytes of postcard. The
//! key binds it to its file's name, and the checksum covers its offset, so a frame in the wrong place is
//! damage. Each file begins with a frame that holds a [`Header`].

use std::{
    fmt, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use keelbox_chain::Digest;
use keelbox_machine::{File, Machine, Open, Space, is_bad_block, is_foreign_dir};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio_util::task::TaskTracker;

/// The version of every file's format. In format 1, commands and snapshots end before the ledger's time.
/// Before format 3, no append has a deadline. Format 3 keeps witnessed anchors in the log.
const VERSION: u32 = 4;
const CHECK_BYTES: usize = 16;
const PREFIX_BYTES: usize = 4 + CHECK_BYTES;
/// The piece of a file that a disk can read or not as one.
const BLOCK_BYTES: usize = 4096;
/// Marks a file that is still being written.
pub(crate) const UNFINISHED: &str = ".new";
/// A large file is synced after each piece of this size, so that the log's syncs never queue behind much.
const PIECE_BYTES: usize = 512 << 10;
/// Between two pieces the log has the disk to itself. All replicas write the same file at the same moment.
const PIECE_PAUSE: Duration = Duration::from_millis(1);

/// Its shape never changes, so that any release can tell another's files from damage.
#[derive(Serialize, Deserialize)]
struct Header {
    version: u32,
    /// Stands for the fleet, the group and its members.
    group: Digest,
}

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

    /// Creates the folder if need be, makes its entries durable, and returns the names of its files.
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
        Ok(names)
    }

    pub fn space(&self) -> io::Result<Space> {
        self.0.machine.disk.space(&self.0.path)
    }

    pub fn open(&self, name: &str, how: Open) -> io::Result<Arc<dyn File>> {
        self.0.machine.disk.open(&self.0.path.join(name), how)
    }

    /// A whole file.
    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open(name, Open::Existing)?;
        read_range(&*file, 0, file.size()?)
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
            let file = self.open(name, Open::Existing)?;
            let size = file.size()?;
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
            self.0.machine.disk.rename(&self.0.path.join(&unfinished), &self.0.path.join(name))?;
            self.sync()
        };
        write().inspect_err(|_| drop(self.remove(&unfinished)))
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
        let key = blake3::derive_key("keelbox ledger file v1", name.as_bytes());
        Frames { key, group: self.0.group, path: self.0.path.join(name) }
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

/// Writes and reads the frames of one file. Reading fails with `InvalidData` on damage, and with `Unsupported`
/// on an intact file that this replica must leave alone.
pub(crate) struct Frames {
    key: [u8; 32],
    group: Digest,
    path: PathBuf,
}

impl Frames {
    /// The first bytes of a new file.
    pub fn header(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.push(&mut bytes, 0, &Header { version: VERSION, group: self.group });
        bytes
    }

    /// Checks a file's first bytes, and returns the offset of its next frame.
    pub fn check_header(&self, bytes: &[u8]) -> io::Result<usize> {
        let (header, end) = self.take::<Header>(bytes, 0)?;
        if !(1..=VERSION).contains(&header.version) {
            return Err(
                self.refusal(&format!("has format {}, which this release does not know", header.version))
            );
        }
        if header.group != self.group {
            return Err(self.refusal("belongs to another ledger, or to a group with other members"));
        }
        Ok(end)
    }

    /// Adds a frame to `bytes`, whose first byte goes at `base` in the file.
    pub fn push(&self, bytes: &mut Vec<u8>, base: u64, value: &impl Serialize) {
        let start = bytes.len();
        bytes.resize(start + PREFIX_BYTES, 0);
        postcard::to_io(value, &mut *bytes).expect("a frame serialises");
        let (prefix, body) = bytes[start..].split_at_mut(PREFIX_BYTES);
        prefix[..4]
            .copy_from_slice(&u32::try_from(body.len()).expect("a frame is under 4 GiB").to_le_bytes());
        prefix[4..].copy_from_slice(&self.check(base + start as u64, body));
    }

    /// Reads the frame at the start of `bytes`, which lie at `offset` in the file, and returns its size too.
    pub fn take<T: DeserializeOwned>(&self, bytes: &[u8], offset: u64) -> io::Result<(T, usize)> {
        let body = self.body(bytes, offset).ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("{} is damaged at byte {offset}", self.path.display()),
            )
        })?;
        let value =
            postcard::from_bytes(body).map_err(|error| self.refusal(&format!("cannot be read: {error}")))?;
        Ok((value, PREFIX_BYTES + body.len()))
    }

    /// The size of the frame at the start of `bytes`, if it is intact.
    pub fn intact(&self, bytes: &[u8], offset: u64) -> Option<usize> {
        self.body(bytes, offset).map(|body| PREFIX_BYTES + body.len())
    }

    /// Whether an intact frame follows the bad one at the start of `bytes`.
    pub fn intact_after(&self, bytes: &[u8], offset: u64) -> bool {
        let Some(next) = bytes.first_chunk().map(|size| PREFIX_BYTES + u32::from_le_bytes(*size) as usize)
        else {
            return false;
        };
        bytes.get(next..).is_some_and(|rest| self.intact(rest, offset + next as u64).is_some())
    }

    fn body<'a>(&self, bytes: &'a [u8], offset: u64) -> Option<&'a [u8]> {
        let size = u32::from_le_bytes(*bytes.first_chunk()?) as usize;
        let body = bytes.get(PREFIX_BYTES..)?.get(..size)?;
        (bytes[4..PREFIX_BYTES] == self.check(offset, body)).then_some(body)
    }

    fn check(&self, offset: u64, body: &[u8]) -> [u8; CHECK_BYTES] {
        let hash = blake3::Hasher::new_keyed(&self.key).update(body).update(&offset.to_le_bytes()).finalize();
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    fn refusal(&self, cause: &str) -> io::Error {
        io::Error::new(io::ErrorKind::Unsupported, format!("{} {cause}", self.path.display()))
    }
}

/// Whether reading failed because the bytes are gone or bad, rather than for a cause that may pass.
pub(super) fn is_lost(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) || is_bad_block(error)
}
