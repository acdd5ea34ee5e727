//! Reading many keys on several threads.
//!
//! A read mostly waits for memory, so one thread cannot do many quickly. The tree and the values on disk never
//! change, so once a transaction has looked its keys up in the layers above, any thread can do the rest. The
//! transaction waits for none of them: what they have not read when it gets there, it reads as usual.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use super::{KEY_WORK, Mode, Txn};
use crate::{
    Blob, Error, Pins, Space,
    format::{entry::Key, space},
    region::state::{Lookup, Purpose},
    tree::Source,
};

/// Fewer keys are not worth waking a thread for.
const KEYS_PER_THREAD: usize = 24;
/// Bounds the time that one transaction spends here.
const MAX_KEYS: usize = 256;
/// Threads take keys this many at a time.
const SHARE_KEYS: usize = 4;

struct Read {
    key: Key,
    lookup: Lookup,
    basis: u64,
    value: OnceLock<Option<Blob>>,
}

struct Reads {
    all: Vec<Read>,
    purpose: Purpose,
    shares_taken: AtomicUsize,
}

/// Values as of the transaction's beginning, in the order in which it means to get them.
pub struct Ahead {
    reads: Arc<Reads>,
    used: usize,
}

impl Txn<'_> {
    /// A hint that [`Txn::get`] will next be called for these keys, in this order. It changes no answer.
    pub fn read_ahead<'k>(
        &mut self,
        space: Space,
        keys: impl Iterator<Item = &'k [u8]> + Clone,
    ) -> Result<(), Error> {
        self.go_ahead(space, keys, Purpose::Value)
    }

    /// The same for [`Txn::size`].
    pub fn measure_ahead<'k>(
        &mut self,
        space: Space,
        keys: impl Iterator<Item = &'k [u8]> + Clone,
    ) -> Result<(), Error> {
        self.go_ahead(space, keys, Purpose::Size)
    }

    /// [`Txn::find`], which takes what has been read ahead, unless the transaction has written since.
    pub(super) fn find_ahead(&mut self, key: &[u8], purpose: Purpose) -> Result<Option<Blob>, Error> {
        if !self.wrote()
            && let Some((value, basis)) = self.ahead.as_mut().and_then(|ahead| ahead.take(key))
        {
            self.rest_on(basis);
            return self.spend(KEY_WORK).map(|()| value);
        }
        self.find(key, purpose)
    }

    fn go_ahead<'k>(
        &mut self,
        space: Space,
        keys: impl Iterator<Item = &'k [u8]> + Clone,
        purpose: Purpose,
    ) -> Result<(), Error> {
        let (store, keys) = (self.region.folder().store(), keys.take(MAX_KEYS));
        let permits = (1..keys.clone().count() / KEYS_PER_THREAD)
            .map_while(|_| store.cache.readers.clone().try_acquire_owned().ok());
        let permits: Vec<_> = permits.collect();
        // Without permits, other transactions are keeping the spare threads busy.
        if permits.is_empty() || self.access.mode != Mode::Optimistic {
            return Ok(());
        }
        let first = self.first_byte(space);
        let all = self.access.with(|state| {
            let read = |key: Key| {
                let (lookup, basis) = state.lookup(&key, 0, purpose)?;
                Ok(Read { key, lookup, basis, value: OnceLock::new() })
            };
            keys.map(|key| space::key(first, key)).map(read).collect()
        })?;
        self.access.let_go();
        let reads = Arc::new(Reads { all, purpose, shares_taken: AtomicUsize::new(0) });
        for permit in permits {
            let reads = reads.clone();
            drop(store.machine.blocking(move || (reads.work(), drop(permit))));
        }
        reads.work();
        self.ahead = Some(Ahead { reads, used: 0 });
        Ok(())
    }
}

impl Ahead {
    /// The value of `key` and its basis, if that is the next one and has been read.
    fn take(&mut self, key: &[u8]) -> Option<(Option<Blob>, u64)> {
        let read = self.reads.all.get(self.used).filter(|read| read.key[..] == *key)?;
        self.used += 1;
        Some((read.value.get()?.clone(), read.basis))
    }
}

impl Reads {
    /// Never waits for the disk. The transaction meets any error again, and deals with it.
    fn work(&self) {
        let pins = Pins::default();
        let mut source = Source::memory(&pins);
        while let Some(share) = self.all.chunks(SHARE_KEYS).nth(self.shares_taken.fetch_add(1, Relaxed)) {
            for read in share {
                if let Ok(value) = read.run(&mut source, self.purpose) {
                    read.value.get_or_init(|| value);
                }
            }
        }
    }
}

impl Read {
    fn run(&self, source: &mut Source<'_>, purpose: Purpose) -> Result<Option<Blob>, Error> {
        let blob = match &self.lookup {
            Lookup::Found(blob) => blob.clone(),
            Lookup::InTree(tree) => tree.get(source, &self.key)?,
        };
        match purpose {
            Purpose::Size => Ok(blob),
            Purpose::Value => blob.map(|blob| source.value(&blob).map(Blob::from)).transpose(),
        }
    }
}
