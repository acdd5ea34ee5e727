//! The turns of the work that a host makes for itself: new copies, changes of holders and tenants' returns. No I/O.
//!
//! Each such job pauses a tenant for a fence, and a new copy adds to its hosts' load for good. So jobs are spread out
//! while the host has clients, and further while those wait longer than they used to.
//!
//! - A host with no clients is not held back, and neither is a tenant that cannot write or must leave.
//! - A turn has a longest length, so every repair ends: all of a host's tenants get one within eight minutes.
//! - A job that has failed gets only a turn that no other wants.

use std::time::Duration;

use keelbox_enclave::Waits;
use keelbox_machine::Moment;

/// A busy host gives all its tenants a turn in this time, so its load grows slowly enough for the waits to show it.
const ALL_TURNS: Duration = Duration::from_secs(30);
/// The turn of a busy host that has few tenants.
const LONGEST_TURN: Duration = Duration::from_millis(200);
/// Turns are given this far ahead, so a few tenants wait for none.
const LEAD: Duration = Duration::from_secs(1);
/// A host is busy at this many requests a second. With fewer, its turns are shorter and its waits count for less.
const BUSY_RATE: f64 = 200.0;
/// A request is read in one turn on a thread, and answered in another.
const TURNS_PER_REQUEST: f64 = 2.0;
/// Waits are judged this often.
const PERIOD: Duration = Duration::from_millis(500);
/// What a period's rate and delay still count for after the next one. A host that has stalled releases no commits.
const FADING: f64 = 0.92;
/// The usual wait follows longer ones over this time, as it must when the ledger has moved away.
const USUAL_MEMORY: Duration = Duration::from_secs(600);
/// The delay, over the usual wait, that makes one step of pressure.
const STEP: Duration = Duration::from_millis(10);
const MOST_PRESSURE: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    /// It adds a holder, which every later commit is sent to.
    Adds,
    /// It drops a holder, and so yields less.
    Relieves,
    /// It gives a tenant back. Nothing relieves this host more, so it yields least.
    Returns,
}

#[derive(Default)]
pub(crate) struct Budget {
    /// The waits of this period, and its start.
    period: (Waits, Moment),
    /// In seconds: the least mean wait of late, and how far the mean has just been over that.
    usual: Option<f64>,
    delay: f64,
    /// From 0, with no clients, to 1.
    busyness: f64,
    free_at: Moment,
    last_turn: Duration,
}

impl Budget {
    /// Takes what clients have waited for since the last call.
    pub fn note(&mut self, waits: Waits, now: Moment) {
        self.period.0 += waits;
        let length = now - self.period.1;
        if length < PERIOD {
            return;
        }
        let Waits { commits, total, turns, queued } =
            std::mem::replace(&mut self.period, (Waits::default(), now)).0;
        let requests = (commits as f64).max(turns as f64 / TURNS_PER_REQUEST);
        let busyness = (requests / length.as_secs_f64() / BUSY_RATE).min(1.0);
        // A host that is short of processor time keeps its commits quick. Its requests wait before they reach one.
        let mut delay = queued.as_secs_f64() / turns.max(1) as f64 * TURNS_PER_REQUEST;
        if commits > 0 {
            let mean = total.as_secs_f64() / commits as f64;
            let usual = self.usual.map_or(mean, |usual| usual.min(mean));
            self.usual = Some(usual + (mean - usual) * PERIOD.div_duration_f64(USUAL_MEMORY));
            delay += mean - usual;
        }
        let most = STEP.as_secs_f64() * f64::from(2 * MOST_PRESSURE);
        self.delay = (delay * busyness).min(most).max(self.delay * FADING);
        self.busyness = busyness.max(self.busyness * FADING);
    }

    /// How much longer than usual this host's clients wait, in steps.
    pub fn pressure(&self) -> u8 {
        ((self.delay / STEP.as_secs_f64()) as u8).min(MOST_PRESSURE)
    }

    pub(super) fn has_turn(&self, is_retry: bool, now: Moment) -> bool {
        if is_retry { self.free_at <= now } else { self.free_at - now < LEAD }
    }

    /// The turn for one of this host's `tenants`. `theirs` is the pressure on the hosts that the work falls to.
    pub(super) fn turn(&self, work: Work, theirs: u8, tenants: usize) -> Duration {
        let (mine, theirs) = (self.pressure().max(1), theirs.clamp(1, MOST_PRESSURE));
        let mine = match work {
            Work::Adds => mine * mine,
            Work::Relieves => mine,
            Work::Returns => mine.min(2),
        };
        let stretch = mine.max(theirs * theirs);
        let turn = (ALL_TURNS / tenants.max(1) as u32).min(LONGEST_TURN);
        turn.mul_f64(if theirs > 1 { 1.0 } else { self.busyness }) * u32::from(stretch)
    }

    pub(super) fn take(&mut self, work: Work, theirs: u8, tenants: usize, now: Moment) {
        self.last_turn = self.turn(work, theirs, tenants);
        self.free_at = self.free_at.max(now) + self.last_turn;
    }

    /// A job has stopped before it cost anything.
    pub(super) fn give_back(&mut self, now: Moment) {
        self.free_at = now + (self.free_at - now).saturating_sub(self.last_turn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// The turns in a minute, up to 10,000, of a host with 200 tenants whose waits have gone from 35 ms to `wait_ms`.
    fn turns(work: Work, rate: u32, wait_ms: u64, theirs: u8) -> usize {
        let (mut budget, mut turns) = (Budget::default(), 0);
        for tick in 1..=700 {
            let (now, commits) = (Moment::START + TICK * tick, rate / 10);
            let wait = Duration::from_millis(if tick < 50 { 35 } else { wait_ms });
            budget.note(Waits { commits: commits.into(), total: wait * commits, ..Waits::default() }, now);
            while tick > 100 && turns < 10_000 && budget.has_turn(false, now) {
                budget.take(work, theirs, 200, now);
                turns += 1;
            }
        }
        turns
    }

    #[test]
    fn work_yields_to_clients_by_how_long_they_wait_but_never_stops() {
        assert_eq!(turns(Work::Adds, 0, 35, 0), 10_000);
        assert_eq!([35, 60, 500].map(|wait_ms| turns(Work::Adds, 1800, wait_ms, 0)), [406, 102, 26]);
        assert_eq!([35, 60, 500].map(|wait_ms| turns(Work::Relieves, 1800, wait_ms, 0)), [406, 203, 102]);
        assert_eq!([35, 60, 500].map(|wait_ms| turns(Work::Returns, 1800, wait_ms, 0)), [406, 203, 203]);
    }

    #[test]
    fn an_idle_host_yields_to_the_clients_of_the_host_that_it_gives_work() {
        assert_eq!([Work::Adds, Work::Relieves].map(|work| turns(work, 0, 35, u8::MAX)), [26, 26]);
    }

    #[test]
    fn a_queue_for_the_processor_is_pressure_though_commits_are_quick_or_there_are_none() {
        for commits in [0, 180] {
            let pressure = |queued_ms: u64| {
                let (mut budget, queued) = (Budget::default(), Duration::from_millis(500 * queued_ms));
                let waits = Waits { commits, total: Duration::from_millis(35 * commits), turns: 500, queued };
                (1..=20).for_each(|tick| budget.note(waits, Moment::START + TICK * tick));
                budget.pressure()
            };
            assert_eq!([1, 12, 100].map(pressure), [0, 2, 4]);
        }
    }

    #[test]
    fn a_few_slow_commits_hold_nothing_back() {
        assert!(turns(Work::Adds, 10, 200, 0) > 8000);
    }

    #[test]
    fn a_host_that_stalls_does_not_pass_for_idle_and_a_retry_takes_only_a_spare_turn() {
        let (mut budget, at) = (Budget::default(), |tick| Moment::START + TICK * tick);
        (1..=50).for_each(|tick| {
            budget.note(Waits { commits: 100, total: TICK * 4, ..Waits::default() }, at(tick))
        });
        (51..=80).for_each(|tick| budget.note(Waits::default(), at(tick)));
        assert!(budget.has_turn(true, at(80)));
        budget.take(Work::Adds, 0, 10, at(80));
        assert!(budget.has_turn(false, at(81)) && !budget.has_turn(true, at(81)));
        budget.give_back(at(81));
        assert!(budget.has_turn(true, at(81)));
    }
}
