//! Which transactions may run, what their writes hold, and when their replies may leave.
//!
//! Nobody holds the pipeline while a transaction runs: one is counted in, and counted out again when it has its ticket.
//! So the committer never waits for one, and a drain still misses none.

use std::time::Instant;

use keelbox_chain::Version;

use super::{Entry, Pipeline, Writes};
use crate::{Arrival, Outcome, Published, Ticket};

/// What writes hold until their commit is released.
pub trait Memory {
    fn merge(&mut self, other: Self);
}

impl Memory for () {
    fn merge(&mut self, (): Self) {}
}

/// How far a drain that can be taken back has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Pause {
    #[default]
    None,
    Draining,
    /// Every request has its reply, and nothing is sealed.
    AtRest,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Sealer {
    #[default]
    Nobody,
    /// A long transaction must wait for it, or it would hold up every tenant's tick.
    Tick,
    OtherThread,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Admission {
    is_draining: bool,
    pub pause: Pause,
    /// Transactions that have been counted in and not out.
    running: usize,
    pub sealer: Sealer,
    /// A long transaction is running or about to. No other is counted in, as it would block its thread.
    pub has_long: bool,
    ended_longs: u64,
    /// Since when writes have been held back without a break.
    held_since: Option<Instant>,
    /// When the committer's last turn began, no more requests could come and none needed a check.
    pub is_finishing: bool,
    /// There is something to seal, or the generation is to end, as soon as the holders or the ledger allow.
    pub is_held_up: bool,
}

/// Why a transaction may not run now.
#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    Draining,
    BehindLong,
}

/// What a request is to be told.
#[derive(Debug, PartialEq, Eq)]
pub enum Reply {
    /// With a time of the ledger's that is no earlier than the request.
    Open(Published, u64),
    /// Any outcome of the gate's but an open one.
    Shut(Outcome),
}

impl<M> Pipeline<M> {
    /// Counts a transaction in. `is_long` is for the one that [runs alone](Self::begin_long).
    pub fn enter(&mut self, is_long: bool) -> Result<(), Refusal> {
        if self.is_shut() {
            return Err(Refusal::Draining);
        }
        if self.admission.has_long && !is_long {
            return Err(Refusal::BehindLong);
        }
        self.admission.running += 1;
        Ok(())
    }

    /// Counts one out.
    pub fn exit(&mut self) {
        self.admission.running -= 1;
    }

    /// The place at the gate of a transaction that wrote into version `saw`, and whether it was the first to.
    pub fn wrote(&mut self, saw: u64, memory: M, now: impl FnOnce() -> Instant) -> (Ticket, bool)
    where
        M: Memory,
    {
        let ticket = self.gate.admit(saw, true);
        if saw <= self.gate.released() {
            return (ticket, false);
        }
        self.admission.held_since = None;
        match &mut self.entry(saw).writes {
            Some(writes) => {
                writes.transactions += 1;
                writes.memory.merge(memory);
                (ticket, false)
            }
            vacant => {
                *vacant = Some(Writes { transactions: 1, first_applied: now(), memory });
                (ticket, true)
            }
        }
    }

    /// The place of one that saw version `saw` and wrote nothing.
    pub fn read(&mut self, saw: u64) -> Ticket {
        self.gate.admit(saw, false)
    }

    /// Asks for a confirmation for requests that have arrived and have yet to run.
    pub fn arrive(&mut self) -> Arrival {
        self.gate.arrive()
    }

    /// An early answer has taken `until` not to have passed. The next anchors and checks count only if they reach the
    /// ledger by then.
    pub fn presume(&mut self, until: u64) {
        let arrival = self.gate.arrive();
        match self.presumptions.back_mut().filter(|(newest, _)| *newest == arrival) {
            Some((_, earliest)) => *earliest = until.min(*earliest),
            None => self.presumptions.push_back((arrival, until)),
        }
    }

    pub(super) fn presumed_until(&self) -> Option<u64> {
        self.presumptions.iter().map(|&(_, until)| until).min()
    }

    /// A time of the ledger's by which the generation had begun.
    pub fn began_by(&self) -> u64 {
        self.began_by
    }

    /// A write that the gate denies is told so only once its commit is recorded as void.
    pub fn reply(&self, ticket: Ticket) -> Reply {
        let version = ticket.version();
        Reply::Shut(match self.gate.outcome(ticket) {
            Outcome::Open(proof) => return Reply::Open(proof, self.latest),
            Outcome::NotApplied if ticket.is_read() => Outcome::NotApplied,
            Outcome::NotApplied if self.to_void().any(|it| it.number == version) => {
                Outcome::AwaitVersion(version)
            }
            Outcome::NotApplied if version <= self.unvoided => Outcome::Unknown,
            other => other,
        })
    }

    /// A connection is held up until `version` is durable. False if that is no news.
    pub fn hurry(&mut self, version: u64) -> bool {
        let is_news = self.awaited < version;
        self.awaited = self.awaited.max(version);
        is_news
    }

    /// The commits that have left for the holders, and will never be anchored.
    pub fn to_void(&self) -> impl Iterator<Item = Version> {
        let versions = self.between(self.released, self.sealed).filter_map(Entry::unvoided);
        versions.filter(|it| self.gate.has_given_up(it.number))
    }

    /// The holders have been asked to record these as void, and enough of them have if it `is_certain`.
    pub fn voided(&mut self, commits: &[Version], is_certain: bool) {
        for version in commits {
            self.entry(version.number).is_void = true;
            if !is_certain {
                self.unvoided = version.number;
            }
        }
    }

    /// Whether some write or commit is still waiting for its holders.
    pub fn awaits_holders(&self) -> bool {
        let mut held = self.between(self.gate.past_holders(), u64::MAX);
        held.any(|entry| entry.writes.is_some() || entry.unvoided().is_some())
    }

    /// When the oldest write that awaits its release was applied.
    pub fn oldest_pending(&self) -> Option<Instant> {
        self.between(self.released, u64::MAX).find_map(|entry| Some(entry.writes.as_ref()?.first_applied))
    }

    /// Since when writes have been held back. The next write ends that.
    pub fn held_since(&self) -> Option<Instant> {
        self.admission.held_since
    }

    pub fn held_since_mut(&mut self) -> &mut Option<Instant> {
        &mut self.admission.held_since
    }

    /// Counts no more transactions in.
    pub fn drain(&mut self) {
        self.admission.is_draining = true;
    }

    /// The same, until [`resume`](Self::resume).
    pub fn pause(&mut self) {
        self.admission.pause = Pause::Draining;
    }

    pub fn resume(&mut self) {
        (self.admission.pause, self.admission.held_since) = (Pause::None, None);
    }

    pub fn is_shut(&self) -> bool {
        self.admission.is_draining || self.admission.pause != Pause::None
    }

    /// No more transactions will run, and each that has run has its ticket.
    pub fn is_drained(&self) -> bool {
        self.admission.is_draining && self.admission.running == 0
    }

    /// The same, though it may only be for a pause.
    pub fn has_stopped(&self) -> bool {
        self.is_shut() && self.admission.running == 0
    }

    /// It is paused, every request has its reply, and nothing is sealed.
    pub fn is_at_rest(&self) -> bool {
        self.admission.pause == Pause::AtRest
    }

    /// Keeps other transactions out. The long one may run once the pipeline [is still](Self::is_still).
    pub fn begin_long(&mut self) {
        self.admission.has_long = true;
    }

    pub fn end_long(&mut self) {
        self.admission.has_long = false;
        self.admission.ended_longs += 1;
    }

    /// The number of the long transaction that is running or about to.
    pub fn long(&self) -> Option<u64> {
        self.admission.has_long.then_some(self.admission.ended_longs)
    }

    pub fn is_still(&self) -> bool {
        self.admission.running == 0 && self.admission.sealer != Sealer::Tick
    }
}

impl<M> Entry<M> {
    fn unvoided(&self) -> Option<Version> {
        self.commit.as_ref().filter(|_| !self.is_void).map(|commit| commit.version)
    }
}
