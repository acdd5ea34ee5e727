//! What a writer does about a shard that has several manifests.
//!
//! Usually a commit was cut short, or a late request has made an old number again, and the lower ones only need deleting.
//! But if the store was put back during a commit, the highest rests on objects that are gone, and a lower one is the archive.

use std::collections::BTreeSet;

use crate::{
    Fault, Shard,
    format::{self, Manifest, PackId},
    history::HISTORIES_AT_ONCE,
};

impl Shard {
    /// Moves to a manifest that can be built on, and says whether the archive has been found to have gone back.
    pub(crate) async fn catch_up(&mut self) -> Result<bool, Fault> {
        let (known, mut is_mended) = (self.manifest.clone(), false);
        loop {
            let (newest, numbers) = self.newest_manifest().await?;
            let mut outcome = self.adopt(newest.clone()).await;
            if outcome.is_ok() && numbers.len() > 1 {
                outcome = self.require_whole().await;
            }
            match outcome {
                Ok(()) if numbers.len() == 1 => break,
                Ok(()) if self.is_still_stored().await? => {
                    let lower = numbers.range(..newest.number).map(|it| Manifest::path_of(newest.shard, *it));
                    self.packs.archive.delete(lower.collect()).await?;
                    break;
                }
                Ok(()) => {}
                // A pruning may have moved what it names.
                Err(Fault::Damage(..)) if self.numbers().await?.last() != Some(&newest.number) => {}
                Err(fault @ Fault::Damage(_, format::MISSING)) => {
                    let good = self.put_back_to(&numbers).await?.ok_or(fault)?;
                    let again = Manifest { number: newest.number + 1, is_settled: false, ..good };
                    self.packs.archive.put_new(&again.path(), format::wrap(&again)).await?;
                    is_mended = true;
                }
                Err(fault) => return Err(fault),
            }
        }
        Ok(is_mended || known.number > 0 && self.manifest.number <= known.number && self.manifest != known)
    }

    /// The highest of the lower manifests that is whole, unless packs show that the archive has gone on from there.
    async fn put_back_to(&self, numbers: &BTreeSet<u64>) -> Result<Option<Manifest>, Fault> {
        let stored = self.packs.sizes().await?;
        for &number in numbers.iter().rev().skip(1) {
            if stored.keys().any(|pack| pack.manifest > number + 1 && !numbers.contains(&pack.manifest)) {
                break;
            }
            let Some(manifest) = self.manifest_at(number).await? else { continue };
            let mut lower = Self::unread(&self.packs.archive, self.packs.shard);
            let check = async {
                lower.adopt(manifest).await?;
                lower.require_whole().await
            };
            match check.await {
                Err(Fault::Damage(..)) => {}
                outcome => return outcome.map(|()| Some(lower.manifest)),
            }
        }
        Ok(None)
    }

    /// The last check before a deletion. In a store that has gone back, another manifest may have the same number.
    pub(crate) async fn is_still_stored(&self) -> Result<bool, Fault> {
        Ok(self.manifest_at(self.manifest.number).await?.as_ref() == Some(&self.manifest))
    }

    async fn require_whole(&self) -> Result<(), Fault> {
        let (used, stored) = (self.packs_in_use().await?, self.packs.sizes().await?);
        let missing = used.into_iter().find(|pack| !stored.contains_key(pack));
        missing.map_or(Ok(()), |pack| Err(Fault::Damage(pack.path(self.packs.shard), format::MISSING)))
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
