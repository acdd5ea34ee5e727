//! A request's body, which may not stall for ever, and is read to its end even if it is not wanted.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{
    HeaderMap,
    body::{Body, Frame, Incoming, SizeHint},
};
use keelbox_enclave::files::MAX_FILE_BYTES;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::arrival::Age;
use crate::{
    SILENCE,
    call::time_for_body,
    error::{Result, unavailable},
    form::Lift,
};

/// How long a stranger's unwanted body is read and discarded. Closing on a client that is still sending would reset the
/// connection, and it would never see why it was refused.
pub const DRAIN: Duration = Duration::from_secs(10);

/// How far a body has been read.
#[derive(Default)]
pub struct Progress {
    was_asked_for: AtomicBool,
    has_ended: AtomicBool,
    was_refused: AtomicBool,
    awaits_client: AtomicBool,
    received_bytes: AtomicU64,
}

impl Progress {
    /// Its client is told to continue when it is first read from.
    pub fn was_asked_for(&self) -> bool {
        self.was_asked_for.load(Ordering::Relaxed)
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    /// It has been broken off for its age, so its reader never had its end.
    pub fn was_refused(&self) -> bool {
        self.was_refused.load(Ordering::Relaxed)
    }

    /// Its reader has asked for more, and has yet to get that.
    pub fn awaits_client(&self) -> bool {
        self.awaits_client.load(Ordering::Relaxed)
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Ordering::Relaxed)
    }
}

pub struct RequestBody {
    /// `None` once it has ended.
    unread: Option<Incoming>,
    /// Read already, and put back.
    ahead: Bytes,
    expects_continue: bool,
    /// Of a client's write.
    age: Option<Age>,
    progress: Arc<Progress>,
    deadline: Option<Pin<Box<Sleep>>>,
    drain: Duration,
}

impl RequestBody {
    pub(super) fn new(body: Incoming, expects_continue: bool, age: Option<Age>) -> Self {
        Self::of(Some(body).filter(|body| !body.is_end_stream()), expects_continue, age)
    }

    pub fn copy_if_empty(&self) -> Option<Self> {
        self.is_end_stream().then(|| Self::of(None, self.expects_continue, self.age.clone()))
    }

    fn of(unread: Option<Incoming>, expects_continue: bool, age: Option<Age>) -> Self {
        Self {
            progress: Arc::new(Progress { has_ended: unread.is_none().into(), ..Progress::default() }),
            unread,
            ahead: Bytes::new(),
            expects_continue,
            age,
            deadline: None,
            drain: DRAIN,
        }
    }

    /// The next of its data. `None` is its end.
    pub async fn data(&mut self) -> Result<Option<Bytes>> {
        match self.frame().await.transpose() {
            Ok(frame) => Ok(frame.map(|frame| frame.into_data().unwrap_or_default())),
            // It cannot be told whether the client, a relay, the network or this host is at fault.
            Err(error) => {
                Err(unavailable("TRYAGAIN", &format!("the body could not be read: {error}")).into())
            }
        }
    }

    /// Reads a form up to its file, and gives the request's new headers.
    pub async fn lift(&mut self, mut lift: Lift) -> Result<HeaderMap> {
        loop {
            if let Some((headers, rest)) = lift.push(self.data().await?.as_deref())? {
                self.ahead = rest;
                return Ok(headers);
            }
        }
    }

    pub fn require_awaited(&self) -> Result<()> {
        Ok(self.check_age().map_err(|error| unavailable("TRYAGAIN", &error.to_string()))?)
    }

    fn check_age(&self) -> io::Result<()> {
        self.age.as_ref().map_or(Ok(()), Age::require_awaited)
    }

    fn refuse_if_old(&self) -> io::Result<()> {
        self.check_age().inspect_err(|_| self.progress.was_refused.store(true, Ordering::Relaxed))
    }

    pub fn progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// A client that has shown a signature may take as long over an unwanted body as over a wanted one.
    pub fn drain_however_slow(&mut self) {
        self.drain = SILENCE + time_for_body(self.size_hint().exact().unwrap_or(MAX_FILE_BYTES));
    }

    fn poll_silence(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let deadline = self.deadline.get_or_insert_with(|| Box::pin(sleep(SILENCE)));
        if !self.progress.awaits_client.swap(true, Ordering::Relaxed) {
            deadline.as_mut().reset(Instant::now() + SILENCE);
        }
        deadline.as_mut().poll(context)
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let this = self.get_mut();
        if !this.ahead.is_empty() {
            this.refuse_if_old()?;
            return Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut this.ahead)))));
        }
        let Some(unread) = &mut this.unread else { return Poll::Ready(None) };
        this.progress.was_asked_for.store(true, Ordering::Relaxed);
        let frame = match Pin::new(unread).poll_frame(context) {
            Poll::Ready(frame) => frame.map(|frame| frame.map_err(io::Error::other)),
            Poll::Pending => {
                ready!(this.poll_silence(context));
                Some(Err(io::Error::new(io::ErrorKind::TimedOut, "the client stopped sending")))
            }
        };
        this.progress.awaits_client.store(false, Ordering::Relaxed);
        if frame.is_none() || this.is_end_stream() {
            this.age.iter().for_each(Age::note_last_byte);
        }
        // The rest is still drained, so that the client hears why.
        this.refuse_if_old()?;
        match &frame {
            Some(Ok(frame)) => {
                let len = frame.data_ref().map_or(0, Bytes::len);
                this.progress.received_bytes.fetch_add(len as u64, Ordering::Relaxed);
            }
            _ => this.unread = None,
        }
        this.progress.has_ended.store(this.is_end_stream(), Ordering::Relaxed);
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.ahead.is_empty() && self.unread.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        let unread_bytes = self.unread.as_ref().map_or(Some(0), |unread| unread.size_hint().exact());
        unread_bytes.map(|bytes| SizeHint::with_exact(bytes + self.ahead.len() as u64)).unwrap_or_default()
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        let is_being_sent = !self.expects_continue || self.progress.was_asked_for();
        if let Some(mut unread) = self.unread.take().filter(|unread| is_being_sent && !unread.is_end_stream())
        {
            let discard =
                async move { while let Ok(Some(Ok(_))) = timeout(SILENCE, unread.frame()).await {} };
            tokio::spawn(timeout(self.drain, discard));
        }
    }
}
