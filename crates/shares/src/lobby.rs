//! Connections that have been accepted, and wait for their handshakes.
//!
//! Their sources take turns, so a crowd delays only those who come from where it does. A connection here holds a
//! descriptor and next to no memory.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{IpAddr, Ipv6Addr},
};

/// For each port. Twice a tenant's connections, since they may all come at once.
pub(crate) const MAX_WAITING: usize = 8192;

/// Where a connection comes from, if that is known. The host may lie, but it can hold up any client anyway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source(Option<IpAddr>);

impl Source {
    /// One machine can use a whole IPv6 subnet.
    pub fn new(address: Option<IpAddr>) -> Self {
        Self(address.map(|address| match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        }))
    }
}

pub(crate) struct Lobby<T> {
    /// Oldest first. None is empty.
    queues: BTreeMap<Source, VecDeque<T>>,
    /// Each queue's length.
    lengths: BTreeSet<(usize, Source)>,
    /// The sources, in the order of their turns.
    turns: VecDeque<Source>,
    waiting: usize,
    most: usize,
}

impl<T> Lobby<T> {
    /// Past `most`, the source that has the most waiting loses its oldest.
    pub fn new(most: usize) -> Self {
        Self { queues: BTreeMap::new(), lengths: BTreeSet::new(), turns: VecDeque::new(), waiting: 0, most }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    pub fn push(&mut self, source: Source, connection: T) {
        let queue = self.queues.entry(source).or_default();
        if !self.lengths.remove(&(queue.len(), source)) {
            self.turns.push_back(source);
        }
        queue.push_back(connection);
        self.lengths.insert((queue.len(), source));
        self.waiting += 1;
        if self.waiting > self.most {
            self.close_one();
        }
    }

    /// The oldest connection of the source whose turn it is.
    pub fn pop(&mut self) -> Option<(Source, T)> {
        let source = self.turns.pop_front()?;
        let connection = self.take_oldest(source);
        if self.queues.contains_key(&source) {
            self.turns.push_back(source);
        }
        Some((source, connection))
    }

    /// Drops the oldest connection of the source that has the most, and says whether there was one.
    pub fn close_one(&mut self) -> bool {
        let Some(&(length, source)) = self.lengths.last() else { return false };
        self.take_oldest(source);
        if length == 1 {
            self.turns.retain(|waiting| *waiting != source);
        }
        true
    }

    fn take_oldest(&mut self, source: Source) -> T {
        let queue = self.queues.get_mut(&source).expect("the source is waiting");
        self.lengths.remove(&(queue.len(), source));
        let connection = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&source);
        } else {
            self.lengths.insert((queue.len(), source));
        }
        self.waiting -= 1;
        connection
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(address: &str) -> Source {
        Source::new(Some(address.parse().unwrap()))
    }

    #[test]
    fn a_crowd_neither_delays_nor_displaces_another_source() {
        let (mut lobby, quiet) = (Lobby::new(MAX_WAITING), source("::ffff:10.0.0.1"));
        for number in 1..=2 * MAX_WAITING {
            lobby.push(source(&format!("2001:db8::{number:x}")), number);
            if number == MAX_WAITING / 2 {
                lobby.push(quiet, 0);
            }
        }
        let order: Vec<_> = std::iter::from_fn(|| lobby.pop()).collect();
        assert_eq!((order.len(), order[1]), (MAX_WAITING, (source("10.0.0.1"), 0)));
        assert_eq!((order[0].1, order[2].1), (MAX_WAITING + 2, MAX_WAITING + 3));
    }

    #[test]
    fn a_source_whose_only_connection_is_closed_loses_its_turn() {
        let mut lobby = Lobby::new(MAX_WAITING);
        lobby.push(source("10.0.0.1"), ());
        assert!(lobby.close_one() && !lobby.close_one() && lobby.pop().is_none());
    }
}
