//! Noticing that a key has been written.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use tokio::sync::SetOnce;

use super::Txn;
use crate::{
    Region, Space,
    format::{entry::Key, shelf},
    region::{
        changes::{Change, Changes, WRITTEN},
        state::State,
    },
};

#[derive(Clone, Debug)]
pub struct Watch {
    lineage: Arc<()>,
    written: Arc<SetOnce<()>>,
}

impl Watch {
    /// Resolves when a transaction writes the key, which may be long before that is anchored.
    pub async fn written(self) {
        self.written.wait().await;
    }
}

#[derive(Default)]
pub struct Watches {
    /// Stands for the generations that have kept these flags.
    lineage: Arc<()>,
    flags: BTreeMap<Key, Weak<SetOnce<()>>>,
    /// Watches that were dropped are swept out when there are more than this.
    sweep_at: usize,
}

impl Watches {
    fn flag(&mut self, key: Key) -> Arc<SetOnce<()>> {
        if self.flags.len() > self.sweep_at {
            self.flags.retain(|_, flag| flag.strong_count() > 0);
            self.sweep_at = 2 * self.flags.len() + 8;
        }
        let slot = self.flags.entry(key).or_default();
        let flag = slot.upgrade().unwrap_or_default();
        *slot = Arc::downgrade(&flag);
        flag
    }

    /// Goes through the writes or the watches, whichever are fewer.
    pub fn touch_all(&mut self, writes: &Changes) {
        let counts = |change: &Change| change.basis == WRITTEN;
        if writes.map.len() <= self.flags.len() {
            return writes
                .map
                .iter()
                .filter(|(_, change)| counts(change))
                .for_each(|(key, _)| self.touch(key));
        }
        let written = self.flags.extract_if(.., |key, _| writes.map.get(key).is_some_and(counts));
        written.filter_map(|(_, flag)| flag.upgrade()).for_each(|flag| _ = flag.set(()));
    }

    pub fn touch_shelves(&mut self, is_chosen: impl Fn(u8) -> bool) {
        let chosen = self.flags.keys().filter(|key| shelf::of_records(key[0]).is_some_and(&is_chosen));
        Vec::from_iter(chosen.cloned()).iter().for_each(|key| self.touch(key));
    }

    pub fn touch(&mut self, key: &[u8]) {
        if let Some(flag) = self.flags.remove(key).and_then(|flag| flag.upgrade()) {
            _ = flag.set(());
        }
    }
}

impl Region {
    /// Takes over the watches of the generation before, which must have ended at the version that this one begins with.
    pub fn inherit_watches(&self, earlier: &Self) {
        let watches = std::mem::take(&mut earlier.0.state.lock().watches);
        self.0.state.lock().watches = watches;
    }
}

impl Txn<'_> {
    pub fn watch(&mut self, space: Space, key: &[u8]) -> Watch {
        let key = self.key(space, key);
        self.access.peek(|State { watches, .. }| Watch {
            lineage: watches.lineage.clone(),
            written: watches.flag(key),
        })
    }

    /// Makes the key count as written, if this transaction writes anything.
    pub fn touch(&mut self, space: Space, key: &[u8]) {
        let key = self.key(space, key);
        self.touched.push(key);
    }

    /// Whether an applied transaction has written the key since the watch began, or the tenant has booted.
    pub fn changed(&mut self, watch: &Watch) -> bool {
        // The flag counts only if no transaction has written since this one began.
        let is_kept = self.access.peek(|state| Arc::ptr_eq(&watch.lineage, &state.watches.lineage));
        let is_written = watch.written.initialized();
        if is_written {
            // The flag does not say by which commit, and that may never be anchored.
            self.see_everything();
        }
        !is_kept || is_written
    }
}
