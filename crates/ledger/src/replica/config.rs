//! What a replica process is told.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use keelbox_seal::Bundle;
use serde::{Deserialize, Serialize};

/// For how long records are locked. A group keeps to the longest that any of its leaders was ever given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub anchors: Duration,
    pub fences: Duration,
}

impl Default for Retention {
    fn default() -> Self {
        Self { anchors: Duration::from_secs(3600), fences: Duration::from_secs(366 * 24 * 3600) }
    }
}

#[derive(Clone)]
pub struct ReplicaConfig {
    pub bundle: Bundle,
    /// The one group to run. Otherwise it runs each that names it, and that its bundle does not set apart.
    pub group: Option<usize>,
    pub disk: PathBuf,
    pub listen: String,
    /// Where this replica is reached, if it has moved from the address in the layout.
    pub advertise: Option<String>,
    /// It only tells operators of this.
    pub zone: Option<String>,
    /// Maps a peer's name or address to the address that is really dialled.
    pub via: BTreeMap<String, String>,
    pub retention: Retention,
    /// Anchors are refused when less than this, and less than a quarter of the disk, is free.
    pub reserve_bytes: u64,
    /// The size of a file of history. It also sets how much of the log is kept.
    pub volume_bytes: u64,
}

impl ReplicaConfig {
    /// The defaults.
    pub fn new(bundle: Bundle, disk: impl Into<PathBuf>, listen: impl Into<String>) -> Self {
        Self {
            bundle,
            group: None,
            disk: disk.into(),
            listen: listen.into(),
            advertise: None,
            zone: None,
            via: BTreeMap::new(),
            retention: Retention::default(),
            reserve_bytes: 1 << 30,
            volume_bytes: 32 << 20,
        }
    }
}
