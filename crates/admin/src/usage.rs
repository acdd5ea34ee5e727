//! What every tenant stores and has asked for, for billing.
//!
//! Each host counts what it has served, so a tenant's traffic is the sum over all hosts that have ever owned it. A host
//! can hide its counts and show them again, so the sum is of the highest counts that have been [`Seen`]. A reading also
//! leaves each host's counts with other hosts, for readers that have seen less, and each host tells the ledger what it
//! holds, so that a reader which misses those hosts knows that it is behind.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use keelbox_chain::{HostName, RunId, TenantId, TenantName};
use keelbox_enclave::{
    Condition, Counts, State, Totals, Traffic, Voucher,
    admin::{HostReport, Order, Outcome},
    keep_highest, sum_of,
};
use keelbox_ledger_client::{Account, Billed};
use keelbox_machine::Backoff;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Admin, Code, ORDER, Place};

/// How many other hosts keep each host's counts.
const KEEPERS: usize = 2;
/// A healthy tenant boots at each fence, as just after a move, and has no size meanwhile. So a host with such a tenant
/// is asked again, for about a second in all.
const WHILE_BOOTING: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));

#[derive(Clone, Debug, Serialize)]
pub struct TenantUsage {
    pub name: TenantName,
    /// A name that is used again has another id, and starts from zero.
    pub id: TenantId,
    pub deleted: bool,
    pub quota_bytes: u64,
    /// What counts against the quota. Known while the tenant is served.
    pub stored_bytes: Option<u64>,
    #[serde(flatten)]
    pub traffic: Traffic,
}

#[derive(Clone, Debug, Serialize)]
pub struct Usage {
    /// The hosts that did not answer, and whose newest counts are therefore left out.
    pub missing_hosts: Vec<HostName>,
    pub tenants: Vec<TenantUsage>,
}

/// The highest counts that hosts have reported. Its sums never fall, and never pass what was served.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    counters: BTreeMap<RunId, Totals>,
}

impl Seen {
    fn hear(&mut self, Counts { counter, totals }: Counts) {
        keep_highest(self.counters.entry(counter).or_default(), totals);
    }

    fn sums(&self) -> Totals {
        let mut sums = Totals::new();
        for (tenant, traffic) in self.counters.values().flatten() {
            *sums.entry(*tenant).or_default() += *traffic;
        }
        sums
    }
}

/// What the hosts have said in one run, before it is set against the earlier ones.
pub struct Reading {
    /// Every tenant that there has been, and whether it is deleted. Those of one name are in the order of their creation.
    accounts: Vec<(Account, bool)>,
    missing_hosts: Vec<HostName>,
    stored: BTreeMap<TenantId, (u64, u64)>,
    counts: Vec<Counts>,
    /// Of the missing hosts.
    billed: BTreeMap<HostName, Billed>,
}

impl Reading {
    /// Adds the counts to `seen`, and gives every tenant, in the order of their names. A deleted one is there if it had any
    /// traffic, even once its name has been used again. It fails rather than give less than another reader has been given.
    pub fn add_to(self, seen: &mut Seen) -> Result<Usage> {
        let Self { accounts, missing_hosts, stored, counts, billed } = self;
        counts.into_iter().for_each(|counts| seen.hear(counts));
        let is_unseen = |(counter, sum): (&RunId, &u128)| seen.counters.get(counter).map_or(0, sum_of) < *sum;
        let needed = billed.iter().filter(|(_, held)| held.iter().any(is_unseen));
        let needed = Vec::from_iter(needed.map(|(host, _)| host.as_str()));
        ensure!(
            needed.is_empty(),
            Code::Unavailable.saying(format!(
                "the totals would fall, since only silent hosts have some of the counts: {}; start one of them, or revoke \
                 those that are gone for good",
                needed.join(", ")
            ))
        );
        let sums = seen.sums();
        let billed = accounts.into_iter().filter(|(it, deleted)| !deleted || sums.contains_key(&it.tenant));
        let usage = |(Account { name, tenant: id, quota_bytes }, deleted)| TenantUsage {
            name,
            id,
            deleted,
            quota_bytes,
            stored_bytes: if deleted { Some(0) } else { stored.get(&id).map(|&(_, bytes)| bytes) },
            traffic: sums.get(&id).copied().unwrap_or_default(),
        };
        Ok(Usage { missing_hosts, tenants: billed.map(usage).collect() })
    }
}

/// What one host has said.
struct Answer<'a> {
    place: &'a Place,
    report: HostReport,
    vouchers: Vec<Voucher>,
}

impl Admin {
    pub async fn usage(&self) -> Result<Reading> {
        let (heads, (heard, book)) = tokio::try_join!(self.heads(), self.of_ledger(self.hosts_and_book()))?;
        // These come second, so a tenant whose name is used again meanwhile is in both lists rather than in neither.
        let forerunners =
            try_join_all((0..self.ledger.groups()).map(|group| self.forerunners(group))).await?;
        let mut accounts = Vec::from_iter(forerunners.into_iter().flatten().map(|it| (it, true)));
        let listed = BTreeSet::from_iter(accounts.iter().map(|(it, _)| it.tenant));
        let others = heads.iter().filter(|head| !listed.contains(&head.tenant()));
        accounts.extend(others.map(|head| (head.into(), head.is_deleted())));
        let live = || heads.iter().filter(|head| !head.is_deleted());
        let places = self.places(live(), &heard);
        let answers = join_all(places.iter().map(|place| self.settled_usage_at(place)));
        let answers = Vec::from_iter(answers.await.into_iter().flatten());
        if !self.spread_vouchers(&answers, &book.billed).await {
            self.require_noted(&answers).await?;
        }

        let mut missing = self.expected_hosts(live(), &heard, &book);
        // A ledger that has gone back may have forgotten a host.
        let vouched_for = answers.iter().flat_map(|it| &it.vouchers).map(|it| &it.host);
        missing.extend(vouched_for.filter(|host| !self.is_revoked(host) && !self.ledger.is_draining(host)));
        answers.iter().for_each(|it| _ = missing.remove(&it.report.me.host));
        let mut billed = book.billed.clone();
        billed.retain(|host, _| missing.contains(host));
        let missing_hosts = missing.into_iter().cloned().collect();
        let (mut stored, mut counts) = (BTreeMap::new(), Vec::new());
        for answer in answers {
            for served in answer.report.tenants.into_iter().filter_map(|tenant| tenant.served) {
                let newest = stored.entry(served.tenant).or_insert((0, 0));
                *newest = (served.generation, served.used_bytes).max(*newest);
            }
            counts.extend(answer.vouchers.into_iter().map(|it| it.counts));
        }
        let mut strays = BTreeSet::from_iter(counts.iter().flat_map(|it| it.totals.keys().copied()));
        accounts.iter().for_each(|(it, _)| _ = strays.remove(&it.tenant));
        accounts.splice(0..0, self.lost_accounts(strays).await?.into_iter().map(|it| (it, true)));
        accounts.sort_by(|(a, _), (b, _)| a.name.cmp(&b.name));
        Ok(Reading { accounts, missing_hosts, stored, counts, billed })
    }

    /// The tenants whose names have been used again, oldest first.
    pub(crate) async fn forerunners(&self, group: usize) -> Result<Vec<Account>> {
        let (mut all, mut is_all) = (Vec::<Account>::new(), false);
        while !is_all {
            let page;
            (page, is_all) =
                self.of_ledger(self.ledger.forerunners(group, all.last().map(|it| it.tenant))).await?;
            all.extend(page);
        }
        Ok(all)
    }

    async fn settled_usage_at<'a>(&self, place: &'a Place) -> Option<Answer<'a>> {
        let (mut answer, mut backoff) = (self.usage_at(place).await?, WHILE_BOOTING);
        while answer.report.tenants.iter().any(|it| it.state == State::Booting) && !backoff.is_at_longest() {
            sleep(backoff.pause()).await;
            let Some(newer) = self.usage_at(place).await else { break };
            answer = newer;
        }
        Some(answer)
    }

    async fn usage_at<'a>(&self, place: &'a Place) -> Option<Answer<'a>> {
        match self.order(place, Order::Vouchers, ORDER).await.ok()? {
            Outcome::Vouchers(report, vouchers) => Some(Answer { place, report, vouchers }),
            _ => None,
        }
    }

    /// Has each counter kept by the hosts whose names follow its own host's. Those that are drained, and so may be about
    /// to be retired, come last but for those with trouble on their disks.
    /// Says whether all have done so, and told the ledger.
    async fn spread_vouchers(&self, answers: &[Answer<'_>], billed: &BTreeMap<HostName, Billed>) -> bool {
        let mut due = vec![Vec::new(); answers.len()];
        for voucher in answers.iter().flat_map(|it| &it.vouchers) {
            let mut keepers = Vec::from_iter(answers.iter().zip(&mut due));
            keepers.retain(|(it, _)| it.place.host != voucher.host);
            keepers.sort_by_key(|(it, _)| {
                let is_bad = |it| matches!(it, &Condition::DiskFull | &Condition::DiskFailing);
                (
                    it.report.conditions.iter().any(is_bad),
                    self.ledger.is_draining(&it.place.host),
                    it.place.host < voucher.host,
                )
            });
            for (keeper, due) in keepers.into_iter().take(KEEPERS) {
                if !keeper.vouchers.contains(voucher) && !due.contains(voucher) {
                    due.push(voucher.clone());
                }
            }
        }
        let is_noted = |it: &Answer| {
            billed.get(&it.place.host).unwrap_or(&Billed::new()) == &Voucher::billed(&it.vouchers)
        };
        let orders = answers.iter().zip(due).filter(|(it, due)| !due.is_empty() || !is_noted(it));
        join_all(Vec::from_iter(
            orders.map(|(it, due)| self.order(it.place, Order::KeepVouchers(due), ORDER)),
        ))
        .await
        .iter()
        .all(Result::is_ok)
    }

    /// Fails if a later reader might be given less, and not know it.
    async fn require_noted(&self, answers: &[Answer<'_>]) -> Result<()> {
        let billed = self.of_ledger(self.ledger.host_book()).await?.billed;
        for Voucher { host, counts, .. } in answers.iter().filter_map(|it| it.vouchers.first()) {
            let noted = billed.values().filter_map(|held| held.get(&counts.counter).copied()).max();
            ensure!(
                noted.unwrap_or(0) >= sum_of(&counts.totals),
                Code::Unavailable.saying(format!(
                    "later totals could fall, since neither {host} nor a host that keeps its counts can tell the ledger of them"
                ))
            );
        }
        Ok(())
    }
}
