//! Whatever the clocks of a minority of the replicas do, no key goes early, comes back or is found after its time.

use keelbox_enclave::COMMIT_WINDOW;
use keelbox_history::{Promise, Report};
use keelbox_machine::planted::{self, Bug};
use keelbox_sim::{
    Fleet, Shape,
    world::{Clocks, Millis, Site},
};
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};

/// `KEELBOX_CLOCK_SEEDS` asks for more.
const SEEDS: u64 = 12;
const THREADS: u64 = 4;
const STORM: Millis = 30_000;
const YEAR_MILLIS: i64 = 365 * 86_400_000;

/// A fleet under load, and the replicas whose clocks may be wrong.
struct Stage {
    fleet: Fleet,
    rng: SmallRng,
    wrong: Vec<Site>,
    story: Vec<String>,
}

impl Stage {
    /// The leader is among the wrong ones, or is not.
    fn set(seed: u64, replicas: usize, leader_is_wrong: bool) -> Self {
        let shape = Shape {
            hosts: 2,
            tenants: 2,
            replicas,
            clients: 6,
            think: 150,
            has_expiry: true,
            ..Shape::default()
        };
        let (mut fleet, mut rng) = (Fleet::start(seed, shape), SmallRng::seed_from_u64(seed));
        fleet.start_load();
        fleet.run_for(1500);
        let (leader, mut wrong) = (fleet.leader(), fleet.replicas.clone());
        wrong.shuffle(&mut rng);
        wrong.sort_by_key(|site| (Some(*site) == leader) != leader_is_wrong);
        wrong.truncate(replicas / 2);
        Self { fleet, rng, wrong, story: Vec::new() }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn tell(&mut self, site: Site, what: &str) {
        self.story.push(format!("{} ms: {} {what}", self.fleet.world.now(), self.fleet.world.name(site)));
    }

    fn set_clocks(&mut self, site: Site, clocks: Clocks) {
        self.tell(site, &format!("has {clocks:?}"));
        self.fleet.world.set_clocks(site, clocks);
    }

    /// Often only one of its two clocks is wrong.
    fn spoil_clocks(&mut self) {
        let site = self.pick(&self.wrong.clone());
        let speeds = [10, 50, 100, 100, 100, 110, 400];
        let clocks = Clocks {
            monotonic_percent: self.pick(&speeds),
            wall_percent: self.pick(&speeds),
            wall_error_millis: self.pick(&[-YEAR_MILLIS, -12_000, -700, 0, 0, 0, 700, 12_000, YEAR_MILLIS]),
        };
        self.set_clocks(site, clocks);
    }

    /// Pauses replicas. A wrong one's machine may be frozen with it, so that its clocks stay behind.
    fn pause(&mut self, sites: &[Site], lasts: Millis, may_freeze: bool) {
        sites.iter().for_each(|site| self.fleet.world.pause(*site));
        self.fleet.run_for(lasts);
        for &site in sites {
            let is_frozen = may_freeze && self.wrong.contains(&site) && self.rng.random();
            self.tell(site, &format!("was {} for {lasts} ms", if is_frozen { "frozen" } else { "paused" }));
            self.fleet.world.resume(site, !is_frozen);
        }
    }

    fn strike(&mut self) {
        let replicas = self.fleet.replicas.clone();
        let down = replicas.iter().filter(|site| !self.fleet.world.is_up(**site)).count();
        match self.rng.random_range(0..10) {
            0..3 => self.spoil_clocks(),
            3 => {
                let (site, jump) = (self.pick(&self.wrong.clone()), self.pick(&[200, 3000, 60_000]));
                self.tell(site, &format!("jumps by {jump} ms"));
                self.fleet.world.jump_clock(site, jump);
            }
            4 | 5 if down < replicas.len() / 2 => {
                let site = self.pick(&replicas);
                self.tell(site, "is killed");
                self.fleet.world.kill(site);
            }
            4..7 => {
                self.story.push(format!("{} ms: all start", self.fleet.world.now()));
                self.fleet.start_all();
            }
            7 => {
                let host = self.pick(&self.fleet.hosts.clone());
                self.tell(host, "restarts");
                self.fleet.restart(host);
            }
            _ => {
                let (count, lasts) =
                    (self.rng.random_range(1..=replicas.len()), self.pick(&[300, 2000, 12_000]));
                let paused: Vec<_> = replicas.choose_multiple(&mut self.rng, count).copied().collect();
                self.pause(&paused, lasts, true);
            }
        }
    }

    fn answers(&self) -> u64 {
        self.fleet.check_expiry(None).checks(Promise::Expiry)
    }

    /// Starts whatever is down and leaves the wrong clocks wrong. Keys must be served again.
    fn verdict(mut self, start: Millis) -> (Report, String) {
        self.fleet.start_all();
        self.fleet.run_for(7000);
        let (before, story) = (self.answers(), self.story.join("\n"));
        self.fleet.run_for(2000);
        assert!(
            self.answers() > before + 100,
            "{} answers in the last two seconds:\n{story}",
            self.answers() - before
        );
        (self.fleet.check_expiry(Some(start)), story)
    }
}

fn storm(seed: u64) -> (Report, String) {
    let mut stage = Stage::set(seed, if seed % 4 == 3 { 5 } else { 3 }, !seed.is_multiple_of(3));
    stage.spoil_clocks();
    while stage.fleet.world.now() < STORM {
        stage.strike();
        let calm = stage.pick(&[0, 100, 1000, 3000]);
        stage.fleet.run_for(calm);
    }
    stage.verdict(COMMIT_WINDOW.as_millis() as Millis)
}

#[track_caller]
fn assert_passes((report, story): (Report, String)) {
    assert!(report.passed(), "{story}\n{:.3000}", report.to_string());
}

#[test]
fn seeds_pass() {
    let seeds = std::env::var("KEELBOX_CLOCK_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let play = |seed| {
        let (report, story) = storm(seed);
        let checks = report.checks(Promise::Expiry);
        assert_passes((report, format!("seed {seed}:\n{story}")));
        checks
    };
    let checks: u64 = std::thread::scope(|scope| {
        let part =
            |first| scope.spawn(move || (first..seeds).step_by(THREADS as usize).map(play).sum::<u64>());
        (0..THREADS).map(part).collect::<Vec<_>>().into_iter().map(|part| part.join().unwrap()).sum()
    });
    println!("{checks} answers checked");
}

#[test]
fn believing_one_replica_is_caught() {
    planted::plant(Some(Bug::OneReplicaTellsTheTime));
    assert!((0..SEEDS).any(|seed| !storm(seed).0.passed()));
}

#[test]
fn a_leader_whose_monotonic_clock_races_shortens_no_lifetime() {
    let mut stage = Stage::set(0, 3, true);
    let leader = stage.wrong[0];
    stage.set_clocks(leader, Clocks { monotonic_percent: 400, ..Clocks::RIGHT });
    stage.fleet.run_for(6000);
    stage.set_clocks(leader, Clocks::RIGHT);
    assert_passes(stage.verdict(100));
}

#[test]
fn a_pause_beside_a_slow_wall_clock_and_a_dead_replica_moves_no_lifetime() {
    for leader_is_wrong in [true, false] {
        let mut stage = Stage::set(0, 3, leader_is_wrong);
        let (slow, leader, mut up) = (stage.wrong[0], stage.fleet.leader(), stage.fleet.replicas.clone());
        stage.set_clocks(slow, Clocks { wall_error_millis: -3_600_000, ..Clocks::RIGHT });
        let dead = up.remove(up.iter().position(|&site| site != slow && Some(site) != leader).unwrap());
        stage.fleet.world.kill(dead);
        stage.fleet.run_for(1000);
        stage.pause(&up, 12_000, false);
        let before = stage.answers();
        stage.fleet.run_for(4000);
        assert!(stage.answers() > before + 100, "the two that are up serve keys");
        assert_passes(stage.verdict(COMMIT_WINDOW.as_millis() as Millis));
    }
}
