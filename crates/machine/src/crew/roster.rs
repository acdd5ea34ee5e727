//! What each hand does next, and when another is called. No I/O.
//!
//! Whenever a task is ready, some hand is awake. A hand rests only while another has the reactor, or is about to be free for it.

use std::{
    collections::VecDeque,
    mem,
    task::{Poll, Waker},
    time::{Duration, Instant},
};

/// A poll of this length keeps its hand from the sockets for too long.
pub const LONG_POLL: Duration = Duration::from_millis(1);
/// How long busy hands work before one looks at the sockets.
const STINT: Duration = Duration::from_micros(100);
/// How long work waits for one busy hand before another is called. The work of one tick fits in it. Each further hand at
/// work halves it, since a load that needs many will keep one more busy.
const PATIENCE: Duration = Duration::from_micros(500);

/// The tasks that are ready, and what each hand is doing.
pub struct Roster<T> {
    /// Each with whether it has lately had a long poll.
    ready: VecDeque<(T, bool)>,
    /// Since when that has not been empty.
    backlog_since: Option<Instant>,
    hands: Vec<Hand>,
    /// The hand that has the reactor.
    watcher: Option<usize>,
    /// When one last gave it up.
    looked: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step<T> {
    Run(T),
    /// Take the events that have come.
    Look,
    /// Wait for events, until [`Roster::watch`] is ready.
    Watch,
    /// Sleep until called.
    Rest,
}

enum Hand {
    Resting(Waker),
    Watching(Waker),
    /// Since then it has been about to ask for work.
    Coming(Instant),
    /// Since then it has been in one poll of a short task.
    Busy(Instant),
    /// It is in a poll of a long one.
    Occupied,
}

impl<T> Roster<T> {
    pub fn new(hands: usize, now: Instant) -> Self {
        let hands = (0..hands).map(|_| Hand::Coming(now)).collect();
        Self { ready: VecDeque::new(), backlog_since: None, hands, watcher: None, looked: now }
    }

    pub fn hands(&self) -> usize {
        self.hands.len()
    }

    /// Returns the hand to wake, if any. A task that `is_from_watcher` has woken that one already, so it may as well work.
    pub fn push(&mut self, task: T, is_long: bool, is_from_watcher: bool, now: Instant) -> Option<Waker> {
        self.ready.push_back((task, is_long));
        self.backlog_since.get_or_insert(now);
        if is_from_watcher { self.call_watcher(now) } else { self.call_if_needed(now) }
    }

    /// The same for a short task that is of use only if it begins at once.
    pub fn push_urgent(&mut self, task: T, now: Instant) -> Option<Waker> {
        self.ready.push_front((task, false));
        self.backlog_since.get_or_insert(now);
        self.call_another(now)
    }

    /// A hand's next step, and another hand to wake. `waker` ends its rest.
    pub fn next(&mut self, hand: usize, waker: &Waker, now: Instant) -> (Step<T>, Option<Waker>) {
        if self.watcher.take_if(|watcher| *watcher == hand).is_some() {
            self.looked = now;
        }
        // The work goes back to the first hands, whose caches are warm.
        let is_covered =
            || self.hands[..hand].iter().any(|it| matches!(it, Hand::Busy(since) if now < *since + STINT));
        let should_watch = if self.ready.is_empty() { !is_covered() } else { now >= self.looked + STINT };
        let (step, state) = if self.watcher.is_none() && should_watch {
            self.watcher = Some(hand);
            (if self.ready.is_empty() { Step::Watch } else { Step::Look }, Hand::Coming(now))
        } else if let Some((task, is_long)) = self.ready.pop_front() {
            (Step::Run(task), if is_long { Hand::Occupied } else { Hand::Busy(now) })
        } else {
            (Step::Rest, Hand::Resting(waker.clone()))
        };
        self.hands[hand] = state;
        self.backlog_since.take_if(|_| self.ready.is_empty());
        (step, self.call_if_needed(now))
    }

    /// Ready once the watcher should ask for its next step.
    pub fn watch(&mut self, hand: usize, waker: &Waker) -> Poll<()> {
        if !self.ready.is_empty() {
            return Poll::Ready(());
        }
        self.hands[hand] = Hand::Watching(waker.clone());
        Poll::Pending
    }

    fn call_if_needed(&mut self, now: Instant) -> Option<Waker> {
        let count =
            |is_counted: &dyn Fn(&Hand) -> bool| self.hands.iter().filter(|it| is_counted(it)).count();
        let at_work = count(&|hand| matches!(hand, Hand::Busy(_) | Hand::Occupied));
        let patience = PATIENCE / (1 << at_work.clamp(1, 4) >> 1);
        let coming = count(&|hand| matches!(hand, Hand::Coming(since) if now < *since + PATIENCE));
        let is_free_within =
            |wait| count(&|hand| matches!(hand, Hand::Busy(since) if now < *since + wait)) > 0;
        let is_looking = self.watcher.is_some_and(|hand| matches!(self.hands[hand], Hand::Coming(_)));
        let is_needed = match self.backlog_since {
            None => self.watcher.is_none() && coming == 0 && !is_free_within(LONG_POLL),
            Some(since) if now < since + patience => coming == 0 && !is_free_within(patience),
            // One at a time, since the queue may be gone before it has woken.
            Some(_) => coming < self.ready.len().min(1 + usize::from(is_looking)),
        };
        if !is_needed {
            return None;
        }
        self.call_another(now)
    }

    fn call_another(&mut self, now: Instant) -> Option<Waker> {
        self.call_watcher(now)
            .or_else(|| self.hands.iter_mut().find(|hand| matches!(hand, Hand::Resting(_)))?.call(now))
    }

    fn call_watcher(&mut self, now: Instant) -> Option<Waker> {
        self.hands[self.watcher?].call(now)
    }
}

impl Hand {
    /// `None` if it is awake.
    fn call(&mut self, now: Instant) -> Option<Waker> {
        match mem::replace(self, Self::Coming(now)) {
            Self::Resting(waker) | Self::Watching(waker) => Some(waker),
            awake => {
                *self = awake;
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Crew = Roster<&'static str>;

    /// The first hand watches, and the others rest.
    fn at_rest(now: Instant) -> Crew {
        let mut roster = Roster::new(4, now);
        assert_eq!(
            [0, 1, 2, 3].map(|hand| step(&mut roster, hand, now)),
            [Step::Watch, Step::Rest, Step::Rest, Step::Rest]
        );
        assert!(roster.watch(0, Waker::noop()).is_pending());
        roster
    }

    fn awake(roster: &Crew) -> Vec<usize> {
        (0..4).filter(|&hand| !matches!(roster.hands[hand], Hand::Resting(_) | Hand::Watching(_))).collect()
    }

    fn step(roster: &mut Crew, hand: usize, now: Instant) -> Step<&'static str> {
        roster.next(hand, Waker::noop(), now).0
    }

    #[test]
    fn one_hand_does_all_that_it_can_keep_up_with_and_looks_at_the_sockets_meanwhile() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        assert_eq!(
            ["a", "b", "c", "d"].map(|it| roster.push(it, false, false, now).is_some()),
            [true, false, false, false]
        );
        assert_eq!(step(&mut roster, 0, now), Step::Run("a"));
        assert_eq!([(); 2].map(|()| step(&mut roster, 0, now + STINT)), [Step::Look, Step::Run("b")]);
        assert_eq!(awake(&roster), [0]);
        assert_eq!((step(&mut roster, 0, now + PATIENCE), awake(&roster)), (Step::Look, vec![0, 1]));
    }

    #[test]
    fn a_long_queue_calls_one_hand_at_a_time() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        roster.push("first", false, true, now);
        step(&mut roster, 0, now);
        (0..9).for_each(|more| _ = roster.push("more", false, false, now + PATIENCE * more.min(1)));
        assert_eq!(awake(&roster), [0, 1]);
        assert_eq!([(); 2].map(|()| step(&mut roster, 1, now + PATIENCE)), [Step::Look, Step::Run("more")]);
        assert_eq!(awake(&roster), [0, 1, 2]);
    }

    #[test]
    fn work_does_not_wait_for_a_hand_that_is_stuck() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        roster.push("stuck", false, true, now);
        step(&mut roster, 0, now);
        assert!(roster.push("next", false, false, now + PATIENCE).is_some());
        let steps = [(); 3].map(|()| step(&mut roster, 1, now + PATIENCE));
        assert_eq!(steps, [Step::Look, Step::Run("next"), Step::Watch]);
    }

    #[test]
    fn a_long_task_runs_at_once_and_another_hand_watches_and_runs_what_it_hears() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        roster.push("long", true, true, now);
        assert_eq!((step(&mut roster, 0, now), awake(&roster)), (Step::Run("long"), vec![0, 1]));
        assert!(step(&mut roster, 1, now) == Step::Watch && roster.watch(1, Waker::noop()).is_pending());
        assert!(
            roster.push("heard", false, true, now).is_some() && roster.watch(1, Waker::noop()).is_ready()
        );
        assert_eq!((step(&mut roster, 1, now), awake(&roster)), (Step::Run("heard"), vec![0, 1]));
        assert_eq!([0, 1].map(|hand| step(&mut roster, hand, now)), [Step::Watch, Step::Rest]);
    }

    #[test]
    fn the_watch_is_left_to_an_earlier_hand_that_is_nearly_free() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        roster.push("short", false, true, now);
        assert_eq!(
            [0, 1, 0].map(|hand| step(&mut roster, hand, now)),
            [Step::Run("short"), Step::Rest, Step::Watch]
        );
    }

    #[test]
    fn more_hands_at_work_call_the_next_sooner() {
        let now = Instant::now();
        let mut roster = at_rest(now);
        for hand in 0..2 {
            roster.push("work", false, false, now);
            assert_eq!(step(&mut roster, hand, now), Step::Run("work"));
        }
        let calls = [Duration::ZERO, PATIENCE / 2]
            .map(|wait| roster.push("more", false, false, now + wait).is_some());
        assert_eq!(calls, [false, true]);
    }
}
