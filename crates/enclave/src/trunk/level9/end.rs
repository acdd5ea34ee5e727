//! One end of a tunnel that is a stream of HTTP/2. It behaves as [that of level 10](crate::trunk::switch::End) does.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use h2::{FlowControl, Reason, RecvStream, SendStream};
use keelbox_machine::in_crew;
use keelbox_shares::Share;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use super::broken;
use crate::trunk::{
    Side,
    inbox::{Ending, Inbox, ROOM_POLL},
};

pub(super) struct End {
    sender: SendStream<Bytes>,
    window: FlowControl,
    pub inbox: Arc<Mutex<Inbox>>,
    /// It is set under the inbox's lock.
    is_dropped: Arc<AtomicBool>,
    side: Side,
}

impl End {
    /// A relay is told when the owner is `exiting`. The owner's last replies then do not wait for the client.
    pub fn new(
        sender: SendStream<Bytes>,
        mut receiver: RecvStream,
        share: &Share,
        side: Side,
        exiting: Option<CancellationToken>,
    ) -> Self {
        let (inbox, is_dropped) = (Arc::new(Mutex::new(Inbox::new(share))), Arc::<AtomicBool>::default());
        let window = receiver.flow_control().clone();
        tokio::spawn(in_crew(fill(receiver, inbox.clone(), is_dropped.clone(), exiting)));
        Self { sender, window, inbox, is_dropped, side }
    }
}

/// Works on an inbox, and then sends the credit that is due.
fn settle<T>(inbox: &Mutex<Inbox>, window: &mut FlowControl, work: impl FnOnce(&mut Inbox) -> T) -> T {
    let inbox = &mut *inbox.lock();
    let outcome = work(inbox);
    inbox.take_credit(1).map(|bytes| window.release_capacity(bytes));
    outcome
}

/// Takes each frame as it arrives, whether or not anybody reads, so that it is counted. It keeps the stream open until
/// the other end has ended it, since a reset from here could overtake the last bytes that were sent.
async fn fill(
    mut receiver: RecvStream,
    inbox: Arc<Mutex<Inbox>>,
    is_dropped: Arc<AtomicBool>,
    exiting: Option<CancellationToken>,
) {
    let ending = loop {
        let next = match &exiting {
            Some(exiting) if !exiting.is_cancelled() => exiting.run_until_cancelled(receiver.data()).await,
            Some(_) if !settle(&inbox, receiver.flow_control(), Inbox::widen) => {
                timeout(ROOM_POLL, receiver.data()).await.ok()
            }
            _ => Some(receiver.data().await),
        };
        let Some(next) = next else { continue };
        let frame = match next {
            Some(Ok(frame)) => frame,
            None if matches!(receiver.trailers().await, Ok(None)) => break Ending::Clean,
            _ => break Ending::Broken,
        };
        let inbox = &mut *inbox.lock();
        if is_dropped.load(Relaxed) {
            let _ = receiver.flow_control().release_capacity(frame.len());
            continue;
        }
        inbox.push(&frame, exiting.is_some());
        if inbox.ending().is_some() {
            return;
        }
    };
    inbox.lock().end(ending);
}

impl Drop for End {
    fn drop(&mut self) {
        settle(&self.inbox, &mut self.window, |inbox| {
            inbox.discard();
            self.is_dropped.store(true, Relaxed);
        });
        if self.side.presence().is_none() {
            self.sender.send_reset(Reason::CANCEL);
        } else {
            // They come after the owner's last replies, and mark an end that is not clean. After `shutdown` this fails.
            let _ = self.sender.send_trailers(Default::default());
        }
    }
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { window, inbox, side, .. } = self.get_mut();
        settle(inbox, window, |inbox| inbox.poll_read(context, into, side.presence()))
    }
}

impl AsyncWrite for End {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        self.sender.reserve_capacity(bytes.len());
        while self.sender.capacity() == 0 {
            ready!(self.sender.poll_capacity(context)).ok_or(io::ErrorKind::BrokenPipe)?.map_err(broken)?;
        }
        let count = self.sender.capacity().min(bytes.len());
        self.sender.send_data(Bytes::copy_from_slice(&bytes[..count]), false).map_err(broken)?;
        Poll::Ready(Ok(count))
    }

    /// The trunk's task sends all that it is given.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.sender.send_data(Bytes::new(), true).map_err(broken))
    }
}
