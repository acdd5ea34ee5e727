//! One round: ask the hosts what has changed, give each shard its turn, and tell the ledger and the hosts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_admin::Registers;
use keelbox_enclave::admin::Mark;
use keelbox_ledger_client::ArchiveId;
use tokio::{sync::Semaphore, time::Instant};

use super::{Archiver, Shared, Tended, has, registration::Unheard};
use crate::{
    Fault,
    copy::CALLS_AT_ONCE,
    fleet::Host,
    format::{Entry, Key},
    prune::Pruning,
};

const SHARDS_AT_ONCE: usize = 8;
/// The least and the most time that a shard has for large copies, and again for pruning, before it commits.
const SLICE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(30));
/// After so many missed rounds, and at least that long, `status` no longer speaks for the archive.
const OVERDUE: (u32, Duration) = (3, Duration::from_secs(10));

/// What a round has done.
#[derive(Default)]
pub struct Round {
    /// The tenants that have a new point.
    pub points: Vec<Key>,
    /// What it stored for them.
    pub bytes: u64,
    pub failures: Vec<anyhow::Error>,
    /// The store is going to erase what it holds. That stops no point from being made.
    pub expiry: Option<anyhow::Error>,
    /// What the operator should know, though nothing has failed.
    pub notices: Vec<String>,
    /// A large copy or a pruning has made headway, and is not done.
    pub(super) has_more: bool,
    /// Points that earlier rounds made or saw may be gone.
    pub(super) has_gone_back: bool,
}

impl Round {
    pub(super) fn add(&mut self, other: Self) {
        self.points.extend(other.points);
        self.failures.extend(other.failures);
        self.notices.extend(other.notices);
        (self.bytes, self.has_more) = (self.bytes + other.bytes, self.has_more || other.has_more);
        self.expiry = other.expiry.or(self.expiry.take());
        self.has_gone_back |= other.has_gone_back;
    }
}

/// What a round has heard before it reads a shard.
pub(super) struct Heard {
    pub registers: Registers,
    /// The ledger's time before the hosts were asked.
    pub at: u64,
    /// The living tenants that no host serves, if the round has found them all.
    pub unserved: Option<BTreeSet<Key>>,
    /// The deleted tenants whose names wait for this archive's note.
    pub unnoted: Vec<Key>,
}

impl Archiver<'_> {
    /// `is_wanted` is given each served tenant's mark, and its entry in the archive. An archiver's shards and share are those
    /// of the archive that it opened, so this fails if that has been replaced. Only a round that `takes_census` can be a whole one.
    pub(super) async fn round(
        &mut self,
        takes_census: bool,
        is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool,
    ) -> Result<Round, Fault> {
        let mut round = Round::default();
        match self.prepare(takes_census, &mut round).await {
            Ok(heard) => self.tend_and_prune(&heard, is_wanted, &mut round).await,
            Err(error) => round.failures.push(error),
        }
        round.has_gone_back |= std::mem::take(&mut self.has_new_id);
        let is_replaced = round.failures.iter().any(|it| matches!(it.downcast_ref(), Some(Fault::Replaced)));
        if is_replaced { Err(Fault::Replaced) } else { Ok(round) }
    }

    async fn tend_and_prune(
        &mut self,
        heard: &Heard,
        is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool,
        round: &mut Round,
    ) {
        // Points must not take the room that a pruning has had. But they are made even if it cannot be set aside.
        let _ = self.keep_reserve().await;
        self.tend_shards(heard, is_wanted, round).await;
        if self.shards.values().any(|it| it.lacks_room) {
            let pruned = self.prune_in_the_reserve(round).await;
            round.failures.extend(pruned.err());
        }
        if round.bytes > 0 || round.failures.is_empty() && self.shards.values().any(|it| it.bytes.is_none()) {
            let _ = self.keep_reserve().await;
        }
    }

    /// Hears the hosts and the ledger, and copies the fleet's revocations.
    async fn prepare(&mut self, takes_census: bool, round: &mut Round) -> Result<Heard> {
        let hosts = self.admin.hosts_heard_anywhere(self.fleet.places());
        let (hosts, registers) = tokio::try_join!(hosts, self.admin.archive_registers(&[]))?;
        let (registers, now) = (self.enter(registers, round).await, self.admin.heard_time());
        let listed = match registers.as_ref().ok().filter(|_| takes_census) {
            Some(registers) => {
                Some(self.list_if_due(registers, now).await.context("cannot list the tenants"))
            }
            None => None,
        };
        // The hosts are asked even if the archive cannot be read, so that their lag counts.
        let (archive, share) = (&self.archive, self.settings.share);
        round
            .failures
            .extend(self.fleet.survey(self.admin, hosts, |it| share.has(archive.shard_of(it))).await);
        let registers = registers?;
        let census = async {
            let Some(listed) = listed.transpose()? else { return Ok(None) };
            self.take_census(listed, &registers, now).await
        };
        let unserved = census.await.map_err(|failure| round.failures.push(failure)).unwrap_or(None);
        let (decrees, hosts) = (self.admin.heard_roster().decrees().to_vec(), self.admin.heard_revocations());
        let mends =
            self.mended_at.is_none_or(|at| now.abs_diff(at) >= self.archive.root.retention().between_looks());
        match self.archive.add_orders(&decrees, &hosts, mends).await.context("the revocations") {
            Ok(()) if mends => self.mended_at = Some(now),
            outcome => round.failures.extend(outcome.err()),
        }
        let unnoted = self.unnoted(&registers, round).await;
        Ok(Heard { registers, at: now, unserved, unnoted })
    }

    async fn keep_reserve(&mut self) -> Result<(), Fault> {
        if self.is_on_call {
            return Ok(());
        }
        let weigh = async |tended: &mut Tended| {
            tended.bytes = Some(tended.shard.packs.size().await?);
            Ok::<_, Fault>(())
        };
        let unweighed = stream::iter(self.shards.values_mut().filter(|it| it.bytes.is_none()));
        unweighed.map(Ok).try_for_each_concurrent(SHARDS_AT_ONCE, weigh).await?;
        let own = self.shards.values().filter_map(|it| it.bytes).fold(0, u64::saturating_add);
        self.archive.keep_reserve(own.saturating_mul(self.settings.share.of.into())).await
    }

    /// One shard at a time, and with no points in between.
    async fn prune_in_the_reserve(&mut self, round: &mut Round) -> Result<()> {
        let thinning = (self.archive.retention().await?, self.admin.heard_time());
        let room = self.archive.release_reserve().await?;
        for (number, tended) in self.shards.iter_mut().filter(|(_, it)| it.lacks_room) {
            (tended.lacks_room, tended.pruning, tended.bytes) = (false, None, None);
            tended.catch_up(thinning.1, round).await?;
            let pruned = Pruning::in_passes(&mut tended.shard, thinning, room).await;
            let mut failures = Vec::from_iter(pruned.with_context(|| format!("shard {number}")).err());
            tended.shard.retract_stale_damage(&mut failures).await;
            round.failures.extend(failures);
        }
        Ok(())
    }

    async fn tend_shards(
        &mut self,
        heard: &Heard,
        is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool,
        round: &mut Round,
    ) {
        let (archive, every) = (&self.archive, self.settings.every);
        let (now, began, served) = (self.admin.heard_time(), Instant::now(), self.fleet.served());
        let turns = 4 * self.shards.len().div_ceil(SHARDS_AT_ONCE).max(1) as u32;
        let (calls, slice) = (Semaphore::new(CALLS_AT_ONCE), (every / turns).clamp(SLICE.0, SLICE.1));
        let shared = &Shared {
            admin: self.admin,
            fleet: &self.fleet,
            served: &served,
            heard,
            fate_patience: self.fate_patience,
            calls,
            retention: archive.root.retention(),
            slice,
            now,
        };
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        served.keys().for_each(|key| by_shard.entry(archive.shard_of(&key.0)).or_default().push(key));
        let tend = async |(number, tended): (&u32, &mut Tended)| {
            let (mut round, keys) = (Round::default(), by_shard.get(number).map_or(&[][..], Vec::as_slice));
            let was_damaged = tended.is_damaged;
            let outcome = tended.tend(shared, keys, &is_wanted, &mut round).await;
            if outcome.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(Fault::Overtaken))) {
                // If the store was put back, readers must not have to wait a round for a whole manifest.
                let caught_up = tended.catch_up(now, &mut round).await;
                round.failures.extend(caught_up.err());
            }
            if outcome.is_ok() && tended.read_at == Some(now) {
                tended.note_progress(shared, keys);
            }
            round.failures.extend(outcome.with_context(|| format!("shard {number}")).err());
            if tended.shard.retract_stale_damage(&mut round.failures).await {
                tended.is_damaged = was_damaged;
            }
            round
        };
        let rounds = stream::iter(&mut self.shards).map(tend).buffer_unordered(SHARDS_AT_ONCE);
        rounds.collect::<Vec<_>>().await.into_iter().for_each(|of_shard| round.add(of_shard));
        if !round.points.is_empty() {
            let noted = archive.note_ledger(self.admin.ledger_id(), &round.points[0]).await;
            round.failures.extend(noted.context("the ledger's id").err());
        }
        // Points that will be erased count for nothing, so the hosts' alert fires.
        round.expiry = archive.require_lasting().err();
        if round.expiry.is_some() {
            self.shards.values_mut().for_each(|it| it.whole_at = None);
        }
        let noted = Vec::from_iter(self.shards.values_mut().flat_map(|it| std::mem::take(&mut it.noted)));
        if self.is_put_back() {
            // Nothing more is said under this id.
            round.has_more = true;
            return;
        }
        let overdue =
            self.admin.heard_time().saturating_add((OVERDUE.0 * every).max(OVERDUE.1).as_millis() as u64);
        // Nobody may rely on a point whose loss the ledger could not show.
        let is_heard = self.report_to_the_ledger(&heard.registers, now..=overdue, round).await;
        if is_heard {
            let freed = self.admin.strike_off(archive.identity.id, noted).await;
            round.failures.extend(freed.context(Unheard).err());
        }
        if is_heard && round.expiry.is_none() {
            self.report_to_the_hosts(
                archive.identity.id,
                &served,
                Duration::from_millis(now) + began.elapsed(),
            )
            .await;
        }
    }

    async fn report_to_the_hosts(&self, id: ArchiveId, served: &BTreeMap<Key, (Mark, &Host)>, now: Duration) {
        let archive = &self.archive;
        let newest = |key: &Key| {
            let tended = self.shards.get(&archive.shard_of(&key.0)).filter(|tended| !tended.is_damaged)?;
            let Some((mark, time)) = tended.shard.entries.get(key).and_then(|it| it.newest) else {
                // Its host may still go by an archive that has been emptied, or by another.
                return tended.read_at.map(|_| (Mark::NONE, Duration::MAX));
            };
            Some((mark, now.saturating_sub(Duration::from_millis(time))))
        };
        let mut more = BTreeMap::<_, Vec<_>>::new();
        for key in &self.awaited {
            // Hosts know their tenants by name, and this one may be another's by now.
            if served.contains_key(key) || served.keys().all(|other| other.0 != key.0) {
                more.entry(served.get(key).map(|(_, owner)| &owner.place.host)).or_default().push(key);
            }
        }
        // A host does not name an idle tenant that it believes to be stored.
        for (key, (mark, owner)) in served {
            if self
                .shards
                .get(&archive.shard_of(&key.0))
                .is_some_and(|it| !has(it.shard.entries.get(key), *mark))
            {
                more.entry(Some(&owner.place.host)).or_default().push(key);
            }
        }
        for (key, (owner, _)) in self.shards.values().flat_map(|it| &it.unserved) {
            more.entry(Some(owner)).or_default().push(key);
        }
        self.fleet.report(id, &more, newest).await;
    }
}
