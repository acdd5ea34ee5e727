//! The state of the whole fleet: the ledger says who owns each tenant, and the hosts say how it is doing.
//!
//! Either may be out of reach, and what the other knows is still shown. The ledger is read first, so a host
//! that reports an older generation than the ledger did has been fenced, whether or not it knows.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::join_all;
use keelbox_chain::{Head, HostName, Owner, TenantLimits, TenantName};
use keelbox_enclave::admin::{HostReport, TenantReport};
use keelbox_ledger_client::{GroupStatus, HostBook, HostInfo};
pub use keelbox_placement::Cell;
use serde::Serialize;
use tokio::time::timeout;

use crate::{Admin, Code, Place, QUESTION, leftovers::Leftover};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&'static str")]
pub enum State {
    Serving,
    Booting,
    Healing,
    Refused,
    Fenced,
    Unreachable,
    /// It would otherwise be serving.
    Suspended,
}

impl State {
    /// Whether the fleet is doing all that it should for the tenant.
    pub fn is_well(self) -> bool {
        matches!(self, Self::Serving | Self::Suspended)
    }
}

impl From<State> for &'static str {
    fn from(state: State) -> Self {
        match state {
            State::Serving => "serving",
            State::Booting => "booting",
            State::Healing => "healing",
            State::Refused => "refused",
            State::Fenced => "fenced",
            State::Unreachable => "unreachable",
            State::Suspended => "suspended",
        }
    }
}

impl std::fmt::Display for State {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.pad((*self).into())
    }
}

impl From<keelbox_enclave::State> for State {
    fn from(state: keelbox_enclave::State) -> Self {
        use keelbox_enclave::State as Own;
        match state {
            Own::Serving => Self::Serving,
            Own::Booting => Self::Booting,
            Own::Healing => Self::Healing,
            Own::Refused => Self::Refused,
            Own::Fenced => Self::Fenced,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct TenantStatus {
    pub name: TenantName,
    pub host: HostName,
    pub state: State,
    /// 0 if neither the ledger nor a serving host has said.
    pub generation: u64,
    pub anchor: u64,
    /// The copies that a serving owner knows to be whole and current, its own included.
    pub copies: usize,
    pub wanted_copies: usize,
    #[serde(skip_serializing_if = "TenantLimits::is_empty")]
    pub limits: TenantLimits,
    /// Empty when all is well.
    pub reason: String,
    /// The hosts whose bundles open it. `None` if any may, or the ledger has not said.
    pub readers: Option<Vec<HostName>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct HostStatus {
    pub name: HostName,
    pub reachable: bool,
    pub draining: bool,
    pub revoked: bool,
    /// Whether the fleet file has it. One that was retired, and is started again, is not.
    pub listed: bool,
    pub version: Option<String>,
    /// Its bundle names fewer copies than the fleet has.
    pub has_old_bundle: bool,
    /// Lasting trouble that it reports of itself.
    pub conditions: BTreeSet<String>,
    pub tenants: usize,
    /// No write of this host that the archive lacks is older. `None` if no archiver has called it since it started.
    pub archive_lag_seconds: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Survey {
    /// False if some ledger group did not answer, so that tenants of silent hosts may be missing.
    pub complete: bool,
    pub ledger: Vec<GroupStatus>,
    pub hosts: Vec<HostStatus>,
    /// With those that have left the fleet file, and so are not among `hosts`.
    pub revoked_hosts: BTreeSet<HostName>,
    /// As the hosts work them out from the ledger's list. Empty without it, or with one copy.
    pub cells: Vec<Cell>,
    /// Some host that answers has yet to tell this leader its place, as just after a restart, so the cells may be wrong.
    pub cells_forming: bool,
    /// Those that are registered. None are before level 9.
    pub archives: Vec<crate::ArchiveStatus>,
    /// Since an archiver last read some archive, if that is overdue. What it has lost meanwhile is in no host's lag.
    pub archive_unread_seconds: Option<u64>,
    pub tenants: Vec<TenantStatus>,
    /// What hosts keep for lack of proof that nobody needs it.
    pub leftovers: Vec<Leftover>,
    /// The nodes that run and refuse this program, each with its cause.
    pub refusals: BTreeMap<String, String>,
}

/// What one enclave says of one tenant.
pub(crate) type Claim<'a> = (&'a Owner, &'a TenantReport);

impl Admin {
    /// Needs no quorum.
    pub async fn ledger_status(&self) -> Vec<GroupStatus> {
        self.ledger.status().await
    }

    pub async fn survey(&self) -> Survey {
        self.survey_within(QUESTION).await
    }

    /// Gives the ledger `patience` for each page of heads.
    async fn survey_within(&self, patience: Duration) -> Survey {
        let groups = join_all((0..self.ledger.groups()).map(|group| self.heads_in(group, patience)));
        let (ledger, groups, heard, (archives, archive_unread_seconds)) = tokio::join!(
            self.ledger.status(),
            groups,
            self.of_ledger_within(patience, self.hosts_and_book()),
            self.survey_archives()
        );
        let (groups, (heard, book)): (Vec<_>, _) =
            (groups.into_iter().map(Result::ok).collect(), heard.unwrap_or_default());
        let heads = || groups.iter().flatten().flatten();
        let reports = self.reports(heads(), &heard, |_| true).await;

        let mut claims = BTreeMap::<_, Vec<Claim>>::new();
        for report in &reports {
            report.tenants.iter().for_each(|it| claims.entry(&it.name).or_default().push((&report.me, it)));
        }
        let answered: BTreeMap<_, _> = reports.iter().map(|report| (&report.me.host, report)).collect();
        let copies = self.wanted_copies(&reports);
        let zones = heard.iter().filter_map(|it| Some((&it.owner.host, it.ties.as_ref()?.zone.as_deref()?)));
        let zones = BTreeMap::from_iter(zones);
        let zone_count = BTreeSet::from_iter(zones.values()).len();
        let mut tenants = Vec::new();
        for head in heads() {
            let claims = claims.remove(&head.descriptor().name).unwrap_or_default();
            if !head.is_deleted() {
                let mut status = judge(head, &claims, answered.contains_key(&head.descriptor().owner.host)).0;
                if let Some(zone) =
                    crowded_zone(head, &zones, zone_count).filter(|_| status.reason.is_empty())
                {
                    status.reason = format!("several of its copies are in zone {zone}");
                }
                tenants.push(status);
            } else {
                // The ledger may have lost the name's next tenant.
                tenants.extend(claims.into_iter().map(status_of).find(|it| it.state == State::Refused));
            }
        }
        // What is left is of groups that did not answer, or was created a moment ago.
        let unconfirmed = |(name, claims): (&TenantName, Vec<Claim>)| {
            let mut status = status_of(*claims.iter().max_by_key(|(_, it)| generation_of(it))?);
            if groups[self.ledger.group_of(name)].is_none() && status.reason.is_empty() {
                status.reason = "unconfirmed: its ledger group does not answer".into();
            }
            Some(status)
        };
        tenants.extend(claims.into_iter().filter_map(unconfirmed));
        tenants.sort_by(|a, b| a.name.cmp(&b.name));
        tenants.iter_mut().for_each(|tenant| tenant.wanted_copies = tenant.wanted_copies.max(copies));

        let listed: BTreeSet<_> = self.known.iter().map(|place| &place.host).collect();
        let marks: BTreeMap<_, _> = heard.iter().map(|info| (&info.owner.host, info)).collect();
        let expected = self.expected_hosts(heads(), &heard, &book);
        let mut owned: BTreeMap<_, usize> =
            listed.iter().chain(&expected).chain(answered.keys()).map(|&host| (host, 0)).collect();
        tenants.iter().for_each(|tenant| *owned.entry(&tenant.host).or_default() += 1);
        let mut conditions = BTreeMap::<_, BTreeSet<_>>::new();
        for report in &reports {
            conditions
                .entry(&report.me.host)
                .or_default()
                .extend(report.conditions.iter().map(ToString::to_string));
        }
        let host = |(name, tenants): (&HostName, usize)| HostStatus {
            name: name.clone(),
            reachable: answered.contains_key(name),
            draining: marks.get(name).is_some_and(|info| info.draining && !info.revoked),
            revoked: self.is_revoked(name),
            listed: listed.contains(name),
            version: answered.get(name).map(|report| report.version.clone()),
            has_old_bundle: answered.get(name).is_some_and(|report| report.copies < copies),
            conditions: conditions.get(name).cloned().unwrap_or_default(),
            tenants,
            archive_lag_seconds: answered
                .get(name)
                .and_then(|it| Some(it.archive_lag?.as_secs_f64().ceil() as u64)),
        };
        let hosts = owned.into_iter().map(host).collect();
        let refusals = self.node.refusals().into_iter().map(|(peer, cause)| (peer.name, cause)).collect();
        let cells = if copies > 1 { keelbox_placement::cells(&heard, copies) } else { Vec::new() };
        let has_told = |host| marks.get(host).is_some_and(|info| info.ties.is_some());
        let cells_forming = !cells.is_empty() && !answered.keys().all(has_told);
        let kept =
            reports.iter().flat_map(|it| it.leftovers.iter().map(|kept| Leftover::on(&it.me.host, kept)));
        let leftovers = Vec::from_iter(BTreeSet::from_iter(kept));
        Survey {
            complete: groups.iter().all(Option::is_some),
            ledger,
            hosts,
            revoked_hosts: self.ledger.revoked().borrow().clone(),
            cells,
            cells_forming,
            archives,
            archive_unread_seconds,
            tenants,
            leftovers,
            refusals,
        }
    }

    /// Every tenant, or those that `host` owns. It fails rather than leave one out.
    pub async fn tenants(&self, host: Option<&HostName>) -> Result<Vec<TenantStatus>> {
        let mut survey = self.survey_within(self.patience).await;
        ensure!(
            survey.complete,
            Code::Unavailable
                .saying("the ledger does not answer; `keelbox status` shows what the hosts know")
        );
        if let Some(host) = host {
            ensure!(
                survey.hosts.iter().any(|it| it.name == *host),
                Code::NoSuchHost.saying(format!("there is no host named {host}"))
            );
        }
        survey.tenants.retain(|tenant| host.is_none_or(|host| tenant.host == *host));
        Ok(survey.tenants)
    }

    /// The hosts that the ledger hears from, and the fleet file does not have.
    pub async fn unlisted_hosts(&self) -> Vec<HostName> {
        let listed: BTreeSet<_> = self.known.iter().map(|place| &place.host).collect();
        let heard = timeout(QUESTION, self.ledger.hosts()).await.unwrap_or_default().into_iter();
        let running =
            heard.filter(|info| info.silence < QUESTION && !info.revoked).map(|info| info.owner.host);
        running.filter(|host| !listed.contains(host)).collect()
    }

    /// The hosts whose silence is news. The caller's file lacks those that have joined since it was written.
    pub(crate) fn expected_hosts<'a>(
        &'a self,
        heads: impl Iterator<Item = &'a Head>,
        heard: &'a [HostInfo],
        book: &'a HostBook,
    ) -> BTreeSet<&'a HostName> {
        let live = heads.filter(|head| !head.is_deleted()).map(Head::descriptor);
        let mut hosts = BTreeSet::from_iter(live.flat_map(|it| it.mirrors.iter().chain([&it.owner.host])));
        // One that is drained, holds nothing and is not in the file has been retired.
        hosts.extend(heard.iter().filter(|info| !info.draining).map(|info| &info.owner.host));
        hosts.extend(book.enrolled.iter().filter(|host| !self.ledger.is_draining(host)));
        hosts.extend(self.known.iter().map(|place| &place.host));
        hosts.retain(|host| !self.is_revoked(host));
        hosts
    }

    /// Every address that any source has for each host. A revoked host's word counts for nothing, so it has none.
    pub(crate) fn places<'a>(
        &self,
        heads: impl Iterator<Item = &'a Head>,
        heard: &'a [HostInfo],
    ) -> BTreeSet<Place> {
        let owners = heads.map(|head| &head.descriptor().owner).chain(heard.iter().map(|info| &info.owner));
        let owners: BTreeSet<_> = owners.map(|owner| (&owner.host, &owner.address)).collect();
        let places =
            owners.into_iter().map(|(host, address)| Place { host: host.clone(), address: address.clone() });
        places.chain(self.known.iter().cloned()).filter(|place| !self.is_revoked(&place.host)).collect()
    }

    /// Known once the ledger has answered anything. The list of hosts has only those that its leader has heard from.
    pub fn is_revoked(&self, host: &HostName) -> bool {
        self.ledger.revoked().borrow().contains(host)
    }

    /// The reports of the `wanted` hosts.
    pub(crate) async fn reports<'a>(
        &self,
        heads: impl Iterator<Item = &'a Head>,
        heard: &'a [HostInfo],
        wanted: impl Fn(&HostName) -> bool,
    ) -> Vec<HostReport> {
        let places = self.places(heads, heard);
        let asked = places.iter().filter(|place| wanted(&place.host)).map(|place| self.report(place));
        join_all(asked).await.into_iter().flatten().collect()
    }
}

/// A zone that has several of the tenant's copies, while another of the fleet's has none.
fn crowded_zone<'a>(head: &Head, zones: &BTreeMap<&HostName, &'a str>, zone_count: usize) -> Option<&'a str> {
    let (descriptor, mut used) = (head.descriptor(), BTreeSet::new());
    let held =
        descriptor.mirrors.iter().chain([&descriptor.owner.host]).filter_map(|it| zones.get(it).copied());
    let repeated = Vec::from_iter(held.filter(|zone| !used.insert(*zone)));
    repeated.first().copied().filter(|_| used.len() < zone_count)
}

fn generation_of(report: &TenantReport) -> Option<u64> {
    report.served.as_ref().map(|served| served.generation)
}

fn status_of((owner, report): Claim) -> TenantStatus {
    let served = report.served.as_ref();
    TenantStatus {
        name: report.name.clone(),
        host: owner.host.clone(),
        state: report.state.into(),
        generation: generation_of(report).unwrap_or(0),
        anchor: served.map_or(0, |served| served.slot.0),
        copies: served.map_or(0, |served| 1 + served.whole_mirrors.len()),
        wanted_copies: served.map_or(0, |served| 1 + served.mirrors),
        limits: TenantLimits::default(),
        reason: report.reason.clone().unwrap_or_default(),
        readers: None,
    }
}

/// A tenant's status, and the claim that it rests on.
pub(crate) fn judge<'a>(
    head: &Head,
    claims: &[Claim<'a>],
    owner_answered: bool,
) -> (TenantStatus, Option<&'a TenantReport>) {
    let readers = keelbox_seal::Boxes::of(head.descriptor()).and_then(|boxes| boxes.readers());
    let (descriptor, generation) = (head.descriptor(), head.generation().number);
    let owner = &descriptor.owner;
    let is_current = |(_, report): &&Claim| {
        report.served.as_ref().is_some_and(|it| it.tenant == head.tenant() && it.generation >= generation)
    };
    if let Some(&claim) = claims.iter().filter(is_current).max_by_key(|(_, report)| generation_of(report)) {
        let mut status = status_of(claim);
        if status.state == State::Serving && descriptor.grants.is_suspended() {
            status.state = State::Suspended;
        }
        return (
            TenantStatus {
                anchor: status.anchor.max(head.slot().0),
                limits: descriptor.grants.limits,
                readers,
                ..status
            },
            Some(claim.1),
        );
    }
    // Of a host and its clones, the one that the fence names speaks first, then one that is still trying.
    let of_owner = claims.iter().filter(|(claimant, _)| claimant.host == owner.host);
    let rank =
        |(claimant, report): &&Claim| (claimant.run != owner.run, report.served.is_some(), report.state);
    let report = of_owner.min_by_key(rank).map(|&(_, report)| report);
    let (state, reason) = match report {
        Some(TenantReport { served: None, state, reason, .. }) => ((*state).into(), reason.clone()),
        Some(_) => {
            let address = &owner.address;
            (
                State::Fenced,
                Some(format!("generation {generation} owns the tenant, and is not serving at {address}")),
            )
        }
        None if owner_answered => (State::Booting, Some("its host has yet to take it up".into())),
        None => (State::Unreachable, Some(format!("{} does not answer at {}", owner.host, owner.address))),
    };
    let status = TenantStatus {
        name: descriptor.name.clone(),
        host: owner.host.clone(),
        state,
        generation,
        anchor: head.slot().0,
        copies: 0,
        wanted_copies: 1 + descriptor.mirrors.len(),
        limits: descriptor.grants.limits,
        reason: reason.unwrap_or_default(),
        readers,
    };
    (status, report)
}
