//! The memory of a generation's writes, which stays charged to the tenant until they are anchored.
//!
//! A client that hangs up does not release it, so it also bounds how far writes can run ahead of the disk.

use std::collections::VecDeque;

use keelbox_shares::Charge;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Unpublished(Mutex<Charges>);

#[derive(Default)]
struct Charges {
    published: u64,
    /// By version, oldest first.
    waiting: VecDeque<(u64, Charge)>,
}

impl Unpublished {
    /// Keeps `charge` until `version` is published.
    pub fn hold(&self, version: u64, charge: Charge) {
        let Charges { published, waiting } = &mut *self.0.lock();
        match waiting.back_mut() {
            _ if version <= *published => {}
            Some((newest, held)) if version <= *newest => held.merge(charge),
            _ => waiting.push_back((version, charge)),
        }
    }

    pub fn release(&self, version: u64) {
        let Charges { published, waiting } = &mut *self.0.lock();
        *published = version.max(*published);
        while waiting.pop_front_if(|(oldest, _)| *oldest <= version).is_some() {}
    }
}
