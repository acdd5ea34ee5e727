//! An archiver that ends once the archive has every write from before its start.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, anyhow};
use keelbox_admin::Code;
use keelbox_chain::Head;
use keelbox_enclave::admin::Mark;
use tokio::time::{Instant, sleep};

use super::{Archiver, Round, has, registration::Unheard};
use crate::{
    Fault,
    fate::{Fate, fates},
    format::Key,
    is_damage,
};

pub(super) const RETRY: Duration = Duration::from_millis(250);

impl Archiver<'_> {
    /// Returns once the archive has every write that was acknowledged before this call, and the pruning that is due is
    /// done. It gives up after `patience` with no headway, and the result then has failures.
    pub async fn run_once(&mut self, patience: Duration) -> Result<Round> {
        let (mut owed, mut total, mut headway) = (BTreeMap::new(), Round::default(), Instant::now());
        let note = |head: Head| {
            let name = &head.descriptor().name;
            if !head.is_deleted() && self.tends(name) {
                owed.insert((name.clone(), head.tenant()), Mark::new(&head, head.version()));
            }
        };
        self.admin.visit_heads_within(patience, self.admin.ledger_groups(), note).await?;
        let (all, mut is_first) = (owed.clone(), true);
        loop {
            // The first round takes later writes too, so that it can count as a whole one.
            let is_wanted = |key: &Key, mark, entry: Option<&_>| {
                owed.get(key).is_some_and(|owed| !has(entry, *owed)) || is_first && !has(entry, mark)
            };
            let mut round = self.round(true, is_wanted).await?;
            is_first = round.has_gone_back;
            if round.has_gone_back {
                owed = all.clone();
            }
            round.points.iter().for_each(|key| _ = owed.remove(key));
            // The ledger's head is no proof alone: a tenant may be refused because the ledger has lost its last writes.
            let served = self.fleet.served();
            owed.retain(|key, mark| {
                let entry = self.shards[&self.archive.shard_of(&key.0)].shard.entries.get(key);
                !(served.contains_key(key) && has(entry, *mark))
            });
            let unserved = Vec::from_iter(owed.keys().filter(|key| !served.contains_key(key)).cloned());
            for (key, fate) in fates(self.admin, unserved.clone()).await? {
                if matches!(fate, Fate::Deleted) {
                    owed.remove(&key);
                }
            }
            let (has_more, mut failures) = (round.has_more, std::mem::take(&mut round.failures));
            let has_moved = has_more || !round.points.is_empty();
            total.add(round);
            if owed.is_empty()
                && !has_more
                && !failures.iter().any(|it| it.is::<Fault>() || it.is::<Unheard>())
            {
                return Ok(Round { failures: self.lost_by_the_ledger(&all).await?, ..total });
            } else if has_moved {
                headway = Instant::now();
            } else if headway.elapsed() < patience && !failures.iter().any(is_final) {
                sleep(RETRY).await;
            } else {
                failures.extend(
                    unserved.iter().map(|(name, _)| anyhow!("{name} has no new point: no host serves it")),
                );
                failures
                    .extend(failures.is_empty().then(|| anyhow!("{} tenants have no new point", owed.len())));
                return Ok(Round { failures, ..total });
            }
        }
    }

    /// A failure for each tenant that a host has and the ledger lacks. The ledger is known to have the `listed` ones.
    async fn lost_by_the_ledger(&self, listed: &BTreeMap<Key, Mark>) -> Result<Vec<anyhow::Error>> {
        let kept =
            self.fleet.of_missed_hosts(self.admin).await.into_iter().chain(self.fleet.served().into_keys());
        let mut unlisted = BTreeSet::from_iter(kept.filter(|key| !listed.contains_key(key)));
        unlisted.extend(self.fleet.unserved().await?);
        unlisted.retain(|(name, _)| self.tends(name));
        let fates = fates(self.admin, Vec::from_iter(unlisted)).await?;
        let lost = fates.iter().filter(|(_, fate)| matches!(fate, Fate::Unknown(_)));
        let failure =
            |name| anyhow!("{name} has no new point: the ledger has lost it; see `keelbox reinstate`");
        Ok(lost.map(|((name, _), _)| failure(name)).collect())
    }
}

/// Whether trying again cannot help.
fn is_final(failure: &anyhow::Error) -> bool {
    is_damage(failure) || failure.is::<Unheard>() && Code::of(failure) == Code::Refused
}
