//! Asking another process of this host whether it is at work on a tenant.
//!
//! The answer only keeps a clone from a needless takeover. The fence alone decides who may serve.

use std::time::Duration;

use keelbox_chain::{Head, RunId, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};

use crate::{Enclave, Env, phase::Phase};

const SERVICE: &str = "working-owner";
const DEADLINE: Duration = Duration::from_secs(2);

pub(crate) fn register(enclave: &Enclave, services: &mut Services) {
    let enclave = enclave.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let enclave = enclave.clone();
        rpc::serve(link, move |(name, asker): (TenantName, RunId)| {
            let is_at_work = enclave
                .known(&name)
                .is_some_and(|it| matches!(*it.0.phase.borrow(), Phase::Serving(_) | Phase::Booting { .. }));
            // An old address may lead back to the asker.
            std::future::ready(is_at_work && asker != enclave.me().run)
        })
    });
}

impl Env {
    /// Whether another process answers at the address of `head`'s owner, and serves or boots the tenant.
    pub(crate) async fn has_working_owner(&self, head: &Head) -> bool {
        let (name, owner) = (&head.descriptor().name, &head.descriptor().owner);
        if owner.run == self.me.run {
            return false;
        }
        let peer = Peer::new(Role::Enclave, owner.host.as_str());
        let link = rpc::Client::new(&self.node, &owner.address, &peer, SERVICE);
        link.call((name.clone(), self.me.run), DEADLINE).await.unwrap_or(false)
    }
}
