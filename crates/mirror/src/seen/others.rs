//! Holders lend each other their lineages, which prove descent where the ledger's fences have expired or are lost.

use std::time::Duration;

use futures::future::join_all;
use keelbox_chain::{Head, HostName, Lineage, TenantId, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Services, rpc};

use super::MEMO_SERVICE;
use crate::{Mirrors, host::Host};

const SERVICE: &str = "lineages";
const DEADLINE: Duration = Duration::from_secs(1);

impl Mirrors {
    /// What each other host has seen of `head`'s tenant, or `None` if it is silent. They are all those that the ledger lists,
    /// or that this host or a holder has ever heard of.
    pub async fn canvass(&self, head: &Head) -> Vec<(HostName, Option<Vec<Lineage>>)> {
        let (host, descriptor) = (&self.host, head.descriptor());
        let listed = tokio::time::timeout(DEADLINE, host.ledger.hosts());
        let _ = tokio::join!(listed, host.borrow_memos(|it| descriptor.holders().any(|holder| holder == it)));
        let ask = async |(name, address): (HostName, String)| {
            let link = host.lineage_links.at(&address, &Peer::new(Role::Enclave, name.as_str()));
            (name, link.call((descriptor.name.clone(), head.tenant()), DEADLINE).await.ok())
        };
        join_all(Vec::from_iter(host.other_hosts().into_iter().map(ask))).await
    }

    /// Adds the services from which others borrow this host's memo and lineages.
    pub fn lend_lineages(&self, services: &mut Services) {
        let host = self.host.clone();
        services.add(MEMO_SERVICE, &[Role::Enclave], move |_, link| {
            let lender = host.clone();
            host.until_stopped(rpc::serve(link, move |about| std::future::ready(lender.memo(about))))
        });
        let host = self.host.clone();
        services.add(SERVICE, &[Role::Enclave], move |_, link| {
            let heads = host.heads.clone();
            host.until_stopped(rpc::serve(link, move |(name, tenant): (TenantName, TenantId)| {
                std::future::ready(heads.seen.of_tenant(&name, tenant))
            }))
        });
    }
}

impl Host {
    /// What those of `end`'s other holders that answer have seen of its tenant, newest first.
    pub(super) async fn borrow_lineages(&self, end: &Head) -> Vec<Lineage> {
        let ask = async |holder: &HostName| {
            let link = self.directory.link(&self.lineage_links, holder).await?;
            link.call((end.descriptor().name.clone(), end.tenant()), DEADLINE).await.ok()
        };
        let calls: Vec<_> = end.descriptor().holders().filter(|it| **it != self.me.host).map(ask).collect();
        let mut lineages: Vec<Lineage> = join_all(calls).await.into_iter().flatten().flatten().collect();
        lineages.sort_by_key(|it| std::cmp::Reverse(it.head().generation().number));
        lineages
    }
}

pub(crate) type LineageLinks = rpc::Clients<(TenantName, TenantId), Vec<Lineage>>;

pub(crate) fn lineage_links(node: &keelbox_wire::Node) -> LineageLinks {
    rpc::Clients::new(node, SERVICE)
}
