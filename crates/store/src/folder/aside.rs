//! Giving up a copy of a tenant that still exists, in two steps.
//!
//! The decision may be old by the time the disk acts on it: a clone on the same disk may have been given the tenant
//! again, under the same file names. So the segments are first renamed, and removed only if the ledger, asked after
//! that, still gives this host no copy. Until then their bytes can be taken back.

use keelbox_chain::SegmentId;
use keelbox_machine::Open;

use super::{Folder, names};
use crate::{Error, Want, store::unless_absent};

/// Files that were already set aside when [`Folder::set_aside`] returned.
pub struct SetAside(Vec<String>);

impl Folder {
    /// Renames every segment out of use, unless one is of a generation after `newest`. `mark` must be fresh and
    /// random. With `u64::MAX`, for a deleted tenant, it needs no room on the disk.
    pub fn set_aside(&self, newest: u64, mark: [u8; 8]) -> Result<Option<SetAside>, Error> {
        let (dir, segments) = (&self.0.dir, self.segments()?);
        let aside = self.files_aside()?.into_iter().map(|(segment, _)| segment);
        if segments.iter().copied().chain(aside).any(|segment| segment.generation > newest) {
            return Ok(None);
        }
        if newest == u64::MAX {
            self.unbuffer(|_| true);
        }
        self.drop_refused_commits();
        self.write_back()?;
        let _naming = self.0.naming.lock();
        self.0.holdings.lock().clear();
        self.store().remove(&dir.join(names::note(self.0.id)))?;
        for segment in segments {
            let aside = dir.join(names::aside(self.0.id, segment, mark));
            unless_absent(self.store().disk().rename(&self.path(segment), &aside))?;
        }
        self.0.accounts.lock().clear();
        Ok(Some(SetAside(self.files_aside()?.into_iter().map(|(_, file)| file).collect())))
    }

    /// Removes what was set aside, and then the folder if that is empty.
    pub fn discard(&self, SetAside(files): SetAside) -> Result<(), Error> {
        files.iter().try_for_each(|file| self.store().remove(&self.0.dir.join(file)))?;
        // This fails, rightly, if the folder is in use again.
        let _ = self.store().disk().remove_dir(&self.0.dir);
        Ok(())
    }

    /// Puts and syncs the wanted bytes that files set aside have, and says whether there were any.
    pub fn take_back(&self, wants: &[Want]) -> Result<bool, Error> {
        let mut taken = false;
        for (segment, file) in self.files_aside()? {
            let opened = unless_absent(self.store().disk().open(&self.0.dir.join(file), Open::Existing))?;
            let Some(file) = opened else { continue };
            for &Want { mut offset, end, .. } in wants.iter().filter(|want| want.segment == segment) {
                while offset < end {
                    let chunk = match self.read_from(&*file, segment, offset, (end - offset) as usize) {
                        Err(Error::Mismatch(_)) => break,
                        chunk => chunk?,
                    };
                    self.put(&chunk)?;
                    (offset, taken) = (chunk.end(), true);
                }
            }
        }
        if taken { self.sync().map(|()| true) } else { Ok(false) }
    }

    pub(super) fn files_aside(&self) -> Result<Vec<(SegmentId, String)>, Error> {
        let files = self.store().list(&self.0.dir)?.into_iter();
        Ok(files.filter_map(|file| Some((names::parse_aside(self.0.id, &file)?, file))).collect())
    }
}
