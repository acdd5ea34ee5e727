//! How a transaction holds the region's lock.
//!
//! The tree and the values on disk never change, so reading them needs no lock. A transaction first runs
//! optimistically: until it writes, it lets go for each such read, so that one tenant's reads use many cores.
//! If another transaction has written by the time it takes the lock again, it starts over and keeps the lock.
//!
//! It begins only when it first looks at the state. So one that just writes takes the lock once, to be applied.

use std::hint::spin_loop;

use parking_lot::{Mutex, MutexGuard};

use crate::{Error, region::state::State};

/// Tens of microseconds: about as long as a short transaction, and as waking a thread.
const SPINS: usize = 2048;
/// Held by the one thread of the process that may spin for so long. The others outlast only a few blind writes.
static SPINNER: Mutex<()> = Mutex::new(());

/// If all who wait for the lock sleep, it lies idle while each is woken, and a busy tenant gets one thread's worth.
fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    if let Some(guard) = state.try_lock() {
        return guard;
    }
    let spinner = SPINNER.try_lock();
    for _ in 0..if spinner.is_some() { SPINS } else { SPINS / 4 } {
        spin_loop();
        if let Some(guard) = state.try_lock() {
            return guard;
        }
    }
    drop(spinner);
    state.lock()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Optimistic,
    Exclusive,
    /// Lets go whenever it can, and does not mind what changes.
    Dry,
}

pub struct Access<'a> {
    state: &'a Mutex<State>,
    guard: Option<MutexGuard<'a, State>>,
    pub mode: Mode,
    /// How many transactions had written when this one began, if it has.
    writes_before: Option<u64>,
    /// Another has written since, so this run counts for nothing.
    pub is_overtaken: bool,
    /// The newest version that was visible when this one began.
    pub saw: u64,
}

impl<'a> Access<'a> {
    pub fn new(state: &'a Mutex<State>, mode: Mode) -> Self {
        let mut access = Self { state, guard: None, mode, writes_before: None, is_overtaken: false, saw: 0 };
        if mode != Mode::Optimistic {
            access.begin();
        }
        access
    }

    pub fn has_begun(&self) -> bool {
        self.writes_before.is_some()
    }

    pub fn begin(&mut self) {
        if !self.has_begun() {
            let guard = lock(self.state);
            (self.writes_before, self.saw) = (Some(guard.writes), guard.visible());
            self.guard = (self.mode != Mode::Dry).then_some(guard);
        }
    }

    /// For answers that cannot fail. [`Access::is_overtaken`] still says whether they count.
    pub fn peek<T>(&mut self, call: impl FnOnce(&mut State) -> T) -> T {
        if self.mode == Mode::Dry {
            return call(&mut self.state.lock());
        }
        self.begin();
        let state = self.guard.get_or_insert_with(|| lock(self.state));
        self.is_overtaken |= Some(state.writes) != self.writes_before;
        call(state)
    }

    /// Fails, so that the body stops, rather than show it a torn view.
    pub fn with<T>(&mut self, call: impl FnOnce(&mut State) -> Result<T, Error>) -> Result<T, Error> {
        if self.mode != Mode::Dry {
            self.peek(|_| ());
        }
        if self.is_overtaken { Err(Error::Cold) } else { self.peek(call) }
    }

    /// Hides the keys whose deadlines are `before` this. Every other transaction under way starts over, as it may have found
    /// one of them alive.
    pub fn report_expired(&mut self, before: u64) -> Result<(), Error> {
        self.writes_before = Some(self.with(|state| {
            state.expired.report(before);
            state.writes += 1;
            Ok(state.writes)
        })?);
        Ok(())
    }

    pub fn let_go(&mut self) {
        if self.mode == Mode::Optimistic {
            self.guard = None;
        }
    }

    /// From the next call on, the lock is kept to the end.
    pub fn keep(&mut self) {
        if self.mode == Mode::Optimistic {
            self.mode = Mode::Exclusive;
        }
    }
}
