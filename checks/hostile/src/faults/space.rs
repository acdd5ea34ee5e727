//! Running out of room: a host's disk, a replica's disk, or a tenant's quota. Reads and deletes go on.

use super::stage::{Episode, Stage};
use super::tenants::{PROBE, expect_everywhere, order};
use crate::host::{disk, processes::Node, tmpfs::Tmpfs};
use crate::recorder::Account;
use anyhow::Result;
use keelbox_history::Tenant;
use rand::Rng;
use std::time::Duration;

/// How long a program may take to learn that there is room again.
const ROOM_IS_NOTICED: Duration = Duration::from_secs(5);

/// Moves a disk into memory, fills it, and makes room again.
pub async fn fill_disk(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let node = if episode.rng.random_ratio(1, 4) { episode.any_replica() } else { stage.owner(tenant)? };
    let contents = stage.snapshot_folder()?;
    if let Err(error) = Tmpfs::mount(contents.path()) {
        stage.notes.lock().skipped.insert(format!("fill-disk, since no tmpfs can be mounted: {error}"));
        return Ok(());
    }
    node.kill();
    disk::copy(node.disk(), contents.path(), disk::whole())?;
    let tmpfs = Tmpfs::mount(node.disk())?;
    disk::copy(contents.path(), node.disk(), disk::whole())?;
    node.start()?;
    if stage.settle("after a restart").await {
        squeeze(episode, node, &tmpfs, tenant).await?;
        stage.settle("after a full disk has room again").await;
        stage.check_alive(node, "on a full disk");
    }
    node.kill();
    disk::empty(contents.path())?;
    disk::copy(node.disk(), contents.path(), disk::whole())?;
    drop(tmpfs);
    disk::empty(node.disk())?;
    disk::copy(contents.path(), node.disk(), disk::whole())?;
    node.start()
}

async fn squeeze(episode: &mut Episode<'_>, node: &Node, tmpfs: &Tmpfs, tenant: Tenant) -> Result<()> {
    let (stage, to_the_brim, restart) = (episode.stage, episode.rng.random(), episode.rng.random());
    let (how, then) =
        (if to_the_brim { "no byte" } else { "16 MiB" }, if restart { ", then a restart" } else { "" });
    probe(stage, tenant, &["SET", "probe", "kept"], "OK", "with room").await;
    episode.strike(format!("{how} free on {}{then}", node.name())).await;
    let has_copy = |account: &&Account| node.disk().join(disk::region(&account.name)).exists();
    let held: Vec<_> = stage.recorder.accounts.iter().filter(has_copy).collect();
    let lack_room_until = |time| held.iter().for_each(|account| *account.lacks_room_until.lock() = time);
    lack_room_until(Duration::MAX);
    tmpfs.shrink()?;
    if to_the_brim {
        tmpfs.fill()?;
    }
    episode.wait(1000..2500).await;
    if restart {
        stage.check_alive(node, "on a full disk");
        node.start()?;
        episode.wait(500..1500).await;
    }
    // A full ledger may reject anchors.
    if stage.fleet.host(node.name()).is_ok() {
        episode.spare_all_but(&stage.owned_by(node)).await;
        read_and_delete(stage, tenant, "on a full disk").await;
    }
    lack_room_until(stage.recorder.now() + ROOM_IS_NOTICED);
    tmpfs.make_room()
}

pub async fn lower_quota(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let (account, owner) = (stage.recorder.account(tenant), stage.owner(tenant)?);
    probe(stage, tenant, &["SET", "probe", "kept"], "OK", "within the quota").await;
    (*account.squeezed_until.lock(), *account.lacks_room_until.lock()) = (Duration::MAX, Duration::MAX);
    order(episode, &["tenant", "set-quota", &account.name, "1KiB"], owner).await?;
    probe(stage, tenant, &["SET", "probe", &"x".repeat(2000)], "OOM", "over the quota").await;
    read_and_delete(stage, tenant, "over the quota").await;
    episode.spare_all_but(&[tenant]).await;
    episode.wait(0..1500).await;
    order(episode, &["tenant", "set-quota", &account.name, "16GiB"], owner).await?;
    let raised = stage.recorder.now();
    (*account.squeezed_until.lock(), *account.lacks_room_until.lock()) = (raised, raised + ROOM_IS_NOTICED);
    Ok(())
}

async fn read_and_delete(stage: &Stage, tenant: Tenant, when: &str) {
    probe(stage, tenant, &PROBE, "\"kept\"", when).await;
    probe(stage, tenant, &["DEL", "probe"], "", when).await;
    probe(stage, tenant, &PROBE, "(nil)", when).await;
}

async fn probe(stage: &Stage, tenant: Tenant, words: &[&str], start: &str, when: &str) {
    let account = stage.recorder.account(tenant);
    let secret = account.secret.lock().clone();
    expect_everywhere(stage, (&account.name, &secret), words, start, when).await;
}
