//! The ledger's time, as majorities tell it, and one lifetime that is started by it.
//!
//! A right replica's estimate is the true time. A wrong one's is anything, and another thing at each answer. Questions
//! are asked one after another, perhaps by different hosts. Each is answered by any members at any later moments, and is
//! concluded with any majority, by the product's own [`Reading::of_majority`].
//!
//! Raft is one committed time, a chain that may hold the write's anchor, and a bar.

use keelbox_ledger_client::{LedgerTime, Reading};
use stateright::{Model, Property};

use crate::{Set, members, require, spend};

type Time = u8;

/// How far the horizon is past the log's time.
const LEAD: Time = 1;
/// How long after its date a write may be anchored.
const WINDOW: Time = 1;
/// The true time stops here.
const END: Time = 3;
/// What a wrong replica may estimate.
const ESTIMATES: [Time; 3] = [0, 2, 9];

#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub members: usize,
    /// How many of the first members have wrong clocks. If they are a majority, only the order of times is promised.
    pub wrong: usize,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub questions: u8,
    pub restarts: u8,
    /// Log entries that move the time.
    pub entries: u8,
    /// None or one.
    pub writes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The first answer is believed, as the leader's was.
    OneReplicaTellsTheTime,
    /// A replica says one time, which stops at the horizon.
    OneNumber,
    NoHorizon,
    LeaderLogsItsOwnEstimate,
    /// The leader logs what a majority gives as `latest`, which after a restart is a horizon.
    LeaderLogsLatest,
    StartForgetsHorizon,
    LifetimeStartsAtEarliest,
    /// A successor starts a lifetime at the time that the log had when it took the anchor.
    InheritsTheLogsTime,
    /// The leader judges a deadline by the log's time.
    DeadlineByTheLogsTime,
    /// The leader's "late" is passed on as "no effect", with no bar.
    LateIsFinal,
    /// The owner acknowledges whatever the chain holds, whatever time comes with the verdict.
    PublishedIsInTime,
    /// A client is told when a key goes, while that rests on a start that only the owner's memory has.
    TellsAnUnstoredStart,
    /// The design is as it is, but a wrong clock does not excuse a late request that is let in.
    NoExcuse,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// The log's time, as far as it has applied it.
    logged: Time,
    /// No `earliest` of this start or an earlier one was later.
    said: Time,
    /// Its `latest` when it applied the anchor.
    applied_at: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Question {
    asked: Time,
    /// The latest moment that anyone had been told had passed, by then.
    passed: Time,
    /// It was asked after the write's request, and carries its anchor.
    has_anchor: bool,
    answers: Vec<Option<(Time, Time)>>,
    witnesses: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Write {
    sent: Time,
    deadline: Time,
    kept_by: Set,
    /// The log's time when it took the anchor.
    chained: Option<Time>,
    is_barred: bool,
    was_called_late: bool,
    has_no_effect: bool,
    is_acknowledged: bool,
    /// The start of its lifetime that the owner knows, whether the region has that, and what a client has been told.
    start: Option<Time>,
    is_stored: bool,
    told: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    now: Time,
    logged: Time,
    passed: Time,
    replicas: Vec<Replica>,
    question: Option<Question>,
    write: Option<Write>,
    left: Budget,
    was_found_late: bool,
    has_gone_back: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    TimePasses,
    /// The leader logs what these members' estimates have all reached. The wrong ones give this.
    Log(Set, Time),
    Apply(usize),
    Restart(usize),
    Ask,
    /// With a wrong member's estimate.
    Answer(usize, Time),
    Conclude,
    /// The question was the leader's, for a dated anchor that the owner sent it.
    Judge,
    Request,
    Collect,
    /// With the anchors of these members.
    Bar(Set),
    ApplyAnchor(usize, Time),
    StoreStart,
    TellTtl,
    /// The owner has died, and its successor asks these members when they applied the anchor.
    Inherit(Set),
}

impl Clocks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_majority(&self, set: Set) -> bool {
        set.count_ones() as usize > self.members / 2
    }

    fn most_are_right(&self) -> bool {
        self.wrong <= self.members / 2
    }

    fn estimate(&self, state: &State, member: usize, wrong: Time) -> Time {
        if member < self.wrong { wrong } else { state.now }
    }

    /// What a member says, as `(earliest, latest)`.
    fn read(&self, state: &mut State, member: usize, wrong: Time) -> (Time, Time) {
        let estimate = self.estimate(state, member, wrong);
        let replica = &mut state.replicas[member];
        let earliest = if self.has(Flaw::NoHorizon) { estimate } else { estimate.min(replica.logged + LEAD) };
        replica.said = replica.said.max(earliest);
        (earliest, replica.said.max(if self.has(Flaw::OneNumber) { earliest } else { estimate }))
    }

    fn of_majority(&self, answers: impl Iterator<Item = (Time, Time)> + Clone) -> Option<(Time, Time)> {
        let members = if self.has(Flaw::OneReplicaTellsTheTime) { 1 } else { self.members };
        require(answers.clone().count() > members / 2)?;
        let time = |time: Time| LedgerTime::from_millis(time.into());
        let readings =
            answers.map(|(earliest, latest)| Reading { earliest: time(earliest), latest: time(latest) });
        let Reading { earliest, latest } = Reading::of_majority(members, readings);
        Some((earliest.as_millis() as Time, latest.as_millis() as Time))
    }

    /// Ends the question, and returns it with its `earliest` and `latest`.
    fn conclude(&self, state: &mut State) -> Option<(Question, Time, Time)> {
        let question = state.question.take()?;
        let (earliest, latest) = self.of_majority(question.answers.iter().flatten().copied())?;
        state.passed = state.passed.max(earliest);
        state.was_found_late |= latest < question.asked;
        state.has_gone_back |= latest < question.passed;
        Some((question, earliest, latest))
    }

    fn acknowledge(&self, write: &mut Write, earliest: Time, latest: Time) {
        if !write.is_acknowledged && (latest <= write.deadline || self.has(Flaw::PublishedIsInTime)) {
            let start = if self.has(Flaw::LifetimeStartsAtEarliest) { earliest } else { latest };
            write.is_acknowledged = true;
            write.start = write.start.or(Some(start.min(write.deadline)));
        }
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::TimePasses => state.now += require(state.now < END).map(|()| 1)?,
            Action::Log(asked, wrong) => {
                spend(&mut state.left.entries)?;
                let said = |member: usize| {
                    state.replicas[member].said * Time::from(self.has(Flaw::LeaderLogsLatest))
                };
                let estimates =
                    members(asked).map(|member| self.estimate(state, member, wrong).max(said(member)));
                let time =
                    if self.has(Flaw::LeaderLogsItsOwnEstimate) { estimates.max() } else { estimates.min() };
                state.logged = time.filter(|time| *time > state.logged)?;
            }
            Action::Apply(member) => state.replicas[member].logged = state.logged,
            // Whatever its disk holds, it applies all that is committed before it answers.
            Action::Restart(member) => {
                spend(&mut state.left.restarts)?;
                let said = if self.has(Flaw::StartForgetsHorizon) { 0 } else { state.logged + LEAD };
                state.replicas[member] = Replica { logged: state.logged, said, applied_at: None };
            }
            Action::Ask => {
                spend(&mut state.left.questions)?;
                let (asked, passed, has_anchor) = (state.now, state.passed, state.write.is_some());
                state.question = Some(Question {
                    asked,
                    passed,
                    has_anchor,
                    answers: vec![None; self.members],
                    witnesses: 0,
                });
            }
            Action::Answer(member, wrong) => {
                let reading = self.read(state, member, wrong);
                let question = state.question.as_mut().filter(|it| it.answers[member].is_none())?;
                question.answers[member] = Some(reading);
                if let Some(write) = &mut state.write
                    && question.has_anchor
                    && reading.1 <= write.deadline
                    && !write.is_barred
                {
                    write.kept_by |= 1 << member;
                    question.witnesses |= 1 << member;
                }
            }
            Action::Conclude => {
                let (question, earliest, latest) = self.conclude(state)?;
                if let Some(write) = state.write.as_mut().filter(|_| self.is_majority(question.witnesses)) {
                    self.acknowledge(write, earliest, latest);
                }
            }
            Action::Judge => {
                let (question, earliest, latest) = self.conclude(state)?;
                let write = state.write.as_mut().filter(|it| question.has_anchor && !it.is_barred)?;
                if write.deadline >= if self.has(Flaw::DeadlineByTheLogsTime) { state.logged } else { latest }
                {
                    write.chained.get_or_insert(state.logged);
                }
                match write.chained {
                    Some(_) => self.acknowledge(write, earliest, latest),
                    None if self.has(Flaw::LateIsFinal) => write.has_no_effect = true,
                    None => write.was_called_late = true,
                }
            }
            Action::Request => {
                spend(&mut state.left.writes)?;
                state.write = Some(Write {
                    sent: state.now,
                    deadline: state.passed + WINDOW,
                    kept_by: 0,
                    chained: None,
                    is_barred: false,
                    was_called_late: false,
                    has_no_effect: false,
                    is_acknowledged: false,
                    start: None,
                    is_stored: false,
                    told: None,
                });
            }
            Action::Collect => {
                let write = state.write.as_mut().filter(|it| it.kept_by != 0 && !it.is_barred)?;
                write.chained.get_or_insert(state.logged);
            }
            Action::Bar(asked) => {
                let write = state.write.as_mut().filter(|it| it.was_called_late && !it.is_barred)?;
                if write.kept_by & asked != 0 {
                    write.chained.get_or_insert(state.logged);
                }
                (write.is_barred, write.has_no_effect) = (true, write.chained.is_none());
            }
            Action::ApplyAnchor(member, wrong) => {
                state.write?.chained?;
                require(state.replicas[member].applied_at.is_none())?;
                state.replicas[member].applied_at = Some(self.read(state, member, wrong).1);
            }
            Action::StoreStart => state.write.as_mut().filter(|it| it.start.is_some())?.is_stored = true,
            Action::TellTtl => {
                let write = state.write.as_mut().filter(|it| it.start.is_some())?;
                write.is_stored |= !self.has(Flaw::TellsAnUnstoredStart);
                write.told = write.start;
            }
            Action::Inherit(asked) => {
                let applied: Option<Vec<_>> =
                    members(asked).map(|it| state.replicas[it].applied_at).collect();
                let (_, latest) = self.of_majority(applied?.into_iter().map(|time| (time, time)))?;
                let write = state.write.as_mut().filter(|it| !it.is_stored)?;
                let start = if self.has(Flaw::InheritsTheLogsTime) { write.chained? } else { latest };
                write.start = Some(start.min(write.deadline));
            }
        }
        Some(())
    }
}

impl Model for Clocks {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            now: 0,
            logged: 0,
            passed: 0,
            replicas: vec![Replica::default(); self.members],
            question: None,
            write: None,
            left: self.budget,
            was_found_late: false,
            has_gone_back: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TimePasses, Ask, Conclude, Judge, Request, Collect, StoreStart, TellTtl]);
        for asked in
            (0..1 << self.members).filter(|set: &Set| set.count_ones() as usize == self.members / 2 + 1)
        {
            actions.extend([Bar(asked), Inherit(asked)]);
            actions.extend(ESTIMATES.map(|wrong| Log(asked, wrong)));
        }
        for member in 0..self.members {
            actions.extend([Apply(member), Restart(member)]);
            for &wrong in &ESTIMATES[..if member < self.wrong { ESTIMATES.len() } else { 1 }] {
                actions.extend([Answer(member, wrong), ApplyAnchor(member, wrong)]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.step(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Check = Property<Clocks>;
        fn of_write(state: &State, holds: impl Fn(&Write) -> bool) -> bool {
            state.write.as_ref().is_none_or(holds)
        }
        let mut properties = vec![
            Check::always("what has passed stays so", |_, it| !it.has_gone_back),
            Check::sometimes("a moment passes", |_, it| it.passed > 0),
        ];
        if self.most_are_right() {
            properties.extend([
                Check::always("no moment passes early", |_, it| it.passed <= it.now),
                Check::always("no moment is still to come once it has passed", |_, it| !it.was_found_late),
                Check::always("a jump is over within the lead", |_, it| {
                    it.logged <= it.now && it.replicas.iter().all(|replica| replica.said <= it.now + LEAD)
                }),
            ]);
        }
        if self.budget.writes > 0 {
            properties.extend([
                Check::always("an acknowledged lifetime starts no earlier than its request", |_, it| {
                    of_write(it, |it| !it.is_acknowledged || it.start >= Some(it.sent))
                }),
                Check::always("a key goes no earlier than a client was told", |_, it| {
                    of_write(it, |it| it.told <= it.start)
                }),
                Check::always("a write with no effect is not in the chain", |_, it| {
                    of_write(it, |it| !it.has_no_effect || it.chained.is_none() && !it.is_acknowledged)
                }),
                Check::always(
                    "only a wrong replica lets in a request that came after its deadline",
                    |model, it| {
                        let is_let_in = |it: &Write| {
                            members(it.kept_by)
                                .any(|member| member < model.wrong && !model.has(Flaw::NoExcuse))
                        };
                        of_write(it, |it| it.sent <= it.deadline || it.chained.is_none() || is_let_in(it))
                    },
                ),
                Check::sometimes("a lifetime is acknowledged", |_, it| {
                    it.write.is_some_and(|it| it.is_acknowledged)
                }),
                Check::sometimes("a late write has no effect", |_, it| {
                    it.write.is_some_and(|it| it.has_no_effect)
                }),
            ]);
        }
        properties
    }
}
