//! A host at its peak, whose path to the ledger loses packets or is narrow. That may cost waiting, and nothing else.

use std::{collections::BTreeMap, fmt, iter, sync::Arc, time::Duration};

use bytes::Bytes;
use keelbox_enclave::{Enclave, Error, Limits, Space::Records};
use keelbox_machine::planted;
use keelbox_sim::{
    Fleet, Shape,
    world::{Conditions, Millis, Site},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::SmallRng};
use tokio::time::{Instant, sleep};

const CLEAN: Conditions = Conditions { delay: 15, loss: 0.0, bytes_per_second: None };
const TENANTS: usize = 60;
/// Writes in a millisecond, and as many reads. A burst has three times as many, for 100 ms in every 2 s.
const PEAK: f64 = 1.2;
/// What their anchors and confirmations take in a millisecond, with no cargo.
const BARE_BYTES: u64 = 260;

type Shared<T> = Arc<Mutex<T>>;

fn lossy(loss: f64) -> Conditions {
    Conditions { loss, ..CLEAN }
}

fn narrow(mbit: f64) -> Conditions {
    Conditions { bytes_per_second: Some((mbit * 125_000.0) as u64), ..CLEAN }
}

/// What has become of the requests that began in one spell.
#[derive(Default)]
struct Tally {
    waits: Vec<Millis>,
    failed: usize,
    /// Those of them that were turned away for a swamped path, with no wait.
    refused: usize,
    open: usize,
}

struct Spell {
    tally: Shared<Tally>,
    /// The most bytes that were on their way to one replica, and those that one was sent in a millisecond.
    backlog: usize,
    bytes_per_milli: u64,
    /// The share of commits that rode, and how many did not for each reason.
    rode: f64,
    bare: BTreeMap<String, f64>,
    /// Between the host and all the replicas: the writes to sockets in a second, both ways, and the new links.
    messages: u64,
    dials: usize,
}

impl Spell {
    fn wait(&self, share: f64) -> Millis {
        let waits = &mut self.tally.lock().waits;
        waits.sort_unstable();
        waits.get((waits.len().saturating_sub(1) as f64 * share) as usize).copied().unwrap_or(Millis::MAX)
    }
}

impl fmt::Display for Spell {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (waits, Self { backlog, bytes_per_milli, rode, bare, messages, dials, .. }) =
            ([0.5, 0.99, 1.0].map(|it| self.wait(it)), self);
        write!(f, "p50, p99 and longest {waits:?} ms, a backlog of {backlog} B, {bytes_per_milli} B/ms, ")?;
        write!(f, "{messages} messages/s, {dials} dials, {rode:.3} rode, bare for {bare:?}")
    }
}

struct Stage {
    fleet: Fleet,
    host: Site,
    /// That of the spell under way.
    tally: Shared<Shared<Tally>>,
    spells: Vec<Shared<Tally>>,
    generations: Vec<u64>,
    steal: Steal,
}

/// The neighbours of the host's machine and of each replica's, which take 10 to 50 ms at a time from its process, and as
/// often from what forwards its packets.
struct Steal {
    /// Of the time, for each of those.
    share: f64,
    rng: SmallRng,
    /// What is left of each theft under way, by site and by whether it is of the packets.
    left: BTreeMap<(Site, bool), Millis>,
}

impl Steal {
    fn run_a_milli(&mut self, fleet: &mut Fleet, host: Site) {
        for site in fleet.replicas.clone().into_iter().chain([host]) {
            for is_of_packets in [false, true] {
                let left = self.left.entry((site, is_of_packets)).or_default();
                let was_stolen = *left > 0;
                *left = left.saturating_sub(1);
                if !was_stolen && self.rng.random_bool(self.share / (1.0 - self.share) / 30.0) {
                    *left = self.rng.random_range(10..=50);
                }
                match (was_stolen, *left > 0, is_of_packets) {
                    (false, true, false) => fleet.world.pause(site),
                    (true, false, false) => fleet.world.resume(site, true),
                    (_, is_stolen, true) => fleet.world.net.hold(site, is_stolen),
                    _ => {}
                }
            }
        }
        fleet.run_for(1);
    }
}

impl Stage {
    fn set(seed: u64) -> Self {
        Self::set_with(seed, Limits::default())
    }

    fn set_with(seed: u64, limits: Limits) -> Self {
        let shape = Shape {
            copies: 3,
            tenants: 3 * TENANTS,
            region: Default::default(),
            limits,
            volume_bytes: 4 << 20,
            ..Shape::default()
        };
        let mut fleet = Fleet::start(seed, shape);
        fleet.world.net.steady();
        fleet.sites().into_iter().for_each(|site| fleet.world.steady_disk(site));
        for (&host, &replica) in
            fleet.hosts.iter().flat_map(|host| fleet.replicas.iter().map(move |it| (host, it)))
        {
            fleet.world.net.set_path(host, replica, CLEAN);
        }
        // New links have never known a shorter path.
        fleet.replicas.clone().into_iter().for_each(|replica| fleet.world.net.reset(replica));
        // A young fleet is slow to fail over.
        fleet.run_for(8500);
        let (host, tally) = (fleet.hosts[0], Shared::<Shared<Tally>>::default());
        let (names, current) = (Vec::from_iter(fleet.names.iter().step_by(3).cloned()), tally.clone());
        fleet.in_enclave(host, move |enclave| load(enclave, names, current, seed));
        let steal = Steal { share: 0.0, rng: SmallRng::seed_from_u64(seed), left: BTreeMap::new() };
        let mut stage = Self { fleet, host, tally, spells: Vec::new(), generations: Vec::new(), steal };
        stage.generations = stage.generations();
        stage.run(CLEAN, 2500);
        stage
    }

    fn generations(&mut self) -> Vec<u64> {
        (0..TENANTS).map(|it| self.fleet.head(3 * it).unwrap().generation().number).collect()
    }

    fn dials(&self) -> usize {
        self.fleet.replicas.iter().map(|&replica| self.fleet.world.net.dials(self.host, replica)).sum()
    }

    fn pause_in_turn(&mut self, sites: &[Site]) {
        for (&site, millis) in [10, 40, 60].into_iter().flat_map(|it| sites.iter().zip(iter::repeat(it))) {
            self.fleet.world.pause(site);
            self.run(CLEAN, millis);
            self.fleet.world.resume(site, true);
            self.run(CLEAN, 200);
        }
    }

    fn run(&mut self, conditions: Conditions, lasting: Millis) -> Spell {
        self.run_each([conditions; 3], lasting)
    }

    fn run_each(&mut self, conditions: [Conditions; 3], lasting: Millis) -> Spell {
        let (net, replicas) = (self.fleet.world.net.clone(), self.fleet.replicas.clone());
        replicas.iter().zip(conditions).for_each(|(&replica, it)| net.set_path(self.host, replica, it));
        let sent = || net.bytes_sent_to(replicas[0]);
        let (tally, before, mut backlog) = (Shared::<Tally>::default(), sent(), 0);
        *self.tally.lock() = tally.clone();
        self.spells.push(tally.clone());
        let host = self.host;
        let messages =
            || replicas.iter().map(|&it| net.messages(host, it) + net.messages(it, host)).sum::<u64>();
        let (counted, messages_before, dials) =
            (BTreeMap::from_iter(self.fleet.metrics(host)), messages(), self.dials());
        for _ in 0..lasting / 10 {
            (0..10).for_each(|_| self.steal.run_a_milli(&mut self.fleet, host));
            backlog = replicas.iter().map(|&it| net.backlog(self.host, it)).fold(backlog, usize::max);
        }
        let mut counts = BTreeMap::from_iter(self.fleet.metrics(host));
        counts.iter_mut().for_each(|(name, count)| *count -= counted.get(name).unwrap_or(&0.0));
        let rode = counts["riding_commits_total"] / counts["commit_bytes_count"];
        let bare = counts.iter().filter(|(name, count)| name.starts_with("bare_") && **count > 0.0);
        Spell {
            tally,
            backlog,
            bytes_per_milli: (sent() - before) / lasting,
            rode,
            bare: bare
                .filter_map(|(name, count)| Some((name.split('"').nth(1)?.to_owned(), *count)))
                .collect(),
            messages: (messages() - messages_before) * 1000 / lasting,
            dials: self.dials() - dials,
        }
    }
}

async fn load(
    enclave: Enclave,
    names: Vec<keelbox_chain::TenantName>,
    current: Shared<Shared<Tally>>,
    seed: u64,
) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let zipf = WeightedIndex::new((1..=names.len()).map(|rank| 1.0 / rank as f64)).unwrap();
    let mut sessions = Vec::new();
    for name in &names {
        sessions.push(Arc::new(enclave.tenant(name).await.unwrap().session().await.unwrap()));
    }
    let began = Instant::now();
    loop {
        sleep(Duration::from_millis(1)).await;
        let rate = if began.elapsed().as_millis() % 2000 < 100 { 3.0 * PEAK } else { PEAK * 17.0 / 19.0 };
        for _ in 0..16 {
            if !rng.random_bool(rate / 8.0) {
                continue;
            }
            let (session, tally) = (sessions[rng.sample(&zipf)].clone(), current.lock().clone());
            let value = rng
                .random_bool(0.5)
                .then(|| Bytes::from(vec![7; rng.random_range(4.0..12.0f64).exp2() as usize]));
            tally.lock().open += 1;
            tokio::spawn(async move {
                let (began, is_write) = (Instant::now(), value.is_some());
                let done = session
                    .transact(move |txn| match &value {
                        Some(value) => txn.put(Records, b"k", value.clone()).map(drop),
                        None => txn.get(Records, b"k").map(drop),
                    })
                    .await;
                let tally = &mut *tally.lock();
                tally.open -= 1;
                tally.failed += usize::from(done.is_err());
                let is_refusal =
                    matches!(&done, Err(Error::TryAgain(why)) if why.contains("path to the ledger"));
                tally.refused += usize::from(is_refusal && began.elapsed() < Duration::from_millis(100));
                tally.waits.extend((is_write && done.is_ok()).then(|| began.elapsed().as_millis() as Millis));
            });
        }
    }
}

impl Stage {
    /// Mends the path, and checks that the fault has cost nothing but waiting, and not for long.
    fn end(mut self) {
        self.run(CLEAN, 2000);
        let after = self.run(CLEAN, 2000);
        self.run(CLEAN, 200);
        self.assert_nothing_but_waiting();
        assert!(after.wait(0.99) <= 50 && after.bytes_per_milli > 2 * BARE_BYTES, "{after}");
    }

    /// The last spell is there to let the others' requests end.
    fn assert_nothing_but_waiting(&mut self) {
        self.spells.pop();
        let unanswered = Vec::from_iter(self.spells.iter().map(|it| it.lock()).map(|it| it.failed + it.open));
        assert!(unanswered.iter().all(|&it| it == 0), "{unanswered:?} requests have failed or still wait");
        assert_eq!(self.generations(), self.generations, "no tenant is fenced");
    }
}

#[test]
fn a_lost_packet_seldom_costs_a_round_trip() {
    let mut stage = Stage::set(1);
    for (loss, most) in [(0.001, 43), (0.01, 48), (0.03, 60)] {
        let spell = stage.run(lossy(loss), 4000);
        assert!(spell.wait(0.99) <= most && spell.backlog < 128 << 10, "{loss}: {spell}");
    }
    stage.end();
}

#[test]
fn with_one_replica_down_a_repeat_stands_in_for_a_lost_message() {
    let mut stage = Stage::set(6);
    let leader = stage.fleet.leader();
    let follower = *stage.fleet.replicas.iter().find(|&&it| Some(it) != leader).unwrap();
    stage.fleet.world.net.cut(stage.host, follower);
    stage.run(lossy(0.001), 1000);
    let spell = stage.run(lossy(0.001), 6000);
    assert!(spell.wait(0.99) <= 50, "{spell}");
    stage.fleet.world.net.mend_all();
    stage.end();
}

#[test]
fn a_clean_path_gets_one_link_and_no_repeats() {
    let mut stage = Stage::set(7);
    let (before, spell) = (stage.dials(), stage.run(CLEAN, 4000));
    assert!(stage.dials() == before && (2 * BARE_BYTES..1400).contains(&spell.bytes_per_milli), "{spell}");
}

#[test]
fn a_pause_of_the_host_or_of_one_replica_opens_no_link() {
    let mut stage = Stage::set(11);
    let before = stage.dials();
    stage.pause_in_turn(&[stage.host, stage.fleet.replicas[0]]);
    assert_eq!(stage.dials(), before);
}

#[test]
fn late_processors_stop_no_riding_and_are_soon_told_from_loss() {
    let mut stage = Stage::set(14);
    stage.steal.share = 0.1;
    let (first, later) = (stage.run(CLEAN, 4000), stage.run(CLEAN, 8000));
    assert!(first.rode > 0.9 && later.rode > 0.97, "{first}, {later}");
    assert!(!later.bare.contains_key("lossy") && later.bytes_per_milli < 1400, "it has one link: {later}");
    stage.steal.share = 0.0;
    stage.end();
}

#[test]
fn most_commits_ride_though_pauses_follow_one_another() {
    let mut stage = Stage::set(2);
    stage.steal.share = 0.3;
    let spell = stage.run(CLEAN, 15_000);
    assert!(spell.rode > 0.6, "{spell}");
}

#[test]
fn a_path_whose_stalls_were_pauses_is_still_found_lossy() {
    let mut stage = Stage::set(15);
    stage.steal.share = 0.1;
    assert!(stage.run(CLEAN, 9000).dials > 30, "it has been tried");
    stage.steal.share = 0.0;
    stage.run(lossy(0.01), 1000);
    let spell = stage.run(lossy(0.01), 3000);
    assert!(spell.wait(0.99) <= 48, "{spell}");
    stage.end();
}

#[test]
fn pauses_cut_no_window_of_a_host_that_spreads() {
    let mut stage = Stage::set(12);
    stage.run(lossy(0.01), 1000);
    stage.run(CLEAN, 100);
    // A window that the loss has cut unseen would show only when it is next filled, however much later.
    stage.fleet.replicas.iter().for_each(|&replica| stage.fleet.world.net.reset(replica));
    let at_reset = stage.dials();
    stage.run(CLEAN, 2400);
    let before = stage.dials();
    stage.pause_in_turn(&[&[stage.host], &stage.fleet.replicas[..]].concat());
    let spell = stage.run(CLEAN, 1000);
    assert!(before > at_reset + 30 && spell.bytes_per_milli > 2 * BARE_BYTES, "{spell}");
    assert_eq!(stage.dials(), before);
}

#[test]
fn messages_that_are_lost_for_good_repeated_or_reordered_cost_only_waiting() {
    planted::make_carriers_unruly(2);
    let mut stage = Stage::set(8);
    let spell = stage.run(CLEAN, 4000);
    stage.run(CLEAN, 500);
    assert!(spell.wait(0.99) <= 50, "{spell}");
    stage.assert_nothing_but_waiting();
}

#[test]
fn loss_among_the_replicas_and_among_the_mirrors_costs_only_waiting() {
    let mut stage = Stage::set(9);
    let (net, leader) = (stage.fleet.world.net.clone(), stage.fleet.leader());
    for loss in [0.01, 0.03, 0.0] {
        for (sites, delay) in [(&stage.fleet.replicas, 2), (&stage.fleet.hosts, 0)] {
            for (position, &one) in sites.iter().enumerate() {
                let conditions = Conditions { delay, ..lossy(loss) };
                sites[..position].iter().for_each(|&other| net.set_path(one, other, conditions));
            }
        }
        let spell = stage.run(CLEAN, if loss > 0.0 { 5000 } else { 10 });
        assert!(loss == 0.0 || spell.wait(0.99) <= 150, "{loss}: {spell}");
    }
    assert_eq!(stage.fleet.leader(), leader);
    stage.end();
}

/// The spell after the first second.
fn leave_room_only_for_anchors(seed: u64) -> Spell {
    let mut stage = Stage::set(seed);
    let (first, later) = (stage.run(narrow(5.0), 1000), stage.run(narrow(5.0), 4000));
    assert!(first.wait(1.0) <= 200 && later.backlog < 64 << 10, "{first}, {later}");
    stage.end();
    later
}

#[test]
fn a_path_with_room_only_for_anchors_gets_no_more() {
    for seed in [1, 3, 4] {
        let later = leave_room_only_for_anchors(seed);
        assert!(later.wait(0.99) <= 60, "{seed}: {later}");
    }
}

/// B3550 is open: on some schedules the path is flooded a second time.
#[test]
#[should_panic(expected = "it was flooded again")]
fn a_path_with_room_only_for_anchors_is_flooded_only_once() {
    let later = leave_room_only_for_anchors(2);
    assert!(later.wait(0.99) <= 60, "it was flooded again: {later}");
}

#[test]
fn a_path_too_narrow_for_every_anchor_gets_the_newest() {
    let mut stage = Stage::set(3);
    let spell = stage.run(narrow(0.3), 7000);
    assert!(spell.wait(0.5) <= 1500 && spell.backlog < 256 << 10, "{spell}");
    stage.end();
}

#[test]
fn no_generation_ends_for_waiting_while_links_that_are_backed_up_deliver() {
    let mut stage = Stage::set_with(10, Limits { stall: Duration::from_millis(700), ..Limits::default() });
    let spell = stage.run(narrow(0.25), 4000);
    stage.end();
    assert!(spell.wait(0.97) > 900, "many have waited for longer than a stall: {spell}");
}

/// B2821. What is sent before the first late answer takes seconds to drain.
#[test]
fn a_path_that_is_jammed_at_once_costs_only_waiting_and_no_election() {
    let mut stage = Stage::set(16);
    let leader = stage.fleet.leader();
    let spell = stage.run(narrow(0.08), 15_000);
    assert_eq!(stage.fleet.leader(), leader);
    // Waits are normal after 2 s, but the last of the three links needs 3 s to drain.
    stage.run(CLEAN, 1000);
    stage.end();
    assert!((3000..4000).contains(&spell.wait(1.0)) && spell.backlog < 96 << 10, "{spell}");
}

/// No request fails but those that are refused at once, and nobody is fenced.
fn swamp() -> Spell {
    let mut stage = Stage::set(16);
    let spell = stage.run(narrow(0.06), 15_000);
    stage.run(CLEAN, 1000);
    for tally in &stage.spells {
        let tally = &mut *tally.lock();
        tally.failed -= tally.refused;
    }
    stage.end();
    spell
}

#[test]
fn a_swamped_path_has_writes_refused_at_once() {
    let spell = swamp();
    let Tally { waits, refused, .. } = &*spell.tally.lock();
    assert!((100..waits.len()).contains(refused), "{refused} were refused, and {} taken", waits.len());
}

/// B2821 is open for these. A front end tells a write that has waited for 4 s that its fate is unknown.
#[test]
#[should_panic(expected = "some would get UNKNOWN")]
fn no_write_that_is_taken_on_a_swamped_path_waits_too_long() {
    let spell = swamp();
    assert!(spell.wait(1.0) < 4000, "some would get UNKNOWN: {spell}");
}

#[test]
fn a_host_whose_jammed_path_goes_dead_still_loses_its_tenants() {
    let mut stage = Stage::set(17);
    stage.run(narrow(0.08), 3000);
    stage.fleet.replicas.iter().for_each(|&replica| stage.fleet.world.net.cut(replica, stage.host));
    stage.fleet.replicas.iter().for_each(|&replica| stage.fleet.world.net.cut(stage.host, replica));
    stage.run(narrow(0.08), 12_000);
    assert!(stage.generations().iter().zip(&stage.generations).all(|(now, before)| now > before));
}

/// B3640.
#[test]
fn a_host_whose_path_alone_loses_most_packets_loses_its_tenants() {
    let mut stage = Stage::set(18);
    stage.run(lossy(0.65), 8000);
    assert!(stage.generations().iter().zip(&stage.generations).all(|(now, before)| now > before));
}

#[test]
fn one_narrow_link_has_no_backlog_and_delays_nobody() {
    let mut stage = Stage::set(4);
    let spell = stage.run_each([narrow(1.0), CLEAN, CLEAN], 3000);
    assert!(spell.wait(0.99) <= 50 && spell.backlog < 128 << 10, "{spell}");
    stage.end();
}

#[test]
fn one_slow_or_narrow_link_stops_nobodys_riding() {
    let mut stage = Stage::set(13);
    let slow = Conditions { delay: CLEAN.delay + 10, ..CLEAN };
    for (third, lasting) in [(slow, 1500), (narrow(1.0), 2500)] {
        stage.run_each([CLEAN, CLEAN, third], 500);
        let spell = stage.run_each([CLEAN, CLEAN, third], lasting);
        assert!(spell.bytes_per_milli > 3 * BARE_BYTES && spell.wait(0.5) <= 38, "{third:?}: {spell}");
    }
    stage.run(CLEAN, 200);
    stage.assert_nothing_but_waiting();
}

#[test]
fn a_host_keeps_its_tenants_through_a_leaders_silence_while_anchors_get_through() {
    let mut stage = Stage::set(5);
    for replica in stage.fleet.replicas.clone() {
        stage.fleet.world.net.cut(replica, stage.host);
        stage.run(CLEAN, 2000);
        stage.fleet.world.net.mend_all();
        stage.run(CLEAN, 500);
    }
    stage.end();
}
