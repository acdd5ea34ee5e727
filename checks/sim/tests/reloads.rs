//! Hosts that are reloaded: through every kind of fault, and under clients that must notice nothing.

mod campaign;

use std::{collections::BTreeMap, ops::Range};

use keelbox_sim::{
    FIRST_RELOAD_SEED,
    roll::{Plan, Rolled, reload},
};

const SEEDS: Range<u64> = FIRST_RELOAD_SEED..FIRST_RELOAD_SEED + 24;
const PLAN: Plan = Plan { hosts: 3, tenants_per_host: 8, writes: 100.0, library: None };

#[test]
fn seeds_pass() {
    campaign::assert_pass(SEEDS);
}

#[test]
fn a_seed_replays_exactly() {
    campaign::assert_replay_exactly(SEEDS.take(2));
}

#[test]
fn reloads_really_finish_and_really_fail() {
    campaign::assert_all_happen(SEEDS, &["done: Reload", "done: serving on"]);
}

/// `ROLL=3,133,1200` sets the hosts, and each one's tenants and writes a second.
#[test]
fn no_client_is_closed_or_waits_over_a_quarter_of_a_second() {
    let rolled: Rolled = reload(0, PLAN.sized_by_variable());
    let [p50, p99, longest] = [0.5, 0.99, 1.0].map(|share| rolled.percentile(share));
    let slow = rolled.writes.iter().filter(|it| it.wait > p50 + 10).count();
    println!(
        "{} writes, {slow} over 10 ms late; p50 {p50}, p99 {p99}, longest {longest}",
        rolled.writes.len()
    );
    let mut seconds = BTreeMap::<_, [u64; 3]>::new();
    for write in &rolled.writes {
        let [count, sum, longest] = seconds.entry((write.due - rolled.began) / 1000).or_default();
        (*count, *sum, *longest) = (*count + 1, *sum + write.wait, write.wait.max(*longest));
    }
    seconds
        .iter()
        .for_each(|(at, [count, sum, longest])| println!("{at} s: mean {}, longest {longest}", sum / count));
    assert_eq!((rolled.wrong, rolled.closes), (vec![], 0));
    assert!(longest <= 250);
}
