//! Rounds of faults, each against a fresh fleet.

use crate::faults::{Fault, Notes, Stage};
use crate::host::processes::{Fleet, Node};
use crate::host::search::search;
use crate::load::{Archivers, Load, check_listings, read_back};
use crate::operator::Operator;
use crate::programs::{self, Programs};
use crate::recorder::Recorder;
use crate::wait::PATIENCE;
use crate::{Args, summary};
use anyhow::{Context, Result};
use clap::ValueEnum;
use keelbox_fleet::DevOptions;
use keelbox_history::{Expect, Promise, Report};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// A longer run is cut into rounds, so that disks stay small enough to snapshot at once.
const MAX_ROUND: Duration = Duration::from_secs(180);
const DEFAULT_TENANTS: usize = 12;
const DEFAULT_LEDGER_RTT: Duration = Duration::from_millis(30);
pub const SMALL_CACHE: &str = "--cache=1MiB";

pub async fn run(args: &Args) -> Result<bool> {
    let first_seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let rounds = (args.duration.div_duration_f64(MAX_ROUND).ceil() as u32).max(args.copies.len() as u32);
    let (duration, mut total) = (args.duration / rounds, Report::default());
    for (round, &copies) in (0..rounds).zip(args.copies.iter().cycle()) {
        let seed = first_seed.wrapping_add(round.into());
        let only: Vec<String> = args.only.iter().map(|fault| format!(" --only {}", fault.name())).collect();
        let again = format!(
            "keelbox hostile --seed {seed} --copies {copies} --duration {}s{}{}",
            duration.as_secs(),
            only.concat(),
            if args.archive { " --archive" } else { "" }
        );
        println!("round {} of {rounds}: {again}", round + 1);
        let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
        let dir = tempfile::Builder::new().prefix("keelbox-hostile-").tempdir_in(&parent);
        let dir = dir.with_context(|| format!("cannot create a folder in {}", parent.display()))?;
        let report = play_round(args, dir.path(), seed, copies.into(), duration).await;
        if report.as_ref().is_ok_and(Report::passed) {
            total.merge(report?);
        } else {
            let kept = format!(
                "The disks and logs are in {}. To play the same faults again: {again}",
                dir.keep().display()
            );
            total.merge(report.context(kept.clone())?);
            println!("{total}FAILED with seed {seed}. {kept}");
            return Ok(false);
        }
    }
    println!("{total}passed: 0 violations in {rounds} rounds, from seed {first_seed}");
    Ok(true)
}

/// Flags for `keelbox dev`, and more for each enclave.
fn draw_fleet(rng: &mut StdRng) -> (Vec<String>, Vec<String>) {
    let mut draw = |flags: &[(&str, f64)]| {
        flags.iter().filter(|(_, chance)| rng.random_bool(*chance)).map(|(flag, _)| (*flag).into()).collect()
    };
    let fleet = [
        ("--ledger-groups=2", 0.5),
        ("--ledger-replicas=5", 0.15),
        ("--anchor-retention=5s", 0.25),
        ("--verify=full", 0.25),
    ];
    // A small cache makes reads meet the disk, and so the damage.
    (draw(&fleet), draw(&[(SMALL_CACHE, 0.7)]))
}

async fn play_round(args: &Args, dir: &Path, seed: u64, copies: usize, duration: Duration) -> Result<Report> {
    let ledger_rtt = args.ledger_rtt.unwrap_or(DEFAULT_LEDGER_RTT);
    let mut rng = StdRng::seed_from_u64(seed);
    let (options, host_flags) = draw_fleet(&mut rng);
    println!("fleet flags: {} {}", options.join(" "), host_flags.join(" "));
    let options = DevOptions {
        // One more than the copies, so that there is somewhere to rebuild.
        hosts: Some(3.max(copies + 1)),
        tenants: Some(args.tenants.map_or(DEFAULT_TENANTS, usize::from)),
        copies: Some(copies),
        ledger_replicas: None,
        ledger_rtt,
        more: options,
    };
    let fleet = Fleet::start(&dir.join("fleet"), options, &host_flags).await?;
    let recorder = Arc::new(Recorder::new(&fleet.cluster, &fleet.cluster.tenants, ledger_rtt)?);
    let (operator, load) =
        (Operator::new(&fleet.cluster.admin_config)?, Load::start(&recorder, args.rate.get(), seed));
    let (mut notes, mut gated) = (Notes::default(), recorder.tenants());
    // Those that doze stay idle.
    gated.retain(|tenant| tenant % 3 != 2);
    gated.truncate(fleet.hosts.len());
    if let Some(why) = programs::why_not_here(&fleet.cluster)? {
        notes.skipped.insert(format!("gated programs, since the sandbox cannot be set up: {why}"));
        gated.clear();
    }
    let (programs, keeper) = Programs::start(&recorder, &fleet.cluster, &gated, seed)?;
    let (scratch, notes) = (dir.into(), notes.into());
    let stage = Stage { fleet, operator, recorder, load, programs, copies, scratch, notes };
    stage.say(format!("the time is {}", humantime::format_rfc3339_millis(std::time::SystemTime::now())));

    let archivers = args.archive.then(|| Archivers::start(&dir.join("fleet"), seed));
    let mut deck = Vec::new();
    let mut whole = stage.settle("after the first start").await;
    while whole && stage.recorder.now() < duration {
        if deck.is_empty() {
            deck = if args.only.is_empty() { Fault::value_variants().to_vec() } else { args.only.clone() };
            deck.retain(|fault| fault.applies(copies));
            deck.shuffle(&mut rng);
        }
        let Some(fault) = deck.pop() else { break };
        whole = fault.play(&stage, rng.random()).await?;
    }

    let Stage { fleet, operator, recorder, load, programs, notes, .. } = stage;
    let (most_in_flight, ()) = tokio::join!(load.stop(), programs.stop_load());
    if whole {
        // What is read back then comes from the disks, and not from an enclave's memory.
        fleet.nodes().for_each(Node::kill);
        fleet.nodes().try_for_each(Node::start)?;
    }
    let from = recorder.now();
    read_back(&recorder, if whole { PATIENCE } else { PATIENCE / 10 }).await;
    recorder.expect(&recorder.tenants(), from, Expect::NotRefused, "in the final read-back");
    if whole {
        programs.read_back().await;
        check_listings(&recorder, from).await;
        operator.read_chains(&recorder).await;
        for account in &recorder.accounts {
            recorder.require(Promise::Anchored, operator.run(&["audit", &account.name]).await);
        }
        if let Some(archivers) = archivers {
            archivers.check(&operator, &recorder).await;
        }
    }
    drop(keeper);
    fleet.nodes().for_each(Node::kill);
    search(&fleet, &recorder);
    drop(fleet);

    let notes = notes.into_inner();
    let played: Vec<String> =
        notes.played.iter().map(|(fault, times)| format!("{} {times}", fault.name())).collect();
    println!("{} faults: {}", notes.played.values().sum::<u32>(), played.join(", "));
    notes.skipped.iter().for_each(|skipped| println!("skipped: {skipped}"));
    summary::print(&recorder, most_in_flight);
    let mut report = recorder.check();
    report.merge(programs.check());
    Ok(report)
}
