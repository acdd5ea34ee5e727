//! A generation's turn in a tick: whether it seals, waits, comes to rest or ends.

use std::time::{Duration, Instant};

use keelbox_machine::planted::{self, Bug};

use super::{
    Commit, Pipeline, Signer, Stage,
    requests::{Pause, Sealer},
};
use crate::tick::PROMPT_HOLDERS;

/// Commits of one tenant that may wait for their anchors. The next takes whatever arrives meanwhile, so a tenant's
/// commits grow with its load and with the disks' delay. With two, a write seldom waits for a sync before its own.
const MAX_UNSENT_COMMITS: usize = 2;
/// No commit is sealed while a larger one than this waits to be durable. Its tenant is busy, and gains more from
/// commits of twice the size than from starting one early.
pub(super) const MAX_OVERLAPPED_BYTES: u64 = 64 << 10;
/// A larger transaction does not ride. Every witness would write it, ahead of other hosts' anchors. A commit of several
/// may be as large as [`MAX_OVERLAPPED_BYTES`], or a busy tenant's would grow behind one bare commit, and all be bare.
pub(super) const MAX_RIDING_BYTES: u64 = 16 << 10;
/// A generation waits for no older thing than this in order to change committers.
pub(super) const LONGEST_LANDING: Duration = Duration::from_millis(250);

pub enum Turn {
    Nothing,
    /// Long transactions are kept out until [`Pipeline::end_turn`]. The signer is for the commit's anchor, unless an
    /// earlier commit has yet to get its own.
    Seal(Option<Signer>),
    /// A long transaction has come first, so the tick must leave the sealing to another thread.
    TooSlow,
    /// It has nothing left to wait for.
    End,
}

#[derive(Debug, PartialEq, Eq)]
pub enum AfterTurn {
    GoOn,
    /// A pause has come to rest.
    Rest,
    End,
}

/// When a generation can go to another committer. What is in flight is answered to the one that sent it.
#[derive(Debug, PartialEq, Eq)]
pub enum Leave {
    Now,
    /// Within about a round trip, if it starts nothing more.
    Soon,
    NotSoon,
}

impl<M> Pipeline<M> {
    pub fn begin_turn(&mut self, now: Instant) -> Turn {
        let may_seal = self.admission.sealer == Sealer::Nobody && self.may_seal();
        self.admission.is_held_up = self.has_stopped() || !self.gate.is_live() || !may_seal;
        if !self.gate.is_live() {
            let has_reads = !self.is_drained() || self.gate.wants_check() || !self.checks.is_empty();
            let is_waiting = self.awaits_last_answers(now) || self.gate.confirms_reads() && has_reads;
            return if is_waiting && !self.gate.is_abandoned() { Turn::Nothing } else { Turn::End };
        }
        if self.is_at_rest() {
            return if self.is_drained() { Turn::End } else { Turn::Nothing };
        }
        if !may_seal {
            return Turn::Nothing;
        }
        self.admission.is_finishing = self.has_stopped() && !self.gate.wants_check();
        if self.admission.has_long {
            return Turn::TooSlow;
        }
        self.admission.sealer = Sealer::Tick;
        Turn::Seal((self.covered == self.sealed).then(|| Signer(self.tip.clone())))
    }

    /// The turn's commit is left to another thread, and the next turn waits for [`end_turn`](Self::end_turn).
    pub fn seal_elsewhere(&mut self) {
        (self.admission.sealer, self.admission.is_finishing) = (Sealer::OtherThread, false);
    }

    /// Follows [`sealed`](Self::sealed), if there was anything to seal.
    pub fn end_turn(&mut self) -> AfterTurn {
        self.admission.sealer = Sealer::Nobody;
        let is_waiting = || [Stage::Holders, Stage::Ledger].into_iter().any(|it| self.oldest(it).is_some());
        if !self.admission.is_finishing || is_waiting() {
            AfterTurn::GoOn
        } else if self.is_drained() {
            AfterTurn::End
        } else {
            self.admission.pause = Pause::AtRest;
            AfterTurn::Rest
        }
    }

    /// Whether it should have another turn after any event.
    pub fn is_held_up(&self) -> bool {
        self.admission.is_held_up
    }

    pub(super) fn may_seal(&self) -> bool {
        self.uncovered().count() < MAX_UNSENT_COMMITS
            && self.uncovered().all(|commit| commit.bytes <= MAX_OVERLAPPED_BYTES)
    }

    /// When the first write into the next commit was applied, and how many transactions that has so far.
    pub fn open_writes(&self) -> Option<(Instant, u32)> {
        let writes = self.between(self.sealed, self.sealed + 1).next()?.writes.as_ref()?;
        Some((writes.first_applied, writes.transactions))
    }

    /// Whether the next commit may have cargo, as far as its size and the commits before it go.
    pub fn may_ride(&self, bytes: u64, now: Instant) -> bool {
        let is_first = self.tip.last.fence().is_some() && self.covered == self.sealed;
        let transactions = self.open_writes().map_or(1, |(_, transactions)| transactions);
        bytes <= MAX_OVERLAPPED_BYTES.min(MAX_RIDING_BYTES * u64::from(transactions))
            && (!is_first || planted::is_on(Bug::FirstAnchorRides))
            && self.are_holders_prompt(now)
    }

    pub fn are_holders_prompt(&self, now: Instant) -> bool {
        self.oldest(Stage::Holders).is_none_or(|sealed| now - sealed < PROMPT_HOLDERS)
    }

    /// Takes the next commit. Once the gate has closed, a commit must go nowhere: its writers may have been told
    /// already that it had no effect.
    pub fn sealed(&mut self, mut commit: Commit) {
        assert!(self.gate.is_live() && commit.version.number == self.sealed + 1, "commits come in order");
        commit.deadline = commit.deadline.into_iter().chain(self.presumed_until()).min();
        self.sealed += 1;
        self.entry(self.sealed).commit = Some(commit);
    }

    pub fn may_leave(&self, now: Instant) -> Leave {
        if self.is_shut() || !self.gate.is_live() || self.admission.sealer != Sealer::Nobody {
            return Leave::NotSoon;
        }
        match self.in_flight_since() {
            None => Leave::Now,
            Some(since) if now - since < LONGEST_LANDING => Leave::Soon,
            Some(_) => Leave::NotSoon,
        }
    }
}
