//! Two archivers that do the same work, and are killed and paused throughout a round.
//!
//! At the end, some points are recovered. What each holds goes into the history as reads of its source between the
//! point's two times. So it must be a state that the tenant had then, with every write that had been acknowledged.

use super::millis;
use super::request::{FIRST_FRESH_KEY, KEYS_PER_GROUP, Request, found};
use crate::client::records::{Connection, Frame, show};
use crate::host::processes::keelbox;
use crate::operator::{Credentials, Operator};
use crate::recorder::Recorder;
use crate::wait::{PATIENCE, persist};
use anyhow::{Context, Result, bail, ensure};
use keelbox_fleet::LIFELINE;
use keelbox_history::{Key, Operation, Outcome, Promise, Step, Tenant};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::{Pid, Signal, kill_process};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};
use tokio::{task::JoinSet, time::sleep};

/// They prune every five seconds.
const FLAGS: [&str; 2] = ["--keep=10min", "--shards=2"];
const POINTS_PER_TENANT: usize = 4;
const KEYS_PER_REQUEST: usize = 500;
/// The ledger's time is in whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

pub struct Archivers {
    url: String,
    rng: StdRng,
    keepers: JoinSet<Result<()>>,
}

#[derive(serde::Deserialize)]
struct Point {
    time: String,
    until: String,
}

impl Archivers {
    pub fn start(fleet: &Path, seed: u64) -> Self {
        let (url, mut rng) =
            (fleet.with_file_name("archive").display().to_string(), StdRng::seed_from_u64(seed));
        let keep = |_| keep(fleet.join("archiver/archiver.toml"), url.clone(), StdRng::from_rng(&mut rng));
        Self { keepers: (0..2).map(keep).collect(), url, rng }
    }

    /// The load must have stopped.
    pub async fn check(mut self, operator: &Operator, recorder: &Recorder) {
        while let Some(Ok(ended)) = self.keepers.try_join_next() {
            recorder.require(Promise::Interface, ended);
        }
        self.keepers.shutdown().await;
        let once = [&["archive", "run", "--once", "--to", &self.url][..], &FLAGS].concat();
        recorder.require(Promise::Live, operator.run(&once).await);
        recorder.require(Promise::Durable, operator.run(&["archive", "verify", "--from", &self.url]).await);
        let mut recovered = 0;
        for tenant in recorder.tenants() {
            recovered += recorder
                .require(Promise::Durable, self.recover(operator, recorder, tenant).await)
                .unwrap_or(0);
        }
        println!("{recovered} points were recovered from the archive");
    }

    async fn recover(&mut self, operator: &Operator, recorder: &Recorder, tenant: Tenant) -> Result<usize> {
        let (name, start) = (&recorder.account(tenant).name, SystemTime::now() - recorder.now());
        let since_start =
            |text| anyhow::Ok(humantime::parse_rfc3339(text)?.duration_since(start).unwrap_or_default());
        let points: Vec<Point> = operator.json(&["archive", "list", name, "--from", &self.url]).await?;
        let (last, earlier) = points.split_last().context("there is no point")?;
        let chosen =
            Vec::from_iter(earlier.choose_multiple(&mut self.rng, POINTS_PER_TENANT - 1).chain([last]));
        for Point { time, until } in &chosen {
            let new = format!("recovered-{}", recorder.unique());
            let recover = ["tenant", "recover", name, "--from", &self.url, "--at", until, "--as", &new];
            let Credentials { secret } = operator.json(&recover).await?;
            let reads = persist(PATIENCE, async || read_all(recorder, tenant, &new, &secret).await).await?;
            let (connection, invoked, returned) =
                (recorder.unique(), since_start(time)?, since_start(until)? + ROUNDING);
            for steps in reads.chunks(KEYS_PER_GROUP as usize).map(<[_]>::to_vec) {
                recorder.record(Operation {
                    tenant,
                    connection,
                    invoked,
                    returned,
                    steps,
                    outcome: Outcome::Done,
                });
            }
        }
        Ok(chosen.len())
    }
}

/// Every record that the load may have written to `tenant`, as its copy has it.
async fn read_all(recorder: &Recorder, tenant: Tenant, copy: &str, secret: &str) -> Result<Vec<Step>> {
    let address = recorder.any_endpoint(&mut rand::rng()).records;
    let (mut connection, _) = Connection::login(&recorder.dialler, &address, copy, secret).await?;
    let end = FIRST_FRESH_KEY + recorder.account(tenant).fresh_keys.load(Relaxed);
    let mut reads = Vec::new();
    for keys in Vec::from_iter((0..end).map(Key::Record)).chunks(KEYS_PER_REQUEST) {
        match connection.call(Request::GetMany(keys.to_vec()).commands(&recorder.prefix).remove(0)).await? {
            Frame::Array(replies) => {
                reads.extend(keys.iter().zip(&replies).filter_map(|(&key, it)| found(key, it)))
            }
            other => bail!("{copy} answers {}", show(&other)),
        }
    }
    ensure!(reads.len() as u64 == end, "{copy} gave replies of the wrong shape");
    Ok(reads)
}

/// Returns only if an archiver has ended by itself.
async fn keep(config: PathBuf, url: String, mut rng: StdRng) -> Result<()> {
    loop {
        let mut command = tokio::process::Command::new(keelbox()?);
        let log = std::fs::File::options().create(true).append(true).open(format!("{url}.log"))?;
        command
            .arg("--config")
            .arg(&config)
            .args(["archive", "run", "--every=500ms", "--to", &url])
            .args(FLAGS);
        command.env(LIFELINE, "1").stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let mut archiver = command.kill_on_drop(true).spawn()?;
        let pid =
            archiver.id().and_then(|id| Pid::from_raw(id.cast_signed())).context("a process has no id")?;
        for signal in [Signal::CONT, Signal::STOP].into_iter().cycle().take(rng.random_range(1..6)) {
            kill_process(pid, signal)?;
            sleep(millis(&mut rng, 0..2000)).await;
        }
        if let Some(status) = archiver.try_wait()? {
            bail!("an archiver ended by itself with {status}");
        }
        archiver.kill().await?;
    }
}
