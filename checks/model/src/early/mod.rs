//! Early answers (R39): can anything outside reflect what is lost, stale or done twice?
//!
//! It has three runs (a web server, a database, and a twin that takes the database's volume), an ordinary client, one record,
//! one key that expires, and up to three generations. A replaced generation goes on answering, as a clone would. Programs are
//! arbitrary: each step is a change, a command or some bytes. The faults are a fence, a move, one taken back, a takeover, a refused
//! change and a lost answer. A run may dial again, or its stream may slide into the next generation unnoticed.
//!
//! Each fact is a bit, and all that a program does is tainted by all that it has seen.
//!
//! It leaves out liveness, durability, wrong clocks, restores, `WATCH` and mapped stores. An anchor or a confirmation is one
//! step, and the connections between runs deliver once and in order.

mod state;
mod steps;

use stateright::{Model, Property};

pub use self::state::State;
use self::state::{DB, DB_HOLDS, Kind, Owner, STALE, WEB, within};

/// Each but the last five was part of the rule's first wording, or left open by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A position is covered once the keys that its answer looked at are anchored.
    CoveredByItsKeys,
    /// A key that was taken for alive binds only that run's later changes.
    DeadlineOnChanges,
    /// It binds that run's changes and commands, but not those whom it tells.
    DeadlineOnRun,
    /// Only the old owner can say that a position was covered.
    NoMark,
    /// The run keeps to its generation when it dials, and the owner checks nothing.
    OnlyRunChecksGeneration,
    PositionLacksGeneration,
    /// A successor calls a position covered if all that it saw is anchored.
    VersionIsEnough,
    /// Commands and bytes follow a change on the stream, but do not name it.
    OrderIsEnough,
    /// The commands and bytes of a replaced session are taken.
    NoSessionCheck,
    /// A position that saw only what is anchored is covered without the ledger.
    NoConfirmation,
    OutputIgnoresPosition,
    /// A command with no answer is sent again, as a change is.
    ResendCommands,
    /// A generation whose planned end is taken back answers early again, with its mark still in the chain.
    MarkOutlivesPause,
}

#[derive(Clone, Copy, Debug)]
pub struct Early {
    /// What the programs and the client may do in all: four at most.
    pub steps: u8,
    pub faults: u8,
    pub flaw: Option<Flaw>,
}

/// The numbers are runs, but for the generations that anchor, confirm and take the client's write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Does(usize, Kind),
    ReadsExpiredKey(usize),
    /// The owner acts on the run's frame with that number.
    Handles(usize, usize),
    LosesAnswer(usize, usize),
    RefusesChange(usize, usize),
    HearsCovered(usize),
    Dials(usize),
    Slides(usize),
    Anchors(usize),
    Confirms(usize),
    ClientWrites(usize),
    Expires,
    Fence,
    Move,
    /// A move is taken back after its mark, and the mark's removal is anchored.
    TakesMoveBack,
    TwinOpens,
    TwinStarts,
}

pub const RESTS: &str =
    "the anchored state, an ordinary read and an output rest only on what is anchored and fresh";
pub const ONCE: &str = "no command runs twice";
pub const MOVE: &str = "a planned move ends no run";

impl Early {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether output that the program made now could leave with one more confirmation.
    fn may_speak(&self, state: &State, index: usize) -> bool {
        let (run, owner) = (&state.runs[index], &state.owners[state.generation]);
        run.is_alive
            && run.at == state.generation
            && owner.is_alive
            && owner.memory.is_current(index)
            && within(run.changes_before(index, run.frames.len()), state.anchored.has)
            && (run.position.is_clear() || self.has(Flaw::OutputIgnoresPosition))
    }
}

impl Model for Early {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.anchored.has = DB_HOLDS;
        state.owners[0] = Owner { is_alive: true, memory: state.anchored, ..Owner::default() };
        (state.runs[WEB].is_alive, state.runs[DB].is_alive) = (true, true);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, run) in state.runs.iter().enumerate().filter(|(_, run)| run.is_alive) {
            let peers = (0..3).filter(|&to| (index == WEB) != (to == WEB) && state.runs[to].is_alive);
            let kinds = [Kind::Change, Kind::Get, Kind::GetExpiring, Kind::Incr].into_iter();
            actions.extend(kinds.chain(peers.map(Kind::BytesTo)).map(|kind| Action::Does(index, kind)));
            for act in [Action::Handles, Action::LosesAnswer, Action::RefusesChange] {
                actions.extend((0..run.frames.len()).map(|frame| act(index, frame)));
            }
            let own = [Action::ReadsExpiredKey, Action::HearsCovered, Action::Dials, Action::Slides];
            actions.extend(own.map(|act| act(index)));
        }
        for generation in (0..=state.generation).filter(|&it| state.owners[it].is_alive) {
            actions
                .extend([Action::Anchors, Action::Confirms, Action::ClientWrites].map(|act| act(generation)));
        }
        actions.extend([Action::Expires, Action::Fence, Action::Move, Action::TakesMoveBack]);
        actions.extend([Action::TwinOpens, Action::TwinStarts]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.step(&mut next, action)?;
        next.tidy();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RESTS, |model: &Self, state: &State| {
                let (memory, anchored) = (&state.owners[state.generation].memory, state.anchored);
                let read = within(memory.record, anchored.has).then_some(memory.record_taint);
                let outputs =
                    (0..3).filter(|&run| model.may_speak(state, run)).map(|run| state.taint_of(run));
                outputs.chain(read).chain([anchored.taint]).all(|taint| within(taint, anchored.has))
            }),
            Property::always(ONCE, |_, state: &State| !state.ran_twice),
            Property::always(MOVE, |_, state: &State| !state.move_ended_run),
            Property::sometimes("a run is ended", |_, state: &State| !state.runs[WEB].is_alive),
            Property::sometimes("a run has heard something stale", |_, state: &State| {
                state.runs[WEB].taint & STALE != 0
            }),
        ]
    }
}
