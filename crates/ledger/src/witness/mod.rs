//! What one replica knows as a witness: a row for each tenant, and the closes. No I/O.
//!
//! An anchor is published once a majority of its group has witnessed it, before Raft has heard of it. That is safe
//! because one enclave makes all of a generation's anchors, so only a fence can compete for a slot and the newest anchor
//! stands for all before it, and because:
//!
//! - A replica witnesses an anchor only if its row has reached it, and the generation is open here.
//! - It keeps a row's anchor until it has a later one, or its table has that slot or the generation's end.
//! - It gives its rows to a leader that collects them, and from then on witnesses nothing that the leader has closed.
//!
//! The table takes the replicated state's [`Change`]s in order, and may lag that state by any amount.
//!
//! Its caller syncs an anchor before it says "witnessed", and says nothing until its start is complete.

mod anchors;
mod row;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
};

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use keelbox_chain::{Anchor, Generation, Head, HostName, Record, Slot, TenantId};
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

pub use self::anchors::Anchors;
use self::row::Row;
use crate::{
    LedgerTime,
    protocol::CloseId,
    state::{Change, Closure, Table},
};

/// What a leader asks of the witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collection {
    /// A close that is committed, and the tenants that it names.
    pub close: Option<(CloseId, BTreeSet<TenantId>)>,
    /// The other tenants whose anchors are wanted.
    pub tenants: BTreeSet<TenantId>,
}

/// What became of an anchor that a host sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heard {
    /// It has to be written to the disk, for its row or only for the trail.
    pub is_new: bool,
    /// It is witnessed once all that has been heard so far is synced.
    pub is_witnessed: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Witness {
    rows: IndexMap<TenantId, Row, FixedState>,
    /// The rows that are ahead of the log.
    unlogged: usize,
    /// The newest anchors that a start has taken over of generations whose fences the table has yet to take. Two share a
    /// number once the ledger has gone back, and either may be the witnessed one.
    early: BTreeMap<TenantId, BTreeMap<Generation, Record>>,
    closure: Closure,
    /// Tenants of closes that a leader has named, and that the table has yet to take. They need no disk, since a start
    /// takes all that is committed before it answers.
    closing: BTreeMap<TenantId, CloseId>,
    revoked: BTreeSet<HostName>,
}

/// A generation's number and a slot, which orders one tenant's records.
pub type Place = (u64, Slot);

pub fn place(anchor: &Record) -> Place {
    (anchor.generation().number, anchor.slot())
}

fn unlogged<'a>(rows: impl Iterator<Item = &'a Row>) -> Anchors {
    let mut anchors = Anchors::default();
    rows.filter_map(Row::unlogged).for_each(|anchor| anchors.push_bytes(anchor));
    anchors
}

/// Changes a row, and keeps the `count` of those that are ahead of the log.
fn change(row: &mut Row, count: &mut usize, how: impl FnOnce(&mut Row)) {
    *count -= usize::from(row.unlogged().is_some());
    how(row);
    *count += usize::from(row.unlogged().is_some());
}

impl Witness {
    /// The rows that are ahead of the log.
    pub fn count(&self) -> usize {
        self.unlogged
    }

    pub fn has_revoked(&self, host: &str) -> bool {
        self.revoked.contains(host)
    }

    /// Whether no fence or bar can have ended `generation` without this replica's knowledge.
    pub fn is_open(&self, tenant: TenantId, generation: Generation) -> bool {
        !self.is_closed(tenant) && self.rows.get(&tenant).is_some_and(|row| row.lives_in(generation))
    }

    fn is_closed(&self, tenant: TenantId) -> bool {
        self.closing.contains_key(&tenant) || self.closure.covers(tenant)
    }

    /// Takes an anchor from its owner. `now` is this replica's `latest`.
    pub fn hear(&mut self, anchor: &Anchor, now: LedgerTime) -> Heard {
        let is_closed = self.is_closed(anchor.tenant());
        let row = self.rows.get_mut(&anchor.tenant()).filter(|row| row.lives_in(anchor.generation()));
        let Some(row) = row else { return Heard::default() };
        if is_closed && !planted::is_on(Bug::ClosedWitnessAnswersResend) {
            return Heard::default();
        }
        if anchor.slot() == row.newest {
            return Heard { is_new: false, is_witnessed: anchor.bytes() == row.anchor };
        }
        if anchor.slot() > row.newest || planted::is_on(Bug::ResendLowersRow) {
            change(row, &mut self.unlogged, |row| row.take(anchor, now));
        }
        Heard { is_new: true, is_witnessed: true }
    }

    /// Takes an anchor from this replica's disk or from a peer, at a start. Returns whether it is new.
    pub fn inherit(&mut self, anchor: &Anchor) -> bool {
        let (generation, is_by_slot) = (anchor.generation(), planted::is_on(Bug::NewestBySlot));
        let row = self.rows.get_mut(&anchor.tenant());
        if let Some(row) = row.filter(|row| row.generation.number >= generation.number || is_by_slot) {
            let is_new = (row.lives_in(generation) || is_by_slot) && anchor.slot() > row.newest;
            if is_new {
                change(row, &mut self.unlogged, |row| row.take(anchor, LedgerTime::MAX));
            }
            return is_new;
        }
        let early = self.early.entry(anchor.tenant()).or_default();
        let is_new = early.get(&generation).is_none_or(|kept| kept.slot() < anchor.slot());
        early.extend(is_new.then(|| (generation, anchor.to_record())));
        is_new
    }

    /// The newest anchor of each generation, where the log could yet take it.
    pub fn kept(&self) -> impl Iterator<Item = Anchor<'_>> {
        self.kept_in(self.rows.values())
    }

    fn kept_in<'a>(&'a self, rows: impl Iterator<Item = &'a Row>) -> impl Iterator<Item = Anchor<'a>> {
        let early = self.early.values().flat_map(BTreeMap::values).filter_map(Record::as_anchor);
        rows.filter_map(Row::unlogged).filter_map(Anchor::parse).chain(early)
    }

    /// The first `most` of those in the order of tenants and generations, from just after `last` if there is one.
    pub fn kept_after(&self, last: Option<(TenantId, Generation)>, most: usize) -> Anchors {
        let key = |anchor: &Anchor| (anchor.tenant(), anchor.generation());
        let mut later: Vec<_> = self.kept().filter(|anchor| Some(key(anchor)) > last).collect();
        later.sort_by_cached_key(key);
        later.into_iter().take(most).collect()
    }

    /// Those that it took before the files' lap began, and so may be only in the other file.
    pub fn kept_from_earlier_laps(&self) -> impl Iterator<Item = Anchor<'_>> {
        self.kept_in(self.rows.values().filter(|row| !row.is_of_this_lap))
    }

    pub fn begin_lap(&mut self) {
        self.rows.values_mut().for_each(|row| row.is_of_this_lap = false);
    }

    /// The anchors that the log could take, in one of so many `parts` of the table.
    pub fn unlogged_in(&self, part: usize, parts: usize) -> Anchors {
        unlogged(self.rows.values().skip(part).step_by(parts))
    }

    /// The places of the anchors that the log could take.
    pub fn waiting(&self) -> Vec<(TenantId, Place)> {
        self.rows.iter().filter_map(|(&id, row)| row.unlogged().map(|_| (id, row.place()))).collect()
    }

    /// Whether the tenant's row has yet to reach this place.
    pub fn lacks(&self, tenant: TenantId, at: Place) -> bool {
        self.rows.get(&tenant).is_some_and(|row| row.place() < at)
    }

    /// A `latest` by which the last anchor before the fence of `generation` had been sent.
    pub fn inherited_by(&self, tenant: TenantId, generation: Generation) -> LedgerTime {
        let row = self.rows.get(&tenant).filter(|row| row.generation.number >= generation.number);
        row.map_or(LedgerTime::MAX, |row| row.inherited_by)
    }

    /// Answers a leader, with the newest anchor of each wanted tenant that it may have witnessed, synced yet or not.
    pub fn collect(&mut self, collection: &Collection) -> Anchors {
        let none = BTreeSet::new();
        let (close, closed) = collection.close.as_ref().map_or((CloseId(0), &none), |(id, it)| (*id, it));
        if close > self.closure.id() {
            for &tenant in closed {
                let newest = self.closing.entry(tenant).or_insert(close);
                *newest = (*newest).max(close);
            }
        }
        unlogged(collection.tenants.union(closed).filter_map(|id| self.rows.get(id)))
    }

    /// Takes the next change into the table.
    pub fn apply(&mut self, next: Change) {
        match next {
            Change::Appended(last) => {
                let is_deleted =
                    last.fence().is_some() && Head { fence: last.clone(), last: last.clone() }.is_deleted();
                self.advance(&last, is_deleted);
            }
            Change::Barred(tenant) => change(&mut self.rows[&tenant], &mut self.unlogged, Row::bar),
            Change::Closure(closure) => {
                assert!(closure.id() >= self.closure.id(), "a witness's table never goes back");
                self.closing.retain(|_, close| *close > closure.id());
                self.closure = closure;
            }
            Change::Revoked(host) => drop(self.revoked.insert(host)),
        }
    }

    fn advance(&mut self, last: &Record, is_over: bool) {
        let row = self.rows.entry(last.tenant()).or_insert_with(|| Row::new(last, is_over));
        change(row, &mut self.unlogged, |row| row.advance(last, is_over));
        for anchor in self.early.remove(&last.tenant()).iter().flat_map(BTreeMap::values) {
            self.inherit(&anchor.as_anchor().expect("only anchors are kept"));
        }
    }

    /// Jumps to the table of a snapshot.
    pub fn install(&mut self, Table { heads, closure, revoked }: Table) {
        heads.iter().for_each(|(last, is_over)| self.advance(last, *is_over));
        self.apply(Change::Closure(closure));
        self.revoked = revoked;
    }

    /// What tells two witnesses apart in a model, which has no laps and no time.
    fn essence(&self) -> impl Hash + Eq {
        let Self { rows, unlogged: _, early, closure, closing, revoked } = self;
        (Vec::from_iter(rows.values().map(Row::essence)), early, closure, closing, revoked)
    }
}

impl PartialEq for Witness {
    fn eq(&self, other: &Self) -> bool {
        Self::essence(self) == Self::essence(other)
    }
}

impl Eq for Witness {}

impl Hash for Witness {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.essence().hash(hasher);
    }
}
