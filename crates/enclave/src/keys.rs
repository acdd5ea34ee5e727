//! Passing a tenant's key to other hosts: in a fence to its holders, and as a loan to a host that works on it for one order.
//!
//! A box is made only for a key that the host has proved on a link, so nobody else's word can redirect one.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{Descriptor, Head, HostName, TenantId};
use keelbox_seal::{KeyBox, Recipient, TenantKey};
use tokio::time::sleep;

use crate::{Env, Error};

/// A lent key is forgotten once nothing has used or held it for between one and two of these.
const LOAN_REVIEW: Duration = Duration::from_secs(60);

pub(crate) async fn review_loans(env: Arc<Env>) {
    loop {
        sleep(LOAN_REVIEW).await;
        env.keys.review_loans();
    }
}

pub(crate) fn unmet(host: &HostName) -> Error {
    Error::TryAgain(format!("{host} is out of reach, and so cannot be given the tenant's key"))
}

pub fn unsealable(error: keelbox_seal::Error) -> Error {
    Error::Refused(format!("the tenant's sealed keys do not open: {error}"))
}

impl Env {
    /// A host that this process has had a link with is known at once.
    pub(crate) async fn recipient(&self, host: &HostName) -> Option<Recipient> {
        if self.node.recipient(host).is_none() {
            self.mirrors.meet(host).await;
        }
        self.node.recipient(host)
    }

    /// Gives a box to each holder that has been met and is not revoked, and returns those that are left without.
    pub(crate) fn box_for_those_met(
        &self,
        subject: (TenantId, &TenantKey),
        descriptor: &mut Descriptor,
    ) -> Vec<HostName> {
        let revoked = self.ledger.revoked();
        let recipient =
            |host: &HostName| self.node.recipient(host).filter(|_| !revoked.borrow().contains(host));
        self.keys.box_for_holders(&self.machine, subject, descriptor, recipient)
    }

    /// Gives each holder that `descriptor` names a box, and returns those that cannot be reached. It dials only the holders
    /// that are new since `before`, so a boot or a failover never waits for it.
    pub(crate) async fn box_for_holders(
        &self,
        subject: (TenantId, &TenantKey),
        before: Option<&Head>,
        descriptor: &mut Descriptor,
    ) -> Vec<HostName> {
        let add = |descriptor: &mut _| {
            let mut lacking = self.box_for_those_met(subject, descriptor);
            lacking.retain(|host| {
                before.is_none_or(|it| it.descriptor().holders().all(|holder| holder != host))
            });
            lacking
        };
        let lacking = add(descriptor);
        if lacking.is_empty() {
            return lacking;
        }
        join_all(Vec::from_iter(lacking.iter().map(|host| self.recipient(host)))).await;
        add(descriptor)
    }

    /// The same for the fence after `head`, which may not be made if this fails.
    pub async fn require_boxes(
        &self,
        head: &Head,
        key: &TenantKey,
        descriptor: &mut Descriptor,
    ) -> Result<(), Error> {
        let lacking = self.box_for_holders((head.tenant(), key), Some(head), descriptor).await;
        lacking.first().map_or(Ok(()), |host| Err(unmet(host)))
    }

    /// The same for a new tenant. One mirror gives a write its full promise, and placement adds those that are left out.
    pub(crate) async fn box_for_first_holders(
        &self,
        subject: (TenantId, &TenantKey),
        descriptor: &mut Descriptor,
    ) -> Result<(), Error> {
        let lacking = self.box_for_holders(subject, None, descriptor).await;
        descriptor.mirrors.retain(|mirror| !lacking.contains(mirror));
        lacking.first().filter(|_| descriptor.mirrors.is_empty()).map_or(Ok(()), |host| Err(unmet(host)))
    }

    pub async fn lend(&self, head: &Head, to: &HostName) -> Result<KeyBox, Error> {
        let recipient = self.recipient(to).await.ok_or_else(|| unmet(to))?;
        self.keys.lend(&self.machine, head, recipient).map_err(unsealable)
    }

    /// Fails unless this host then has the tenant's key.
    pub async fn borrow(&self, head: &Head, lent: Option<&KeyBox>) -> Result<(), Error> {
        match lent {
            Some(lent) => self.keys.borrow(head, lent).map_err(unsealable)?,
            None => drop(self.mirrors.key_of(head).map_err(unsealable)?),
        }
        // A disk that has been handed over may have commits that only this key opens.
        if self.log.has_unlocked() {
            self.log.replay().await;
        }
        Ok(())
    }
}
