//! A group of three ledger replicas that come back with old, damaged or empty disks, on the real [`Recovery`].
//!
//! Raft is reduced to its essence, with openraft's order of votes: by term, then by node. With three replicas one
//! grant elects and one acknowledgement commits, so a request and its answer are one step. What a dead leader had
//! sent may still arrive. A disk goes bad only while no other replica is still making up for its own.

use keelbox_ledger::{Recovery, Report};
use keelbox_machine::planted::Bug;
use stateright::{Model, Property};

use crate::{plant, require, spend};

const MEMBERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The planted bug: a replica asks nobody.
    TrustsItsDisk,
    /// A starting replica holds back its vote, but answers a leader.
    OnlyVotesWait,
    /// A replica that adopts its own vote leads on without an election.
    ResumesOwnVote,
    /// A replica adopts the highest vote, but keeps no floor.
    NoFloor,
    /// A replica starts once one peer, and so a majority, has answered.
    AsksAMajority,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub campaigns: u8,
    pub entries: u8,
    pub restarts: u8,
}

pub struct Replicas {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

/// A term and a node.
type Vote = (u8, u8);
/// A leader's vote and an index.
type LogId = (Vote, u8);
/// A leader's vote and a payload.
type Entry = (Vote, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    vote: Vote,
    log: Vec<Entry>,
}

impl Disk {
    fn report(&self) -> Report<Vote, LogId> {
        let last_log =
            self.log.last().map_or(LogId::default(), |(leader, _)| (*leader, self.log.len() as u8));
        Report { vote: self.vote, last_log }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Starting,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    disk: Disk,
    role: Role,
    recovery: Recovery<Vote, LogId>,
    had_bad_disk: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    replicas: [Replica; MEMBERS],
    /// The vote and log that a dead leader had sent.
    straggler: Option<Disk>,
    committed: Vec<Entry>,
    forked: bool,
}

/// What a replica finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    AllItWrote,
    NoLastEntry,
    /// Its log, and no vote later than its last entry's.
    AnOlderVote,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart(usize, Found),
    Probe { asker: usize, peer: usize },
    AskAgain(usize),
    Campaign(usize),
    Grant { voter: usize, candidate: usize },
    Propose(usize),
    Replicate { leader: usize, follower: usize },
    StragglerArrives(usize),
}

impl Replicas {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn follows(&self, replica: &Replica, leader: Vote) -> bool {
        (replica.role != Role::Starting || self.has(Flaw::OnlyVotesWait)) && leader >= replica.disk.vote
    }

    fn helps(&self, replica: &Replica, last_log: LogId) -> bool {
        replica.role != Role::Starting && (replica.recovery.may_vote_for(last_log) || self.has(Flaw::NoFloor))
    }

    /// Takes a leader's log. As in Raft, entries with the same id are taken to be the same.
    fn append(&self, replica: &mut Replica, leader: &Disk) -> Option<()> {
        require(self.follows(replica, leader.vote))?;
        if replica.role != Role::Starting {
            replica.role = Role::Follower;
        }
        let Disk { vote, log } = &mut replica.disk;
        *vote = leader.vote;
        let same = log.iter().zip(&leader.log).take_while(|(ours, theirs)| ours.0 == theirs.0).count();
        if same < leader.log.len() {
            log.splice(same.., leader.log[same..].iter().copied());
        }
        Some(())
    }

    fn conclude(&self, me: usize, replica: &mut Replica) {
        if let Some(vote) = replica.recovery.conclude().filter(|_| replica.role == Role::Starting) {
            replica.disk.vote = replica.disk.vote.max(vote);
            let resumes = self.has(Flaw::ResumesOwnVote) && vote.0 > 0 && usize::from(vote.1) == me;
            replica.role = if resumes { Role::Leader } else { Role::Follower };
        }
    }

    fn restart(&self, state: &mut State, me: usize, found: Found) -> Option<()> {
        spend(&mut state.left.restarts)?;
        let others_are_sound = (0..MEMBERS).all(|other| other == me || !state.replicas[other].had_bad_disk);
        let replica = &mut state.replicas[me];
        if replica.role == Role::Leader {
            state.straggler = Some(replica.disk.clone());
        }
        require(found == Found::AllItWrote || others_are_sound)?;
        match found {
            Found::AllItWrote => {}
            Found::NoLastEntry => drop(replica.disk.log.pop()?),
            Found::AnOlderVote => replica.disk.vote = replica.disk.report().last_log.0,
            Found::Nothing => replica.disk = Disk::default(),
        }
        replica.had_bad_disk |= found != Found::AllItWrote;
        (replica.role, replica.recovery) =
            (Role::Starting, Recovery::start(me, MEMBERS, 0, replica.disk.report()));
        self.conclude(me, replica);
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let replicas = &mut state.replicas;
        match action {
            Action::Restart(me, found) => self.restart(state, me, found)?,
            Action::Probe { asker, peer } => {
                let (report, replica) = (replicas[peer].disk.report(), &mut replicas[asker]);
                require(replica.recovery.waiting_for().contains(&peer))?;
                for peer in (0..MEMBERS).filter(|other| *other == peer || self.has(Flaw::AsksAMajority)) {
                    replica.recovery.answered(peer, 0, report);
                }
                self.conclude(asker, replica);
            }
            Action::AskAgain(me) => {
                let replica = &mut replicas[me];
                require(
                    replica.role != Role::Starting
                        && replica.recovery.is_lost(replica.disk.report().last_log),
                )?;
                replica.recovery.ask(0, replica.disk.report());
            }
            Action::Campaign(me) => {
                spend(&mut state.left.campaigns)?;
                let replica = &mut replicas[me];
                require(replica.role != Role::Leader && self.helps(replica, replica.disk.report().last_log))?;
                (replica.role, replica.disk.vote) = (Role::Candidate, (replica.disk.vote.0 + 1, me as u8));
            }
            Action::Grant { voter, candidate } => {
                let (asked, own) = (replicas[candidate].disk.report(), replicas[voter].disk.report());
                require(
                    replicas[candidate].role == Role::Candidate
                        && self.helps(&replicas[voter], asked.last_log),
                )?;
                require(asked.vote >= own.vote && asked.last_log >= own.last_log)?;
                (replicas[voter].role, replicas[voter].disk.vote) = (Role::Follower, asked.vote);
                replicas[candidate].role = Role::Leader;
            }
            Action::Propose(me) => {
                require(replicas[me].role == Role::Leader)?;
                let disk = &mut replicas[me].disk;
                disk.log.push((disk.vote, spend(&mut state.left.entries)?));
            }
            Action::Replicate { leader, follower } => {
                require(replicas[leader].role == Role::Leader)?;
                let sent = replicas[leader].disk.clone();
                self.append(&mut replicas[follower], &sent)?;
                if sent.report().last_log.0 == sent.vote {
                    state.forked |= !replicas[follower].disk.log.starts_with(&sent.log);
                    if !state.committed.starts_with(&sent.log) {
                        state.forked |= !sent.log.starts_with(&state.committed);
                        state.committed = sent.log;
                    }
                }
            }
            Action::StragglerArrives(me) => {
                let sent = state.straggler.take().filter(|sent| usize::from(sent.vote.1) != me)?;
                self.append(&mut replicas[me], &sent)?;
            }
        }
        Some(())
    }
}

impl Model for Replicas {
    type State = State;
    type Action = Action;

    /// Replica 0 leads the first term.
    fn init_states(&self) -> Vec<State> {
        let replicas = std::array::from_fn(|me| {
            let disk = Disk { vote: (1, 0), log: Vec::new() };
            let mut recovery = Recovery::start(me, MEMBERS, 0, disk.report());
            (0..MEMBERS).for_each(|peer| recovery.answered(peer, 0, disk.report()));
            recovery.conclude();
            Replica {
                disk,
                role: if me == 0 { Role::Leader } else { Role::Follower },
                recovery,
                had_bad_disk: false,
            }
        });
        vec![State { left: self.budget, replicas, straggler: None, committed: Vec::new(), forked: false }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for me in 0..MEMBERS {
            let disks = [Found::AllItWrote, Found::NoLastEntry, Found::AnOlderVote, Found::Nothing];
            actions.extend(disks.map(|found| Restart(me, found)));
            actions.extend([AskAgain(me), Campaign(me), Propose(me), StragglerArrives(me)]);
            for peer in (0..MEMBERS).filter(|peer| *peer != me) {
                let grant = Grant { voter: peer, candidate: me };
                actions.extend([Probe { asker: me, peer }, grant, Replicate { leader: me, follower: peer }]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        plant(self.has(Flaw::TrustsItsDisk).then_some(Bug::ReplicaTrustsItsDisk));
        let mut state = state.clone();
        self.step(&mut state, action)?;
        for replica in &mut state.replicas {
            replica.had_bad_disk &= replica.recovery.is_lost(replica.disk.report().last_log);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the committed log never forks", |_, state: &State| !state.forked),
            Property::always(
                "a leader that can confirm a read has every committed entry",
                |model: &Self, state: &State| {
                    let replicas = &state.replicas;
                    let confirms = |me: &usize| {
                        let followed =
                            |peer| peer != *me && model.follows(&replicas[peer], replicas[*me].disk.vote);
                        replicas[*me].role == Role::Leader && (0..MEMBERS).any(followed)
                    };
                    (0..MEMBERS)
                        .filter(confirms)
                        .all(|me| replicas[me].disk.log.starts_with(&state.committed))
                },
            ),
            Property::sometimes("a later leader commits after every restart", |_, state: &State| {
                state.left.restarts == 0 && state.committed.last().is_some_and(|(leader, _)| leader.0 > 1)
            }),
        ]
    }
}
