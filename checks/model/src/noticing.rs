//! A ledger that goes back, and the hosts' landmarks that make a forcing of it.
//!
//! Two hosts share one tenant, and one name that host 1 may take. Either may change the tenant, as a stand-in does, and then
//! only that host knows. Hosts stop, and come back with any landmark that they have ever had. A leader may lag behind what is
//! committed, and a deposed one goes on answering. `forcing` covers what the operator is offered.
//!
//! Host 0 owns the tenant, and host 1 mirrors it. A commit is on both disks, and only the witnesses have its anchor. So no landmark
//! shows it, and a host cannot tell its loss from a crash until the group is forced.
//!
//! After a rewind the group waits for its hosts. That wait may run out once each that runs and keeps a link has been judged, whether
//! or not the group knows it. A host may start with its file unread, and be mended later.
//!
//! The leader's sentence, the roll call, a host's landmarks and the hosts' ruling are the product's own.

use std::collections::BTreeSet;

use keelbox_chain::{Asker, Evidence, HostName, Loss, Milestone, Ruling, TenantId, TenantName};
use keelbox_ledger::{Epochs, Position, RollCall, Sentence, StartId, Timeline};
use keelbox_ledger_client::{ForceId, Inventory, Landmark, Landmarks, protocol::Term};
use stateright::{Model, Property};

use crate::{require, spend};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A leader that lacks a landmark forces at once.
    JudgesUnconfirmed,
    /// A leader tells hosts of entries that it has only proposed.
    TellsUncommitted,
    /// A forcing lists the authors of the lost entries that it was shown. An older disk names another.
    ListsAuthors,
    /// A group that has been forced once passes every landmark.
    AnyForcingCovers,
    /// A leader tells a host a new landmark before it has judged the old.
    TellsBeforeJudging,
    /// A leader takes batches while it judges.
    BatchGoesAhead,
    /// Witnesses confirm a generation for any host.
    WitnessAsksNoLandmark,
    /// An inventory counts though its check was made before the forcing (B52).
    OldCheckCounts,
    /// Only the hosts that the ledger lists are called.
    CallsOnlyListedHosts,
    /// The check after a forcing hears only the tenant's holder (B1401).
    StandInIsNotAsked,
    /// The check after a forcing does not ask the holders for their commits.
    CommitsAreNotAsked,
    /// A group serves each host as soon as it has judged that one (B3029).
    WaitsForNobody,
    /// A group waits only for the hosts that it knows (B3290).
    WaitsForKnownHosts,
    /// A host has no link to a group unless it has calls for it (B3030), or none to its leader (B3292).
    HostLeavesGroup,
    /// A group that has lost its disks is not told which hosts there are (B3031).
    IsToldNoHosts,
    /// A mended host takes only the landmarks that it has saved since (B3036).
    NewestFileAlone,
    /// A host keeps no landmark of an ended epoch (B2700).
    NewestEpochAlone,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Entries that an idle leader writes.
    pub ticks: u8,
    /// Of the tenant, or the creation of the other.
    pub changes: u8,
    /// With any, writes take the place of reads.
    pub commits: u8,
    pub elections: u8,
    pub power_cuts: u8,
    pub copies: u8,
    pub rewinds: u8,
    /// Of hosts.
    pub restarts: u8,
    pub fences: u8,
    pub inventories: u8,
    /// Of every disk of the ledger, and of what host 0 knows of host 1. Each is a rewind too.
    pub losses: u8,
    /// Starts with an unread file.
    pub bad_reads: u8,
    /// The ledger has known host 1 from the beginning.
    pub knows_both: bool,
    /// Running hosts reach it in time. Otherwise its wait has run out before any does.
    pub are_in_time: bool,
}

pub struct Noticing {
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

pub const QUIET: &str = "no election, crash or power cut forces a group";
pub const ONCE: &str = "a log has no more forcings than there have been rewinds";
pub const FRESH: &str =
    "once a host that knows of a rewind has been answered or waited for, no old state is served";
pub const UNFORKED: &str = "once a host that knows of a rewind has been answered or waited for, no write is acknowledged on an old state";
pub const KEPT: &str =
    "once a host that knows of a rewind has been answered or waited for, no lost name is denied";
pub const SPENT: &str = "an epoch that a judged host has seen end forces nothing";

const HOSTS: [usize; 2] = [0, 1];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Deed {
    Tick,
    Change,
    Anchor,
    Creation,
    /// A fence whose maker has heard the hosts.
    Checked,
    /// With the epochs that it ends, and the authors that it was shown.
    Forcing(ForceId, BTreeSet<ForceId>, BTreeSet<u8>),
    Inventory(Inventory),
    /// Of host 1.
    Enrolment,
}

/// Each with its author.
type Log = Vec<(u8, Deed)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Link {
    /// Its landmark has come, or will before anything else.
    #[default]
    Given,
    /// The leader has confirmed its lead since.
    Confirmed,
    Passed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    is_down: bool,
    has_left: bool,
    landmarks: Landmarks,
    /// What its old disks have.
    saved: BTreeSet<Vec<Landmark>>,
    /// In a file that it cannot read.
    unread: Vec<Landmark>,
    /// In one that it can read again, until a leader has passed it.
    regained: Vec<Landmark>,
    /// The epochs that this process has been told, oldest first.
    epochs: Vec<ForceId>,
    link: Link,
    /// It has been served the tenant, and asks only the witnesses for its reads.
    is_owner: bool,
    /// The entries that it has seen published.
    seen: BTreeSet<Milestone>,
    creation: Option<Milestone>,
    /// What its last check found.
    inventory: Option<Inventory>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    /// All that is committed.
    log: Log,
    leader: u8,
    /// How much of the log the leader has applied.
    applied: usize,
    /// The same for one that does not know that it has been deposed.
    deposed: Option<usize>,
    /// While the group waits for its hosts, with whether the operator has yet to name them.
    wait: Option<bool>,
    copies: Vec<Log>,
    hosts: [Host; 2],
    /// The anchors of the commits that have been acknowledged.
    commits: BTreeSet<Milestone>,
    forcings: u8,
    /// The log that the last rewind has replaced.
    replaced: Log,
    /// A host has been answered that has heard an entry which that rewind has lost.
    is_noticed: bool,
    has_served_since: bool,
    has_denied_since: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Tick,
    /// The new leader has yet to apply the last entry.
    Elect,
    Apply,
    /// Of every machine of the ledger. Hosts have their own.
    CutPower,
    Copy,
    Rewind(usize),
    LoseDisks,
    TellHosts,
    EndWait,
    Leave(usize),
    Misread(usize),
    Mend(usize),
    Stop(usize),
    /// With the landmark at this place among its old ones, or with none.
    Start(usize, Option<usize>),
    GiveToDeposed(usize),
    Confirm(usize),
    Judge(usize),
    Tell(usize),
    Change(usize),
    Create,
    Boot,
    ReadByWitnesses,
    Commit,
    Check(usize),
    Report(usize),
    Deny,
}

fn milestone(index: usize, author: u8) -> Milestone {
    Milestone { index: index as u64, author: [author; 4] }
}

fn has(log: &[(u8, Deed)], entry: Milestone) -> bool {
    log.get(entry.index as usize).is_some_and(|(author, _)| *author == entry.author[0])
}

fn forcings(
    log: &[(u8, Deed)],
) -> impl Iterator<Item = (ForceId, &BTreeSet<ForceId>, &BTreeSet<u8>)> + Clone {
    log.iter().filter_map(|(_, it)| {
        if let Deed::Forcing(id, ends, authors) = it { Some((*id, ends, authors)) } else { None }
    })
}

fn epochs(log: &[(u8, Deed)]) -> Epochs {
    Epochs::new(forcings(log).map(|it| it.0), forcings(log).flat_map(|it| it.1).copied().collect())
}

fn name(host: usize) -> HostName {
    format!("h{host}").parse().expect("a valid name")
}

fn wanted() -> TenantName {
    "wanted".parse().expect("a valid name")
}

impl Host {
    /// Returns the landmarks that it had.
    fn restart(&mut self) -> Vec<Landmark> {
        (self.link, self.is_owner, self.inventory) = (Link::Given, false, None);
        (self.regained, self.epochs) = Default::default();
        std::mem::take(&mut self.landmarks).all
    }
}

impl State {
    fn append(&mut self, deed: Deed) -> Milestone {
        self.log.push((self.leader, deed));
        self.applied = self.log.len();
        milestone(self.applied - 1, self.leader)
    }

    /// Every leader has an author of its own, and is given each landmark again.
    fn elect(&mut self) {
        self.leader += 1;
        self.applied = (self.log.len() - 1).max(1);
        self.hosts.iter_mut().for_each(|it| it.link = Link::Given);
    }

    fn is_unchecked(&self) -> bool {
        let last = self.log.iter().rfind(|(_, it)| matches!(it, Deed::Forcing(..) | Deed::Checked));
        matches!(last, Some((_, Deed::Forcing(..))))
    }

    fn has_lost_a_change_of(&self, host: usize) -> bool {
        self.hosts[host].seen.iter().any(|it| !has(&self.log, *it))
    }

    fn has_lost_a_commit(&self) -> bool {
        self.commits.iter().any(|it| !has(&self.log, *it))
    }

    fn has_lost_the_name(&self) -> bool {
        self.hosts[1].creation.is_some_and(|it| !has(&self.log, it))
    }

    fn note_answer_to(&mut self, host: usize) {
        let is_lost = |it: &Landmark| has(&self.replaced, it.entry) && !has(&self.log, it.entry);
        self.is_noticed |=
            self.hosts[host].landmarks.all.iter().chain(&self.hosts[host].regained).any(is_lost);
    }

    /// `promise` is what an answer from an old state breaks.
    fn serve(&mut self, promise: &'static str) {
        self.note_answer_to(0);
        self.has_served_since |= self.is_noticed;
        let is_old = self.has_lost_a_commit() || HOSTS.iter().any(|&it| self.has_lost_a_change_of(it));
        if self.is_noticed && is_old {
            self.broken = Some(promise);
        }
    }
}

impl Noticing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn listed(&self, log: &[(u8, Deed)]) -> BTreeSet<HostName> {
        let has_both = self.budget.knows_both || log.iter().any(|(_, it)| *it == Deed::Enrolment);
        (0..=usize::from(has_both)).map(name).collect()
    }

    fn roll_call(&self, log: &[(u8, Deed)]) -> RollCall {
        let mut roll_call = RollCall::default();
        for (index, (_, deed)) in log.iter().enumerate() {
            if let Deed::Inventory(inventory) = deed {
                let before = &log[..index];
                roll_call.take(epochs(before).newest, || self.listed(before), &BTreeSet::new(), inventory);
            }
        }
        roll_call
    }

    /// Every replica starts, on disks that have this log.
    fn start_on(&self, state: &mut State, log: Log, has_lost_disks: bool) {
        state.replaced = std::mem::replace(&mut state.log, log);
        (state.deposed, state.is_noticed) = (None, has_lost_disks);
        state.elect();
        state.wait = (self.budget.are_in_time || has_lost_disks).then_some(has_lost_disks);
    }

    /// Of a replica that has `applied` so much.
    fn sentence(&self, state: &State, applied: usize, host: usize, is_confirmed: bool) -> Sentence {
        let (log, mut timeline) = (&state.log[..applied], Timeline::default());
        for (index, &(author, _)) in log.iter().enumerate() {
            let at = Position { term: Term { number: author.into(), member: 0 }, index: index as u64 };
            timeline.push(at, || Some(StartId([author; 8])));
        }
        let mut landmarks = state.hosts[host].landmarks.all.clone();
        if self.has(Flaw::ListsAuthors) {
            landmarks.retain(|landmark| forcings(log).all(|it| !it.2.contains(&landmark.entry.author[0])));
            landmarks.iter_mut().for_each(|it| it.since = epochs(log).newest);
        }
        landmarks.retain(|_| !self.has(Flaw::AnyForcingCovers) || forcings(log).next().is_none());
        epochs(log).judge(&timeline, &landmarks, is_confirmed || self.has(Flaw::JudgesUnconfirmed))
    }

    /// The leader takes a batch of `host`. Its round applies all that is committed.
    fn ask(&self, state: &mut State, host: usize) -> Option<()> {
        require(state.hosts[host].link == Link::Passed || self.has(Flaw::BatchGoesAhead))?;
        require(!state.hosts[host].is_down && state.wait.is_none())?;
        state.applied = state.log.len();
        state.note_answer_to(host);
        Some(())
    }

    /// What `host` must know before it serves the tenant or changes it.
    fn clear(&self, state: &mut State, host: usize) -> Option<()> {
        self.ask(state, host)?;
        let is_asked = |&it: &usize| {
            it == host || state.is_unchecked() && (it == 0 || !self.has(Flaw::StandInIsNotAsked))
        };
        let (unheard, heard): (Vec<_>, _) =
            HOSTS.into_iter().filter(is_asked).partition(|&it| state.hosts[it].is_down);
        let is_ahead =
            state.is_unchecked() && state.has_lost_a_commit() && !self.has(Flaw::CommitsAreNotAsked);
        let has_lost = is_ahead || heard.iter().any(|&it| state.has_lost_a_change_of(it));
        let loss = if has_lost { Loss::OneLine } else { Loss::None };
        require(Evidence { loss, unheard }.judge(Asker::Anyone) == Ruling::Serve)?;
        if state.is_unchecked() {
            state.append(Deed::Checked);
        }
        Some(())
    }

    /// An owner that was paused through a stand-in's change has testimony only from a ledger that has lost it.
    fn testify(&self, state: &State) -> Option<()> {
        let is_open = state
            .log
            .iter()
            .rev()
            .take_while(|(_, it)| *it != Deed::Checked)
            .all(|(_, it)| !matches!(it, Deed::Change | Deed::Forcing(..)));
        let passes = self.sentence(state, state.log.len(), 0, false) == Sentence::Pass;
        require(state.wait.is_none() && state.hosts[0].is_owner && is_open)?;
        require(passes || self.has(Flaw::WitnessAsksNoLandmark))
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Tick => drop(spend(&mut state.left.ticks).map(|_| state.append(Deed::Tick))?),
            Step::Elect => {
                spend(&mut state.left.elections)?;
                state.deposed = Some(state.applied);
                state.elect();
            }
            Step::Apply => state.applied = state.log.len(),
            Step::CutPower => {
                spend(&mut state.left.power_cuts)?;
                state.deposed = None;
                state.elect();
            }
            Step::Copy => spend(&mut state.left.copies).map(|_| state.copies.push(state.log.clone()))?,
            Step::Rewind(copy) => {
                spend(&mut state.left.rewinds)?;
                self.start_on(state, state.copies.get(copy)?.clone(), false);
            }
            Step::LoseDisks => {
                spend(&mut state.left.losses).and(spend(&mut state.left.rewinds))?;
                state.forcings += 1;
                let forcing = Deed::Forcing(ForceId([state.forcings; 8]), [].into(), [].into());
                self.start_on(state, vec![(state.leader + 1, forcing)], true);
            }
            Step::TellHosts => {
                require(state.wait.replace(false)?)?;
                if !self.has(Flaw::IsToldNoHosts) {
                    state.append(Deed::Enrolment);
                }
            }
            Step::EndWait => {
                require(!state.wait.take()?)?;
                for host in HOSTS.into_iter().filter(|_| self.budget.are_in_time) {
                    let Host { is_down, has_left, link, .. } = state.hosts[host];
                    let is_known = self.listed(&state.log).contains(&name(host));
                    let is_skipped =
                        self.has(Flaw::WaitsForNobody) || self.has(Flaw::WaitsForKnownHosts) && !is_known;
                    if !is_down && link != Link::Passed {
                        require(has_left || is_skipped)?;
                        state.note_answer_to(host);
                    }
                }
            }
            Step::Leave(host) => {
                require(self.has(Flaw::HostLeavesGroup) && !state.hosts[host].is_owner)?;
                (state.hosts[host].has_left, state.hosts[host].link) = (true, Link::Given);
            }
            Step::Misread(host) => {
                spend(&mut state.left.bad_reads)?;
                let host = &mut state.hosts[host];
                host.unread = host.restart();
            }
            Step::Mend(host) => {
                let host = &mut state.hosts[host];
                require(!host.unread.is_empty() && !host.is_down)?;
                let (mut landmarks, unread) = (host.restart(), std::mem::take(&mut host.unread));
                if landmarks.is_empty() || !self.has(Flaw::NewestFileAlone) {
                    landmarks.extend(&unread);
                }
                landmarks.into_iter().for_each(|it| host.landmarks.learn(it));
                host.regained = unread;
            }
            Step::Stop(host) => {
                spend(&mut state.left.restarts)?;
                state.hosts[host].restart();
                state.hosts[host].is_down = true;
            }
            Step::Start(host, disk) => {
                let host = &mut state.hosts[host];
                require(std::mem::take(&mut host.is_down))?;
                if let Some(place) = disk {
                    host.saved.iter().nth(place)?.iter().for_each(|it| host.landmarks.learn(*it));
                }
            }
            // No majority confirms it, or takes its entries.
            Step::GiveToDeposed(host) => {
                require(matches!(self.sentence(state, state.deposed?, host, false), Sentence::Force(_)))?;
                state.broken = Some(QUIET).filter(|_| state.left.rewinds == self.budget.rewinds);
            }
            Step::Confirm(host) => {
                require(
                    state.hosts[host].link == Link::Given
                        && self.sentence(state, state.applied, host, false) == Sentence::Confirm,
                )?;
                (state.hosts[host].link, state.applied) = (Link::Confirmed, state.log.len());
            }
            Step::Judge(host) => {
                let link = state.hosts[host].link;
                require(link != Link::Passed && !state.hosts[host].is_down)?;
                match self.sentence(state, state.applied, host, link == Link::Confirmed) {
                    Sentence::Confirm => return None,
                    Sentence::Pass => {}
                    Sentence::Force(ends) => {
                        let other = &state.hosts[1 - host];
                        let seen_to_end = other.epochs.split_last().map_or(&[][..], |it| it.1);
                        if other.link == Link::Passed && ends.iter().all(|it| seen_to_end.contains(it)) {
                            state.broken = Some(SPENT);
                        }
                        state.forcings += 1;
                        let authors =
                            state.hosts[host].landmarks.all.iter().map(|it| it.entry.author[0]).collect();
                        state.append(Deed::Forcing(ForceId([state.forcings; 8]), ends, authors));
                    }
                }
                (state.hosts[host].link, state.hosts[host].has_left) = (Link::Passed, false);
                state.note_answer_to(host);
            }
            Step::Tell(host) => {
                require(state.hosts[host].link == Link::Passed || self.has(Flaw::TellsBeforeJudging))?;
                require(!state.hosts[host].is_down)?;
                state.note_answer_to(host);
                let log = &state.log[..state.applied];
                let entry = match self.has(Flaw::TellsUncommitted) {
                    true => milestone(state.log.len(), state.leader),
                    false => milestone(log.len() - 1, log.last()?.0),
                };
                let landmark = Landmark { entry, since: epochs(log).newest };
                let Host { landmarks, saved, regained, epochs, .. } = &mut state.hosts[host];
                landmarks.replace(landmarks.edition, landmark);
                landmarks.all.truncate(if self.has(Flaw::NewestEpochAlone) { 1 } else { usize::MAX });
                landmarks.edition = 0;
                saved.insert(landmarks.all.clone());
                regained.clear();
                epochs.push(landmark.since);
                epochs.dedup();
            }
            Step::Change(host) => {
                spend(&mut state.left.changes)?;
                self.clear(state, host)?;
                let entry = state.append(Deed::Change);
                state.hosts[host].seen.insert(entry);
                state.hosts[0].is_owner &= host == 1;
            }
            Step::Create => {
                spend(&mut state.left.changes).filter(|_| state.hosts[1].creation.is_none())?;
                self.ask(state, 1)?;
                state.hosts[1].creation = Some(state.append(Deed::Creation));
            }
            Step::Boot => {
                spend(&mut state.left.fences)?;
                self.clear(state, 0)?;
                state.hosts[0].is_owner = true;
                if self.budget.commits == 0 {
                    state.serve(FRESH);
                }
            }
            Step::ReadByWitnesses => self.testify(state).map(|()| state.serve(FRESH))?,
            Step::Commit => {
                spend(&mut state.left.commits).and(self.testify(state))?;
                state.serve(UNFORKED);
                let anchor = state.append(Deed::Anchor);
                state.commits.insert(anchor);
            }
            Step::Check(host) => {
                require(state.left.inventories > 0)?;
                self.ask(state, host)?;
                let is_keeper = host == 1 && state.has_lost_the_name();
                let has_forgotten = host == 0 && state.left.losses < self.budget.losses;
                let others = [name(1 - host)]
                    .into_iter()
                    .filter(|_| !has_forgotten && !self.has(Flaw::CallsOnlyListedHosts));
                state.hosts[host].inventory = Some(Inventory {
                    host: name(host),
                    since: Some(epochs(&state.log).newest),
                    kept: is_keeper.then(|| (wanted(), TenantId::default())).into_iter().collect(),
                    others: others.collect(),
                });
            }
            Step::Report(host) => {
                spend(&mut state.left.inventories)?;
                self.ask(state, host)?;
                let mut inventory = state.hosts[host].inventory.take()?;
                if self.has(Flaw::OldCheckCounts) {
                    inventory.since = Some(epochs(&state.log).newest);
                }
                state.append(Deed::Inventory(inventory));
            }
            Step::Deny => {
                self.ask(state, 0)?;
                require(state.log.iter().all(|(_, it)| *it != Deed::Creation))?;
                let (roll_call, listed) = (self.roll_call(&state.log), || self.listed(&state.log));
                let unheard =
                    roll_call.unheard(epochs(&state.log).newest, listed, &BTreeSet::new(), Some(&name(0)));
                let loss = roll_call.keepers_of(&wanted()).next().map_or(Loss::None, |_| Loss::OneLine);
                require(
                    Evidence { loss, unheard: Vec::from_iter(unheard) }.judge(Asker::Anyone) == Ruling::Serve,
                )?;
                state.has_denied_since |= state.is_noticed;
                if state.is_noticed && state.has_lost_the_name() {
                    state.broken = Some(KEPT);
                }
            }
        }
        // What can no longer matter must not tell states apart.
        if state.left.restarts == 0 {
            state.hosts.iter_mut().filter(|it| !it.is_down).for_each(|it| it.saved.clear());
        }
        if state.left.rewinds == 0 {
            state.copies.clear();
        }
        if self.budget.rewinds < 2 {
            state.hosts.iter_mut().for_each(|it| it.epochs.clear());
        }
        Some(())
    }
}

impl Model for Noticing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            left: self.budget,
            log: vec![(1, Deed::Tick)],
            leader: 1,
            applied: 1,
            deposed: None,
            wait: None,
            copies: Vec::new(),
            hosts: Default::default(),
            commits: BTreeSet::new(),
            forcings: 0,
            replaced: Vec::new(),
            is_noticed: false,
            has_served_since: false,
            has_denied_since: false,
            broken: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::Elect, Step::Apply, Step::CutPower, Step::Copy]);
        steps.extend([Step::LoseDisks, Step::TellHosts, Step::EndWait]);
        // The tenant and the name do not touch each other, so a budget need only have the steps of one.
        if self.budget.fences > 0 {
            steps.extend([Step::Change(0), Step::Change(1), Step::Boot]);
            steps.push(if self.budget.commits == 0 { Step::ReadByWitnesses } else { Step::Commit });
        }
        if self.budget.inventories > 0 {
            steps.extend([Step::Create, Step::Deny]);
        }
        steps.extend((0..state.copies.len()).map(Step::Rewind));
        for host in HOSTS {
            steps.extend([Step::Stop, Step::GiveToDeposed, Step::Confirm, Step::Judge].map(|it| it(host)));
            steps.extend(
                [Step::Tell, Step::Check, Step::Report, Step::Leave, Step::Misread, Step::Mend]
                    .map(|it| it(host)),
            );
            steps.extend(
                (0..state.hosts[host].saved.len()).map(Some).chain([None]).map(|it| Step::Start(host, it)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Check = Property<Noticing>;
        let mut properties = vec![
            Check::always(QUIET, |model, it| {
                it.broken != Some(QUIET) && (it.forcings == 0 || it.left.rewinds < model.budget.rewinds)
            }),
            Check::always(ONCE, |model, it| {
                let rewinds = model.budget.rewinds - it.left.rewinds;
                rewinds == 0 || forcings(&it.log).count() <= rewinds.into()
            }),
            Check::always(FRESH, |_, it| it.broken != Some(FRESH)),
            Check::always(UNFORKED, |_, it| it.broken != Some(UNFORKED)),
            Check::always(KEPT, |_, it| it.broken != Some(KEPT)),
            Check::always(SPENT, |_, it| it.broken != Some(SPENT)),
        ];
        let Budget { rewinds, fences, inventories, .. } = self.budget;
        if rewinds > 0 {
            properties.push(Check::sometimes("a rewind forces", |_, it| it.forcings > 0));
        }
        if rewinds > 0 && fences > 0 {
            properties.push(Check::sometimes("a tenant that has lost nothing goes on", |_, it| {
                it.has_served_since
            }));
        }
        if self.budget.commits > 0 {
            properties.push(Check::sometimes("a noticed rewind has lost a commit", |_, it| {
                it.is_noticed && it.has_lost_a_commit()
            }));
        }
        if rewinds > 0 && inventories > 1 {
            properties.push(Check::sometimes("a free name is denied again", |_, it| it.has_denied_since));
        }
        properties
    }
}
