//! Disks that are rewound, damaged, emptied or full.

use super::{Fault, stage::Episode};
use crate::host::disk::{self, Tampering};
use crate::host::{processes::Node, tmpfs::Tmpfs};
use crate::wait::{PATIENCE, persist};
use anyhow::{Result, ensure};
use keelbox_history::{Expect, Tenant};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::path::PathBuf;

/// Tampers with one disk, under a running enclave or a dead one. With mirrors that must heal by itself;
/// with one copy the victims may be refused until the right bytes are back.
pub async fn tamper(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, fault) = (episode.stage, episode.fault);
    let (tenant, other) = (episode.any_tenant(), episode.any_tenant());
    // How much is drawn from this depends on the files, which differ from run to run.
    let rng = &mut StdRng::from_rng(&mut episode.rng);
    let region = |tenant| disk::region(&stage.recorder.account(tenant).name);
    let holds = |host: &&Node| host.disk().join(region(tenant)).exists();
    let holder = stage.fleet.hosts.iter().filter(holds).collect::<Vec<_>>().choose(rng).copied();
    let host = holder.filter(|_| episode.rng.random()).map_or_else(|| stage.owner(tenant), Ok)?;
    let (running, whole_disk) = (episode.rng.random(), episode.rng.random_ratio(1, 3));
    let (part, victims) = match fault {
        Fault::SwapRegions => (region(tenant), vec![tenant, other]),
        _ if whole_disk || fault == Fault::EmptyDisk => (disk::whole().into(), stage.owned_by(host)),
        _ => (region(tenant), vec![tenant]),
    };
    let snapshot = stage.snapshot_folder()?;
    if fault == Fault::Rewind {
        disk::copy(host.disk(), snapshot.path(), &part)?;
        episode.wait(100..2000).await;
    }
    let (style, state) = (episode.rng.random_range(0..4), if running { "running" } else { "down" });
    let how = match fault {
        Fault::Rewind => ["all files", "all files", "half of the files", "the newest file"][style],
        Fault::Damage => ["flip a bit", "flip 20 bits", "truncate the newest file", "remove a file"][style],
        _ => "all files",
    };
    episode.strike(format!("{how} of {}/{} while it is {state}", host.name(), part.display())).await;

    if running {
        host.pause()
    } else {
        host.kill()
    }
    let (mut tampering, files) =
        (Tampering::begin(host.disk(), &stage.scratch)?, disk::files(host.disk(), &part));
    let written = |file: &&PathBuf| host.disk().join(file).metadata().and_then(|file| file.modified()).ok();
    match (fault, style, files.iter().max_by_key(written)) {
        (_, _, None) => {}
        (Fault::Rewind, 0 | 1, _) => tampering.rewind(&part, snapshot.path(), 1.0, rng)?,
        (Fault::Rewind, 2, _) => tampering.rewind(&part, snapshot.path(), 0.5, rng)?,
        (Fault::Rewind, _, Some(newest)) => tampering.rewind(newest, snapshot.path(), 1.0, rng)?,
        (Fault::Damage, 0, _) => tampering.flip_bits(&part, 1, rng)?,
        (Fault::Damage, 1, _) => tampering.flip_bits(&part, 20, rng)?,
        (Fault::Damage, 2, Some(newest)) => tampering.truncate(newest, rng)?,
        (Fault::Damage, ..) => tampering.remove(&files[rng.random_range(0..files.len())])?,
        (Fault::SwapRegions, ..) if other != tenant => tampering.swap(&part, &region(other))?,
        _ => tampering.remove(&part)?,
    }
    if running {
        host.resume()
    } else {
        host.start()?
    }

    let mirrored = stage.copies > 1;
    episode.may_be_refused = if mirrored { Vec::new() } else { victims };
    episode.wait(200..1500).await;
    episode.spare_all_but(&episode.may_be_refused).await;
    if running {
        // Until it boots again, an enclave need not notice what has happened to files that it has open.
        host.start()?;
        episode.wait(0..1000).await;
    }
    if !mirrored {
        host.pause();
        tampering.undo()?;
        host.resume();
    }
    Ok(())
}

/// With no good copy left the tenant must be refused, and served again once the right bytes are back.
pub async fn rewind_every_copy(episode: &mut Episode<'_>) -> Result<()> {
    let tenant = episode.any_tenant();
    let tamperings = lose_every_copy(episode, tenant).await?;
    for (host, tampering) in episode.stage.fleet.hosts.iter().zip(tamperings) {
        host.pause();
        tampering.undo()?;
        host.resume();
    }
    Ok(())
}

async fn lose_every_copy(episode: &mut Episode<'_>, tenant: Tenant) -> Result<Vec<Tampering>> {
    let (stage, recorder) = (episode.stage, &episode.stage.recorder);
    let (account, hosts) = (recorder.account(tenant), &stage.fleet.hosts);
    let (part, snapshots) = (disk::region(&account.name), stage.snapshot_folder()?);
    for host in hosts {
        disk::copy(host.disk(), &snapshots.path().join(host.name()), &part)?;
    }
    account.asleep.store(false, std::sync::atomic::Ordering::Relaxed);
    // A write sent after the snapshots is acknowledged, so none of them has the anchored version.
    stage.served(&[tenant], Expect::Served, "before any fault").await;
    episode.strike(&account.name).await;
    hosts.iter().for_each(Node::kill);
    let (rng, mut tamperings) = (&mut StdRng::from_rng(&mut episode.rng), Vec::new());
    for host in hosts {
        let mut tampering = Tampering::begin(host.disk(), &stage.scratch)?;
        tampering.rewind(&part, &snapshots.path().join(host.name()), 1.0, rng)?;
        tamperings.push(tampering);
    }
    episode.may_be_refused = vec![tenant];
    let from = recorder.now();
    hosts.iter().try_for_each(Node::start)?;
    let told = persist(PATIENCE, async || {
        ensure!(account.latest.lock().refused > from);
        Ok(())
    });
    // If it is never told, the expectation fails.
    let _ = told.await;
    episode.spare_all_but(&[tenant]).await;
    episode.wait(0..1500).await;
    recorder.expect(&[tenant], from, Expect::Refused, "with every copy rewound");
    Ok(tamperings)
}

/// Moves a disk into memory, fills it, and makes room again.
pub async fn fill(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    let contents = stage.snapshot_folder()?;
    if let Err(error) = Tmpfs::mount(contents.path()) {
        stage.notes.lock().skipped.insert(format!("fill-disk, since no tmpfs can be mounted: {error}"));
        return Ok(());
    }
    host.kill();
    disk::copy(host.disk(), contents.path(), disk::whole())?;
    let tmpfs = Tmpfs::mount(host.disk())?;
    disk::copy(contents.path(), host.disk(), disk::whole())?;
    host.start()?;
    if stage.settle("after a restart").await {
        let (to_the_brim, restart) = (episode.rng.random(), episode.rng.random());
        let (how, then) =
            (if to_the_brim { "no byte" } else { "16 MiB" }, if restart { ", then a restart" } else { "" });
        let victims = stage.owned_by(host);
        episode.strike(format!("{how} free on {}{then}", host.name())).await;
        tmpfs.shrink()?;
        if to_the_brim {
            tmpfs.fill()?;
        }
        episode.wait(1000..2500).await;
        if restart {
            host.start()?;
            episode.wait(500..1500).await;
        }
        episode.spare_all_but(&victims).await;
        tmpfs.make_room()?;
        stage.settle("after a full disk has room again").await;
    }
    host.kill();
    disk::empty(contents.path())?;
    disk::copy(host.disk(), contents.path(), disk::whole())?;
    drop(tmpfs);
    disk::empty(host.disk())?;
    disk::copy(contents.path(), host.disk(), disk::whole())?;
    host.start()
}
