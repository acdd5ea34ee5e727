//! One generation's commits, from sealing until they are both anchored and durable.
//!
//! An anchor is **bare** if its version is durable. Otherwise it **rides**: it covers one small commit, and takes that
//! along as cargo. A commit that cannot ride waits for its holders, and those behind it wait too. So whatever an anchor
//! needs is on enough holders or in the ledger.
//!
//! Anchors travel in order without waiting for one another: each names the hash of the one before. The ledger's
//! answers of each kind must come in the order of the sends.

use std::{
    collections::VecDeque,
    ops::DerefMut,
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelbox_chain::{Head, Record, SigningKey, Slot, Version};
use keelbox_machine::planted::{self, Bug};

use crate::{Durable, Gate, Operation, tick::PROMPT_HOLDERS};

/// Commits of one tenant that may wait for their anchors. The next takes whatever arrives meanwhile, so a tenant's
/// commits grow with its load and with the disks' delay. With two, a write seldom waits for a sync before its own.
const MAX_UNSENT_COMMITS: usize = 2;
/// No commit is sealed while a larger one than this waits to be durable. Its tenant is busy, and gains more from
/// commits of twice the size than from starting one early.
const MAX_OVERLAPPED_BYTES: u64 = 64 << 10;
/// A larger transaction does not ride. Every witness would write it, ahead of other hosts' anchors. A commit of several
/// may be as large as [`MAX_OVERLAPPED_BYTES`], or a busy tenant's would grow behind one bare commit, and all be bare.
const MAX_RIDING_BYTES: u64 = 16 << 10;
/// A generation that has failed waits for a rider until that is this old. Its writes are then in doubt.
const LAST_SYNCS: Duration = Duration::from_millis(500);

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
    /// `None` if it is bare.
    pub ride: Option<Ride>,
}

pub struct Ride {
    pub cargo: Bytes,
    /// The slot of the generation's newest durable anchor. Every later one has ridden.
    pub word: Slot,
}

/// What a pipeline is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Holders,
    Ledger,
}

/// A sealed commit.
pub struct Commit {
    pub version: Version,
    pub bytes: u64,
    pub deadline: Option<u64>,
    /// If it is to ride, all that its version needs and the one before did not.
    pub cargo: Option<Bytes>,
    pub sealed: Instant,
}

/// Signs a pipeline's next anchor ahead, on any thread.
pub struct Signer(Head, SigningKey);

/// An anchor that cannot be sent yet. Only [`Pipeline::anchor`] can give it out, in place of signing the same again.
pub struct Signed(Record);

impl Signer {
    pub fn sign(self, version: Version) -> Signed {
        Signed(self.0.anchor(version, &self.1))
    }
}

/// A commit whose anchor has left before it was durable.
struct Rider {
    number: u64,
    slot: Slot,
    sealed: Instant,
}

struct Anchor {
    record: Record,
    sent: Instant,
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
    signed: Option<Signed>,
    durable: Option<Durable>,
    word: Slot,
    /// Those that no anchor covers yet.
    commits: VecDeque<Commit>,
    /// Those that are still not durable. The ledger's client caps their cargo.
    riders: VecDeque<Rider>,
    /// Those that await their verdicts.
    anchors: VecDeque<Anchor>,
    /// Anchors that hold their slots, until they are released.
    published: VecDeque<Record>,
    checks: VecDeque<(Operation, Instant)>,
    /// An anchor was overdue, so no later one may release its writes.
    is_overdue: bool,
}

impl Pipeline {
    /// Starts at a generation's fence.
    pub fn new(fence: Head, key: SigningKey) -> Self {
        Self {
            key,
            word: fence.slot(),
            tip: fence,
            signed: None,
            durable: None,
            commits: VecDeque::new(),
            riders: VecDeque::new(),
            anchors: VecDeque::new(),
            published: VecDeque::new(),
            checks: VecDeque::new(),
            is_overdue: false,
        }
    }

    pub fn may_seal(&self) -> bool {
        self.commits.len() < MAX_UNSENT_COMMITS
            && self.commits.iter().all(|commit| commit.bytes <= MAX_OVERLAPPED_BYTES)
    }

    /// Whether the next commit may have cargo, as far as its size and the commits before it go.
    pub fn may_ride(&self, bytes: u64, transactions: u32, now: Instant) -> bool {
        let is_first = self.tip.last.fence().is_some() && self.commits.is_empty();
        bytes <= MAX_OVERLAPPED_BYTES.min(MAX_RIDING_BYTES * u64::from(transactions))
            && (!is_first || planted::is_on(Bug::FirstAnchorRides))
            && self.oldest(Stage::Holders).is_none_or(|sealed| now - sealed < PROMPT_HOLDERS)
    }

    /// For the next commit, unless an earlier one has yet to get its anchor.
    pub fn signer(&self) -> Option<Signer> {
        self.commits.is_empty().then(|| Signer(self.tip.clone(), self.key.clone()))
    }

    pub fn keep_signed(&mut self, signed: Signed) {
        self.signed = Some(signed);
    }

    pub fn sealed(&mut self, commit: Commit) {
        self.commits.push_back(commit);
    }

    /// Takes the tally's news. Returns the word to give the ledger, if riders have become durable.
    pub fn note_durable(&mut self, gate: &mut Gate, durable: Durable) -> Option<Slot> {
        gate.note_durable(durable);
        self.durable = self.durable.max(Some(durable));
        let before = self.word;
        while let Some(rider) = self.riders.pop_front_if(|rider| rider.number <= durable.number()) {
            self.word = rider.slot;
        }
        (self.word > before).then_some(self.word)
    }

    fn is_durable(&self, version: Version) -> bool {
        self.durable.is_some_and(|durable| version.number <= durable.number())
    }

    /// Whether [`anchor`](Self::anchor) has one to give, unless the gate has closed.
    pub fn has_anchor(&self) -> bool {
        self.commits.front().is_some_and(|commit| commit.cargo.is_some() || self.is_durable(commit.version))
    }

    /// The next anchor to send, if the gate is open. A bare one covers all the commits that are durable.
    ///
    /// The gate is let go before the anchor is signed, so a caller may pass a lock's guard.
    pub fn anchor(&mut self, mut gate: impl DerefMut<Target = Gate>, now: Instant) -> Option<Outgoing> {
        if !gate.is_live() {
            self.commits.clear();
        }
        let Commit { version: first, sealed, ref cargo, .. } = *self.commits.front()?;
        let (operation, count, cargo) = match self.durable.filter(|_| self.is_durable(first)) {
            Some(durable) => {
                (gate.begin_anchor(durable)?, (durable.number() - first.number) as usize + 1, None)
            }
            None => {
                let cargo = cargo.clone()?;
                (gate.begin_ride(first.number)?, 1, Some(cargo))
            }
        };
        drop(gate);
        let version = self.commits[count - 1].version;
        let record = match self.signed.take() {
            Some(Signed(it)) if it.previous() == self.tip.last.hash() && it.version() == version => it,
            _ => self.tip.anchor(version, &self.key),
        };
        self.tip.advance(record.clone());
        let deadline = self.commits.drain(..count).filter_map(|commit| commit.deadline).min();
        match cargo {
            Some(_) => self.riders.push_back(Rider { number: first.number, slot: record.slot(), sealed }),
            None => self.word = record.slot(),
        }
        self.anchors.push_back(Anchor {
            record: record.clone(),
            sent: now,
            first: first.number,
            operation,
            deadline,
        });
        Some(Outgoing {
            record,
            deadline: self.anchors.iter().filter_map(|anchor| anchor.deadline).min(),
            ride: cargo.map(|cargo| Ride { cargo, word: self.word }),
        })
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

    /// Takes the verdict on the oldest anchor, and returns when that was sent if it holds its slot. It can both do so and
    /// be the generation's last.
    pub fn verdict(&mut self, gate: &mut Gate, verdict: Verdict) -> (Option<Instant>, Option<Failure>) {
        let Anchor { record, sent, first, operation, .. } =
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
                    let has_lost = successor.fence.slot() <= record.slot();
                    if has_lost {
                        gate.lost(first);
                    }
                    // Every slot between two neighbouring fences is the first one's.
                    !has_lost && successor.generation().number == ours + 1
                })
            }
        };
        if holds_its_slot {
            gate.anchored(operation, record.version().number);
            self.published.push_back(record);
        }
        (holds_its_slot.then_some(sent), failure)
    }

    /// The newest anchor that has become both published and durable since the last call. Only such a one may be shown.
    pub fn release(&mut self, gate: &Gate) -> Option<Record> {
        let count = self.published.iter().take_while(|it| it.version().number <= gate.released()).count();
        self.published.drain(..count).next_back()
    }

    /// Whether a generation that has failed may still learn the fate of a write.
    pub fn awaits_last_answers(&self, now: Instant) -> bool {
        self.anchors.front().is_some_and(|anchor| self.is_durable(anchor.record.version()))
            || self.riders.front().is_some_and(|rider| now - rider.sealed < LAST_SYNCS)
    }

    pub fn has_riders(&self) -> bool {
        !self.riders.is_empty()
    }

    pub fn awaits_confirmations(&self) -> bool {
        !self.checks.is_empty()
    }

    pub fn is_waiting(&self) -> bool {
        [Stage::Holders, Stage::Ledger].into_iter().any(|stage| self.oldest(stage).is_some())
    }

    /// When the oldest thing that is awaited at this stage began.
    pub fn oldest(&self, stage: Stage) -> Option<Instant> {
        match stage {
            Stage::Holders => {
                self.riders.front().map(|it| it.sealed).or(self.commits.front().map(|it| it.sealed))
            }
            Stage::Ledger => {
                let anchor = self.anchors.front().map(|anchor| anchor.sent);
                anchor.into_iter().chain(self.checks.front().map(|&(_, sent)| sent)).min()
            }
        }
    }
}

#[cfg(test)]
mod tests;
