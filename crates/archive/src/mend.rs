//! What a writer does about a shard that has several manifests.
//!
//! Usually a commit was cut short, or a late request has made an old number again, and the lower ones only need deleting.
//! But if the store was put back during a commit, the highest rests on objects that are gone, and a lower one is the archive.

use std::collections::BTreeSet;

use crate::{
    Fault, Shard,
    format::{self, Key, Manifest, PackId, Run},
    history::HISTORIES_AT_ONCE,
    packs::Packer,
};

impl Shard {
    /// Moves to a manifest that can be built on, and says whether the archive has been found to have gone back.
    pub(crate) async fn catch_up(&mut self) -> Result<bool, Fault> {
        let (known, mut is_mended) = (self.manifest.clone(), false);
        loop {
            let (newest, numbers) = self.newest_manifest().await?;
            let lacking = match self.adopt(newest.clone()).await {
                Ok(()) if numbers.len() == 1 => break,
                Ok(()) => self.lacking().await,
                Err(fault) => Err(fault),
            };
            match &lacking {
                Ok(tenants) if tenants.is_empty() => {
                    if self.is_stored(&self.manifest).await? {
                        let lower =
                            numbers.range(..newest.number).map(|it| Manifest::path_of(newest.shard, *it));
                        self.packs.archive.delete(lower.collect()).await?;
                        break;
                    }
                }
                // A pruning may have moved what it names.
                Ok(_) | Err(Fault::Damage(..)) if self.numbers().await?.last() != Some(&newest.number) => {}
                Ok(_) | Err(Fault::Damage(_, format::MISSING)) => {
                    let Some(good) = self.put_back_to(&numbers, lacking.as_ref().ok()).await? else {
                        // The objects are simply lost, which must not cost the other tenants their points.
                        lacking?;
                        break;
                    };
                    let mut again = good.next(newest.number + 1, None);
                    let packer = Packer::new(self.packs.clone(), again.number);
                    match self.create_after(&newest, &mut again, &Run::new(), packer).await {
                        Ok(_) | Err(Fault::Overtaken) => is_mended = true,
                        Err(fault) => return Err(fault),
                    }
                }
                Err(fault) => return Err(fault.clone()),
            }
        }
        Ok(is_mended || known.number > 0 && self.manifest.number <= known.number && self.manifest != known)
    }

    /// The highest of the lower manifests in which fewer tenants lack objects, unless packs show that the archive has gone on
    /// from there. `lacking` is `None` if the newest lacks its very index.
    async fn put_back_to(
        &self,
        numbers: &BTreeSet<u64>,
        lacking: Option<&BTreeSet<Key>>,
    ) -> Result<Option<Manifest>, Fault> {
        let stored = self.packs.sizes().await?;
        for &number in numbers.iter().rev().skip(1) {
            if stored.keys().any(|pack| pack.manifest > number + 1 && !numbers.contains(&pack.manifest)) {
                break;
            }
            let Some(manifest) = self.manifest_at(number).await? else { continue };
            match self.lacking_in(&manifest).await {
                Err(Fault::Damage(..)) => {}
                Ok(there) if lacking.is_some_and(|here| there == *here || !there.is_subset(here)) => {}
                outcome => return outcome.map(|_| Some(manifest)),
            }
        }
        Ok(None)
    }

    /// The last check before a creation or a deletion. In a store that has gone back, another manifest may have the same number.
    pub(crate) async fn is_stored(&self, manifest: &Manifest) -> Result<bool, Fault> {
        Ok(self.manifest_at(manifest.number).await?.as_ref() == Some(manifest))
    }

    /// The tenants that need a pack which is not there. It reads all the shard's pages.
    pub(crate) async fn lacking(&self) -> Result<BTreeSet<Key>, Fault> {
        let (stored, mut lacking) = (self.packs.sizes().await?, BTreeSet::new());
        if let Some(run) = self.manifest.runs.iter().find(|run| !stored.contains_key(&run.pack)) {
            return Err(Fault::Damage(run.pack.path(self.packs.shard), format::MISSING));
        }
        for tenants in Vec::from_iter(self.entries.clone()).chunks(HISTORIES_AT_ONCE) {
            for (history, (key, _)) in self.packs.histories(tenants).await.into_iter().zip(tenants) {
                let lacks = match history {
                    Err(Fault::Damage(_, why)) => why == format::MISSING,
                    history => history?.spans().any(|span| !stored.contains_key(&span.pack)),
                };
                lacking.extend(lacks.then(|| key.clone()));
            }
        }
        Ok(lacking)
    }

    /// [`lacking`](Self::lacking), for another manifest of this shard.
    pub(crate) async fn lacking_in(&self, manifest: &Manifest) -> Result<BTreeSet<Key>, Fault> {
        let mut other = Self::unread(&self.packs.archive, self.packs.shard);
        other.adopt(manifest.clone()).await?;
        other.lacking().await
    }

    /// Every pack that the manifest leads to. It reads all the shard's pages.
    pub(crate) async fn packs_in_use(&self) -> Result<BTreeSet<PackId>, Fault> {
        let mut used = BTreeSet::from_iter(self.manifest.runs.iter().map(|run| run.pack));
        for tenants in Vec::from_iter(self.entries.clone()).chunks(HISTORIES_AT_ONCE) {
            for history in self.packs.histories(tenants).await {
                used.extend(history?.spans().map(|span| span.pack));
            }
        }
        Ok(used)
    }
}
