//! TCP connections through the gate, made from outside (`--publish`) or by the command (`--connect`).

use super::hold::{self, Gate, Held, Output, Source};
use crate::sandbox::Sandbox;
use crate::sys;
use anyhow::{Context, Result, bail};
use keelbox_machine::Os;
use rustix::net::{self, Shutdown, SocketFlags, sockopt};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{Interest, unix::AsyncFd};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

/// Connections that wait to be accepted. The kernel caps it at `somaxconn`.
pub const BACKLOG: u32 = 65_535;
/// More wait in the backlog.
const MAX_CONNECTIONS_PER_PORT: usize = 10_000;
/// A client that comes while the command is starting waits this long for it to listen.
const STARTUP_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// Once the command has ended, how long a peer may take no bytes, or not answer a connection.
const PARTING_PATIENCE: Duration = Duration::from_secs(10);
/// A larger queue in the kernel would make a peer that reads nothing look quick, and earn it room.
const MAX_UNSENT_BYTES: i32 = 256 << 10;
/// How often we ask whether the command has let go of a connection that it had closed for writing.
const PROBE_PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Ports {
    gate: Gate,
    sandbox: Arc<Sandbox>,
    command_ended: CancellationToken,
    tasks: TaskTracker,
}

impl Ports {
    pub fn new(gate: Gate, sandbox: Arc<Sandbox>) -> Self {
        Self { gate, sandbox, command_ended: CancellationToken::new(), tasks: TaskTracker::new() }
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
        let started = CancellationToken::new();
        let deadline = started.clone();
        tokio::spawn(async move {
            sleep(STARTUP_PATIENCE).await;
            deadline.cancel();
        });
        self.accept(listener, move |ports, outer| {
            let started = started.clone();
            async move {
                let client = SocketAddr::try_from(net::getpeername(&outer)?.context("it has no peer")?)?;
                let Ok(inner) = ports.reach_command(client.ip(), port, &started).await else {
                    // That it does not listen is news of the command too.
                    return Ok(ports.gate.pass().await?);
                };
                ports.relay(ports.gate.hold(inner.clone()), &inner, &outer).await
            }
        })
    }

    /// Passes each connection that the command makes to this listener on to `address`.
    pub fn connect(&self, listener: OwnedFd, address: String) -> io::Result<()> {
        self.accept(listener, move |ports, inner| {
            let address = address.clone();
            async move {
                // Its first bytes wait in the same round trip as the connection.
                let held = ports.gate.hold(inner.clone());
                reset_on_close(&inner, true)?;
                ports.gate.pass().await?;
                let outer = ports.patiently(TcpStream::connect(address)).await?;
                ports.relay(held, &inner, &prepare(outer.into_std()?.into())?).await
            }
        })
    }

    /// Call it when no process is left in the sandbox. Waits until all that they sent has left.
    pub async fn drain(&self) {
        self.command_ended.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    fn accept<F>(
        &self,
        listener: OwnedFd,
        serve: impl Fn(Self, Source) -> F + Send + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (ports, listener) = (self.clone(), sys::watch(listener)?);
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_PORT));
        self.tasks.spawn(async move {
            while let Some((socket, place)) = ports.next_connection(&listener, &places).await {
                let connection = serve(ports.clone(), socket);
                ports.tasks.spawn(async move {
                    // Its peers learn of a failure from the reset.
                    let _ = connection.await;
                    drop(place);
                });
            }
        });
        Ok(())
    }

    async fn next_connection(
        &self,
        listener: &AsyncFd<OwnedFd>,
        places: &Arc<Semaphore>,
    ) -> Option<(Source, OwnedSemaphorePermit)> {
        let place = places.clone().acquire_owned().await.ok()?;
        let accept = |listener: &OwnedFd| {
            Ok(net::accept_with(listener, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK)?)
        };
        loop {
            let accepted = tokio::select! {
                accepted = listener.async_io(Interest::READABLE, accept) => accepted,
                // The command may have connected and written just before it ended.
                () = self.command_ended.cancelled() => Ok(accept(listener.get_ref()).ok()?),
            };
            match accepted.and_then(prepare) {
                Ok(socket) => return Some((socket, place)),
                // Out of descriptors, most likely.
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn reach_command(&self, client: IpAddr, port: u16, started: &CancellationToken) -> Result<Source> {
        loop {
            let sandbox = self.sandbox.clone();
            let socket = tokio::task::spawn_blocking(move || sandbox.socket_for(client)).await??;
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            match TcpSocket::from_std_stream(socket.into()).connect(address).await {
                // With nobody listening, the kernel may pick this very port for our end, and connect it to itself.
                Ok(inner) if inner.local_addr()? == address => reset_on_close(&inner, true)?,
                Ok(inner) => {
                    started.cancel();
                    return Ok(prepare(inner.into_std()?.into())?);
                }
                Err(error) if error.kind() == ErrorKind::ConnectionRefused && !started.is_cancelled() => {
                    sleep(RETRY_PAUSE).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The peer sees an orderly close only if the command made one and it passed the gate. Every other end,
    /// our own death included, is a reset, so that half an answer cannot pass for a whole one.
    async fn relay(&self, mut held: Held, inner: &Source, outer: &Source) -> Result<()> {
        [inner, outer].iter().try_for_each(|socket| reset_on_close(socket, true))?;
        // The command's own probes reach only us.
        Os::watch_peer(outer.as_fd())?;
        sys::limit_unsent(outer.as_fd(), MAX_UNSENT_BYTES)?;
        let (closed, broken) = (CancellationToken::new(), CancellationToken::new());
        let outward = async {
            loop {
                match held.release().await? {
                    Output::Bytes(bytes) => self.patiently(hold::write(outer, &bytes)).await?,
                    Output::Aborted => bail!("the command reset the connection"),
                    Output::Closed => break,
                }
            }
            reset_on_close(outer, false)?;
            net::shutdown(outer, Shutdown::Write)?;
            sockopt::set_tcp_keepidle(inner, PROBE_PERIOD)?;
            sockopt::set_tcp_keepintvl(inner, PROBE_PERIOD)?;
            sockopt::set_socket_keepalive(inner, true)?;
            closed.cancel();
            Ok(())
        };
        let inward = async {
            let command_left = async {
                closed.cancelled().await;
                tokio::select! {
                    _ = inner.ready(Interest::ERROR) => {}
                    () = broken.cancelled() => {}
                    () = self.command_ended.cancelled() => {}
                }
            };
            let peer_closed = tokio::select! {
                copied = copy(outer, inner, &broken) => copied.map(|()| true)?,
                () = command_left => false,
            };
            if peer_closed {
                reset_on_close(inner, false)?;
                // If the command has reset it, the other direction says so.
                let _ = net::shutdown(inner, Shutdown::Write);
            } else {
                self.gate.pass().await?;
            }
            anyhow::Ok(())
        };
        tokio::try_join!(outward, inward).map(drop)
    }

    async fn patiently<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let given_up = async {
            self.command_ended.cancelled().await;
            sleep(PARTING_PATIENCE).await;
        };
        tokio::select! {
            biased;
            done = work => done,
            () = given_up => Err(ErrorKind::TimedOut.into()),
        }
    }
}

/// Copies until the peer closes. What the command no longer takes is dropped, since closing a socket with
/// unread bytes would reset it, and destroy an answer that is still on its way.
async fn copy(outer: &Source, inner: &Source, broken: &CancellationToken) -> io::Result<()> {
    loop {
        match &hold::read(outer).await?[..] {
            [] => return Ok(()),
            bytes if hold::write(inner, bytes).await.is_ok() => {}
            _ => broken.cancel(),
        }
    }
}

fn prepare(socket: OwnedFd) -> io::Result<Source> {
    sockopt::set_tcp_nodelay(&socket, true)?;
    Ok(Arc::new(sys::watch(socket)?))
}

fn reset_on_close(socket: impl AsFd, reset: bool) -> io::Result<()> {
    Ok(sockopt::set_socket_linger(socket, reset.then_some(Duration::ZERO))?)
}
