//! A relayed request's body, which stays with the relay until the owner asks for it.
//!
//! So a request that has gone to a former owner is still whole, and can go to the next.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use hyper::{
    Request,
    body::{Body, Frame, SizeHint},
    http::request::Parts,
};
use parking_lot::Mutex;

use super::RequestBody;

/// What the link sends.
pub struct Awaited(Arc<Mutex<Shared>>);

/// What the relay keeps.
#[derive(Clone)]
pub struct Hold(Arc<Mutex<Shared>>);

struct Shared {
    /// `None` once it has been taken back.
    body: Option<RequestBody>,
    /// `None` once the body has been released.
    head: Option<Parts>,
    link: Option<Waker>,
}

pub fn hold(request: Request<RequestBody>) -> (Request<Awaited>, Hold) {
    let (head, body) = request.into_parts();
    let shared = Arc::new(Mutex::new(Shared { body: Some(body), head: Some(head.clone()), link: None }));
    (Request::from_parts(head, Awaited(shared.clone())), Hold(shared))
}

impl Hold {
    pub fn release(&self) {
        let shared = &mut *self.0.lock();
        shared.head = None;
        shared.link.take().into_iter().for_each(Waker::wake);
    }

    /// The owner has found the signature good.
    pub fn trust(&self) {
        self.0.lock().body.iter_mut().for_each(RequestBody::drain_however_slow);
    }

    /// The request, unless its body has been released.
    pub fn take_back(self) -> Option<Request<RequestBody>> {
        let shared = &mut *self.0.lock();
        Some(Request::from_parts(shared.head.take()?, shared.body.take()?))
    }
}

impl Body for Awaited {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        match &mut *self.0.lock() {
            Shared { body: Some(body), head: None, .. } => Pin::new(body).poll_frame(context),
            // An error would end the link before the owner's answer has been read.
            Shared { link, .. } => {
                *link = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        self.0.lock().body.as_ref().is_some_and(Body::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().body.as_ref().map(Body::size_hint).unwrap_or_default()
    }
}
