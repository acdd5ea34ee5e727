//! What this host makes of its neighbours' heartbeats. No I/O.
//!
//! Silence is counted only while this process is really listening, so its own pause makes nobody look dead. The
//! time-out follows the longest gaps that live hosts have lately shown, so a starved machine or a lossy network
//! stretches it. Nothing here decides safety: a wrong guess costs a fence.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{HostName, Owner, RunId};
use keelbox_machine::{Clock, Moment};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::calls::Status;

/// How often a host tells its watchers how it is, and the clock of this module ticks.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(100);
/// The least and the most silence that counts as a hang. The least outlasts one lost packet's retransmission.
const TIMEOUT: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(5));
/// A gap of more than this many time-outs was an outage, and says nothing of how late a live host can be.
const OUTAGE_TIMEOUTS: u32 = 4;
/// The longest gap is forgotten by one part in this many each tick, which halves it in 20 s.
const GAP_MEMORY_TICKS: u32 = 300;

/// A port of a host. A clone has the same name and another address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Endpoint {
    pub host: HostName,
    pub address: String,
}

impl From<&Owner> for Endpoint {
    fn from(owner: &Owner) -> Self {
        Self { host: owner.host.clone(), address: owner.address.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub run: RunId,
    pub status: Status,
    /// The ledger groups whose leaders have stopped answering it, and for how long it has been cut off from each.
    pub deaf: Vec<(usize, Duration)>,
    /// The neighbours that it has stopped hearing, and for how long.
    pub misses: Vec<(Endpoint, Duration)>,
}

impl Heartbeat {
    /// Whether its sender reports no trouble with any link.
    pub fn is_calm(&self) -> bool {
        self.deaf.is_empty() && self.misses.is_empty()
    }

    /// For how long its sender has not heard a ledger group, if it has stopped.
    pub fn deafness(&self, group: usize) -> Option<Duration> {
        self.deaf.iter().find(|(deaf_to, _)| *deaf_to == group).map(|(_, length)| *length)
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Opinion<'a> {
    /// This run has been heard without a break for this long.
    Alive(&'a Heartbeat, Duration),
    /// It has been watched for less than the time-out, and not heard.
    Unknown,
    /// Nothing has come for this long, which is past the time-out.
    Silent(Duration),
    /// Its port has been refusing connections for this long.
    Closed(Duration),
}

impl Opinion<'_> {
    /// For how long the neighbour has been out of reach, if it is.
    pub fn missed_for(self) -> Option<Duration> {
        match self {
            Self::Silent(length) | Self::Closed(length) => Some(length),
            Self::Alive(..) | Self::Unknown => None,
        }
    }
}

#[derive(Default)]
struct Neighbour {
    last: Option<Heartbeat>,
    /// When it was last heard, or else first watched.
    heard_at: Moment,
    alive_since: Moment,
    closed_since: Option<Moment>,
    /// From then to the latest refusal.
    refused_for: Duration,
    /// The most tenants that this run has served, and when it came to that.
    most_owned: (usize, Moment),
}

pub(crate) struct Liveness {
    me: Endpoint,
    clock: Clock,
    longest_gap: Duration,
    neighbours: BTreeMap<Endpoint, Neighbour>,
}

impl Liveness {
    pub fn new(me: Endpoint, now: Instant) -> Self {
        Self {
            me,
            clock: Clock::new(HEARTBEAT, now),
            longest_gap: Duration::ZERO,
            neighbours: BTreeMap::new(),
        }
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    pub fn tick(&mut self, now: Instant) {
        self.longest_gap -= self.longest_gap / GAP_MEMORY_TICKS;
        // If this process runs late, so do others on a machine like it.
        self.note_gap(self.clock.since_tick(now));
        self.clock.tick(now);
    }

    pub fn timeout(&self) -> Duration {
        (self.longest_gap * 2).clamp(TIMEOUT.0, TIMEOUT.1)
    }

    /// A connection or a dial that is silent for this long is started afresh, as TCP would be slow to recover.
    pub fn outage(&self) -> Duration {
        self.timeout() * OUTAGE_TIMEOUTS
    }

    fn note_gap(&mut self, gap: Duration) {
        if gap < self.outage() {
            self.longest_gap = self.longest_gap.max(gap);
        }
    }

    /// Keeps track of exactly these neighbours. Returns whether they are others than before.
    pub fn watch(&mut self, endpoints: &BTreeSet<Endpoint>, now: Instant) -> bool {
        let (at, is_news) = (self.clock.read(now), !self.neighbours.keys().eq(endpoints));
        self.neighbours.retain(|endpoint, _| endpoints.contains(endpoint));
        for endpoint in endpoints {
            self.neighbours
                .entry(endpoint.clone())
                .or_insert(Neighbour { heard_at: at, ..Neighbour::default() });
        }
        is_news
    }

    /// The ports of a host that are watched whichever the ledger lists. One that answers may be a clone's, which may take
    /// its tenants back. The one that answered last stays until another does, since the listed one may be a lost clone's.
    pub fn proven_ports(&self, host: &HostName, now: Instant) -> impl Iterator<Item = &Endpoint> {
        let alive = self
            .opinions(now)
            .filter(move |(port, it)| port.host == *host && matches!(it, Opinion::Alive(..)));
        alive.map(|(port, _)| port).chain(self.last_heard(host).map(|(port, _)| port))
    }

    fn last_heard(&self, host: &HostName) -> Option<(&Endpoint, &Neighbour)> {
        let heard = self.neighbours.iter().filter(|(port, it)| port.host == *host && it.last.is_some());
        heard.max_by_key(|(_, it)| it.heard_at)
    }

    /// What a host said when it was last heard, however long ago.
    pub fn last_word(&self, host: &HostName) -> Option<&Status> {
        Some(&self.last_heard(host)?.1.last.as_ref()?.status)
    }

    /// Since the process at this port last came to serve more tenants than ever.
    pub fn since_last_boot(&self, port: &Endpoint, now: Instant) -> Duration {
        self.clock.read(now) - self.neighbours.get(port).map_or(Moment::START, |it| it.most_owned.1)
    }

    pub fn heard(&mut self, from: &Endpoint, heartbeat: Heartbeat, now: Instant) {
        let (at, timeout) = (self.clock.read(now), self.timeout());
        let Some(neighbour) = self.neighbours.get_mut(from) else { return };
        let gap = at - std::mem::replace(&mut neighbour.heard_at, at);
        let (run, owned) = (heartbeat.run, heartbeat.status.owned);
        let is_same_run = neighbour.last.replace(heartbeat).is_some_and(|last| last.run == run);
        if neighbour.closed_since.take().is_some() || !is_same_run || gap >= timeout {
            neighbour.alive_since = at;
        }
        if !is_same_run || owned > neighbour.most_owned.0 {
            neighbour.most_owned = (owned, at);
        }
        if is_same_run {
            self.note_gap(gap);
        }
    }

    /// A dial that `began` then was turned away.
    pub fn refused(&mut self, by: &Endpoint, began: Instant, now: Instant) {
        let at = self.clock.read(now);
        let Some(neighbour) = self.neighbours.get_mut(by) else { return };
        // The refusal may have been long on its way, and the port have opened since.
        neighbour.refused_for = (at - *neighbour.closed_since.get_or_insert(at)).saturating_sub(now - began);
    }

    /// The time from a closed port's first refusal to its latest. It may have opened again since.
    pub fn refused_for(&self, by: &Endpoint) -> Duration {
        self.neighbours.get(by).map_or(Duration::ZERO, |it| it.refused_for)
    }

    pub fn opinion(&self, of: &Endpoint, now: Instant) -> Opinion<'_> {
        let (at, Some(neighbour)) = (self.clock.read(now), self.neighbours.get(of)) else {
            return Opinion::Unknown;
        };
        match (neighbour.closed_since, &neighbour.last) {
            (Some(since), _) => Opinion::Closed(at - since),
            _ if at - neighbour.heard_at >= self.timeout() => Opinion::Silent(at - neighbour.heard_at),
            (_, Some(heartbeat)) => Opinion::Alive(heartbeat, at - neighbour.alive_since),
            (_, None) => Opinion::Unknown,
        }
    }

    /// The opinion of a host's port that is alive, or else of any.
    pub fn opinion_of_host(&self, host: &HostName, now: Instant) -> Opinion<'_> {
        let ports = self.neighbours.keys().filter(|endpoint| endpoint.host == *host);
        let opinions = ports.map(|endpoint| self.opinion(endpoint, now));
        opinions.min_by_key(|opinion| opinion.missed_for()).unwrap_or(Opinion::Unknown)
    }

    pub fn opinions(&self, now: Instant) -> impl Iterator<Item = (&Endpoint, Opinion<'_>)> {
        self.neighbours.keys().map(move |endpoint| (endpoint, self.opinion(endpoint, now)))
    }

    /// Whether no port of a host has been heard for half the time-out.
    pub fn is_late(&self, host: &HostName, now: Instant) -> bool {
        let heard = self.neighbours.iter().filter(|(port, _)| port.host == *host).map(|(_, it)| it.heard_at);
        heard.max().is_some_and(|at| self.clock.read(now) - at >= self.timeout() / 2)
    }

    /// Whether this process has ever heard that host.
    pub fn has_heard(&self, host: &HostName) -> bool {
        self.last_heard(host).is_some()
    }

    pub fn misses(&self, now: Instant) -> Vec<(Endpoint, Duration)> {
        self.opinions(now).filter_map(|(endpoint, it)| Some((endpoint.clone(), it.missed_for()?))).collect()
    }

    /// Whether a port's host runs at another. An old fence can name a port for ever, so missing that is not missing the host.
    pub fn is_left(&self, port: &Endpoint, now: Instant) -> bool {
        let is_alive = |opinion| matches!(opinion, Opinion::Alive(..));
        let runs = port.host == self.me.host || is_alive(self.opinion_of_host(&port.host, now));
        runs && *port != self.me && !is_alive(self.opinion(port, now))
    }

    /// For how long a heartbeat's sender has missed `host`, if it has.
    pub fn missed_by(&self, heartbeat: &Heartbeat, host: &HostName, now: Instant) -> Option<Duration> {
        let missed = heartbeat.misses.iter().find(|(port, _)| port.host == *host && !self.is_left(port, now));
        missed.map(|(_, length)| *length)
    }

    /// The neighbours, if each is either out of reach or says that this host is.
    pub fn all_parted(&self, now: Instant) -> Option<Vec<HostName>> {
        let parted = |(port, opinion): (&Endpoint, Opinion)| {
            let length = match opinion {
                Opinion::Alive(heartbeat, _) => self.missed_by(heartbeat, &self.me.host, now),
                other => other.missed_for(),
            };
            length.map(|_| port.host.clone())
        };
        let neighbours = self.opinions(now).filter(|(port, _)| !self.is_left(port, now));
        neighbours.map(parted).collect::<Option<Vec<_>>>().filter(|hosts| !hosts.is_empty())
    }

    /// Whether any neighbour is late, so that a time-out may be about to run out.
    pub fn is_uneasy(&self, now: Instant) -> bool {
        let at = self.clock.read(now);
        self.neighbours.values().any(|it| (HEARTBEAT * 2..self.timeout() * 4).contains(&(at - it.heard_at)))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn endpoint(number: u8) -> Endpoint {
        Endpoint { host: format!("host-{number}").parse().unwrap(), address: format!("{number}:1") }
    }

    pub fn heartbeat(run: u8) -> Heartbeat {
        let status = Status { willing: true, ..Status::default() };
        Heartbeat { run: RunId([run; 16]), status, deaf: Vec::new(), misses: Vec::new() }
    }

    /// A host that watches hosts 0 to `count - 1`, and the time.
    pub struct Watcher(pub Liveness, pub Instant);

    impl Watcher {
        pub fn new(count: u8) -> Self {
            let now = Instant::now();
            let mut liveness = Liveness::new(endpoint(count), now);
            liveness.watch(&(0..count).map(endpoint).collect(), now);
            Self(liveness, now)
        }

        /// Passes `ticks`, in each of which these hosts send these heartbeats.
        pub fn hear(&mut self, ticks: u32, from: &[(u8, Heartbeat)]) {
            for _ in 0..ticks {
                self.1 += HEARTBEAT;
                self.0.tick(self.1);
                from.iter()
                    .for_each(|(host, heartbeat)| self.0.heard(&endpoint(*host), heartbeat.clone(), self.1));
            }
        }

        fn is_silent(&self) -> bool {
            matches!(self.0.opinion(&endpoint(0), self.1), Opinion::Silent(_))
        }
    }

    #[test]
    fn a_refusal_that_arrives_late_says_nothing_of_the_time_between() {
        let Watcher(mut liveness, start) = Watcher::new(1);
        let at = |millis| start + Duration::from_millis(millis);
        liveness.refused(&endpoint(0), at(0), at(5));
        liveness.refused(&endpoint(0), at(10), at(95));
        assert_eq!(liveness.refused_for(&endpoint(0)), Duration::from_millis(5));
    }

    #[test]
    fn only_a_port_that_its_host_has_not_left_makes_that_host_missed() {
        let (me, length) = (endpoint(1), Duration::from_secs(2));
        let old = |number| Endpoint { address: "old:1".into(), ..endpoint(number) };
        let missing = |port| Heartbeat { misses: vec![(port, length)], ..heartbeat(0) };
        let mut watcher = Watcher::new(1);
        watcher.0.watch(&[old(1)].into(), watcher.1);
        watcher.hear(10, &[]);
        assert_eq!(watcher.0.all_parted(watcher.1), None);

        watcher.0.watch(&[endpoint(0), old(0), old(1)].into(), watcher.1);
        for (missed, is_parted) in [(old(1), false), (me, true)] {
            watcher.hear(10, &[(0, missing(missed))]);
            assert_eq!(watcher.0.all_parted(watcher.1), is_parted.then(|| vec![endpoint(0).host]));
        }
        let is_missed = |it: &Watcher| it.0.missed_by(&missing(old(0)), &old(0).host, it.1).is_some();
        assert!(!is_missed(&watcher));
        watcher.hear(10, &[]);
        assert!(is_missed(&watcher));
    }

    #[test]
    fn the_port_that_answered_last_is_watched_until_another_does() {
        let (mut watcher, clone) = (Watcher::new(1), Endpoint { address: "clone:1".into(), ..endpoint(0) });
        let proven = |it: &Watcher| BTreeSet::from_iter(it.0.proven_ports(&clone.host, it.1).cloned());
        watcher.0.watch(&[endpoint(0), clone.clone()].into(), watcher.1);
        watcher.hear(10, &[(0, heartbeat(0))]);
        watcher.hear(100, &[]);
        assert_eq!(proven(&watcher), [endpoint(0)].into());
        watcher.0.heard(&clone, heartbeat(1), watcher.1);
        assert_eq!(proven(&watcher), [clone.clone()].into());
    }

    #[test]
    fn a_pause_of_this_process_makes_nobody_silent() {
        let mut watcher = Watcher::new(1);
        watcher.hear(10, &[(0, heartbeat(0))]);
        watcher.1 += Duration::from_secs(60);
        watcher.hear(1, &[]);
        assert!(!watcher.is_silent());
        watcher.hear(3, &[]);
        assert!(watcher.is_silent());
    }

    #[test]
    fn late_heartbeats_stretch_the_timeout_for_a_while_and_an_outage_does_not() {
        let mut watcher = Watcher::new(1);
        for (silent_ticks, stretches) in [(50, false), (5, true)] {
            watcher.hear(10, &[(0, heartbeat(0))]);
            watcher.hear(silent_ticks, &[]);
            watcher.hear(1, &[(0, heartbeat(0))]);
            assert_eq!(watcher.0.timeout() > Duration::from_secs(1), stretches);
        }
        watcher.hear(600, &[(0, heartbeat(0))]);
        assert_eq!(watcher.0.timeout(), TIMEOUT.0);
    }
}
