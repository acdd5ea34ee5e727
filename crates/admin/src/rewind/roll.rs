//! What the ledger says of the tenants that it has lost, and of the hosts that may keep more.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Error, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use keelbox_chain::{Head, HostName, TenantId, TenantName};
use keelbox_enclave::admin::{Lost, require_free};
use keelbox_ledger_client::{About, Account, ForceId, GroupStatus};
use tokio::time::{Instant, sleep};

use super::{LEDGER_WENT_BACK, NAMES_AT_ONCE};
use crate::{Admin, Code, ORDER, QUESTION, ledger::forcings, named::had_the_name};

const RETRY: Duration = Duration::from_millis(200);

pub(super) fn is_kept(keeper: &HostName, name: &TenantName) -> Error {
    anyhow!(Code::Refused.saying(format!(
        "{LEDGER_WENT_BACK}: {keeper} keeps a tenant named {name}, which the ledger has lost; `keelbox reinstate` \
         brings it back, and `keelbox tenant create --force` gives its name to a new one"
    )))
}

impl Admin {
    /// Fails if any of `names` may be that of a lost tenant. It waits as long as a running host takes to be heard.
    pub(super) async fn require_free(&self, names: &[TenantName]) -> Result<()> {
        let began = Instant::now();
        let check = async |name: TenantName| loop {
            let roll = self
                .of_ledger(self.ledger.roll(self.ledger.group_of(&name), About::Name(name.clone())))
                .await?;
            match (require_free(&roll), roll.kept.first()) {
                (Ok(()), _) => return Ok(()),
                (_, Some((keeper, ..))) => return Err(is_kept(keeper, &name)),
                _ if began.elapsed() < QUESTION => sleep(RETRY).await,
                (Err(wait), _) => return Err(anyhow!(Code::Unavailable.saying(format!("{name}: {wait}")))),
            }
        };
        let checks = Vec::from_iter(names.iter().cloned().map(check));
        stream::iter(checks).buffer_unordered(NAMES_AT_ONCE).try_collect().await
    }

    /// For the ids of counts that no account has. Fails if any may be of a tenant that a reinstatement would bring back.
    /// Returns the accounts of the deleted ones that it would not, since their names are taken.
    pub(crate) async fn lost_accounts(&self, mut strays: BTreeSet<TenantId>) -> Result<Vec<Account>> {
        let ask = |group| self.ledger.roll(group, About::Nothing);
        let rolls = self
            .of_ledger(join_all((0..self.ledger.groups()).filter(|_| !strays.is_empty()).map(ask)))
            .await?;
        if rolls.iter().all(|it| it.newest == ForceId::default()) {
            return Ok(Vec::new());
        }
        let mut is_short = rolls.iter().any(|it| !it.unheard.is_empty());
        let (places, mut accounts) = (self.running_places().await?, Vec::new());
        let lost = self.lost(&places, None, ORDER).await.into_iter().flat_map(|it| it.lost);
        for Lost { head, .. } in Vec::from_iter(lost.filter(|it| strays.remove(&it.head.tenant()))) {
            is_short |= !head.is_deleted()
                || self.any_head(&head.descriptor().name).await?.is_none_or(|it| it.is_deleted());
            accounts.push(Account::from(&head));
        }
        ensure!(
            !is_short,
            Code::Unavailable.saying(format!(
                "{LEDGER_WENT_BACK}, and has lost tenants that have counts; start every host, and run `keelbox reinstate`"
            ))
        );
        Ok(accounts)
    }

    /// Why a tenant that the ledger has lost may have had the name of `head`, if one may. No tombstone returns under a living
    /// name, so only its holders know of it.
    pub(crate) async fn lost_namesake(&self, head: &Head) -> Result<Option<String>> {
        let name = &head.descriptor().name;
        if self.newest_forcing(name).await? == ForceId::default() {
            return Ok(None);
        }
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        let places = self.with_hosts_known_to(self.places([].into_iter(), &heard)).await;
        let answers = self.lost(&places, Some(std::slice::from_ref(name)), QUESTION).await;
        let mut lost = answers.iter().flat_map(|it| &it.lost).map(|it| &it.head);
        if let Some(earlier) = lost.find(|it| it.is_deleted() && it.tenant() != head.tenant()) {
            return Ok(Some(had_the_name(earlier.tenant())));
        }
        let has_told = |host: &&HostName| answers.iter().any(|it| it.is_whole && it.place.host == **host);
        let unheard = places.iter().map(|it| &it.host).find(|it| !has_told(it) && !self.waived.contains(it));
        Ok(unheard.map(|host| format!("{LEDGER_WENT_BACK}, and {host} does not say who has had the name")))
    }

    /// One that `host` has last reported, and that the ledger still lacks.
    pub(super) async fn lost_tenant_on(&self, host: &HostName) -> Result<Option<TenantName>> {
        for group in 0..self.ledger.groups() {
            for (_, name, tenant) in
                self.of_ledger(self.ledger.roll(group, About::Keeper(host.clone()))).await?.kept
            {
                if !self.of_ledger(self.ledger.has_chain(&name, tenant)).await? {
                    return Ok(Some(name));
                }
            }
        }
        Ok(None)
    }

    /// The hosts that any of these groups has not heard since it was forced. It takes no new tenant until it has.
    pub async fn unheard_since_forcing(&self, groups: &[GroupStatus]) -> BTreeSet<HostName> {
        let forced = groups.iter().filter(|it| it.leader.is_some() && !forcings(it).is_empty());
        let ask =
            |it: &GroupStatus| tokio::time::timeout(QUESTION, self.ledger.roll(it.group, About::Nothing));
        join_all(Vec::from_iter(forced.map(ask)))
            .await
            .into_iter()
            .flatten()
            .flat_map(|it| it.unheard)
            .collect()
    }
}
