//! How openraft reaches the other replicas.
//!
//! Entries stream on a link of their own without waiting for acknowledgements. Heartbeats and votes take
//! another, so they never queue behind entries.

use std::{io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use keelbox_ledger_client::StartId;
use keelbox_wire::{Receiver, Sender};
use openraft::{
    EmptyNode, EntryPayload, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::{RPCOption, stream_append_sequential},
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
        VoteRequest, VoteResponse,
    },
};
use tokio::{sync::mpsc, time::timeout};

use super::{
    incarnation::Incarnation,
    messages::{
        Acknowledgement, Appended, Reply, Request, STREAM_SERVICE, Streamed, other_start, unexpected,
    },
    stream::{STREAM_PATIENCE, forward},
};
use crate::raft::{Entry, Snapshot, Types, Vote};

const SNAPSHOT_PIECE_BYTES: usize = 1 << 20;
/// The time that a follower has to make a snapshot durable.
const INSTALL_DEADLINE: Duration = Duration::from_secs(30);
/// The slowest link that a follower is given time for, in bytes a second.
const SLOWEST_LINK: u32 = 125_000;

type Rpc<T> = Result<T, RPCError<Types>>;
type Results<'s> = BoxStream<'s, Rpc<AppendResult<Types>>>;

pub(super) struct Network(pub Arc<Incarnation>);

pub(super) struct Connection {
    incarnation: Arc<Incarnation>,
    peer: usize,
    for_heartbeats: bool,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: u8, _: &EmptyNode) -> Connection {
        Connection { incarnation: self.0.clone(), peer: target.into(), for_heartbeats: false }
    }

    async fn new_heartbeat_client(&mut self, target: u8, _: &EmptyNode) -> Connection {
        Connection { incarnation: self.0.clone(), peer: target.into(), for_heartbeats: true }
    }
}

/// How long a follower may take over a message of this size.
fn patience_for(bytes: usize) -> Duration {
    STREAM_PATIENCE + Duration::from_secs(bytes as u64) / SLOWEST_LINK
}

fn bytes_in(request: &AppendEntriesRequest<Types>) -> usize {
    let bytes =
        |entry: &Entry| if let EntryPayload::Normal(it) = &entry.payload { it.bytes.len() } else { 0 };
    request.entries.iter().map(bytes).sum()
}

fn unreachable(error: io::Error) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&error))
}

impl Connection {
    async fn call(&self, request: Request) -> Rpc<Reply> {
        self.incarnation.call(&self.incarnation.calls, self.peer, request).await.map_err(unreachable)
    }

    async fn ask_for_vote(&self, request: Request) -> Rpc<VoteResponse<Types>> {
        let Reply::Voted(response) = self.call(request).await? else { return Err(unreachable(unexpected())) };
        Ok(response)
    }

    async fn open(&self) -> io::Result<(StartId, Sender<Streamed>, Receiver<Acknowledgement>)> {
        let group = &self.incarnation.group;
        let link = group.process.directory.connect(group.number, self.peer, STREAM_SERVICE).await?;
        let (mut sender, mut receiver) = link.split();
        sender.send(&Streamed::Open(self.incarnation.envelope(()))).await?;
        let Acknowledgement::Opened(outcome) = timeout(STREAM_PATIENCE, receiver.recv()).await?? else {
            return Err(unexpected());
        };
        Ok((self.incarnation.accept(self.peer, outcome)?.0, sender, receiver))
    }

    async fn replicate<S>(&self, requests: S) -> io::Result<Results<'_>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (start, sender, receiver) = self.open().await?;
        // The size of each request that awaits its acknowledgement. A failure to send shows up as a lack of it.
        let (sent, unanswered) = mpsc::unbounded_channel();
        let (mut first, leader, follower) = (true, self.incarnation.clone(), self.peer);
        let messages = requests.map(move |request| {
            // The start in its place has taken its floor from our log as it was. If a later entry reached the replaced
            // one, a majority of the disks could come to hold it, and it would pass for committed.
            if !leader.knows(follower, start) {
                return Err(other_start());
            }
            let urgent = mem::take(&mut first) || !request.entries.is_empty();
            sent.send(bytes_in(&request)).map_err(io::Error::other)?;
            Ok((Streamed::Append(request), urgent))
        });
        let results =
            stream::try_unfold((unanswered, receiver), move |(mut unanswered, mut receiver)| async move {
                let Some(bytes) = unanswered.recv().await else { return Ok(None) };
                match timeout(patience_for(bytes), receiver.recv()).await?? {
                    // openraft keeps all that an open stream has yet to send, so a slow follower would use up
                    // the leader's memory. It gets a snapshot instead.
                    Acknowledgement::Appended(Appended::Matched(Some(last)))
                        if self.incarnation.store.is_forgetting(last.index + 1) =>
                    {
                        Err(io::Error::other("the follower is too far behind"))
                    }
                    Acknowledgement::Appended(result) if self.incarnation.knows(self.peer, start) => {
                        Ok(Some((result.result(), (unanswered, receiver))))
                    }
                    _ => Err(unexpected()),
                }
            });
        let sending = forward(messages, sender).into_stream().filter_map(|_| std::future::ready(None));
        Ok(stream::select(sending, results.map(|result| result.map_err(unreachable))).boxed())
    }

    async fn send_snapshot(&self, vote: Vote, snapshot: Snapshot) -> io::Result<Vote> {
        let applied = snapshot.meta.last_log_id.ok_or_else(unexpected)?.into();
        let (start, mut sender, mut receiver) = self.open().await?;
        for piece in snapshot.snapshot.chunks(SNAPSHOT_PIECE_BYTES) {
            let piece = Streamed::SnapshotPiece(snapshot.snapshot.slice_ref(piece));
            timeout(patience_for(SNAPSHOT_PIECE_BYTES), sender.send(&piece)).await??;
        }
        timeout(patience_for(SNAPSHOT_PIECE_BYTES), sender.send(&Streamed::SnapshotEnd(vote, applied)))
            .await??;
        match timeout(INSTALL_DEADLINE, receiver.recv()).await?? {
            Acknowledgement::Installed(vote) if self.incarnation.knows(self.peer, start) => Ok(vote),
            _ => Err(unexpected()),
        }
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Rpc<AppendResult<Types>> {
        match self.call(Request::Heartbeat(request)).await? {
            Reply::Appended(result) => Ok(result.result()),
            _ => Err(unreachable(unexpected())),
        }
    }

    fn stream_append<'s, S>(&'s mut self, requests: S, option: RPCOption) -> BoxFuture<'s, Rpc<Results<'s>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        if self.for_heartbeats {
            return stream_append_sequential(self, requests, option);
        }
        async move { self.replicate(requests).await.map_err(unreachable) }.boxed()
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        self.ask_for_vote(Request::Vote(request)).await
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        self.ask_for_vote(Request::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        match self.call(Request::Transfer(request)).await? {
            Reply::Transferred(response) => Ok(response),
            _ => Err(unreachable(unexpected())),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = self.send_snapshot(vote, snapshot) => {
                sent.map(SnapshotResponse::new).map_err(|error| Unreachable::new(&error).into())
            }
        }
    }
}
