//! Transactions over files and records.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use keelbox_region::{Blob, Space, Txn};

use super::{
    Content, EXTENT_BYTES, Entry, FileError, Labels, MAX_ACCESS_BYTES, MAX_FILE_BYTES, MAX_LABEL_BYTES,
    MAX_NAME_BYTES, Metadata, Start, View, at_most, content::Origin, counter::Counter, dates::Clock,
    extents::Extents,
};

/// Changes to a tenant's files and records that take effect together or not at all.
pub struct FileTxn<'a, 'txn> {
    txn: &'a mut Txn<'txn>,
    pub(super) clock: Clock,
    /// The clock's reading from before any file was looked at.
    heard: Duration,
    /// See [`FileTxn::note_signed_date`].
    pub(super) signed: Duration,
    /// The latest date that it has given or seen, and that may not have come yet.
    pub(super) newest_date: Duration,
    /// [`Txn::restored_at`], once it has been looked up.
    pub(super) restored_at: Option<Option<Duration>>,
    pub(super) leaves_garbage: bool,
}

impl<'a, 'txn> FileTxn<'a, 'txn> {
    /// Runs `work` inside a transaction of the record API, dating changed files as if the time were `now`.
    ///
    /// The inner error is a verdict on the tenant's state, such as a missing file: the whole transaction is
    /// rolled back, and the verdict goes through the reply gate like any value.
    pub fn run<T>(
        txn: &'a mut Txn<'txn>,
        now: Duration,
        work: impl FnOnce(&mut FileTxn) -> Result<T, FileError>,
    ) -> Result<Result<T, FileError>, keelbox_region::Error> {
        Self::run_by(txn, Clock { heard: None, reached: now, tenant: None }, work)
    }

    pub(super) fn run_by<T>(
        txn: &'a mut Txn<'txn>,
        clock: Clock,
        work: impl FnOnce(&mut FileTxn) -> Result<T, FileError>,
    ) -> Result<Result<T, FileError>, keelbox_region::Error> {
        let mut files = Self {
            txn,
            heard: clock.read(),
            clock,
            signed: Duration::ZERO,
            newest_date: Duration::ZERO,
            restored_at: None,
            leaves_garbage: false,
        };
        match work(&mut files) {
            Ok(value) => Ok(Ok(value)),
            Err(FileError::Region(error)) => Err(error),
            Err(error) => {
                files.rollback();
                Ok(Err(error))
            }
        }
    }

    /// A time that the ledger has reached, since the Unix epoch. It may be earlier than the request.
    pub fn heard(&self) -> Duration {
        self.heard
    }

    /// Forgets this transaction's changes so far.
    pub fn rollback(&mut self) {
        self.txn.rollback();
        (self.newest_date, self.leaves_garbage) = (Duration::ZERO, false);
    }

    /// The underlying transaction, for all that records and quotas offer. Only `Space::Records` is yours.
    pub fn records(&mut self) -> &mut Txn<'txn> {
        self.txn
    }

    pub fn record(&mut self, key: &[u8]) -> Result<Option<Bytes>, FileError> {
        Ok(self.txn.get(Space::Records, key)?)
    }

    pub fn put_record(&mut self, key: &[u8], value: Bytes) -> Result<(), FileError> {
        Ok(self.txn.put(Space::Records, key, value)?)
    }

    /// The file's metadata, if there is such a file.
    pub fn metadata(&mut self, name: &[u8]) -> Result<Option<Metadata>, FileError> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return Err(FileError::BadName);
        }
        self.txn.get(Space::Files, name)?.map(|bytes| self.decode(&bytes)).transpose()
    }

    /// Creates a file, or replaces all of its content and labels.
    pub fn put(&mut self, name: &[u8], content: &Content, labels: Labels) -> Result<Metadata, FileError> {
        self.put_upload(name, content, labels, None)
    }

    /// [`FileTxn::put`] for content that began to arrive at `start`, which is then its date.
    pub fn put_upload(
        &mut self,
        name: &[u8],
        content: &Content,
        labels: Labels,
        start: Option<Start>,
    ) -> Result<Metadata, FileError> {
        at_most(content.len, MAX_FILE_BYTES, "a file")?;
        let old = self.metadata(name)?;
        let (id, revision, extents) = match &old {
            Some(old) if self.cut(old, 0)? => (old.id, old.revision + 1, self.fresh_id()?),
            Some(old) => (old.id, old.revision + 1, old.extents),
            None => self.fresh_id().map(|id| (id, 0, id))?,
        };
        let is_edited = !content.layers.patches.is_empty();
        let (len, (modified, completed, shares_second)) = (content.len, Default::default());
        let file =
            Metadata { id, revision, len, modified, completed, shares_second, labels, is_edited, extents };
        let file = self.date(name, file, old.as_ref(), start)?;
        self.extents(&file)?.fill(0, content)?;
        self.store(name, file)
    }

    /// The file's content by reference. Putting it under another name copies the file without reading it.
    pub fn content(&mut self, name: &[u8]) -> Result<Content, FileError> {
        let view = self.view(name, 0..u64::MAX)?;
        Ok(Content { len: view.range.end, layers: view.layers, ..Content::default() })
    }

    /// The part of `range` that lies in the file, to be streamed after the transaction.
    pub fn view(&mut self, name: &[u8], range: Range<u64>) -> Result<View, FileError> {
        let file = self.existing(name)?;
        let origin = Some(Origin { name: name.into(), version: (file.id, file.revision) }.into());
        let view = View { origin, ..self.extents(&file)?.view(clip(range, file.len))? };
        view.blobs().for_each(Blob::outlast);
        Ok(view)
    }

    /// Reads `len` bytes, or fewer if the file ends first.
    pub fn read_at(&mut self, name: &[u8], offset: u64, len: usize) -> Result<Bytes, FileError> {
        let file = self.existing(name)?;
        let range = clip(offset..offset.saturating_add(len as u64), file.len);
        at_most(range.end - range.start, MAX_ACCESS_BYTES as u64, "a read inside a transaction")?;
        self.extents(&file)?.read(range)
    }

    /// Writes into a file that exists. A gap before `offset` reads as zeros, and takes no space.
    pub fn write_at(&mut self, name: &[u8], offset: u64, data: &Bytes) -> Result<Metadata, FileError> {
        at_most(data.len() as u64, MAX_ACCESS_BYTES as u64, "a write inside a transaction")?;
        let end = offset.saturating_add(data.len() as u64);
        at_most(end, MAX_FILE_BYTES, "a file")?;
        let file = self.existing(name)?;
        if data.is_empty() {
            return Ok(file);
        }
        let (len, file) = (file.len.max(end), Metadata { is_edited: true, ..file });
        self.extents(&file)?.write(offset, data)?;
        self.edited(name, file, len)
    }

    /// Cuts the file to `len` bytes, or extends it with zeros.
    pub fn truncate(&mut self, name: &[u8], len: u64) -> Result<Metadata, FileError> {
        at_most(len, MAX_FILE_BYTES, "a file")?;
        let file = self.existing(name)?;
        if len == file.len {
            return Ok(file);
        }
        let is_edited = self.cut(&file, len)? || file.is_edited;
        self.edited(name, Metadata { is_edited, ..file }, len)
    }

    /// Replaces the file's labels, and nothing else.
    pub fn set_labels(&mut self, name: &[u8], labels: Labels) -> Result<Metadata, FileError> {
        let file = self.existing(name)?;
        self.store(name, Metadata { labels, ..file })
    }

    /// Gives a file a new name, in place of any file that has it, and a new date. The cost does not depend on its size.
    pub fn rename(&mut self, from: &[u8], to: &[u8]) -> Result<(), FileError> {
        let file = self.existing(from)?;
        if from != to {
            self.remove(to)?;
            self.txn.delete(Space::Files, from)?;
            self.note_removal(from, &file)?;
            let file = self.date(to, file, None, None)?;
            self.store(to, file)?;
        }
        Ok(())
    }

    /// Removes a file, and says whether there was one.
    pub fn remove(&mut self, name: &[u8]) -> Result<bool, FileError> {
        let Some(file) = self.discard(name)? else { return Ok(false) };
        self.note_removal(name, &file).map(|()| true)
    }

    /// Removes and returns a file whose name will never be used again, so that its date need not be kept.
    pub fn discard(&mut self, name: &[u8]) -> Result<Option<Metadata>, FileError> {
        let Some(file) = self.metadata(name)? else { return Ok(None) };
        self.cut(&file, 0)?;
        self.txn.delete(Space::Files, name)?;
        Ok(Some(file))
    }

    /// Up to `limit` files whose names start with `prefix` and are not below `from`, in byte order.
    ///
    /// For the next page, pass the last name with a zero byte added as `from`.
    pub fn list(&mut self, prefix: &[u8], from: &[u8], limit: usize) -> Result<Vec<Entry>, FileError> {
        let found = self.txn.scan_range(Space::Files, from.max(prefix), after(prefix).as_deref(), limit)?;
        let entry = |(name, blob)| {
            let stored = self.txn.read(&blob)?;
            Ok(Entry { name, metadata: self.decode(&stored)? })
        };
        found.into_iter().map(entry).collect()
    }

    /// Frees all of the file from `len` on, and says whether that has left garbage.
    fn cut(&mut self, file: &Metadata, len: u64) -> Result<bool, FileError> {
        let leaves_garbage = match len {
            _ if file.len <= len && !file.is_edited => false,
            0 => self.extents(file)?.remove(file.len)?,
            _ => self.extents(file)?.truncate(len)?,
        };
        self.leaves_garbage |= leaves_garbage;
        Ok(leaves_garbage)
    }

    fn existing(&mut self, name: &[u8]) -> Result<Metadata, FileError> {
        self.metadata(name)?.ok_or(FileError::NotFound)
    }

    fn edited(&mut self, name: &[u8], file: Metadata, len: u64) -> Result<Metadata, FileError> {
        let labels = Labels { summary: Bytes::new(), attributes: file.labels.attributes.clone() };
        let file = self.date(
            name,
            Metadata { revision: file.revision + 1, len, labels, ..file },
            Some(&file),
            None,
        )?;
        self.store(name, file)
    }

    pub(super) fn store(&mut self, name: &[u8], file: Metadata) -> Result<Metadata, FileError> {
        let label_bytes = file.labels.attributes.len() + file.labels.summary.len();
        at_most(label_bytes as u64, MAX_LABEL_BYTES as u64, "the size of a file's labels")?;
        self.txn.put(Space::Files, name, file.encode())?;
        Ok(file)
    }

    fn fresh_id(&mut self) -> Result<u64, FileError> {
        let mut counter = Counter::load(self.txn)?;
        if counter.newest_id == 0 {
            self.clock.with_reads(|reads, _| reads.is_first = true);
        }
        counter.newest_id += 1;
        counter.store(self.txn)?;
        Ok(counter.newest_id)
    }

    fn extents(&mut self, file: &Metadata) -> Result<Extents<'_, 'txn>, FileError> {
        let prefix = file.extents.to_be_bytes();
        if file.is_edited {
            Extents::open(self.txn, &prefix, EXTENT_BYTES)
        } else {
            Ok(Extents::unedited(self.txn, &prefix))
        }
    }
}

/// The least name that is above all those that start with `prefix`.
fn after(prefix: &[u8]) -> Option<Vec<u8>> {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat())
}

fn clip(range: Range<u64>, len: u64) -> Range<u64> {
    let end = range.end.min(len);
    range.start.min(end)..end
}
