//! Changes to a tenant: new secrets, quotas and deletion.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use keelbox_chain::{Head, HostName, Lineage, TenantName};
use keelbox_enclave::admin::{Change, Order, Outcome};
use keelbox_seal::{Power, Secret};
use serde::Serialize;

use crate::{
    Admin, Code, Failure, ORDER, PAGE_HEADS, Place, QUESTION,
    rewind::{LEDGER_WENT_BACK, WENT_BACK_ADVICE},
};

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
        let mut all = Vec::new();
        for page in heads.chunks(PAGE_HEADS) {
            let deadline = self.deadline();
            let secrets = loop {
                match self.order_near(&page[0], Order::Secrets(page.to_vec())).await {
                    Ok(Outcome::Secrets(secrets)) if secrets.len() == page.len() => break secrets,
                    Ok(_) => anyhow::bail!("a host gave a reply of the wrong kind"),
                    Err(setback) => deadline.retry_after(setback).await?,
                }
            };
            all.extend(page.iter().zip(secrets).map(|(head, secret)| Credentials::new(head, secret)));
        }
        Ok(all)
    }

    /// Replaces the tenant's secret, which closes the connections that were made with the old one.
    pub async fn rotate_secret(&self, name: &TenantName) -> Result<Credentials> {
        self.require(Power::Operate)?;
        let mut head = self.head(name).await?;
        loop {
            let (old, era) = (head.descriptor().sealed_secret.clone(), head.era());
            head = self.amend(head, Change::NewSecret, |head| head.descriptor().sealed_secret != old).await?;
            // A reinstatement can change the secret too, to one that is already out.
            if head.era() == era {
                return Ok(self.credentials(&[head]).await?.remove(0));
            }
        }
    }

    /// It fences even if the quota is already so, since that voids any earlier order that is still on its way.
    pub async fn set_quota(&self, name: &TenantName, bytes: u64) -> Result<()> {
        self.require(Power::Provision)?;
        let head = self.head(name).await?;
        let found = head.generation();
        let done = |head: &Head| {
            head.generation() != found && !head.is_deleted() && head.descriptor().quota_bytes == bytes
        };
        self.amend(head, Change::Quota { bytes }, done).await.map(drop)
    }

    /// Publishes the tombstone, and tells each holder to remove its copy. Returns the holders that could not
    /// be told, which remove theirs when they are back.
    pub async fn delete(&self, name: &TenantName) -> Result<Vec<HostName>> {
        self.require(Power::Operate)?;
        let head = self.last_head(name).await?;
        if head.is_deleted() {
            // No fence follows a tombstone, so a bar voids any creation that is still on its way.
            self.of_ledger(self.ledger.bar(self.ledger.group_of(name), head.tenant(), head.generation()))
                .await??;
            ensure!(
                self.any_head(name).await?.as_ref() == Some(&head),
                Code::Refused.saying(format!("a new tenant has just been given the name {name}"))
            );
        }
        let tombstone = self.amend(head, Change::Delete, Head::is_deleted).await?;
        Ok(self.notify_all(tombstone.descriptor().holders(), name).await)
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

    /// Has `change` fenced, by the owner if it will and else from outside, until the head is `done`.
    pub(crate) async fn amend(
        &self,
        mut head: Head,
        change: Change,
        done: impl Fn(&Head) -> bool,
    ) -> Result<Head> {
        let (deadline, name, tenant) = (self.deadline(), head.descriptor().name.clone(), head.tenant());
        let mut from_outside = false;
        while !done(&head) {
            ensure!(
                !head.is_deleted(),
                Code::NoSuchTenant.saying(format!("the tenant {name} has been deleted"))
            );
            let (generation, owner) = (head.generation(), Place::from(&head.descriptor().owner));
            let order = Order::Amend { name: name.clone(), generation, change: change.clone(), from_outside };
            let outcome = if from_outside {
                self.require_undisputed(&head).await?;
                let outcome = self.order_any(order).await;
                // An idle owner would not learn of the fence until its next request.
                let _ = self.notify(&owner, &name).await;
                outcome
            } else {
                self.order(&owner, order, ORDER).await.map_err(Into::into)
            };
            let next = self.any_head(&name).await?.filter(|next| next.tenant() == tenant);
            if next.is_none() {
                self.require_not_lost(std::slice::from_ref(&name)).await?;
            }
            let next = next.with_context(|| {
                Code::NoSuchTenant.saying(format!("the tenant {name} has been deleted, and its name reused"))
            })?;
            // An older head can look like the result. Only a reinstatement may leave a fence behind.
            ensure!(
                next.era() > head.era() || Lineage::of(&next).has(&head.fence) != Some(false),
                "{LEDGER_WENT_BACK}, so {name} may or may not have been changed\n{WENT_BACK_ADVICE}"
            );
            head = next;
            if !done(&head) {
                // A newer generation shows an owner at work, which gets the next try.
                from_outside = head.generation() == generation;
                deadline
                    .retry_after(outcome.err().map_or("the head has moved".into(), |e| e.to_string()))
                    .await?;
            }
        }
        Ok(head)
    }
}
