//! Telling that an archive has been put back. It is then whole in itself, so the ledger remembers how far it had come.

use anyhow::{Result, ensure};
use keelbox_admin::{Admin, Code};
use keelbox_chain::TenantName;
use keelbox_ledger_client::{ArchiveNote, ArchivePage};

use crate::{Archive, Shard};

/// What archivers have told the ledger of one archive.
#[derive(Default)]
pub struct Reported(pub(crate) ArchivePage);

impl Archive {
    /// To be asked before the shards are read.
    pub async fn reported_to(&self, admin: &Admin) -> Result<Reported> {
        Ok(Reported(admin.archive_book().await?.archives.remove(&self.location).unwrap_or_default()))
    }
}

impl Shard {
    /// To be called before it is written to, since new manifests would hide that it is behind.
    pub async fn report_put_back(&self, admin: &Admin, at: u64) -> Result<()> {
        admin
            .note_archive(self.packs.archive.location, ArchiveNote::PutBack { shard: self.packs.shard, at })
            .await
    }
}

impl Reported {
    pub fn is_ahead_of(&self, shard: &Shard) -> bool {
        self.0.is_ahead_of(shard.packs.shard, shard.manifest.number)
    }

    pub fn require_reached_by(&self, shard: &Shard) -> Result<()> {
        ensure!(
            !self.is_ahead_of(shard) && !self.0.awaits_mending(shard.packs.shard),
            Code::Damaged.saying(
                "the archive has been put back to an earlier state, and may lack the newest points; run an archiver, or \
                 recover what is left with --at now"
            )
        );
        Ok(())
    }

    /// Also fails for a tenant that was gone before it could be copied again.
    pub fn require_newest_of(&self, shard: &Shard, name: &TenantName) -> Result<()> {
        self.require_reached_by(shard)?;
        let deleted_at = shard.tenants_named(name).max_by_key(|it| it.newest).and_then(|it| it.deleted_at);
        ensure!(
            !deleted_at.is_some_and(|at| self.0.was_put_back_at(shard.packs.shard, at)),
            Code::Damaged.saying(format!(
                "the archive was put back to an earlier state, and {name} was deleted before it could be copied again; \
                 recover what is left with --at now"
            ))
        );
        Ok(())
    }
}
