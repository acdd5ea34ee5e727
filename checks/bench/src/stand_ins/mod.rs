//! Load for the ledger alone: stand-ins for hosts, each with its own links, which sign real anchors for their own tenants.
//!
//! Every anchor must be published, and at the end the ledger must have each tenant's last one as its head.

mod restart;

use std::{
    collections::VecDeque,
    fmt,
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use keelbox_chain::{HostName, Owner, RunId, Slot};
use keelbox_fleet::{FleetFolder, port};
use keelbox_ledger::Writer;
use keelbox_ledger_client::{Client, ClientConfig, Outcome, Rider, Verdict};
use keelbox_machine::Machine;
use keelbox_seal::Bundle;
use keelbox_wire::Node;
use rand_distr::{Distribution, Exp, Zipf};
use serde::Serialize;
use tokio::{
    sync::Barrier,
    time::{Instant, sleep_until, timeout},
};

use crate::{Args, measure::Waits, report::Figures};

const TENANTS_PER_HOST: usize = 133;
/// About the time that a real host's batch takes to become durable.
const LEAST_PERIOD: Duration = Duration::from_millis(1);
/// The same for an unhurried batch.
const RIDE: Duration = Duration::from_millis(12);

#[derive(Serialize)]
pub struct Report {
    anchors: Figures,
    /// Those that were to ride, and had to go bare.
    bare: u64,
    /// With `--restart`, how long it took until every tenant was fenced.
    restart_seconds: Option<f64>,
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Figures { rate, p50_ms, p99_ms, .. } = self.anchors;
        self.restart_seconds.iter().try_for_each(|it| writeln!(out, "all were fenced in {it:.2} s"))?;
        writeln!(
            out,
            "{rate:.0} anchors/s were published, with a p50 of {p50_ms:.2} ms and a p99 of {p99_ms:.2} ms"
        )
    }
}

/// Stands in for every host of the fleet in `folder`. Only its replicas may be running.
pub fn run(folder: &Path, args: &Args) -> Result<Report> {
    let folder = FleetFolder::new(folder)?;
    let plan = folder.plan()?.with_context(|| format!("{} holds no fleet", folder.path().display()))?;
    let open =
        |host: &keelbox_fleet::Node| Ok((folder.node(&host.name).open()?, host.advertised(port::PEERS)));
    let bundles = plan.hosts.iter().map(open).collect::<Result<Vec<_>>>()?;
    let hosts = bundles.len();
    let load = Arc::new(Load {
        rate: args.total_rate.map_or(args.rate, |total| total / hosts as f64),
        tenants: args.tenants.map_or(TENANTS_PER_HOST, |all| all.div_ceil(hosts)),
        together: Barrier::new(hosts),
        bare: AtomicU64::new(0),
        restart: OnceLock::new(),
        args: args.clone(),
    });
    ensure!(load.rate > 0.0 && load.tenants > 0, "the rate and the number of tenants must be above 0");
    let threads = args.threads.map_or(thread::available_parallelism()?.get(), usize::from);
    let (finished, results) = mpsc::channel();
    for bundles in bundles.chunks(hosts.div_ceil(threads)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let stand_in = |(bundle, address)| {
            let load = load.clone();
            runtime.spawn(async move { load.stand_in(bundle, address).await })
        };
        let (tasks, finished) = (Vec::from_iter(bundles.iter().cloned().map(stand_in)), finished.clone());
        let all = try_join_all(tasks.into_iter().map(|task| async { task.await? }));
        thread::spawn(move || drop(finished.send(runtime.block_on(all))));
    }
    drop(finished);
    let mut waits = Waits::default();
    for result in results {
        result?.iter().for_each(|host| waits.add(host));
    }
    Ok(Report {
        anchors: Figures::new(&waits, args.duration.as_secs_f64()),
        bare: load.bare.load(Relaxed),
        restart_seconds: load.restart.get().map(Duration::as_secs_f64),
    })
}

struct Load {
    args: Args,
    /// These two are for each host.
    rate: f64,
    tenants: usize,
    together: Barrier,
    bare: AtomicU64,
    restart: OnceLock<Duration>,
}

impl Load {
    async fn stand_in(&self, bundle: Bundle, address: String) -> Result<Waits> {
        let (machine, host) = (Machine::os(), bundle.identity.peer.name.parse::<HostName>()?);
        let (node, run) = (Node::new(machine.clone(), &bundle.identity, [].into())?, RunId(machine.random()));
        let me = Owner { host: host.clone(), address, run };
        let config = ClientConfig { presence: Some(me.clone()) };
        let client = Client::start(machine.clone(), node.clone(), bundle.ledger, config);
        client.note_recalled();
        let mut tenants = Vec::new();
        for number in 0..self.tenants {
            let name = format!("t{run:.12}-{number}").parse()?;
            tenants.push((client.group_of(&name), Writer::create(&machine, name, host.clone(), Vec::new())));
        }
        let creations =
            join_all(tenants.iter().map(|(group, it)| client.append(*group, it.head.fence.clone())));
        let verdicts = self.in_time(creations).await?;
        ensure!(verdicts.iter().all(|it| *it == Verdict::Published), "a creation was rejected");

        if self.args.restart {
            self.together.wait().await;
            let began = Instant::now();
            self.in_time(restart::fence_all(&client, &me, &mut tenants)).await??;
            self.together.wait().await;
            self.restart.get_or_init(|| began.elapsed());
            restart::answer_reports(&node, me, bundle.copies, &tenants).await?;
        }
        if self.together.wait().await.is_leader() {
            eprintln!("measuring for {:?} after {:?}", self.args.duration, self.args.warmup);
        }
        let waits = self.anchor(&client, &mut tenants).await?;
        self.together.wait().await;
        let heads = self.in_time(join_all(tenants.iter().map(|(_, it)| client.head(it.name())))).await?;
        for (head, (_, writer)) in heads.iter().zip(&tenants) {
            ensure!(
                head.as_ref() == Some(&writer.head),
                "{:?} was published, but the head is {head:?}",
                writer.head.last
            );
        }
        Ok(waits)
    }

    async fn in_time<T>(&self, answer: impl Future<Output = T>) -> Result<T> {
        timeout(self.args.patience, answer).await.context("the ledger does not answer")
    }

    /// Ticks as a host does. Each wait is counted from when its anchor fell due.
    async fn anchor(&self, client: &Client, tenants: &mut [(usize, Writer)]) -> Result<Waits> {
        let (mut pipe, mut outcomes, mut waits) = (client.pipe::<Instant>(), Vec::new(), Waits::default());
        let (pauses, choice) =
            (Exp::new(self.rate)?, Zipf::new(tenants.len() as f64, self.args.tenant_skew)?);
        let began = Instant::now();
        let measured = began + self.args.warmup..began + self.args.warmup + self.args.duration;
        let (mut due, mut tick, mut under_way) = (began, began, 0);
        let parcel = self.args.cargo.map(|bytes| Bytes::from_iter((0..bytes).map(|_| rand::random::<u8>())));
        // Each tenant's newest durable anchor, and the riders that are not durable yet.
        let (mut words, mut riding) =
            (vec![None::<Slot>; tenants.len()], VecDeque::<(Instant, usize, Slot)>::new());
        while tick < measured.end || under_way > 0 {
            ensure!(tick < measured.end + self.args.patience, "{under_way} anchors got no verdict");
            tokio::select! {
                () = sleep_until(tick) => {
                    let now = Instant::now();
                    while let Some((_, tenant, slot)) = riding.pop_front_if(|it| it.0 + RIDE <= now) {
                        let head = &tenants[tenant].1.head;
                        pipe.durable(head.tenant(), head.generation(), slot);
                        words[tenant] = words[tenant].max(Some(slot));
                    }
                    while now < measured.end && self.args.window.map_or(due <= now, |most| under_way < most) {
                        let tenant = choice.sample(&mut rand::rng()) as usize - 1;
                        let (group, writer) = &mut tenants[tenant];
                        let (anchor, tag) = (writer.anchor(), self.args.window.map_or(due, |_| now));
                        match parcel.clone().zip(words[tenant]) {
                            Some((parcel, word)) if pipe.may_ride(*group, anchor.tenant(), parcel.len()).is_ok() => {
                                riding.push_back((now, tenant, anchor.slot()));
                                pipe.ride(*group, Rider { anchor, parcel, word, deadline: None }, tag);
                            }
                            _ => {
                                words[tenant] = Some(anchor.slot());
                                if parcel.is_some() && measured.contains(&tag) {
                                    self.bare.fetch_add(1, Relaxed);
                                }
                                pipe.append(*group, anchor, tag);
                            }
                        }
                        due += Duration::from_secs_f64(pauses.sample(&mut rand::rng()));
                        under_way += 1;
                    }
                    pipe.flush();
                    tick = (tick + pipe.gap().max(LEAST_PERIOD)).max(now);
                }
                () = pipe.recv(&mut outcomes) => {
                    let now = Instant::now();
                    under_way -= outcomes.len();
                    for (due, outcome, _) in outcomes.drain(..) {
                        ensure!(outcome == Outcome::Verdict(Verdict::Published), "an anchor got {outcome:?}");
                        if measured.contains(&due) {
                            waits.record(now - due);
                        }
                    }
                }
            }
        }
        Ok(waits)
    }
}
