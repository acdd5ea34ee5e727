//! Answers what any replica can: its status, locked history, and where other replicas are.

use std::{io, sync::Arc, time::Duration};

use keelbox_chain::{Digest, TenantId};
use keelbox_ledger_client::{Order, Waiver};
use keelbox_seal::{Peer, Power, Role, Serial};
use keelbox_wire::{Link, rpc};
use tokio::time::{sleep, timeout};

use super::{Process, group::Group, incarnation::Incarnation};
use crate::{
    directory::{Caller, Whereabouts},
    protocol::{FIRST_GROUP, Finding, INQUIRY_SERVICE, Inquiry},
    store::Store,
};

const ADVERTISE_INTERVAL: Duration = Duration::from_secs(1);
/// How long an order waits for the peers' rosters. Its sender waits a second in all.
const ROSTER_WAIT: Duration = Duration::from_millis(300);
/// About the largest page of history.
const READING_BYTES: usize = 2 << 20;

/// Keeps telling the first group where this replica is. A host that does not attend a group hears nothing from its
/// members, so it asks there when all of them have moved.
pub(super) async fn advertise(process: Arc<Process>, groups: Vec<usize>) {
    let (directory, me) = (&process.directory, &process.config.bundle.identity.peer.name);
    let Some(address) = &process.config.advertise else { return };
    groups.iter().for_each(|&group| directory.learn(group, me, address));
    if groups == [FIRST_GROUP] {
        return;
    }
    let mine: Vec<_> = groups.iter().map(|&group| (group, address.clone())).collect();
    let caller = Caller::new(INQUIRY_SERVICE);
    loop {
        for member in 0..directory.members(FIRST_GROUP).len() {
            let inquiry = Inquiry::Addresses { group: FIRST_GROUP, mine: mine.clone() };
            let finding = caller.call(directory, (FIRST_GROUP, member), inquiry, ADVERTISE_INTERVAL).await;
            // A member of the first group hears from the others themselves.
            if let (Ok(Finding::Addresses(addresses)), false) = (finding, groups.contains(&FIRST_GROUP)) {
                directory.learn_all(FIRST_GROUP, &addresses);
            }
        }
        sleep(ADVERTISE_INTERVAL).await;
    }
}

pub(super) async fn serve(group: Arc<Group>, peer: Peer, link: Link) -> io::Result<()> {
    let (peer, serial, certificate) = (Arc::new(peer), link.serial, link.certificate);
    // The charge also keeps one tenant from queueing thousands of readings ahead of everybody else's.
    let reply_bytes = |inquiry: &Inquiry| match inquiry {
        Inquiry::History { .. }
        | Inquiry::Trail { .. }
        | Inquiry::CopiedTrails { .. }
        | Inquiry::Holder { .. } => READING_BYTES,
        Inquiry::Status
        | Inquiry::Addresses { .. }
        | Inquiry::InheritedTime { .. }
        | Inquiry::Order(_)
        | Inquiry::Misses
        | Inquiry::Zone
        | Inquiry::Applied
        | Inquiry::Committed(..)
        | Inquiry::Decrees { .. } => 0,
    };
    rpc::serve_large(link, reply_bytes, |inquiry| {
        let (group, peer) = (group.clone(), peer.clone());
        async move { answer(&group, &peer, serial, certificate, inquiry).await.unwrap_or(Finding::NotYet) }
    })
    .await;
    Ok(())
}

async fn answer(
    group: &Group,
    peer: &Peer,
    serial: Serial,
    certificate: Digest,
    inquiry: Inquiry,
) -> Option<Finding> {
    if group.incarnation().is_some_and(|incarnation| incarnation.has_revoked(peer)) {
        return Some(Finding::Forbidden);
    }
    if matches!(inquiry, Inquiry::Order(_)) && peer.role.may(Power::Operate) {
        // Only a peer's disk may still have the revocation.
        let _ = timeout(ROSTER_WAIT, group.gather_roster(&Caller::new(INQUIRY_SERVICE))).await;
        group.process.directory.node().administrators().admit(peer, certificate).ok()?;
    }
    match inquiry {
        Inquiry::Status => Some(status(group)),
        Inquiry::Addresses { group: asked, mine } => {
            let directory = &group.process.directory;
            for (number, address) in mine.iter().filter(|_| peer.role == Role::Ledger) {
                directory.learn_of(
                    *number,
                    &peer.name,
                    &Whereabouts { address: Some(address.clone()), serial },
                );
            }
            (asked < directory.groups()).then(|| Finding::Addresses(directory.whereabouts(asked)))
        }
        Inquiry::Decrees { .. } if peer.role != Role::Ledger => Some(Finding::Forbidden),
        Inquiry::Decrees { summary } => {
            let roster = group.process.directory.node().administrators().roster();
            Some(Finding::Decrees(if roster.summary() == summary {
                Vec::new()
            } else {
                roster.decrees().to_vec()
            }))
        }
        _ if peer.role == Role::Ledger => Some(Finding::Forbidden),
        Inquiry::Misses | Inquiry::Zone if !peer.role.may(Power::Look) => Some(Finding::Forbidden),
        Inquiry::Zone => Some(Finding::Zone(group.process.config.zone.clone())),
        Inquiry::Misses => {
            Some(Finding::Misses(group.incarnation()?.words.lock().misses(tokio::time::Instant::now())))
        }
        Inquiry::Order(_) if !peer.role.may(Power::Operate) => Some(Finding::Forbidden),
        Inquiry::Order(order @ Order { waiver: Waiver::GiveUp(absent), .. }) => {
            group.incarnation()?.give_up(&order, absent).await.then_some(Finding::Obeyed)
        }
        Inquiry::Order(order) => group.incarnation()?.obey(order).then_some(Finding::Obeyed),
        Inquiry::InheritedTime { .. } | Inquiry::Applied | Inquiry::Committed(..)
            if peer.role != Role::Enclave =>
        {
            Some(Finding::Forbidden)
        }
        // The host's revocation may be in a part of the log that this start has yet to apply.
        _ if peer.role == Role::Enclave && !group.incarnation()?.has_applied_all() => None,
        Inquiry::Applied => group.incarnation()?.last_applied().map(Finding::Applied),
        Inquiry::Committed(member, applied) => {
            group.incarnation()?.hear_of_commit(member, applied).await.map(|()| Finding::Obeyed)
        }
        Inquiry::InheritedTime { tenant, generation } => {
            let incarnation = judged(group)?;
            let mut time = incarnation.inherited_time(tenant, generation)?;
            // Raft takes an anchor up to a second after the witnesses.
            time.latest = time
                .latest
                .min(incarnation.witness.read(move |it| it.inherited_by(tenant, generation)).await);
            Some(Finding::Time(time))
        }
        Inquiry::History { tenant, tier, cursor, until } => {
            search(group, peer, tenant, move |store| store.history(tenant, tier, cursor, until)).await
        }
        Inquiry::Trail { tenant, cursor, until } => {
            search(group, peer, tenant, move |store| store.trail.page(tenant, cursor, until)).await
        }
        Inquiry::CopiedTrails { tenant, cursor, until } => {
            search(group, peer, tenant, move |store| store.trail.copied_page(tenant, cursor, until)).await
        }
        Inquiry::Holder { tenant, slot } => {
            search(group, peer, tenant, move |store| store.holder(tenant, slot)).await
        }
    }
}

fn status(group: &Group) -> Finding {
    let status = group.status();
    let hearing = status.hearing;
    Finding::StatusAndHearing(status, hearing)
}

/// Until its peers have agreed, a start's disk may be of another history.
fn judged(group: &Group) -> Option<Arc<Incarnation>> {
    group.incarnation().filter(|incarnation| incarnation.recovery.lock().has_agreed())
}

async fn search(
    group: &Group,
    peer: &Peer,
    tenant: TenantId,
    job: impl FnOnce(&Store) -> Finding + Send + 'static,
) -> Option<Finding> {
    let incarnation = judged(group)?;
    if peer.is_barred_from(&incarnation.store.state.lock().chain(tenant)?.head) {
        return Some(Finding::Forbidden);
    }
    let _turn = incarnation.group.process.reading.acquire().await;
    let store = incarnation.store.clone();
    incarnation.store.folder.blocking(move || Ok(job(&store))).await.ok()
}
