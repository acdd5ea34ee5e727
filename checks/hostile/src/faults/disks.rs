//! Disks that are rewound, damaged or emptied.

use super::{Fault, links::between, stage::Episode};
use crate::host::disk::{self, Tampering};
use crate::host::processes::Node;
use crate::wait::{PATIENCE, persist};
use anyhow::{Result, ensure};
use keelbox_history::{Expect, Promise};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::sleep;

const REST: Duration = Duration::from_millis(700);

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
    let mirrored = stage.copies > 1;
    episode.allow_refusals(if mirrored { Vec::new() } else { victims });
    if running {
        host.resume()
    } else {
        host.start()?
    }

    if running || fault == Fault::Damage {
        let parts = [part, region(other)].map(|part| (host.place, part));
        stage
            .notes
            .lock()
            .suspect
            .extend(parts.into_iter().take(1 + usize::from(fault == Fault::SwapRegions)));
    }

    episode.wait(200..1500).await;
    episode.spare_all_but(&episode.may_be_refused).await;
    if running && mirrored && episode.rng.random() {
        // Long enough for it to notice by itself, so that the next fault is not a second lost disk.
        episode.wait(6000..7000).await;
    } else if running {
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

/// An owner's last commits reach the ledger and no mirror. It then loses its disk, so only their cargo is left.
pub async fn outrun_mirrors(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let host = stage.owner(tenant)?;
    let links = between([host], &stage.fleet.hosts);
    episode.strike(host.name()).await;
    stage.fleet.network.change(&links, |rule| rule.hold = true);
    episode.wait(30..300).await;
    host.kill();
    Tampering::begin(host.disk(), &stage.scratch)?.remove(disk::whole())?;
    stage.fleet.network.mend(&links, true);
    episode.outlast(host).await;
    host.start()
}

/// Bytes that no anchor names are ignored, so this refuses nobody even with one copy.
pub async fn litter(episode: &mut Episode<'_>) -> Result<()> {
    let host = episode.any_host();
    episode.strike(format!("every region on {}", host.name())).await;
    host.kill();
    disk::litter(host.disk(), &disk::region(""), &mut StdRng::from_rng(&mut episode.rng))?;
    host.start()
}

/// A region whose files never answer must hold up only its own tenant.
pub async fn hang_region(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let (host, name) = (stage.owner(tenant)?, &stage.recorder.account(tenant).name);
    episode.strike(format!("{name} on {}", host.name())).await;
    host.kill();
    let mut tampering = Tampering::begin(host.disk(), &stage.scratch)?;
    tampering.hang(&disk::region(name))?;
    episode.allow_refusals(Vec::from_iter((stage.copies == 1).then_some(tenant)));
    host.start()?;
    episode.wait(1000..4000).await;
    episode.spare_all_but(&[tenant]).await;
    host.kill();
    tampering.undo()?;
    host.start()
}

/// With no good copy left the tenant must be refused, and served again once the right bytes are back.
pub async fn rewind_every_copy(episode: &mut Episode<'_>) -> Result<()> {
    let tenant = episode.any_tenant();
    let (stage, recorder) = (episode.stage, &episode.stage.recorder);
    let (account, hosts) = (recorder.account(tenant), &stage.fleet.hosts);
    let snapshots = stage.snapshot_folder()?;
    for host in hosts {
        disk::snapshot_copy(host.disk(), &snapshots.path().join(host.name()), &account.name)?;
    }
    account.asleep.store(false, Relaxed);
    // A write sent after the snapshots is acknowledged, so none of them has the anchored version.
    stage.served(&[tenant], Expect::Served, "before any fault").await;
    episode.strike(&account.name).await;
    hosts.iter().for_each(Node::kill);
    let (rng, mut tamperings) = (&mut StdRng::from_rng(&mut episode.rng), Vec::new());
    for host in hosts {
        let snapshot = snapshots.path().join(host.name());
        tamperings.push(disk::rewind_copy(host.disk(), &snapshot, &account.name, &stage.scratch, rng)?);
    }
    episode.allow_refusals(vec![tenant]);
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
    for (host, tampering) in hosts.iter().zip(tamperings) {
        host.pause();
        tampering.undo()?;
        host.resume();
    }
    Ok(())
}

/// `status` counts whole, current copies. So any one of them must be enough for a tenant that is at rest.
pub async fn keep_one_copy(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant, rng) = (episode.stage, episode.any_tenant(), &mut StdRng::from_rng(&mut episode.rng));
    let (account, hosts) = (stage.recorder.account(tenant), &stage.fleet.hosts);
    let region = disk::region(&account.name);
    let was_asleep = account.asleep.swap(true, Relaxed);
    account.program_rests.store(true, Relaxed);
    // The anchor must have stood still for a while, with every copy whole.
    let at_rest = persist(PATIENCE, async || {
        let head = stage.operator.head(&account.name).await?;
        sleep(REST).await;
        stage.operator.all_whole(stage.copies).await?;
        ensure!(head == stage.operator.head(&account.name).await?, "{} does not come to rest", account.name);
        Ok(head)
    });
    let Some(head) = stage.recorder.require(Promise::Live, at_rest.await) else {
        account.program_rests.store(false, Relaxed);
        return Ok(());
    };
    hosts.iter().for_each(Node::kill);
    let (descriptor, suspect) = (head.descriptor(), stage.notes.lock().suspect.clone());
    let holders = descriptor
        .mirrors
        .iter()
        .chain([&descriptor.owner.host])
        .flat_map(|name| stage.fleet.host(name.as_str()));
    let sound =
        |host: &&Node| !suspect.iter().any(|(place, part)| *place == host.place && region.starts_with(part));
    let survivor = holders.filter(sound).collect::<Vec<_>>().choose(rng).copied();
    // A checkpoint may have been anchored in the last moment, and be on two of the disks only.
    sleep(REST).await;
    if let Some(survivor) = survivor
        && head == stage.operator.head(&account.name).await?
    {
        episode.strike(format!("{} is left only on {}", account.name, survivor.name())).await;
        let mut others = hosts.iter().filter(|host| host.place != survivor.place);
        others.try_for_each(|host| disk::lose_copy(host.disk(), &account.name))?;
    }
    account.asleep.store(was_asleep, Relaxed);
    account.program_rests.store(false, Relaxed);
    hosts.iter().try_for_each(Node::start)
}
