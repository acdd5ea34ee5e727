//! A `keelbox dev` fleet that stops when it is dropped.

use std::{
    collections::BTreeMap,
    fs,
    os::fd::OwnedFd,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use keelbox_machine::LIFELINE;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal},
};

use crate::Cluster;

const END_DEADLINE: Duration = Duration::from_secs(90);

/// The flags of `keelbox dev`. `None` leaves the command's default.
#[derive(Clone, Debug, Default)]
pub struct DevOptions {
    pub hosts: Option<usize>,
    pub tenants: Option<usize>,
    pub copies: Option<usize>,
    pub ledger_replicas: Option<usize>,
    pub ledger_rtt: Duration,
    /// Any further arguments, such as `--threads 8`.
    pub more: Vec<String>,
}

/// A running `keelbox dev`.
pub struct DevFleet {
    pub cluster: Cluster,
    /// Each node's pidfd. Once a node has ended, its id may be another process's.
    nodes: BTreeMap<String, OwnedFd>,
    _dev: Stopped,
}

impl DevFleet {
    /// Runs `keelbox dev --dir dir`, and blocks until it has written `cluster.json`, or has given up.
    /// The command's own output goes to `dir/dev.log`.
    pub fn start(keelbox: &Path, dir: &Path, options: &DevOptions) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let (cluster_file, log_file) = (dir.join("cluster.json"), dir.join("dev.log"));
        if cluster_file.exists() {
            fs::remove_file(&cluster_file)?;
        }
        let mut command = Command::new(keelbox);
        command.arg("dev").arg("--dir").arg(dir);
        let counts = [
            ("--hosts", options.hosts),
            ("--tenants", options.tenants),
            ("--copies", options.copies),
            ("--ledger-replicas", options.ledger_replicas),
        ];
        command.args(counts.iter().filter_map(|(flag, count)| Some(format!("{flag}={}", (*count)?))));
        if !options.ledger_rtt.is_zero() {
            command.arg(format!("--ledger-rtt={}", humantime::format_duration(options.ledger_rtt)));
        }
        let log = fs::File::create(&log_file)?;
        command.args(&options.more).env(LIFELINE, "1");
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let mut dev = Stopped(command.spawn().with_context(|| format!("cannot run {}", keelbox.display()))?);
        while !cluster_file.exists() {
            if let Some(status) = dev.0.try_wait()? {
                bail!("keelbox dev ended with {status}:\n{}", fs::read_to_string(&log_file)?);
            }
            thread::sleep(Duration::from_millis(20));
        }
        let (cluster, mut nodes) = (Cluster::read(&cluster_file)?, BTreeMap::new());
        for node in cluster.ledger.iter().chain(&cluster.hosts) {
            // A revoked host has ended already.
            let pidfd =
                Pid::from_raw(node.pid.cast_signed()).and_then(|it| pidfd_open(it, PidfdFlags::empty()).ok());
            nodes.extend(pidfd.map(|pidfd| (node.name.clone(), pidfd)));
        }
        Ok(Self { cluster, nodes, _dev: dev })
    }

    /// Sends a signal that ends a node, and blocks until it has ended.
    pub fn end(&self, name: &str, signal: Signal) -> Result<()> {
        let node = self.nodes.get(name).filter(|node| pidfd_send_signal(node, signal).is_ok());
        let node = node.with_context(|| format!("{name} is not running"))?;
        let limit = END_DEADLINE.try_into()?;
        let ended = retry_on_intr(|| poll(&mut [PollFd::new(node, PollFlags::IN)], Some(&limit)))?;
        ensure!(ended > 0, "{name} did not end within {END_DEADLINE:?}");
        Ok(())
    }
}

struct Stopped(Child);

impl Drop for Stopped {
    fn drop(&mut self) {
        // Until it is reaped, the id cannot belong to another process.
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            let _ = self.0.wait();
        }
    }
}
