//! `keelbox demo`: a crash, a rewind, a fork, a cloned program and healing, with what a client really got each time.

mod program;

use crate::client::Dialler;
use crate::client::records::{Connection, show};
use crate::host::disk::{self, Tampering};
use crate::host::processes::{Fleet, Node};
use crate::operator::Operator;
use crate::wait::{self, PATIENCE, persist};
use anyhow::{Context, Result, bail, ensure};
use keelbox_fleet::{DevOptions, Tenant, port};
use std::path::Path;
use std::time::{Duration, Instant};

const COPIES: usize = 3;

pub fn run() -> Result<()> {
    let dir = tempfile::Builder::new().prefix("keelbox-demo-").tempdir()?;
    crate::block_on(wait::unless_interrupted(tell(dir.path())))
}

struct Demo<'a> {
    fleet: Fleet,
    operator: Operator,
    dialler: Dialler,
    scratch: &'a Path,
    tenant: Tenant,
    neighbour: Tenant,
}

async fn tell(scratch: &Path) -> Result<()> {
    let start = Instant::now();
    println!("Starting 3 enclaves and a ledger of 3 replicas, 30 ms away. Each is a real process.");
    let ledger_rtt = Duration::from_millis(30);
    let options = DevOptions {
        hosts: Some(COPIES),
        copies: Some(COPIES),
        tenants: Some(2),
        ledger_rtt,
        ..DevOptions::default()
    };
    let fleet = Fleet::start(&scratch.join("fleet"), options, &[]).await?;
    let (operator, dialler) =
        (Operator::new(&fleet.cluster.admin_config)?, Dialler::trusting(&fleet.cluster.ca)?);
    let (tenant, neighbour) = (fleet.cluster.tenants[0].clone(), fleet.cluster.tenants[1].clone());
    let demo = Demo { fleet, operator, dialler, scratch, tenant, neighbour };
    demo.crash().await?;
    demo.rewind().await?;
    demo.fork().await?;
    program::fork(&demo.fleet.cluster, &demo.neighbour).await?;
    demo.lose_host().await?;
    println!(
        "\nNo acknowledged write was lost, and no stale value was served. That took {:.0?}.",
        start.elapsed()
    );
    println!("`keelbox hostile` does this and more under load, and checks every answer.");
    println!("`keelbox dev --dir fleet` starts a fleet to keep.");
    Ok(())
}

impl Demo<'_> {
    async fn crash(&self) -> Result<()> {
        let (owner, tenant) = (self.owner().await?, &self.tenant);
        println!("\n1. A write is acknowledged once the ledger has published its anchor.");
        self.ask(owner, tenant, "SET balance 100", "OK").await?;
        self.ask(owner, &self.neighbour, "SET greeting hello", "OK").await?;
        println!("\n2. A crash: kill -9 every enclave and every replica, and start them again.");
        self.fleet.nodes().for_each(Node::kill);
        self.fleet.nodes().try_for_each(Node::start)?;
        self.ask(owner, tenant, "GET balance", "\"100\"").await
    }

    async fn rewind(&self) -> Result<()> {
        let (owner, tenant) = (self.owner().await?, &self.tenant);
        let hosts = &self.fleet.hosts;
        let snapshot = |host: &Node| self.scratch.join(host.name());
        let rewind = |host: &Node| {
            disk::rewind_copy(host.disk(), &snapshot(host), &tenant.name, self.scratch, &mut rand::rng())
        };
        println!("\n3. A rewind: the hosts snapshot their disks, and the tenant spends its balance.");
        hosts.iter().try_for_each(|host| disk::snapshot_copy(host.disk(), &snapshot(host), &tenant.name))?;
        self.ask(owner, tenant, "SET balance 0", "OK").await?;
        println!("   {} puts back the disk that says 100. The enclave heals it from a mirror.", owner.name());
        owner.kill();
        rewind(owner)?;
        owner.start()?;
        self.ask(owner, tenant, "GET balance", "\"0\"").await?;

        println!(
            "\n4. Now every host rewinds. No copy matches the anchor, so the tenant is refused, not lied to."
        );
        hosts.iter().for_each(Node::kill);
        let tamperings = hosts.iter().map(rewind).collect::<Result<Vec<_>, _>>()?;
        hosts.iter().try_for_each(Node::start)?;
        self.ask(owner, tenant, "GET balance", "REFUSED").await?;
        println!("   Its neighbour carries on.");
        self.ask(owner, &self.neighbour, "GET greeting", "\"hello\"").await?;
        println!("   The right bytes are put back, and the refusal ends by itself.");
        tamperings.into_iter().try_for_each(Tampering::undo)?;
        self.ask(owner, tenant, "GET balance", "\"0\"").await
    }

    async fn fork(&self) -> Result<()> {
        let (owner, Tenant { name, secret, .. }) = (self.owner().await?, &self.tenant);
        println!(
            "\n5. A fork: {} is frozen and cloned, disk and all. One client stays on the original.",
            owner.name()
        );
        let address = owner.process.address(port::RECORDS);
        let (mut stayer, _) = Connection::login(&self.dialler, address, name, secret).await?;
        owner.pause();
        let copy = self.scratch.join("clone");
        disk::copy(owner.disk(), &copy, disk::whole())?;
        let mut clone = self.fleet.clone_host(owner, &copy)?;
        clone.process.name = "clone".into();
        self.ask(&clone, &self.tenant, "SET balance 250", "OK").await?;
        println!("   The original wakes up with 0 in its memory. It cannot get the ledger's word for that.");
        owner.resume();
        let start = Instant::now();
        let reply = stayer
            .say(&["GET", "balance"])
            .await
            .map_or("(the connection was closed)".into(), |reply| show(&reply));
        print_exchange(owner, name, "GET balance", &reply, start);
        ensure!(reply != "\"0\"", "the original served a stale value");
        self.ask(&clone, &self.tenant, "GET balance", "\"250\"").await?;
        drop(clone);
        owner.start()
    }

    async fn lose_host(&self) -> Result<()> {
        let owner = self.owner().await?;
        println!(
            "\n7. {} dies, and its disk with it. A mirror takes over; the client tries another host.",
            owner.name()
        );
        owner.kill();
        disk::empty(owner.disk())?;
        let survivor =
            self.fleet.hosts.iter().find(|host| host.place != owner.place).context("no host is left")?;
        self.ask(survivor, &self.tenant, "GET balance", "\"250\"").await?;
        self.ask(survivor, &self.tenant, "SET balance 300", "OK").await
    }

    /// The tenant's host, once every copy is whole.
    async fn owner(&self) -> Result<&Node> {
        let status = persist(PATIENCE, async || self.operator.all_whole(COPIES).await).await?;
        let tenant =
            status.iter().find(|status| status.name == self.tenant.name).context("the tenant is gone")?;
        self.fleet.host(&tenant.host)
    }

    /// Reconnects and asks, as a client would, until the reply starts with `expected`. Prints the first
    /// error of each kind on the way. Any other value ends the demo.
    async fn ask(&self, host: &Node, tenant: &Tenant, command: &str, expected: &str) -> Result<()> {
        let (words, start): (Vec<_>, _) = (command.split(' ').collect(), Instant::now());
        let (address, mut seen) = (host.process.address(port::RECORDS), Vec::new());
        let attempt = async || {
            let reply = show(
                &Connection::once(&self.dialler, address, (&tenant.name, &tenant.secret), &words).await?,
            );
            let error = crate::client::outcome_of(&reply);
            if !seen.contains(&error) {
                seen.push(error);
                print_exchange(host, &tenant.name, command, &reply, start);
            }
            ensure!(error.is_none() || reply.starts_with(expected), "{reply}");
            Ok(reply)
        };
        match persist(PATIENCE, attempt).await.with_context(|| format!("`{command}` never got {expected}"))? {
            reply if reply.starts_with(expected) => Ok(()),
            reply => bail!("`{command}` got {reply}, not {expected}"),
        }
    }
}

fn print_exchange(host: &Node, tenant: &str, command: &str, reply: &str, start: Instant) {
    print_line(&format!("{tenant}@{}> {command}", host.name()), reply, start);
}

fn print_line(prompt: &str, reply: &str, start: Instant) {
    println!("     {prompt:42} {:5} ms  {reply}", start.elapsed().as_millis());
}
