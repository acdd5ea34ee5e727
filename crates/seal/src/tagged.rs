//! A small file of an enclave's own, which its host can withhold or put back, and cannot make up.
//!
//! ```text
//! file = magic  tag:32  postcard(value)
//! ```

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use keelbox_machine::{Disk, Open};
use serde::{Serialize, de::DeserializeOwned};

use crate::HostKey;

const MAX_BYTES: u64 = 64 << 20;

/// Every call may block.
#[derive(Clone)]
pub struct TaggedFile {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub magic: &'static [u8],
    pub key: HostKey,
}

impl TaggedFile {
    /// Unchecked.
    pub fn bytes(&self) -> io::Result<Vec<u8>> {
        let bytes = self.bytes_at(&self.path)?;
        if !self.is_anothers(&bytes) {
            return Ok(bytes);
        }
        match self.bytes_at(&self.refuge()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(bytes),
            own => own,
        }
    }

    fn bytes_at(&self, path: &Path) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.disk.size(path)?.min(MAX_BYTES) as usize];
        self.disk.open(path, Open::Existing)?.read_at(&mut bytes, 0)?;
        Ok(bytes)
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> io::Result<T> {
        let value = self.body_of(bytes).and_then(|body| postcard::from_bytes(body).ok());
        value.ok_or_else(|| io::Error::other("it is damaged, or another host's"))
    }

    fn body_of<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (tag, body) = bytes.strip_prefix(self.magic)?.split_first_chunk()?;
        self.key.has_tagged(body, tag).then_some(body)
    }

    /// Damage can look the same.
    fn is_anothers(&self, bytes: &[u8]) -> bool {
        bytes.starts_with(self.magic) && self.body_of(bytes).is_none()
    }

    /// Where it is kept while another host's file has its name.
    fn refuge(&self) -> PathBuf {
        self.path.with_extension("aside")
    }

    /// Replaces it durably, and all at once. Another host's file that has been moved in is set aside, where that host finds it.
    pub fn write(&self, value: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        let unfinished = self.path.with_extension("new");
        let file = self.disk.open(&unfinished, Open::OrCreate)?;
        file.truncate(0)?;
        file.write_at(&[self.magic, &self.key.tag(&body), &body].concat(), 0)?;
        file.sync()?;
        if self.bytes_at(&self.path).is_ok_and(|bytes| self.is_anothers(&bytes)) {
            self.disk.rename(&self.path, &self.refuge())?;
        }
        self.disk.rename(&unfinished, &self.path)?;
        self.disk.sync_dir(self.path.parent().expect("a file is in a folder"))
    }
}
