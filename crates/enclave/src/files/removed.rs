//! The dates of files that have gone, which the next version of their name must not be before.
//!
//! An entry for each removed name would use quota and need sweeping. So only the latest date of them all is stored, and a
//! generation keeps the latest names in memory. An upload that can outlive its host stores an entry for its own name.

use std::time::Duration;

use bytes::Bytes;
use keelbox_region::Space;

use super::{FileError, FileTxn, Metadata, counter::Counter};

/// Starts the key of a name that is being uploaded. The ids of files lie below it, and those of volumes above.
const UPLOADED_NAME: u8 = 0x40;

struct Name(blake3::Hash);

impl Name {
    fn of(name: &[u8]) -> Self {
        Self(blake3::hash(name))
    }

    fn short(&self) -> u64 {
        u64::from_be_bytes(*self.0.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    fn key(&self) -> Vec<u8> {
        [&[UPLOADED_NAME], &self.0.as_bytes()[..16]].concat()
    }
}

impl FileTxn<'_, '_> {
    /// Returns the date of an upload to `name` that later transactions will go on with, for [`super::Start::at`]. Until
    /// [`FileTxn::end_uploads`], nothing but another version of that name or a restore makes it later.
    pub fn begin_upload(&mut self, name: &[u8]) -> Result<Duration, FileError> {
        let (now, removed) = (self.now()?, self.date_if_removed(name)?);
        self.store_date(&Name::of(name), removed.as_millis() as u64)?;
        Ok(now)
    }

    /// Says that no upload to `name` is left.
    pub fn end_uploads(&mut self, name: &[u8]) -> Result<(), FileError> {
        Ok(self.records().delete(Space::Extents, &Name::of(name).key()).map(drop)?)
    }

    pub(super) fn note_removal(&mut self, name: &[u8], file: &Metadata) -> Result<(), FileError> {
        self.records().exclude_others();
        let (name, date) = (Name::of(name), self.shown_date(file).as_millis() as u64);
        if self.stored_date(&name)?.is_some_and(|stored| stored < date) {
            self.store_date(&name, date)?;
        }
        let counter = Counter::load(self.records())?;
        self.records().removals(counter.latest_removed, |removals| removals.note(name.short(), date));
        if counter.latest_removed < date {
            Counter { latest_removed: date, ..counter }.store(self.records())?;
        }
        Ok(())
    }

    /// No earlier than the date of any file that has left this name.
    pub(super) fn date_if_removed(&mut self, name: &[u8]) -> Result<Duration, FileError> {
        let (name, latest) = (Name::of(name), Counter::load(self.records())?.latest_removed);
        let date = match self.stored_date(&name)? {
            Some(date) => date,
            None => self.records().removals(latest, |removals| removals.date_of(name.short())),
        };
        Ok(Duration::from_millis(date))
    }

    fn stored_date(&mut self, name: &Name) -> Result<Option<u64>, FileError> {
        let decode = |stored: Bytes| stored[..].try_into().map_err(|_| FileError::UnknownFormat);
        Ok(self.records().get(Space::Extents, &name.key())?.map(decode).transpose()?.map(u64::from_be_bytes))
    }

    fn store_date(&mut self, name: &Name, date: u64) -> Result<(), FileError> {
        Ok(self.records().put(Space::Extents, &name.key(), Bytes::copy_from_slice(&date.to_be_bytes()))?)
    }
}
