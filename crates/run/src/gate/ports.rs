//! The listeners for connections through the gate, made from outside (`--publish`) or by the command (`--connect`).

use super::calls::{Call, InHand};
use super::door::{Door, Visit};
use super::hold::Gate;
use super::places::{Place, Pool};
use super::relay::{Command, RETRY_PAUSE, Relay, Undelivered, is_unix, prepare, reset_on_close};
use super::source::Source;
use super::sweeps::{Moment, Origin};
use super::target::Target;
use crate::sandbox::{Sandbox, Tables};
use crate::sys;
use crate::volume::Lost;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::net::{self, SocketFlags};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::io::unix::AsyncFd;
use tokio::net::TcpSocket;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// Connections that wait to be accepted. The kernel caps it at `somaxconn`.
pub const BACKLOG: u32 = 65_535;
/// A client that comes while the command is starting waits this long for it to listen.
pub const STARTUP_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Ports {
    pub(super) command: Arc<Command>,
    /// Why we have dropped output, if we have.
    dropped: Arc<Mutex<Option<anyhow::Error>>>,
    pub(super) pool: Pool,
    pub(super) tasks: TaskTracker,
}

impl Ports {
    /// There will be `count` listeners.
    pub fn new(gate: Gate, sandbox: Arc<Sandbox>, tables: Tables, count: usize) -> Self {
        let (ending, ended) = (CancellationToken::new(), CancellationToken::new());
        let command = Command {
            gate,
            sandbox,
            tables: tables.into(),
            door: Door::new(),
            sweeps: Default::default(),
            jobs: Default::default(),
            calls: Default::default(),
            ending,
            last_connections: OnceLock::new(),
            ended,
        };
        Self {
            command: Arc::new(command),
            dropped: Arc::default(),
            pool: Pool::new(count),
            tasks: TaskTracker::new(),
        }
    }

    /// A listener for [`Self::publish`].
    pub fn listen(address: &str) -> Result<OwnedFd> {
        let address = address.to_socket_addrs()?.next().context("the name has no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        // Inherited, this also covers a client that is still in the backlog when we die.
        reset_on_close(&socket, true)?;
        Ok(socket.listen(BACKLOG)?.into_std()?.into())
    }

    /// Passes each connection from outside to this port of the command's, from the client's own address.
    pub fn publish(&self, listener: OwnedFd, port: u16) -> io::Result<()> {
        self.accept(listener, move |ports, outer, _| {
            async move {
                let client = SocketAddr::try_from(net::getpeername(&outer)?.context("it has no peer")?)?;
                let Ok((relay, _visit)) = ports.reach_command(client.ip(), port, Some(&outer)).await else {
                    // That it does not listen is news of the command too.
                    return Ok(ports.command.gate.pass().await?);
                };
                relay.end(relay.answer(&outer).await).await
            }
        })
    }

    /// Passes each connection that the command makes to this listener on to `target`.
    pub fn connect(&self, listener: OwnedFd, target: Target) -> io::Result<()> {
        self.take_calls(listener, move |ports, inner, origin, call| {
            let (relay, target) = (Relay::new(ports.command, inner, origin, call), target.clone());
            async move { relay.call(&target).await }
        })
    }

    /// Serves the connections that the sandbox makes to this listener.
    pub(super) fn take_calls<F>(
        &self,
        listener: OwnedFd,
        serve: impl Fn(Self, Arc<Source>, Origin, Arc<Call>) -> F + Send + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.command.calls.add_listener(&listener)?;
        self.accept(listener, move |ports, inner, origin| {
            let (command, call) = (ports.command.clone(), ports.command.calls.begin(&inner, None));
            let served = serve(ports, inner.clone(), origin, call.clone());
            async move { command.end_call(&call, &inner, served.await).await }
        })
    }

    /// Call it before the command's processes are stopped or killed.
    pub async fn note_stop(&self) {
        let command = self.command.clone();
        let _ = spawn_blocking(move || command.jobs.note_cuts(&command.sandbox)).await;
    }

    /// Call it when the command has ended, and before the processes that it has left are killed.
    pub async fn note_end(&self) -> Result<()> {
        self.command.ending.cancel();
        self.note_stop().await;
        if !self.tasks.is_empty() {
            let connections = self.command.connections().await;
            let _ = self.command.last_connections.set(connections.context("cannot list its connections")?);
        }
        Ok(())
    }

    /// Call it when no process is left in the sandbox. Waits until all that they sent has left, and fails if some of
    /// it never will. What a peer has refused by closing does not count.
    pub async fn drain(&self) -> Result<()> {
        self.command.ended.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        self.dropped.lock().take().map_or(Ok(()), Err)
    }

    fn accept<F>(
        &self,
        listener: OwnedFd,
        serve: impl Fn(Self, Arc<Source>, Origin) -> F + Send + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (ports, listener) = (self.clone(), sys::watch(listener)?);
        let (places, mut empty_at) = (self.pool.for_a_port(), self.command.sweeps.now());
        self.tasks.spawn(async move {
            while let place = places.take().await
                && let Some((socket, origin, _in_hand)) =
                    ports.next_connection(&listener, &mut empty_at).await
            {
                ports.follow(place, serve(ports.clone(), socket, origin));
            }
        });
        Ok(())
    }

    pub(super) fn follow(&self, place: Place, connection: impl Future<Output = Result<()>> + Send + 'static) {
        let dropped = self.dropped.clone();
        self.tasks.spawn(async move {
            // Any other failure is the doing of one end, and the other learns of it from the reset.
            if let Err(error) = connection.await
                && (error.is::<Lost>() || error.is::<Undelivered>())
            {
                dropped.lock().get_or_insert(error);
            }
            drop(place);
        });
    }

    /// `empty_at` is when the listener's backlog was last seen empty.
    async fn next_connection(
        &self,
        listener: &AsyncFd<OwnedFd>,
        empty_at: &mut Moment,
    ) -> Option<(Arc<Source>, Origin, Option<InHand>)> {
        let is_unix = is_unix(listener);
        loop {
            // The command may have connected and written just before it ended.
            let (has_ended, now) = (self.command.ended.is_cancelled(), self.command.sweeps.now());
            let in_hand = is_unix.then(|| self.command.calls.in_hand.clone());
            let accepted = net::accept_with(listener, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK);
            match accepted.map_err(io::Error::from).and_then(prepare).map(|it| (it, in_hand)) {
                Ok((socket, in_hand)) => {
                    return Some((
                        socket,
                        Origin { made_after: empty_at.clone(), taken_after: now },
                        in_hand,
                    ));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock && has_ended => return None,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    *empty_at = now;
                    tokio::select! {
                        Ok(mut ready) = listener.readable() => ready.clear_ready(),
                        () = self.command.ended.cancelled() => {}
                        // An idle listener must not keep every sweep's lists.
                        () = empty_at.passed() => {}
                    }
                }
                // Out of descriptors, most likely.
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    pub(super) async fn reach_command(
        &self,
        client: IpAddr,
        port: u16,
        outer: Option<&Arc<Source>>,
    ) -> Result<(Relay, Visit)> {
        loop {
            let visit = self.command.door.enter(port, outer).await;
            let sandbox = self.command.sandbox.clone();
            let socket = spawn_blocking(move || sandbox.socket_for(client)).await??;
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            let now = self.command.sweeps.now();
            match TcpSocket::from_std_stream(socket.into()).connect(address).await {
                // With nobody listening, the kernel may pick this very port for our end, and connect it to itself.
                Ok(inner) if inner.local_addr()? == address => reset_on_close(&inner, true)?,
                Ok(inner) => {
                    let inner = prepare(inner.into_std()?.into())?;
                    visit.note_connection(&inner);
                    let origin = Origin { made_after: now.clone(), taken_after: now };
                    let call = self.command.calls.begin(&inner, Some(port));
                    return Ok((Relay::new(self.command.clone(), inner, origin, call), visit));
                }
                Err(error) if error.kind() == ErrorKind::ConnectionRefused && visit.may_try_again() => {
                    drop(visit);
                    sleep(RETRY_PAUSE).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}
