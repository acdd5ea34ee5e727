//! The types that openraft runs on, and their forms on disk, which do not depend on openraft.

use std::{collections::BTreeSet, fmt, sync::Arc};

use bytes::Bytes;
use openraft::{EmptyNode, Membership, StoredMembership, alias, impls};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    protocol::{Answer, Term},
    state::Command,
    store::StateMachine,
};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Encoded,
        R = Vec<Answer>,
        NodeId = u8,
        Node = EmptyNode,
        Responder<T> = impls::OneshotResponder<Self, T>,
);

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = openraft::LogId<LeaderId>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;
type LeaderId = impls::leader_id_adv::LeaderId<u64, u8>;

/// A [`Command`], encoded once for the log and every follower.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Encoded {
    pub bytes: Bytes,
    /// Until it is applied, on the leader that has made it: the command itself, parsed and hashed.
    #[serde(skip)]
    parsed: Arc<Mutex<Option<Arc<Command>>>>,
}

/// Allocates once, and exactly, since the bytes are large and are kept.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let size = postcard::experimental::serialized_size(value).expect("the value serialises");
    postcard::to_io(value, Vec::with_capacity(size)).expect("the value serialises").into()
}

impl From<Bytes> for Encoded {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, parsed: Arc::default() }
    }
}

impl Encoded {
    pub fn of(command: &Arc<Command>) -> Self {
        Self { bytes: encode(command), parsed: Arc::new(Mutex::new(Some(command.clone()))) }
    }

    pub fn command(&self) -> postcard::Result<Arc<Command>> {
        let parsed = self.parsed.lock().clone();
        parsed.map_or_else(|| postcard::from_bytes(&self.bytes).map(Arc::new), Ok)
    }

    /// The same for the one who applies it, after which the log keeps only the bytes.
    pub fn take_command(&self) -> postcard::Result<Arc<Command>> {
        let command = self.command();
        self.parsed.lock().take();
        command
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} bytes", self.bytes.len())
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A log id, ordered as openraft orders them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: u64,
}

pub(crate) fn term_of(leader: LeaderId) -> Term {
    Term { number: leader.term, member: leader.node_id }
}

pub(crate) fn leader_of(term: Term) -> LeaderId {
    LeaderId { term: term.number, node_id: term.member }
}

impl From<LogId> for Position {
    fn from(id: LogId) -> Self {
        Self { term: term_of(id.leader_id), index: id.index }
    }
}

impl From<Position> for LogId {
    fn from(position: Position) -> Self {
        Self::new(leader_of(position.term), position.index)
    }
}

/// A group's members never change. They take effect at index 0, which only formatting creates, so a replica
/// that has applied nothing belongs to no group and cannot campaign.
pub(crate) fn membership(applied: Option<Position>, members: usize) -> alias::StoredMembershipOf<Types> {
    if applied.is_none() {
        return StoredMembership::default();
    }
    let voters: BTreeSet<_> = (0..members as u8).collect();
    StoredMembership::new(Some(Position::default().into()), Membership::new_with_defaults(vec![voters], []))
}

pub(crate) fn snapshot(applied: Position, members: usize, bytes: Bytes) -> Snapshot {
    let last_membership = membership(Some(applied), members);
    let meta = openraft::SnapshotMeta { last_log_id: Some(applied.into()), last_membership };
    Snapshot { meta, snapshot: bytes }
}
