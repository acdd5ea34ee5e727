//! How a POSIX tree is kept in a volume's rows. `docs/internals/volumes.md` describes it.
//!
//! Every key starts with an inode's number, so one fetch brings a file's rows and those of its neighbours. Numbers
//! are never used again. A file's bytes are the volume's file with its inode's number.

use std::time::Duration;

use bytes::Bytes;
use rustix::{fs::FileType, io::Errno};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::holes::Holes;

pub const FORMAT: u8 = 2;
pub const ROOT: u64 = 1;
/// A second root, for the program's home folder. No other inode gets this far, and JavaScript does not round it.
pub const HOME: u64 = 1 << 52;
/// The rows of the volume itself are under this number.
pub const VOLUME: u64 = 0;

/// The byte of a key that follows the inode's number.
#[derive(Clone, Copy)]
pub enum Part {
    /// An [`Inode`], or the volume's [`Superblock`].
    Inode = 0,
    /// A symbolic link's target.
    Target = 1,
    /// Then a name: an extended attribute.
    Attribute = 2,
    /// Then a position: an [`Entry`] of a directory.
    Entry = 3,
    /// Of the volume, then a number: an inode that has no links, but was still open.
    Orphan = 4,
    /// After all the others.
    End = 255,
}

pub fn key(inode: u64, part: Part, rest: &[u8]) -> Bytes {
    [&inode.to_be_bytes()[..], &[part as u8], rest].concat().into()
}

/// The first key after all those of `part`.
pub fn key_after(inode: u64, part: Part) -> Bytes {
    [&inode.to_be_bytes()[..], &[part as u8 + 1]].concat().into()
}

/// What follows the part.
pub fn rest(key: &[u8]) -> &[u8] {
    &key[9..]
}

/// The number that follows the part.
pub fn rest_number(key: &[u8]) -> Result<u64, Errno> {
    rest(key).try_into().map(u64::from_be_bytes).map_err(|_| Errno::UCLEAN)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Superblock {
    pub format: u8,
    pub next_inode: u64,
    /// Keys the hash of names, so that nobody can choose names that crowd one position.
    pub seed: [u8; 32],
}

/// Since the Unix epoch, by the program's own clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Time {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl From<Duration> for Time {
    fn from(since_epoch: Duration) -> Self {
        Self { seconds: since_epoch.as_secs() as i64, nanoseconds: since_epoch.subsec_nanos() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    /// The type and the permissions, as in `st_mode`.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    pub size: u64,
    pub accessed: Time,
    pub modified: Time,
    pub changed: Time,
    /// Of a directory.
    pub parent: u64,
    /// Of a device.
    pub device: u32,
    /// How many extended attributes it has.
    pub attributes: u16,
    pub holes: Holes,
}

impl Inode {
    /// Of a new volume, without its times.
    pub fn root(uid: u32, gid: u32) -> Self {
        let mode = FileType::Directory.as_raw_mode() | 0o755;
        Self { mode, uid, gid, links: 2, parent: ROOT, ..Self::default() }
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode)
    }

    pub fn is_directory(&self) -> bool {
        self.kind() == FileType::Directory
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub inode: u64,
    /// The type's bits of the inode's mode, shifted down as in `d_type`.
    pub kind: u8,
    pub name: Bytes,
}

pub fn encode(row: &impl Serialize) -> Bytes {
    postcard::to_stdvec(row).expect("rows are plain data").into_boxed_slice().into()
}

pub fn decode<T: DeserializeOwned>(row: &[u8]) -> Result<T, Errno> {
    postcard::from_bytes(row).map_err(|_| Errno::UCLEAN)
}
