//! The one budget of all connections that have not authenticated.
//!
//! When it is spent, the source that holds the most loses a connection: the one that has sent the most, or the oldest if
//! none has sent more than a login may. A login is small and quick, so it gets through a flood of either kind.

use std::{cmp::Reverse, collections::BTreeMap};

use futures::future::AbortHandle;
use parking_lot::Mutex;

use crate::lobby::Source;

/// What a handshake, a signed request and the first record of its body may be charged.
const LOGIN_BYTES: usize = 64 << 10;

pub(crate) struct Strangers {
    budget_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    held_bytes: usize,
    groups: BTreeMap<Source, Group>,
    /// The sources, in the order in which they lose a connection.
    order: BTreeMap<Place, Source>,
}

/// The strangers of one source.
#[derive(Default)]
struct Group {
    held_bytes: usize,
    /// Each one's charge, in the order of closing.
    queue: BTreeMap<Place, (usize, AbortHandle)>,
}

/// A size, and a connection's number.
type Place = (Reverse<usize>, u64);

fn place(bytes: usize, number: u64) -> Place {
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
    pub fn resize(&self, source: Source, number: u64, close: &AbortHandle, from: usize, to: usize) {
        let state = &mut *self.state.lock();
        state.change(source, |group| {
            if let Some((bytes, _)) = group.queue.remove(&place(from, number)) {
                group.held_bytes -= bytes;
            }
            if to > 0 && !close.is_aborted() {
                group.queue.insert(place(to, number), (to, close.clone()));
                group.held_bytes += to;
            }
        });
        while state.held_bytes > self.budget_bytes {
            state.close_one();
        }
    }

    pub fn close_one(&self) {
        self.state.lock().close_one();
    }
}

impl Group {
    fn place(&self) -> Option<Place> {
        self.queue.first_key_value().map(|(&(_, number), _)| place(self.held_bytes, number))
    }
}

impl State {
    fn change(&mut self, source: Source, edit: impl FnOnce(&mut Group)) {
        let group = self.groups.entry(source).or_default();
        if let Some(place) = group.place() {
            self.order.remove(&place);
        }
        self.held_bytes -= group.held_bytes;
        edit(group);
        self.held_bytes += group.held_bytes;
        if let Some(place) = group.place() {
            self.order.insert(place, source);
        } else {
            self.groups.remove(&source);
        }
    }

    fn close_one(&mut self) {
        let Some((_, &source)) = self.order.first_key_value() else { return };
        self.change(source, |group| {
            let (_, (bytes, close)) = group.queue.pop_first().expect("no group is empty");
            group.held_bytes -= bytes;
            close.abort();
        });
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
            strangers.resize(Source::default(), number as u64, &closes[number], 0, bytes);
        }
        let closed: Vec<_> = (0..8).filter(|number| closes[*number].is_aborted()).collect();
        assert_eq!((closed, strangers.held_bytes()), (vec![0, 1], 4 * LOGIN_BYTES));
    }

    #[test]
    fn a_crowd_closes_none_of_another_source() {
        let strangers = Strangers::new(4 * LOGIN_BYTES);
        let [quiet, crowd] = [1, 2].map(|last| Source::new(Some([10, 0, 0, last].into())));
        let login = AbortHandle::new_pair().0;
        strangers.resize(quiet, 0, &login, 0, LOGIN_BYTES);
        (1..100).for_each(|number| {
            strangers.resize(crowd, number, &AbortHandle::new_pair().0, 0, LOGIN_BYTES / 4)
        });
        assert_eq!((login.is_aborted(), strangers.held_bytes()), (false, 4 * LOGIN_BYTES));
    }
}
