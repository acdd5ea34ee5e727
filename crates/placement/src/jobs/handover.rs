//! Giving a tenant to another host on purpose.
//!
//! The target first becomes a holder and catches up, while the tenant is served. Only then does the owner drain,
//! and the target fence. If the target does not, the owner carries on. Each step is a fence or is safe to
//! repeat, so a move that was interrupted is simply asked for again.

use std::time::Duration;

use keelbox_chain::{FenceKind, Generation, Head, HostName, Label, Placement, TenantName};
use keelbox_enclave::{Error, Released, ledger_out_of_reach};
use keelbox_machine::level::Level;
use keelbox_seal::MoveOrder;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Placer,
    calls::{Offer, Request, Response},
};

/// How long a drained tenant waits for its taker.
const ADOPT_DEADLINE: Duration = Duration::from_secs(2);
/// A move is given up when its target takes no bytes, or the tenant is not served, for this long.
const STALL: Duration = Duration::from_secs(5);
/// A sick host's drain may be stuck for good. One that is only slow should end, since a bar leaves its writes in doubt.
const SICK_DRAIN: Duration = Duration::from_secs(4);
const POLL: Duration = Duration::from_millis(20);
/// An owner that does not answer within this is barred.
const OWNER_DEADLINE: Duration = Duration::from_secs(2);
/// Copying may take any time. The link itself notices an owner that dies or hangs.
const MOVE_DEADLINE: Duration = Duration::from_secs(24 * 3600);
const MOVE_TRIES: usize = 6;

const BY_ORDER: Placement = Placement { home: None, pinned: true };

pub(super) fn require_generation(head: &Head, expected: Generation) -> Result<(), Error> {
    if head.generation() == expected {
        Ok(())
    } else {
        Err(Error::try_again("the tenant has a newer generation"))
    }
}

fn unsigned() -> Error {
    Error::try_again("the owner has been shown no current order that an operator has signed")
}

impl Placer {
    /// Moves a tenant to this host on an operator's order, and keeps it from being moved to even out load.
    /// Returns once this host's fence is in. It fences even if the tenant is here, which voids any earlier order.
    /// It fails once another generation has followed `expected`, so that it undoes no later one.
    pub async fn move_here(
        &self,
        name: &TenantName,
        mut expected: Generation,
        order: Option<&MoveOrder>,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let (mut setback, me) = (Error::try_again("the tenant keeps changing hands"), &self.env.me.host);
        for _ in 0..MOVE_TRIES {
            let head = self.env.head(name).await?;
            if head.is_deleted() {
                return Err(Error::NoSuchTenant);
            }
            require_generation(&head, expected)?;
            match self.ask_owner_for(&head, order, asked_by).await {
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
    async fn ask_owner_for(
        &self,
        head: &Head,
        order: Option<&MoveOrder>,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let (descriptor, me) = (head.descriptor(), &self.env.me.host);
        let (name, owner) = (&descriptor.name, &descriptor.owner);
        if owner.host == *me {
            return self.hand_over_by_order(name, me, head.generation(), asked_by).await;
        }
        let address = Some(owner.address.as_str());
        if self.call(&owner.host, address, Request::Status, OWNER_DEADLINE).await.is_some() {
            let request = match order {
                Some(order) => {
                    Request::HandOverBy(name.clone(), me.clone(), head.generation(), order.clone())
                }
                None => Request::HandOver(name.clone(), me.clone(), head.generation()).on_behalf_of(asked_by),
            };
            match self.ask_for_fence(&owner.host, address, request, MOVE_DEADLINE).await {
                Some(Err(lack)) if lack.is_lack_of_bytes() => {
                    return self.take_from_own_disk(head, lack, asked_by).await;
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
            return self.adopt(offer, asked_by).await;
        }
        let others = Vec::from_iter(descriptor.holders().skip(1).cloned());
        if let Some(head) = self.first_to_adopt(&others, offer, asked_by).await {
            return Ok(head);
        }
        let setback = format!("{} does not answer, and no other holder can take the tenant", owner.host);
        self.take_from_own_disk(head, Error::TryAgain(setback), asked_by).await
    }

    /// A disk that was handed over has copies that no fence names. Without one, the result is the `setback`.
    async fn take_from_own_disk(
        &self,
        head: &Head,
        setback: Error,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let descriptor = head.descriptor();
        let is_named = descriptor.holders().any(|holder| *holder == self.env.me.host);
        // One that a lent key has just brought out of the log is still in memory.
        let (store, name, tenant) = (self.env.store.files(), descriptor.name.clone(), head.tenant());
        let look = move || store.bytes_of(&name, tenant, None);
        if is_named || matches!(self.env.machine.blocking(look).await, Ok(None)) {
            return Err(setback);
        }
        self.env.undisputed_head(&descriptor.name).await?;
        self.take_over(head, None, false, BY_ORDER, asked_by).await
    }

    /// For another host that says that an operator has ordered it, which only level 9 believes.
    pub(crate) async fn hand_over_on_trust(
        &self,
        name: &TenantName,
        to: &HostName,
        expected: Generation,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        // Not the level in force, which a host can hold down.
        if self.env.machine.levels.standing().needed() >= Level::TEN {
            return Err(unsigned());
        }
        self.hand_over_by_order(name, to, expected, asked_by).await
    }

    /// For another host that shows an operator's order.
    pub(crate) async fn hand_over_if_signed(
        &self,
        name: &TenantName,
        to: &HostName,
        expected: Generation,
        order: &MoveOrder,
    ) -> Result<Head, Error> {
        // This read also brings the roster.
        let head = self.env.head(name).await?;
        require_generation(&head, expected)?;
        let operator = self.env.node.administrators().who_ordered(order, &head, to).ok_or_else(unsigned)?;
        self.hand_over_by_order(name, to, expected, Some(&operator)).await
    }

    /// It waits for any move that is under way, since that may be an interrupted command's.
    async fn hand_over_by_order(
        &self,
        name: &TenantName,
        to: &HostName,
        expected: Generation,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let _busy = self.reserve(name).await;
        if *to == self.env.me.host {
            let pin = |_: &Head, descriptor: &mut keelbox_chain::Descriptor| {
                descriptor.placement = BY_ORDER;
                Ok(())
            };
            return self.enclave.amend_for(asked_by, name, FenceKind::Boot, pin).await;
        }
        require_generation(&self.enclave.tenant(name).await?.served().await?.0, expected)?;
        self.hand_over(name, to, BY_ORDER, None, asked_by).await
    }

    /// Gives a tenant that this enclave serves to `to`, which declines if it already owns `limit` tenants. The caller
    /// has reserved it.
    pub(crate) async fn hand_over(
        &self,
        name: &TenantName,
        to: &HostName,
        placement: Placement,
        limit: Option<usize>,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        self.prepare(name, to).await?;
        self.give(self.enclave.release(name).await?, to, placement, limit, asked_by).await
    }

    /// The same for a host that is sick. It needs neither the disk nor the tenant's committer.
    pub(super) async fn escape(
        &self,
        name: &TenantName,
        to: &HostName,
        placement: Placement,
    ) -> Result<Head, Error> {
        let head = self.prepare(name, to).await?;
        match timeout(SICK_DRAIN, self.enclave.release(name)).await {
            Ok(released) => self.give(released?, to, placement, None, None).await,
            Err(_) => self.offer(&head, std::slice::from_ref(to), placement).await.inspect(
                |_| tracing::warn!(tenant = %name, %to, "handed over a tenant that could not be drained"),
            ),
        }
    }

    /// Readies `to` while the tenant is served. Returns the head from before any fence that this has taken.
    async fn prepare(&self, name: &TenantName, to: &HostName) -> Result<Head, Error> {
        let head = self.enclave.tenant(name).await?.served().await?.0;
        // Asking also opens the link on which the offer will travel, while the tenant is still served.
        let (status, host, group) = (self.ask_status(to).await, to.clone(), self.env.layout.group_of(name));
        let fit = self.ask(move |planner| status.filter(|it| planner.view().can_own(&host, it, group)));
        let Some(status) = fit.await else {
            return Err(Error::TryAgain(format!(
                "{to} is draining, starting or out of reach, or has trouble with its disk or the ledger"
            )));
        };
        if !head.descriptor().holders().any(|holder| holder == to) {
            status.require_capacity(to)?;
            self.book_on(to, name, self.tenant_bytes(name)?).await?;
            self.require_leader(name).await?;
            let to = to.clone();
            let amended = self.enclave.amend(name, FenceKind::Boot, move |_, descriptor| {
                descriptor.former.retain(|holder| *holder != to);
                descriptor.former.push(to.clone());
                Ok(())
            });
            amended.await?;
        }
        self.until_whole(name, to).await?;
        match self.call(to, None, Request::Prepare(name.clone(), head.tenant()), MOVE_DEADLINE).await {
            Some(Response::Verified(Ok(()))) => self.until_whole(name, to).await?,
            Some(Response::Verified(Err(why))) => {
                return Err(Error::TryAgain(format!("{to} is not ready: {why}")));
            }
            _ => return Err(Error::TryAgain(format!("{to} is out of reach"))),
        }
        self.require_leader(name).await.map(|()| head)
    }

    async fn give(
        &self,
        released: Released,
        to: &HostName,
        placement: Placement,
        limit: Option<usize>,
        asked_by: Option<&Label>,
    ) -> Result<Head, Error> {
        let name = released.head.descriptor().name.clone();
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
        let taken =
            self.ask_for_fence(to, None, Request::Adopt(offer).on_behalf_of(asked_by), ADOPT_DEADLINE).await;
        let head =
            taken.unwrap_or_else(|| Err(Error::TryAgain(format!("{to} did not take the tenant in time"))))?;
        released.taken(head.clone());
        tracing::info!(tenant = %name, %to, "handed over");
        Ok(head)
    }

    /// Comes just before each drain, since the leader may have been lost after the job was planned. A host that is
    /// stopping drains its tenants anyway.
    pub(super) async fn require_leader(&self, name: &TenantName) -> Result<(), Error> {
        let group = self.env.layout.group_of(name);
        let may_drain = self.env.leaving.is_cancelled()
            || self.ask(move |planner| planner.view().health.hears_leader(group)).await;
        may_drain.then_some(()).ok_or_else(ledger_out_of_reach)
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

    /// Asks the holders in turn to take a tenant that this host cannot serve, or even drain.
    pub(super) async fn offer(
        &self,
        head: &Head,
        to: &[HostName],
        placement: Placement,
    ) -> Result<Head, Error> {
        let (name, run) = (head.descriptor().name.clone(), self.env.me.run);
        let (generation, bar) = (head.generation(), head.descriptor().owner.run == run);
        let offer = Offer { name, generation, last: None, from: Some(run), bar, placement, limit: None };
        let taken =
            self.first_to_adopt(to, offer, None).await.inspect(|head| self.enclave.take_up(head.clone()));
        taken.ok_or_else(|| Error::try_again("no holder has taken the tenant"))
    }

    async fn first_to_adopt(
        &self,
        holders: &[HostName],
        offer: Offer,
        asked_by: Option<&Label>,
    ) -> Option<Head> {
        for holder in holders {
            let request = Request::Adopt(offer.clone()).on_behalf_of(asked_by);
            if let Some(Ok(head)) = self.ask_for_fence(holder, None, request, ADOPT_DEADLINE).await {
                return Some(head);
            }
        }
        None
    }
}
