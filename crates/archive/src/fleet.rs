//! What an archiver knows of the fleet. A round asks each host one question, and hears only of the tenants that changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::{join_all, try_join_all};
use keelbox_admin::{Admin, ArchiveLink, Place};
use keelbox_chain::{Extent, HostName, RunId, TenantName};
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest, Cursor, Listed, Mark, Reached};
use keelbox_machine::Machine;
use keelbox_region::Chunk;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::format::Key;

pub(crate) const QUESTION: Duration = Duration::from_secs(3);
const COPY: Duration = Duration::from_secs(30);
/// After this many failures that each took so long, a host is asked for no more tenants of that ledger group in the round.
const SLOW_FAILURES: (usize, Duration) = (8, Duration::from_secs(1));

#[derive(Default)]
pub(crate) struct Fleet(BTreeMap<Place, Host>);

pub(crate) struct Host {
    pub place: Place,
    link: ArchiveLink,
    cursor: Option<Cursor>,
    tenants: BTreeMap<TenantName, Listed>,
    /// Those that its last answer named.
    named: Vec<Key>,
    /// For each ledger group, since one that is down fails only its own tenants.
    slow_failures: Mutex<BTreeMap<usize, usize>>,
}

impl Fleet {
    pub fn places(&self) -> Vec<Place> {
        self.0.keys().cloned().collect()
    }

    /// Learns from the `heard` hosts what has changed among the tenants that are `ours`, and gives the failures of hosts that did not say.
    pub async fn survey(
        &mut self,
        admin: &Admin,
        heard: Vec<Place>,
        ours: impl Fn(&TenantName) -> bool,
    ) -> Vec<anyhow::Error> {
        let mut before = std::mem::take(&mut self.0);
        for place in heard {
            let host = before.remove(&place).unwrap_or_else(|| Host::new(admin, &place));
            self.0.insert(place, host);
        }
        let surveys = join_all(self.0.values_mut().map(|host| host.survey(&ours))).await;
        surveys.into_iter().filter_map(Result::err).collect()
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

    /// Whether each host serves some tenant that is `chosen`.
    pub fn all_serve(&self, chosen: impl Fn(&TenantName) -> bool) -> bool {
        self.0.values().all(|host| host.tenants.keys().any(&chosen))
    }

    /// The process of each host that has answered.
    pub fn runs(&self) -> BTreeMap<HostName, RunId> {
        self.0.values().filter_map(|host| Some((host.place.host.clone(), host.cursor?.run))).collect()
    }

    /// The tenants that some host takes for its own, and does not serve.
    pub async fn unserved(&self) -> Result<BTreeSet<Key>> {
        let ask = async |host: &Host| match host.call(ArchiveRequest::Unserved, QUESTION).await? {
            ArchiveReply::Unserved(keys) => Ok(keys),
            _ => bail!("{} gave a reply of the wrong kind", host.place.host),
        };
        let have_answered = self.0.values().filter(|host| host.cursor.is_some());
        Ok(try_join_all(have_answered.map(ask)).await?.into_iter().flatten().collect())
    }

    /// The tenants of the hosts on file that answer, though the last survey missed them. A ledger that has just started
    /// has heard no host yet.
    pub async fn of_missed_hosts(&self, admin: &Admin) -> BTreeSet<Key> {
        let answered = self.runs();
        let ask = async |place: &Place| {
            let mut host = Host::new(admin, place);
            host.survey(|_| true).await.ok()?;
            let alone = Self(BTreeMap::from([(place.clone(), host)]));
            let mut keys = alone.unserved().await.unwrap_or_default();
            keys.extend(alone.served().into_keys());
            Some(keys)
        };
        let missed = admin.hosts_on_file().filter(|place| !answered.contains_key(&place.host));
        join_all(missed.map(ask)).await.into_iter().flatten().flatten().collect()
    }

    /// Tells each host the mark and age of its tenants' newest points, and of `more` than it has named. Those under no
    /// host are for all.
    pub async fn report(
        &self,
        archive: [u8; 16],
        more: &BTreeMap<Option<&HostName>, Vec<&Key>>,
        newest: impl Fn(&Key) -> Option<(Mark, Duration)>,
    ) {
        let tell = async |host: &Host| {
            let point = |key: &Key| newest(key).map(|(mark, age)| (key.0.clone(), mark, age));
            let more =
                [Some(&host.place.host), None].into_iter().filter_map(|it| more.get(&it)).flatten().copied();
            let keys = BTreeSet::from_iter(host.named.iter().chain(more));
            let points = Vec::from_iter(keys.into_iter().filter_map(point));
            // One that owns no tenant may do so after the ledger has forgotten the archive.
            if !points.is_empty() || host.cursor.is_some() {
                // A host that has missed this names those tenants again.
                let _ = host.call(ArchiveRequest::StoredIn(archive, points), QUESTION).await;
            }
        };
        join_all(self.0.values().map(tell)).await;
    }
}

impl Host {
    fn new(admin: &Admin, place: &Place) -> Self {
        let (link, slow_failures) = (admin.archive_link(place), Mutex::default());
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
        (self.named, self.slow_failures) = (Vec::new(), Mutex::default());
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
        let host = &self.place.host;
        let reply = self
            .link
            .call(request, deadline)
            .await
            .map_err(|error| anyhow!("{host} does not answer: {error}"));
        reply?.map_err(|error| anyhow!("{host} says: {error}"))
    }
}

/// A host, as the owner of a tenant of this ledger group.
pub(crate) struct InGroup<'a>(pub &'a Host, pub usize);

impl crate::copy::Owner for InGroup<'_> {
    async fn copy(&self, (name, tenant): &Key, have: Vec<Extent>) -> Result<(Vec<Chunk>, Reached)> {
        let (&Self(host, group), began) = (self, Instant::now());
        let has_failed = host.slow_failures.lock().get(&group) >= Some(&SLOW_FAILURES.0);
        ensure!(!has_failed, "{} has failed too often in this round", host.place.host);
        let (name, tenant) = (name.clone(), *tenant);
        #[expect(clippy::disallowed_methods, reason = "it can only make a point claim less")]
        let request = ArchiveRequest::CopyAt { name, tenant, have, clock: Machine::os().wall_time() };
        let reply = host.call(request, COPY).await;
        if reply.is_err() && began.elapsed() > SLOW_FAILURES.1 {
            *host.slow_failures.lock().entry(group).or_default() += 1;
        }
        match reply? {
            ArchiveReply::Copy(chunks, reached) => Ok((chunks, reached)),
            _ => bail!("{} gave a reply of the wrong kind", host.place.host),
        }
    }
}
