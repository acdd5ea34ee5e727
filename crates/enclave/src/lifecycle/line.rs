//! The line in which the boots of one ledger group take turns. It has no timer and no I/O, and decides no safety.
//!
//! - Boots with clients go first, and of those the one whose client came last, since the others' may have left.
//! - The **window** is how many boots may be under way. It closes while the ledger is behind with this host's calls, so that
//!   a call which is made now waits for few others.
//! - Boots with clients may fill the window twice over. While it is wide open they never wait.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A batch of so many fences takes a second at a quarter of a Mbit/s.
const LEAST_WINDOW: usize = 32;
/// What each boot that the ledger has not held up adds to the window. It is then wide open two rounds after an outage.
const GROWTH: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Wanted(Reverse<u64>),
    Idle(u64),
}

pub(crate) struct Line(Mutex<State>);

struct State {
    widest: usize,
    window: usize,
    under_way: usize,
    arrivals: u64,
    waiting: BTreeMap<Place, Arc<Notify>>,
}

/// A place in the line, and then a turn.
pub(super) struct Ticket<'a> {
    line: &'a Line,
    place: Place,
    called: Arc<Notify>,
    /// The ledger has held its boot up.
    pub is_late: bool,
}

impl Line {
    pub fn new(widest: usize) -> Self {
        let (under_way, arrivals, waiting) = Default::default();
        Self(Mutex::new(State { widest, window: widest, under_way, arrivals, waiting }))
    }

    pub(super) fn join(&self) -> Ticket<'_> {
        let called = Arc::default();
        let place = self.0.lock().add(Place::Idle, &called);
        Ticket { line: self, place, called, is_late: false }
    }
}

impl State {
    fn add(&mut self, place: impl FnOnce(u64) -> Place, called: &Arc<Notify>) -> Place {
        self.arrivals += 1;
        let place = place(self.arrivals);
        self.waiting.insert(place, called.clone());
        self.call();
        place
    }

    fn call(&mut self) {
        while let Some(first) = self.waiting.first_entry()
            && match first.key() {
                Place::Wanted(_) => self.window == self.widest || self.under_way < 2 * self.window,
                Place::Idle(_) => self.under_way < self.window,
            }
        {
            self.under_way += 1;
            first.remove().notify_one();
        }
    }
}

impl Ticket<'_> {
    pub fn has_turn(&self) -> bool {
        !self.line.0.lock().waiting.contains_key(&self.place)
    }

    pub async fn turn(&self) {
        if !self.has_turn() {
            self.called.notified().await;
        }
    }

    /// A client has come for its tenant.
    pub fn hurry(&mut self) {
        let mut state = self.line.0.lock();
        if state.waiting.remove(&self.place).is_some() {
            self.place = state.add(|arrival| Place::Wanted(Reverse(arrival)), &self.called);
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut state = self.line.0.lock();
        if state.waiting.remove(&self.place).is_none() {
            let window = if self.is_late { state.window - 1 } else { state.window + GROWTH };
            state.window = window.max(LEAST_WINDOW).min(state.widest);
            state.under_way -= 1;
            state.call();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDEST: usize = 256;

    fn join(line: &Line, count: usize) -> Vec<Ticket<'_>> {
        (0..count).map(|_| line.join()).collect()
    }

    fn turns(tickets: &[Ticket]) -> Vec<usize> {
        (0..tickets.len()).filter(|&it| tickets[it].has_turn()).collect()
    }

    fn narrowed() -> Line {
        let line = Line::new(WIDEST);
        (0..WIDEST).for_each(|_| line.join().is_late = true);
        line
    }

    #[test]
    fn while_the_ledger_keeps_up_no_boot_with_a_client_waits() {
        let line = Line::new(WIDEST);
        let mut tickets = join(&line, 3000);
        assert_eq!(turns(&tickets), Vec::from_iter(0..WIDEST));
        tickets.iter_mut().for_each(Ticket::hurry);
        assert_eq!(turns(&tickets).len(), 3000);
    }

    #[test]
    fn while_it_is_behind_they_take_turns_too_and_the_newest_client_goes_first() {
        let line = narrowed();
        let mut tickets = join(&line, 1000);
        tickets[900..].iter_mut().for_each(Ticket::hurry);
        tickets[940].hurry();
        tickets.drain(..2).for_each(|mut ticket| ticket.is_late = true);
        let expected = (2..LEAST_WINDOW).chain(900..900 + LEAST_WINDOW).chain([940, 999]);
        assert_eq!(turns(&tickets), Vec::from_iter(expected.map(|it| it - 2)));
    }

    #[test]
    fn two_rounds_in_time_open_the_window_and_a_place_that_is_given_up_frees_no_turn() {
        let line = narrowed();
        let mut tickets = join(&line, 3000);
        tickets.truncate(2000);
        for window in [LEAST_WINDOW, 3 * LEAST_WINDOW, WIDEST, WIDEST] {
            assert_eq!(turns(&tickets), Vec::from_iter(0..window));
            tickets.drain(..window);
        }
    }
}
