//! Changing a tenant's key: by an order, in a reinstatement, and by itself once a host that has had the key is revoked.
//!
//! A rekey is an ordinary fence, whose descriptor has a new key for the present holders alone. Nothing is written under that
//! key before the fence has landed and a write's holders have synced it. The cleaner then rewrites the older segments.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use keelbox_chain::{Descriptor, FenceKind, Head, HostName};
use keelbox_machine::level::Level;
use keelbox_seal::{Boxes, Recipient, TenantKey};
use tokio::time::sleep;

use crate::{Enclave, Env, Error, keys::unmet, phase::Phase, serving::Serving, unsealable};

/// How often an owner looks for revoked readers, once any host is revoked.
const REVIEW: Duration = Duration::from_secs(2);
/// Each stands still for one fence.
const REKEYS_AT_ONCE: usize = 4;

fn old_bundle(host: &HostName) -> Error {
    Error::Refused(format!(
        "{host} has a bundle from before 0.10.0, so every host could open the new key; run `keelbox init` again, and restart it with its new bundle"
    ))
}

impl Env {
    /// Fails unless an order could give `head`'s tenant a new key now. Call it before the tenant is made to stand still.
    pub async fn prepare_rekey(&self, head: &Head) -> Result<(), Error> {
        self.machine.levels.require(Level::TEN).map_err(Error::try_again)?;
        if Boxes::rekeys_in(head.descriptor()) >= Boxes::MAX_REKEYS {
            let most = Boxes::MAX_REKEYS;
            return Err(Error::Refused(format!(
                "its key has been changed {most} times, which is the most; `keelbox tenant clone` gives a copy with a new one"
            )));
        }
        // It could not save the fence, and so could not serve the deletes that make room.
        if self.store.headroom().is_full() {
            return Err(Error::try_again("its owner's disk is full"));
        }
        self.meet_holders(head).await
    }

    /// A holder with no box could not count, and one with a box for the fleet's key would undo the rekey.
    pub(crate) async fn meet_holders(&self, head: &Head) -> Result<(), Error> {
        if !self.keys.has_own_key() {
            return Err(old_bundle(&self.me.host));
        }
        let revoked = self.ledger.revoked().borrow().clone();
        for host in head.descriptor().holders().filter(|it| **it != self.me.host && !revoked.contains(*it)) {
            if self.recipient(host).await.ok_or_else(|| unmet(host))? == Recipient::Fleet {
                return Err(old_bundle(host));
            }
        }
        Ok(())
    }

    /// Gives `descriptor` a key that follows `head`'s, for the fence of generation `since`.
    pub fn rekey(&self, head: &Head, descriptor: &mut Descriptor, since: u64) -> Result<TenantKey, Error> {
        let revoked = self.ledger.revoked().borrow().clone();
        let key = self.keys.rekey(&self.machine, head, (descriptor, since), &revoked).map_err(unsealable)?;
        let lacking = self.box_for_those_met((head.tenant(), &key), descriptor);
        let is_due =
            |host: &&HostName| !revoked.contains(*host) && head.descriptor().holders().any(|it| it == *host);
        lacking.iter().find(is_due).map_or(Ok(key), |host| Err(unmet(host)))
    }
}

/// Rekeys each tenant that is served here, and whose newest key a revoked host can open.
pub(crate) async fn take_keys_back(enclave: Enclave) {
    let mut revocations = enclave.env.ledger.revoked();
    if revocations.wait_for(|it| !it.is_empty()).await.is_err() {
        return;
    }
    while !enclave.env.leaving.is_cancelled() {
        sleep(REVIEW).await;
        let revoked = revocations.borrow().clone();
        let exposed = Vec::from_iter(enclave.tenants().into_iter().filter_map(|tenant| {
            let Phase::Serving(serving) = tenant.0.phase.borrow().clone() else { return None };
            let head = serving.head.lock().clone();
            // A drain that waited for a mirror would hold up the fence that brings one.
            (Boxes::expose(head.descriptor(), &revoked) && serving.can_publish()).then_some(head)
        }));
        stream::iter(exposed).for_each_concurrent(REKEYS_AT_ONCE, |head| take_back(&enclave, head)).await;
    }
}

async fn take_back(enclave: &Enclave, head: Head) {
    let (env, name, generation) = (enclave.env.clone(), &head.descriptor().name, head.generation());
    let edit = move |newest: &Head, next: &mut _| match newest.generation() == generation {
        true => env.rekey(newest, next, generation.number + 1).map(drop),
        false => Err(Error::try_again("the tenant has a newer generation")),
    };
    let rekeyed = async {
        enclave.env.prepare_rekey(&head).await?;
        enclave.amend(name, FenceKind::Boot, edit).await
    };
    match rekeyed.await {
        Ok(_) => tracing::info!(tenant = %name, "changed a key that a revoked host has had"),
        Err(error) => {
            tracing::debug!(tenant = %name, %error, "cannot change a key that a revoked host has had")
        }
    }
}

/// Returns once the generation needs no segment that is under an earlier key.
pub(crate) async fn rewrite_old_segments(serving: &Arc<Serving>) {
    let env = &serving.env;
    if serving.head.lock().descriptor().later_key().is_none() {
        return;
    }
    loop {
        sleep(env.machine.jitter(env.limits.idle)).await;
        if !serving.region.condemn_earlier_keys() {
            return;
        }
        serving.published.notify_one();
    }
}
