//! Entries as they travel to followers, without the anchors that those have already had as witnesses.
//!
//! Otherwise a follower would receive every anchor twice, and its hosts' messages would queue behind the second copies.
//! This changes only the transport: a follower makes each entry whole again, and checks its hash, before Raft sees it.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use keelbox_chain::{Digest, Record, TenantId};
use openraft::{EntryPayload, raft::AppendEntriesRequest};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    gathered::MAX_ENTRY_ANCHORS,
    incarnation::Incarnation,
    messages::{Reply, Request, unexpected},
};
use crate::{
    Command,
    protocol::Write,
    raft::{Encoded, Entry, Position, ShortForm, Types, encode},
    witness::{MAX_UNAPPLIED_ANCHORS, Place, place},
};

/// An older entry goes whole, since it is for a follower that has been away. So do all entries, for this long, to a
/// follower that has lacked most anchors of one. The backlog of an outage is named whatever its age: it is large, the
/// followers have mostly heard it too, and every tenant waits for it.
const RECENT: Duration = Duration::from_secs(1);
/// A follower that turns out to lack a backlog is sent it whole for this long. A slow link cannot carry all its fetches in time.
const LACKS_BACKLOG: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Abridged {
    /// Of the whole command's bytes.
    digest: Digest,
    /// The anchors of its first write.
    named: Vec<(TenantId, Place)>,
    /// With the other writes.
    rest: Command,
}

/// A leader's request, and which of its entries are abridged.
#[derive(Serialize, Deserialize)]
pub(super) struct Entries {
    request: AppendEntriesRequest<Types>,
    is_abridged: Vec<bool>,
}

/// The anchors that a command begins with, if a leader has heard or collected them as a witness.
fn leading_anchors(command: &Command) -> Option<&[Record]> {
    let Write::Collected(None, anchors) = command.writes.first()? else { return None };
    Some(anchors)
}

/// `command`, whose bytes are `whole`, with only the names of the anchors that it begins with.
pub(super) fn abridge(command: &Command, whole: &Bytes) -> Option<Bytes> {
    let named = leading_anchors(command)?.iter().map(|anchor| (anchor.tenant(), place(anchor))).collect();
    let rest = Command { writes: command.writes[1..].to_vec(), ..*command };
    Some(encode(&Abridged { digest: Digest::of(whole), named, rest }))
}

/// About what must cross the link, if the follower has none of the anchors.
pub(super) fn whole_bytes(request: &AppendEntriesRequest<Types>) -> usize {
    let bytes =
        |entry: &Entry| if let EntryPayload::Normal(it) = &entry.payload { it.bytes.len() } else { 0 };
    request.entries.iter().map(bytes).sum()
}

impl Entries {
    pub fn of(mut request: AppendEntriesRequest<Types>, leader: &Incarnation, follower: usize) -> Self {
        let (has_anchors, has_backlog) = {
            let view = &leader.peers.lock()[follower];
            (
                view.health.as_ref().is_some_and(|it| it.has_anchors),
                view.fetched_much_at.is_none_or(|at| at.elapsed() > LACKS_BACKLOG),
            )
        };
        let shorten = |entry: &mut Entry| {
            let EntryPayload::Normal(encoded) = &mut entry.payload else { return false };
            let suits = |it: &ShortForm| {
                (it.is_backlog && has_backlog) || (has_anchors && it.made.elapsed() < RECENT)
            };
            encoded.abridged.take().filter(suits).map(|it| encoded.bytes = it.bytes).is_some()
        };
        Self { is_abridged: request.entries.iter_mut().map(shorten).collect(), request }
    }

    pub async fn restore(
        self,
        incarnation: &Incarnation,
        leader: usize,
    ) -> io::Result<AppendEntriesRequest<Types>> {
        let Self { mut request, is_abridged } = self;
        let abridged = request.entries.iter_mut().zip(is_abridged).filter(|(_, is_abridged)| *is_abridged);
        let restoring: Vec<_> = abridged.map(|(entry, _)| restore(incarnation, leader, entry)).collect();
        try_join_all(restoring).await?;
        Ok(request)
    }
}

async fn restore(incarnation: &Incarnation, leader: usize, entry: &mut Entry) -> io::Result<()> {
    let EntryPayload::Normal(encoded) = &mut entry.payload else { return Err(unexpected()) };
    let Abridged { digest, named, mut rest } =
        postcard::from_bytes(&encoded.bytes).map_err(io::Error::other)?;
    let mut anchors = incarnation.witness.read(move |it| it.find_all(&named)).await;
    let missing: Vec<_> = (0..anchors.len()).filter(|&position| anchors[position].is_none()).collect();
    if missing.len() > anchors.len() / 2 {
        *incarnation.lacked_anchors_at.lock() = Some(Instant::now());
    }
    if !missing.is_empty() {
        incarnation.group.metrics.fetched_anchors.inc_by(missing.len() as u64);
        let request = Request::Logged(entry.log_id.into(), missing.clone());
        let Reply::Logged(fetched) = incarnation.call(&incarnation.anchor_calls, leader, request).await?
        else {
            return Err(unexpected());
        };
        for (position, anchor) in missing.into_iter().zip(fetched) {
            anchors[position] = Some(anchor);
        }
    }
    rest.writes.insert(0, Write::Collected(None, anchors.into_iter().flatten().collect()));
    *encoded = Encoded::of(&Arc::new(rest));
    if Digest::of(&encoded.bytes) != digest {
        return Err(io::Error::other("an entry is not the same once its anchors are put back"));
    }
    Ok(())
}

/// Whether this follower should be sent abridged entries.
pub(super) fn has_anchors(incarnation: &Incarnation) -> bool {
    let has_lacked = incarnation.lacked_anchors_at.lock().is_some_and(|at| at.elapsed() < RECENT);
    incarnation.is_witness() && !has_lacked && incarnation.witness.kept() < MAX_UNAPPLIED_ANCHORS
}

/// Those at these positions among the anchors that the entry `at` begins with, if the log in memory has it.
pub(super) fn logged(
    incarnation: &Incarnation,
    follower: usize,
    at: Position,
    positions: &[usize],
) -> Option<Vec<Record>> {
    if positions.len() > MAX_ENTRY_ANCHORS / 2 {
        incarnation.peers.lock()[follower].fetched_much_at = Some(Instant::now());
    }
    let command = incarnation.store.log.command_at(at)?.command().ok()?;
    positions.iter().map(|&position| leading_anchors(&command)?.get(position).cloned()).collect()
}
