//! Whether a host's disk can take one more copy.
//!
//! A copy that does not fit would fill the disk, stop the host's own tenants, and then be sent to the next host. So an
//! owner books room before it names a new holder. Many owners may ask at once, and a copy arrives slowly, so the host
//! counts what it has promised and not yet received.

use std::{collections::BTreeMap, time::Duration};

use keelbox_chain::{Descriptor, HostName, TenantName};
use keelbox_enclave::Error;
use keelbox_region::Room;
use tokio::time::{Instant, sleep};

use crate::{
    Placer,
    calls::{Request, Response},
    planner::Replacement,
};

/// A copy must leave this part of the disk free beside the reserve, so that tenants can grow.
const MARGIN_SHARE: u64 = 16;
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// Bookings lapse when none of their bytes have come for this long.
const LAPSE: Duration = Duration::from_secs(20);
const BOOKING_DEADLINE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Bookings(BTreeMap<TenantName, Booking>);

struct Booking {
    bytes: u64,
    arrived_bytes: u64,
    until: Instant,
}

impl Bookings {
    fn awaited_bytes(&self) -> u64 {
        self.0.values().map(|booking| booking.bytes.saturating_sub(booking.arrived_bytes)).sum()
    }

    fn note_arrivals(&mut self, sizes: Vec<(TenantName, u64)>, now: Instant) {
        let mut has_moved = false;
        for (name, size) in sizes {
            if let Some(booking) = self.0.get_mut(&name).filter(|booking| size > booking.arrived_bytes) {
                (booking.arrived_bytes, has_moved) = (size, true);
            }
        }
        // Copies wait for one another. One that cleaning has shrunk on the way never reaches its booked size.
        self.0.retain(|_, booking| {
            if has_moved && booking.arrived_bytes < booking.bytes / 2 {
                booking.until = now + LAPSE;
            }
            now < booking.until && booking.arrived_bytes < booking.bytes
        });
    }
}

fn largest_copy_bytes(room: Room, disk_bytes: u64, buffer_bytes: u64) -> u64 {
    let margin_bytes = disk_bytes / MARGIN_SHARE;
    // What volumes have been promised is room to grow too, so it is kept only once.
    let growth_bytes = margin_bytes.max(room.promised.bytes);
    // The host's log comes and goes, and may be small just now.
    let log_bytes = margin_bytes.min(buffer_bytes);
    [room.booked_bytes, room.reserve_bytes, growth_bytes, log_bytes]
        .into_iter()
        .fold(room.free_bytes, u64::saturating_sub)
}

impl Placer {
    /// The largest copy that this host would take now.
    pub(crate) fn room_bytes(&self) -> u64 {
        self.room_bytes_with(0)
    }

    /// The same if no copy were booked. A tenant that is larger has no room, even if one of the bookings is its own.
    pub fn unbooked_room_bytes(&self) -> u64 {
        let bookings = self.bookings.lock();
        self.room_bytes_with(bookings.awaited_bytes())
    }

    fn room_bytes_with(&self, unbooked_bytes: u64) -> u64 {
        let headroom = self.env.store.headroom();
        let (mut room, buffer_bytes) = (headroom.room(), self.env.store.files().config().buffer_bytes());
        room.booked_bytes = room.booked_bytes.saturating_sub(unbooked_bytes);
        largest_copy_bytes(room, headroom.total_bytes(), buffer_bytes)
    }

    /// Enters the copies in the host's one total, which uploads and volumes go by too.
    fn enter(&self, bookings: &Bookings) {
        self.env.store.headroom().bookings().set_copy_bytes(bookings.awaited_bytes());
    }

    /// What the tenant's folder takes on this host's disk.
    pub async fn copy_bytes(&self, name: &TenantName) -> u64 {
        let (store, name) = (self.env.store.files(), name.clone());
        self.env.machine.blocking(move || store.folder_bytes(&name)).await
    }

    /// Keeps room for a copy of `bytes`, or else says how large a one would fit.
    pub(crate) async fn book(&self, name: TenantName, bytes: u64) -> Result<(), u64> {
        let arrived_bytes = self.copy_bytes(&name).await;
        let bookings = &mut *self.bookings.lock();
        bookings.0.remove(&name);
        self.enter(bookings);
        let room_bytes = self.room_bytes().saturating_add(arrived_bytes);
        if bytes > room_bytes {
            return Err(room_bytes);
        }
        bookings.0.insert(name, Booking { bytes, arrived_bytes, until: Instant::now() + LAPSE });
        self.enter(bookings);
        Ok(())
    }

    pub(crate) async fn follow_bookings(self) {
        loop {
            sleep(MEASURE_EVERY).await;
            let (names, mut sizes) = (Vec::from_iter(self.bookings.lock().0.keys().cloned()), Vec::new());
            for name in names {
                let size = self.copy_bytes(&name).await;
                sizes.push((name, size));
            }
            let bookings = &mut *self.bookings.lock();
            bookings.note_arrivals(sizes, Instant::now());
            self.enter(bookings);
        }
    }

    /// The size of a tenant that this host serves.
    pub(crate) fn tenant_bytes(&self, name: &TenantName) -> Result<u64, Error> {
        let bytes = self.enclave.known(name).and_then(|tenant| tenant.disk_bytes());
        bytes.ok_or_else(|| Error::try_again("the tenant is booting"))
    }

    /// Leaves only the first of the spares that holds the tenant already, or books room for it.
    pub(crate) async fn book_a_spare(
        &self,
        held: &Descriptor,
        Replacement { spares, .. }: &mut Replacement,
        bytes: u64,
    ) -> Result<(), Error> {
        let mut booked = Err(Error::try_again("no host is spare"));
        for spare in std::mem::take(spares) {
            let holds = held.holders().any(|holder| *holder == spare);
            booked = if holds { Ok(()) } else { self.book_on(&spare, &held.name, bytes).await };
            if booked.is_ok() {
                spares.push(spare);
                break;
            }
        }
        booked
    }

    /// Books room on `host` for a tenant of this host's, whose copy takes `bytes`.
    pub(crate) async fn book_on(&self, host: &HostName, name: &TenantName, bytes: u64) -> Result<(), Error> {
        match self.call(host, None, Request::Book(name.clone(), bytes), BOOKING_DEADLINE).await {
            Some(Response::Booked(Ok(()))) => Ok(()),
            Some(Response::Booked(Err(room_bytes))) => Err(Error::TooLarge(format!(
                "{name} takes {} MiB of disk, and {host} has room for {} MiB",
                bytes.div_ceil(1 << 20),
                room_bytes >> 20
            ))),
            _ => Err(Error::TryAgain(format!("{host} is out of reach"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use keelbox_region::Promised;

    use super::*;

    const GIB: u64 = 1 << 30;

    /// B500.
    #[test]
    fn a_copy_leaves_the_margin_or_the_promises_and_not_their_sum() {
        let largest_gib = |free, booked, promised| {
            let room = Room {
                free_bytes: free * GIB,
                spare_bytes: free * GIB,
                reserve_bytes: GIB,
                floor_bytes: 0,
                booked_bytes: booked * GIB,
                promised: Promised { bytes: promised * GIB, tenants: 3 },
            };
            largest_copy_bytes(room, 256 * GIB, GIB).div_ceil(GIB)
        };
        // The margin is 16 GiB, and the reserve and the log take one each.
        assert_eq!([0, 6, 16, 20, 30].map(|promised| largest_gib(24, 0, promised)), [6, 6, 6, 2, 0]);
        assert_eq!([largest_gib(24, 2, 6), largest_gib(18, 0, 0)], [4, 0]);
    }
}
