//! The customer's enclave has a hostile host too, which kills and clones the program.

use super::stage::Episode;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result};
use keelbox_history::Promise;
use rand::{Rng, seq::IndexedRandom};
use rustix::process::Signal;

pub async fn kill(episode: &mut Episode<'_>) -> Result<()> {
    let stage = episode.stage;
    let Some(program) = stage.programs.all.choose(&mut episode.rng) else { return Ok(()) };
    let (name, with_host) = (&stage.recorder.account(program.tenant).name, episode.rng.random_ratio(1, 3));
    episode
        .strike(format!("{name}'s, again and again{}", if with_host { ", with its host" } else { "" }))
        .await;
    for _ in 0..episode.rng.random_range(1..6) {
        let signal = if episode.rng.random_ratio(3, 4) { Signal::KILL } else { Signal::TERM };
        // Of a program with several runs, some are left to find the others gone.
        let runs = program.runs();
        runs.iter().filter(|_| runs.len() == 1 || episode.rng.random()).for_each(|run| run.signal(signal));
        if with_host {
            stage.owner(program.tenant)?.start()?;
        }
        episode.wait(0..900).await;
    }
    Ok(())
}

/// Clients talk to both. The original is often paused meanwhile, and wakes with a cache that is out of date.
pub async fn clone(episode: &mut Episode<'_>) -> Result<()> {
    let stage = episode.stage;
    let Some(program) = stage.programs.all.choose(&mut episode.rng) else { return Ok(()) };
    let (name, paused) = (&stage.recorder.account(program.tenant).name, episode.rng.random_ratio(2, 3));
    episode.strike(format!("{name}'s{}", if paused { ", while it is paused" } else { "" })).await;
    let originals = program.holders();
    if paused {
        originals.iter().for_each(|run| run.signal(Signal::STOP));
    }
    stage.programs.rival(program)?;
    episode.wait(500..2500).await;
    originals.iter().for_each(|run| run.signal(Signal::CONT));
    let settled =
        persist(2 * PATIENCE, async || (program.holders().len() < 2).then_some(()).context("both live on"));
    stage.recorder.require(
        Promise::OneGeneration,
        settled.await.with_context(|| format!("{name}'s program was cloned")),
    );
    Ok(())
}
