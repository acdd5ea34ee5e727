//! Filling a host that owns far fewer tenants than the fleet's mean, as a new one does.
//!
//! Only owners change here, and a tenant's copies then follow it to its new owner's cell. A host that also holds few
//! copies is filled at once. One that has taken a seat in a cell, or has lost tenants to its own cell, holds as many as
//! the others, and is filled once it has been well for much longer than its own tenants take to come home.
//! Each host gives one tenant away at a time, and the margins are wide, so the fleet comes to rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelbox_chain::{Head, HostName};
use keelbox_mirror::Progress;
use tokio::time::{Instant, sleep};

use crate::{HOSTS_EVERY, Placer, calls::Status, upkeep::SETTLED};

/// The pause between two steps while there is something to do.
const STEP_EVERY: Duration = Duration::from_millis(100);
/// How long a host must have been well before the number of tenants that it owns is taken to be for good.
const LONG_SETTLED: Duration = Duration::from_secs(60);
/// How many hosts fill a light one at a time. They are the nearest by name, so it attends few ledger groups.
const GIVERS: usize = 6;
/// How many of the nearest light hosts a host considers.
const TAKERS: usize = 8;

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
    theirs.willing && theirs.well_for >= SETTLED && (holds_little || only_mirrors)
}

fn is_movable((head, progress): &(Head, Progress)) -> bool {
    let descriptor = head.descriptor();
    let is_sound = descriptor.mirrors.iter().all(|mirror| progress.whole.contains(mirror));
    is_sound && descriptor.former.is_empty() && !descriptor.placement.pinned
}

impl Placer {
    pub(crate) async fn even_out(self) {
        let mut before = None;
        loop {
            while self.take_one_step().await.is_some() {
                self.say_owned();
                sleep(self.env.machine.jitter(STEP_EVERY)).await;
            }
            // Every host reads each change to the list, so a count that grows with a wave of new tenants waits.
            let owned = self.status().owned;
            if before.replace(owned) == Some(owned) {
                self.say_owned();
            }
            sleep(self.env.machine.jitter(HOSTS_EVERY)).await;
        }
    }

    /// Tenants that an operator has placed are left out, or a host that cannot give would hold others back.
    pub(crate) fn say_owned(&self) {
        let shipped = self.env.mirrors.shipped();
        let owned = shipped.iter().filter(|(head, _)| !head.descriptor().placement.pinned).count();
        self.hosts.lock().say_owned(owned);
    }

    /// The hosts' loads, and those that this host should give to by the list. `None` if it is not in the list.
    fn find_takers(&self, owned: usize) -> Option<(Loads, Vec<HostName>)> {
        let peers = Vec::from_iter(self.hosts.lock().peers().cloned());
        let heard = |peer: HostName| self.heard_status(&peer).map(|status| (peer, status.owned));
        let neighbours = BTreeMap::from_iter(peers.into_iter().filter_map(heard));
        let hosts = self.hosts.lock();
        let (names, ties): (Vec<_>, Vec<_>) = hosts.eligible_ties().unzip();
        let me = names.iter().position(|name| **name == self.env.me.host)?;
        // Tenants that are away from home will change the counts when they go back.
        let awaited = BTreeSet::from_iter(ties.iter().flat_map(|ties| &ties.homes));
        if !ties[me].homes.is_empty() {
            return None;
        }
        let mut loads = Loads::new(ties.iter().map(|ties| ties.owned).collect());
        // The list lags behind, and a mean that is too low would have this host give too much.
        for (name, listed) in names.iter().zip(&loads.owned) {
            loads.total += neighbours.get(*name).map_or(0, |owned| owned.saturating_sub(*listed));
        }
        loads.total += owned.saturating_sub(std::mem::replace(&mut loads.owned[me], owned));
        let takers = loads.takers(me).into_iter().map(|taker| names[taker]);
        let takers = takers.filter(|taker| !awaited.contains(taker)).cloned().collect();
        Some((loads, takers))
    }

    /// `None` means that there was nothing to do, or that it failed.
    async fn take_one_step(&self) -> Option<()> {
        let mine = Some(self.status()).filter(|mine| mine.well_for >= SETTLED)?;
        let (loads, takers) = self.find_takers(mine.owned)?;
        let mut statuses = self.statuses(takers.clone()).await;
        statuses.retain(|_, theirs| loads.can_give(mine.owned, theirs.owned) && is_due(&mine, theirs));
        statuses.retain(|taker, theirs| {
            self.setbacks.lock().is_due(&(taker.clone(), None), theirs.well_for, Instant::now())
        });
        let due = takers.iter().filter(|taker| statuses.contains_key(*taker));
        let taker = due.min_by_key(|taker| statuses[*taker].owned)?;

        let mut movable = Vec::from_iter(self.env.mirrors.shipped().into_iter().filter(is_movable));
        movable.retain(|(head, _)| {
            let descriptor = head.descriptor();
            let fits = |bytes| bytes <= statuses[taker].room_bytes;
            descriptor.mirrors.contains(taker) || self.tenant_bytes(&descriptor.name).is_some_and(fits)
        });
        movable.sort_by_key(|(head, _)| {
            (head.descriptor().placement.home.is_some(), !head.descriptor().mirrors.contains(taker))
        });
        let mut descriptors = movable.iter().map(|(head, _)| head.descriptor());
        let (busy, placement) =
            descriptors.find_map(|it| Some((self.busy(&it.name)?, it.placement.clone())))?;
        let given = self.hand_over(&busy, taker, placement, Some(mine.owned - 1)).await;
        self.setbacks.lock().note((taker.clone(), None), given.is_err(), Instant::now());
        given.ok().map(drop)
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
