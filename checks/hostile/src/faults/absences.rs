//! A ledger replica that stays away while the others restart.

use super::{hosts, links, stage::Episode};
use crate::host::disk::{self, Tampering};
use crate::host::processes::Node;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, ensure};
use keelbox_history::{Expect, Promise};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rustix::process::Signal;

/// One replica is killed, paused or cut off. The others are then told to stop, which has it excused.
pub async fn excuse(episode: &mut Episode<'_>) -> Result<()> {
    let (fleet, away, style) = (&episode.stage.fleet, episode.any_replica(), episode.rng.random_range(0..3));
    let mut rest = Vec::from_iter(fleet.replicas.iter().filter(|it| it.place != away.place));
    rest.shuffle(&mut episode.rng);
    let snapshot = episode.stage.snapshot_folder()?;
    rest[0].pause();
    disk::copy(rest[0].disk(), snapshot.path(), disk::whole())?;
    rest[0].resume();

    let is_interrupted = episode.rng.random();
    let (how, then) =
        (["killed", "paused", "cut off"][style], if is_interrupted { "amid more faults" } else { "in turn" });
    episode.strike(format!("{} is {how}, and the others stop {then}", away.name())).await;
    let cut = if style == 2 { links::between([away], fleet.nodes()) } else { Vec::new() };
    match style {
        0 => away.kill(),
        1 => away.pause(),
        _ => fleet.network.change(&cut, |rule| rule.hold = true),
    }
    episode.wait(50..1000).await;
    if is_interrupted {
        interrupt(episode, away, &rest).await?;
    } else {
        for replica in &rest {
            replica.signal(Signal::TERM);
            start_after_stop(episode, replica).await?;
            require_service_without(episode, away).await;
        }
        rest.iter().for_each(|replica| replica.kill());
        let (rng, scratch) = (&mut StdRng::from_rng(&mut episode.rng), &episode.stage.scratch);
        match rng.random_range(0..3) {
            0 => {
                Tampering::begin(rest[0].disk(), scratch)?.rewind(disk::whole(), snapshot.path(), 1.0, rng)?
            }
            1 => Tampering::begin(rest[0].disk(), scratch)?.remove(disk::whole())?,
            _ => {}
        }
        hosts::restart(episode, rest).await?;
        require_service_without(episode, away).await;
    }
    fleet.network.mend(&cut, episode.rng.random());
    away.resume();
    if style == 0 { away.start() } else { Ok(()) }
}

/// In the middle of the excusing the rest are split, killed or wiped, or the absent one's twin starts. The group may then
/// wait for it, and must lose nothing.
async fn interrupt(episode: &mut Episode<'_>, away: &Node, rest: &[&Node]) -> Result<()> {
    let (stage, fleet) = (episode.stage, &episode.stage.fleet);
    rest[0].signal(Signal::TERM);
    episode.wait(0..800).await;
    let (split, folder) = (links::between([rest[0]], rest[1..].iter().copied()), stage.snapshot_folder()?);
    let mut twin = None;
    match episode.rng.random_range(0..4) {
        0 => fleet.network.change(&split, |rule| rule.hold = true),
        1 => hosts::restart(episode, rest[1..].to_vec()).await?,
        2 => {
            rest[1].kill();
            Tampering::begin(rest[1].disk(), &stage.scratch)?.remove(disk::whole())?;
            rest[1].start()?;
        }
        _ => twin = Some(fleet.clone_host(away, folder.path())?),
    }
    start_after_stop(episode, rest[0]).await?;
    episode.wait(0..2000).await;
    fleet.network.mend(&split, episode.rng.random());
    episode.wait(0..1000).await;
    twin.iter().for_each(Node::kill);
    Ok(())
}

/// Every replica is killed, and one stays dead. `status` must name the command that brings the ledger back.
pub async fn give_up(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, away, with_hosts) = (episode.stage, episode.any_replica(), episode.rng.random::<bool>());
    let nodes = stage.fleet.replicas.iter().chain(stage.fleet.hosts.iter().filter(|_| with_hosts));
    episode.strike(format!("the power fails, and {} is given up", away.name())).await;
    stage.fleet.replicas.iter().for_each(|replica| replica.signal(Signal::KILL));
    away.kill();
    hosts::restart(episode, nodes.filter(|it| it.place != away.place).collect()).await?;
    let advised = persist(PATIENCE, async || {
        let status = stage.operator.run(&["status", "--timeout=2s"]).await?;
        ensure!(status.contains(&format!("keelbox ledger give-up {}", away.name())), "status says: {status}");
        Ok(())
    });
    stage.recorder.require(Promise::Interface, advised.await);
    stage
        .recorder
        .require(Promise::Live, stage.operator.run(&["ledger", "give-up", away.name(), "--yes"]).await);
    require_service_without(episode, away).await;
    if episode.rng.random() {
        Tampering::begin(away.disk(), &stage.scratch)?.remove(disk::whole())?;
    }
    away.start()
}

async fn start_after_stop(episode: &Episode<'_>, replica: &Node) -> Result<()> {
    let ended = persist(PATIENCE, async || replica.ended().context("it still runs")).await;
    let what = || format!("{} did not stop cleanly on SIGTERM: {ended:?}", replica.name());
    episode.stage.recorder.verify(Promise::Interface, ended.as_ref().is_ok_and(|it| it.success()), what);
    replica.start()
}

async fn require_service_without(episode: &Episode<'_>, away: &Node) {
    let (stage, cause) = (episode.stage, format!("without {}", away.name()));
    let whole =
        persist(PATIENCE, async || stage.operator.ledger_whole_without(Some(away.name())).await).await;
    stage
        .recorder
        .require(Promise::Live, whole.with_context(|| format!("the ledger does not come back {cause}")));
    stage.served(&stage.recorder.tenants(), Expect::Served, &cause).await;
}
