//! A host that has just started has heard no [alarm](super::alarm) yet, so it asks the others before it denies a name.
//!
//! It asks each host for one answer, about all names, and only if a client gives an unknown name in its first seconds. So
//! a start costs no calls by itself, and strangers cannot cause more.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use keelbox_chain::{RunId, TenantName};
use keelbox_ledger_client::protocol::FIRST_GROUP;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::alarm::{BELIEVED, REPEAT};
use crate::{Enclave, Env, Error};

const SERVICE: &str = "missing-tenants";
const RETRY: Duration = Duration::from_millis(250);
/// Longer than a new leader takes to list every host, and shorter than stock clients wait.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Inquiry {
    wanted: Notify,
    is_over: watch::Sender<bool>,
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |()| {
            let env = env.clone();
            async move {
                env.mirrors.heads_checked().await;
                let lost = env.mirrors.seen().lost().into_iter();
                let missing = lost.filter(|lost| lost.refuses && lost.in_ledger.is_none());
                Vec::from_iter(missing.map(|lost| lost.head.descriptor().name.clone()))
            }
        })
    });
}

/// Ends when all have answered, or when the ledger has listed this host for so long that any alarm has come.
pub(super) async fn run(enclave: Enclave) {
    let env = &enclave.env;
    enclave.tenants_known().await;
    let _ = timeout(BELIEVED, async {
        env.inquiry.wanted.notified().await;
        ask_all(env).await;
    })
    .await;
    env.inquiry.is_over.send_replace(true);
}

async fn ask_all(env: &Env) {
    let links = rpc::Clients::<(), Vec<TenantName>>::new(&env.node, SERVICE);
    let mut answered = BTreeSet::from([env.me.host.clone()]);
    loop {
        // A run that the leader has never heard is silent from the time by which every living host is on its list.
        let unheard = env.ledger.silence(FIRST_GROUP, &[RunId(env.machine.random())]).await;
        let is_whole = unheard.iter().all(|silence| *silence >= RETRY);
        let mut hosts = env.ledger.hosts().await;
        hosts.retain(|it| !it.revoked && it.silence < BELIEVED && !answered.contains(&it.owner.host));
        if hosts.is_empty() && is_whole {
            return;
        }
        let calls = hosts.iter().map(|info| async {
            let peer = Peer::new(Role::Enclave, info.owner.host.as_str());
            env.note_missing(links.at(&info.owner.address, &peer).call((), REPEAT).await.ok()?);
            Some(info.owner.host.clone())
        });
        let answers = join_all(calls).await;
        if !is_whole || answers.contains(&None) {
            sleep(RETRY).await;
        }
        answered.extend(answers.into_iter().flatten());
    }
}

impl Env {
    /// What a client is told of a name that has no living tenant in the ledger.
    pub(crate) async fn deny(&self, name: &TenantName) -> Error {
        let mut is_over = self.inquiry.is_over.subscribe();
        if !*is_over.borrow() && self.require_not_missing(name).is_ok() {
            self.inquiry.wanted.notify_one();
            let _ = timeout(PATIENCE, is_over.wait_for(|is_over| *is_over)).await;
        }
        match self.require_not_missing(name) {
            Err(refusal) => refusal,
            Ok(()) if *is_over.borrow() => Error::NoSuchTenant,
            Ok(()) => Error::try_again(
                "the ledger has no such tenant, but this host has just started, and not every other has confirmed it",
            ),
        }
    }
}
