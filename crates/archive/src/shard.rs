//! A shard's index, and the one way in which it changes.
//!
//! Manifest `n + 1` is created only if there is none, and `n` is then deleted. A request that was delayed or sent twice can
//! create a deleted number again, but never the highest. So a manifest that was read or written counts only if it is the
//! highest in a listing that was made afterwards.
//!
//! The store may be put back during a commit. So a manifest is deleted only once a higher one is known to have all that it
//! names: by its writer, which finds its own packs and the manifest that it built on still there, or [by the next](crate::mend).
//!
//! Every manifest names a pack of its own, and its writer looks for the manifest before it once that pack is stored. So one
//! that goes on from a state which the store has since left lacks its pack, however late it arrives.
//! `checks/model/src/manifests.rs` has the model.

use std::collections::{BTreeMap, BTreeSet};

use keelbox_chain::{TenantId, TenantName};
use keelbox_ledger_client::ShardCounter;

use crate::{
    Archive, Fault,
    format::{self, Entry, Key, Manifest, PackId, Run},
    is_damage,
    packs::{Packer, Packs},
};

/// A manifest can be replaced between its listing and its reading.
const MAX_LOOKS: usize = 64;

/// One manifest's view of a shard.
#[derive(Clone)]
pub struct Shard {
    pub(crate) packs: Packs,
    pub(crate) manifest: Manifest,
    pub(crate) entries: BTreeMap<Key, Entry>,
    /// What the ledger's register had when an archiver last judged the shard.
    pub(crate) known: Option<ShardCounter>,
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
        Self { packs, manifest, entries: BTreeMap::new(), known: None, runs: Vec::new() }
    }

    /// Moves to the newest manifest, and says whether that is another.
    pub(crate) async fn refresh(&mut self) -> Result<bool, Fault> {
        let (mut manifest, _) = self.newest_manifest().await?;
        let is_another = manifest != self.manifest;
        while let Err(fault) = self.adopt(manifest.clone()).await {
            // A pruning may have moved its runs.
            manifest = Some(self.newest_manifest().await?.0).filter(|it| *it != manifest).ok_or(fault)?;
        }
        Ok(is_another)
    }

    pub(crate) async fn adopt(&mut self, manifest: Manifest) -> Result<(), Fault> {
        if manifest != self.manifest {
            let runs = self.packs.read_values::<Run>(&manifest.runs).await;
            let runs = runs.into_iter().collect::<Result<Vec<_>, _>>()?;
            (self.entries, self.runs, self.manifest) = (BTreeMap::new(), Vec::new(), manifest);
            runs.into_iter().for_each(|run| self.apply(run));
        }
        Ok(())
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

    pub(crate) async fn numbers(&self) -> Result<BTreeSet<u64>, Fault> {
        let listed = self.packs.archive.list(&Manifest::folder(self.packs.shard)).await?;
        Ok(listed.iter().filter_map(|(name, _)| name.parse().ok()).collect())
    }

    /// With the numbers of all the manifests, of which its own is the highest.
    pub(crate) async fn newest_manifest(&self) -> Result<(Manifest, BTreeSet<u64>), Fault> {
        let mut numbers = self.numbers().await?;
        for _ in 0..MAX_LOOKS {
            let found = self.manifest_at(numbers.last().copied().unwrap_or_default()).await?;
            // The one that it has already was seen to be the highest.
            if found.as_ref().is_none_or(|it| *it != self.manifest) || numbers.is_empty() {
                numbers = self.numbers().await?;
            }
            if let Some(manifest) = found.filter(|it| numbers.last() == Some(&it.number)) {
                return Ok((manifest, numbers));
            }
        }
        let missing = Fault::Damage(Manifest::folder(self.packs.shard), format::MISSING);
        Err(if numbers.is_empty() { missing } else { Fault::Overtaken })
    }

    pub(crate) async fn manifest_at(&self, number: u64) -> Result<Option<Manifest>, Fault> {
        let path = Manifest::path_of(self.packs.shard, number);
        let Some(bytes) = self.packs.archive.get(&path).await? else { return Ok(None) };
        let manifest = Manifest::unwrap(&bytes).map_err(|why| Fault::Damage(path.clone(), why))?;
        let belongs = manifest.path() == path && number < u64::MAX;
        if belongs { Ok(Some(manifest)) } else { Err(Fault::Damage(path, "belongs somewhere else")) }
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
        let manifest = self.manifest.next(self.manifest.number + 1, self.known);
        Draft {
            packer: Packer::new(self.packs.clone(), manifest.number),
            manifest,
            changes: Run::new(),
            merges_all: false,
        }
    }

    /// Adds `run` to `manifest`, even if it is empty, and sends that to the store. Gives its own packs, and their size.
    pub(crate) async fn create_after(
        &self,
        before: &Manifest,
        manifest: &mut Manifest,
        run: &Run,
        packer: Packer,
    ) -> Result<(Vec<PackId>, u64), Fault> {
        manifest.runs.push(packer.add(format::encode(run)).await?);
        let (stored, archive) = (packer.finish().await?, &self.packs.archive);
        archive.same_root().await?;
        if !self.is_stored(before).await? {
            return Err(Fault::Overtaken);
        }
        // Its answer proves nothing: the library may have sent the request twice, and the store may go back after it.
        archive.put_new(&manifest.path(), manifest.wrap()).await.map(|_| stored)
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
        let (packs, stored) = self.create_after(&self.manifest, &mut manifest, &run, packer).await?;
        let (bytes, archive) = (manifest.wrap(), self.packs.archive.clone());
        let (base, base_bytes) = (self.manifest.path(), self.manifest.wrap());
        let counts = self.packs.are_stored(&packs).await?
            && (archive.get(&base).await?.as_ref() == Some(&base_bytes)
 // Another writer may have found this manifest whole, and deleted the one before.
 || self.lacking_in(&manifest).await.is_ok_and(|tenants| tenants.is_empty()))
            && self.numbers().await?.last() == Some(&manifest.number)
            && archive.get(&manifest.path()).await?.as_ref() == Some(&bytes);
        if !counts {
            return Err(Fault::Overtaken);
        }
        self.manifest = manifest;
        self.runs.truncate(kept);
        if kept == 0 {
            self.entries.clear();
        }
        self.apply(run);
        archive.delete(vec![base.clone()]).await?;
        // The store may have been put back to that very manifest, just before it was deleted.
        if self.numbers().await?.is_empty() {
            archive.put_new(&base, base_bytes).await?;
            return Err(Fault::Overtaken);
        }
        Ok(stored + bytes.len() as u64)
    }
}
