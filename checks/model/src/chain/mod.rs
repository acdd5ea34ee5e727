//! One tenant's chain, boot, reply gate and deletion, on the real [`Head`] and the real gate.
//!
//! Several enclaves share one disk, and any may start, stall or give up at any step. A crash is a stall that
//! never ends, and what it sent can still land. A power cut needs no step, since one property says that the
//! anchored version is always synced. A copied or rewound disk needs none either: it passes the exact check at
//! boot and is then as good as the shared one, or fails it and does nothing.

mod enclave;

use enclave::{Enclave, Serving};
use keelbox_chain::{Digest, FenceKind, Head, Record, SigningKey, Version};
use keelbox_machine::planted::Bug;
use stateright::{Model, Property};

use crate::{Set, new_chain, plant, within};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Planted(Bug),
    /// Generations are compared by their numbers alone.
    GenerationIsANumber,
    /// Any anchor that lands confirms ownership, even one sent before the read arrived.
    AnyAnchorConfirms,
    /// A resend is judged against the head alone, and its rejection is taken for "not applied".
    RejectedResendIsNotApplied,
    /// Deletion looks only at versions, and not at unfinished uploads.
    UploadsAreUnprotected,
    /// A read of one key waits for no commit, not even for one that wrote the key.
    ReadRestsOnNothing,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Enclaves besides the one that created the tenant.
    pub clones: u8,
    pub writes: u8,
    pub reads: u8,
    pub cleanings: u8,
    pub uploads: u8,
}

pub struct Chain {
    budget: Budget,
    flaw: Option<Flaw>,
    /// A read may ask for its confirmation when it arrives, and run any time later.
    pub asks_early: bool,
    /// A read looks at one key and waits only for its writes, even after its generation has failed.
    pub reads_one_key: bool,
    /// A plain commit's anchor may go before its sync. The model of riding has what the ledger then does with the cargo.
    pub rides: bool,
    key: SigningKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    head: Head,
    history: Vec<Digest>,
    /// Records on their way to the ledger.
    in_flight: Vec<Record>,
    disk: Disk,
    enclaves: Vec<Enclave>,
    clients: Clients,
}

/// Each commit and each upload has a segment of its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    present: Set,
    synced: Set,
    /// Those that have ridden, and are not synced yet.
    cargo: Set,
    /// The writes of versions that have been synced whole, if commits ride.
    durable_writes: Set,
    /// The generation that created each segment.
    creators: Vec<u64>,
    /// The commit that was written last.
    tail: Option<Version>,
}

impl Disk {
    fn sync(&mut self, model: &Chain, version: Version) {
        self.synced |= needs_of(version) & self.present;
        self.cargo &= !needs_of(version);
        self.durable_writes |= if model.rides { writes_of(version) } else { 0 };
    }
}

/// What clients have been told, as sets of writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Clients {
    acknowledged: Set,
    read: Set,
    denied: Set,
    read_stale: bool,
}

/// The model keeps a version's writes in its `len`, and the segments that it needs in its `offset`.
fn writes_of(version: Version) -> Set {
    version.len as Set
}

fn needs_of(version: Version) -> Set {
    version.offset as Set
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    ReadHead,
    VerifyAndFence,
    LearnFence,
    Write,
    Arrive,
    Read,
    Upload,
    Seal,
    Clean,
    SyncAndAnchor,
    Ride,
    SyncRider,
    LearnAnchor,
    SendCheck,
    LedgerChecks,
    LearnCheck,
    Delete,
    Fail,
    GiveUp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Enclave(usize, Step),
    Lands(Record),
}

impl Chain {
    pub fn new(budget: Budget, flaw: Option<Flaw>) -> Self {
        Self {
            budget,
            flaw,
            asks_early: false,
            reads_one_key: false,
            rides: false,
            key: SigningKey::from_seed(&[1; 32]),
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_newest(&self, ours: &Head, ledger: &Head) -> bool {
        if self.has(Flaw::GenerationIsANumber) {
            ours.generation().number == ledger.generation().number
        } else {
            ours.generation() == ledger.generation()
        }
    }

    /// The step that a booting enclave takes, if it can.
    fn boot(&self, state: &mut State, me: usize, step: Step) -> Option<Enclave> {
        Some(match (&state.enclaves[me], step) {
            (Enclave::Starting, Step::ReadHead) => Enclave::Verifying(state.head.clone()),
            (Enclave::Verifying(head), Step::VerifyAndFence) => {
                if !within(needs_of(head.version()), state.disk.present) {
                    return Some(Enclave::Starting);
                }
                if self.rides {
                    state.disk.sync(self, head.version());
                }
                let tail = state.disk.tail.filter(|_| self.has(Flaw::Planted(Bug::RollTailForward)));
                let opened = tail.unwrap_or(head.version());
                let fence =
                    head.next_fence(FenceKind::Boot, head.descriptor().clone(), [me as u8; 16], &self.key);
                state.in_flight.push(fence.clone());
                Enclave::Fencing(Head { fence: fence.clone(), last: fence }, opened)
            }
            (Enclave::Fencing(ours, opened), Step::LearnFence) => {
                if state.history.contains(&ours.fence.hash()) || self.is_newest(ours, &state.head) {
                    Enclave::Serving(Box::new(Serving::new(ours.clone(), *opened)))
                } else if state.in_flight.contains(&ours.fence) {
                    return None;
                } else {
                    Enclave::Starting
                }
            }
            _ => return None,
        })
    }
}

impl Model for Chain {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let head = new_chain(&self.key);
        let mut enclaves = vec![Enclave::Serving(Box::new(Serving::new(head.clone(), Version::EMPTY)))];
        enclaves.resize(1 + usize::from(self.budget.clones), Enclave::Starting);
        let (in_flight, disk, clients) = Default::default();
        vec![State {
            left: self.budget,
            history: vec![head.last.hash()],
            head,
            in_flight,
            disk,
            enclaves,
            clients,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, enclave) in state.enclaves.iter().enumerate() {
            let steps: &[Step] = match enclave {
                Enclave::Starting => &[Step::ReadHead],
                Enclave::Verifying(_) => &[Step::VerifyAndFence],
                Enclave::Fencing(..) => &[Step::LearnFence],
                Enclave::Serving(_) => &Serving::STEPS,
                Enclave::Gone => &[],
            };
            actions.extend(steps.iter().map(|step| Action::Enclave(index, *step)));
        }
        actions.extend(state.in_flight.iter().cloned().map(Action::Lands));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        plant(if let Some(Flaw::Planted(bug)) = self.flaw { Some(bug) } else { None });
        let mut state = state.clone();
        match action {
            Action::Lands(record) => {
                // One writer's records travel in order.
                if state.in_flight.iter().any(|earlier| earlier.hash() == record.previous()) {
                    return None;
                }
                state.in_flight.retain(|other| *other != record);
                if state.head.admits(&record).is_ok() {
                    state.history.push(record.hash());
                    state.head.advance(record);
                }
            }
            Action::Enclave(me, step) => {
                state.enclaves[me] = match &state.enclaves[me] {
                    Enclave::Serving(serving) => serving.clone().step(self, &mut state, step)?,
                    _ => self.boot(&mut state, me, step)?,
                };
                state.in_flight.sort_by_key(Record::hash);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn anchored(state: &State) -> Set {
            writes_of(state.head.version())
        }
        vec![
            Property::always("an acknowledged write is in the head", |_, state: &State| {
                within(state.clients.acknowledged, anchored(state))
            }),
            Property::always("a write that was read is in the head", |_, state: &State| {
                within(state.clients.read, anchored(state))
            }),
            Property::always("no read is stale", |_, state: &State| !state.clients.read_stale),
            Property::always("a write called not applied is never in the head", |_, state: &State| {
                state.clients.denied & anchored(state) == 0
            }),
            Property::always("the head's version is synced", |_, state: &State| {
                within(needs_of(state.head.version()), state.disk.synced | state.disk.cargo)
            }),
            Property::always("a write that was shown is durable", |model: &Self, state: &State| {
                let shown = state.clients.acknowledged | state.clients.read;
                !model.rides || within(shown, state.disk.durable_writes)
            }),
            Property::sometimes("the head needs cargo", |model: &Self, state: &State| {
                !model.rides || !within(needs_of(state.head.version()), state.disk.synced)
            }),
            Property::sometimes("a successor holds an acknowledged write", |_, state: &State| {
                state.head.generation().number > 1 && state.clients.acknowledged != 0
            }),
            Property::sometimes("a write is called not applied", |_, state: &State| {
                state.clients.denied != 0
            }),
        ]
    }
}
