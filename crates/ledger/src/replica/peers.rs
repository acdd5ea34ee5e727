//! Calls between a group's replicas.
//!
//! An exchange counts only if each end names the other's start, both before and after the answer is made. So
//! nothing that was meant for a dead process reaches its successor, and a replica that was left running after
//! its replacement began is shut out.
//!
//! Two followers' answers need no comparison with each other. The leader or candidate that counts them holds
//! the entry or vote itself, and every later start of a follower hears from it or from its successor.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_ledger_client::{StartId, Starts};
use keelbox_seal::Peer;
use keelbox_wire::{Link, rpc};
use openraft::raft::{AppendError, AppendResult, VoteRequest};
use tokio::time::Instant;

use super::{
    absence::PeerView,
    campaign,
    clock::Clocks,
    group::Group,
    incarnation::Incarnation,
    messages::{Calls, Envelope, Health, Outcome, Refusal, Reply, Request, other_start},
    watchman::is_disk_hung,
};
use crate::{
    Probe, Replaced, Report, Standing,
    raft::{Raft, Types, term_of},
};

const CALL_DEADLINE: Duration = Duration::from_secs(2);
/// For a call whose reply may take a slow link long. A link that carries nothing is given up in seconds all the same.
const BULK_DEADLINE: Duration = Duration::from_secs(60);
/// About a piece of a volume, or a page of anchors.
const LARGE_REPLY_BYTES: usize = 2 << 20;

impl Incarnation {
    pub fn envelope<T>(&self, body: T) -> Envelope<T> {
        let advertised = self.group.process.config.advertise.clone();
        let (has_agreed, standings) = {
            let recovery = self.recovery.lock();
            (recovery.has_agreed(), recovery.standings().clone())
        };
        Envelope { start: self.start, has_agreed, standings, advertised, owed: self.owed(), body }
    }

    /// Whether `start` is the start of `peer` that this replica talks to.
    pub fn knows(&self, peer: usize, start: StartId) -> bool {
        self.recovery.lock().knows(peer, start)
    }

    /// Unwraps a peer's answer, whichever of its starts gave it.
    fn unwrap<T>(&self, peer: usize, outcome: Outcome<T>) -> io::Result<(StartId, T)> {
        // A peer that the group has gone on without names the starts that there were then.
        if matches!(outcome, Err(Refusal::Superseded))
            && self.members_that_are(Standing::Present).contains(peer)
        {
            self.ended.cancel();
        }
        outcome.map_err(io::Error::other)
    }

    /// Unwraps a peer's answer, if it counts.
    pub fn accept<T>(&self, peer: usize, outcome: Outcome<T>) -> io::Result<(StartId, T)> {
        let (start, answer) = self.unwrap(peer, outcome)?;
        if self.knows(peer, start) { Ok((start, answer)) } else { Err(other_start()) }
    }

    pub async fn call_any_start(
        &self,
        calls: &Calls,
        peer: usize,
        request: Request,
    ) -> io::Result<(StartId, (Reply, Clocks))> {
        let directory = &self.group.process.directory;
        let deadline = match request {
            Request::Fetch { .. }
            | Request::Kept(_)
            | Request::Collect(_)
            | Request::OfferTrail(_)
            | Request::FetchTrail { .. } => BULK_DEADLINE,
            _ => CALL_DEADLINE,
        };
        let outcome =
            calls.call(directory, (self.group.number, peer), self.envelope(request), deadline).await;
        match outcome {
            Err(_) | Ok(Err(Refusal::Unread)) => self.peers.lock()[peer].has_failed = true,
            Ok(_) => self.peers.lock()[peer].hear(Instant::now()),
        }
        self.unwrap(peer, outcome.map_err(io::Error::other)?)
    }

    pub async fn call(&self, calls: &Calls, peer: usize, request: Request) -> io::Result<Reply> {
        Ok(self.call_with_clocks(calls, peer, request).await?.0)
    }

    pub async fn call_with_clocks(
        &self,
        calls: &Calls,
        peer: usize,
        request: Request,
    ) -> io::Result<(Reply, Clocks)> {
        let asked = Instant::now();
        let answer = self.call_any_start(calls, peer, request).await?;
        let (_, (reply, clocks)) = self.accept(peer, Ok(answer))?;
        self.clock.lock().answered(peer, clocks, asked, Instant::now());
        Ok((reply, clocks))
    }

    /// Lets a message in if this replica talks to the start that sent it.
    fn check_sender(&self, peer: usize, start: StartId) -> Result<(), Refusal> {
        let recovery = self.recovery.lock();
        match recovery.starts().of(peer) {
            _ if recovery.knows(peer, start) => Ok(()),
            Some(_) => Err(Refusal::Superseded),
            None => Err(Refusal::Starting),
        }
    }

    /// Lets a probe in unless its sender has been replaced, and notes a start that introduces itself.
    fn check_probe(&self, peer: usize, start: StartId, probe: Probe) -> Result<(), Refusal> {
        let mut recovery = self.recovery.lock();
        let before = recovery.starts().of(peer);
        recovery.probed(peer, start, probe).map_err(|Replaced| Refusal::Superseded)?;
        self.note_starts(&recovery);
        if before.is_some() && before != recovery.starts().of(peer) {
            self.calls.hang_up(self.group.number, peer);
            self.anchor_calls.hang_up(self.group.number, peer);
        }
        Ok(())
    }

    /// What a probe is told. A start whose replacement no peer would remember ends instead.
    fn report_unless_forgotten(&self) -> Result<(Starts, Report), Refusal> {
        let recovery = self.recovery.lock();
        if recovery.is_forgotten() {
            self.ended.cancel();
            return Err(Refusal::Starting);
        }
        if self.admitted.of_replaced_starts(&recovery) > self.store.log.last() {
            return Err(Refusal::Starting);
        }
        // Under the lock, the report covers all that was done for the starts that these have replaced.
        Ok((recovery.starts().clone(), recovery.report(self.store.report())))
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

    async fn answer(&self, peer: usize, request: Request) -> Result<Reply, Refusal> {
        Ok(match request {
            Request::Probe(Probe { nonce, .. }) => {
                let (starts, report) = self.report_unless_forgotten()?;
                let addresses = self.group.process.directory.whereabouts(self.group.number);
                Reply::Report { nonce, starts, report, first_retained: self.first_retained(), addresses }
            }
            Request::Survey => Reply::Survey(self.recovery.lock().report(self.store.report())),
            Request::Progress => Reply::Progress(self.progress()),
            Request::Poll => {
                self.running()?;
                let standings = self.recovery.lock().standings().clone();
                let applied = self.store.state.lock().stored.applied.unwrap_or_default().index;
                Reply::Health(Health {
                    fit: self.is_fit(),
                    full: self.full.load(Relaxed),
                    applied,
                    reach: self.reach(),
                    is_sound: self.is_sound(),
                    disk_hung: is_disk_hung(self),
                    absent: self.peers_that(PeerView::is_absent),
                    standings,
                })
            }
            Request::Time => {
                self.keep_time();
                Reply::Time
            }
            Request::Fetch { volume, offset } => {
                let store = self.store.clone();
                let piece = self.store.folder.blocking(move || store.archive.piece(volume, offset));
                Reply::Piece(piece.await.map_err(|_| Refusal::NoVolume)?)
            }
            Request::OfferTrail(after) => self.offer_trail(peer, after).await?,
            Request::FetchTrail { id, offset } => self.piece_of_trail(peer, id, offset)?,
            Request::Kept(after) => Reply::Kept(self.kept_anchors(after).await),
            Request::Waiting(page) => Reply::Waiting(self.witness.read(move |it| it.waiting(page)).await),
            Request::ReadIndex => Reply::ReadIndex(self.read_index().await.ok_or(Refusal::NotLeading)?),
            Request::Judge(owner, landmarks) => {
                self.judge_passed_on(owner, &landmarks).await.ok_or(Refusal::NotLeading)?;
                Reply::Judged
            }
            Request::Collect(collection) => {
                let (starts, anchors) = self.give_anchors(&collection).await.ok_or(Refusal::Starting)?;
                Reply::Collected(starts, anchors)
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
            Request::Transfer(_) if self.is_behind() => return Err(Refusal::BelowFloor),
            Request::Transfer(request) => {
                Reply::Transferred(self.running()?.handle_transfer_leader(request).await.map_err(stopped)?)
            }
        })
    }
}

fn stopped<E>(_: E) -> Refusal {
    Refusal::Starting
}

/// Whom a message may come from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sender {
    /// The start that this replica talks to.
    Named,
    /// A start that has not been replaced.
    Probing(Probe),
    Any,
}

/// The start that a message is for, and the sender's position in its group.
pub(super) fn admit<T>(
    group: &Group,
    from: &Peer,
    envelope: &Envelope<T>,
    sender: Sender,
) -> Result<(Arc<Incarnation>, usize), Refusal> {
    let peer = group.peers().find(|&peer| group.members()[peer] == from.name).ok_or(Refusal::Starting)?;
    let incarnation = group.incarnation().ok_or(Refusal::Unread)?;
    incarnation.peers.lock()[peer].hear(Instant::now());
    incarnation.hear_standings(peer, &envelope.standings);
    match sender {
        Sender::Named => incarnation.check_sender(peer, envelope.start)?,
        Sender::Probing(probe) => incarnation.check_probe(peer, envelope.start, probe)?,
        Sender::Any => return Ok((incarnation, peer)),
    }
    incarnation.owe(&envelope.owed);
    if envelope.has_agreed {
        incarnation.recovery.lock().peer_has_agreed(peer, envelope.start);
    }
    // It may have to call a peer before the two can name each other.
    let has_no_rival = incarnation.recovery.lock().starts().of(peer).is_none_or(|it| it == envelope.start);
    if let Some(address) = envelope.advertised.as_ref().filter(|_| has_no_rival) {
        group.process.directory.learn(group.number, &from.name, address);
    }
    Ok((incarnation, peer))
}

pub(super) async fn serve(group: Arc<Group>, from: Peer, link: Link) -> io::Result<()> {
    let reply_bytes = |envelope: &Envelope<Request>| match envelope.body {
        Request::Fetch { .. } | Request::FetchTrail { .. } | Request::Kept(_) => LARGE_REPLY_BYTES,
        _ => 0,
    };
    rpc::serve_large(link, reply_bytes, |envelope: Envelope<Request>| {
        let sender = match envelope.body {
            Request::Probe(probe) => Sender::Probing(probe),
            Request::Survey => Sender::Any,
            _ => Sender::Named,
        };
        let admitted = admit(&group, &from, &envelope, sender);
        async move {
            let (incarnation, peer) = admitted?;
            let reply = (incarnation.answer(peer, envelope.body).await?, incarnation.clocks());
            // What this replica has told a later start may not include what it has just done for this one.
            if sender == Sender::Named {
                incarnation.check_sender(peer, envelope.start)?;
            }
            Outcome::Ok((incarnation.start, reply))
        }
    })
    .await;
    Ok(())
}
