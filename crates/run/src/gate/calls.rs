//! The connections that the sandbox makes. Nothing says whose each is, so a job's exit waits for all that were closed
//! while it ran, and fails unless each is [proven](Command::is_proven) delivered. So it does for those to a published or
//! served port on which nobody listened before the job or after it.

use super::relay::{Command, FIRST_LOOK, PARTING_PATIENCE, RAREST_LOOK, Undelivered, is_unix};
use super::source::Source;
use crate::sandbox::{Connections, Flow};
use crate::sys;
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

#[derive(Default)]
pub struct Calls {
    /// Of `--connect`, `--link` and `--records`.
    listeners: Mutex<Vec<SocketAddr>>,
    /// Those that are Unix sockets. The kernel's table does not have their connections.
    sockets: Mutex<Vec<OwnedFd>>,
    pub in_hand: InHand,
    open: Mutex<HashMap<u64, Arc<Call>>>,
    /// Those that a restart has found to be the command's.
    disowned: Mutex<HashSet<Flow>>,
    count: AtomicU64,
    watches: Mutex<Vec<Weak<Watch>>>,
}

/// Whoever takes a connection from a Unix socket holds a clone, until that has [begun](Calls::begin).
pub type InHand = Arc<()>;

/// How far one connection's bytes have come.
#[derive(Default)]
pub struct Call {
    number: u64,
    /// `None` if it came through a Unix socket.
    flow: Option<Flow>,
    is_unix: bool,
    /// The sandbox's own, if the connection was made to that.
    port: Option<u16>,
    pub sent_bytes: AtomicU64,
    /// How many of those the peer is known to have. It may lag until the end.
    pub taken_bytes: AtomicU64,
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
    /// Those of the sandbox's ports that had no listener then.
    vacant_ports: BTreeSet<u16>,
    /// The first for each [`Call::port`].
    failures: Mutex<BTreeMap<Option<u16>, String>>,
}

impl Watch {
    fn covers(&self, port: Option<u16>) -> bool {
        port.is_none_or(|port| self.vacant_ports.contains(&port))
    }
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

    pub fn begin(&self, inner: &Source, port: Option<u16>) -> Arc<Call> {
        let call = Arc::new(Call {
            number: self.count.fetch_add(1, SeqCst),
            flow: Flow::once_of(inner),
            is_unix: is_unix(inner),
            port,
            ..Call::default()
        });
        if port.is_none() || !self.watches_of(&call).is_empty() {
            self.open.lock().insert(call.number, call.clone());
        }
        call
    }

    fn watches_of(&self, call: &Call) -> Vec<Arc<Watch>> {
        self.watches.lock().iter().filter_map(Weak::upgrade).filter(|it| it.covers(call.port)).collect()
    }

    /// It changes whenever any of these makes headway.
    fn progress(&self, flows: &HashSet<Option<Flow>>) -> Vec<(u64, u64, Option<usize>)> {
        let untaken = |call: &Call| sys::untaken_bytes(call.outer.get()?.upgrade()?.as_fd()).ok();
        let counts = |call: &Call| call.sent_bytes.load(SeqCst) + call.taken_bytes.load(SeqCst);
        let open = self.open.lock();
        let awaited = open.values().filter(|it| flows.contains(&it.flow));
        let mut marks = Vec::from_iter(awaited.map(|it| (it.number, counts(it), untaken(it))));
        marks.sort_unstable();
        marks
    }
}

impl Command {
    /// Call it while we still have the connection's end inside. Gives the `outcome` back.
    pub async fn end_call(&self, call: &Call, inner: &Source, outcome: Result<()>) -> Result<()> {
        let mut watches = self.calls.watches_of(call);
        let is_disowned = call.flow.is_some_and(|it| self.calls.disowned.lock().remove(&it));
        watches.retain(|it| !is_disowned && !it.earlier.lock().contains(&call.flow));
        if let Err(error) = &outcome
            && !watches.is_empty()
            && !self.is_proven(call, inner, error).await
        {
            let why = match error.downcast_ref() {
                Some(Undelivered(why)) => why.clone(),
                None => format!("a connection ended before its peer was known to have every byte: {error}"),
            };
            watches.iter().for_each(|it| _ = it.failures.lock().entry(call.port).or_insert(why.clone()));
        }
        self.calls.watches_of(call).iter().for_each(|it| _ = it.earlier.lock().remove(&call.flow));
        self.calls.open.lock().remove(&call.number);
        outcome
    }

    /// A connection that ends with no error has been delivered. These are the only others that fail no job:
    ///
    /// - The peer had had every byte, and the close.
    /// - It is known how much the sandbox wrote, and the peer has taken that.
    /// - A process still has the connection, and so gets the reset. A Unix socket has none.
    async fn is_proven(&self, call: &Call, inner: &Source, error: &anyhow::Error) -> bool {
        !error.is::<Undelivered>()
            && (call.is_delivered.load(SeqCst)
                || inner.total_bytes().is_some_and(|total| total <= call.taken_bytes.load(SeqCst))
                || !inner.was_reset() && self.is_held(call.flow).await)
    }

    /// Whether a process still has this TCP connection.
    pub async fn is_held(&self, flow: Option<Flow>) -> bool {
        let Some(flow) = flow else { return false };
        self.connections().await.is_ok_and(|now| now.has_owner(flow)) && !self.ending.is_cancelled()
    }

    /// Call it before a job starts. `None` if it can call nobody, and listen on none of the `offered` ports.
    pub async fn watch_calls(&self, offered: &[u16]) -> io::Result<Option<Arc<Watch>>> {
        let vacant_ports = self.vacant(offered.iter().copied().collect()).await?;
        if vacant_ports.is_empty()
            && self.calls.listeners.lock().is_empty()
            && self.calls.sockets.lock().is_empty()
        {
            return Ok(None);
        }
        let mut earlier = self.closed_calls(&vacant_ports).await?;
        // That stands for any connection through a Unix socket.
        earlier.remove(&None);
        let watch = Arc::new(Watch { earlier: earlier.into(), vacant_ports, failures: Mutex::default() });
        let mut watches = self.calls.watches.lock();
        watches.retain(|it| it.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        Ok(Some(watch))
    }

    /// Call it before a restart stops or kills the command's processes. No job answers for what that cuts.
    pub async fn disown_calls(self: &Arc<Self>) -> io::Result<()> {
        if self.calls.listeners.lock().is_empty() {
            return Ok(());
        }
        let command = self.clone();
        let files = spawn_blocking(move || command.jobs.commands_files(&command.sandbox)).await?;
        let table = self.connections().await?;
        let calls = Vec::from_iter(table.calls(&self.calls.listeners.lock()));
        self.calls.disowned.lock().extend(calls.into_iter().filter(|&it| table.is_among(it, &files)));
        Ok(())
    }

    /// Call it once the job has ended. Waits until all that it may have sent has been delivered, and has passed the gate.
    pub async fn settle_calls(&self, watch: &Watch) -> Result<()> {
        let ports = self.vacant(watch.vacant_ports.clone()).await?;
        let mut awaited = self.closed_calls(&ports).await?;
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
            let closed = self.closed_calls(&ports).await?;
            awaited.retain(|it| closed.contains(it));
            let progress = self.calls.progress(&awaited);
            still_for = if progress == last { still_for + pause } else { Duration::ZERO };
            (pause, last) = (RAREST_LOOK.min(2 * pause), progress);
        }
        if let Some((_, why)) =
            watch.failures.lock().iter().find(|(port, _)| port.is_none_or(|it| ports.contains(&it)))
        {
            bail!(Undelivered(why.clone()));
        }
        // The records and other runs answer early.
        Ok(self.gate.pass().await?)
    }

    /// Those of these ports that have no listener.
    async fn vacant(&self, mut ports: BTreeSet<u16>) -> io::Result<BTreeSet<u16>> {
        if !ports.is_empty() {
            let table = self.connections().await?;
            ports.retain(|&port| !table.listens_on(port));
        }
        Ok(ports)
    }

    /// Those that no process has any more, and that are yet to be delivered. The kernel's table has those that wait
    /// in a backlog, and we have those that were reset. Of the connections to the sandbox, only those to these `ports` count.
    async fn closed_calls(&self, ports: &BTreeSet<u16>) -> io::Result<HashSet<Option<Flow>>> {
        let table = self.connections().await?;
        let mut closed = HashSet::from_iter(table.calls(&self.calls.listeners.lock()).map(Some));
        closed.extend(self.calls.has_newcomer().then_some(None));
        let counts = |call: &&Arc<Call>| !call.is_held() && call.port.is_none_or(|it| ports.contains(&it));
        for call in self.calls.open.lock().values().filter(counts) {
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
