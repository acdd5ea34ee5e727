//! Ledger replicas that fail, one at a time or all at once.

use super::{hosts, links, stage::Episode};
use crate::host::disk::{self, Tampering};
use crate::host::processes::Node;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, anyhow};
use keelbox_fleet::{Access, FINAL_STATUS, FleetFolder, NodeFiles};
use keelbox_history::{Expect, Promise};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{collections::BTreeMap, fs};

/// The other two must carry on.
pub async fn outage(episode: &mut Episode<'_>) -> Result<()> {
    let (fleet, replica, style) =
        (&episode.stage.fleet, episode.any_replica(), episode.rng.random_range(0..5));
    let (how, links) = match style {
        0 => ("killed", Vec::new()),
        1 => ("paused", Vec::new()),
        2 => ("cut off from every node", links::between([replica], fleet.nodes())),
        3 => ("cut off from the hosts only", links::between([replica], &fleet.hosts)),
        _ => ("cut off from its peers only", links::between([replica], &fleet.replicas)),
    };
    episode.strike(format!("{} is {how}", replica.name())).await;
    match style {
        0 => replica.kill(),
        1 => replica.pause(),
        _ => fleet.network.change(&links, |rule| rule.hold = true),
    }
    episode.spare_all_but(&[]).await;
    episode.wait(0..1500).await;
    fleet.network.mend(&links, episode.rng.random());
    replica.resume();
    if style == 0 { replica.start() } else { Ok(()) }
}

/// A host loses one replica after another, in one direction or both. When that is the leader, only witnesses have the
/// host's newest anchors. The host is then killed and what was held is lost, so its successors must learn of them there.
pub async fn cut_single(episode: &mut Episode<'_>) -> Result<()> {
    let (fleet, host) = (&episode.stage.fleet, episode.any_host());
    episode.strike(format!("{} loses each replica in turn, and is killed each time", host.name())).await;
    for replica in &fleet.replicas {
        let mut links = links::between([host], [replica]);
        match episode.rng.random_range(0..4) {
            0 => links.retain(|&(from, _)| from == host.place),
            1 => links.retain(|&(from, _)| from == replica.place),
            _ => {}
        }
        fleet.network.change(&links, |rule| rule.hold = true);
        episode.wait(200..1200).await;
        host.kill();
        fleet.network.mend(&links, true);
        host.start()?;
        episode.wait(500..1000).await;
    }
    Ok(())
}

/// A replica comes back with an old, damaged or empty disk. Often another has fallen behind just before, so
/// that the two could form a majority that lacks acknowledged anchors.
pub async fn lose_disk(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, replica, style) = (episode.stage, episode.any_replica(), episode.rng.random_range(0..4));
    let (fleet, snapshot) = (&stage.fleet, stage.snapshot_folder()?);
    if style == 0 {
        replica.pause();
        disk::copy(replica.disk(), snapshot.path(), disk::whole())?;
        replica.resume();
    }
    let mut others: Vec<_> = fleet.replicas.iter().filter(|other| other.place != replica.place).collect();
    others.rotate_left(episode.rng.random_range(0..2));
    let (behind, ahead, tempted) = (others[0], others[1], episode.rng.random());
    let lagging = if tempted { links::between([behind], &fleet.replicas) } else { Vec::new() };
    fleet.network.change(&lagging, |rule| rule.hold = true);
    episode.wait(300..1500).await;

    let how = ["rewound", "wiped", "given flipped bits", "left with a truncated file"][style];
    let setting = format!(", with {} behind and {} paused", behind.name(), ahead.name());
    episode.strike(format!("{} is {how}{}", replica.name(), if tempted { &setting } else { "" })).await;
    if tempted {
        ahead.pause();
    }
    replica.kill();
    let (rng, mut tampering) =
        (&mut StdRng::from_rng(&mut episode.rng), Tampering::begin(replica.disk(), &stage.scratch)?);
    let files = disk::files(replica.disk(), disk::whole());
    match style {
        0 => tampering.rewind(disk::whole(), snapshot.path(), 1.0, rng)?,
        1 => tampering.remove(disk::whole())?,
        2 => tampering.flip_bits(disk::whole(), 5, rng)?,
        _ => tampering.truncate(&files[rng.random_range(0..files.len())], rng)?,
    }
    replica.start()?;
    fleet.network.mend(&lagging, true);
    episode.wait(500..2500).await;
    ahead.resume();
    Ok(())
}

pub async fn restart_all(episode: &mut Episode<'_>) -> Result<()> {
    episode.strike("every replica").await;
    hosts::restart(episode, episode.stage.fleet.replicas.iter().collect()).await
}

/// A replica gets a spare bundle and an empty disk. Its old machine then comes back at other ports, and must give up.
pub async fn replace(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, replica) = (episode.stage, episode.any_replica());
    let (access, name) = (Access::read(&stage.fleet.cluster.admin_config)?, replica.name().parse()?);
    let (folder, old) = (FleetFolder::new(access.folder())?, stage.snapshot_folder()?);
    folder.top_up_spares()?;
    let NodeFiles { bundle, platform_key } = folder.node(&name);
    let files = [(bundle, old.path().join("bundle")), (platform_key, old.path().join("platform.key"))];
    files.iter().try_for_each(|(from, to)| fs::copy(from, to).map(drop))?;
    episode.strike(replica.name()).await;
    replica.kill();
    fs::rename(replica.disk(), old.path().join("disk"))?;
    fs::create_dir(replica.disk())?;
    access.replace(&name, &access.replica(&name)?.address, None, Default::default())?;
    replica.start()?;
    episode.wait(0..1000).await;
    let returned = stage.fleet.clone_with(replica, &old.path().join("disk"), &files)?;
    let ended =
        persist(PATIENCE, async || returned.ended().context("a replaced machine keeps running")).await;
    let ended = ended.and_then(|status| match status.code() == Some(FINAL_STATUS.into()) {
        true => Ok(()),
        false => Err(anyhow!("a replaced machine ended with {status}: {}", returned.last_words())),
    });
    stage.recorder.require(Promise::Interface, ended);
    Ok(())
}

/// Most replicas lose their disks, or all do, while the rest are behind. Often every host is killed too. The operator then
/// follows the runbook, and no acknowledged write may be missing.
pub async fn force(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, began) = (episode.stage, episode.stage.recorder.now());
    let (fleet, mut replicas) = (&stage.fleet, Vec::from_iter(&stage.fleet.replicas));
    replicas.shuffle(&mut episode.rng);
    // Each receipt is judged by the first chain that is read after it, since a later one may lack the proof.
    stage.operator.read_chains(&stage.recorder).await;
    stage.recorder.judge_receipts_before(began);
    // A group has three of the replicas, so it loses at least two.
    let left = usize::from(episode.rng.random_ratio(2, 3));
    let hosts = if episode.rng.random() { &fleet.hosts[..] } else { &[] };
    replicas[..left].iter().for_each(|replica| replica.pause());
    episode.wait(100..600).await;
    episode
        .strike(format!("{} disks are emptied, and {} hosts killed", replicas.len() - left, hosts.len()))
        .await;
    episode.allow_refusals(stage.recorder.tenants());
    fleet.replicas.iter().chain(hosts).for_each(Node::kill);
    for replica in &replicas[left..] {
        Tampering::begin(replica.disk(), &stage.scratch)?.remove(disk::whole())?;
    }
    fleet.replicas.iter().chain(hosts).try_for_each(Node::start)?;
    stage.operator.run(&["ledger", "force", "--yes"]).await?;
    // A receipt may be a fence that nobody remembers.
    stage.recorder.with_history(|history| history.receipts.retain(|it| !it.record.is_fence));
    let reinstated = persist(PATIENCE, async || {
        let Err(undecided) = stage.operator.run(&["reinstate", "--yes"]).await else { return Ok(()) };
        for (name, head) in newest_undecided(&undecided.to_string()) {
            stage.operator.run(&["reinstate", name, "--keep", head, "--yes"]).await?;
        }
        Err(undecided)
    });
    stage.recorder.require(Promise::Live, reinstated.await);
    stage.served(&stage.recorder.tenants(), Expect::Served, "after `reinstate`").await;
    Ok(())
}

/// Each tenant that `reinstate` has left undecided, with the last commit of its newest generation.
fn newest_undecided(table: &str) -> BTreeMap<&str, &str> {
    let row = |line| {
        let [name, _, head, _, generation, version, ..] = Vec::from_iter(str::split_whitespace(line))[..]
        else {
            return None;
        };
        Some(((generation.parse::<u64>().ok()?, version.parse::<u64>().ok()?), name, head))
    };
    let mut rows =
        Vec::from_iter(table.lines().filter(|line| line.trim_end().ends_with("undecided")).filter_map(row));
    rows.sort_unstable();
    rows.into_iter().map(|(_, name, head)| (name, head)).collect()
}
