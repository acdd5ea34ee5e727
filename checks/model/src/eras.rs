//! A ledger that goes back, the hosts that remember, and the operator who reinstates.
//!
//! One name has up to two tenants, one after the other, on an owner and a mirror. The ledger is one value that can be
//! saved and put back, and a host can forget. Records form a tree, and descent in it is taken as provable: the chain
//! crate's own tests show that fences prove it.

use stateright::{Model, Property};

use crate::{Set, require, spend, within};

/// The first six are the rules of release 0.3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A ledger that is two generations past a head has dealt with it.
    TwoGenerationsSettle,
    /// The order names only the tenant, and the host supplies the head.
    HostSuppliesTheHead,
    /// The head with the highest generation and slot is kept.
    NumbersChoose,
    /// A living tenant of the same name keeps it, and the lost one is forgotten.
    NamesakeWins,
    /// Hosts check their heads only after a long outage.
    OnlyAfterAnOutage,
    /// Only the host that creates a tenant is asked about its name.
    CreatorAloneIsAsked,
    /// The order does not say which head it expects in the ledger.
    NoExpectedHead,
    /// There is a default although a holder has not answered.
    SilenceIsConsent,
    /// The new era is the one after the ledger's.
    EraAboveLedgerAlone,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Budget {
    pub writes: u8,
    pub boots: u8,
    /// Each is a deletion, and later a creation.
    pub reuses: u8,
    pub rewinds: u8,
    pub forgettings: u8,
    pub reinstatements: u8,
}

pub struct Eras {
    pub budget: Budget,
    pub flaws: &'static [Flaw],
}

pub const NOTICED: &str =
    "no tenant is served without a write that a host remembers, but by the operator's act";
pub const KEPT: &str = "a default reinstatement keeps every write that a host or the ledger has";
pub const ENDED: &str = "a reinstatement ends the dispute over every head that was reported";
pub const NAME_HELD: &str = "a name is not given away while a host reports its tenant lost";

const OWNER: usize = 0;
const HOSTS: [usize; 2] = [OWNER, 1];
const TENANTS: [usize; 2] = [0, 1];

/// A record, by its place in [`State::records`].
type Id = u8;
/// A set of records, one bit each.
type Ids = u16;
/// Each tenant's head.
type Ledger = [Option<Id>; 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    tenant: usize,
    era: u8,
    generation: u8,
    slot: u8,
    is_tombstone: bool,
    writes: Set,
    /// Itself, and all that it descends from.
    lineage: Ids,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    /// The newest record of each branch that it has seen published.
    seen: Ids,
    /// Those that the ledger lacked at its last check.
    lost: Ids,
    must_check: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Survey {
    expected: Ledger,
    answers: [Option<Ids>; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    left: Budget,
    records: Vec<Record>,
    ledger: Ledger,
    saved: Option<Ledger>,
    hosts: [Host; 2],
    /// The owner has yet to show the mirror a head that it has booted on or published.
    is_untold: bool,
    survey: Option<Survey>,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write,
    Boot,
    Delete,
    Create,
    SaveLedger,
    /// Swaps the ledger with the saved one, so that a second rewind can bring the right one back.
    Rewind {
        is_quick: bool,
    },
    Forget(usize),
    Check(usize),
    /// The owner shows the mirror its newest head, and is shown any that this lacks.
    Compare,
    /// A host tells the other of the heads that it has found lost.
    Alarm(usize),
    Survey,
    Ask(usize),
    ReinstateByDefault(usize),
    Choose(Id),
}

fn ids(set: Ids) -> impl Iterator<Item = Id> {
    (0..16).filter(move |id| set & 1 << id != 0)
}

impl State {
    fn record(&self, id: Id) -> Record {
        self.records[usize::from(id)]
    }

    fn living(&self) -> Option<Id> {
        self.ledger.into_iter().flatten().find(|&id| !self.record(id).is_tombstone)
    }

    fn descends(&self, id: Id, from: Id) -> bool {
        self.record(id).lineage & 1 << from != 0
    }

    /// Those of `set` that no other descends from.
    fn tips(&self, set: Ids) -> Ids {
        let is_tip = |&id: &Id| !ids(set).any(|other| other != id && self.descends(other, id));
        ids(set).filter(is_tip).map(|id| 1 << id).sum()
    }

    fn of(&self, tenant: usize, set: Ids) -> impl Iterator<Item = Id> {
        ids(set).filter(move |&id| self.record(id).tenant == tenant)
    }

    fn note(&mut self, host: usize, heads: Ids) {
        let seen = self.tips(self.hosts[host].seen | heads);
        let has_fork = TENANTS.into_iter().any(|tenant| self.of(tenant, seen).count() > 1);
        self.hosts[host].must_check |= has_fork && seen != self.hosts[host].seen;
        self.hosts[host].seen = seen;
    }

    fn publish(&mut self, record: Record) -> Id {
        let id = self.records.len() as Id;
        self.records.push(Record { lineage: record.lineage | 1 << id, ..record });
        (self.ledger[record.tenant], self.is_untold) = (Some(id), true);
        id
    }

    /// The owner publishes what follows the living head, unless it has seen a head that this lacks.
    fn extend(&mut self, model: &Eras, change: impl FnOnce(&mut Record)) -> Option<()> {
        let mut record = self.record(self.living()?);
        require(!self.of(record.tenant, self.hosts[OWNER].seen).any(|id| model.is_disputed(self, id)))?;
        record.slot += 1;
        change(&mut record);
        let id = self.publish(record);
        self.note(OWNER, 1 << id);
        Some(())
    }
}

impl Eras {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaws.contains(&flaw)
    }

    fn is_disputed(&self, state: &State, id: Id) -> bool {
        let seen = state.record(id);
        let Some(in_ledger) = state.ledger[seen.tenant] else { return !seen.is_tombstone };
        let head = state.record(in_ledger);
        let is_settled = match self.has(Flaw::TwoGenerationsSettle) {
            true => head.generation >= seen.generation + 2,
            false => head.era > seen.era,
        };
        !state.descends(in_ledger, id) && !head.is_tombstone && !is_settled
    }

    /// The heads of `tenant` that the operator has to choose among.
    fn candidates(state: &State, survey: &Survey, tenant: usize) -> Ids {
        let reported = survey.answers.into_iter().flatten().fold(0, |all, seen| all | seen);
        let all = reported | survey.expected[tenant].map_or(0, |id| 1 << id);
        state.of(tenant, all).map(|id| 1 << id).sum()
    }

    fn default_choice(&self, state: &State, survey: &Survey, tenant: usize) -> Option<Id> {
        require(survey.answers.iter().all(Option::is_some) || self.has(Flaw::SilenceIsConsent))?;
        let era = survey.expected[tenant].map_or(0, |id| state.record(id).era);
        let candidates = ids(state.tips(Self::candidates(state, survey, tenant)));
        let rivals: Vec<_> = candidates.filter(|&id| state.record(id).era >= era).collect();
        if self.has(Flaw::NumbersChoose) {
            return rivals.into_iter().max_by_key(|&id| (state.record(id).generation, state.record(id).slot));
        }
        // A branch of nothing but boots has no write of its own.
        let covers = |id: Id, other: Id| {
            let other_record = state.record(other);
            let has_writes = |of: Id| state.record(of).writes == other_record.writes;
            let shared = state.record(id).lineage & other_record.lineage;
            state.descends(id, other) || (!other_record.is_tombstone && ids(shared).any(has_writes))
        };
        rivals.iter().copied().find(|&id| rivals.iter().all(|&other| covers(id, other)))
    }

    /// Returns `None` if the command fails.
    fn reinstate(&self, state: &mut State, survey: &Survey, kept: Id) -> Option<()> {
        let Record { tenant, .. } = state.record(kept);
        let reported = Self::candidates(state, survey, tenant);
        let in_ledger = state.ledger[tenant].map(|id| state.record(id));
        require(state.ledger[tenant] == survey.expected[tenant] || self.has(Flaw::NoExpectedHead))?;
        require(in_ledger.is_none_or(|head| !head.is_tombstone))?;
        if in_ledger.is_none() && state.living().is_some() {
            return require(self.has(Flaw::NamesakeWins));
        }
        let is_forgotten = state.hosts.iter().all(|host| !ids(host.seen).any(|id| state.descends(id, kept)));
        if self.has(Flaw::HostSuppliesTheHead) && is_forgotten {
            return Some(());
        }
        let all: Vec<_> = ids(reported).map(|id| state.record(id)).chain(in_ledger).collect();
        let era = match self.has(Flaw::EraAboveLedgerAlone) {
            true => in_ledger.map_or(0, |head| head.era),
            false => all.iter().map(|it| it.era).max()?,
        };
        let generation = all.iter().map(|it| it.generation).max()? + 1;
        let slot = in_ledger.map_or(0, |head| head.slot + 1);
        let id = state.publish(Record { era: era + 1, generation, slot, ..state.record(kept) });
        HOSTS.into_iter().for_each(|host| state.note(host, 1 << id));
        if !self.has(Flaw::TwoGenerationsSettle) && ids(reported).any(|id| self.is_disputed(state, id)) {
            state.broken = Some(ENDED);
        }
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Write => {
                let write = spend(&mut state.left.writes)?;
                state.extend(self, |anchor| anchor.writes |= 1 << write)?;
            }
            Step::Boot => {
                spend(&mut state.left.boots)?;
                state.extend(self, |fence| fence.generation += 1)?;
            }
            Step::Delete => {
                spend(&mut state.left.reuses)?;
                state.extend(self, |fence| {
                    (fence.generation, fence.is_tombstone) = (fence.generation + 1, true)
                })?;
            }
            Step::Create => {
                let tenant =
                    TENANTS.into_iter().find(|&it| state.records.iter().all(|other| other.tenant != it))?;
                require(state.living().is_none())?;
                let reports = |host: usize| ids(state.hosts[host].seen).any(|id| self.is_disputed(state, id));
                require(!reports(OWNER) && (self.has(Flaw::CreatorAloneIsAsked) || !reports(1)))?;
                if reports(1) {
                    state.broken = Some(NAME_HELD);
                }
                let id = state.publish(Record { tenant, generation: 1, ..Record::default() });
                state.note(OWNER, 1 << id);
            }
            Step::SaveLedger => {
                require(state.saved.is_none() && state.left.rewinds > 0)?;
                state.saved = Some(state.ledger);
            }
            Step::Rewind { is_quick } => {
                spend(&mut state.left.rewinds)?;
                require(
                    state.saved != Some(state.ledger) && (!is_quick || self.has(Flaw::OnlyAfterAnOutage)),
                )?;
                std::mem::swap(&mut state.ledger, state.saved.as_mut()?);
                state.hosts.iter_mut().for_each(|host| host.must_check |= !is_quick);
            }
            Step::Forget(host) => {
                spend(&mut state.left.forgettings)?;
                state.hosts[host] = Host::default();
                if let Some(head) = state.living().filter(|_| host == OWNER) {
                    state.note(OWNER, 1 << head);
                    state.is_untold = true;
                }
            }
            Step::Check(host) => {
                require(state.hosts[host].must_check)?;
                let lost = ids(state.hosts[host].seen).filter(|&id| self.is_disputed(state, id));
                state.hosts[host].lost = lost.map(|id| 1 << id).sum();
                state.hosts[host].must_check = false;
            }
            Step::Compare => {
                require(std::mem::take(&mut state.is_untold))?;
                state.note(1, state.hosts[OWNER].seen);
                let shown = state.hosts[1].seen & !state.hosts[OWNER].seen;
                state.note(OWNER, shown);
                state.hosts[OWNER].must_check |= shown != 0;
            }
            Step::Alarm(host) => {
                let (heads, other) = (state.hosts[host].lost, state.hosts[1 - host]);
                require(heads & !other.seen != 0)?;
                state.note(1 - host, heads);
                state.hosts[1 - host].must_check = true;
            }
            Step::Survey => {
                require(state.survey.is_none() && state.left.rewinds < self.budget.rewinds)?;
                spend(&mut state.left.reinstatements)?;
                state.survey = Some(Survey { expected: state.ledger, answers: [None; 2] });
            }
            Step::Ask(host) => {
                let seen = state.hosts[host].seen;
                require(state.survey.as_mut()?.answers[host].replace(seen).is_none())?;
            }
            Step::ReinstateByDefault(tenant) => {
                let survey = state.survey.take()?;
                let kept = self.default_choice(state, &survey, tenant)?;
                require(ids(Self::candidates(state, &survey, tenant)).any(|id| self.is_disputed(state, id)))?;
                let known = HOSTS.map(|host| survey.answers[host].unwrap_or(state.hosts[host].seen));
                let in_ledger = state.ledger[tenant];
                let era = in_ledger.map_or(0, |id| state.record(id).era);
                let heads = state.of(tenant, known[0] | known[1]).chain(in_ledger).map(|id| state.record(id));
                let owed = heads.filter(|it| it.era >= era).fold(0, |all, it| all | it.writes);
                self.reinstate(state, &survey, kept)?;
                if !within(owed, state.ledger[tenant].map_or(0, |id| state.record(id).writes)) {
                    state.broken = Some(KEPT);
                }
            }
            Step::Choose(kept) => {
                let survey = state.survey.take()?;
                let candidates = Self::candidates(state, &survey, state.record(kept).tenant);
                require(state.tips(candidates) & 1 << kept != 0 || survey.expected.contains(&Some(kept)))?;
                self.reinstate(state, &survey, kept)?;
            }
        }
        Some(())
    }

    /// Once nothing is left to check or tell, some host refuses over each remembered write that the living head lacks.
    fn is_noticed(&self, state: &State) -> bool {
        let Some(head) = state.living().map(|id| state.record(id)) else { return true };
        let [owner, mirror] = state.hosts;
        let is_missed =
            |&id: &Id| state.record(id).era >= head.era && !within(state.record(id).writes, head.writes);
        let is_raised = |id: Id| self.is_disputed(state, id) && owner.lost | mirror.lost != 0;
        let is_busy = state.is_untold || owner.must_check || mirror.must_check;
        is_busy || state.of(head.tenant, owner.seen | mirror.seen).filter(is_missed).all(is_raised)
    }
}

impl Model for Eras {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = Record { generation: 1, lineage: 1, ..Record::default() };
        let state = State {
            left: self.budget,
            records: vec![first],
            ledger: [Some(0), None],
            saved: None,
            hosts: [Host { seen: 1, ..Host::default() }; 2],
            is_untold: false,
            survey: None,
            broken: None,
        };
        // The saved ledger may be from before the first tenant.
        vec![State { saved: Some([None; 2]), ..state.clone() }, state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([
            Step::Write,
            Step::Boot,
            Step::Delete,
            Step::Create,
            Step::Compare,
            Step::SaveLedger,
            Step::Survey,
        ]);
        steps.extend([false, true].map(|is_quick| Step::Rewind { is_quick }));
        for step in [Step::Forget, Step::Check, Step::Alarm, Step::Ask, Step::ReinstateByDefault] {
            steps.extend([0, 1].map(step));
        }
        steps.extend((0..state.records.len() as Id).filter(|_| state.survey.is_some()).map(Step::Choose));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTICED, |model: &Self, state| model.is_noticed(state)),
            Property::always(KEPT, |_, state: &State| state.broken != Some(KEPT)),
            Property::always(ENDED, |_, state: &State| state.broken != Some(ENDED)),
            Property::always(NAME_HELD, |_, state: &State| state.broken != Some(NAME_HELD)),
            Property::sometimes("a write comes back in a new era", |_, state: &State| {
                state.records.iter().any(|record| record.era > 0 && record.writes != 0)
            }),
        ]
    }
}
