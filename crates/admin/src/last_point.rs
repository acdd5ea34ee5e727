//! Before a deletion, a running archiver gets the tenant's last writes.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::Head;
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest, LastPoint};
use keelbox_machine::level::Level;
use tokio::time::{Instant, sleep, timeout};

use crate::{Admin, ArchiveLink, Place, QUESTION, RETRY};

/// How long a tenant that no host serves is given to fail over. After that it can get no point.
const FAILOVER: Duration = Duration::from_secs(10);
/// So many are asked if the owner is silent.
const OTHER_HOSTS: usize = 3;

impl Admin {
    /// With this, a deletion waits for no archiver.
    pub fn skipping_last_points(self, skips_last_points: bool) -> Self {
        Self { skips_last_points, ..self }
    }

    /// Returns once the archives have all the writes of the generation of `head`, whose owner takes no more for some seconds,
    /// or no point is to be had. It follows the tenant to a new owner. Says whether the deletion's next try must ask again.
    pub(crate) async fn await_last_point(&self, head: &mut Head) -> Result<bool> {
        if self.skips_last_points || self.heard_level() < Level::EIGHT {
            return Ok(false);
        }
        let (name, deadline, mut served_at) =
            (head.descriptor().name.clone(), self.deadline(), Instant::now());
        let link_to_owner = |head: &Head| self.archive_link(&Place::from(&head.descriptor().owner));
        let (mut owner, mut has_archiver) = (link_to_owner(head), false);
        loop {
            let answer = match ask(&owner, head).await {
                None if has_archiver => Some(LastPoint::Unserved),
                None => self.ask_other_hosts(head).await,
                answer => answer,
            };
            match answer {
                // With no host to answer, the try is likely to fail too.
                None | Some(LastPoint::Stored) => return Ok(true),
                Some(LastPoint::NoArchiver) => return Ok(false),
                Some(LastPoint::Awaited) => (has_archiver, served_at) = (true, Instant::now()),
                Some(LastPoint::Unserved) => has_archiver = true,
                Some(LastPoint::TooSoonToTell) => {}
            }
            if served_at.elapsed() > FAILOVER {
                return Ok(false);
            } else if has_archiver {
                let setback = format!(
                    "{name} is not deleted, since a running archiver has not stored its last writes: see that one's log, or \
                     give them up with `keelbox tenant delete --skip-archive`"
                );
                deadline.retry_after(setback).await?;
            } else {
                sleep(RETRY).await;
            }
            match self.any_head(&name).await?.filter(|it| it.tenant() == head.tenant() && !it.is_deleted()) {
                None => return Ok(false),
                Some(next) if next.generation() > head.generation() => {
                    self.require_descent(head, &next).await?;
                    (owner, *head) = (link_to_owner(&next), next);
                }
                Some(_) => {}
            }
        }
    }

    /// What a few of them know of archivers.
    async fn ask_other_hosts(&self, head: &Head) -> Option<LastPoint> {
        let hosts = timeout(QUESTION, self.heard_hosts()).await.ok()?.ok()?;
        let others = hosts.iter().filter(|it| it.host != head.descriptor().owner.host).take(OTHER_HOSTS);
        let links = Vec::from_iter(others.map(|place| self.archive_link(place)));
        let answers =
            Vec::from_iter(join_all(links.iter().map(|it| ask(it, head))).await.into_iter().flatten());
        if answers.iter().any(|it| !matches!(it, LastPoint::NoArchiver | LastPoint::TooSoonToTell)) {
            return Some(LastPoint::Unserved);
        }
        answers.into_iter().max_by_key(|it| *it == LastPoint::NoArchiver)
    }
}

async fn ask(host: &ArchiveLink, head: &Head) -> Option<LastPoint> {
    match host.call(ArchiveRequest::LastPoint(head.descriptor().name.clone(), head.tenant()), QUESTION).await
    {
        Ok(Ok(ArchiveReply::LastPoint(answer))) => Some(answer),
        _ => None,
    }
}
