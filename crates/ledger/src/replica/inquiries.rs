//! Answers what any replica can: its status, locked history, and where other replicas are.

use std::{io, sync::Arc, time::Duration};

use futures::future::OptionFuture;
use keelbox_chain::{TenantId, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Link, rpc};
use tokio::{sync::Mutex, time::sleep};

use super::{Groups, Process, incarnation::Incarnation};
use crate::{
    directory::Caller,
    protocol::{FIRST_GROUP, Finding, INQUIRY_SERVICE, Inquiry},
    store::Store,
};

const ADVERTISE_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps telling the first group where this replica is. A host that does not attend a group hears nothing from its
/// members, so it asks there when all of them have moved.
pub(super) async fn advertise(process: Arc<Process>) {
    let (directory, me) = (&process.directory, &process.config.bundle.identity.peer.name);
    let Some(address) = &process.config.advertise else { return };
    directory.learn(me, address);
    let caller = Caller::new(INQUIRY_SERVICE);
    while !directory.members(FIRST_GROUP).contains(me) {
        for member in directory.members(FIRST_GROUP) {
            let inquiry = Inquiry::Addresses { group: FIRST_GROUP, mine: Some(address.clone()) };
            if let Ok(Finding::Addresses(addresses)) =
                caller.call(directory, member, inquiry, ADVERTISE_INTERVAL).await
            {
                directory.learn_all(FIRST_GROUP, &addresses);
            }
        }
        sleep(ADVERTISE_INTERVAL).await;
    }
}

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
    let is_revoked = |incarnation: Arc<Incarnation>| incarnation.has_revoked(peer);
    if groups.values().filter_map(|group| group.incarnation()).any(is_revoked) {
        return Some(Finding::Forbidden);
    }
    match inquiry {
        Inquiry::Status { group } => Some(Finding::Status(groups.get(&group)?.status())),
        Inquiry::Addresses { group, mine } => {
            let directory = &groups.values().next()?.process.directory;
            if let Some(address) =
                mine.filter(|_| peer.role == Role::Ledger && directory.is_member(&peer.name))
            {
                directory.learn(&peer.name, &address);
            }
            (group < directory.groups()).then(|| Finding::Addresses(directory.advertised(group)))
        }
        _ if peer.role == Role::Ledger => Some(Finding::Forbidden),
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
