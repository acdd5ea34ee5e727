//! An answer's body that keeps to its tenant's limit on traffic.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use keelbox_enclave::Pace;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::reply::Body;

pub struct Paced {
    body: Body,
    pace: Arc<Pace>,
    /// What is left of the body's last frame.
    rest: Bytes,
    /// So much of that goes at this time.
    turn: Option<(usize, Pin<Box<Sleep>>)>,
}

impl Paced {
    pub fn new(body: Body, pace: Arc<Pace>) -> Self {
        Self { body, pace, rest: Bytes::new(), turn: None }
    }
}

impl hyper::body::Body for Paced {
    type Data = Bytes;
    type Error = <Body as hyper::body::Body>::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Self { body, pace, rest, turn } = self.get_mut();
        while rest.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut *body).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            *rest = frame.into_data().unwrap_or_default();
        }
        let now = Instant::now();
        let (bytes, timer) = match turn {
            Some(turn) => turn,
            None => match pace.book_piece(rest.len(), now) {
                (bytes, at) if at > now => turn.insert((bytes, Box::pin(sleep_until(at)))),
                (bytes, _) => return Poll::Ready(Some(Ok(Frame::data(rest.split_to(bytes))))),
            },
        };
        ready!(timer.as_mut().poll(context));
        let piece = rest.split_to(*bytes);
        *turn = None;
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let bytes = self.body.size_hint().exact().map(|bytes| bytes + self.rest.len() as u64);
        bytes.map(SizeHint::with_exact).unwrap_or_default()
    }
}
