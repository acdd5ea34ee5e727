//! Which hand takes which task, and when another is called. No I/O.
//!
//! Whenever a task is ready, some hand that may take it is awake.

use std::{
    collections::VecDeque,
    mem,
    task::Waker,
    time::{Duration, Instant},
};

pub const FIRST: usize = 0;
/// How long work waits for a busy hand before another is called. The work of one tick fits in it.
const PATIENCE: Duration = Duration::from_micros(500);
/// The same under a load that one hand could not carry anyway: about what a wake-up takes.
const LOADED_PATIENCE: Duration = Duration::from_micros(50);
/// The crew is loaded once a core and a half would be this far behind its work.
const LOADED_AFTER: Duration = Duration::from_millis(2);

/// The tasks that are ready, and what each hand is doing.
pub struct Roster<T> {
    short: VecDeque<T>,
    long: VecDeque<T>,
    hands: Vec<Hand>,
    /// Since when `short` has not been empty.
    backlog_since: Option<Instant>,
    /// When a core and a half would have finished the polls so far.
    caught_up: Instant,
}

enum Hand {
    Resting(Waker),
    /// Since then it has been about to look for work.
    Coming(Instant),
    /// Since then it has been in one poll of a short task.
    Busy(Instant),
    /// The same for a long task.
    Occupied(Instant),
}

impl<T> Roster<T> {
    pub fn new(hands: usize, now: Instant) -> Self {
        let hands = (0..hands).map(|_| Hand::Coming(now)).collect();
        Self { short: VecDeque::new(), long: VecDeque::new(), hands, backlog_since: None, caught_up: now }
    }

    pub fn hands(&self) -> usize {
        self.hands.len()
    }

    /// Returns the hand to wake, if any.
    pub fn push(&mut self, task: T, is_long: bool, now: Instant) -> Option<Waker> {
        if is_long {
            self.long.push_back(task);
        } else {
            self.short.push_back(task);
            self.backlog_since.get_or_insert(now);
        }
        self.call_if_needed(now)
    }

    /// A hand's next task, and a hand to wake for the rest. With no task, it rests until `waker` is woken.
    pub fn next(&mut self, hand: usize, waker: &Waker, now: Instant) -> (Option<T>, Option<Waker>) {
        self.look_away(hand, now);
        let first_to_work = self.first_to_work(now);
        let (task, state) = if let Some(task) = self.long.pop_front_if(|_| hand != FIRST) {
            (Some(task), Hand::Occupied(now))
        } else if let Some(task) = self.short.pop_front_if(|_| hand >= first_to_work) {
            (Some(task), Hand::Busy(now))
        } else {
            (None, Hand::Resting(waker.clone()))
        };
        self.hands[hand] = state;
        self.backlog_since.take_if(|_| self.short.is_empty());
        (task, self.call_if_needed(now))
    }

    /// A hand has ended its poll, and will soon ask for the next task.
    pub fn look_away(&mut self, hand: usize, now: Instant) {
        if let Hand::Busy(since) | Hand::Occupied(since) =
            mem::replace(&mut self.hands[hand], Hand::Coming(now))
        {
            // The bound lets the crew calm down soon after any load.
            self.caught_up = (self.caught_up.max(since) + (now - since) * 2 / 3).min(now + 2 * LOADED_AFTER);
        }
    }

    fn is_loaded(&self, now: Instant) -> bool {
        self.caught_up > now + LOADED_AFTER
    }

    /// Under load the first hand only watches the sockets, since all the others wait for what comes on them.
    fn first_to_work(&self, now: Instant) -> usize {
        FIRST + usize::from(self.is_loaded(now))
    }

    fn call_if_needed(&mut self, now: Instant) -> Option<Waker> {
        let first_to_work = self.first_to_work(now);
        let patience = if self.is_loaded(now) { LOADED_PATIENCE } else { PATIENCE };
        let is_recent = |since: &Instant| now < *since + patience;
        let is_coming = |hand: &&Hand| matches!(hand, Hand::Coming(since) if now < *since + PATIENCE);
        let is_nearly_free = |hand: &Hand| matches!(hand, Hand::Busy(since) if is_recent(since));
        let others_coming = self.hands[FIRST + 1..].iter().filter(is_coming).count();
        // Long tasks go first.
        let coming = others_coming.saturating_sub(self.long.len())
            + usize::from(first_to_work == FIRST && is_coming(&&self.hands[FIRST]));
        let short_needs_one = match &self.backlog_since {
            None => false,
            Some(since) if is_recent(since) => {
                coming == 0 && !self.hands[first_to_work..].iter().any(is_nearly_free)
            }
            Some(_) => coming < self.short.len(),
        };
        let first_choice = match (short_needs_one, others_coming < self.long.len()) {
            (true, _) => first_to_work,
            (false, true) => FIRST + 1,
            (false, false) => return None,
        };
        let resting = self.hands[first_choice..].iter_mut().find(|hand| matches!(hand, Hand::Resting(_)))?;
        let Hand::Resting(waker) = mem::replace(resting, Hand::Coming(now)) else { unreachable!() };
        Some(waker)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const US: Duration = Duration::from_micros(1);

    fn at_rest(now: Instant) -> Roster<&'static str> {
        let mut roster = Roster::new(3, now);
        (0..3).for_each(|hand| assert!(roster.next(hand, Waker::noop(), now).0.is_none()));
        roster
    }

    fn awake(roster: &Roster<&str>) -> Vec<usize> {
        (0..3).filter(|&hand| !matches!(roster.hands[hand], Hand::Resting(_))).collect()
    }

    fn take(roster: &mut Roster<&'static str>, hand: usize, now: Instant) -> Option<&'static str> {
        roster.next(hand, Waker::noop(), now).0
    }

    #[test]
    fn the_first_hand_does_all_that_it_can_keep_up_with() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        assert_eq!(["a", "b", "c"].map(|task| roster.push(task, false, now).is_some()), [true, false, false]);
        assert_eq!((take(&mut roster, FIRST, now), awake(&roster)), (Some("a"), vec![FIRST]));
        assert_eq!((take(&mut roster, FIRST, now + PATIENCE), awake(&roster)), (Some("b"), vec![FIRST, 1]));
    }

    #[test]
    fn work_does_not_wait_for_a_hand_that_is_stuck() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        roster.push("stuck", false, now);
        take(&mut roster, FIRST, now);
        assert!(roster.push("next", false, now + PATIENCE).is_some());
        assert_eq!(take(&mut roster, 1, now + PATIENCE), Some("next"));
    }

    #[test]
    fn the_first_hand_takes_no_long_task() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        roster.push("long", true, now);
        assert_eq!(awake(&roster), [1]);
        assert_eq!((take(&mut roster, FIRST, now), take(&mut roster, 1, now)), (None, Some("long")));
    }

    #[test]
    fn the_first_hand_takes_nothing_while_two_others_are_kept_busy() {
        let mut now = Instant::now();
        let mut roster = at_rest(now);
        for (hands, is_loaded) in [(1, false), (2, true), (1, false)] {
            for _ in 0..500 {
                now += 100 * US;
                (0..hands).for_each(|_| drop(roster.push("task", false, now)));
                (1..3).for_each(|hand| assert_eq!(take(&mut roster, hand, now).is_some(), hand <= hands));
            }
            roster.push("last", false, now);
            assert_eq!(take(&mut roster, FIRST, now).is_none(), is_loaded);
            while take(&mut roster, FIRST, now).or_else(|| take(&mut roster, 1, now)).is_some() {}
        }
    }
}
