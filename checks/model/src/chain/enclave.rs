//! One enclave of the chain model.

use std::{collections::VecDeque, sync::LazyLock, time::Instant};

use keelbox_chain::{Head, Record, Version};
use keelbox_commit::{
    Answer, Arrival, Commit, Durable, Next, Outcome, Pipeline, Quorum, Tally, Ticket, Verdict,
};
use keelbox_machine::planted::Bug;

use super::{Chain, Disk, Flaw, State, Step, needs_of, writes_of};
use crate::{Set, members, require, spend, within};

/// Every second write is of the key that reads look at.
const WRITES_OF_ONE_KEY: Set = 0b1010;

/// The pipeline's times only choose when to stop waiting, which the model may do at any step.
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
static NOW: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Enclave {
    Starting,
    Verifying(Head),
    /// Has sent this fence, and opened this version.
    Fencing(Head, Version),
    Serving(Box<Serving>),
    Gone,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Request {
    Write(Set),
    Read { saw: Set, must_see: Set },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Serving {
    pipeline: Pipeline<()>,
    published: Version,
    newest: Version,
    /// Writes in the open commit.
    open: Set,
    /// The newest commit in which this generation has written the key that reads look at.
    basis: u64,
    /// An upload's segment, which the next commit names.
    staged: Set,
    unsent: VecDeque<Version>,
    /// Those that have been sent, and are not synced.
    riders: VecDeque<Version>,
    anchors: VecDeque<Record>,
    /// A head check, and the ledger's answer once it has looked.
    check: Option<Option<bool>>,
    /// A read that has yet to run, and what it must see.
    arrived: Option<(Arrival, Set)>,
    waiting: Vec<(Ticket, Request)>,
}

impl Serving {
    pub const STEPS: [Step; 16] = [
        Step::Write,
        Step::Arrive,
        Step::Read,
        Step::Upload,
        Step::Seal,
        Step::Clean,
        Step::SyncAndAnchor,
        Step::Ride,
        Step::SyncRider,
        Step::LearnAnchor,
        Step::SendCheck,
        Step::LedgerChecks,
        Step::LearnCheck,
        Step::Delete,
        Step::Fail,
        Step::GiveUp,
    ];

    pub fn new(tip: Head, opened: Version) -> Self {
        let (unsent, riders, anchors, waiting) = Default::default();
        Self {
            pipeline: Pipeline::new(tip, opened.number),
            published: opened,
            newest: opened,
            open: 0,
            basis: 0,
            staged: 0,
            unsent,
            riders,
            anchors,
            check: None,
            arrived: None,
            waiting,
        }
    }

    /// Takes a step, if it is possible, and then sends every reply that the gate has decided.
    pub fn step(mut self: Box<Self>, model: &Chain, state: &mut State, step: Step) -> Option<Enclave> {
        match step {
            Step::LearnAnchor => self.learn_anchor(model, state)?,
            Step::Delete => self.delete(model, &mut state.disk),
            Step::SyncRider => {
                let version = self.riders.pop_front()?;
                state.disk.sync(model, version);
                self.pipeline.note_durable(durable(version), |_| {});
            }
            Step::GiveUp => self.pipeline.abandon(),
            Step::SendCheck | Step::LedgerChecks | Step::LearnCheck => self.work(model, state, step)?,
            Step::Fail if model.reads_one_key && self.pipeline.gate().is_live() => self.pipeline.close(),
            _ if self.pipeline.gate().is_live() => self.work(model, state, step)?,
            _ => return None,
        }
        self.pipeline.release(|_| {});
        let clients = &mut state.clients;
        self.waiting.retain(|(ticket, request)| {
            match (self.pipeline.gate().outcome(*ticket), request) {
                (Outcome::AwaitVersion(_) | Outcome::AwaitConfirmation(_), _) => {
                    return true;
                }
                (Outcome::Open(_), Request::Write(write)) => clients.acknowledged |= write,
                (Outcome::NotApplied, Request::Write(write)) => clients.denied |= write,
                (Outcome::Open(_), Request::Read { saw, must_see }) => {
                    clients.read |= saw;
                    clients.read_stale |= !within(*must_see, *saw);
                }
                (Outcome::NotApplied | Outcome::Unknown, _) => {}
            }
            false
        });
        Some(if step == Step::GiveUp { Enclave::Gone } else { Enclave::Serving(self) })
    }

    fn work(&mut self, model: &Chain, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Write => {
                let write = 1 << spend(&mut state.left.writes)?;
                self.open |= write;
                if model.reads_one_key && write & WRITES_OF_ONE_KEY != 0 {
                    self.basis = self.newest.number + 1;
                }
                let (ticket, _) = self.pipeline.wrote(self.newest.number + 1, (), || *NOW);
                self.waiting.push((ticket, Request::Write(write)));
            }
            Step::Arrive if model.asks_early && self.arrived.is_none() => {
                spend(&mut state.left.reads)?;
                self.arrived =
                    Some((self.pipeline.arrive(), state.clients.acknowledged | state.clients.read));
            }
            Step::Read => {
                let mut version = self.newest.number + u64::from(self.open != 0);
                let looks_at = if model.reads_one_key { WRITES_OF_ONE_KEY } else { Set::MAX };
                if model.reads_one_key {
                    version = if model.has(Flaw::ReadRestsOnNothing) { 0 } else { self.basis };
                }
                let (ticket, must_see) = match self.arrived.take() {
                    Some((arrival, must_see)) => (arrival.ticket(version), must_see),
                    None => {
                        spend(&mut state.left.reads)?;
                        let rides = model.has(Flaw::AnyAnchorConfirms) && !self.anchors.is_empty();
                        // A write's ticket asks for no confirmation.
                        let ticket = if rides {
                            self.pipeline.gate().clone().admit(version, true)
                        } else {
                            self.pipeline.read(version)
                        };
                        (ticket, state.clients.acknowledged | state.clients.read)
                    }
                };
                let saw = (writes_of(self.newest) | self.open) & looks_at;
                self.waiting.push((ticket, Request::Read { saw, must_see: must_see & looks_at }));
            }
            Step::Upload => {
                spend(&mut state.left.uploads)?;
                self.staged |= self.new_segment(&mut state.disk);
            }
            Step::Seal if self.open != 0 => self.seal(model, &mut state.disk, needs_of(self.newest)),
            Step::Clean if needs_of(self.newest) != 0 => {
                spend(&mut state.left.cleanings)?;
                self.seal(model, &mut state.disk, 0);
            }
            Step::SyncAndAnchor => {
                let version = self.unsent.pop_front().filter(|_| self.riders.is_empty())?;
                if !model.has(Flaw::Planted(Bug::AnchorBeforeSync)) {
                    state.disk.sync(model, version);
                }
                self.pipeline.note_durable(durable(version), |_| {});
                self.send(model, state)?;
            }
            Step::Ride if model.rides => {
                let version = self.unsent.pop_front()?;
                state.disk.cargo |= needs_of(version) ^ needs_of(self.pipeline.tip().version());
                self.riders.push_back(version);
                self.send(model, state)?;
            }
            Step::SendCheck if self.check.is_none() => {
                require(self.pipeline.check(*NOW))?;
                self.check = Some(None);
            }
            Step::LedgerChecks => {
                self.check.as_mut()?.get_or_insert(model.is_newest(self.pipeline.tip(), &state.head));
            }
            Step::LearnCheck => _ = self.pipeline.answer(Answer::Check(self.check.take()??), 0, *NOW),
            _ => return None,
        }
        Some(())
    }

    fn send(&mut self, model: &Chain, state: &mut State) -> Option<()> {
        let mut signed = None;
        let anchor = loop {
            match self.pipeline.anchor(&mut signed, *NOW)? {
                Next::Sign(signer, version) => signed = Some(signer.sign(version, &model.key)),
                Next::Send(outgoing) => break outgoing.record,
            }
        };
        self.anchors.push_back(anchor.clone());
        state.in_flight.push(anchor);
        Some(())
    }

    fn new_segment(&self, disk: &mut Disk) -> Set {
        let segment = 1 << disk.creators.len();
        disk.creators.push(self.pipeline.tip().generation().number);
        disk.present |= segment;
        segment
    }

    /// Closes the open commit, as a version that still needs the segments in `kept`.
    fn seal(&mut self, model: &Chain, disk: &mut Disk, kept: Set) {
        let needs = kept | std::mem::take(&mut self.staged) | self.new_segment(disk);
        let writes = writes_of(self.newest) | std::mem::take(&mut self.open);
        let number = self.newest.number + 1;
        let is_self_contained = (needs ^ needs_of(self.newest)).count_ones() == 1;
        let cargo =
            (model.rides && is_self_contained && self.pipeline.may_ride(0, *NOW)).then(Default::default);
        self.newest = Version { number, offset: needs.into(), len: writes.into(), ..Version::EMPTY };
        let (version, batch) = (self.newest, Default::default());
        self.pipeline.sealed(Commit {
            version,
            bytes: 0,
            deadline: None,
            cargo,
            sealed: *NOW,
            batch,
            own_syncs: 0,
        });
        self.unsent.push_back(self.newest);
        disk.tail = Some(self.newest);
    }

    fn learn_anchor(&mut self, model: &Chain, state: &State) -> Option<()> {
        let anchor = self.anchors.pop_front()?;
        if state.in_flight.contains(&anchor) {
            return None;
        }
        let forgotten =
            model.has(Flaw::RejectedResendIsNotApplied) && state.head.generation() != anchor.generation();
        let verdict = if state.history.contains(&anchor.hash()) && !forgotten {
            self.published = anchor.version();
            Verdict::Published
        } else {
            // The one verdict that proves by itself that the slot is lost.
            Verdict::Late
        };
        self.pipeline.answer(Answer::Anchor(verdict), 0, *NOW);
        Some(())
    }

    /// Removes all that this generation may: its own segments and older ones that nothing needs.
    fn delete(&self, model: &Chain, disk: &mut Disk) {
        let mut kept = needs_of(self.newest);
        if !model.has(Flaw::Planted(Bug::DeleteBeforePublication)) {
            let later = self.anchors.iter().map(Record::version).chain(self.unsent.clone());
            kept = later.fold(kept | needs_of(self.published), |kept, version| kept | needs_of(version));
        }
        if !model.has(Flaw::UploadsAreUnprotected) {
            kept |= self.staged;
        }
        for segment in members(disk.present & !kept) {
            if disk.creators[segment] <= self.pipeline.tip().generation().number {
                disk.present &= !(1 << segment);
            }
        }
        disk.synced &= disk.present;
    }
}

/// The mirrors model checks what makes a commit durable.
fn durable(version: Version) -> Durable {
    Tally::new(version.number, &[], 0, Quorum::Owner).durable()
}
