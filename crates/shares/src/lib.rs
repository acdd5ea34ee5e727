//! Each tenant's share of a host, so that no tenant or stranger can stop another.
//!
//! - Memory is charged before it is taken, to a [`Share`] and to one pool for the host.
//! - Processor time is handed out in short slices, to the tenant that has had least. One worker thread is never
//!   handed out, so commits, mirroring and heartbeats do not queue behind requests.
//! - Clients come in by one [`door`](Shares::accept). Until they prove who they are, they share one small budget.
//! - A panic in a tenant's work ends that work and no other.

mod door;
mod lobby;
mod memory;
mod outlet;
mod panics;
mod processor;
mod reserve;
mod shedding;
mod socket;
mod sockets;
mod strangers;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize},
    },
};

use crossbeam_utils::CachePadded;
pub use door::{Client, FREE_BYTES};
use keelbox_machine::Machine;
pub use memory::{Charge, Exhausted};
pub use panics::{Panicked, abort_on_uncontained_panic, contain};
use parking_lot::Mutex;
pub use processor::{
    Leeway, Length, LongTurn, OVERDUE, Rush, claim_overdue_turn, is_crowded, is_flooded, note_crowd, pause,
    pause_in_front, take_leeway, woken,
};
pub use shedding::Shed;

use crate::{
    memory::Pool,
    processor::{Credit, Lane, Processor},
    strangers::Strangers,
};

/// The part of the memory for clients that goes to those who have not authenticated.
const STRANGERS_FRACTION: usize = 9;

/// All the shares of one host. Cheap to clone.
#[derive(Clone)]
pub struct Shares(Arc<Table>);

struct Table {
    host: Arc<Resources>,
    tenants: Mutex<Tenants>,
    strangers: Arc<Strangers>,
    /// Strangers take their processor time as one tenant, which new connections make as strong as all the others.
    strangers_share: Share,
    clients: AtomicU64,
    sockets: sockets::Sockets,
}

#[derive(Default)]
struct Tenants {
    by_name: BTreeMap<String, Weak<Account>>,
    /// Shares that nobody holds are swept out when there are more than this.
    sweep_at: usize,
}

struct Resources {
    machine: Machine,
    pool: Pool,
    processor: Processor,
    lanes: [Lane; 2],
    accounts: AtomicU64,
}

/// One tenant's share. Cheap to clone.
#[derive(Clone)]
pub struct Share(Arc<Account>);

/// What every request changes has cache lines of its own, apart from what every request reads.
struct Account {
    id: u64,
    is_strangers: bool,
    host: Arc<Resources>,
    /// Bytes charged, for each [`memory::Use`].
    held: [CachePadded<AtomicUsize>; 3],
    /// The part of that which was forced past the share.
    overdrawn: AtomicUsize,
    /// Charges that wait for room do so in turn.
    memory_queue: tokio::sync::Mutex<()>,
    sheds_until: Mutex<Option<tokio::time::Instant>>,
    /// Tells its slow clients, the slowest first, to give their memory up.
    shed: tokio::sync::Notify,
    /// Processor time so far, on the scheduler's own clock.
    used_nanos: CachePadded<AtomicU64>,
    /// The same for each [`Length`] of long work.
    long_nanos: [AtomicU64; 2],
    credit: CachePadded<Credit>,
    /// Held by the one piece of long work that a tenant may run at a time.
    long_turn: Arc<tokio::sync::Mutex<()>>,
    connections: AtomicUsize,
}

impl Shares {
    /// Shares out `memory_bytes`, and the worker threads of the current runtime.
    pub fn new(machine: Machine, memory_bytes: usize) -> Self {
        let workers = tokio::runtime::Handle::current().metrics().num_workers();
        let strangers_bytes = memory_bytes / STRANGERS_FRACTION;
        let host = Arc::new(Resources {
            machine,
            pool: Pool::new(memory_bytes - strangers_bytes),
            processor: Processor::start(workers),
            lanes: Lane::for_workers(workers),
            accounts: AtomicU64::new(0),
        });
        Self(Arc::new(Table {
            tenants: Mutex::default(),
            strangers: Arc::new(Strangers::new(strangers_bytes)),
            strangers_share: Share::new(&host, true),
            clients: AtomicU64::new(0),
            sockets: sockets::Sockets::new(host.machine.clone()),
            host,
        }))
    }

    /// The share of the tenant with this name, whether this host owns it or only relays its clients.
    pub fn of(&self, name: &str) -> Share {
        let tenants = &mut *self.0.tenants.lock();
        if let Some(account) = tenants.by_name.get(name).and_then(Weak::upgrade) {
            return Share(account);
        }
        if tenants.by_name.len() > tenants.sweep_at {
            tenants.by_name.retain(|_, account| account.strong_count() > 0);
            tenants.sweep_at = 2 * tenants.by_name.len();
        }
        let share = Share::new(&self.0.host, false);
        tenants.by_name.insert(name.to_owned(), Arc::downgrade(&share.0));
        share
    }

    /// The turns that tenants' tasks have had since the last call, and the sum of their waits for a thread.
    pub fn take_waits(&self) -> (u64, std::time::Duration) {
        self.0.host.processor.take_waits()
    }

    /// The memory charged to all tenants, and to strangers.
    pub fn held_bytes(&self) -> (usize, usize) {
        (self.0.host.pool.used_bytes(), self.0.strangers.held_bytes())
    }
}

impl Share {
    fn new(host: &Arc<Resources>, is_strangers: bool) -> Self {
        Self(Arc::new(Account {
            id: host.accounts.fetch_add(1, std::sync::atomic::Ordering::Relaxed),
            is_strangers,
            host: host.clone(),
            held: Default::default(),
            overdrawn: AtomicUsize::new(0),
            memory_queue: Default::default(),
            sheds_until: Mutex::default(),
            shed: Default::default(),
            used_nanos: Default::default(),
            long_nanos: Default::default(),
            credit: Default::default(),
            long_turn: Default::default(),
            connections: AtomicUsize::new(0),
        }))
    }
}
