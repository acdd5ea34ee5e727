//! Transactions: all or nothing, in memory, as if one at a time.
//!
//! A transaction that needs the disk stops with `Error::Cold`. The same body then runs again as a dry run,
//! outside the lock, which reads and pins what it touches.

mod access;
mod ahead;
mod basis;
mod databases;
mod expired;
mod gaps;
pub(crate) mod marks;
mod meter;
mod plain;
mod removals;
pub(crate) mod room;
mod scan;
mod time;
mod totals;
mod watch;

use bytes::Bytes;

use self::{
    access::{Access, Mode},
    ahead::Ahead,
    databases::Choice,
    meter::Meter,
};
pub use self::{
    expired::Expired,
    gaps::Gaps,
    meter::{Allowance, Grant, KEY_WORK, Shortage},
    removals::Removals,
    time::{COMMIT_WINDOW, RESTORED_AT, Time},
    watch::{Watch, Watches},
};
use crate::{
    Blob, Error, MAX_KEY_BYTES, Pins, Region, Space,
    blob::Location,
    docket::Mark,
    format::{
        entry::{Key, Size},
        shelf::space_of,
    },
    region::{
        changes::{self, Changes},
        check_value_len,
        state::{Lookup, Purpose},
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
    /// The version that its answer rests on: that one if it wrote, or else the newest to change what it looked at.
    pub basis: u64,
    pub wrote: bool,
}

pub struct Txn<'a> {
    region: &'a Region,
    access: Access<'a>,
    source: Source<'a>,
    writes: Changes,
    choice: Choice,
    /// The newest basis of what it has looked at.
    basis: u64,
    is_tidying: bool,
    is_held: bool,
    is_copied: bool,
    ahead: Option<Ahead>,
    /// The last entry of `KeyMeta` that it has found beneath its writes.
    last_meta: Option<(Key, Option<Blob>)>,
    meter: Meter,
    /// Keys that count as written for those who watch them.
    touched: watch::Touched,
    foreign: Vec<Blob>,
    /// They count only once it is applied. Until then each run must take the way that its dry run took.
    found_gaps: Vec<std::ops::Range<Key>>,
    /// The room under the quota that it was promised before it began.
    promised_bytes: Option<i64>,
    /// The first byte of a space that it took to be empty before it began.
    presumed_empty: Option<u8>,
    is_quota_waived: bool,
    is_plain: bool,
    time: Time,
    /// It has counted the keys that had expired by this time.
    counted_at: Option<u64>,
    mark: Option<Mark>,
}

impl Region {
    /// Runs `body`, perhaps twice, and applies its writes to the open commit, unless there is an error. It never
    /// waits for the disk: after
    /// `Error::Cold`, call [`Region::warm`] and try again with the same pins.
    pub fn transact<T, F>(&self, pins: &Pins, body: &F) -> Result<Applied<T>, Error>
    where
        F: Fn(&mut Txn<'_>) -> Result<T, Error> + ?Sized,
    {
        let mut mode = Mode::Optimistic;
        loop {
            let mut txn = Txn::new(self, mode, Source::memory(pins));
            let result = body(&mut txn);
            txn.check_promise();
            txn.check_shelves();
            let result = result.and_then(|value| txn.apply(value));
            if !txn.access.is_overtaken {
                return result;
            }
            mode = Mode::Exclusive;
        }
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
        let mut txn = Txn::new(self, Mode::Dry, Source::Disk { pins, limit_bytes });
        let result = body(&mut txn).and_then(|_| txn.admit());
        drop(txn);
        match result {
            Err(error @ (Error::Mismatch(_) | Error::Io(_))) => Err(error),
            Err(error @ Error::TooLarge { .. }) if pins.bytes > limit_bytes => Err(error),
            // Any other verdict is for the real run to give.
            _ => Ok(()),
        }
    }
}

impl<'a> Txn<'a> {
    fn new(region: &'a Region, mode: Mode, source: Source<'a>) -> Self {
        let access = Access::new(&region.0.state, mode);
        let writes = Changes::new(region.folder().store().hasher.clone());
        Self {
            region,
            access,
            source,
            writes,
            choice: Choice::default(),
            basis: 0,
            is_tidying: false,
            is_held: false,
            is_copied: false,
            ahead: None,
            last_meta: None,
            meter: Meter::default(),
            touched: watch::Touched::default(),
            foreign: Vec::new(),
            found_gaps: Vec::new(),
            promised_bytes: None,
            presumed_empty: None,
            is_quota_waived: false,
            is_plain: false,
            time: Time::default(),
            counted_at: None,
            mark: None,
        }
    }

    fn apply<T>(&mut self, value: T) -> Result<Applied<T>, Error> {
        self.access.begin();
        let basis = self.basis.min(self.access.saw);
        for gap in self.found_gaps.drain(..) {
            self.access.with(|state| {
                state.gaps.add(gap.start, gap.end, basis);
                Ok(())
            })?;
        }
        if !self.wrote() {
            if let Some(time) = self.counted_at {
                self.access.report_expired(time)?;
            }
            let saw = self.access.saw;
            return Ok(Applied { value, saw, basis: saw.min(self.basis), wrote: false });
        }
        if !self.foreign.is_empty() {
            return Err(Error::ForeignBlob);
        }
        self.admit()?;
        let mark_bytes = self.mark_bytes();
        self.access.with(|state| {
            if state.open.bytes > MAX_OPEN_COMMIT_BYTES {
                return Err(Error::TooLarge { what: "the open commit", limit_bytes: MAX_OPEN_COMMIT_BYTES });
            }
            self.choice.apply(&self.region.0, state);
            state.watches.touch_all(&self.writes);
            state.expired.note_all(&self.writes);
            state.gaps.note_all(&self.writes);
            for (newest, basis) in state.bases.iter_mut().zip(self.writes.bases) {
                *newest = basis.min(state.sealed + 1).max(*newest);
            }
            state.open.absorb(&mut self.writes);
            state.open.bytes += mark_bytes;
            state.note_write(self.mark.take(), self.time.heard);
            state.expired.report(self.counted_at.unwrap_or(0));
            self.touched.keys.iter().for_each(|key| state.watches.touch(key));
            state.writes += 1;
            Ok(Applied { value, saw: state.visible(), basis: state.visible(), wrote: true })
        })
    }

    pub fn get(&mut self, space: Space, key: &[u8]) -> Result<Option<Bytes>, Error> {
        self.require_plain(space, key)?;
        let key = self.key(space, key);
        self.find_ahead(&key, Purpose::Value)?.map(|blob| self.read(&blob)).transpose()
    }

    /// The length of a value, which is not read.
    pub fn size(&mut self, space: Space, key: &[u8]) -> Result<Option<usize>, Error> {
        self.require_plain(space, key)?;
        let key = self.key(space, key);
        Ok(self.find_ahead(&key, Purpose::Size)?.map(|blob| blob.len()))
    }

    /// A handle on a value, which is not read.
    pub fn blob(&mut self, space: Space, key: &[u8]) -> Result<Option<Blob>, Error> {
        self.require_plain(space, key)?;
        let key = self.key(space, key);
        self.find(&key, Purpose::Value)
    }

    pub fn read(&mut self, blob: &Blob) -> Result<Bytes, Error> {
        self.spend_reading(0, blob.len() as u64)?;
        if matches!(blob.0, Location::Disk(..)) {
            self.access.let_go();
        }
        self.source.value(blob)
    }

    /// [`read`](Self::read), or `None` if that would need the disk. The caller is then to read it after the transaction.
    pub fn read_if_at_hand(&mut self, blob: &Blob) -> Result<Option<Bytes>, Error> {
        // A dry run is to fetch only what the real one cannot do without.
        if blob.is_on_disk() && self.access.mode == Mode::Dry {
            return self.spend_reading(0, blob.len() as u64).map(|()| None);
        }
        match self.read(blob) {
            Err(Error::Cold) if self.shortage().is_none() => Ok(None),
            read => read.map(Some),
        }
    }

    /// Needs no disk, unless the tenant is near its quota or its keys are being counted.
    pub fn put(&mut self, space: Space, key: &[u8], value: Bytes) -> Result<(), Error> {
        self.put_blob(space, key, value.into())
    }

    /// Names a staged or existing value without copying it. Any number of keys may share one.
    pub fn put_blob(&mut self, space: Space, key: &[u8], blob: Blob) -> Result<(), Error> {
        self.put_over(space, key, None, blob)
    }

    /// The same, for a caller that knows the length of what the key holds, as with [`Txn::replace`].
    pub fn replace_blob(
        &mut self,
        space: Space,
        key: &[u8],
        old_len: Option<usize>,
        blob: Blob,
    ) -> Result<(), Error> {
        self.put_over(space, key, Some(old_len.map(|len| len as u32)), blob)
    }

    fn put_over(
        &mut self,
        space: Space,
        key: &[u8],
        replaced: Option<Size>,
        blob: Blob,
    ) -> Result<(), Error> {
        if key.len() > MAX_KEY_BYTES {
            return Err(Error::TooLarge { what: "a key", limit_bytes: MAX_KEY_BYTES as u64 });
        }
        check_value_len(blob.len())?;
        let blob = if self.owns(&blob) { blob } else { blob.forwarded() };
        if !self.owns(&blob) {
            self.foreign.push(blob.clone());
        }
        self.access.keep();
        self.make_plain(space, key)?;
        let key = self.key(space, key);
        let bytes = self.write(key, Some(blob), replaced);
        self.spend(KEY_WORK + bytes)?;
        self.check_size()
    }

    fn owns(&mut self, blob: &Blob) -> bool {
        let Location::Disk(segment, _) = &blob.0 else { return true };
        self.access.peek(|state| state.table.owns(segment))
    }

    /// The values of other generations that it has named. It fails unless each is [forwarded](Blob::forward_to).
    pub fn foreign_blobs(&self) -> &[Blob] {
        &self.foreign
    }

    /// Whether the key was there, and had not expired.
    pub fn delete(&mut self, space: Space, key: &[u8]) -> Result<bool, Error> {
        self.access.keep();
        let has_expired = self.is_guarded(space) && self.has_expired(key)?;
        self.make_plain(space, key)?;
        let key = self.key(space, key);
        let size = changes::size(&self.find(&key, Purpose::Size)?);
        if size.is_some() {
            self.write(key, None, Some(size));
        }
        self.check_size().map(|()| size.is_some() && !has_expired)
    }

    /// Puts or deletes without a lookup, for a caller that knows the length of what the key holds. A wrong length
    /// would falsify the totals.
    pub fn replace(
        &mut self,
        space: Space,
        key: &[u8],
        old_len: Option<usize>,
        new: Option<Bytes>,
    ) -> Result<(), Error> {
        assert!(
            key.len() <= MAX_KEY_BYTES && new.as_ref().is_none_or(|new| check_value_len(new.len()).is_ok())
        );
        self.access.keep();
        self.make_plain(space, key)?;
        let replaced = Some(old_len.map(|len| len as u32));
        let key = self.key(space, key);
        let bytes = self.write(key, new.map(Blob::from), replaced);
        self.spend(KEY_WORK / 2 + bytes)?;
        self.check_size()
    }

    /// A hint that the next lookups lead to a write. Letting others in during them would only make this one start over.
    pub fn expect_write(&mut self) {
        self.access.keep();
    }

    pub fn wrote(&self) -> bool {
        !self.writes.map.is_empty()
    }

    /// How many entries it has put or deleted.
    pub fn written_entries(&self) -> usize {
        self.writes.map.len()
    }

    /// Whether its writes may add to what the quota limits.
    pub fn may_grow(&self) -> bool {
        self.growth_bytes() > 0
    }

    /// The most that they add.
    pub fn growth_bytes(&self) -> i64 {
        self.writes.growth.bytes
    }

    /// Forgets this transaction's writes so far, and their deadline.
    pub fn rollback(&mut self) {
        self.writes.take();
        self.choice.shelves = None;
        self.touched = watch::Touched::default();
        self.foreign.clear();
        self.mark = None;
    }

    pub fn generation(&self) -> u64 {
        self.region.0.generation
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

    fn find(&mut self, key: &[u8], purpose: Purpose) -> Result<Option<Blob>, Error> {
        self.spend(KEY_WORK)?;
        let Some(change) = self.writes.map.get(key) else { return self.find_unwritten(key, purpose) };
        let value = change.value.clone();
        self.rest_on(change.basis);
        Ok(value)
    }

    /// Every command on a key asks for its meta, which is seldom written and so lies in the tree. What is beneath a
    /// transaction cannot change unless it is overtaken, and its basis never falls. So the last answer serves again.
    fn find_unwritten(&mut self, key: &[u8], purpose: Purpose) -> Result<Option<Blob>, Error> {
        if space_of(key[0]) != Space::KeyMeta as usize {
            return self.find_below(key, 0, purpose);
        } else if let Some((_, meta)) = self.last_meta.as_ref().filter(|(last, _)| last[..] == *key) {
            return Ok(meta.clone());
        }
        let meta = self.find_below(key, 0, purpose)?;
        self.last_meta = Some((key.into(), meta.clone()));
        Ok(meta)
    }

    /// Looks beneath this transaction, and beneath the newest `skip` commits that are only in memory.
    fn find_below(&mut self, key: &[u8], skip: usize, purpose: Purpose) -> Result<Option<Blob>, Error> {
        let (lookup, basis) = self.access.with(|state| state.lookup(key, skip, purpose))?;
        self.rest_on(basis);
        match lookup {
            Lookup::Found(value) => Ok(value),
            // Others wait for this one.
            Lookup::InTree(tree) if self.access.mode == Mode::Exclusive => {
                if let Some(value) = self.access.peek(|state| state.recent.get(basis, key)) {
                    return Ok(value);
                }
                let value = tree.get(&mut self.source, key)?;
                self.access.peek(|state| state.recent.note(basis, key, &value));
                Ok(value)
            }
            Lookup::InTree(tree) => {
                self.access.let_go();
                tree.get(&mut self.source, key)
            }
        }
    }

    fn size_below(&mut self, key: &[u8], skip: usize) -> Result<Size, Error> {
        Ok(changes::size(&self.find_below(key, skip, Purpose::Size)?))
    }
}
