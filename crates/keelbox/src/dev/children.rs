//! The processes of a local fleet.

use std::{fs, os::fd::OwnedFd, path::PathBuf, process::Stdio, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_fleet::{FINAL_STATUS, Kind, LIFELINE, LocalFleet, Node, Process};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use crate::output::say;

/// How long a node may drain before it is killed.
const DRAIN_PATIENCE: Duration = Duration::from_secs(10);

pub struct Children {
    running: Vec<(Kind, Process, Child)>,
    /// Every child reads one end of this pipe, and stops when this process, which holds the other, is gone.
    lifeline: (OwnedFd, OwnedFd),
}

impl Children {
    pub fn new() -> Result<Self> {
        let (reader, writer) = std::io::pipe()?;
        Ok(Self { running: Vec::new(), lifeline: (reader.into(), writer.into()) })
    }

    pub fn start(&mut self, fleet: &LocalFleet, kind: Kind, node: &Node, more: &[String]) -> Result<()> {
        let program = std::env::current_exe()?.display().to_string();
        let argv = [&[program], &fleet.folder.node(&node.name).arguments(kind, node)[..], more].concat();
        let logs: PathBuf = fleet.folder.path().join("logs");
        fs::create_dir_all(&logs)?;
        let log = logs.join(format!("{}.log", node.name));
        let output = fs::File::options().create(true).append(true).open(&log)?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).env(LIFELINE, "1").kill_on_drop(true);
        command.stdin(self.lifeline.0.try_clone()?).stdout(Stdio::null()).stderr(output);
        let child = command.spawn().with_context(|| format!("cannot start {}", node.name))?;
        let process = Process { pid: child.id().unwrap_or_default(), argv, log, ..node.process() };
        self.running.push((kind, process, child));
        Ok(())
    }

    pub fn processes(&self, wanted: Kind) -> Vec<Process> {
        self.running
            .iter()
            .filter(|(kind, ..)| *kind == wanted)
            .map(|(_, process, _)| process.clone())
            .collect()
    }

    /// Says what happened to the next process that ends, but for a revoked host, which is meant to.
    pub async fn next_failure(&mut self) -> String {
        loop {
            match self.next_death().await {
                (death, true) => say!("{death}"),
                (death, false) => return death,
            }
        }
    }

    /// Reaps the next process that ends, and says what happened to it, and whether that is for good.
    pub async fn next_death(&mut self) -> (String, bool) {
        let alive = self.running.iter_mut().filter(|(.., child)| child.id().is_some());
        let mut deaths: FuturesUnordered<_> =
            alive.map(|(_, process, child)| async move { (child.wait().await, &*process) }).collect();
        let Some((status, Process { name, log, .. })) = deaths.next().await else {
            return std::future::pending().await;
        };
        let is_final = status.as_ref().is_ok_and(|it| it.code() == Some(FINAL_STATUS.into()));
        let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        let text = fs::read_to_string(log).unwrap_or_default();
        let cause = text.lines().last().and_then(|line| line.strip_prefix("error: "));
        (format!("{name} ended ({}); its log is {}", cause.unwrap_or(&status), log.display()), is_final)
    }

    /// Hosts stop first, since they need the ledger to drain.
    pub async fn stop(mut self) {
        for turn in [Kind::Host, Kind::Replica] {
            let children = self.running.iter_mut().filter(|(kind, ..)| *kind == turn);
            futures::future::join_all(children.map(|(.., child)| stop(child))).await;
        }
    }
}

async fn stop(child: &mut Child) {
    // A reaped child has no id, so no signal reaches a process that reuses its number.
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        for signal in [Signal::TERM, Signal::CONT] {
            let _ = kill_process(pid, signal);
        }
        if tokio::time::timeout(DRAIN_PATIENCE, child.wait()).await.is_err() {
            let _ = child.kill().await;
        }
    }
}
