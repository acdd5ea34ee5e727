//! A deleted tenant's name waits until every archive has [noted the deletion](keelbox_ledger_client::Unnoted).

use anyhow::Result;
use futures::future::join_all;
use keelbox_chain::{Head, TenantId, TenantName};
use keelbox_ledger_client::ArchiveId;
use keelbox_machine::level::Level;

use crate::{Admin, QUESTION};

impl Admin {
    /// Why no other tenant may have the name of this `tombstone` yet, if that is so.
    pub(crate) async fn hold_on_name(&self, tombstone: &Head) -> Result<Option<String>> {
        if self.takes_lost_names || !self.allows(Level::TEN) {
            return Ok(None);
        }
        let name = &tombstone.descriptor().name;
        let archives = self.of_ledger(self.ledger.archives_holding(name)).await?;
        Ok((!archives.is_empty()).then(|| {
            format!(
                "the name {name} is not free, since an archive still takes its deleted tenant for living, and a recovery \
                 from it would give that one's data to the next. Run `keelbox archive run --once` on {}, or end an \
                 archive for good with `keelbox archive retire ID`. `keelbox tenant create --force` takes the risk",
                Vec::from_iter(archives.iter().map(hex::encode)).join(" and ")
            )
        }))
    }

    /// For each of these `groups`, the deletions that `archive` has yet to note. An archiver must not wait long for one.
    pub async fn unnoted(
        &self,
        groups: Vec<usize>,
        archive: ArchiveId,
    ) -> Vec<Result<Vec<(TenantName, TenantId)>>> {
        let ask = |group| self.of_ledger_within(2 * QUESTION, self.ledger.unnoted(group, archive));
        join_all(Vec::from_iter(groups.into_iter().filter(|_| self.allows(Level::TEN)).map(ask))).await
    }

    /// Frees the names of the `noted` tenants, as far as `archive` goes.
    pub async fn strike_off(&self, archive: ArchiveId, mut noted: Vec<(TenantName, TenantId)>) -> Result<()> {
        let group_of = |(name, _): &(TenantName, TenantId)| self.ledger.group_of(name);
        noted.sort_by_cached_key(group_of);
        let tell = async |noted: &[_]| {
            let told = self.ledger.strike_off(group_of(&noted[0]), archive, noted);
            Ok(self.of_ledger_within(2 * QUESTION, told).await??)
        };
        let by_group = noted.chunk_by(|a, b| group_of(a) == group_of(b));
        join_all(Vec::from_iter(by_group.map(tell))).await.into_iter().collect()
    }
}
