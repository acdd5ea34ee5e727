//! Before a deletion, every registered archive gets the tenant's last writes.
//!
//! Nothing tells an archiver that has ended from one that is late, so an archive counts until an operator retires it.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::Head;
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest, Change, LastPoint, Mark};
use keelbox_ledger_client::{ArchiveId, ArchiveRegister};
use tokio::time::timeout;

use crate::{Admin, ArchiveLink, Place, QUESTION};

/// So many are asked if the owner cannot say.
const OTHER_HOSTS: usize = 3;

/// What a deletion does about writes that an archive lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum Unarchived {
    Await,
    GiveUp,
}

pub(crate) fn archives_in(reply: ArchiveReply) -> Vec<ArchiveId> {
    if let ArchiveReply::Archivers(archives) = reply { archives } else { Vec::new() }
}

/// One deletion's wait, over all its tries.
pub(crate) struct Vigil<'a> {
    admin: &'a Admin,
    links: BTreeMap<Place, ArchiveLink>,
    /// The archives that the owner has heard of, once it has been asked.
    of_hosts: Option<Vec<ArchiveId>>,
    /// What the archives were last asked to have, if there were any.
    awaited: Option<Mark>,
}

const NOT_SERVED: &str = "no host serves it, and the archive may lack its last writes: start its hosts";

impl<'a> Vigil<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        Self { admin, links: BTreeMap::new(), of_hosts: None, awaited: None }
    }

    /// What to order once the wait is over. The hold may have lapsed by the time that it arrives.
    pub fn deletion(&self) -> Change {
        self.awaited.map_or(Change::Delete, Change::DeleteAt)
    }

    /// Returns once each archive has all the writes of the generation of `head`, which takes no more for some
    /// seconds. It follows the tenant to a new owner.
    pub async fn await_last_point(&mut self, head: &mut Head) -> Result<()> {
        let (admin, name, deadline) = (self.admin, head.descriptor().name.clone(), self.admin.deadline());
        loop {
            // Writes that only revoked hosts have are gone already.
            if head.descriptor().holders().all(|host| admin.is_revoked(host)) {
                return Ok(());
            }
            let Some(obstacle) = self.obstacle(head).await? else { return Ok(()) };
            let setback = format!(
                "{name} is not deleted, since {obstacle}. To give those writes up, add --skip-archive, or `skip_archive` in the API"
            );
            deadline.retry_after(setback).await?;
            match admin.any_head(&name).await?.filter(|it| it.tenant() == head.tenant() && !it.is_deleted()) {
                None => return Ok(()),
                Some(next) if next.generation() >= head.generation() => {
                    admin.require_descent(head, &next).await?;
                    *head = next;
                }
                Some(_) => {}
            }
        }
    }

    /// The archives that must have the tenant, and what to say if one does not.
    async fn archives(&mut self, head: &Head) -> Result<(Vec<ArchiveId>, String)> {
        let registers =
            self.admin.archive_registers(&[self.admin.ledger.group_of(&head.descriptor().name)]).await?;
        let register = &registers.merged;
        // A ledger that has lost its disks knows no archive until that one's next round. The hosts remember them.
        if self.of_hosts.is_none() || *register == ArchiveRegister::default() {
            let replies = self.ask_near(head, &ArchiveRequest::Archivers, false).await;
            self.of_hosts = Some(replies.into_iter().flat_map(archives_in).collect());
        }
        let mut forgotten = self.of_hosts.clone().unwrap_or_default();
        forgotten.retain(|id| register.descent_of(*id).is_none());
        let mut listed = Vec::from_iter((!register.archives.is_empty()).then(|| registers.listed()));
        listed.extend(
            forgotten.iter().map(|id| format!("{} (which only the hosts remember)", hex::encode(id))),
        );
        let unstored = format!(
            "an archive has not stored its last writes. The fleet has {}. For each, run an archiver, or add --archive URL, \
             or end it for good with `keelbox archive retire ID`",
            listed.join(", ")
        );
        let registered = register.archives.keys().filter(|id| !register.is_retired(**id));
        Ok((registered.copied().chain(forgotten).collect(), unstored))
    }

    async fn obstacle(&mut self, head: &Head) -> Result<Option<String>> {
        let (admin, name) = (self.admin, &head.descriptor().name);
        let (group, (archives, unstored)) = (admin.ledger.group_of(name), self.archives(head).await?);
        self.awaited = (!archives.is_empty()).then(|| Mark::new(head, head.version()));
        let Some(mark) = self.awaited else { return Ok(None) };
        let request = ArchiveRequest::LastPoint { name: name.clone(), tenant: head.tenant(), mark, archives };
        let replies = self.ask_near(head, &request, true).await;
        let any = |answer| {
            replies.iter().any(|reply| matches!(reply, ArchiveReply::LastPoint(it) if *it == answer))
        };
        if any(LastPoint::Stored) {
            return Ok(None);
        } else if any(LastPoint::Awaited) {
            return Ok(Some(unstored));
        } else if !any(LastPoint::Unserved { is_stored: true }) {
            return Ok(Some(format!("{NOT_SERVED}. Or else {unstored}")));
        }
        // An owner that is only out of our reach could take more writes.
        admin.require_holders_heard(head).await?;
        admin.require_undisputed(head).await?;
        let frozen = admin.of_ledger(admin.ledger.bar(group, head.tenant(), head.generation())).await??;
        Ok(frozen.is_some_and(|it| it.version() != head.version()).then(|| NOT_SERVED.into()))
    }

    /// The owner's reply, or if there is none those of some `others`.
    async fn ask_near(&mut self, head: &Head, request: &ArchiveRequest, others: bool) -> Vec<ArchiveReply> {
        let replies = self.ask(&[Place::from(&head.descriptor().owner)], request).await;
        if replies.is_empty() && others {
            self.ask(&self.other_hosts(head).await, request).await
        } else {
            replies
        }
    }

    async fn other_hosts(&self, head: &Head) -> Vec<Place> {
        let hosts = timeout(3 * QUESTION, self.admin.hosts_heard_anywhere(Vec::new()))
            .await
            .into_iter()
            .flatten()
            .flatten();
        hosts.filter(|it| it.host != head.descriptor().owner.host).take(OTHER_HOSTS).collect()
    }

    /// The replies of those that answer.
    async fn ask(&mut self, hosts: &[Place], request: &ArchiveRequest) -> Vec<ArchiveReply> {
        for place in hosts {
            self.links.entry(place.clone()).or_insert_with(|| self.admin.archive_link(place));
        }
        let calls = Vec::from_iter(hosts.iter().map(|it| self.links[it].call(request.clone(), QUESTION)));
        join_all(calls).await.into_iter().flatten().flatten().collect()
    }
}
