//! Keeps a write whose client has closed its connection from landing after a later one, on another connection.
//!
//! Such a client may have given the write up, or may count on its being made. So it still runs, and whatever is read after the
//! close waits for it. If that takes too long, the closed connection is **cut**: its tunnel is given up ahead of the later request.

use std::{
    collections::BTreeMap,
    sync::Arc,
    task::{Context, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::clock::Clock;

/// How long a connection waits for earlier ones: if it is open, and if it is closed too, so that nobody may be waiting for it.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));

/// The connections of one port. Cheap to clone.
#[derive(Clone, Default)]
pub struct Closes(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    admitted: u64,
    /// The connections that may yet write, by number.
    spots: BTreeMap<u64, Spot>,
    /// The numbers of those that are closed, by their ranks in the order of closing.
    closed: BTreeMap<u64, u64>,
    ranks: u64,
    /// The connections that wait for some of those.
    waiting: Vec<u64>,
}

#[derive(Default)]
struct Spot {
    rank: Option<u64>,
    is_cut: bool,
    is_waiting: bool,
    task: Option<Waker>,
}

/// A close that has just been noticed.
#[derive(Clone, Copy)]
pub struct Close {
    pub number: u64,
    pub order: Order,
}

/// What is known of a close's place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    Known,
    /// Among those that are noticed with it. So it is if its connection had yet to be accepted.
    Unknown,
    /// Requests may have been read since it, and sent.
    Passed,
}

/// One connection's. Drop it only after its tunnel.
pub struct Place {
    closes: Closes,
    number: u64,
    /// What it has read comes after the closes with lower ranks than this.
    behind: u64,
    waiting_since: Option<Instant>,
}

/// What a connection may do with its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Send,
    Wait,
    GiveUp,
}

impl Closes {
    pub fn admit(&self) -> Place {
        let state = &mut *self.0.lock();
        state.admitted += 1;
        state.spots.insert(state.admitted, Spot::default());
        Place { closes: self.clone(), number: state.admitted, behind: 0, waiting_since: None }
    }

    /// Takes what one look has found.
    pub fn note(&self, closes: &[Close]) {
        let state = &mut *self.0.lock();
        for Close { number, order } in closes {
            let Some(spot @ Spot { rank: None, .. }) = state.spots.get_mut(number) else { continue };
            spot.rank = Some(state.ranks);
            state.closed.insert(state.ranks, *number);
            state.ranks += 1;
            if *order == Order::Passed
                || *order == Order::Unknown && closes.iter().any(|it| it.number != *number)
            {
                spot.cut();
            }
        }
    }
}

impl Spot {
    fn cut(&mut self) {
        self.is_cut = true;
        self.task.take().into_iter().for_each(Waker::wake);
    }
}

impl Place {
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Call it after each read that brings requests, once every close from before that has been [noted](Closes::note).
    pub fn note_input(&mut self) {
        self.behind = self.closes.0.lock().ranks;
    }

    /// The task is woken when that changes.
    pub fn verdict(&mut self, context: &Context, clock: &mut Clock) -> Verdict {
        let State { spots, closed, waiting, .. } = &mut *self.closes.0.lock();
        let Some(spot) = spots.get_mut(&self.number) else { return Verdict::Send };
        spot.task.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        let mut earlier = closed.range(..self.behind.min(spot.rank.unwrap_or(u64::MAX))).peekable();
        if spot.is_cut {
            return Verdict::GiveUp;
        } else if earlier.peek().is_none() {
            self.waiting_since = None;
            return Verdict::Send;
        }
        if !std::mem::replace(&mut spot.is_waiting, true) {
            waiting.push(self.number);
        }
        let patience = if spot.rank.is_none() { PATIENCE.0 } else { PATIENCE.1 };
        if clock.is_past(*self.waiting_since.get_or_insert(clock.now) + patience) {
            earlier.for_each(|(_, number)| spots.get_mut(number).into_iter().for_each(Spot::cut));
        }
        Verdict::Wait
    }

    /// None of the connection's writes can land from now on, unless it already comes before any that is sent later.
    pub fn settle(&self) {
        let State { spots, closed, waiting, .. } = &mut *self.closes.0.lock();
        let Some(Spot { rank: Some(rank), .. }) = spots.remove(&self.number) else { return };
        closed.remove(&rank);
        for number in waiting.drain(..) {
            let Some(spot) = spots.get_mut(&number) else { continue };
            spot.is_waiting = false;
            spot.task.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.settle();
    }
}

#[cfg(test)]
mod tests {
    use super::{Order::*, Verdict::*, *};

    fn verdict(place: &mut Place, now: Instant) -> Verdict {
        place.verdict(&Context::from_waker(Waker::noop()), &mut Clock::at(now))
    }

    fn close(place: &Place, order: Order) -> Close {
        Close { number: place.number(), order }
    }

    #[test]
    fn only_what_is_read_after_a_close_waits_for_it() {
        let (closes, now) = (Closes::default(), Instant::now());
        let [mut gone, mut earlier, mut later] = [(); 3].map(|()| closes.admit());
        earlier.note_input();
        closes.note(&[close(&gone, Known)]);
        [&mut gone, &mut later].into_iter().for_each(Place::note_input);
        assert_eq!([&mut gone, &mut earlier, &mut later].map(|it| verdict(it, now)), [Send, Send, Wait]);
        gone.settle();
        assert_eq!(verdict(&mut later, now), Send);
    }

    #[test]
    fn a_closed_connection_that_holds_an_open_one_up_is_cut_before_that_goes_on() {
        let (closes, now) = (Closes::default(), Instant::now());
        let [mut first, mut second, mut open] = [(); 3].map(|()| closes.admit());
        closes.note(&[close(&first, Known), close(&second, Known)]);
        [&mut first, &mut second, &mut open].into_iter().for_each(Place::note_input);
        assert_eq!([&mut first, &mut second, &mut open].map(|it| verdict(it, now)), [Send, Wait, Wait]);
        let late = now + PATIENCE.0;
        assert_eq!([&mut second, &mut first, &mut open].map(|it| verdict(it, late)), [Wait, Send, Wait]);
        assert_eq!([&mut first, &mut second, &mut open].map(|it| verdict(it, late)), [GiveUp, GiveUp, Wait]);
        drop((first, second));
        assert_eq!(verdict(&mut open, late), Send);
    }

    #[test]
    fn a_close_of_unknown_order_runs_nothing_unless_it_is_the_only_one() {
        let (closes, now) = (Closes::default(), Instant::now());
        let [mut alone, mut missed, mut known, mut rival] = [(); 4].map(|()| closes.admit());
        closes.note(&[close(&alone, Unknown)]);
        closes.note(&[close(&missed, Passed)]);
        closes.note(&[close(&known, Known), close(&rival, Unknown)]);
        let verdicts = [&mut alone, &mut missed, &mut known, &mut rival].map(|it| verdict(it, now));
        assert_eq!(verdicts, [Send, GiveUp, Send, GiveUp]);
    }
}
