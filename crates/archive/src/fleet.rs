//! What an archiver knows of the fleet. A round asks each host one question, and hears only of the tenants that changed.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::join_all;
use keelbox_admin::{Admin, ArchiveLink, Place};
use keelbox_chain::{Extent, TenantName};
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest, Cursor, Listed, Mark, Reached};
use keelbox_region::Chunk;
use tokio::time::Instant;

use crate::format::Key;

const QUESTION: Duration = Duration::from_secs(3);
const COPY: Duration = Duration::from_secs(30);
/// After this many failures that each took so long, a host is left alone for the rest of the round.
const SLOW_FAILURES: (usize, Duration) = (8, Duration::from_secs(1));

#[derive(Default)]
pub(crate) struct Fleet(BTreeMap<Place, Host>);

pub(crate) struct Host {
    place: Place,
    link: ArchiveLink,
    cursor: Option<Cursor>,
    tenants: BTreeMap<TenantName, Listed>,
    /// Those that its last answer named.
    named: Vec<Key>,
    slow_failures: AtomicUsize,
}

impl Fleet {
    /// Learns what has changed among the tenants that are `ours`, and gives the failures of hosts that did not say.
    pub async fn survey(
        &mut self,
        admin: &Admin,
        ours: impl Fn(&TenantName) -> bool,
    ) -> Result<Vec<anyhow::Error>> {
        let heard = admin.heard_hosts().await?;
        let mut before = std::mem::take(&mut self.0);
        for place in heard {
            let host = before.remove(&place).unwrap_or_else(|| Host::new(admin, &place));
            self.0.insert(place, host);
        }
        let surveys = join_all(self.0.values_mut().map(|host| host.survey(&ours))).await;
        Ok(surveys.into_iter().filter_map(Result::err).collect())
    }

    /// Each tenant that is served, with its mark and its host. Of two hosts, one has yet to learn that it is fenced.
    pub fn served(&self) -> BTreeMap<Key, (Mark, &Host)> {
        let mut all =
            Vec::from_iter(self.0.values().flat_map(|host| host.tenants.values().map(move |it| (it, host))));
        all.sort_by_key(|(listed, _)| listed.generation);
        let mut served = BTreeMap::new();
        served.extend(all.into_iter().map(|(it, host)| ((it.name.clone(), it.tenant), (it.mark, host))));
        served
    }

    /// Tells each host the mark and age of its tenants' newest points, for its gauge.
    pub async fn report(&self, newest: impl Fn(&Key) -> Option<(Mark, Duration)>) {
        let tell = async |host: &Host| {
            let point = |key: &Key| newest(key).map(|(mark, age)| (key.0.clone(), mark, age));
            let points = Vec::from_iter(host.named.iter().filter_map(point));
            if !points.is_empty() {
                // A host that has missed this names those tenants again.
                let _ = host.call(ArchiveRequest::Stored(points), QUESTION).await;
            }
        };
        join_all(self.0.values().map(tell)).await;
    }
}

impl Host {
    fn new(admin: &Admin, place: &Place) -> Self {
        let (link, slow_failures) = (admin.archive_link(place), AtomicUsize::new(0));
        Self {
            place: place.clone(),
            link,
            cursor: None,
            tenants: BTreeMap::new(),
            named: Vec::new(),
            slow_failures,
        }
    }

    async fn survey(&mut self, ours: impl Fn(&TenantName) -> bool) -> Result<()> {
        let (known, since) = (std::mem::take(&mut self.tenants), self.cursor.take());
        (self.named, self.slow_failures) = (Vec::new(), AtomicUsize::new(0));
        let ArchiveReply::Changes { cursor, is_whole, tenants } =
            self.call(ArchiveRequest::Changes(since), QUESTION).await?
        else {
            bail!("{} gave a reply of the wrong kind", self.place.host);
        };
        (self.cursor, self.tenants) = (Some(cursor), if is_whole { BTreeMap::new() } else { known });
        for listed in tenants.into_iter().filter(|listed| ours(&listed.name)) {
            self.named.push((listed.name.clone(), listed.tenant));
            self.tenants.insert(listed.name.clone(), listed);
        }
        Ok(())
    }

    async fn call(&self, request: ArchiveRequest, deadline: Duration) -> Result<ArchiveReply> {
        let (host, began) = (&self.place.host, Instant::now());
        ensure!(
            self.slow_failures.load(Relaxed) < SLOW_FAILURES.0,
            "{host} has failed too often in this round"
        );
        let reply = self
            .link
            .call(request, deadline)
            .await
            .map_err(|error| anyhow!("{host} does not answer: {error}"));
        let reply = reply.and_then(|reply| reply.map_err(|error| anyhow!("{host} says: {error}")));
        self.slow_failures.fetch_add((reply.is_err() && began.elapsed() > SLOW_FAILURES.1).into(), Relaxed);
        reply
    }
}

impl crate::copy::Owner for &Host {
    async fn copy(&self, (name, tenant): &Key, have: Vec<Extent>) -> Result<(Vec<Chunk>, Reached)> {
        match self.call(ArchiveRequest::Copy { name: name.clone(), tenant: *tenant, have }, COPY).await? {
            ArchiveReply::Copy(chunks, reached) => Ok((chunks, reached)),
            _ => bail!("{} gave a reply of the wrong kind", self.place.host),
        }
    }
}
