//! The clients that wait for a key, in the order in which they came.
//!
//! A line watches its key, so any write wakes it, whoever makes that. Only its first client is woken. If that one takes
//! something it leaves, and the next is woken. If it finds nothing, that holds for all, and the line watches again.
//!
//! A line decides only whose turn it is. Every answer comes from a transaction, through the gate.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Waker},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, select_all},
};
use keelbox_enclave::Watch;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// What a line of one client holds, besides copies of its key.
const LINE_BYTES: usize = 1 << 10;

/// When a client began to wait, and a number of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(Instant, u64);

/// What one client of a line lacks, they all lack.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub database: u8,
    pub key: Bytes,
    pub want: Want,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    Element,
    Member,
    /// An entry that this group has not been given.
    NewEntry(Bytes),
    /// An entry after some id. A reader takes nothing from others, so it stands alone.
    Entry(Ticket),
}

/// A line that a client must join. It has no watches if what the key holds is for those ahead.
pub struct Lack {
    pub name: Name,
    /// The most that the client takes.
    pub count: u64,
    pub watches: Vec<Watch>,
}

#[derive(Default)]
pub struct Lines {
    tickets: AtomicU64,
    lines: Mutex<BTreeMap<Name, Line>>,
}

#[derive(Default)]
struct Line {
    /// Each with its [count](Lack::count).
    clients: BTreeMap<Ticket, (u64, Waker)>,
    /// Until this is ready, the key has nothing for them.
    change: Option<BoxFuture<'static, Option<()>>>,
}

/// One client's, in the lines of all its keys.
pub struct Standing {
    lines: Arc<Lines>,
    pub ticket: Ticket,
    names: Vec<Name>,
    pub bytes: usize,
}

impl Name {
    pub fn bytes(&self) -> usize {
        LINE_BYTES + 2 * self.key.len()
    }
}

impl Lines {
    /// For a client that has `waited` for so long, perhaps at another owner. It is in no line yet.
    pub fn admit(self: &Arc<Self>, now: Instant, waited: Duration) -> Standing {
        let ticket = Ticket(now.checked_sub(waited).unwrap_or(now), self.tickets.fetch_add(1, Relaxed));
        Standing { lines: self.clone(), ticket, names: Vec::new(), bytes: 0 }
    }

    /// How many of `count` are left once each client ahead has had its own.
    pub fn left_for(&self, name: &Name, ticket: Ticket, count: u64) -> u64 {
        let lines = self.lines.lock();
        let mut ahead = lines.get(name).into_iter().flat_map(|line| line.clients.range(..ticket));
        ahead.try_fold(count, |left, (_, (taken, _))| left.checked_sub(*taken)).unwrap_or(0)
    }
}

impl Line {
    fn wake_first(&self) {
        self.clients.values().take(1).for_each(|(_, waker)| waker.wake_by_ref());
    }
}

impl Standing {
    /// Each call must name the same lines. The watches hold until their generation is `retired`.
    pub fn join(&mut self, lacks: Vec<Lack>, retired: &CancellationToken) {
        self.names = lacks.iter().map(|lack| lack.name.clone()).collect();
        self.bytes = self.names.iter().map(Name::bytes).sum();
        let lines = &mut *self.lines.lines.lock();
        for Lack { name, count, watches } in lacks {
            let line = lines.entry(name).or_default();
            if !watches.is_empty() {
                let written = select_all(watches.into_iter().map(|watch| watch.written().boxed())).map(drop);
                line.change = Some(Box::pin(retired.clone().run_until_cancelled_owned(written)));
                line.wake_first();
            }
            line.clients.entry(self.ticket).or_insert_with(|| (count, Waker::noop().clone()));
        }
    }

    /// Whether it is the first of a line whose key may have something.
    pub fn has_turn(&self, context: &mut Context) -> bool {
        let lines = &mut *self.lines.lines.lock();
        self.names.iter().any(|name| {
            let Line { clients, change, .. } = lines.get_mut(name).expect("it stands there");
            clients.get_mut(&self.ticket).expect("it stands there").1.clone_from(context.waker());
            let is_first = clients.keys().next() == Some(&self.ticket);
            change.take_if(|change| is_first && change.as_mut().poll(context).is_ready());
            is_first && change.is_none()
        })
    }
}

impl Drop for Standing {
    fn drop(&mut self) {
        for name in &self.names {
            let lines = &mut *self.lines.lines.lock();
            // A command may name a key twice.
            let Some(line) = lines.get_mut(name) else { continue };
            line.clients.remove(&self.ticket);
            line.wake_first();
            if line.clients.is_empty() {
                lines.remove(name);
            }
        }
    }
}
