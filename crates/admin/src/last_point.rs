//! Before a deletion, a running archiver gets the tenant's last writes.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::Head;
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest, LastPoint};
use keelbox_machine::level::Level;
use tokio::time::Instant;

use crate::{Admin, ArchiveLink, Place, QUESTION};

/// How long a tenant that no host serves is given to fail over. After that it can get no point.
const FAILOVER: Duration = Duration::from_secs(10);

impl Admin {
    /// With this, a deletion waits for no archiver.
    pub fn skipping_last_points(self, skips_last_points: bool) -> Self {
        Self { skips_last_points, ..self }
    }

    /// True if the archive has all the writes of the generation of `head`, whose owner takes no more for some seconds.
    /// False if no point is to be had. It follows the tenant to a new owner.
    pub(crate) async fn await_last_point(&self, head: &mut Head) -> Result<bool> {
        if self.skips_last_points || self.heard_level() < Level::EIGHT {
            return Ok(false);
        }
        let (name, deadline, mut served_at) =
            (head.descriptor().name.clone(), self.deadline(), Instant::now());
        let link_to_owner = |head: &Head| self.archive_link(&Place::from(&head.descriptor().owner));
        let (mut owner, mut has_archiver) = (link_to_owner(head), false);
        loop {
            match ask(&owner, head).await {
                Some(LastPoint::Stored) => return Ok(true),
                Some(LastPoint::NoArchiver) => return Ok(false),
                Some(LastPoint::Awaited) => (has_archiver, served_at) = (true, Instant::now()),
                Some(LastPoint::Unserved) => has_archiver = true,
                _ => has_archiver = has_archiver || self.a_mirror_has_an_archiver(head).await,
            }
            if !has_archiver || served_at.elapsed() > FAILOVER {
                return Ok(false);
            }
            let setback = format!(
                "{name} is not deleted, since the running archiver has not stored its last writes: see that one's log, or \
                 give them up with `keelbox tenant delete --skip-archive`"
            );
            deadline.retry_after(setback).await?;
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

    async fn a_mirror_has_an_archiver(&self, head: &Head) -> bool {
        let ask = async |mirror| {
            let place = tokio::time::timeout(QUESTION, self.place_of(mirror)).await.ok()?.ok()?;
            ask(&self.archive_link(&place), head).await
        };
        let answers = join_all(head.descriptor().mirrors.iter().map(ask)).await;
        answers.iter().flatten().any(|it| !matches!(it, LastPoint::NoArchiver | LastPoint::TooSoonToTell))
    }
}

async fn ask(host: &ArchiveLink, head: &Head) -> Option<LastPoint> {
    match host.call(ArchiveRequest::LastPoint(head.descriptor().name.clone(), head.tenant()), QUESTION).await
    {
        Ok(Ok(ArchiveReply::LastPoint(answer))) => Some(answer),
        _ => None,
    }
}
