//! This host as an owner towards one mirror host, for all the tenants that the two share.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use keelbox_chain::{Head, HostName};
use keelbox_machine::Backoff;
use keelbox_store::{Chunk, Extent};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    Shipping,
    shipment::Shipment,
    turns::{Need, Rank, Turn, Turns},
    window::{Crowding, Mark, PROMPT, Window},
};
use crate::{
    directory::{BulkClient, Directory},
    pair::{InUse, PairLink, Pairs},
    protocol::{Notice, Order, Ticket},
};

const REDIAL: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(200));
/// Five heartbeats.
const SILENCE: Duration = Duration::from_millis(500);
/// How long a link that no tenant uses is kept.
const IDLE: Duration = Duration::from_secs(30);
/// Commits that a mirror has yet to sync, for one tenant and for all. It is sent later ones from disk.
const UNSYNCED_TENANT_BYTES: u64 = 16 << 20;
const UNSYNCED_LINK_BYTES: u64 = 64 << 20;
/// The same until it has been compared. One whose disk hangs still holds all that it was sent under its last attachment.
const UNCOMPARED_LINK_BYTES: u64 = 4 << 20;
/// Bulk bytes under way that a write waits for: of one tenant, and of all, so that one that hangs leaves room.
pub(super) const URGENT_TENANT_BYTES: usize = 16 << 20;
const URGENT_LINK_BYTES: usize = 20 << 20;
/// Bulk bytes under way that no write waits for.
const REFILL_BYTES: usize = 4 << 20;

pub(crate) struct Peer {
    pub name: HostName,
    urgent: Turns,
    refills: Turns,
    /// Of uploads' pieces that have been admitted, and not yet sent.
    pub(super) staged_bytes: Arc<AtomicU64>,
    state: Mutex<State>,
    /// What its window last said, so that a write on a prompt path takes no lock.
    is_suspect: AtomicBool,
    pairs: Arc<Pairs>,
    /// Cuts short the pause before the next dial.
    wanted: Notify,
    /// A dial has ended, well or badly.
    dialled: Notify,
    retired: CancellationToken,
}

struct State {
    connection: Option<Connection>,
    users: usize,
    last_used: Instant,
}

struct Connection {
    link: InUse,
    bulk: BulkClient,
    tickets: BTreeMap<Ticket, Attachment>,
    unsynced_bytes: u64,
    window: Window,
    /// When the last bulk bytes that it stored were sent, and when it said so.
    last_stored: Option<(Instant, Instant)>,
}

struct Attachment {
    shipment: Weak<Shipment>,
    unsynced_bytes: u64,
    /// Those commits, each with what is left of its bytes. It has no mark if it must wait for a comparison too.
    unsynced: VecDeque<(u64, Option<Mark>)>,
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
        let (share, link) = (self.share.clone(), self.urgent.room.clone());
        async move {
            let share = share.acquire_many_owned(bytes).await.ok()?;
            Some(Room { _share: Some(share), _link: link.acquire_many_owned(bytes).await.ok()? })
        }
    }

    pub fn urgent_room_now(&self, bytes: u32) -> Option<Room> {
        let share = self.share.clone().try_acquire_many_owned(bytes).ok()?;
        Some(Room {
            _share: Some(share),
            _link: self.urgent.room.clone().try_acquire_many_owned(bytes).ok()?,
        })
    }

    /// Room for one piece of a large gap. The `turn` is kept from one piece to the next.
    pub async fn room_in_turn<'a>(
        &'a self,
        turn: &mut Option<Turn<'a>>,
        rank: Rank,
        bytes: u32,
    ) -> Option<Room> {
        // Bytes that are under way cannot be passed, so idle tenants get only the smaller room.
        let is_refill = rank.need > Need::WaitingWrite;
        // A tenant whose pieces are not being stored must not keep others waiting.
        turn.take_if(|turn| turn.rank() != rank || self.share.available_permits() < bytes as usize);
        let share =
            if is_refill { None } else { Some(self.share.clone().acquire_many_owned(bytes).await.ok()?) };
        let turn =
            turn.get_or_insert_with(|| if is_refill { &self.refills } else { &self.urgent }.join(rank));
        Some(Room { _share: share, _link: turn.room(bytes).await? })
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
    pub(super) fn start(shipping: &Arc<Shipping>, name: &HostName) -> Arc<Self> {
        let peer = Arc::new(Self {
            name: name.clone(),
            urgent: Turns::new(URGENT_LINK_BYTES),
            staged_bytes: Arc::default(),
            refills: Turns::new(REFILL_BYTES),
            state: Mutex::new(State { connection: None, users: 0, last_used: Instant::now() }),
            is_suspect: false.into(),
            pairs: shipping.pairs.clone(),
            wanted: Notify::new(),
            dialled: Notify::new(),
            retired: CancellationToken::new(),
        });
        let (running, shipping_for_task) = (peer.clone(), shipping.clone());
        shipping.host.spawn(async move {
            running.retired.run_until_cancelled(running.keep_connected(&shipping_for_task)).await;
        });
        peer
    }

    pub(super) fn used(self: &Arc<Self>) -> Used {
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

    /// Its link may take seconds more to break.
    pub(super) fn is_silent(&self, now: Instant) -> bool {
        self.state.lock().connection.as_ref().is_none_or(|it| now > it.link.last_heard() + SILENCE)
    }

    pub(super) fn last_crowded(&self) -> Option<Instant> {
        self.state.lock().connection.as_ref()?.link.last_crowded()
    }

    pub(super) fn is_suspect(&self) -> bool {
        self.is_suspect.load(Relaxed)
    }

    /// `None` without a link. Answers that only a disk keeps waiting show no crowding.
    pub(super) fn crowding(&self) -> Option<Crowding> {
        let (state, now) = (self.state.lock(), Instant::now());
        let Connection { link, window, .. } = state.connection.as_ref()?;
        Some(if link.trip(now) > PROMPT { window.crowding(now) } else { Crowding::default() })
    }

    pub(super) fn note_write(&self, bytes: u64) {
        self.state.lock().connection.iter_mut().for_each(|it| it.window.note_write(bytes, Instant::now()));
    }

    pub(super) fn note_sealed(&self, bytes: u64) {
        self.state.lock().connection.iter_mut().for_each(|it| it.window.note_sealed(bytes, Instant::now()));
    }

    pub fn is_owed_answers(&self) -> bool {
        self.state.lock().connection.as_ref().is_some_and(|it| it.unsynced_bytes > 0)
    }

    pub fn is_connected(&self) -> bool {
        self.state.lock().connection.is_some()
    }

    /// The link, or else the outcome of the next dial.
    pub async fn link(&self) -> Option<Arc<PairLink>> {
        let current = || self.state.lock().connection.as_ref().map(|connection| connection.link.clone());
        let dialled = self.dialled.notified();
        if current().is_none() {
            self.wanted.notify_waiters();
            dialled.await;
        }
        current()
    }

    /// What it last said of its disk, with all that this host has booked there since.
    pub fn disk(&self) -> Option<keelbox_store::Room> {
        let mut disk = self.state.lock().connection.as_ref()?.link.disk()?;
        let sent_bytes = URGENT_LINK_BYTES - self.urgent.room.available_permits();
        disk.booked_bytes += self.staged_bytes.load(Relaxed) + sent_bytes as u64;
        Some(disk)
    }

    pub(super) fn note_stored(&self, sent: Instant, disk: keelbox_store::Room) {
        if let Some(connection) = &mut self.state.lock().connection {
            connection.link.note_disk(disk);
            connection.last_stored = Some((sent, Instant::now()));
        }
    }

    /// When it last stored bulk bytes of any tenant, if those were ahead of ones `sent` then.
    pub(super) fn last_stored(&self, sent: Instant) -> Option<Instant> {
        let (theirs, stored) = self.state.lock().connection.as_ref()?.last_stored?;
        (theirs <= sent).then_some(stored)
    }

    /// Asks for an attachment, if the link is up. The client reaches the same mirror process.
    pub(super) fn attach(
        &self,
        ticket: Ticket,
        shipment: Weak<Shipment>,
        head: Head,
        keep: Vec<Extent>,
    ) -> Option<BulkClient> {
        let mut state = self.state.lock();
        let connection = state.connection.as_mut()?;
        connection
            .tickets
            .insert(ticket, Attachment { shipment, unsynced_bytes: 0, unsynced: VecDeque::new() });
        connection.link.outbox.order(Order::Attach { ticket, head, keep });
        Some(connection.bulk.clone())
    }

    /// Queues a commit's chunks, unless the mirror is too far behind.
    pub fn put(&self, ticket: Ticket, chunks: &[Chunk], bytes: u64, is_compared: bool) -> bool {
        let mut state = self.state.lock();
        let Some(connection) = &mut state.connection else { return false };
        let Some(Attachment { unsynced_bytes, unsynced, .. }) = connection.tickets.get_mut(&ticket) else {
            return false;
        };
        let crowded =
            *unsynced_bytes > UNSYNCED_TENANT_BYTES || connection.unsynced_bytes > UNSYNCED_LINK_BYTES;
        let may_be_hung = !is_compared && connection.unsynced_bytes + bytes > UNCOMPARED_LINK_BYTES;
        if crowded && *unsynced_bytes > 0 || may_be_hung {
            return false;
        }
        *unsynced_bytes += bytes;
        connection.unsynced_bytes += bytes;
        connection.link.outbox.put(ticket, chunks);
        let now = Instant::now();
        unsynced.push_back((bytes, is_compared.then(|| connection.window.put(bytes, now))));
        if connection.window.is_suspect(now) {
            self.is_suspect.store(true, Relaxed);
            connection.link.sound_after(PROMPT, now);
        }
        true
    }

    pub fn send(&self, order: Order) {
        if let Some(connection) = &self.state.lock().connection {
            connection.link.outbox.order(order);
        }
    }

    pub fn detach(&self, ticket: Ticket) {
        if let Some(connection) = &mut self.state.lock().connection
            && let Some(attachment) = connection.tickets.remove(&ticket)
        {
            connection.unsynced_bytes -= attachment.unsynced_bytes;
            connection.link.outbox.order(Order::Detach(ticket));
            if connection.unsynced_bytes == 0 {
                connection.window.clear();
            }
        }
    }

    async fn keep_connected(self: &Arc<Self>, shipping: &Shipping) {
        let (directory, mut redial) = (&shipping.host.directory, REDIAL);
        loop {
            match self.connect(directory).await {
                Ok(connection) => {
                    let link = connection.link.clone();
                    *link.owner.lock() = Arc::downgrade(self);
                    self.state.lock().connection = Some(connection);
                    self.dialled.notify_waiters();
                    tokio::select! {
                        biased;
                        () = link.ended() => {}
                        () = shipping.reattach() => link.ended().await,
                    }
                    let broken = self.state.lock().connection.take().expect("only this task clears it");
                    for (ticket, attachment) in broken.tickets {
                        attachment
                            .shipment
                            .upgrade()
                            .inspect(|shipment| shipment.detached(ticket, Duration::ZERO));
                    }
                    redial.reset();
                }
                Err(error) => {
                    tracing::debug!(mirror = %self.name, %error, "cannot reach a mirror");
                    self.dialled.notify_waiters();
                }
            }
            let _ = timeout(shipping.host.machine.jitter(redial.pause()), self.wanted.notified()).await;
        }
    }

    async fn connect(&self, directory: &Directory) -> io::Result<Connection> {
        let address = directory.address(&self.name).await;
        let address = address.ok_or_else(|| io::Error::other("its address is not known"))?;
        let link = self.pairs.connect(&self.name, &address).await.inspect_err(|_| directory.doubt())?;
        let bulk = directory.bulk_client(&self.name, &address);
        let (tickets, window) = Default::default();
        Ok(Connection { link, bulk, tickets, unsynced_bytes: 0, window, last_stored: None })
    }

    pub fn hear(&self, notice: Notice) {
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
        }
    }

    /// The shipment that `ticket` is of, for which `synced_bytes` more have been synced.
    fn shipment(&self, ticket: Ticket, synced_bytes: u64) -> Option<Arc<Shipment>> {
        let mut state = self.state.lock();
        let connection = state.connection.as_mut()?;
        let attachment = connection.tickets.get_mut(&ticket)?;
        let synced_bytes = synced_bytes.min(attachment.unsynced_bytes);
        attachment.unsynced_bytes -= synced_bytes;
        connection.unsynced_bytes -= synced_bytes;
        let (mut left_bytes, now) = (synced_bytes, Instant::now());
        while let Some((bytes, mark)) = attachment.unsynced.pop_front_if(|(bytes, _)| *bytes <= left_bytes) {
            left_bytes -= bytes;
            mark.into_iter().for_each(|mark| connection.window.note_answer(mark, now));
        }
        attachment.unsynced.front_mut().into_iter().for_each(|(bytes, _)| *bytes -= left_bytes);
        self.is_suspect.store(connection.window.is_suspect(now), Relaxed);
        attachment.shipment.upgrade()
    }
}
