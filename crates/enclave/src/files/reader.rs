//! Streams one version of a file.

use std::{
    collections::VecDeque,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures::{FutureExt, Stream};
use tokio_util::task::AbortOnDropHandle;

use super::{
    FileError, View,
    content::{Source, compose},
};
use crate::{Error, Session};

/// Windows that are being read and checked ahead of the consumer. It bounds a stream's memory.
const READ_AHEAD_WINDOWS: usize = 4;

/// The bytes of a [`View`], in order. It yields all of them, or ends with an error.
pub struct Reader {
    session: Session,
    unread: View,
    ahead: VecDeque<AbortOnDropHandle<Result<Bytes, Error>>>,
}

impl Reader {
    pub(super) fn new(session: Session, view: View) -> Self {
        Self { session, unread: view, ahead: VecDeque::new() }
    }
}

impl Stream for Reader {
    type Item = Result<Bytes, FileError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        while self.ahead.len() < READ_AHEAD_WINDOWS
            && let Some(window) = self.unread.next_window()
        {
            let task = tokio::spawn(read(self.session.clone(), window));
            self.ahead.push_back(AbortOnDropHandle::new(task));
        }
        let Some(oldest) = self.ahead.front_mut() else { return Poll::Ready(None) };
        let item = ready!(oldest.poll_unpin(context)).map_or(Err(FileError::Interrupted), |read| Ok(read?));
        self.ahead.pop_front();
        if item.is_err() {
            // Bytes from beyond a gap could be taken for the ones that are missing.
            self.ahead.clear();
            self.unread.range.start = self.unread.range.end;
        }
        Poll::Ready(Some(item))
    }
}

async fn read(session: Session, window: View) -> Result<Bytes, Error> {
    let mut pieces = Vec::new();
    for extent in window.layers.base.into_iter().chain(window.layers.patches) {
        let bytes = match extent.source {
            Source::Stored(blob) => session.read(&blob).await?,
            Source::Memory(bytes) => bytes,
        };
        pieces.push((extent.range.start, bytes));
    }
    Ok(compose(window.range, &pieces))
}
