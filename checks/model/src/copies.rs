//! One host's questions to three witnesses, over carriers that lose, repeat, delay and reorder them and their answers.
//!
//! A message that has been sent can be delivered at any later moment, any number of times or never. Each question has one
//! read and one rider. Meanwhile the generation can be closed, a witness can gain the rider's earlier cargo, one can lose
//! its disk, and time passes. The answers are matched and counted by the product's [`Tally`].

use std::collections::BTreeSet;

use keelbox_ledger_client::{
    LedgerTime, Reading, StartId, Starts,
    protocol::Testimony,
    tally::{Tally, ballot_of, question_id},
};
use keelbox_machine::planted::Bug;
use stateright::{Model, Property};

use crate::{Set, plant, require, spend};

pub const READS_ARE_FRESH: &str = "a read is confirmed only if no fence could have come before it";
pub const TIME_IS_TRUE: &str =
    "a majority's time holds for the moment that dates it, whatever one clock says";
pub const MAJORITY_HAS_IT: &str =
    "a published anchor was synced by starts that count together, and a majority still has it";

const MEMBERS: usize = 3;
/// The positions of a question's claims.
const READ: u16 = 0;
const RIDER: u16 = 1;

#[derive(Clone, Copy, Debug)]
pub struct Copies {
    pub budget: Budget,
    /// The first witness's clock stands at zero.
    pub has_wrong_clock: bool,
    pub bug: Option<Bug>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub questions: u8,
    pub repeats: u8,
    pub ticks: u8,
    pub closes: u8,
    pub lost_disks: u8,
    /// Answers that the witnesses give, and that the host takes.
    pub answers: u8,
    pub deliveries: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Witness {
    is_closed: bool,
    has_earlier_cargo: bool,
    has_rider: bool,
    /// The starts that it names, each a count of lost disks.
    starts: [u8; MEMBERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Answer {
    member: usize,
    id: u64,
    starts: [u8; MEMBERS],
    refused: Set,
    clock: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Ballot {
    tally: Tally<u8>,
    /// A majority was closed when it was first asked, so a fence may have been committed.
    may_be_fenced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    now: u8,
    witnesses: [Witness; MEMBERS],
    ballots: Vec<Ballot>,
    questions: BTreeSet<u64>,
    answers: BTreeSet<Answer>,
    /// The starts that have synced the rider, each with the starts that it then named.
    synced: BTreeSet<(usize, [u8; MEMBERS])>,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Ask,
    Repeat(usize),
    Tick,
    Close(usize),
    GainCargo(usize),
    /// The second witness starts again on an empty disk, and takes over its peers' rows.
    LoseDisk,
    Answer {
        member: usize,
        id: u64,
    },
    Deliver(Answer),
}

fn starts(counts: [u8; MEMBERS]) -> Starts {
    let mut starts = Starts::unknown(MEMBERS);
    counts.iter().enumerate().for_each(|(member, &count)| starts.set(member, Some(StartId([count; 8]))));
    starts
}

fn moment(clock: u8) -> LedgerTime {
    LedgerTime::from_millis(clock.into())
}

impl State {
    fn vouched(&self, position: u16) -> impl Iterator<Item = &Ballot> {
        self.ballots.iter().filter(move |it| it.tally.is_vouched_for(position.into()))
    }

    fn most(&self, pick: impl Fn(&Witness) -> bool) -> bool {
        self.witnesses.iter().filter(|it| pick(it)).count() > MEMBERS / 2
    }
}

impl Model for Copies {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (witnesses, ballots, questions, answers, synced) = Default::default();
        vec![State { now: 0, witnesses, ballots, questions, answers, synced, left: self.budget }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Ask, Action::Tick, Action::LoseDisk]);
        actions.extend((0..state.ballots.len()).map(Action::Repeat));
        for member in 0..MEMBERS {
            actions.extend([Action::Close(member), Action::GainCargo(member)]);
            actions.extend(state.questions.iter().map(|&id| Action::Answer { member, id }));
        }
        actions.extend(state.answers.iter().copied().map(Action::Deliver));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        plant(self.bug);
        let mut state = state.clone();
        match action {
            Action::Ask => {
                spend(&mut state.left.questions)?;
                state.questions.insert(question_id(state.ballots.len() as u64, 0));
                let may_be_fenced = state.most(|it| it.is_closed);
                state.ballots.push(Ballot { tally: Tally::new(MEMBERS, state.now), may_be_fenced });
            }
            Action::Repeat(ballot) => {
                spend(&mut state.left.repeats)?;
                let copy = state.ballots[ballot].tally.repeat(state.now);
                state.questions.insert(question_id(ballot as u64, copy));
            }
            Action::Tick => {
                spend(&mut state.left.ticks)?;
                state.now += 1;
            }
            Action::Close(member) => {
                spend(&mut state.left.closes)?;
                state.witnesses[member].is_closed = true;
            }
            Action::GainCargo(member) => {
                require(self.budget.lost_disks > 0)?;
                state.witnesses[member].has_earlier_cargo = true;
            }
            Action::LoseDisk => {
                spend(&mut state.left.lost_disks)?;
                state.witnesses.iter_mut().for_each(|it| it.starts[1] += 1);
                state.witnesses[1].has_rider = state.witnesses[0].has_rider || state.witnesses[2].has_rider;
            }
            Action::Answer { member, id } => {
                spend(&mut state.left.answers)?;
                let witness = &mut state.witnesses[member];
                let takes_rider = witness.has_earlier_cargo && !witness.is_closed;
                witness.has_rider |= takes_rider;
                state.synced.extend(takes_rider.then_some((member, witness.starts)));
                let refused = Set::from(witness.is_closed) << READ | Set::from(!takes_rider) << RIDER;
                let clock = if self.has_wrong_clock && member == 0 { 0 } else { state.now };
                state.answers.insert(Answer { member, id, starts: witness.starts, refused, clock });
            }
            Action::Deliver(Answer { member, id, starts: named, refused, clock }) => {
                spend(&mut state.left.deliveries)?;
                let testimony = Testimony {
                    starts: starts(named),
                    refused: crate::members(refused).map(|it| it as u16).collect(),
                    time: Reading { earliest: moment(clock), latest: moment(clock) },
                };
                let ballot = ballot_of(id, state.ballots.len() as u64 - 1);
                state.ballots[ballot as usize].tally.note(member, testimony);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READS_ARE_FRESH, |_, state: &State| {
                state.vouched(READ).all(|it| !it.may_be_fenced)
            }),
            Property::always(TIME_IS_TRUE, |_, state: &State| {
                state.ballots.iter().all(|Ballot { tally, .. }| {
                    tally.time().is_none_or(|it| {
                        moment(tally.asked()) <= it.latest && it.earliest <= moment(state.now)
                    })
                })
            }),
            Property::always(MAJORITY_HAS_IT, |_, state: &State| {
                let together = |&(a, of_a): &(usize, [u8; MEMBERS])| {
                    state.synced.iter().any(|&(b, of_b)| a != b && (of_a[a], of_a[b]) == (of_b[a], of_b[b]))
                };
                state.vouched(RIDER).next().is_none()
                    || state.most(|it| it.has_rider) && state.synced.iter().any(together)
            }),
            Property::sometimes("a read is confirmed", |_, state: &State| {
                state.vouched(READ).next().is_some()
            }),
        ]
    }
}
