//! Streams one version of a file.
//!
//! Each piece is charged to the tenant from before it is read until its consumer drops it. A version that has been
//! deleted stays on disk for its readers, but only up to about the tenant's quota; past that they are cut off.
//! A stream goes on from this host's files when its tenant boots again or moves, and ends with its secret.

use std::{
    collections::VecDeque,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, Stream, future::BoxFuture};
use keelbox_region::Blob;
use keelbox_shares::{Charge, pause};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    EXTENT_BYTES, FileError, FileTxn, RANGED_EXTENT_BYTES, View, charge_ahead, charge_needed,
    content::{Extent, Source, compose},
};
use crate::{Error, Session};

/// Windows that are being read and checked ahead of the consumer.
const READ_AHEAD_WINDOWS: usize = 4;
/// A stream that has begun waits this long for memory, since it cannot be told to try again.
const PATIENCE: Duration = Duration::from_secs(60);
/// A tenant that has waited in vain is refused at once for a while.
const MEMORY_POLL: Duration = Duration::from_millis(100);
const OVERSTAY_CHECK: Duration = Duration::from_millis(250);
/// How often a stream whose tenant has moved away asks the ledger whether its secret still stands.
const SECRET_CHECK: Duration = Duration::from_millis(500);

/// The bytes of a [`View`], in order. It yields all of them, or ends with an error.
pub struct Reader {
    session: Session,
    /// `None` once the stream has been cut off.
    unread: Arc<Mutex<Option<View>>>,
    ahead: VecDeque<Mutex<BoxFuture<'static, Result<Bytes, FileError>>>>,
    /// The view's own memory, and what cuts it off. A stream of one window has neither.
    upkeep: Option<(Charge, AbortOnDropHandle<()>)>,
}

impl Reader {
    pub(super) fn new(session: Session, view: View) -> Self {
        Self { session, unread: Arc::new(Mutex::new(Some(view))), ahead: VecDeque::new(), upkeep: None }
    }

    fn read_ahead(&mut self) -> Result<(), FileError> {
        let unread = &mut *self.unread.lock();
        let unread = unread.as_mut().ok_or(FileError::Interrupted)?;
        let (session, share) = (&self.session, self.session.share());
        while self.ahead.len() < READ_AHEAD_WINDOWS
            && let Some(mut window) = unread.first_window(EXTENT_BYTES)
        {
            let charge = charge_ahead(share, window.reading_bytes());
            if charge.is_none() {
                if !self.ahead.is_empty() {
                    break;
                }
                window = window.first_window(RANGED_EXTENT_BYTES).expect("a window is not empty");
            }
            let patience = if self.upkeep.is_some() { PATIENCE } else { Duration::ZERO };
            unread.skip_to(window.range.end);
            let read = read(session.clone(), window, charge, patience);
            if unread.is_empty() && self.ahead.is_empty() {
                self.ahead.push_back(Mutex::new(read.boxed()));
                break;
            }
            if self.upkeep.is_none() {
                let charge = share.try_charge(unread.handle_bytes()).map_err(Error::from)?;
                let watch = tokio::spawn(watch_over(session.clone(), self.unread.clone()));
                self.upkeep = Some((charge, AbortOnDropHandle::new(watch)));
            }
            let task = AbortOnDropHandle::new(share.spawn(read));
            let done = task.map(|done| done.ok().and_then(Result::ok).unwrap_or(Err(FileError::Interrupted)));
            self.ahead.push_back(Mutex::new(done.boxed()));
        }
        Ok(())
    }

    fn poll_window(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, FileError>> {
        self.read_ahead()?;
        let Some(oldest) = self.ahead.front_mut() else { return Poll::Ready(Ok(None)) };
        let window = ready!(oldest.get_mut().poll_unpin(context));
        self.ahead.pop_front();
        Poll::Ready(window.map(Some))
    }
}

impl Stream for Reader {
    type Item = Result<Bytes, FileError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let item = ready!(self.poll_window(context));
        if item.is_err() {
            // Bytes from beyond a gap could be taken for the ones that are missing.
            self.ahead.clear();
            *self.unread.lock() = Some(View::default());
        }
        Poll::Ready(item.transpose())
    }
}

/// A consumer that does not read never polls its stream, so this is a task of its own.
async fn watch_over(session: Session, unread: Arc<Mutex<Option<View>>>) {
    let keep_open = async {
        let first = unread.lock().as_ref().and_then(|view| view.blobs().find(|it| it.is_on_disk()).cloned());
        if let Some(keeper) = first.and_then(|blob| session.keeper_of(&blob)) {
            keeper.run_until_cancelled(cut_off_if_overstaying(&session, &unread)).await;
        }
        let view = unread.lock().clone().unwrap_or_default();
        // Without it the stream goes on for as long as the files stay.
        let _ = session.off_thread(move || view.blobs().for_each(Blob::keep_open)).await;
    };
    let end_with_secret = async {
        session.closed().await;
        while !session.has_lost_its_secret().await {
            tokio::time::sleep(SECRET_CHECK).await;
        }
        *unread.lock() = None;
    };
    tokio::join!(biased; keep_open, end_with_secret);
}

async fn cut_off_if_overstaying(session: &Session, unread: &Mutex<Option<View>>) {
    loop {
        tokio::time::sleep(OVERSTAY_CHECK).await;
        let (origin, range) = match &*unread.lock() {
            Some(view) if session.overstay(view.blobs()) => (view.origin.clone(), view.range.clone()),
            _ => continue,
        };
        // If the file still has this version, the cleaner has only moved it.
        let look = move |txn: &mut FileTxn| {
            let Some(origin) = &origin else { return Ok(None) };
            let is_current =
                txn.metadata(&origin.name)?.is_some_and(|file| (file.id, file.revision) == origin.version);
            is_current.then(|| txn.view(&origin.name, range.clone())).transpose()
        };
        let Ok(mut moved) = session.files().transact(look).await else { continue };
        let unread = &mut *unread.lock();
        if let Some(view) = unread.as_ref().filter(|view| !view.is_empty()) {
            moved.iter_mut().for_each(|moved| moved.skip_to(view.range.start));
            *unread = moved;
        }
    }
}

async fn read(
    session: Session,
    window: View,
    mut charge: Option<Charge>,
    patience: Duration,
) -> Result<Bytes, FileError> {
    let began = Instant::now();
    let mut charge = loop {
        match charge.take() {
            Some(charge) => break charge,
            None => match charge_needed(session.share(), window.reading_bytes()).await {
                Err(_) if began.elapsed() < patience => tokio::time::sleep(MEMORY_POLL).await,
                charged => break charged?,
            },
        }
    };
    let bytes = load(&session, window).await?;
    charge.force(bytes.len());
    Ok(charge.attach(bytes))
}

/// All the bytes of a view. Their memory is the caller's to charge.
pub(super) async fn load(session: &Session, window: View) -> Result<Bytes, FileError> {
    // A task that another has started mostly runs on that one's worker, so only another thread reads beside it.
    if window.len() > 2 * RANGED_EXTENT_BYTES as u64 {
        let copy = window.clone();
        let load = |extent: &Extent| match &extent.source {
            Source::Stored(blob) => blob.read(),
            Source::Memory(bytes) => Ok(bytes.clone()),
        };
        // A bad block is met again below, and healed.
        if let Ok(bytes) = session.off_thread(move || copy.compose(load)).await? {
            return Ok(bytes);
        }
    }
    let mut pieces = Vec::new();
    for extent in window.layers.base.into_iter().chain(window.layers.patches) {
        let bytes = match extent.source {
            Source::Stored(blob) => session.read(&blob).await?,
            Source::Memory(bytes) => bytes,
        };
        pieces.push((extent.range.start, bytes));
        pause().await;
    }
    Ok(compose(window.range, &pieces))
}
