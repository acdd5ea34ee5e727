//! Answers what any replica can: its status, and locked history.

use std::{io, sync::Arc};

use futures::future::OptionFuture;
use keelbox_chain::{TenantId, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Link, rpc};
use tokio::sync::Mutex;

use super::Groups;
use crate::{
    protocol::{Finding, Inquiry},
    store::Store,
};

pub(super) async fn serve(groups: Groups, peer: Peer, link: Link) -> io::Result<()> {
    let (peer, one_at_a_time) = (Arc::new(peer), Arc::new(Mutex::new(())));
    rpc::serve(link, |inquiry| {
        let (groups, peer) = (groups.clone(), peer.clone());
        // Otherwise one tenant could queue thousands of readings ahead of everybody else's.
        let turn = (peer.role == Role::Auditor).then(|| one_at_a_time.clone().lock_owned());
        async move {
            let _turn = OptionFuture::from(turn).await;
            answer(&groups, &peer, inquiry).await.unwrap_or(Finding::NotYet)
        }
    })
    .await;
    Ok(())
}

async fn answer(groups: &Groups, peer: &Peer, inquiry: Inquiry) -> Option<Finding> {
    match inquiry {
        Inquiry::Status { group } => Some(Finding::Status(groups.get(&group)?.status())),
        Inquiry::History { group, tenant, tier, cursor, until } => {
            search(groups, peer, group, tenant, move |store| store.history(tenant, tier, cursor, until)).await
        }
        Inquiry::Holder { group, tenant, slot, generation } => {
            search(groups, peer, group, tenant, move |store| store.holder(tenant, slot, generation)).await
        }
    }
}

async fn search(
    groups: &Groups,
    peer: &Peer,
    group: usize,
    tenant: TenantId,
    job: impl FnOnce(&Store) -> Finding + Send + 'static,
) -> Option<Finding> {
    let incarnation = groups.get(&group)?.incarnation()?;
    let name: TenantName = incarnation.store.state.lock().chain(tenant)?.head.descriptor().name.clone();
    if peer.role == Role::Auditor && name.as_str() != peer.name {
        return Some(Finding::Forbidden);
    }
    let _turn = incarnation.group.process.reading.acquire().await;
    let store = incarnation.store.clone();
    incarnation.store.folder.blocking(move || Ok(job(&store))).await.ok()
}
