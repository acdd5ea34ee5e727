//! What one replica knows as a witness: a row for each tenant, and the closes. No I/O.
//!
//! An anchor is published once a majority of its group has witnessed it, before Raft has heard of it. That is safe
//! because one enclave makes all of a generation's anchors, so only a fence can compete for a slot and the newest anchor
//! stands for all before it, and because:
//!
//! - A replica witnesses an anchor only if its row has reached it, and the generation is open here.
//! - It takes an anchor or a word only from the host that the generation's fence names, since it checks no signature.
//! - It keeps a row's anchor until it has a later one, or its table has that slot or the generation's end.
//! - It keeps an anchor's cargo until the owner's word, and declines an anchor that would leave its row short of any.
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
use keelbox_chain::{Anchor, Digest, Generation, Head, HostName, Record, Slot, TenantId};
use keelbox_machine::{
    planted::{self, Bug},
    prefetch,
};
use serde::{Deserialize, Serialize};

pub use self::anchors::Anchors;
use self::row::Row;
use crate::{
    Cargo, LedgerTime, Load,
    protocol::{CloseId, Laden},
    state::{Change, Closure, Table},
};

/// The most cargo in the table and the log, which bounds snapshots and take-overs too. Hosts are asked to send
/// no more from the second size on.
const MAX_CARGO_BYTES: usize = 32 << 20;
const CROWDED_CARGO_BYTES: usize = MAX_CARGO_BYTES / 4 * 3;
/// An answer to a collection ends with the row that takes it to this size.
const PAGE_BYTES: usize = 512 << 10;
/// The most rows that are looked at for one answer about those that wait.
const PAGE_ROWS: usize = 32_768;

/// What a leader asks of the witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collection {
    /// A close that is committed, and the tenants that it names.
    pub close: Option<(CloseId, BTreeSet<TenantId>)>,
    /// The other tenants whose anchors are wanted.
    pub tenants: BTreeSet<TenantId>,
}

impl Collection {
    /// Its tenants in order, from just after `last` if there is one.
    fn tenants_after(&self, last: Option<TenantId>) -> impl Iterator<Item = TenantId> {
        static NONE: BTreeSet<TenantId> = BTreeSet::new();
        let closed = self.close.as_ref().map_or(&NONE, |(_, closed)| closed);
        self.tenants.union(closed).copied().skip_while(move |&tenant| Some(tenant) <= last)
    }

    /// The same collection for at most so many of the tenants after `last`, and the last of those if others are left.
    pub fn page(&self, last: Option<TenantId>, most: usize) -> (Self, Option<TenantId>) {
        let mut later = self.tenants_after(last);
        let all = Vec::from_iter(later.by_ref().take(most));
        let among = |wanted: &BTreeSet<_>| all.iter().copied().filter(|it| wanted.contains(it)).collect();
        let close = self.close.as_ref().map(|(id, closed)| (*id, among(closed)));
        (Self { close, tenants: among(&self.tenants) }, later.next().and(all.last().copied()))
    }
}

/// A witness's answer to a [`Collection`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Collected {
    pub anchors: Anchors,
    /// It says nothing of the tenants after this one.
    pub cut_after: Option<TenantId>,
}

/// A host's name in one word, so that a row need not fetch another from memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender(u64);

impl Sender {
    pub fn of(host: &str) -> Self {
        Self(u64::from_le_bytes(*Digest::of(host.as_bytes()).0.first_chunk().expect("a digest is longer")))
    }
}

/// What became of an anchor that a host sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heard<'a> {
    /// It has to be written to the disk, for its row or only for the trail.
    pub is_new: bool,
    /// What has to be written with it, for the file to be read alone.
    pub load: Load<'a>,
    /// It is witnessed once all that has been heard so far is synced.
    pub is_witnessed: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Witness {
    rows: IndexMap<TenantId, Row, FixedState>,
    totals: Totals,
    /// The rows that a start has taken over of generations whose fences the table has yet to take. Two share a
    /// number once the ledger has gone back, and either may be the witnessed one.
    early: BTreeMap<TenantId, BTreeMap<Generation, Laden>>,
    closure: Closure,
    /// Tenants of closes that a leader has named, and that the table has yet to take. They need no disk, since a start
    /// takes all that is committed before it answers.
    closing: BTreeMap<TenantId, CloseId>,
    revoked: BTreeSet<HostName>,
}

#[derive(Clone, Debug, Default)]
struct Totals {
    /// The rows that are ahead of the log.
    unlogged: usize,
    cargo_bytes: usize,
}

/// A generation's number, an anchor's slot and a word, which orders one tenant's rows.
pub type Place = (u64, Slot, Slot);

impl Totals {
    fn change<T>(&mut self, row: &mut Row, how: impl FnOnce(&mut Row) -> T) -> T {
        self.unlogged -= usize::from(row.unlogged().is_some());
        self.cargo_bytes -= row.cargo_bytes();
        let result = how(row);
        self.unlogged += usize::from(row.unlogged().is_some());
        self.cargo_bytes += row.cargo_bytes();
        result
    }
}

impl Witness {
    /// The rows that are ahead of the log.
    pub fn count(&self) -> usize {
        self.totals.unlogged
    }

    pub fn cargo_bytes(&self) -> usize {
        self.totals.cargo_bytes
    }

    pub fn has_room_for_cargo(&self) -> bool {
        self.cargo_bytes() < CROWDED_CARGO_BYTES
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

    /// Fetches these tenants' rows from memory side by side. Each step needs what the one before has fetched.
    pub fn prefetch(&self, tenants: impl Iterator<Item = TenantId> + Clone) {
        prefetch(tenants.clone(), |tenant| self.rows.get_index_of(&tenant).unwrap_or(0) as u64);
        prefetch(tenants, |tenant| self.rows.get(&tenant).map_or(0, Row::sample));
    }

    /// Takes an anchor, if it is `from` its owner. `now` is this replica's `latest`.
    pub fn hear(&mut self, from: Sender, anchor: &Anchor, load: Load, now: LedgerTime) -> Heard<'_> {
        let is_closed = self.is_closed(anchor.tenant());
        let row = self.rows.get_mut(&anchor.tenant()).filter(|row| row.lives_in(anchor.generation()));
        let Some(row) = row.filter(|row| row.owner == from) else { return Heard::default() };
        if is_closed && !planted::is_on(Bug::ClosedWitnessAnswersResend) {
            return Heard::default();
        }
        let (slot, before, is_in_this_file) = (anchor.slot(), row.newest, row.is_of_this_lap);
        let has_room = load.parcels.size() <= MAX_CARGO_BYTES.saturating_sub(self.totals.cargo_bytes);
        let is_rival = slot == before && anchor.bytes() != row.anchor;
        if is_rival || !has_room || !self.totals.change(row, |row| row.take(anchor, load, now)) {
            return Heard::default();
        }
        let is_new = (!row.is_repeat(slot) && slot < before) || slot > before;
        let load = if slot <= before {
            Load { riding: slot.0.saturating_sub(row.word().0), ..Load::default() }
        } else if is_in_this_file || planted::is_on(Bug::FileNeedsEarlierFile) {
            row.cargo.load().with_last(slot.0 - before.0)
        } else {
            row.cargo.load()
        };
        Heard { is_new, load, is_witnessed: true }
    }

    /// Takes an owner's word. It needs no disk: without it, a row only keeps more.
    pub fn hear_word(&mut self, from: Sender, tenant: TenantId, generation: Generation, word: Slot) {
        if let Some(row) = self.rows.get_mut(&tenant)
            && (row.lives_in(generation) && row.owner == from || planted::is_on(Bug::WordIgnoresGeneration))
        {
            self.totals.change(row, |row| row.release(word));
        }
    }

    /// Takes an anchor from a peer or from this replica's disk, in the order of writing, at a start. Returns whether it is new.
    pub fn inherit(&mut self, anchor: &Anchor, load: Load) -> bool {
        let (generation, is_by_slot) = (anchor.generation(), planted::is_on(Bug::NewestBySlot));
        let row = self.rows.get_mut(&anchor.tenant());
        if let Some(row) = row.filter(|row| row.generation.number >= generation.number || is_by_slot) {
            let is_later = anchor.slot() > row.newest;
            return (row.lives_in(generation) || is_by_slot)
                && self.totals.change(row, |row| row.take(anchor, load, LedgerTime::MAX))
                && is_later;
        }
        let early = self.early.entry(anchor.tenant()).or_default();
        let (kept, cargo) = early.remove(&generation).map(|it| (it.anchor, it.cargo)).unzip();
        let (newest, mut cargo) = (kept.as_ref().map_or(Slot(0), Record::slot), cargo.unwrap_or_default());
        let is_new = cargo.merge(newest, anchor.slot(), load) && anchor.slot() > newest;
        let kept = if is_new { Some(anchor.to_record()) } else { kept };
        early.extend(kept.map(|anchor| (generation, Laden { anchor, cargo })));
        is_new
    }

    /// The row of each generation, where the log could yet take it.
    pub fn kept(&self) -> impl Iterator<Item = (Anchor<'_>, Load<'_>)> {
        self.kept_in(self.rows.values())
    }

    fn kept_in<'a>(
        &'a self,
        rows: impl Iterator<Item = &'a Row>,
    ) -> impl Iterator<Item = (Anchor<'a>, Load<'a>)> {
        let early = self.early.values().flat_map(BTreeMap::values);
        let all =
            rows.filter_map(Row::unlogged).chain(early.map(|it| (&it.anchor.bytes()[..], it.cargo.load())));
        all.filter_map(|(anchor, load)| Some((Anchor::parse(anchor)?, load)))
    }

    /// The first `most` of those in the order of tenants and generations, from just after `last` if there is one.
    pub fn kept_after(&self, last: Option<(TenantId, Generation)>, most: usize) -> Anchors {
        let key = |(anchor, _): &(Anchor, Load)| (anchor.tenant(), anchor.generation());
        let mut later: Vec<_> = self.kept().filter(|anchor| Some(key(anchor)) > last).collect();
        later.sort_by_cached_key(key);
        later.into_iter().take(most).collect()
    }

    /// Those that it took before the files' lap began, and so may be only in the other file.
    pub fn kept_from_earlier_laps(&self) -> impl Iterator<Item = (Anchor<'_>, Load<'_>)> {
        self.kept_in(self.rows.values().filter(|row| !row.is_of_this_lap))
    }

    pub fn kept_of<'a>(
        &'a self,
        tenants: &'a BTreeSet<TenantId>,
    ) -> impl Iterator<Item = (Anchor<'a>, Load<'a>)> {
        self.kept_in(tenants.iter().filter_map(|id| self.rows.get(id)))
    }

    pub fn begin_lap(&mut self) {
        self.rows.values_mut().for_each(|row| row.is_of_this_lap = false);
    }

    /// The anchors that the log could take, in one of so many `parts` of the table.
    pub fn unlogged_in(&self, part: usize, parts: usize) -> Anchors {
        let (rows, mut anchors) = (self.rows.values().skip(part).step_by(parts), Anchors::default());
        rows.filter_map(Row::unlogged).for_each(|(anchor, load)| anchors.push_bytes(anchor, load));
        anchors
    }

    /// The places of the anchors that the log could take, in one page of the table. Its pages are counted round and round.
    pub fn waiting(&self, page: usize) -> Vec<(TenantId, Place)> {
        let first = page.checked_rem(self.rows.len().div_ceil(PAGE_ROWS)).unwrap_or(0) * PAGE_ROWS;
        let rows = self.rows[first..].iter().take(PAGE_ROWS);
        rows.filter_map(|(&id, row)| row.unlogged().map(|_| (id, row.place()))).collect()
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
    pub fn collect(&mut self, collection: &Collection) -> Collected {
        if let Some((close, ref closed)) = collection.close
            && close > self.closure.id()
        {
            for &tenant in closed {
                let newest = self.closing.entry(tenant).or_insert(close);
                *newest = (*newest).max(close);
            }
        }
        let mut anchors = Anchors::default();
        let cut_after = collection.tenants_after(None).find(|tenant| {
            if let Some((anchor, load)) = self.rows.get(tenant).and_then(Row::unlogged) {
                anchors.push_bytes(anchor, load);
            }
            anchors.bytes() >= PAGE_BYTES
        });
        Collected { anchors, cut_after }
    }

    /// Takes the next change into the table.
    pub fn apply(&mut self, next: Change) {
        match next {
            Change::Appended(last, cargo) => {
                let is_deleted =
                    last.fence().is_some() && Head { fence: last.clone(), last: last.clone() }.is_deleted();
                let named = last.fence().map(|fence| Sender::of(fence.descriptor.owner.host.as_str()));
                let owner = named.unwrap_or_else(|| self.rows[&last.tenant()].owner);
                self.advance(&last, owner, &cargo, is_deleted);
            }
            Change::Barred(tenant) => self.totals.change(&mut self.rows[&tenant], Row::bar),
            Change::Closure(closure) => {
                assert!(closure.id() >= self.closure.id(), "a witness's table never goes back");
                self.closing.retain(|_, close| *close > closure.id());
                self.closure = closure;
            }
            Change::Revoked(host) => drop(self.revoked.insert(host)),
        }
    }

    fn advance(&mut self, last: &Record, owner: Sender, cargo: &Cargo, is_over: bool) {
        let row = self.rows.entry(last.tenant()).or_insert_with(|| {
            self.totals.cargo_bytes += cargo.size();
            Row::new(last, owner, cargo, is_over)
        });
        self.totals.change(row, |row| row.advance(last, owner, cargo, is_over));
        for Laden { anchor, cargo } in self.early.remove(&last.tenant()).iter().flat_map(BTreeMap::values) {
            self.inherit(&anchor.as_anchor().expect("only anchors are kept"), cargo.load());
        }
    }

    /// Jumps to the table of a snapshot.
    pub fn install(&mut self, Table { heads, closure, revoked }: Table) {
        heads.iter().for_each(|(last, owner, cargo, is_over)| self.advance(last, *owner, cargo, *is_over));
        self.apply(Change::Closure(closure));
        self.revoked = revoked;
    }

    /// What tells two witnesses apart in a model, which has no laps and no time.
    fn essence(&self) -> impl Hash + Eq {
        let Self { rows, totals: _, early, closure, closing, revoked } = self;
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
