//! A ledger group of four or five whose replicas may start without one peer, on the real [`Recovery`] and
//! [`Barrier`].
//!
//! Raft is reduced as in [`replicas`](crate::replicas), but a leader or candidate now collects answers one at a time,
//! and keeps those of starts that have died since. A snapshot is the leader's log sent in one piece, and passes the
//! same barrier, so one step stands for both. A replica meets a new session the moment that it begins, which raises
//! the lowest barrier there can be.
//!
//! To keep the search small, a replica asks its peers in the order of their positions, though anything may happen
//! between two answers. One that leaves a peer out gets nothing from its first questions, which is the worst case.

use keelbox_ledger::{Barrier, Recovery, Report};
use stateright::{Model, Property};

pub use crate::replicas::Budget;
use crate::{Set, members, replicas::Found, require, spend};

const MOST_MEMBERS: usize = 5;
const FORMATTED: Entry = ((1, 0), u8::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The peers that answer go on with the one that is left out, as if nothing had happened.
    NoNewSession,
    /// Not a flaw of the rule but its limit: two disks are old at once.
    TwoOldDisks,
}

pub struct LargeGroup {
    pub members: usize,
    /// Asking again counts as a restart.
    pub budget: Budget,
    /// The replicas that may restart. The first leads, and the others differ only in how their votes are ordered.
    pub restarting: Set,
    pub flaw: Option<Flaw>,
}

/// A term and a node.
type Vote = (u8, u8);
/// A leader's vote and an index.
type LogId = (Vote, u8);
/// A leader's vote and a payload.
type Entry = (Vote, u8);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    vote: Vote,
    log: Vec<Entry>,
    role: Role,
    recovery: Recovery<Vote, LogId>,
    had_bad_disk: bool,
    /// The peers that have yet to renew their sessions with the one that it leaves out.
    renewing: Set,
    /// As a candidate, 1 for each grant. As a leader, how much of its log each peer has acknowledged.
    counted: [u8; MOST_MEMBERS],
    /// How much of its log it has committed as this leader.
    committed: u8,
    barriers: [Option<Barrier<Vote, LogId>>; MOST_MEMBERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Starting,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    replicas: Vec<Replica>,
    committed: Vec<Entry>,
    forked: bool,
    started_without_one: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart(usize, Found),
    /// It hears from the next peer.
    Probe(usize),
    LeaveOut {
        asker: usize,
        absent: usize,
    },
    AskAgain(usize),
    Campaign(usize),
    Grant {
        voter: usize,
        candidate: usize,
    },
    Propose(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Commit(usize),
}

impl Replica {
    fn id_at(&self, length: usize) -> LogId {
        self.log[..length].last().map_or(LogId::default(), |(leader, _)| (*leader, length as u8))
    }

    fn report(&self) -> Report<Vote, LogId> {
        Report { vote: self.vote, last_log: self.id_at(self.log.len()) }
    }

    /// Its counts, and so its barriers, are of one vote only.
    fn turn(&mut self, role: Role, vote: Vote) {
        (self.role, self.vote) = (role, vote);
        (self.counted, self.committed, self.barriers) = Default::default();
    }

    fn meet(&mut self, peer: usize) {
        if matches!(self.role, Role::Candidate | Role::Leader) {
            self.barriers[peer] = Some(Barrier::new(self.report()));
        }
    }

    fn follows(&self, leader: Vote) -> bool {
        self.role != Role::Starting && leader >= self.vote
    }

    fn conclude(&mut self) -> bool {
        let Some(vote) = self.recovery.conclude() else { return false };
        if self.role == Role::Starting {
            self.turn(Role::Follower, self.vote.max(vote));
        }
        true
    }
}

impl LargeGroup {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The peers that a majority needs besides the replica itself.
    fn helpers(&self) -> usize {
        self.members / 2
    }

    fn restart(&self, state: &mut State, me: usize, found: Found) -> Option<()> {
        spend(&mut state.left.restarts)?;
        let others_are_sound =
            (0..self.members).all(|other| other == me || !state.replicas[other].had_bad_disk);
        require(found == Found::AllItWrote || others_are_sound || self.has(Flaw::TwoOldDisks))?;
        let replica = &mut state.replicas[me];
        match found {
            Found::AllItWrote => {}
            Found::NoLastEntry => drop(replica.log.pop()?),
            Found::AnOlderVote => replica.vote = replica.report().last_log.0,
            Found::Nothing => (replica.vote, replica.log) = Default::default(),
        }
        replica.had_bad_disk |= found != Found::AllItWrote;
        replica.turn(Role::Starting, replica.vote);
        (replica.recovery, replica.renewing) = (Recovery::start(me, self.members, 0, replica.report()), 0);
        for other in &mut state.replicas {
            other.meet(me);
        }
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let replicas = &mut state.replicas;
        match action {
            Action::Restart(me, found) => self.restart(state, me, found)?,
            Action::Probe(asker) if replicas[asker].renewing == 0 => {
                let peer = *replicas[asker].recovery.waiting_for().first()?;
                let report = replicas[peer].report();
                replicas[asker].recovery.answered(peer, 0, report);
                replicas[asker].conclude();
            }
            Action::Probe(asker) => {
                let (absent, peer) =
                    (replicas[asker].recovery.may_leave_out()?, members(replicas[asker].renewing).next()?);
                if !self.has(Flaw::NoNewSession) {
                    replicas[absent].meet(peer);
                }
                let (report, replica) = (replicas[peer].report(), &mut replicas[asker]);
                replica.renewing &= !(1 << peer);
                replica.recovery.left_out(peer, 0, report);
                state.started_without_one |= replica.conclude();
            }
            Action::LeaveOut { asker, absent } => {
                let replica = &mut replicas[asker];
                for peer in (0..self.members).filter(|&peer| peer != asker && peer != absent) {
                    replica.recovery.answered(peer, 0, replica.report());
                    replica.renewing |= 1 << peer;
                }
                replica.recovery.may_leave_out()?;
            }
            Action::AskAgain(me) => {
                spend(&mut state.left.restarts)?;
                let replica = &mut replicas[me];
                require(
                    replica.role != Role::Starting && replica.recovery.is_lost(replica.report().last_log),
                )?;
                replica.recovery.ask(0, replica.report());
                replica.renewing = 0;
            }
            Action::Campaign(me) => {
                spend(&mut state.left.campaigns)?;
                let replica = &mut replicas[me];
                require(matches!(replica.role, Role::Follower | Role::Candidate))?;
                require(!replica.recovery.is_lost(replica.report().last_log))?;
                replica.turn(Role::Candidate, (replica.vote.0 + 1, me as u8));
            }
            Action::Grant { voter, candidate } => {
                let (asked, own) = (replicas[candidate].report(), replicas[voter].report());
                require(replicas[candidate].role == Role::Candidate && replicas[voter].follows(asked.vote))?;
                require(
                    asked.last_log >= own.last_log && replicas[voter].recovery.may_vote_for(asked.last_log),
                )?;
                replicas[voter].turn(Role::Follower, asked.vote);
                let candidate = &mut replicas[candidate];
                if candidate.barriers[voter].is_none_or(|barrier| barrier.passes_grant(asked.vote)) {
                    candidate.counted[voter] = 1;
                }
                if usize::from(candidate.counted.iter().sum::<u8>()) >= self.helpers() {
                    (candidate.role, candidate.counted) = (Role::Leader, Default::default());
                }
            }
            Action::Propose(me) => {
                let replica = &mut replicas[me];
                require(replica.role == Role::Leader)?;
                replica.log.push((replica.vote, spend(&mut state.left.entries)?));
            }
            Action::Replicate { leader, follower } => {
                let (vote, sent) = (replicas[leader].vote, replicas[leader].log.clone());
                require(replicas[leader].role == Role::Leader && replicas[follower].follows(vote))?;
                replicas[follower].turn(Role::Follower, vote);
                // As in Raft, entries with the same id are taken to be the same.
                let log = &mut replicas[follower].log;
                let same = log.iter().zip(&sent).take_while(|(ours, theirs)| ours.0 == theirs.0).count();
                if same < sent.len() {
                    log.splice(same.., sent[same..].iter().copied());
                }
                state.forked |= !log.starts_with(&sent);
                let leader = &mut replicas[leader];
                let committed = leader.id_at(leader.committed.into());
                if leader.barriers[follower].is_none_or(|it| it.passes_acknowledgement(vote, committed)) {
                    (leader.counted[follower], leader.barriers[follower]) = (sent.len() as u8, None);
                }
            }
            Action::Commit(me) => {
                let replica = &mut replicas[me];
                let mut counted = replica.counted;
                counted.sort_unstable();
                let length = counted[MOST_MEMBERS - self.helpers()];
                require(replica.role == Role::Leader && replica.id_at(length.into()).0 == replica.vote)?;
                replica.committed = length;
                let log = &replica.log[..length.into()];
                if !state.committed.starts_with(log) {
                    state.forked |= !log.starts_with(&state.committed);
                    state.committed = log.to_vec();
                }
            }
        }
        Some(())
    }
}

impl Model for LargeGroup {
    type State = State;
    type Action = Action;

    /// Replica 0 leads the first term, and all have the entry that formatting made.
    fn init_states(&self) -> Vec<State> {
        let replica = |me| {
            let report = Report { vote: FORMATTED.0, last_log: (FORMATTED.0, 1) };
            let mut recovery = Recovery::start(me, self.members, 0, report);
            (0..self.members).for_each(|peer| recovery.answered(peer, 0, report));
            recovery.conclude();
            Replica {
                vote: report.vote,
                log: vec![FORMATTED],
                role: if me == 0 { Role::Leader } else { Role::Follower },
                recovery,
                had_bad_disk: false,
                renewing: 0,
                counted: std::array::from_fn(|peer| u8::from(me == 0 && (1..self.members).contains(&peer))),
                committed: u8::from(me == 0),
                barriers: Default::default(),
            }
        };
        let (replicas, committed) = ((0..self.members).map(replica).collect(), vec![FORMATTED]);
        vec![State { left: self.budget, replicas, committed, forked: false, started_without_one: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for me in members(self.restarting).filter(|_| state.left.restarts > 0) {
            let disks = [Found::AllItWrote, Found::NoLastEntry, Found::AnOlderVote, Found::Nothing];
            actions.extend(disks.map(|found| Restart(me, found)));
        }
        for (me, replica) in state.replicas.iter().enumerate() {
            actions.extend([AskAgain(me), Campaign(me), Probe(me)]);
            actions.extend(
                (replica.role == Role::Leader).then_some([Propose(me), Commit(me)]).into_iter().flatten(),
            );
            for peer in (0..self.members).filter(|peer| *peer != me) {
                if replica.recovery.waiting_for().len() == self.members - 1 {
                    actions.push(LeaveOut { asker: me, absent: peer });
                }
                match replica.role {
                    Role::Candidate => actions.push(Grant { voter: peer, candidate: me }),
                    Role::Leader => actions.push(Replicate { leader: me, follower: peer }),
                    Role::Starting | Role::Follower => {}
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.step(&mut state, action)?;
        for replica in &mut state.replicas {
            replica.had_bad_disk &= replica.recovery.is_lost(replica.report().last_log);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the committed log never forks", |_, state: &State| !state.forked),
            Property::always(
                "a leader that can confirm a read has every committed entry",
                |model: &Self, state: &State| {
                    let confirms = |leader: &&Replica| {
                        let following = state.replicas.iter().filter(|it| it.follows(leader.vote));
                        leader.role == Role::Leader && following.count() > model.helpers()
                    };
                    state.replicas.iter().filter(confirms).all(|it| it.log.starts_with(&state.committed))
                },
            ),
            Property::sometimes(
                "a later leader commits after a start without one peer",
                |_, state: &State| {
                    state.started_without_one
                        && state.committed.last().is_some_and(|(leader, _)| leader.0 > 1)
                },
            ),
        ]
    }
}
