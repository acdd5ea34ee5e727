//! Whom a leader has heard from during its tenure. No I/O.
//!
//! Silence only suggests a takeover: the fence decides it. But a wrong suggestion moves tenants for nothing, so:
//!
//! - The clock runs only while the leader is really listening.
//! - An **outage** is a time in which the group had no leader, or its leader heard no host at all. Hosts come back
//!   from one at different moments, the later the longer it was. So no silence from before it counts, and none
//!   after it until as long again has passed.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{HostName, Owner, RunId};
use keelbox_ledger_client::{HostInfo, RunState, Ties};

use crate::protocol::{HEARTBEAT, QUIET_HOST};

/// A host that is well is heard more often than this.
const LONGEST_QUIET: Duration = HEARTBEAT.saturating_mul(3);
/// By this long after an outage, every host has given up its stalled link or has been heard on it.
pub(super) const MAX_GRACE: Duration = Duration::from_secs(3);
/// A host counts as cloned for this long after two of its runs were heard together. It reads the list more often than that.
const CLONED_FOR: Duration = Duration::from_secs(3);
/// A run that has been silent for this long is forgotten, and then counts as silent for the whole tenure.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

pub(super) struct Presence {
    now: Duration,
    /// When any host was last heard, when the last outage ended, and when its grace does.
    heard: Duration,
    resumed: Duration,
    grace_ends: Duration,
    runs: BTreeMap<RunId, Run>,
    hosts: BTreeMap<HostName, Host>,
    /// Counts the changes to the list of hosts.
    changes: u64,
}

struct Run {
    heard: Duration,
    /// The link on which it was last heard, until that is hung up.
    link: Option<u64>,
}

struct Host {
    owner: Owner,
    heard: Duration,
    /// When another run than the owner was last heard, and until when the two count as running together.
    other_heard: Option<Duration>,
    cloned_until: Duration,
    /// Whether it is quiet and whether cloned, as of change number `changed`.
    shown: (bool, bool),
    changed: u64,
    ties: Option<Ties>,
}

impl Presence {
    /// `outage` is for how long the group had no leader.
    pub fn new(outage: Duration) -> Self {
        let (now, grace_ends) = (MAX_GRACE, MAX_GRACE + outage.min(MAX_GRACE));
        let (runs, hosts) = Default::default();
        Self { now, heard: now, resumed: now, grace_ends, runs, hosts, changes: 0 }
    }

    /// Ends a tick, during which the leader listened for `listened`.
    pub fn tick(&mut self, listened: Duration) {
        let before = self.now;
        self.now += listened;
        if self.now.as_secs() / 60 != before.as_secs() / 60 {
            self.runs.retain(|_, run| self.now - run.heard < FORGET_AFTER);
        }
        for host in self.hosts.values_mut() {
            let state = (self.now - host.heard >= QUIET_HOST, self.now < host.cloned_until);
            if host.shown != state {
                self.changes += 1;
                (host.shown, host.changed) = (state, self.changes);
            }
        }
    }

    pub fn hear(&mut self, owner: &Owner, link: u64) {
        let now = self.now;
        if self.is_outage() {
            self.grace_ends = self.grace_ends.max(now) + (now - self.heard);
            (self.grace_ends, self.resumed) = (self.grace_ends.min(now + MAX_GRACE), now);
        }
        self.heard = now;
        self.runs.insert(owner.run, Run { heard: now, link: Some(link) });
        let is_alive = |run: &Run| run.link.is_some() && now - run.heard <= LONGEST_QUIET;
        match self.hosts.get_mut(&owner.host) {
            Some(host) if host.owner.run == owner.run => {
                if host.other_heard.take().is_some_and(|heard| now - heard <= LONGEST_QUIET) {
                    host.cloned_until = now + CLONED_FOR;
                }
                host.heard = now;
            }
            Some(host) if self.runs.get(&host.owner.run).is_some_and(is_alive) => {
                (host.heard, host.other_heard) = (now, Some(now));
            }
            _ => {
                self.changes += 1;
                let (other_heard, cloned_until, shown) = Default::default();
                let (name, owner, changed) = (owner.host.clone(), owner.clone(), self.changes);
                self.hosts.insert(
                    name,
                    Host { owner, heard: now, other_heard, cloned_until, shown, changed, ties: None },
                );
            }
        }
    }

    /// Lists a host that only a follower has heard, so that the others learn where to ask it.
    pub fn hear_of(&mut self, owner: &Owner) {
        if !self.hosts.contains_key(&owner.host) {
            self.hear(owner, u64::MAX);
        }
    }

    /// Of a host's two runs, only the one that is listed speaks for it.
    pub fn note_ties(&mut self, owner: &Owner, ties: Ties) {
        if let Some(host) = self.hosts.get_mut(&owner.host)
            && host.owner.run == owner.run
            && host.ties.as_ref() != Some(&ties)
        {
            self.changes += 1;
            (host.ties, host.changed) = (Some(ties), self.changes);
        }
    }

    /// The run's end has closed `link`. After a silence that proves nothing: it may have given the link up.
    pub fn hung_up(&mut self, run: &RunId, link: u64) {
        if let Some(run) = self.runs.get_mut(run).filter(|run| self.now - run.heard <= LONGEST_QUIET) {
            run.link.take_if(|last| *last == link);
        }
    }

    pub fn hosts(&self) -> impl Iterator<Item = &HostName> {
        self.hosts.keys()
    }

    pub fn run_state(&self, run: &RunId) -> RunState {
        let run = self.runs.get(run);
        RunState {
            silence: self.silence(run.map(|run| run.heard)),
            hung_up: run.is_some_and(|run| run.link.is_none()),
        }
    }

    pub fn host_silence(&self, host: &HostName) -> Duration {
        self.silence(self.hosts.get(host).map(|host| host.heard))
    }

    fn is_outage(&self) -> bool {
        self.now - self.heard > LONGEST_QUIET
    }

    fn silence(&self, heard: Option<Duration>) -> Duration {
        let since = heard.filter(|&heard| heard >= self.resumed).unwrap_or(self.grace_ends);
        if self.is_outage() { Duration::ZERO } else { self.now.saturating_sub(since) }
    }

    /// The number of the newest change, and the hosts that have changed since number `known`. Their silence is
    /// plain, with no grace, and the state's marks are left to the reader.
    pub fn hosts_since(&self, known: u64) -> (u64, Vec<HostInfo>) {
        let info = |host: &Host| HostInfo {
            owner: host.owner.clone(),
            silence: self.now - host.heard,
            draining: false,
            revoked: false,
            cloned: host.shown.1,
            ties: host.ties.clone(),
        };
        let hosts = self.hosts.values().take(if known < self.changes { usize::MAX } else { 0 });
        (self.changes, hosts.filter(|host| host.changed > known).map(info).collect())
    }
}
