//! Before a deletion, a running archiver gets the tenant's last writes.
//!
//! The ledger says which archives have had one. It counts as ended only once a deletion has itself watched it stay silent, so
//! no restart or pause of a node can hide it. One that cannot reach the ledger counts while the hosts hear it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::Head;
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest, Change, LastPoint, Mark};
use keelbox_ledger_client::{ArchiveId, ArchiveNote};
use tokio::time::{Instant, timeout};

use crate::{Admin, ArchiveLink, Place, QUESTION};

/// An archiver that says nothing for this long has ended. It covers a restart.
const SILENCE: Duration = Duration::from_secs(10);
/// So many are asked if the owner cannot say.
const OTHER_HOSTS: usize = 3;

/// What a deletion does about writes that a running archiver has not stored.
#[derive(Clone, Copy, PartialEq)]
pub enum Unarchived {
    Await,
    GiveUp,
}

/// One deletion's wait, over all its tries.
pub(crate) struct Vigil<'a> {
    admin: &'a Admin,
    /// Each archive's last note, and since when that has been its last.
    notes: BTreeMap<ArchiveId, (u64, Instant)>,
    links: BTreeMap<Place, ArchiveLink>,
    /// What the running archivers were last asked to have, if there were any.
    awaited: Option<Mark>,
}

const NOT_STORED: &str = "a running archiver has not stored its last writes: see that one's log";
const NOT_SERVED: &str = "no host serves it, and the archive may lack its last writes: start its hosts";

impl<'a> Vigil<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        Self { admin, notes: BTreeMap::new(), links: BTreeMap::new(), awaited: None }
    }

    /// What to order once the wait is over. The hold may have lapsed by the time that it arrives.
    pub fn deletion(&self) -> Change {
        self.awaited.map_or(Change::Delete, Change::DeleteAt)
    }

    /// Returns once each running archiver has all the writes of the generation of `head`, which takes no more for some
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
                "{name} is not deleted, since {obstacle}. To give them up, add --skip-archive, or `skip_archive` in the API"
            );
            deadline.retry_after(setback).await?;
            match self
                .of_ledger(admin.any_head(&name))
                .await?
                .filter(|it| it.tenant() == head.tenant() && !it.is_deleted())
            {
                None => return Ok(()),
                Some(next) if next.generation() >= head.generation() => {
                    admin.require_descent(head, &next).await?;
                    *head = next;
                }
                Some(_) => {}
            }
        }
    }

    async fn obstacle(&mut self, head: &Head) -> Result<Option<&'static str>> {
        let (admin, name) = (self.admin, &head.descriptor().name);
        let group = admin.ledger.group_of(name);
        let mut archives = self.running(group).await?;
        let mut hosts = vec![Place::from(&head.descriptor().owner)];
        let mut heard = self.ask(&hosts, &ArchiveRequest::Archivers).await;
        if heard.is_empty() && !self.notes.is_empty() {
            hosts = self.other_hosts(head).await;
            heard = self.ask(&hosts, &ArchiveRequest::Archivers).await;
        }
        for reply in heard {
            if let ArchiveReply::Archivers(more) = reply {
                archives.extend(more);
            }
        }
        self.awaited = (!archives.is_empty()).then(|| Mark::new(head, head.version()));
        let Some(mark) = self.awaited else {
            return Ok(None);
        };
        let request = ArchiveRequest::LastPoint { name: name.clone(), tenant: head.tenant(), mark, archives };
        let replies = self.ask(&hosts, &request).await;
        let any = |answer| {
            replies.iter().any(|reply| matches!(reply, ArchiveReply::LastPoint(it) if *it == answer))
        };
        if any(LastPoint::Stored) {
            return Ok(None);
        } else if any(LastPoint::Awaited) {
            return Ok(Some(NOT_STORED));
        } else if !any(LastPoint::Unserved { is_stored: true }) {
            return Ok(Some(NOT_SERVED));
        }
        // An owner that is only out of our reach could take more writes.
        admin.require_holders_heard(head).await?;
        admin.require_undisputed(head).await?;
        let frozen = admin.of_ledger(admin.ledger.bar(group, head.tenant(), head.generation())).await??;
        Ok(frozen.is_some_and(|it| it.version() != head.version()).then_some(NOT_SERVED))
    }

    /// A ledger that was slow to answer us may not have heard the archivers either, so their silence then counts afresh.
    async fn of_ledger<T>(&mut self, question: impl Future<Output = T>) -> T {
        let (asked_at, answer) = (Instant::now(), question.await);
        if asked_at.elapsed() > QUESTION {
            self.notes.values_mut().for_each(|(_, since)| *since = Instant::now());
        }
        answer
    }

    /// The archives whose archivers have not been seen to be silent. The ledger is told of the others, for later deletions.
    async fn running(&mut self, group: usize) -> Result<Vec<ArchiveId>> {
        let (admin, asked_at, mut running) = (self.admin, Instant::now(), Vec::new());
        let book = self.of_ledger(admin.of_ledger(admin.ledger.archive_book(group))).await?;
        for (archive, note) in book.attended() {
            let since =
                self.notes.get(&archive).filter(|it| it.0 == note).map_or_else(Instant::now, |it| it.1);
            self.notes.insert(archive, (note, since));
            if asked_at < since + SILENCE {
                running.push(archive);
            } else {
                let _ = timeout(
                    QUESTION,
                    admin.ledger.note_archive(group, archive, ArchiveNote::Unattended(note)),
                )
                .await;
            }
        }
        Ok(running)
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
