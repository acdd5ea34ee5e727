//! Room that is still free, and is spoken for. Whoever counts on room ahead of writing books it here first.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use keelbox_chain::TenantId;
use parking_lot::Mutex;

use super::{Promised, peak::Peak};

/// Bytes that count in a total until this is dropped.
pub struct Booking {
    total: Arc<AtomicU64>,
    bytes: u64,
}

impl Booking {
    pub fn new(total: &Arc<AtomicU64>, bytes: u64) -> Self {
        total.fetch_add(bytes, Relaxed);
        Self { total: total.clone(), bytes }
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

/// One host's.
#[derive(Default)]
pub struct Bookings {
    upload_bytes: Arc<AtomicU64>,
    copy_bytes: AtomicU64,
    /// By tenant and volume. A program may act on a promise until it has heard the next, so each lasts a while.
    promises: Mutex<BTreeMap<TenantId, BTreeMap<u32, Peak>>>,
    /// The most that all may take, by any recent promise. Each is an even part, so the parts that were promised while
    /// there were fewer volumes add up to more, and could be more than the disk.
    shared_bytes: Peak,
    own: Total,
    mirrored: Total,
}

#[derive(Default)]
struct Total {
    bytes: AtomicU64,
    tenants: AtomicU64,
}

impl Total {
    fn get(&self) -> Promised {
        Promised { bytes: self.bytes.load(Relaxed), tenants: self.tenants.load(Relaxed) }
    }

    fn set(&self, promised: Promised) {
        self.bytes.store(promised.bytes, Relaxed);
        self.tenants.store(promised.tenants, Relaxed);
    }
}

impl Bookings {
    pub fn book_upload(&self, bytes: u64) -> Booking {
        Booking::new(&self.upload_bytes, bytes)
    }

    /// What has yet to arrive of the copies that the host has agreed to take.
    pub fn set_copy_bytes(&self, bytes: u64) {
        self.copy_bytes.store(bytes, Relaxed);
    }

    /// Notes that a volume's program may write `bytes` without asking. Returns how many of the tenant's volumes may.
    pub fn promise(&self, tenant: TenantId, volume: u32, bytes: u64) -> u64 {
        let promises = &mut *self.promises.lock();
        let volumes = promises.entry(tenant).or_default();
        let (peak, bytes) = (volumes.entry(volume).or_default(), bytes.max(1));
        self.own.bytes.fetch_add(bytes.saturating_sub(peak.get()), Relaxed);
        peak.note(bytes);
        let count = volumes.len() as u64;
        self.own.tenants.store(promises.len() as u64, Relaxed);
        self.shared_bytes.note(bytes * count * promises.len() as u64);
        count
    }

    /// To the volumes of the host's own tenants. Its mirrors must keep as much.
    pub fn own_promises(&self) -> Promised {
        let own = self.own.get();
        Promised { bytes: own.bytes.min(self.shared_bytes.get()), ..own }
    }

    /// Takes the [`own_promises`](Self::own_promises) of the hosts whose tenants may have copies here.
    pub fn set_mirrored_promises(&self, hosts: impl IntoIterator<Item = Promised>) {
        self.mirrored.set(sum(hosts));
    }

    pub(super) fn booked_bytes(&self) -> u64 {
        self.upload_bytes.load(Relaxed) + self.copy_bytes.load(Relaxed)
    }

    pub(super) fn promised(&self) -> Promised {
        sum([self.own_promises(), self.mirrored.get()])
    }

    pub(super) fn age_promises(&self) {
        let promises = &mut *self.promises.lock();
        self.shared_bytes.age();
        promises.retain(|_, volumes| {
            volumes.values().for_each(Peak::age);
            volumes.retain(|_, peak| peak.get() > 0);
            !volumes.is_empty()
        });
        let of_tenant =
            |volumes: &BTreeMap<_, _>| Promised { bytes: volumes.values().map(Peak::get).sum(), tenants: 1 };
        self.own.set(sum(promises.values().map(of_tenant)));
    }
}

fn sum(parts: impl IntoIterator<Item = Promised>) -> Promised {
    let add =
        |a: Promised, b: Promised| Promised { bytes: a.bytes + b.bytes, tenants: a.tenants + b.tenants };
    parts.into_iter().fold(Promised::default(), add)
}
