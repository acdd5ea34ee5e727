//! What a group's replicas say to each other, and the answering side of it.
//!
//! Every exchange names the start of both ends, and a replica talks only to the newest start of each peer. So
//! nothing that was meant for a dead process reaches its successor, and a replica that was left running after
//! its replacement began is shut out.

use std::{
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use keelbox_machine::planted::{self, Bug};
use keelbox_seal::Peer;
use keelbox_wire::{Link, Receiver, Sender, rpc};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{Groups, life::Life};
use crate::{
    Report,
    directory::Caller,
    protocol::{Term, Tier},
    raft::{self, LogId, Position, Raft, Types, Vote},
    state::VolumeId,
};

/// The service that answers a [`Request`].
pub(super) const CALL_SERVICE: &str = "ledger-peer";
/// The service that takes a leader's entries, or one snapshot.
pub(super) const STREAM_SERVICE: &str = "ledger-log";
const CALL_DEADLINE: Duration = Duration::from_secs(2);
/// A leader writes at least an empty entry far more often than this.
pub(super) const STREAM_PATIENCE: Duration = Duration::from_secs(5);

const LINGER: Duration = Duration::from_millis(10);
const MAX_FLUSH_MESSAGES: usize = 8;

pub(super) type StartId = u128;
pub(super) type Calls = Caller<Envelope<Request>, Outcome<Reply>>;
/// The answering start and its answer.
pub(super) type Outcome<T> = Result<(StartId, T), Refusal>;

#[derive(Serialize, Deserialize)]
pub(super) struct Envelope<T> {
    group: usize,
    start: StartId,
    advertised: Option<String>,
    body: T,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error("it is starting")]
    Starting,
    #[error("it has seen a later start of this replica")]
    Superseded,
    #[error("its log or the candidate's is behind what its peers had when it started")]
    BelowFloor,
    #[error("it lacks that volume")]
    NoVolume,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// A start's first probe has the start's own id as its nonce.
    Probe {
        nonce: u128,
    },
    Poll,
    Fetch {
        volume: VolumeId,
        offset: u64,
    },
    Heartbeat(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Report {
        nonce: u128,
        report: Report<Term, Option<Position>>,
        first_retained: [u64; 2],
        addresses: Vec<Option<String>>,
    },
    Health(Health),
    Piece(Bytes),
    Appended(Appended),
    Voted(VoteResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Health {
    /// It could lead.
    pub fit: bool,
    pub full: bool,
    pub applied: u64,
}

/// What a leader sends on a link of its own.
#[derive(Serialize, Deserialize)]
pub(super) enum Streamed {
    Open(Envelope<()>),
    Append(AppendEntriesRequest<Types>),
    SnapshotPiece(Bytes),
    SnapshotEnd(Vote, Position),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Acknowledgement {
    Opened(Outcome<()>),
    Appended(Appended),
    Installed(Vote),
}

/// An [`AppendResult`], which has no serde form of its own.
#[derive(Serialize, Deserialize)]
pub(super) enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl Appended {
    pub fn result(self) -> AppendResult<Types> {
        match self {
            Self::Matched(matched) => Ok(matched),
            Self::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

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

pub(super) fn unexpected() -> io::Error {
    io::Error::other("a peer sent a message that does not belong here")
}

impl Life {
    pub fn envelope<T>(&self, body: T) -> Envelope<T> {
        let advertised = self.group.process.config.advertise.clone();
        Envelope { group: self.group.number, start: self.start, advertised, body }
    }

    /// Whether `start` is the start of `peer` that this replica talks to.
    pub fn knows(&self, peer: usize, start: StartId) -> bool {
        *self.peers.lock()[peer].start.get_or_insert(start) == start
            || planted::is_on(Bug::ReplicaTrustsItsDisk)
    }

    /// Unwraps a peer's answer.
    pub fn accept<T>(&self, peer: usize, outcome: Outcome<T>) -> io::Result<(StartId, T)> {
        match outcome {
            Ok((start, answer)) if self.knows(peer, start) => Ok((start, answer)),
            Ok(_) => Err(io::Error::other("a start of the peer answered that has not introduced itself")),
            Err(refusal) => {
                if matches!(refusal, Refusal::Superseded) {
                    self.ended.cancel();
                }
                Err(io::Error::other(refusal))
            }
        }
    }

    pub async fn call(&self, calls: &Calls, peer: usize, request: Request) -> io::Result<Reply> {
        let (directory, name) = (&self.group.process.directory, &self.group.members()[peer]);
        let outcome = calls.call(directory, name, self.envelope(request), CALL_DEADLINE).await;
        let answer = self.accept(peer, outcome.map_err(io::Error::other)?);
        answer.map(|(_, reply)| reply)
    }

    pub fn running(&self) -> Result<&Raft, Refusal> {
        self.raft.get().filter(|_| !self.ended.is_cancelled()).ok_or(Refusal::Starting)
    }

    fn note(&self, result: &AppendResult<Types>) {
        if !matches!(result, Err(AppendError::HigherVote(_))) {
            self.heard.store(true, Relaxed);
        }
    }

    fn may_vote(&self, request: &VoteRequest<Types>) -> Result<&Raft, Refusal> {
        let allowed = self.recovery.lock().may_vote_for(request.last_log_id.map(Into::into));
        self.running().and_then(|raft| if allowed { Ok(raft) } else { Err(Refusal::BelowFloor) })
    }

    async fn answer(&self, request: Request) -> Result<Reply, Refusal> {
        Ok(match request {
            Request::Probe { nonce } => {
                let first_retained =
                    Tier::BOTH.map(|tier| self.store.state.lock().shelf(tier).retained().start);
                let addresses = self.group.process.directory.advertised(self.group.number);
                Reply::Report { nonce, report: self.store.log.report(), first_retained, addresses }
            }
            Request::Poll => {
                self.running()?;
                let applied = self.store.state.lock().stored.applied.unwrap_or_default().index;
                Reply::Health(Health { fit: self.is_fit(), full: self.full.load(Relaxed), applied })
            }
            Request::Fetch { volume, offset } => {
                let store = self.store.clone();
                let piece = self.store.folder.blocking(move || store.archive.piece(volume, offset));
                Reply::Piece(piece.await.map_err(|_| Refusal::NoVolume)?)
            }
            Request::Heartbeat(request) => {
                let result = self.running()?.append_entries(request).await.map_err(stopped)?;
                self.note(&result);
                Reply::Appended(result.into())
            }
            Request::PreVote(request) => {
                Reply::Voted(self.may_vote(&request)?.pre_vote(request).await.map_err(stopped)?)
            }
            Request::Vote(request) => {
                Reply::Voted(self.may_vote(&request)?.vote(request).await.map_err(stopped)?)
            }
            // A transfer starts a campaign, whatever the steward thinks.
            Request::Transfer(_) if self.is_lost() => return Err(Refusal::BelowFloor),
            Request::Transfer(request) => {
                Reply::Transferred(self.running()?.handle_transfer_leader(request).await.map_err(stopped)?)
            }
        })
    }
}

fn stopped<E>(_: E) -> Refusal {
    Refusal::Starting
}

/// The start that a message is for, and the sender's position in its group.
fn admit<T>(
    groups: &Groups,
    from: &Peer,
    envelope: &Envelope<T>,
    new: bool,
) -> Result<(Arc<Life>, usize), Refusal> {
    let group = groups.get(&envelope.group).ok_or(Refusal::Starting)?;
    let peer = group.peers().find(|&peer| group.members()[peer] == from.name).ok_or(Refusal::Starting)?;
    let life = group.life().ok_or(Refusal::Starting)?;
    if new && life.peers.lock()[peer].start.replace(envelope.start).is_some_and(|old| old != envelope.start) {
        life.calls.hang_up(&from.name);
    }
    if !life.knows(peer, envelope.start) {
        return Err(Refusal::Superseded);
    }
    if let Some(address) = &envelope.advertised {
        group.process.directory.learn(&from.name, address);
    }
    Ok((life, peer))
}

pub(super) async fn serve_calls(groups: Groups, from: Peer, link: Link) -> io::Result<()> {
    rpc::serve(link, |envelope: Envelope<Request>| {
        let new = matches!(envelope.body, Request::Probe { nonce } if nonce == envelope.start);
        let admitted = admit(&groups, &from, &envelope, new);
        async move {
            let (life, peer) = admitted?;
            let reply = life.answer(envelope.body).await?;
            // What this replica has told a later start may not include what it has just done for this one.
            if life.knows(peer, envelope.start) { Ok((life.start, reply)) } else { Err(Refusal::Superseded) }
        }
    })
    .await;
    Ok(())
}

pub(super) async fn serve_stream(groups: Groups, from: Peer, link: Link) -> io::Result<()> {
    let (mut sender, mut receiver) = link.split::<Acknowledgement, Streamed>();
    let Streamed::Open(envelope) = next(&mut receiver).await? else { return Err(unexpected()) };
    let admitted = admit(&groups, &from, &envelope, false).and_then(|(life, peer)| {
        let raft = life.running()?.clone();
        Ok((life, peer, raft))
    });
    let outcome = admitted.as_ref().map(|(life, ..)| (life.start, ())).map_err(|refusal| *refusal);
    sender.send(&Acknowledgement::Opened(outcome)).await?;
    let (life, peer, raft) = admitted.map_err(io::Error::other)?;
    let current = {
        let life = life.clone();
        move || life.knows(peer, envelope.start)
    };
    let following = async {
        match next(&mut receiver).await? {
            Streamed::Append(first) => follow(&life, &raft, first, sender, receiver, current).await,
            first => install(&life, &raft, first, sender, receiver, current).await,
        }
    };
    let ended = life.ended.run_until_cancelled(following).await;
    life.hung_up.store(true, Relaxed);
    ended.unwrap_or(Ok(()))
}

async fn next(receiver: &mut Receiver<Streamed>) -> io::Result<Streamed> {
    timeout(STREAM_PATIENCE, receiver.recv()).await?
}

async fn follow(
    life: &Life,
    raft: &Raft,
    first: AppendEntriesRequest<Types>,
    sender: Sender<Acknowledgement>,
    receiver: Receiver<Streamed>,
    current: impl Fn() -> bool + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    let rest = stream::unfold(receiver, |mut receiver| async {
        let Ok(Streamed::Append(request)) = next(&mut receiver).await else { return None };
        Some((request, receiver))
    });
    let welcome = current.clone();
    let requests = stream::iter([first]).chain(rest).take_while(move |_| std::future::ready(welcome()));
    let mut matched = None;
    let acknowledge = |result: Result<AppendResult<Types>, _>| {
        let result = result.map_err(io::Error::other)?;
        life.note(&result);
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
    life: &Life,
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
    let snapshot = raft::snapshot(applied, life.group.members().len(), bytes.into());
    let response = raft.install_full_snapshot(vote, snapshot).await.map_err(io::Error::other)?;
    if current() { sender.send(&Acknowledgement::Installed(response.vote)).await } else { Ok(()) }
}
