//! The way in for every client's connection, whatever protocol it speaks.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{AbortHandle, Abortable, select_all};
use keelbox_machine::{Listener, Stream};
use parking_lot::Mutex;
use rustls::ServerConfig;
use tokio::{
    sync::Notify,
    task::{coop::unconstrained, yield_now},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Charge, Exhausted, Share, Shares,
    lobby::{DROPPED_PER_ARRIVAL, Lobby, MAX_WAITING, Source},
    outlet::Outlet,
    processor::{Age, await_next_turn, grow_old, in_slices},
    socket::{Newcomer, Socket},
    sockets::Ticket,
};

/// Requests and replies that a connection may hold without a charge of their own.
pub const FREE_BYTES: usize = 8 << 10;
/// A connection's task and TLS state, with [`FREE_BYTES`].
const CONNECTION_BYTES: usize = 32 << 10;
/// A stranger is charged in steps of this, from one step at the start.
const STRANGER_STEP_BYTES: usize = 16 << 10;
/// No front end keeps more than this of what a stranger sends.
const MAX_STRANGER_BYTES: usize = 512 << 10;
/// No front end reads this much before it has judged a login.
const YOUNG_BYTES: usize = 96 << 10;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(10);
/// The pause after `accept` fails, which it does when the process is out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(20);
/// After so many connections have been accepted, the host's other tasks have the thread.
const CONNECTIONS_PER_TURN: u64 = 32;
/// So many places in the processor's queue are kept for the lobby. With few, each handshake would wait for a round of the tenants.
const USHERS: usize = 32;
/// A stranger that is refused again and again waits longer each time, so that it cannot crowd out logins.
const REFUSAL_DELAY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));

/// A connection's standing: a stranger's, or a tenant's. Cheap to clone.
#[derive(Clone)]
pub struct Client(Arc<Connection>);

struct Connection {
    shares: Shares,
    source: Source,
    number: u64,
    began: Instant,
    is_relayed: bool,
    close: AbortHandle,
    received_bytes: AtomicU64,
    may_be_shed: AtomicBool,
    closes_first: AtomicBool,
    payer: Mutex<Payer>,
    /// How long its next refusal waits.
    refusal_delay: Mutex<Duration>,
}

enum Payer {
    Stranger { received_bytes: usize },
    Tenant(Charge),
    Closed,
}

impl Payer {
    /// A buffer that grows by doubling holds up to twice what was put in it.
    fn strangers_bytes(&self) -> usize {
        let Self::Stranger { received_bytes } = self else { return 0 };
        let steps = 1 + received_bytes.saturating_mul(2) / STRANGER_STEP_BYTES;
        steps.saturating_mul(STRANGER_STEP_BYTES).min(MAX_STRANGER_BYTES)
    }
}

impl Client {
    /// The client has proved that it is this tenant's, which pays for the connection from now on. Yield
    /// before doing the tenant's work, which would otherwise take a stranger's slice.
    pub fn admit(&self, share: &Share) -> Result<(), Exhausted> {
        if self.tenant().is_none_or(|current| current.0.id != share.0.id) {
            if !self.0.is_relayed && !self.0.shares.0.sockets.allow(share.connections()) {
                return Err(Exhausted);
            }
            let charge = share.connection_charge(CONNECTION_BYTES)?;
            self.change_payer(&mut self.0.payer.lock(), Payer::Tenant(charge));
            *self.0.refusal_delay.lock() = Duration::ZERO;
        }
        Ok(())
    }

    /// Call this before turning a stranger's request down. The first is not delayed.
    pub async fn delay_refusal(&self) {
        let delay = *self.0.refusal_delay.lock();
        *self.0.refusal_delay.lock() = (2 * delay).clamp(REFUSAL_DELAY.0, REFUSAL_DELAY.1);
        sleep(delay).await;
    }

    /// No tenant answers for the connection any more, so it is a stranger again.
    pub fn lapse(&self) {
        self.change_payer(&mut self.0.payer.lock(), Payer::Stranger { received_bytes: 0 });
    }

    /// It came through another host, and so must not be relayed again.
    pub fn is_relayed(&self) -> bool {
        self.0.is_relayed
    }

    /// Counts from one, in the order in which this host's clients connected.
    pub fn number(&self) -> u64 {
        self.0.number
    }

    /// When its handshake began. It can have sent no request before then.
    pub fn began(&self) -> Instant {
        self.0.began
    }

    /// All that has been read from the socket.
    pub fn received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Relaxed)
    }

    /// Says whether a full socket may be [closed for a smaller tenant's sake](crate::Shed). It must not be if the client could
    /// then send a write again, which is assumed at first.
    pub fn allow_shedding(&self, is_harmless: bool) {
        self.0.may_be_shed.store(is_harmless, Relaxed);
    }

    pub(crate) fn may_be_shed(&self) -> bool {
        self.0.may_be_shed.load(Relaxed)
    }

    /// Has a shutdown of the stream end only its TLS, and leave the socket for the client to close. A balancer that saw the
    /// socket end might close both ways, and so reset a client that had replies left to read.
    pub fn leave_closing(&self) {
        self.0.closes_first.store(!self.0.is_relayed, Relaxed);
    }

    pub(crate) fn closes_first(&self) -> bool {
        self.0.closes_first.load(Relaxed)
    }

    pub(crate) fn tenant(&self) -> Option<Share> {
        match &*self.0.payer.lock() {
            Payer::Tenant(charge) => Some(charge.share().clone()),
            _ => None,
        }
    }

    pub(crate) fn note_received(&self, bytes: usize) {
        self.0.received_bytes.fetch_add(bytes as u64, Relaxed);
        self.charge_stranger(bytes);
    }

    pub(crate) fn charge_stranger(&self, bytes: usize) {
        let payer = &mut *self.0.payer.lock();
        if let Payer::Stranger { received_bytes } = *payer {
            if received_bytes > YOUNG_BYTES {
                grow_old();
            }
            self.change_payer(
                payer,
                Payer::Stranger { received_bytes: received_bytes.saturating_add(bytes) },
            );
        }
    }

    fn change_payer(&self, payer: &mut Payer, next: Payer) {
        if matches!(payer, Payer::Closed) {
            return;
        }
        let (from, to) = (payer.strangers_bytes(), next.strangers_bytes());
        if from != to {
            self.0.shares.0.strangers.resize(self.0.source, self.0.number, &self.0.close, from, to);
        }
        for (payer, change) in [(&*payer, usize::MAX), (&next, 1)] {
            if let Payer::Tenant(charge) = payer {
                charge.share().0.connections.fetch_add(change, Relaxed);
                if !self.0.is_relayed {
                    self.0.shares.0.sockets.admitted.fetch_add(change, Relaxed);
                }
            }
        }
        *payer = next;
    }
}

/// Ends a connection's charge with its task, whoever still holds its [`Client`].
struct Closing(Client);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.change_payer(&mut self.0.0.payer.lock(), Payer::Closed);
    }
}

impl Share {
    /// The tenant's connections to this host, in every protocol.
    pub fn connections(&self) -> usize {
        self.0.connections.load(Relaxed)
    }
}

/// Where one port's connections wait.
struct Hall {
    lobby: Mutex<Lobby<(Newcomer, Ticket)>>,
    arrived: Notify,
}

impl Shares {
    /// Accepts TLS clients forever, and runs `handler` for each in a task of its own. Until the handler calls
    /// [`Client::admit`], it may be dropped at any await. Dropping this future closes the port, and leaves open
    /// connections running.
    pub async fn accept<H, F>(&self, listener: Box<dyn Listener>, tls: Arc<ServerConfig>, handler: H)
    where
        H: Fn(Stream, Client) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        let hall = Arc::new(Hall { lobby: Mutex::new(Lobby::new(MAX_WAITING)), arrived: Notify::new() });
        let ushers = Vec::from_iter((0..USHERS).map(|_| {
            let usher = self.clone().usher(hall.clone(), tls.clone().into(), handler.clone());
            in_slices(&self.0.strangers_share, |_| None, Age::Usher, usher)
        }));
        tokio::select! {
            biased;
            () = self.fill_lobby(&*listener, &hall) => {}
            (outcome, ..) = select_all(ushers.into_iter().map(Box::pin)) => outcome.expect("an usher never ends"),
        }
    }

    /// Lets one client in at each of its turns. It chooses only then, so no client's time runs out in a second line. Nor can a crowd
    /// fill the strangers' budget, and have each login closed before its turn.
    async fn usher<H, F>(self, hall: Arc<Hall>, acceptor: TlsAcceptor, handler: H)
    where
        H: Fn(Stream, Client) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send + 'static,
    {
        loop {
            let next = hall.lobby.lock().pop();
            let Some((source, (newcomer, ticket))) = next else {
                hall.arrived.notified().await;
                continue;
            };
            let (acceptor, handler, left_hall) = (acceptor.clone(), handler.clone(), Arc::downgrade(&hall));
            let (came, waited) = (newcomer.came, newcomer.came.elapsed());
            self.start(newcomer, source, false, move |socket, client| async move {
                let _ticket = ticket;
                // Boxed, so that neither takes room in the task while the other runs.
                match Box::pin(timeout(HANDSHAKE_LIMIT, shake_hands(acceptor, socket))).await {
                    Ok(Ok(stream)) => Box::pin(handler(stream, client)).await,
                    Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
                    Err(_) => tracing::debug!("a TLS handshake timed out"),
                }
                // It has waited for longer than it has stayed. A line can be just too long, though nobody gives up in it.
                if came.elapsed() < 2 * waited
                    && let Some(hall) = left_hall.upgrade()
                {
                    hall.lobby.lock().save_turn(source);
                }
            });
            await_next_turn().await;
        }
    }

    /// Leaves nobody in the system's queue, where all sources would wait in one line.
    async fn fill_lobby(&self, listener: &dyn Listener, Hall { lobby, arrived }: &Hall) {
        let make_room = || {
            if !lobby.lock().close_one() {
                self.0.strangers.close_one();
            }
        };
        for accepted in 1_u64.. {
            match listener.accept_from().await {
                Ok((stream, address)) => {
                    if self.0.sockets.are_all_open() {
                        make_room();
                    }
                    let source = Source::new(address);
                    lobby.lock().push(source, (Newcomer::new(stream), self.0.sockets.ticket()));
                    arrived.notify_one();
                    for _ in 0..DROPPED_PER_ARRIVAL {
                        // It is closed outside the lock.
                        let _gone = lobby.lock().take_gone(source, |(newcomer, _)| newcomer.has_gone());
                    }
                }
                Err(error) => {
                    tracing::warn!(%error, address = listener.address(), "cannot accept a connection");
                    make_room();
                    sleep(ACCEPT_RETRY).await;
                }
            }
            if accepted.is_multiple_of(CONNECTIONS_PER_TURN) {
                yield_now().await;
            }
        }
    }

    /// [`Shares::accept`] for one client that another host relays.
    pub fn accept_relayed<F>(&self, stream: Stream, handler: impl FnOnce(Stream, Client) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.start(Newcomer::new(stream), Source::default(), true, |socket, client| {
            Box::pin(handler(Box::new(socket), client))
        });
    }

    fn start<F>(
        &self,
        newcomer: Newcomer,
        source: Source,
        is_relayed: bool,
        handler: impl FnOnce(Socket, Client) -> F,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let (close, closed) = AbortHandle::new_pair();
        let (number, payer) =
            (self.0.clients.fetch_add(1, Relaxed) + 1, Payer::Stranger { received_bytes: 0 });
        self.0.strangers.resize(source, number, &close, 0, payer.strangers_bytes());
        let client = Client(Arc::new(Connection {
            shares: self.clone(),
            source,
            number,
            began: Instant::now(),
            is_relayed,
            close,
            received_bytes: AtomicU64::new(0),
            may_be_shed: AtomicBool::new(false),
            closes_first: AtomicBool::new(false),
            payer: Mutex::new(payer),
            refusal_delay: Mutex::default(),
        }));
        let work = handler(Socket::new(newcomer, client.clone()), client.clone());
        let closing = Closing(client);
        let next_payer = move |last: &Share| {
            let Closing(client) = &closing;
            let payer = client.0.payer.lock();
            let share = match &*payer {
                Payer::Tenant(charge) => charge.share(),
                _ => &client.0.shares.0.strangers_share,
            };
            (share.0.id != last.0.id).then(|| share.clone())
        };
        tokio::spawn(Abortable::new(
            in_slices(&self.0.strangers_share, next_payer, Age::Old(source), work),
            closed,
        ));
    }
}

/// A client that has given up while it waited costs no handshake.
///
/// Tasks share their runner's budget with the runtime. A handshake that found it spent would lose its turn, and
/// be closed to make room for newer ones. It can do without, since TLS limits what a handshake reads.
async fn shake_hands(acceptor: TlsAcceptor, mut socket: Socket) -> io::Result<Stream> {
    unconstrained(socket.require_open()).await?;
    let client = socket.client.clone();
    Ok(Box::new(Outlet::new(unconstrained(acceptor.accept(socket)).await?, client)))
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use keelbox_machine::Machine;
    use rustls::server::ResolvesServerCertUsingSni;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;

    /// A connection that logs in if its first byte is `T`, and answers each `?`.
    async fn connect(shares: &Shares, says: &[u8]) -> DuplexStream {
        let (mut ours, theirs) = tokio::io::duplex(1 << 20);
        let share = shares.of("tenant");
        shares.accept_relayed(Box::new(theirs), |mut stream, client| async move {
            while let Ok(byte) = stream.read_u8().await {
                match byte {
                    b'T' => client.admit(&share).unwrap(),
                    b'?' => stream.write_u8(b'!').await.unwrap(),
                    _ => {}
                }
            }
        });
        ours.write_all(says).await.unwrap();
        is_open(&mut ours).await;
        ours
    }

    async fn is_open(stream: &mut DuplexStream) -> bool {
        stream.write_u8(b'?').await.is_ok() && stream.read_u8().await.is_ok()
    }

    /// Connections that are all waiting to be accepted.
    struct Backlog(Mutex<Vec<DuplexStream>>);

    impl Listener for Backlog {
        fn accept(&self) -> BoxFuture<'_, std::io::Result<Stream>> {
            match self.0.lock().pop() {
                Some(stream) => Box::pin(async { Ok(Box::new(stream) as Stream) }),
                None => Box::pin(std::future::pending()),
            }
        }

        fn address(&self) -> String {
            String::new()
        }
    }

    /// The last of the `backlog` is accepted first. Every handshake fails.
    fn open_door(shares: &Shares, backlog: Vec<DuplexStream>) {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls =
            ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
        let tls = tls.with_no_client_auth().with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));
        let (shares, listener) = (shares.clone(), Box::new(Backlog(Mutex::new(backlog))));
        tokio::spawn(async move { shares.accept(listener, Arc::new(tls), |_, _| async {}).await });
    }

    /// B3047
    #[tokio::test]
    async fn clients_that_have_gone_are_dropped_by_later_arrivals_and_take_no_turn() {
        let shares = Shares::new(Machine::os(), 1 << 30);
        let (mut crowd, backlog): (Vec<_>, _) = (0..2000).map(|_| tokio::io::duplex(64)).unzip();
        for client in &mut crowd {
            client.write_all(b"not a greeting").await.unwrap();
        }
        crowd.truncate(1);
        open_door(&shares, backlog);
        crowd[0].read_u8().await.unwrap();
        assert!(shares.0.clients.load(Relaxed) <= 1 + 2000 / CONNECTIONS_PER_TURN);
    }

    #[tokio::test]
    async fn a_crowd_beyond_the_strangers_budget_is_served_and_not_closed_while_it_waits() {
        let shares = Shares::new(Machine::os(), 9 * 256 * STRANGER_STEP_BYTES);
        let (mut crowd, backlog): (Vec<_>, _) = (0..2000).map(|_| tokio::io::duplex(64)).unzip();
        for client in &mut crowd {
            client.write_all(b"not a greeting").await.unwrap();
        }
        open_door(&shares, backlog);
        // One that had its turn is sent an alert. One that was closed to make room is sent nothing.
        for client in &mut crowd {
            client.read_u8().await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_client_that_has_hung_up_is_found_out_before_its_greeting_is_read() {
        let shares = Shares::new(Machine::os(), 1 << 20);
        for hangs_up in [false, true] {
            let ((mut ours, theirs), (tell, told)) = (tokio::io::duplex(64), tokio::sync::oneshot::channel());
            ours.write_u8(7).await.unwrap();
            if hangs_up {
                ours.shutdown().await.unwrap();
            }
            shares.start(
                Newcomer::new(Box::new(theirs)),
                Source::default(),
                false,
                |mut socket, _| async move {
                    tell.send((socket.require_open().await.is_err(), socket.read_u8().await.ok())).unwrap();
                },
            );
            assert_eq!(told.await.unwrap(), (hangs_up, Some(7)));
        }
    }

    #[tokio::test]
    async fn strangers_make_room_largest_and_oldest_first_and_never_close_a_tenant() {
        let shares = Shares::new(Machine::os(), 9 * 8 * STRANGER_STEP_BYTES);
        let mut tenant = connect(&shares, b"T").await;
        let mut oldest = connect(&shares, b"").await;
        let mut large = connect(&shares, &[0; 2 * STRANGER_STEP_BYTES]).await;
        let mut crowd = Vec::new();
        for _ in 0..7 {
            crowd.push(connect(&shares, b"").await);
        }
        assert!(!is_open(&mut large).await && is_open(&mut oldest).await);
        crowd.push(connect(&shares, b"").await);
        assert!(!is_open(&mut oldest).await && is_open(&mut crowd[0]).await && is_open(&mut tenant).await);
        assert_eq!(shares.held_bytes(), (CONNECTION_BYTES, 8 * STRANGER_STEP_BYTES));
        assert_eq!(shares.of("tenant").connections(), 1);
        drop((tenant, crowd));
        while shares.held_bytes() != (0, 0) {
            tokio::task::yield_now().await;
        }
    }
}
