//! One generation's commits, each from its first write until it is released: one machine, with one ring.
//!
//! ```text
//!  released            judged             covered            sealed
//!     | published, but not | awaiting their    | awaiting their  | open |
//!     | yet durable        | verdicts          | anchors         |      |
//! ```
//!
//! Those four marks only move to the right. So does a fifth, `durable`, which the holders move at their own pace.
//! [`requests`] has the calls of transactions and replies, [`sealing`] the committer's turn, and [`anchors`] the holders'
//! and the ledger's part.

mod anchors;
mod requests;
mod sealing;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use keelbox_chain::{Head, Record, Slot, Version};

pub use self::{
    anchors::{Answer, Failure, Next, Outgoing, Released, Ride, Signed, Signer, Verdict},
    requests::{Memory, Refusal, Reply},
    sealing::{AfterTurn, Leave, Turn},
};
use crate::{Arrival, Batch, Durable, Gate, Operation};

/// A tenant that falls idle keeps room for so many commits, and as many replies.
pub(crate) const IDLE_ROOM: usize = 4;
/// A generation that has failed waits for a rider until that is this old. Its writes are then in doubt.
const LAST_SYNCS: Duration = Duration::from_millis(500);

/// What a pipeline is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Holders,
    Ledger,
    /// This host's own syncs, which two mirrors can overtake.
    OwnDisk,
}

/// A sealed commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Commit {
    pub version: Version,
    pub bytes: u64,
    /// In the ledger's milliseconds.
    pub deadline: Option<u64>,
    /// If it is to ride, all that its version needs and the one before did not.
    pub cargo: Option<Bytes>,
    pub sealed: Instant,
    pub batch: Batch,
    /// How many of this host's syncs of it have yet to end.
    pub own_syncs: u8,
}

/// A commit's place in the ring. A transaction may be counted out after its commit has been sealed, and a checkpoint has
/// none, so its first two parts come in either order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry<M> {
    /// Until it is released.
    writes: Option<Writes<M>>,
    commit: Option<Commit>,
    /// Of the commits that share an anchor, the last has it.
    anchor: Option<Anchor>,
    /// It will never be anchored, and the holders have been asked to record that.
    is_void: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Writes<M> {
    transactions: u32,
    first_applied: Instant,
    /// A client that hangs up does not release it, so it also bounds how far writes can run ahead of the disk.
    memory: M,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Anchor {
    record: Record,
    sent: Instant,
    operation: Operation,
    /// When the verdict came, if it holds its slot.
    published: Option<Instant>,
}

/// `M` is the memory that a write holds until it is released. Times of the ledger's are its milliseconds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pipeline<M> {
    gate: Gate,
    admission: requests::Admission,
    /// One for each number from `first` on. A commit stays until it is released, and this host has synced it too.
    ring: VecDeque<Entry<M>>,
    first: u64,
    /// The newest commit that has been released, has had its anchor's verdict, has an anchor, and is sealed.
    released: u64,
    judged: u64,
    covered: u64,
    sealed: u64,
    durable: Option<Durable>,
    /// The head that the chain will have if every anchor sent lands.
    tip: Head,
    /// The slot of the newest durable anchor.
    word: Slot,
    checks: VecDeque<(Operation, Instant)>,
    /// A connection is held up until this commit is durable, so it should not wait for its batch.
    awaited: u64,
    /// The last commit that was given up with too little record of that. A reinstatement might keep it.
    unvoided: u64,
    /// The ledger's time was no later than this when the newest operation that has confirmed the generation was sent.
    latest: u64,
    /// The least such bound of any of its operations, and so a time by which it had begun.
    began_by: u64,
    /// The moments that early answers have taken not to have passed, each until the ledger has confirmed its arrival.
    presumptions: VecDeque<(Arrival, u64)>,
    /// An answer has come after a moment that a write or an early answer relied on, so no later one counts.
    too_late: Option<Failure>,
}

impl<M> Pipeline<M> {
    /// Starts at a generation's fence, and the number of the version that it has opened.
    pub fn new(fence: Head, version: u64) -> Self {
        Self {
            gate: Gate::new(version),
            admission: Default::default(),
            ring: VecDeque::new(),
            first: version + 1,
            released: version,
            judged: version,
            covered: version,
            sealed: version,
            durable: None,
            word: fence.slot(),
            tip: fence,
            checks: VecDeque::new(),
            awaited: 0,
            unvoided: 0,
            latest: u64::MAX,
            began_by: u64::MAX,
            presumptions: VecDeque::new(),
            too_late: None,
        }
    }

    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    pub fn tip(&self) -> &Head {
        &self.tip
    }

    /// Stops sending anchors. Those already sent still get their verdicts.
    pub fn close(&mut self) {
        self.gate.close();
    }

    /// Stops waiting for verdicts too.
    pub fn abandon(&mut self) {
        self.gate.abandon();
    }

    /// Where the commit after `number` is in the ring, or would be.
    fn place_after(&self, number: u64) -> usize {
        (number.saturating_add(1).saturating_sub(self.first) as usize).min(self.ring.len())
    }

    /// The entries after `after`, and up to `through`.
    fn between(&self, after: u64, through: u64) -> impl DoubleEndedIterator<Item = &Entry<M>> {
        self.ring.range(self.place_after(after)..self.place_after(through.max(after)))
    }

    fn commits(&self, after: u64, through: u64) -> impl DoubleEndedIterator<Item = &Commit> {
        self.between(after, through).filter_map(|entry| entry.commit.as_ref())
    }

    /// Makes room for it, and for any before it.
    fn entry(&mut self, number: u64) -> &mut Entry<M> {
        let place = number.checked_sub(self.first).expect("a commit is not used once it has left") as usize;
        if self.ring.len() <= place {
            let vacant = || Entry { writes: None, commit: None, anchor: None, is_void: false };
            self.ring.resize_with(place + 1, vacant);
        }
        &mut self.ring[place]
    }

    fn retire(&mut self) {
        let is_synced = |entry: &mut Entry<M>| entry.commit.as_ref().is_some_and(|it| it.own_syncs == 0);
        while self.first <= self.released.min(self.gate.durable())
            && self.ring.pop_front_if(is_synced).is_some()
        {
            self.first += 1;
        }
        if self.ring.is_empty() {
            self.ring.shrink_to(IDLE_ROOM);
        }
    }

    /// The commits that have yet to get their anchors, and still can.
    fn uncovered(&self) -> impl Iterator<Item = &Commit> {
        self.commits(self.covered, if self.gate.is_live() { self.sealed } else { self.covered })
    }

    /// The oldest commit whose anchor has left, and that is not durable.
    fn oldest_rider(&self) -> Option<&Commit> {
        self.commits(self.gate.durable(), self.covered).next()
    }

    /// The oldest anchor that awaits its verdict.
    fn unjudged(&self) -> Option<&Anchor> {
        self.between(self.judged, self.covered).find_map(|entry| entry.anchor.as_ref())
    }

    pub fn has_riders(&self) -> bool {
        self.oldest_rider().is_some()
    }

    /// The oldest commit at [`Stage::Holders`].
    pub fn oldest_for_holders(&self) -> Option<&Commit> {
        self.oldest_rider().or_else(|| self.uncovered().next())
    }

    /// When the oldest thing that is awaited at this stage began.
    pub fn oldest(&self, stage: Stage) -> Option<Instant> {
        match stage {
            Stage::Holders => self.oldest_for_holders().map(|it| it.sealed),
            Stage::Ledger => {
                let anchor = self.unjudged().map(|anchor| anchor.sent);
                anchor.into_iter().chain(self.checks.front().map(|&(_, sent)| sent)).min()
            }
            Stage::OwnDisk => self.commits(0, self.sealed).find(|it| it.own_syncs > 0).map(|it| it.sealed),
        }
    }

    /// When the oldest thing that is awaited at any stage began.
    pub fn in_flight_since(&self) -> Option<Instant> {
        [Stage::Holders, Stage::Ledger, Stage::OwnDisk].into_iter().filter_map(|it| self.oldest(it)).min()
    }

    /// Whether a generation that has failed may still learn the fate of a write.
    fn awaits_last_answers(&self, now: Instant) -> bool {
        self.unjudged().is_some_and(|anchor| anchor.record.version().number <= self.gate.durable())
            || self.oldest_rider().is_some_and(|rider| now - rider.sealed < LAST_SYNCS)
    }
}

#[cfg(test)]
pub(crate) mod tests;
