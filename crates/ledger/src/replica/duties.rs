//! A running replica's standing duties: elections, the watch on its disk and peers, and handing over.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use openraft::{ServerState, async_runtime::WatchReceiver};
use tokio::{
    sync::Notify,
    time::{Instant, MissedTickBehavior, sleep, timeout},
};

use super::{
    election::{self, Seen, TICK, Watchdog},
    incarnation::Incarnation,
    messages::{Reply, Request},
};
use crate::raft::{Raft, term_of};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// For how long a member must have been fit before a leader that is fit too hands it the lead.
const FIT_FOR: Duration = Duration::from_secs(3);
const RESIGN_DEADLINE: Duration = Duration::from_secs(1);

pub(super) async fn run(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let ask_again = Notify::new();
    let asking = async {
        loop {
            ask_again.notified().await;
            let nonce = u128::from_le_bytes(incarnation.group.process.machine.random());
            incarnation.recovery.lock().ask(nonce, incarnation.store.log.report());
            incarnation.ask_peers(nonce).await;
        }
    };
    let polling = async {
        join_all(incarnation.group.peers().map(|peer| poll(incarnation, peer))).await;
        std::future::pending().await
    };
    let measuring = async {
        loop {
            sleep(POLL_INTERVAL).await;
            measure_disk(incarnation).await?;
        }
    };
    tokio::select! {
        biased;
        ended = measuring => ended,
        ended = campaign(incarnation, raft, &ask_again) => ended,
        ended = choose_leader(incarnation, raft) => ended,
        () = asking => Ok(()),
        () = polling => Ok(()),
    }
}

fn favourite(incarnation: &Incarnation) -> usize {
    election::favourite(&incarnation.group.process.config.bundle.ledger, incarnation.group.number)
}

async fn campaign(incarnation: &Incarnation, raft: &Raft, ask_again: &Notify) -> io::Result<()> {
    let mut watchdog =
        Watchdog::new(incarnation.group.me, incarnation.group.members().len(), favourite(incarnation));
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let metrics = raft.metrics();
    loop {
        ticks.tick().await;
        // The clock must be read often to be believed.
        incarnation.time();
        let (vote, leading) = {
            let metrics = metrics.borrow_watched();
            metrics.running_state.clone().map_err(io::Error::other)?;
            (metrics.vote, metrics.state == ServerState::Leader)
        };
        // Only openraft's own timer can end a hand-over whose successor never took the lead. A leader is not lost.
        if raft.runtime_config().is_elect_enabled() != leading {
            raft.runtime_config().elect(leading);
        }
        let (heard, hung_up) =
            (incarnation.heard.swap(false, Relaxed), incarnation.hung_up.swap(false, Relaxed));
        if !watchdog.tick(Seen {
            vote: term_of(vote.leader_id),
            elected: vote.committed,
            led: leading || heard,
            hung_up,
        }) {
            continue;
        }
        if incarnation.is_lost() {
            ask_again.notify_one();
        } else {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
    }
}

/// Also tells the peer this replica's address, if it has moved.
async fn poll(incarnation: &Incarnation, peer: usize) {
    loop {
        let health = match incarnation.call(&incarnation.calls, peer, Request::Poll).await {
            Ok(Reply::Health(health)) => Some(health),
            _ => None,
        };
        incarnation.peers.lock()[peer].health = health;
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn measure_disk(incarnation: &Incarnation) -> io::Result<()> {
    let folder = incarnation.store.folder.clone();
    let space = incarnation.store.folder.blocking(move || folder.space()).await?;
    let full = space.free_bytes < incarnation.group.process.config.reserve_bytes.min(space.total_bytes / 4);
    incarnation.free_bytes.store(space.free_bytes, Relaxed);
    if incarnation.full.swap(full, Relaxed) != full {
        tracing::warn!(
            group = incarnation.group.number,
            full,
            space.free_bytes,
            "the disk has crossed its reserve"
        );
    }
    Ok(())
}

async fn choose_leader(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let (mut candidate, mut since) = (None, Instant::now());
    // A peer's answer is up to one poll old, so it is held against what was applied two rounds ago.
    let mut applied = [0; 3];
    loop {
        let status = incarnation.group.status();
        incarnation.group.metrics.show(&status);
        incarnation.group.metrics.log_entries.set(incarnation.store.log.entries_in_memory() as i64);
        applied = [applied[1], applied[2], status.applied];
        let (successor, wait) = (
            better_leader(incarnation, applied[0]),
            if incarnation.is_fit() { FIT_FOR } else { Duration::ZERO },
        );
        if successor != candidate {
            (candidate, since) = (successor, Instant::now());
        } else if let Some(successor) = successor.filter(|_| since.elapsed() >= wait) {
            tracing::info!(
                group = incarnation.group.number,
                successor = incarnation.group.members()[successor],
                "handing the lead over"
            );
            raft.trigger().transfer_leader(successor as u8).await.map_err(io::Error::other)?;
            candidate = None;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The members that could lead, each with what it has applied.
fn fit(incarnation: &Incarnation) -> Vec<(usize, u64)> {
    let peers = incarnation.peers.lock();
    let healths = peers.iter().enumerate().filter_map(|(peer, view)| Some((peer, view.health?)));
    healths.filter(|(_, health)| health.fit).map(|(peer, health)| (peer, health.applied)).collect()
}

/// Who should lead instead of this leader. With one group there is nothing to spread.
fn better_leader(incarnation: &Incarnation, applied: u64) -> Option<usize> {
    incarnation.leader.borrow().as_ref()?;
    let spreading = incarnation.group.process.config.bundle.ledger.groups.len() > 1;
    let mut current =
        fit(incarnation).into_iter().filter(|&(_, theirs)| theirs >= applied).map(|(peer, _)| peer);
    current.find(|&peer| !incarnation.is_fit() || spreading && peer == favourite(incarnation))
}

/// Hands the lead to the fittest peer, if this replica has it.
pub(super) async fn resign(incarnation: &Incarnation) {
    let mut leader = incarnation.leader.subscribe();
    let successor = fit(incarnation).into_iter().max_by_key(|&(_, applied)| applied);
    let leading = leader.borrow().is_some();
    if let (Some(raft), Some((successor, _)), true) = (incarnation.raft.get(), successor, leading)
        && raft.trigger().transfer_leader(successor as u8).await.is_ok()
    {
        drop(timeout(RESIGN_DEADLINE, leader.wait_for(Option::is_none)).await);
    }
}
