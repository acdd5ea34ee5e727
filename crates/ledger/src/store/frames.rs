//! The checksummed frames that all of a group's files are made of.
//!
//! A frame is a little-endian `u32` length, 16 bytes of keyed BLAKE3, and that many bytes of postcard. The
//! key binds it to its file's name, and the checksum covers its offset, so a frame in the wrong place is
//! damage. Each file begins with a frame that holds a [`Header`].

use std::{io, path::PathBuf};

use keelbox_chain::Digest;
use keelbox_machine::File;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::folder::{is_lost, read_range};

/// The version of every file's format. In format 1, commands and snapshots end before the ledger's time.
/// Before format 3, no append has a deadline. Format 3 keeps witnessed anchors in the log. Before format 5,
/// nothing says who wrote an entry, or that it is committed. Before format 6, no frame says what was durable.
const VERSION: u32 = 6;
const CHECK_BYTES: usize = 16;
const PREFIX_BYTES: usize = 4 + CHECK_BYTES;
/// The most that is held of a frame which is checked on the disk.
const CHECKED_PIECE_BYTES: u64 = 1 << 20;

/// Its shape never changes, so that any release can tell another's files from damage.
#[derive(Serialize, Deserialize)]
struct Header {
    version: u32,
    /// Stands for the fleet, the group and its members.
    group: Digest,
}

/// Writes and reads the frames of one file. Reading fails with `InvalidData` on damage, and with `Unsupported`
/// on an intact file that this replica must leave alone.
pub(crate) struct Frames {
    key: [u8; 32],
    group: Digest,
    path: PathBuf,
}

impl Frames {
    pub(super) fn new(name: &str, group: Digest, path: PathBuf) -> Self {
        Self { key: blake3::derive_key("keelbox ledger file v1", name.as_bytes()), group, path }
    }

    /// A whole file that holds one value.
    pub fn file_of(&self, value: &impl Serialize) -> Vec<u8> {
        let mut file = self.header();
        self.push(&mut file, 0, value);
        file
    }

    /// The first bytes of a new file.
    pub fn header(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.push(&mut bytes, 0, &Header { version: VERSION, group: self.group });
        bytes
    }

    /// Checks a file's first bytes, and returns the offset of its next frame.
    pub fn check_header(&self, bytes: &[u8]) -> io::Result<usize> {
        Ok(self.read_header(bytes)?.1)
    }

    /// The same, after the file's format.
    pub fn read_header(&self, bytes: &[u8]) -> io::Result<(u32, usize)> {
        let (header, end) = self.take::<Header>(bytes, 0)?;
        if !(1..=VERSION).contains(&header.version) {
            return Err(
                self.refusal(&format!("has format {}, which this release does not know", header.version))
            );
        }
        if header.group != self.group {
            return Err(self.refusal("belongs to another ledger, or to a group with other members"));
        }
        Ok((header.version, end))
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

    /// The same for the frame at `offset` in a file. It holds little of it at a time, as any length may be damaged.
    pub fn intact_in(&self, file: &dyn File, offset: u64) -> io::Result<Option<u64>> {
        let read = || -> io::Result<Option<u64>> {
            let start = offset.saturating_add(PREFIX_BYTES as u64);
            let prefix = read_range(file, offset, start.min(file.size()?))?;
            let Some(size) = prefix.first_chunk().map(|size| u64::from(u32::from_le_bytes(*size))) else {
                return Ok(None);
            };
            let mut hasher = blake3::Hasher::new_keyed(&self.key);
            for from in (start..start + size).step_by(CHECKED_PIECE_BYTES as usize) {
                hasher.update(&read_range(file, from, (start + size).min(from + CHECKED_PIECE_BYTES))?);
            }
            Ok((prefix[4..] == finish_check(&mut hasher, offset)).then_some(PREFIX_BYTES as u64 + size))
        };
        match read() {
            Err(error) if is_lost(&error) => Ok(None),
            read => read,
        }
    }

    /// Each intact frame of a `T` that begins anywhere in `file` from `offset` on. Damage may have hidden where.
    pub fn salvage<T: DeserializeOwned>(&self, file: &[u8], mut offset: usize) -> impl Iterator<Item = T> {
        // Hashing at every place that has a likely length would take hours.
        let at = move |at: usize| match postcard::take_from_bytes(claimed_body(&file[at..])?) {
            Ok((value, [])) => Some((value, at + self.intact(&file[at..], at as u64)?)),
            _ => None,
        };
        std::iter::from_fn(move || {
            let value;
            (value, offset) = (offset..file.len()).find_map(at)?;
            Some(value)
        })
    }

    fn body<'a>(&self, bytes: &'a [u8], offset: u64) -> Option<&'a [u8]> {
        claimed_body(bytes).filter(|body| bytes[4..PREFIX_BYTES] == self.check(offset, body))
    }

    fn check(&self, offset: u64, body: &[u8]) -> [u8; CHECK_BYTES] {
        finish_check(blake3::Hasher::new_keyed(&self.key).update(body), offset)
    }

    fn refusal(&self, cause: &str) -> io::Error {
        io::Error::new(io::ErrorKind::Unsupported, format!("{} {cause}", self.path.display()))
    }
}

/// The body of the frame at the start of `bytes`, by its length alone.
fn claimed_body(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(PREFIX_BYTES..)?.get(..u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

fn finish_check(body: &mut blake3::Hasher, offset: u64) -> [u8; CHECK_BYTES] {
    *body.update(&offset.to_le_bytes()).finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}
