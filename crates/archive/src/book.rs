//! Carrying an archive that has had no round since level 8 over from the ledger's book into its register.
//!
//! The book knows an archive by its URL and its salt.

use anyhow::Result;
use keelbox_admin::Admin;
use keelbox_ledger_client::{ArchiveId, ArchiveRegister, Descent, Registration, ShardCounter, ShardProgress};

use crate::{Archive, format};

impl Archive {
    fn id_in_book(&self) -> ArchiveId {
        let salt = Some(self.identity.family).filter(|it| *it != ArchiveId::default());
        format::digest(&[&format::digest(self.url.as_bytes())[..], salt.as_slice().as_flattened()].concat())
    }

    /// If the `register` knows nothing of this archive, it is given what the book has.
    pub(crate) async fn add_page_of_book(&self, admin: &Admin, register: &mut ArchiveRegister) -> Result<()> {
        if !register.knows_family(self.identity.family)
            && let Some(page) = admin.archive_book().await?.archives.remove(&self.id_in_book())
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
