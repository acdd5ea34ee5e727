//! Each shortcut that witnesses could take, with a story in which it gives a client a wrong answer.
//!
//! A story steers by what the replicas are doing, so most schedules reach its corner. It must pass under every schedule
//! as the product is, and the history checker must object to some schedule with the shortcut planted.

use keelbox_enclave::Error;
use keelbox_history::{Promise, Report};
use keelbox_ledger_client::ReplicaState;
use keelbox_machine::{
    memory::{Loss, Snapshot},
    planted::{self, Bug},
};
use keelbox_sim::{
    Fleet, Request, Shape,
    world::{Millis, Site},
};

const SCHEDULES: u64 = 4;
/// A planted bug may take this many. `KEELBOX_STORY_SCHEDULES` plays more of both, and prints how many catch it.
const SCHEDULES_TO_CATCH: u64 = 24;
/// Far longer than a message takes, or a start of a replica.
const A_MOMENT: Millis = 150;
/// A write that nothing overwrites before the last checks read it back.
const AT_STAKE: Request = Request::Put(2);

/// A fleet in which `owner` has written record 0, and nothing is under way.
struct Stage {
    fleet: Fleet,
    owner: Site,
    leader: Site,
    followers: [Site; 2],
}

impl Stage {
    /// The other two hosts reach the leader, so it keeps the lead when the owner does not.
    fn set(seed: u64) -> Self {
        let mut fleet = Fleet::start(seed, Shape { tenants: 1, ..Shape::default() });
        let owner = fleet.hosts[0];
        assert_eq!(fleet.ask(owner, 0, Request::Put(0)), Ok(()));
        fleet.run_for(500);
        assert!(fleet.run_until(|fleet| fleet.leader().is_some()));
        let leader = fleet.leader().unwrap();
        let followers = Vec::from_iter(fleet.replicas.iter().copied().filter(|&site| site != leader));
        Self { fleet, owner, leader, followers: followers.try_into().unwrap() }
    }

    fn cut(&self, a: Site, b: Site) {
        self.fleet.world.net.cut(a, b);
        self.fleet.world.net.cut(b, a);
    }

    fn mend(&self, a: Site, b: Site) {
        self.fleet.world.net.mend(a, b);
        self.fleet.world.net.mend(b, a);
    }

    /// Runs until `holds`, but no longer than `most`.
    fn wait(&mut self, most: Millis, mut holds: impl FnMut(&Fleet) -> bool) {
        let end = self.fleet.world.now() + most;
        self.fleet.run_until(|fleet| holds(fleet) || fleet.world.now() >= end);
    }

    /// Waits until a replica has agreed with its peers and has taken over their anchors, if it does.
    fn await_start(&mut self, replica: Site, most: Millis) {
        self.wait(most, |fleet| fleet.status(replica).state != ReplicaState::Starting);
    }

    /// The checker judges the answer, if one comes soon.
    fn try_to(&mut self, site: Site, request: Request) {
        let sent = self.fleet.send(site, 0, request);
        self.wait(4 * A_MOMENT, |_| sent.has_ended());
    }

    /// A clone on the owner's disk takes the tenant and overwrites record 0, out of reach of `unseen`. The checker
    /// objects if it is refused.
    fn take_over(&mut self, unseen: &[Site]) {
        let clone = self.fleet.start_clone(self.owner, None);
        unseen.iter().for_each(|&site| self.cut(clone, site));
        let is_final = |answer| matches!(answer, Ok(()) | Err(Error::Refused(_)));
        assert!(self.fleet.run_until(|fleet| is_final(fleet.ask(clone, 0, Request::Put(0)))));
    }

    /// The owner loses all that it was still sending, and starts again with the leader in reach.
    fn restart_owner(&mut self) {
        self.fleet.world.cut_power(self.owner, Loss::All);
        self.mend(self.owner, self.leader);
        self.fleet.restart(self.owner);
    }

    fn replace(&mut self, replica: Site) {
        self.fleet.world.kill(replica);
        self.fleet.world.disk(replica).rewind(&Snapshot::default(), "/disk/group-0".as_ref());
        self.fleet.restart(replica);
    }

    fn verdict(self) -> Report {
        self.fleet.finish().report
    }
}

/// The next boot must find a write that only the followers know of.
fn a_boot_behind_a_write_that_the_leader_lacks(mut stage: Stage) -> Report {
    stage.cut(stage.owner, stage.leader);
    assert_eq!(stage.fleet.ask(stage.owner, 0, AT_STAKE), Ok(()));
    stage.restart_owner();
    stage.verdict()
}

/// The owner's disk moves far past the version that the leader has. A boot that looked for that one would refuse.
fn a_boot_far_ahead_of_the_leaders_version(mut stage: Stage) -> Report {
    for _ in 0..4 {
        stage.cut(stage.owner, stage.leader);
        let end = stage.fleet.world.now() + 500;
        while stage.fleet.world.now() < end {
            let writes = [0, 1, 2].map(|record| stage.fleet.send(stage.owner, 0, Request::Put(record)));
            writes.into_iter().for_each(|write| drop(stage.fleet.answer(write)));
        }
        stage.restart_owner();
        assert!(stage.fleet.run_until(|fleet| fleet.ask(stage.owner, 0, Request::Get(0)).is_ok()));
    }
    stage.verdict()
}

/// The same with no race against the sweep: the leader is out of touch while the owner writes, and is back just in
/// time for its boot.
fn a_boot_far_ahead_of_a_leader_that_was_away(mut stage: Stage) -> Report {
    let (owner, leader, [first, second]) = (stage.owner, stage.leader, stage.followers);
    for (a, b) in [(owner, leader), (first, leader), (second, leader), (first, second)] {
        stage.cut(a, b);
    }
    let end = stage.fleet.world.now() + 1500;
    while stage.fleet.world.now() < end {
        let writes = [0, 1, 2].map(|record| stage.fleet.send(owner, 0, Request::Put(record)));
        writes.into_iter().for_each(|write| drop(stage.fleet.answer(write)));
    }
    stage.fleet.world.net.reset(owner);
    stage.restart_owner();
    stage.fleet.run_for(A_MOMENT);
    stage.mend(first, leader);
    assert!(stage.fleet.run_until(|fleet| fleet.ask(owner, 0, Request::Get(0)).is_ok()));
    stage.verdict()
}

/// Both witnesses lose power while they sync.
fn a_power_cut_in_mid_sync(mut stage: Stage) -> Report {
    stage.cut(stage.owner, stage.leader);
    stage.followers.into_iter().for_each(|follower| stage.fleet.world.hang_disk(follower, 1000));
    stage.try_to(stage.owner, AT_STAKE);
    stage.followers.into_iter().for_each(|follower| stage.fleet.world.cut_power(follower, Loss::All));
    stage.restart_owner();
    stage.verdict()
}

/// One witness is replaced by an empty one, and the other then falls silent.
fn both_witnesses_go_in_turn(mut stage: Stage) -> Report {
    let [replaced, silent] = stage.followers;
    stage.cut(stage.owner, stage.leader);
    assert_eq!(stage.fleet.ask(stage.owner, 0, AT_STAKE), Ok(()));
    stage.fleet.world.cut_power(stage.owner, Loss::All);
    stage.replace(replaced);
    stage.await_start(replaced, 5000);
    stage.cut(silent, stage.leader);
    stage.restart_owner();
    stage.try_to(stage.owner, Request::Get(2));
    stage.verdict()
}

/// One witness answers and loses its disk. The other hears the anchor only after a fence of which it knows nothing.
fn a_disk_is_lost_between_two_answers(mut stage: Stage) -> Report {
    let (owner, [early, late]) = (stage.owner, stage.followers);
    stage.cut(owner, stage.leader);
    stage.fleet.world.net.cut(owner, late);
    let write = stage.fleet.send(owner, 0, AT_STAKE);
    stage.fleet.run_for(60);
    stage.cut(owner, early);
    stage.replace(early);
    stage.await_start(early, 5000);
    stage.fleet.run_for(A_MOMENT);
    stage.cut(late, stage.leader);
    stage.take_over(&[]);
    stage.fleet.world.net.mend(owner, late);
    stage.wait(A_MOMENT, |_| write.has_ended());
    stage.verdict()
}

/// A fence is committed without one follower. The other comes back on a disk from before it, and loses the leader.
fn a_start_on_a_disk_from_before_the_close(mut stage: Stage) -> Report {
    let (owner, [rewound, behind]) = (stage.owner, stage.followers);
    // A start has applied only its snapshot, so that must have the owner's generation.
    for _ in 0..150 {
        assert_eq!(stage.fleet.ask(owner, 0, Request::Put(0)), Ok(()));
        // This puts the anchor in the log.
        stage.fleet.head(0).unwrap();
    }
    stage.fleet.run_for(A_MOMENT);
    let past = stage.fleet.world.disk(rewound).snapshot();
    stage.cut(owner, stage.leader);
    stage.cut(behind, stage.leader);
    stage.take_over(&[]);
    stage.fleet.world.kill(rewound);
    stage.fleet.world.disk(rewound).rewind(&past, "/disk".as_ref());
    stage.fleet.restart(rewound);
    stage.await_start(rewound, 5000);
    stage.cut(rewound, stage.leader);
    stage.fleet.run_for(2 * A_MOMENT);
    stage.try_to(owner, Request::Get(0));
    stage.verdict()
}

/// A bar has its close and its answers, and waits for the leader's disk. One follower knows of none of this, and
/// witnesses an anchor. The other restarts, takes that anchor over, and only then hears it from the owner.
fn a_closed_witness_hears_an_anchor_that_it_has(mut stage: Stage) -> Report {
    let (owner, leader, [closed, behind]) = (stage.owner, stage.leader, stage.followers);
    let head = stage.fleet.head(0).unwrap();
    stage.cut(owner, leader);
    stage.cut(behind, leader);
    let applied = stage.fleet.status(leader).applied;
    stage.fleet.bar(&head);
    stage.wait(5000, |fleet| fleet.status(leader).applied > applied);
    stage.fleet.world.hang_disk(leader, 3000);
    stage.fleet.run_for(40);
    stage.cut(closed, leader);
    stage.fleet.restart(closed);
    stage.fleet.run_for(A_MOMENT);
    stage.fleet.world.net.cut(owner, closed);
    let write = stage.fleet.send(owner, 0, AT_STAKE);
    stage.fleet.run_for(50);
    stage.mend(closed, leader);
    stage.await_start(closed, 5000);
    stage.fleet.run_for(A_MOMENT);
    stage.fleet.world.net.mend(owner, closed);
    stage.wait(A_MOMENT, |_| write.has_ended());
    stage.take_over(&[]);
    stage.verdict()
}

/// A follower is cut off and replaced. The other restarts, and reaches the old process and not the new one. The
/// network then splits, with the owner on the side of those two.
fn a_replaced_replica_runs_on(mut stage: Stage) -> Report {
    let (owner, leader, [restarted, old]) = (stage.owner, stage.leader, stage.followers);
    stage.cut(old, leader);
    stage.cut(old, restarted);
    stage.cut(owner, leader);
    let new = stage.fleet.start_twin(old, None);
    stage.cut(new, owner);
    stage.await_start(new, 5000);
    stage.fleet.run_for(A_MOMENT);
    stage.cut(new, restarted);
    stage.fleet.world.cut_power(restarted, Loss::Random);
    stage.mend(old, restarted);
    stage.fleet.restart(restarted);
    stage.await_start(restarted, 8000);
    stage.fleet.run_for(2 * A_MOMENT);
    stage.cut(restarted, leader);
    stage.take_over(&[old, restarted]);
    stage.try_to(owner, Request::Get(0));
    stage.verdict()
}

/// The owner hears its witnesses and not the leader, while a key's lifetime runs out.
fn a_key_expires_while_the_leader_is_unheard(mut stage: Stage) -> Report {
    stage.fleet.watch_one_key(stage.owner, 2500);
    stage.fleet.run_for(1500);
    stage.fleet.world.net.cut(stage.leader, stage.owner);
    stage.fleet.run_for(2500);
    stage.fleet.world.net.mend_all();
    stage.fleet.run_for(A_MOMENT);
    let report = stage.fleet.check_expiry(Some(A_MOMENT));
    assert!(report.checks(Promise::Expiry) > 10);
    report
}

fn schedules(usual: u64) -> (u64, bool) {
    std::env::var("KEELBOX_STORY_SCHEDULES").map_or((usual, false), |asked| (asked.parse().unwrap(), true))
}

fn assert_passes(story: fn(Stage) -> Report) {
    for seed in 0..schedules(SCHEDULES).0 {
        let report = story(Stage::set(seed));
        assert!(report.passed(), "seed {seed}: {report}");
    }
}

/// The bug is planted once the fleet is up, and the checker must find `promise` broken.
fn assert_catches(story: fn(Stage) -> Report, bug: Bug, promise: Promise) {
    let catches = |&seed: &u64| {
        planted::plant(None);
        let stage = Stage::set(seed);
        planted::plant(Some(bug));
        story(stage).violations.iter().any(|violation| violation.promises.contains(&promise))
    };
    let (schedules, plays_all) = schedules(SCHEDULES_TO_CATCH);
    let caught = (0..schedules).filter(catches).take(if plays_all { usize::MAX } else { 1 }).count();
    println!("{bug:?} is caught under {caught} schedules");
    assert!(caught > 0);
}

macro_rules! stories {
    ($($story:ident: $($test:ident = $bug:ident breaks $promise:ident),*;)*) => {$(
        mod $story {
            use super::*;

            #[test]
            fn passes() {
                assert_passes($story);
            }

            $(#[test]
            fn $test() {
                assert_catches($story, Bug::$bug, Promise::$promise);
            })*
        }
    )*};
}

stories! {
    a_boot_behind_a_write_that_the_leader_lacks: catches_a_close_with_one_answer = OneWitnessCloses breaks Durable;
    a_boot_far_ahead_of_the_leaders_version: ;
    a_boot_far_ahead_of_a_leader_that_was_away:
        catches_a_head_read_that_collects_nothing = HeadReadCollectsNothing breaks Live;
    a_power_cut_in_mid_sync: catches_an_answer_before_the_sync = WitnessAnswersBeforeSync breaks Durable;
    both_witnesses_go_in_turn: catches_a_start_that_takes_no_anchors = StartTakesNoAnchors breaks Durable;
    a_disk_is_lost_between_two_answers: catches_answers_that_name_no_starts = WitnessesNameNoStarts breaks Durable;
    a_start_on_a_disk_from_before_the_close: catches_a_start_that_forgets_closes = StartForgetsCloses breaks Durable;
    a_closed_witness_hears_an_anchor_that_it_has:
        catches_its_answer = ClosedWitnessAnswersResend breaks Live;
    a_replaced_replica_runs_on:
        catches_a_start_with_one_round = OneRound breaks Durable,
        catches_a_start_with_no_agreement = NoAgreement breaks Durable;
    a_key_expires_while_the_leader_is_unheard: catches_witnesses_that_tell_no_time = WitnessesTellNoTime breaks Expiry;
}
