//! The answering end of a link for calls.
//!
//! A request is charged for its reply before any work on it begins, and until that reply has left. So a caller that asks
//! and does not read stops only itself.

use std::{io, pin::pin, time::Duration};

use futures::{StreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};
use tokio::task::JoinSet;

use super::{Answer, FLUSH_BYTES, HEARTBEAT, Question, heartbeats};
use crate::{Link, MAX_FRAME_BYTES, room::Room};

/// For the replies of one link. It reads no more requests until one fits.
const REPLY_BYTES: usize = 32 << 20;
/// A link is closed rather than add a reply to this many bytes. Only replies far larger than their charges get there.
const MAX_UNSENT_BYTES: usize = MAX_FRAME_BYTES;
/// A link is closed once its caller has taken nothing for this long, so that the caller's other links get the room.
const UNREAD: Duration = Duration::from_secs(60);

/// Answers requests until the link closes. `handler` is called in the order of the requests, and the
/// futures that it returns run at once, each in a task. They are dropped when the link closes, so a
/// handler spawns any work that must finish.
pub async fn serve<Req, Resp, F>(link: Link, handler: impl FnMut(Req) -> F)
where
    Req: DeserializeOwned,
    Resp: Serialize + Send + 'static,
    F: Future<Output = Resp> + Send + 'static,
{
    serve_large(link, |_| 0, handler).await;
}

/// [`serve`] for a service that is asked for many large replies at once. `reply_bytes` says how large one may be.
pub async fn serve_large<Req, Resp, F>(
    link: Link,
    reply_bytes: fn(&Req) -> usize,
    mut handler: impl FnMut(Req) -> F,
) where
    Req: DeserializeOwned,
    Resp: Serialize + Send + 'static,
    F: Future<Output = Resp> + Send + 'static,
{
    let room = &link.shared_room.clone().unwrap_or_else(|| Room::new(REPLY_BYTES));
    let (mut sender, receiver) = link.split::<Answer<Resp>, Question<Req>>();
    let mut requests = pin!(stream::unfold(receiver, |mut receiver| async move {
        // A request that is still arriving is answered like a probe, or its caller would give the link up.
        let admitted = match receiver.recv_or_progress(HEARTBEAT).await.map(Option::flatten) {
            Ok(Some((number, request))) => {
                let bytes = reply_bytes(&request);
                Ok(Some((number, request, room.charge(bytes).await)))
            }
            other => other.map(|_| None),
        };
        Some((admitted, receiver))
    }));
    let mut heartbeat = heartbeats();
    let (mut working, mut charges, mut is_sending) = (JoinSet::new(), Vec::new(), false);
    let (mut last_written, mut unread) = (0, Duration::ZERO);
    let serving = async {
        loop {
            tokio::select! {
                biased;
                flushed = sender.flush(), if is_sending => {
                    flushed?;
                    charges.clear();
                    (is_sending, unread) = (false, Duration::ZERO);
                }
                Some(first) = working.join_next() => {
                    if sender.held_bytes() >= MAX_UNSENT_BYTES {
                        return Err(io::Error::other("too many replies are unread"));
                    }
                    let mut next = Some(first);
                    while let Some(done) = next {
                        let (answer, charge) = done?;
                        sender.feed(&answer)?;
                        charges.push(charge);
                        next = (sender.buffered_bytes() < FLUSH_BYTES).then(|| working.try_join_next()).flatten();
                    }
                    is_sending = true;
                }
                _ = heartbeat.tick(), if is_sending || room.is_in_use() => {
                    let written = sender.held_bytes() - sender.buffered_bytes();
                    unread = if is_sending && written == last_written { unread + HEARTBEAT } else { Duration::ZERO };
                    if unread > UNREAD {
                        return Err(io::ErrorKind::TimedOut.into());
                    } else if !is_sending {
                        sender.feed(&None)?;
                    }
                    (is_sending, last_written) = (true, written);
                }
                Some(request) = requests.next(), if !is_sending => match request? {
                    Some((number, request, charge)) => {
                        let response = handler(request);
                        working.spawn(async move { (Some((number, response.await)), charge) });
                    }
                    None => {
                        sender.feed(&None)?;
                        is_sending = true;
                    }
                },
            }
        }
    };
    let ended: io::Result<()> = serving.await;
    tracing::debug!(?ended, "a link closed");
}
