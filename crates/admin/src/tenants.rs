//! Changes to a tenant: new secrets, quotas, limits and deletion.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use keelbox_chain::{Head, HostName, LimitsChange, TenantLimits, TenantName};
use keelbox_enclave::admin::{Change, Order, Outcome};
use keelbox_machine::level::Level;
use keelbox_seal::{Power, Secret};
use serde::Serialize;

use crate::{
    Admin, Code, Failure, Named, PAGE_HEADS, Place, QUESTION,
    amend::overtaken,
    last_point::{Unarchived, Vigil},
};

const ORDERS_FOR_SECRETS_AT_ONCE: usize = 32;

/// What a tenant's clients need.
#[derive(Clone, Debug, Serialize)]
pub struct Credentials {
    pub name: TenantName,
    pub secret: Secret,
    pub host: HostName,
}

impl Credentials {
    fn new(head: &Head, secret: Secret) -> Self {
        Self { name: head.descriptor().name.clone(), secret, host: head.descriptor().owner.host.clone() }
    }
}

impl Admin {
    /// The secrets that these heads' fences seal.
    pub async fn credentials(&self, heads: &[Head]) -> Result<Vec<Credentials>> {
        self.require(Power::Operate)?;
        // Tenants with the same holders can share an order.
        let holders = |at: &usize| BTreeSet::from_iter(heads[*at].descriptor().holders());
        let mut sorted = Vec::from_iter(0..heads.len());
        sorted.sort_by_cached_key(holders);
        let shares = sorted.chunk_by(|a, b| holders(a) == holders(b)).flat_map(|it| it.chunks(PAGE_HEADS));
        let orders = Vec::from_iter(shares.map(|places| self.secrets(heads, places)));
        let told = stream::iter(orders).buffer_unordered(ORDERS_FOR_SECRETS_AT_ONCE).try_concat().await?;
        let in_order = BTreeMap::from_iter(told).into_iter();
        Ok(in_order.map(|(at, secret)| Credentials::new(&heads[at], secret)).collect())
    }

    /// Of the heads at these places, which have the same holders.
    async fn secrets(&self, heads: &[Head], places: &[usize]) -> Result<Vec<(usize, Secret)>> {
        let page = Vec::from_iter(places.iter().map(|at| heads[*at].clone()));
        let deadline = self.deadline();
        loop {
            match self.order_near(&page[0], Order::Secrets(page.clone())).await {
                Ok(Outcome::Secrets(secrets)) if secrets.len() == page.len() => {
                    return Ok(places.iter().copied().zip(secrets).collect());
                }
                Ok(_) => anyhow::bail!("a host gave a reply of the wrong kind"),
                Err(setback) => deadline.retry_after(setback).await?,
            }
        }
    }

    /// Replaces the tenant's secret, which closes the connections that were made with the old one.
    pub async fn rotate_secret(&self, tenant: impl Into<Named>) -> Result<Credentials> {
        self.require(Power::Operate)?;
        let step = self.amend(self.head(tenant).await?, Change::NewSecret).await?;
        Ok(self.credentials(&[step.after]).await?.remove(0))
    }

    /// It fences even if the quota is already so, since that voids any earlier order that is still on its way.
    pub async fn set_quota(&self, tenant: impl Into<Named>, bytes: u64) -> Result<()> {
        self.require(Power::Provision)?;
        let step = self.amend(self.head(tenant).await?, Change::Quota { bytes }).await?;
        ensure!(step.after.descriptor().quota_bytes == bytes, overtaken(&step.after));
        Ok(())
    }

    /// Returns all the tenant's limits, as the change has left them.
    pub async fn set_limits(&self, tenant: impl Into<Named>, change: LimitsChange) -> Result<TenantLimits> {
        self.require(Power::Provision)?;
        self.require_level(Level::TEN).await?;
        let step = self.amend(self.head(tenant).await?, Change::Limits(change)).await?;
        let limits = step.after.descriptor().grants.limits;
        ensure!(change.applied_to(limits) == limits, overtaken(&step.after));
        Ok(limits)
    }

    /// The head of the tenant that a deletion means, or `None` if that is deleted, and its name reused.
    ///
    /// A deletion frees its name even if it fails, so its repeat must not take the name's next tenant for its own.
    pub async fn head_to_delete(&self, tenant: &Named) -> Result<Option<Head>> {
        self.require(Power::Operate)?;
        let head = self.head_unless_succeeded(tenant).await?;
        if let Some(head) = head.as_ref().filter(|it| tenant.id.is_none() && !it.is_deleted()) {
            self.require_no_namesake(head).await?;
        }
        Ok(head)
    }

    /// Deletes whichever tenant has the name. It is for tests, and is not safe to repeat.
    #[doc(hidden)]
    pub async fn delete(&self, name: &TenantName) -> Result<Vec<HostName>> {
        self.delete_with(self.last_head(name).await?, Unarchived::Await).await
    }

    /// Publishes the tombstone, and tells each holder to remove its copy. Returns the holders that could not
    /// be told, which remove theirs when they are back.
    pub async fn delete_with(&self, head: Head, unarchived: Unarchived) -> Result<Vec<HostName>> {
        self.require(Power::Operate)?;
        let name = &head.descriptor().name.clone();
        if head.is_deleted() {
            // No fence follows a tombstone, so a bar voids any creation that is still on its way.
            self.of_ledger(self.ledger.bar(self.ledger.group_of(name), head.tenant(), head.generation()))
                .await??;
            self.require_still_last(&head).await?;
            self.make_lasting(&head).await?;
        }
        let era = head.era();
        let vigil = (unarchived == Unarchived::Await).then(|| Vigil::new(self));
        let tombstone =
            if head.is_deleted() { head } else { self.amend_after(vigil, head, Change::Delete).await?.after };
        // A reinstatement deletes a tenant again before it brings back the one that had the name next.
        if tombstone.era() != era {
            self.require_not_lost(std::slice::from_ref(name)).await?;
            self.require_still_last(&tombstone).await?;
        }
        Ok(self.notify_all(tombstone.descriptor().holders(), name).await)
    }

    async fn require_still_last(&self, tombstone: &Head) -> Result<()> {
        let name = &tombstone.descriptor().name;
        ensure!(
            self.any_head(name).await?.as_ref() == Some(tombstone),
            Code::Refused.saying(format!("a new tenant has just been given the name {name}"))
        );
        Ok(())
    }

    /// Has each host read the tenant's head and act on it. Returns those that could not be told.
    pub(crate) async fn notify_all(
        &self,
        hosts: impl Iterator<Item = &HostName>,
        name: &TenantName,
    ) -> Vec<HostName> {
        let tell = async |host: &HostName| {
            let told = async { anyhow::Ok(self.notify(&self.place_of(host).await?, name).await?) };
            told.await.is_err().then(|| host.clone())
        };
        join_all(hosts.map(tell)).await.into_iter().flatten().collect()
    }

    pub(crate) async fn notify(&self, place: &Place, name: &TenantName) -> Result<(), Failure> {
        self.order(place, Order::Notice(name.clone()), QUESTION).await.map(drop)
    }
}
