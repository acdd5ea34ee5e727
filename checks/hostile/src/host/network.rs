//! A TCP proxy for each ordered pair of nodes, which can hold, delay, replay and misdirect their bytes.

use bytes::Bytes;
use rand::seq::IndexedRandom;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const READ_BYTES: usize = 64 << 10;
const MAX_READS_HELD: usize = 1024;
/// How many of a connection's first and latest reads are kept for replay.
const READS_REMEMBERED: usize = 16;

/// What happens to the bytes that one node sends to another, whichever of the two dialled.
#[derive(Clone, Default)]
pub struct Rule {
    /// Bytes wait until this ends, which neither side can tell from a partition.
    pub hold: bool,
    pub delay: Duration,
    /// Where the sender's new connections really go.
    pub detour: Option<String>,
    /// Counting up closes the connections between the two.
    pub resets: u64,
    /// Counting up repeats earlier bytes: in the open connections, and as a new connection.
    pub replays: u64,
}

type Ruled = watch::Receiver<Rule>;

pub struct Network {
    rules: HashMap<(usize, usize), watch::Sender<Rule>>,
    proxies: HashMap<(usize, usize), SocketAddr>,
    _listeners: JoinSet<()>,
}

impl Network {
    /// For each node, the address at which it reaches each node. A node's place is its index.
    pub async fn between(addresses: &[Vec<String>]) -> io::Result<Self> {
        let pairs = (0..addresses.len()).flat_map(|from| (0..addresses.len()).map(move |to| (from, to)));
        let rules: HashMap<_, _> = pairs.map(|pair| (pair, watch::Sender::default())).collect();
        let (mut proxies, mut listeners) = (HashMap::new(), JoinSet::new());
        for (&(from, to), out) in rules.iter().filter(|((from, to), _)| from != to) {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            proxies.insert((from, to), listener.local_addr()?);
            listeners.spawn(listen(
                listener,
                addresses[from][to].clone(),
                out.subscribe(),
                rules[&(to, from)].subscribe(),
            ));
        }
        Ok(Self { rules, proxies, _listeners: listeners })
    }

    pub fn proxy(&self, from: usize, to: usize) -> SocketAddr {
        self.proxies[&(from, to)]
    }

    pub fn change(&self, links: &[(usize, usize)], change: impl Fn(&mut Rule)) {
        links.iter().for_each(|link| self.rules[link].send_modify(&change));
    }

    /// Ends every fault on the links. Held bytes arrive late, or with `reset` never.
    pub fn mend(&self, links: &[(usize, usize)], reset: bool) {
        self.change(links, |rule| {
            *rule = Rule { resets: rule.resets + u64::from(reset), replays: rule.replays, ..Rule::default() };
        });
    }
}

async fn listen(listener: TcpListener, target: String, out: Ruled, back: Ruled) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((caller, _)) = listener.accept().await else { continue };
        while connections.try_join_next().is_some() {}
        let (resets, target) = {
            let (out, back) = (out.borrow(), back.borrow().resets);
            ((out.resets, back), out.detour.clone().unwrap_or_else(|| target.clone()))
        };
        let (out, back) = (out.clone(), back.clone());
        connections.spawn(async move {
            let (mut one, mut other) = (out.clone(), back.clone());
            tokio::select! {
                biased;
                _ = one.wait_for(|rule| rule.resets != resets.0) => {}
                _ = other.wait_for(|rule| rule.resets != resets.1) => {}
                _ = connect(caller, &target, out, back) => {}
            }
        });
    }
}

async fn connect(caller: TcpStream, target: &str, out: Ruled, back: Ruled) -> io::Result<()> {
    let callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.into_split(), callee.into_split());
    tokio::try_join!(
        carry(from_caller, to_callee, out, Some(target)),
        carry(from_callee, to_caller, back, None)
    )
    .map(drop)
}

/// Carries one direction. A connection's opening is replayed to `target`, if there is one.
async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut rule: Ruled,
    target: Option<&str>,
) -> io::Result<()> {
    let (queue, mut held) = mpsc::channel(MAX_READS_HELD);
    let read = async move {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let _ = queue.send((Instant::now(), Bytes::copy_from_slice(&buffer[..length]))).await;
        }
        Ok(())
    };
    let write = async {
        let (mut first, mut latest) = (Vec::<Bytes>::new(), VecDeque::new());
        let mut replays = rule.borrow().replays;
        loop {
            let next = held.recv().await;
            let now = rule.wait_for(|rule| !rule.hold).await.map_err(io::Error::other)?.clone();
            let Some((read_at, bytes)) = next else { return to.shutdown().await };
            if !now.delay.is_zero() {
                sleep_until(read_at + now.delay).await;
            }
            if std::mem::replace(&mut replays, now.replays) != now.replays {
                if let Some(target) = target {
                    TcpStream::connect(target).await?.write_all(&first.concat()).await?;
                }
                let old: Option<Bytes> = latest.make_contiguous().choose(&mut rand::rng()).cloned();
                to.write_all(&old.unwrap_or_default()).await?;
            }
            to.write_all(&bytes).await?;
            if first.len() < READS_REMEMBERED {
                first.push(bytes.clone());
            } else {
                latest.pop_front();
            }
            latest.push_back(bytes);
        }
    };
    tokio::try_join!(read, write).map(drop)
}
