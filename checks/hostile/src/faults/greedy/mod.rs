//! Tenants and strangers that abuse one host's client ports, beside a quiet neighbour. Every enclave must stay
//! within its memory cap, no tenant may boot again, and the neighbour must see no error.

mod abuse;
mod files;
mod neighbour;
mod records;

use super::stage::{Episode, Stage};
use crate::client::Endpoint;
use crate::host::processes::Node;
use crate::load::millis;
use crate::operator::Credentials;
use crate::wait::{PATIENCE, persist};
use abuse::{Abuse, Login};
use anyhow::{Context, Result, ensure};
use keelbox_history::Promise;
use rand::{Rng, rngs::StdRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// What the operator's guide gives as the default of `--memory`, before the cache is added.
const MEMORY_BESIDE_CACHE: u64 = 768 << 20;
const DEFAULT_CACHE: u64 = 256 << 20;
const MEMORY_POLL: Duration = Duration::from_millis(20);
const GREEDY_QUOTA: &str = "96MiB";
const MAX_GREEDY_TENANTS: usize = 6;
const MAX_ABUSES_AT_ONCE: usize = 3;
/// Over all its tenants, so that we do not run out of descriptors ourselves.
const MAX_CONNECTIONS_PER_ABUSE: usize = 4000;

pub async fn play(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, host) = (episode.stage, episode.any_host());
    let count = if episode.rng.random_ratio(1, 4) { MAX_GREEDY_TENANTS } else { 1 };
    let guests = futures::future::try_join_all((0..=count).map(|_| admit(stage, host))).await?;
    let (quiet, greedy) = guests.split_first().expect("there is a neighbour");
    let (dialler, direct) = (&stage.recorder.dialler, Endpoint::of(&host.process));
    let stock = async |login: &Login| {
        let stocked = persist(PATIENCE, async || {
            records::stock(dialler, &direct.records, login).await?;
            files::stock(dialler, &direct.files, login).await
        });
        stocked.await.with_context(|| format!("cannot fill {}", login.name))
    };
    futures::future::try_join_all(guests.iter().map(stock)).await?;
    // Another host relays, and must survive that too.
    let entry = if episode.rng.random_ratio(1, 4) { episode.any_host() } else { host };
    let mut abuses = Vec::new();
    for _ in 0..episode.rng.random_range(1..=MAX_ABUSES_AT_ONCE) {
        let seed = episode.rng.random();
        abuses.extend(greedy.iter().map(|login| draw(seed, &Endpoint::of(&entry.process), login)));
    }
    abuses
        .iter_mut()
        .for_each(|abuse| abuse.connections = abuse.connections.min(MAX_CONNECTIONS_PER_ABUSE / count));
    let names: Vec<_> = abuses.iter().step_by(count).map(Abuse::to_string).collect();
    let what = format!("{count} on {} through {}: {}", host.name(), entry.name(), names.join("; "));

    // A tenant that was moved by hand stays put unless its host seems dead, which others need not.
    let mut pinned = guests.clone();
    if entry.place != host.place {
        pinned.push(admit(stage, entry).await?);
    }
    let before = boots(stage).await?;
    episode.strike(&what).await;
    let (duration, mut most_memory) = (millis(&mut episode.rng, 4000..8000), 0);
    let (running, watch) = (abuse::start(dialler, abuses)?, neighbour::watch(dialler, direct, quiet.clone()));
    let overrun = timeout(duration, overrun(stage, &mut most_memory)).await.ok();
    drop(running);
    let seen = watch.stop().await;
    stage.say(format!("  the neighbour: {seen}; at most {} MiB in an enclave", most_memory >> 20));

    let recorder = &stage.recorder;
    recorder.verify(Promise::Isolated, overrun.is_none(), || {
        format!("{} outgrew its memory cap under {what}", overrun.map_or("", Node::name))
    });
    recorder.verify(Promise::Isolated, seen.errors.is_empty(), || {
        format!("the neighbour got {} errors, first {:?}, under {what}", seen.errors.len(), seen.errors[0])
    });
    match overrun {
        // It may go on growing until it takes the machine with it.
        Some(node) => node.start()?,
        None => {
            let after = boots(stage).await?;
            let names = pinned.iter().map(|guest| &guest.name);
            let rebooted: Vec<_> = names.filter(|&name| after.get(name) != before.get(name)).collect();
            let otherwise = || format!("{rebooted:?} failed over or booted again under {what}");
            recorder.verify(Promise::Isolated, rebooted.is_empty(), otherwise);
        }
    }
    for Login { name, .. } in &pinned {
        let deleted =
            persist(PATIENCE, async || stage.operator.run(&["tenant", "delete", name, "--yes"]).await);
        recorder.require(Promise::Live, deleted.await);
    }
    Ok(())
}

/// The same seed gives the same abuse for each tenant.
fn draw(seed: u64, entry: &Endpoint, login: &Login) -> Abuse {
    let rng = &mut <StdRng as rand::SeedableRng>::seed_from_u64(seed);
    if rng.random_ratio(3, 5) {
        records::draw(rng, &entry.records, login)
    } else {
        files::draw(rng, &entry.files, login)
    }
}

/// Creates a tenant on this host.
async fn admit(stage: &Stage, host: &Node) -> Result<Login> {
    let (operator, name) = (&stage.operator, format!("guest-{}", stage.recorder.unique()));
    let Credentials { secret } = operator.json(&["tenant", "create", &name]).await?;
    operator.run(&["tenant", "set-quota", &name, GREEDY_QUOTA]).await?;
    operator.run(&["tenant", "move", &name, "--to", host.name()]).await?;
    Ok(Login { name, secret })
}

/// Each tenant's host, and its generation less those that placement began of its own accord.
async fn boots(stage: &Stage) -> Result<BTreeMap<String, (String, u64)>> {
    persist(PATIENCE, async || {
        let routine = routine_fences(stage);
        let status = stage.operator.all_whole(stage.copies).await?;
        ensure!(!status.is_empty(), "status lists no tenants");
        ensure!(routine == routine_fences(stage), "holders are being changed");
        let boots = status.into_iter().map(|it| {
            let boots = it.generation.saturating_sub_signed(routine.get(&it.name).copied().unwrap_or(0));
            (it.name, (it.host, boots))
        });
        Ok(boots.collect())
    })
    .await
}

/// After a guest has been moved, its copies follow it into its owner's cell, and its former holders are let go. Each such
/// change of holders is a fence, and no abuse causes it. Replacing a mirror that seems lost is not one of them.
fn routine_fences(stage: &Stage) -> BTreeMap<String, i64> {
    let mut fences = BTreeMap::new();
    for host in &stage.fleet.hosts {
        let log = std::fs::read_to_string(&host.process.log).unwrap_or_default();
        for line in log.lines().filter_map(|line| serde_json::from_str::<serde_json::Value>(line).ok()) {
            let change = match line["message"].as_str() {
                Some("changed the holders") => 1,
                Some("replacing a mirror") => -1,
                _ => continue,
            };
            *fences.entry(line["tenant"].as_str().unwrap_or_default().to_owned()).or_default() += change;
        }
    }
    fences
}

/// Ends only if an enclave is over its cap, and gives that enclave.
async fn overrun<'a>(stage: &'a Stage, most: &mut u64) -> &'a Node {
    loop {
        for host in &stage.fleet.hosts {
            let small_cache = host.process.argv.iter().any(|word| word == crate::attack::SMALL_CACHE);
            let held = host.memory();
            *most = held.max(*most);
            if held > MEMORY_BESIDE_CACHE + if small_cache { 1 << 20 } else { DEFAULT_CACHE } {
                return host;
            }
        }
        sleep(MEMORY_POLL).await;
    }
}
