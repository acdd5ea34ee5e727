//! What a client had at a runner that has left, kept in case its next runner is at this owner too.

use std::collections::BTreeMap;

use keelbox_enclave::{Charge, Share};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::ARRIVAL_LIMIT;
use crate::tunnel::ClientId;

pub struct Lockers<T>(Mutex<BTreeMap<ClientId, Locker<T>>>);

struct Locker<T> {
    contents: T,
    until: Instant,
    _charge: Charge,
}

impl<T> Default for Lockers<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Lockers<T> {
    /// The `share` pays for the `bytes` that they hold.
    pub fn put(&self, client: ClientId, contents: T, share: &Share, bytes: usize) {
        let mut _charge = share.empty_charge();
        _charge.force(bytes + 2 * size_of::<Locker<T>>());
        self.0.lock().insert(client, Locker { contents, until: Instant::now() + ARRIVAL_LIMIT, _charge });
    }

    pub fn take(&self, client: ClientId) -> Option<T> {
        self.0.lock().remove(&client).map(|locker| locker.contents)
    }

    pub fn empty_if(&self, must_go: impl Fn(&T) -> bool) {
        self.0.lock().retain(|_, locker| !must_go(&locker.contents));
    }

    pub fn empty_overdue(&self, now: Instant) {
        self.0.lock().retain(|_, locker| now < locker.until);
    }
}
