//! Whether a node can be stopped now, with every tenant still taking writes. It is advice, and holds no lock.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::future::join_all;
use keelbox_chain::{Head, HostName, TenantName};
use keelbox_enclave::{
    Condition,
    admin::{HostReport, ServedReport},
};
use keelbox_ledger_client::GroupStatus;

use crate::{Admin, Code};

/// With mirrors, a write needs this many whole copies.
const WRITING_COPIES: usize = 2;

impl Admin {
    /// `Ok(Err(cause))` if stopping `host` now would stop a tenant's writes.
    pub async fn may_stop_host(&self, host: &HostName) -> Result<Result<(), String>> {
        self.place_of(host).await?;
        let (mut heads, heard) = tokio::try_join!(self.heads_on(host), self.of_ledger(self.ledger.hosts()))?;
        heads.retain(|head| !head.is_deleted());
        let holders = BTreeSet::from_iter(heads.iter().flat_map(|head| head.descriptor().holders()));
        let reports = self.reports(heads.iter(), &heard, |host| holders.contains(host)).await;
        let drained = heard.iter().filter(|it| it.draining).map(|it| &it.owner.host).collect();
        let cell = Cell::new(&reports, drained);
        let mut causes = heads.iter().filter_map(|head| {
            Some((head, cell.objection(head, self.ledger.group_of(&head.descriptor().name), host)?))
        });
        let Some((first, cause)) = causes.next() else { return Ok(Ok(())) };
        let others = match causes.count() {
            0 => String::new(),
            more => format!(" ({more} more tenants hold it up)"),
        };
        Ok(Err(format!("{} {cause}{others}", first.descriptor().name)))
    }

    /// The same for a replica. Each group that it `runs`, going by the address of that group's member, must keep a majority,
    /// and let the replica start again.
    pub async fn may_stop_replica(
        &self,
        name: &str,
        runs: impl Fn(usize, &str) -> bool,
    ) -> Result<Result<(), String>> {
        let mut groups = self.ledger.status().await;
        groups.retain(|it| {
            it.replicas
                .iter()
                .zip(&it.addresses)
                .any(|((member, _), address)| member == name && runs(it.group, address))
        });
        if groups.is_empty() {
            bail!(Code::NoSuchHost.saying(format!("{name} runs no group of the ledger")));
        }
        let verdict = async |group: &GroupStatus| {
            group.may_stop(name)?;
            let misses = self.ledger.hosts_that_miss(group.group, group.answering()).await;
            misses.iter().find(|(_, missed)| group.is_needed_without(**missed, name)).map_or(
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
        Ok(join_all(Vec::from_iter(groups.iter().map(verdict))).await.into_iter().collect())
    }
}

/// What the hosts that share tenants with one host say.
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

    /// Why the tenant of `head` cannot do without `host`, if it cannot.
    fn objection(&self, head: &Head, group: usize, host: &HostName) -> Option<String> {
        let descriptor = head.descriptor();
        let owner = &descriptor.owner.host;
        let others = Vec::from_iter(descriptor.holders().filter(|holder| *holder != host));
        if others.len() < WRITING_COPIES {
            let is_needed = owner == host || descriptor.mirrors.contains(host);
            return is_needed
                .then(|| format!("has too few other copies: run `keelbox host drain {host}` first"));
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
        let mut next_owners = if owner == host { Vec::from_iter(heirs) } else { vec![owner] };
        if owner == host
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
