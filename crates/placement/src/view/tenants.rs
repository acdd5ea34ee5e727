//! The situations of the tenants that this host holds. It is told of each change, and never looks through them all.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{Descriptor, HostName, Owner, Placement, TenantName};
use keelbox_machine::Moment;
use keelbox_mirror::{Progress, Standing};

use super::cohorts::{Cohorts, Tenant};
use crate::planner::{Doubt, Remedies};

/// A mirror's absence outlasts a boot of this length. A lost mirror causes boots.
const ABSENCE_MEMORY: Duration = Duration::from_secs(20);
/// Every generation begins with its mirrors absent for less than this.
pub(crate) const ATTACHING: Duration = Duration::from_secs(1);
/// How long a tenant is wanted after a sign of its clients. Those come about once a second.
const WANTED_FOR: Duration = Duration::from_millis(2500);

/// The part of a descriptor that placement goes by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lineup {
    /// The tenant's ledger group.
    pub group: usize,
    pub owner: Owner,
    pub mirrors: Vec<HostName>,
    pub former: Vec<HostName>,
    pub placement: Placement,
}

impl Lineup {
    pub fn of(descriptor: &Descriptor, group: usize) -> Self {
        let Descriptor { owner, mirrors, former, placement, .. } = descriptor.clone();
        Self { group, owner, mirrors, former, placement }
    }

    /// The owner, the mirrors, then the former holders.
    pub fn holders(&self) -> impl Iterator<Item = &HostName> {
        [&self.owner.host].into_iter().chain(self.others())
    }

    /// The holders that are there to stay: the owner and the mirrors.
    pub fn counted(&self) -> impl Iterator<Item = &HostName> {
        [&self.owner.host].into_iter().chain(&self.mirrors)
    }

    pub fn others(&self) -> impl Iterator<Item = &HostName> {
        self.mirrors.iter().chain(&self.former)
    }

    pub fn is_held_by(&self, host: &HostName) -> bool {
        self.holders().any(|holder| holder == host)
    }
}

/// Any copy on this host, as failover sees it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Held {
    pub lineup: Lineup,
    /// This process serves it.
    pub is_shipped: bool,
    pub is_claimed: bool,
    /// An owner has claimed it since this process started.
    pub was_claimed: bool,
    /// A client is using it, or waiting for it.
    pub is_wanted: bool,
}

/// A tenant that this process serves, as upkeep sees it.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Owned {
    pub lineup: Lineup,
    pub progress: Progress,
    /// The mirrors that take no bytes, and since when.
    pub absent: Absences,
}

impl Owned {
    pub fn is_whole(&self) -> bool {
        self.are_whole(&self.lineup.mirrors)
    }

    pub fn are_whole(&self, hosts: &[HostName]) -> bool {
        hosts.iter().all(|host| self.progress.whole.contains(host))
    }
}

type Absences = BTreeMap<HostName, Moment>;

#[derive(Default)]
pub(crate) struct Tenants {
    pub held: Cohorts<Held, Doubt>,
    /// Each of these is also held.
    pub owned: Cohorts<Owned, Remedies>,
    /// The absences of this host's tenants that are between two generations, and when the last one ended.
    rebooting: BTreeMap<Tenant, (Absences, Moment)>,
    /// When each host last took up a copy again that it had been absent from.
    pub resumed: BTreeMap<HostName, Moment>,
    /// The date for absences of each host that is missed, which a takeover that lasts many rounds begins.
    pub missed: BTreeMap<HostName, Moment>,
    /// The last sign of each wanted tenant's clients.
    wanted: BTreeMap<TenantName, Moment>,
}

impl Tenants {
    /// Absences that begin together get the same date, `round`, so that their tenants stay in one cohort.
    pub fn note(
        &mut self,
        tenant: &Tenant,
        standing: Option<(Standing, usize)>,
        me: &HostName,
        (round, now): (Moment, Moment),
    ) {
        let last = self.owned.get(tenant).map(|it| (it.situation.absent.clone(), now));
        let last = self.rebooting.remove(tenant).filter(|(_, ended)| now - *ended < ABSENCE_MEMORY).or(last);
        let Some((Standing { head, is_claimed, was_claimed, shipped }, group)) = standing else {
            self.held.remove(tenant);
            self.owned.remove(tenant);
            return;
        };
        let lineup = Lineup::of(head.descriptor(), group);
        let (is_shipped, is_wanted) = (shipped.is_some(), self.wanted.contains_key(&tenant.0));
        let held = Held { lineup: lineup.clone(), is_shipped, is_claimed, was_claimed, is_wanted };
        self.held.put(tenant, head.clone(), held, 0, now);
        let Some((progress, bytes)) = shipped else {
            self.owned.remove(tenant);
            self.rebooting.extend(last.filter(|_| lineup.owner.host == *me).map(|it| (tenant.clone(), it)));
            return;
        };
        let (before, mut absent) = (last.unwrap_or_default().0, Absences::new());
        for mirror in &lineup.mirrors {
            match before.get(mirror) {
                since if progress.is_absent(mirror) => {
                    _ = absent.insert(mirror.clone(), *since.or(self.missed.get(mirror)).unwrap_or(&round))
                }
                Some(since) if now - *since >= ATTACHING => _ = self.resumed.insert(mirror.clone(), now),
                _ => {}
            }
        }
        self.owned.put(tenant, head, Owned { lineup, progress, absent }, bytes, now);
    }

    pub fn want(&mut self, name: TenantName, now: Moment) {
        if self.wanted.insert(name.clone(), now).is_none() {
            self.set_wanted(&name, true, now);
        }
    }

    pub fn is_any_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn forget_old_wants(&mut self, now: Moment) {
        let old = Vec::from_iter(self.wanted.extract_if(.., |_, at| now - *at > WANTED_FOR));
        old.iter().for_each(|(name, _)| self.set_wanted(name, false, now));
    }

    fn set_wanted(&mut self, name: &TenantName, is_wanted: bool, now: Moment) {
        let named =
            self.held.named(name).map(|(tenant, it)| (tenant.clone(), it.head.clone(), it.situation.clone()));
        for (tenant, head, held) in Vec::from_iter(named) {
            self.held.put(&tenant, head, Held { is_wanted, ..Held::clone(&held) }, 0, now);
        }
    }

    /// The other hosts that more than half of this host's tenants depend on, the most usual mirrors first. One that owns
    /// none goes by those that it mirrors. A host that has been replaced counts until its replacement is whole.
    pub fn usual_holders(&self, me: &HostName) -> Vec<HostName> {
        let is_mine = |held: &Held| held.lineup.owner.host == *me;
        let owns_none = self.held.count(is_mine) == 0;
        let unserved = self.held.iter().filter(|(held, _)| !held.is_shipped && (owns_none || is_mine(held)));
        let served = self.owned.iter().map(|(owned, cohort)| (&owned.lineup, owned.is_whole(), cohort.len()));
        let (mut counts, mut all) = (BTreeMap::<&HostName, (usize, usize)>::new(), 0);
        for (lineup, is_whole, tenants) in
            served.chain(unserved.map(|(held, all)| (&held.lineup, false, all.len())))
        {
            all += tenants;
            for host in lineup.mirrors.iter().chain([&lineup.owner.host]) {
                counts.entry(host).or_default().0 += tenants;
            }
            for host in lineup.former.iter().filter(|_| !is_whole) {
                counts.entry(host).or_default().1 += tenants;
            }
        }
        counts.retain(|host, (current, replaced)| *host != me && (*current + *replaced) * 2 > all);
        let mut usual = Vec::from_iter(counts.keys().copied().cloned());
        usual.sort_by_key(|host| std::cmp::Reverse(counts[host]));
        usual
    }
}
