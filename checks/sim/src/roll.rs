//! A fleet that is restarted one node at a time, behind a balancer, timed on the simulated clock.
//!
//! Each tenant has one connection, which sends on a schedule whatever the replies do. Every write adds one to the tenant's
//! counter, so the replies show that none is lost, and that none which a close cut off has taken effect.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{
    Fleet, Shape,
    stock::{Dialler, exchange, login, stage_fleet},
    world::{Clock, Millis, Site},
};

const LEDGER_TRIP: Millis = 28;
/// From a node's exit to its next start.
const RESTART: Millis = 200;
const RELOADS_APART: Millis = 5000;
/// Time enough for a pace to settle, and for tenants to go home.
const REST: Millis = 15_000;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub hosts: usize,
    pub tenants_per_host: usize,
    /// A second, on each host. They are spread over its tenants by Zipf's law.
    pub writes: f64,
    /// What the clients say they are.
    pub library: Option<&'static str>,
}

impl Plan {
    /// `ROLL=9,133,1200` sets the hosts, and each one's tenants and writes a second.
    pub fn sized_by_variable(self) -> Self {
        let Ok(size) = std::env::var("ROLL") else { return self };
        let size =
            Vec::from_iter(size.split(',').map(|it| it.parse::<usize>().expect("ROLL has three numbers")));
        Self { hosts: size[0], tenants_per_host: size[1], writes: size[2] as f64, ..self }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Write {
    pub tenant: usize,
    pub through: usize,
    pub due: Millis,
    pub wait: Millis,
    /// It came due while its client was connecting again.
    pub met_a_login: bool,
}

#[derive(Debug, Default)]
pub struct Rolled {
    pub writes: Vec<Write>,
    /// Writes that were sent across a close.
    pub cut_off: u64,
    pub closes: u64,
    /// Errors, and counts that are not the next.
    pub wrong: Vec<String>,
    /// By each host's number, when it was told to stop and when it had.
    pub stops: BTreeMap<usize, (Millis, Millis)>,
    pub began: Millis,
}

impl Rolled {
    /// The wait that this share of the writes kept within.
    pub fn percentile(&self, share: f64) -> Millis {
        let mut waits = Vec::from_iter(self.writes.iter().map(|write| write.wait));
        waits.sort_unstable();
        waits[((waits.len() - 1) as f64 * share) as usize]
    }

    /// Whether a stopping host may have kept its reply back.
    pub fn met_a_stop(&self, write: &Write) -> bool {
        let stop = self.stops.get(&write.through);
        stop.is_some_and(|&(began, ended)| (began..=ended).contains(&(write.due + write.wait)))
    }
}

struct Client {
    dialler: Dialler,
    tenant: usize,
    library: Option<&'static str>,
    rate: f64,
    clock: Clock,
    rolled: Arc<Mutex<Rolled>>,
}

impl Client {
    async fn run(self, seed: u64) {
        let (rng, mut count, mut due) = (&mut SmallRng::seed_from_u64(seed), 0, Instant::now());
        let mut host = 0;
        loop {
            host = (host + rng.random_range(0..self.dialler.ports.len())) % self.dialler.ports.len();
            let only = Dialler { ports: vec![self.dialler.ports[host].clone()], ..self.dialler.clone() };
            let Ok((mut link, verdict)) = only.connect(0).await else { continue };
            self.rolled.lock().wrong.extend((verdict != "+OK").then_some(verdict));
            let naming = Vec::from_iter(self.library.map(|name| format!("CLIENT SETINFO LIB-NAME {name}")));
            if !naming.is_empty() && exchange(&mut link, &naming, usize::MAX).await.is_err() {
                continue;
            }
            let connected = self.clock.now();
            let (from_host, mut to_host) = tokio::io::split(link);
            let (sent, mut unanswered) = mpsc::unbounded_channel();
            let send = async {
                loop {
                    sleep_until(due).await;
                    sent.send(due).expect("the other end lives as long");
                    due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / self.rate);
                    drop(to_host.write_all(b"INCR n\r\n").await.and(to_host.flush().await));
                }
            };
            let receive = async {
                let mut lines = BufReader::new(from_host).lines();
                while let Ok(Some(reply)) = lines.next_line().await {
                    let wait = unanswered.try_recv().expect("it was asked").elapsed().as_millis() as Millis;
                    let (rolled, due) = (&mut *self.rolled.lock(), self.clock.now() - wait);
                    count += 1;
                    rolled.wrong.extend((reply != format!(":{count}")).then_some(reply));
                    let met_a_login = due < connected;
                    rolled.writes.push(Write { tenant: self.tenant, through: host, due, wait, met_a_login });
                }
            };
            tokio::select! { biased; () = receive => {}, never = send => never }
            let rolled = &mut *self.rolled.lock();
            (rolled.cut_off, rolled.closes) = (rolled.cut_off + unanswered.len() as u64, rolled.closes + 1);
        }
    }
}

/// Restarts every node in turn.
pub fn run(seed: u64, plan: Plan) -> Rolled {
    let mut stops = BTreeMap::new();
    let rolled = under_load(seed, plan, |fleet, open_port| {
        for node in fleet.sites() {
            assert!(fleet.run_until(|fleet| fleet.can_stop(node).is_ok()), "{:?}", fleet.can_stop(node));
            let told = fleet.world.now();
            fleet.drain(node);
            assert!(fleet.run_until(|fleet| !fleet.world.is_up(node)), "it does not stop");
            let host = fleet.hosts.iter().position(|&host| host == node);
            stops.extend(host.map(|host| (host, (told, fleet.world.now()))));
            fleet.run_for(RESTART);
            fleet.restart(node);
            fleet.world.steady_disk(node);
            host.into_iter().for_each(|_| open_port(fleet, node));
        }
        fleet.run_for(REST);
    });
    Rolled { stops, ..rolled }
}

/// Reloads every host in turn, and ends before any old process closes the connections that it has left.
pub fn reload(seed: u64, plan: Plan) -> Rolled {
    under_load(seed, plan, |fleet, open_port| {
        fleet.relay_for = Duration::from_secs(3600);
        for host in fleet.hosts.clone() {
            assert!(fleet.reload(host));
            fleet.world.steady_disk(host);
            open_port(fleet, host);
            fleet.run_for(RELOADS_APART);
            let name = fleet.host_name(host);
            let own = fleet.in_enclave(host, async |it| (it.me().clone(), it.conditions()));
            let (successor, conditions) = fleet.wait(own).flatten().expect("the successor runs");
            let owners = Vec::from_iter(
                (0..fleet.names.len())
                    .map(|it| fleet.head(it).expect("it exists").descriptor().owner.clone()),
            );
            assert_eq!(
                owners.iter().filter(|it| **it == successor).count(),
                plan.tenants_per_host,
                "on {name}"
            );
            assert_eq!(conditions, []);
        }
    })
}

/// The same load, for as long as `story` takes.
pub fn hold(seed: u64, plan: Plan, story: impl FnOnce(&mut Fleet)) -> Rolled {
    under_load(seed, plan, |fleet, _| story(fleet))
}

/// `story` is given the means to open the port of a host that it has restarted.
fn under_load(seed: u64, plan: Plan, story: impl FnOnce(&mut Fleet, &dyn Fn(&mut Fleet, Site))) -> Rolled {
    let (region, limits) = Default::default();
    let (hosts, tenants) = (plan.hosts, plan.hosts * plan.tenants_per_host);
    let shape =
        Shape { hosts, copies: 3, tenants, region, limits, volume_bytes: 32 << 20, ..Shape::default() };
    let (mut fleet, site, dialler, open_port) = stage_fleet(Fleet::start(seed, shape));
    fleet.world.net.steady();
    fleet.world.keep_time();
    fleet.replicas.iter().for_each(|replica| fleet.world.net.set_distance(*replica, LEDGER_TRIP));
    fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
    fleet.run_for(REST);

    let rolled = Arc::new(Mutex::new(Rolled::default()));
    let weights: f64 = (1..=plan.tenants_per_host).map(|rank| 1.0 / rank as f64).sum();
    for tenant in 0..tenants {
        let client = Client {
            dialler: Dialler { login: login(&mut fleet, tenant), ..dialler.clone() },
            tenant,
            library: plan.library,
            rate: plan.writes / weights / (tenant / hosts + 1) as f64,
            clock: fleet.world.clock.clone(),
            rolled: rolled.clone(),
        };
        let seed = fleet.world.rng.random();
        fleet.world.spawn(site, client.run(seed));
    }
    fleet.run_for(3000);

    let began = fleet.world.now();
    story(&mut fleet, &open_port);
    let mut rolled = std::mem::take(&mut *rolled.lock());
    rolled.writes.retain(|write| write.due >= began);
    Rolled { began, ..rolled }
}
