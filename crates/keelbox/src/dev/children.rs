//! The processes of a local fleet.

use std::{fs, os::fd::OwnedFd, path::PathBuf, process::Stdio};

use anyhow::{Context, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_fleet::{FINAL_STATUS, Kind, LIFELINE, LocalFleet, Node, Process};
use tokio::process::Command;

use super::child::{Child, News};
use crate::output::say;

pub struct Children {
    running: Vec<Child>,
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
        let child = Child::start(kind, Process { argv, log, ..node.process() }, &mut command);
        self.running.push(child.with_context(|| format!("cannot start {}", node.name))?);
        Ok(())
    }

    pub fn processes(&self, wanted: Kind) -> Vec<Process> {
        self.running.iter().filter(|child| child.kind == wanted).map(|child| child.process.clone()).collect()
    }

    /// Says what happened to the next process that ends, but for a revoked host, which is meant to.
    pub async fn next_failure(&mut self) -> String {
        loop {
            match self.next_change().await {
                (change, true) => say!("{change}"),
                (death, false) => return death,
            }
        }
    }

    /// Says what has happened to the next node that ends or is reloaded, and whether that was meant to.
    pub async fn next_change(&mut self) -> (String, bool) {
        let alive = self.running.iter_mut().filter(|child| !child.has_ended);
        let mut changes: FuturesUnordered<_> =
            alive.map(|child| async move { (child.next_news().await, &child.process) }).collect();
        let Some((news, Process { name, log, pid, .. })) = changes.next().await else {
            return std::future::pending().await;
        };
        let News::Ended(status) = news else {
            return (format!("{name} has reloaded, and is now process {pid}"), true);
        };
        let is_final = status.is_some_and(|it| it.code() == Some(FINAL_STATUS.into()));
        let status = status.map_or_else(|| format!("process {pid}"), |status| status.to_string());
        let text = fs::read_to_string(log).unwrap_or_default();
        let cause = text.lines().last().and_then(|line| line.strip_prefix("error: "));
        (format!("{name} ended ({}); its log is {}", cause.unwrap_or(&status), log.display()), is_final)
    }

    /// Hosts stop first, since they need the ledger to drain.
    pub async fn stop(mut self) {
        for turn in [Kind::Host, Kind::Replica] {
            let children = self.running.iter_mut().filter(|child| child.kind == turn);
            futures::future::join_all(children.map(Child::stop)).await;
        }
    }
}
