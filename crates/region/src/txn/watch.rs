//! Noticing that a key has been written.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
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

/// The keys that are watched now. It has a lock of its own, since a watch may end with or without the region's.
type Flags = Arc<Mutex<BTreeMap<Arc<[u8]>, Flag>>>;

#[derive(Debug, Default)]
struct Flag {
    written: Arc<SetOnce<()>>,
    watchers: usize,
}

#[derive(Clone, Debug)]
pub struct Watch(Arc<Watcher>);

#[derive(Debug)]
struct Watcher {
    /// It also stands for the generations that have kept it.
    flags: Flags,
    key: Arc<[u8]>,
    written: Arc<SetOnce<()>>,
}

impl Watch {
    /// Resolves when a transaction writes the key, which may be long before that is anchored.
    pub async fn written(self) {
        self.0.written.wait().await;
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let flags = &mut *self.flags.lock();
        if let Some(flag) = flags.get_mut(&self.key).filter(|it| Arc::ptr_eq(&it.written, &self.written)) {
            flag.watchers -= 1;
            if flag.watchers == 0 {
                flags.remove(&self.key);
            }
        }
    }
}

#[derive(Default)]
pub struct Watches(Flags);

impl Watches {
    fn watch(&self, key: &[u8]) -> Watch {
        let flags = &mut *self.0.lock();
        let entry = flags.entry(key.into());
        let (key, flag) = (entry.key().clone(), entry.or_default());
        flag.watchers += 1;
        Watch(Arc::new(Watcher { flags: self.0.clone(), key, written: flag.written.clone() }))
    }

    /// Goes through the writes or the watches, whichever are fewer.
    pub fn touch_all(&mut self, writes: &Changes) {
        let counts = |change: &Change| change.basis == WRITTEN;
        if writes.map.len() > self.0.lock().len() {
            return self.touch_if(|key| writes.map.get(key).is_some_and(counts));
        }
        writes.map.iter().filter(|(_, change)| counts(change)).for_each(|(key, _)| self.touch(key));
    }

    pub fn touch_shelves(&mut self, is_chosen: impl Fn(u8) -> bool) {
        self.touch_if(|key| shelf::of_records(key[0]).is_some_and(&is_chosen));
    }

    fn touch_if(&mut self, is_written: impl Fn(&[u8]) -> bool) {
        self.0.lock().extract_if(.., |key, _| is_written(key)).for_each(|(_, flag)| _ = flag.written.set(()));
    }

    pub fn touch(&mut self, key: &[u8]) {
        if let Some(flag) = self.0.lock().remove(key) {
            _ = flag.written.set(());
        }
    }
}

/// The keys that a transaction has [touched](Txn::touch), and their memory.
#[derive(Default)]
pub(super) struct Touched {
    pub keys: BTreeSet<Key>,
    pub bytes: u64,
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
        self.access.peek(|State { watches, .. }| watches.watch(&key))
    }

    /// Makes the key count as written, if this transaction writes anything.
    pub fn touch(&mut self, space: Space, key: &[u8]) {
        let key = self.key(space, key);
        let bytes = (2 * size_of::<Key>() + key.len()) as u64;
        if self.touched.keys.insert(key) {
            self.touched.bytes += bytes;
        }
    }

    /// Whether an applied transaction has written the key since the watch began, or the tenant has booted.
    pub fn changed(&mut self, watch: &Watch) -> bool {
        // The flag counts only if no transaction has written since this one began.
        let is_kept = self.access.peek(|state| Arc::ptr_eq(&watch.0.flags, &state.watches.0));
        let is_written = watch.0.written.initialized();
        if is_written {
            // The flag does not say by which commit, and that may never be anchored.
            self.see_everything();
        }
        !is_kept || is_written
    }
}
