//! What one replica knows as a witness: a table of heads and closes, and the anchors that it has heard beyond those. No I/O.
//!
//! An anchor is published once a majority of its group has witnessed it, before Raft has ordered it. That is safe
//! because one enclave makes all of a generation's anchors, so only a fence can compete for a slot, and because:
//!
//! - A replica witnesses an anchor only if it has the whole chain up to it, and the generation is open here.
//! - It keeps the anchor until its table has that slot, or the generation's end.
//! - It gives its anchors to a leader that collects them, and from then on witnesses nothing that the leader has closed.
//!
//! The table takes the replicated state's [`Change`]s in order, and may lag that state by any amount.
//!
//! Its caller syncs an anchor before it says "witnessed", and says nothing until its start is complete.

mod tenant;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{Hash, Hasher},
    mem,
};

use foldhash::fast::FixedState;
use indexmap::{IndexMap, IndexSet};
use keelbox_chain::{Digest, Generation, HostName, Record, Slot, TenantId};
use keelbox_machine::{
    PREFETCHED,
    planted::{self, Bug},
    prefetch,
};
use serde::{Deserialize, Serialize};

pub use self::tenant::Mark;
use self::tenant::Tenant;
use crate::{
    protocol::CloseId,
    state::{Change, Closure, Table},
};

/// The most unapplied anchors that a witness takes from hosts. All its group's together fit in one message.
pub const MAX_UNAPPLIED_ANCHORS: usize = 50_000;
/// How many of the anchors that Raft has brought before their owners did are remembered, at least.
const OVERTAKERS: usize = 32_768;

/// What a leader asks of the witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Collection {
    /// A close that is committed, and the tenants that it names.
    pub close: Option<(CloseId, BTreeSet<TenantId>)>,
    /// The other tenants whose anchors are wanted. `None` for all.
    pub tenants: Option<BTreeSet<TenantId>>,
}

/// What became of an anchor that a host sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heard {
    /// It has to be written to the disk.
    pub is_new: bool,
    /// It is witnessed once all that has been heard so far is synced.
    pub is_witnessed: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Witness {
    tenants: IndexMap<TenantId, Tenant, FixedState>,
    /// The anchors that the tenants keep.
    count: usize,
    closure: Closure,
    /// Tenants of closes that a leader has named, and that the table has yet to take. They need no disk, since a start
    /// takes all that is committed before it answers.
    closing: BTreeMap<TenantId, CloseId>,
    revoked: BTreeSet<HostName>,
    /// The newer and the older hashes of anchors that reached the table unheard. A witness whose link is slow hears them
    /// afterwards, and if it declined them, their owners would add to the load by asking the leader.
    overtakers: [IndexSet<Digest>; 2],
    /// While this replica leads: the anchors that the log could take, and that the leader has yet to be given.
    proposals: Option<Vec<Record>>,
}

/// A generation's number and a slot, which orders one tenant's records.
pub type Place = (u64, Slot);

pub fn place(anchor: &Record) -> Place {
    (anchor.generation().number, anchor.slot())
}

/// Sorts one tenant's anchors. Two generations share places once the ledger has gone back, and until the table has the
/// fence of one, either may be the witnessed one.
fn order(anchor: &Record) -> (Place, Generation) {
    (place(anchor), anchor.generation())
}

impl Witness {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_full(&self) -> bool {
        self.count >= MAX_UNAPPLIED_ANCHORS
    }

    pub fn has_revoked(&self, host: &str) -> bool {
        self.revoked.contains(host)
    }

    /// Whether no fence or bar can have ended `generation` without this replica's knowledge.
    pub fn is_open(&self, tenant: TenantId, generation: Generation) -> bool {
        !self.is_closed(tenant)
            && self.tenants.get(&tenant).and_then(Tenant::head).is_some_and(|it| it.lives_in(generation))
    }

    fn is_closed(&self, tenant: TenantId) -> bool {
        self.closing.contains_key(&tenant) || self.closure.covers(tenant)
    }

    /// Fetches these tenants' rows from memory side by side, which takes little longer than fetching one.
    pub fn prefetch(&self, tenants: impl IntoIterator<Item = TenantId>) {
        prefetch(tenants, |tenant| self.tenants.get(&tenant).map_or(0, Tenant::sample));
    }

    /// The anchors in these places, as far as it keeps them.
    pub fn find_all(&self, places: &[(TenantId, Place)]) -> Vec<Option<Record>> {
        let find = |&(tenant, at): &(TenantId, Place)| self.find(tenant, at);
        let some = |places: &[(TenantId, Place)]| {
            self.prefetch(places.iter().map(|it| it.0));
            prefetch(places, |place| find(place).map_or(0, Record::sample));
        };
        places.chunks(PREFETCHED).inspect(|it| some(it)).flatten().map(|it| find(it).cloned()).collect()
    }

    /// [`apply`](Self::apply) for many.
    pub fn apply_all(&mut self, changes: Vec<Change>) {
        let mut changes = changes.into_iter();
        while changes.len() > 0 {
            let next = changes.as_slice().iter().take(PREFETCHED);
            let records =
                next.filter_map(|it| if let Change::Appended(record) = it { Some(record) } else { None });
            prefetch(records.clone(), Record::sample);
            self.prefetch(records.map(Record::tenant));
            changes.by_ref().take(PREFETCHED).for_each(|change| self.apply(change));
        }
    }

    /// Takes an anchor from its owner. One that comes early is kept too, so that a later one can be witnessed once
    /// Raft has filled the gap.
    pub fn hear(&mut self, anchor: &Record) -> Heard {
        let (is_closed, is_full) = (self.is_closed(anchor.tenant()), self.is_full());
        let Some(tenant) = self.tenants.get_mut(&anchor.tenant()) else { return Heard::default() };
        let Some(head) = tenant.head().filter(|_| anchor.fence().is_none()) else { return Heard::default() };
        let is_open = !is_closed && head.lives_in(anchor.generation());
        if head.has_settled(anchor) {
            let holds_slot =
                head.is(anchor) || self.overtakers.iter().any(|hashes| hashes.contains(&anchor.hash()));
            return Heard { is_new: false, is_witnessed: is_open && holds_slot };
        }
        if is_full {
            return Heard::default();
        }
        let (is_new, follows) = tenant.keep(anchor, &mut self.proposals);
        self.count += usize::from(is_new);
        let is_resend = !is_new && planted::is_on(Bug::ClosedWitnessAnswersResend);
        Heard { is_new, is_witnessed: follows && (is_open || is_resend) }
    }

    /// Takes an anchor from this replica's disk or from a peer, at a start. Returns whether it is new.
    pub fn inherit(&mut self, anchor: &Record) -> bool {
        let tenant = self.tenants.entry(anchor.tenant()).or_default();
        let is_settled = tenant.head().is_some_and(|head| head.has_settled(anchor));
        let is_new = !is_settled && tenant.keep(anchor, &mut self.proposals).0;
        self.count += usize::from(is_new);
        is_new
    }

    pub fn find(&self, tenant: TenantId, at: Place) -> Option<&Record> {
        self.tenants.get(&tenant)?.find(at)
    }

    /// All the anchors that it keeps.
    pub fn kept(&self) -> impl Iterator<Item = &Record> {
        self.tenants.values().flat_map(Tenant::kept)
    }

    /// The same in the order of tenants and places, from just after `last` if there is one.
    pub fn kept_after(&self, last: Option<&Record>) -> impl Iterator<Item = &Record> {
        let last = last.map(|last| (last.tenant(), order(last)));
        let mut keeping: Vec<_> = self.tenants.iter().filter(|(_, it)| it.kept().next().is_some()).collect();
        keeping.sort_unstable_by_key(|(id, _)| *id);
        let all = keeping.into_iter().flat_map(|(_, tenant)| tenant.kept());
        all.skip_while(move |anchor| Some((anchor.tenant(), order(anchor))) <= last)
    }

    /// For each tenant that has one, the place of the anchor that the log could take next.
    pub fn waiting(&self) -> Vec<(TenantId, Place)> {
        self.tenants.iter().filter_map(|(&id, it)| Some((id, it.next_place()?))).collect()
    }

    /// Whether the log has yet to reach this place, and the anchors that are kept here would not take it there.
    pub fn lacks(&self, tenant: TenantId, at: Place) -> bool {
        self.tenants.get(&tenant).and_then(Tenant::last_place).is_some_and(|last| last < at)
    }

    /// Answers a leader, with each wanted anchor that it may have witnessed, those still syncing too.
    pub fn collect(&mut self, collection: &Collection) -> Vec<Record> {
        let none = BTreeSet::new();
        let (close, closed) = collection.close.as_ref().map_or((CloseId(0), &none), |(id, it)| (*id, it));
        if close > self.closure.id() {
            for &tenant in closed {
                let newest = self.closing.entry(tenant).or_insert(close);
                *newest = (*newest).max(close);
            }
        }
        let Some(wanted) = &collection.tenants else { return self.chained() };
        wanted
            .union(closed)
            .filter_map(|id| self.tenants.get(id))
            .flat_map(Tenant::chained)
            .cloned()
            .collect()
    }

    /// The anchors that the log could take, each chain's in order.
    pub fn chained(&self) -> Vec<Record> {
        self.tenants.values().flat_map(Tenant::chained).cloned().collect()
    }

    /// From now on, each anchor that the log could take is among the [`proposals`](Self::take_proposals), once.
    pub fn lead(&mut self) {
        self.proposals = Some(self.chained());
    }

    pub fn follow(&mut self) {
        self.proposals = None;
    }

    pub fn has_proposals(&self) -> bool {
        self.proposals.as_ref().is_some_and(|anchors| !anchors.is_empty())
    }

    /// Each chain's are in order.
    pub fn take_proposals(&mut self) -> Vec<Record> {
        self.proposals.as_mut().map(mem::take).unwrap_or_default()
    }

    /// Takes the next change into the table, and drops the anchors that it settles.
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Appended(record) => {
                let tenant = self.tenants.entry(record.tenant()).or_default();
                let (settled, was_kept) = tenant.advance(&record, &mut self.proposals);
                self.count -= settled;
                if !was_kept && record.fence().is_none() {
                    if self.overtakers[0].len() >= OVERTAKERS {
                        self.overtakers.reverse();
                        self.overtakers[0].clear();
                    }
                    self.overtakers[0].insert(record.hash());
                }
            }
            Change::Barred(tenant) => self.count -= self.tenants[&tenant].bar(),
            Change::Closure(closure) => {
                assert!(closure.id() >= self.closure.id(), "a witness's table never goes back");
                self.closing.retain(|_, close| *close > closure.id());
                self.closure = closure;
            }
            Change::Revoked(host) => drop(self.revoked.insert(host)),
        }
    }

    /// Jumps to the table of a snapshot.
    pub fn install(&mut self, Table { heads, closure, revoked }: Table) {
        for (tenant, head) in heads {
            self.count -= self.tenants.entry(tenant).or_default().install(head, &mut self.proposals);
        }
        self.apply(Change::Closure(closure));
        self.revoked = revoked;
    }

    /// What tells two witnesses apart in a model. That has one tenant, and no use for a word on a settled anchor.
    fn essence(&self) -> impl Hash + Eq {
        let Self { tenants, count: _, closure, closing, revoked, overtakers: _, proposals } = self;
        (tenants.as_slice(), closure, closing, revoked, proposals)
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
