//! What shipping, holding and healing share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use keelbox_chain::{Head, HostName, Lineage, Owner, SegmentId, TenantId, TenantName};
use keelbox_ledger_client::Client;
use keelbox_machine::Machine;
use keelbox_seal::{Keyring, TenantKey};
use keelbox_store::{Folder, Log, Turn, Work};
use keelbox_wire::Node;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{
    comparisons::Comparisons,
    directory::Directory,
    metrics::Metrics,
    pace::Pace,
    seen::{HeadsFile, Lenders},
};

/// The rate at which a host sends copies that no write is waiting for, and at which it takes them in.
const BACKGROUND_BYTES_PER_SECOND: u64 = 260_000_000;

/// How long it takes at best to send `bytes` that no write is waiting for.
pub fn refill_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BACKGROUND_BYTES_PER_SECOND as f64)
}

pub(crate) struct Host {
    pub machine: Machine,
    pub me: Owner,
    pub ledger: Client,
    pub log: Log,
    pub directory: Directory,
    pub heads: Arc<HeadsFile>,
    pub lenders: Lenders,
    pub metrics: Metrics,
    outgoing: Pace,
    incoming: Pace,
    pub comparisons: Comparisons,
    /// Heads that have superseded generations of this host, until the enclave takes them.
    pub successors: Mutex<Vec<Head>>,
    /// The tenants whose standing may have changed, until placement takes them. Each is here once.
    pub changes: Mutex<BTreeSet<(TenantName, TenantId)>>,
    /// The tenants whose copies have been written to, until placement takes them.
    pub written: Mutex<BTreeSet<TenantName>>,
    /// The zones of the hosts that have one, as placement last read them.
    pub zones: Mutex<BTreeMap<HostName, String>>,
    /// See [`Mirrors::set_patience`](crate::Mirrors::set_patience).
    pub patience: Mutex<Duration>,
    pub keys: Keyring,
    /// Tenants of which the disk may have something that is no longer needed.
    pub suspects: watch::Sender<BTreeSet<(TenantName, TenantId)>>,
    /// The names whose folders may have commits that show a ledger which has gone back.
    pub unexamined: Mutex<BTreeSet<TenantName>>,
    pub newly_unexamined: tokio::sync::Notify,
    stopped: CancellationToken,
}

impl Host {
    pub fn start(
        machine: Machine,
        node: Node,
        ledger: Client,
        log: Log,
        keys: Keyring,
        me: Owner,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let host = Arc::new(Self {
            heads: HeadsFile::new(log.store().clone(), keys.clone(), me.run, Some(ledger.clone())),
            machine,
            me,
            ledger,
            log,
            lenders: Lenders::new(&node),
            directory: Directory::new(node),
            metrics: Metrics::register(registry),
            outgoing: Pace::new(BACKGROUND_BYTES_PER_SECOND),
            incoming: Pace::new(BACKGROUND_BYTES_PER_SECOND),
            successors: Mutex::default(),
            changes: Mutex::default(),
            written: Mutex::default(),
            zones: Mutex::default(),
            patience: Mutex::default(),
            unexamined: Mutex::default(),
            newly_unexamined: Default::default(),
            suspects: watch::Sender::default(),
            comparisons: Comparisons::default(),
            keys,
            stopped: CancellationToken::new(),
        });
        let shared = host.clone();
        host.spawn(async move { shared.directory.follow(&shared.ledger).await });
        host
    }

    /// Waits until `bytes` that no write is waiting for may be read for another host.
    pub async fn turn_to_give(&self, bytes: u64) -> Turn {
        self.outgoing.take(bytes).await;
        self.log.store().budget().turn(Work::Refill).await
    }

    /// The same, to store them.
    pub async fn turn_to_take(&self, bytes: u64) -> Turn {
        self.incoming.take(bytes).await;
        self.log.store().budget().turn(Work::Refill).await
    }

    /// A ledger that has gone back may have lost the fence with this host's box, which is then among the heads that it has seen.
    pub fn key_of(&self, head: &Head) -> Result<TenantKey, keelbox_seal::Error> {
        self.keys.key_of(head).or_else(|_| {
            let seen = self.heads.seen.at_least().of_tenant(&head.descriptor().name, head.tenant());
            seen.iter().for_each(|it| drop(self.keys.key_of(it.head())));
            self.keys.key_of(head)
        })
    }

    /// All the keys that this host has of `head`'s tenant, with those of later heads and of other branches that it has seen.
    pub fn keys_for_reading(&self, head: &Head) -> Result<TenantKey, keelbox_seal::Error> {
        let (name, has_key) = (&head.descriptor().name, self.keys.key_of(head).is_ok());
        let seen = self.heads.seen.at_least().of_tenant(name, head.tenant());
        let telling =
            seen.iter().map(Lineage::head).filter(|it| !has_key || it.descriptor().later_key().is_some());
        telling.for_each(|it| drop(self.keys.keys_for_reading(it)));
        self.keys.keys_for_reading(head)
    }

    /// The folder of the tenant that `head` is of, if this host has any of its keys.
    pub fn folder(&self, head: &Head) -> Option<Folder> {
        let descriptor = head.descriptor();
        let key = self.keys_for_reading(head).ok()?;
        Some(self.log.store().folder(&descriptor.name, head.tenant(), &key))
    }

    /// Whether `head` gives this host a copy to keep.
    pub fn keeps(&self, head: &Head) -> bool {
        !head.is_deleted() && head.descriptor().holders().any(|holder| *holder == self.me.host)
    }

    /// Has the tenant's files looked at soon, for leftovers.
    pub fn suspect(&self, name: &TenantName, tenant: TenantId) {
        self.suspects.send_if_modified(|suspects| suspects.insert((name.clone(), tenant)));
    }

    /// Blocking. Returns a folder's unexamined segments, and has them examined.
    pub fn find_unexamined(&self, folder: &Folder) -> std::io::Result<BTreeSet<SegmentId>> {
        let segments = BTreeSet::from_iter(folder.unexamined()?.iter().map(|it| it.segment));
        if !segments.is_empty() && self.unexamined.lock().insert(folder.name().clone()) {
            self.newly_unexamined.notify_one();
        }
        Ok(segments)
    }

    pub fn note_change(&self, name: &TenantName, tenant: TenantId) {
        self.changes.lock().insert((name.clone(), tenant));
    }

    pub fn until_stopped<F: Future<Output = ()>>(&self, work: F) -> impl Future<Output = ()> + use<F> {
        self.stopped.clone().run_until_cancelled_owned(work).map(drop)
    }

    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.until_stopped(work));
    }

    pub fn stop(&self) {
        self.stopped.cancel();
    }
}
