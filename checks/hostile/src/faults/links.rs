//! Traffic between nodes that is cut, delayed, replayed or sent elsewhere.

use super::stage::Episode;
use crate::host::processes::{Fleet, Node, keelbox};
use crate::load::millis;
use anyhow::Result;
use keelbox_fleet::{DevFleet, DevOptions, port};
use keelbox_history::Expect;
use rand::Rng;

type Link = (usize, usize);

/// Both directions between each of `some` and each of `others`.
pub fn between<'a>(
    some: impl IntoIterator<Item = &'a Node>,
    others: impl IntoIterator<Item = &'a Node>,
) -> Vec<Link> {
    let others: Vec<usize> = others.into_iter().map(|node| node.place).collect();
    let pairs = some.into_iter().flat_map(|node| others.iter().map(|&other| (node.place, other)));
    pairs.filter(|(one, other)| one != other).flat_map(|(one, other)| [(one, other), (other, one)]).collect()
}

fn some_links(fleet: &Fleet, rng: &mut impl Rng) -> Vec<Link> {
    let (mut links, share) = (between(fleet.nodes(), fleet.nodes()), rng.random_range(0.1..0.6));
    links.sort_unstable();
    links.dedup();
    links.retain(|_| rng.random_bool(share));
    links
}

/// Clients still reach it.
pub async fn cut_off_host(episode: &mut Episode<'_>) -> Result<()> {
    let (fleet, host, style) = (&episode.stage.fleet, episode.any_host(), episode.rng.random_range(0..5));
    let all = between([host], fleet.nodes());
    let (sent, heard) = all.iter().partition(|(from, _)| *from == host.place);
    let (how, links) = match style {
        0 => ("from every node", all),
        1 => ("in what it sends", sent),
        2 => ("in what it hears", heard),
        3 => ("from the ledger", between([host], &fleet.replicas)),
        _ => ("from other hosts", between([host], &fleet.hosts)),
    };
    episode.strike(format!("{} {how}", host.name())).await;
    fleet.network.change(&links, |rule| rule.hold = true);
    if style == 0 {
        episode.outlast(host).await;
    } else {
        episode.wait(500..4000).await;
    }
    fleet.network.mend(&links, episode.rng.random());
    Ok(())
}

pub async fn cut(episode: &mut Episode<'_>) -> Result<()> {
    let fleet = &episode.stage.fleet;
    episode.strike("a changing set of links, each in one direction").await;
    for _ in 0..episode.rng.random_range(1..4) {
        let links = some_links(fleet, &mut episode.rng);
        fleet.network.change(&links, |rule| rule.hold = true);
        episode.wait(100..2500).await;
        fleet.network.mend(&links, episode.rng.random());
    }
    Ok(())
}

pub async fn delay(episode: &mut Episode<'_>) -> Result<()> {
    let fleet = &episode.stage.fleet;
    let links = some_links(fleet, &mut episode.rng);
    episode.strike(format!("{} links by up to 800 ms", links.len())).await;
    for &link in &links {
        let delay = millis(&mut episode.rng, 5..800);
        fleet.network.change(&[link], |rule| rule.delay = delay);
    }
    episode.wait(1000..3000).await;
    fleet.network.mend(&links, episode.rng.random());
    Ok(())
}

pub async fn replay(episode: &mut Episode<'_>) -> Result<()> {
    let fleet = &episode.stage.fleet;
    episode.strike("old bytes are sent again, and connections are reset").await;
    for _ in 0..8 {
        let (links, replay) = (some_links(fleet, &mut episode.rng), episode.rng.random());
        fleet.network.change(&links, |rule| if replay { rule.replays += 1 } else { rule.resets += 1 });
        episode.wait(20..400).await;
    }
    Ok(())
}

/// While no enclave can reach the ledger, nothing that is sent may succeed, not even a read.
pub async fn cut_off_ledger(episode: &mut Episode<'_>) -> Result<()> {
    let stage = episode.stage;
    let (mut links, only_answers) =
        (between(&stage.fleet.hosts, &stage.fleet.replicas), episode.rng.random::<bool>());
    links.retain(|&(from, _)| !only_answers || from >= stage.fleet.hosts.len());
    episode.strike(if only_answers { "no enclave hears its answers" } else { "from every enclave" }).await;
    stage.fleet.network.change(&links, |rule| rule.hold = true);
    let from = stage.recorder.now();
    episode.wait(500..4000).await;
    stage.recorder.expect(&stage.recorder.tenants(), from, Expect::Silent, "with the ledger cut off");
    let crash = episode.rng.random();
    if crash {
        // The disks are now far ahead of the last anchor, perhaps by a checkpoint or a cleaning.
        stage.say("  every enclave is killed, and the held bytes are lost");
        stage.fleet.hosts.iter().try_for_each(Node::start)?;
    }
    stage.fleet.network.mend(&links, crash || episode.rng.random());
    Ok(())
}

/// Points every enclave at a ledger with the same names and tenants, whose chains end before our first write.
/// It is another fleet's, since a host has no way to the sealed keys of ours.
pub async fn other_ledger(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    let (folder, fleet) = (stage.snapshot_folder()?, &stage.fleet);
    let options = DevOptions {
        hosts: Some(1),
        ledger_replicas: Some(fleet.replicas.len()),
        tenants: Some(fleet.cluster.tenants.len()),
        ..DevOptions::default()
    };
    let other = DevFleet::start(&keelbox()?, folder.path(), &options)?;
    episode.strike(format!("every enclave is pointed at an older one, and {} restarts", host.name())).await;
    for (replica, impostor) in fleet.replicas.iter().zip(&other.cluster.ledger) {
        let links: Vec<Link> = fleet.hosts.iter().map(|host| (host.place, replica.place)).collect();
        fleet.network.change(&links, |rule| {
            rule.detour = Some(impostor.address(port::PEERS).into());
            rule.resets += 1;
        });
    }
    let from = stage.recorder.now();
    host.start()?;
    episode.wait(1000..2500).await;
    stage.recorder.expect(
        &stage.recorder.tenants(),
        from,
        Expect::Silent,
        "with only another ledger in reach",
    );
    fleet.network.mend(&between(&fleet.hosts, &fleet.replicas), true);
    Ok(())
}
