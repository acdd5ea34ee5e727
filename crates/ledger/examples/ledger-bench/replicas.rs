//! The replica processes, each of which is this program again.

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use keelbox_fleet::Delay;
use keelbox_ledger::{Replica, ReplicaConfig};
use keelbox_ledger_client::{Client, ClientConfig};
use keelbox_machine::Machine;
use keelbox_seal::{Authority, Bundle, LedgerLayout, Peer, ReplicaAddress, Role};
use keelbox_wire::Node;
use prometheus_client::registry::Registry;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;

use crate::Args;

/// Below the kernel's ephemeral range, so that no connection takes a dead replica's port.
const PORTS: std::ops::Range<u16> = 5000..9000;

pub struct Replicas {
    dir: TempDir,
    authority: Authority,
    layout: LedgerLayout,
    children: BTreeMap<String, Child>,
    /// For each [`Delay::MAX_HOSTS`] hosts, a relay before each replica.
    delays: Vec<Vec<Delay>>,
}

impl Replicas {
    pub fn start(args: &Args) -> Result<Self> {
        let machine = Machine::os();
        let dir = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
        let free =
            (rand::random_range(PORTS)..).filter(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        let place = |(number, port)| ReplicaAddress {
            name: format!("ledger-{number}"),
            address: format!("127.0.0.1:{port}"),
        };
        let places = (0..args.replicas).zip(free).map(place).collect();
        let layout = LedgerLayout::spread(places, args.groups, args.replicas.min(3));
        let mut delays = Vec::new();
        while !args.rtt.is_zero() && delays.len() * Delay::MAX_HOSTS < args.hosts {
            let relays = layout.replicas.iter().map(|it| Delay::start("127.0.0.1:0", &it.address, args.rtt));
            delays.push(relays.collect::<Result<_, _>>()?);
        }
        let authority = Authority::generate(&machine);
        let mut replicas = Self { dir, authority, layout, children: BTreeMap::new(), delays };
        for ReplicaAddress { name, .. } in replicas.layout.replicas.clone() {
            let (peer, home) = (Peer::new(Role::Ledger, &name), replicas.dir.path().join(&name));
            let bundle =
                replicas.authority.bundle(&machine, peer, &replicas.layout, 1, &["localhost".into()])?;
            Replica::format(&machine, &bundle, &home.join("disk"))?;
            fs::write(home.join("bundle"), postcard::to_stdvec(&bundle)?)?;
            replicas.spawn(&name)?;
        }
        Ok(replicas)
    }

    fn spawn(&mut self, name: &str) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--serve").arg(self.dir.path().join(name));
        self.children.insert(name.to_owned(), command.stdin(Stdio::piped()).spawn()?);
        Ok(())
    }

    fn node(&self, peer: Peer, via: BTreeMap<String, String>) -> Result<Node> {
        Ok(Node::new(Machine::os(), &self.authority.identity(&Machine::os(), peer), via)?)
    }

    /// The host with this number, which reaches the replicas through its relays.
    pub fn host(&self, number: usize, name: &str) -> Result<Node> {
        let relays = self.delays.get(number / Delay::MAX_HOSTS).into_iter().flatten();
        let via = self.layout.replicas.iter().zip(relays);
        let via = via.map(|(replica, relay)| (replica.name.clone(), relay.address().to_owned())).collect();
        self.node(Peer::new(Role::Enclave, name), via)
    }

    pub fn administrator(&self) -> Result<Client> {
        let node = self.node(Peer::new(Role::Administrator, "admin"), BTreeMap::new())?;
        Ok(self.connect(node, ClientConfig::default()))
    }

    pub fn connect(&self, node: Node, config: ClientConfig) -> Client {
        Client::start(Machine::os(), node, self.layout.clone(), config)
    }

    pub fn kill(&mut self, name: &str) -> Result<()> {
        let mut child = self.children.remove(name).context("no such replica")?;
        child.kill()?;
        // Not waited for here: that would hold up a thread which the hosts need.
        std::thread::spawn(move || child.wait());
        Ok(())
    }

    pub fn pause(&self, name: &str) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.children[name]), Signal::STOP)?)
    }

    pub fn replace(&mut self, name: &str) -> Result<()> {
        tokio::task::block_in_place(|| {
            let child = self.children.get_mut(name).context("no such replica")?;
            child.kill()?;
            child.wait()?;
            fs::remove_dir_all(self.dir.path().join(name).join("disk"))?;
            self.spawn(name)
        })
    }

    fn proc_files(&self, file: &str) -> impl Iterator<Item = String> {
        self.children
            .values()
            .filter_map(move |child| fs::read_to_string(format!("/proc/{}/{file}", child.id())).ok())
    }

    pub fn cpu_seconds(&self) -> f64 {
        let ticks = |stat: String| -> f64 {
            let after_name = stat.rsplit(") ").next().unwrap_or_default();
            after_name.split(' ').skip(11).take(2).filter_map(|field| field.parse::<f64>().ok()).sum()
        };
        self.proc_files("stat").map(ticks).sum::<f64>() / rustix::param::clock_ticks_per_second() as f64
    }

    pub fn peak_mebibytes(&self) -> u64 {
        let peak =
            |status: String| status.split("VmHWM:").nth(1)?.split_whitespace().next()?.parse::<u64>().ok();
        self.proc_files("status").filter_map(peak).max().unwrap_or(0) >> 10
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            drop(child.kill().and_then(|()| child.wait()));
        }
    }
}

/// Runs one replica until the benchmark closes its standard input.
pub async fn serve(home: &Path, args: &Args) -> Result<()> {
    let bundle: Bundle = postcard::from_bytes(&fs::read(home.join("bundle"))?)?;
    let address = bundle.ledger.address_of(&bundle.identity.peer.name).context("no address")?.to_owned();
    let mut config = ReplicaConfig::new(bundle, home.join("disk"), address);
    config.retention.anchors = args.retention;
    let replica = Replica::start(Machine::os(), config, &mut Registry::default()).await?;
    let mut stdin = tokio::io::stdin();
    tokio::select! {
        error = replica.failed() => Err(error.into()),
        _ = stdin.read_u8() => Ok(()),
    }
}
