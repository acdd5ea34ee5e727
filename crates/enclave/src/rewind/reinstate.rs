//! The way out when the right ledger is gone for good: the old one is brought forward to the newest head seen.
//!
//! That takes restore fences, which repeat that head's version, holders, secret and quota. They go two generations
//! past it. A ledger that is so far past a head has dealt with it, so a host that replays the head moves no other host.

use keelbox_chain::{FenceKind, Head, Record, TenantName};
use keelbox_ledger_client::Verdict;
use keelbox_mirror::lacks;

use crate::{Enclave, Error, checked, lifecycle::Order};

/// Whether the ledger, which is at `head`, has lost `seen` and has not been brought past it since.
pub(super) fn is_lost(seen: &Head, head: &Head) -> bool {
    head.tenant() == seen.tenant() && lacks(head, seen) && !is_past(head, seen)
}

/// Whether `head` is as far past `seen` as reinstating it would go.
pub fn is_past(head: &Head, seen: &Head) -> bool {
    head.generation().number >= seen.generation().number + 2
}

impl Enclave {
    /// Brings the ledger forward to the head of this name that it has lost, if this host knows of one. With
    /// `keep_ledger` the fences repeat the ledger's own head instead, which gives up all that it has lost.
    pub async fn reinstate(&self, name: &TenantName, keep_ledger: bool) -> Result<(), Error> {
        let env = &self.env;
        let Some(seen) = env.lost_heads.lock().get(name).cloned() else { return Ok(()) };
        let key = env
            .keys
            .unseal_key(seen.tenant(), &seen.descriptor().sealed_key)
            .map_err(Error::try_again)?
            .signing_key();
        let append =
            async |fence: Record| match env.ledger.append(env.layout.group_of(name), fence.clone()).await {
                Verdict::Published => Ok(Head { fence: fence.clone(), last: fence }),
                _ => Err(Error::try_again("the ledger did not take the fence")),
            };
        let mut head = match env.end_of_chain(&seen).await? {
            Some(head) if head.is_deleted() || !is_lost(&seen, &head) => return Ok(()),
            Some(head) => checked(head)?,
            None if keep_ledger => return Ok(()),
            // Another tenant has the name, and keeps it.
            None if env.ledger.head(name).await.is_some_and(|other| !other.is_deleted()) => return Ok(()),
            None => {
                append(Record::create(seen.tenant(), seen.descriptor().clone(), env.machine.random(), &key))
                    .await?
            }
        };
        let target = if keep_ledger { head.clone() } else { seen.clone() };
        while !is_past(&head, &seen) {
            let (descriptor, boot_id) = (target.descriptor().clone(), env.machine.random());
            let fence = if target.is_deleted() && head.generation().number > seen.generation().number {
                head.next_fence(FenceKind::Tombstone, descriptor, boot_id, &key)
            } else {
                // The lost head's hash stands where a tenant's consent would.
                head.restore(target.version(), seen.last.hash(), descriptor, boot_id, &key)
            };
            head = append(fence).await?;
        }
        tracing::warn!(tenant = %name, version = target.version().number, "reinstated in a ledger that had gone back");
        Ok(())
    }

    /// Takes the ledger's word for a name from now on, whatever this host has seen.
    pub async fn accept_ledger(&self, name: &TenantName) -> Result<(), Error> {
        let seen = self.env.mirrors.seen();
        seen.named(name).iter().for_each(|head| seen.forget(name, head.tenant()));
        self.env
            .read_head_soon(name, &[])
            .await?
            .map(checked)
            .transpose()?
            .inspect(|head| self.take_up(head.clone()));
        self.known(name).inspect(|tenant| tenant.order(Order::Recheck));
        Ok(())
    }
}
