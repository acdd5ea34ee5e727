//! The disk. Every call may block, so async code makes it inside [`crate::Machine::blocking`].
//!
//! An honest disk keeps a file's bytes once [`File::sync`] has returned, and a folder's entries once
//! [`Disk::sync_dir`] has. Until then a power cut may drop, tear or reorder them.

use std::{io, path::Path, sync::Arc};

use rustix::io::Errno;

/// Whether a read failed because the stored bytes are bad: a bad sector, or a checksum of the filesystem's own that
/// does not match. Reading again will not help, so this is damage, like wrong bytes.
pub fn is_bad_block(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::NODATA))
}

/// Whether a change failed for lack of space, on the filesystem or under a quota.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether a folder could not be synced because it is not ours to write: it may not be read, or its filesystem is
/// read-only or has no syncs, as squashfs has none. Nothing that a node has made is in such a folder.
pub fn is_foreign_dir(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem | Unsupported)
}

/// How to open a file. No way truncates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Open {
    /// It gives no writing, and so works on a filesystem that has gone read-only.
    ToRead,
    /// As `ToRead`, for paced reading in the background. It goes past the page cache, where the filesystem allows.
    PastCache,
    Existing,
    OrCreate,
    /// Fails with `AlreadyExists` if the name is taken.
    New,
}

/// The size of a filesystem.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

pub trait Disk: Send + Sync + 'static {
    fn open(&self, path: &Path, how: Open) -> io::Result<Arc<dyn File>>;
    /// The length of the regular file that `path` names now.
    fn size(&self, path: &Path) -> io::Result<u64>;
    /// The names in a folder, sorted.
    fn list(&self, dir: &Path) -> io::Result<Vec<String>>;
    /// Creates a folder and its missing parents, and syncs none of them.
    fn create_dir(&self, dir: &Path) -> io::Result<()>;
    fn sync_dir(&self, dir: &Path) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Removes an empty folder.
    fn remove_dir(&self, dir: &Path) -> io::Result<()>;
    fn space(&self, dir: &Path) -> io::Result<Space>;
}

pub trait File: Send + Sync + 'static {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fills `buffer` only if the system has the bytes in memory. This call does not block.
    fn read_without_waiting(&self, _buffer: &mut [u8], _offset: u64) -> bool {
        false
    }
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Starts to write what is unsynced, so that the syncs of many files can share one commit of the filesystem's
    /// journal. It makes nothing durable, and a failure is left for the sync to report.
    fn start_sync(&self) {}
    /// Sets blocks aside for later writes to these bytes, if the filesystem can. Nothing that can be read changes.
    fn reserve(&self, offset: u64, len: u64);
    /// Keeps the append of these bytes from taking more blocks than they need. Nothing that can be read changes.
    fn fit(&self, _offset: u64, _len: u64) {}
    /// Makes a file that holds nothing of value take up `size` bytes of the disk.
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.write_at(&vec![0; size as usize], 0)
    }
}
