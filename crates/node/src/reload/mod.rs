//! SIGUSR2: starting this program's file afresh, as the host's next process.
//!
//! The successor gets the listening sockets, and is told which processes came before it. It has no key or connection of
//! this one's. [The enclave](keelbox_enclave::Succession) hands the tenants over.

mod launch;
mod ports;
mod relative;

use std::{
    env, io,
    os::{
        linux::net::SocketAddrExt,
        unix::{
            ffi::OsStrExt,
            net::{SocketAddr, UnixDatagram},
        },
    },
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use keelbox_enclave::Enclave;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, getpid};
use tokio::{
    signal::unix::{self, SignalKind},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

pub(crate) use self::ports::Ports;
pub use self::relative::Relative;

/// Names the socket on which a supervisor, such as systemd, hears which process is now the main one.
pub const NOTIFY_SOCKET: &str = "NOTIFY_SOCKET";
/// What it is told there, before the process's id.
pub const MAIN_PID: &str = "MAINPID=";
/// The ids of the host's earlier processes that still run, with the newest last.
const PREDECESSORS: &str = "KEELBOX_PREDECESSORS";
const MEMORY_POLL: Duration = Duration::from_millis(100);
/// A process that has been killed may be stuck on its disk, and can do no more harm there than a clone.
const KILL_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Reloads {
    signals: unix::Signal,
    ports: Arc<Ports>,
    /// The host's other processes, while they run.
    relatives: Arc<Mutex<Vec<Arc<Relative>>>>,
    predecessor: Option<CancellationToken>,
}

/// A successor that does not have the host yet. It must not outlive a predecessor that stops.
struct Pending<'a>(Arc<Relative>, &'a Enclave);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let succession = &self.1.env().succession;
        if !succession.retired.is_cancelled() {
            self.0.signal(if succession.has_given_way() { Signal::TERM } else { Signal::KILL });
        }
    }
}

/// A host that is stopping must refuse connections.
impl Drop for Reloads {
    fn drop(&mut self) {
        self.ports.let_go();
    }
}

impl Reloads {
    /// A signal that comes from now on is kept until it can be obeyed.
    pub fn new(ports: Arc<Ports>) -> io::Result<Self> {
        let named = env::var(PREDECESSORS).unwrap_or_default();
        let find = |id: &str| Relative::find(Pid::from_raw(id.parse().ok()?)?).ok().map(Arc::new);
        let found = Vec::from_iter(named.split_whitespace().map(find));
        let predecessor = found.last().cloned().flatten().map(|predecessor| {
            let gone = CancellationToken::new();
            let tells = gone.clone().drop_guard();
            tokio::spawn(async move { predecessor.ended().map(|()| drop(tells)).await });
            gone
        });
        let relatives = Arc::new(Mutex::new(found.into_iter().flatten().collect()));
        Ok(Self { signals: unix::signal(SignalKind::user_defined2())?, ports, relatives, predecessor })
    }

    /// See [`keelbox_enclave::Config::predecessor`].
    pub fn predecessor(&self) -> Option<CancellationToken> {
        self.predecessor.clone()
    }

    /// Returns once this process has given way, and its clients have left or have had `relay_for` to do so.
    pub async fn obey(mut self, enclave: &Enclave, relay_for: Duration) {
        let relatives = self.relatives.clone();
        let obey = async {
            enclave.env().succession.unrivalled.cancelled().await;
            let successor = loop {
                self.signals.recv().await;
                tracing::info!("reloading");
                match self.hand_over(enclave).await {
                    Ok(successor) => break successor,
                    Err(error) => tracing::error!(
                        cause = format!("{error:#}"),
                        "the reload has failed, so this process serves on"
                    ),
                }
            };
            self.ports.let_go();
            if let Err(error) = name_main_process(successor.id()) {
                tracing::error!(%error, "cannot tell the supervisor of the successor");
            }
            tracing::info!(successor = successor.id().as_raw_pid(), "relaying until the clients have left");
            // The file may have been replaced again.
            if self.signals.recv().now_or_never().is_some() {
                successor.signal(Signal::USR2);
            }
            let _ = timeout(relay_for, enclave.until_deserted()).await;
        };
        tokio::select! {
            () = obey => {}
            never = share_memory(enclave, &relatives) => never,
        }
    }

    async fn hand_over(&self, enclave: &Enclave) -> Result<Arc<Relative>> {
        ensure!(
            !getpid().is_init(),
            "this is a container's first process, and a successor would end with it"
        );
        // The successor goes on from that file.
        enclave.env().usage.save().await;
        let ids = Vec::from_iter(self.relatives.lock().iter().map(|it| it.id()).chain([getpid()]));
        let ids = Vec::from_iter(ids.iter().map(|id| id.as_raw_pid().to_string())).join(" ");
        let ports = self.ports.clone();
        let id = enclave.machine().blocking(move || launch::successor(&ports, (PREDECESSORS, ids))).await?;
        let successor = Arc::new(Relative::find(id).context("the successor has ended at once")?);
        let pending = Pending(successor.clone(), enclave);
        self.relatives.lock().push(successor.clone());
        let outcome = tokio::select! {
            biased;
            outcome = enclave.give_way() => outcome,
            () = successor.ended() => Err("it has ended, and its own lines in this log say why"),
        };
        if let Err(cause) = outcome {
            successor.signal(Signal::KILL);
            let _ = timeout(KILL_WAIT, successor.ended()).await;
            if enclave.serve_on() {
                bail!("the successor has not taken over: {cause}");
            }
        }
        drop(pending);
        Ok(successor)
    }
}

/// The host's processes have one cap between them, so each does with as much less as the others take.
async fn share_memory(enclave: &Enclave, relatives: &Mutex<Vec<Arc<Relative>>>) {
    loop {
        relatives.lock().retain(|it| it.ended().now_or_never().is_none());
        let bytes: u64 = relatives.lock().iter().map(|it| it.memory_bytes()).sum();
        enclave.env().succession.leave_memory(bytes.next_multiple_of(1 << 20));
        sleep(MEMORY_POLL).await;
    }
}

fn name_main_process(id: Pid) -> io::Result<()> {
    let Some(name) = env::var_os(NOTIFY_SOCKET) else { return Ok(()) };
    let address = match name.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(name)?,
    };
    UnixDatagram::unbound()?
        .send_to_addr(format!("{MAIN_PID}{}", id.as_raw_pid()).as_bytes(), &address)
        .map(drop)
}
