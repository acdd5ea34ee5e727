//! Keeping "this write had no effect" true though the ledger is lost.
//!
//! A generation that fails may have sealed commits which it will never anchor. On a disk those look like acknowledged ones,
//! so a reinstatement would keep them. The holders therefore record them as **void** before their writers are answered.
//!
//! A reinstatement may do without any holders but the one that offers a commit. So the answer is certain only once every holder that
//! may have the commit has synced its void, and at least two holders or the only one. None of them may have shown that generation
//! to an operator before, who may already have kept the commit. Otherwise the writers get `UNKNOWN`.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use keelbox_chain::{Digest, Head, HostName, TenantName, Version};
use keelbox_machine::level::Level;
use keelbox_mirror::Showings;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Env, serving::Serving};

pub(super) const SERVICE: &str = "voids";
/// The answers wait no longer.
const PATIENCE: Duration = Duration::from_millis(750);

/// A holder's answer. The first two have the bytes of level 9's `bool`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Receipt {
    Unsure,
    Synced,
    /// Level 10. An operator had been shown these by then.
    SyncedAfter(Showings),
}

impl Receipt {
    /// Whether that holder will never offer the voided commits, which are of `head`'s generation, and has never done so.
    fn settles(&self, head: &Head) -> bool {
        match self {
            Self::Unsure => false,
            Self::Synced => true,
            Self::SyncedAfter(shown) => {
                shown.get(&head.tenant()).is_none_or(|it| *it < head.generation().number)
            }
        }
    }
}

pub(super) fn register(env: &Arc<Env>, services: &mut Services) {
    let env = env.clone();
    services.add(SERVICE, &[Role::Enclave], move |_, link| {
        let env = env.clone();
        rpc::serve(link, move |(name, commits): (TenantName, Vec<Digest>)| {
            let env = env.clone();
            async move {
                match env.void_here(&name, &commits).await {
                    Receipt::SyncedAfter(_) if !env.machine.levels.allow(Level::TEN) => Receipt::Synced,
                    receipt => receipt,
                }
            }
        })
    });
}

impl Serving {
    /// Runs from a generation's drain until its end.
    pub(crate) async fn void_failed_commits(self: Arc<Self>) {
        while let Some(commits) =
            std::future::poll_fn(|context| self.replies.poll_to_void(context.waker())).await
        {
            let is_certain = timeout(PATIENCE, self.record_voids(&commits)).await.unwrap_or(false);
            if !is_certain {
                tracing::warn!(tenant = %self.folder.name(), "cannot save which commits have failed");
            }
            self.replies.change(|pipeline| pipeline.voided(&commits, is_certain));
        }
    }

    async fn record_voids(&self, commits: &[Version]) -> bool {
        let (head, digests) =
            (&self.head.lock().clone(), &Vec::from_iter(commits.iter().map(|it| it.digest)));
        let (descriptor, first) = (head.descriptor(), commits.iter().map(|it| it.number).min().unwrap_or(0));
        let ask = |host| async move { (host, self.env.void_on(host, &descriptor.name, digests).await) };
        let holders = [&descriptor.owner.host].into_iter().chain(&descriptor.mirrors);
        let mut calls = FuturesUnordered::from_iter(holders.map(ask));
        let (wanted, mut settled) = (calls.len().min(2), Vec::new());
        while let Some((host, receipt)) = calls.next().await {
            settled.extend(receipt.settles(head).then_some(host));
            if settled.len() >= wanted
                && settled.contains(&&descriptor.owner.host)
                && self.shipper.confine(first, &settled)
            {
                return true;
            }
        }
        false
    }
}

impl Env {
    async fn void_on(&self, host: &HostName, name: &TenantName, commits: &[Digest]) -> Receipt {
        if *host == self.me.host {
            return self.void_here(name, commits).await;
        }
        let Some(address) = self.mirrors.address_of(host).await else { return Receipt::Unsure };
        let link = self.checks.void_links.at(&address, &Peer::new(Role::Enclave, host.as_str()));
        link.call((name.clone(), commits.to_vec()), PATIENCE).await.unwrap_or(Receipt::Unsure)
    }

    async fn void_here(&self, name: &TenantName, commits: &[Digest]) -> Receipt {
        let seen = self.mirrors.seen();
        if !seen.at_least().knows(name) {
            return Receipt::Unsure;
        }
        match (self.mirrors.void(name, commits).await, seen.whole()) {
            (Ok(shown), Ok(_)) => Receipt::SyncedAfter(shown),
            _ => Receipt::Unsure,
        }
    }

    /// Before an operator is shown the commits beyond `head`. A disk that cannot save that must still give them, so this process
    /// alone then remembers it, until a later save.
    pub(super) async fn note_shown(&self, head: &Head) {
        self.mirrors.note_shown(head);
        let _ = timeout(PATIENCE, self.mirrors.save_seen()).await;
    }
}
