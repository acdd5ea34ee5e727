//! The size and settings of a simulated fleet.

use std::time::Duration;

use keelbox_ledger::Retention;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::world::Millis;

#[derive(Clone, Debug)]
pub struct Shape {
    pub hosts: usize,
    pub copies: usize,
    /// Each host is a zone of its own, so that cells are of neighbours by name.
    pub has_zones: bool,
    /// The hosts are instead dealt out in turn among so many zones.
    pub shared_zones: Option<usize>,
    pub tenants: usize,
    pub replicas: usize,
    pub groups: usize,
    /// Clients of each tenant, on each enclave.
    pub clients: usize,
    /// The longest that a client waits between two requests.
    pub think: Millis,
    /// How many records each tenant's clients use. They use an eighth as many files.
    pub records: u64,
    /// What a story stores in each tenant beside those.
    pub ballast_bytes: u64,
    /// How long the fleet is idle before the load starts. A young fleet is slow to fail over, on purpose.
    pub age: Millis,
    /// How long faults go on.
    pub storm: Millis,
    pub has_second_storm: bool,
    /// The load is on keys that expire. They are judged by the true time, so the ledger's clocks are left alone.
    pub has_expiry: bool,
    /// The load is pushes and pops.
    pub has_queues: bool,
    /// Those pops wait for a push, for a while.
    pub pops_block: bool,
    /// Replicas stay away for long enough to be excused, or are given up.
    pub has_absences: bool,
    pub has_reloads: bool,
    pub has_rekeys: bool,
    /// The tenants are made as by 0.9.0, with no boxes.
    pub has_old_tenants: bool,
    /// Every host's disk is attacked, so tenants may be lost. They still must not be served stale.
    pub is_lawless: bool,
    pub quota_bytes: u64,
    pub retention: Retention,
    /// Small volumes make the ledger take snapshots, and send them to replicas that are behind.
    pub volume_bytes: u64,
    pub region: keelbox_region::Config,
    pub limits: keelbox_enclave::Limits,
}

impl Default for Shape {
    /// Three hosts with a tenant each, and no mirrors.
    fn default() -> Self {
        let limits = keelbox_enclave::Limits {
            idle: Duration::from_millis(400),
            presence_interval: Duration::from_secs(1),
            scrub_period: Duration::from_secs(5),
            ..Default::default()
        };
        Self {
            hosts: 3,
            copies: 1,
            has_zones: false,
            shared_zones: None,
            tenants: 3,
            replicas: 3,
            groups: 1,
            clients: 3,
            think: 60,
            age: 0,
            storm: 5000,
            has_second_storm: false,
            has_expiry: false,
            has_queues: false,
            pops_block: false,
            has_absences: false,
            has_reloads: false,
            has_rekeys: false,
            has_old_tenants: false,
            is_lawless: false,
            quota_bytes: 1 << 30,
            records: 24,
            ballast_bytes: 0,
            retention: Retention::default(),
            volume_bytes: 16 << 10,
            region: keelbox_region::Config::tiny(),
            limits,
        }
    }
}

impl Shape {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let mut shape = Self::default();
        (shape.hosts, shape.copies) =
            pick(rng, &[(1, 1), (2, 1), (2, 2), (3, 2), (3, 3), (3, 3), (4, 3), (4, 3)]);
        (shape.replicas, shape.groups) = pick(rng, &[(1, 1), (3, 1), (3, 1), (3, 1), (3, 1), (3, 2), (5, 1)]);
        shape.tenants = rng.random_range(1..=3);
        (shape.clients, shape.think) = pick(rng, &[(1, 600), (2, 100), (3, 150), (6, 200)]);
        (shape.storm, shape.think) =
            if rng.random_ratio(1, 8) { (15_000, shape.think * 3) } else { (4000, shape.think) };
        if shape.copies > 1 {
            (shape.age, shape.has_second_storm) = (pick(rng, &[0, 8500, 8500]), rng.random_ratio(1, 6));
        }
        shape.is_lawless = rng.random_ratio(1, 8);
        shape.quota_bytes = pick(rng, &[8 << 10, 1 << 30, 1 << 30]);
        shape.retention.anchors = Duration::from_secs(pick(rng, &[1, 3600]));
        shape.volume_bytes = pick(rng, &[4 << 10, 16 << 10, 1 << 20]);
        shape.limits.stall = Duration::from_millis(pick(rng, &[700, 5000]));
        shape.limits.scrub_period = Duration::from_secs(pick(rng, &[3, 20]));
        shape.region.cache_bytes = pick(rng, &[2 << 10, 8 << 10, 1 << 20]);
        shape
    }

    /// A third of the seeds begin with tenants that have no boxes.
    pub(crate) fn with_rekeys(self, seed: u64) -> Self {
        Self { has_rekeys: true, has_old_tenants: seed.is_multiple_of(3), ..self }
    }
}

pub(crate) fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
