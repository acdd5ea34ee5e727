//! Creating a tenant, and telling one's own from another creator's of the same name.
//!
//! A creation's reply can be lost. Its creator then knows the tenant by a secret that it has offered, or, if it has kept
//! nothing, by the mark that its idempotency key has left in the tenant's fences.

use std::{collections::BTreeSet, str::FromStr};

use anyhow::{Result, bail, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, future::OptionFuture, stream};
use keelbox_chain::{Digest, Head, HostName, TenantId, TenantLimits, TenantName, Version};
use keelbox_enclave::{
    Error,
    admin::{Creation, Order, Outcome, Recall, RequestId},
};
use keelbox_machine::level::Level;
use keelbox_seal::{Power, Secret};
use serde::Serialize;

use crate::{
    Admin, Code, Coded, Credentials, Failure, ORDER, Place, QUESTION, Supply, caller,
    canvass::Canvass,
    odd_reply,
    recover::{GoneSilent, Unusable},
};

pub const DEFAULT_QUOTA_BYTES: u64 = 16 << 30;
/// What a fleet file means if it names no number, and has as many hosts.
const USUAL_COPIES: usize = 3;
/// Creations under way at once. They share the ledger's messages.
const CREATIONS_AT_ONCE: usize = 2048;
const MAX_KEY_BYTES: usize = 255;

/// A creator's own name for one request, which it gives again with each repeat.
#[derive(Clone, Debug)]
pub struct IdempotencyKey(String);

impl FromStr for IdempotencyKey {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        // Some HTTP libraries send it in quotes.
        let key = text.trim().strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(text.trim());
        ensure!(
            (1..=MAX_KEY_BYTES).contains(&key.len()) && key.bytes().all(|byte| matches!(byte, b' '..=b'~')),
            "an idempotency key is 1 to {MAX_KEY_BYTES} printable ASCII characters, such as a UUID"
        );
        Ok(Self(key.into()))
    }
}

impl IdempotencyKey {
    /// For a recovery, which has these further fields. No caller's own key has a line break, so no clone's equals it.
    /// Fences keep a digest of this, so it can never change.
    pub fn of_a_recovery(self, at: Option<&str>, id: Option<TenantId>) -> Self {
        Self(format!(
            "{}\n{}\n{}",
            self.0,
            id.map(|it| it.to_string()).unwrap_or_default(),
            at.unwrap_or_default()
        ))
    }
}

/// A request for a tenant.
pub struct NewTenant {
    pub name: TenantName,
    /// By default the source's, or [`DEFAULT_QUOTA_BYTES`].
    pub quota_bytes: Option<u64>,
    /// Only for a tenant with no source. Any other has its source's.
    pub limits: TenantLimits,
    /// By default a lightly loaded one.
    pub host: Option<HostName>,
    pub key: Option<IdempotencyKey>,
    /// The tenant that its contents are from.
    pub source: Option<Head>,
}

impl NewTenant {
    pub fn plain(name: &TenantName, quota_bytes: u64, host: Option<&HostName>) -> Self {
        Self {
            name: name.clone(),
            quota_bytes: Some(quota_bytes),
            limits: TenantLimits::default(),
            host: host.cloned(),
            key: None,
            source: None,
        }
    }

    /// The same key with other fields is another request. Fences keep a digest of this, so it can never change.
    fn id(&self, source: Option<impl Serialize>) -> Option<RequestId> {
        let IdempotencyKey(key) = self.key.as_ref()?;
        let mut fields = postcard::to_stdvec(&(key, &self.name, self.quota_bytes, &self.host, source));
        if !self.limits.is_empty() {
            fields = fields.and_then(|fields| postcard::to_extend(&self.limits, fields));
        }
        Some(RequestId(Digest::of(&fields.expect("the fields serialise"))))
    }

    /// The id that releases before 0.8.0 left in a clone's fences, and today's, which outlasts a reuse of the source's name.
    fn ids(&self) -> [Option<RequestId>; 2] {
        let source = self.source.as_ref();
        [self.id(source.map(Head::tenant)), self.id(source.map(|it| &it.descriptor().name))]
    }

    /// The name was taken, and not by this request.
    fn exists(&self) -> Coded {
        let advice = match self.key {
            Some(_) => "it was not made by this administrator with this idempotency key and these fields",
            None => "a request that must be safe to repeat takes an idempotency key",
        };
        let name = &self.name;
        Code::AlreadyExists
            .saying(format!("the tenant {name} already exists, and may be somebody else's; {advice}"))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Created {
    pub name: TenantName,
    /// `None` only for a repeat with an idempotency key, if the secret has been rotated since, or
    /// [too long](RequestId::GIVES_SECRET_FOR) has passed.
    pub secret: Option<Secret>,
    pub host: HostName,
}

impl From<Credentials> for Created {
    fn from(Credentials { name, secret, host }: Credentials) -> Self {
        Self { name, secret: Some(secret), host }
    }
}

impl Created {
    fn without_key(self) -> Credentials {
        let secret = self.secret.expect("with no key, only its secret shows a tenant to be ours");
        Credentials { name: self.name, secret, host: self.host }
    }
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
        let new = NewTenant::plain(name, quota_bytes, host);
        self.make(None, &mut Vec::new(), &new).await.map(Created::without_key)
    }

    /// [`create`](Self::create) for a creator that may have been interrupted. A tenant is its own too if it has a secret that
    /// was `offered`, or was made with the same key. It has all of the `contents`, or is not made. This returns only once
    /// the tenant takes writes.
    pub async fn create_from(
        &self,
        contents: Option<&Supply<'_>>,
        offered: &mut impl Offers,
        new: &NewTenant,
    ) -> Result<Created> {
        let (created, deadline) = (self.make(contents, offered, new).await?, self.deadline());
        // For any other request, the host has waited.
        if contents.is_none() && new.key.is_none() {
            let creator = Creator { admin: self, new, contents, place: None };
            let secrets = Vec::from_iter(created.secret.clone());
            while let Some(head) = self.any_head(&new.name).await?.filter(|it| !it.is_deleted())
                && let Err(setback) = creator.once_served(&head, secrets.clone()).await
            {
                deadline.retry_after(setback).await?;
            }
        }
        Ok(created)
    }

    async fn make(
        &self,
        contents: Option<&Supply<'_>>,
        offered: &mut impl Offers,
        new: &NewTenant,
    ) -> Result<Created> {
        self.require_power_to_create(contents)?;
        if !new.limits.is_empty() {
            self.require_level(Level::TEN).await?;
        }
        let canvass = self.canvass(&new.name);
        let place = OptionFuture::from(new.host.as_ref().map(|host| self.open_place_of(host))).map(Ok);
        let ((), place, head) =
            tokio::try_join!(biased; canvass.require_not_lost(), place, self.any_head(&new.name))?;
        // A repeat needs no host, and the one that it names may have been retired since.
        let place = place.filter(|_| !self.has_made(new, head.as_ref())).transpose()?;
        Creator { admin: self, new, contents, place: place.as_ref() }.run(offered, head, Some(canvass)).await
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
        self.require_power_to_create(contents)?;
        let creator =
            Creator { admin: self, new: &NewTenant::plain(name, quota_bytes, None), contents, place };
        creator.run(offered, self.any_head(name).await?, None).await.map(Created::without_key)
    }

    /// Whether an earlier request with this key and these fields made the name's last tenant. A repeat then needs no contents.
    pub async fn has_carried_out(&self, new: &NewTenant) -> Result<bool> {
        Ok(new.key.is_some() && self.has_made(new, self.any_head(&new.name).await?.as_ref()))
    }

    /// The id under which the request has made this tenant, if it has.
    fn id_that_made(&self, new: &NewTenant, head: &Head) -> Option<RequestId> {
        new.ids().into_iter().flatten().find(|id| id.has_made(head, &self.identity.peer.name))
    }

    fn has_made(&self, new: &NewTenant, head: Option<&Head>) -> bool {
        head.is_some_and(|head| self.id_that_made(new, head).is_some())
    }

    /// Whether the request has made any of the tenants that have had the name.
    async fn has_ever_made(&self, new: &NewTenant) -> Result<bool> {
        let marks =
            BTreeSet::from_iter(new.ids().iter().flatten().map(|id| id.mark(&self.identity.peer.name)));
        for mark in marks {
            if self.of_ledger(self.ledger.has_origin(&new.name, mark)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn require_power_to_create(&self, contents: Option<&Supply<'_>>) -> Result<()> {
        let is_plain = contents.is_none() && !self.takes_lost_names;
        self.require(if is_plain { Power::Provision } else { Power::Operate })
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
}

/// One request's tries.
struct Creator<'a, 's> {
    admin: &'a Admin,
    new: &'a NewTenant,
    contents: Option<&'a Supply<'s>>,
    place: Option<&'a Place>,
}

impl Creator<'_, '_> {
    /// `head` and `canvass` are for the first try.
    async fn run(
        &self,
        offered: &mut impl Offers,
        mut head: Option<Head>,
        mut canvass: Option<Canvass<'_>>,
    ) -> Result<Created> {
        let (&Self { admin, new, .. }, name) = (self, &self.new.name);
        let (mut deadline, mut has_copied) = (admin.deadline(), self.contents.is_none());
        let mut is_in_doubt = false;
        loop {
            let has_mark = admin.has_made(new, head.as_ref());
            let attempt = match (head, canvass.take()) {
                (Some(head), _) if !head.is_deleted() => {
                    let made = offered.made()?;
                    // An unwritten tenant may be an interrupted command's, and is first seen to be served.
                    let may_be_left = new.key.is_none() && head.version() == Version::EMPTY;
                    ensure!(has_mark || !made.is_empty() || may_be_left, new.exists());
                    let secret = self.once_served(&head, made).await;
                    ensure!(has_mark || !matches!(secret, Ok(None)), new.exists());
                    secret.map(|secret| (secret, head.descriptor().owner.host.clone()))
                }
                (tombstone, canvass) => {
                    if has_mark || (tombstone.is_some() && admin.has_ever_made(new).await?) {
                        // Another try may have made it since the tombstone was read.
                        head = admin.any_head(name).await?.filter(|it| !it.is_deleted());
                        ensure!(
                            admin.has_made(new, head.as_ref()),
                            Code::Refused.saying(format!(
                                "this idempotency key made {name}, which has since been deleted; a new tenant needs a new key"
                            ))
                        );
                        continue;
                    }
                    // A tenant that is recovered under its own name passes to no stranger.
                    let is_source = |it: &&Head| new.source.as_ref().map(Head::tenant) == Some(it.tenant());
                    if let Some(tombstone) = tombstone.as_ref().filter(|it| !is_source(it))
                        && let Some(setback) = admin.hold_on_name(tombstone).await?
                    {
                        deadline.retry_after(setback).await?;
                        head = admin.any_head(name).await?;
                        continue;
                    }
                    caller::require_present()?;
                    if let Some(tombstone) = &tombstone {
                        admin.of_ledger(admin.ledger.unbar(tombstone)).await??;
                    }
                    // An earlier try may have made a tenant that has since been deleted, which ended its secret.
                    let secret = offered.fixed().unwrap_or_else(|| Secret::generate(&admin.machine));
                    offered.add(secret.clone())?;
                    self.ask(tombstone, &secret, canvass).await.map(|host| (Some(secret), host))
                }
            };
            // One copy may take longer than all the patience.
            if !std::mem::replace(&mut has_copied, true) {
                deadline = admin.deadline();
            }
            match attempt {
                Ok((secret, host)) => return Ok(Created { name: name.clone(), secret, host }),
                Err(error) if !self.is_final(&error) => {
                    is_in_doubt |= leaves_doubt(&error);
                    deadline.retry_after(error).await?
                }
                Err(error) if !is_in_doubt => return Err(error),
                Err(_) => deadline.retry_after(format!("an unanswered try may still make {name}")).await?,
            }
            head = admin.any_head(name).await?;
        }
    }

    /// Whether another try would fail in the same way.
    fn is_final(&self, error: &anyhow::Error) -> bool {
        match error.downcast_ref() {
            Some(Failure::Declined(_, Error::TooLarge(_))) => true,
            Some(Failure::Declined(_, Error::Refused(_))) if self.place.is_some() => true,
            _ => error.is::<UnknownCopies>() || error.is::<Unusable>(),
        }
    }

    async fn ask(
        &self,
        tombstone: Option<Head>,
        secret: &Secret,
        canvass: Option<Canvass<'_>>,
    ) -> Result<HostName> {
        let &Self { admin, new, .. } = self;
        let canvass = || canvass.unwrap_or_else(|| admin.canvass(&new.name));
        // It lives until the host has answered.
        let chosen;
        let (place, copies) = match (self.place, admin.copies()) {
            (Some(place), Some(copies)) => (place.clone(), copies),
            (Some(place), None) => {
                let sample = async || canvass().candidates().await.map(|(_, copies)| copies);
                (place.clone(), *admin.sampled_copies.get_or_try_init(sample).await?)
            }
            (None, _) => {
                chosen = canvass().emptiest_host().await?;
                (chosen.0.place.clone(), chosen.1)
            }
        };
        // Hosts choose which bundles they keep, so those cannot prove that fewer copies are meant.
        if admin.copies().is_none() && copies < USUAL_COPIES.min(admin.known.len()) {
            bail!(UnknownCopies(copies));
        }
        let usual_bytes = new.source.as_ref().map_or(DEFAULT_QUOTA_BYTES, |it| it.descriptor().quota_bytes);
        let creation = Creation {
            name: new.name.clone(),
            after: tombstone.map(|it| it.tenant()),
            secret: secret.clone(),
            quota_bytes: new.quota_bytes.unwrap_or(usual_bytes),
            copies,
            force: admin.takes_lost_names,
        };
        let sent = self.send(&place, creation).await;
        if sent.as_ref().is_err_and(|error| Code::of(error) == Code::Refused) {
            admin.compare_copies(&place, None).await;
            ensure!(admin.copies().is_none_or(|now| now >= copies), "the fleet now keeps fewer copies");
            // Another will do in place of a host that was only chosen, and has been drained since.
            if self.place.is_none()
                && let Err(closed) = admin.open_place_of(&place.host).await
            {
                bail!("{closed:#}");
            }
        }
        sent.map(|()| place.host)
    }

    async fn send(&self, place: &Place, creation: Creation) -> Result<()> {
        let [_, id] = self.new.ids();
        let order = match (self.contents, id) {
            (Some(contents), id) => return self.admin.send_recovery(place, creation, id, contents).await,
            (None, id) if !self.new.limits.is_empty() => Order::CreateLimited(creation, id, self.new.limits),
            (None, Some(id)) => Order::CreateOnce(creation, id),
            (None, None) => Order::Create(creation),
        };
        self.admin.order(place, order, ORDER).await?;
        Ok(())
    }

    /// Fails until the tenant is served. It then gives the secret, if that was `offered` or came with this very request.
    async fn once_served(&self, head: &Head, offered: Vec<Secret>) -> Result<Option<Secret>> {
        let (admin, descriptor) = (self.admin, head.descriptor());
        let (name, owner) = (&descriptor.name, Place::from(&descriptor.owner));
        let order = Order::Recall(Recall {
            head: head.clone(),
            request: admin.id_that_made(self.new, head),
            offered,
        });
        let outcome = admin.order(&owner, order, QUESTION).await;
        if let Err(Failure::Silent(..)) = outcome {
            // The owner may have died before its mirrors heard of the tenant.
            admin.notify_all(descriptor.mirrors.iter(), name).await;
        }
        match outcome? {
            Outcome::Secrets(mut secrets) => Ok(secrets.pop()),
            _ => Err(odd_reply(&owner)),
        }
    }
}

/// Whether the try that ended with `error` may yet make the tenant.
pub(crate) fn leaves_doubt(error: &anyhow::Error) -> bool {
    error.is::<GoneSilent>()
        || matches!(error.downcast_ref(), Some(Failure::Silent(..) | Failure::Declined(_, Error::Unknown(_))))
}

#[test]
fn a_request_keeps_its_mark_in_every_release() {
    let key = Some(" \"order-17\"\n".parse().unwrap());
    let new = NewTenant { key, ..NewTenant::plain(&"acme".parse().unwrap(), 1 << 30, None) };
    assert_eq!(
        new.ids().map(|id| id.unwrap().mark("signups").to_string()),
        ["b8f58401d688eb8e2601ea7b3d28862446040cd996fd28b927438d2a3598a15a"; 2]
    );
}
