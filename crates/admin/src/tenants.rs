//! A tenant's life: creation, new secrets, quotas and deletion.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use keelbox_chain::{Head, HostName, TenantId, TenantName, Version};
use keelbox_enclave::{
    Error, State,
    admin::{Change, Creation, HostReport, Order, Outcome},
};
use keelbox_seal::{Power, Secret};
use serde::Serialize;

use crate::{
    Admin, Code, Coded, Failure, ORDER, PAGE_HEADS, Place, QUESTION, Supply, recover::Unusable, seating,
};

pub const DEFAULT_QUOTA_BYTES: u64 = 16 << 30;
/// What a fleet file means if it names no number, and has as many hosts.
const USUAL_COPIES: usize = 3;
/// A new tenant goes to the emptiest of this many hosts.
const CANDIDATE_HOSTS: usize = 16;
/// Creations under way at once. They share the ledger's messages.
const CREATIONS_AT_ONCE: usize = 2048;

/// What a tenant's clients need.
#[derive(Clone, Debug, Serialize)]
pub struct Credentials {
    pub name: TenantName,
    pub secret: Secret,
    pub host: HostName,
}

/// The name was taken, and not by this call.
fn exists(name: &TenantName) -> Coded {
    Code::AlreadyExists.saying(format!(
        "the tenant {name} already exists, and may be somebody else's; a `create` that must be safe to repeat takes \
         --attempts FILE"
    ))
}

#[derive(Debug, thiserror::Error)]
#[error(
    "admin.toml is too old to say how many copies a tenant needs, and the hosts' bundles name only {0}; run `keelbox init` \
     again, and use the admin.toml that it writes"
)]
struct UnknownCopies(usize);

/// The secrets that a creator has offered. Only they tell its tenant from another creator's of the same name.
pub trait Offers: Send {
    /// With those of the same creator's other runs, which may be under way.
    fn made(&self) -> Result<Vec<Secret>>;
    /// It is called before the secret is sent anywhere.
    fn add(&mut self, secret: Secret) -> Result<()>;
    /// The secret of every try, for a creator that does not want a new one each time.
    fn fixed(&self) -> Option<Secret> {
        None
    }
}

impl Offers for Vec<Secret> {
    fn made(&self) -> Result<Vec<Secret>> {
        Ok(self.clone())
    }

    fn add(&mut self, secret: Secret) -> Result<()> {
        self.push(secret);
        Ok(())
    }
}

impl Credentials {
    fn new(head: &Head, secret: Secret) -> Self {
        Self { name: head.descriptor().name.clone(), secret, host: head.descriptor().owner.host.clone() }
    }
}

impl Admin {
    /// Creates a tenant, on `host` or a lightly loaded one, and returns once it is served.
    ///
    /// It succeeds only with a secret that this very call has made up, so of two creators of one name, one fails.
    pub async fn create(
        &self,
        name: &TenantName,
        quota_bytes: u64,
        host: Option<&HostName>,
    ) -> Result<Credentials> {
        self.create_after(&mut Vec::new(), name, quota_bytes, host).await
    }

    /// [`create`](Self::create) for a creator that may have been interrupted. A secret that it has `offered` is its own too.
    pub async fn create_after(
        &self,
        offered: &mut impl Offers,
        name: &TenantName,
        quota_bytes: u64,
        host: Option<&HostName>,
    ) -> Result<Credentials> {
        self.create_from(None, offered, name, quota_bytes, host).await
    }

    /// [`create_after`](Self::create_after) for a tenant that may start with contents. It has all of them, or is not made.
    pub async fn create_from(
        &self,
        contents: Option<&Supply<'_>>,
        offered: &mut impl Offers,
        name: &TenantName,
        quota_bytes: u64,
        host: Option<&HostName>,
    ) -> Result<Credentials> {
        self.require_not_lost(std::slice::from_ref(name)).await?;
        let place = match host {
            Some(host) => Some(self.place_of(host).await?),
            None => None,
        };
        self.create_at(contents, offered, name, quota_bytes, place.as_ref()).await
    }

    /// [`create_from`](Self::create_from) for a caller that has seen that the name is [not lost](Self::require_not_lost).
    pub async fn create_at(
        &self,
        contents: Option<&Supply<'_>>,
        offered: &mut impl Offers,
        name: &TenantName,
        quota_bytes: u64,
        place: Option<&Place>,
    ) -> Result<Credentials> {
        let is_plain = contents.is_none() && !self.takes_lost_names;
        self.require(if is_plain { Power::Provision } else { Power::Operate })?;
        let (mut deadline, mut has_copied) = (self.deadline(), contents.is_none());
        loop {
            let attempt = match self.any_head(name).await? {
                Some(head) if !head.is_deleted() => {
                    let made = offered.made()?;
                    // An unwritten tenant may be an interrupted command's, and is first seen to be served.
                    let may_look = head.version() == Version::EMPTY && self.require(Power::Operate).is_ok();
                    ensure!(!made.is_empty() || may_look, exists(name));
                    let found = self.once_served(head).await;
                    let is_ours = |found: &Credentials| {
                        made.iter().any(|secret| secret.matches(found.secret.as_str().as_bytes()))
                    };
                    ensure!(found.as_ref().map_or(true, is_ours), exists(name));
                    found
                }
                tombstone => {
                    if let Some(tombstone) = &tombstone {
                        self.of_ledger(self.ledger.unbar(tombstone)).await??;
                    }
                    // An earlier try may have made a tenant that has since been deleted, which ended its secret.
                    let secret = offered.fixed().unwrap_or_else(|| Secret::generate(&self.machine));
                    offered.add(secret.clone())?;
                    self.ask_to_create(
                        contents,
                        name,
                        tombstone.map(|it| it.tenant()),
                        &secret,
                        quota_bytes,
                        place,
                    )
                    .await
                }
            };
            // One copy may take longer than all the patience.
            if !std::mem::replace(&mut has_copied, true) {
                deadline = self.deadline();
            }
            match attempt {
                Ok(credentials) => return Ok(credentials),
                Err(error) if error.is::<UnknownCopies>() || error.is::<Unusable>() => return Err(error),
                Err(error) => match error.downcast_ref() {
                    Some(Failure::Declined(_, Error::TooLarge(_))) => return Err(error),
                    Some(Failure::Declined(_, Error::Refused(_))) if place.is_some() => return Err(error),
                    _ => deadline.retry_after(error).await?,
                },
            }
        }
    }

    async fn ask_to_create(
        &self,
        contents: Option<&Supply<'_>>,
        name: &TenantName,
        after: Option<TenantId>,
        secret: &Secret,
        quota_bytes: u64,
        place: Option<&Place>,
    ) -> Result<Credentials> {
        let (place, copies) = match (place, self.copies) {
            (Some(place), Some(copies)) => (place.clone(), copies),
            (Some(place), None) => {
                (place.clone(), *self.sampled_copies.get_or_try_init(|| self.sample_copies(name)).await?)
            }
            (None, _) => self.emptiest_host(name).await?,
        };
        // Hosts choose which bundles they keep, so those cannot prove that fewer copies are meant.
        if self.copies.is_none() && copies < USUAL_COPIES.min(self.known.len()) {
            bail!(UnknownCopies(copies));
        }
        let force = self.takes_lost_names;
        let creation =
            Creation { name: name.clone(), after, secret: secret.clone(), quota_bytes, copies, force };
        match contents {
            Some(contents) => self.send_recovery(&place, creation, contents).await?,
            None => drop(self.order(&place, Order::Create(creation), ORDER).await?),
        }
        Ok(Credentials { name: name.clone(), secret: secret.clone(), host: place.host })
    }

    async fn once_served(&self, head: Head) -> Result<Credentials> {
        let descriptor = head.descriptor();
        let report = self.report(&Place::from(&descriptor.owner)).await;
        if report.is_err() {
            // The owner may have died before its mirrors heard of the tenant.
            self.notify_all(descriptor.mirrors.iter(), &descriptor.name).await;
        }
        let report = report?;
        let served = report.tenants.iter().any(|it| it.name == descriptor.name && it.state == State::Serving);
        ensure!(served, "{} is not serving the tenant yet", descriptor.owner.host);
        Ok(self.credentials(&[head]).await?.remove(0))
    }

    /// The hosts that suit a tenant and answer, each with its report.
    async fn candidates(&self, name: &TenantName) -> Result<Vec<(Place, HostReport)>> {
        let hosts = self.live_hosts().await?;
        let ask = async |place: &Place| Some((place.clone(), self.report(place).await.ok()?));
        let (group, groups) = (self.ledger.group_of(name), self.ledger.groups());
        let candidates =
            seating::candidates(group, groups, hosts.len(), CANDIDATE_HOSTS, self.random_number());
        let answered: Vec<_> =
            join_all(candidates.into_iter().map(|at| ask(&hosts[at]))).await.into_iter().flatten().collect();
        ensure!(!answered.is_empty(), "no host is running");
        Ok(answered)
    }

    async fn sample_copies(&self, name: &TenantName) -> Result<usize> {
        Ok(self.wanted_copies(self.candidates(name).await?.iter().map(|(_, report)| report)))
    }

    /// A host with an old bundle, or at its limit of tenants, is chosen last, and then says why it will not do.
    async fn emptiest_host(&self, name: &TenantName) -> Result<(Place, usize)> {
        let candidates = self.candidates(name).await?;
        let copies = self.wanted_copies(candidates.iter().map(|(_, report)| report));
        let best = candidates
            .into_iter()
            .min_by_key(|(_, report)| (report.copies < copies, !report.has_capacity, report.tenants.len()));
        Ok((best.expect("some host has answered").0, copies))
    }

    /// Creates tenants, each on its host, and calls `progress` after each. Those that exist are kept.
    pub async fn create_many(
        &self,
        tenants: &[(TenantName, Place)],
        quota_bytes: u64,
        progress: impl Fn(),
    ) -> Result<()> {
        // Mirrors are picked among the hosts that the ledger has heard from.
        let deadline = self.deadline();
        loop {
            let heard = self.of_ledger(self.ledger.hosts()).await?;
            let heard: BTreeSet<_> = heard.iter().map(|info| &info.owner.host).collect();
            match tenants.iter().find(|(_, place)| !heard.contains(&place.host)) {
                Some((_, place)) => deadline.retry_after(format!("{} is not running", place.host)).await?,
                None => break,
            }
        }
        self.require_not_lost(&tenants.iter().map(|(name, _)| name.clone()).collect::<Vec<_>>()).await?;
        let create = async |(name, place): &(TenantName, Place)| {
            let created = self.create_at(None, &mut Vec::new(), name, quota_bytes, Some(place)).await;
            progress();
            match created {
                Err(error) if Code::of(&error) != Code::AlreadyExists => {
                    Err(error.context(format!("cannot create {name}")))
                }
                _ => Ok(()),
            }
        };
        stream::iter(tenants).map(create).buffer_unordered(CREATIONS_AT_ONCE).try_collect().await
    }

    /// The secrets that these heads' fences seal.
    pub async fn credentials(&self, heads: &[Head]) -> Result<Vec<Credentials>> {
        self.require(Power::Operate)?;
        let mut all = Vec::new();
        for page in heads.chunks(PAGE_HEADS) {
            let deadline = self.deadline();
            let secrets = loop {
                match self.order_any(Order::Secrets(page.to_vec())).await {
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
        let head = self.head(name).await?;
        let old = head.descriptor().sealed_secret.clone();
        let head = self.amend(head, Change::NewSecret, |head| head.descriptor().sealed_secret != old).await?;
        Ok(self.credentials(&[head]).await?.remove(0))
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
                "a new tenant has just been given the name {name}"
            );
        }
        let tombstone = self.amend(head, Change::Delete, Head::is_deleted).await?;
        Ok(self.notify_all(tombstone.descriptor().holders(), name).await)
    }

    /// Has each host read the tenant's head and act on it. Returns those that could not be told.
    async fn notify_all(&self, hosts: impl Iterator<Item = &HostName>, name: &TenantName) -> Vec<HostName> {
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
            head = next.with_context(|| {
                Code::NoSuchTenant.saying(format!("the tenant {name} has been deleted, and its name reused"))
            })?;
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
