//! One connection through the gate.
//!
//! - The peer sees an orderly close only if the command made one, it passed the gate, and every byte came before it.
//!   Every other end, our own death included, is a reset, so that half an answer cannot pass for a whole one. A Unix socket
//!   has no reset, and is simply closed.
//! - The connection lasts until the peer has taken every byte. If we give up before that, it fails with [`Undelivered`].

use super::calls::{Call, Calls};
use super::door::Door;
use super::hold::{Gate, Held, Output};
use super::source::Source;
use super::sweeps::{Exposure, Origin, Sweeps};
use super::target::Target;
use crate::sandbox::{Connections, Flow, Sandbox, Tables};
use crate::sys;
use crate::volume::Lost;
use anyhow::{Result, bail, ensure};
use keelbox_machine::PeerWatch;
use rustix::net::{self, AddressFamily, Shutdown, sockopt};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// Once the command has ended, how long a peer may take no bytes, or not answer a connection.
pub const PARTING_PATIENCE: Duration = Duration::from_secs(10);
/// The kernel does not say when a peer has taken bytes, so we look, ever less often.
pub const FIRST_LOOK: Duration = Duration::from_millis(1);
pub const RAREST_LOOK: Duration = Duration::from_millis(500);
/// Between attempts to make or take a connection.
pub const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A larger queue in the kernel would make a peer that reads nothing look quick, and earn it room.
const MAX_UNSENT_BYTES: i32 = 256 << 10;
/// How often we ask whether the command has let go of a connection that it had closed for writing.
const PROBE_PERIOD: Duration = Duration::from_secs(5);

/// We have dropped output, and the command was not told.
#[derive(Debug, thiserror::Error)]
#[error("some of the command's output was not delivered: {0}")]
pub struct Undelivered(pub String);

/// What all connections know of the command.
pub struct Command {
    pub gate: Gate,
    pub sandbox: Arc<Sandbox>,
    pub tables: Arc<Tables>,
    pub door: Arc<Door>,
    pub sweeps: Sweeps,
    pub jobs: super::jobs::Jobs,
    pub calls: Calls,
    /// Its main process has ended.
    pub ending: CancellationToken,
    /// As they stood after that, and before its other processes were killed.
    pub last_connections: OnceLock<Connections>,
    /// None of its processes is left.
    pub ended: CancellationToken,
}

impl Command {
    pub async fn connections(&self) -> io::Result<Connections> {
        let tables = self.tables.clone();
        spawn_blocking(move || tables.read()).await?
    }

    /// Resolves once the command has ended, and `progress` has then stood still for too long.
    pub async fn stalled(&self, progress: impl Fn() -> usize) {
        self.ended.cancelled().await;
        let (mut last, mut since) = (progress(), Instant::now());
        while since.elapsed() < PARTING_PATIENCE {
            sleep(RAREST_LOOK).await;
            let now = progress();
            if now != last {
                (last, since) = (now, Instant::now());
            }
        }
    }
}

/// Our end of a connection with the command.
pub struct Relay {
    pub command: Arc<Command>,
    pub inner: Arc<Source>,
    pub call: Arc<Call>,
    flow: Option<Flow>,
    /// It may be too new for [`Command::last_connections`].
    is_late: bool,
    exposure: Exposure,
}

impl Relay {
    pub fn new(command: Arc<Command>, inner: Arc<Source>, origin: Origin, call: Arc<Call>) -> Self {
        let (is_late, flow) = (command.ending.is_cancelled(), Flow::of(&inner));
        call.inner.get_or_init(|| Arc::downgrade(&inner));
        Self { flow, is_late, exposure: Exposure::new(origin, flow), command, inner, call }
    }

    /// Whoever has made a connection to the command must call it.
    pub async fn end(&self, outcome: Result<()>) -> Result<()> {
        self.command.end_call(&self.call, &self.inner, outcome).await
    }

    pub async fn answer(&self, outer: &Arc<Source>) -> Result<()> {
        self.run(self.command.gate.hold(self.inner.clone()), outer).await
    }

    pub async fn call(self, target: &Target) -> Result<()> {
        // Its first bytes wait in the same round trip as the connection.
        let held = self.command.gate.hold(self.inner.clone());
        reset_on_close(&self.inner, true)?;
        self.command.gate.pass().await?;
        let connected = tokio::select! {
            biased;
            connected = target.connect() => connected,
            () = self.command.stalled(|| 0) => Err(ErrorKind::TimedOut.into()),
        };
        match connected.and_then(prepare) {
            Ok(outer) => self.run(held, &outer).await,
            // The peer had accepted it, and has reset it before we looked. A refusal has another error.
            Err(error)
                if [ErrorKind::ConnectionReset, ErrorKind::BrokenPipe].contains(&error.kind())
                    && !is_unix(&self.inner) =>
            {
                Err(error.into())
            }
            Err(error) if self.inner.has_spoken() && !self.can_be_told().await => {
                bail!(Undelivered(format!("cannot connect to {target}: {error}")))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn run(&self, held: Held, outer: &Arc<Source>) -> Result<()> {
        self.call.outer.get_or_init(|| Arc::downgrade(outer));
        [&self.inner, outer].iter().try_for_each(|socket| reset_on_close(socket, true))?;
        // The command's own probes reach only us.
        let watch = (!is_unix(outer)).then(|| PeerWatch::new(outer.as_fd())).transpose()?;
        if watch.is_some() {
            sys::limit_unsent(outer.as_fd(), MAX_UNSENT_BYTES)?;
        }
        let closed = CancellationToken::new();
        let outward = async { self.outward(held, outer).await.map(|()| closed.cancel()) };
        let Err(error) = tokio::try_join!(outward, self.inward(outer, &closed)) else { return Ok(()) };
        self.call.taken_bytes.store(self.taken_bytes(outer), SeqCst);
        // No reset can tell the command, which will read an ordinary end.
        if is_unix(&self.inner) && !error.is::<Lost>() && self.inner.bytes_so_far() > self.taken_bytes(outer)
        {
            bail!(Undelivered(format!("a peer left before it had taken every byte: {error}")));
        }
        let has_vanished = watch.is_some_and(|it| it.has_given_up()) || outer.has_timed_out();
        if has_vanished && !closed.is_cancelled() && self.inner.has_spoken() && !self.can_be_told().await {
            bail!(Undelivered("a peer stopped answering before it had taken every byte".into()));
        }
        Err(error)
    }

    /// A Unix socket says only whether its peer has read all.
    fn taken_bytes(&self, outer: &Source) -> u64 {
        match sys::untaken_bytes(outer.as_fd()) {
            Ok(untaken) if !is_unix(outer) || untaken == 0 && !outer.was_reset() => {
                self.call.sent_bytes.load(SeqCst).saturating_sub(untaken as u64)
            }
            _ => 0,
        }
    }

    async fn outward(&self, mut held: Held, outer: &Source) -> Result<()> {
        loop {
            match held.release().await? {
                Output::Bytes(bytes) => {
                    self.patiently(outer, outer.write(&bytes)).await?;
                    self.call.sent_bytes.fetch_add(bytes.len() as u64, SeqCst);
                }
                Output::Aborted => bail!("the command reset the connection"),
                Output::Closed => break,
            }
        }
        if !self.was_closed_by_command().await {
            self.patiently(outer, taken(outer, 0)).await?;
            bail!("the process that had the connection was killed");
        }
        net::shutdown(outer, Shutdown::Write)?;
        // The close counts as one.
        self.call.sent_bytes.fetch_add(1, SeqCst);
        self.patiently(outer, taken(outer, 1)).await?;
        // Its queue is emptied when its peer dies, too.
        ensure!(!is_unix(outer) || !outer.was_reset(), "the peer has left bytes unread");
        reset_on_close(outer, false)?;
        self.call.is_delivered.store(true, SeqCst);
        if is_unix(&self.inner) { Ok(()) } else { Ok(self.probe_inner()?) }
    }

    /// Has the command's end, which it has closed for writing, fail once it has let go of it.
    pub fn probe_inner(&self) -> io::Result<()> {
        sockopt::set_tcp_keepidle(&self.inner, PROBE_PERIOD)?;
        sockopt::set_tcp_keepintvl(&self.inner, PROBE_PERIOD)?;
        Ok(sockopt::set_socket_keepalive(&self.inner, true)?)
    }

    async fn inward(&self, outer: &Source, closed: &CancellationToken) -> Result<()> {
        let broken = CancellationToken::new();
        let command_left = async {
            closed.cancelled().await;
            tokio::select! {
                () = self.inner.failed() => {}
                () = hung_up(&self.inner), if is_unix(&self.inner) => {}
                () = broken.cancelled() => {}
                () = self.command.ended.cancelled() => {}
            }
        };
        let peer_closed = tokio::select! {
            copied = copy(outer, &self.inner, &broken) => copied.map(|()| true)?,
            () = command_left => false,
        };
        if peer_closed {
            reset_on_close(&self.inner, false)?;
            // If the command has reset it, the other direction says so.
            let _ = net::shutdown(&self.inner, Shutdown::Write);
        } else {
            self.command.gate.pass().await?;
        }
        Ok(())
    }

    /// Whether the close that we have read is the command's own, and not the kernel's for a process that we killed.
    pub async fn was_closed_by_command(&self) -> bool {
        self.command.sweeps.settled().await;
        match self.command.last_connections.get() {
            _ if self.flow.is_some_and(|flow| self.exposure.has_cut(flow)) => false,
            Some(last) => self.flow.is_none_or(|flow| last.is_closed(flow).unwrap_or(!self.is_late)),
            None => self.command.sandbox.is_alive(),
        }
    }

    /// Whether the command will learn of a reset.
    pub async fn can_be_told(&self) -> bool {
        self.command.is_held(self.flow).await || !is_unix(&self.inner) && self.inner.was_reset()
    }

    async fn patiently(&self, outer: &Source, work: impl Future<Output = io::Result<()>>) -> Result<()> {
        tokio::select! {
            biased;
            done = work => return Ok(done?),
            () = self.command.stalled(|| sys::untaken_bytes(outer.as_fd()).unwrap_or_default()) => {}
        }
        if self.inner.was_reset() {
            bail!("the command had given the connection up");
        }
        bail!(Undelivered(format!("a peer took no bytes for {PARTING_PATIENCE:?} after the command's end")))
    }
}

/// Waits until the peer has acknowledged all but `spare` bytes, and fails if it resets the connection first.
pub async fn taken(outer: &Source, spare: usize) -> io::Result<()> {
    let mut pause = FIRST_LOOK;
    loop {
        let is_connected = net::getpeername(outer);
        if sys::untaken_bytes(outer.as_fd())? <= spare {
            return Ok(());
        }
        is_connected?;
        sleep(pause).await;
        pause = RAREST_LOOK.min(2 * pause);
    }
}

/// Waits until the other end of a Unix socket has let go of it.
async fn hung_up(socket: &Source) {
    while !sys::has_hung_up(socket.as_fd()) {
        sleep(PROBE_PERIOD).await;
    }
}

/// Copies until the peer closes. What the command no longer takes is dropped, since closing a socket with
/// unread bytes would reset it, and destroy an answer that is still on its way.
async fn copy(outer: &Source, inner: &Source, broken: &CancellationToken) -> io::Result<()> {
    loop {
        match &outer.read().await?[..] {
            [] => return Ok(()),
            bytes if inner.write(bytes).await.is_ok() => {}
            _ => broken.cancel(),
        }
    }
}

pub fn prepare(socket: OwnedFd) -> io::Result<Arc<Source>> {
    if !is_unix(&socket) {
        sockopt::set_tcp_nodelay(&socket, true)?;
    }
    Source::new(socket)
}

pub fn is_unix(socket: impl AsFd) -> bool {
    sockopt::socket_domain(socket) == Ok(AddressFamily::UNIX)
}

pub fn reset_on_close(socket: impl AsFd, reset: bool) -> io::Result<()> {
    Ok(sockopt::set_socket_linger(socket, reset.then_some(Duration::ZERO))?)
}
