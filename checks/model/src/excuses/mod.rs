//! Excusing and `give-up` in groups of three and five, on the real [`Recovery`](keelbox_ledger::Recovery), with all that
//! a member promises: votes, entries, riding anchors and closes.
//!
//! Raft is reduced to its essence. A leader or candidate never forgets an answer, and a host counts witnesses' answers of
//! any age. One tenant's generations follow each other, each ended by a close, a collection and a fence. Anyone may be
//! marked at any moment, and no step need ever be taken, which covers pauses and partitions. At any one time a minority of
//! the members have an empty, old or rival disk, run twice, or are given up.
//!
//! A row is its generation, its slot and its word. That it has the cargo between them is the business of the riding model.

mod process;
mod properties;
mod raft;
mod recovery;
mod story;
mod witness;

use std::sync::Arc;

use keelbox_ledger::Standing;
use keelbox_ledger_client::protocol::{Members, Term};
use keelbox_machine::planted::Bug;
use process::{Disk, Entry, Process, Role, Row};
pub use properties::{ANCHORS, CARGO, COMES_BACK, CONFIRMATIONS, FORKS, PROMISES, READS, SLACK, TWINS};
use stateright::{Model, Property};
use witness::Answers;

use crate::{plant, require, spend};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Planted(Bug),
    /// The second step takes the anchors, and waits for no log.
    ExcusesWithoutLog,
    /// The second step waits for no vote.
    ExcusesWithoutVote,
    /// The second step takes riders over as bare anchors.
    ExchangeDropsCargo,
    /// A replica below its floor takes part in the second step.
    ExcusesWhileBehind,
    /// A restart forgets the numbers.
    NumbersInMemory,
}

/// How many of each event a search may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub marks: u8,
    /// Those that the rules ask for are free.
    pub restarts: u8,
    pub twins: u8,
    /// Deliveries of `give-up` to one start.
    pub orders: u8,
    pub campaigns: u8,
    pub entries: u8,
    pub anchors: u8,
    pub backups: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Excuses {
    pub members: usize,
    pub budget: Budget,
    /// What a start may find.
    pub disks: &'static [Found],
    /// Any number of members may be empty or given up at once. No disk may then be old.
    pub losses_are_known: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    AllItWrote,
    Empty,
    /// The member's last backup, or else its disk as the search began.
    Old,
    /// A disk of another history, in which the next member is excused.
    Rival,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    /// The members by position, and then their twins.
    processes: Vec<Arc<Process>>,
    backups: Vec<Arc<Disk>>,
    committed: Vec<Entry>,
    has_forked: bool,
    /// For each generation, its owner's newest anchor and its word, and the slot that a majority has vouched for.
    owners: Vec<(Row, u8)>,
    /// For each member, the last of its answers that a majority has been made of.
    promises: Vec<Promise>,
    /// Who has vouched for each anchor that is not yet acknowledged.
    testimonies: Vec<(Row, Answers)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Promise {
    vote: Term,
    entries: usize,
    anchor: Row,
}

/// Each names the process that acts, and then the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart(usize, Found),
    StartTwin(usize, Found),
    BackUp(usize),
    Mark(usize, Members),
    GiveUp(usize, Members),
    Probe(usize, usize),
    /// With the processes that answer, by their places in the state.
    Survey(usize, Members),
    HearReturn(usize, usize),
    TakeOver(usize, usize),
    AskAgain(usize),
    Exchange(usize, usize),
    HearExchanged(usize, usize),
    Excuse(usize),
    Campaign(usize),
    Grant(usize, usize),
    Replicate(usize, usize),
    /// A leader logs its own row, or closes the generation.
    LogRow(usize),
    Close(usize),
    Collect(usize, usize),
    /// The owner of the newest generation makes a rider, or learns that its newest is durable.
    Ride,
    Word,
    /// A witness hears the newest anchor of the generation that it takes for open.
    Hear(usize),
}

impl Excuses {
    /// For stories: every kind of fault, and no end to them.
    pub const THREE: Self = Self {
        members: 3,
        budget: Budget {
            marks: 99,
            restarts: 99,
            twins: 2,
            orders: 99,
            campaigns: 99,
            entries: 99,
            anchors: 99,
            backups: 99,
        },
        disks: &[Found::AllItWrote, Found::Empty, Found::Old, Found::Rival],
        losses_are_known: false,
        flaw: None,
    };
    pub const FIVE: Self = Self { members: 5, ..Self::THREE };

    /// The same, with any number of members empty or given up.
    pub const fn with_known_losses(self) -> Self {
        let budget = Budget { twins: 0, ..self.budget };
        Self { budget, disks: &[Found::AllItWrote, Found::Empty], losses_are_known: true, ..self }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_majority(&self, members: Members) -> bool {
        2 * members.count() > self.members
    }

    fn plant(&self) {
        plant(if let Some(Flaw::Planted(bug)) = self.flaw { Some(bug) } else { None });
    }

    /// What the processes `among` may do by themselves.
    fn progress(&self, state: &State, among: Members, actions: &mut Vec<Action>) {
        use Action::*;
        for me in among.iter() {
            let it = &state.processes[me];
            let peers = among.iter().filter(|&peer| state.processes[peer].member != it.member);
            let differs = |peer: usize| state.processes[peer].recovery.standings() != it.recovery.standings();
            if peers.clone().any(differs) {
                let surveys = state.choices(peers.clone().collect(), self.members / 2..=self.members / 2 + 1);
                actions.extend(surveys.filter(|set| set.iter().any(differs)).map(|set| Survey(me, set)));
            }
            let partners = it.recovery.partners().filter(|_| self.is_sound(it));
            for peer in peers {
                let other = &state.processes[peer];
                let mut offer = |is_possible: bool, action| actions.extend(is_possible.then_some(action));
                offer(it.recovery.waiting_for().contains(&other.member), Probe(me, peer));
                offer(
                    it.recovery.news_of_return(other.member, other.recovery.standings()).is_some(),
                    HearReturn(me, peer),
                );
                if !it.talks_to(other) {
                    continue;
                }
                offer(it.to_take_over.contains(other.member), TakeOver(me, peer));
                let is_partner = partners.is_some() && self.is_sound(other);
                offer(is_partner && !it.recovery.has_exchanged(), Exchange(me, peer));
                offer(is_partner && other.recovery.has_exchanged(), HearExchanged(me, peer));
                offer(matches!(it.role, Role::Candidate(_)) && other.is_running(), Grant(peer, me));
                offer(it.has_news_for(other), Replicate(me, peer));
            }
            let collected = among.iter().filter(|&peer| it.collects_from(&state.processes[peer]));
            actions.extend(collected.map(|peer| Collect(me, peer)));
            actions.extend(it.recovery.excusing().map(|_| Excuse(me)));
            let may_ask = it.is_running() && it.is_behind() && it.recovery.waiting_for().is_empty();
            actions.extend(may_ask.then_some(AskAgain(me)));
        }
    }

    /// What comes from outside: writes, time-outs, orders and faults.
    fn events(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let left = state.left;
        actions.extend([Ride, Word]);
        for (me, it) in state.processes.iter().enumerate() {
            actions.extend([Hear(me), Campaign(me), LogRow(me), Close(me), BackUp(me)]);
            actions.extend(self.disks.iter().filter(|_| left.restarts > 0).map(|&it| Restart(me, it)));
            let twins = self.disks.iter().filter(|&&it| left.twins > 0 && it != Found::AllItWrote);
            actions.extend(twins.map(|&found| StartTwin(me, found)));
            let has_agreed = it.recovery.has_agreed();
            let (order, left): (fn(_, _) -> _, _) =
                if has_agreed { (Mark, left.marks) } else { (GiveUp, left.orders) };
            let peers = it.recovery.needed() - it.recovery.members_that_are(Standing::Marked);
            let peers = if has_agreed { peers } else { it.recovery.needed() };
            let sets = state.choices(peers, 1..=self.members / 2).filter(|_| left > 0);
            actions.extend(sets.map(|set| order(me, set)));
        }
    }

    /// `None` if it is not possible, and it has then changed nothing that matters.
    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Restart(me, found) => self.restart(state, me, found),
            Action::StartTwin(me, found) => self.start_twin(state, me, found),
            Action::BackUp(me) => {
                spend(&mut state.left.backups)?;
                let it = &state.processes[me];
                state.backups[it.member] = Arc::new(it.disk.clone());
                Some(())
            }
            Action::Mark(me, silent) => {
                let marked = state.processes[me].recovery.marking(silent)?;
                spend(&mut state.left.marks).map(|_| self.raise(state, me, &marked))
            }
            Action::GiveUp(me, absent) => self.give_up(state, me, absent),
            Action::Probe(me, peer) => self.probe(state, me, peer),
            Action::Survey(me, peers) => self.survey(state, me, peers),
            Action::HearReturn(me, peer) => {
                let [it, peer] = [me, peer].map(|it| &state.processes[it]);
                let news = it.recovery.news_of_return(peer.member, peer.recovery.standings())?;
                self.raise(state, me, &news);
                Some(())
            }
            Action::TakeOver(me, peer) => self.take_over(state, me, peer),
            Action::AskAgain(me) => {
                state.process(me).begin_round();
                Some(())
            }
            Action::Exchange(me, peer) => self.exchange(state, me, peer),
            Action::HearExchanged(me, peer) => {
                let peer = state.processes[peer].clone();
                state.process(me).recovery.peer_has_exchanged(peer.member, &peer.recovery.view());
                Some(())
            }
            Action::Excuse(me) => {
                state.processes[me].recovery.excusing().map(|it| self.raise(state, me, &it))
            }
            Action::Campaign(me) => self.campaign(state, me),
            Action::Grant(voter, candidate) => self.grant(state, voter, candidate),
            Action::Replicate(leader, follower) => self.replicate(state, leader, follower),
            Action::LogRow(me) => state.log_row(me),
            Action::Close(me) => state.close(me),
            Action::Collect(leader, witness) => self.collect(state, leader, witness),
            Action::Ride => {
                spend(&mut state.left.anchors)?;
                state.owners.last_mut().map(|(newest, _)| newest.slot += 1)
            }
            Action::Word => {
                let (newest, _) = state.owners.last_mut()?;
                require(newest.word < newest.slot).map(|()| newest.word += 1)
            }
            Action::Hear(me) => self.hear(state, me),
        }?;
        self.settle(state);
        Some(())
    }
}

impl State {
    fn process(&mut self, at: usize) -> &mut Process {
        Arc::make_mut(&mut self.processes[at])
    }

    fn all(&self) -> Members {
        (0..self.processes.len()).collect()
    }

    /// The subsets of these sizes that have no two processes of one member.
    fn choices(&self, of: Members, sizes: std::ops::RangeInclusive<usize>) -> impl Iterator<Item = Members> {
        let subset =
            move |bits: u32| of.iter().zip(0..).filter(|it| bits >> it.1 & 1 == 1).map(|it| it.0).collect();
        let subsets =
            (1..1u32 << of.count()).filter(move |bits| sizes.contains(&(bits.count_ones() as usize)));
        subsets.map(subset).filter(|&set| self.members_of(set).count() == set.count())
    }

    fn members_of(&self, processes: Members) -> Members {
        processes.iter().map(|at| self.processes[at].member).collect()
    }
}

impl Model for Excuses {
    type State = State;
    type Action = Action;

    /// The first member leads, and all have applied its first entry.
    fn init_states(&self) -> Vec<State> {
        plant(None);
        let start = |member| Arc::new(Process::start(member, self.members, 0, Disk::formatted(), false));
        let mut state = State {
            left: Budget { campaigns: 1, ..Budget::default() },
            processes: (0..self.members).map(start).collect(),
            backups: Vec::new(),
            committed: Vec::new(),
            has_forked: false,
            owners: vec![Default::default()],
            promises: vec![Promise::default(); self.members],
            testimonies: Vec::new(),
        };
        assert!(self.recovers(&mut state, (0..self.members).collect()));
        state.left = self.budget;
        state.backups = state.processes.iter().map(|it| Arc::new(it.disk.clone())).collect();
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.plant();
        self.progress(state, state.all(), actions);
        self.events(state, actions);
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        self.plant();
        let mut state = before.clone();
        self.step(&mut state, action)?;
        require(state != *before).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all()
    }
}
