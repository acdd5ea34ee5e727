//! Copies of each region on other hosts, and healing from them.
//!
//! Replication is by state. A byte of a segment has one legal value forever, so an owner only has to know
//! which bytes each mirror has synced: a mirror is whole for a version when it has all that the version needs.
//! Live commits and catching up are then the same thing, and no message needs to arrive, or arrive once.
//!
//! [`Mirrors`] is one host's part in this: it [ships](Mirrors::ship) the tenants that the host owns,
//! [holds](Mirrors::hold) copies for others, and [heals](Mirrors::heal) a folder from whoever has the bytes.
//! `docs/internals/mirrors.md` has the protocol.

mod comparisons;
mod directory;
mod heal;
mod hold;
mod host;
mod metrics;
mod pace;
mod pair;
mod protocol;
mod seed;
mod seen;
mod ship;

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

pub use heal::HealError;
pub use hold::{Held, Leftover, Reason};
pub use host::refill_time;
use keelbox_chain::{Head, HostName, Owner, SegmentId, TenantId, TenantName};
use keelbox_ledger_client::Client;
use keelbox_machine::Machine;
use keelbox_seal::{Keyring, Label, Role, TenantKey};
use keelbox_store::{Extent, Folder, Log, Mismatch};
use keelbox_wire::{Node, Services};
pub use pair::Heartbeats;
use prometheus_client::registry::Registry;
/// Public only so that it can be fuzzed.
#[doc(hidden)]
pub use seen::HeadsFile;
pub use seen::{Earlier, Known, Lost, Reading, Rests, Seen, Showings, Unread, saved_heads};
use serde::Serialize;
pub use ship::{Crowding, Progress, Shipper};

use crate::{
    heal::Healer,
    hold::{Holder, Leftovers},
    host::Host,
    pair::Pairs,
    ship::Shipping,
};

/// How one tenant stands on this host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    /// The fence of the generation that is shipped, or else the newest head seen.
    pub head: Head,
    /// An owner counts on this copy.
    pub is_claimed: bool,
    /// One has done so since this process started.
    pub was_claimed: bool,
    /// If this process is that owner: how the other copies stand, and the bytes of a whole one.
    pub shipped: Option<(Progress, u64)>,
}

/// One host's mirroring. Cheap to clone.
#[derive(Clone)]
pub struct Mirrors {
    host: Arc<Host>,
    healer: Arc<Healer>,
    holder: Arc<Holder>,
    leftovers: Arc<Leftovers>,
    pairs: Arc<Pairs>,
    shipping: Arc<Shipping>,
}

impl Mirrors {
    /// Starts the background work, which runs until [`stop`](Self::stop). Needs a tokio runtime.
    pub fn new(
        machine: Machine,
        node: Node,
        ledger: Client,
        log: Log,
        keys: Keyring,
        me: Owner,
        registry: &mut Registry,
    ) -> Self {
        let host = Host::start(machine, node, ledger, log, keys, me, registry);
        host.spawn(host.clone().settle_doubts());
        let healer = Healer::new(&host);
        let holder = Holder::start(&host, &healer);
        let pairs = Pairs::new(&holder);
        let shipping = Shipping::start(&holder, &healer, &pairs);
        Self { leftovers: Leftovers::start(&holder, &shipping), shipping, holder, pairs, healer, host }
    }

    /// Reads the heads that earlier processes have seen, and keeps them saved and checked from then on. Call it before any head is acted on.
    pub async fn load_seen(&self) {
        let heads = self.host.heads.clone();
        self.host.machine.blocking(move || heads.load()).await;
        self.host.spawn(self.host.heads.clone().keep_written());
        self.host.spawn(self.host.heads.clone().keep_synced());
        self.host.spawn(self.host.clone().watch_for_rewinds());
    }

    /// Syncs the heads that have been seen, before a clean stop.
    pub async fn save_seen(&self) {
        if let Err(error) = self.sync_seen().await {
            tracing::warn!(%error, "cannot save the heads that were seen");
        }
    }

    /// Makes the heads that have been seen durable.
    pub async fn sync_seen(&self) -> io::Result<()> {
        self.host.heads.clone().save_together().await
    }

    pub fn seen(&self) -> &Seen {
        &self.host.heads.seen
    }

    /// The names whose last commits have yet to be set against the ledger.
    pub fn unexamined(&self) -> parking_lot::MutexGuard<'_, BTreeSet<TenantName>> {
        self.host.unexamined.lock()
    }

    /// Resolves when a folder has been found to have unexamined segments.
    pub async fn newly_unexamined(&self) {
        self.host.newly_unexamined.notified().await;
    }

    /// Reads a name's head, and finds which of the heads that were seen under that name the ledger has lost.
    pub async fn read_head(&self, name: &TenantName) -> Reading {
        self.host.read_head(name).await
    }

    /// Whether a ledger whose chain ends in `end` has lost `published`, by that chain's fences alone.
    pub async fn lacks(&self, end: &Head, published: &Head) -> bool {
        self.host.descent(end, published, &[]).await.lacks
    }

    /// Checks every head that was seen against the ledger, which brings [`Known::lost`] up to date.
    pub async fn check_heads(&self) {
        futures::future::join_all((0..self.host.ledger.groups()).map(|group| self.host.check_group(group)))
            .await;
    }

    /// Adds the services that other enclaves ship to and heal from.
    pub fn register(&self, services: &mut Services) {
        let (host, pairs) = (self.host.clone(), self.pairs.clone());
        services.add(protocol::LIVE, &[Role::Enclave], move |peer, link| {
            let pairs = pairs.clone();
            host.until_stopped(async move {
                if let Ok(name) = peer.name.as_str().parse() {
                    pairs.accept(name, link).await;
                }
            })
        });
        let (holder, shipping) = (self.holder.clone(), self.shipping.clone());
        services.add(protocol::BULK, &[Role::Enclave], move |_, link| {
            holder.host.until_stopped(holder.clone().serve_bulk(shipping.clone(), link))
        });
    }

    /// Takes note of a head that the ledger gave. If it names this host, the host keeps a copy. If it is a
    /// tombstone or no longer names this host, the copy is a leftover. An older head than one already seen
    /// changes nothing.
    pub fn hold(&self, head: &Head) {
        self.holder.learn(head);
    }

    /// Stops watching a tenant whose name the ledger gives to another. Its copy is then a leftover.
    pub fn let_go(&self, tenant: TenantId) {
        self.holder.let_go(tenant);
    }

    /// Has this host's files of a tenant removed, if there is proof that nobody needs them.
    pub fn suspect(&self, name: &TenantName, tenant: TenantId) {
        self.host.suspect(name, tenant);
    }

    /// Makes the tenant's owner attach afresh. Nothing that comes here later then counts for a rider that has already left,
    /// unless the ledger confirms its generation.
    pub fn end_claim(&self, tenant: TenantId, why: &str) {
        self.holder.end_claim(tenant, why);
    }

    /// Blocking. Gives up segments that a published version of `head`'s generation has left behind.
    pub fn release(&self, head: &Head, segments: &[SegmentId]) -> Result<(), keelbox_store::Error> {
        self.holder.release(head, segments)
    }

    /// Blocking. Gives up what earlier generations left, but for the `needs` of the first version of `head`'s.
    pub fn release_strays(&self, head: &Head, needs: &[Extent]) -> Result<(), keelbox_store::Error> {
        self.holder.find_strays(head, needs)
    }

    /// What the ledger gives this host no reason to keep, and it has no proof that it may remove.
    pub fn leftovers(&self) -> Vec<Leftover> {
        self.leftovers.kept()
    }

    /// What [`discard`](Self::discard) would give up.
    pub async fn leftover_of(&self, tenant: TenantId) -> Option<Leftover> {
        self.leftovers.of(tenant).await
    }

    /// Looks through the disk for leftovers, now and then. A disk with no label gets `label` once it proves to be this host's.
    pub fn watch_disk(&self, label: Label) {
        self.host.spawn(self.leftovers.clone().watch_disk(label));
    }

    /// Gives up a tenant's lost heads, on the operator's word, and with them whatever was kept for their sake.
    pub async fn discard(&self, tenant: TenantId) -> Result<(), Reason> {
        self.leftovers.discard(tenant).await
    }

    /// The tenants whose standing may have changed since the last call. `None` if the host keeps no copy any more.
    pub fn take_changes(&self) -> impl Iterator<Item = ((TenantName, TenantId), Option<Standing>)> {
        let changes = std::mem::take(&mut *self.host.changes.lock());
        let standing = |id| self.shipping.standing(id).or_else(|| self.holder.standing(id));
        changes.into_iter().map(move |(name, id)| ((name, id), standing(id)))
    }

    /// The tenants whose copies here have been written to since the last call. One that goes on being written to is
    /// named about once a second.
    pub fn take_written(&self) -> impl Iterator<Item = TenantName> + use<> {
        std::mem::take(&mut *self.host.written.lock()).into_iter()
    }

    /// This host's copy of the tenant with this name. A reused name may briefly have two.
    pub fn held(&self, name: &TenantName) -> Vec<Held> {
        self.holder.named(name)
    }

    /// How many copies this host keeps, those of its own tenants included.
    pub fn held_count(&self) -> usize {
        self.holder.count()
    }

    pub fn has_heard_any_within(&self, span: Duration) -> bool {
        self.pairs.has_heard_any_within(span)
    }

    /// Heads that mirrors have shown since the last call, each newer than a generation that this host ships.
    pub fn successors(&self) -> Vec<Head> {
        std::mem::take(&mut self.host.successors.lock())
    }

    /// What a whole copy takes, of a tenant that this host ships.
    pub fn shipped_bytes(&self, tenant: TenantId) -> u64 {
        self.shipping.bytes(tenant)
    }

    /// What unfinished copies elsewhere still lack, of the tenants that this host ships and `holder` holds.
    pub fn uncopied_bytes(&self, holder: &HostName) -> u64 {
        self.shipping.uncopied_bytes(holder)
    }

    /// Waits for the turn of `bytes` that are read from disk for no client. They share the pace of refills.
    pub async fn turn_to_read(&self, bytes: u64) -> keelbox_store::Turn {
        self.host.turn_to_give(bytes).await
    }

    /// Starts shipping a generation whose fence is `head`. `needs` is what the head's version needs.
    /// `on_durable` is called whenever [`Shipper::durable`] has moved, and must not block.
    pub fn ship(
        &self,
        head: &Head,
        folder: Folder,
        needs: Vec<Extent>,
        on_durable: impl Fn() + Send + Sync + 'static,
    ) -> Shipper {
        self.healer.forget(head.tenant());
        self.shipping.ship(head, folder, needs, Box::new(on_durable))
    }

    /// Sends all that [`Shipper::commit`] has queued, in one message to each mirror. It never waits.
    pub fn send_commits(&self, linger: std::time::Duration) {
        self.pairs.send_commits(linger);
    }

    /// Makes `needs` durable on `to`. They are of the generation after `head`'s, so no copy drops them before that.
    pub async fn seed(
        &self,
        to: &HostName,
        head: &Head,
        folder: &Folder,
        needs: Vec<Extent>,
    ) -> io::Result<()> {
        seed::seed(&self.host, to, head, folder, needs).await
    }

    /// Has a host remove what it was [seeded](Self::seed) with, and says whether it has. No fence that names those bytes may ever land.
    pub async fn unseed(&self, on: &HostName, head: &Head, needs: &[Extent]) -> bool {
        seed::unseed(&self.host, on, head, needs).await
    }

    /// Fetches what `mismatch` wants from the other holders, checks it, puts it and syncs it. `Ok` means that
    /// some bytes came, so the folder is worth opening again.
    pub async fn heal(&self, head: &Head, folder: &Folder, mismatch: &Mismatch) -> Result<(), HealError> {
        self.healer.heal(head, folder, mismatch).await
    }

    /// As [`heal`](Self::heal), at the pace of background work, and it never offers the tenant to a mirror.
    pub async fn repair(
        &self,
        head: &Head,
        folder: &Folder,
        wants: &[keelbox_store::Want],
    ) -> Result<(), HealError> {
        self.healer.repair(head, folder, wants).await
    }

    /// Reads all of a copy that this host mirrors, as fast as the disk goes, and says whether it was sound. Damage is repaired.
    pub async fn read_through(&self, tenant: TenantId) -> bool {
        self.holder.read_through(tenant, &self.healer).await.is_some()
    }

    /// Owners are turned away while so many bytes wait here for the disk.
    pub fn limit_backlog(&self, max_bytes: u64) {
        self.holder.backlog.limit(max_bytes);
    }

    /// Takes the zones of all the hosts that have one.
    pub fn set_zones(&self, zones: impl Iterator<Item = (HostName, String)>) {
        *self.holder.host.zones.lock() = zones.collect();
    }

    /// The tenants whose healing has lately been [`HealError::Large`].
    pub fn better_elsewhere(&self) -> Vec<Head> {
        self.healer.better_elsewhere()
    }

    /// Shows `host` some heads that were seen, and returns the ones seen there that they lack. `None` if it is out of reach.
    pub async fn compare_heads(&self, host: &HostName, heads: Vec<Head>) -> Option<Vec<Head>> {
        self.shipping.compare_heads(host, heads).await
    }

    /// The heads seen on `host` that `head`, which the ledger gave, lacks. `None` if it is out of reach.
    pub async fn heads_beyond(&self, host: &HostName, head: &Head) -> Option<Vec<Head>> {
        self.shipping.heads_beyond(host, head).await
    }

    /// Says for how long a live host can be silent. A link that is closed sooner costs a comparison of every copy on it.
    pub fn set_patience(&self, silence: Duration) {
        *self.host.patience.lock() = silence;
    }

    /// Sends a heartbeat to every host that has a link to this one. On a busy link it goes with the next commits.
    pub fn beat(&self, heartbeat: &impl Serialize) {
        self.pairs.beat(postcard::to_stdvec(heartbeat).expect("a heartbeat is plain data").into());
    }

    /// The heartbeats of the process of `host` that listens at `address`. It always dials, so an error tells of that port.
    pub async fn listen_to(&self, host: &HostName, address: &str) -> io::Result<Heartbeats> {
        self.pairs.connect(host, address).await.map(Heartbeats::new)
    }

    /// Opens a link to `host`, so that the node learns its key.
    pub async fn meet(&self, host: &HostName) {
        self.host.directory.meet(host).await;
    }

    /// The tenant's key, by this head or any that was seen here.
    pub fn key_of(&self, head: &Head) -> Result<TenantKey, keelbox_seal::Error> {
        self.host.key_of(head)
    }

    /// All that this host has of the tenant's keys, which may be more than `head`'s, or fewer.
    pub fn keys_for_reading(&self, head: &Head) -> Result<TenantKey, keelbox_seal::Error> {
        self.host.keys_for_reading(head)
    }

    /// Makes the fence durable that has brought the key of `head`, which has been seen here.
    pub async fn save_key(&self, head: &Head) -> io::Result<()> {
        if head.descriptor().later_key().is_none() {
            return Ok(());
        }
        let (heads, tenant) = (self.host.heads.clone(), head.tenant());
        self.host.machine.blocking(move || heads.save_new_holders(tenant)).await
    }

    /// Where `host` was last known to listen, if the ledger or a head has said.
    pub async fn address_of(&self, host: &HostName) -> Option<String> {
        self.host.directory.address(host).await
    }

    /// A host did not answer at its address, so look the addresses up again.
    pub fn doubt_addresses(&self) {
        self.host.directory.doubt();
    }

    /// Ends the background work and closes every link.
    pub fn stop(&self) {
        self.host.stop();
    }
}
