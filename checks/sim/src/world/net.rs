//! The network: TCP as a process sees it.
//!
//! Bytes arrive in order, late or not at all. A cut link holds them until it is mended, as retransmission
//! would. A machine without power says nothing, and resets its old connections once it is back.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, ErrorKind},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
};

use bytes::{Buf, BytesMut};
use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Listener, Net, Stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    runtime::Handle,
    sync::mpsc,
};

use super::{
    Millis, Site,
    path::{Conditions, PACKET_BYTES, Path, Reno},
};

/// What a sender may have under way before its writes wait.
const WINDOW_BYTES: usize = 32 << 10;
/// The same on a modelled path, where TCP's own window is the limit.
const SOCKET_BYTES: usize = 4 << 20;
/// The share of packets that take far longer than the rest.
const STRAGGLERS: f64 = 0.002;
const STRAGGLER_MILLIS: Millis = 120;

enum Packet {
    Open(String),
    Data(Vec<u8>),
    Close,
    Reset,
}

/// One direction of a connection. Pipes are numbered in pairs, so `id ^ 1` is the way back.
#[derive(Default)]
struct Pipe {
    from: Site,
    to: Site,
    in_flight: VecDeque<(Millis, Packet)>,
    /// On a modelled path, what waits for room in the sender's window.
    unsent: VecDeque<Packet>,
    sender: Reno,
    arrived: BytesMut,
    unread_bytes: usize,
    messages: u64,
    closed: bool,
    reset: bool,
    reader_is_gone: bool,
    reader: Option<Sleeper>,
    writer: Option<Sleeper>,
}

impl Pipe {
    fn lose_all(&mut self) {
        self.in_flight.clear();
        self.unsent.clear();
    }
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<Wires>>);

struct Wires {
    now: Millis,
    rng: SmallRng,
    max_latency: Millis,
    /// Added to all that a site sends to those that have no distance.
    distances: BTreeMap<Site, Millis>,
    has_stragglers: bool,
    bytes_per_second: Option<u64>,
    bytes_sent_to: BTreeMap<Site, u64>,
    messages: BTreeMap<(Site, Site), u64>,
    paths: BTreeMap<(Site, Site), Path>,
    pipes: Vec<Pipe>,
    busy: BTreeSet<usize>,
    sites: BTreeMap<String, Site>,
    listeners: BTreeMap<String, (mpsc::UnboundedSender<usize>, Weak<Port>)>,
    cut: BTreeSet<(Site, Site)>,
    dark: BTreeSet<Site>,
    /// Nothing reaches or leaves these for now.
    held: BTreeSet<Site>,
    /// Last packets, by pipe. They wait for the next tick, as a dying runtime drops its tasks in no fixed order.
    farewells: BTreeMap<usize, Packet>,
    trace: DefaultHasher,
}

/// A task that waits for a pipe. It is woken within its own runtime, since a waker may read the clock.
struct Sleeper(Waker, Option<Handle>);

impl Sleeper {
    fn new(context: &Context) -> Self {
        Self(context.waker().clone(), Handle::try_current().ok())
    }

    fn wake(self) {
        let _runtime = self.1.as_ref().map(Handle::enter);
        self.0.wake();
    }
}

impl Wires {
    fn send(&mut self, id: usize, packet: Packet) {
        let Pipe { from, to, .. } = self.pipes[id];
        let bytes = if let Packet::Data(bytes) = &packet { bytes.len() } else { 0 };
        *self.bytes_sent_to.entry(to).or_default() += bytes as u64;
        *self.messages.entry((from, to)).or_default() += 1;
        self.pipes[id].messages += 1;
        (self.now, id, bytes).hash(&mut self.trace);
        self.busy.insert(id);
        if self.paths.contains_key(&(from, to)) {
            self.pipes[id].unsent.push_back(packet);
            return self.transmit(id);
        }
        let most = if self.has_stragglers && self.rng.random_bool(STRAGGLERS) {
            STRAGGLER_MILLIS
        } else {
            self.max_latency
        };
        let distance = self.distances.get(&from).filter(|_| !self.distances.contains_key(&to)).unwrap_or(&0);
        let mut due = self.now + distance + self.rng.random_range(1..=most);
        if due > self.now + distance + self.max_latency {
            tracing::trace!(pipe = id, sent = self.now, due, "a packet straggles");
        }
        if let Some(rate) = self.bytes_per_second {
            let free_at = self.pipes[id].in_flight.back().map_or(due, |(last, _)| due.max(*last));
            due = free_at + bytes as u64 * 1000 / rate;
        }
        self.pipes[id].in_flight.push_back((due, packet));
    }

    /// Sends as much as the window of a pipe on a modelled path allows. Writes that have had to wait share packets.
    fn transmit(&mut self, id: usize) {
        let Pipe { from, to, unsent, sender, in_flight, .. } = &mut self.pipes[id];
        let Some(path) = self.paths.get_mut(&(*from, *to)) else { return };
        while !unsent.is_empty() && sender.has_room(self.now) {
            let mut bytes = Vec::new();
            while let Some(Packet::Data(next)) = unsent.front_mut().filter(|_| bytes.len() < PACKET_BYTES) {
                bytes.extend(next.drain(..next.len().min(PACKET_BYTES - bytes.len())));
                if next.is_empty() {
                    unsent.pop_front();
                }
            }
            let due = sender.send(bytes.len(), path, &mut self.rng, self.now);
            let packet = if bytes.is_empty() { unsent.pop_front() } else { Some(Packet::Data(bytes)) };
            in_flight.extend(packet.map(|packet| (due, packet)));
        }
    }

    fn arrive(&mut self, id: usize, packet: Packet) {
        let pipe = &mut self.pipes[id];
        match packet {
            Packet::Open(address) => {
                if self.listeners.get(&address).is_none_or(|(listener, _)| listener.send(id).is_err()) {
                    pipe.reader_is_gone = true;
                    self.send(id ^ 1, Packet::Reset);
                }
            }
            Packet::Data(_) if pipe.reader_is_gone => self.send(id ^ 1, Packet::Reset),
            Packet::Data(bytes) => pipe.arrived.extend_from_slice(&bytes),
            Packet::Close => pipe.closed = true,
            Packet::Reset => {
                pipe.reset = true;
                self.pipes[id ^ 1].writer.take().into_iter().for_each(Sleeper::wake);
            }
        }
        self.pipes[id].reader.take().into_iter().for_each(Sleeper::wake);
    }

    /// The end that reads pipe `id` has gone.
    fn hang_up(&mut self, id: usize) {
        let pipe = &mut self.pipes[id];
        (pipe.reader_is_gone, pipe.reader, pipe.arrived) = (true, None, BytesMut::new());
        let (site, unread) = (pipe.to, pipe.unread_bytes > 0);
        self.pipes[id ^ 1].writer = None;
        if self.dark.contains(&site) {
            self.pipes[id ^ 1].lose_all();
        } else {
            self.farewells.insert(id ^ 1, if unread { Packet::Reset } else { Packet::Close });
        }
    }
}

impl Network {
    pub(super) fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let max_latency = [1, 3, 8][rng.random_range(0..3)];
        let (pipes, busy, sites, listeners, cut, dark, farewells, trace) = Default::default();
        Self(Arc::new(Mutex::new(Wires {
            now: 0,
            rng,
            max_latency,
            distances: BTreeMap::new(),
            has_stragglers: true,
            bytes_per_second: None,
            bytes_sent_to: BTreeMap::new(),
            messages: BTreeMap::new(),
            paths: BTreeMap::new(),
            pipes,
            busy,
            sites,
            listeners,
            cut,
            dark,
            held: BTreeSet::new(),
            farewells,
            trace,
        })))
    }

    /// The site that is reached at `name:port`.
    pub(super) fn add_site(&self, name: &str) -> Site {
        let sites = &mut self.0.lock().sites;
        let site = Site(sites.len());
        assert!(sites.insert(name.to_owned(), site).is_none(), "{name} exists");
        site
    }

    pub(super) fn socket(&self, site: Site) -> Arc<dyn Net> {
        Arc::new(Socket { network: self.clone(), site })
    }

    /// Delivers what is due, and tells `wake` where.
    pub(super) fn deliver(&self, now: Millis, mut wake: impl FnMut(Site)) {
        let wires = &mut *self.0.lock();
        std::mem::take(&mut wires.farewells).into_iter().for_each(|(id, packet)| wires.send(id, packet));
        wires.now = now;
        for id in std::mem::take(&mut wires.busy) {
            let Pipe { from, to, .. } = wires.pipes[id];
            let is_held = wires.held.contains(&from) || wires.held.contains(&to);
            if !wires.cut.contains(&(from, to)) && !wires.dark.contains(&to) && !is_held {
                while let Some((_, packet)) = wires.pipes[id].in_flight.pop_front_if(|(due, _)| *due <= now) {
                    wires.arrive(id, packet);
                    wake(to);
                }
            }
            wires.transmit(id);
            if !wires.pipes[id].in_flight.is_empty() || !wires.pipes[id].unsent.is_empty() {
                wires.busy.insert(id);
            }
        }
    }

    pub(super) fn set_dark(&self, site: Site, is_dark: bool) {
        let dark = &mut self.0.lock().dark;
        if is_dark {
            dark.insert(site)
        } else {
            dark.remove(&site)
        };
    }

    /// Holds back what `from` sends to `to`.
    pub fn cut(&self, from: Site, to: Site) {
        self.0.lock().cut.insert((from, to));
    }

    /// Holds back all that `site` sends and is sent, or lets it go.
    pub fn hold(&self, site: Site, is_held: bool) {
        let held = &mut self.0.lock().held;
        _ = if is_held { held.insert(site) } else { held.remove(&site) };
    }

    /// From now on every packet takes a millisecond, besides any distance.
    pub fn steady(&self) {
        let wires = &mut *self.0.lock();
        (wires.max_latency, wires.has_stragglers) = (1, false);
    }

    /// Adds so much to the site's round trips, except to other distant sites.
    pub fn set_distance(&self, site: Site, distance: Millis) {
        self.0.lock().distances.insert(site, distance);
    }

    pub fn mend(&self, from: Site, to: Site) {
        self.0.lock().cut.remove(&(from, to));
    }

    /// Limits each connection, each way.
    pub fn throttle(&self, bytes_per_second: Option<u64>) {
        self.0.lock().bytes_per_second = bytes_per_second;
    }

    /// From now on, all between these two goes as TCP would over such a path, each way.
    pub fn set_path(&self, one: Site, other: Site, conditions: Conditions) {
        let paths = &mut self.0.lock().paths;
        for ends in [(one, other), (other, one)] {
            paths.entry(ends).or_default().conditions = conditions;
        }
    }

    /// Whether any [path](Self::set_path) has been set.
    pub(super) fn has_paths(&self) -> bool {
        !self.0.lock().paths.is_empty()
    }

    /// What `from` has written and `to` has yet to read, on all their connections.
    pub fn backlog(&self, from: Site, to: Site) -> usize {
        let wires = self.0.lock();
        let open = wires.pipes.iter().filter(|it| (it.from, it.to) == (from, to) && !it.reader_is_gone);
        open.map(|pipe| pipe.unread_bytes).sum()
    }

    pub fn bytes_sent_to(&self, site: Site) -> u64 {
        self.0.lock().bytes_sent_to.get(&site).copied().unwrap_or(0)
    }

    /// How many packets `from` has sent `to`. Off a modelled path, each write to a socket is one.
    pub fn messages(&self, from: Site, to: Site) -> u64 {
        self.0.lock().messages.get(&(from, to)).copied().unwrap_or(0)
    }

    /// The same each way, on the last connection that `from` has begun to `to`.
    pub fn messages_on_newest(&self, from: Site, to: Site) -> [u64; 2] {
        let wires = self.0.lock();
        let newest = wires.pipes.chunks(2).rfind(|ways| (ways[0].from, ways[0].to) == (from, to));
        newest.map_or([0; 2], |ways| [ways[0].messages, ways[1].messages])
    }

    pub fn mend_all(&self) {
        self.0.lock().cut.clear();
    }

    /// Breaks every connection of `site`, and loses the bytes under way.
    pub fn reset(&self, site: Site) {
        let wires = &mut *self.0.lock();
        for id in 0..wires.pipes.len() {
            let pipe = &mut wires.pipes[id];
            if (pipe.from == site || pipe.to == site) && !pipe.reader_is_gone {
                pipe.lose_all();
                wires.send(id, Packet::Reset);
            }
        }
    }

    /// How many connections `from` has begun to `to` so far.
    pub fn dials(&self, from: Site, to: Site) -> usize {
        self.0.lock().pipes.iter().step_by(2).filter(|pipe| (pipe.from, pipe.to) == (from, to)).count()
    }

    /// A hash of the time, connection and size of every packet so far.
    pub fn fingerprint(&self) -> u64 {
        self.0.lock().trace.finish()
    }
}

struct Socket {
    network: Network,
    site: Site,
}

impl Net for Socket {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let open = self.network.0.lock().listeners.get(address).and_then(|(_, port)| port.upgrade());
        let port = open.unwrap_or_else(|| {
            let (arrive, backlog) = mpsc::unbounded_channel();
            let port = Arc::new(Port {
                network: self.network.clone(),
                address: address.to_owned(),
                backlog: backlog.into(),
            });
            self.network.0.lock().listeners.insert(address.to_owned(), (arrive, Arc::downgrade(&port)));
            port
        });
        async move { Ok(Box::new(SharedPort(port)) as Box<dyn Listener>) }.boxed()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        async move {
            let wires = &mut *self.network.0.lock();
            let name = address.split_once(':').map_or(address, |(name, _)| name);
            let (from, to) = (self.site, *wires.sites.get(name).ok_or(ErrorKind::NotFound)?);
            let id = wires.pipes.len();
            wires.pipes.extend([(from, to), (to, from)].map(|(from, to)| Pipe {
                from,
                to,
                ..Pipe::default()
            }));
            wires.send(id, Packet::Open(address.to_owned()));
            Ok(Box::new(End { network: self.network.clone(), reads: id ^ 1 }) as Stream)
        }
        .boxed()
    }
}

struct Port {
    network: Network,
    address: String,
    backlog: tokio::sync::Mutex<mpsc::UnboundedReceiver<usize>>,
}

/// A successor listens on its predecessor's.
struct SharedPort(Arc<Port>);

impl Listener for SharedPort {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        async move {
            let reads = self.0.backlog.lock().await.recv().await.ok_or(ErrorKind::AddrInUse)?;
            Ok(Box::new(End { network: self.0.network.clone(), reads }) as Stream)
        }
        .boxed()
    }

    fn address(&self) -> String {
        self.0.address.clone()
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        while let Ok(id) = self.backlog.get_mut().try_recv() {
            self.network.0.lock().hang_up(id);
        }
    }
}

/// One end of a connection.
struct End {
    network: Network,
    reads: usize,
}

impl Drop for End {
    fn drop(&mut self) {
        self.network.0.lock().hang_up(self.reads);
    }
}

impl AsyncRead for End {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let pipe = &mut self.network.0.lock().pipes[self.reads];
        if pipe.arrived.is_empty() && pipe.reset {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        }
        if pipe.arrived.is_empty() && !pipe.closed {
            pipe.reader = Some(Sleeper::new(context));
            return Poll::Pending;
        }
        let len = pipe.arrived.len().min(buffer.remaining());
        buffer.put_slice(&pipe.arrived[..len]);
        pipe.arrived.advance(len);
        pipe.unread_bytes -= len;
        pipe.writer.take().into_iter().for_each(Sleeper::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let wires = &mut *self.network.0.lock();
        if wires.pipes[self.reads].reset {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let pipe = &mut wires.pipes[self.reads ^ 1];
        let most = if wires.paths.contains_key(&(pipe.from, pipe.to)) { SOCKET_BYTES } else { WINDOW_BYTES };
        let len = bytes.len().min(most - pipe.unread_bytes);
        if len == 0 && !bytes.is_empty() {
            pipe.writer = Some(Sleeper::new(context));
            return Poll::Pending;
        }
        pipe.unread_bytes += len;
        wires.send(self.reads ^ 1, Packet::Data(bytes[..len].to_vec()));
        Poll::Ready(Ok(len))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.network.0.lock().send(self.reads ^ 1, Packet::Close);
        Poll::Ready(Ok(()))
    }
}
