//! The one budget of all connections that have not authenticated.
//!
//! When it is spent, the stranger that has sent the most is closed, and of equals the oldest. A login is small and
//! quick, so it gets through a flood of either kind.

use std::{cmp::Reverse, collections::BTreeMap};

use futures::future::AbortHandle;
use parking_lot::Mutex;

pub(crate) struct Strangers {
    budget_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held_bytes: usize,
    /// By the bytes charged, and the connection's number.
    by_size: BTreeMap<(Reverse<usize>, u64), AbortHandle>,
}

impl Strangers {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, state: Mutex::default() }
    }

    pub fn held_bytes(&self) -> usize {
        self.state.lock().held_bytes
    }

    /// Changes a connection's charge, where zero is none, and closes others or itself to make room.
    pub fn resize(&self, number: u64, close: &AbortHandle, from: usize, to: usize) {
        let state = &mut *self.state.lock();
        if state.by_size.remove(&(Reverse(from), number)).is_some() {
            state.held_bytes -= from;
        }
        if to > 0 && !close.is_aborted() {
            state.by_size.insert((Reverse(to), number), close.clone());
            state.held_bytes += to;
        }
        while state.held_bytes > self.budget_bytes {
            state.close_one();
        }
    }

    pub fn close_one(&self) {
        self.state.lock().close_one();
    }
}

impl State {
    fn close_one(&mut self) {
        if let Some(((Reverse(bytes), _), close)) = self.by_size.pop_first() {
            self.held_bytes -= bytes;
            close.abort();
        }
    }
}
