//! Healing a bad block that has unexamined bytes, without destroying those.
//!
//! The block may be unreadable only for now, and hold the last copy of commits that the ledger has lost. So its file is set
//! aside, and a copy of what can be read takes its name. The segment stays unexamined until that has all which the old file had.

use std::{collections::BTreeSet, io};

use keelbox_chain::SegmentId;
use keelbox_machine::{File, Open, is_bad_block};

use super::{Chunk, Folder, names};
use crate::{Error, blocks::read_exact, frame::MAX_FRAME_BYTES};

impl Folder {
    /// Sets `file` aside if a write of `chunk` would have to replace a bad block that has unexamined bytes after the chunk.
    pub(super) fn spare_unread(&self, file: &dyn File, chunk: &Chunk) -> io::Result<bool> {
        let size = file.size()?;
        if size <= chunk.end() || self.accounts_for(chunk.segment, size) || self.is_own(chunk.segment) {
            return Ok(false);
        }
        let is_bad = |file: &dyn File| file.read_at(&mut [0], chunk.end()).is_err_and(|it| is_bad_block(&it));
        if !is_bad(file) {
            return Ok(false);
        }
        let _naming = self.0.naming.lock();
        // Another thread may have been first.
        if let Some(file) = self.readable(chunk.segment)?.filter(|it| is_bad(&**it)) {
            self.replace(chunk.segment, &*file)?;
        }
        self.0.holdings.lock().note_replacement(chunk.segment);
        Ok(true)
    }

    fn replace(&self, segment: SegmentId, old: &dyn File) -> io::Result<()> {
        let (store, size) = (self.store(), old.size()?);
        let (disk, mark) = (store.disk(), store.machine.random());
        let draft = self.0.dir.join(names::aside(self.0.id, segment, mark));
        store.headroom.claim(size).map_err(|_| io::ErrorKind::StorageFull)?;
        let copy = || {
            let new = store.headroom.create(|| disk.open(&draft, Open::OrCreate))?;
            for offset in (0..size).step_by(MAX_FRAME_BYTES) {
                let bytes = read_exact(old, offset, MAX_FRAME_BYTES.min((size - offset) as usize))?;
                new.write_at(&bytes.ok_or(io::ErrorKind::UnexpectedEof)?, offset)?;
            }
            new.sync()?;
            // The note speaks of the old file.
            self.distrust(segment, 0)?;
            disk.rename(&self.path(segment), &self.0.dir.join(names::unread(self.0.id, segment, mark)))?;
            disk.sync_dir(&self.0.dir)?;
            disk.rename(&draft, &self.path(segment))
        };
        copy().inspect_err(|_| drop(store.remove(&draft)))?;
        tracing::warn!(tenant = %self.0.name, "a file with a bad block is set aside, since that may hide commits");
        Ok(())
    }

    /// Takes what such files will give by now, and removes those that have no more. Returns the segments of the others.
    pub fn take_unread(&self) -> Result<BTreeSet<SegmentId>, Error> {
        let files = self.store().list(&self.0.dir)?;
        let unread = files.iter().filter_map(|file| Some((names::parse_unread(self.0.id, file)?, file)));
        Ok(unread
            .filter(|(segment, file)| self.take_all(*segment, file) != Ok(true))
            .map(|it| it.0)
            .collect())
    }

    fn take_all(&self, segment: SegmentId, name: &str) -> Result<bool, Error> {
        let path = self.0.dir.join(name);
        let old = self.store().disk().open(&path, Open::ToRead)?;
        let (size, mut offset) = (old.size()?, self.0.holdings.lock().len(segment));
        loop {
            offset = self.authentic_until(segment, offset, size)?;
            if offset >= size {
                break;
            }
            let chunk = match self.read_from(&*old, segment, offset, MAX_FRAME_BYTES) {
                Err(Error::Mismatch(_)) => return Ok(false),
                chunk => chunk?,
            };
            self.write(&chunk, false, false)?;
            self.sync_written()?;
            offset = chunk.end();
        }
        self.sync()?;
        self.doubt_from(segment, 0);
        Ok(self.store().remove(&path).map(|()| true)?)
    }
}
