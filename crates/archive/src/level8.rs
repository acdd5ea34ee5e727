//! What an archive tells the ledger until the fleet is at level 9, and how that is carried over into the register.
//!
//! The ledger then knows an archive by its URL and its salt, and lowers a shard's number once it is told of a put-back.

use anyhow::Result;
use keelbox_admin::Admin;
use keelbox_ledger_client::{
    ArchiveId, ArchiveNote, ArchivePage, ArchiveRegister, Descent, Registration, ShardCounter, ShardProgress,
};

use crate::{Archive, Shard, format};

impl Archive {
    pub(crate) fn id_at_level_8(&self) -> ArchiveId {
        let salt = Some(self.identity.family).filter(|it| *it != ArchiveId::default());
        format::digest(&[&format::digest(self.url.as_bytes())[..], salt.as_slice().as_flattened()].concat())
    }

    pub(crate) async fn page_of_level_8(&self, admin: &Admin) -> Result<Option<ArchivePage>> {
        Ok(admin.archive_book().await?.archives.remove(&self.id_at_level_8()))
    }

    /// If the `register` knows nothing of this archive, it is given what the book has.
    pub(crate) async fn add_page_of_level_8(
        &self,
        admin: &Admin,
        register: &mut ArchiveRegister,
    ) -> Result<()> {
        if !register.knows_family(self.identity.family)
            && let Some(page) = self.page_of_level_8(admin).await?
        {
            let progress = |shard| {
                let number = page.manifests.get(&shard).copied().unwrap_or_default();
                ShardProgress::unread(ShardCounter { number, digest: None, has_ancestry: false })
            };
            let (url, shards) = (self.shown_url(), (0..self.shards()).map(progress).collect());
            let since = (0..self.shards()).any(|it| page.awaits_mending(it)).then(|| admin.heard_time());
            let descent = Descent { family: self.identity.family, since };
            register.archives.insert(self.identity.id, Registration { descent, url, shards });
        }
        Ok(())
    }
}

impl Shard {
    /// To be called before it is written to, since new manifests would hide that it is behind.
    pub(crate) async fn report_put_back(&self, admin: &Admin, at: u64) -> Result<()> {
        let note = ArchiveNote::PutBack { shard: self.packs.shard, at };
        admin.note_archive(self.packs.archive.id_at_level_8(), note).await
    }
}
