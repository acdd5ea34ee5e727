//! Long random stories, for groups and budgets that are too large to search.
//!
//! An even walk spends its faults before any start has agreed. So a story has turns: a few events of one kind, and then
//! some progress among some of the processes. At its end the group must come back, excuse a dead minority, and come back
//! from a power cut without them.

use std::{mem::discriminant, ops::Range};

use keelbox_ledger::{Probe, Standing};
use keelbox_ledger_client::protocol::Members;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use stateright::{Expectation, Model, Property};

use super::{Action, COMES_BACK, Excuses, Found, State};
use crate::Search;

const TURNS: usize = 50;
/// Far more sweeps than any recovery takes.
const MAX_SWEEPS: usize = 60;

/// One story so far.
struct Story<'a> {
    model: &'a Excuses,
    state: State,
    steps: Vec<Action>,
    random: SmallRng,
    /// One time in so many, the members that are not present are awake.
    rarity_of_returns: u32,
    /// Which side of a split the network mostly keeps to: the twins', or that of the processes which they replace.
    favours_twins: bool,
    properties: &'a mut Vec<Property<Excuses>>,
}

impl Excuses {
    /// Tells one story for each seed.
    pub fn stories(&self, seeds: Range<u64>) -> Search {
        let (first, mut properties, mut states) = (self.init_states().remove(0), self.properties(), 0);
        self.plant();
        for mut random in seeds.map(SmallRng::seed_from_u64) {
            let (state, properties) = (first.clone(), &mut properties);
            let rarity_of_returns = if random.random() { 3 } else { 30 };
            let mut story = Story {
                model: self,
                state,
                steps: Vec::new(),
                random,
                rarity_of_returns,
                favours_twins: true,
                properties,
            };
            let told = (0..TURNS).try_for_each(|_| story.turn()).and_then(|()| story.end());
            states += story.steps.len();
            if let Err(broken) = told {
                let steps = story.steps.iter().map(|step| format!("{step:?}")).collect();
                return Search { states, counterexample: Some((broken, steps)), unreached: Vec::new() };
            }
        }
        properties.retain(|it| it.expectation == Expectation::Sometimes);
        Search { states, counterexample: None, unreached: properties.iter().map(|it| it.name).collect() }
    }

    /// Whether the processes `among` all come to work together with no mark left, if nothing more goes wrong.
    pub(super) fn recovers(&self, state: &mut State, among: Members) -> bool {
        for _ in 0..MAX_SWEEPS {
            let is_done = |at: usize| {
                let it = &state.processes[at];
                (among - state.team(it)).is_empty()
                    && (it.disk.log == state.committed && it.disk.committed == it.disk.log.len())
                    && it.recovery.members_that_are(Standing::Marked).is_empty()
                    && it.recovery.standings()
                        == state.processes[among.iter().next().unwrap_or(at)].recovery.standings()
            };
            let has_leader = among.iter().any(|at| state.processes[at].is_leader());
            if has_leader && among.iter().all(is_done) {
                return true;
            }
            let is_electable = among.iter().all(|at| state.processes[at].is_running());
            if !has_leader && is_electable {
                let rank = |&at: &usize| (state.processes[at].disk.last(), state.processes[at].disk.vote);
                let best = among.iter().max_by_key(rank).expect("some are alive");
                state.process(best).disk.vote = among.iter().map(|at| rank(&at).1).max().unwrap_or_default();
                state.left.campaigns = 1;
                self.step(state, Action::Campaign(best));
            }
            for at in among.iter() {
                self.sweep(state, at, among);
            }
        }
        false
    }

    /// Takes each step that one process can. It starts again if it is told that it has been replaced.
    fn sweep(&self, state: &mut State, me: usize, among: Members) {
        let it = state.processes[me].clone();
        let late = Probe { nonce: 0, introduces_to: None, number: 0 };
        let refuses =
            |at: usize| state.processes[at].recovery.clone().probed(it.member, it.id, late).is_err();
        if among.without(me).iter().any(refuses) {
            self.start_again(state, me);
        }
        let (mut done, mut actions) = (Vec::new(), Vec::new());
        loop {
            actions.clear();
            self.progress(state, among, &mut actions);
            let Some(&next) = actions.iter().find(|it| it.actor() == me && !done.contains(*it)) else {
                return;
            };
            done.push(next);
            self.step(state, next);
        }
    }
}

impl Action {
    /// The process that takes a step of progress.
    fn actor(self) -> usize {
        use Action::*;
        match self {
            Probe(me, _)
            | Survey(me, _)
            | HearReturn(me, _)
            | TakeOver(me, _)
            | AskAgain(me)
            | Excuse(me) => me,
            Exchange(me, _) | HearExchanged(me, _) | Grant(_, me) | Replicate(me, _) | Collect(me, _) => me,
            _ => unreachable!("it is an event"),
        }
    }
}

impl Story<'_> {
    fn turn(&mut self) -> Result<(), &'static str> {
        use Action::*;
        let (any, found, majority) = (Members::default(), Found::AllItWrote, self.model.members / 2 + 1);
        match self.random.random_range(0..23) {
            0..5 => self.happen(Ride, 1).and_then(|()| self.happen(Hear(0), majority)),
            5 => self.happen(Hear(0), 1).and_then(|()| self.happen(Word, 1)),
            6..8 => self.happen(LogRow(0), 1),
            8 => self.happen(Close(0), 1),
            9..12 => self.happen(Campaign(0), 1),
            12..14 => self.happen(Mark(0, any), 1),
            14 => self.happen(BackUp(0), 1),
            15..17 => self.happen(Restart(0, found), 1),
            17 => {
                self.favours_twins ^= true;
                self.restart_awake()
            }
            18 => {
                self.favours_twins = true;
                self.happen(StartTwin(0, found), majority - 1)
            }
            19 => self.restart_awake().and_then(|()| self.give_up()),
            _ => self.mark_one_that_has_just_answered(),
        }?;
        let mut actions = Vec::new();
        let (among, replicates) = (self.choose_awake(), self.random.random_ratio(3, 4));
        for _ in 0..*[0, 3, 10, 30, 200, 200, 200].choose(&mut self.random).expect("there are some") {
            actions.clear();
            self.model.progress(&self.state, among, &mut actions);
            actions.retain(|it| replicates || !matches!(it, Replicate(..)));
            if !self.take_one(&mut actions)? {
                break;
            }
        }
        Ok(())
    }

    /// Takes some events of the same kind as `kind`.
    fn happen(&mut self, kind: Action, count: usize) -> Result<(), &'static str> {
        (0..count).try_for_each(|_| self.happen_if(|it| discriminant(it) == discriminant(&kind)))
    }

    fn happen_if(&mut self, is_wanted: impl Fn(&Action) -> bool) -> Result<(), &'static str> {
        let mut actions = Vec::new();
        self.model.events(&self.state, &mut actions);
        actions.retain(is_wanted);
        self.take_one(&mut actions).map(drop)
    }

    fn restart_awake(&mut self) -> Result<(), &'static str> {
        let (twins, spares_twins) =
            (self.state.all() - (0..self.model.members).collect(), self.random.random::<bool>());
        let spared = if spares_twins { twins | self.state.members_of(twins) } else { Members::default() };
        (self.choose_awake() - spared).iter().try_for_each(|me| {
            let may_be_bad = self.random.random_ratio(1, 3);
            self.happen_if(|it| {
                matches!(*it, Action::Restart(at, found) if at == me && (may_be_bad || found == Found::AllItWrote))
            })
        })
    }

    /// Its answer is then part of no majority yet, and may become so at any step of the excusing.
    fn mark_one_that_has_just_answered(&mut self) -> Result<(), &'static str> {
        use Action::*;
        let at = self.random.random_range(0..self.state.processes.len());
        let question =
            *[Ride, LogRow(0), Close(0), Campaign(0)].choose(&mut self.random).expect("there are some");
        self.happen(question, 1)?;
        let mut answers = Vec::from_iter((question == Ride).then_some(Hear(at)));
        self.model.progress(&self.state, self.state.all(), &mut answers);
        answers.retain(|it| match *it {
            Hear(_) => true,
            Replicate(asker, asked) | Grant(asked, asker) => at == asker || at == asked,
            _ => false,
        });
        self.take_one(&mut answers)?;
        let silent = Members::default().with(self.state.processes[at].member);
        self.happen_if(|it| matches!(*it, Mark(_, marked) if marked == silent))
    }

    /// Sends one order to every start.
    fn give_up(&mut self) -> Result<(), &'static str> {
        let absent = self.choose_minority();
        self.state.all().iter().try_for_each(|me| self.happen_if(|it| *it == Action::GiveUp(me, absent)))
    }

    fn choose_minority(&mut self) -> Members {
        let count = self.random.random_range(1..=self.model.members / 2);
        (0..self.model.members).choose_multiple(&mut self.random, count).into_iter().collect()
    }

    /// Mostly those that are present, with one of each pair of twins.
    fn choose_awake(&mut self) -> Members {
        let (state, random) = (&self.state, &mut self.random);
        let mut awake = state.all();
        if !random.random_ratio(1, self.rarity_of_returns) {
            let number =
                |member| state.processes.iter().map(|it| it.recovery.standings().number(member)).max();
            let is_away = |member| {
                let standings = state.processes.iter().map(|it| it.recovery.standings());
                standings
                    .filter(|it| Some(it.number(member)) == number(member))
                    .any(|it| it.of(member) != Standing::Present)
            };
            awake = awake.iter().filter(|&at| !is_away(state.processes[at].member)).collect();
        }
        for twin in self.model.members..state.processes.len() {
            let [mostly, seldom] = if self.favours_twins {
                [state.processes[twin].member, twin]
            } else {
                [twin, state.processes[twin].member]
            };
            match random.random_range(0..10) {
                0 => {}
                1 => awake = awake.without(seldom),
                _ => awake = awake.without(mostly),
            }
        }
        let is_leader_meant = random.random::<bool>();
        let candidates = awake.iter().filter(|&at| !is_leader_meant || state.processes[at].is_leader());
        let cut_off = candidates.choose(random).filter(|_| random.random_ratio(1, 3));
        cut_off.map_or(awake, |at| awake.without(at))
    }

    /// Takes one of the actions that changes anything, and returns whether there was one.
    fn take_one(&mut self, actions: &mut Vec<Action>) -> Result<bool, &'static str> {
        while !actions.is_empty() {
            let action = actions.swap_remove(self.random.random_range(0..actions.len()));
            if let Some(next) = self.model.next_state(&self.state, action) {
                self.state = next;
                self.steps.push(action);
                return self.check().map(|()| true);
            }
        }
        Ok(false)
    }

    fn check(&mut self) -> Result<(), &'static str> {
        let holds = |it: &Property<Excuses>| (it.condition)(self.model, &self.state);
        self.properties.retain(|it| it.expectation == Expectation::Always || !holds(it));
        let broken = self.properties.iter().find(|it| it.expectation == Expectation::Always && !holds(it));
        broken.map_or(Ok(()), |it| Err(it.name))
    }

    fn recover(&mut self, among: Members) -> Result<(), &'static str> {
        let has_recovered = self.model.recovers(&mut self.state, among);
        self.check().and(if has_recovered { Ok(()) } else { Err(COMES_BACK) })
    }

    /// A group that has lost most of its disks rightly waits, so that is not asked of one that may have.
    fn end(&mut self) -> Result<(), &'static str> {
        let model = self.model;
        if model.losses_are_known {
            return Ok(());
        }
        // The process that is left may have missed its twin's work.
        for twin in self.state.processes.split_off(model.members) {
            let (member, count) = (twin.member, twin.count());
            let left = self.state.process(member);
            left.id = std::cmp::max_by_key((left.count(), left.id), (count, twin.id), |it| it.0).1;
            model.start(&mut self.state, member, twin.disk.clone(), true);
        }
        let all = self.state.all();
        self.recover(all)?;
        let dead = self.choose_minority();
        let first = (all - dead).iter().next().expect("a majority is left");
        self.state.left.marks = 1;
        model.step(&mut self.state, Action::Mark(first, dead));
        self.recover(all - dead)?;
        (all - dead).iter().for_each(|at| model.start_again(&mut self.state, at));
        self.recover(all - dead)
    }
}
