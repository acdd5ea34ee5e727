//! Whether some nodes can be stopped together now, with every tenant still taking writes. It is advice, and holds no lock.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_enclave::{
    Condition,
    admin::{HostReport, ServedReport},
};
use keelbox_ledger_client::GroupStatus;
use keelbox_machine::level::Level;

use crate::Admin;

/// With mirrors, a write needs this many whole copies.
const WRITING_COPIES: usize = 2;

impl Admin {
    /// `Ok(Err(cause))` if stopping these `hosts` now would stop a tenant's writes.
    pub async fn may_stop_hosts(&self, hosts: &BTreeSet<HostName>) -> Result<Result<(), String>> {
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        hosts.iter().try_for_each(|host| self.place_among(&heard, host).map(drop))?;
        let heads = try_join_all(hosts.iter().map(|host| self.heads_on(host))).await?.into_iter().flatten();
        let heads =
            heads.filter(|head| !head.is_deleted()).map(|head| (head.descriptor().name.clone(), head));
        let heads = Vec::from_iter(BTreeMap::from_iter(heads).into_values());
        let holders = BTreeSet::from_iter(heads.iter().flat_map(|head| head.descriptor().holders()));
        let reports = self.reports(heads.iter(), &heard, |host| holders.contains(host)).await;
        let drained = heard.iter().filter(|it| it.draining).map(|it| &it.owner.host).collect();
        let cell = Cell::new(&reports, drained);
        let mut causes = heads.iter().filter_map(|head| {
            Some((head, cell.objection(head, self.ledger.group_of(&head.descriptor().name), hosts)?))
        });
        let Some((first, cause)) = causes.next() else { return Ok(Ok(())) };
        let others = match causes.count() {
            0 => String::new(),
            more => format!(" ({more} more tenants hold it up)"),
        };
        Ok(Err(format!("{} {cause}{others}", first.descriptor().name)))
    }

    /// The hosts that have told the ledger that they are in this zone.
    pub async fn hosts_in(&self, zone: &str) -> Result<BTreeSet<HostName>> {
        let mut heard = self.of_ledger(self.ledger.hosts()).await?;
        heard.retain(|it| it.ties.as_ref().is_some_and(|ties| ties.zone.as_deref() == Some(zone)));
        Ok(heard.into_iter().map(|it| it.owner.host).collect())
    }

    /// The running members that may be in this zone by their own word, each with its group.
    pub async fn members_in(&self, zone: &str) -> BTreeSet<(usize, String)> {
        let groups = if self.allows(Level::TEN) { self.ledger.status().await } else { Vec::new() };
        let ask = async |(group, member): (&GroupStatus, usize)| {
            let may_be = self.ledger.is_in_zone(group.group, member, zone).await != Some(false);
            may_be.then(|| (group.group, group.replicas[member].0.clone()))
        };
        let running =
            groups.iter().flat_map(|it| Vec::from_iter(it.answering().iter().map(|member| (it, member))));
        join_all(Vec::from_iter(running.map(ask))).await.into_iter().flatten().collect()
    }

    /// The same for replicas. `stops` says whether one of them runs a group's member, given its name and address. Each such
    /// group must keep a majority, and let them start again. `None` if there is no such group.
    pub async fn may_stop_replicas(
        &self,
        stops: impl Fn(usize, &str, &str) -> bool,
    ) -> Option<Result<(), String>> {
        let groups = self.ledger.status().await;
        let groups = Vec::from_iter(groups.iter().filter_map(|group| {
            let members = group
                .replicas
                .iter()
                .zip(&group.addresses)
                .map(|((name, _), address)| (name.as_str(), address));
            let names = Vec::from_iter(
                members.filter(|(name, address)| stops(group.group, name, address)).map(|it| it.0),
            );
            (!names.is_empty()).then_some((group, names))
        }));
        let verdict = async |group: &GroupStatus, names: &[&str]| {
            group.may_stop(names)?;
            let misses = self.ledger.hosts_that_miss(group.group, group.answering()).await;
            misses.iter().find(|(_, missed)| group.is_needed_without(**missed, names)).map_or(
                Ok(()),
                |(host, missed)| {
                    Err(format!(
                        "{host} cannot reach {} of group {}",
                        group.names(*missed).join(" or "),
                        group.group
                    ))
                },
            )
        };
        let verdicts =
            join_all(Vec::from_iter(groups.iter().map(|(group, names)| verdict(group, names)))).await;
        (!verdicts.is_empty()).then(|| verdicts.into_iter().collect())
    }
}

/// What the hosts that share tenants with the stopping ones say.
struct Cell<'a> {
    reports: BTreeMap<&'a HostName, &'a HostReport>,
    served: BTreeMap<(&'a HostName, &'a TenantName), &'a ServedReport>,
    drained: BTreeSet<&'a HostName>,
}

impl<'a> Cell<'a> {
    fn new(reports: &'a [HostReport], drained: BTreeSet<&'a HostName>) -> Self {
        let served = reports.iter().flat_map(|report| {
            report.tenants.iter().filter_map(|it| Some(((&report.me.host, &it.name), it.served.as_ref()?)))
        });
        Self {
            reports: reports.iter().map(|it| (&it.me.host, it)).collect(),
            served: served.collect(),
            drained,
        }
    }

    /// Why the tenant of `head` cannot do without `hosts`, if it cannot.
    fn objection(&self, head: &Head, group: usize, hosts: &BTreeSet<HostName>) -> Option<String> {
        let descriptor = head.descriptor();
        let owner = &descriptor.owner.host;
        let others = Vec::from_iter(descriptor.holders().filter(|holder| !hosts.contains(*holder)));
        if others.len() < WRITING_COPIES {
            let needed = Vec::from_iter(
                [owner].into_iter().chain(&descriptor.mirrors).filter(|it| hosts.contains(*it)),
            );
            return match needed[..] {
                [] => None,
                [host] => Some(format!("has too few other copies: run `keelbox host drain {host}` first")),
                [one, other, ..] => {
                    Some(format!("has copies on both {one} and {other}: stop them one at a time"))
                }
            };
        }
        let served = self.served.get(&(owner, &descriptor.name));
        let Some(served) = served.filter(|it| it.generation >= head.generation().number) else {
            return Some(format!("is not being served by {owner}"));
        };
        let trouble = |holder: &HostName| match self.reports.get(holder) {
            None => Some(format!("has a copy on {holder}, which does not answer")),
            Some(HostReport { unwell: Some(why), .. }) => {
                Some(format!("has a copy on {holder}, which is not ready: {why}"))
            }
            Some(report) if report.conditions.contains(&Condition::DiskFull) => {
                Some(format!("has a copy on {holder}, whose disk is full"))
            }
            Some(_) if holder == owner || served.whole_mirrors.contains(holder) => None,
            Some(_) => Some(format!("has a copy on {holder} that is still catching up")),
        };
        let whole = Vec::from_iter(others.iter().filter(|holder| trouble(holder).is_none()));
        if whole.len() < WRITING_COPIES {
            return others.iter().find_map(|holder| trouble(holder));
        }
        let heirs = whole.iter().map(|it| **it).filter(|holder| !self.drained.contains(holder));
        let mut next_owners = if hosts.contains(owner) { Vec::from_iter(heirs) } else { vec![owner] };
        if hosts.contains(owner)
            && let Some(&first) = next_owners.first()
        {
            // A takeover needs the group's leader.
            next_owners
                .retain(|it| !self.reports[it].conditions.contains(&Condition::CutOffFromLedger { group }));
            if next_owners.is_empty() {
                return Some(format!("has a copy on {first}, which is cut off from ledger group {group}"));
            }
        }
        let copies_of = |owner| whole.iter().filter(|it| self.are_in_touch(owner, it)).count();
        match next_owners.first() {
            None => Some("has only drained hosts to go to".to_owned()),
            Some(_) if next_owners.iter().any(|owner| copies_of(owner) >= WRITING_COPIES) => None,
            Some(owner) => Some(format!("has a copy on {owner}, which is out of touch with the others")),
        }
    }

    fn are_in_touch(&self, one: &HostName, other: &HostName) -> bool {
        let misses = |who, host: &HostName| {
            let missed = Condition::Misses { host: host.clone() };
            self.reports.get(who).is_some_and(|it| it.conditions.contains(&missed))
        };
        !misses(one, other) && !misses(other, one)
    }
}
