//! What all of an enclave's regions share.

pub mod cache;
pub mod outlasting;

use std::{
    ops::Deref,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use keelbox_chain::{TenantId, TenantName};
use keelbox_machine::Machine;
use keelbox_seal::TenantKey;
use keelbox_store::Headroom;

use self::{cache::Cache, outlasting::Outlasting};
use crate::{Config, Folder};

/// One cache, one set of open files, one memory budget and one reserve of disk space. Cheap to clone.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub machine: Machine,
    pub config: Config,
    pub files: keelbox_store::Store,
    pub cache: Cache,
    pub headroom: Arc<Headroom>,
    /// Secretly keyed, so that no tenant can choose keys that collide.
    pub hasher: ahash::RandomState,
    pub unfolded_bytes: AtomicU64,
    /// Of the memory for those.
    given_up_bytes: AtomicU64,
    /// What those take of the disk, and so what booting every region would read.
    pub tail_disk_bytes: AtomicU64,
    pub regions: AtomicU64,
    pub running_chores: AtomicU64,
    /// The memory that chores' hauls hold between their steps.
    pub hauled_bytes: AtomicU64,
    pub outlasting: Outlasting,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStats {
    pub cache_bytes: u64,
    /// Memory held by commits that no checkpoint has folded.
    pub unfolded_bytes: u64,
    /// Memory held by entries whose values are being moved.
    pub hauled_bytes: u64,
    pub open_files: usize,
    pub free_bytes: u64,
    /// Only deletes and cleaning may write.
    pub is_full: bool,
}

impl Shared {
    /// The memory that unfolded commits may take.
    pub fn unfolded_limit_bytes(&self) -> u64 {
        self.config.unfolded_bytes - self.given_up_bytes.load(Relaxed)
    }
}

impl Store {
    /// No I/O.
    pub fn new(machine: Machine, disk: &Path, config: Config) -> Self {
        let [a, b, c, d] = std::array::from_fn(|_| u64::from_le_bytes(machine.random()));
        let files = keelbox_store::Store::new(machine.clone(), disk, config.store());
        Self(Arc::new(Shared {
            cache: Cache::new(&config),
            headroom: files.headroom().clone(),
            hasher: ahash::RandomState::with_seeds(a, b, c, d),
            unfolded_bytes: AtomicU64::new(0),
            given_up_bytes: AtomicU64::new(0),
            tail_disk_bytes: AtomicU64::new(0),
            regions: AtomicU64::new(0),
            running_chores: AtomicU64::new(0),
            hauled_bytes: AtomicU64::new(0),
            outlasting: Outlasting::default(),
            files,
            machine,
            config,
        }))
    }

    /// `<disk>/tenants/<name>/`. No I/O. Handles on the same tenant share their state.
    pub fn folder(&self, name: &TenantName, id: TenantId, key: &TenantKey) -> Folder {
        Folder::new(self.0.files.folder(name, id, key), self.0.clone(), key)
    }

    pub fn files(&self) -> keelbox_store::Store {
        self.0.files.clone()
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// From now on, leaves `bytes` of its memory for another use: up to three quarters of the cache, and then as much of
    /// what is for unfolded commits. Returns what it cannot spare.
    pub fn give_up_memory(&self, bytes: u64) -> u64 {
        let config = &self.0.config;
        let of_cache = bytes.min(config.cache_bytes / 4 * 3);
        let of_unfolded = (bytes - of_cache).min(config.unfolded_bytes / 4 * 3);
        self.0.cache.blocks.set_capacity(config.cache_bytes - of_cache);
        self.0.given_up_bytes.store(of_unfolded, Relaxed);
        bytes - of_cache - of_unfolded
    }

    pub fn empty_cache(&self) {
        self.0.cache.blocks.clear();
    }

    /// The memory of commits that wait for a disk or a mirror, and of unfolded ones and hauls beyond their budget.
    pub fn backlog_bytes(&self) -> u64 {
        let unfolded_bytes = self.0.unfolded_bytes.load(Relaxed) + self.0.hauled_bytes.load(Relaxed);
        self.0.files.kept_bytes() + unfolded_bytes.saturating_sub(self.0.unfolded_limit_bytes())
    }

    pub fn stats(&self) -> StoreStats {
        StoreStats {
            cache_bytes: self.0.cache.bytes(),
            unfolded_bytes: self.0.unfolded_bytes.load(Relaxed),
            hauled_bytes: self.0.hauled_bytes.load(Relaxed),
            open_files: self.0.cache.files.len(),
            free_bytes: self.0.headroom.free_bytes(),
            is_full: self.0.headroom.is_full(),
        }
    }
}

impl Deref for Store {
    type Target = keelbox_store::Store;

    fn deref(&self) -> &Self::Target {
        &self.0.files
    }
}
