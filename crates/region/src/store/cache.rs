//! The bounded caches of verified blocks and of descriptors for reading.
//!
//! A place has one legal value forever, so nothing here is ever invalid. A descriptor can outlive its path,
//! which is harmless because every read is verified; writers, scrubs and boots go by path.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use keelbox_machine::File;
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter, sync::DefaultLifecycle};
use tokio::sync::Semaphore;

use crate::{Config, format::node::Node, tree::Sieve};

/// Longer values are streamed, and would only push out nodes.
pub const MAX_CACHED_BYTES: usize = 64 << 10;
/// What the cache and the allocator spend on each block.
const BOOKKEEPING_BYTES: u64 = 160;
/// Threads that may read ahead at once, for all of a host's transactions.
const READERS: usize = 3;

/// A segment's serial number in this process, and an offset.
pub type BlockId = (u64, u32);

#[derive(Clone)]
pub enum Block {
    Node(Arc<Node>),
    Sieve(Arc<Sieve>),
    Value(Bytes),
}

impl Block {
    pub fn memory_bytes(&self) -> u64 {
        BOOKKEEPING_BYTES
            + match self {
                Self::Node(node) => node.memory_bytes(),
                Self::Sieve(sieve) => sieve.memory_bytes(),
                Self::Value(value) => value.len(),
            } as u64
    }
}

#[derive(Clone)]
pub struct ByMemory;

impl Weighter<BlockId, Block> for ByMemory {
    fn weight(&self, _: &BlockId, block: &Block) -> u64 {
        // Allocators round sizes up, by as much as a quarter. A node, at just over 4 KiB, is the worst case.
        let bytes = block.memory_bytes() - BOOKKEEPING_BYTES;
        let step_bytes = (bytes.next_power_of_two() / 8).max(16);
        BOOKKEEPING_BYTES + bytes.next_multiple_of(step_bytes)
    }
}

type Bounded<K, V, W> = quick_cache::sync::Cache<K, V, W, ahash::RandomState>;

pub struct Cache {
    pub blocks: Bounded<BlockId, Block, ByMemory>,
    pub files: Bounded<u64, Arc<dyn File>, UnitWeighter>,
    pub readers: Arc<Semaphore>,
    serials: AtomicU64,
}

impl Cache {
    pub fn new(config: &Config) -> Self {
        let blocks = (config.cache_bytes / config.node_bytes as u64) as usize;
        Self {
            blocks: bounded(blocks, config.cache_bytes, ByMemory),
            files: bounded(config.open_files, config.open_files as u64, UnitWeighter),
            readers: Arc::new(Semaphore::new(READERS)),
            serials: AtomicU64::new(0),
        }
    }

    pub fn next_serial(&self) -> u64 {
        self.serials.fetch_add(1, Relaxed)
    }

    pub fn bytes(&self) -> u64 {
        self.blocks.weight()
    }
}

/// Shards and seeds are fixed, so that evictions are the same on every machine.
fn bounded<K: std::hash::Hash + Eq, V: Clone, W: Weighter<K, V> + Clone>(
    items: usize,
    weight: u64,
    weighter: W,
) -> Bounded<K, V, W> {
    let options = OptionsBuilder::new()
        .shards((items / 128).clamp(1, 32))
        .estimated_items_capacity(items.max(1))
        .weight_capacity(weight)
        .build()
        .expect("every option is set");
    Bounded::with_options(
        options,
        weighter,
        ahash::RandomState::with_seeds(1, 2, 3, 4),
        DefaultLifecycle::default(),
    )
}
