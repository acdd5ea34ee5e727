//! Keeping "this write had no effect" true though the ledger is lost.
//!
//! A generation that fails may have sealed commits which it will never anchor. On a disk those look like acknowledged ones,
//! so a reinstatement would keep them. The holders therefore record them as **void** before their writers are answered.
//!
//! The answer is certain once two holders have synced that, or the only one. Otherwise the writers get `UNKNOWN`. So they do if an
//! operator has been shown this host's commits since the generation began, as a reinstatement may already have kept them.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_chain::{Digest, HostName, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use tokio::time::timeout;

use crate::{Env, serving::Serving};

pub(super) const SERVICE: &str = "voids";
/// The answers wait no longer.
const PATIENCE: Duration = Duration::from_millis(750);

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let mirrors = env.mirrors.clone();
        rpc::serve(link, move |(name, commits): (TenantName, Vec<Digest>)| {
            let mirrors = mirrors.clone();
            async move { mirrors.seen().knows(&name) && mirrors.void(&name, &commits).await.is_ok() }
        })
    });
}

impl Serving {
    /// Runs from a generation's drain until its end.
    pub(crate) async fn void_failed_commits(self: Arc<Self>) {
        while let Some(commits) =
            std::future::poll_fn(|context| self.replies.poll_to_void(context.waker())).await
        {
            let digests = Vec::from_iter(commits.iter().map(|it| it.digest));
            let is_certain = timeout(PATIENCE, self.record_voids(&digests)).await.unwrap_or(false);
            if !is_certain {
                tracing::warn!(tenant = %self.folder.name(), "cannot save which commits have failed");
            }
            let are_shown = self.env.checks.shown.lock().get(&self.tenant).is_some_and(|at| *at > self.began);
            self.replies.change(|pipeline| pipeline.voided(&commits, is_certain && !are_shown));
        }
    }

    async fn record_voids(&self, commits: &[Digest]) -> bool {
        let descriptor = self.head.lock().descriptor().clone();
        let holders = [&descriptor.owner.host].into_iter().chain(&descriptor.mirrors);
        let calls = FuturesUnordered::from_iter(
            holders.map(|host| self.env.void_on(host, &descriptor.name, commits)),
        );
        let wanted = calls.len().min(2);
        calls.filter(|is_synced| ready(*is_synced)).take(wanted).count().await == wanted
    }
}

impl Env {
    /// Whether `host` has synced these voids.
    async fn void_on(&self, host: &HostName, name: &TenantName, commits: &[Digest]) -> bool {
        if *host == self.me.host {
            return self.mirrors.void(name, commits).await.is_ok();
        }
        let Some(address) = self.mirrors.address_of(host).await else { return false };
        let link = self.checks.void_links.at(&address, &Peer::new(Role::Enclave, host.as_str()));
        link.call((name.clone(), commits.to_vec()), PATIENCE).await.unwrap_or(false)
    }
}
