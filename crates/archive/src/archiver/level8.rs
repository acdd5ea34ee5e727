//! An archiver's notes in the ledger's book, until the fleet is at level 9.

use std::ops::RangeInclusive;

use anyhow::Result;
use keelbox_ledger_client::{ArchiveNote, ArchivePage};

use super::{Archiver, Round, Shared, Tended};

/// One shard's.
#[derive(Default)]
pub(super) struct Notes {
    /// The last round told the ledger that it was put back.
    was_put_back: bool,
    /// The number of the first manifest that it read, and when, until the ledger says what that should have been.
    unjudged: Option<(u64, u64)>,
}

impl Tended {
    /// Tells the ledger if the shard, which has just been read, was put back. Points are made even if the ledger has no `page`.
    pub(super) async fn note_put_back(
        &mut self,
        shared: &Shared<'_>,
        page: Option<&ArchivePage>,
        round: &mut Round,
    ) {
        let now = (self.shard.manifest.number, shared.now);
        self.level_8 = Notes {
            was_put_back: false,
            unjudged: self.level_8.unjudged.or(self.read_at.is_none().then_some(now)),
        };
        // Another archiver may since have reported a later one.
        let checked_at = page.and_then(|it| Some(*it.checked.as_ref()?.start()));
        let first =
            self.level_8.unjudged.take_if(|_| page.is_some()).filter(|(_, at)| checked_at < Some(*at));
        let (found, found_at) = first.unwrap_or(now);
        if page.is_some_and(|it| it.is_ahead_of(self.shard.packs.shard, found)) {
            self.put_back_at.get_or_insert(found_at);
        }
        if let Some(at) = self.put_back_at {
            match self.shard.report_put_back(shared.admin, at).await {
                Ok(()) => (self.put_back_at, self.level_8.was_put_back) = (None, true),
                Err(failure) => round.failures.push(failure),
            }
        }
    }
}

impl Archiver<'_> {
    /// `read` is from the round's start to when the next is overdue.
    pub(super) async fn note_round(&self, known: &ArchivePage, read: RangeInclusive<u64>) -> Result<()> {
        let at = *read.start();
        // Until the ledger knows that a shard was put back, only its old number shows that.
        let told = || self.shards.iter().filter(|(_, it)| it.put_back_at.is_none() && it.read_at.is_some());
        let manifests = told().map(|(shard, it)| (*shard, it.shard.manifest.number));
        let manifests =
            manifests.filter(|(shard, number)| known.manifests.get(shard) != Some(number)).collect();
        let mended = told().filter(|(shard, it)| {
            it.whole_at == Some(at) && (it.level_8.was_put_back || known.awaits_mending(**shard))
        });
        // One run must not make a slower archiver look overdue.
        let overdue = known.checked.as_ref().map_or(*read.end(), |span| *span.end().max(read.end()));
        let overdue_at = self.shards.values().all(|it| it.read_at == Some(at)).then_some(overdue);
        let note = ArchiveNote::Round { at, overdue_at, manifests, mended: mended.map(|it| *it.0).collect() };
        self.admin.note_archive(self.archive.id_at_level_8(), note).await
    }
}
