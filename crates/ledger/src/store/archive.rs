//! The closed volumes that this replica holds, and the reading of history across them.
//!
//! The catalogue in the replicated state says which volumes exist. One that is absent or damaged here is
//! reported as missing, and never passes for expired.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::{Record, Slot, TenantId};
use keelbox_machine::{Open, is_bad_block};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    Store,
    folder::{Folder, is_lost, read_range},
    volume::{self, Wanted},
};
use crate::{
    protocol::{Cursor, Finding, Tier},
    state::{Runs, VolumeId},
};

/// The size of the pieces in which a volume is copied to another replica.
pub(crate) const FETCH_BYTES: u64 = 1 << 20;
/// The most records in one page of history, and the most volumes that are searched for it.
pub(super) const PAGE: (usize, u64) = (2048, 64);
/// How long a disk's read errors are taken to be passing. It covers the reset of a device.
const DISK_PATIENCE: Duration = Duration::from_secs(60);

/// All its calls that return `io::Result` block.
pub(crate) struct Archive {
    folder: Folder,
    held: Mutex<BTreeMap<VolumeId, Holding>>,
}

#[derive(Clone)]
enum Holding {
    /// Closed, and waiting to be written.
    Memory(Arc<Runs>),
    File,
    /// The file stays until a good copy replaces it, since most of it can still be read.
    Damaged {
        since: Instant,
    },
}

impl Archive {
    pub(super) fn open(folder: Folder, names: &[String]) -> Self {
        let held = names.iter().filter_map(|name| Some((volume::id_in(name)?, Holding::File))).collect();
        Self { folder, held: Mutex::new(held) }
    }

    pub(super) fn hold(&self, id: VolumeId, runs: Arc<Runs>) {
        self.held.lock().insert(id, Holding::Memory(runs));
    }

    pub(super) fn write(&self, id: VolumeId, runs: &Runs) -> io::Result<()> {
        self.put(id, &volume::encode(&self.folder, id, runs))
    }

    /// Takes a copy from another replica, if it is intact.
    pub fn refill(&self, id: VolumeId, file: &[u8]) -> io::Result<()> {
        volume::verify(&self.folder, id, file)?;
        self.put(id, file)
    }

    fn put(&self, id: VolumeId, file: &[u8]) -> io::Result<()> {
        self.folder.replace(&volume::name(id), file)?;
        let _freed_unlocked = self.held.lock().insert(id, Holding::File);
        Ok(())
    }

    /// Those of the volumes that have to come from another replica.
    pub fn missing(&self, tier: Tier, numbers: Range<u64>) -> BTreeSet<u64> {
        let held = self.held.lock();
        numbers
            .filter(|&number| matches!(held.get(&(tier, number)), None | Some(Holding::Damaged { .. })))
            .collect()
    }

    /// Removes the volumes before `first`, which the group has let expire.
    fn expire(&self, tier: Tier, first: u64) -> io::Result<()> {
        let expired: Vec<_> = self.held.lock().range((tier, 0)..(tier, first)).map(|(&id, _)| id).collect();
        for id in expired {
            self.folder.remove(&volume::name(id))?;
            self.held.lock().remove(&id);
        }
        Ok(())
    }

    /// Reads a whole volume, to find damage while the other replicas still have good copies.
    pub fn scrub(&self, id: VolumeId) -> io::Result<()> {
        let file = self.folder.read(&volume::name(id));
        self.noting_damage(id, file.and_then(|file| volume::verify(&self.folder, id, &file)))?;
        // The fault may have passed, or an operator may have put back a file that no peer had.
        self.held.lock().entry(id).and_modify(|holding| {
            if matches!(holding, Holding::Damaged { .. }) {
                *holding = Holding::File;
            }
        });
        Ok(())
    }

    /// One piece of a volume's file, which is short if it is the last.
    pub fn piece(&self, id: VolumeId, offset: u64) -> io::Result<Bytes> {
        let file = self.folder.open(&volume::name(id), Open::Existing)?;
        read_range(&*file, offset, file.size()?.min(offset.saturating_add(FETCH_BYTES))).map(Bytes::from)
    }

    fn read(&self, id: VolumeId, tenant: TenantId, wanted: &Wanted) -> io::Result<Vec<Record>> {
        let holding = self.held.lock().get(&id).cloned();
        if let Some(Holding::Memory(runs)) = holding {
            let run = runs.iter().find(|run| run[0].tenant() == tenant);
            return Ok(run.map(|run| wanted.pick(run)).unwrap_or_default());
        }
        self.noting_damage(id, volume::read(&self.folder, id, tenant, wanted))
    }

    fn noting_damage<T>(&self, id: VolumeId, result: io::Result<T>) -> io::Result<T> {
        if let Err(error) = &result
            && let Some(holding @ Holding::File) = self.held.lock().get_mut(&id)
        {
            tracing::warn!(folder = %self.folder, %error, ?id, "a volume cannot be read, and will be fetched again");
            *holding = Holding::Damaged { since: Instant::now() };
        }
        result
    }

    /// Whether `error` is the disk's and recent, so that it says nothing of the file yet.
    fn may_pass(&self, id: VolumeId, error: &io::Error) -> bool {
        // A device that is being reset gives the same error as a bad block.
        (is_bad_block(error) || !is_lost(error))
            && matches!(self.held.lock().get(&id), Some(Holding::Damaged { since }) if since.elapsed() < DISK_PATIENCE)
    }
}

impl Store {
    /// Removes the volumes before `first`, which the group has let expire, and the trail that goes with them. Blocks.
    pub fn expire(&self, tier: Tier, first: u64) -> io::Result<()> {
        self.archive.expire(tier, first)?;
        if tier == Tier::Anchors { self.trail.expire(first) } else { Ok(()) }
    }

    /// The closed volumes, and what the open one holds, if this replica has the chain as far as `slot`.
    fn view(
        &self,
        tenant: TenantId,
        slot: Slot,
        tier: Tier,
        wanted: &Wanted,
    ) -> Option<(Range<u64>, Vec<Record>)> {
        let state = self.state.lock();
        let chain = state.chain(tenant).filter(|chain| chain.head.slot() >= slot)?;
        Some((state.catalogue(tier).retained(), wanted.pick(chain.open(tier))))
    }

    /// One page of a chain's history. Blocks.
    pub fn history(&self, tenant: TenantId, tier: Tier, cursor: Option<Cursor>, until: Slot) -> Finding {
        let slots = cursor.map_or(Slot(0), |cursor| cursor.slot)..=until;
        let wanted = Wanted::First(slots.clone(), PAGE.0);
        let Some((closed, mut open)) = self.view(tenant, until, tier, &wanted) else {
            return Finding::NotYet;
        };
        let start = cursor.map_or(closed.start, |cursor| cursor.volume);
        // Until a record has been returned, expiry only moves the beginning, and leaves no gap.
        if start < closed.start && *slots.start() > Slot(0) {
            return Finding::Expired;
        }
        let start = start.clamp(closed.start, closed.end);
        let mut records = Vec::new();
        for number in start..=closed.end {
            let found = if number == closed.end {
                Ok(std::mem::take(&mut open))
            } else {
                self.archive.read((tier, number), tenant, &wanted)
            };
            match found {
                Ok(found) => records.extend(found),
                Err(error) => return self.absent(tier, number, &error),
            }
            let next = records.last().map_or(*slots.start(), |last: &Record| last.slot().next());
            if next > until {
                break;
            } else if records.len() >= PAGE.0 || number - start >= PAGE.1 {
                return Finding::History { records, next: Some(Cursor { volume: number, slot: next }) };
            }
        }
        Finding::History { records, next: None }
    }

    /// The last fence up to `slot`. Blocks.
    pub fn holder(&self, tenant: TenantId, slot: Slot) -> Finding {
        let (tier, wanted) = (Tier::Fences, Wanted::Last(slot));
        let Some((closed, mut found)) = self.view(tenant, slot, tier, &wanted) else {
            return Finding::NotYet;
        };
        let mut numbers = closed.rev();
        while found.is_empty() {
            let Some(number) = numbers.next() else { return Finding::Expired };
            match self.archive.read((tier, number), tenant, &wanted) {
                Ok(records) => found = records,
                Err(error) => return self.absent(tier, number, &error),
            }
        }
        Finding::Holder(found.remove(0))
    }

    /// What to say of a volume that could not be read. It may have expired a moment ago.
    /// `Missing` can make a host refuse a tenant, so one failed read is not enough for it.
    fn absent(&self, tier: Tier, number: u64, error: &io::Error) -> Finding {
        let is_retained = self.state.lock().catalogue(tier).retained().contains(&number);
        if is_retained && !self.archive.may_pass((tier, number), error) {
            Finding::Missing
        } else {
            Finding::NotYet
        }
    }
}
