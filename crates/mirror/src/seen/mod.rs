//! The newest head of each tenant that this host has seen published, which shows a ledger that has gone back.
//!
//! Only a head that the ledger has given out is noted, never a commit, a segment or a record on its way there. So no
//! crash leaves anything here that an honest ledger lacks. The table reaches the disk behind the writes, and nothing waits for it.

mod file;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use keelbox_chain::{Head, TenantId, TenantName};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::file::{HeadsFile, rest_after};

/// Whether `head` is older than `seen`, or on another branch of the same chain.
pub fn lacks(head: &Head, seen: &Head) -> bool {
    match head.generation().number.cmp(&seen.generation().number) {
        Ordering::Less => true,
        Ordering::Equal if head.slot() == seen.slot() => head.last.hash() != seen.last.hash(),
        Ordering::Equal => head.generation() != seen.generation() || head.slot() < seen.slot(),
        Ordering::Greater => head.fence.slot() <= seen.slot() || seen.is_deleted(),
    }
}

#[derive(Default)]
pub struct Seen {
    table: Mutex<Table>,
    changed: Notify,
    anchored: Notify,
}

#[derive(Default)]
struct Table {
    /// A name that has been used again has one head for each tenant, until the ledger shows the older one deleted.
    heads: BTreeMap<TenantName, Vec<Head>>,
    unsaved: BTreeSet<TenantName>,
    /// A head has been dropped, which only a new file can record.
    has_dropped: bool,
    /// Anchors of this host's own that the other holders have yet to be told.
    untold: BTreeMap<TenantId, Head>,
}

impl Table {
    fn note(&mut self, head: &Head) -> bool {
        let name = &head.descriptor().name;
        let heads = match self.heads.get_mut(name) {
            Some(heads) => heads,
            None => self.heads.entry(name.clone()).or_default(),
        };
        match heads.iter_mut().find(|seen| seen.tenant() == head.tenant()) {
            Some(seen) if seen.slot() >= head.slot() || lacks(head, seen) => return false,
            Some(seen) => *seen = head.clone(),
            None => heads.push(head.clone()),
        }
        if !self.unsaved.contains(name) {
            self.unsaved.insert(name.clone());
        }
        true
    }
}

impl Seen {
    /// Notes a published head, if it follows the one that is known.
    pub fn note(&self, head: &Head) {
        if self.table.lock().note(head) {
            self.changed.notify_one();
        }
    }

    /// Notes a head that this host has published, which the other holders should hear of too.
    pub fn note_own(&self, head: &Head) {
        self.note(head);
        if head.descriptor().holders().nth(1).is_some() {
            self.table.lock().untold.insert(head.tenant(), head.clone());
            self.anchored.notify_one();
        }
    }

    /// Waits until [`note_own`](Self::note_own) may have been called again.
    pub async fn anchored(&self) {
        self.anchored.notified().await;
    }

    pub fn take_untold(&self) -> Vec<Head> {
        std::mem::take(&mut self.table.lock().untold).into_values().collect()
    }

    /// Drops what is known of a tenant.
    pub fn forget(&self, name: &TenantName, tenant: TenantId) {
        let mut table = self.table.lock();
        if let Some(heads) = table.heads.get_mut(name) {
            heads.retain(|seen| seen.tenant() != tenant);
            table.has_dropped = true;
            self.changed.notify_one();
        }
    }

    pub fn named(&self, name: &TenantName) -> Vec<Head> {
        self.table.lock().heads.get(name).cloned().unwrap_or_default()
    }

    pub fn names(&self) -> Vec<TenantName> {
        self.table.lock().heads.keys().cloned().collect()
    }

    /// The head seen of the same tenant, if `head` lacks it. Either `head` is stale, or the ledger has gone back.
    pub fn beyond(&self, head: &Head) -> Option<Head> {
        let table = self.table.lock();
        let heads = table.heads.get(&head.descriptor().name)?;
        heads.iter().find(|seen| seen.tenant() == head.tenant() && lacks(head, seen)).cloned()
    }

    /// Notes the heads that another holder has shown, and returns the ones seen here that they lack.
    pub(crate) fn compare(&self, heads: &[Head]) -> Vec<Head> {
        heads.iter().for_each(|head| self.note(head));
        heads.iter().filter_map(|head| self.beyond(head)).collect()
    }

    /// Whether what `head`'s fence says of the holders cannot be acted on.
    pub fn disputes_fence(&self, head: &Head) -> bool {
        self.beyond(head).is_some_and(|seen| seen.generation() != head.generation())
    }

    /// Whether a tenant other than `head`'s has been seen under its name, and is not known to be an older one.
    pub fn has_namesake(&self, head: &Head) -> bool {
        self.named(&head.descriptor().name).iter().any(|seen| seen.tenant() != head.tenant())
    }
}
