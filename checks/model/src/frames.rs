//! One witness's disk: appends that overlap, a power cut at any moment, and the start that then judges what is left.
//!
//! Each append has a lane, so its frame and its note are files of their own. A fault is a flush that returns and keeps
//! nothing, or a file that is put back after the cut. The start's judgement is the product's.

use keelbox_ledger::has_every_frame;
use keelbox_machine::planted::Bug;
use stateright::{Model, Property};

use crate::{Set, members, plant, require, spend, within};

pub const NO_SILENT_LOSS: &str = "a disk that passes for whole has every frame that counted";
pub const NO_FALSE_ALARM: &str = "a plain power cut never passes for damage";

#[derive(Clone, Copy, Debug)]
pub struct Frames {
    pub appends: usize,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub lost_flushes: u8,
    pub put_backs: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A frame counts once it is synced.
    NoNote,
    /// The note is synced together with its frame.
    NoteWithItsFrame,
    /// The note does not wait for the syncs of earlier frames.
    NoteOvertakes,
    /// In place of the note, one flush covers the frame and a copy of it in a second file.
    TwoFiles,
    Planted(Bug),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    Written,
    Synced,
    Noting,
    Done,
}

/// Sets of appends, by the file of each that is meant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Files {
    frames: Set,
    /// Its note, or the copy that stands in for that.
    seconds: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Each one's stage, and how many frames counted when it was written.
    appends: Vec<(Stage, usize)>,
    /// Written, and not yet flushed.
    cached: Files,
    durable: Files,
    has_power: bool,
    left: Budget,
    passes_for_whole: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Write,
    Flush {
        append: usize,
        is_lost: bool,
    },
    WriteNote(usize),
    /// These of the cached files reach the disk.
    CutPower(Files),
    PutBack(Files),
    Start,
}

impl State {
    fn counted(&self) -> usize {
        self.appends.iter().take_while(|(stage, _)| *stage == Stage::Done).count()
    }
}

impl Frames {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn found(&self, Files { frames, seconds }: Files) -> Set {
        if self.has(Flaw::TwoFiles) { frames | seconds } else { frames }
    }

    /// Frames are numbered from 1.
    fn judge(&self, state: &State) -> bool {
        plant(if let Some(Flaw::Planted(bug)) = self.flaw { Some(bug) } else { None });
        let found = self.found(state.durable);
        let newest = members(found).last().map(|it| (it as u64 + 1, 1..state.appends[it].1 as u64 + 1));
        let noted = members(state.durable.seconds).last().filter(|_| !self.has(Flaw::TwoFiles));
        let is_found = |number: u64| within(1 << (number - 1), found);
        has_every_frame(newest.unwrap_or_default(), noted.map_or(0, |it| it as u64 + 1), is_found)
    }
}

impl Model for Frames {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (appends, cached, durable) = Default::default();
        vec![State { appends, cached, durable, has_power: true, left: self.budget, passes_for_whole: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.has_power {
            actions.push(Action::Write);
            for append in 0..state.appends.len() {
                actions.extend([false, true].map(|is_lost| Action::Flush { append, is_lost }));
                actions.push(Action::WriteNote(append));
            }
            let parts = |whole: Set| (0..=whole).filter(move |&part| within(part, whole));
            for frames in parts(state.cached.frames) {
                actions.extend(
                    parts(state.cached.seconds).map(|seconds| Action::CutPower(Files { frames, seconds })),
                );
            }
        } else if state.passes_for_whole.is_none() {
            actions.push(Action::Start);
            let Files { frames, seconds } = state.durable;
            actions.extend(members(frames).map(|it| Action::PutBack(Files { frames: 1 << it, seconds: 0 })));
            actions.extend(members(seconds).map(|it| Action::PutBack(Files { frames: 0, seconds: 1 << it })));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let is_one_flush = self.has(Flaw::TwoFiles) || self.has(Flaw::NoteWithItsFrame);
        match action {
            Action::Write => {
                require(state.appends.len() < self.appends)?;
                let bit = 1 << state.appends.len();
                state.cached.frames |= bit;
                state.cached.seconds |= if is_one_flush { bit } else { 0 };
                state.appends.push((Stage::Written, state.counted()));
            }
            Action::Flush { append, is_lost } => {
                let stage = &mut state.appends[append].0;
                *stage = match *stage {
                    Stage::Written if !is_one_flush && !self.has(Flaw::NoNote) => Stage::Synced,
                    Stage::Written | Stage::Noting => Stage::Done,
                    Stage::Synced | Stage::Done => return None,
                };
                let bit = 1 << append;
                if is_lost {
                    spend(&mut state.left.lost_flushes)?;
                } else {
                    state.durable.frames |= state.cached.frames & bit;
                    state.durable.seconds |= state.cached.seconds & bit;
                }
                state.cached.frames &= !bit;
                state.cached.seconds &= !bit;
            }
            Action::WriteNote(append) => {
                let are_earlier_synced = state.appends[..append].iter().all(|(it, _)| *it >= Stage::Synced);
                require(state.appends[append].0 == Stage::Synced)?;
                require(are_earlier_synced || self.has(Flaw::NoteOvertakes))?;
                state.appends[append].0 = Stage::Noting;
                state.cached.seconds |= 1 << append;
            }
            Action::CutPower(landed) => {
                state.durable.frames |= landed.frames;
                state.durable.seconds |= landed.seconds;
                (state.cached, state.has_power) = (Files::default(), false);
            }
            Action::PutBack(file) => {
                spend(&mut state.left.put_backs)?;
                state.durable.frames &= !file.frames;
                state.durable.seconds &= !file.seconds;
            }
            Action::Start => state.passes_for_whole = Some(self.judge(&state)),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |model: &Self, state: &State| {
                let counted = (1 << state.counted()) - 1;
                state.passes_for_whole != Some(true) || within(counted, model.found(state.durable))
            }),
            Property::always(NO_FALSE_ALARM, |model: &Self, state: &State| {
                state.passes_for_whole != Some(false) || state.left != model.budget
            }),
            Property::sometimes("every frame counts, and outlasts a cut", |model: &Self, state: &State| {
                state.passes_for_whole == Some(true) && state.counted() == model.appends
            }),
        ]
    }
}
