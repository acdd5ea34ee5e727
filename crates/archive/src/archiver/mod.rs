//! An archiver's rounds: ask the hosts what has changed, and then give each shard its points and some of its pruning.

mod census;
mod coverage;
mod fates;
mod once;
mod registration;
mod round;
mod tended;

use std::{
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use keelbox_admin::Admin;
use keelbox_chain::{Head, TenantName};
use keelbox_enclave::admin::Mark;
use keelbox_ledger_client::ArchiveId;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

pub use self::round::Round;
use self::{
    census::Census,
    tended::{Shared, Tended},
};
use crate::{
    Archive, deletions,
    fleet::{Fleet, QUESTION},
    format::{Entry, Key},
};

/// The time between the rounds of an archiver that only serves a deletion.
const ON_CALL: Duration = Duration::from_secs(3);

pub struct Settings {
    /// The time between two points of a tenant that keeps changing.
    pub every: Duration,
    /// The next round does come after that time, so the archive is behind if it does not.
    pub is_regular: bool,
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

pub struct Archiver<'a> {
    admin: &'a Admin,
    archive: Archive,
    settings: Settings,
    fleet: Fleet,
    census: Option<Census>,
    shards: BTreeMap<u32, Tended>,
    /// When it last read the stored decrees and revocations, to mend them.
    mended_at: Option<u64>,
    /// The tenants whose hosts wait to hear of their points.
    awaited: BTreeSet<Key>,
    /// It is short if deletions may wait for the round, so that one group's outage holds up no other's.
    fate_patience: Duration,
    /// It makes points only for deletions, and leaves the reserve to the archive's own archivers.
    is_on_call: bool,
    /// The id under which it asks the hosts for deletions, once the archive is registered.
    id_for_hosts: watch::Sender<Option<ArchiveId>>,
    /// It has begun afresh in this round.
    has_new_id: bool,
}

impl<'a> Archiver<'a> {
    pub fn new(admin: &'a Admin, archive: Archive, settings: Settings) -> Self {
        let own = (0..archive.shards()).filter(|it| settings.share.has(*it));
        let shards = own.map(|it| (it, Tended::new(&archive, it))).collect();
        Self {
            admin,
            id_for_hosts: watch::Sender::new(None),
            archive,
            settings,
            fleet: Fleet::default(),
            census: None,
            shards,
            mended_at: None,
            awaited: BTreeSet::new(),
            fate_patience: Duration::MAX,
            is_on_call: false,
            has_new_id: false,
        }
    }

    /// One that stores the last point of a tenant that is about to be deleted, once it [runs](Self::run). The archive is
    /// registered first, so that the deletion waits for it.
    pub async fn on_call(admin: &'a Admin, archive: Archive, name: &TenantName) -> Result<Self> {
        let share = Share { number: archive.shard_of(name) + 1, of: archive.shards() };
        let mut archiver = Self {
            is_on_call: true,
            ..Self::new(admin, archive, Settings { every: ON_CALL, is_regular: false, share })
        };
        archiver.fate_patience = QUESTION;
        let failures = archiver.round(false, |_, _, _| false).await?.failures;
        let is_registered = *archiver.id_for_hosts.borrow() == Some(archiver.archive.identity.id);
        failures.into_iter().next().filter(|_| !is_registered).map_or(Ok(archiver), Err)
    }

    /// Returns once the archive has the tenant as deleted. Until then, its name is not free.
    pub async fn note_deletion(&mut self, tombstone: &Head) -> Result<()> {
        let key = (tombstone.descriptor().name.clone(), tombstone.tenant());
        let (shard, began) = (self.archive.shard_of(&key.0), Instant::now());
        loop {
            let failure = self.round(false, |_, _, _| false).await?.failures.into_iter().next();
            let Tended { shard, read_at, .. } = &self.shards[&shard];
            if read_at.is_some() && shard.entries.get(&key).is_none_or(|it| it.deleted_at.is_some()) {
                return Ok(());
            } else if began.elapsed() > self.admin.patience() {
                return Err(failure.unwrap_or_else(|| anyhow!("a host still serves it")));
            }
            sleep(once::RETRY).await;
        }
    }

    fn tends(&self, name: &TenantName) -> bool {
        self.settings.share.has(self.archive.shard_of(name))
    }

    /// Returns only if the archive is replaced. Dropping it at any moment harms nothing.
    pub async fn run(&mut self, report: impl Fn(&Round)) -> Result<()> {
        let (archive, share) = (self.archive.clone(), self.settings.share);
        self.fate_patience = QUESTION;
        let (tell, awaited) = watch::channel(BTreeSet::new());
        let hear = |mut names: BTreeSet<Key>| {
            names.retain(|(name, _)| share.has(archive.shard_of(name)));
            tell.send_if_modified(|awaited| {
                // One more round notes a deletion that has been long on its way.
                !std::mem::replace(awaited, names).is_empty() || !awaited.is_empty()
            });
        };
        let wake = |(name, _): &Key| _ = tell.send_if_modified(|_| share.has(archive.shard_of(name)));
        let (admin, id) = (self.admin, self.id_for_hosts.subscribe());
        tokio::select! {
            biased;
            never = deletions::listen(admin, id.clone(), hear) => match never {},
            never = deletions::listen_for_unnoted(admin, id, wake) => match never {},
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
            let is_due = is_due && !self.is_on_call;
            let round = self
                .round(is_due, |key, mark, entry| {
                    entry.is_some_and(|it| it.is_partial)
                        || (is_due || urgent.contains(key)) && !has(entry, mark)
                })
                .await?;
            report(&round);
            if round.has_gone_back {
                due = Instant::now();
            } else if !round.has_more {
                let _ = timeout_at(due, awaited.changed()).await;
            }
        }
    }
}

fn has(entry: Option<&Entry>, mark: Mark) -> bool {
    entry.and_then(|entry| entry.newest).is_some_and(|(stored, _)| stored == mark)
}
