//! A running replica's standing duties: elections, the watch on its disk and peers, and handing over.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{
    campaign, election,
    incarnation::Incarnation,
    messages::{Reply, Request},
    reach, watchman,
};
use crate::{protocol::Tier, raft::Raft};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
const DISK_INTERVAL: Duration = Duration::from_millis(200);
/// For how long a member must have been fit before a leader that is fit too hands it the lead.
const FIT_FOR: Duration = Duration::from_secs(3);
const RESIGN_DEADLINE: Duration = Duration::from_secs(1);

pub(super) async fn run(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let polling = async {
        join_all(incarnation.group.peers().map(|peer| poll(incarnation, peer))).await;
        std::future::pending().await
    };
    let measuring = async {
        loop {
            sleep(DISK_INTERVAL).await;
            measure_disk(incarnation).await?;
        }
    };
    tokio::select! {
        biased;
        ended = measuring => ended,
        ended = campaign::run(incarnation, raft) => ended,
        ended = choose_leader(incarnation, raft) => ended,
        () = polling => Ok(()),
        never = watchman::run(incarnation) => never,
        () = incarnation.take_surveys() => Ok(()),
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
        note_room(incarnation);
        sleep(POLL_INTERVAL).await;
    }
}

pub(super) async fn measure_disk(incarnation: &Incarnation) -> io::Result<()> {
    let (free_bytes, kept_bytes) = room(incarnation).await?;
    let full = free_bytes < kept_bytes;
    incarnation.free_bytes.store(free_bytes, Relaxed);
    if incarnation.full.swap(full, Relaxed) != full {
        tracing::warn!(
            group = incarnation.group.number,
            full,
            free_bytes,
            "the disk has crossed its reserve"
        );
    }
    note_room(incarnation);
    Ok(())
}

/// Whether the disk would not be full with so many more bytes on it.
pub(super) async fn has_room_for(incarnation: &Incarnation, bytes: u64) -> io::Result<bool> {
    room(incarnation).await.map(|(free_bytes, kept_bytes)| free_bytes >= kept_bytes.saturating_add(bytes))
}

/// The free bytes, and how many of them must stay so.
async fn room(incarnation: &Incarnation) -> io::Result<(u64, u64)> {
    let folder = incarnation.store.folder.clone();
    let space = incarnation.store.folder.blocking(move || folder.space()).await?;
    let reserve = incarnation.group.process.config.reserve_bytes.min(space.total_bytes / 4);
    Ok((space.free_bytes, reserve + owed_bytes(incarnation)))
}

/// The room that this process's groups will need even if they take nothing more. An open record goes into a volume, and
/// perhaps into a snapshot before that. The trail's are counted likewise.
fn owed_bytes(incarnation: &Incarnation) -> u64 {
    let own = Tier::BOTH.map(|tier| incarnation.store.state.lock().catalogue(tier).open_bytes());
    let mut open_bytes = incarnation.group.process.open_bytes.lock();
    open_bytes.insert(incarnation.group.number, own.iter().sum::<u64>() + incarnation.store.trail.bytes().1);
    2 * open_bytes.values().sum::<u64>()
}

fn note_room(incarnation: &Incarnation) {
    incarnation.witness.set_has_room(!incarnation.full.load(Relaxed) && !incarnation.group_is_full());
}

async fn choose_leader(incarnation: &Incarnation, raft: &Raft) -> io::Result<()> {
    let group = &incarnation.group;
    let (mut candidate, mut since) = (None, Instant::now());
    // A peer's answer is up to one poll old, so it is held against what was applied two rounds ago.
    let (mut applied, mut decrees_shared) = ([0; 3], 0);
    loop {
        incarnation.share_roster(&mut decrees_shared);
        let status = group.status();
        group.metrics.show(&status, &group.members()[group.me]);
        group.metrics.log_entries.set(incarnation.store.log.entries_in_memory() as i64);
        group.metrics.witnessing.set(incarnation.is_witness().into());
        group.process.machine.levels.hear_at_least(incarnation.store.state.lock().stored.level);
        applied = [applied[1], applied[2], status.applied];
        let better = better_leader(incarnation, applied[0]);
        if better != candidate {
            (candidate, since) = (better, Instant::now());
        }
        if let Some((successor, _)) = better.filter(|&(_, wait)| since.elapsed() >= wait) {
            tracing::info!(group = group.number, to = group.members()[successor], "handing the lead over");
            raft.trigger().transfer_leader(successor as u8).await.map_err(io::Error::other)?;
            candidate = None;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The members that could lead, each with what it has applied.
fn fit(incarnation: &Incarnation) -> Vec<(usize, u64)> {
    let (cut_off, peers) = (incarnation.cut_off(), incarnation.peers.lock());
    let healths = peers.iter().enumerate().filter_map(|(peer, view)| Some((peer, view.health.as_ref()?)));
    let fit = healths.filter(|(peer, health)| health.fit && !cut_off.contains(peer));
    fit.map(|(peer, health)| (peer, health.applied)).collect()
}

/// Who should lead instead of this leader, and for how long that must have been so. With one group there is
/// nothing to spread.
fn better_leader(incarnation: &Incarnation, applied: u64) -> Option<(usize, Duration)> {
    let (group, began) = (&incarnation.group, incarnation.leader.borrow().as_ref()?.began);
    let mut current =
        fit(incarnation).into_iter().filter(|&(_, theirs)| theirs >= applied).map(|(peer, _)| peer);
    // What the hosts said before this tenure may no longer hold.
    let is_cut_off = began.elapsed() > reach::WINDOW && incarnation.cut_off().contains(&group.me);
    if is_cut_off || !incarnation.is_fit() {
        return Some((current.next()?, Duration::ZERO));
    }
    let (layout, missed_by) = (&group.process.config.bundle.ledger, incarnation.reach().missed_by);
    let favourite = election::favourite(layout, group.number);
    let is_better = layout.groups.len() > 1 && missed_by[favourite] <= missed_by[group.me];
    current.find(|&peer| peer == favourite && is_better).map(|peer| (peer, FIT_FOR))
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
