//! Finding a tenant: here, or through a byte tunnel to its owner.
//!
//! A relay adds nothing and retries nothing. The owner serves the far end like any client's connection.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};

use keelbox_chain::{Head, Owner, RunId, TenantName};
use keelbox_machine::Stream;
use keelbox_seal::{Peer, Role};
use keelbox_wire::Services;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
    time::{Instant, sleep, timeout_at},
};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::{
    Enclave, Error, Tenant,
    env::{Env, Event},
    phase::Phase,
};

/// A hung owner must not hold a client for longer than its successor takes to appear.
const DIAL_LIMIT: Duration = Duration::from_millis(2500);
const SILENT_OWNER: Duration = Duration::from_millis(2000);
const WATCH_INTERVAL: Duration = Duration::from_millis(150);
/// Tunnels that wait for a front end to take them.
const ARRIVAL_QUEUE_TUNNELS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Protocol {
    Records,
    Files,
}

impl Protocol {
    fn service(self) -> &'static str {
        match self {
            Self::Records => "relay-records",
            Self::Files => "relay-files",
        }
    }
}

pub enum Route {
    Local(Tenant),
    /// A connection to the owner's front end, on which nothing has been said yet. Writes must be flushed.
    Relay(Stream),
}

#[derive(Default)]
pub(crate) struct Relays {
    arrivals: Mutex<BTreeMap<Protocol, mpsc::Sender<Stream>>>,
    /// For each owner that tunnels lead to, the token that cuts them.
    cutters: Mutex<BTreeMap<RunId, Weak<CancellationToken>>>,
}

enum Place {
    Here(Tenant),
    /// With the owner that this head names.
    At(Box<Head>),
}

impl Enclave {
    /// A tenant that this enclave owns.
    pub async fn tenant(&self, name: &TenantName) -> Result<Tenant, Error> {
        match self.find(name).await? {
            Place::Here(tenant) => Ok(tenant),
            Place::At(head) => {
                Err(Error::Fenced(format!("{} owns the tenant", head.descriptor().owner.host)))
            }
        }
    }

    /// The way to any tenant of the fleet.
    pub async fn route(&self, name: &TenantName, protocol: Protocol) -> Result<Route, Error> {
        let deadline = Instant::now() + DIAL_LIMIT;
        let (owner, link) = loop {
            let head = match self.find(name).await? {
                Place::Here(tenant) => return Ok(Route::Local(tenant)),
                Place::At(head) => head,
            };
            let owner = head.descriptor().owner.clone();
            let peer = Peer::new(Role::Enclave, owner.host.as_str());
            let dial = timeout_at(deadline, self.env.node.connect(&owner.address, &peer, protocol.service()));
            let dialled = tokio::select! {
                biased;
                dialled = dial => dialled.unwrap_or_else(|late| Err(late.into())),
                () = self.owner_replaced(name, &owner) => continue,
            };
            match dialled {
                Ok(link) => break (owner, link),
                // A mirror is about to take over. Turned away now, every client would come back again and again.
                Err(_) if self.env.copies > 1 && Instant::now() + WATCH_INTERVAL < deadline => {
                    sleep(WATCH_INTERVAL).await
                }
                Err(error) => {
                    self.env.report(Event::OwnerUnreachable(head));
                    let host = owner.host;
                    return Err(Error::TryAgain(format!(
                        "the tenant's owner, {host}, is out of reach: {error}"
                    )));
                }
            }
        };
        let cutter = self.relays.cutter(owner.run);
        let cut = Box::pin(CancellationToken::clone(&cutter).cancelled_owned());
        Ok(Route::Relay(Box::new(Tunnel { stream: link.into_stream(), cut, _cutter: cutter })))
    }

    /// The far ends of other hosts' tunnels. One front end takes each protocol's.
    pub fn relayed(&self, protocol: Protocol) -> mpsc::Receiver<Stream> {
        let (arrive, arrivals) = mpsc::channel(ARRIVAL_QUEUE_TUNNELS);
        self.relays.arrivals.lock().insert(protocol, arrive);
        arrivals
    }

    /// Returns once a fence names another owner, which ends the wait for one that hangs.
    async fn owner_replaced(&self, name: &TenantName, owner: &Owner) {
        loop {
            sleep(WATCH_INTERVAL).await;
            if self.env.ledger.head(name).await.is_some_and(|head| head.descriptor().owner != *owner) {
                return;
            }
        }
    }

    async fn find(&self, name: &TenantName) -> Result<Place, Error> {
        let env = &self.env;
        if let Some(tenant) = self.known(name) {
            // The end of a boot may be that the tenant has moved.
            let waited = tenant.serving().await;
            if waited.is_ok() || !matches!(*tenant.0.phase.borrow(), Phase::Elsewhere | Phase::Fenced(_)) {
                return Ok(Place::Here(tenant));
            }
        }
        let head = env.head(name).await?;
        if head.is_deleted() {
            Err(Error::NoSuchTenant)
        } else if head.descriptor().owner.host == env.me.host {
            let tenant = self.entry(name);
            if tenant.is_elsewhere() {
                tenant.adopt(head);
            }
            Ok(Place::Here(tenant))
        } else {
            env.watch_if_mirror(&head);
            Ok(Place::At(Box::new(head)))
        }
    }
}

pub(crate) fn register(enclave: &Enclave, services: &mut Services) {
    for protocol in [Protocol::Records, Protocol::Files] {
        let relays = enclave.relays.clone();
        services.add(protocol.service(), &[Role::Enclave], move |_, link| {
            let arrive = relays.arrivals.lock().get(&protocol).cloned();
            async move {
                if let Some(arrive) = arrive {
                    let _ = arrive.send(link.into_stream()).await;
                }
            }
        });
    }
    tokio::spawn(cut_silent_owners(enclave.env.clone(), enclave.relays.clone()));
}

impl Relays {
    fn cutter(&self, run: RunId) -> Arc<CancellationToken> {
        let mut cutters = self.cutters.lock();
        let cutter = cutters.get(&run).and_then(Weak::upgrade).filter(|cutter| !cutter.is_cancelled());
        let cutter = cutter.unwrap_or_default();
        cutters.insert(run, Arc::downgrade(&cutter));
        cutter
    }
}

/// Closes tunnels to an owner that hangs, so that their clients reconnect and find its successor.
async fn cut_silent_owners(env: Arc<Env>, relays: Arc<Relays>) {
    loop {
        sleep(WATCH_INTERVAL).await;
        let (runs, cutters): (Vec<RunId>, Vec<_>) = {
            let mut cutters = relays.cutters.lock();
            cutters.retain(|_, cutter| cutter.strong_count() > 0);
            cutters.iter().map(|(run, cutter)| (*run, cutter.clone())).unzip()
        };
        if runs.is_empty() {
            continue;
        }
        for (silence, cutter) in env.ledger.silence(0, &runs).await.into_iter().zip(cutters) {
            if let Some(cutter) = cutter.upgrade().filter(|_| silence > SILENT_OWNER) {
                cutter.cancel();
            }
        }
    }
}

struct Tunnel {
    stream: Stream,
    cut: Pin<Box<WaitForCancellationFutureOwned>>,
    _cutter: Arc<CancellationToken>,
}

impl Tunnel {
    /// Fails an operation that would have to wait on a tunnel that has been cut.
    fn unless_cut<T>(&mut self, context: &mut Context<'_>, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        if poll.is_pending() && self.cut.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the owner has gone silent")));
        }
        poll
    }
}

impl AsyncRead for Tunnel {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(context, into);
        self.unless_cut(context, poll)
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.unless_cut(context, poll)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(context);
        self.unless_cut(context, poll)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_shutdown(context);
        self.unless_cut(context, poll)
    }
}
