use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const MS: Duration = Duration::from_millis(1);
const SEEDS: u64 = 20;
/// In a millisecond, on average. Together they are a host's peak.
const ANCHOR_BYTES: usize = 300;
const CARGO_BYTES: usize = 1100;
/// An anchor and a confirmation of each tenant.
const MOST_WAITING_BYTES: usize = 30_000;
const WIDE: f64 = 1e6;

/// A sender that ticks every 2 ms, on a link that answers in order.
struct Rig {
    budget: Budget,
    rng: SmallRng,
    now: Instant,
    trip: Duration,
    busy_until: Instant,
    /// No answer is read before this.
    paused_until: Instant,
    sent: VecDeque<(Instant, Sent)>,
}

/// What came of some time.
#[derive(Debug, Default)]
struct Seen {
    riding_share: f64,
    longest: Duration,
    most_unanswered: usize,
    ticks_held: usize,
}

impl Rig {
    fn new(seed: u64) -> Self {
        let (now, rng, sent) = (Instant::now(), SmallRng::seed_from_u64(seed), VecDeque::new());
        let budget = Budget::new(now);
        let mut rig = Self { budget, rng, now, trip: 30 * MS, busy_until: now, paused_until: now, sent };
        rig.run(WIDE, 200);
        rig
    }

    fn send(&mut self, bytes: usize, bytes_per_milli: f64) {
        self.busy_until = self.busy_until.max(self.now) + MS.mul_f64(bytes as f64 / bytes_per_milli);
        let due = self.busy_until + self.trip + MS.mul_f64(self.rng.random());
        self.sent.push_back((due, self.budget.send(bytes, self.now)));
    }

    fn run(&mut self, bytes_per_milli: f64, millis: usize) -> Seen {
        let (mut seen, mut waiting) = (Seen::default(), 0);
        for _ in 0..millis / 2 {
            self.now += 2 * MS;
            let now = self.now;
            while let Some((_, sent)) = self.sent.pop_front_if(|it| it.0.max(self.paused_until) <= now) {
                self.budget.answered(sent, Duration::ZERO, Duration::ZERO, now);
                seen.longest = seen.longest.max(now - sent.at);
            }
            // Each tenant's newest anchor stands for its others.
            waiting = (waiting + self.rng.random_range(1..4 * ANCHOR_BYTES)).min(MOST_WAITING_BYTES);
            let (oldest, cargo) =
                (self.sent.front().map(|it| it.1), self.rng.random_range(0..4 * CARGO_BYTES));
            if self.budget.is_full(oldest, now) {
                seen.ticks_held += 1;
                continue;
            }
            if self.budget.is_backed_up() && self.sent.is_empty() {
                self.send(0, bytes_per_milli);
            }
            let rides = !self.budget.is_stuck(oldest, now) && self.budget.admits(cargo, now);
            self.send(mem::take(&mut waiting) + usize::from(rides) * cargo, bytes_per_milli);
            seen.riding_share += f64::from(rides) / (millis / 2) as f64;
            seen.most_unanswered = seen.most_unanswered.max(self.budget.unanswered_bytes);
        }
        seen
    }
}

#[test]
fn a_pause_of_any_length_leaves_no_limit_behind() {
    for seed in 0..SEEDS {
        let mut rig = Rig::new(seed);
        for pause in [10, 30, 100, 1000] {
            rig.paused_until = rig.now + pause * MS;
            assert_eq!(rig.run(WIDE, pause as usize + 40).ticks_held, 0);
            assert!(rig.run(WIDE, 100).riding_share > 0.999 && rig.budget.window.is_none());
        }
    }
}

#[test]
fn a_link_with_room_only_for_anchors_keeps_a_short_queue_and_then_recovers() {
    for seed in 0..SEEDS {
        let mut rig = Rig::new(seed);
        let rate = rig.rng.random_range(500.0..900.0);
        let first = rig.run(rate, 1000);
        let later = rig.run(rate, 10_000);
        assert!(first.longest < 250 * MS && later.longest < 60 * MS, "{rate}: {first:?}, {later:?}");
        rig.run(WIDE, 2000);
        let after = rig.run(WIDE, 1000);
        assert!(after.riding_share > 0.9, "{rate}: {after:?}");
    }
}

#[test]
fn a_link_too_narrow_for_anchors_has_a_bounded_backlog() {
    for seed in 0..SEEDS {
        let mut rig = Rig::new(seed);
        let rate = rig.rng.random_range(40.0..150.0);
        let seen = rig.run(rate, 5000);
        let later = rig.run(rate, 30_000);
        assert!(seen.most_unanswered < 200_000, "{rate}: {seen:?}");
        assert!(
            later.most_unanswered <= MOST_WAITING_BYTES && later.riding_share == 0.0,
            "{rate}: {later:?}"
        );
    }
}

#[test]
fn a_probe_behind_a_long_question_leaves_its_link_backed_up() {
    let mut rig = Rig::new(0);
    rig.run(50.0, 5000);
    let Rig { mut budget, sent, now, .. } = rig;
    sent.into_iter().for_each(|(_, sent)| budget.write_off(sent));
    for sent in [budget.send(MOST_WAITING_BYTES, now), budget.send(0, now + 600 * MS)] {
        budget.answered(sent, Duration::ZERO, Duration::ZERO, now + 631 * MS);
        assert!(budget.is_backed_up());
    }
}

#[test]
fn a_longer_path_is_soon_told_from_a_narrow_one() {
    for seed in 0..SEEDS {
        let mut rig = Rig::new(seed);
        rig.trip = rig.rng.random_range(100..200) * MS;
        rig.run(WIDE, 1500);
        let seen = rig.run(WIDE, 1000);
        assert_eq!(seen.ticks_held, 0, "{:?}", rig.trip);
    }
}

#[test]
fn a_parcel_larger_than_the_window_rides_again_in_time() {
    let mut rig = Rig::new(0);
    rig.run(500.0, 1000);
    let has_room = |_| {
        rig.run(WIDE, 10);
        rig.budget.admits(64 << 10, rig.now)
    };
    assert!((100..400).contains(&(0..1000).position(has_room).unwrap()));
}
