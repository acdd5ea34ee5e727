//! Lists, sets, sorted sets and streams as queues, through every kind of fault.

use std::time::Duration;

use keelbox_history::{Outcome, Promise, Transfer};
use keelbox_sim::{Fleet, Shape, run_with_queues};

/// `KEELBOX_QUEUE_SEEDS` asks for more.
const SEEDS: u64 = 24;
/// Far more than all other waits together.
const ROUND_TRIP: Duration = Duration::from_millis(200);

#[test]
fn a_push_stays_until_it_is_popped_and_no_pop_comes_back() {
    let (seeds, mut pops) =
        (std::env::var("KEELBOX_QUEUE_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap()), 0);
    for seed in 0..seeds {
        let run = run_with_queues(seed).unwrap_or_else(|panic| panic!("seed {seed}: {panic}"));
        assert!(run.report.passed(), "seed {seed}:\n{}\n{}", run.story.join("\n"), run.report);
        pops += run.counts["pops checked"];
    }
    println!("{pops} pops checked");
    assert!(pops > 50 * seeds);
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
