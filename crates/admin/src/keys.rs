//! Finding a host that has a tenant's key, and having it lent to one that has not.
//!
//! A command never sees a key, unless it has been given the recovery key. A running holder does just as well.

use std::{collections::BTreeSet, sync::LazyLock};

use anyhow::{Context, Result, anyhow, ensure};
use keelbox_chain::{Head, HostName};
use keelbox_enclave::admin::{Order, Outcome};
use keelbox_machine::level::Level;
use keelbox_seal::{Boxes, KeyBox, RecoveryKey};
use parking_lot::Mutex;

use crate::{Admin, Code, Failure, ORDER, Place, QUESTION};

type ReadRecoveryKey = Box<dyn FnOnce() -> Result<Option<RecoveryKey>> + Send>;

pub(crate) struct Keys {
    recovery: LazyLock<Result<Option<RecoveryKey>>, ReadRecoveryKey>,
    /// Hosts that the ledger hears, and that have not answered the last order which needed their key.
    silent: Mutex<BTreeSet<HostName>>,
}

impl Default for Keys {
    fn default() -> Self {
        Self { recovery: LazyLock::new(Box::new(|| Ok(None))), silent: Mutex::default() }
    }
}

impl Admin {
    /// With this, a tenant can be worked on though none of its holders runs. `read` is called when that is first needed.
    pub fn with_recovery_key(
        mut self,
        read: impl FnOnce() -> Result<Option<RecoveryKey>> + Send + 'static,
    ) -> Self {
        self.keys.recovery = LazyLock::new(Box::new(read));
        self
    }

    fn recovery_key(&self) -> Option<&RecoveryKey> {
        self.keys.recovery.as_ref().ok()?.as_ref()
    }

    fn no_holder(&self, head: &Head) -> anyhow::Error {
        let (name, holders) = (&head.descriptor().name, head.descriptor().holders());
        let advice = match &*self.keys.recovery {
            Err(error) => format!("the recovery key cannot be read: {error:#}"),
            Ok(_) => {
                "start one, or use the command line, with authority.toml beside its admin.toml".to_owned()
            }
        };
        let holders = Vec::from_iter(holders.map(HostName::as_str)).join(", ");
        anyhow!(
            Code::Unavailable
                .saying(format!("no host that has the key of {name} answers ({holders}); {advice}"))
        )
    }

    /// The running hosts that have one of these boxes. Those that are draining still have their keys.
    async fn running_readers(&self, boxes: &Boxes) -> Result<Vec<Place>> {
        let mut heard = self.of_ledger(self.ledger.hosts()).await?;
        heard.retain(|it| it.silence < QUESTION && boxes.has_box_for(&it.owner.host));
        Ok(heard.iter().map(|it| Place::from(&it.owner)).collect())
    }

    /// Returns once the host at `place` has the key of `head`'s tenant, for at least a minute.
    pub(crate) async fn see_to_key(&self, place: &Place, head: &Head) -> Result<()> {
        // The host itself says what is wrong with another fleet's.
        let Some(boxes) = Boxes::made_by(&self.identity.ca, head) else { return Ok(()) };
        match self.order(place, Order::Borrow(head.clone(), None), ORDER).await {
            Err(Failure::Declined(..)) => {}
            outcome => return Ok(outcome.map(drop)?),
        }
        if self.allows(Level::TEN) {
            let is_noted = self.of_ledger(self.ledger.note_loan(place.host.clone(), head.into())).await??;
            ensure!(is_noted, "{} is revoked, and is lent no key", place.host);
        }
        let lent = match self.recovery_key().zip(self.node.recipient(&place.host)) {
            Some((recovery, to)) => {
                recovery.lend(&self.machine, head, to).context("the recovery key does not open it")?
            }
            None => self.lend_by_holder(boxes, head, &place.host).await?,
        };
        self.order(place, Order::Borrow(head.clone(), Some(lent)), ORDER).await?;
        Ok(())
    }

    /// A disk that was handed over has copies that no fence names, and that its new host has no key for.
    pub(crate) async fn lend_for_own_copy(&self, place: &Place, head: &Head) -> Result<()> {
        if Boxes::of(head.descriptor()).is_none_or(|boxes| boxes.has_box_for(&place.host)) {
            return Ok(());
        }
        match self.order(place, Order::Weigh(head.descriptor().name.clone()), QUESTION).await? {
            Outcome::Weight { bytes: 0 } => Ok(()),
            _ => self.see_to_key(place, head).await,
        }
    }

    /// `head` may be an old point's, and the tenant have other holders by now.
    async fn lend_by_holder(&self, boxes: Boxes, head: &Head, to: &HostName) -> Result<KeyBox> {
        let descriptor = head.descriptor();
        let newest = self.of_ledger(self.ledger.head_of(&descriptor.name, head.tenant())).await?;
        let newest = newest.and_then(|it| Some((Boxes::of(it.descriptor())?, it)));
        for (boxes, own) in newest.into_iter().chain([(boxes, head.clone())]) {
            for lender in self.running_readers(&boxes).await? {
                // It opens its box, and then lends no later key than `head` has.
                let is_alike = own.descriptor().later_key() == descriptor.later_key();
                if !is_alike && self.order(&lender, Order::Borrow(own.clone(), None), ORDER).await.is_err() {
                    continue;
                }
                let head = if is_alike { &own } else { head };
                if let Ok(Outcome::Lent(lent)) =
                    self.order(&lender, Order::Lend(head.clone(), to.clone()), ORDER).await
                {
                    return Ok(lent);
                }
            }
        }
        Err(self.no_holder(head))
    }

    /// Gives an order that needs only the tenant's key to one host that has it. With none left, any is lent the key.
    pub(crate) async fn order_with_key(&self, head: &Head, order: Order) -> Result<Outcome> {
        let Some(boxes) = Boxes::of(head.descriptor()) else { return self.order_any(order).await };
        let readers = self.running_readers(&boxes).await?;
        let is_silent = |place: &Place| self.keys.silent.lock().contains(&place.host);
        let mut places = Vec::from_iter(readers.iter().filter(|it| !is_silent(it)).cloned());
        if places.is_empty() {
            places = if self.recovery_key().is_some() { self.live_hosts().await? } else { readers.clone() };
        }
        let place =
            places.get(self.random_number() % places.len().max(1)).ok_or_else(|| self.no_holder(head))?;
        if !readers.contains(place) {
            self.see_to_key(place, head).await?;
        }
        let outcome = self.order(place, order, ORDER).await;
        match outcome {
            Err(Failure::Silent(..)) => self.keys.silent.lock().insert(place.host.clone()),
            _ => self.keys.silent.lock().remove(&place.host),
        };
        Ok(outcome?)
    }
}
