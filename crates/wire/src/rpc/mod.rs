//! Requests and replies, many at once, on one link.
//!
//! A request is sent at most once. A server that is working on one says so every second, so a client can
//! tell a slow answer from a dead connection, and dials again only for the second. A client whose reply is late
//! sends a probe, which is answered at once: TCP finds a lost packet by the one behind it, and otherwise only
//! after 200 ms.

mod server;

use std::{collections::BTreeMap, io, mem, sync::Arc, time::Duration};

use keelbox_seal::Peer;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, Interval, MissedTickBehavior, interval_at, sleep, timeout_at},
};

pub use self::server::{serve, serve_large};
use crate::{Link, Node, RoundTrip};

/// The most that is gathered into one write.
const FLUSH_BYTES: usize = 256 << 10;
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Probes get rarer, and end when TCP's own time-out would be as quick.
const PROBE_UNTIL: Duration = Duration::from_millis(200);
/// Heartbeats that a client with unanswered requests misses before it gives the connection up.
const MISSED_HEARTBEATS: u32 = 4;

/// A request and its number, or `None` as a probe.
type Question<Req> = Option<(u64, Req)>;
/// A request's number and its reply, or `None` as a heartbeat.
type Answer<Resp> = Option<(u64, Resp)>;

/// Why a call has no reply.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The request was never sent.
    #[error("{0}")]
    NotSent(Arc<io::Error>),
    /// The request may have taken effect.
    #[error("the link broke before the reply came")]
    Lost,
    /// The request may have taken effect.
    #[error("no reply came in time")]
    TimedOut,
}

type Reply<Resp> = oneshot::Sender<Result<Resp, Error>>;
type Calls<Req, Resp> = mpsc::UnboundedReceiver<(Req, Reply<Resp>)>;

/// Calls one service of one peer. It dials at the first call, and again at the first after a failure.
/// Clones share the link, which closes when they and their calls are all gone.
pub struct Client<Req, Resp> {
    calls: mpsc::UnboundedSender<(Req, Reply<Resp>)>,
}

impl<Req, Resp> Clone for Client<Req, Resp> {
    fn clone(&self) -> Self {
        Self { calls: self.calls.clone() }
    }
}

impl<Req, Resp> Client<Req, Resp>
where
    Req: Serialize + Send + 'static,
    Resp: DeserializeOwned + Send + 'static,
{
    /// Needs a tokio runtime.
    pub fn new(node: &Node, address: &str, peer: &Peer, service: &str) -> Self {
        let (calls, mut queue) = mpsc::unbounded_channel();
        let (node, address, peer, service) =
            (node.clone(), address.to_owned(), peer.clone(), service.to_owned());
        tokio::spawn(async move {
            while let Some(first) = queue.recv().await {
                match node.connect(&address, &peer, &service).await {
                    Ok(link) => {
                        if let Err(error) = converse(link, first, &mut queue).await {
                            tracing::debug!(%error, ?peer, service, "a link broke");
                        }
                    }
                    Err(error) => {
                        let error = Error::NotSent(Arc::new(error));
                        let waiting = std::iter::from_fn(|| queue.try_recv().ok());
                        for (_, reply) in std::iter::once(first).chain(waiting) {
                            drop(reply.send(Err(error.clone())));
                        }
                    }
                }
            }
        });
        Self { calls }
    }

    /// Queues `request` now, so calls reach the server in the order that they were made, and waits up to
    /// `deadline` for the reply. A call that is dropped before it was sent is not sent.
    pub fn call(
        &self,
        request: Req,
        deadline: Duration,
    ) -> impl Future<Output = Result<Resp, Error>> + Send + use<Req, Resp> {
        let (reply, replied) = oneshot::channel();
        let (until, calls) = (Instant::now() + deadline, self.calls.clone());
        drop(calls.send((request, reply)));
        async move {
            let _keeps_the_link_open = calls;
            timeout_at(until, replied).await.map_err(|_| Error::TimedOut)?.map_err(|_| Error::Lost)?
        }
    }
}

/// Calls one service of many peers, with one link to each, at its latest address.
pub struct Clients<Req, Resp> {
    node: Node,
    service: &'static str,
    by_peer: Mutex<BTreeMap<Peer, Dialled<Req, Resp>>>,
}

type Dialled<Req, Resp> = (String, Client<Req, Resp>);

impl<Req, Resp> Clients<Req, Resp>
where
    Req: Serialize + Send + 'static,
    Resp: DeserializeOwned + Send + 'static,
{
    pub fn new(node: &Node, service: &'static str) -> Self {
        Self { node: node.clone(), service, by_peer: Mutex::default() }
    }

    pub fn at(&self, address: &str, peer: &Peer) -> Client<Req, Resp> {
        let mut by_peer = self.by_peer.lock();
        if by_peer.get(peer).is_none_or(|(dialled, _)| dialled != address) {
            let client = Client::new(&self.node, address, peer, self.service);
            by_peer.insert(peer.clone(), (address.to_owned(), client));
        }
        by_peer[peer].1.clone()
    }
}

/// A process that was paused counts that as one.
fn heartbeats() -> Interval {
    let mut heartbeats = interval_at(Instant::now() + HEARTBEAT, HEARTBEAT);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    heartbeats
}

/// Runs one connection until it fails or the client is gone.
async fn converse<Req: Serialize, Resp: DeserializeOwned>(
    link: Link,
    first: (Req, Reply<Resp>),
    queue: &mut Calls<Req, Resp>,
) -> io::Result<()> {
    let (mut sender, mut receiver) = link.split::<Question<Req>, Answer<Resp>>();
    let unanswered = Mutex::new(BTreeMap::<u64, (Instant, Reply<Resp>)>::new());
    let round_trip = Mutex::new(RoundTrip::default());
    let send = async {
        let (mut next, mut number) = (Some(first), 0);
        while let Some((request, reply)) = next {
            number += 1;
            if !reply.is_closed() {
                match sender.feed(&Some((number, request))) {
                    Ok(()) => drop(unanswered.lock().insert(number, (Instant::now(), reply))),
                    Err(error) => drop(reply.send(Err(Error::NotSent(Arc::new(error))))),
                }
            }
            next = if sender.buffered_bytes() < FLUSH_BYTES { queue.try_recv().ok() } else { None };
            if next.is_none() {
                sender.flush().await?;
                let mut patience = round_trip.lock().timeout();
                next = loop {
                    let is_waiting = patience < PROBE_UNTIL && !unanswered.lock().is_empty();
                    tokio::select! {
                        biased;
                        call = queue.recv() => break call,
                        () = sleep(patience), if is_waiting => patience *= 4,
                    }
                    if !unanswered.lock().is_empty() {
                        sender.feed(&None)?;
                        sender.flush().await?;
                    }
                };
            }
        }
        Ok(())
    };
    let receive = async {
        let (mut heartbeats, mut missed, mut partial_bytes) = (heartbeats(), 0, 0);
        while missed < MISSED_HEARTBEATS {
            let answer = tokio::select! {
                biased;
                answer = receiver.recv() => answer?,
                _ = heartbeats.tick() => {
                    // A long reply that is still arriving holds the heartbeats up.
                    let is_arriving = mem::replace(&mut partial_bytes, receiver.buffered_bytes()) < partial_bytes;
                    missed = if is_arriving { 0 } else { missed + u32::from(!unanswered.lock().is_empty()) };
                    continue;
                }
            };
            (missed, partial_bytes) = (0, 0);
            if let Some((number, response)) = answer
                && let Some((sent, reply)) = unanswered.lock().remove(&number)
            {
                round_trip.lock().note(sent.elapsed());
                drop(reply.send(Ok(response)));
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    };
    tokio::select! {
        biased;
        ended = receive => ended,
        ended = send => ended,
    }
}
