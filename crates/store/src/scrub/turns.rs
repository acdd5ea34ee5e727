//! Keeps the scrub to a share of the disk's time: one step at once, and a rest in proportion to what it took.
//!
//! So it needs no figure for the disk's speed, and slows down when other work makes its steps take longer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

use super::Scrub;

/// A longer step is of a folder that hangs, or of a process that was paused. The others go on without it.
const LONGEST_STEP: Duration = Duration::from_secs(1);

pub struct Turns(Mutex<State>);

struct State {
    share: f64,
    /// One for each folder at most, by rank and then by arrival. Only the first watches the clock.
    waiting: BTreeMap<(u64, u64), Arc<Notify>>,
    arrivals: u64,
    /// The arrival that had the last turn.
    last: u64,
    free_at: Option<Instant>,
}

/// A place in the queue, and then the turn itself.
pub struct Turn<'a> {
    turns: &'a Turns,
    place: (u64, u64),
    began: Option<Instant>,
}

impl Default for Turns {
    fn default() -> Self {
        let share = Scrub::DEFAULT_SHARE;
        Self(Mutex::new(State { share, waiting: BTreeMap::new(), arrivals: 0, last: 0, free_at: None }))
    }
}

impl Turns {
    pub fn set_share(&self, share: f64) {
        assert!(share > 0.0 && share <= 1.0, "the scrub's share is a fraction above zero");
        self.0.lock().share = share;
    }

    /// The lowest rank goes first.
    pub async fn take(&self, rank: u64) -> Turn<'_> {
        let called = Arc::new(Notify::new());
        let mut turn = {
            let state = &mut *self.0.lock();
            state.arrivals += 1;
            state.waiting.insert((rank, state.arrivals), called.clone());
            Turn { turns: self, place: (rank, state.arrivals), began: None }
        };
        loop {
            match turn.begin() {
                Ok(()) => return turn,
                Err(Some(free_at)) => drop(timeout_at(free_at, called.notified()).await),
                Err(None) => called.notified().await,
            }
        }
    }
}

impl Turn<'_> {
    /// It has waited for something else, which took none of the disk's time.
    pub fn count_from_now(&mut self) {
        self.began = Some(Instant::now());
    }

    /// Fails with when to try again, unless others are ahead.
    fn begin(&mut self) -> Result<(), Option<Instant>> {
        let (state, now) = (&mut *self.turns.0.lock(), Instant::now());
        let first = state.waiting.first_entry().filter(|first| *first.key() == self.place).ok_or(None)?;
        if state.free_at > Some(now) {
            return Err(state.free_at);
        }
        first.remove();
        (state.last, state.free_at) = (self.place.1, Some(now + LONGEST_STEP.div_f64(state.share)));
        self.began = Some(now);
        state.call_first();
        Ok(())
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let state = &mut *self.turns.0.lock();
        state.waiting.remove(&self.place);
        if let Some(began) = self.began.filter(|_| state.last == self.place.1) {
            state.free_at = Some(began + began.elapsed().min(LONGEST_STEP).div_f64(state.share));
        }
        state.call_first();
    }
}

impl State {
    fn call_first(&self) {
        if let Some(first) = self.waiting.values().next() {
            first.notify_one();
        }
    }
}
