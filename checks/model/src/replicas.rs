//! A group of three ledger replicas that come back with old, damaged or empty disks or those of another history, or run beside their
//! replacements, on the real [`Recovery`].
//!
//! Raft is reduced to its essence, with openraft's order of votes: by term, then by node. With three replicas one
//! grant elects and one acknowledgement commits, so a request and its answer are one step. What a dead leader had
//! sent may still arrive, and so may a probe. A disk goes bad only while no other replica is still making up for its
//! own, or runs twice. With [`Budget::wipes`], any number are emptied at once, and none is old.

use keelbox_ledger::{Judgement, Position, Probe, Recovery, Report, StartId, Timeline};
use keelbox_ledger_client::protocol::Term;
use keelbox_machine::planted::Bug;
use stateright::{Model, Property};

use crate::{plant, require, spend};

const MEMBERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Planted(Bug),
    /// A starting replica holds back its vote, but answers a leader.
    OnlyVotesWait,
    /// A replica that adopts its own vote leads on without an election.
    ResumesOwnVote,
    /// A replica adopts the highest vote, but keeps no floor.
    NoFloor,
    /// A replica heeds the report of one peer, and so of a majority.
    AsksAMajority,
    /// A restart forgets that the disk was lost.
    LostInMemory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub campaigns: u8,
    pub entries: u8,
    pub restarts: u8,
    /// Empty replacements that start while the process that they replace still runs.
    pub twins: u8,
    pub late_probes: u8,
    /// Restarts that may find a disk of another history.
    pub other_histories: u8,
    /// Times that a replica copies a stranded peer's log.
    pub copies: u8,
    /// Each restart finds all that it wrote or an empty disk, whatever has happened to the others.
    pub wipes: bool,
}

pub struct Replicas {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

/// A term and a node.
type Vote = (u8, u8);
/// A leader's vote and a payload.
type Entry = (Vote, u8);
/// The payload of an entry that was written in another history.
const FOREIGN: u8 = u8::MAX;
/// Turns the id of a start that was outvoted into a fresh one.
const OUTVOTED: u8 = 0x40;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    vote: Vote,
    log: Vec<Entry>,
    /// How many of the entries are known to be committed.
    committed: usize,
    is_lost: bool,
}

fn term((number, member): Vote) -> Term {
    Term { number: number.into(), member }
}

impl Disk {
    fn empty() -> Self {
        Self { is_lost: true, ..Self::default() }
    }

    fn last_leader(&self) -> Vote {
        self.log.last().map_or(Vote::default(), |(leader, _)| *leader)
    }

    /// Index 0 is the group's formatting.
    fn last_log(&self) -> Option<Position> {
        Some(Position { term: term(self.last_leader()), index: self.log.len() as u64 })
    }

    /// Each history has one author, since its terms tell its own leaders apart.
    fn timeline(&self) -> Timeline {
        let mut timeline = Timeline::default();
        timeline.push(Position::default(), || None);
        for (&(leader, payload), index) in self.log.iter().zip(1..) {
            let author = StartId([u8::from(payload == FOREIGN); 8]);
            timeline.push(Position { term: term(leader), index }, || Some(author));
        }
        timeline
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
    member: usize,
    start: StartId,
    disk: Disk,
    role: Role,
    recovery: Recovery,
    had_bad_disk: bool,
    /// While it is behind: the starts that had its floor when it agreed, and that floor.
    sources: ([Option<StartId>; MEMBERS], Option<Position>),
}

impl Replica {
    fn starting(member: usize, id: u8, disk: Disk, had_bad_disk: bool) -> Self {
        let start = StartId([id; 8]);
        let recovery = Recovery::new(member, MEMBERS, start);
        let mut replica = Self {
            member,
            start,
            disk,
            role: Role::Starting,
            recovery,
            had_bad_disk,
            sources: Default::default(),
        };
        replica.begin_round();
        replica
    }

    fn report(&self) -> Report {
        let (vote, committed) = (term(self.disk.vote), self.disk.committed as u64 + 1);
        let (timeline, is_lost) = (self.disk.timeline(), self.disk.is_lost);
        self.recovery.report(Report { vote, timeline, committed, is_lost, ..Report::default() })
    }

    fn begin_round(&mut self) {
        self.recovery.ask(0, self.report());
    }

    /// Whether a Raft message and its answer pass between the two.
    fn talks_to(&self, other: &Self) -> bool {
        self.member != other.member
            && self.recovery.knows(other.member, other.start)
            && other.recovery.knows(self.member, self.start)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    /// The members by position, and then their twins.
    replicas: Vec<Replica>,
    /// A probe under way, with the member and the start that sent it.
    late_probe: Option<(usize, StartId, Probe)>,
    /// The vote and log that a dead leader had sent.
    straggler: Option<Disk>,
    committed: Vec<Entry>,
    forked: bool,
}

impl State {
    /// An id that no start has had, once this one has been paid for.
    fn fresh_id(&self) -> u8 {
        u8::MAX - self.left.restarts - self.left.twins
    }

    fn others_are_sound(&self, member: usize) -> bool {
        let is_sound = |(at, other): (usize, &Replica)| at < MEMBERS && !other.had_bad_disk;
        self.replicas.iter().enumerate().filter(|(_, other)| other.member != member).all(is_sound)
    }

    /// One probe and its answer, which brings `report`.
    fn exchange(&mut self, asker: usize, peer: usize, report: Report) -> Option<()> {
        let [asker, peer] = self.replicas.get_disjoint_mut([asker, peer]).ok()?;
        let probe = asker.recovery.probe_for(peer.member)?;
        peer.recovery.probed(asker.member, asker.start, probe).ok()?;
        asker.recovery.answered(peer.member, probe.nonce, peer.recovery.starts(), report);
        Some(())
    }

    /// An exchange, and a second if the first only told the asker which start to name.
    fn ask(&mut self, asker: usize, peer: usize, report: Report) -> Option<()> {
        self.exchange(asker, peer, report.clone())?;
        self.exchange(asker, peer, report);
        Some(())
    }
}

/// What a replica finds when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    AllItWrote,
    NoLastEntry,
    /// Its log, and no vote later than its last entry's.
    AnOlderVote,
    /// The disk as it was formatted.
    Nothing,
    AnEmptyDisk,
    /// What it wrote while the ledger had gone back: some of the committed log, and then an entry of this leader's.
    AnotherHistory {
        shared: usize,
        leader: Vote,
        is_committed: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart(usize, Found),
    StartTwin(usize),
    Probe {
        asker: usize,
        peer: usize,
    },
    /// The asker learns the peer's start if need be, and its introduction is then held up.
    ProbeIsLate {
        asker: usize,
        peer: usize,
    },
    LateProbeArrives(usize),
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
    StragglerArrives(usize),
    /// A replica below its floor takes the log of a peer that does not lead.
    CopyStranded {
        copier: usize,
        peer: usize,
    },
}

impl Replicas {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn plant(&self) {
        plant(if let Some(Flaw::Planted(bug)) = self.flaw { Some(bug) } else { None });
    }

    fn follows(&self, replica: &Replica, leader: Vote) -> bool {
        (replica.role != Role::Starting || self.has(Flaw::OnlyVotesWait)) && leader >= replica.disk.vote
    }

    fn helps(&self, replica: &Replica, last_log: Option<Position>) -> bool {
        replica.role != Role::Starting && (replica.recovery.may_vote_for(last_log) || self.has(Flaw::NoFloor))
    }

    /// Takes a leader's log. As in Raft, entries with the same id are taken to be the same.
    fn append(&self, replica: &mut Replica, leader: &Disk) -> Option<()> {
        require(self.follows(replica, leader.vote))?;
        if replica.role != Role::Starting {
            replica.role = Role::Follower;
        }
        let Disk { vote, log, committed, .. } = &mut replica.disk;
        *vote = leader.vote;
        let same = log.iter().zip(&leader.log).take_while(|(ours, theirs)| ours.0 == theirs.0).count();
        if same < leader.log.len() {
            log.splice(same.., leader.log[same..].iter().copied());
        }
        *committed = leader.committed.max(*committed).min(log.len());
        Some(())
    }

    /// Ends each round that has all its answers, and begins the next.
    fn conclude(&self, replica: &mut Replica) {
        while replica.role == Role::Starting && replica.recovery.waiting_for().is_empty() {
            let admission = match replica.recovery.conclude() {
                Some(Judgement::Join(admission)) => admission,
                Some(Judgement::Outvoted) => {
                    let id = replica.start.0[0] ^ OUTVOTED;
                    *replica = Replica::starting(replica.member, id, Disk::empty(), true);
                    continue;
                }
                Some(Judgement::Undecided(_)) | None => {
                    replica.begin_round();
                    continue;
                }
            };
            let starts = replica.recovery.starts();
            let source = |it| starts.of(it).filter(|_| admission.at_floor.contains(it));
            replica.sources = (std::array::from_fn(source), admission.floor);
            let vote = (admission.vote.number as u8, admission.vote.member);
            replica.disk.vote = replica.disk.vote.max(vote);
            replica.disk.log.truncate(admission.end as usize - 1);
            replica.disk.committed = admission.committed as usize - 1;
            let is_own = vote.0 > 0 && usize::from(vote.1) == replica.member;
            replica.role =
                if is_own && self.has(Flaw::ResumesOwnVote) { Role::Leader } else { Role::Follower };
        }
        replica.recovery.conclude();
    }

    fn restart(&self, state: &mut State, me: usize, found: Found) -> Option<()> {
        spend(&mut state.left.restarts)?;
        let Replica { member, mut disk, role, had_bad_disk, .. } = state.replicas[me].clone();
        if role == Role::Leader {
            state.straggler = Some(disk.clone());
        }
        require(found == Found::AllItWrote || self.budget.wipes || state.others_are_sound(member))?;
        disk.is_lost &= !self.has(Flaw::LostInMemory);
        match found {
            Found::AllItWrote => {}
            Found::NoLastEntry => drop(disk.log.pop()?),
            Found::AnOlderVote => disk.vote = disk.last_leader(),
            Found::Nothing => disk = Disk::default(),
            Found::AnEmptyDisk => disk = Disk::empty(),
            Found::AnotherHistory { shared, leader, is_committed } => {
                spend(&mut state.left.other_histories)?;
                // An entry that no disk knows to be committed cannot be told from one that a leader has replaced.
                let knows_all =
                    |it: &Replica| it.member != member && it.disk.committed >= state.committed.len();
                require(state.replicas.iter().any(knows_all))?;
                let mut log = state.committed.get(..shared)?.to_vec();
                require(log.last().is_none_or(|(before, _)| *before < leader))?;
                log.push((leader, FOREIGN));
                disk =
                    Disk { vote: leader, log, committed: shared + usize::from(is_committed), is_lost: false };
            }
        }
        disk.committed = disk.committed.min(disk.log.len());
        let had_bad_disk = had_bad_disk || found != Found::AllItWrote;
        state.replicas[me] = Replica::starting(member, state.fresh_id(), disk, had_bad_disk);
        self.conclude(&mut state.replicas[me]);
        Some(())
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        let replicas = &mut state.replicas;
        match action {
            Action::Restart(me, found) => self.restart(state, me, found)?,
            Action::StartTwin(member) => {
                spend(&mut state.left.twins)?;
                require(member < MEMBERS && state.others_are_sound(member))?;
                let mut twin = Replica::starting(member, state.fresh_id(), Disk::default(), true);
                self.conclude(&mut twin);
                state.replicas.push(twin);
            }
            Action::Probe { asker, peer } => {
                let report = replicas[peer].report();
                state.ask(asker, peer, report.clone())?;
                for other in (0..MEMBERS).filter(|_| self.has(Flaw::AsksAMajority)) {
                    state.ask(asker, other, report.clone());
                }
                self.conclude(&mut state.replicas[asker]);
            }
            Action::ProbeIsLate { asker, peer } => {
                spend(&mut state.left.late_probes)?;
                let (member, report) = (replicas[peer].member, replicas[peer].report());
                require(replicas[asker].role == Role::Starting)?;
                if !replicas[asker].recovery.knows(member, replicas[peer].start) {
                    state.exchange(asker, peer, report)?;
                    self.conclude(&mut state.replicas[asker]);
                }
                let asker = &state.replicas[asker];
                state.late_probe = Some((asker.member, asker.start, asker.recovery.probe_for(member)?));
            }
            Action::LateProbeArrives(me) => {
                let (member, start, probe) = state.late_probe.take()?;
                require(member != replicas[me].member)?;
                replicas[me].recovery.probed(member, start, probe).ok()?;
            }
            Action::AskAgain(me) => {
                let replica = &mut replicas[me];
                require(
                    replica.role != Role::Starting && replica.recovery.is_behind(replica.disk.last_log()),
                )?;
                replica.begin_round();
            }
            Action::Campaign(me) => {
                spend(&mut state.left.campaigns)?;
                let replica = &mut replicas[me];
                require(replica.role != Role::Leader && self.helps(replica, replica.disk.last_log()))?;
                replica.role = Role::Candidate;
                replica.disk.vote = (replica.disk.vote.0 + 1, replica.member as u8);
            }
            Action::Grant { voter, candidate } => {
                let [asked, own] = [candidate, voter].map(|it| replicas[it].disk.clone());
                require(
                    replicas[candidate].role == Role::Candidate
                        && self.helps(&replicas[voter], asked.last_log()),
                )?;
                require(replicas[candidate].talks_to(&replicas[voter]))?;
                require(asked.vote >= own.vote && asked.last_log() >= own.last_log())?;
                (replicas[voter].role, replicas[voter].disk.vote) = (Role::Follower, asked.vote);
                replicas[candidate].role = Role::Leader;
            }
            Action::Propose(me) => {
                require(replicas[me].role == Role::Leader)?;
                let disk = &mut replicas[me].disk;
                disk.log.push((disk.vote, spend(&mut state.left.entries)?));
            }
            Action::Replicate { leader, follower } => {
                require(
                    replicas[leader].role == Role::Leader && replicas[leader].talks_to(&replicas[follower]),
                )?;
                let sent = replicas[leader].disk.clone();
                self.append(&mut replicas[follower], &sent)?;
                if sent.last_leader() == sent.vote {
                    replicas[leader].disk.committed = sent.log.len();
                    state.forked |= !replicas[follower].disk.log.starts_with(&sent.log);
                    if !state.committed.starts_with(&sent.log) {
                        state.forked |= !sent.log.starts_with(&state.committed);
                        state.committed = sent.log;
                    }
                }
            }
            Action::CopyStranded { copier, peer } => {
                spend(&mut state.left.copies)?;
                let [copier, peer] = replicas.get_disjoint_mut([copier, peer]).ok()?;
                require(peer.recovery.has_agreed())?;
                let (starts, floor) = (copier.sources.0, copier.sources.1?);
                require(
                    copier.recovery.knows(peer.member, peer.start) && starts[peer.member] == Some(peer.start),
                )?;
                let (log, theirs) = (&mut copier.disk.log, peer.disk.log.get(..floor.index as usize)?);
                require(term(theirs.last()?.0) == floor.term)?;
                let same = log.iter().zip(theirs).take_while(|(ours, theirs)| ours.0 == theirs.0).count();
                require(same >= copier.disk.committed)?;
                log.splice(same.., theirs[same..].iter().copied());
            }
            Action::StragglerArrives(me) => {
                let sent =
                    state.straggler.take().filter(|sent| usize::from(sent.vote.1) != replicas[me].member)?;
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
        plant(None);
        let replicas =
            (0..MEMBERS).map(|me| Replica::starting(me, me as u8, Disk::default(), false)).collect();
        let (straggler, late_probe, committed) = (None, None, Vec::new());
        let mut state =
            State { left: self.budget, replicas, late_probe, straggler, committed, forked: false };
        while state.replicas.iter().any(|replica| replica.role == Role::Starting) {
            for asker in 0..MEMBERS {
                (0..MEMBERS).for_each(|peer| _ = self.step(&mut state, Action::Probe { asker, peer }));
            }
        }
        state.replicas.iter_mut().for_each(|replica| replica.disk.vote = (1, 0));
        state.replicas.iter_mut().for_each(|replica| replica.sources = Default::default());
        state.replicas[0].role = Role::Leader;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let replicas = &state.replicas;
        for me in 0..replicas.len() {
            let disks = match self.budget.wipes {
                true => &[Found::AllItWrote, Found::AnEmptyDisk][..],
                false => &[Found::AllItWrote, Found::NoLastEntry, Found::AnOlderVote, Found::Nothing],
            };
            actions.extend(disks.iter().map(|&found| Restart(me, found)).filter(|_| state.left.restarts > 0));
            for shared in (0..=state.committed.len()).filter(|_| state.left.other_histories > 0) {
                // A term that this history has used, one that it may use next, and a later one.
                for (leader, is_committed) in
                    [(1, 0), (2, 1), (3, 0)].into_iter().flat_map(|it| [(it, false), (it, true)])
                {
                    actions.push(Restart(me, Found::AnotherHistory { shared, leader, is_committed }));
                }
            }
            actions.extend([StartTwin(me), LateProbeArrives(me), StragglerArrives(me)]);
            actions.extend([AskAgain(me), Campaign(me), Propose(me)]);
            for peer in (0..replicas.len()).filter(|peer| replicas[*peer].member != replicas[me].member) {
                // A step that is not possible still costs a copy of the state.
                if replicas[me].recovery.probe_for(replicas[peer].member).is_some() {
                    actions.extend([Probe { asker: me, peer }, ProbeIsLate { asker: me, peer }]);
                }
                match replicas[me].role {
                    Role::Candidate => actions.push(Grant { voter: peer, candidate: me }),
                    Role::Leader => actions.push(Replicate { leader: me, follower: peer }),
                    Role::Follower if replicas[me].sources.1.is_some() => {
                        actions.push(CopyStranded { copier: me, peer })
                    }
                    Role::Starting | Role::Follower => {}
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        self.plant();
        let mut state = state.clone();
        self.step(&mut state, action)?;
        for replica in &mut state.replicas {
            replica.had_bad_disk &= replica.recovery.is_behind(replica.disk.last_log());
            replica.disk.is_lost &= replica.had_bad_disk;
            if state.left.copies == 0 || !replica.recovery.is_behind(replica.disk.last_log()) {
                replica.sources = Default::default();
            }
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
                    model.plant();
                    let confirms = |leader: &&Replica| {
                        let follows = |peer| leader.talks_to(peer) && model.follows(peer, leader.disk.vote);
                        leader.role == Role::Leader && replicas.iter().any(follows)
                    };
                    replicas
                        .iter()
                        .filter(confirms)
                        .all(|leader| leader.disk.log.starts_with(&state.committed))
                },
            ),
            Property::sometimes("a later leader commits after every restart", |_, state: &State| {
                let have_started = state.replicas.iter().all(|replica| replica.role != Role::Starting);
                let is_spent = state.left.restarts == 0 && state.left.twins == 0;
                have_started && is_spent && state.committed.last().is_some_and(|(leader, _)| leader.0 > 1)
            }),
        ]
    }
}
