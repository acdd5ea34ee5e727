//! Counts and the quota.
//!
//! A blind write does not know what it replaced, so the running totals are an upper bound. That is enough to
//! admit a write far from the quota. Exact totals are worked out when they matter, and the work is kept.

use super::{KEY_WORK, Mode, Txn};
use crate::{
    Error, Pins, Space,
    format::{
        entry::{Key, Totals},
        shelf::space_of,
    },
    region::{changes, state::State},
    tree::Source,
};

/// Lookups in one hold of the lock: by a transaction, and by a dry run.
const LOCKED_LOOKUPS: usize = 4096;
const DRY_LOOKUPS: usize = 256;
/// How long writes keep looking up what they replace, after somebody wanted exact totals.
const EXACT_COMMITS: u32 = 16;

impl Txn<'_> {
    /// How many keys a space has. A transaction that keeps to plain records does not count those that have expired.
    pub fn count(&mut self, space: Space) -> Result<u64, Error> {
        let expired = if self.is_guarded(space) { self.count_expired_records()? } else { 0 };
        self.rest_on_spaces(&[space]);
        Ok((self.totals()?.count(self.first_byte(space)).max(0) as u64).saturating_sub(expired))
    }

    /// At least as many keys as each space had before this transaction. Needs no disk.
    ///
    /// A space that has just been emptied does not count as empty, so that the answer rests on no recent commit.
    pub fn count_bounds<const N: usize>(&mut self, spaces: [Space; N]) -> [u64; N] {
        let firsts = spaces.map(|space| self.first_byte(space));
        let (bounds, folded) =
            self.access.peek(|state| (firsts.map(|first| count_bound(state, first)), state.tree.folded));
        self.rest_on(folded);
        bounds
    }

    /// Takes a space's [bound](Txn::count_bounds) to be zero without the lock, and starts over if it is not. False if the
    /// caller must look for itself, as it must in that second run.
    pub fn presume_empty(&mut self, space: Space) -> bool {
        let first = self.first_byte(space);
        !self.access.has_begun() && *self.presumed_empty.get_or_insert(first) == first
    }

    /// Keys plus values, in all spaces: what the quota limits.
    pub fn used_bytes(&mut self) -> Result<u64, Error> {
        self.rest_on_spaces(Space::ALL);
        Ok(self.totals()?.bytes as u64)
    }

    /// Whether keys and values of this size can surely be added without meeting the quota or a full disk.
    /// Needs no disk.
    pub fn has_room_for(&mut self, bytes: u64) -> bool {
        let bytes = self.writes.growth.bytes.saturating_add_unsigned(bytes);
        if self.access.has_begun() {
            return self.fits(bytes);
        }
        // The answer is nearly always yes, so it is checked only when the lock has to be taken anyway.
        self.promised_bytes = self.promised_bytes.max(Some(bytes));
        true
    }

    /// Lets this transaction take the tenant past its quota. The caller must bound how far. It may also dip into the
    /// disk's reserve, and add a little on a full disk, as the bookkeeping for reads and deletes must.
    pub fn waive_quota(&mut self) {
        self.is_quota_waived = true;
    }

    /// A run that was promised room that is not there, or that wrongly presumed a space empty, counts for nothing.
    pub(super) fn check_promise(&mut self) {
        if self.promised_bytes.is_some_and(|bytes| !self.fits(bytes))
            || self
                .presumed_empty
                .is_some_and(|first| self.access.peek(|state| count_bound(state, first) > 0))
        {
            self.access.is_overtaken = true;
        }
    }

    fn fits(&mut self, bytes: i64) -> bool {
        let (disk_bytes, quota_bytes) = (bytes.max(0) as u64, self.quota_bytes());
        self.access.peek(|state| {
            let fits = state.has_disk_room_for(disk_bytes)
                && state.used_bytes_bound().saturating_add(bytes).max(0) as u64 <= quota_bytes;
            // The caller may now refuse a write that it never tries, and expired keys may be what takes the room.
            state.still_until.take_if(|_| !fits);
            fits
        })
    }

    /// Decides whether the writes may be applied. Applying them asks too.
    pub fn admit(&mut self) -> Result<(), Error> {
        if !self.wrote() {
            return Ok(());
        }
        let quota_bytes = i64::try_from(self.quota_bytes()).unwrap_or(i64::MAX);
        self.admit_to_disk()?;
        let (bound, is_exact) = self.access.with(|state| {
            // Even if it is refused, since expired keys may be what takes the quota.
            state.still_until = None;
            Ok((state.used_bytes_bound(), state.exact_commits > 0))
        })?;
        if is_exact || bound + self.writes.growth.bytes > quota_bytes {
            self.settle_writes()?;
        }
        let growth = self.writes.growth.bytes;
        let may_exceed = growth > 0 && bound + growth > quota_bytes && !self.is_quota_waived;
        if may_exceed && self.totals()?.bytes > quota_bytes {
            return Err(Error::Quota { saw: self.access.saw });
        }
        Ok(())
    }

    pub(super) fn settle_writes(&mut self) -> Result<(), Error> {
        for key in self.writes.blind_keys().cloned().collect::<Vec<_>>() {
            self.let_go_if_alone();
            let replaced = self.size_below(&key, 0)?;
            self.writes.settle(&key, replaced);
        }
        Ok(())
    }

    fn totals(&mut self) -> Result<Totals, Error> {
        let in_memory = |changes: &changes::Changes| match changes.blind_writes as u64 {
            0 => 0,
            blind => blind * KEY_WORK + changes.map.len() as u64 * (KEY_WORK / 256),
        };
        let work = self.access.peek(|state| state.changes().map(in_memory).sum::<u64>());
        self.spend(KEY_WORK + work + in_memory(&self.writes))?;
        self.access.keep();
        self.settle_writes()?;
        self.access.keep();
        self.settle_tails()?;
        // The layers are named by position below, and a commit shifts them.
        let layout = |state: &mut State| (state.sealed, state.sealing.is_some());
        let first_layout = self.access.peek(layout);
        let (mut totals, blind) = self.access.with(|state| {
            let layers = state.changes().enumerate();
            let blind = layers.flat_map(|(layer, it)| it.blind_keys().map(move |key| (layer, key.clone())));
            Ok((state.totals_bound(), blind.collect::<Vec<_>>()))
        })?;
        totals += self.writes.growth;
        for (layer, key) in blind {
            self.let_go_if_alone();
            if self.access.mode != Mode::Dry && self.access.peek(layout) != first_layout {
                self.access.is_overtaken = true;
                return Err(Error::Cold);
            }
            let replaced = self.size_below(&key, layer + 1)?;
            totals.replace(&key, replaced, None);
            if layer == 0 && self.access.mode != Mode::Dry {
                self.access.peek(|state| state.open.settle(&key, replaced));
            }
        }
        // A dry run's torn view can add up to anything.
        totals.bytes = totals.bytes.max(0);
        Ok(totals)
    }

    fn settle_tails(&mut self) -> Result<(), Error> {
        if self.access.mode != Mode::Dry {
            return self.access.with(|state| {
                state.exact_commits = EXACT_COMMITS;
                if state.tails().map(|tail| tail.blind_keys().len()).sum::<usize>() > LOCKED_LOOKUPS {
                    return Err(Error::Cold);
                }
                settle(state, &mut self.source, LOCKED_LOOKUPS)
            });
        }
        loop {
            let (tree, keys) = self.access.peek(|state| {
                state.exact_commits = EXACT_COMMITS;
                let keys = state.tails().flat_map(|tail| tail.blind_keys().take(DRY_LOOKUPS));
                (state.snapshot(), keys.map(Key::from_slice).collect::<Vec<_>>())
            });
            if keys.is_empty() {
                return Ok(());
            }
            let mut pins = Pins::default();
            for key in &keys {
                tree.get(&mut Source::Disk { pins: &mut pins, limit_bytes: u64::MAX }, key)?;
            }
            match self.access.with(|state| settle(state, &mut Source::memory(&pins), DRY_LOOKUPS)) {
                // A checkpoint has changed the tree meanwhile.
                Ok(()) | Err(Error::Cold) => {}
                Err(error) => return Err(error),
            }
        }
    }
}

fn count_bound(state: &State, first: u8) -> u64 {
    let is_recent = state.bases[space_of(first)] > state.tree.folded;
    state.bound(|totals| totals.count(first)).max(is_recent.into()) as u64
}

/// Looks up what the next `limit` blind writes of each tail replaced.
fn settle(state: &mut State, source: &mut Source<'_>, limit: usize) -> Result<(), Error> {
    let tree = state.snapshot();
    let mut in_tree = |key: &[u8]| Ok(changes::size(&tree.get(source, key)?));
    let mut folding = state.folding.as_mut().map(|(tail, _)| tail);
    if let Some(folding) = &mut folding {
        folding.settle(limit, &mut in_tree)?;
    }
    state.tail.settle(limit, |key| match folding.as_ref().and_then(|folding| folding.get(key)) {
        Some((_, entry)) => Ok(entry.size()),
        None => in_tree(key),
    })
}
