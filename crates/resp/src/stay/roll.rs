//! The connections that a tenant has at its owner, through any host, as `CLIENT LIST` shows them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use keelbox_chain::TenantName;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{commands::about::client_name, reply::Dialect};

/// What a conversation tells each owner of its client, and again whenever that changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Card {
    pub id: i64,
    pub age_secs: u32,
    /// Its own name, its library's, and that one's version.
    pub names: [Bytes; 3],
    pub database: u8,
    /// Channels, patterns and shard channels.
    pub subscriptions: [usize; 3],
    pub dialect: Dialect,
    /// It sends requests as they arise, so an overloaded host may refuse those that have waited.
    pub is_eager: bool,
    /// It has had a flight of several requests, so the refusal of a flight's first may have to be worded `UNKNOWN`. It is
    /// never said of a library that resends, for which a write that runs late is worse.
    pub pipelines: bool,
    /// It has closed while a blocking command was kept waiting, so no attempt may take anything for it.
    pub has_left: bool,
}

impl Card {
    /// Whether a conversation could have made it. Any other name could pass for another field or line.
    pub fn is_well_formed(&self) -> bool {
        self.names.iter().all(|name| client_name(name).is_ok())
    }

    pub fn is_subscriber(&self) -> bool {
        self.subscriptions != [0; 3]
    }

    /// The host chooses what addresses the enclave sees, so these are unknown. RQ needs their fields.
    /// The card was made `since` that long.
    pub fn line(&self, tenant: &TenantName, command: &str, since: Duration) -> String {
        let Self { id, database, subscriptions: [sub, psub, ssub], .. } = self;
        let [name, library, version] = self.names.each_ref().map(|text| String::from_utf8_lossy(text));
        format!(
            "id={id} addr=?:0 laddr=?:0 name={name} age={} idle=0 flags={} db={database} sub={sub} psub={psub} ssub={ssub} \
             multi=-1 cmd={command} user={tenant} redir=-1 resp={} lib-name={library} lib-ver={version}\n",
            u64::from(self.age_secs) + since.as_secs(),
            if self.is_subscriber() { 'P' } else { 'N' },
            self.dialect as u8
        )
    }
}

pub struct Roll {
    pub tenant: TenantName,
    entered: AtomicU64,
    cards: Mutex<BTreeMap<u64, (Arc<Card>, Instant)>>,
}

/// A connection is on the roll while this lives.
pub struct Entry(Arc<Roll>, u64);

impl Roll {
    pub fn new(tenant: TenantName) -> Arc<Self> {
        Arc::new(Self { tenant, entered: AtomicU64::new(0), cards: Mutex::default() })
    }

    pub fn entry(self: &Arc<Self>) -> Entry {
        Entry(self.clone(), self.entered.fetch_add(1, Relaxed))
    }

    /// In order of arrival, each with when it came.
    pub fn cards(&self) -> Vec<(Arc<Card>, Instant)> {
        self.cards.lock().values().cloned().collect()
    }
}

impl Entry {
    pub fn show(&self, card: Card) {
        self.0.cards.lock().insert(self.1, (Arc::new(card), Instant::now()));
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.cards.lock().remove(&self.1);
    }
}
