//! The sandbox leaves a program no way out but the gate: namespaces of its own, a read-only view of the machine
//! without its sockets, and no privilege that could undo either.
//!
//! Its first process is a fork of ours, which builds it, starts the command and reaps orphans. This module is
//! the handle that stays outside.

mod caller;
mod channel;
mod children;
mod clients;
mod connections;
mod direct_calls;
mod errands;
pub mod flusher;
mod home;
mod image;
mod init;
mod kill;
mod last_look;
mod launch;
mod leftovers;
mod lifeline;
mod listed;
pub mod lock_calls;
mod machine;
pub mod mounts;
mod names;
mod network;
mod outlets;
mod privileges;
pub mod probe;
pub mod processes;
mod rehearsal;
mod root;
mod routes;
mod scratch;
mod shepherd;
mod streams;
mod suspension;
pub mod sync_calls;
pub mod syncer;
mod write_back;
mod writers;

pub use channel::{CannotRun, Channel, Ending, Event, MAX_MESSAGE_BYTES, Order, Rest, Watched};
pub use children::killed_by;
pub use connections::{Connections, Flow, Tables};
pub use errands::Errand;
pub use image::Image;
pub use names::Names;
pub use privileges::ONLY_IDS;
pub use streams::{Streams, Wiring};
pub use write_back::copies_pages;

use crate::sys;
use crate::volume::{Preview, serve_probe};
use anyhow::{Context, Result, bail};
use flusher::Flusher;
use lock_calls::{LockCalls, Sorter};
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, StatxFlags};
use rustix::process::{self, Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, WaitOptions};
use std::ffi::OsString;
use std::io;
use std::net::{IpAddr, SocketAddrV4};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use sync_calls::SyncCalls;
use syncer::Syncer;

/// Where the command finds its volume, unless an [`Image`] has another place.
const VOLUME: &str = "/volume";
/// The command's home folder, which is kept with its volume. It hides none of the machine's, where programs may be installed.
const HOME: &str = "/keelbox-home";

/// The image's place for the volume. A process builds one sandbox, and sets this before it forks.
static MOUNT: OnceLock<PathBuf> = OnceLock::new();

/// Where the command finds its volume.
fn volume() -> &'static Path {
    MOUNT.get().map_or(Path::new(VOLUME), PathBuf::as_path)
}

/// Whether a path in the sandbox, with no links in it, is on the volume's filesystem.
pub fn lasts(path: &Path) -> bool {
    path.starts_with(volume()) || path.starts_with(HOME)
}

pub struct Plan {
    pub command: Vec<OsString>,
    /// What `--env` sets.
    pub variables: Vec<(OsString, OsString)>,
    /// Its root, if that does not show the machine's files.
    pub image: Option<Image>,
    /// Loopback addresses inside the sandbox on which the gate listens.
    pub listen: Vec<SocketAddrV4>,
    pub names: Names,
    /// Whether any port is published.
    pub has_clients: bool,
    pub has_volume: bool,
    /// Whether a command that cannot start would take the volume from another, and so is tried first.
    pub is_rehearsed: bool,
    /// Whether it takes [`Errand`]s.
    pub is_controlled: bool,
    pub wiring: Wiring,
    pub callers_folder: PathBuf,
    /// Those of the filesystems that hold the secret, which the command must not see.
    pub secrets_devices: std::collections::BTreeSet<u64>,
}

/// The outer ends of everything that crosses the sandbox's wall.
pub struct Ends {
    /// `/dev/fuse`, mounted at [`volume`].
    pub fuse: OwnedFd,
    /// The sandbox's `/proc`.
    pub processes: OwnedFd,
    pub tables: Tables,
    /// Takes the channel of each [`Errand`].
    pub errands: Channel,
    /// A sync can wait for a punch, and that for its pages to be dropped. So each has its own.
    pub syncer: Syncer,
    pub dropper: Syncer,
    /// A drop can wait for a write-back, and that for an order.
    pub flusher: Flusher,
    pub sync_calls: SyncCalls,
    pub lock_calls: LockCalls,
    /// In the order of [`Plan::listen`].
    pub listeners: Vec<OwnedFd>,
    /// In the order of [`Image::sockets`].
    pub sockets: Vec<OwnedFd>,
    /// The name server's socket, if there are any [`Plan::names`].
    pub lookups: Option<OwnedFd>,
    pub streams: Streams,
}

/// Every process inside dies when this is dropped, or with this process.
pub struct Sandbox {
    pid: Pid,
    init: OwnedFd,
    orders: Mutex<Channel>,
    events: Channel,
}

impl Sandbox {
    /// Builds the sandbox, and leaves the command waiting for [`Self::proceed`]. Fails with [`CannotRun`] if
    /// the command is known not to start.
    ///
    /// This forks, so call it on the main thread before any other is started.
    pub fn build(plan: &Plan, preview: Preview) -> Result<(Self, Ends)> {
        if let Some(mount) = plan.image.as_ref().and_then(|it| it.mount.clone()) {
            MOUNT.get_or_init(|| mount);
        }
        let ((orders, inner_orders), (events, inner_events)) = (Channel::pair()?, Channel::pair()?);
        let ((syncs, inner_syncs), (drops, inner_drops)) = (Channel::pair()?, Channel::pair()?);
        let ((flushes, inner_flushes), (life, inner_life)) = (Channel::pair()?, Channel::pair()?);
        // A new PID namespace starts with a child's child, which becomes ours when its parent ends.
        process::set_child_subreaper(Some(process::getpid()))?;
        let Some(middle) = sys::fork()? else {
            drop((orders, events, syncs, drops, flushes, life));
            init::enter(
                plan,
                inner_orders,
                inner_events,
                [inner_syncs, inner_drops, inner_flushes, inner_life],
            )
        };
        drop((inner_orders, inner_events, inner_syncs, inner_drops, inner_flushes, inner_life));
        crate::cuts::start_taker()?;
        process::waitpid(Some(middle), WaitOptions::empty())?;
        let pid = match events.receive()? {
            Some((Event::Forked(pid), _)) => Pid::from_raw(pid).context("the sandbox has no process")?,
            other => return Err(failure(other)),
        };
        let init = process::pidfd_open(pid, PidfdFlags::empty()).context("it needs Linux 6.6 or later")?;
        lifeline::watch(life, [&syncs, &drops, &flushes])?;
        let ([syncer, dropper], flusher) = ([syncs, drops].map(Syncer), Flusher::start(flushes)?);
        let sandbox = Self { pid, init, orders: orders.into(), events };
        sandbox.orders.lock().send(&Order::Proceed, None)?;
        if plan.has_volume {
            serve_probe(sandbox.next_descriptor()?)?;
        }
        if plan.is_rehearsed {
            sandbox.check_command(preview)?;
        }
        let mut next = || sandbox.next_descriptor();
        let (fuse, processes, errands) = (next()?, next()?, next()?.into());
        let tables = Tables::open(&processes).context("cannot list its connections")?;
        let sockets = plan.image.iter().flat_map(|it| &it.sockets).map(|_| next()).collect::<Result<_>>()?;
        let listeners = plan.listen.iter().map(|_| next()).collect::<Result<_>>()?;
        let lookups = (!plan.names.is_empty()).then(next).transpose()?;
        let streams = Streams::receive(&plan.wiring, &mut next)?;
        let (calls, lock_calls) = tokio::sync::mpsc::unbounded_channel();
        let locks = Sorter { calls, init: pid.as_raw_pid() as u32 };
        let sync_calls = match sandbox.events.receive()? {
            Some((Event::Descriptor, listener)) => {
                SyncCalls::new(listener, sandbox.volume_device().ok().filter(|_| plan.has_volume), locks)
            }
            other => return Err(failure(other)),
        };
        Ok((
            sandbox,
            Ends {
                fuse,
                processes,
                tables,
                errands,
                syncer,
                dropper,
                flusher,
                sync_calls,
                lock_calls,
                listeners,
                sockets,
                lookups,
                streams,
            },
        ))
    }

    /// Serves the rehearsal, and fails if it shows that the command cannot be started.
    fn check_command(&self, preview: Preview) -> Result<()> {
        preview.serve(self.next_descriptor()?)?;
        match self.events.receive()? {
            Some((Event::CannotRun(failure), _)) if preview.confirm()? => Err(failure.into()),
            Some((Event::CannotRun(_) | Event::Ready, _)) => Ok(()),
            other => Err(failure(other)),
        }
    }

    fn next_descriptor(&self) -> Result<OwnedFd> {
        match self.events.receive()? {
            Some((Event::Descriptor, Some(descriptor))) => Ok(descriptor),
            other => Err(failure(other)),
        }
    }

    /// The device number of the volume. It makes no call to it, which nobody would answer if we were killed meanwhile.
    pub fn volume_device(&self) -> io::Result<u64> {
        let path = format!("/proc/{}/root{}", self.pid.as_raw_nonzero(), volume().display());
        let found = fs::statx(fs::CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        Ok(fs::makedev(found.stx_dev_major, found.stx_dev_minor))
    }

    /// Runs the command, for which the volume must be served by now. After [`Event::Ended`], kills what it has left.
    pub fn proceed(&self) -> io::Result<()> {
        self.orders.lock().send(&Order::Proceed, None)
    }

    /// Signals the command, or its whole process group as a terminal would.
    pub fn signal(&self, signal: Signal, group: bool) {
        // It fails only if the command has ended.
        let _ = self.orders.lock().send(&Order::Signal { number: signal.as_raw(), group }, None);
    }

    /// Takes any stop of the command's that follows soon for a suspension.
    pub fn expect_suspension(&self) {
        let _ = self.orders.lock().send(&Order::Suspend, None);
    }

    /// The children of the first process.
    pub fn eldest_processes(&self) -> Vec<u32> {
        processes::children(self.pid.as_raw_pid() as u32)
    }

    /// A fresh, non-blocking TCP socket in the sandbox's network, whose connection will seem to come from `client`.
    pub fn socket_for(&self, client: IpAddr) -> Result<OwnedFd> {
        let socket = self.socket()?;
        // The first process has given up the right to do this. We keep it over the namespaces that we made.
        sys::allow_any_source(socket.as_fd())?;
        rustix::net::bind(&socket, &SocketAddrV4::new(clients::seen_as(client), 0))?;
        Ok(socket)
    }

    /// Whether it is certain that no listener has this port of 127.0.0.1. Unlike a connection, this does not show.
    pub fn is_vacant(&self, port: u16) -> bool {
        self.socket().is_ok_and(|socket| {
            rustix::net::sockopt::set_socket_reuseaddr(&socket, true).is_ok()
                && rustix::net::bind(&socket, &SocketAddrV4::new(std::net::Ipv4Addr::LOCALHOST, port)).is_ok()
        })
    }

    fn socket(&self) -> Result<OwnedFd> {
        let orders = self.orders.lock();
        orders.send(&Order::Socket, None)?;
        match orders.receive()? {
            Some((Event::Descriptor, Some(socket))) => Ok(socket),
            other => Err(failure(other)),
        }
    }

    /// If the first process is killed, this is `false` before the kernel kills any other. Its descriptors may close
    /// later than that, with the last of its threads.
    pub fn is_alive(&self) -> bool {
        !processes::is_exiting(self.pid.as_raw_pid() as u32) && self.events.has_other_end()
    }

    /// Blocks until there is news of the command. Gives `None` once it has ended.
    pub fn event(&self) -> Option<Event> {
        Some(self.events.receive().ok()??.0)
    }

    /// Blocks until every process inside has ended, and gives the command's status as a shell would.
    pub fn wait(&self) -> Result<u8> {
        let ended = rustix::io::retry_on_intr(|| {
            process::waitid(WaitId::PidFd(self.init.as_fd()), WaitIdOptions::EXITED)
        })?;
        match ended.map(|ended| (ended.exit_status(), ended.terminating_signal())) {
            Some((Some(code), _)) => Ok(code as u8),
            Some((_, Some(signal))) => Ok(killed_by(signal)),
            _ => bail!("the sandbox ended without a status"),
        }
    }

    pub fn kill(&self) {
        let _ = process::pidfd_send_signal(&self.init, Signal::KILL);
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.kill();
    }
}

fn failure(message: Option<(Event, Option<OwnedFd>)>) -> anyhow::Error {
    match message {
        Some((Event::Complaint(why), _)) => anyhow::anyhow!(why),
        Some(_) => anyhow::anyhow!("too many open files"),
        None => anyhow::anyhow!("its first process has ended"),
    }
}
