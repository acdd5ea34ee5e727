//! A cell whose three hosts are all at their peak: what its holders cost, and what a slow one or a crowded path does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_chain::TenantName;
use keelbox_enclave::{Enclave, Error, Space::Records};
use keelbox_sim::{
    Fleet, Shape,
    world::{Conditions, Millis, Site},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

const TRIP: Millis = 28;
const CALM_WAIT: Millis = 40;
const TENANTS: usize = 120;
const NEAR: Conditions = Conditions { delay: 1, loss: 0.0, bytes_per_second: None };

/// The writes that began in one spell.
#[derive(Default)]
struct Writes {
    /// Those of each host.
    waits: [Vec<Millis>; 3],
    refused: usize,
    /// Neither acknowledged nor refused.
    in_doubt: usize,
}

type Shared<T> = Arc<Mutex<T>>;

struct Spell {
    writes: Shared<Writes>,
    /// Both are for one host and one second.
    messages: u64,
    syncs: u64,
}

impl Spell {
    /// The writes that were refused, and those that are in doubt.
    fn failed(&self) -> (usize, usize) {
        let writes = self.writes.lock();
        (writes.refused, writes.in_doubt)
    }

    /// Of the first host's writes.
    fn wait(&self, share: f64) -> Millis {
        let waits = &mut self.writes.lock().waits[0];
        waits.sort_unstable();
        waits.get((waits.len().saturating_sub(1) as f64 * share) as usize).copied().unwrap_or(Millis::MAX)
    }
}

impl std::fmt::Display for Spell {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (Self { messages, syncs, .. }, waits) = (self, [0.5, 0.99, 1.0].map(|it| self.wait(it)));
        let (refused, in_doubt) = self.failed();
        write!(f, "{messages} messages, {syncs} syncs, {waits:?} ms, {refused} refused, {in_doubt} in doubt")
    }
}

struct Cell {
    fleet: Fleet,
    writes: Shared<Shared<Writes>>,
}

async fn write(enclave: Enclave, host: usize, names: Vec<TenantName>, current: Shared<Shared<Writes>>) {
    let (mut rng, mut sessions) = (SmallRng::seed_from_u64(host as u64), Vec::new());
    for name in &names {
        sessions.push(Arc::new(enclave.tenant(name).await.unwrap().session().await.unwrap()));
    }
    loop {
        sleep(Duration::from_millis(1)).await;
        for _ in 0..(0..12).filter(|_| rng.random_bool(0.1)).count() {
            let (session, writes) =
                (sessions[rng.random_range(..names.len())].clone(), current.lock().clone());
            let value = Bytes::from_static(&[7; 300]);
            writes.lock().in_doubt += 1;
            tokio::spawn(async move {
                let began = Instant::now();
                let done = session.transact(move |txn| txn.put(Records, b"k", value.clone())).await;
                let writes = &mut *writes.lock();
                match done {
                    Ok(_) => writes.waits[host].push(began.elapsed().as_millis() as Millis),
                    Err(Error::TryAgain(_)) => writes.refused += 1,
                    Err(_) => return,
                }
                writes.in_doubt -= 1;
            });
        }
    }
}

impl Cell {
    fn idle(seed: u64, replicas: usize) -> Self {
        let (region, limits) = Default::default();
        let shape = Shape {
            replicas,
            copies: 3,
            tenants: TENANTS,
            region,
            limits,
            volume_bytes: 4 << 20,
            ..Shape::default()
        };
        let mut fleet = Fleet::start(seed, shape);
        fleet.world.net.steady();
        fleet.world.keep_time();
        fleet.replicas.iter().for_each(|replica| fleet.world.net.set_distance(*replica, TRIP));
        fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
        fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.net.reset(replica));
        // A young fleet is slow to fail over.
        fleet.run_for(26_000);
        Self { fleet, writes: Shared::default() }
    }

    fn busy(seed: u64) -> Self {
        Self::idle(seed, 3).load()
    }

    fn load(mut self) -> Self {
        for (number, host) in self.fleet.hosts.clone().into_iter().enumerate() {
            let names = self.fleet.names.iter().skip(number).step_by(3).cloned().collect();
            let writes = self.writes.clone();
            self.fleet.in_enclave(host, move |enclave| write(enclave, number, names, writes));
        }
        self.run(2000);
        self
    }

    fn pairs(&self) -> impl Iterator<Item = (Site, Site)> {
        let hosts = &self.fleet.hosts;
        hosts.iter().flat_map(|&from| hosts.iter().map(move |&to| (from, to))).filter(|(from, to)| from != to)
    }

    fn set_paths(&self, conditions: Conditions) {
        self.pairs().for_each(|(from, to)| self.fleet.world.net.set_path(from, to, conditions));
    }

    fn dials(&self) -> usize {
        self.pairs().map(|(from, to)| self.fleet.world.net.dials(from, to)).sum()
    }

    fn generations(&mut self) -> u64 {
        (0..TENANTS).map(|it| self.fleet.head(it).unwrap().generation().number).sum()
    }

    fn counts(&self) -> [u64; 2] {
        let world = &self.fleet.world;
        let messages = self.pairs().map(|(from, to)| world.net.messages(from, to)).sum();
        [messages, self.fleet.hosts.iter().map(|&host| world.disk(host).counts().syncs).sum()]
    }

    fn during(&mut self, story: impl FnOnce(&mut Self)) -> Spell {
        let writes = Shared::<Writes>::default();
        *self.writes.lock() = writes.clone();
        let (before, began) = (self.counts(), self.fleet.world.now());
        story(self);
        *self.writes.lock() = Shared::default();
        let (after, lasted) = (self.counts(), self.fleet.world.now() - began);
        let [messages, syncs] = [0, 1].map(|it| (after[it] - before[it]) * 1000 / lasted / 3);
        Spell { writes, messages, syncs }
    }

    fn run(&mut self, lasting: Millis) -> Spell {
        self.during(|cell| cell.fleet.run_for(lasting))
    }

    /// Denies a host its processor for so long, five times a second.
    fn pulse(&mut self, hosts: &[usize], pause: Millis) -> Spell {
        self.during(|Self { fleet, .. }| {
            for &host in hosts.iter().cycle().take(10) {
                fleet.world.pause(fleet.hosts[host]);
                fleet.run_for(pause);
                fleet.world.resume(fleet.hosts[host], true);
                fleet.run_for(200 - pause);
            }
        })
    }

    /// What a settled spell costs.
    fn cost(&mut self) -> Spell {
        self.run(500);
        let spell = self.run(1000);
        self.run(500);
        println!("{spell}");
        spell
    }

    /// Checks that a spell on such a path costs only waits and refusals, and not for long.
    fn crowd(mut self, conditions: Conditions, lasting: Millis) -> Spell {
        let generations = self.generations();
        self.set_paths(conditions);
        let spell = self.run(lasting);
        self.set_paths(NEAR);
        self.run(4000);
        let after = self.cost();
        println!("{spell}");
        assert_eq!((self.generations(), spell.failed().1), (generations, 0), "{spell}");
        assert!(after.wait(0.99) <= CALM_WAIT && after.failed() == (0, 0), "{after}");
        spell
    }
}

#[test]
fn an_idle_cell_sends_only_its_heartbeats() {
    let spell = Cell::idle(0, 3).run(10_000);
    assert!(spell.messages <= 20 && spell.syncs <= 1, "{spell}");
}

#[test]
fn riders_share_their_messages_and_syncs() {
    let spell = Cell::busy(1).cost();
    assert!(spell.messages <= 550 && spell.syncs <= 200 && spell.wait(1.0) <= CALM_WAIT, "{spell}");
}

/// A lone replica takes no cargo.
#[test]
fn bare_commits_get_batches_at_their_holders_pace() {
    let spell = Cell::idle(1, 1).load().cost();
    assert!(spell.messages <= 1100 && spell.wait(1.0) <= CALM_WAIT + 10, "{spell}");
}

/// B3330.
#[test]
fn a_slower_path_takes_fewer_messages_and_syncs() {
    let mut cell = Cell::busy(2);
    let near = cell.cost();
    cell.set_paths(Conditions { delay: 70, ..NEAR });
    cell.run(3000);
    let far = cell.cost();
    assert!(far.messages < near.messages && far.syncs < near.syncs && far.wait(0.5) <= 250, "{far}");
}

#[test]
fn one_slow_holder_delays_no_write() {
    let mut cell = Cell::busy(3);
    let mut spells = vec![cell.pulse(&[1], 150), cell.pulse(&[1, 2], 50)];
    for host in [cell.fleet.hosts[1], cell.fleet.hosts[0]] {
        cell.fleet.world.hang_disk(host, 500);
        spells.push(cell.run(1000));
    }
    for spell in spells {
        assert!(spell.wait(1.0) <= CALM_WAIT && spell.failed().0 == 0, "{spell}");
    }
}

/// B3331.
#[test]
fn a_lossy_path_between_hosts_fences_nobody() {
    Cell::busy(4).crowd(Conditions { delay: 50, loss: 0.05, ..NEAR }, 12_000);
}

/// B3331 and B3540. Answers wait behind the commits that come the other way. No write outlasts a stock client's time-out.
#[test]
fn a_path_that_carries_a_tenth_of_the_load_fences_nobody() {
    let spell = Cell::busy(5).crowd(Conditions { bytes_per_second: Some(60_000), ..NEAR }, 12_000);
    assert!(spell.failed().0 > 0 && spell.wait(1.0) < 5000, "{spell}");
}

/// B3331.
#[test]
fn a_sudden_heavy_loss_between_hosts_fences_nobody() {
    Cell::busy(10).crowd(Conditions { delay: 100, loss: 0.15, ..NEAR }, 12_000);
}

#[test]
fn a_very_long_path_between_hosts_fences_nobody() {
    Cell::busy(11).crowd(Conditions { delay: 700, ..NEAR }, 12_000);
}

/// B3331. The first silences stretch the time-out, as a path's do that is becoming crowded.
#[test]
fn a_link_outlasts_a_silence_like_those_that_it_has_lately_had() {
    let mut cell = Cell::busy(6);
    let (generations, dials) = (cell.generations(), cell.dials());
    let spell = cell.during(|cell| {
        for silence in [600, 1400, 3300] {
            cell.pairs().for_each(|(from, to)| cell.fleet.world.net.cut(from, to));
            cell.fleet.run_for(silence);
            cell.fleet.world.net.mend_all();
            cell.fleet.run_for(500);
        }
    });
    assert_eq!((cell.generations(), cell.dials(), spell.failed()), (generations, dials, (0, 0)), "{spell}");
}
