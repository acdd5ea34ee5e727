//! The link that carries a leader's entries, or one snapshot, and the follower's end of it.

use std::{io, pin::pin, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream};
use keelbox_seal::Peer;
use keelbox_wire::{Link, Receiver, Sender};
use openraft::{
    async_runtime::WatchReceiver,
    raft::{AppendEntriesRequest, AppendResult},
};
use serde::Serialize;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{
    group::Group,
    incarnation::Incarnation,
    messages::{Acknowledgement, Streamed, unexpected},
    peers::{self, admit},
};
use crate::raft::{self, Raft, Types};

/// A leader writes at least an empty entry far more often than this.
pub(super) const STREAM_PATIENCE: Duration = Duration::from_secs(5);

const LINGER: Duration = Duration::from_millis(10);
const MAX_FLUSH_MESSAGES: usize = 8;

/// Sends what `messages` yields, until it ends. A message that is not urgent waits a little for one that is:
/// half of a stream only passes the commit index on, and sending that alone would wake both ends for nothing.
pub(super) async fn forward<T: Serialize>(
    messages: impl Stream<Item = io::Result<(T, bool)>>,
    mut sender: Sender<T>,
) -> io::Result<()> {
    let mut messages = pin!(messages.ready_chunks(MAX_FLUSH_MESSAGES));
    let mut lingering = pin!(sleep(LINGER));
    loop {
        tokio::select! {
            biased;
            ready = messages.next() => {
                let Some(ready) = ready else { return sender.flush().await };
                let (was_empty, mut flush) = (sender.buffered_bytes() == 0, false);
                for message in ready {
                    let (message, urgent) = message?;
                    sender.feed(&message)?;
                    flush |= urgent;
                }
                if flush {
                    sender.flush().await?;
                } else if was_empty {
                    lingering.as_mut().reset(Instant::now() + LINGER);
                }
            }
            () = &mut lingering, if sender.buffered_bytes() > 0 => sender.flush().await?,
        }
    }
}

pub(super) async fn serve(group: Arc<Group>, from: Peer, link: Link) -> io::Result<()> {
    let (mut sender, mut receiver) = link.split::<Acknowledgement, Streamed>();
    let Streamed::Open(envelope) = next(&mut receiver).await? else { return Err(unexpected()) };
    let admitted = admit(&group, &from, &envelope, peers::Sender::Named).and_then(|(incarnation, peer)| {
        let raft = incarnation.running()?.clone();
        Ok((incarnation, peer, raft))
    });
    let outcome =
        admitted.as_ref().map(|(incarnation, ..)| (incarnation.start, ())).map_err(|refusal| *refusal);
    sender.send(&Acknowledgement::Opened(outcome)).await?;
    let (incarnation, peer, raft) = admitted.map_err(io::Error::other)?;
    let current = {
        let incarnation = incarnation.clone();
        move || incarnation.knows(peer, envelope.start)
    };
    let (feed, (feeding, fed)) = (incarnation.admitted.open(peer, envelope.start), oneshot::channel::<()>());
    let following = async {
        match next(&mut receiver).await? {
            Streamed::Append(first) => {
                let (feed, welcome) = (feed.clone(), current.clone());
                let requests = requests(first, receiver).take_while(move |request| {
                    let _until_raft_drops_the_stream = &feeding;
                    feed.admit(request.entries.last().map(|entry| entry.log_id.into()));
                    std::future::ready(welcome())
                });
                follow(&incarnation, &raft, requests, sender, current).await
            }
            first => install(&incarnation, &raft, first, sender, receiver, current).await,
        }
    };
    let ended = incarnation.ended.run_until_cancelled(following).await;
    incarnation.elections.hung_up();
    // Once Raft reads no more of the stream, a question to it is queued behind every entry that was let in.
    drop(fed.await);
    if raft.metrics().borrow_watched().running_state.is_ok() {
        drop(raft.with_raft_state(|_| ()).await);
    }
    drop(feed);
    ended.unwrap_or(Ok(()))
}

async fn next(receiver: &mut Receiver<Streamed>) -> io::Result<Streamed> {
    receiver.recv_while_arriving(STREAM_PATIENCE).await
}

/// The leader's requests, until its link fails.
fn requests(
    first: AppendEntriesRequest<Types>,
    receiver: Receiver<Streamed>,
) -> impl Stream<Item = AppendEntriesRequest<Types>> {
    let rest = stream::unfold(receiver, |mut receiver| async {
        let Ok(Streamed::Append(request)) = next(&mut receiver).await else { return None };
        Some((request, receiver))
    });
    stream::iter([first]).chain(rest)
}

async fn follow(
    incarnation: &Incarnation,
    raft: &Raft,
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Send + 'static,
    sender: Sender<Acknowledgement>,
    current: impl Fn() -> bool,
) -> io::Result<()> {
    let mut matched = None;
    let acknowledge = |result: Result<AppendResult<Types>, _>| {
        let result = result.map_err(io::Error::other)?;
        incarnation.note(&result);
        let is_news = result.as_ref().map_or(true, |last| matched.replace(*last) != Some(*last));
        Ok((Acknowledgement::Appended(result.into()), is_news))
    };
    forward(
        raft.stream_append(requests).take_while(|_| std::future::ready(current())).map(acknowledge),
        sender,
    )
    .await
}

async fn install(
    incarnation: &Incarnation,
    raft: &Raft,
    mut message: Streamed,
    mut sender: Sender<Acknowledgement>,
    mut receiver: Receiver<Streamed>,
    current: impl Fn() -> bool,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    while let Streamed::SnapshotPiece(piece) = message {
        bytes.extend_from_slice(&piece);
        message = next(&mut receiver).await?;
    }
    let (Streamed::SnapshotEnd(vote, applied), true) = (message, current()) else { return Err(unexpected()) };
    let snapshot = raft::snapshot(applied, incarnation.group.members().len(), bytes.into());
    let response = raft.install_full_snapshot(vote, snapshot).await.map_err(io::Error::other)?;
    if current() { sender.send(&Acknowledgement::Installed(response.vote)).await } else { Ok(()) }
}
