//! Telling that an archive has been put back. It is then whole in itself, so some hosts remember how far it had come.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::{Result, ensure};
use futures::future::join_all;
use keelbox_admin::{Admin, Code, Place};
use keelbox_enclave::admin::{ArchiveReply, ArchiveRequest};
use keelbox_machine::level::Level;
use tokio::time::timeout;

use crate::{Archive, Shard, fleet::QUESTION};

/// So many hosts remember it: the first by name.
pub(crate) const KEEPERS: usize = 8;

/// For each shard, the number of the manifest that an archiver last reported.
#[derive(Default)]
pub struct Reported(BTreeMap<u32, u64>);

impl Archive {
    /// To be asked before the shards are read. A fleet that does not answer knows nothing.
    pub async fn reported_to(&self, admin: &Admin) -> Reported {
        let mut hosts = match timeout(QUESTION, admin.heard_hosts()).await {
            Ok(Ok(hosts)) if admin.heard_level() >= Level::EIGHT => hosts,
            _ => return Reported::default(),
        };
        hosts.sort();
        let ask = async |place: &Place| {
            let question = ArchiveRequest::Manifests(self.location, Vec::new());
            match admin.archive_link(place).call(question, QUESTION).await {
                Ok(Ok(ArchiveReply::Manifests(known))) => known,
                _ => Vec::new(),
            }
        };
        let mut known = join_all(hosts.iter().take(KEEPERS).map(ask)).await.concat();
        // The last word counts, since an archiver goes on from an archive that was put back.
        known.sort_by_key(|(.., age)| Reverse(*age));
        let mut reported = Reported::default();
        reported.0.extend(known.into_iter().map(|(shard, number, _)| (shard, number)));
        reported
    }
}

impl Reported {
    pub fn require_reached_by(&self, shard: &Shard) -> Result<()> {
        ensure!(
            self.0.get(&shard.packs.shard) <= Some(&shard.manifest.number),
            Code::Damaged.saying(
                "the archive has been put back to an earlier state, and may lack the newest points; run an archiver, or \
                 recover what is left with --at now"
            )
        );
        Ok(())
    }
}
