//! Calls between a group's replicas.
//!
//! Every exchange names the start of both ends, and a replica talks only to the newest start of each peer. So
//! nothing that was meant for a dead process reaches its successor, and a replica that was left running after
//! its replacement began is shut out.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_machine::planted::{self, Bug};
use keelbox_seal::Peer;
use keelbox_wire::{Link, rpc};
use openraft::raft::{AppendError, AppendResult, VoteRequest};
use tokio::time::Instant;

use super::{
    campaign,
    group::Group,
    incarnation::Incarnation,
    messages::{Calls, Envelope, Health, Outcome, Refusal, Reply, Request, StartId},
};
use crate::{
    protocol::Tier,
    raft::{Raft, Types, term_of},
};

const CALL_DEADLINE: Duration = Duration::from_secs(2);

impl Incarnation {
    pub fn envelope<T>(&self, body: T) -> Envelope<T> {
        let advertised = self.group.process.config.advertise.clone();
        Envelope { start: self.start, advertised, body }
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
        let directory = &self.group.process.directory;
        let asked = self.clock.lock().ask(Instant::now());
        let outcome =
            calls.call(directory, (self.group.number, peer), self.envelope(request), CALL_DEADLINE).await;
        let (_, (reply, wall)) = self.accept(peer, outcome.map_err(io::Error::other)?)?;
        self.clock.lock().answered(peer, asked, wall, Instant::now());
        Ok(reply)
    }

    pub fn running(&self) -> Result<&Raft, Refusal> {
        self.raft.get().filter(|_| !self.ended.is_cancelled()).ok_or(Refusal::Starting)
    }

    pub fn note(&self, result: &AppendResult<Types>) {
        if !matches!(result, Err(AppendError::HigherVote(_))) {
            self.elections.heard();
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
                    Tier::BOTH.map(|tier| self.store.state.lock().catalogue(tier).retained().start);
                let addresses = self.group.process.directory.advertised(self.group.number);
                Reply::Report { nonce, report: self.store.log.report(), first_retained, addresses }
            }
            Request::Poll => {
                self.running()?;
                let applied = self.store.state.lock().stored.applied.unwrap_or_default().index;
                Reply::Health(Health {
                    fit: self.is_fit(),
                    full: self.full.load(Relaxed),
                    applied,
                    reach: self.reach(),
                })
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
                let raft = self.running()?;
                campaign::consider(self, raft, &request).await?;
                Reply::Voted(self.may_vote(&request)?.pre_vote(request).await.map_err(stopped)?)
            }
            Request::Vote(request) => {
                campaign::note_candidate(self, &request, Some(term_of(request.vote.leader_id)));
                Reply::Voted(self.may_vote(&request)?.vote(request).await.map_err(stopped)?)
            }
            // A transfer starts a campaign, whatever the watchdog thinks.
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
pub(super) fn admit<T>(
    group: &Group,
    from: &Peer,
    envelope: &Envelope<T>,
    new: bool,
) -> Result<(Arc<Incarnation>, usize), Refusal> {
    let peer = group.peers().find(|&peer| group.members()[peer] == from.name).ok_or(Refusal::Starting)?;
    let incarnation = group.incarnation().ok_or(Refusal::Starting)?;
    if new
        && incarnation.peers.lock()[peer]
            .start
            .replace(envelope.start)
            .is_some_and(|old| old != envelope.start)
    {
        incarnation.calls.hang_up(group.number, peer);
    }
    if !incarnation.knows(peer, envelope.start) {
        return Err(Refusal::Superseded);
    }
    if let Some(address) = &envelope.advertised {
        group.process.directory.learn(group.number, &from.name, address);
    }
    Ok((incarnation, peer))
}

pub(super) async fn serve(group: Arc<Group>, from: Peer, link: Link) -> io::Result<()> {
    rpc::serve(link, |envelope: Envelope<Request>| {
        let new = matches!(envelope.body, Request::Probe { nonce } if nonce == envelope.start);
        let admitted = admit(&group, &from, &envelope, new);
        async move {
            let (incarnation, peer) = admitted?;
            let reply = (incarnation.answer(envelope.body).await?, incarnation.wall_time());
            // What this replica has told a later start may not include what it has just done for this one.
            if incarnation.knows(peer, envelope.start) {
                Ok((incarnation.start, reply))
            } else {
                Err(Refusal::Superseded)
            }
        }
    })
    .await;
    Ok(())
}
