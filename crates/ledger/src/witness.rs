//! What one replica knows as a witness: the anchors that it has heard and has yet to apply. No I/O.
//!
//! An anchor is published once a majority of its group has witnessed it, before Raft has ordered it. That is safe
//! because one enclave makes all of a generation's anchors, so only a fence can compete for a slot, and because:
//!
//! - A replica witnesses an anchor only if it has the whole chain up to it, and the generation is open here.
//! - It keeps the anchor until it has applied that slot, or the generation's end.
//! - It gives its anchors to a leader that collects them, and from then on witnesses nothing that the leader has closed.
//!
//! Its caller syncs an anchor before it says "witnessed", and says nothing until its start is complete.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keelbox_chain::{Generation, Record, Slot, TenantId};
use keelbox_machine::planted::{self, Bug};
use serde::{Deserialize, Serialize};

use crate::{
    protocol::{CloseId, Write},
    state::{Chain, Command, State},
};

/// The most unapplied anchors that a witness takes from hosts. All its group's together fit in one message.
pub const MAX_UNAPPLIED_ANCHORS: usize = 50_000;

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

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    /// Each tenant's, in the order of their [`place`]s. Some may have come early, and lie behind a gap.
    anchors: BTreeMap<TenantId, VecDeque<Record>>,
    count: usize,
    /// Tenants of closes that a leader has named, and that this replica has yet to apply. They need no disk, since a
    /// start applies all that is committed before it answers.
    closed: BTreeMap<TenantId, CloseId>,
}

/// A generation's number and a slot, which orders one tenant's records.
pub type Place = (u64, Slot);

pub fn place(anchor: &Record) -> Place {
    (anchor.generation().number, anchor.slot())
}

impl Witness {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn is_full(&self) -> bool {
        self.count >= MAX_UNAPPLIED_ANCHORS
    }

    /// Whether no fence or bar can have ended `generation` without this replica's knowledge.
    pub fn is_open(&self, state: &State, tenant: TenantId, generation: Generation) -> bool {
        state.chain(tenant).is_some_and(|chain| self.is_open_in(state, chain, generation))
    }

    fn is_open_in(&self, state: &State, chain: &Chain, generation: Generation) -> bool {
        let tenant = chain.head.tenant();
        let is_closing = self.closed.get(&tenant).is_some_and(|&close| close > state.closure().id());
        let is_closed = is_closing || state.closure().covers(tenant);
        chain.head.generation() == generation && !chain.barred && !chain.head.is_deleted() && !is_closed
    }

    /// Takes an anchor from its owner. One that comes early is kept too, so that a later one can be witnessed once
    /// Raft has filled the gap.
    pub fn hear(&mut self, state: &State, anchor: &Record) -> Heard {
        let Some(chain) = state.chain(anchor.tenant()).filter(|_| anchor.fence().is_none()) else {
            return Heard::default();
        };
        let is_open = self.is_open_in(state, chain, anchor.generation());
        if chain.has_settled(anchor) {
            return Heard { is_new: false, is_witnessed: is_open && chain.holds(anchor) == Some(true) };
        }
        if self.is_full() {
            return Heard::default();
        }
        self.forget(state, anchor.tenant());
        let (position, is_new) = self.keep(anchor);
        let held = &self.anchors[&anchor.tenant()];
        let before = position.checked_sub(1).map_or(&chain.head.last, |position| &held[position]);
        let has_no_gap = anchor.slot().0 == chain.head.slot().0 + 1 + position as u64;
        let follows = has_no_gap && anchor.previous() == before.hash() && held[position] == *anchor;
        let is_resend = !is_new && planted::is_on(Bug::ClosedWitnessAnswersResend);
        Heard { is_new, is_witnessed: follows && (is_open || is_resend) }
    }

    /// Takes an anchor from this replica's disk or from a peer, at a start. Returns whether it is new.
    pub fn inherit(&mut self, anchor: &Record) -> bool {
        self.keep(anchor).1
    }

    fn keep(&mut self, anchor: &Record) -> (usize, bool) {
        let held = self.anchors.entry(anchor.tenant()).or_default();
        match held.binary_search_by_key(&place(anchor), place) {
            Ok(position) => (position, false),
            Err(position) => {
                held.insert(position, anchor.clone());
                self.count += 1;
                (position, true)
            }
        }
    }

    pub fn find(&self, tenant: TenantId, at: Place) -> Option<&Record> {
        let held = self.anchors.get(&tenant)?;
        held.get(held.binary_search_by_key(&at, place).ok()?)
    }

    /// All that it keeps, in the order of tenants and places, from just after `last` if there is one.
    pub fn after<'a>(&'a self, last: Option<&'a Record>) -> impl Iterator<Item = &'a Record> {
        let tenants = match last {
            Some(last) => self.anchors.range(last.tenant()..),
            None => self.anchors.range(..),
        };
        let is_passed = move |anchor: &&Record| {
            last.is_some_and(|last| anchor.tenant() == last.tenant() && place(anchor) <= place(last))
        };
        tenants.flat_map(|(_, held)| held).skip_while(is_passed)
    }

    /// For each tenant that has one, the place of the anchor that the log could take next.
    pub fn waiting(&self, state: &State) -> Vec<(TenantId, Place)> {
        let next = |(&tenant, held): (&TenantId, &VecDeque<Record>)| {
            let (chain, oldest) = (state.chain(tenant)?, held.front()?);
            (!chain.barred && chain.head.admits(oldest).is_ok()).then(|| (tenant, place(oldest)))
        };
        self.anchors.iter().filter_map(next).collect()
    }

    /// Answers a leader, with each wanted anchor that it may have witnessed, those still syncing too.
    pub fn collect(&mut self, state: &State, collection: &Collection) -> Vec<Record> {
        let none = BTreeSet::new();
        let mut closed = &none;
        self.closed.retain(|_, close| *close > state.closure().id());
        if let Some((close, tenants)) = &collection.close {
            closed = tenants;
            for &tenant in tenants {
                let newest = self.closed.entry(tenant).or_insert(*close);
                *newest = (*newest).max(*close);
            }
        }
        let wanted: Vec<_> = match &collection.tenants {
            Some(tenants) => tenants.union(closed).copied().collect(),
            None => self.anchors.keys().copied().collect(),
        };
        let mut anchors = Vec::new();
        for tenant in wanted {
            let (Some(chain), Some(held)) = (state.chain(tenant), self.anchors.get(&tenant)) else {
                continue;
            };
            let mut head = chain.head.clone();
            for anchor in held.iter().filter(|anchor| !chain.has_settled(anchor)) {
                if head.admits(anchor).is_err() {
                    break;
                }
                head.advance(anchor.clone());
                anchors.push(anchor.clone());
            }
        }
        anchors
    }

    /// Drops the anchors that `command` has settled, now that `state` has applied it.
    pub fn applied(&mut self, state: &State, command: &Command) {
        for write in &command.writes {
            match write {
                Write::Append(record) | Write::AppendBy(record, _) => self.forget(state, record.tenant()),
                Write::Bar(tenant, _) => self.forget(state, *tenant),
                Write::Collected(_, anchors) => anchors.iter().for_each(|it| self.forget(state, it.tenant())),
                Write::SetDraining(..) | Write::Revoke(_) | Write::Close(_) | Write::Reopen => {}
            }
        }
    }

    fn forget(&mut self, state: &State, tenant: TenantId) {
        let Some(held) = self.anchors.get_mut(&tenant) else { return };
        let Some(chain) = state.chain(tenant) else { return };
        while held.pop_front_if(|oldest| chain.has_settled(oldest)).is_some() {
            self.count -= 1;
        }
        if held.is_empty() {
            self.anchors.remove(&tenant);
        }
    }

    /// Drops all the anchors that `state` has settled.
    pub fn forget_all(&mut self, state: &State) {
        let tenants: Vec<_> = self.anchors.keys().copied().collect();
        for tenant in tenants {
            self.forget(state, tenant);
        }
    }
}
