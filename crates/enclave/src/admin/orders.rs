//! The orders that fit in one request and one reply.

use keelbox_chain::{Descriptor, FenceKind, Generation, Head, TenantName};
use keelbox_ledger::Verdict;
use keelbox_region::Error as RegionError;
use keelbox_seal::Secret;

use super::{Change, CopyState, HostReport, Order, Outcome, unsealable};
use crate::{Enclave, Error, host::Host};

pub(super) async fn obey(enclave: Enclave, order: Order) -> Result<Outcome, Error> {
    let host = &enclave.host;
    match order {
        Order::Report => {
            let (me, knows_its_tenants) = (host.me.clone(), enclave.knows_its_tenants());
            let tenants = enclave.report().into_iter().map(Into::into).collect();
            return Ok(Outcome::Report(HostReport { me, knows_its_tenants, tenants }));
        }
        Order::Secrets(heads) => {
            let unseal =
                |head: &Head| host.keys.unseal_secret(head.tenant(), &head.descriptor().sealed_secret);
            return heads
                .iter()
                .map(unseal)
                .collect::<Result<_, _>>()
                .map(Outcome::Secrets)
                .map_err(unsealable);
        }
        Order::Inspect(head) => return inspect(host, head).await.map(Outcome::Copy),
        Order::Create { name, secret, quota_bytes } => {
            enclave.create(&name, &secret, quota_bytes, enclave.pick_mirrors(&name).await?).await?;
        }
        Order::Amend { name, generation, change, from_outside } => {
            tracing::info!(tenant = %name, ?change, from_outside, "the administrator changes a tenant");
            if from_outside {
                amend_from_outside(host, &name, generation, &change).await?;
            } else {
                let host = host.clone();
                let kind = change.kind();
                let edit = move |head: &Head, next: &mut _| change.apply(&host, generation, head, next);
                enclave.amend(&name, kind, edit).await?;
            }
        }
        Order::MoveHere(name) => drop(enclave.move_here(&name).await?),
        Order::Notice(name) => host.take_up(host.head(&name).await?),
    }
    Ok(Outcome::Done)
}

impl Change {
    fn kind(&self) -> FenceKind {
        match self {
            Self::Delete => FenceKind::Tombstone,
            Self::NewSecret | Self::Quota { .. } => FenceKind::Boot,
        }
    }

    fn apply(
        &self,
        host: &Host,
        against: Generation,
        head: &Head,
        next: &mut Descriptor,
    ) -> Result<(), Error> {
        if head.generation() != against {
            return Err(Error::try_again("the tenant has a newer generation"));
        }
        match *self {
            Self::NewSecret => {
                let secret = Secret::generate(&host.machine);
                next.sealed_secret = host.keys.seal_secret(&host.machine, head.tenant(), &secret);
            }
            Self::Quota { bytes } => next.quota_bytes = bytes,
            Self::Delete => {}
        }
        Ok(())
    }
}

/// The fence keeps the owner and the version, so it needs no copy of the region, and loses nothing. An owner
/// that is alive finds its own name in it, and boots again.
async fn amend_from_outside(
    host: &Host,
    name: &TenantName,
    generation: Generation,
    change: &Change,
) -> Result<(), Error> {
    let (group, tenant) = (host.ledger.group_of(name), host.head(name).await?.tenant());
    let frozen = host.ledger.bar(group, tenant, generation).await.map_err(Error::try_again)?;
    let head = crate::host::checked(frozen.ok_or(Error::NoSuchTenant)?)?;
    let mut descriptor = head.descriptor().clone();
    change.apply(host, generation, &head, &mut descriptor)?;
    let key = host.keys.unseal_key(tenant, &descriptor.sealed_key).map_err(unsealable)?;
    let fence = head.next_fence(change.kind(), descriptor, host.machine.random(), &key.signing_key());
    match host.ledger.append(group, fence).await {
        Verdict::Published => Ok(()),
        _ => Err(Error::try_again("the ledger did not take the fence")),
    }
}

async fn inspect(host: &Host, head: Head) -> Result<CopyState, Error> {
    let descriptor = head.descriptor();
    let key = host.keys.unseal_key(head.tenant(), &descriptor.sealed_key).map_err(unsealable)?;
    let folder = host.store.folder(&descriptor.name, head.tenant(), &key);
    Ok(match host.machine.blocking(move || folder.open(&head.version()).map(drop)).await {
        Ok(()) => CopyState::Whole,
        Err(RegionError::Mismatch(mismatch)) => CopyState::Differs(mismatch),
        Err(error) => CopyState::Unreadable(error.to_string()),
    })
}
