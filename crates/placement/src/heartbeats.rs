//! How neighbours hear one another, on the links that carry their commits too.
//!
//! A host watches the hosts with which it shares a tenant, the rest of its cell, and the cell's standbys. So their
//! number does not grow with the fleet.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    time::Duration,
};

use tokio::{
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, timeout},
};

use crate::{
    Placer,
    liveness::{Endpoint, HEARTBEAT, Opinion},
};

/// How often the set of neighbours is worked out again.
const REVIEW: Duration = Duration::from_millis(250);
/// The least and the longest pause before dialling again, which grows with the time that dials have been failing. The
/// first dial after a link has closed is made at once.
const REDIAL: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(200));
/// A dial that is silent for this many time-outs is started afresh, as TCP would be slow to recover.
const STALE_TIMEOUTS: u32 = 4;

impl Placer {
    /// Sends this host's heartbeats, until the process ends.
    pub(crate) async fn send_heartbeats(self) {
        let mut heartbeats = self.heartbeat.subscribe();
        heartbeats.mark_changed();
        while heartbeats.changed().await.is_ok() {
            let heartbeat = heartbeats.borrow_and_update().clone();
            self.env.mirrors.beat(&heartbeat);
        }
    }

    /// Keeps a link open to each neighbour.
    pub(crate) async fn watch_neighbours(self) {
        let (mut tasks, mut links) = (JoinSet::new(), BTreeMap::<Endpoint, AbortHandle>::new());
        loop {
            let neighbours = self.neighbours();
            self.liveness.lock().watch(&neighbours, Instant::now());
            links.extract_if(.., |port, _| !neighbours.contains(port)).for_each(|(_, link)| link.abort());
            for port in neighbours {
                links.entry(port.clone()).or_insert_with(|| tasks.spawn(self.clone().watch(port)));
            }
            while tasks.try_join_next().is_some() {}
            sleep(REVIEW).await;
        }
    }

    fn neighbours(&self) -> BTreeSet<Endpoint> {
        let (env, held) = (&self.env, self.env.mirrors.unclaimed(Duration::ZERO));
        let shipped = env.mirrors.shipped();
        let heads = || held.iter().map(|held| &held.head).chain(shipped.iter().map(|(head, _)| head));
        let hosts = self.hosts.lock();
        let holders = heads().flat_map(|head| head.descriptor().holders());
        let names: BTreeSet<_> = holders.chain(hosts.peers()).collect();
        let owners: BTreeSet<_> = heads().map(|head| &head.descriptor().owner).collect();
        let others = names.iter().filter_map(|name| hosts.owner(name));
        // A host's earlier port that still answers is a clone's, which may take its tenants back.
        let liveness = self.liveness.lock();
        let clones = liveness
            .opinions(Instant::now())
            .filter(|(port, opinion)| matches!(opinion, Opinion::Alive(..)) && names.contains(&port.host));
        owners
            .into_iter()
            .chain(others)
            .map(Endpoint::from)
            .chain(clones.map(|(port, _)| port.clone()))
            .filter(|port| *port != Endpoint::from(&env.me))
            .collect()
    }

    async fn watch(self, port: Endpoint) {
        let mut failing_since = Instant::now();
        loop {
            let began = Instant::now();
            let Err(error) = self.listen_to(&port).await;
            if began.elapsed() > HEARTBEAT {
                failing_since = Instant::now();
                continue;
            }
            // Behind a proxy, a closed port looks like a link that ends before its handshake does.
            let is_refusal = matches!(
                error.kind(),
                ErrorKind::ConnectionRefused
                    | ErrorKind::ConnectionReset
                    | ErrorKind::BrokenPipe
                    | ErrorKind::UnexpectedEof
            );
            tracing::debug!(host = %port.host, %error, took = ?began.elapsed(), "a neighbour is not heard");
            if is_refusal && self.liveness.lock().refused(&port, began, Instant::now()) {
                self.news.notify_one();
            }
            let pause = (failing_since.elapsed() / 8).clamp(REDIAL.0, REDIAL.1);
            sleep(self.env.machine.jitter(pause)).await;
        }
    }

    async fn listen_to(&self, port: &Endpoint) -> io::Result<std::convert::Infallible> {
        let limit = self.liveness.lock().timeout() * STALE_TIMEOUTS;
        let mut heartbeats = timeout(limit, self.env.mirrors.listen_to(&port.host, &port.address)).await??;
        loop {
            let heartbeat = heartbeats.next().await?;
            self.liveness.lock().heard(port, heartbeat, Instant::now());
        }
    }
}
