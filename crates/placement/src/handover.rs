//! Giving a tenant to another host on purpose.
//!
//! The target first becomes a holder and catches up, while the tenant is served. Only then does the owner drain,
//! and the target fence. If the target does not, the owner carries on. Each step is a fence or is safe to
//! repeat, so a move that was interrupted is simply asked for again.

use std::time::Duration;

use keelbox_chain::{FenceKind, Generation, Head, HostName, Placement, TenantName};
use tokio::time::{Instant, sleep};

use crate::Placer;
use crate::{
    Busy,
    calls::{Offer, Request, Status},
    liveness::Opinion,
};
use keelbox_enclave::Error;

/// How long a drained tenant waits for its taker.
pub(crate) const ADOPT_DEADLINE: Duration = Duration::from_secs(2);
/// A move is given up when its target takes no bytes, or the tenant is not served, for this long.
const STALL: Duration = Duration::from_secs(5);
/// A host that has not heard the ledger for this long, while this one has, is given no tenant.
const DEAF: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
/// An owner that does not answer within this is barred.
const OWNER_DEADLINE: Duration = Duration::from_secs(2);
/// Copying may take any time. The link itself notices an owner that dies or hangs.
const MOVE_DEADLINE: Duration = Duration::from_secs(24 * 3600);
const MOVE_TRIES: usize = 6;
/// An offer from another process than the owner's is taken only after the owner has been silent for this long.
const UNCLAIMED: Duration = Duration::from_millis(500);

const BY_ORDER: Placement = Placement { home: None, pinned: true };

fn require_generation(head: &Head, expected: Generation) -> Result<(), Error> {
    if head.generation() == expected {
        Ok(())
    } else {
        Err(Error::try_again("the tenant has a newer generation"))
    }
}

impl Placer {
    /// Moves a tenant to this host on an operator's order, and keeps it from being moved to even out load.
    /// Returns once this host's fence is in. It fences even if the tenant is here, which voids any earlier order.
    /// It fails once another generation has followed `expected`, so that it undoes no later one.
    pub async fn move_here(&self, name: &TenantName, mut expected: Generation) -> Result<Head, Error> {
        let (mut setback, me) = (Error::try_again("the tenant keeps changing hands"), &self.env.me.host);
        for _ in 0..MOVE_TRIES {
            let head = self.env.head(name).await?;
            if head.is_deleted() {
                return Err(Error::NoSuchTenant);
            }
            require_generation(&head, expected)?;
            match self.ask_owner_for(&head).await {
                Ok(head) if head.descriptor().owner.host == *me => return Ok(head),
                Ok(head) => {
                    expected = head.generation();
                    continue;
                }
                Err(error @ (Error::TryAgain(_) | Error::Fenced(_))) => setback = error,
                Err(error) => return Err(error),
            }
            sleep(self.env.machine.jitter(OWNER_DEADLINE / 8)).await;
        }
        Err(setback)
    }

    /// Has the owner hand the tenant to this host, or else has it barred and replaced by some holder.
    async fn ask_owner_for(&self, head: &Head) -> Result<Head, Error> {
        let (descriptor, me) = (head.descriptor(), &self.env.me.host);
        let (name, owner) = (&descriptor.name, &descriptor.owner);
        if owner.host == *me {
            return self.hand_over_by_order(name, me, head.generation()).await;
        }
        let address = Some(owner.address.as_str());
        if self.call(&owner.host, address, Request::Status, OWNER_DEADLINE).await.is_some() {
            let request = Request::HandOver(name.clone(), me.clone(), head.generation());
            match self.ask_for_fence(&owner.host, address, request, MOVE_DEADLINE).await {
                Some(Err(refusal @ Error::Refused(_))) => {
                    return self.take_from_own_disk(head, refusal).await;
                }
                Some(outcome) => return outcome,
                None => {}
            }
        }
        let generation = head.generation();
        let offer = Offer {
            name: name.clone(),
            generation,
            last: None,
            from: None,
            bar: true,
            placement: BY_ORDER,
            limit: None,
        };
        if descriptor.holders().any(|holder| holder == me) {
            return self.adopt(offer).await;
        }
        for holder in descriptor.holders().skip(1) {
            let request = Request::Adopt(offer.clone());
            if let Some(Ok(head)) = self.ask_for_fence(holder, None, request, ADOPT_DEADLINE).await {
                return Ok(head);
            }
        }
        let setback = format!("{} does not answer, and no other holder can take the tenant", owner.host);
        self.take_from_own_disk(head, Error::TryAgain(setback)).await
    }

    /// A disk that was handed over has copies that no fence names. Without one, the result is the `setback`.
    async fn take_from_own_disk(&self, head: &Head, setback: Error) -> Result<Head, Error> {
        let descriptor = head.descriptor();
        let is_named = descriptor.holders().any(|holder| *holder == self.env.me.host);
        if is_named || self.copy_bytes(&descriptor.name).await == 0 {
            return Err(setback);
        }
        self.env.undisputed_head(&descriptor.name).await?;
        self.take_over(head, None, BY_ORDER).await
    }

    /// It waits for any move that is under way, since that may be an interrupted command's.
    pub(crate) async fn hand_over_by_order(
        &self,
        name: &TenantName,
        to: &HostName,
        expected: Generation,
    ) -> Result<Head, Error> {
        let busy = loop {
            match self.busy(name) {
                Some(busy) => break busy,
                None => sleep(POLL).await,
            }
        };
        if *to == self.env.me.host {
            let pin = |_: &Head, descriptor: &mut keelbox_chain::Descriptor| {
                descriptor.placement = BY_ORDER;
                Ok(())
            };
            return self.enclave.amend(name, FenceKind::Boot, pin).await;
        }
        require_generation(&self.enclave.tenant(name).await?.served().await?.0, expected)?;
        self.hand_over(&busy, to, BY_ORDER, None).await
    }

    /// Gives a tenant that this enclave serves to `to`, which declines if it already owns `limit` tenants.
    pub(crate) async fn hand_over(
        &self,
        Busy { name, .. }: &Busy,
        to: &HostName,
        placement: Placement,
        limit: Option<usize>,
    ) -> Result<Head, Error> {
        let head = self.enclave.tenant(name).await?.served().await?.0;
        // Asking also opens the link on which the offer will travel, while the tenant is still served.
        let Some(status) = self.ask_status(to).await.filter(|status| self.can_own(to, status, name)) else {
            return Err(Error::TryAgain(format!(
                "{to} is draining, starting or out of reach, or has trouble with its disk or the ledger"
            )));
        };
        if !head.descriptor().holders().any(|holder| holder == to) {
            status.require_capacity(to)?;
            let bytes = self.tenant_bytes(name).ok_or_else(|| Error::try_again("the tenant is booting"))?;
            self.book_on(to, name, bytes).await?;
            let to = to.clone();
            let amended = self.enclave.amend(name, FenceKind::Boot, move |_, descriptor| {
                descriptor.former.retain(|holder| *holder != to);
                descriptor.former.push(to.clone());
                Ok(())
            });
            amended.await?;
        }
        self.until_whole(name, to).await?;
        let released = self.enclave.release(name).await?;
        let (generation, from) = (released.head.generation(), Some(self.env.me.run));
        let offer = Offer {
            name: name.clone(),
            generation,
            last: Some(released.head.clone()),
            from,
            bar: false,
            placement,
            limit,
        };
        let taken = self.ask_for_fence(to, None, Request::Adopt(offer), ADOPT_DEADLINE).await;
        let head =
            taken.unwrap_or_else(|| Err(Error::TryAgain(format!("{to} did not take the tenant in time"))))?;
        released.taken(head.clone());
        tracing::info!(tenant = %name, %to, "handed over");
        Ok(head)
    }

    /// Whether a host could serve this tenant. A ledger group that this host misses too is no fault of that one.
    pub(crate) fn can_own(&self, host: &HostName, status: &Status, name: &TenantName) -> bool {
        let group = self.env.layout.group_of(name);
        let deaf_for = match self.liveness.lock().opinion_of_host(host, Instant::now()) {
            Opinion::Alive(heartbeat, _) => heartbeat.deafness(group),
            _ => None,
        };
        status.willing && deaf_for.is_none_or(|length| length < DEAF || self.heard_for(group) < DEAF)
    }

    async fn until_whole(&self, name: &TenantName, holder: &HostName) -> Result<(), Error> {
        let mut moving = Instant::now();
        while moving.elapsed() < STALL {
            let progress = self.enclave.tenant(name).await?.served().await?.1;
            if progress.whole.contains(holder) {
                return Ok(());
            }
            if progress.catching_up.contains(holder) {
                moving = Instant::now();
            }
            sleep(POLL).await;
        }
        Err(Error::TryAgain(format!("{holder} is not taking the tenant's bytes")))
    }

    /// Takes a tenant that this host holds and that is on offer.
    pub(crate) async fn adopt(&self, offer: Offer) -> Result<Head, Error> {
        let env = &self.env;
        let _busy = self.busy(&offer.name).ok_or_else(|| Error::try_again("it is being taken already"))?;
        if self.is_leaving() {
            return Err(Error::try_again("it is stopping"));
        }
        if offer.limit.is_some_and(|limit| self.status().owned + self.busy.lock().len() > limit) {
            return Err(Error::try_again("it owns enough tenants"));
        }
        let head =
            env.mirrors.held(&offer.name).into_iter().find(|held| held.head.generation() == offer.generation);
        let held = head.ok_or_else(|| Error::try_again("it holds no copy for that generation"))?;
        // A stale clone must not give away a tenant that its twin serves.
        if offer.from.is_some_and(|run| run != held.head.descriptor().owner.run) && held.unclaimed < UNCLAIMED
        {
            return Err(Error::try_again("the tenant's owner still claims it"));
        }
        let newest = if offer.bar { Some(self.bar(&held.head).await?) } else { offer.last };
        let head = self.take_over(&held.head, newest, offer.placement).await?;
        if offer.limit.is_some() {
            self.say_owned();
        }
        Ok(head)
    }
}
