//! The one budget of all connections that have not authenticated.
//!
//! When it is spent, the stranger that has sent the most is closed, or the oldest if none has sent more than a login
//! may. A login is small and quick, so it gets through a flood of either kind.

use std::{cmp::Reverse, collections::BTreeMap};

use futures::future::AbortHandle;
use parking_lot::Mutex;

/// What a handshake, a signed request and the first record of its body may be charged.
const LOGIN_BYTES: usize = 64 << 10;

pub(crate) struct Strangers {
    budget_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held_bytes: usize,
    /// Each one's charge, in the order of closing.
    queue: BTreeMap<(Reverse<usize>, u64), (usize, AbortHandle)>,
}

fn place(bytes: usize, number: u64) -> (Reverse<usize>, u64) {
    (Reverse(bytes.max(LOGIN_BYTES)), number)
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
        if let Some((bytes, _)) = state.queue.remove(&place(from, number)) {
            state.held_bytes -= bytes;
        }
        if to > 0 && !close.is_aborted() {
            state.queue.insert(place(to, number), (to, close.clone()));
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
        if let Some((_, (bytes, close))) = self.queue.pop_first() {
            self.held_bytes -= bytes;
            close.abort();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_outlasts_older_strangers_that_have_sent_less_or_far_more() {
        let strangers = Strangers::new(4 * LOGIN_BYTES);
        let closes: Vec<_> = (0..8).map(|_| AbortHandle::new_pair().0).collect();
        let charges = [LOGIN_BYTES / 2, 2 * LOGIN_BYTES].into_iter().chain([LOGIN_BYTES / 2; 2]);
        for (number, bytes) in charges.chain([LOGIN_BYTES; 3]).enumerate() {
            strangers.resize(number as u64, &closes[number], 0, bytes);
        }
        let closed: Vec<_> = (0..8).filter(|number| closes[*number].is_aborted()).collect();
        assert_eq!((closed, strangers.held_bytes()), (vec![0, 1], 4 * LOGIN_BYTES));
    }
}
