//! Carrying on with a ledger that has gone back: asking the hosts what they saw, and appending the operator's choice.
//!
//! The ledger's head is read before the hosts are asked, and the fence follows that very head or nothing. So a choice
//! is never applied to a chain that has had a write since the choice was made.

mod choice;
mod lasting;
mod roll;
mod tails;
mod voids;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use keelbox_chain::{FenceKind, Head, HostName, Lineage, Record, TenantId, TenantName};
use keelbox_enclave::admin::{Lost, Order, Outcome, Reinstatement, Sighting};
pub use keelbox_enclave::{AWAITS_HOLDERS, LEDGER_WENT_BACK, cannot_recall};
use keelbox_ledger_client::{ForceId, HistoryError, HostInfo};
use keelbox_seal::{Boxes, Power};
use keelbox_wire::rpc;

pub use self::{
    choice::{Branch, Dispute, Disputed, Keep, Kept, Obstacle},
    tails::{Tail, TailKind},
};
use crate::{
    Admin, Failure, ORDER, Place, QUESTION,
    survey::{State, Survey, TenantStatus},
};

pub const WENT_BACK_ADVICE: &str = "\
The ledger is older than what the hosts hold, so they refuse those tenants and keep their files.
Stop the replicas and put their newest disks back; the tenants then start by themselves.
If those disks are gone for good, start every host, and `keelbox reinstate` shows what they saw.";

const NAMES_AT_ONCE: usize = 256;
const WAIT_FOR_ABSENT: Duration = Duration::from_millis(50);

/// What the ledger has lost, by the hosts that answer.
pub struct Rewind {
    pub names: Vec<Disputed>,
    /// These may have seen more.
    pub silent_hosts: BTreeSet<HostName>,
    /// So may these, which have told what they can read.
    pub forgetful_hosts: BTreeSet<HostName>,
    /// The tenants that have had no fence since the ledger was forced.
    pub unchecked: BTreeSet<TenantName>,
}

/// What is known before the holders are asked for their commits.
struct Evidence {
    /// The hosts that have answered.
    places: BTreeMap<HostName, Place>,
    unchecked: BTreeMap<TenantId, (Head, ForceId)>,
    silent: BTreeSet<HostName>,
    forgetful: BTreeSet<HostName>,
}

/// What one host finds lost.
struct Losses<'a> {
    place: &'a Place,
    lost: Vec<Lost>,
    /// False if it may have seen more.
    is_whole: bool,
}

impl Admin {
    /// Has every host check its heads of these names, or of all, and gathers what they saw of each that the ledger has lost.
    /// The holders of those, and of the tenants that a forced ledger has yet to check, are asked for their later commits.
    pub async fn rewind(&self, names: Option<&[TenantName]>) -> Result<Rewind> {
        let groups = (0..self.ledger.groups()).map(|group| self.ledger.unchecked(group, None));
        let mut unchecked = self.of_ledger(join_all(groups)).await?.concat();
        unchecked.retain(|(head, _)| names.is_none_or(|names| names.contains(&head.descriptor().name)));
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        let places = self.with_hosts_known_to(self.places(std::iter::empty(), &heard)).await;
        let lost = self.lost(&places, names, ORDER).await;
        let mut silent_hosts: BTreeSet<_> = places.iter().map(|place| place.host.clone()).collect();
        silent_hosts.retain(|host| lost.iter().all(|it| it.place.host != *host));
        let forgetful_hosts =
            BTreeSet::from_iter(lost.iter().filter(|it| !it.is_whole).map(|it| it.place.host.clone()));

        let lost = || lost.iter().flat_map(|it| &it.lost).map(|lost| &lost.head);
        let tenants: BTreeSet<_> =
            lost().map(|head| (head.descriptor().name.clone(), head.tenant())).collect();
        let unchecked_names: BTreeSet<_> =
            unchecked.iter().map(|(head, _)| head.descriptor().name.clone()).collect();
        let names: BTreeSet<_> =
            tenants.iter().map(|(name, _)| name).chain(&unchecked_names).cloned().collect();
        let read = async |name: TenantName| anyhow::Ok((self.any_head(&name).await?, name));
        let heads: Vec<_> =
            stream::iter(names.clone()).map(read).buffered(NAMES_AT_ONCE).try_collect().await?;

        let places = &places | &self.places(lost().chain(unchecked.iter().map(|(head, _)| head)), &heard);
        let places = places.iter().filter(|_| !names.is_empty());
        let answers = self.ask_all(places, Order::Seen(tenants.into_iter().collect()), ORDER).await;
        let (mut answered, mut seen) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<TenantId, Vec<_>>>::new());
        for (place, outcome) in answers {
            let Outcome::Seen(lineages) = outcome else { continue };
            answered.insert(place.host.clone(), place.clone());
            for lineage in lineages {
                let tenants = seen.entry(lineage.head().descriptor().name.clone()).or_default();
                tenants.entry(lineage.head().tenant()).or_default().push((place.clone(), lineage));
            }
        }
        for (head, _) in &unchecked {
            seen.entry(head.descriptor().name.clone()).or_default().entry(head.tenant()).or_default();
        }
        let unchecked = unchecked.iter().map(|it| (it.0.tenant(), it.clone())).collect();
        let evidence = Evidence {
            places: answered,
            unchecked,
            silent: silent_hosts.clone(),
            forgetful: forgetful_hosts.clone(),
        };
        let weigh = |(head, name)| self.weigh(seen.remove(&name).unwrap_or_default(), name, head, &evidence);
        let mut names: Vec<_> = stream::iter(heads).map(weigh).buffered(NAMES_AT_ONCE).try_collect().await?;
        names.retain(|disputed| !disputed.tenants.is_empty());
        Ok(Rewind { names, silent_hosts, forgetful_hosts, unchecked: unchecked_names })
    }

    /// Adds the hosts that those at `places` have heard of. The ledger and this administrator's file may both lack one that is down.
    async fn with_hosts_known_to(&self, mut places: BTreeSet<Place>) -> BTreeSet<Place> {
        let asked = places.clone();
        for (_, outcome) in self.ask_all(&asked, Order::KnownHosts, QUESTION).await {
            let Outcome::Hosts(hosts) = outcome else { continue };
            for (host, address) in hosts {
                if !self.is_revoked(&host) && places.iter().all(|it| it.host != host) {
                    places.insert(Place { host, address });
                }
            }
        }
        places
    }

    /// Sets what was `seen` under one name against the ledger, whose head of that name is `head`.
    async fn weigh(
        &self,
        seen: BTreeMap<TenantId, Vec<(Place, Lineage)>>,
        name: TenantName,
        head: Option<Head>,
        Evidence { places, unchecked, silent, forgetful }: &Evidence,
    ) -> Result<Disputed> {
        let mut tenants = Vec::new();
        let is_deleted =
            |seen: &[(_, Lineage)]| !seen.is_empty() && seen.iter().all(|(_, it)| it.head().is_deleted());
        let tombstones = BTreeSet::from_iter(seen.iter().filter(|it| is_deleted(it.1)).map(|it| *it.0));
        for (tenant, seen) in seen {
            let end = self.end_of_chain(&name, tenant, head.clone()).await?;
            let (mut in_ledger, mut has_history) = (end.as_ref().map(Lineage::of), true);
            if let Some(lineage) = &mut in_ledger
                && seen.iter().any(|(_, seen)| lineage.has(&seen.head().last).is_none())
            {
                let fences = self.of_ledger(self.ledger.fences(lineage.head())).await?;
                has_history = fences != Err(HistoryError::Missing);
                *lineage = Lineage::read(&fences.unwrap_or_default(), lineage.head());
            }
            let force = unchecked
                .get(&tenant)
                .filter(|(head, _)| end.as_ref() == Some(head))
                .map(|(_, force)| *force);
            let Some(mut dispute) = Dispute::new(in_ledger, has_history, seen, places, force) else {
                continue;
            };
            // A deletion gives up whatever its holders had, so one that is revoked need not answer.
            if end.is_none() && tombstones.contains(&tenant) {
                dispute.silent.retain(|host| !self.is_revoked(host));
            }
            // A lost fence may have made any host a holder.
            let (is_open, holders) = (force.is_some() || end.is_none(), dispute.holders());
            dispute.silent.extend(silent.iter().filter(|_| is_open).cloned());
            dispute.forgetful.extend(forgetful.iter().filter(|it| is_open || holders.contains(*it)).cloned());
            let secrets =
                BTreeSet::from_iter(dispute.heads().map(|it| &it.head().descriptor().sealed_secret));
            if let Some(end) = end.as_ref().filter(|_| secrets.len() > 1) {
                dispute.history = self.of_ledger(self.ledger.fences(end)).await?.unwrap_or_default();
            }
            for head in dispute.open_ends() {
                let holders = Vec::from_iter(dispute.holders().iter().filter_map(|host| places.get(host)));
                // A holder of another branch may have lost the only fence with its box.
                let strangers =
                    holders.iter().filter(|it| head.descriptor().holders().all(|own| *own != it.host));
                join_all(Vec::from_iter(strangers.map(|place| self.see_to_key(place, &head)))).await;
                self.hear_beyond(&mut dispute, &head, &holders).await;
            }
            // A tenant that has passed its check meanwhile has new commits, which are nothing to choose among.
            let has_booted =
                dispute.lost.is_empty() && dispute.stands() && self.any_head(&name).await? != head;
            tenants.extend((dispute.stands() && !has_booted).then_some(dispute));
        }
        let living = head.filter(|head| !head.is_deleted()).map(|head| head.tenant());
        // The ledger takes no tombstone under a name that another tenant has for good.
        if living.is_some_and(|living| tenants.iter().all(|it| it.tenant != living)) {
            tenants.retain(|it| !tombstones.contains(&it.tenant));
        }
        Ok(Disputed { name, living, tenants })
    }

    /// The ledger's head of `tenant`, given its head of the name.
    async fn end_of_chain(
        &self,
        name: &TenantName,
        tenant: TenantId,
        head: Option<Head>,
    ) -> Result<Option<Head>> {
        match head {
            Some(head) if head.tenant() != tenant => self.of_ledger(self.ledger.head_of(name, tenant)).await,
            head => Ok(head),
        }
    }

    /// Starts a new era of a tenant at `kept`. It succeeds only once the ledger shows that.
    pub async fn reinstate(&self, dispute: &Dispute, kept: Kept<'_>) -> Result<()> {
        let (name, deadline) = (&kept.head().descriptor().name, self.deadline());
        let expected = dispute.in_ledger.as_ref().map(|lineage| lineage.head().clone());
        let former = dispute.other_holders(&kept);
        let mut choice = Reinstatement {
            kept: kept.lineage.clone(),
            version: kept.tail.map(|tail| tail.version),
            force: dispute.force,
            former,
            expected,
            rank: dispute.next_rank,
            gives_up_writes: dispute.may_give_up_writes(kept),
        };
        // A branch that has gone on to another key may have done so because the kept head's has leaked.
        let lacks_key = |other: &Lineage| {
            !Boxes::has_key(kept.head().descriptor(), other.head().descriptor().later_key())
        };
        let rekeys = !kept.head().is_deleted() && dispute.heads().any(lacks_key);
        let order = |choice: &Reinstatement| match dispute.withdrawals(&kept) {
            withdrawals if rekeys => Order::ReinstateRekeyed(Box::new(choice.clone()), withdrawals),
            none if none == Default::default() => Order::Reinstate(Box::new(choice.clone())),
            withdrawals => Order::ReinstateWithout(Box::new(choice.clone()), withdrawals),
        };
        let end = loop {
            let outcome = self.order_with_key(kept.head(), order(&choice)).await;
            match self.end_of_chain(name, dispute.tenant, self.any_head(name).await?).await? {
                end if end == choice.expected => {
                    let setback =
                        outcome.err().map_or("the ledger does not show it".into(), |e| e.to_string());
                    deadline.retry_after(setback).await?;
                    if choice.force.is_none() {
                        choice.force = Box::pin(self.doubt_since(name, dispute)).await?;
                    }
                }
                end => break end,
            }
        };
        let kind =
            FenceKind::Reinstate { kept: kept.head().last.hash(), is_tombstone: kept.head().is_deleted() };
        let is_ours = |it: &Record| {
            it.fence().is_some_and(|fence| fence.kind == kind)
                && (it.generation().number, it.version()) == (choice.rank.1, kept.version())
        };
        let is_in = match &end {
            Some(end) if is_ours(&end.fence) => true,
            Some(end) if end.era() >= choice.rank.0 => {
                self.of_ledger(self.ledger.fences(end)).await??.iter().any(is_ours)
            }
            _ => false,
        };
        ensure!(
            is_in,
            "its chain has moved since the hosts were asked, so nothing was done; run the command again"
        );
        // Those that miss this read the head by themselves, only later.
        let holders = kept.head().descriptor().holders().chain(&choice.former);
        let holders = join_all(holders.map(|host| self.place_of(host))).await;
        let places: BTreeSet<_> = holders.iter().flatten().chain(&dispute.places).collect();
        self.ask_all(places, Order::Notice(name.clone()), QUESTION).await;
        Ok(())
    }

    /// A host may make the chain unchecked after `dispute` was found. The choice stands if the hosts, asked again, offer the same.
    async fn doubt_since(&self, name: &TenantName, dispute: &Dispute) -> Result<Option<ForceId>> {
        let fresh = self.rewind(Some(std::slice::from_ref(name))).await?;
        let offers = |it: &Dispute| BTreeSet::from_iter(it.options().map(|kept| kept.hash()));
        let is_same = |it: &&Dispute| {
            it.silent.is_subset(&dispute.silent)
                && it.forgetful.is_subset(&dispute.forgetful)
                && it.unread.is_subset(&dispute.unread)
                && offers(it) == offers(dispute)
        };
        Ok(fresh.names.iter().flat_map(|it| &it.tenants).find(is_same).and_then(|it| it.force))
    }

    /// The tenants that their hosts refuse now, for any cause.
    pub async fn refused(&self) -> BTreeSet<TenantName> {
        self.survey()
            .await
            .tenants
            .into_iter()
            .filter(|it| it.state == State::Refused)
            .map(|it| it.name)
            .collect()
    }

    /// Waits until these tenants are served, and returns those that are not once that makes no more headway.
    pub async fn unserved(&self, mut names: BTreeSet<TenantName>) -> Result<Vec<TenantStatus>> {
        let mut deadline = self.deadline();
        while !names.is_empty() {
            let (Survey { complete, mut tenants, .. }, before) = (self.survey().await, names.len());
            if !complete {
                deadline.retry_after(self.ledger_out_of_reach()).await?;
                continue;
            }
            // One that has a copy and lacks a second serves reads, and waits only for a host.
            tenants.retain(|it| names.contains(&it.name) && it.copies == 0);
            names = tenants.iter().map(|it| it.name.clone()).collect();
            if names.len() < before {
                deadline = self.deadline();
            } else if deadline.retry_after("").await.is_err() {
                return Ok(tenants);
            }
        }
        Ok(Vec::new())
    }

    /// Fails if a running host knows one of `names` as that of a tenant which the ledger has lost.
    pub async fn require_not_lost(&self, names: &[TenantName]) -> Result<()> {
        if self.takes_lost_names || names.is_empty() || !self.identity.peer.role.may(Power::Look) {
            return Ok(());
        }
        let heard = self.of_ledger(self.ledger.hosts()).await?;
        self.require_in_ledger(self.sightings(&heard, names.to_vec()).await).await?;
        Box::pin(self.require_free(names)).await
    }

    /// The tenants of these names that running hosts have seen alive.
    pub(crate) async fn sightings(&self, heard: &[HostInfo], names: Vec<TenantName>) -> Vec<Sighting> {
        let places = if self.takes_lost_names { BTreeSet::new() } else { self.running_among(heard) };
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        let listed = BTreeSet::from_iter(heard.iter().map(|it| &it.owner.host));
        let order = Order::Sightings(names);
        let asked = Vec::from_iter(
            places.iter().map(|it| self.ask_briefly_if_absent(it, &order, listed.contains(&it.host))),
        );
        let outcomes = join_all(asked).await;
        for (place, outcome) in places.iter().zip(outcomes) {
            let Ok(Outcome::Sightings(sightings)) = outcome else { continue };
            answers.entry(place.host.clone()).or_default().extend(sightings);
        }
        Sighting::standing(&answers).into_iter().cloned().collect()
    }

    /// A leader cannot call a host silent if that died before its election. A process that runs on waits for such a host once,
    /// and after that only briefly, until the ledger hears from it or it answers.
    async fn ask_briefly_if_absent(
        &self,
        place: &Place,
        order: &Order,
        is_heard: bool,
    ) -> Result<Outcome, Failure> {
        let is_absent = !is_heard && self.absent.lock().contains(place);
        let outcome = self.ask(place, order, if is_absent { WAIT_FOR_ABSENT } else { QUESTION }).await;
        match !is_heard && outcome.is_err() {
            true => self.absent.lock().insert(place.clone()),
            false => self.absent.lock().remove(place),
        };
        outcome
    }

    pub(crate) async fn require_in_ledger(&self, sightings: Vec<Sighting>) -> Result<()> {
        let check = async |Sighting { name, tenant, keeper }: Sighting| {
            ensure!(
                self.end_of_chain(&name, tenant, self.any_head(&name).await?).await?.is_some(),
                roll::is_kept(&keeper, &name)
            );
            Ok(())
        };
        let checks: Vec<_> = sightings.into_iter().map(check).collect();
        stream::iter(checks).buffer_unordered(NAMES_AT_ONCE).try_collect().await
    }

    /// Fails if `host` has seen what the ledger has lost, by its own word or, if it is silent, by what it has told the ledger.
    pub(crate) async fn require_keeps_nothing_lost(&self, host: &HostName) -> Result<()> {
        let mut own = self.running_places().await?;
        own.retain(|it| it.host == *host);
        let answers = self.lost(&own, None, ORDER).await;
        let lost = answers.iter().flat_map(|it| &it.lost).find(|lost| lost.refuses);
        let mut name = lost.map(|lost| lost.head.descriptor().name.clone());
        if name.is_none() && !answers.iter().any(|it| it.is_whole) {
            name = self.lost_tenant_on(host).await?;
        }
        name.map_or(Ok(()), |name| {
            bail!("{LEDGER_WENT_BACK}, and {host} keeps what it has lost of {name}; run `keelbox reinstate` first, or add --force")
        })
    }

    /// Before a host that may have seen nothing of the tenant is asked to append to its chain.
    pub(crate) async fn require_undisputed(&self, head: &Head) -> Result<()> {
        ensure!(
            !self.is_disputed(head).await?,
            "{LEDGER_WENT_BACK}, so nothing was done\n{WENT_BACK_ADVICE}"
        );
        Ok(())
    }

    /// Whether a running host has seen more of `head`'s tenant than the ledger has, and so refuses it.
    pub(crate) async fn is_disputed(&self, head: &Head) -> Result<bool> {
        let (places, name) = (self.running_places().await?, std::slice::from_ref(&head.descriptor().name));
        let mut lost = self.lost(&places, Some(name), QUESTION).await.into_iter().flat_map(|it| it.lost);
        Ok(lost.any(|lost| lost.refuses && lost.head.tenant() == head.tenant()))
    }

    /// Those of all hosts but the ones that the ledger knows to be silent.
    async fn running_places(&self) -> Result<BTreeSet<Place>> {
        Ok(self.running_among(&self.of_ledger(self.ledger.hosts()).await?))
    }

    fn running_among(&self, heard: &[HostInfo]) -> BTreeSet<Place> {
        let silent =
            BTreeSet::from_iter(heard.iter().filter(|it| it.silence >= QUESTION).map(|it| &it.owner.host));
        let mut places = self.places(std::iter::empty(), heard);
        places.retain(|place| !silent.contains(&place.host));
        places
    }

    /// What each host that answers finds lost, by a fresh check.
    async fn lost<'a>(
        &self,
        places: &'a BTreeSet<Place>,
        names: Option<&[TenantName]>,
        limit: Duration,
    ) -> Vec<Losses<'a>> {
        let answers = self.ask_all(places, Order::Recheck(names.map(<[_]>::to_vec)), limit).await;
        let lost = |(place, outcome)| match outcome {
            Outcome::Lost(lost) => Some(Losses { place, lost, is_whole: true }),
            Outcome::LostAtLeast(lost) => Some(Losses { place, lost, is_whole: false }),
            _ => None,
        };
        answers.into_iter().filter_map(lost).collect()
    }

    pub(crate) async fn ask_all<'a>(
        &self,
        places: impl IntoIterator<Item = &'a Place>,
        order: Order,
        limit: Duration,
    ) -> Vec<(&'a Place, Outcome)> {
        let places: Vec<_> = places.into_iter().collect();
        let outcomes = join_all(places.iter().map(|place| self.ask(place, &order, limit))).await;
        places.into_iter().zip(outcomes).filter_map(|(place, outcome)| Some((place, outcome.ok()?))).collect()
    }

    /// For an order that can be repeated. A link that breaks may have been to a process that has been replaced since.
    async fn ask(&self, place: &Place, order: &Order, limit: Duration) -> Result<Outcome, Failure> {
        match self.order(place, order.clone(), limit).await {
            Err(Failure::Silent(_, rpc::Error::Lost)) => self.order(place, order.clone(), limit).await,
            outcome => outcome,
        }
    }
}
