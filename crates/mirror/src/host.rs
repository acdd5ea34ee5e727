//! What shipping, holding and healing share.

use std::sync::Arc;

use futures::FutureExt;
use keelbox_chain::{Head, Owner};
use keelbox_ledger_client::Client;
use keelbox_machine::Machine;
use keelbox_seal::FleetKey;
use keelbox_store::{Folder, Store};
use keelbox_wire::Node;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::{directory::Directory, metrics::Metrics, pace::Pace};

/// The rate at which a host sends copies that no write is waiting for, and at which it takes them in.
const BACKGROUND_BYTES_PER_SECOND: u64 = 260_000_000;
/// After a restart every copy is compared at once, which must not take a thread each.
const COMPARISONS_AT_ONCE: usize = 8;

pub(crate) struct Host {
    pub machine: Machine,
    pub me: Owner,
    pub ledger: Client,
    pub store: Store,
    pub directory: Directory,
    pub metrics: Metrics,
    pub outgoing: Pace,
    pub incoming: Pace,
    pub comparisons: Semaphore,
    /// Heads that have superseded generations of this host, until the enclave takes them.
    pub successors: Mutex<Vec<Head>>,
    pub keys: FleetKey,
    stopped: CancellationToken,
}

impl Host {
    pub fn start(
        machine: Machine,
        node: Node,
        ledger: Client,
        store: Store,
        keys: FleetKey,
        me: Owner,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let host = Arc::new(Self {
            machine,
            me,
            ledger,
            store,
            directory: Directory::new(node),
            metrics: Metrics::register(registry),
            outgoing: Pace::new(BACKGROUND_BYTES_PER_SECOND),
            incoming: Pace::new(BACKGROUND_BYTES_PER_SECOND),
            successors: Mutex::default(),
            comparisons: Semaphore::new(COMPARISONS_AT_ONCE),
            keys,
            stopped: CancellationToken::new(),
        });
        let shared = host.clone();
        host.spawn(async move { shared.directory.follow(&shared.ledger).await });
        host
    }

    /// The folder of the tenant that `head` is of, unless its key is not this fleet's.
    pub fn folder(&self, head: &Head) -> Option<Folder> {
        let descriptor = head.descriptor();
        let key = self.keys.unseal_key(head.tenant(), &descriptor.sealed_key).ok()?;
        Some(self.store.folder(&descriptor.name, head.tenant(), &key))
    }

    /// Whether `head` gives this host a copy to keep.
    pub fn keeps(&self, head: &Head) -> bool {
        !head.is_deleted() && head.descriptor().holders().any(|holder| *holder == self.me.host)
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
