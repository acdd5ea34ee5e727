//! One shard's turn in a round: its points, and some of its pruning.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, anyhow};
use keelbox_admin::Admin;
use keelbox_chain::HostName;
use keelbox_enclave::admin::Mark;
use keelbox_ledger_client::ArchiveStanding;
use tokio::{sync::Semaphore, time::Instant};

use super::{Round, coverage::Coverage, has, round::Heard};
use crate::{
    Archive, Fault, Retention, Shard,
    copy::Copier,
    fleet::{Fleet, Host, InGroup},
    format::{Entry, Key},
    is_damage, may_be_for_room,
    prune::Pruning,
};

pub(super) struct Tended {
    pub shard: Shard,
    pub pruning: Option<Pruning>,
    /// Its pruning could not write.
    pub lacks_room: bool,
    /// About the size of its packs. `None` until they are next listed.
    pub bytes: Option<u64>,
    /// It has met damage. New points may rest on it, so the hosts are not told of them, and their alert fires.
    pub is_damaged: bool,
    /// When it was found to be put back, until that has been dealt with.
    pub put_back_at: Option<u64>,
    /// The time of the last round that read it.
    pub read_at: Option<u64>,
    /// It has every write from before this.
    pub whole_at: Option<u64>,
    coverage: Coverage,
    /// Tenants that no host serves and the ledger does not know. They are asked about again a while after this time.
    pub unknown: (BTreeSet<Key>, u64),
    /// Living tenants that no host serves. Each has its owner, and whether the archive was last seen to have it as suspended.
    pub unserved: BTreeMap<Key, (HostName, bool)>,
    /// The deletions that this round has seen noted, and that the ledger waits to hear of.
    pub noted: Vec<Key>,
}

/// What all the shards of one round share.
pub(super) struct Shared<'a> {
    pub admin: &'a Admin,
    pub fleet: &'a Fleet,
    pub served: &'a BTreeMap<Key, (Mark, &'a Host)>,
    pub heard: &'a Heard,
    pub calls: Semaphore,
    pub retention: Retention,
    pub slice: Duration,
    pub fate_patience: Duration,
    pub now: u64,
}

impl Tended {
    pub fn new(archive: &Archive, number: u32) -> Self {
        Self {
            shard: Shard::unread(archive, number),
            pruning: None,
            lacks_room: false,
            bytes: None,
            is_damaged: false,
            put_back_at: None,
            read_at: None,
            whole_at: None,
            coverage: Coverage::default(),
            unknown: Default::default(),
            unserved: BTreeMap::new(),
            noted: Vec::new(),
        }
    }

    /// After a turn that went well.
    pub fn note_progress(&mut self, shared: &Shared<'_>, keys: &[&Key]) {
        if self.put_back_at.is_some() {
            return;
        }
        if let Some(unserved) = &shared.heard.unserved {
            let packs = &self.shard.packs;
            let unserved = unserved.iter().filter(|(name, _)| packs.archive.shard_of(name) == packs.shard);
            let changed =
                keys.iter().filter(|key| !has(self.shard.entries.get(**key), shared.served[**key].0));
            self.coverage.count(changed.copied().chain(unserved), shared.heard.at);
        }
        self.whole_at = self.coverage.whole_at();
    }

    pub async fn catch_up(&mut self, now: u64, round: &mut Round) -> Result<()> {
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

    pub async fn tend(
        &mut self,
        shared: &Shared<'_>,
        keys: &[&Key],
        is_wanted: impl Fn(&Key, Mark, Option<&Entry>) -> bool,
        round: &mut Round,
    ) -> Result<()> {
        self.catch_up(shared.now, round).await?;
        let (register, packs) = (&shared.heard.registers.merged, &self.shard.packs);
        self.shard.known = register.progress(packs.archive.identity.id, packs.shard).map(|it| it.counter);
        if self.shard.standing(register) == ArchiveStanding::PutBack {
            self.put_back_at.get_or_insert(shared.now);
        }
        if self.put_back_at.is_some() {
            // New manifests would hide it, so the archive first takes a new id.
            round.has_gone_back = true;
            return Ok(());
        }
        self.read_at = Some(shared.now);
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
        let (wanted, mut draft) = (Vec::from_iter(wanted.map(|key| (*key, owner(key)))), self.shard.draft());
        for (key, _) in &wanted {
            let is_resumed = self.shard.entries.get(*key).is_some_and(|it| it.is_partial);
            self.coverage.note_copy(key, is_resumed, shared.heard.at);
        }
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
        round.points.iter().for_each(|key| self.coverage.note_point(key));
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
