//! What archivers have said of their newest manifests. An archive that is put back cannot show that itself.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The shards of all archives together. Beyond this, all is forgotten until the next round.
const MAX_SHARDS: usize = 16_384;

/// The digest of an archive's location, and a shard.
type Key = ([u8; 16], u32);

#[derive(Default)]
pub(super) struct Manifests(Mutex<BTreeMap<Key, (u64, Instant)>>);

impl Manifests {
    /// Notes the `news`, and gives what it knew before.
    pub fn exchange(&self, archive: [u8; 16], news: Vec<(u32, u64)>) -> Vec<(u32, u64, Duration)> {
        let mut all = self.0.lock();
        let known = all.range((archive, 0)..=(archive, u32::MAX));
        let known = known.map(|((_, shard), (number, at))| (*shard, *number, at.elapsed())).collect();
        for (shard, number) in news {
            all.insert((archive, shard), (number, Instant::now()));
            if all.len() > MAX_SHARDS {
                all.clear();
            }
        }
        known
    }
}
