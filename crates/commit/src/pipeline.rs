//! One generation's commits, from sealing to the ledger's verdict.
//!
//! Anchors travel in order without waiting for one another: each names the hash of the one before. The ledger's
//! answers of each kind must come in the order of the sends.

use std::{collections::VecDeque, ops::DerefMut, time::Instant};

use keelbox_chain::{Head, Record, SigningKey, Version};

use crate::{Durable, Gate, Operation};

/// Commits of one tenant that may wait to be durable. The next takes whatever arrives meanwhile, so a tenant's
/// commits grow with its load and with the disks' delay. With two, a write seldom waits for a sync before its own.
const MAX_UNDURABLE_COMMITS: usize = 2;
/// No commit is sealed while a larger one than this waits to be durable. Its tenant is busy, and gains more from
/// commits of twice the size than from starting one early.
const MAX_OVERLAPPED_BYTES: u64 = 64 << 10;

/// What the ledger said of an anchor.
pub enum Verdict {
    Published,
    /// With the chain's head, if the ledger gave it.
    Rejected(Option<Head>),
    /// Its deadline passed before any send of it took its slot, so none will.
    Late,
    /// It holds its slot, but nothing shows that it came by its deadline.
    Overdue,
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
    /// The earliest deadline of the unpublished commits, in the ledger's milliseconds. The ledger may take this anchor
    /// without those before it, and it then publishes their commits too.
    pub deadline: Option<u64>,
}

/// What a pipeline is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    bytes: u64,
    deadline: Option<u64>,
    applied: Instant,
    sealed: Instant,
}

struct Anchor {
    anchored: Anchored,
    /// The oldest commit that no earlier anchor covers.
    first: u64,
    operation: Operation,
    /// The earliest of the commits from `first` on.
    deadline: Option<u64>,
}

pub struct Pipeline {
    key: SigningKey,
    /// The head that the chain will have if every anchor sent lands.
    tip: Head,
    commits: VecDeque<Commit>,
    anchors: VecDeque<Anchor>,
    checks: VecDeque<(Operation, Instant)>,
    /// An anchor was overdue, so no later one may release its writes.
    is_overdue: bool,
}

impl Pipeline {
    /// Starts at a generation's fence.
    pub fn new(fence: Head, key: SigningKey) -> Self {
        Self {
            key,
            tip: fence,
            commits: VecDeque::new(),
            anchors: VecDeque::new(),
            checks: VecDeque::new(),
            is_overdue: false,
        }
    }

    pub fn may_seal(&self) -> bool {
        self.commits.len() < MAX_UNDURABLE_COMMITS
            && self.commits.iter().all(|commit| commit.bytes <= MAX_OVERLAPPED_BYTES)
    }

    /// A commit was sealed `now`, whose first write was applied at `applied`.
    pub fn sealed(
        &mut self,
        version: Version,
        bytes: u64,
        deadline: Option<u64>,
        applied: Instant,
        now: Instant,
    ) {
        self.commits.push_back(Commit { version, bytes, deadline, applied, sealed: now });
    }

    /// The anchor to send, if a commit has become durable and the gate is open. One anchor covers all that have.
    ///
    /// The gate is let go before the anchor is signed, so a caller may pass a lock's guard.
    pub fn anchor(
        &mut self,
        mut gate: impl DerefMut<Target = Gate>,
        durable: Durable,
        now: Instant,
    ) -> Option<Outgoing> {
        let newest = self.commits.iter().position(|commit| commit.version.number == durable.number())?;
        let operation = gate.begin_anchor(durable)?;
        drop(gate);
        let record = self.tip.anchor(self.commits[newest].version, &self.key);
        self.tip.advance(record.clone());
        let deadline = self.commits.range(..=newest).filter_map(|commit| commit.deadline).min();
        let Commit { version, applied, sealed, .. } = self.commits.drain(..=newest).next()?;
        let anchored = Anchored { record: record.clone(), applied, sealed, sent: now };
        self.anchors.push_back(Anchor { anchored, first: version.number, operation, deadline });
        Some(Outgoing { record, deadline: self.anchors.iter().filter_map(|anchor| anchor.deadline).min() })
    }

    /// Whether a check of the head is to be sent, since a reply is waiting for one.
    pub fn check(&mut self, gate: &mut Gate, now: Instant) -> bool {
        gate.begin_check().inspect(|&check| self.checks.push_back((check, now))).is_some()
    }

    /// Takes the answer to the oldest check: whether this generation is still the newest.
    pub fn confirmation(&mut self, gate: &mut Gate, is_newest: bool) {
        let (operation, _) = self.checks.pop_front().expect("each confirmation has its check");
        if is_newest {
            gate.confirmed(operation);
        } else {
            gate.replaced();
        }
    }

    /// The earliest deadline of the commits that the next verdict decides.
    pub fn next_deadline(&self) -> Option<u64> {
        self.anchors.front()?.deadline
    }

    /// Takes the verdict on the oldest anchor. It can be both anchored and the generation's last.
    pub fn verdict(&mut self, gate: &mut Gate, verdict: Verdict) -> (Option<Anchored>, Option<Failure>) {
        let Anchor { anchored, first, operation, .. } =
            self.anchors.pop_front().expect("each verdict has its anchor");
        let (ours, mut failure) = (self.tip.generation().number, None);
        self.is_overdue |= matches!(verdict, Verdict::Overdue);
        if self.is_overdue {
            gate.abandon();
            return (None, Some(Failure::Rejected));
        }
        let holds_its_slot = match verdict {
            Verdict::Published | Verdict::Overdue => true,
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
                failure = Some(Failure::Rejected);
                if successor.is_some() {
                    gate.replaced();
                    failure = Some(Failure::Fenced);
                }
                // A reinstatement may have kept another branch than the one that its slot is on.
                successor.filter(|it| it.era() == self.tip.era()).is_some_and(|successor| {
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

    pub fn awaits_confirmations(&self) -> bool {
        !self.checks.is_empty()
    }

    pub fn is_waiting(&self) -> bool {
        self.awaits_verdicts() || self.awaits_confirmations() || !self.commits.is_empty()
    }

    /// When the oldest thing that is awaited at this stage began.
    pub fn oldest(&self, stage: Stage) -> Option<Instant> {
        match stage {
            Stage::Holders => self.commits.front().map(|commit| commit.sealed),
            Stage::Ledger => {
                let anchor = self.anchors.front().map(|anchor| anchor.anchored.sent);
                anchor.into_iter().chain(self.checks.front().map(|&(_, sent)| sent)).min()
            }
        }
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use keelbox_chain::{Descriptor, Digest, Era, Lineage, Owner, RunId, SegmentId, TenantId};

    use super::*;

    fn pipeline() -> Pipeline {
        let key = SigningKey::from_seed(&[1; 32]);
        let descriptor = Descriptor {
            name: "alice".parse().unwrap(),
            sealed_key: "key".into(),
            sealed_secret: "secret".into(),
            public_key: key.public_key(),
            quota_bytes: 1 << 30,
            owner: Owner { host: "host-0".parse().unwrap(), address: "host-0:1".into(), run: RunId([2; 16]) },
            mirrors: Vec::new(),
            former: Vec::new(),
            placement: Default::default(),
        };
        Pipeline::new(Head::start(Record::create(TenantId([3; 16]), descriptor, [4; 16], &key)).unwrap(), key)
    }

    fn seal(pipeline: &mut Pipeline, number: u64, bytes: u64) {
        let segment = SegmentId { generation: 1, random: [5; 16] };
        let version = Version { number, segment, offset: number << 20, len: 700, digest: Digest([6; 32]) };
        pipeline.sealed(version, bytes, None, Instant::now(), Instant::now());
    }

    #[test]
    fn a_reinstatement_in_a_later_slot_does_not_vouch_for_an_anchor() {
        let (mut pipeline, mut gate) = (pipeline(), Gate::new(0));
        let (kept, key) = (Lineage::of(&pipeline.tip), pipeline.key.clone());
        seal(&mut pipeline, 1, 700);
        pipeline.anchor(&mut gate, Durable::assumed(1), Instant::now()).unwrap();
        let fence = Head::reinstate(Some(&pipeline.tip), &kept, (Era(1), 2), [0; 16], &key);
        let successor = Head { fence: fence.clone(), last: fence };
        assert!(pipeline.verdict(&mut gate, Verdict::Rejected(Some(successor))).0.is_none());
    }

    #[test]
    fn an_anchor_carries_the_deadlines_of_earlier_commits_until_those_are_published() {
        let (mut pipeline, mut gate) = (pipeline(), Gate::new(0));
        for (number, own, verdicts, carried) in [
            (1, Some(50), 0, Some(50)),
            (2, Some(70), 0, Some(50)),
            (3, None, 1, Some(70)),
            (4, None, 1, None),
        ] {
            (0..verdicts).for_each(|_| _ = pipeline.verdict(&mut gate, Verdict::Published));
            pipeline.sealed(Version { number, ..Version::EMPTY }, 700, own, Instant::now(), Instant::now());
            let sent = pipeline.anchor(&mut gate, Durable::assumed(number), Instant::now()).unwrap();
            assert_eq!(sent.deadline, carried, "anchor {number}");
        }
        assert_eq!(pipeline.next_deadline(), None, "a deadline that was met makes no later write overdue");
    }

    #[test]
    fn a_second_commit_overlaps_a_small_one_and_waits_for_a_large_one() {
        let (mut pipeline, mut gate) = (pipeline(), Gate::new(0));
        seal(&mut pipeline, 1, 700);
        assert!(pipeline.may_seal());
        seal(&mut pipeline, 2, 1 << 20);
        assert!(!pipeline.may_seal());
        pipeline.anchor(&mut gate, Durable::assumed(1), Instant::now()).unwrap();
        assert!(!pipeline.may_seal());
        pipeline.anchor(&mut gate, Durable::assumed(2), Instant::now()).unwrap();
        assert!(pipeline.may_seal());
    }
}
