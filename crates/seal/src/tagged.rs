//! A small file of an enclave's own, which its host can withhold or put back, and cannot make up.
//!
//! ```text
//! file = magic  tag:32  postcard(value)
//! ```

use std::{io, path::PathBuf, sync::Arc};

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
        let mut bytes = vec![0; self.disk.size(&self.path)?.min(MAX_BYTES) as usize];
        self.disk.open(&self.path, Open::Existing)?.read_at(&mut bytes, 0)?;
        Ok(bytes)
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> io::Result<T> {
        let parts = bytes.strip_prefix(self.magic).and_then(<[u8]>::split_first_chunk);
        let body = parts.filter(|(tag, body)| self.key.has_tagged(body, tag));
        let value = body.and_then(|(_, body)| postcard::from_bytes(body).ok());
        value.ok_or_else(|| io::Error::other("it is damaged, or another host's"))
    }

    /// Replaces it durably, and all at once.
    pub fn write(&self, value: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
        let unfinished = self.path.with_extension("new");
        let file = self.disk.open(&unfinished, Open::OrCreate)?;
        file.truncate(0)?;
        file.write_at(&[self.magic, &self.key.tag(&body), &body].concat(), 0)?;
        file.sync()?;
        self.disk.rename(&unfinished, &self.path)?;
        self.disk.sync_dir(self.path.parent().expect("a file is in a folder"))
    }
}
