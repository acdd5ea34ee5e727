//! What the ledger keeps of each archive at level 8. From level 9 on, the [register](crate::ArchiveRegister) takes its place.
//!
//! Every group knows which archives have a running archiver. Only the first is told how far they have come.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{
    ArchiveId, Client, Forbidden, MAX_ARCHIVES, MAX_SHARDS,
    protocol::{Answer, Read, Write},
};

/// Once an archive has so many, a shard's next put-back lengthens its last.
const MAX_PUT_BACKS: usize = 2 * MAX_SHARDS as usize;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveBook {
    notes: u64,
    pub archives: BTreeMap<ArchiveId, ArchivePage>,
}

/// Its times are the ledger's, in milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchivePage {
    last_note: u64,
    is_attended: bool,
    /// From when an archiver last read all its shards, to when it is overdue.
    pub checked: Option<RangeInclusive<u64>>,
    /// The number of each shard's newest manifest.
    pub manifests: BTreeMap<u32, u64>,
    /// By shard and by when it was found to be put back: when its living tenants had been copied again, or `u64::MAX`.
    put_back: BTreeMap<(u32, u64), u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArchiveNote {
    /// A running archiver keeps saying this.
    Attended,
    /// A deletion has waited in vain for a note after this one.
    Unattended(u64),
    PutBack {
        shard: u32,
        at: u64,
    },
    Round {
        at: u64,
        /// `None` if it could not read every shard.
        overdue_at: Option<u64>,
        manifests: Vec<(u32, u64)>,
        /// Shards that were put back, and have all their living tenants again.
        mended: Vec<u32>,
    },
}

impl ArchiveNote {
    pub fn is_well_formed(&self) -> bool {
        let fit =
            |shards: &[u32]| shards.len() <= MAX_SHARDS as usize && shards.iter().all(|it| *it < MAX_SHARDS);
        match self {
            Self::Attended | Self::Unattended(_) => true,
            Self::PutBack { shard, .. } => fit(&[*shard]),
            Self::Round { manifests, mended, .. } => {
                fit(mended) && fit(&Vec::from_iter(manifests.iter().map(|it| it.0)))
            }
        }
    }
}

impl ArchiveBook {
    /// The archives that may have a running archiver, each with a number that keeps rising while it does.
    pub fn attended(&self) -> BTreeMap<ArchiveId, u64> {
        self.archives
            .iter()
            .filter(|(_, page)| page.is_attended)
            .map(|(id, page)| (*id, page.last_note))
            .collect()
    }

    pub fn note(&mut self, archive: ArchiveId, note: &ArchiveNote) {
        self.notes += 1;
        let page = self.archives.entry(archive).or_default();
        if !matches!(note, ArchiveNote::Unattended(_)) {
            page.last_note = self.notes;
        }
        match note {
            ArchiveNote::Attended => page.is_attended = true,
            ArchiveNote::Unattended(since) => page.is_attended &= page.last_note != *since,
            ArchiveNote::PutBack { shard, at } => {
                let is_full = page.put_back.len() >= MAX_PUT_BACKS;
                let joined = page.put_backs(*shard).next_back().filter(|last| at <= last.end() || is_full);
                let since = joined.map_or(*at, |last| *last.start());
                page.put_back.insert((*shard, since), u64::MAX);
            }
            ArchiveNote::Round { at, overdue_at, manifests, mended } => {
                page.checked = overdue_at.map(|end| *at..=end).or(page.checked.take());
                page.manifests.extend(manifests.iter().copied());
                for shard in mended {
                    let last = page.put_backs(*shard).next_back();
                    page.put_back.extend(last.map(|last| ((*shard, *last.start()), *at)));
                }
            }
        }
        if self.archives.len() > MAX_ARCHIVES {
            let oldest = self.archives.values().map(|page| page.last_note).min();
            self.archives.retain(|_, page| Some(page.last_note) != oldest);
        }
    }
}

impl ArchivePage {
    pub fn is_ahead_of(&self, shard: u32, manifest: u64) -> bool {
        self.manifests.get(&shard) > Some(&manifest)
    }

    pub fn awaits_mending(&self, shard: u32) -> bool {
        self.was_put_back_at(shard, u64::MAX)
    }

    fn was_put_back_at(&self, shard: u32, time: u64) -> bool {
        self.put_backs(shard).any(|span| span.contains(&time))
    }

    /// Oldest first.
    fn put_backs(&self, shard: u32) -> impl DoubleEndedIterator<Item = RangeInclusive<u64>> {
        self.put_back.range((shard, 0)..=(shard, u64::MAX)).map(|(&(_, since), &until)| since..=until)
    }
}

impl Client {
    pub fn archive_book(&self, group: usize) -> impl Future<Output = ArchiveBook> + Send + use<> {
        self.read(group, Read::ArchiveBook, |answer| match answer {
            Answer::ArchiveBook(book) => Ok(*book),
            other => Err(other),
        })
    }

    pub async fn note_archive(
        &self,
        group: usize,
        archive: ArchiveId,
        note: ArchiveNote,
    ) -> Result<(), Forbidden> {
        self.mark(group, Write::NoteArchive(archive, Box::new(note))).await.map(drop)
    }
}

#[test]
fn an_archiver_that_has_spoken_since_is_not_struck_off_or_crowded_out() {
    let (mut book, running) = (ArchiveBook::default(), [0; 16]);
    book.note(running, &ArchiveNote::Attended);
    let first = book.attended()[&running];
    for other in 1..40 {
        book.note([other; 16], &ArchiveNote::PutBack { shard: 0, at: 0 });
        book.note(running, &ArchiveNote::Attended);
    }
    book.note(running, &ArchiveNote::Unattended(first));
    assert_eq!(book.archives.len(), MAX_ARCHIVES);
    book.note(running, &ArchiveNote::Unattended(book.attended()[&running]));
    assert!(book.attended().is_empty());
}

#[test]
fn each_put_back_has_a_span_of_its_own_until_there_are_too_many() {
    let (mut book, count) = (ArchiveBook::default(), MAX_PUT_BACKS as u64 + 2);
    for at in (0..count).map(|it| 10 * it) {
        book.note([0; 16], &ArchiveNote::PutBack { shard: 1, at });
        book.note([0; 16], &ArchiveNote::PutBack { shard: 1, at: at + 2 });
        let mended =
            ArchiveNote::Round { at: at + 4, overdue_at: None, manifests: Vec::new(), mended: vec![1] };
        book.note([0; 16], &mended);
    }
    let page = &book.archives[&[0; 16]];
    assert_eq!(page.put_back.len(), MAX_PUT_BACKS);
    assert!([1, 11, 10 * count - 19, 10 * count - 9].iter().all(|at| page.was_put_back_at(1, *at)));
    assert!(!page.was_put_back_at(1, 5) && !page.was_put_back_at(0, 1) && !page.awaits_mending(1));
}
