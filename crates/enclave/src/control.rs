//! Orders that change who serves a tenant, or its descriptor. Each takes effect through a fence.
//!
//! An order goes on when its future is dropped, and waits for the ledger however long that takes. After an
//! error or a time-out, the head says what happened.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_chain::{
    Descriptor, Digest, FenceKind, Grants, Head, HostName, Label, Origin, Record, TenantId, TenantLimits,
    TenantName, Version,
};
use keelbox_machine::level::Level;
use keelbox_region::{Error as RegionError, Extent, Folder, Hold};
use keelbox_seal::{NewKeys, Secret};
use tokio::{
    sync::{OwnedRwLockWriteGuard, oneshot},
    time::Instant,
};

use crate::{
    Enclave, Error, Tenant,
    chores::contained,
    lifecycle::{Answer, Order, Purpose},
    phase::Phase,
    serving::Serving,
};

/// About how long a commit takes to seal.
const SEALING: Duration = Duration::from_millis(1);
/// A tenant whose writes are held up is copied as it is after this.
const SETTLING: Duration = Duration::from_secs(1);
/// How long a tenant's uploads get to finish before it is handed over. Its new ones wait meanwhile.
const LAST_UPLOADS: Duration = Duration::from_secs(1);

/// A drained tenant, waiting for another host to take it. Dropping this resumes it, if it is still ours.
pub struct Released {
    /// The end of the chain, which no anchor of this enclave moves while this is held.
    pub head: Head,
    outcome: oneshot::Sender<Head>,
    /// New uploads keep their bodies unread, and so can follow the tenant.
    _no_uploads: Option<OwnedRwLockWriteGuard<()>>,
}

impl Released {
    /// The new owner has fenced, so clients can be sent to it at once.
    pub fn taken(self, head: Head) {
        let _ = self.outcome.send(head);
    }
}

/// A version. Its generation keeps its segments while this lives; a later one may not.
pub struct Pinned {
    pub head: Head,
    /// The head's, or a later one that is not yet anchored.
    pub version: Version,
    pub folder: Folder,
    /// A segment that is in no folder, and that a copy needs too.
    pub aside: Option<keelbox_region::Chunk>,
    serving: Arc<Serving>,
    _hold: Hold,
}

impl Pinned {
    /// `is_settled` says that the version has all that its owner knows.
    fn new(serving: Arc<Serving>, head: Head, version: Version, is_settled: bool, _hold: Hold) -> Self {
        let (folder, is_due) =
            (serving.folder.clone(), !is_settled && serving.env.machine.levels.allow(Level::TEN));
        let known = serving.access.settler.lock().as_ref().filter(|_| is_due).and_then(|it| (it.known)());
        let aside = known.map(|it| folder.seal_aside(serving.generation.number, &version, &it));
        Self { head, version, folder, aside, serving, _hold }
    }

    /// All that a copy needs, given what the version does.
    pub fn with_aside(&self, mut needs: Vec<Extent>) -> Vec<Extent> {
        needs.extend(self.aside.iter().map(|it| Extent { segment: it.segment, len: it.end() }));
        needs
    }

    /// Deals with a failed read of the folder. `Ok` means that it is healed, and can be read again.
    pub async fn recover(&self, error: RegionError) -> Result<(), Error> {
        let (serving, env) = (&self.serving, &self.serving.env);
        let RegionError::Mismatch(mismatch) = &error else {
            return Err(env.disk_error(self.folder.name(), error));
        };
        if env.mirrors.heal(&self.head, &self.folder, mismatch).await.is_ok() {
            return Ok(());
        }
        // The bad block may be a dead one, which no copy need have. A later version is then without it.
        let (region, segment) = (serving.region.clone(), mismatch.wants[0].segment);
        match env.machine.blocking(move || contained(|| region.condemn(segment))).await {
            Ok(()) => serving.published.notify_one(),
            Err(live) => serving.recover(live).await?,
        }
        Err(Error::TryAgain(format!("the owner's copy is being repaired: {error}")))
    }
}

impl Tenant {
    /// A lifetime's start is at first only in this process's memory, and a copy without it would start it later. So this has
    /// the starts stored. While the result is held, each new lifetime is stored with its start. It also says whether they
    /// could be stored.
    async fn settle_for_copy(&self) -> Result<(Arc<()>, bool), Error> {
        let serving = self.serving().await?;
        let takes_writes = serving.would_publish() && serving.obstacle().is_none();
        let (copy, patience) =
            (serving.copies.clone(), if takes_writes { serving.env.limits.stall } else { SETTLING });
        let is_done = tokio::time::timeout(patience, serving.access.settle()).await.is_ok();
        Ok((copy, is_done && takes_writes && serving.would_publish() && serving.obstacle().is_none()))
    }

    /// Takes no writes for `span`.
    pub async fn hold_for_deletion(&self, span: Duration) -> Result<(), Error> {
        let serving = self.serving().await?;
        let _copy = if serving.obstacle().is_none() { Some(self.settle_for_copy().await?) } else { None };
        serving.held_for_deletion.store((serving.began.elapsed() + span).as_millis() as u64, Relaxed);
        Ok(())
    }

    /// Whether all its writes are anchored, and that hold keeps its head where it is for another `span`.
    pub fn rests_for_deletion(&self, span: Duration) -> bool {
        let Phase::Serving(serving) = self.0.phase.borrow().clone() else { return false };
        serving.is_held_for_deletion(span) && serving.comes_to_rest(Instant::now() + span)
    }

    /// Holds on to the newest sealed version, and gives what it needs. It need not be anchored.
    pub async fn pin_newest(&self) -> Result<(Pinned, Vec<Extent>), Error> {
        let (_copy, is_settled) = self.settle_for_copy().await?;
        loop {
            let serving = self.serving().await?;
            let head = serving.head.lock().clone();
            if let Some((version, needs, hold)) = serving.region.hold_newest() {
                let pinned = Pinned::new(serving, head, version, is_settled, hold);
                let needs = pinned.with_aside(needs);
                return Ok((pinned, needs));
            }
            tokio::time::sleep(SEALING).await;
        }
    }
}

impl Enclave {
    /// Creates a tenant that this host owns, and serves it. Its key is made here and never leaves unsealed.
    /// It does not take the name of a tenant that the ledger is known to have lost.
    pub async fn create(
        &self,
        name: &TenantName,
        secret: &Secret,
        quota_bytes: u64,
        mirrors: Vec<HostName>,
    ) -> Result<Head, Error> {
        self.env.require_not_lost(name).await?;
        let last = self.env.ledger.head(name).await;
        if let Some(tombstone) = last.as_ref().filter(|head| head.is_deleted()) {
            self.env.ledger.unbar(tombstone).await.map_err(Error::try_again)?;
        }
        let creation = self
            .new_tenant(name, secret, (quota_bytes, TenantLimits::default()), mirrors, None, None)
            .await?;
        self.publish_after(last.map(|head| head.tenant()), name, creation).await
    }

    /// A creation that has yet to be published. `mark` is [its request's](crate::admin::RequestId::mark).
    pub async fn new_tenant(
        &self,
        name: &TenantName,
        secret: &Secret,
        (quota_bytes, limits): (u64, TenantLimits),
        mirrors: Vec<HostName>,
        asked_by: Option<&Label>,
        mark: Option<Digest>,
    ) -> Result<Record, Error> {
        let (machine, keys) = (&self.env.machine, &self.env.keys);
        let heard = self.env.ledger.heard_time(self.env.ledger.group_of(name)).get();
        let id = TenantId::dated(machine.random(), heard.as_millis());
        // Not the level in force, which a host can hold down by never marking its disk.
        let may_box = machine.levels.standing().needed() >= Level::TEN;
        let NewKeys { key, sealed_key, sealed_secret } = keys.new_tenant(machine, id, name, secret, may_box);
        let signing = key.signing_key();
        let origin = mark.map(|request| Origin { request, first_secret: Digest::of(&sealed_secret) });
        let mut descriptor = Descriptor {
            name: name.clone(),
            sealed_key,
            sealed_secret,
            public_key: signing.public_key(),
            quota_bytes,
            owner: self.env.me.clone(),
            mirrors,
            former: Vec::new(),
            placement: Default::default(),
            grants: Grants { limits, ..Grants::default() },
            origin,
        };
        self.env.box_for_first_holders((id, &key), &mut descriptor).await?;
        Ok(self.env.stamped(
            Record::create(id, descriptor, machine.random(), &signing),
            None,
            asked_by,
            &signing,
        ))
    }

    /// [`publish`](Self::publish) for a creation, which lands only if `after` is still the last tenant to have had the name.
    pub async fn publish_after(
        &self,
        after: Option<TenantId>,
        name: &TenantName,
        fence: Record,
    ) -> Result<Head, Error> {
        self.ask(name, |answer| Order::Publish { fence, after, answer }).await
    }

    /// Appends exactly this fence, which names this enclave, once its version opens whole; then serves it.
    pub async fn publish(&self, name: &TenantName, fence: Record) -> Result<Head, Error> {
        self.publish_after(None, name, fence).await
    }

    /// As the owner: drains, fences with the descriptor as `edit` leaves it, and serves on, unless `kind` is a
    /// tombstone. `edit` may run several times, and stops the change by failing.
    pub async fn amend(
        &self,
        name: &TenantName,
        kind: FenceKind,
        edit: impl Fn(&Head, &mut Descriptor) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Result<Head, Error> {
        self.amend_for(None, name, kind, edit).await
    }

    /// [`amend`](Self::amend), with a fence that names the administrator that asked for it.
    pub async fn amend_for(
        &self,
        asked_by: Option<&Label>,
        name: &TenantName,
        kind: FenceKind,
        edit: impl Fn(&Head, &mut Descriptor) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Result<Head, Error> {
        let purpose = Purpose { kind, asked_by: asked_by.cloned() };
        self.ask(name, |answer| Order::Fence {
            purpose,
            claim: false,
            newest: None,
            edit: Box::new(edit),
            answer,
        })
        .await
    }

    /// Takes a tenant from whoever owns it: verifies, heals if need be, fences and serves. `edit` sees each
    /// head before it is fenced, and a descriptor that already names this enclave; it stops the claim by failing.
    /// If this enclave is the owner, it does not drain: writes that are still waiting for a mirror are turned down.
    /// The `newest` head, if the caller has just read it, saves a trip to the ledger.
    pub async fn claim(
        &self,
        name: &TenantName,
        newest: Option<Head>,
        edit: impl Fn(&Head, &mut Descriptor) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Result<Head, Error> {
        self.claim_for(None, name, newest, edit).await
    }

    /// [`claim`](Self::claim), with a fence that names the administrator that asked for it.
    pub async fn claim_for(
        &self,
        asked_by: Option<&Label>,
        name: &TenantName,
        newest: Option<Head>,
        edit: impl Fn(&Head, &mut Descriptor) -> Result<(), Error> + Send + Sync + 'static,
    ) -> Result<Head, Error> {
        let purpose = Purpose { kind: FenceKind::Boot, asked_by: asked_by.cloned() };
        self.ask(name, |answer| Order::Fence { purpose, claim: true, newest, edit: Box::new(edit), answer })
            .await
    }

    /// As a holder that is about to be handed a tenant: does now any long reading that its claim would have to do.
    pub async fn prepare(&self, name: &TenantName, tenant: TenantId) -> Result<(), Error> {
        let entry = self.entry(name).0;
        if entry.is_unproven.load(Relaxed) {
            if !self.env.mirrors.read_through(tenant).await {
                return Err(Error::try_again("its copy does not read back"));
            }
            entry.is_unproven.store(false, Relaxed);
        }
        Ok(())
    }

    /// As the owner: drains, so that another host's fence finds a gap in the chain. Short uploads end first, unless this host
    /// is stopping and so has no time for them.
    pub async fn release(&self, name: &TenantName) -> Result<Released, Error> {
        let patience = if self.env.leaving.is_cancelled() { Duration::ZERO } else { LAST_UPLOADS };
        let uploads = self.entry(name).0.uploads.clone();
        let _no_uploads = tokio::time::timeout(patience, uploads.write_owned()).await.ok();
        let (tell, outcome) = oneshot::channel();
        let head = self.ask(name, |answer| Order::Release { answer, outcome }).await?;
        Ok(Released { head, outcome: tell, _no_uploads })
    }

    /// Holds on to a version that has every write acknowledged before this call.
    pub async fn pin(&self, name: &TenantName) -> Result<Pinned, Error> {
        let tenant = self.tenant(name).await?;
        let (_copy, is_settled) = tenant.settle_for_copy().await?;
        let serving = tenant.serving().await?;
        let confirmed = tenant.session_without_seat().await?.receipt().await?;
        if confirmed.generation() != serving.generation {
            return Err(Error::try_again("the tenant has just booted again"));
        }
        let (hold, head) = serving.region.hold_with(|| serving.head.lock().clone());
        let version = head.version();
        Ok(Pinned::new(serving, head, version, is_settled, hold))
    }

    async fn ask(&self, name: &TenantName, order: impl FnOnce(Answer) -> Order) -> Result<Head, Error> {
        let (answer, answered) = oneshot::channel();
        self.entry(name).order(order(answer));
        answered.await.unwrap_or_else(|_| Err(Error::try_again("the enclave is shutting down")))
    }
}
