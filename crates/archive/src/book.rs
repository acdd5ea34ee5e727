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

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, time::Duration};

    use keelbox_ledger::{Replica, ReplicaConfig};
    use keelbox_ledger_client::{ArchiveNote, Client, ClientConfig, protocol::FIRST_GROUP};
    use keelbox_machine::Machine;
    use keelbox_seal::{Authority, FIRST_LABEL, LedgerLayout, Peer, ReplicaAddress, Role};
    use keelbox_wire::Node;

    use super::*;
    use crate::{Archiver, Location, Retention, Settings, Share, Terms};

    const PATIENCE: Duration = Duration::from_secs(60);

    /// A ledger has what an archiver of level 8 last said of a new archive. Gives whether that archive passes for current, and
    /// how many ids the register has after a round.
    async fn carried_over(note: ArchiveNote) -> Result<(bool, usize)> {
        let (machine, folder, mut ports) =
            (Machine::os(), tempfile::tempdir()?, keelbox_fleet::Ports::new()?);
        let (authority, address) = (Authority::generate(&machine), format!("127.0.0.1:{}", ports.take()?));
        let layout = LedgerLayout::spread(
            vec![ReplicaAddress { name: "ledger".into(), address: address.clone() }],
            1,
            1,
        );
        let bundle = authority.bundle(
            &machine,
            Peer::new(Role::Ledger, "ledger"),
            &layout,
            1,
            &["localhost".into()],
        )?;
        let config = ReplicaConfig::new(bundle, folder.path().join("ledger"), address);
        Replica::format(&machine, &config.bundle, &config.disk)?;
        let _replica = Replica::start(machine.clone(), config, &mut Default::default()).await?;
        let operator = authority.identity(&machine, Peer::new(Role::Administrator, FIRST_LABEL));
        let node = Node::new(machine.clone(), &operator, BTreeMap::new())?;
        let ledger = Client::start(machine.clone(), node, layout.clone(), ClientConfig::default());
        let admin = Admin::connect(machine, &operator, layout, Vec::new(), PATIENCE)?;

        let terms = Terms { shards: 1, fleet: &operator.ca, retention: Retention(PATIENCE) };
        let archive =
            Archive::open_or_create(&Location::Folder(folder.path().join("archive")), &terms, PATIENCE)
                .await?;
        ledger.note_archive(FIRST_GROUP, archive.id_in_book(), note).await?;
        let is_current = async || {
            let archive = archive.same_root().await?;
            let reported = archive.reported_to(&admin, &[FIRST_GROUP]).await?;
            assert!(reported.can_judge(&archive));
            anyhow::Ok(reported.require_current(&archive.shard(0).await?).is_ok())
        };
        let was_current = is_current().await?;
        let settings = Settings { every: PATIENCE, is_regular: false, share: Share { number: 1, of: 1 } };
        let round = Archiver::new(&admin, archive.clone(), settings).run_once(PATIENCE).await?;
        assert!(round.failures.is_empty() && is_current().await?, "{:?}", round.failures);
        Ok((was_current, admin.archive_registers(&[FIRST_GROUP]).await?.merged.archives.len()))
    }

    #[tokio::test]
    async fn an_archive_of_level_8_is_registered_with_what_the_ledger_knew() -> Result<()> {
        let round = |manifest| ArchiveNote::Round {
            at: 1,
            overdue_at: None,
            manifests: vec![(0, manifest)],
            mended: Vec::new(),
        };
        assert_eq!(carried_over(round(0)).await?, (true, 1));
        assert_eq!(carried_over(round(1)).await?, (false, 2), "it has been put back since");
        assert_eq!(
            carried_over(ArchiveNote::PutBack { shard: 0, at: 1 }).await?,
            (false, 1),
            "it was never mended"
        );
        Ok(())
    }

    #[test]
    fn the_books_id_is_a_digest_of_the_url_and_any_salt() {
        let mut archive = Archive::unread(std::sync::Arc::new(object_store::memory::InMemory::new()));
        archive.url = "s3://backups/fleet".into();
        let start = |bytes: &[u8]| blake3::hash(bytes).as_bytes()[..16].to_vec();
        let of_url = start(b"s3://backups/fleet");
        assert_eq!(archive.id_in_book().to_vec(), start(&of_url));
        archive.identity.family = [7; 16];
        assert_eq!(archive.id_in_book().to_vec(), start(&[of_url, vec![7; 16]].concat()));
    }
}
