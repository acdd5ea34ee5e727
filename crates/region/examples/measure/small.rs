//! The processor time of a transaction that puts one record, and of sealing, on one thread.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelbox_region::{Space, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{new_region, settle, transact};

const TENANTS: usize = 133;
const KEYS: u32 = 10_000;
const ROUNDS: usize = 200;

pub fn run(store: &Store) {
    let regions: Vec<_> = (0..TENANTS).map(|tenant| new_region(store, tenant)).collect();
    let (value, mut rng) = (Bytes::from(vec![7; 256]), SmallRng::seed_from_u64(0));
    for writes in [1, 8, 64] {
        // The quickest round is the one that other work on the machine disturbed least.
        let (mut applying, mut sealing) = (Duration::MAX, Duration::MAX);
        for round in 1..=ROUNDS {
            let keys: Vec<_> =
                (0..TENANTS * writes).map(|_| format!("bench:{:024}", rng.random_range(0..KEYS))).collect();
            let start = Instant::now();
            for (key, region) in keys.iter().zip(regions.iter().cycle()) {
                transact(region, |txn| txn.put(Space::Records, key.as_bytes(), value.clone()));
            }
            let applied = Instant::now();
            regions.iter().for_each(|region| drop(region.seal()));
            (applying, sealing) = (applying.min(applied - start), sealing.min(applied.elapsed()));
            if round % 50 == 0 {
                regions.iter().for_each(|region| _ = (region.persist(&[]), settle(region, false)));
            }
        }
        let each = |time: Duration| time / (TENANTS * writes) as u32;
        println!(
            "{writes} writes a commit: each takes {:?} to apply, {:?} to seal",
            each(applying),
            each(sealing)
        );
    }
}
