//! The commits that their owners have given up, and the ones that an operator may have kept all the same.

use std::{collections::BTreeMap, io};

use keelbox_chain::{Digest, Head, TenantId, TenantName};
use serde::{Deserialize, Serialize};

use crate::Mirrors;

/// The most void commits that are kept of one name. A generation leaves few, and the next fence cuts them off.
const MAX_VOIDS: usize = 32;

/// For each tenant, the number of the newest generation whose commits an operator has been shown.
pub type Showings = BTreeMap<TenantId, u64>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Voids {
    /// Oldest first.
    commits: BTreeMap<TenantName, Vec<Digest>>,
    #[serde(skip)]
    pub shown: Showings,
}

impl Voids {
    pub fn of(&self, name: &TenantName) -> Vec<Digest> {
        self.commits.get(name).cloned().unwrap_or_default()
    }

    pub fn add(&mut self, name: &TenantName, commits: &[Digest]) {
        let voids = self.commits.entry(name.clone()).or_default();
        voids.drain(..voids.len().saturating_sub(MAX_VOIDS.saturating_sub(commits.len())));
        voids.extend(commits);
    }

    /// Takes in what was recorded before all of these. Their writer may not have read it.
    pub fn add_earlier(&mut self, earlier: Self) {
        for (name, mut older) in earlier.commits {
            let voids = self.commits.entry(name).or_default();
            if !voids.is_empty() {
                older.retain(|it| !voids.contains(it));
                older.drain(..(older.len() + voids.len()).saturating_sub(MAX_VOIDS).min(older.len()));
            }
            voids.splice(..0, older);
        }
        earlier.shown.into_iter().for_each(|(tenant, generation)| self.show(tenant, generation));
    }

    pub fn leave_out(&mut self, known: &Self) {
        self.commits.retain(|name, voids| known.commits.get(name) != Some(voids));
        self.shown.retain(|tenant, generation| known.shown.get(tenant) != Some(generation));
    }

    fn show(&mut self, tenant: TenantId, generation: u64) {
        let shown = self.shown.entry(tenant).or_default();
        *shown = generation.max(*shown);
    }
}

impl Mirrors {
    /// Durably records that these commits were never acknowledged, and never will be. Returns what an operator had been shown of
    /// the tenants of that name by then. Whoever is shown anything later hears of these voids too.
    pub async fn void(&self, name: &TenantName, commits: &[Digest]) -> io::Result<Showings> {
        let shown = {
            let table = &mut *self.seen().table.lock();
            table.voids.add(name, commits);
            let tenants = table.names.get(name).into_iter().flat_map(|it| it.tenants.keys());
            tenants.filter_map(|it| Some((*it, *table.voids.shown.get(it)?))).collect()
        };
        self.sync_seen().await.map(|()| shown)
    }

    /// Notes that an operator is being shown the commits beyond `head`, which a reinstatement may then keep.
    pub fn note_shown(&self, head: &Head) {
        let table = &mut *self.seen().table.lock();
        let seen = table.branches(&head.descriptor().name, head.tenant()).iter().map(|it| it.head());
        let newest = seen.chain([head]).map(|it| it.generation().number).max().unwrap_or_default();
        table.voids.show(head.tenant(), newest);
    }
}
