//! Reading and writing the ledger's register of archives, of which every group has its own.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{
    FutureExt, StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use keelbox_enclave::admin::ArchiveRequest;
use keelbox_ledger_client::{ArchiveId, ArchiveRegister, Descent, MAX_ARCHIVES, RegisterNote};
use keelbox_seal::Power;
use serde::Serialize;
use tokio::time::sleep;

use crate::{Admin, Code, Place, QUESTION, last_point::archives_in};

/// What the groups that answered have registered.
#[derive(Default)]
pub struct Registers {
    pub merged: ArchiveRegister,
    /// By group.
    pub heard: BTreeMap<usize, ArchiveRegister>,
    pub silent: Vec<usize>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ArchiveStatus {
    pub id: String,
    pub url: String,
    /// It has been put back, and has a newer id, unless another copy goes on under this one.
    pub superseded: bool,
    /// It has gone without a whole round for three of its archivers' intervals, or has never had one.
    pub behind: bool,
    /// It has every write that is older.
    pub whole_seconds: Option<u64>,
    /// Since an archiver last read it, if that is overdue.
    pub unread_seconds: Option<u64>,
}

impl Registers {
    /// For a message.
    pub(crate) fn listed(&self) -> String {
        let archives = self.merged.archives.iter().map(|(id, it)| {
            let old = if self.merged.is_superseded(it) { " (from before it was put back)" } else { "" };
            format!("{} at {}{old}", hex::encode(id), it.url)
        });
        Some(Vec::from_iter(archives).join(", ")).filter(|it| !it.is_empty()).unwrap_or("none".into())
    }
}

impl Admin {
    /// It waits for the `needed` groups, and for at least one. The rest get a moment more.
    pub async fn archive_registers(&self, needed: &[usize]) -> Result<Registers> {
        self.archive_registers_within(self.patience, needed).await
    }

    async fn archive_registers_within(&self, patience: Duration, needed: &[usize]) -> Result<Registers> {
        let (groups, mut heard) = (0..self.ledger.groups(), BTreeMap::new());
        let ask = |group| self.ledger.archive_register(group).map(move |register| (group, register));
        let mut answers = FuturesUnordered::from_iter(groups.clone().map(ask));
        while heard.is_empty() || needed.iter().any(|group| !heard.contains_key(group)) {
            heard.extend(self.of_ledger_within(patience, answers.next()).await?);
        }
        heard.extend(answers.take_until(sleep(QUESTION)).collect::<Vec<_>>().await);
        let mut merged = ArchiveRegister::default();
        heard.values().for_each(|register| merged.merge(register));
        Ok(Registers { merged, silent: groups.filter(|it| !heard.contains_key(it)).collect(), heard })
    }

    /// For an archiver, which must not wait long for one group.
    pub async fn note_in_register(&self, group: usize, archive: ArchiveId, note: RegisterNote) -> Result<()> {
        let is_entry = matches!(note, RegisterNote::Enter(_));
        let noted = self.of_ledger_within(2 * QUESTION, self.ledger.note_in_register(group, archive, note));
        let is_taken = noted.await??;
        ensure!(
            is_taken || !is_entry,
            Code::Refused.saying(format!(
                "the archive is not registered, since a fleet can have only {MAX_ARCHIVES}; `keelbox status` lists them, and \
                 `keelbox archive retire` ends one"
            ))
        );
        ensure!(is_taken, "ledger group {group} does not have the archive registered");
        Ok(())
    }

    /// Ends an archive's id, so that deletions no longer wait for it.
    pub async fn retire_archive(&self, archive: ArchiveId) -> Result<()> {
        self.require(Power::Operate)?;
        let groups = self.ledger_groups();
        let registers = self.archive_registers(&groups).await?;
        let mut descent = registers.merged.descent_of(archive);
        if descent.is_none() && self.do_hosts_remember(archive).await? {
            descent = Some(Descent { family: archive, since: None });
        }
        let descent = descent.with_context(|| {
            Code::Usage.saying(format!("no archive has that id; the fleet has {}", registers.listed()))
        })?;
        self.note_change();
        let retire = |group| self.ledger.note_in_register(group, archive, RegisterNote::Retire(descent));
        self.of_ledger(try_join_all(groups.into_iter().map(retire))).await??;
        Ok(())
    }

    async fn do_hosts_remember(&self, archive: ArchiveId) -> Result<bool> {
        let ask = |place: Place| self.archive_link(&place).call(ArchiveRequest::Archivers, QUESTION);
        let replies = join_all(self.heard_hosts().await?.into_iter().map(ask)).await;
        Ok(replies.into_iter().flatten().flatten().flat_map(archives_in).any(|id| id == archive))
    }

    /// Each registered archive, and the longest that any has gone unread, once that is overdue.
    pub(crate) async fn survey_archives(&self) -> (Vec<ArchiveStatus>, Option<u64>) {
        let registers = self.archive_registers_within(QUESTION, &[]).await.unwrap_or_default();
        let now = self.heard_time();
        let archives = Vec::from_iter(registers.merged.archives.iter().map(|(id, it)| ArchiveStatus {
            id: hex::encode(id),
            behind: it.is_behind(now),
            whole_seconds: it.whole_at().map(|at| now.saturating_sub(at).div_ceil(1000)),
            unread_seconds: it.unread_for(now).map(|millis| millis / 1000),
            url: it.url.clone(),
            superseded: registers.merged.is_superseded(it),
        }));
        let unread = archives.iter().filter_map(|it| it.unread_seconds).max();
        (archives, unread)
    }
}
