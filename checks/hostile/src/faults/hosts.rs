//! Enclaves that die, hang and restart. None of this may refuse anyone.

use super::stage::Episode;
use crate::host::{disk, processes::Node};
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result};
use keelbox_history::Promise;
use rand::{Rng, seq::SliceRandom};
use rustix::process::Signal;

pub async fn kill(episode: &mut Episode<'_>) -> Result<()> {
    let host = episode.any_host();
    episode.strike(host.name()).await;
    host.kill();
    episode.outlast(host).await;
    host.start()
}

/// The copies of a host that stays dead are rebuilt elsewhere.
pub async fn lose(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    episode.strike(format!("{}, with its disk", host.name())).await;
    host.kill();
    disk::empty(host.disk())?;
    let rebuilt = persist(2 * PATIENCE, async || stage.operator.all_whole(stage.copies).await).await;
    stage.recorder.require(Promise::Live, rebuilt.context("a dead host's copies were not rebuilt"));
    host.start()
}

pub async fn pause(episode: &mut Episode<'_>) -> Result<()> {
    let host = episode.any_host();
    episode.strike(host.name()).await;
    host.pause();
    episode.outlast(host).await;
    // It wakes to requests that were sent after its successor's writes.
    episode.stage.load.surge();
    episode.wait(0..20).await;
    host.resume();
    Ok(())
}

pub async fn terminate(episode: &mut Episode<'_>) -> Result<()> {
    let host = episode.any_host();
    episode.strike(format!("SIGTERM to {}", host.name())).await;
    host.signal(Signal::TERM);
    let ended = persist(PATIENCE, async || host.ended().context("it still runs")).await;
    let clean = ended.as_ref().is_ok_and(|status| status.success());
    let what = || format!("{} did not stop cleanly on SIGTERM: {ended:?}", host.name());
    episode.stage.recorder.verify(Promise::Interface, clean, what);
    host.start()
}

pub async fn kill_during_boot(episode: &mut Episode<'_>) -> Result<()> {
    let host = episode.any_host();
    episode.strike(format!("{} is killed or paused as it boots, again and again", host.name())).await;
    for _ in 0..episode.rng.random_range(3..10) {
        host.start()?;
        episode.wait(0..250).await;
        if episode.rng.random_ratio(1, 4) {
            host.pause();
            episode.wait(100..2500).await;
            host.resume();
            episode.wait(0..150).await;
        }
    }
    host.start()
}

pub async fn restart_everything(episode: &mut Episode<'_>) -> Result<()> {
    let fleet = &episode.stage.fleet;
    let with_ledger = episode.rng.random();
    let nodes = if with_ledger { fleet.nodes().collect() } else { fleet.hosts.iter().collect() };
    episode.strike(if with_ledger { "every enclave and replica" } else { "every enclave" }).await;
    restart(episode, nodes).await
}

/// Kills the nodes at the same moment, and starts them in any order.
pub async fn restart(episode: &mut Episode<'_>, mut nodes: Vec<&Node>) -> Result<()> {
    nodes.iter().for_each(|node| node.signal(Signal::KILL));
    nodes.shuffle(&mut episode.rng);
    for node in nodes {
        episode.wait(0..150).await;
        node.start()?;
    }
    Ok(())
}
