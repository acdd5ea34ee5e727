//! Connections that have been accepted, and wait for their handshakes.
//!
//! Their sources take turns, so a crowd delays only those who come from where it does. A connection here holds a
//! descriptor and next to no memory.
//!
//! A source's oldest goes first. But once the line is longer than its clients' patience, each turn would come just as its
//! client gives up, and nobody would get in. So the turn of one that has gone passes to the source's newest. That delays
//! the others no more than if it had stayed. Only a few pass in a row, so a patient client is served once it is the oldest.
//!
//! Each arrival drops some that have gone. So however little time the host has for handshakes, those never fill the line.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{IpAddr, Ipv6Addr},
};

/// In a storm the oldest client is about to give up, so its handshake is wasted. With seven, that is one in eight.
const PASSED_PER_OLDEST: usize = 7;
/// So that the line is soon in order again once its clients have stopped giving up.
const MAX_SAVED_TURNS: usize = 64;
/// More than one, so that the line gains on any crowd.
pub(crate) const DROPPED_PER_ARRIVAL: usize = 2;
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
    /// They end with the source's queue.
    spare_turns: BTreeMap<Source, SpareTurns>,
    /// The sources, in the order of their turns.
    turns: VecDeque<Source>,
    waiting: usize,
    most: usize,
}

/// The turns of a source's clients that had gone.
#[derive(Default)]
struct SpareTurns {
    saved: usize,
    /// So many have gone to its newest since its oldest had one.
    passed_on: usize,
}

impl SpareTurns {
    /// Says whether the source's next turn is one of these.
    fn pass_on(&mut self) -> bool {
        let passes = self.saved > 0 && self.passed_on < PASSED_PER_OLDEST;
        (self.saved, self.passed_on) =
            if passes { (self.saved - 1, self.passed_on + 1) } else { (self.saved, 0) };
        passes
    }
}

impl<T> Lobby<T> {
    /// Past `most`, the source that has the most waiting loses its oldest.
    pub fn new(most: usize) -> Self {
        Self {
            queues: BTreeMap::new(),
            lengths: BTreeSet::new(),
            spare_turns: BTreeMap::new(),
            turns: VecDeque::new(),
            waiting: 0,
            most,
        }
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

    /// Takes out a source's oldest if that `has_gone`. It leaves the newest, and so the source keeps its place among the others.
    pub fn take_gone(&mut self, source: Source, has_gone: impl FnOnce(&mut T) -> bool) -> Option<T> {
        let queue = self.queues.get_mut(&source).filter(|queue| queue.len() > 1)?;
        has_gone(&mut queue[0]).then(|| {
            self.save_turn(source);
            self.take(source, VecDeque::pop_front)
        })
    }

    /// One of the source's clients seems to have given up, in the line or just after it.
    pub fn save_turn(&mut self, source: Source) {
        if self.queues.contains_key(&source) {
            let spare = self.spare_turns.entry(source).or_default();
            spare.saved = MAX_SAVED_TURNS.min(spare.saved + 1);
        }
    }

    /// A connection of the source whose turn it is.
    pub fn pop(&mut self) -> Option<(Source, T)> {
        let source = self.turns.pop_front()?;
        let is_passed_on = self.spare_turns.get_mut(&source).is_some_and(SpareTurns::pass_on);
        let connection =
            self.take(source, if is_passed_on { VecDeque::pop_back } else { VecDeque::pop_front });
        if self.queues.contains_key(&source) {
            self.turns.push_back(source);
        }
        Some((source, connection))
    }

    /// Drops the oldest connection of the source that has the most, and says whether there was one.
    pub fn close_one(&mut self) -> bool {
        let Some(&(length, source)) = self.lengths.last() else { return false };
        self.take(source, VecDeque::pop_front);
        if length == 1 {
            self.turns.retain(|waiting| *waiting != source);
        }
        true
    }

    fn take(&mut self, source: Source, end: fn(&mut VecDeque<T>) -> Option<T>) -> T {
        let queue = self.queues.get_mut(&source).expect("the source is waiting");
        self.lengths.remove(&(queue.len(), source));
        let connection = end(queue).expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&source);
            self.spare_turns.remove(&source);
        } else {
            self.lengths.insert((queue.len(), source));
        }
        self.waiting -= 1;
        connection
    }
}

#[cfg(test)]
mod tests {
    use std::{cmp::Reverse, collections::BinaryHeap, net::Ipv4Addr};

    use rand::{Rng, SeedableRng, rngs::StdRng};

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

    /// The milliseconds until 4,500 clients of so many `sources` are in, if that is under a minute. After its handshake,
    /// a client needs 50 ms more to log in. One that runs out of patience comes back within 100 ms.
    fn storm(seed: u64, sources: u32, handshake_micros: u64, patience_ms: u64) -> Option<u64> {
        let (mut lobby, mut random) = (Lobby::new(MAX_WAITING), StdRng::seed_from_u64(seed));
        let mut dials: BinaryHeap<_> =
            (0..4500).map(|client| Reverse((random.random_range(0..500_000), client))).collect();
        // When each try began, in microseconds, whose it is, and whether it has got in.
        let (mut tries, mut judged, mut admitted, mut now) = (Vec::<(u64, u32, bool)>::new(), 0, 0, 0);
        while admitted < 4500 && now < 60_000_000 {
            while let Some(&(began, client, is_in)) =
                tries.get(judged).filter(|it| it.0 + 1000 * patience_ms <= now)
            {
                let again = began + 1000 * patience_ms + random.random_range(0..100_000);
                dials.extend((!is_in).then_some(Reverse((again, client))));
                judged += 1;
            }
            while let Some(&Reverse((due, client))) = dials.peek().filter(|due| due.0.0 <= now) {
                dials.pop();
                let source = Source(Some(Ipv4Addr::from(client % sources).into()));
                lobby.push(source, tries.len());
                tries.push((due, client, false));
                for _ in 0..DROPPED_PER_ARRIVAL {
                    lobby.take_gone(source, |it| tries[*it].0 + 1000 * patience_ms <= now);
                }
            }
            now += 30;
            let gives_up = |number: usize| tries[number].0 + 1000 * patience_ms;
            let Some((_, number)) = lobby.pop().filter(|(_, it)| now < gives_up(*it)) else { continue };
            now += handshake_micros;
            tries[number].2 = now + 50_000 < gives_up(number);
            admitted += usize::from(tries[number].2);
        }
        (admitted == 4500).then_some(now / 1000)
    }

    #[test]
    fn clients_that_give_up_after_a_second_are_all_in_about_as_soon_as_patient_ones() {
        let cases = [(1, 1500); 4].into_iter().chain([(1, 8000), (20, 1500), (4500, 1500)]);
        for (seed, (sources, micros)) in (0..).zip(cases) {
            let (patient, hasty) =
                (storm(seed, sources, micros, 60_000).unwrap(), storm(seed, sources, micros, 1000));
            assert!(hasty.is_some_and(|hasty| hasty < patient * 3 / 2), "{hasty:?} against {patient}");
        }
    }

    /// B2120
    #[test]
    fn a_patient_client_gets_in_amid_a_crowd_that_keeps_hanging_up() {
        // In microseconds. The crowd dials every 200, and each of its clients stays for 100,000.
        const PATIENT: u64 = 1_000_000;
        let (mut lobby, mut dialled, mut now) = (Lobby::new(MAX_WAITING), 0, 0);
        loop {
            while dialled <= now {
                lobby.push(Source::default(), dialled);
                dialled += 200;
                for _ in 0..DROPPED_PER_ARRIVAL {
                    lobby.take_gone(Source::default(), |came| *came != PATIENT && *came + 100_000 <= now);
                }
            }
            now += 30;
            assert!(now < PATIENT + 150_000, "it waits about as long as the crowd's clients do");
            match lobby.pop() {
                Some((_, PATIENT)) => break,
                Some((_, came)) if now < came + 100_000 => now += 1500,
                _ => {}
            }
        }
    }

    #[test]
    fn a_source_whose_only_connection_is_closed_loses_its_turn() {
        let mut lobby = Lobby::new(MAX_WAITING);
        lobby.push(source("10.0.0.1"), ());
        assert!(lobby.close_one() && !lobby.close_one() && lobby.pop().is_none());
    }
}
