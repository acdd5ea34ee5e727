//! Clients' part of the process's descriptors. The rest are kept for files, and for links to other nodes.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use keelbox_machine::Machine;

/// An eighth of the descriptors are kept from clients, or this many if that is more, but never over half.
const LEAST_RESERVE: usize = 2048;
/// A tenant may have this many times as many connections as it leaves to the others.
const GREED: usize = 3;

pub(crate) struct Sockets {
    machine: Machine,
    open: Arc<()>,
    /// How many of them are tenants'.
    pub admitted: AtomicUsize,
}

/// Counts one client's socket while it lives.
pub(crate) type Ticket = Arc<()>;

impl Sockets {
    pub fn new(machine: Machine) -> Self {
        Self { machine, open: Arc::default(), admitted: AtomicUsize::new(0) }
    }

    fn most(&self) -> usize {
        let all = self.machine.net.max_descriptors();
        all - (all / 8).max(LEAST_RESERVE).min(all / 2)
    }

    pub fn ticket(&self) -> Ticket {
        self.open.clone()
    }

    pub fn are_all_open(&self) -> bool {
        Arc::strong_count(&self.open) > self.most()
    }

    /// Whether a tenant with so many `connections` may have another.
    pub fn allow(&self, connections: usize) -> bool {
        connections / GREED + 1 < self.most().saturating_sub(self.admitted.load(Relaxed))
    }
}
