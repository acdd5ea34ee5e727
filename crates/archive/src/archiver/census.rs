//! Finding the living tenants that no host serves, which no host's list of changes can show.
//!
//! Only the ledger's heads tell of them all, and a large fleet has many. So those are listed until a census finds every tenant
//! served. From then on the hosts' own word will do, while the same processes all answer.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use keelbox_admin::Registers;
use keelbox_chain::{Head, HostName, RunId};

use super::Archiver;
use crate::{
    fate::{Fate, fates_within},
    format::Key,
};

/// One that found every tenant served.
pub(super) struct Census {
    runs: BTreeMap<HostName, RunId>,
    listed_at: u64,
}

impl Archiver<'_> {
    /// This archiver's living tenants in the groups that answer, unless the last census makes the list needless. It comes before the hosts are asked.
    pub(super) async fn list_if_due(&self, registers: &Registers, now: u64) -> Result<Option<BTreeSet<Key>>> {
        // A host may come and go between two rounds, and a new leader then does not list it.
        let is_fresh =
            |it: &Census| now.abs_diff(it.listed_at) < self.archive.root.retention().between_looks();
        if self.census.as_ref().is_some_and(is_fresh) {
            return Ok(None);
        }
        let mut living = BTreeSet::new();
        let note = |head: Head| {
            let name = &head.descriptor().name;
            living.extend((!head.is_deleted() && self.tends(name)).then(|| (name.clone(), head.tenant())));
        };
        self.admin
            .visit_heads_within(self.fate_patience, registers.heard.keys().copied().collect(), note)
            .await?;
        Ok(Some(living))
    }

    /// Those that the ledger or a host knew at `now`, and that no host serves. `None` if that takes a list, and there is none.
    pub(super) async fn take_census(
        &mut self,
        listed: Option<BTreeSet<Key>>,
        registers: &Registers,
        now: u64,
    ) -> Result<Option<BTreeSet<Key>>> {
        let (before, runs) = (self.census.take(), self.fleet.runs());
        let (expected, kept) = tokio::try_join!(self.admin.hosts_to_hear(registers), self.fleet.unserved())
            .context("cannot tell which tenants are not served")?;
        let have_all_answered = expected.iter().all(|host| runs.contains_key(host));
        let unlisted = if listed.is_some() { &registers.silent[..] } else { &[] };
        for &group in unlisted {
            // A host that serves one of a group's tenants has reached that group, and so knows which are its own.
            let is_vouched_for =
                have_all_answered && self.fleet.all_serve(|it| self.admin.ledger_group_of(it) == group);
            ensure!(is_vouched_for, "cannot list the tenants of ledger group {group}");
        }
        let listed_at = match before.filter(|it| it.runs == runs && have_all_answered) {
            _ if listed.is_some() => now,
            Some(before) => before.listed_at,
            None => return Ok(None),
        };
        let served = self.fleet.served();
        let is_unserved = |key: &Key| self.tends(&key.0) && !served.contains_key(key);
        let kept =
            fates_within(self.fate_patience, self.admin, kept.into_iter().filter(is_unserved).collect());
        let kept = kept.await?.into_iter().filter(|(_, fate)| !matches!(fate, Fate::Deleted));
        let mut unserved = BTreeSet::from_iter(listed.into_iter().flatten().filter(is_unserved));
        unserved.extend(kept.map(|(key, _)| key));
        self.census = (unserved.is_empty() && have_all_answered && unlisted.is_empty())
            .then_some(Census { runs, listed_at });
        Ok(Some(unserved))
    }
}
