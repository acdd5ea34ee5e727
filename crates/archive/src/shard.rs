//! A shard's index, and the one way in which it changes.
//!
//! Manifest `n + 1` is created only if there is none, and those before it are then deleted, oldest first. A writer that
//! has slept through that could create a deleted number again. So a commit counts only if the manifest that it built on
//! is still there afterwards. Such a late manifest is never the highest, so nobody reads it.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{TenantId, TenantName};

use crate::{
    Archive, Fault,
    format::{self, Entry, Key, Manifest, Run},
    is_damage,
    packs::{Packer, Packs},
};

/// A manifest can be replaced between its listing and its reading.
const MAX_LOOKS: usize = 8;

/// One manifest's view of a shard.
#[derive(Clone)]
pub struct Shard {
    pub(crate) packs: Packs,
    pub(crate) manifest: Manifest,
    pub(crate) entries: BTreeMap<Key, Entry>,
    /// The keys of each of the manifest's runs.
    runs: Vec<Vec<Key>>,
}

/// The next manifest, in the making.
pub(crate) struct Draft {
    pub packer: Packer,
    pub manifest: Manifest,
    pub changes: Run,
    /// Write the whole index afresh.
    pub merges_all: bool,
}

impl Archive {
    pub async fn shard(&self, shard: u32) -> Result<Shard, Fault> {
        let mut shard = Shard::unread(self, shard);
        shard.refresh().await.map(|_| shard)
    }
}

impl Shard {
    /// It looks empty until it is refreshed.
    pub(crate) fn unread(archive: &Archive, shard: u32) -> Self {
        let (packs, manifest) = (Packs { archive: archive.clone(), shard }, Manifest::default());
        Self { packs, manifest, entries: BTreeMap::new(), runs: Vec::new() }
    }

    /// Moves to the newest manifest, and says whether that is another.
    pub(crate) async fn refresh(&mut self) -> Result<bool, Fault> {
        let mut manifest = self.newest_manifest().await?;
        if manifest == self.manifest {
            return Ok(false);
        }
        let runs = loop {
            match self
                .packs
                .read_values::<Run>(&manifest.runs)
                .await
                .into_iter()
                .collect::<Result<Vec<_>, _>>()
            {
                Ok(runs) => break runs,
                // A pruning may have moved them.
                Err(fault) => {
                    manifest =
                        Some(self.newest_manifest().await?).filter(|it| *it != manifest).ok_or(fault)?
                }
            }
        };
        (self.entries, self.runs, self.manifest) = (BTreeMap::new(), Vec::new(), manifest);
        runs.into_iter().for_each(|run| self.apply(run));
        Ok(true)
    }

    fn apply(&mut self, run: Run) {
        self.runs.push(run.keys().cloned().collect());
        for (key, entry) in run {
            match entry {
                Some(entry) => self.entries.insert(key, entry),
                None => self.entries.remove(&key),
            };
        }
    }

    async fn numbers(&self) -> Result<BTreeSet<u64>, Fault> {
        let listed = self.packs.archive.list(&Manifest::folder(self.packs.shard)).await?;
        Ok(listed.iter().filter_map(|(name, _)| name.parse().ok()).collect())
    }

    async fn newest_manifest(&self) -> Result<Manifest, Fault> {
        let Packs { archive, shard } = &self.packs;
        for _ in 0..MAX_LOOKS {
            let Some(number) = self.numbers().await?.pop_last() else { continue };
            let path = Manifest::path_of(*shard, number);
            let Some(bytes) = archive.get(&path).await? else { continue };
            let manifest: Manifest =
                format::unwrap(&bytes).map_err(|why| Fault::Damage(path.clone(), why))?;
            let belongs = manifest.path() == path && number < u64::MAX;
            return if belongs { Ok(manifest) } else { Err(Fault::Damage(path, "belongs somewhere else")) };
        }
        Err(Fault::Damage(Manifest::folder(*shard), format::MISSING))
    }

    /// Another writer's pruning deletes packs that an older manifest points at. So if this one is no longer the newest, any
    /// damage among the `failures` is unproved, and they say [`Fault::Overtaken`] instead. Says whether that was so.
    pub(crate) async fn retract_stale_damage(&self, failures: &mut Vec<anyhow::Error>) -> bool {
        let is_stale = failures.iter().any(is_damage)
            && self.numbers().await.is_ok_and(|numbers| numbers.last() > Some(&self.manifest.number));
        if is_stale {
            failures.retain(|failure| !is_damage(failure));
            failures
                .push(anyhow::Error::new(Fault::Overtaken).context(format!("shard {}", self.packs.shard)));
        }
        is_stale
    }

    /// Each tenant that has had the name.
    pub(crate) fn named(&self, name: &TenantName) -> Vec<(Key, Entry)> {
        let (first, last) = ((name.clone(), TenantId([0; 16])), (name.clone(), TenantId([u8::MAX; 16])));
        self.entries.range(first..=last).map(|(key, entry)| (key.clone(), *entry)).collect()
    }

    pub(crate) fn draft(&self) -> Draft {
        let manifest =
            Manifest { number: self.manifest.number + 1, is_settled: false, ..self.manifest.clone() };
        Draft {
            packer: Packer::new(self.packs.clone(), manifest.number),
            manifest,
            changes: Run::new(),
            merges_all: false,
        }
    }

    /// Gives the bytes that the draft has stored. After a failure it may or may not have taken effect.
    pub(crate) async fn commit(&mut self, draft: Draft) -> Result<u64, Fault> {
        let Draft { packer, mut manifest, changes: mut run, merges_all } = draft;
        // Each run is over twice the next, so there are few, and an unchanged tenant's entry is seldom written again.
        let mut kept = self.runs.len();
        while kept > 0 && (merges_all || self.runs[kept - 1].len() <= 2 * run.len()) {
            kept -= 1;
            for key in &self.runs[kept] {
                run.entry(key.clone()).or_insert_with(|| self.entries.get(key).copied());
            }
        }
        run.retain(|_, entry| kept > 0 || entry.is_some());
        manifest.runs.truncate(kept);
        if !run.is_empty() {
            manifest.runs.push(packer.add(format::encode(&run)).await?);
        }
        let (stored, bytes, archive) =
            (packer.finish().await?, format::wrap(&manifest), self.packs.archive.clone());
        // The library may have sent the request twice.
        let is_ours = archive.put_new(&manifest.path(), bytes.clone()).await?
            || archive.get(&manifest.path()).await?.as_ref() == Some(&bytes);
        if !is_ours || archive.get(&self.manifest.path()).await? != Some(format::wrap(&self.manifest)) {
            return Err(Fault::Overtaken);
        }
        self.manifest = manifest;
        self.runs.truncate(kept);
        if kept == 0 {
            self.entries.clear();
        }
        if !run.is_empty() {
            self.apply(run);
        }
        for &number in self.numbers().await?.range(..self.manifest.number) {
            archive.delete(vec![Manifest::path_of(self.packs.shard, number)]).await?;
        }
        Ok(stored + bytes.len() as u64)
    }
}
