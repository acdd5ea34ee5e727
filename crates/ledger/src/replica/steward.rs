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
    life::Life,
    messages::{Reply, Request},
};
use crate::raft::Raft;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// For how long a member must have been fit before a leader that is fit too hands it the lead.
const FIT_FOR: Duration = Duration::from_secs(3);
const RESIGN_DEADLINE: Duration = Duration::from_secs(1);

pub(super) async fn run(life: &Life, raft: &Raft) -> io::Result<()> {
    let ask_again = Notify::new();
    let asking = async {
        loop {
            ask_again.notified().await;
            let nonce = u128::from_le_bytes(life.group.process.machine.random());
            life.recovery.lock().ask(nonce, life.store.log.report());
            life.ask_peers(nonce).await;
        }
    };
    let polling = async {
        join_all(life.group.peers().map(|peer| poll(life, peer))).await;
        std::future::pending().await
    };
    let measuring = async {
        loop {
            sleep(POLL_INTERVAL).await;
            measure_disk(life).await?;
        }
    };
    tokio::select! {
        biased;
        ended = measuring => ended,
        ended = campaign(life, raft, &ask_again) => ended,
        ended = keep_house(life, raft) => ended,
        () = asking => Ok(()),
        () = polling => Ok(()),
    }
}

fn favourite(life: &Life) -> usize {
    election::favourite(&life.group.process.config.bundle.ledger, life.group.number)
}

async fn campaign(life: &Life, raft: &Raft, ask_again: &Notify) -> io::Result<()> {
    let mut watchdog = Watchdog::new(life.group.me, life.group.members().len(), favourite(life));
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let metrics = raft.metrics();
    loop {
        ticks.tick().await;
        // The clock must be read often to be believed.
        life.time();
        let (vote, leading) = {
            let metrics = metrics.borrow_watched();
            metrics.running_state.clone().map_err(io::Error::other)?;
            (metrics.vote, metrics.state == ServerState::Leader)
        };
        // Only openraft's own timer can end a hand-over whose heir never took the lead. A leader is not lost.
        if raft.runtime_config().is_elect_enabled() != leading {
            raft.runtime_config().elect(leading);
        }
        let (heard, hung_up) = (life.heard.swap(false, Relaxed), life.hung_up.swap(false, Relaxed));
        if !watchdog.tick(Seen {
            vote: vote.leader_id.into(),
            elected: vote.committed,
            led: leading || heard,
            hung_up,
        }) {
            continue;
        }
        if life.is_lost() {
            ask_again.notify_one();
        } else {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
    }
}

/// Also tells the peer this replica's address, if it has moved.
async fn poll(life: &Life, peer: usize) {
    loop {
        let health = match life.call(&life.calls, peer, Request::Poll).await {
            Ok(Reply::Health(health)) => Some(health),
            _ => None,
        };
        life.peers.lock()[peer].health = health;
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn measure_disk(life: &Life) -> io::Result<()> {
    let folder = life.store.folder.clone();
    let space = life.store.folder.blocking(move || folder.space()).await?;
    let full = space.free_bytes < life.group.process.config.reserve_bytes.min(space.total_bytes / 4);
    life.free_bytes.store(space.free_bytes, Relaxed);
    if life.full.swap(full, Relaxed) != full {
        tracing::warn!(group = life.group.number, full, space.free_bytes, "the disk has crossed its reserve");
    }
    Ok(())
}

async fn keep_house(life: &Life, raft: &Raft) -> io::Result<()> {
    let (mut candidate, mut since) = (None, Instant::now());
    // A peer's answer is up to one poll old, so it is held against what was applied two rounds ago.
    let mut applied = [0; 3];
    loop {
        let status = life.group.status();
        life.group.metrics.show(&status);
        life.group.metrics.log_entries.set(life.store.log.entries_in_memory() as i64);
        applied = [applied[1], applied[2], status.applied];
        let (heir, wait) =
            (better_leader(life, applied[0]), if life.is_fit() { FIT_FOR } else { Duration::ZERO });
        if heir != candidate {
            (candidate, since) = (heir, Instant::now());
        } else if let Some(heir) = heir.filter(|_| since.elapsed() >= wait) {
            tracing::info!(
                group = life.group.number,
                heir = life.group.members()[heir],
                "handing the lead over"
            );
            raft.trigger().transfer_leader(heir as u8).await.map_err(io::Error::other)?;
            candidate = None;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The members that could lead, each with what it has applied.
fn fit(life: &Life) -> Vec<(usize, u64)> {
    let peers = life.peers.lock();
    let healths = peers.iter().enumerate().filter_map(|(peer, view)| Some((peer, view.health?)));
    healths.filter(|(_, health)| health.fit).map(|(peer, health)| (peer, health.applied)).collect()
}

/// Who should lead instead of this leader. With one group there is nothing to spread.
fn better_leader(life: &Life, applied: u64) -> Option<usize> {
    life.office.borrow().as_ref()?;
    let spreading = life.group.process.config.bundle.ledger.groups.len() > 1;
    let mut current = fit(life).into_iter().filter(|&(_, theirs)| theirs >= applied).map(|(peer, _)| peer);
    current.find(|&peer| !life.is_fit() || spreading && peer == favourite(life))
}

/// Hands the lead to the fittest peer, if this replica has it.
pub(super) async fn resign(life: &Life) {
    let mut office = life.office.subscribe();
    let heir = fit(life).into_iter().max_by_key(|&(_, applied)| applied);
    let leading = office.borrow().is_some();
    if let (Some(raft), Some((heir, _)), true) = (life.raft.get(), heir, leading)
        && raft.trigger().transfer_leader(heir as u8).await.is_ok()
    {
        drop(timeout(RESIGN_DEADLINE, office.wait_for(Option::is_none)).await);
    }
}
