//! Filling a host that owns far fewer tenants than the fleet's mean, as a new one does.
//!
//! Only owners change here, and a tenant's copies then follow it to its new owner's cell. A host that also holds few
//! copies is filled at once. One that has taken a seat in a cell, or has lost tenants to its own cell, holds as many as
//! the others, and is filled once it has been well for much longer than its own tenants take to come home.
//! Each host gives one tenant away at a time, and the margins are wide, so the fleet comes to rest.

use std::{collections::BTreeSet, time::Duration};

use keelbox_chain::{Head, HostName};
use keelbox_machine::Moment;

use super::{Errand, Gauges, Job, Planner, budget::Work};
use crate::{
    calls::Status,
    view::{SETTLED, View, hosts::LIST_EVERY, tenants::Owned},
};

/// The pause between two steps while there is something to do.
const STEP_EVERY: Duration = Duration::from_millis(100);
/// How long a host must have been well before the number of tenants that it owns is taken to be for good.
const LONG_SETTLED: Duration = Duration::from_secs(60);
/// How many hosts fill a light one at a time. They are the nearest by name, so it attends few ledger groups.
const GIVERS: usize = 6;
/// How many of the nearest light hosts a host considers.
const TAKERS: usize = 8;
/// How many tenants of a cohort are tried for one that fits the taker.
const CANDIDATES: usize = 256;

#[derive(Default)]
pub(super) struct Balance {
    /// Never, while a tenant is being given.
    due: Moment,
    /// The light hosts have been asked how they are, for this step.
    has_asked: bool,
    /// How many tenants this host owned when it last had nothing to give.
    owned_before: Option<usize>,
}

/// How many tenants each host says it owns, in the order of their names.
struct Loads {
    owned: Vec<usize>,
    total: usize,
}

impl Loads {
    fn new(owned: Vec<usize>) -> Self {
        Self { total: owned.iter().sum(), owned }
    }

    /// Under seven eighths of the mean.
    fn is_light(&self, owned: usize) -> bool {
        owned * self.owned.len() * 8 < self.total * 7
    }

    /// Over nine eighths of the mean.
    fn is_heavy(&self, owned: usize) -> bool {
        owned * self.owned.len() * 8 > self.total * 9
    }

    fn can_give(&self, giver: usize, taker: usize) -> bool {
        self.is_light(taker) && taker + 2 <= giver && !self.is_light(giver - 1)
    }

    /// The light hosts that `me` should give to, the nearest first. While any host is heavy, only those give.
    fn takers(&self, me: usize) -> Vec<usize> {
        let (owned, hosts) = (&self.owned, 0..self.owned.len());
        let is_any_heavy = owned.iter().any(|&count| self.is_heavy(count));
        let gives = |giver: usize, taker: usize| {
            self.can_give(owned[giver], owned[taker]) && self.is_heavy(owned[giver]) == is_any_heavy
        };
        let mut takers = Vec::from_iter(hosts.clone().filter(|&host| gives(me, host)));
        takers.sort_by_key(|host| host.abs_diff(me));
        takers.truncate(TAKERS);
        takers.retain(|&taker| {
            let rank = |giver: usize| (giver.abs_diff(taker), giver);
            hosts.clone().filter(|&giver| gives(giver, taker) && rank(giver) < rank(me)).count() < GIVERS
        });
        takers
    }
}

/// Whether a light host's lack of tenants is no passing thing.
fn is_due(mine: &Status, theirs: &Status) -> bool {
    let holds_little = theirs.held * 4 < mine.held * 3;
    let only_mirrors = theirs.well_for >= LONG_SETTLED
        && theirs.owned + 6 <= mine.owned
        && theirs.owned * 4 < mine.owned * 3;
    theirs.is_settled() && (holds_little || only_mirrors)
}

fn is_movable(view: &View, owned: &Owned) -> bool {
    let lineup = &owned.lineup;
    owned.is_whole()
        && lineup.former.is_empty()
        && !lineup.placement.pinned
        && view.health.hears_leader(lineup.group)
}

/// The hosts' loads, and those that this host should give to by the list. `None` if it is not in the list.
fn find_takers(view: &View) -> Option<(Loads, Vec<HostName>)> {
    let (names, ties): (Vec<_>, Vec<_>) = view.hosts.eligible_ties().unzip();
    let (me, owned) = (names.iter().position(|name| **name == view.me.host)?, view.tenants.owned.len());
    // Tenants that are away from home will change the counts when they go back.
    let awaited = BTreeSet::from_iter(ties.iter().flat_map(|ties| &ties.homes));
    if !ties[me].homes.is_empty() {
        return None;
    }
    let mut loads = Loads::new(ties.iter().map(|ties| ties.owned).collect());
    // The list lags behind, and a mean that is too low would have this host give too much.
    for (at, status) in
        view.hosts.peers().filter_map(|it| names.binary_search(&it).ok().zip(view.status_of(it)))
    {
        loads.total += status.owned.saturating_sub(loads.owned[at]);
    }
    loads.total += owned.saturating_sub(std::mem::replace(&mut loads.owned[me], owned));
    let takers = loads.takers(me).into_iter().map(|taker| names[taker]);
    let takers = takers.filter(|taker| !awaited.contains(taker)).cloned().collect();
    Some((loads, takers))
}

impl Planner {
    pub(super) fn even_out(&mut self, gauges: &dyn Gauges) {
        if self.view.now < self.balance.due {
            return;
        }
        let mine = self.view.status();
        let may_give = mine.well_for >= SETTLED && self.backlog.has_room(self.view.now);
        let Some((loads, takers)) = may_give.then(|| find_takers(&self.view)).flatten() else {
            return self.end_step(false);
        };
        if !std::mem::replace(&mut self.balance.has_asked, true) {
            takers.iter().for_each(|taker| self.ask_status(taker));
        }
        if takers.iter().any(|taker| self.asking.contains(taker)) {
            return;
        }
        let Some((head, to)) = self.choose_gift(&mine, &loads, &takers, gauges) else {
            return self.end_step(false);
        };
        if self.take_turn(Work::Adds, std::slice::from_ref(&to), false) != Some(true) {
            (self.balance.due, self.balance.has_asked) = (self.in_about(STEP_EVERY), false);
            return;
        }
        let (placement, limit) = (head.descriptor().placement.clone(), Some(mine.owned - 1));
        self.balance.due = Moment::NEVER;
        self.start(head, Errand::Gift(to.clone()), Job::HandOver { to, placement, limit });
    }

    fn choose_gift(
        &self,
        mine: &Status,
        loads: &Loads,
        takers: &[HostName],
        gauges: &dyn Gauges,
    ) -> Option<(Head, HostName)> {
        let (view, owned) = (&self.view, &self.view.tenants.owned);
        let heard = takers.iter().filter_map(|taker| Some((taker, view.status_of(taker)?)));
        let due = heard.filter(|&(taker, theirs)| {
            loads.can_give(mine.owned, theirs.owned)
                && is_due(mine, theirs)
                && self.setbacks.is_due(&(taker.clone(), None), theirs.well_for, view.now)
        });
        let (taker, theirs) = due.min_by_key(|(_, theirs)| theirs.owned)?;
        let mut movable = Vec::from_iter(owned.iter().filter(|(it, _)| is_movable(view, it)));
        movable.sort_by_key(|(it, _)| (it.lineup.placement.home.is_some(), !it.lineup.is_held_by(taker)));
        let tenant = movable.into_iter().find_map(|(it, cohort)| {
            let fits = |tenant| it.lineup.is_held_by(taker) || gauges.bytes(tenant) <= theirs.room_bytes;
            cohort
                .tenants()
                .take(CANDIDATES)
                .find(|tenant| !self.busy.contains_key(&tenant.0) && fits(tenant))
        })?;
        Some((owned.get(tenant)?.head.clone(), taker.clone()))
    }

    pub(super) fn end_step(&mut self, has_given: bool) {
        // Every host reads each change to the list, so a count that grows with a wave of new tenants waits.
        let owned = self.view.tenants.owned.len();
        if has_given || self.balance.owned_before.replace(owned) == Some(owned) {
            self.say_owned();
        }
        self.balance.due = self.in_about(if has_given { STEP_EVERY } else { LIST_EVERY });
        self.balance.has_asked = false;
    }

    /// Tenants that an operator has placed are left out, or a host that cannot give would hold others back.
    pub fn say_owned(&mut self) {
        self.view.hosts.say_owned(self.view.tenants.owned.count(|it| !it.lineup.placement.pinned));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The loads once nobody gives any more.
    fn at_rest(owned: Vec<usize>) -> Vec<usize> {
        let mut loads = Loads::new(owned);
        let step = |loads: &Loads, giver| Some((giver, *loads.takers(giver).first()?));
        while let Some((giver, taker)) = (0..loads.owned.len()).find_map(|giver| step(&loads, giver)) {
            loads.owned[giver] -= 1;
            loads.owned[taker] += 1;
        }
        loads.owned
    }

    #[test]
    fn one_new_host_is_filled_by_a_few_near_it() {
        let owned = at_rest([vec![133; 100], vec![0]].concat());
        assert!(owned[100] >= 115 && owned[..86] == [133; 86], "{owned:?}");
    }

    #[test]
    fn a_fleet_that_doubles_fills_every_new_host_from_every_old_one() {
        let owned = at_rest([[133; 24], [0; 24]].concat());
        assert!(owned.iter().all(|count| (58..=75).contains(count)), "{owned:?}");
    }

    #[test]
    fn the_heirs_of_a_lost_host_push_nothing_onto_the_others() {
        let owned = [vec![133; 69], vec![200; 2]].concat();
        assert_eq!(at_rest(owned.clone()), owned);
    }
}
