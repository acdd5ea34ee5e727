//! What the ledger says of the tenants that it has lost, and of the hosts that may keep more.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Error, Result, anyhow};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use keelbox_chain::{HostName, TenantName};
use keelbox_enclave::admin::require_free;
use keelbox_ledger_client::{About, GroupStatus};
use keelbox_seal::Power;
use tokio::time::{Instant, sleep};

use super::{LEDGER_WENT_BACK, NAMES_AT_ONCE};
use crate::{Admin, Code, QUESTION, ledger::forcings};

const RETRY: Duration = Duration::from_millis(200);

pub(super) fn is_kept(keeper: &HostName, name: &TenantName) -> Error {
    anyhow!(Code::Refused.saying(format!(
        "{LEDGER_WENT_BACK}: {keeper} keeps a tenant named {name}, which the ledger has lost; `keelbox reinstate` \
         brings it back, and `keelbox tenant create --force` gives its name to a new one"
    )))
}

impl Admin {
    /// Before a name is denied. A leader that has just begun may not have the landmarks of the hosts that run.
    pub(crate) async fn require_unknown(&self, name: &TenantName) -> Result<()> {
        if self.identity.peer.role.may(Power::Look) {
            self.of_ledger(self.until_hosts_are_heard(self.ledger.group_of(name))).await?;
        }
        self.require_not_lost(std::slice::from_ref(name)).await
    }

    async fn until_hosts_are_heard(&self, group: usize) {
        while self.ledger.settled_for(group).await.is_zero() {
            let heard = self.ledger.heard_by(group).await;
            let places = self.places(std::iter::empty(), &[]);
            if !places.is_empty() && places.iter().all(|place| heard.iter().any(|it| it.host == place.host)) {
                return;
            }
            sleep(RETRY).await;
        }
    }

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
