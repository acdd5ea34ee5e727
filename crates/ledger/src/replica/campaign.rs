//! Runs the [`Watchdog`]: feeds it what happens, and starts and supports campaigns as it says.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::{StreamExt, stream};
use openraft::{
    ServerState,
    async_runtime::WatchReceiver,
    raft::{TransferLeaderRequest, VoteRequest},
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, MissedTickBehavior, timeout},
};

use super::{
    election::{self, Candidate, RETRY, Seen, TICK, Watchdog},
    incarnation::Incarnation,
    messages::{Refusal, Request},
};
use crate::{
    protocol::Term,
    raft::{Raft, Types, term_of},
};

/// What the links tell the watchdog, and what it tells them.
#[derive(Default)]
pub(super) struct Elections {
    heard: AtomicBool,
    hung_up: Notify,
    candidates: watch::Sender<Option<Candidate>>,
    doubts_leader: watch::Sender<bool>,
}

impl Elections {
    pub fn heard(&self) {
        self.heard.store(true, Relaxed);
    }

    /// A link from a leader has closed.
    pub fn hung_up(&self) {
        self.hung_up.notify_one();
    }
}

pub(super) async fn run(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let ask_again = Notify::new();
    let asking = async {
        loop {
            ask_again.notified().await;
            incarnation.ask_again().await;
        }
    };
    tokio::select! {
        biased;
        ended = watch(incarnation, raft, &ask_again) => ended,
        () = asking => Ok(()),
    }
}

async fn watch(incarnation: &Incarnation, raft: &Raft, ask_again: &Notify) -> io::Result<()> {
    let (group, elections) = (&incarnation.group, &incarnation.elections);
    let favourite = election::favourite(&group.process.config.bundle.ledger, group.number);
    let mut watchdog = Watchdog::new(group.me, group.members().len(), favourite);
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut candidates = elections.candidates.subscribe();
    let mut deaths = Box::pin(stream::repeat(()).then(|()| death(incarnation, raft)));
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => watchdog.tick(look(incarnation, raft)?),
            Some(vote) = deaths.next() => {
                elections.heard.store(false, Relaxed);
                watchdog.found_dead(vote);
            }
            _ = candidates.changed() => candidates.borrow_and_update().into_iter().for_each(|it| watchdog.asked_by(it)),
        }
        let doubts = watchdog.doubts_leader();
        elections.doubts_leader.send_if_modified(|known| std::mem::replace(known, doubts) != doubts);
        if !watchdog.campaigns() {
            continue;
        }
        if incarnation.is_behind() {
            ask_again.notify_one();
        } else {
            end_loyalty(incarnation, raft).await;
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
    }
}

fn look(incarnation: &Incarnation, raft: &Raft) -> io::Result<Seen> {
    incarnation.keep_time();
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    metrics.running_state.clone().map_err(io::Error::other)?;
    let (vote, leading) = (metrics.vote, metrics.state == ServerState::Leader);
    drop(metrics);
    // Only openraft's own timer can end a hand-over whose successor never took the lead. A leader is not behind.
    if raft.runtime_config().is_elect_enabled() != leading {
        raft.runtime_config().elect(leading);
    }
    let heard = incarnation.elections.heard.swap(false, Relaxed);
    if heard {
        *incarnation.led_at.lock() = Some(Instant::now());
    }
    Ok(Seen { vote: term_of(vote.leader_id), elected: vote.committed, led: leading || heard })
}

/// Waits until a leader has closed a link and then fails a call. Leaders that are well close links too.
async fn death(incarnation: &Incarnation, raft: &Raft) -> Term {
    loop {
        incarnation.elections.hung_up.notified().await;
        let vote = raft.metrics().borrow_watched().vote;
        let leader = usize::from(vote.leader_id.node_id);
        let poll = incarnation.call(&incarnation.calls, leader, Request::Poll);
        if vote.committed && leader != incarnation.group.me && matches!(timeout(TICK, poll).await, Ok(Err(_)))
        {
            return term_of(vote.leader_id);
        }
    }
}

/// Lets a pre-vote go ahead if this replica doubts its leader too, or does so a moment later.
pub(super) async fn consider(
    incarnation: &Incarnation,
    raft: &Raft,
    request: &VoteRequest<Types>,
) -> Result<(), Refusal> {
    let mut doubts = incarnation.elections.doubts_leader.subscribe();
    timeout(RETRY, doubts.wait_for(|&doubts| doubts)).await.map(drop).map_err(|_| Refusal::Loyal)?;
    note_candidate(incarnation, request, None);
    end_loyalty(incarnation, raft).await;
    Ok(())
}

/// `cast` is the candidate's vote, unless it asks for a pre-vote.
pub(super) fn note_candidate(incarnation: &Incarnation, request: &VoteRequest<Types>, cast: Option<Term>) {
    let is_shorter = request.last_log_id.map(Into::into) < incarnation.store.log.last();
    incarnation.elections.candidates.send_replace(Some(if is_shorter {
        Candidate::Shorter(cast)
    } else {
        Candidate::Helped
    }));
}

/// openraft gives up a leader early only for a hand-over, so it is told of one from that leader to itself. Its
/// loyalty only spares elections: no read relies on it.
async fn end_loyalty(incarnation: &Incarnation, raft: &Raft) {
    let vote = raft.metrics().borrow_watched().vote;
    if vote.committed && usize::from(vote.leader_id.node_id) != incarnation.group.me {
        drop(
            raft.handle_transfer_leader(TransferLeaderRequest::new(vote, vote.leader_id.node_id, None)).await,
        );
    }
}
