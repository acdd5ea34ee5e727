//! Two enclaves from one sealed bundle, with clients talking to both.

use super::stage::Episode;
use crate::host::{disk, processes::Node};
use anyhow::Result;
use rand::Rng;
use std::path::Path;

pub async fn on_copied_disk(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    let (copy, exact) = (stage.snapshot_folder()?, episode.rng.random_ratio(2, 3));
    let how = if exact { "while it is paused" } else { "while it runs" };
    episode.strike(format!("{} is copied {how}", host.name())).await;
    if exact {
        host.pause();
    }
    disk::copy(host.disk(), copy.path(), disk::whole())?;
    if stage.copies == 1 {
        episode.allow_refusals(stage.owned_by(host));
    }
    race(episode, host, copy.path()).await?;
    if stage.copies == 1 {
        // What the clone acknowledged is on its disk alone.
        host.kill();
        disk::merge(copy.path(), host.disk())?;
        host.start()?;
    }
    Ok(())
}

pub async fn on_same_disk(episode: &mut Episode<'_>) -> Result<()> {
    let host = episode.any_host();
    let both_boot = episode.rng.random();
    episode
        .strike(format!(
            "{}{}",
            host.name(),
            if both_boot { ", which restarts at the same time" } else { "" }
        ))
        .await;
    if both_boot {
        host.start()?;
    }
    race(episode, host, host.disk()).await?;
    // An enclave that has lost a tenant does not fight back, and without mirrors nothing fails over.
    if episode.stage.copies == 1 { host.start() } else { Ok(()) }
}

/// Runs a clone for a while, then kills it. One of the two must serve each tenant.
async fn race(episode: &mut Episode<'_>, host: &Node, disk: &Path) -> Result<()> {
    let stage = episode.stage;
    let clone = stage.fleet.clone_host(host, disk)?;
    stage.advertise(&clone, true);
    episode.wait(0..1000).await;
    stage.load.surge();
    host.resume();
    episode.wait(500..2000).await;
    episode.spare_all_but(&[]).await;
    stage.advertise(&clone, false);
    stage.check_alive(&clone, "as a clone");
    stage.load.surge();
    episode.wait(5..60).await;
    Ok(())
}
