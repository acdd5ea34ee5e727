//! What a group's replicas say to each other.

use std::io;

use bytes::Bytes;
use keelbox_chain::{Generation, Owner, TenantId};
use keelbox_ledger_client::{Forcing, Landmark, StartId, Starts};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::{clock::Clocks, reach::Reach};
use crate::{
    Anchors, Collected, Collection, Probe, Report, Standings, View,
    directory::{Caller, Whereabouts},
    protocol::{Members, Term},
    raft::{LogId, Position, Types, Vote},
    state::VolumeId,
    store::{Offer, Source},
    witness::Place,
};

/// The service that answers a [`Request`].
pub(super) const CALL_SERVICE: &str = "ledger-peer";
/// The service that takes a leader's entries, or one snapshot.
pub(super) const STREAM_SERVICE: &str = "ledger-log";

pub(super) type Calls = Caller<Envelope<Request>, Outcome<(Reply, Clocks)>>;
/// The answering start and its answer.
pub(super) type Outcome<T> = Result<(StartId, T), Refusal>;

#[derive(Serialize, Deserialize)]
pub(super) struct Envelope<T> {
    pub start: StartId,
    /// Whether that start has done both of its rounds.
    pub has_agreed: bool,
    pub standings: Standings,
    pub advertised: Option<String>,
    /// The records that the log must take before the group serves.
    pub owed: Vec<Forcing>,
    pub body: T,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error("it has not read its disk")]
    Unread,
    #[error("it is starting")]
    Starting,
    #[error("it names another start of this replica")]
    Superseded,
    #[error("its log or the candidate's is behind what its peers had when it started")]
    BelowFloor,
    #[error("it hears its leader")]
    Loyal,
    #[error("it lacks that volume")]
    NoVolume,
    #[error("it does not lead")]
    NotLeading,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Probe(Probe),
    /// For its report alone. Any start may ask any other.
    Survey,
    /// How far it has come in an excusing.
    Progress,
    Poll,
    /// Only for the clocks, which come with every answer.
    Time,
    Fetch {
        volume: VolumeId,
        offset: u64,
    },
    Heartbeat(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// A page of the anchors that it keeps as a witness, after that of this generation.
    Kept(Option<(TenantId, Generation)>),
    ReadIndex,
    Collect(Collection),
    /// The anchors that it has for the log to take, in this page of its table.
    Waiting(usize),
    /// From level 9 on. The next parts of its trail, or of those that it has copied.
    OfferTrail(Option<Source>),
    /// From level 9 on. A piece of the parts that it has last offered to the caller, end to end. `id` is the first one's.
    FetchTrail {
        id: u64,
        offset: u64,
    },
    /// From level 10 on. The landmarks that a host has given a follower.
    Judge(Owner, Vec<Landmark>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Report {
        nonce: u128,
        starts: Starts,
        report: Report,
        first_retained: [u64; 2],
        addresses: Vec<Whereabouts>,
    },
    Survey(Report),
    /// `None` until it has caught up.
    Progress(Option<Progress>),
    Health(Health),
    Time,
    Piece(Bytes),
    Appended(Appended),
    Voted(VoteResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    Kept(Anchors),
    ReadIndex(u64),
    Collected(Starts, Collected),
    Waiting(Vec<(TenantId, Place)>),
    /// `None` after the last.
    TrailOffer {
        /// Empty at the end of its trail.
        parts: Vec<Offer>,
        /// It has lost a disk too, and has yet to make its own copies.
        is_lacking: bool,
    },
    Judged,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Health {
    /// It could lead.
    pub fit: bool,
    pub full: bool,
    pub applied: u64,
    pub reach: Reach,
    /// It has all that its earlier starts acknowledged.
    pub is_sound: bool,
    pub disk_hung: bool,
    /// The peers that seem to it unable to take part in an excusing.
    pub absent: Members,
    pub standings: Standings,
}

/// What a replica has promised and holds under one view, synced or not.
#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    pub view: View,
    pub vote: Term,
    pub last: Option<Position>,
    /// It has synced the same of all the rest, and their anchors.
    pub has_exchanged: bool,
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

pub(super) fn other_start() -> io::Error {
    io::Error::other("a start of the peer answered that this replica does not talk to")
}

pub(super) fn unexpected() -> io::Error {
    io::Error::other("a peer sent a message that does not belong here")
}
