//! The connections that the sandbox makes. Nothing says whose each is, so a job's exit waits for all that were closed
//! while it ran, and fails if one was not delivered.

use super::relay::{Command, FIRST_LOOK, PARTING_PATIENCE, RAREST_LOOK, Undelivered, is_unix};
use super::source::Source;
use crate::sandbox::{Connections, Flow};
use crate::sys;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::time::sleep;

#[derive(Default)]
pub struct Calls {
    /// Of `--connect`, `--link` and `--records`.
    listeners: Mutex<Vec<SocketAddr>>,
    /// Those that are Unix sockets. The kernel's table does not have their connections.
    sockets: Mutex<Vec<OwnedFd>>,
    pub in_hand: InHand,
    open: Mutex<HashMap<u64, Arc<Call>>>,
    count: AtomicU64,
    watches: Mutex<Vec<Weak<Watch>>>,
}

/// Whoever takes a connection from a Unix socket holds a clone, until that has [begun](Calls::begin).
pub type InHand = Arc<()>;

/// How far one connection's bytes have come.
#[derive(Default)]
pub struct Call {
    number: u64,
    /// `None` if it was reset before we took it, or came through a Unix socket.
    flow: Option<Flow>,
    is_unix: bool,
    pub sent_bytes: AtomicU64,
    /// Our end inside, if a relay reads it.
    pub inner: OnceLock<Weak<Source>>,
    /// The socket that carries them on, if one does.
    pub outer: OnceLock<Weak<Source>>,
    /// The peer has all of them. It may keep its own side open for long.
    pub is_delivered: AtomicBool,
}

impl Call {
    /// Whether it came through a Unix socket, and a process still has it.
    fn is_held(&self) -> bool {
        self.is_unix
            && self.inner.get().and_then(Weak::upgrade).is_some_and(|it| !sys::has_hung_up(it.as_fd()))
    }

    /// Whether it was closed without a byte, as a probe of a port is. Its peer may never answer.
    fn is_empty(&self, table: &Connections) -> bool {
        self.flow.is_some_and(|it| table.has_gate_had_close(it))
            && self.inner.get().and_then(Weak::upgrade).is_some_and(|it| !it.has_spoken())
    }
}

/// What becomes of the connections while one job runs.
pub struct Watch {
    /// Those that were closed before it began, and are still on their way.
    earlier: Mutex<HashSet<Option<Flow>>>,
    failure: OnceLock<String>,
}

impl Calls {
    pub fn add_listener(&self, listener: &OwnedFd) -> io::Result<()> {
        match is_unix(listener) {
            true => self.sockets.lock().push(listener.try_clone()?),
            false => self.listeners.lock().push(rustix::net::getsockname(listener)?.try_into()?),
        }
        Ok(())
    }

    /// Whether a connection to a Unix socket has yet to begin. It looks in the order in which one moves.
    fn has_newcomer(&self) -> bool {
        let has_backlog =
            |it| poll(&mut [PollFd::new(it, PollFlags::IN)], Some(&Timespec::default())) != Ok(0);
        self.sockets.lock().iter().any(has_backlog) || Arc::strong_count(&self.in_hand) > 1
    }

    pub fn begin(&self, inner: &Source) -> Arc<Call> {
        let call = Arc::new(Call {
            number: self.count.fetch_add(1, SeqCst),
            flow: Flow::of(inner),
            is_unix: is_unix(inner),
            ..Call::default()
        });
        self.open.lock().insert(call.number, call.clone());
        call
    }

    pub fn end(&self, call: &Call, outcome: &Result<()>) {
        let failure = outcome.as_ref().err().and_then(|it| it.downcast_ref::<Undelivered>());
        for watch in self.watches.lock().iter().filter_map(Weak::upgrade) {
            if !watch.earlier.lock().remove(&call.flow)
                && let Some(Undelivered(why)) = failure
            {
                watch.failure.get_or_init(|| why.clone());
            }
        }
        self.open.lock().remove(&call.number);
    }

    /// It changes whenever any of these makes headway.
    fn progress(&self, flows: &HashSet<Option<Flow>>) -> Vec<(u64, u64, Option<usize>)> {
        let untaken = |call: &Call| sys::untaken_bytes(call.outer.get()?.upgrade()?.as_fd()).ok();
        let open = self.open.lock();
        let awaited = open.values().filter(|it| flows.contains(&it.flow));
        let mut marks =
            Vec::from_iter(awaited.map(|it| (it.number, it.sent_bytes.load(SeqCst), untaken(it))));
        marks.sort_unstable();
        marks
    }
}

impl Command {
    /// Call it before a job starts. `None` if the sandbox can call nobody.
    pub async fn watch_calls(&self) -> io::Result<Option<Arc<Watch>>> {
        if self.calls.listeners.lock().is_empty() && self.calls.sockets.lock().is_empty() {
            return Ok(None);
        }
        let mut earlier = self.closed_calls().await?;
        // That stands for any connection that was reset.
        earlier.remove(&None);
        let watch = Arc::new(Watch { earlier: earlier.into(), failure: OnceLock::new() });
        let mut watches = self.calls.watches.lock();
        watches.retain(|it| it.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        Ok(Some(watch))
    }

    /// Call it once the job has ended. Waits until all that it may have sent has been delivered, and has passed the gate.
    pub async fn settle_calls(&self, watch: &Watch) -> Result<()> {
        let mut awaited = self.closed_calls().await?;
        awaited.retain(|it| !watch.earlier.lock().contains(it));
        let (mut pause, mut still_for, mut last) = (FIRST_LOOK, Duration::ZERO, Vec::new());
        while !awaited.is_empty() {
            ensure!(
                still_for < PARTING_PATIENCE,
                Undelivered(format!("a peer took no bytes for {PARTING_PATIENCE:?} after the job's end"))
            );
            // A wait for the fleet is not the peer's.
            self.gate.pass().await?;
            sleep(pause).await;
            // A list can miss an end that is open, so each is checked again.
            let closed = self.closed_calls().await?;
            awaited.retain(|it| closed.contains(it));
            let progress = self.calls.progress(&awaited);
            still_for = if progress == last { still_for + pause } else { Duration::ZERO };
            (pause, last) = (RAREST_LOOK.min(2 * pause), progress);
        }
        if let Some(why) = watch.failure.get() {
            bail!(Undelivered(why.clone()));
        }
        // The records and other runs answer early.
        Ok(self.gate.pass().await?)
    }

    /// Those that no process has any more, and that are yet to be delivered. The kernel's table has those that wait
    /// in a backlog, and we have those that were reset.
    async fn closed_calls(&self) -> io::Result<HashSet<Option<Flow>>> {
        let table = self.connections().await?;
        let mut closed = HashSet::from_iter(table.calls(&self.calls.listeners.lock()).map(Some));
        closed.extend(self.calls.has_newcomer().then_some(None));
        for call in self.calls.open.lock().values().filter(|it| !it.is_held()) {
            if !call.is_delivered.load(SeqCst) && !call.is_empty(&table) {
                closed.insert(call.flow);
            } else if call.flow.is_some() {
                closed.remove(&call.flow);
            }
        }
        closed.retain(|flow| !flow.is_some_and(|it| table.has_owner(it)));
        Ok(closed)
    }
}
