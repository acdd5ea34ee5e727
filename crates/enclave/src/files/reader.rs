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
    leave::Leave,
};
use crate::{Error, Session};

/// Windows that are being read and checked ahead of the consumer.
const READ_AHEAD_WINDOWS: usize = 4;
/// A stream that has begun waits this long for memory, since it cannot be told to try again.
const PATIENCE: Duration = Duration::from_secs(60);
/// A tenant that has waited in vain is refused at once for a while.
const MEMORY_POLL: Duration = Duration::from_millis(100);
const OVERSTAY_CHECK: Duration = Duration::from_millis(250);

/// The bytes of a [`View`], in order. It yields all of them, or ends with an error.
pub struct Reader {
    session: Session,
    /// `None` once the stream has been cut off.
    unread: Arc<Mutex<Option<View>>>,
    ahead: VecDeque<Mutex<BoxFuture<'static, Result<Bytes, FileError>>>>,
    /// The view's own memory, and what cuts it off. A stream of one window has neither.
    upkeep: Option<(Charge, AbortOnDropHandle<()>)>,
    leave: Leave,
}

impl Reader {
    pub(super) fn new(session: Session, view: View) -> Self {
        Self {
            session,
            unread: Arc::new(Mutex::new(Some(view))),
            ahead: VecDeque::new(),
            upkeep: None,
            leave: Leave::new(),
        }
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
        ready!(self.leave.poll(&self.session, context))?;
        let window = ready!(oldest.get_mut().poll_unpin(context));
        self.ahead.pop_front();
        self.leave.count(window.as_ref().map_or(0, Bytes::len));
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
    let end_with_secret = async {
        session.secret_ended().await;
        *unread.lock() = None;
    };
    tokio::join!(biased; keep_readable(session.clone(), &unread), end_with_secret);
}

/// Keeps the stream's bytes on disk from one generation to the next, within the limit on deleted ones.
async fn keep_readable(mut session: Session, unread: &Mutex<Option<View>>) {
    let first_on_disk = || unread.lock().as_ref()?.blobs().find(|it| it.is_on_disk()).cloned();
    loop {
        let Some(keeper) = first_on_disk().map(|blob| session.keeper_of(&blob)) else { return };
        if let Some(keeper) = keeper
            && keeper.run_until_cancelled(let_go_once_overstaying(&session, unread)).await.is_some()
        {
            continue;
        }
        let view = unread.lock().clone().unwrap_or_default();
        // A successor on this disk knows nothing of the stream.
        let _ = session.off_thread(move || view.blobs().for_each(Blob::keep_open)).await;
        let is_live;
        (session, is_live) = loop {
            tokio::time::sleep(OVERSTAY_CHECK).await;
            let Some(later) = session.renewed() else { continue };
            if let Ok(is_live) = find_again(&later, unread).await {
                break (later, is_live);
            }
        };
        if !is_live {
            unread.lock().iter().flat_map(View::blobs).for_each(Blob::count_as_deleted);
            let_go_once_overstaying(&session, unread).await;
        }
    }
}

/// Returns once the stream has been cut off, or goes on from another place.
async fn let_go_once_overstaying(session: &Session, unread: &Mutex<Option<View>>) {
    loop {
        tokio::time::sleep(OVERSTAY_CHECK).await;
        let overstays = |it: &Session| unread.lock().as_ref().is_some_and(|view| it.overstay(view.blobs()));
        let Some(session) = session.renewed().filter(overstays) else { continue };
        match find_again(&session, unread).await {
            // The cleaner has only moved the bytes.
            Ok(true) => return,
            // Others may have been cut off meanwhile.
            Ok(false) if overstays(&session) => return *unread.lock() = None,
            _ => {}
        }
    }
}

/// Whether the file still has the unread bytes. If so, the stream goes on from where it has them now.
async fn find_again(session: &Session, unread: &Mutex<Option<View>>) -> Result<bool, FileError> {
    let Some(old) = unread.lock().clone().filter(|view| !view.is_empty()) else { return Ok(true) };
    let (Some(origin), range) = (old.origin.clone(), old.range.clone()) else { return Ok(false) };
    let look = move |txn: &mut FileTxn| {
        let is_current =
            txn.metadata(&origin.name)?.is_some_and(|file| (file.id, file.revision) == origin.version);
        is_current.then(|| txn.view(&origin.name, range.clone())).transpose()
    };
    let Some(mut found) = session.files().transact(look).await?.filter(|found| found.has_same_bytes(&old))
    else {
        return Ok(false);
    };
    if let Some(view) = unread.lock().as_mut().filter(|view| !view.is_empty()) {
        found.skip_to(view.range.start);
        *view = found;
    }
    Ok(true)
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
