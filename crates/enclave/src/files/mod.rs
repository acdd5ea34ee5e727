//! A tenant's files, in the same region and under the same promises as its records.
//!
//! Files have flat names, which are listed in byte order. Every change is made in a [`FileTxn`], which is all
//! or nothing and can change records too. Large contents are written ahead by a [`Writer`], and belong to no
//! file until a transaction names them, so a stream that stops half-way leaves nothing behind.
//!
//! ```no_run
//! # use keelbox_enclave::{Session, files::*};
//! # async fn example(session: Session) -> Result<(), FileError> {
//! let files = session.files();
//! let mut writer = files.writer();
//! writer.write("a report".into()).await?;
//! let content = writer.finish().await?;
//! files
//!     .transact(move |txn| {
//!         txn.put(b"reports/1", &content, Labels::default())?;
//!         txn.put_record(b"newest", "reports/1".into())
//!     })
//!     .await?;
//! # Ok(()) }
//! ```

mod content;
mod counter;
mod dates;
mod extents;
mod garbage;
mod layer;
mod leave;
mod metadata;
mod reader;
mod reads;
mod removed;
mod txn;
mod writer;

use std::ops::Range;

use bytes::Bytes;
pub use content::{Content, View};
pub use dates::{Start, restored_date};
pub use extents::{EXTENT_BYTES, Extents, RANGED_EXTENT_BYTES};
pub use metadata::{Entry, Labels, Metadata};
pub use reader::Reader;
pub use reads::{Glance, Scope};
pub(crate) use reads::{Readers, Reads};
pub use txn::FileTxn;
pub use writer::Writer;

use crate::{Charge, Error, FREE_BYTES, LedgerTime, Session, Share};

pub const MAX_NAME_BYTES: usize = 1536;
pub const MAX_LABEL_BYTES: usize = 16 << 10;
/// One transaction names, moves or frees all of a file's extents, and this bounds its work.
pub const MAX_FILE_BYTES: u64 = 64 << 30;
/// The most that one call reads or writes inside a transaction. [`Reader`] and [`Writer`] stream more.
pub const MAX_ACCESS_BYTES: usize = 4 << 20;

/// Why a file operation failed. Only [`FileError::Tenant`] can leave its fate in doubt.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    #[error("no such file")]
    NotFound,
    #[error("a file's name must be 1 to {MAX_NAME_BYTES} bytes long")]
    BadName,
    #[error("{what} is limited to {limit_bytes} bytes")]
    TooLarge { what: &'static str, limit_bytes: u64 },
    #[error("a file is stored in a format that this version of Keelbox cannot read")]
    UnknownFormat,
    #[error("the stream was interrupted, and must start again")]
    Interrupted,
    /// Arises only inside a transaction, which must pass it on: it may just mean "run me again".
    #[error(transparent)]
    Region(#[from] keelbox_region::Error),
    #[error(transparent)]
    Tenant(#[from] Error),
}

fn at_most(bytes: u64, limit_bytes: u64, what: &'static str) -> Result<(), FileError> {
    if bytes > limit_bytes { Err(FileError::TooLarge { what, limit_bytes }) } else { Ok(()) }
}

/// Memory for a stream to go faster with. A slow client can keep it for long, so it is given only while the tenant
/// holds little, and has room for many more streams.
fn charge_ahead(share: &Share, bytes: usize) -> Option<Charge> {
    const AHEAD_BYTES: usize = 64 * EXTENT_BYTES;
    const SPARE_BYTES: usize = 8 * EXTENT_BYTES;
    let mut charge =
        (share.held_bytes() < AHEAD_BYTES).then(|| share.try_charge(bytes + SPARE_BYTES).ok())??;
    charge.force(bytes);
    Some(charge)
}

/// Memory that a stream cannot go on without. Its connection has paid for a little, so streams stop no small request.
async fn charge_needed(share: &Share, bytes: usize) -> Result<Charge, Error> {
    if bytes > 2 * FREE_BYTES {
        return Ok(share.charge(bytes).await?);
    }
    let mut charge = share.empty_charge();
    charge.force(bytes);
    Ok(charge)
}

/// The files of one tenant. Cheap to clone. Each method is one transaction, answered once it is anchored.
#[derive(Clone)]
pub struct Files {
    session: Session,
}

impl Session {
    pub fn files(&self) -> Files {
        Files { session: self.clone() }
    }
}

impl Files {
    /// Runs `work` as one transaction. If it fails, none of its changes are made.
    ///
    /// `work` may run more than once, so it must change nothing but the transaction.
    pub async fn transact<T, F>(&self, work: F) -> Result<T, FileError>
    where
        T: Send + 'static,
        F: Fn(&mut FileTxn) -> Result<T, FileError> + Send + Sync + 'static,
    {
        self.transact_at(LedgerTime::default(), work).await
    }

    /// [`Files::transact`] for a caller that knows the ledger to have reached `now`.
    pub async fn transact_at<T, F>(&self, now: LedgerTime, work: F) -> Result<T, FileError>
    where
        T: Send + 'static,
        F: Fn(&mut FileTxn) -> Result<T, FileError> + Send + Sync + 'static,
    {
        Ok(self.run(now, work).await?.0)
    }

    /// [`Files::transact`], with a time of the ledger's that is no earlier than this call.
    pub async fn transact_timed<T, F>(&self, work: F) -> Result<(T, LedgerTime), FileError>
    where
        T: Send + 'static,
        F: Fn(&mut FileTxn) -> Result<T, FileError> + Send + Sync + 'static,
    {
        self.run(LedgerTime::default(), work).await
    }

    async fn run<T, F>(&self, reached: LedgerTime, work: F) -> Result<(T, LedgerTime), FileError>
    where
        T: Send + 'static,
        F: Fn(&mut FileTxn) -> Result<T, FileError> + Send + Sync + 'static,
    {
        let clock = self.clock(reached);
        let work = move |txn: &mut FileTxn| Ok((work(txn)?, txn.newest_date, txn.leaves_garbage));
        let body =
            std::sync::Arc::new(move |txn: &mut crate::Txn| FileTxn::run_by(txn, clock.clone(), &work));
        let pending = loop {
            self.session.outdate_earlier_owners().await?;
            let body = body.clone();
            let pending = self.session.submit(move |txn| body(txn)).await;
            if !pending.must_run_again().await {
                break pending;
            }
        };
        let (outcome, now) = pending.timed().await?;
        let (value, newest_date, leaves_garbage) = outcome?;
        // It goes on if the caller leaves. A failure does not undo the transaction, so it is not reported.
        let collection = leaves_garbage.then(|| {
            let files = self.clone();
            tokio::spawn(async move { files.collect_garbage().await })
        });
        self.await_date(newest_date).await;
        if let Some(collection) = collection {
            let _ = collection.await;
        }
        Ok((value, now))
    }

    /// Starts the content of a file, for [`FileTxn::put`] or [`Files::put`].
    pub fn writer(&self) -> Writer {
        Writer::new(self.session.clone())
    }

    /// Streams what a transaction saw. Later changes to the file, and its removal, do not show.
    pub fn reader(&self, view: View) -> Reader {
        Reader::new(self.session.clone(), view)
    }

    /// Reads a short view in one piece. The caller charges the tenant for twice its length.
    pub async fn load(&self, view: View) -> Result<Bytes, FileError> {
        at_most(view.len(), MAX_ACCESS_BYTES as u64, "a read in one piece")?;
        reader::load(&self.session, view).await
    }

    /// Streams the part of `range` that lies in the file, all from one version of it.
    pub async fn open(&self, name: &[u8], range: Range<u64>) -> Result<(Metadata, Reader), FileError> {
        let (metadata, view) = self
            .on(name, move |txn, name| {
                let metadata = txn.metadata(name)?.ok_or(FileError::NotFound)?;
                Ok((metadata, txn.view(name, range.clone())?))
            })
            .await?;
        Ok((metadata, self.reader(view)))
    }

    /// See [`FileTxn::put`].
    pub async fn put(&self, name: &[u8], content: Content) -> Result<Metadata, FileError> {
        self.on(name, move |txn, name| txn.put(name, &content, Labels::default())).await
    }

    /// See [`FileTxn::metadata`].
    pub async fn metadata(&self, name: &[u8]) -> Result<Option<Metadata>, FileError> {
        self.on(name, |txn, name| txn.metadata(name)).await
    }

    /// See [`FileTxn::read_at`].
    pub async fn read_at(&self, name: &[u8], offset: u64, len: usize) -> Result<Bytes, FileError> {
        self.on(name, move |txn, name| txn.read_at(name, offset, len)).await
    }

    /// See [`FileTxn::write_at`].
    pub async fn write_at(&self, name: &[u8], offset: u64, data: Bytes) -> Result<Metadata, FileError> {
        self.on(name, move |txn, name| txn.write_at(name, offset, &data)).await
    }

    /// See [`FileTxn::truncate`].
    pub async fn truncate(&self, name: &[u8], len: u64) -> Result<Metadata, FileError> {
        self.on(name, move |txn, name| txn.truncate(name, len)).await
    }

    /// See [`FileTxn::rename`].
    pub async fn rename(&self, from: &[u8], to: &[u8]) -> Result<(), FileError> {
        let to = to.to_vec();
        self.on(from, move |txn, from| txn.rename(from, &to)).await
    }

    /// See [`FileTxn::remove`].
    pub async fn remove(&self, name: &[u8]) -> Result<bool, FileError> {
        self.on(name, |txn, name| txn.remove(name)).await
    }

    /// See [`FileTxn::list`].
    pub async fn list(&self, prefix: &[u8], from: &[u8], limit: usize) -> Result<Vec<Entry>, FileError> {
        let from = from.to_vec();
        self.on(prefix, move |txn, prefix| txn.list(prefix, &from, limit)).await
    }

    async fn on<T, F>(&self, name: &[u8], work: F) -> Result<T, FileError>
    where
        T: Send + 'static,
        F: Fn(&mut FileTxn, &[u8]) -> Result<T, FileError> + Send + Sync + 'static,
    {
        let name = name.to_vec();
        self.transact(move |txn| work(txn, &name)).await
    }
}
