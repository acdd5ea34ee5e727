//! One generation's commits, from sealing to the ledger's verdict.
//!
//! Anchors travel in order without waiting for one another: each names the hash of the one before. The ledger's
//! answers must come in the order of the sends.

use std::{collections::VecDeque, time::Instant};

use keelbox_chain::{Head, Record, SigningKey, Version};

use crate::{Durable, Gate, Operation};

/// Commits of one tenant that may wait to be durable. The next takes whatever arrives meanwhile, so a tenant's
/// commits grow with its load and with the disks' delay. With two, a write seldom waits for a sync before its own.
const MAX_UNDURABLE_COMMITS: usize = 2;

/// What the ledger said of an anchor.
pub enum Verdict {
    Published,
    /// With the chain's head, if the ledger gave it.
    Rejected(Option<Head>),
    /// Its deadline passed before any send of it took its slot, so none will.
    Late,
}

/// Why a generation must end. Its gate has been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// A later generation owns the chain.
    Fenced,
    /// The anchor's fate is open, as an earlier send of it may yet land.
    Rejected,
    /// The anchor missed its deadline. Neither it nor a later one has taken effect.
    Late,
}

/// An anchor to send.
pub struct Outgoing {
    pub record: Record,
    /// The earliest deadline of the commits that it covers, in the ledger's milliseconds.
    pub deadline: Option<u64>,
}

/// What a pipeline is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Holders,
    Ledger,
}

/// An anchor that holds its slot.
pub struct Anchored {
    pub record: Record,
    /// When its first write was applied, and when that was sealed.
    pub applied: Instant,
    pub sealed: Instant,
    pub sent: Instant,
}

struct Commit {
    version: Version,
    deadline: Option<u64>,
    applied: Instant,
    sealed: Instant,
}

struct Anchor {
    anchored: Anchored,
    /// The oldest commit that no earlier anchor covers.
    first: u64,
    operation: Operation,
}

pub struct Pipeline {
    key: SigningKey,
    /// The head that the chain will have if every anchor sent lands.
    tip: Head,
    commits: VecDeque<Commit>,
    anchors: VecDeque<Anchor>,
    checks: VecDeque<(Operation, Instant)>,
}

impl Pipeline {
    /// Starts at a generation's fence.
    pub fn new(fence: Head, key: SigningKey) -> Self {
        let (commits, anchors, checks) = Default::default();
        Self { key, tip: fence, commits, anchors, checks }
    }

    pub fn may_seal(&self) -> bool {
        self.commits.len() < MAX_UNDURABLE_COMMITS
    }

    /// A commit was sealed `now`, whose first write was applied at `applied`.
    pub fn sealed(&mut self, version: Version, deadline: Option<u64>, applied: Instant, now: Instant) {
        self.commits.push_back(Commit { version, deadline, applied, sealed: now });
    }

    /// The anchor to send, if a commit has become durable and the gate is open. One anchor covers all that have.
    pub fn anchor(&mut self, gate: &mut Gate, durable: Durable, now: Instant) -> Option<Outgoing> {
        let newest = self.commits.iter().position(|commit| commit.version.number == durable.number())?;
        let operation = gate.begin_anchor(durable)?;
        let record = self.tip.anchor(self.commits[newest].version, &self.key);
        self.tip.advance(record.clone());
        let deadline = self.commits.range(..=newest).filter_map(|commit| commit.deadline).min();
        let Commit { version, applied, sealed, .. } = self.commits.drain(..=newest).next()?;
        let anchored = Anchored { record: record.clone(), applied, sealed, sent: now };
        self.anchors.push_back(Anchor { anchored, first: version.number, operation });
        Some(Outgoing { record, deadline })
    }

    /// Whether to send a check of the head, because a reply is waiting for one.
    pub fn check(&mut self, gate: &mut Gate, now: Instant) -> bool {
        gate.begin_check().map(|operation| self.checks.push_back((operation, now))).is_some()
    }

    /// Takes the answer to the oldest check: whether this generation is still the newest.
    pub fn confirmation(&mut self, gate: &mut Gate, is_newest: bool) {
        let (operation, _) = self.checks.pop_front().expect("each confirmation has its check");
        if is_newest {
            gate.confirmed(operation);
        } else {
            gate.close();
        }
    }

    /// Takes the verdict on the oldest anchor. It can be both anchored and the generation's last.
    pub fn verdict(&mut self, gate: &mut Gate, verdict: Verdict) -> (Option<Anchored>, Option<Failure>) {
        let Anchor { anchored, first, operation } =
            self.anchors.pop_front().expect("each verdict has its anchor");
        let (ours, mut failure) = (self.tip.generation().number, None);
        let holds_its_slot = match verdict {
            Verdict::Published => true,
            Verdict::Late => {
                gate.lost(first);
                failure = Some(Failure::Late);
                false
            }
            // A rejection alone proves nothing, as it may answer a resend. Where a successor's fence lies does.
            Verdict::Rejected(head) => {
                gate.close();
                let successor =
                    head.filter(|it| it.tenant() == self.tip.tenant() && it.generation().number > ours);
                failure = Some(if successor.is_some() { Failure::Fenced } else { Failure::Rejected });
                successor.is_some_and(|successor| {
                    let has_lost = successor.fence.slot() <= anchored.record.slot();
                    if has_lost {
                        gate.lost(first);
                    }
                    // Every slot between two neighbouring fences is the first one's.
                    !has_lost && successor.generation().number == ours + 1
                })
            }
        };
        if holds_its_slot {
            gate.anchored(operation, anchored.record.version().number);
        }
        (holds_its_slot.then_some(anchored), failure)
    }

    pub fn awaits_verdicts(&self) -> bool {
        !self.anchors.is_empty()
    }

    /// When the oldest thing that is awaited began.
    pub fn oldest(&self) -> Option<(Instant, Stage)> {
        let stages = [
            self.anchors.front().map(|anchor| (anchor.anchored.sent, Stage::Ledger)),
            self.checks.front().map(|&(_, sent)| (sent, Stage::Ledger)),
            self.commits.front().map(|commit| (commit.sealed, Stage::Holders)),
        ];
        stages.into_iter().flatten().min()
    }

    /// When the oldest sealed write that is not yet anchored was applied.
    pub fn oldest_write(&self) -> Option<Instant> {
        self.anchors.front().map(|it| it.anchored.applied).or(self.commits.front().map(|it| it.applied))
    }
}
