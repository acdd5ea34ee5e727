//! The administrator's changes, under load, with the host trying to undo them.

use super::stage::{Episode, Stage};
use crate::client::outcome_of;
use crate::client::records::{Connection, Frame, show};
use crate::host::{disk, processes::Node};
use crate::operator::Credentials;
use crate::wait::{PATIENCE, persist};
use anyhow::{Result, ensure};
use keelbox_fleet::port;
use keelbox_history::{Expect, Promise};
use keelbox_seal::Boxes;
use rand::Rng;
use std::sync::atomic::Ordering::Relaxed;

/// How `tenant restore` ends when it has only shown what would be lost.
const AWAITS_CONSENT: i32 = 3;
pub const PROBE: [&str; 2] = ["GET", "probe"];

/// Runs a command, perhaps killing a host in the middle; it must then be safe to repeat.
pub async fn order(episode: &mut Episode<'_>, arguments: &[&str], victim: &Node) -> Result<Option<String>> {
    let (stage, crash) = (episode.stage, episode.rng.random_ratio(1, 3));
    let killing = format!(", and {} is killed", victim.name());
    episode.strike(format!("{}{}", arguments.join(" "), if crash { &killing } else { "" })).await;
    let interfere = async {
        episode.wait(20..250).await;
        if crash { victim.start() } else { Ok(()) }
    };
    let (mut printed, restarted) = tokio::join!(stage.operator.run(arguments), interfere);
    restarted?;
    if (crash || episode.accompanied) && printed.is_err() {
        printed = persist(PATIENCE, async || stage.operator.run(arguments).await).await;
    }
    Ok(stage.recorder.require(Promise::Interface, printed))
}

/// Through every host, the first answer that is not a passing error must start with `start`.
pub async fn expect_everywhere(stage: &Stage, login: (&str, &str), words: &[&str], start: &str, when: &str) {
    for host in &stage.fleet.hosts {
        let attempt = async || {
            let address = host.process.address(port::RECORDS);
            let reply = show(&Connection::once(&stage.recorder.dialler, address, login, words).await?);
            ensure!(outcome_of(&reply).is_none() || outcome_of(&reply) == outcome_of(start), "{reply}");
            Ok(reply)
        };
        let reply = persist(PATIENCE, attempt).await;
        let right = reply.as_ref().is_ok_and(|reply| reply.starts_with(start));
        let what = || {
            format!("{when}, {} for {} through {} got {reply:?}, not {start}", words[0], login.0, host.name())
        };
        stage.recorder.verify(Promise::Interface, right, what);
        if !right {
            return;
        }
    }
}

pub async fn relocate(episode: &mut Episode<'_>) -> Result<()> {
    let stage = episode.stage;
    let (tenant, to) = (episode.any_tenant(), episode.any_host());
    let victim = if episode.rng.random() { to } else { stage.owner(tenant)? };
    order(episode, &["tenant", "move", &stage.recorder.account(tenant).name, "--to", to.name()], victim)
        .await?;
    Ok(())
}

pub async fn drain_host(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host, victim) = (episode.stage, episode.any_host(), episode.any_host());
    if order(episode, &["host", "drain", host.name()], victim).await?.is_some() {
        // What has been drained is safe to throw away.
        host.kill();
        disk::empty(host.disk())?;
        stage.settle("without a drained host").await;
        host.start()?;
    }
    let resumed =
        persist(PATIENCE, async || stage.operator.run(&["host", "resume", host.name()]).await).await;
    stage.recorder.require(Promise::Interface, resumed);
    Ok(())
}

pub async fn rotate_secret(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let (account, owner) = (stage.recorder.account(tenant), stage.owner(tenant)?);
    let (name, old) = (account.name.as_str(), account.secret.lock().clone());
    let address = episode.any_host().process.address(port::RECORDS);
    let earlier = Connection::login(&stage.recorder.dialler, address, name, &old).await;
    account.rotating.store(true, Relaxed);
    let Some(printed) = order(episode, &["tenant", "rotate-secret", name, "--json"], owner).await? else {
        return Ok(());
    };
    *account.secret.lock() = serde_json::from_str::<Credentials>(&printed)?.secret;
    account.rotating.store(false, Relaxed);
    if let Ok((mut connection, Frame::SimpleString(_))) = earlier {
        let served = matches!(connection.say(&PROBE).await, Ok(Frame::Null));
        stage
            .recorder
            .verify(Promise::Interface, !served, || format!("a connection of {name} outlived its secret"));
    }
    expect_everywhere(stage, (name, &old), &PROBE, "WRONGPASS", "with the old secret").await;
    owner.start()?;
    expect_everywhere(stage, (name, &old), &PROBE, "WRONGPASS", "with the old secret after a restart").await;
    Ok(())
}

/// With mirrors, one host then comes back with its disk from before the new key.
pub async fn rekey(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant, victim) = (episode.stage, episode.any_tenant(), episode.any_host());
    let (name, snapshot) = (&stage.recorder.account(tenant).name, stage.snapshot_folder()?);
    let head = async || persist(PATIENCE, async || stage.operator.head(name).await).await;
    let before = head().await?;
    // An order that is repeated may take effect twice.
    if Boxes::rekeys_in(before.descriptor()) >= Boxes::MAX_REKEYS / 2 {
        return Ok(());
    }
    disk::copy(victim.disk(), snapshot.path(), disk::whole())?;
    if order(episode, &["tenant", "rekey", name], victim).await?.is_none() {
        return Ok(());
    }
    if stage.copies > 1 && !episode.accompanied {
        episode.wait(0..1000).await;
        victim.kill();
        disk::empty(victim.disk())?;
        disk::copy(snapshot.path(), victim.disk(), disk::whole())?;
        victim.start()?;
    }
    let (old, new) = (before.descriptor().later_key(), head().await?);
    let has_both = new.descriptor().later_key() != old && Boxes::has_key(new.descriptor(), old);
    stage
        .recorder
        .verify(Promise::Interface, has_both, || format!("{name} has no new key after its old one"));
    Ok(())
}

/// No rewind revives a deleted tenant, and a new one of the same name inherits nothing.
pub async fn delete(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, name) = (episode.stage, format!("guest-{}", episode.stage.recorder.unique()));
    let create = async || {
        stage.recorder.require(
            Promise::Interface,
            stage.operator.json::<Credentials>(&["tenant", "create", &name]).await,
        )
    };
    let Some(first) = create().await else { return Ok(()) };
    let (login, snapshots) = ((name.as_str(), first.secret.as_str()), stage.snapshot_folder()?);
    expect_everywhere(stage, login, &["SET", "probe", "first"], "OK", "once created").await;
    for host in &stage.fleet.hosts {
        disk::copy(host.disk(), &snapshots.path().join(host.name()), &disk::region(&name))?;
        disk::copy(host.disk(), &snapshots.path().join(host.name()), disk::LOG.as_ref())?;
    }
    let (delete, victim) = (["tenant", "delete", &name, "--yes"], episode.any_host());
    if order(episode, &delete, victim).await?.is_none() {
        return Ok(());
    }
    for host in &stage.fleet.hosts {
        host.kill();
        disk::merge(&snapshots.path().join(host.name()), host.disk())?;
        host.start()?;
    }
    expect_everywhere(stage, login, &PROBE, "WRONGPASS", "after deletion and a rewind").await;
    stage.settle("after every enclave restarted").await;
    let Some(second) = create().await else { return Ok(()) };
    expect_everywhere(stage, login, &PROBE, "WRONGPASS", "once the name is reused").await;
    expect_everywhere(stage, (&name, &second.secret), &PROBE, "(nil)", "once the name is reused").await;
    let id = stage.operator.head(&name).await?.tenant().to_string();
    stage
        .recorder
        .require(Promise::Interface, stage.operator.run(&[&delete[..], &["--id", &id]].concat()).await);
    Ok(())
}

/// With every copy gone, only the tenant's consent brings back a backup, and that consent works once.
pub async fn restore(episode: &mut Episode<'_>) -> Result<()> {
    let restored = restore_a_guest(episode).await;
    episode.stage.recorder.require(Promise::Interface, restored);
    Ok(())
}

async fn restore_a_guest(episode: &mut Episode<'_>) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Asked {
        request: String,
    }
    let (stage, name) = (episode.stage, format!("guest-{}", episode.stage.recorder.unique()));
    let (operator, hosts, folder) = (&stage.operator, &stage.fleet.hosts, stage.snapshot_folder()?);
    let Credentials { secret } = operator.json(&["tenant", "create", &name]).await?;
    let (login, file) =
        ((name.as_str(), secret.as_str()), folder.path().join("backup").display().to_string());
    expect_everywhere(stage, login, &["SET", "probe", "saved"], "OK", "once created").await;
    operator.run(&["tenant", "backup", &name, "--out", &file]).await?;
    expect_everywhere(stage, login, &["SET", "probe", "lost"], "OK", "after a backup").await;
    hosts.iter().for_each(Node::kill);
    hosts.iter().try_for_each(|host| disk::lose_copy(host.disk(), &name))?;
    hosts.iter().try_for_each(Node::start)?;
    stage.served(&stage.recorder.tenants(), Expect::Unaffected, "beside a tenant with no copy").await;

    let ask = ["tenant", "restore", &name, "--from", &file, "--json"];
    let Asked { request } = serde_json::from_str(&operator.run_with(&ask, "", AWAITS_CONSENT).await?)?;
    let forged = operator.run_with(&["authorise-restore", &request], "a guess", 0).await?;
    operator.run_with(&[&ask[..], &["--authorisation", &forged]].concat(), "", 1).await?;
    expect_everywhere(stage, login, &PROBE, "REFUSED", "with no copy and no consent").await;

    let consent = operator.run_with(&["authorise-restore", &request], &secret, 0).await?;
    let (restore, victim) = ([&ask[..], &["--authorisation", &consent]].concat(), episode.any_host());
    order(episode, &restore, victim).await?;
    expect_everywhere(stage, login, &PROBE, "\"saved\"", "after a restore").await;
    expect_everywhere(stage, login, &["SET", "probe", "newer"], "OK", "after a restore").await;
    // It may fail, or say that it was done before.
    let _ = operator.run(&restore).await;
    expect_everywhere(stage, login, &PROBE, "\"newer\"", "after a replayed restore").await;
    operator.run(&["tenant", "delete", &name, "--yes"]).await.map(drop)
}
