//! A network and a system in memory, on tokio's paused clock, so that no test waits or depends on real time.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use keelbox_machine::{Listener, Net, Os, Stream, System};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split},
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

const PIPE_BYTES: usize = 64 << 10;

type Listening = (Plug, mpsc::UnboundedSender<Stream>);
type Pair = (String, String);

#[derive(Clone, Default)]
pub struct Network {
    /// By address.
    listeners: Arc<Mutex<BTreeMap<String, Listening>>>,
    /// Bytes from the first node to the second are held up.
    held: watch::Sender<BTreeSet<Pair>>,
    /// The connections that these nodes have dialled are held up, and not those that they have accepted.
    held_diallers: watch::Sender<BTreeSet<String>>,
    /// What each node has sent and received.
    bytes: Arc<Mutex<BTreeMap<String, usize>>>,
    /// The time that each pipeful takes to reach a node.
    pub throttles: Arc<Mutex<BTreeMap<String, Duration>>>,
    /// The time that bytes take to or from a node, on its later connections.
    distances: Arc<Mutex<BTreeMap<String, Duration>>>,
}

/// One process's connection to the network.
#[derive(Clone)]
pub struct Plug {
    network: Network,
    node: String,
    killed: CancellationToken,
}

impl Network {
    pub fn plug(&self, node: &str) -> Plug {
        Plug { network: self.clone(), node: node.to_owned(), killed: CancellationToken::new() }
    }

    pub fn hold(&self, from: &str, to: &str) {
        self.held.send_modify(|held| held.extend([(from.to_owned(), to.to_owned())]));
    }

    pub fn hold_dialled_by(&self, node: &str) {
        self.held_diallers.send_modify(|held| held.extend([node.to_owned()]));
    }

    pub fn cut(&self, a: &str, b: &str) {
        self.hold(a, b);
        self.hold(b, a);
    }

    pub fn mend(&self, a: &str, b: &str) {
        self.held.send_modify(|held| {
            held.retain(|(from, to)| {
                (from, to) != (&a.into(), &b.into()) && (from, to) != (&b.into(), &a.into())
            })
        });
    }

    /// Adds half of `round_trip` each way to the connections that `node` opens from now on.
    pub fn move_away(&self, node: &str, round_trip: Duration) {
        self.distances.lock().insert(node.to_owned(), round_trip / 2);
    }

    pub fn bytes_of(&self, node: &str) -> usize {
        self.bytes.lock()[node]
    }

    pub fn heal(&self) {
        self.held.send_replace(BTreeSet::new());
        self.held_diallers.send_replace(BTreeSet::new());
    }

    async fn pump(
        self,
        dialler: String,
        pair: Pair,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) {
        let (mut held, mut buffer) = (self.held.subscribe(), vec![0; PIPE_BYTES]);
        loop {
            let read = from.read(&mut buffer).await.unwrap_or(0);
            for node in [&pair.0, &pair.1] {
                *self.bytes.lock().entry(node.clone()).or_default() += read;
            }
            drop(self.held_diallers.subscribe().wait_for(|held| !held.contains(&dialler)).await);
            drop(held.wait_for(|held| !held.contains(&pair)).await);
            let throttle = self.throttles.lock().get(&pair.1).filter(|_| read == PIPE_BYTES).copied();
            if let Some(throttle) = throttle {
                sleep(throttle).await;
            }
            if read == 0 || to.write_all(&buffer[..read]).await.is_err() {
                return;
            }
        }
    }
}

impl Plug {
    /// Closes the process's connections, and lets it make no more.
    pub fn kill(&self) {
        self.killed.cancel();
    }
}

impl Net for Plug {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        let (arrivals, backlog) = mpsc::unbounded_channel();
        self.network.listeners.lock().insert(address.to_owned(), (self.clone(), arrivals));
        let listener = Port { address: address.to_owned(), backlog: backlog.into() };
        async { Ok(Box::new(listener) as Box<dyn Listener>) }.boxed()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let connect = || {
            let (far, arrivals) = self.network.listeners.lock().get(address).cloned()?;
            (!self.killed.is_cancelled() && !far.killed.is_cancelled()).then_some(())?;
            let ((ours, near_end), (theirs, far_end)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
            arrivals.send(Box::new(theirs)).ok()?;
            let ((near_out, near_in), (far_out, far_in), near) =
                (split(near_end), split(far_end), self.clone());
            let forth = self.network.clone().pump(
                near.node.clone(),
                (near.node.clone(), far.node.clone()),
                near_out,
                far_in,
            );
            let back = self.network.clone().pump(
                near.node.clone(),
                (far.node.clone(), near.node.clone()),
                far_out,
                near_in,
            );
            tokio::spawn(async move {
                // A killed process's tasks may take one more turn, on a disk that nobody will read again.
                tokio::select! {
                    biased;
                    () = near.killed.cancelled() => {}
                    () = far.killed.cancelled() => {}
                    () = async { tokio::select! { () = forth => {}, () = back => {} } } => {}
                }
            });
            let distance = self.network.distances.lock().get(&self.node).copied();
            Some(match distance {
                Some(delay) => Box::new(delayed(ours, delay)) as Stream,
                None => Box::new(ours),
            })
        };
        std::future::ready(connect().ok_or(io::ErrorKind::ConnectionRefused.into())).boxed()
    }
}

/// The same stream, with each byte `delay` later in both directions.
fn delayed(stream: DuplexStream, delay: Duration) -> DuplexStream {
    let (ours, end) = duplex(PIPE_BYTES);
    let ((near_out, near_in), (far_out, far_in)) = (split(end), split(stream));
    for (mut from, mut to) in [(near_out, far_in), (far_out, near_in)] {
        let (queue, mut under_way) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut buffer = vec![0; PIPE_BYTES];
            while let Ok(read @ 1..) = from.read(&mut buffer).await
                && queue.send((Instant::now() + delay, buffer[..read].to_vec())).is_ok()
            {}
        });
        tokio::spawn(async move {
            while let Some((due, bytes)) = under_way.recv().await {
                sleep_until(due).await;
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        });
    }
    ours
}

struct Port {
    address: String,
    backlog: tokio::sync::Mutex<mpsc::UnboundedReceiver<Stream>>,
}

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        async { self.backlog.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected.into()) }.boxed()
    }

    fn address(&self) -> String {
        self.address.clone()
    }
}

/// Runs each blocking job on the runtime's thread, after `delay`.
#[derive(Clone, Default)]
pub struct Threads {
    pub delay: Arc<Mutex<Duration>>,
    pub wall: Arc<Mutex<Wall>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub enum Wall {
    #[default]
    Right,
    Off {
        seconds: i64,
    },
    Random,
}

/// The calendar time on this test's paused clock.
pub fn true_time() -> Duration {
    thread_local!(static START: Instant = Instant::now());
    Duration::from_secs(1_800_000_000) + START.with(Instant::elapsed)
}

impl System for Threads {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let delay = *self.delay.lock();
        tokio::spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            job();
        });
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        Os.fill_random(bytes);
    }

    fn wall_time(&self) -> Duration {
        match *self.wall.lock() {
            Wall::Right => true_time(),
            Wall::Off { seconds } => {
                true_time().saturating_sub(Duration::from_secs((-seconds).max(0) as u64))
                    + Duration::from_secs(seconds.max(0) as u64)
            }
            Wall::Random => {
                let mut seconds = [0; 4];
                self.fill_random(&mut seconds);
                Duration::from_secs(u32::from_le_bytes(seconds).into())
            }
        }
    }

    fn sleep_exact(&self, until: Instant) -> BoxFuture<'static, ()> {
        sleep_until(until).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_that_a_process_writes_after_its_death_arrives() {
    for _ in 0..64 {
        let network = Network::default();
        let victim = network.plug("victim");
        let port = victim.listen("port").await.unwrap();
        let mut near = network.plug("client").connect("port").await.unwrap();
        let mut far = port.accept().await.unwrap();
        victim.kill();
        far.write_all(b"synced").await.unwrap();
        assert_eq!(near.read(&mut [0; 8]).await.unwrap(), 0);
    }
}
