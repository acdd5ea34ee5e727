//! Stand-ins for enclaves: each has its own links, and signs real records for its own tenants.

use std::{
    future::poll_fn,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use hdrhistogram::Histogram;
use keelbox_chain::{Head, HostName, Owner, Record, RunId};
use keelbox_ledger::Writer;
use keelbox_ledger_client::{Client, ClientConfig, Outcome, Pipe, Verdict};
use keelbox_machine::Machine;
use keelbox_wire::Node;
use tokio::time::Instant;

use crate::{Args, replicas::Replicas};

/// The most anchors that are signed before the links get their turn.
const BURST_ANCHORS: usize = 64;

pub struct Host {
    name: HostName,
    node: Node,
    config: ClientConfig,
    client: Client,
    /// Each tenant's group and writer.
    tenants: Vec<(usize, Writer)>,
}

/// For each group, the waits in microseconds, counted from when each anchor was due.
pub struct Tally {
    pub waits: Vec<Histogram<u64>>,
}

impl Tally {
    pub fn new(groups: usize) -> Self {
        Self { waits: vec![Histogram::new(3).expect("three digits are allowed"); groups] }
    }

    pub fn add(&mut self, other: &Self) -> Result<()> {
        Ok(self.waits.iter_mut().zip(&other.waits).try_for_each(|(mine, theirs)| mine.add(theirs))?)
    }
}

impl Host {
    pub fn new(number: usize, replicas: &Replicas, args: &Args) -> Result<Self> {
        let machine = Machine::os();
        let host = |step: usize| format!("host-{}", (number + step) % args.hosts).parse::<HostName>();
        let (name, mirrors) = (host(0)?, vec![host(1)?, host(2)?]);
        let owner = Owner { host: name.clone(), address: String::new(), run: RunId(machine.random()) };
        let config = ClientConfig { presence: Some(owner) };
        let node = replicas.host(number, name.as_str())?;
        let client = replicas.connect(node.clone(), config.clone());
        let mut tenants = Vec::new();
        for tenant in (number..args.tenants).step_by(args.hosts) {
            let writer =
                Writer::create(&machine, format!("t{tenant:05}").parse()?, name.clone(), mirrors.clone());
            tenants.push((client.group_of(writer.name()), writer));
        }
        Ok(Self { node, name, config, client, tenants })
    }

    pub fn tenants(&self) -> usize {
        self.tenants.len()
    }

    async fn publish(mut self, record: impl Fn(&mut Writer) -> Record) -> Result<Self> {
        let sent = self.tenants.iter_mut().map(|(group, writer)| self.client.append(*group, record(writer)));
        ensure!(
            join_all(sent).await.iter().all(|verdict| *verdict == Verdict::Published),
            "a fence was rejected"
        );
        Ok(self)
    }

    pub async fn create(self) -> Result<Self> {
        self.publish(|writer| writer.head.fence.clone()).await
    }

    /// Drops its links, as a restart would.
    pub fn reconnect(self) -> Self {
        let (node, layout) = (self.node.clone(), self.client.layout().clone());
        Self { client: Client::start(Machine::os(), node, layout, self.config.clone()), ..self }
    }

    pub async fn boot(self) -> Result<Self> {
        self.check().await?.publish(Writer::boot).await
    }

    /// Reads the heads that it owns or mirrors, and compares its own with what it sent.
    pub async fn check(self) -> Result<Self> {
        let groups = (0..self.client.groups()).map(|group| self.client.heads_of(group, &self.name));
        let mut heads: Vec<Head> = join_all(groups).await.concat();
        heads.retain(|head| head.descriptor().owner.host == self.name);
        let mut expected: Vec<_> = self.tenants.iter().map(|(_, writer)| writer.head.clone()).collect();
        heads.sort_by_key(Head::tenant);
        expected.sort_by_key(Head::tenant);
        ensure!(heads == expected, "{} has other heads than it sent", self.name);
        Ok(self)
    }

    /// Uneven: the first tenth of the tenants gets nearly half of the anchors.
    fn anchor(&mut self, pipe: &mut Pipe<(usize, Instant)>, due: Instant) {
        let tenant = (rand::random::<f64>().powi(3) * self.tenants.len() as f64) as usize;
        let (group, writer) = &mut self.tenants[tenant];
        pipe.append(*group, writer.anchor(), (*group, due));
    }
}

/// Sends the anchors of some hosts, from `began` on.
pub async fn load(hosts: &mut [Host], args: &Args, began: Instant) -> Result<Tally> {
    let (machine, end, open) = (Machine::os(), began + args.duration, args.rate > 0.0);
    let (rate, window) = (args.rate * hosts.len() as f64 / args.hosts as f64, args.window * hosts.len());
    let gap = || Duration::from_secs_f64(if open { -(1.0 - rand::random::<f64>()).ln() / rate } else { 0.0 });
    let mut due = began + gap();
    let (mut tally, mut under_way) = (Tally::new(args.groups), 0);
    let (mut pipes, mut outcomes) =
        (Vec::from_iter(hosts.iter().map(|host| host.client.pipe())), Vec::<((usize, Instant), _, _)>::new());
    let mut timer = machine.sleep_exact(due);
    while due < end || under_way > 0 {
        tokio::select! {
            biased;
            () = poll_fn(|context| poll_all(&mut pipes, context, &mut outcomes)) => {
                under_way -= outcomes.len();
                for ((group, due), outcome, _) in outcomes.drain(..) {
                    ensure!(outcome == Outcome::Verdict(Verdict::Published), "an anchor got {outcome:?}");
                    tally.waits[group].record(due.elapsed().as_micros() as u64)?;
                }
            }
            () = &mut timer, if due < end && (open || under_way < window) => {
                let now = Instant::now();
                due = if open { due } else { now };
                for _ in 0..BURST_ANCHORS {
                    if due > now || due >= end {
                        break;
                    }
                    let host = rand::random_range(0..hosts.len());
                    hosts[host].anchor(&mut pipes[host], due);
                    under_way += 1;
                    due += gap();
                }
                pipes.iter_mut().for_each(|pipe| _ = pipe.flush());
                timer = machine.sleep_exact(due);
                tokio::task::yield_now().await;
            }
        }
    }
    Ok(tally)
}

fn poll_all<Tag>(
    pipes: &mut [Pipe<Tag>],
    context: &mut Context,
    outcomes: &mut keelbox_ledger_client::Outcomes<Tag>,
) -> Poll<()> {
    let ready = pipes.iter_mut().map(|pipe| pipe.poll_recv(context, outcomes)).filter(Poll::is_ready).count();
    if ready > 0 { Poll::Ready(()) } else { Poll::Pending }
}
