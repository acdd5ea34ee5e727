//! Lists, sets, sorted sets and streams as queues, through every kind of fault.

use std::time::Duration;

use keelbox_history::{Outcome, Promise, Transfer};
use keelbox_sim::{Fleet, Run, Shape, run_with_blocking_pops, run_with_queues};

/// `KEELBOX_QUEUE_SEEDS` asks for more.
const SEEDS: u64 = 24;
/// Far more than all other waits together.
const ROUND_TRIP: Duration = Duration::from_millis(200);

#[test]
fn a_push_stays_until_it_is_popped_and_no_pop_comes_back() {
    check_seeds(run_with_queues, 50);
}

#[test]
fn the_same_holds_for_pops_that_wait() {
    check_seeds(run_with_blocking_pops, 25);
}

fn check_seeds(run: fn(u64) -> Result<Run, String>, pops_a_seed: u64) {
    let (seeds, mut pops) =
        (std::env::var("KEELBOX_QUEUE_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap()), 0);
    for seed in 0..seeds {
        let run = run(seed).unwrap_or_else(|panic| panic!("seed {seed}: {panic}"));
        assert!(run.report.passed(), "seed {seed}:\n{}\n{}", run.story.join("\n"), run.report);
        pops += run.counts["pops checked"];
    }
    println!("{pops} pops checked");
    assert!(pops > pops_a_seed * seeds);
}

#[test]
fn a_push_or_a_pop_takes_one_round_trip_to_the_ledger() {
    let mut fleet =
        Fleet::start(0, Shape { hosts: 1, tenants: 1, think: 600, has_queues: true, ..Shape::default() });
    fleet.world.net.set_distance(fleet.hosts[0], ROUND_TRIP.as_millis() as u64);
    fleet.run_for(3000);
    fleet.start_load();
    fleet.run_for(20_000);
    assert!(fleet.check_queues().checks(Promise::Durable) > 100);
    let requests = fleet.queued();
    for (number, is_push) in (0..4).flat_map(|number| [(number, false), (number, true)]) {
        let alike = requests
            .iter()
            .filter(|it| it.queue.number == number && matches!(it.transfer, Transfer::Push(_)) == is_push);
        let mut waits: Vec<_> =
            alike.filter(|it| it.outcome == Outcome::Done).map(|it| it.returned - it.invoked).collect();
        waits.sort();
        let trips = |wait: Duration| wait.as_millis() / ROUND_TRIP.as_millis();
        assert_eq!((trips(waits[0]), trips(waits[waits.len() - 1])), (1, 1), "queue {number}: {waits:?}");
    }
}

#[test]
fn a_push_or_a_message_reaches_a_waiting_client_in_one_round_trip() {
    const PAIRS: [[&str; 2]; 6] = [
        ["BLPOP list 0", "RPUSH list 7"],
        ["BLMOVE list taken LEFT LEFT 0", "RPUSH list 7"],
        ["BZPOPMIN zset 0", "ZADD zset 7 member"],
        ["XREADGROUP GROUP group me BLOCK 0 STREAMS stream >", "XADD stream * f 7"],
        ["XREAD BLOCK 0 STREAMS stream $", "XADD stream * f 7"],
        ["SUBSCRIBE news", "PUBLISH news 7"],
    ];
    let mut fleet = Fleet::start(0, Shape { hosts: 1, tenants: 1, ..Shape::default() });
    fleet.world.net.set_distance(fleet.hosts[0], ROUND_TRIP.as_millis() as u64);
    fleet.run_for(3000);
    let waits = fleet.time_hand_overs(fleet.hosts[0], &PAIRS).unwrap();
    println!("{waits:?}");
    assert!(waits.iter().all(|wait| (ROUND_TRIP..ROUND_TRIP * 5 / 4).contains(wait)));
}
