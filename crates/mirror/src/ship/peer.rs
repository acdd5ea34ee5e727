//! The live link to one mirror host, which all the tenants that it mirrors for this host share.
//!
//! Whatever is queued while one message is under way goes out in the next, as the link's [`Window`] says.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{Head, HostName};
use keelbox_store::{Chunk, Extent};
use keelbox_wire::Link;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{Shipping, shipment::Shipment, window::Window};
use crate::{
    directory::BulkClient,
    protocol::{Notice, Order, Ticket},
};

const PING: Duration = Duration::from_millis(250);
/// Pings that go unanswered before the link is given up.
const MISSED_PINGS: u32 = 8;
/// The first and the longest pause before dialling again.
const REDIAL: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(200));
/// How long a link that no tenant uses is kept.
const IDLE: Duration = Duration::from_secs(30);
/// Commits that a mirror has yet to sync, for one tenant and for all. It is sent later ones from disk.
const UNSYNCED_TENANT_BYTES: u64 = 16 << 20;
const UNSYNCED_LINK_BYTES: u64 = 64 << 20;
/// Bulk bytes under way that a write waits for: of one tenant, and of all, so that one that hangs leaves room.
pub(super) const URGENT_TENANT_BYTES: usize = 16 << 20;
const URGENT_LINK_BYTES: usize = 20 << 20;
/// Bulk bytes under way that no write waits for.
const REFILL_BYTES: usize = 4 << 20;

pub(super) struct Peer {
    pub name: HostName,
    urgent_room: Arc<Semaphore>,
    refill_room: Arc<Semaphore>,
    state: Mutex<State>,
    queued: Notify,
    retired: CancellationToken,
}

struct State {
    connection: Option<Connection>,
    users: usize,
    last_used: Instant,
}

struct Connection {
    bulk: BulkClient,
    outbox: Vec<Order>,
    window: Window,
    tickets: BTreeMap<Ticket, Attachment>,
    unsynced_bytes: u64,
    /// What the mirror last said of its disk.
    disk: Option<keelbox_store::Room>,
}

impl Connection {
    /// Takes the orders that are to be sent now, or says until when they wait.
    fn take(&mut self, batch: &mut Vec<Order>) -> Option<Instant> {
        let now = Instant::now();
        self.window.closed_until(now).or_else(|| {
            self.window.send(now);
            std::mem::swap(&mut self.outbox, batch);
            None
        })
    }
}

struct Attachment {
    shipment: Weak<Shipment>,
    unsynced_bytes: u64,
}

/// A shipment's hold on a peer, which keeps the link up.
pub(super) struct Used {
    peer: Arc<Peer>,
    /// The tenant's share of the urgent room.
    share: Arc<Semaphore>,
}

/// Room on the bulk link, until it is dropped.
pub(super) struct Room {
    _share: Option<OwnedSemaphorePermit>,
    _link: OwnedSemaphorePermit,
}

impl Used {
    pub fn urgent_room(&self, bytes: u32) -> impl Future<Output = Option<Room>> + Send + use<> {
        let (share, link) = (self.share.clone(), self.urgent_room.clone());
        async move {
            let share = share.acquire_many_owned(bytes).await.ok()?;
            Some(Room { _share: Some(share), _link: link.acquire_many_owned(bytes).await.ok()? })
        }
    }

    pub fn urgent_room_now(&self, bytes: u32) -> Option<Room> {
        let share = self.share.clone().try_acquire_many_owned(bytes).ok()?;
        Some(Room {
            _share: Some(share),
            _link: self.urgent_room.clone().try_acquire_many_owned(bytes).ok()?,
        })
    }

    pub async fn refill_room(&self, bytes: u32) -> Option<Room> {
        Some(Room { _share: None, _link: self.refill_room.clone().acquire_many_owned(bytes).await.ok()? })
    }
}

impl std::ops::Deref for Used {
    type Target = Peer;
    fn deref(&self) -> &Peer {
        &self.peer
    }
}

impl Drop for Used {
    fn drop(&mut self) {
        let mut state = self.peer.state.lock();
        (state.users, state.last_used) = (state.users - 1, Instant::now());
    }
}

impl Peer {
    pub fn start(shipping: &Arc<Shipping>, name: &HostName) -> Arc<Self> {
        let peer = Arc::new(Self {
            name: name.clone(),
            urgent_room: Arc::new(Semaphore::new(URGENT_LINK_BYTES)),
            refill_room: Arc::new(Semaphore::new(REFILL_BYTES)),
            state: Mutex::new(State { connection: None, users: 0, last_used: Instant::now() }),
            queued: Notify::new(),
            retired: CancellationToken::new(),
        });
        let (running, shipping_for_task) = (peer.clone(), shipping.clone());
        shipping.host.spawn(async move {
            running.retired.run_until_cancelled(running.keep_connected(&shipping_for_task)).await;
        });
        peer
    }

    pub fn used(self: &Arc<Self>) -> Used {
        self.state.lock().users += 1;
        Used { peer: self.clone(), share: Arc::new(Semaphore::new(URGENT_TENANT_BYTES)) }
    }

    pub fn retire_if_idle(&self) -> bool {
        let state = self.state.lock();
        if state.users == 0 && state.last_used.elapsed() > IDLE {
            self.retired.cancel();
        }
        self.retired.is_cancelled()
    }

    pub fn is_connected(&self) -> bool {
        self.state.lock().connection.is_some()
    }

    pub fn disk(&self) -> Option<keelbox_store::Room> {
        self.state.lock().connection.as_ref()?.disk
    }

    /// Asks for an attachment, if the link is up. The client reaches the same mirror process.
    pub fn attach(
        &self,
        ticket: Ticket,
        shipment: Weak<Shipment>,
        head: Head,
        keep: Vec<Extent>,
    ) -> Option<BulkClient> {
        self.enqueue(|connection| {
            connection.tickets.insert(ticket, Attachment { shipment, unsynced_bytes: 0 });
            connection.outbox.push(Order::Attach { ticket, head, keep });
            Some(connection.bulk.clone())
        })
    }

    /// Queues a commit's chunks, unless the mirror is too far behind.
    pub fn put(&self, ticket: Ticket, chunks: &[Chunk], bytes: u64) -> bool {
        let must_wake = self.state.lock().connection.as_mut().and_then(|connection| {
            let unsynced = &mut connection.tickets.get_mut(&ticket)?.unsynced_bytes;
            let crowded =
                *unsynced > UNSYNCED_TENANT_BYTES || connection.unsynced_bytes > UNSYNCED_LINK_BYTES;
            if crowded && *unsynced > 0 {
                return None;
            }
            *unsynced += bytes;
            connection.unsynced_bytes += bytes;
            connection.outbox.extend(chunks.iter().map(|chunk| Order::Put(ticket, chunk.clone())));
            Some(connection.window.queue())
        });
        if must_wake == Some(true) {
            self.queued.notify_one();
        }
        must_wake.is_some()
    }

    pub fn send(&self, order: Order) {
        self.enqueue(|connection| {
            connection.outbox.push(order);
            Some(())
        });
    }

    pub fn detach(&self, ticket: Ticket) {
        self.enqueue(|connection| {
            connection.unsynced_bytes -= connection.tickets.remove(&ticket)?.unsynced_bytes;
            connection.outbox.push(Order::Detach(ticket));
            Some(())
        });
    }

    fn enqueue<T>(&self, add: impl FnOnce(&mut Connection) -> Option<T>) -> Option<T> {
        let added = add(self.state.lock().connection.as_mut()?)?;
        self.queued.notify_one();
        Some(added)
    }

    async fn keep_connected(&self, shipping: &Shipping) {
        let mut pause = REDIAL.0;
        loop {
            match shipping.host.directory.connect(&self.name).await {
                Ok((link, bulk)) => {
                    let (outbox, window, tickets) = Default::default();
                    self.state.lock().connection =
                        Some(Connection { bulk, outbox, window, tickets, unsynced_bytes: 0, disk: None });
                    shipping.open().iter().for_each(Shipment::tend);
                    let Err(error) = self.converse(link).await;
                    tracing::warn!(mirror = %self.name, %error, "the link to a mirror broke");
                    let broken = self.state.lock().connection.take().expect("only this task clears it");
                    for (ticket, attachment) in broken.tickets {
                        attachment
                            .shipment
                            .upgrade()
                            .inspect(|shipment| shipment.detached(ticket, Duration::ZERO));
                    }
                    pause = REDIAL.0;
                }
                Err(error) => tracing::debug!(mirror = %self.name, %error, "cannot reach a mirror"),
            }
            sleep(shipping.host.machine.jitter(pause)).await;
            pause = (pause * 2).min(REDIAL.1);
        }
    }

    async fn converse(&self, link: Link) -> io::Result<std::convert::Infallible> {
        let (mut sender, mut receiver) = link.split::<Order, Notice>();
        let missed = AtomicU32::new(0);
        let send = async {
            let (mut batch, mut wait) = (Vec::new(), std::pin::pin!(sleep_until(Instant::now())));
            loop {
                let closed_until = self.state.lock().connection.as_mut().and_then(|it| it.take(&mut batch));
                batch.drain(..).try_for_each(|order| sender.feed(&order))?;
                sender.flush().await?;
                closed_until.inspect(|&until| wait.as_mut().reset(until));
                tokio::select! {
                    biased;
                    () = self.queued.notified() => {}
                    () = &mut wait, if closed_until.is_some() => {}
                }
            }
        };
        let receive = async {
            loop {
                let notice = receiver.recv().await?;
                missed.store(0, Relaxed);
                self.hear(notice);
            }
        };
        let ping = async {
            while missed.fetch_add(1, Relaxed) < MISSED_PINGS {
                self.send(Order::Ping);
                sleep(PING).await;
            }
            Err(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering"))
        };
        tokio::select! {
            biased;
            ended = receive => ended,
            ended = send => ended,
            ended = ping => ended,
        }
    }

    fn hear(&self, notice: Notice) {
        match notice {
            Notice::Attached(ticket, holdings) => {
                self.shipment(ticket, 0).inspect(|shipment| shipment.attached(ticket, &holdings));
            }
            Notice::Synced(ticket, spans) => {
                let bytes = spans.iter().map(|(_, range)| range.end.saturating_sub(range.start)).sum();
                self.shipment(ticket, bytes).inspect(|shipment| shipment.synced(ticket, &spans));
            }
            Notice::Detached(ticket, why) => {
                self.shipment(ticket, 0).inspect(|shipment| shipment.dismissed(ticket, &why));
            }
            Notice::Superseded(ticket, head) => {
                self.shipment(ticket, 0).inspect(|shipment| shipment.superseded(ticket, head));
            }
            Notice::Pong(room) => self.state.lock().connection.iter_mut().for_each(|it| it.disk = Some(room)),
        }
    }

    /// The shipment that `ticket` is of, for which `synced_bytes` more have been synced.
    fn shipment(&self, ticket: Ticket, synced_bytes: u64) -> Option<Arc<Shipment>> {
        let mut state = self.state.lock();
        let connection = state.connection.as_mut()?;
        if synced_bytes > 0 && connection.window.hear() {
            self.queued.notify_one();
        }
        let attachment = connection.tickets.get_mut(&ticket)?;
        let synced_bytes = synced_bytes.min(attachment.unsynced_bytes);
        attachment.unsynced_bytes -= synced_bytes;
        connection.unsynced_bytes -= synced_bytes;
        attachment.shipment.upgrade()
    }
}
