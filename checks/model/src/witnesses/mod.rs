//! One tenant's anchors, witnessed by a group whose replicas lag, restart, lose disks and run twice.
//!
//! The witness, the replicated state, a start's two rounds and the rule for a majority are the real ones.
//!
//! Raft is one committed log. Each witness's table has taken a prefix of its changes, which may end inside an entry.
//! The leader is not a process, and keeps no order.
//! A close, a fence, a bar, a reopening or an anchor may be committed at any moment, and so may a majority's
//! anchors once they are gathered, any number of times. That covers every change of leader, and every entry that Raft
//! drops or takes twice. Hosts likewise send any anchor to any replica at any moment, and count answers of any age.
//!
//! Witnesses and Raft keep only a generation's newest anchor. So an anchor is **in the chain** once its generation has
//! reached its slot there, whether or not the log ever held it.

mod answers;
mod log;
mod process;
mod properties;
mod steps;
mod symmetry;

use std::sync::Arc;

use answers::Answers;
use keelbox_ledger_client::protocol::CloseId;
use keelbox_machine::planted::Bug;
pub use log::{Ending, Entry};
use log::{Log, Logs};
use process::Process;
use stateright::{Model, Property};

use crate::{Set, members, plant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Planted(Bug),
    /// The leader asks the witnesses while its close is still on its way into the log.
    AsksBeforeCloseCommits,
    /// A witness gives its anchors, and stays open until it has applied the close.
    StaysOpenUntilApplied,
    /// A witness's table learns of closes and reopenings by a quicker way than of heads.
    ClosesPassHeads,
    /// Answers to an earlier close count for the one in force.
    AnyCloseCounts,
    /// A head read waits for the witnesses, and not for the entry with their anchors.
    ReadPassesItsEntry,
    /// An owner takes the log's "late" as final, and does not wait for its generation to end without the anchor.
    LateIsFinal,
    /// More than a minority of the disks may be lost at once.
    AnyDisksAreLost,
    /// An anchor carries only the deadlines of its own commits.
    OwnDeadlineOnly,
    /// A file does not say what was declined, so a restart takes an anchor that came late.
    ReplayTakesDeclined,
    /// A resent anchor is called published if the head has reached its slot, in whatever generation.
    VerdictBySlot,
}

/// What a search includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub members: usize,
    /// Those of the first generation, and the one among them whose commit has a deadline.
    pub anchors: usize,
    pub dated: Option<usize>,
    /// That deadline passes before any anchor arrives anywhere.
    pub is_held_back: bool,
    /// The second generation has an anchor, and may end too.
    pub has_successor: bool,
    pub endings: &'static [Ending],
    pub closes: u64,
    pub reads_head: bool,
    pub confirms: bool,
    /// The leader turns away anchors, while the witnesses still take them.
    pub is_full: bool,
    /// How many replicas start after the first ones, and how.
    pub starts: usize,
    pub faults: &'static [Fault],
}

impl Bounds {
    /// One anchor and one boot, in a group of three with no faults.
    pub const WRITE: Self = Self {
        members: 3,
        anchors: 1,
        dated: None,
        is_held_back: false,
        has_successor: false,
        endings: &[Ending::Boot],
        closes: 1,
        reads_head: false,
        confirms: false,
        is_full: false,
        starts: 0,
        faults: &[],
    };
    /// A boot, and confirmations in place of the anchor.
    pub const CONFIRM: Self = Self { anchors: 0, confirms: true, ..Self::WRITE };
    /// An anchor, and a head read in place of the boot.
    pub const READ: Self = Self { closes: 0, reads_head: true, ..Self::WRITE };

    pub fn with(self, starts: usize, faults: &'static [Fault]) -> Self {
        Self { starts, faults, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A restart that loses only what was not synced.
    PowerCut,
    EmptyDisk,
    /// A restart on a disk from when the first anchor was all that it kept.
    OldDisk,
    /// A replacement on an empty disk, beside a process that runs on.
    Twin,
}

pub struct Witnesses {
    bounds: Bounds,
    flaw: Option<Flaw>,
    logs: Logs,
}

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    log: Arc<Log>,
    processes: Vec<Arc<Process>>,
    starts: usize,
    /// No replica will ever start again, so nothing tells the members apart.
    is_symmetric: bool,
    /// For each anchor that is neither acknowledged nor in the chain, who has vouched for it.
    testimonies: Vec<Answers>,
    /// The anchors that a majority has vouched for, until they are in the chain.
    acknowledged: Set,
    /// Who has called the first generation open, when asked after its fence.
    confirmations: Answers,
    is_confirmed: bool,
    collections: Vec<Collection>,
    read: Read,
}

/// A leader's request to the witnesses, for a close or else for a head read. It may outlive its close and its leader.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Collection {
    close: Option<CloseId>,
    answers: Answers,
    has_majority: bool,
    anchors: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Read {
    NotBegun,
    /// With the anchors that had been acknowledged by then.
    Begun(Set),
    Answered {
        missed: Set,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Commit(Entry),
    BeginRead,
    AnswerRead,
    /// A process's table takes the changes up to one, and it then takes a step. The first alone shows nobody anything.
    Process {
        process: usize,
        applied: usize,
        step: Step,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Hear { anchor: usize },
    Sync,
    Confirm,
    Collect { collection: usize },
    Probe { peer: usize },
    HandOver { to: usize },
    Fail(Fault),
}

impl Witnesses {
    pub fn new(bounds: Bounds, flaw: Option<Flaw>) -> Self {
        Self { bounds, flaw, logs: Logs::new(bounds, flaw) }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.has(Flaw::Planted(bug))
    }

    fn is_fenced(&self, state: &State) -> bool {
        self.logs.head(&state.log).generation() != self.logs.creation.generation()
    }

    fn entries(&self, state: &State) -> Vec<Entry> {
        let (bounds, log) = (&self.bounds, &state.log);
        let mut entries: Vec<_> = members(log.begun & !self.logs.held_back()).map(Entry::Anchor).collect();
        entries.extend(members(self.logs.dated).map(Entry::Overdue));
        entries.push(Entry::Reopen);
        // A leader proposes what it has heard by itself. Only on a full disk is that more than the anchors one by one.
        for process in state.processes.iter().filter(|_| bounds.is_full) {
            entries.push(Entry::Collected(None, process.kept(&self.logs)));
        }
        let close = log.state.closure().id();
        if close.0 < bounds.closes {
            entries.push(Entry::Close);
        }
        if self.logs.head(log).generation().number <= 1 + u64::from(bounds.has_successor) {
            entries.extend(bounds.endings.iter().copied().map(Entry::End));
        }
        for collection in state.collections.iter().filter(|it| it.has_majority) {
            let close = if self.has(Flaw::AnyCloseCounts) { Some(close) } else { collection.close };
            entries.push(Entry::Collected(close, collection.anchors));
        }
        entries
    }

    fn steps(&self, state: &State, me: usize) -> Vec<Step> {
        let (bounds, process, mut steps) = (&self.bounds, &state.processes[me], Vec::new());
        if process.is_witness() {
            steps.extend(
                members(state.log.begun & !self.logs.held_back()).map(|anchor| Step::Hear { anchor }),
            );
            steps.extend((process.owed != 0).then_some(Step::Sync));
            steps.extend((bounds.confirms && self.is_fenced(state)).then_some(Step::Confirm));
            let asking = (0..state.collections.len()).filter(|&it| !state.collections[it].has_majority);
            steps.extend(asking.map(|collection| Step::Collect { collection }));
        }
        for (peer, other) in state.processes.iter().enumerate().filter(|(_, it)| it.member != process.member)
        {
            if !process.has_agreed() {
                steps.push(Step::Probe { peer });
            }
            if other.has_agreed() && other.to_take_over & 1 << process.member != 0 {
                steps.push(Step::HandOver { to: peer });
            }
        }
        // By symmetry, the first to fail is the first member.
        if state.starts < bounds.starts && (state.starts > 0 || me == 0) {
            steps.extend(bounds.faults.iter().copied().map(Step::Fail));
        }
        steps
    }
}

impl Model for Witnesses {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let size = self.bounds.members;
        let mut group: Vec<_> = (0..size).map(|it| Process::start(it, size, it, 0, &self.logs)).collect();
        while !group.iter().all(Process::has_agreed) {
            for pair in (0..size).flat_map(|asker| (0..size).map(move |peer| [asker, peer])) {
                if let Ok([asker, peer]) = group.get_disjoint_mut(pair) {
                    asker.probe(peer);
                }
            }
        }
        group.iter_mut().for_each(|process| process.to_take_over = 0);
        let mut state = State {
            log: self.logs.first(),
            processes: group.into_iter().map(Arc::new).collect(),
            starts: 0,
            is_symmetric: self.bounds.starts == 0,
            testimonies: vec![Answers::default(); self.logs.anchors.len()],
            acknowledged: 0,
            confirmations: Answers::default(),
            is_confirmed: false,
            collections: Vec::new(),
            read: Read::NotBegun,
        };
        if self.has(Flaw::AsksBeforeCloseCommits) {
            state.begin_collection(Some(CloseId(1)));
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_settled = state.log.chained.count_ones() as usize == self.logs.anchors.len();
        if is_settled && !self.bounds.confirms {
            return;
        }
        actions.extend(self.entries(state).into_iter().map(Action::Commit));
        if self.bounds.reads_head {
            actions.extend([Action::BeginRead, Action::AnswerRead]);
        }
        for (me, process) in state.processes.iter().enumerate() {
            for step in self.steps(state, me) {
                // Raft does not run before the take-over, and a sync does not look at the state.
                let applies = process.is_witness() && step != Step::Sync;
                let last = if applies { state.log.last_change() } else { process.applied };
                actions.extend((process.applied..=last).map(|applied| Action::Process {
                    process: me,
                    applied,
                    step,
                }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        plant(if let Some(Flaw::Planted(bug)) = self.flaw { Some(bug) } else { None });
        self.take(state, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::of(&self.bounds)
    }
}
