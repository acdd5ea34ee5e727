//! A local fleet whose processes are ours to kill, pause and clone, and whose links all pass our proxies.

use super::clock::{self, Clock};
use super::network::Network;
use anyhow::{Context, Result};
use keelbox_fleet::{Cluster, DevFleet, DevOptions, LIFELINE, Ports, Process, port};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

/// Few, so that several runs can share a machine.
const THREADS_PER_NODE: usize = 2;
/// A signal takes a moment to stop every thread.
const STOP_DELAY: Duration = Duration::from_millis(10);
const VIA: &str = "--via=";

/// One enclave or ledger replica. It is killed when dropped.
pub struct Node {
    pub process: Process,
    /// Its end of the links in the [`Network`].
    pub place: usize,
    /// Replicas have none, and nor has anyone on a machine without a C compiler.
    pub clock: Option<Clock>,
    child: Mutex<Option<Child>>,
}

impl Node {
    pub fn name(&self) -> &str {
        &self.process.name
    }

    pub fn disk(&self) -> &Path {
        &self.process.disk
    }

    /// Kills it first, if it runs.
    pub fn start(&self) -> Result<()> {
        self.kill();
        let Process { argv, log, .. } = &self.process;
        let log = fs::File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).env(LIFELINE, "1").stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
        self.clock.iter().for_each(|clock| clock.attach(&mut command));
        *self.child.lock() = Some(command.spawn().with_context(|| format!("cannot start {}", self.name()))?);
        Ok(())
    }

    /// `kill -9`, and waits until it is gone.
    pub fn kill(&self) {
        if let Some(mut child) = self.child.lock().take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    pub fn pause(&self) {
        self.signal(Signal::STOP);
        std::thread::sleep(STOP_DELAY);
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    pub fn signal(&self, signal: Signal) {
        // Until it is reaped, the id cannot belong to another process.
        if let Some(child) = self.child.lock().as_ref() {
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// How it ended, if it has done so without being killed. Says so only once.
    pub fn ended(&self) -> Option<ExitStatus> {
        let mut child = self.child.lock();
        let status = child.as_mut()?.try_wait().ok()??;
        *child = None;
        Some(status)
    }

    /// The bytes of memory that it holds, apart from its program and other mapped files.
    pub fn memory(&self) -> u64 {
        let read = |child: &Child| {
            let status = fs::read_to_string(format!("/proc/{}/status", child.id())).ok()?;
            status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse::<u64>().ok()
        };
        self.child.lock().as_ref().and_then(read).unwrap_or(0) << 10
    }

    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.process.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(3)..].join("\n")
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Fleet {
    pub hosts: Vec<Node>,
    pub replicas: Vec<Node>,
    pub network: Network,
    pub cluster: Cluster,
    spare_ports: Mutex<Ports>,
    /// Keeps the fleet's ports reserved, and delays the ledger.
    _dev: DevFleet,
}

pub fn keelbox() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find the keelbox command")
}

/// What a process dials for `address`. `keelbox dev` sends enclaves through relays that delay the ledger.
fn dialled(process: &Process, address: &str) -> String {
    let prefix = format!("{VIA}{address}=");
    process.argv.iter().find_map(|word| word.strip_prefix(&prefix)).unwrap_or(address).to_owned()
}

impl Fleet {
    /// Has `keelbox dev` create the fleet, then replaces its processes with our own.
    pub async fn start(dir: &Path, mut options: DevOptions, host_flags: &[String]) -> Result<Self> {
        options.more.push(format!("--threads={THREADS_PER_NODE}"));
        let dev = DevFleet::start(&keelbox()?, dir, &options)?;
        let cluster = dev.cluster.clone();
        let processes = || cluster.hosts.iter().chain(&cluster.ledger);
        processes().try_for_each(|process| dev.end(&process.name, Signal::KILL))?;
        let addresses: Vec<String> = processes().map(|process| process.address(port::PEERS).into()).collect();
        let dialled_by = |process| addresses.iter().map(|address| dialled(process, address)).collect();
        let network = Network::between(&processes().map(dialled_by).collect::<Vec<_>>()).await?;
        let (mut hosts, library) = (Vec::new(), clock::build(dir).ok());
        for (place, process) in processes().enumerate() {
            let mut process = process.clone();
            process.argv.retain(|word| !word.starts_with(VIA));
            let mut clock = None;
            if place < cluster.hosts.len() {
                clock = library.as_ref().map(|library| Clock::new(library, &process.name)).transpose()?;
                process.argv.extend_from_slice(host_flags);
            }
            for (to, address) in addresses.iter().enumerate().filter(|&(to, _)| to != place) {
                process.argv.push(format!("{VIA}{address}={}", network.proxy(place, to)));
            }
            hosts.push(Node { process, place, clock, child: Mutex::new(None) });
        }
        hosts.iter().try_for_each(Node::start)?;
        let replicas = hosts.split_off(cluster.hosts.len());
        Ok(Self { hosts, replicas, network, cluster, spare_ports: Ports::new()?.into(), _dev: dev })
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.hosts.iter().chain(&self.replicas)
    }

    pub fn host(&self, name: &str) -> Result<&Node> {
        self.hosts
            .iter()
            .find(|host| host.name() == name)
            .with_context(|| format!("no host is named {name:?}"))
    }

    /// Starts a second enclave or replica from the same sealed bundle, on other ports.
    pub fn clone_host(&self, original: &Node, disk: &Path) -> Result<Node> {
        self.clone_with(original, disk, &[])
    }

    /// The same for any node, with each of `files` in place of the one that it is paired with.
    pub fn clone_with(&self, original: &Node, disk: &Path, files: &[(PathBuf, PathBuf)]) -> Result<Node> {
        let mut process = original.process.clone();
        let mut replace = |old: &str, new: &str| {
            process.argv.iter_mut().filter(|word| *word == old).for_each(|word| *word = new.into());
        };
        replace(&original.disk().display().to_string(), &disk.display().to_string());
        files.iter().for_each(|(old, new)| replace(&old.display().to_string(), &new.display().to_string()));
        for address in process.listen.values_mut() {
            let new = format!("127.0.0.1:{}", self.spare_ports.lock().take()?);
            replace(address, &new);
            *address = new;
        }
        if original.place >= self.hosts.len() {
            process.argv.push(format!("--advertise={}", process.address(port::PEERS)));
        }
        (process.disk, process.log) = (disk.into(), process.log.with_extension("clone.log"));
        let clone =
            Node { process, place: original.place, clock: original.clock.clone(), child: Mutex::new(None) };
        clone.start()?;
        Ok(clone)
    }
}
