//! An archiver's rounds: ask the hosts what has changed, and then give each shard its points and some of its pruning.

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use keelbox_admin::Admin;
use keelbox_chain::{Head, HostName};
use keelbox_enclave::admin::Mark;
use keelbox_ledger_client::ArchiveNote;
use tokio::{
    sync::{OnceCell, Semaphore, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    Archive, Fault, REQUESTS_AT_ONCE, Reported, Retention, Shard,
    copy::{CALLS_AT_ONCE, Copier},
    deletions,
    fate::{Fate, fates, fates_within},
    fleet::{Fleet, Host, InGroup, QUESTION},
    format::{Entry, Key},
    is_damage, may_be_for_room,
    prune::Pruning,
};

const SHARDS_AT_ONCE: usize = 8;
/// The least and the most time that a shard has for large copies, and again for pruning, before it commits.
const SLICE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(30));
const RETRY: Duration = Duration::from_millis(250);
/// After so many missed rounds, and at least that long, `status` no longer speaks for the archive.
const OVERDUE: (u32, Duration) = (3, Duration::from_secs(10));

pub struct Settings {
    /// The time between two points of a tenant that keeps changing.
    pub every: Duration,
    pub share: Share,
}

/// Which shards an archiver tends.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// Counted from 1.
    pub number: u32,
    pub of: u32,
}

impl Share {
    fn has(self, shard: u32) -> bool {
        shard % self.of == self.number - 1
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |(number, of): (&str, &str)| {
            Some(Self { number: number.trim().parse().ok()?, of: of.trim().parse().ok()? })
        };
        let share = text.split_once('/').and_then(parse).filter(|it| (1..=it.of).contains(&it.number));
        share.context("the shares of three archivers are 1/3, 2/3 and 3/3")
    }
}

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
    /// How many shards it could read.
    shards_read: usize,
    /// A large copy or a pruning has made headway, and is not done.
    has_more: bool,
    /// Points that earlier rounds made or saw may be gone.
    has_gone_back: bool,
}

impl Round {
    fn add(&mut self, other: Self) {
        self.points.extend(other.points);
        self.failures.extend(other.failures);
        self.shards_read += other.shards_read;
        (self.bytes, self.has_more) = (self.bytes + other.bytes, self.has_more || other.has_more);
        self.expiry = other.expiry.or(self.expiry.take());
        self.has_gone_back |= other.has_gone_back;
    }

    /// An archiver's shards and share are those of the archive that it opened, so it cannot go on with another.
    fn unless_replaced(self) -> Result<Self, Fault> {
        let is_replaced = self.failures.iter().any(|it| matches!(it.downcast_ref(), Some(Fault::Replaced)));
        if is_replaced { Err(Fault::Replaced) } else { Ok(self) }
    }
}

pub struct Archiver<'a> {
    admin: &'a Admin,
    archive: Archive,
    settings: Settings,
    fleet: Fleet,
    shards: BTreeMap<u32, Tended>,
    /// When it last read the stored decrees and revocations, to mend them.
    mended_at: Option<u64>,
    /// The tenants whose hosts wait to hear of their points.
    awaited: BTreeSet<Key>,
    /// It is short if deletions may wait for the round, so that one group's outage holds up no other's.
    fate_patience: Duration,
}

struct Tended {
    shard: Shard,
    pruning: Option<Pruning>,
    /// Its pruning could not write.
    lacks_room: bool,
    /// About the size of its packs. `None` until they are next listed.
    bytes: Option<u64>,
    /// It has met damage. New points may rest on it, so the hosts are not told of them, and their alert fires.
    is_damaged: bool,
    /// When it was found to be put back, until the ledger has heard of that.
    put_back_at: Option<u64>,
    /// The last round told the ledger that it was put back.
    was_put_back: bool,
    is_read: bool,
    /// The number of the first manifest that it read, and when, until the ledger says what that should have been.
    unjudged: Option<(u64, u64)>,
    /// In the last round, it had or got the present state of each of its living tenants.
    is_current: bool,
    /// Tenants that no host serves and the ledger does not know. They are asked about again a while after this time.
    unknown: (BTreeSet<Key>, u64),
    /// Living tenants that no host serves. Each has its owner, and whether the archive was last seen to have it as suspended.
    unserved: BTreeMap<Key, (HostName, bool)>,
}

/// What all the shards of one round share.
struct Shared<'a> {
    admin: &'a Admin,
    fleet: &'a Fleet,
    served: &'a BTreeMap<Key, (Mark, &'a Host)>,
    reported: Option<&'a Reported>,
    calls: Semaphore,
    retention: Retention,
    slice: Duration,
    fate_patience: Duration,
    now: u64,
}

impl<'a> Archiver<'a> {
    pub fn new(admin: &'a Admin, archive: Archive, settings: Settings) -> Self {
        let tended = |number| Tended {
            shard: Shard::unread(&archive, number),
            pruning: None,
            lacks_room: false,
            bytes: None,
            is_damaged: false,
            put_back_at: None,
            was_put_back: false,
            is_read: false,
            unjudged: None,
            is_current: false,
            unknown: Default::default(),
            unserved: BTreeMap::new(),
        };
        let shards =
            (0..archive.shards()).filter(|it| settings.share.has(*it)).map(|it| (it, tended(it))).collect();
        Self {
            admin,
            archive,
            settings,
            fleet: Fleet::default(),
            shards,
            mended_at: None,
            awaited: BTreeSet::new(),
            fate_patience: Duration::MAX,
        }
    }

    /// Returns only if the archive is replaced. Dropping it at any moment harms nothing.
    pub async fn run(&mut self, report: impl Fn(&Round)) -> Result<()> {
        let (archive, share) = (self.archive.clone(), self.settings.share);
        self.fate_patience = QUESTION;
        let (tell, awaited) = watch::channel(BTreeSet::new());
        let hear = |mut names: BTreeSet<Key>| {
            names.retain(|(name, _)| share.has(archive.shard_of(name)));
            tell.send_if_modified(|awaited| {
                *awaited = names;
                !awaited.is_empty()
            });
        };
        tokio::select! {
            biased;
            () = self.admin.attend(archive.location) => Ok(()),
            never = deletions::listen(self.admin, archive.location, hear) => match never {},
            replaced = self.make_rounds(awaited, report) => replaced,
        }
    }

    /// The `awaited` tenants are about to be deleted, and get their points at once.
    async fn make_rounds(
        &mut self,
        mut awaited: watch::Receiver<BTreeSet<Key>>,
        report: impl Fn(&Round),
    ) -> Result<()> {
        let mut due = Instant::now();
        loop {
            // Rounds in between are only for those, and to carry on with large copies and prunings.
            let urgent = awaited.borrow_and_update().clone();
            self.awaited = urgent.clone();
            let is_due = Instant::now() >= due;
            if is_due {
                due = Instant::now() + self.settings.every;
            }
            let round = self
                .round(|key, mark, entry| {
                    entry.is_some_and(|it| it.is_partial)
                        || (is_due || urgent.contains(key)) && !has(entry, mark)
                })
                .await
                .unless_replaced()?;
            report(&round);
            if !round.has_more {
                let _ = timeout_at(due, awaited.changed()).await;
            }
        }
    }

    /// Returns once the archive has every write that was acknowledged before this call, and the pruning that is due is
    /// done. It gives up after `patience` with no headway, and the result then has failures.
    pub async fn run_once(&mut self, patience: Duration) -> Result<Round> {
        let (mut owed, mut total, mut headway) = (BTreeMap::new(), Round::default(), Instant::now());
        let note = |head: Head| {
            let name = &head.descriptor().name;
            if !head.is_deleted() && self.settings.share.has(self.archive.shard_of(name)) {
                owed.insert((name.clone(), head.tenant()), Mark::new(&head, head.version()));
            }
        };
        self.admin.visit_heads(note).await?;
        let all = owed.clone();
        loop {
            let mut round = self
                .round(|key, _, entry| owed.get(key).is_some_and(|mark| !has(entry, *mark)))
                .await
                .unless_replaced()?;
            if round.has_gone_back {
                owed = all.clone();
            }
            round.points.iter().for_each(|key| _ = owed.remove(key));
            // The ledger's head is no proof alone: a tenant may be refused because the ledger has lost its last writes.
            let served = self.fleet.served();
            owed.retain(|key, mark| {
                let entry = self.shards[&self.archive.shard_of(&key.0)].shard.entries.get(key);
                !(served.contains_key(key) && has(entry, *mark))
            });
            let unserved = Vec::from_iter(owed.keys().filter(|key| !served.contains_key(key)).cloned());
            for (key, fate) in fates(self.admin, unserved.clone()).await? {
                if matches!(fate, Fate::Deleted) {
                    owed.remove(&key);
                }
            }
            let (has_more, mut failures) = (round.has_more, std::mem::take(&mut round.failures));
            let has_moved = has_more || !round.points.is_empty();
            total.add(round);
            if owed.is_empty() && !has_more && !failures.iter().any(|it| it.is::<Fault>()) {
                return Ok(Round { failures: self.lost_by_the_ledger(&all).await?, ..total });
            } else if has_moved {
                headway = Instant::now();
            } else if headway.elapsed() < patience && !failures.iter().any(is_damage) {
                sleep(RETRY).await;
            } else {
                failures.extend(
                    unserved.iter().map(|(name, _)| anyhow!("{name} has no new point: no host serves it")),
                );
                failures
                    .extend(failures.is_empty().then(|| anyhow!("{} tenants have no new point", owed.len())));
                return Ok(Round { failures, ..total });
            }
        }
    }

    /// A failure for each tenant that a host has and the ledger lacks. The ledger is known to have the `listed` ones.
    async fn lost_by_the_ledger(&self, listed: &BTreeMap<Key, Mark>) -> Result<Vec<anyhow::Error>> {
        let unlisted = self.fleet.served().into_keys().filter(|key| !listed.contains_key(key));
        let mut unlisted = BTreeSet::from_iter(unlisted);
        unlisted.extend(self.fleet.unserved().await?);
        unlisted.retain(|(name, _)| self.settings.share.has(self.archive.shard_of(name)));
        let fates = fates(self.admin, Vec::from_iter(unlisted)).await?;
        let lost = fates.iter().filter(|(_, fate)| matches!(fate, Fate::Unknown(_)));
        let failure =
            |name| anyhow!("{name} has no new point: the ledger has lost it; see `keelbox reinstate`");
        Ok(lost.map(|((name, _), _)| failure(name)).collect())
    }

    /// `is_wanted` is given each served tenant's mark, and its entry in the archive.
    async fn round(&mut self, is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool) -> Round {
        // Points must not take the room that a pruning has had. But they are made even if it cannot be set aside.
        let _ = self.keep_reserve().await;
        let mut round = self.tend_shards(is_wanted).await;
        if self.shards.values().any(|it| it.lacks_room) {
            let pruned = self.prune_in_the_reserve(&mut round).await;
            round.failures.extend(pruned.err());
        }
        if round.bytes > 0 || round.failures.is_empty() && self.shards.values().any(|it| it.bytes.is_none()) {
            let _ = self.keep_reserve().await;
        }
        round
    }

    async fn keep_reserve(&mut self) -> Result<(), Fault> {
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

    async fn tend_shards(&mut self, is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool) -> Round {
        let (archive, Settings { every, share }) = (&self.archive, &self.settings);
        let survey = self.fleet.survey(self.admin, |name| share.has(archive.shard_of(name)));
        let asked = async { Ok((survey.await?, archive.retention().await?)) };
        // Other groups' tenants get their points while the first is down.
        let (asked, reported) = tokio::join!(asked, timeout(QUESTION, archive.reported_to(self.admin)));
        let reported = reported.ok().and_then(Result::ok);
        let (mut round, retention) = match asked {
            Ok((failures, retention)) => (Round { failures, ..Round::default() }, retention),
            Err(error) => return Round { failures: vec![error], ..Round::default() },
        };
        let (now, began, served) = (self.admin.heard_time(), Instant::now(), self.fleet.served());
        let (decrees, hosts) = (self.admin.heard_roster().decrees().to_vec(), self.admin.heard_revocations());
        let mends = self.mended_at.is_none_or(|at| now.abs_diff(at) >= retention.between_looks());
        match archive.add_orders(&decrees, &hosts, mends).await.context("the revocations") {
            Ok(()) if mends => self.mended_at = Some(now),
            outcome => round.failures.extend(outcome.err()),
        }
        let turns = 4 * self.shards.len().div_ceil(SHARDS_AT_ONCE).max(1) as u32;
        let (calls, slice) = (Semaphore::new(CALLS_AT_ONCE), (*every / turns).clamp(SLICE.0, SLICE.1));
        let shared = &Shared {
            admin: self.admin,
            fleet: &self.fleet,
            served: &served,
            reported: reported.as_ref(),
            fate_patience: self.fate_patience,
            calls,
            retention,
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
            let is_stored = |key: &&Key| {
                round.points.binary_search(key).is_ok() || has(tended.shard.entries.get(*key), served[*key].0)
            };
            tended.is_current = outcome.is_ok() && tended.unserved.is_empty() && keys.iter().all(is_stored);
            round.failures.extend(outcome.with_context(|| format!("shard {number}")).err());
            if tended.shard.retract_stale_damage(&mut round.failures).await {
                tended.is_damaged = was_damaged;
            }
            round
        };
        let rounds = stream::iter(&mut self.shards).map(tend).buffer_unordered(SHARDS_AT_ONCE);
        rounds.collect::<Vec<_>>().await.into_iter().for_each(|of_shard| round.add(of_shard));
        if !round.points.is_empty() {
            let noted = archive.note_ledger(self.admin.ledger_id()).await;
            round.failures.extend(noted.context("the ledger's id").err());
        }
        let newest = |key: &Key| {
            let tended = self.shards.get(&archive.shard_of(&key.0)).filter(|tended| !tended.is_damaged)?;
            let Some((mark, time)) = tended.shard.entries.get(key).and_then(|it| it.newest) else {
                // Its host may still go by an archive that has been emptied, or by another.
                return tended.is_read.then_some((Mark::NONE, Duration::MAX));
            };
            Some((
                mark,
                (Duration::from_millis(now) + began.elapsed()).saturating_sub(Duration::from_millis(time)),
            ))
        };
        if let Some(reported) = &reported {
            round.failures.extend(self.report_to_the_ledger(reported, now, round.shards_read).await.err());
        }
        let mut more = BTreeMap::<_, Vec<_>>::new();
        for key in &self.awaited {
            // Hosts know their tenants by name, and this one may be another's by now.
            if served.contains_key(key) || served.keys().all(|other| other.0 != key.0) {
                more.entry(served.get(key).map(|(_, owner)| &owner.place.host)).or_default().push(key);
            }
        }
        // A host does not name an idle tenant that it believes to be stored.
        for (key, (mark, owner)) in &served {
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
        // The hosts are not told of points that will be erased, so their alert fires.
        match archive.require_lasting() {
            Ok(()) => self.fleet.report(archive.location, &more, newest).await,
            Err(expiry) => round.expiry = Some(expiry),
        }
        round
    }

    async fn report_to_the_ledger(
        &self,
        Reported(known): &Reported,
        at: u64,
        shards_read: usize,
    ) -> Result<()> {
        // Until the ledger knows that a shard was put back, only its old number shows that.
        let told = || self.shards.iter().filter(|(_, it)| it.put_back_at.is_none() && it.is_read);
        let manifests = told().map(|(shard, it)| (*shard, it.shard.manifest.number));
        let manifests =
            manifests.filter(|(shard, number)| known.manifests.get(shard) != Some(number)).collect();
        let mended =
            told().filter(|(shard, it)| it.is_current && (it.was_put_back || known.awaits_mending(**shard)));
        let overdue = self
            .admin
            .heard_time()
            .saturating_add((OVERDUE.0 * self.settings.every).max(OVERDUE.1).as_millis() as u64);
        // One run must not make a slower archiver look overdue.
        let overdue = known.checked.as_ref().map_or(overdue, |span| overdue.max(*span.end()));
        let (mended, overdue_at) =
            (mended.map(|it| *it.0).collect(), (shards_read == self.shards.len()).then_some(overdue));
        self.admin
            .note_archive(self.archive.location, ArchiveNote::Round { at, overdue_at, manifests, mended })
            .await
    }
}

fn has(entry: Option<&Entry>, mark: Mark) -> bool {
    entry.and_then(|entry| entry.newest).is_some_and(|(stored, _)| stored == mark)
}

impl Tended {
    async fn catch_up(&mut self, now: u64, round: &mut Round) -> Result<()> {
        let has_gone_back = self.shard.catch_up().await;
        self.is_damaged |= matches!(has_gone_back, Err(Fault::Damage(..)));
        if has_gone_back? {
            (self.pruning, round.has_gone_back, round.points) = (None, true, Vec::new());
            self.put_back_at.get_or_insert(now);
            let shard = self.shard.packs.shard;
            round
                .failures
                .push(anyhow!("the archive has lost points: shard {shard} is back at an earlier state"));
        }
        Ok(())
    }

    async fn tend(
        &mut self,
        shared: &Shared<'_>,
        keys: &[&Key],
        is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool,
        round: &mut Round,
    ) -> Result<()> {
        self.was_put_back = false;
        self.catch_up(shared.now, round).await?;
        round.shards_read += 1;
        if !std::mem::replace(&mut self.is_read, true) {
            self.unjudged = Some((self.shard.manifest.number, shared.now));
        }
        // Another archiver may since have reported a later one.
        let checked_at = shared.reported.and_then(|it| Some(*it.0.checked.as_ref()?.start()));
        let first =
            self.unjudged.take_if(|_| shared.reported.is_some()).filter(|(_, at)| checked_at < Some(*at));
        let (found, found_at) = first.unwrap_or((self.shard.manifest.number, shared.now));
        if shared.reported.is_some_and(|it| it.0.is_ahead_of(self.shard.packs.shard, found)) {
            self.put_back_at.get_or_insert(found_at);
        }
        if let Some(at) = self.put_back_at {
            // Points are made even if the ledger takes no writes.
            match self.shard.report_put_back(shared.admin, at).await {
                Ok(()) => (self.put_back_at, self.was_put_back) = (None, true),
                Err(failure) => round.failures.push(failure),
            }
        }
        match self.add_points(shared, keys, is_wanted, round).await {
            Err(full) if may_be_for_room(&full) => {
                round.failures.push(full.context(format!("shard {}", self.shard.packs.shard)))
            }
            added => added?,
        }
        self.bytes = self.bytes.map(|bytes| bytes.saturating_add(round.bytes));
        let noted = match self.note_fates(shared).await {
            Err(error) if !may_be_for_room(&error) => return Err(error),
            noted => noted,
        };
        let pruned = self.prune(shared).await;
        self.is_damaged = pruned.as_ref().is_err_and(is_damage);
        self.lacks_room = pruned.as_ref().is_err_and(may_be_for_room);
        pruned?;
        round.has_more |= self.pruning.is_some() || !self.shard.manifest.tainted.is_empty();
        noted
    }

    async fn add_points(
        &mut self,
        shared: &Shared<'_>,
        keys: &[&Key],
        is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool,
        round: &mut Round,
    ) -> Result<()> {
        let owner = |key: &Key| InGroup(shared.served[key].1, shared.admin.ledger_group_of(&key.0));
        let wanted =
            keys.iter().filter(|key| is_wanted(key, shared.served[**key].0, self.shard.entries.get(**key)));
        let (wanted, mut draft) = (wanted.map(|key| (*key, owner(key))).collect(), self.shard.draft());
        let copier = Copier { calls: &shared.calls, until: Instant::now() + shared.slice };
        round.failures.extend(copier.copy_all(&self.shard, &mut draft, wanted).await?);
        let whole = draft.changes.iter().filter(|(_, entry)| entry.is_some_and(|entry| !entry.is_partial));
        let points = Vec::from_iter(whole.map(|(key, _)| key.clone()));
        if !draft.changes.is_empty() {
            let has_more = points.len() < draft.changes.len();
            if self.shard.manifest.is_settled {
                draft.manifest.pruned_at = shared.now;
            }
            match self.shard.commit(draft).await {
                // An archiver that loses this race in every round must still do the rest.
                Err(fault @ Fault::Overtaken) => {
                    round.failures.push(anyhow!(fault).context(format!("shard {}", self.shard.packs.shard)));
                    self.catch_up(shared.now, round).await?;
                }
                bytes => (round.bytes, round.points, round.has_more) = (bytes?, points, has_more),
            }
        }
        Ok(())
    }

    /// Notes the deletions and suspensions that no point tells of. The hosts say whom to ask the ledger about.
    /// A reinstatement can undo a deletion, so a note is also taken back.
    async fn note_fates(&mut self, shared: &Shared<'_>) -> Result<()> {
        let (entries, mut draft) = (&self.shard.entries, self.shard.draft());
        let is_served = |key: &Key| shared.served.contains_key(key);
        if shared.now.abs_diff(self.unknown.1) >= shared.retention.between_looks() {
            self.unknown = (BTreeSet::new(), shared.now);
        }
        self.unknown.0.retain(|key| !is_served(key));
        // A recovery takes a name for the older tenant's until this note, so it must not wait once there is a newer one.
        let has_successor =
            |key: &Key| self.shard.named(&key.0).iter().any(|(other, _)| other != key && is_served(other));
        let is_in_doubt = |key: &&Key| match entries[*key].deleted_at {
            Some(_) => is_served(key),
            None => !is_served(key) && !self.unknown.0.contains(key) || has_successor(key),
        };
        // A lost fleet's tenant is needed until the one that has its name has been deleted, or has a point of its own.
        let is_replaced = |key: &Key, by: &Head| {
            let newest = |id| Some(entries.get(&(key.0.clone(), id))?.newest?.1);
            !is_served(key) && (by.is_deleted() || newest(by.tenant()) > newest(key.1))
        };
        let (mut unserved, refused) = (Vec::new(), OnceCell::new());
        for (key, fate) in fates_within(
            shared.fate_patience,
            shared.admin,
            entries.keys().filter(is_in_doubt).cloned().collect(),
        )
        .await?
        {
            let is_deleted = match &fate {
                Fate::Unknown(Some(head)) if is_replaced(&key, head) => {
                    !refused.get_or_try_init(|| shared.fleet.unserved()).await?.contains(&key)
                }
                fate => matches!(fate, Fate::Deleted),
            };
            if is_deleted != entries[&key].deleted_at.is_some() {
                let deleted_at = is_deleted.then_some(shared.now);
                draft.changes.insert(key.clone(), Some(Entry { deleted_at, ..entries[&key] }));
            }
            match fate {
                Fate::Alive(head) if !is_served(&key) => unserved.push((key, head)),
                Fate::Unknown(None) => _ = self.unknown.0.insert(key),
                _ => {}
            }
        }
        if !draft.changes.is_empty() {
            self.shard.commit(draft).await?;
        }
        Ok(self.note_suspensions(&unserved).await?)
    }

    async fn note_suspensions(&mut self, unserved: &[(Key, Head)]) -> Result<(), Fault> {
        let state = |head: &Head| head.descriptor().grants.is_suspended();
        let news =
            unserved.iter().filter(|(key, head)| self.unserved.get(key).map(|it| it.1) != Some(state(head)));
        let needs_note = async |it| {
            let (_, head): &(Key, Head) = it;
            self.shard.needs_note(head).await.map(|needs| needs.then_some(it))
        };
        let due: Vec<_> = stream::iter(news).map(needs_note).buffered(REQUESTS_AT_ONCE).try_collect().await?;
        // Only a later point overrides a note. So the tenant must get one, even if it comes back to its last point's state.
        let mut draft = self.shard.draft();
        for (key, _) in due.iter().flatten() {
            let entry = self.shard.entries[key];
            let newest = entry.newest.map(|(_, time)| (Mark::NONE, time));
            draft
                .changes
                .extend((newest != entry.newest).then(|| (key.clone(), Some(Entry { newest, ..entry }))));
        }
        if !draft.changes.is_empty() {
            self.shard.commit(draft).await?;
        }
        let notes = Vec::from_iter(due.iter().flatten().map(|(_, head)| self.shard.note_suspension(head)));
        stream::iter(notes).buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
        let owner = |head: &Head| head.descriptor().owner.host.clone();
        self.unserved =
            unserved.iter().map(|(key, head)| (key.clone(), (owner(head), state(head)))).collect();
        Ok(())
    }

    async fn prune(&mut self, shared: &Shared<'_>) -> Result<()> {
        let manifest = &self.shard.manifest;
        let is_due = !manifest.is_settled
            && shared.now.abs_diff(manifest.pruned_at) >= shared.retention.between_prunings();
        if self.pruning.is_none() && (is_due || !manifest.tainted.is_empty()) {
            self.pruning = Some(Pruning::begin(&self.shard, Some((shared.retention, shared.now))).await?);
        }
        if let Some(pruning) = &mut self.pruning
            && pruning.step(&mut self.shard, Instant::now() + shared.slice).await?
        {
            (self.pruning, self.bytes) = (None, None);
        }
        Ok(())
    }
}
