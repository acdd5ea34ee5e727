//! Transactions: all or nothing, in memory, under the region's lock.
//!
//! A transaction that needs the disk stops with `Error::Cold`. The same body then runs again as a dry run,
//! outside the lock, which reads and pins what it touches.

mod scan;
mod totals;
mod watch;

use bytes::Bytes;
use parking_lot::Mutex;

pub use self::watch::{Watch, Watches};
use crate::{
    Blob, Error, MAX_KEY_BYTES, Pins, Region, Space,
    blob::Location,
    format::entry::Size,
    region::{
        changes::{self, Change, Changes},
        check_value_len,
        state::{Lookup, State},
    },
    tree::Source,
};

/// Keeps a commit's offsets within 32 bits. Callers hold writers back long before this.
const MAX_OPEN_COMMIT_BYTES: u64 = 1 << 30;

#[derive(Debug)]
pub struct Applied<T> {
    pub value: T,
    /// The number of the newest version that the transaction could see, its own writes included.
    pub saw: u64,
    pub wrote: bool,
}

pub struct Txn<'a> {
    region: &'a Region,
    access: Access<'a>,
    source: Source<'a>,
    writes: Changes,
}

enum Access<'a> {
    Locked(&'a mut State),
    Dry(&'a Mutex<State>),
}

impl Access<'_> {
    fn with<T>(&mut self, call: impl FnOnce(&mut State) -> T) -> T {
        match self {
            Self::Locked(state) => call(state),
            Self::Dry(state) => call(&mut state.lock()),
        }
    }
}

impl Region {
    /// Runs `body` and applies its writes to the open commit, unless there is an error. It never waits for the
    /// disk: after
    /// `Error::Cold`, call [`Region::warm`] and try again with the same pins.
    pub fn transact<T, F>(&self, pins: &Pins, body: &F) -> Result<Applied<T>, Error>
    where
        F: Fn(&mut Txn<'_>) -> Result<T, Error> + ?Sized,
    {
        let state = &mut *self.0.state.lock();
        let mut txn = Txn::new(self, Access::Locked(state), Source::memory(pins));
        let value = body(&mut txn)?;
        txn.admit()?;
        let writes = txn.writes.map;
        let wrote = !writes.is_empty();
        if wrote && state.open.bytes > MAX_OPEN_COMMIT_BYTES {
            return Err(Error::TooLarge { what: "the open commit", limit_bytes: MAX_OPEN_COMMIT_BYTES });
        }
        for (key, change) in writes {
            state.watches.touch(&key);
            state.open.insert(key, change);
        }
        Ok(Applied { value, saw: state.visible(), wrote })
    }

    /// Blocking. Reads what `body` needs, by running it and dropping its result and its writes. Other
    /// transactions go on meanwhile, so `body` may see a torn view, and must not panic on one.
    pub fn warm<T, F>(&self, body: &F, pins: &mut Pins) -> Result<(), Error>
    where
        F: Fn(&mut Txn<'_>) -> Result<T, Error> + ?Sized,
    {
        let limit_bytes = self.config().transaction_bytes;
        if pins.bytes > limit_bytes / 2 {
            *pins = Pins::default();
        }
        let mut txn = Txn::new(self, Access::Dry(&self.0.state), Source::Disk { pins, limit_bytes });
        match body(&mut txn).and_then(|_| txn.admit()) {
            Err(error @ (Error::Mismatch(_) | Error::Io(_))) => Err(error),
            Err(error @ Error::TooLarge { .. }) if pins.bytes > limit_bytes => Err(error),
            // Any other verdict is for the real run to give.
            _ => Ok(()),
        }
    }
}

impl<'a> Txn<'a> {
    fn new(region: &'a Region, access: Access<'a>, source: Source<'a>) -> Self {
        Self { region, access, source, writes: Changes::default() }
    }

    pub fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, Error> {
        self.blob(space, key)?.map(|blob| self.read(&blob)).transpose()
    }

    /// The length of a value, which is not read.
    pub fn size(&mut self, space: Space, key: &[u8]) -> Result<Option<usize>, Error> {
        Ok(self.find(&space.key(key))?.map(|blob| blob.len()))
    }

    /// A handle on a value, which is not read.
    pub fn blob(&mut self, space: Space, key: &[u8]) -> Result<Option<Blob>, Error> {
        let blob = self.find(&space.key(key))?;
        if let Some(Blob(Location::Disk(segment, _))) = &blob {
            self.access.with(|state| {
                let folded = state.tree.folded;
                state.tail_was_read |=
                    state.table.rows.get(&segment.number).is_some_and(|row| row.last_use > folded);
            });
        }
        Ok(blob)
    }

    pub fn read(&mut self, blob: &Blob) -> Result<Bytes, Error> {
        self.source.value(blob)
    }

    /// Needs no disk, unless the tenant is near its quota or its keys are being counted.
    pub fn put(&mut self, space: Space, key: &[u8], value: Bytes) -> Result<(), Error> {
        self.put_blob(space, key, value.into())
    }

    /// Names a staged or existing value without copying it. Any number of keys may share one.
    pub fn put_blob(&mut self, space: Space, key: &[u8], blob: Blob) -> Result<(), Error> {
        if key.len() > MAX_KEY_BYTES {
            return Err(Error::TooLarge { what: "a key", limit_bytes: MAX_KEY_BYTES as u64 });
        }
        check_value_len(blob.len())?;
        if let Location::Disk(segment, _) = &blob.0
            && !self.access.with(|state| state.table.owns(segment))
        {
            return Err(Error::ForeignBlob);
        }
        self.writes.insert(space.key(key), Change { value: Some(blob), replaced: None });
        self.check_size()
    }

    /// Whether the key was there.
    pub fn delete(&mut self, space: Space, key: &[u8]) -> Result<bool, Error> {
        let key = space.key(key);
        let size = changes::size(&self.find(&key)?);
        if size.is_some() {
            self.writes.insert(key, Change { value: None, replaced: Some(size) });
        }
        self.check_size().map(|()| size.is_some())
    }

    pub fn wrote(&self) -> bool {
        !self.writes.map.is_empty()
    }

    /// Forgets this transaction's writes so far.
    pub fn rollback(&mut self) {
        self.writes = Changes::default();
    }

    pub fn quota_bytes(&self) -> u64 {
        self.region.0.quota_bytes
    }

    fn check_size(&self) -> Result<(), Error> {
        let limit_bytes = self.region.config().transaction_bytes;
        if self.writes.bytes > limit_bytes {
            return Err(Error::TooLarge { what: "what a transaction writes", limit_bytes });
        }
        Ok(())
    }

    fn find(&mut self, key: &[u8]) -> Result<Option<Blob>, Error> {
        match self.writes.map.get(key) {
            Some(change) => Ok(change.value.clone()),
            None => self.find_below(key, 0),
        }
    }

    /// Looks beneath this transaction, and beneath the newest `skip` commits that are only in memory.
    fn find_below(&mut self, key: &[u8], skip: usize) -> Result<Option<Blob>, Error> {
        match self.access.with(|state| state.lookup(key, skip))? {
            Lookup::Found(value) => Ok(value),
            Lookup::InTree(tree) => tree.get(&mut self.source, key),
        }
    }

    fn size_below(&mut self, key: &[u8], skip: usize) -> Result<Size, Error> {
        Ok(changes::size(&self.find_below(key, skip)?))
    }
}
