//! What an owner knows of a version and could not commit, for whoever copies that version.
//!
//! It travels as one more segment, of one frame, so no archive or backup needs to know of it. The copy then stores it.

use bytes::Bytes;
use keelbox_chain::Version;

use super::Opened;
use crate::{
    Chunk, Error, Folder, Space, Txn,
    format::frame::{Kind, MAX_FRAME_BYTES, header},
};

/// In [`Space::System`]: the owner's generation, and then what it knew.
const KEY: &[u8] = b"aside";
/// The frame begins with this and its version, so that it passes for no other's.
const PREFIX: &[u8] = b"\0keelbox aside v1";

fn heading(version: &Version) -> Vec<u8> {
    postcard::to_extend(version, PREFIX.to_vec()).expect("a version serialises")
}

impl Folder {
    /// No I/O. `generation` is the owner's.
    pub fn seal_aside(&self, generation: u64, version: &Version, known: &[u8]) -> Chunk {
        let (segment, mut frame) = (self.new_segment(generation, false), Vec::new());
        self.new_cipher(segment).seal(Kind::Value, 0, &[&heading(version), known].concat(), &mut frame);
        Chunk { segment, offset: 0, bytes: frame.into() }
    }
}

impl Opened {
    /// Blocking. What a copy in `generation` is to store. It leaves out one of a generation whose number may be used again.
    pub(super) fn aside(&self, generation: u64) -> Result<Option<Bytes>, Error> {
        let (mut others, heading) = (self.folder.segments()?, heading(&self.version));
        others.retain(|id| id.generation < generation && self.table.all().all(|it| it.id != *id));
        for segment in others {
            let bytes = match self.folder.read(segment, 0, MAX_FRAME_BYTES).map_err(Error::from) {
                Err(Error::Mismatch(_)) => continue,
                read => read?.bytes,
            };
            let frame = header(&bytes).and_then(|(_, len)| bytes.get(..len));
            let body = frame.and_then(|it| self.folder.new_cipher(segment).open(0, it.to_vec()));
            if let Some(known) = body.as_ref().and_then(|it| it.strip_prefix(&heading[..])) {
                return Ok(Some([&segment.generation.to_le_bytes(), known].concat().into()));
            }
        }
        Ok(None)
    }
}

impl Txn<'_> {
    /// What the owner of the version from which this region was copied knew besides, with that owner's generation.
    pub fn aside(&mut self) -> Result<Option<(u64, Bytes)>, Error> {
        let stored = self.get(Space::System, KEY)?;
        Ok(stored.and_then(|it| Some((u64::from_le_bytes(*it.first_chunk()?), it.slice(8..)))))
    }

    pub(super) fn keep_aside(&mut self, aside: Option<Bytes>) -> Result<(), Error> {
        match aside {
            Some(aside) => self.put(Space::System, KEY, aside),
            None if self.aside()?.is_some() => self.delete(Space::System, KEY).map(drop),
            None => Ok(()),
        }
    }
}
