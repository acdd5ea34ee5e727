//! Deterministic simulation of a whole fleet: the production enclaves, regions, mirrors, ledger replicas and
//! administrator, with their real TLS links, over a simulated disk, network and clock.
//!
//! One seed decides the fleet's shape, the workload, the faults and every delay, so a failure replays exactly.
//! [`run`] plays a seed. A test that needs one particular story scripts a [`Fleet`] instead.

mod chains;
mod clients;
mod copies;
mod disasters;
mod expiry;
mod faults;
mod fleet;
mod log;
mod programs;
mod queues;
mod records;
mod recovery;
mod rekeys;
pub mod roll;
mod shape;
mod slips;
pub mod stock;
mod values;
pub mod world;

use std::{collections::BTreeMap, panic};

pub use clients::Request;
pub use disasters::run_with_lost_ledger;
pub use faults::inject as inject_faults;
pub use fleet::{Fleet, Release};
use keelbox_history::Report;
pub use programs::{early, resend::run_with_resends};
pub use shape::Shape;
pub use slips::{SLIP_KINDS, run_with_slips};

/// Seeds from this one until the next kind's change tenants' keys too, and so do those of [`run_with_lost_ledger`].
pub const FIRST_REKEY_SEED: u64 = 700_000_000;
/// Seeds from this one until the next kind's reload hosts too.
pub const FIRST_RELOAD_SEED: u64 = 800_000_000;
/// Seeds from this one until the next kind's have a ledger of three or five, whose replicas are excused and given up.
pub const FIRST_ABSENCE_SEED: u64 = 900_000_000;
/// Seeds from this one on also run programs on volumes.
pub const FIRST_PROGRAM_SEED: u64 = 1_000_000_000;
/// From this one on, those programs get early answers instead.
pub const FIRST_EARLY_SEED: u64 = 2_000_000_000;

/// What happened under one seed.
pub struct Run {
    /// The checker's verdict on what clients sent and got back.
    pub report: Report,
    /// How often each fault was injected, and other things worth counting.
    pub counts: BTreeMap<String, u64>,
    /// The faults, in order.
    pub story: Vec<String>,
    /// A hash of every packet's time and size and of every operation. A replay gives the same one.
    pub fingerprint: u64,
}

/// Plays one seed: load and faults, then repair, and then the checks. A panic anywhere is an `Err`.
pub fn run(seed: u64) -> Result<Run, String> {
    match seed {
        FIRST_REKEY_SEED..FIRST_RELOAD_SEED => play(seed, Shape::draw(seed).with_rekeys(seed)),
        FIRST_RELOAD_SEED..FIRST_ABSENCE_SEED => play(seed, Shape { has_reloads: true, ..Shape::draw(seed) }),
        FIRST_ABSENCE_SEED..FIRST_PROGRAM_SEED => run_with_absences(seed - FIRST_ABSENCE_SEED),
        _ => play(seed, Shape::draw(seed)),
    }
}

/// [`run`] with clients of keys that expire.
pub fn run_with_expiry(seed: u64) -> Result<Run, String> {
    play(seed, Shape { has_expiry: true, ..Shape::draw(seed) })
}

/// [`run`] with clients that push and pop.
pub fn run_with_queues(seed: u64) -> Result<Run, String> {
    play(seed, Shape { has_queues: true, ..Shape::draw(seed) })
}

/// The same with pops that wait.
pub fn run_with_blocking_pops(seed: u64) -> Result<Run, String> {
    play(seed, Shape { has_queues: true, pops_block: true, ..Shape::draw(seed) })
}

/// [`run`] with hosts whose commits count as slow, so that committers are added and tenants go from one to another.
pub fn run_with_committers(seed: u64) -> Result<Run, String> {
    let mut shape = Shape::draw(seed);
    (shape.tenants, shape.clients, shape.think) = (3 * shape.hosts, 1, shape.think / 2);
    shape.limits.commit_time = Some(std::time::Duration::from_millis(70));
    play(seed, shape)
}

fn run_with_absences(seed: u64) -> Result<Run, String> {
    let (shape, replicas) = (Shape::draw(seed), if seed.is_multiple_of(2) { 3 } else { 5 });
    // One storm in eight is long enough for silence alone to have a replica excused.
    let storm = if shape.storm > 10_000 { 32_000 } else { 10_000 };
    play(seed, Shape { has_absences: true, replicas, storm, think: shape.think * 3, ..shape })
}

fn play(seed: u64, shape: Shape) -> Result<Run, String> {
    panic::catch_unwind(|| {
        if seed >= FIRST_EARLY_SEED {
            return early::run(seed);
        } else if seed >= FIRST_PROGRAM_SEED {
            return programs::run(seed);
        }
        let mut fleet = Fleet::start(seed, shape);
        fleet.run_for(fleet.shape.age);
        fleet.start_load();
        faults::inject(&mut fleet);
        // Once every copy is whole again, another host's disk may go.
        if fleet.shape.has_second_storm && fleet.forfeit.is_empty() && fleet.await_lasting_repair() {
            faults::inject(&mut fleet);
        }
        fleet.finish_unforced()
    })
    .map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(other) => other.downcast_ref::<&str>().copied().unwrap_or("a panic").to_owned(),
    })
}
