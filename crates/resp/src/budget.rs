//! Memory held for clients: unfinished requests, queued transactions and unread replies.
//!
//! Every connection may hold a little. Beyond that it draws on its tenant's budget and the host's. When either is
//! spent, large requests and replies get `TRYAGAIN`, and small ones carry on.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::reply::Reply;

/// What a connection may hold whatever the budgets say. Charges are in multiples of it, so that ordinary traffic
/// never touches the shared counters.
pub const FREE_BYTES: usize = 64 << 10;
const TENANT_BYTES: usize = 256 << 20;
const HOST_BYTES: usize = 512 << 20;
/// A tenant may hold this much even when others have spent the host's budget.
const TENANT_RESERVE_BYTES: usize = 8 << 20;
const MAX_REPLY_BYTES: usize = 64 << 20;

/// The bytes charged to a tenant or a host.
pub type Usage = Arc<AtomicUsize>;

/// What one tenant, and its host, have been charged.
pub struct Meter {
    tenant: Usage,
    host: Usage,
}

/// One connection's charge, returned when it is dropped.
pub struct Budget {
    pub meter: Arc<Meter>,
    charged: usize,
}

impl Budget {
    pub fn new(tenant: Usage, host: Usage) -> Self {
        Self { meter: Arc::new(Meter { tenant, host }), charged: 0 }
    }

    /// Records that the connection now holds `bytes`.
    pub fn hold(&mut self, bytes: usize) {
        let charge = bytes - bytes % FREE_BYTES;
        if charge != self.charged {
            let change = charge.wrapping_sub(std::mem::replace(&mut self.charged, charge));
            self.meter.tenant.fetch_add(change, Relaxed);
            self.meter.host.fetch_add(change, Relaxed);
        }
    }

    pub fn has_room(&self) -> bool {
        self.meter.has_room()
    }
}

impl Meter {
    pub fn has_room(&self) -> bool {
        let tenant = self.tenant.load(Relaxed);
        tenant < TENANT_RESERVE_BYTES || (tenant < TENANT_BYTES && self.host.load(Relaxed) < HOST_BYTES)
    }

    pub fn reply_room(&self) -> ReplyRoom {
        ReplyRoom { taken: 0, limit: if self.has_room() { MAX_REPLY_BYTES } else { FREE_BYTES } }
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.hold(0);
    }
}

pub fn overloaded() -> Reply {
    Reply::error("TRYAGAIN too much is queued on this tenant's connections")
}

/// How large one command's reply may grow.
#[derive(Clone, Copy)]
pub struct ReplyRoom {
    taken: usize,
    limit: usize,
}

impl ReplyRoom {
    /// Makes room for one part of the reply.
    pub fn take(&mut self, part: Reply) -> Result<Reply, Reply> {
        self.taken += part.bytes();
        match self.limit {
            limit if self.taken <= limit => Ok(part),
            MAX_REPLY_BYTES => {
                Err(Reply::error(format_args!("ERR the reply is over its limit of {MAX_REPLY_BYTES} bytes")))
            }
            _ => Err(overloaded()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_tenants_leave_a_reserve_for_the_others() {
        let host = Usage::default();
        let [mut first, mut second, mut modest] =
            [(); 3].map(|()| Budget::new(Usage::default(), host.clone()));
        first.hold(TENANT_BYTES);
        second.hold(TENANT_BYTES);
        modest.hold(2 << 20);
        assert!(!first.has_room() && modest.has_room());
        modest.hold(TENANT_RESERVE_BYTES);
        assert!(!modest.has_room());
        drop(first);
        assert!(modest.has_room());
        drop((second, modest));
        assert_eq!(host.load(Relaxed), 0);
    }
}
