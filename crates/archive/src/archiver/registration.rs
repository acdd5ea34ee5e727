//! An archiver's dealings with the ledger's register: before a round it enters its archive, and after it raises the counters.

use std::ops::RangeInclusive;

use anyhow::{Result, anyhow};
use futures::future::join_all;
use keelbox_admin::Registers;
use keelbox_ledger_client::{ArchiveId, RegisterNote, ShardProgress};
use keelbox_machine::level::Level;
use tokio::time::timeout;

use super::{Archiver, Round, Tended};
use crate::{Archive, Fault, fleet::QUESTION, format::Key};

/// Marks a failure to tell the ledger.
#[derive(Debug, thiserror::Error)]
#[error("the ledger has not heard of this round")]
pub(super) struct Unheard;

impl Archiver<'_> {
    /// Goes on under the id that the archive has now.
    async fn follow_root(&mut self) -> Result<(), Fault> {
        match self.archive.same_root().await? {
            now if now.identity == self.archive.identity => self.archive = now,
            now => self.adopt(now),
        }
        Ok(())
    }

    pub(super) fn is_put_back(&self) -> bool {
        self.shards.values().any(|it| it.put_back_at.is_some())
    }

    fn adopt(&mut self, archive: Archive) {
        self.shards.iter_mut().for_each(|(number, tended)| *tended = Tended::new(&archive, *number));
        (self.archive, self.has_new_id) = (archive, true);
    }

    /// The result has this archive, unless the round has a failure that says why not.
    pub(super) async fn enter(&mut self, mut registers: Registers, round: &mut Round) -> Result<Registers> {
        self.follow_root().await?;
        let (id, is_put_back) = (self.archive.identity.id, self.is_put_back());
        if is_put_back || id == ArchiveId::default() || registers.merged.is_retired(id) {
            self.adopt(self.archive.with_new_id().await?);
            if is_put_back && registers.merged.archives.contains_key(&id) {
                round.notices.push(format!(
                    "The archive is an old copy, or has been put back, and so has a new id. Unless another copy goes on under \
                     the old one, run `keelbox archive retire {}`, since deletions wait for that.",
                    hex::encode(id)
                ));
            }
        }
        let (archive, id) = (&self.archive, self.archive.identity.id);
        let _ = timeout(QUESTION, archive.add_page_of_book(self.admin, &mut registers.merged)).await;
        let new = registers.merged.registration(
            archive.identity,
            archive.shown_url(),
            archive.shards(),
            self.admin.heard_time(),
        );
        let lacking = registers.heard.iter().filter(|(_, register)| !register.archives.contains_key(&id));
        let entries = lacking
            .map(|(group, _)| self.admin.note_in_register(*group, id, RegisterNote::Enter(new.clone())));
        let failure = join_all(entries).await.into_iter().find_map(Result::err);
        self.id_for_hosts.send_if_modified(|told| failure.is_none() && told.replace(id) != Some(id));
        if let Some(failure) = failure {
            round.failures.push(failure.context(Unheard));
        }
        registers.merged.archives.insert(id, new);
        Ok(registers)
    }

    /// The deletions in this archiver's shards that the ledger waits to hear of.
    pub(super) async fn unnoted(&self, registers: &Registers, round: &mut Round) -> Vec<Key> {
        let (groups, mut all) = (registers.heard.keys().copied().collect(), Vec::new());
        for of_group in self.admin.unnoted(groups, self.archive.identity.id).await {
            match of_group {
                Ok(keys) => all.extend(keys.into_iter().filter(|(name, _)| self.tends(name))),
                Err(failure) => round.failures.push(failure.context(Unheard)),
            }
        }
        all
    }

    /// `read` is from the round's start to when the next is overdue. False if no group has registered the round.
    pub(super) async fn report_to_the_ledger(
        &self,
        registers: &Registers,
        read: RangeInclusive<u64>,
        round: &mut Round,
    ) -> bool {
        let progress = |it: &Tended| ShardProgress {
            counter: it.shard.manifest.counter(),
            read: read.clone(),
            whole_at: it.whole_at,
        };
        let shards = self.shards.iter().filter(|(_, it)| it.read_at == Some(*read.start()));
        let shards = shards.map(|(number, it)| (*number, progress(it))).collect();
        let (id, url) = (self.archive.identity.id, self.archive.shown_url());
        let note = match self.settings.is_regular && self.admin.allows(Level::TEN) {
            true => RegisterNote::RegularRound { url, shards },
            false => RegisterNote::Round { url, shards },
        };
        let notes = registers.heard.keys().map(|group| self.admin.note_in_register(*group, id, note.clone()));
        let silent = registers.silent.first().map(|group| anyhow!("group {group} does not answer"));
        let outcomes = join_all(notes).await;
        let is_heard = outcomes.iter().any(Result::is_ok);
        let failure = outcomes.into_iter().find_map(Result::err).or(silent);
        round.failures.extend(failure.map(|it| it.context(Unheard)));
        is_heard
    }
}
