//! Copying what is new of a shard's changed tenants into its next manifest.
//!
//! A tenant that has not reached a point when its time is up keeps what was copied, and goes on in the next round. So a
//! large one holds up nobody's points, and a kill loses only a round's work.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use keelbox_chain::Extent;
use keelbox_enclave::admin::{Mark, Reached};
use keelbox_region::Chunk;
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    Fault, Shard,
    format::{self, Entry, Key, Page, Piece},
    packs::Packer,
    shard::Draft,
};

/// Replies that an archiver waits for, or has yet to store. Each has up to 5 MiB.
pub(crate) const CALLS_AT_ONCE: usize = 48;
/// Their pages are in memory at once, and are written side by side.
const TENANTS_AT_ONCE: usize = 1024;

/// Where a tenant's bytes come from.
pub(crate) trait Owner {
    async fn copy(&self, key: &Key, have: Vec<Extent>) -> Result<(Vec<Chunk>, Reached)>;
}

pub(crate) struct Copier<'a> {
    pub calls: &'a Semaphore,
    /// After this, a tenant gets one call, or none if it is known to need many.
    pub until: Instant,
}

impl Copier<'_> {
    /// Gives the failures of single tenants.
    pub async fn copy_all(
        &self,
        shard: &Shard,
        draft: &mut Draft,
        mut tenants: Vec<(&Key, impl Owner)>,
    ) -> Result<Vec<anyhow::Error>, Fault> {
        let is_large = |key: &Key| shard.entries.get(key).is_some_and(|entry| entry.is_partial);
        // Large ones come last. Among them, one that has a point is likelier to be nearly done.
        tenants.sort_by_key(|(key, _)| is_large(key).then(|| shard.entries[*key].newest.is_none()));
        let sure_of_a_call = tenants.partition_point(|(key, _)| !is_large(key)) + CALLS_AT_ONCE;
        let (mut failures, mut places) = (Vec::new(), 0..);
        for batch in tenants.chunks(TENANTS_AT_ONCE) {
            let newest =
                Vec::from_iter(batch.iter().filter_map(|(key, _)| Some(shard.entries.get(*key)?.page)));
            let mut newest = shard.packs.read_values::<Page>(&newest).await.into_iter();
            let packer = &draft.packer;
            let jobs = batch.iter().zip(&mut places).map(|((key, owner), place)| {
                let entry = shard.entries.get(*key).copied();
                let last = entry.and_then(|_| newest.next()).transpose();
                async move {
                    let copy = async {
                        if place >= sure_of_a_call && Instant::now() >= self.until {
                            return Ok(None);
                        }
                        self.copy(packer, key, owner, last?.unwrap_or_default().have().to_vec())
                            .await
                            .map(Some)
                    };
                    (*key, entry, copy.await.with_context(|| format!("{} has no new point", key.0)))
                }
            });
            let mut copied: Vec<_> = stream::iter(jobs).buffer_unordered(CALLS_AT_ONCE).collect().await;
            copied.sort_by_key(|(key, ..)| *key);
            for (key, before, page) in copied {
                let Some(mut page) = page.map_err(|error| failures.push(error)).ok().flatten() else {
                    continue;
                };
                page.previous = before.map(|entry| entry.page);
                let point =
                    page.points.last().map(|point| (Mark::new(&point.head, point.version), point.time));
                let newest = point.or(before.and_then(|entry| entry.newest));
                let page = draft.packer.add(format::encode(&page)).await?;
                draft.changes.insert(
                    key.clone(),
                    Some(Entry { page, newest, is_partial: point.is_none(), deleted_at: None }),
                );
            }
        }
        Ok(failures)
    }

    async fn copy(
        &self,
        packer: &Packer,
        key: &Key,
        owner: &impl Owner,
        mut have: Vec<Extent>,
    ) -> Result<Page> {
        let mut page = Page::default();
        loop {
            let _turn = self.calls.acquire().await;
            let (chunks, reached) = match owner.copy(key, have.clone()).await {
                // What there is stays, and the next round meets the failure again if it lasts.
                Err(_) if !page.pieces.is_empty() => break,
                reply => reply?,
            };
            for Chunk { segment, offset, bytes } in chunks {
                page.pieces.push(Piece { segment, offset, span: packer.add(bytes).await? });
            }
            match reached {
                Reached::Point(point) => {
                    let is_its_own = (&point.head.descriptor().name, point.head.tenant()) == (&key.0, key.1);
                    ensure!(
                        is_its_own && point.verify().is_ok(),
                        "its owner sent a point that is not authentic"
                    );
                    return Ok(Page { points: vec![*point], ..page });
                }
                Reached::Part(part) => have = part,
            }
            if Instant::now() >= self.until {
                break;
            }
        }
        Ok(Page { part: Some(have), ..page })
    }
}
