//! How a fleet at level 8 knows of its archives: by their archivers' notes in the ledger's book.
//!
//! An archiver counts as ended only once a deletion has itself watched it stay silent, so no restart or pause of a node can
//! hide it. That goes on after the upgrade for an archiver that has yet to register its archive.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use keelbox_ledger_client::{ArchiveBook, ArchiveId, ArchiveNote, protocol::FIRST_GROUP};
use tokio::time::{Instant, sleep, timeout};

use crate::{Admin, QUESTION};

/// How often a running archiver tells the ledger so.
const ATTENDANCE: Duration = Duration::from_secs(2);
/// An archiver that says nothing for this long has ended. It covers a restart.
const SILENCE: Duration = Duration::from_secs(10);
/// It stands for every archive that its archiver has yet to open, and so cannot name.
const UNOPENED: ArchiveId = [0; 16];

/// One deletion's watch over the archivers.
#[derive(Default)]
pub(crate) struct Watch {
    /// Each archive's last note, and since when that has been its last.
    notes: BTreeMap<ArchiveId, (u64, Instant)>,
}

impl Watch {
    pub fn has_seen_any(&self) -> bool {
        !self.notes.is_empty()
    }

    /// A ledger that was slow to answer us may not have heard the archivers either, so their silence then counts afresh.
    pub async fn of_ledger<T>(&mut self, question: impl Future<Output = T>) -> T {
        let (asked_at, answer) = (Instant::now(), question.await);
        if asked_at.elapsed() > QUESTION {
            self.notes.values_mut().for_each(|(_, since)| *since = Instant::now());
        }
        answer
    }

    /// The archives whose archivers have not been seen to be silent. The ledger is told of the others, for later deletions.
    pub async fn running(&mut self, admin: &Admin, group: usize) -> Result<Vec<ArchiveId>> {
        let (asked_at, mut running) = (Instant::now(), Vec::new());
        let book = self.of_ledger(admin.of_ledger(admin.ledger.archive_book(group))).await?;
        for (archive, note) in book.attended() {
            let since =
                self.notes.get(&archive).filter(|it| it.0 == note).map_or_else(Instant::now, |it| it.1);
            self.notes.insert(archive, (note, since));
            if asked_at < since + SILENCE {
                running.push(archive);
            } else {
                let struck = admin.ledger.note_archive(group, archive, ArchiveNote::Unattended(note));
                let _ = timeout(QUESTION, struck).await;
            }
        }
        Ok(running)
    }
}

impl Admin {
    pub async fn archive_book(&self) -> Result<ArchiveBook> {
        self.of_ledger(self.ledger.archive_book(FIRST_GROUP)).await
    }

    pub async fn note_archive(&self, archive: ArchiveId, note: ArchiveNote) -> Result<()> {
        Ok(self
            .of_ledger_within(2 * QUESTION, self.ledger.note_archive(FIRST_GROUP, archive, note))
            .await??)
    }

    /// Has deletions wait for an archiver whose `opening` of its archive is slow, or fails and may be tried again.
    pub async fn attend_while<T>(&self, opening: impl Future<Output = Result<T>>) -> Result<T> {
        let moment = ATTENDANCE / 2;
        let slow = async {
            sleep(moment).await;
            self.attend(UNOPENED).await;
            std::future::pending().await
        };
        let opened = tokio::select! {
            biased;
            opened = opening => opened,
            never = slow => never,
        };
        if opened.is_err() {
            let _ = timeout(moment, self.attend(UNOPENED)).await;
        }
        opened
    }

    /// For how long no archiver has read an archive, once that is overdue.
    pub(crate) async fn archive_unread(&self) -> Option<Duration> {
        let book = timeout(QUESTION, self.archive_book()).await.ok()?.ok()?;
        let checked = book.archives.into_values().filter_map(|it| it.checked).max_by_key(|it| *it.start())?;
        let now = self.heard_time();
        (now > *checked.end()).then(|| Duration::from_millis(now.saturating_sub(*checked.start())))
    }

    /// Keeps telling every group that this archive has a running archiver. It returns only if the fleet was at level 9 already.
    pub async fn attend(&self, archive: ArchiveId) {
        loop {
            match self.has_register(self.patience).await {
                Ok(true) => return,
                Ok(false) => break,
                Err(_) => sleep(ATTENDANCE).await,
            }
        }
        let tell = async |group| {
            loop {
                let _ = self.ledger.note_archive(group, archive, ArchiveNote::Attended).await;
                sleep(ATTENDANCE).await;
            }
        };
        join_all((0..self.ledger.groups()).map(tell)).await;
    }

    /// For an archive that is now registered, so that no deletion has to watch its old id stay silent.
    pub async fn end_attendance(&self, archive: ArchiveId) {
        let tell = async |group| {
            if let Some(note) = self.ledger.archive_book(group).await.attended().get(&archive) {
                let _ = self.ledger.note_archive(group, archive, ArchiveNote::Unattended(*note)).await;
            }
        };
        join_all((0..self.ledger.groups()).map(tell)).await;
    }
}
