//! The deletions that an archive has yet to note, from level 10 on.
//!
//! An archive that has missed a deletion is byte for byte that of a fleet in which the tenant lives on. A recovery from it
//! brings the tenant back under its name, whose next customer would be given the secret. So a tombstone lists its name here
//! for every registered archive, and no other tenant gets that name until each has struck it off or is retired.

use std::{collections::BTreeMap, ops::Bound};

use keelbox_chain::{Head, TenantId, TenantName};
use serde::{Deserialize, Serialize};

use crate::{
    ArchiveId, ArchiveRegister, Client, Forbidden,
    protocol::{Answer, MAX_PAGE_HEADS, Read, Write},
};

/// For each archive and name, the tenant that was last deleted. An archive that strikes it off has noted the earlier ones too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unnoted(BTreeMap<ArchiveId, BTreeMap<TenantName, TenantId>>);

impl Unnoted {
    pub fn add(&mut self, register: &ArchiveRegister, tombstone: &Head) {
        for archive in register.archives.keys() {
            self.0
                .entry(*archive)
                .or_default()
                .insert(tombstone.descriptor().name.clone(), tombstone.tenant());
        }
    }

    pub fn strike_off(&mut self, archive: ArchiveId, noted: &[(TenantName, TenantId)]) {
        let Some(names) = self.0.get_mut(&archive) else { return };
        for (name, tenant) in noted {
            if names.get(name) == Some(tenant) {
                names.remove(name);
            }
        }
    }

    /// Drops the archives that have been retired.
    pub fn keep_to(&mut self, register: &ArchiveRegister) {
        self.0.retain(|archive, _| register.archives.contains_key(archive));
    }

    pub fn page(&self, archive: ArchiveId, after: Option<&TenantName>) -> Vec<(TenantName, TenantId)> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let all = self.0.get(&archive).into_iter().flat_map(|names| names.range::<TenantName, _>(range));
        all.take(MAX_PAGE_HEADS).map(|(name, tenant)| (name.clone(), *tenant)).collect()
    }

    pub fn holding(&self, name: &TenantName) -> Vec<ArchiveId> {
        self.0.iter().filter(|(_, names)| names.contains_key(name)).map(|(archive, _)| *archive).collect()
    }
}

impl Client {
    /// The group's deletions that `archive` has yet to note.
    pub async fn unnoted(&self, group: usize, archive: ArchiveId) -> Vec<(TenantName, TenantId)> {
        let mut all = Vec::<(TenantName, _)>::new();
        loop {
            let after = all.last().map(|(name, _)| name.clone());
            let page = self.read(group, Read::Unnoted { archive, after }, |answer| match answer {
                Answer::Unnoted(page) => Ok(page),
                other => Err(other),
            });
            let page = page.await;
            let is_last = page.len() < MAX_PAGE_HEADS;
            all.extend(page);
            if is_last {
                return all;
            }
        }
    }

    /// The archives that have yet to note a deletion under this name.
    pub async fn archives_holding(&self, name: &TenantName) -> Vec<ArchiveId> {
        let archives =
            self.read(self.group_of(name), Read::ArchivesHolding(name.clone()), |answer| match answer {
                Answer::Archives(archives) => Ok(archives),
                other => Err(other),
            });
        archives.await
    }

    pub async fn strike_off(
        &self,
        group: usize,
        archive: ArchiveId,
        noted: &[(TenantName, TenantId)],
    ) -> Result<(), Forbidden> {
        for page in noted.chunks(MAX_PAGE_HEADS) {
            self.mark(group, Write::StrikeOff(archive, page.to_vec())).await?;
        }
        Ok(())
    }
}
