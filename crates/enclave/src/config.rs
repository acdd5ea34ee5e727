//! What an enclave is started with.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use keelbox_seal::Bundle;
use tokio_util::sync::CancellationToken;

/// Memory besides the cache.
const DEFAULT_WORKING_BYTES: u64 = 768 << 20;
const LEAST_WORKING_BYTES: u64 = 384 << 20;
/// What no share counts: the code, the links, the host's log and what the allocator has yet to give back.
const UNCHARGED_BYTES: u64 = 80 << 20;

/// The most that an idle copy takes.
const COPY_BYTES: u64 = 64 << 10;
/// So many fit in [`UNCHARGED_BYTES`].
const UNCHARGED_COPIES: usize = 128;

/// The limit of a host whose memory has no cap. It is a third more than a million tenants need on 300 hosts.
const DEFAULT_COPIES: usize = 13_333;

/// Under a cap, a host's copies take at most half as much as its memory besides the cache.
fn copies_per_host(working_bytes: u64) -> usize {
    (working_bytes / 2 / COPY_BYTES) as usize
}

/// What the other parts of the memory must leave for so many copies.
pub(crate) fn memory_for_copies(copies: usize) -> u64 {
    copies.saturating_sub(UNCHARGED_COPIES) as u64 * COPY_BYTES
}

/// A third is for commits that no checkpoint has folded yet.
fn client_memory_bytes(working_bytes: u64) -> usize {
    (working_bytes - working_bytes / 3 - UNCHARGED_BYTES) as usize
}

/// A host whose disk is that far behind soon owns no tenant, so this may take some of the tenants' part.
fn backlog_bytes(working_bytes: u64) -> u64 {
    working_bytes / 3 * 2 - (64 << 20)
}

pub struct Config {
    /// The unsealed identity, ledger layout and fleet key.
    pub bundle: Bundle,
    /// The host's folder.
    pub disk: PathBuf,
    /// The address to listen on for other nodes.
    pub peers: String,
    /// The address at which other nodes reach that port, if it is not the same.
    pub advertise: Option<String>,
    /// Maps a peer's name or address to the address that is really dialled.
    pub via: BTreeMap<String, String>,
    /// The rack or site that the host is in. It only decides where copies go.
    pub zone: Option<String>,
    /// Reads every live block before serving a tenant.
    pub verify_full: bool,
    /// Set if an earlier process of this host still serves on the same ports and disk. Cancelled once that has ended.
    pub predecessor: Option<CancellationToken>,
    pub region: keelbox_region::Config,
    pub limits: Limits,
}

impl Config {
    /// The defaults for everything that has one.
    pub fn new(bundle: Bundle, disk: PathBuf, peers: String) -> Self {
        Self {
            bundle,
            disk,
            peers,
            advertise: None,
            via: BTreeMap::new(),
            zone: None,
            verify_full: false,
            predecessor: None,
            region: keelbox_region::Config::default(),
            limits: Limits::default(),
        }
    }

    /// Divides a cap on the process's memory between the cache, the regions and the tenants' shares. Without one,
    /// those get 768 MiB more than the cache, and the copies' own memory comes on top.
    pub fn limit_memory(&mut self, cap_bytes: Option<u64>) -> Result<(), String> {
        let bytes = Self::working_bytes(cap_bytes, Some(self.region.cache_bytes))?;
        self.region.unfolded_bytes = bytes / 3;
        self.limits.backlog_bytes = backlog_bytes(bytes);
        self.limits.client_memory_bytes = client_memory_bytes(bytes);
        self.limits.copies_per_host = cap_bytes.map_or(DEFAULT_COPIES, |_| copies_per_host(bytes));
        self.limits.is_capped = cap_bytes.is_some();
        Ok(())
    }

    /// What a cap leaves besides the cache, if that is enough.
    pub fn working_bytes(cap_bytes: Option<u64>, cache_bytes: Option<u64>) -> Result<u64, String> {
        let cache_bytes = cache_bytes.unwrap_or(keelbox_region::Config::default().cache_bytes);
        match cap_bytes.map_or(DEFAULT_WORKING_BYTES, |cap| cap.saturating_sub(cache_bytes)) {
            bytes @ LEAST_WORKING_BYTES.. => Ok(bytes),
            _ => Err(format!(
                "the memory must be at least {} MiB more than the cache",
                LEAST_WORKING_BYTES >> 20
            )),
        }
    }
}

/// Sizes and time-outs. None of them decides safety.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Memory for all tenants' connections, requests, transactions and replies, and for strangers.
    pub client_memory_bytes: usize,
    /// Commits that wait in memory for the disk, before other hosts' are turned away.
    pub backlog_bytes: u64,
    /// Tenants that the host holds, as owner or mirror, before it refuses new ones and moves.
    pub copies_per_host: usize,
    /// The memory that those take comes out of the other parts.
    pub is_capped: bool,
    /// Sessions, and so authenticated connections, of one tenant.
    pub sessions_per_tenant: usize,
    /// Blocking reads and uploads of one tenant, so that a hung region holds few threads.
    pub disk_jobs_per_tenant: usize,
    /// Bytes of one tenant that may wait for the disk before its writes are held back.
    pub unwritten_bytes_per_tenant: u64,
    /// Tenants that verify their regions at once. One with a waiting client does not queue.
    pub boots_at_once: usize,
    /// The same for the whole of a boot, which also waits for the ledger and the other holders.
    pub starts_at_once: usize,
    /// Steps of checkpoints and cleaning that run at once on the host.
    pub chores_at_once: usize,
    /// How long into a boot requests wait for it, rather than being told to try again.
    pub boot_wait: Duration,
    /// How long writes wait for a mirror or a checkpoint, rather than being told to try again.
    pub hold_wait: Duration,
    /// How long a sync, a mirror or the ledger may take before the generation is given up.
    pub stall: Duration,
    /// How long a tenant is quiet before its commits are folded into the tree.
    pub idle: Duration,
    /// How often a served region is checked for files that were removed or replaced.
    pub presence_interval: Duration,
    /// How long the scrub takes over a whole region, if its share allows.
    pub scrub_period: Duration,
    /// The most of the disk's time that the scrub takes: above 0, and at most 1.
    pub scrub_share: f64,
    /// For a simulator, in which work takes no time: for how long each commit counts as keeping its committer busy.
    pub commit_time: Option<Duration>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            client_memory_bytes: client_memory_bytes(DEFAULT_WORKING_BYTES),
            backlog_bytes: backlog_bytes(DEFAULT_WORKING_BYTES),
            copies_per_host: DEFAULT_COPIES,
            is_capped: false,
            sessions_per_tenant: 4096,
            disk_jobs_per_tenant: 16,
            unwritten_bytes_per_tenant: 16 << 20,
            boots_at_once: 32,
            starts_at_once: 256,
            chores_at_once: 3,
            boot_wait: Duration::from_secs(3),
            hold_wait: Duration::from_secs(2),
            stall: Duration::from_secs(5),
            idle: Duration::from_secs(10),
            presence_interval: Duration::from_secs(10),
            scrub_period: Duration::from_secs(45 * 60),
            scrub_share: keelbox_store::Scrub::DEFAULT_SHARE,
            commit_time: None,
        }
    }
}
