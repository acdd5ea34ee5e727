//! A sealed commit's way to its release.
//!
//! An anchor is **bare** if its version is durable. Otherwise it **rides**: it covers one small commit, and takes that
//! along as cargo. A commit that cannot ride waits for its holders, and those behind it wait too. So whatever an anchor
//! needs is on enough holders or in the ledger.
//!
//! Anchors travel in order without waiting for one another: each names the hash of the one before. The ledger's
//! answers of each kind must come in the order of the sends.

use std::time::Instant;

use bytes::Bytes;
use keelbox_chain::{Head, Record, SigningKey, Slot, Version};

use super::{Anchor, Commit, Entry, Pipeline};
use crate::{Batch, Durable};

/// What the ledger said of the oldest anchor, or of the oldest check.
pub enum Answer {
    Anchor(Verdict),
    /// Whether this generation is still the newest.
    Check(bool),
}

pub enum Verdict {
    Published,
    /// With the chain's head, if the ledger gave it.
    Rejected(Option<Head>),
    /// Its deadline passed before any send of it took its slot, so none will.
    Late,
}

/// Why a generation must end. Its gate has been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Failure {
    /// A later generation owns the chain.
    Fenced,
    /// The anchor's fate is open, as an earlier send of it may yet land.
    Rejected,
    /// The anchor missed its deadline. Neither it nor a later one has taken effect.
    Late,
    /// It holds its slot, but nothing shows that it came by its deadline. One witness with wrong clocks can keep a late
    /// anchor, and Raft must then take it.
    Overdue,
    /// The answer came after a moment that an early answer had presumed. That cannot be taken back, so nothing may cover it.
    Presumed,
}

pub enum Next {
    Send(Outgoing),
    /// The next anchor is ready but for its signature, which takes too long to make under a lock.
    Sign(Signer, Version),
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

/// A commit whose replies may leave, and the moments of its way.
pub struct Released {
    pub transactions: u32,
    /// Its first write.
    pub applied: Instant,
    pub sealed: Instant,
    /// The anchor that covers it.
    pub sent: Instant,
    pub published: Instant,
}

/// Signs a pipeline's next anchor, on any thread.
pub struct Signer(pub(super) Head);

/// An anchor that cannot be sent yet. Only [`Pipeline::anchor`] can give it out.
pub struct Signed(Record);

impl Signer {
    pub fn sign(self, version: Version, key: &SigningKey) -> Signed {
        Signed(self.0.anchor(version, key))
    }
}

impl<M> Pipeline<M> {
    /// Takes the tally's news, and shows `each` commit that it makes durable. Returns the word to give the ledger, if
    /// riders have become durable.
    pub fn note_durable(&mut self, durable: Durable, each: impl FnMut(&Commit)) -> Option<Slot> {
        let news = || self.between(self.gate.durable(), durable.number());
        news().filter_map(|entry| entry.commit.as_ref()).for_each(each);
        let word = news().rev().find_map(|entry| Some(entry.anchor.as_ref()?.record.slot()));
        self.gate.note_durable(durable);
        (self.durable, self.word) = (self.durable.max(Some(durable)), word.unwrap_or(self.word));
        word
    }

    /// One of this host's syncs of a commit has ended, well or not.
    pub fn note_own_sync(&mut self, number: u64) {
        self.entry(number).commit.as_mut().expect("what is synced has been sealed").own_syncs -= 1;
        self.retire();
    }

    /// The batch for which a connection is held up.
    pub fn awaited_batch(&self) -> Option<Batch> {
        let undurable = self.commits(self.gate.durable().max(self.awaited.saturating_sub(1)), self.awaited);
        undurable.map(|commit| commit.batch).next()
    }

    /// Whether [`anchor`](Self::anchor) has one to give.
    pub fn has_anchor(&self) -> bool {
        self.uncovered().next().is_some_and(|it| it.cargo.is_some() || self.covered < self.gate.durable())
    }

    /// The next anchor, if the gate is open. A bare one covers all the commits that are durable. It takes `signed` if that fits.
    pub fn anchor(&mut self, signed: &mut Option<Signed>, now: Instant) -> Option<Next> {
        if !self.has_anchor() {
            return None;
        }
        let bare = self.durable.filter(|durable| self.covered < durable.number());
        let number = bare.map_or(self.covered + 1, Durable::number);
        let version = self.commits(self.covered, number).next_back()?.version;
        let fits = |Signed(it): &Signed| it.previous() == self.tip.last.hash() && it.version() == version;
        let Some(Signed(record)) = signed.take().filter(fits) else {
            return Some(Next::Sign(Signer(self.tip.clone()), version));
        };
        let operation = match bare {
            Some(durable) => self.gate.begin_anchor(durable)?,
            None => self.gate.begin_ride(number)?,
        };
        let mut cargo = None;
        while self.covered < number {
            self.covered += 1;
            cargo = self.entry(self.covered).commit.as_mut().and_then(|commit| commit.cargo.take());
        }
        self.tip.advance(record.clone());
        self.word = if bare.is_some() { record.slot() } else { self.word };
        self.entry(number).anchor =
            Some(Anchor { record: record.clone(), sent: now, operation, published: None });
        let ride = cargo.filter(|_| bare.is_none()).map(|cargo| Ride { cargo, word: self.word });
        Some(Next::Send(Outgoing { record, deadline: self.deadline_through(number), ride }))
    }

    /// The earliest of the commits up to `number` that have had no verdict.
    fn deadline_through(&self, number: u64) -> Option<u64> {
        self.commits(self.judged, number).filter_map(|commit| commit.deadline).min()
    }

    /// Whether a check of the head is to be sent, since a reply is waiting for one.
    pub fn check(&mut self, now: Instant) -> bool {
        self.gate.begin_check().inspect(|&check| self.checks.push_back((check, now))).is_some()
    }

    /// Takes an answer, to an operation that was sent no later than the ledger's `latest`. Returns when that was sent, if it is
    /// an anchor that holds its slot. One can both do so and be the generation's last.
    pub fn answer(
        &mut self,
        answer: Answer,
        latest: u64,
        now: Instant,
    ) -> (Option<Instant>, Option<Failure>) {
        let is_passed = |moment: Option<u64>| moment.is_some_and(|moment| moment < latest);
        let deadline = self.unjudged().and_then(|it| self.deadline_through(it.record.version().number));
        if is_passed(self.presumed_until()) {
            self.too_late.get_or_insert(Failure::Presumed);
        } else if matches!(answer, Answer::Anchor(Verdict::Published)) && is_passed(deadline) {
            self.too_late.get_or_insert(Failure::Overdue);
        }
        if self.too_late.is_some() {
            self.gate.abandon();
            return (None, self.too_late);
        }
        let confirmed = self.gate.confirmation();
        let result = match answer {
            Answer::Anchor(verdict) => self.verdict(verdict, now),
            Answer::Check(is_newest) => (None, self.confirmation(is_newest)),
        };
        let confirmation = self.gate.confirmation();
        if confirmation > confirmed {
            (self.latest, self.began_by) = (latest, self.began_by.min(latest));
            while self.presumptions.pop_front_if(|(it, _)| it.is_confirmed_by(confirmation)).is_some() {}
        }
        result
    }

    fn confirmation(&mut self, is_newest: bool) -> Option<Failure> {
        let (operation, _) = self.checks.pop_front().expect("each confirmation has its check");
        if is_newest {
            self.gate.confirmed(operation);
        } else {
            self.gate.replaced();
        }
        (!is_newest).then_some(Failure::Fenced)
    }

    fn verdict(&mut self, verdict: Verdict, now: Instant) -> (Option<Instant>, Option<Failure>) {
        let Anchor { ref record, sent, operation, .. } =
            *self.unjudged().expect("each verdict has its anchor");
        let (slot, number, first) = (record.slot(), record.version().number, self.judged + 1);
        let (gate, ours, mut failure) = (&mut self.gate, self.tip.generation().number, None);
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
                failure = Some(Failure::Rejected);
                if successor.is_some() {
                    gate.replaced();
                    failure = Some(Failure::Fenced);
                }
                // A reinstatement may have kept another branch than the one that its slot is on.
                successor.filter(|it| it.era() == self.tip.era()).is_some_and(|successor| {
                    let has_lost = successor.fence.slot() <= slot;
                    if has_lost {
                        gate.lost(first);
                    }
                    // Every slot between two neighbouring fences is the first one's.
                    !has_lost && successor.generation().number == ours + 1
                })
            }
        };
        if holds_its_slot {
            gate.anchored(operation, number);
            self.entry(number).anchor.iter_mut().for_each(|anchor| anchor.published = Some(now));
        }
        self.judged = number;
        (holds_its_slot.then_some(sent), failure)
    }

    /// The newest anchor that has become both published and durable since the last call. Only such a one may be shown.
    /// Its commits' memory is freed, and `each` is shown those that had writes.
    pub fn release(&mut self, mut each: impl FnMut(Released)) -> Option<Record> {
        let mut record = None;
        while let Some((Anchor { record: next, sent, .. }, published)) = self.to_release() {
            let (sent, through) = (*sent, record.insert(next.clone()).version().number);
            while self.released < through {
                self.released += 1;
                let Entry { writes, commit, .. } = self.entry(self.released);
                if let Some((writes, commit)) = writes.take().zip(commit.as_ref()) {
                    let (transactions, applied) = (writes.transactions, writes.first_applied);
                    each(Released { transactions, applied, sealed: commit.sealed, sent, published });
                }
            }
        }
        record.inspect(|_| self.retire())
    }

    /// The oldest anchor that is published, durable and not released, and when its verdict came.
    fn to_release(&self) -> Option<(&Anchor, Instant)> {
        let mut anchors =
            self.between(self.released, self.gate.released()).filter_map(|it| it.anchor.as_ref());
        anchors.find_map(|anchor| Some((anchor, anchor.published?)))
    }
}
