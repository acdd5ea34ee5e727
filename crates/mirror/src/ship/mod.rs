//! The owner's side: sending each generation's bytes to its mirrors.

mod bulk;
mod own;
mod peer;
mod shipment;
mod spread;
mod turns;
mod window;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelbox_chain::{Generation, Head, HostName, SegmentId, TenantId};
use keelbox_commit::Durable;
use keelbox_store::{Chunk, Error, Extent, Folder};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

pub(crate) use self::peer::Peer;
pub use self::window::Crowding;
use self::{
    peer::Used,
    shipment::{OnDurable, Restless, Shipment},
};
use crate::{Standing, heal::Healer, hold::Holder, host::Host, pair::Pairs, protocol::Span};

/// How often shipments look for something to retry.
const TICK: Duration = Duration::from_millis(250);
/// How many shipments at rest attach to a mirror that is back, and the pause before the next so many.
const REATTACHED_AT_ONCE: usize = 64;
const REATTACH_GAP: Duration = Duration::from_millis(10);
/// What a mirror that has just hung can add to the change from one generation to the next.
const LEVELLING: Duration = Duration::from_millis(100);
/// How long another holder has to say which heads it has seen.
const COMPARISON_DEADLINE: Duration = Duration::from_millis(500);

/// How a tenant's copies stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// False once no mirror has been whole for a second. New writes should then be turned away.
    pub writable: bool,
    /// The owner's own folder has been compared, and has all that it lacked when the generation began. Once the
    /// shipper is closed, it has all that is durable.
    pub is_owner_whole: bool,
    /// The other hosts whose copies are whole, or less than a second behind. Once the shipper is closed, exactly
    /// those that have all that is durable.
    pub whole: Vec<HostName>,
    /// Those that are being sent what they lack.
    pub catching_up: Vec<HostName>,
}

impl Progress {
    /// Whether `holder` is taking no bytes at all.
    pub fn is_absent(&self, holder: &HostName) -> bool {
        !self.whole.contains(holder) && !self.catching_up.contains(holder)
    }
}

/// Ships one generation of one tenant. Dropping the last clone [closes](Self::close) it.
#[derive(Clone)]
pub struct Shipper(Arc<Open>);

struct Open(Arc<Shipment>);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Shipper {
    /// Queues a sealed commit for [`Mirrors::send_commits`](crate::Mirrors::send_commits). Commits come in order. A
    /// mirror that cannot take one now is sent the bytes from disk later. If its anchor `rides`, a mirror that
    /// attaches later counts for it only once the ledger has confirmed the generation.
    pub fn commit(
        &self,
        number: u64,
        chunks: &[Chunk],
        needs: &[Extent],
        dropped: &[SegmentId],
        rides: bool,
    ) {
        if let bytes @ 1.. = self.0.0.coming_bytes.swap(0, Relaxed) {
            self.0.0.peers.iter().for_each(|peer| peer.note_sealed(bytes));
        }
        self.0.0.commit(number, chunks, needs, dropped, rides);
    }

    /// Counts bytes that this host has made durable. It fails if the folder has lost any since the generation began.
    pub fn persisted(&self, spans: Vec<Span>) -> Result<(), Error> {
        self.0.0.persisted(spans)
    }

    /// Fails if this host's folder has lost bytes since the generation began. No I/O.
    pub fn check_faults(&self) -> Result<(), Error> {
        self.0.0.folder.check_faults(self.0.0.faults)
    }

    /// Whether enough holders are keeping up, so that the next commit should soon be durable.
    pub fn has_quorum(&self) -> bool {
        let state = self.0.0.state.lock();
        state.tally.is_quorum(state.mirrors.iter().filter(|mirror| mirror.is_current()).count())
    }

    /// When something last moved that a commit which was `sealed` then may wait behind: bulk bytes that left before it, or
    /// the commits that a mirror sends this host ahead of its answers.
    pub fn last_crowded(&self, sealed: Instant) -> Option<Instant> {
        self.0.0.peers.iter().filter_map(|peer| peer.last_crowded().max(peer.last_stored(sealed))).max()
    }

    /// That of the better path to a mirror, since one of them is enough.
    pub fn crowding(&self) -> Crowding {
        let peers = &self.0.0.peers;
        if !peers.iter().any(|peer| peer.is_suspect()) {
            return Crowding::default();
        }
        peers.iter().filter_map(|peer| peer.crowding()).min().unwrap_or_default()
    }

    /// A write has been applied, which will add so much to a commit.
    pub fn note_write(&self, bytes: u64) {
        let Shipment { peers, coming_bytes, .. } = &*self.0.0;
        if peers.iter().any(|peer| peer.is_suspect()) {
            coming_bytes.fetch_add(bytes, Relaxed);
            peers.iter().for_each(|peer| peer.note_write(bytes));
        }
    }

    /// The newest commit that enough whole holders have had.
    pub fn durable(&self) -> Durable {
        self.0.0.state.lock().tally.durable()
    }

    /// Sends bytes that are in the folder and that a later commit will need. Waits while every mirror
    /// is too far behind.
    pub async fn bulk(&self, chunks: Vec<Chunk>) {
        self.0.0.bulk(chunks).await;
    }

    /// Waits until the bulk bytes so far are on a mirror, so that the commit that needs them holds no later
    /// one up. Returns at once if there is no whole mirror, and in the end even if the bytes cannot be sent.
    pub async fn settle(&self) {
        self.0.0.settle().await;
    }

    /// Gives the mirrors that were keeping up a moment to get the last commits, so that they count as whole when
    /// the shipper is closed.
    pub async fn level(&self) {
        let _ = timeout(LEVELLING, self.0.0.level()).await;
    }

    /// Has the mirrors remove segments that no published or later version needs.
    pub fn release(&self, segments: &[SegmentId]) {
        self.0.0.release(segments);
    }

    /// The segments whose bad bytes have kept a mirror from becoming whole since the last call. If those are dead,
    /// a commit that drops all these segments can become durable.
    pub fn take_unreadable(&self) -> Vec<SegmentId> {
        std::mem::take(&mut self.0.0.state.lock().unreadable)
    }

    /// Waits until there are such segments.
    pub async fn finds_unreadable(&self) {
        self.0.0.found_unreadable.notified().await;
    }

    /// The disk with most room among the mirrors that a commit can count on, since one of them is enough.
    pub fn mirror_room(&self) -> Option<keelbox_store::Room> {
        let state = self.0.0.state.lock();
        let rooms = state
            .mirrors
            .iter()
            .zip(&self.0.0.peers)
            .filter_map(|(it, peer)| Some((it.may_count(), peer.disk()?)));
        rooms.max_by_key(|(may_count, room)| (*may_count, !room.is_full(), room.spare_bytes)).map(|it| it.1)
    }

    /// Whether the generation has yet to have a whole mirror, and none is near that. A write that was applied now would
    /// probably stall, which costs a boot and what has been copied meanwhile.
    pub fn has_far_to_go(&self) -> bool {
        self.0.0.has_far_to_go.load(Relaxed)
    }

    /// A write is being held back. If that is for want of a mirror, the tenant is compared and copied before those that are idle.
    pub fn note_waiting_write(&self) {
        self.0.0.note_waiting_write();
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.0.0.progress.subscribe()
    }

    /// Whether no mirrors but `these` can have the commit of that number, or a later one. If so, no other is ever sent it.
    pub fn confine(&self, number: u64, these: &[&HostName]) -> bool {
        self.0.0.confine(number, these)
    }

    /// Ends the generation's claim on the tenant. Commits that were already sent still reach the mirrors.
    pub fn close(&self) {
        self.0.0.close();
    }
}

/// All of one host's shipments, and its links to their mirrors.
pub(crate) struct Shipping {
    host: Arc<Host>,
    healer: Arc<Healer>,
    holder: Arc<Holder>,
    pairs: Arc<Pairs>,
    shipments: Mutex<BTreeMap<TenantId, Weak<Shipment>>>,
    restless: Restless,
    peers: Mutex<BTreeMap<HostName, Arc<Peer>>>,
    /// Until when each tenant that had no whole mirror when last seen takes writes. A new generation gets no longer,
    /// as a write that stalls would end that one too.
    unmirrored: Mutex<BTreeMap<TenantId, Instant>>,
}

impl Shipping {
    pub fn start(holder: &Arc<Holder>, healer: &Arc<Healer>, pairs: &Arc<Pairs>) -> Arc<Self> {
        let host = &holder.host;
        let (shipments, restless, peers, unmirrored) = Default::default();
        let shipping = Arc::new(Self {
            host: host.clone(),
            healer: healer.clone(),
            holder: holder.clone(),
            pairs: pairs.clone(),
            shipments,
            restless,
            peers,
            unmirrored,
        });
        let ticking = shipping.clone();
        host.spawn(async move {
            loop {
                sleep(TICK).await;
                ticking.tick();
            }
        });
        shipping
    }

    pub fn ship(
        self: &Arc<Self>,
        head: &Head,
        folder: Folder,
        needs: Vec<Extent>,
        on_durable: OnDurable,
    ) -> Shipper {
        let others = head.descriptor().holders().filter(|holder| **holder != self.host.me.host);
        let writable_until = self.unmirrored.lock().get(&head.tenant()).copied();
        let others = others.map(|name| self.peer(name)).collect();
        let shipment = Shipment::new(self, head, folder, &needs, others, writable_until, on_durable);
        self.holder.learn(head);
        self.shipments.lock().insert(head.tenant(), Arc::downgrade(&shipment));
        self.restless.lock().push((head.tenant(), Arc::downgrade(&shipment)));
        shipment.note_change();
        shipment.tend();
        if shipment.peers.is_empty() || needs.is_empty() {
            // With no other holder, no version was ever anchored without this one.
            shipment.count_own(needs.iter(), &[]);
        } else {
            self.host.spawn(shipment.clone().compare_own(needs));
        }
        Shipper(Arc::new(Open(shipment)))
    }

    /// It waits for as long as the link lasts. A caller that gave up and asked again would fill a slow link with its questions.
    pub async fn compare_heads(self: &Arc<Self>, host: &HostName, heads: Vec<Head>) -> Option<Vec<Head>> {
        let peer = self.peer(host);
        peer.link().await?.show(heads).await
    }

    /// It shows only the fence, since the other host notes what it is shown.
    pub async fn heads_beyond(self: &Arc<Self>, host: &HostName, head: &Head) -> Option<Vec<Head>> {
        let mut shown =
            timeout(COMPARISON_DEADLINE, self.compare_heads(host, vec![head.at_fence()])).await.ok()??;
        shown.retain(|it| it.generation() != head.generation() || it.slot() > head.slot());
        Some(shown)
    }

    fn peer(self: &Arc<Self>, name: &HostName) -> Used {
        self.peers.lock().entry(name.clone()).or_insert_with(|| Peer::start(self, name)).used()
    }

    pub fn ships(&self, tenant: TenantId) -> bool {
        self.shipment(tenant).is_some()
    }

    fn shipment(&self, tenant: TenantId) -> Option<Arc<Shipment>> {
        let shipment = self.shipments.lock().get(&tenant).and_then(Weak::upgrade);
        shipment.filter(|shipment| shipment.is_open())
    }

    /// Whether this process serves `generation`, has lost no byte of it, and knows every mirror to be whole.
    pub fn is_whole(&self, tenant: TenantId, generation: Generation) -> bool {
        self.shipment(tenant).filter(|it| it.head.generation() == generation).is_some_and(|it| {
            let whole = it.progress.borrow().whole.clone();
            it.head.descriptor().mirrors.iter().all(|mirror| whole.contains(mirror))
                && it.folder.check_faults(it.faults).is_ok()
        })
    }

    pub fn bytes(&self, tenant: TenantId) -> u64 {
        self.shipment(tenant).map_or(0, |shipment| shipment.bytes())
    }

    pub fn uncopied_bytes(&self, holder: &HostName) -> u64 {
        let held = self.open().into_iter().filter(|it| it.head.descriptor().holders().any(|it| it == holder));
        held.map(|shipment| shipment.uncopied_bytes(holder)).sum()
    }

    pub fn standing(&self, tenant: TenantId) -> Option<Standing> {
        let shipment = self.shipment(tenant)?;
        let progress = shipment.progress.borrow().clone();
        let shipped = Some((progress, shipment.bytes()));
        Some(Standing { head: shipment.head.clone(), is_claimed: true, was_claimed: true, shipped })
    }

    fn open(&self) -> Vec<Arc<Shipment>> {
        let mut shipments = Vec::from_iter(self.shipments.lock().values().filter_map(Weak::upgrade));
        shipments.retain(|shipment| shipment.is_open());
        shipments
    }

    /// Has every shipment attach over a link that has come up. Those at rest have a whole mirror, and go a few at a time.
    async fn reattach(&self) {
        let (resting, restless): (Vec<_>, Vec<_>) = self.open().into_iter().partition(|it| it.is_resting());
        restless.iter().for_each(Shipment::tend);
        let resting = Vec::from_iter(resting.into_iter().map(|it| Arc::downgrade(&it)));
        for some in resting.chunks(REATTACHED_AT_ONCE) {
            some.iter().filter_map(Weak::upgrade).for_each(|it| it.tend());
            sleep(REATTACH_GAP).await;
        }
    }

    fn tick(&self) {
        let restless = std::mem::take(&mut *self.restless.lock());
        for (tenant, weak) in restless {
            let Some(shipment) = weak.upgrade().filter(|it| it.is_open()) else {
                self.shipments.lock().extract_if(tenant..=tenant, |_, it| it.ptr_eq(&weak)).for_each(drop);
                continue;
            };
            shipment.tend();
            if !shipment.try_to_rest() {
                self.restless.lock().push((tenant, weak));
            }
            let writable_until = shipment.state.lock().writable_until;
            let (progress, mirrors) = (shipment.progress.borrow(), &shipment.head.descriptor().mirrors);
            if mirrors.is_empty() || !progress.whole.is_empty() {
                self.unmirrored.lock().remove(&shipment.head.tenant());
            } else {
                self.unmirrored.lock().insert(shipment.head.tenant(), writable_until);
            }
        }
        self.peers.lock().retain(|_, peer| !peer.retire_if_idle());
    }
}
