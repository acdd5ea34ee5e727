//! Hosts that run and cannot serve, or that stop on purpose. Their tenants must be served while the fault lasts.

use super::{links::between, stage::Episode};
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use keelbox_history::{Expect, Promise};
use rand::Rng;
use rustix::process::Signal;
use serde_json::Value;

/// Cuts a host off from the ledger or from the other hosts, until its tenants are served elsewhere.
pub async fn strand(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    // With only one other host, a tenant that was taken would have no mirror.
    let from_hosts = stage.fleet.hosts.len() > 2 && episode.rng.random();
    let (others, condition) = match from_hosts {
        true => (&stage.fleet.hosts, "cut off from the other hosts"),
        false => (&stage.fleet.replicas, "cut off from ledger group 0"),
    };
    let links = between([host], others);
    episode.strike(format!("{} is {condition}", host.name())).await;
    stage.fleet.network.change(&links, |rule| rule.hold = true);
    stage.served(&stage.recorder.tenants(), Expect::Served, &format!("with {} stranded", host.name())).await;
    require_condition(episode, host.name(), condition).await;
    stage.fleet.network.mend(&links, episode.rng.random());
    Ok(())
}

/// Either of two processes with one host's identity hangs.
pub async fn hang_with_clone(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    episode.strike(host.name()).await;
    let clone = stage.fleet.clone_host(host, host.disk())?;
    stage.advertise(&clone, true);
    require_condition(episode, host.name(), "cloned").await;
    let hung = if episode.rng.random() { host } else { &clone };
    hung.pause();
    stage.served(&stage.recorder.tenants(), Expect::Served, "with one of two clones hung").await;
    stage.load.surge();
    hung.resume();
    episode.wait(5..500).await;
    stage.advertise(&clone, false);
    stage.check_alive(&clone, "as a clone");
    Ok(())
}

/// Each host in turn gets SIGTERM, must end cleanly, and is started again.
pub async fn restart_in_turn(episode: &mut Episode<'_>) -> Result<()> {
    let stage = episode.stage;
    episode.strike("SIGTERM to each host in turn").await;
    for host in &stage.fleet.hosts {
        host.signal(Signal::TERM);
        let ended = persist(PATIENCE, async || host.ended().context("it still runs")).await;
        let clean = ended.as_ref().is_ok_and(|status| status.success());
        stage
            .recorder
            .verify(Promise::Interface, clean, || format!("{} did not stop cleanly: {ended:?}", host.name()));
        host.start()?;
        stage.settle(&format!("after {} restarted", host.name())).await;
    }
    Ok(())
}

async fn require_condition(episode: &Episode<'_>, host: &str, condition: &str) {
    let named = persist(PATIENCE, async || {
        let status: Value = episode.stage.operator.json(&["status"]).await?;
        let hosts = status["hosts"].as_array().context("status lists no hosts")?;
        let conditions =
            &hosts.iter().find(|it| it["name"] == host).context("status lacks the host")?["conditions"];
        ensure!(
            conditions.as_array().is_some_and(|all| all.contains(&condition.into())),
            "it has {conditions}"
        );
        Ok(())
    });
    let named = named.await.with_context(|| format!("status does not say that {host} is {condition}"));
    episode.stage.recorder.require(Promise::Interface, named);
}
