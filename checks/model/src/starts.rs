//! Twins together with restarts, in groups of three and five, on the real [`Recovery`].
//!
//! It leaves Raft out, and checks what Raft relies on: a start which has missed the work of its twin never works
//! again. To work is to be in a majority of starts that have agreed, each of which talks to one among them, the leader.
//! A start that has missed such work may lack any vote, entry or anchor that its twin acknowledged, and has no floor.
//! It has not missed the work of a majority if one of them answers its last round afterwards.
//!
//! Word that a start has agreed reaches every process at once, since that keeps most starts alive. A start that is told
//! of its replacement goes on too, as if the answer had been lost.

use std::{collections::BTreeSet, ops::Range};

use keelbox_ledger::{Recovery, Report, StartId};
use keelbox_machine::planted::Bug;
use stateright::{Model, Property};

use crate::{Set, members, plant, require, spend};

pub const NO_STALE_WORK: &str = "a start that has missed its twin's work never works again";

#[derive(Clone, Copy, Debug)]
pub struct Starts {
    pub members: usize,
    /// This many of the first members get a replacement while they still run.
    pub twins: usize,
    pub restarts: u8,
    /// The search begins once the twins work, unknown to the processes that they have replaced. Only the other
    /// members restart.
    pub begins_replaced: bool,
    pub grain: Grain,
    pub bug: Option<Bug>,
}

/// What one step does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    /// A start asks one peer.
    Probe,
    /// A start asks one process of each peer, with nothing in between. A group of five is too large for less.
    Round,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    member: usize,
    /// How often it has restarted.
    restarts: u8,
    /// `None` while it is down.
    recovery: Option<Recovery>,
    /// The majorities, as sets of members, in which its twin has done work that it has not heard of.
    missed: BTreeSet<Set>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The members by position, and then their twins, which are down at first.
    processes: Vec<Process>,
    restarts_left: u8,
    /// The processes that work now.
    working: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Start(usize),
    /// The asker, and the processes that it asks.
    Ask(usize, Set),
}

impl State {
    fn id(&self, process: usize) -> StartId {
        StartId([process as u8 * 16 + self.processes[process].restarts; 8])
    }

    fn agreed(&self, process: usize) -> Option<&Recovery> {
        self.processes[process].recovery.as_ref().filter(|recovery| recovery.has_agreed())
    }

    fn start(&mut self, me: usize, members: usize) {
        self.processes[me].restarts += 1;
        let mut recovery = Recovery::new(self.processes[me].member, members, self.id(me));
        recovery.ask(0, Report::default());
        (self.processes[me].recovery, self.processes[me].missed) = (Some(recovery), BTreeSet::new());
    }

    /// One probe, and its answer if there is one.
    fn probe(&mut self, asker: usize, peer: usize) -> Option<()> {
        let id = self.id(asker);
        let [asker, peer] = self.processes.get_disjoint_mut([asker, peer]).ok()?;
        let (asking, answering) = (asker.recovery.as_mut()?, peer.recovery.as_mut()?);
        let probe = asking.probe_for(peer.member)?;
        answering.probed(asker.member, id, probe).ok()?;
        if answering.is_forgotten() {
            (peer.recovery, peer.missed) = (None, BTreeSet::new());
            return None;
        }
        asking.answered(peer.member, probe.nonce, answering.starts(), Report::default());
        if !asking.waiting_for().contains(&peer.member) {
            // A process that has itself missed the work cannot tell of it.
            asker.missed.retain(|team| team & 1 << peer.member == 0 || peer.missed.contains(team));
        }
        Some(())
    }

    fn ask(&mut self, asker: usize, peers: Set) -> Option<()> {
        // The first probe may only tell the asker which start to name.
        members(peers).flat_map(|peer| [peer; 2]).for_each(|peer| _ = self.probe(asker, peer));
        let process = &mut self.processes[asker];
        let recovery = process.recovery.as_mut()?;
        if recovery.waiting_for().is_empty() && recovery.conclude().is_none() {
            recovery.ask(0, Report::default());
            process.missed.clear();
        }
        Some(())
    }

    /// Starts the `new` processes, and has them agree with the group's worth of processes that begins at `first`.
    fn bring_up(&mut self, new: Range<usize>, first: usize, size: usize) {
        new.clone().for_each(|me| self.start(me, size));
        while new.clone().any(|me| self.agreed(me).is_none()) {
            new.clone().for_each(|me| _ = self.ask(me, ((1 << size) - 1) << first));
        }
        self.settle(size);
    }

    fn talks_to(&self, me: usize, peer: usize) -> bool {
        let (member, id) = (self.processes[peer].member, self.id(peer));
        self.agreed(me).is_some_and(|recovery| recovery.knows(member, id))
    }

    /// Spreads word of who has agreed, finds who works, and marks their twins.
    fn settle(&mut self, size: usize) {
        let all = 0..self.processes.len();
        self.working = 0;
        for leader in all.clone() {
            if self.agreed(leader).is_none() {
                continue;
            }
            let (member, id) = (self.processes[leader].member, self.id(leader));
            let running = self.processes.iter_mut().filter_map(|process| process.recovery.as_mut());
            running.for_each(|recovery| recovery.peer_has_agreed(member, id));
            let team = all.clone().filter(|&it| self.talks_to(leader, it) && self.talks_to(it, leader));
            let team = team.fold(0, |team: Set, process| team | 1 << process);
            if 2 * team.count_ones() as usize > size {
                self.working |= team;
                self.mark_twins_of(team);
            }
        }
    }

    fn mark_twins_of(&mut self, team: Set) {
        let majority = members(team).fold(0, |all: Set, worker| all | 1 << self.processes[worker].member);
        for (at, twin) in self.processes.iter_mut().enumerate() {
            // A round in which no peer has answered yet will hear of the work.
            let has_asked =
                twin.recovery.as_ref().is_some_and(|it| it.waiting_for().len() + 1 < it.starts().members());
            if has_asked && team & 1 << at == 0 && majority & 1 << twin.member != 0 {
                twin.missed.insert(majority);
            }
        }
    }
}

impl Model for Starts {
    type State = State;
    type Action = Action;

    /// Every member has agreed.
    fn init_states(&self) -> Vec<State> {
        plant(None);
        let down = |member| Process { member, restarts: 0, recovery: None, missed: BTreeSet::new() };
        let processes = (0..self.members).chain(0..self.twins).map(down).collect();
        let mut state = State { processes, restarts_left: self.restarts, working: 0 };
        state.bring_up(0..self.members, 0, self.members);
        if self.begins_replaced {
            state.bring_up(self.members..self.members + self.twins, self.twins, self.members);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (me, process) in state.processes.iter().enumerate() {
            let is_twinned = process.member < self.twins;
            // Whole rounds treat alike the members that have neither a twin nor a restart, so the first stands for all.
            let is_like_the_last = self.grain == Grain::Round
                && process.member > self.twins
                && [me - 1, me].iter().all(|&it| state.processes[it].restarts == 1);
            let may_restart =
                state.restarts_left > 0 && !is_like_the_last && !(self.begins_replaced && is_twinned);
            if may_restart || process.restarts == 0 {
                actions.push(Action::Start(me));
            }
            let mut choices = Vec::new();
            for &member in process.recovery.iter().flat_map(Recovery::waiting_for) {
                let is_up = |&at: &usize| {
                    state.processes[at].member == member && state.processes[at].recovery.is_some()
                };
                let peers = Vec::from_iter((0..state.processes.len()).filter(is_up).map(|at| 1 << at));
                if self.grain == Grain::Probe || choices.is_empty() {
                    choices.extend(peers);
                } else if !peers.is_empty() {
                    choices = choices
                        .iter()
                        .flat_map(|set: &Set| peers.iter().map(move |peer| set | peer))
                        .collect();
                }
            }
            actions.extend(choices.into_iter().map(|peers| Action::Ask(me, peers)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        plant(self.bug);
        let mut state = before.clone();
        match action {
            Action::Start(me) => {
                if state.processes[me].restarts > 0 {
                    spend(&mut state.restarts_left)?;
                }
                state.start(me, self.members);
            }
            Action::Ask(asker, peers) => state.ask(asker, peers)?,
        }
        state.settle(self.members);
        require(state != *before).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_WORK, |_, state: &State| {
                members(state.working).all(|worker| state.processes[worker].missed.is_empty())
            }),
            Property::sometimes("every twin works, after every restart", |model: &Self, state: &State| {
                state.restarts_left == 0
                    && usize::from(state.working >> model.members) + 1 == 1 << model.twins
            }),
        ]
    }
}
