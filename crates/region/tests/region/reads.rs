//! How often chores ask the disk for something. With `--nocapture` these print their counts.

use std::time::Duration;

use keelbox_chain::{TenantId, Version};
use keelbox_region::Config;
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::rig::{self, Rig};

const KEYS: u32 = 40_000;

fn write(rig: &mut Rig, rng: &mut SmallRng, number: u32) {
    rig.put(&format!("key:{number:020}"), rig::random_bytes(rng, 500));
}

/// Values that lie in no order of their keys, and hardly any cache.
fn filled(rng: &mut SmallRng) -> Rig {
    let config = Config { busy_window: Duration::ZERO, cache_bytes: 64 << 10, ..Config::default() };
    let (mut rig, mut numbers) = (Rig::seeded(config, 0), Vec::from_iter(0..KEYS));
    numbers.shuffle(rng);
    for some in numbers.chunks(1000) {
        some.iter().for_each(|&number| write(&mut rig, rng, number));
        rig.commit();
    }
    rig.settle(true);
    rig
}

/// Overwrites `count` keys at random, and returns the reads that chores then take.
fn reads_after(rig: &mut Rig, rng: &mut SmallRng, count: u32) -> u64 {
    for _ in 0..count {
        let number = rng.random_range(0..KEYS);
        write(rig, rng, number);
    }
    rig.commit();
    let before = rig.disk.counts();
    rig.settle(true);
    let after = rig.disk.counts();
    let (read_kb, written_kb) =
        ((after.read_bytes - before.read_bytes) / 1000, (after.written_bytes - before.written_bytes) / 1000);
    println!("{count} writes: {} reads of {read_kb} KB, {written_kb} KB written", after.reads - before.reads);
    after.reads - before.reads
}

#[test]
fn a_fold_reads_neighbouring_leaves_together() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let mut rig = filled(rng);
    let reads = [10, 100, 500].map(|count| reads_after(&mut rig, rng, count));
    assert!(reads[1] < 60 && reads[2] < 60, "{reads:?}");
    rig.assert_intact();
}

#[test]
fn cleaning_reads_values_in_large_pieces() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let mut rig = filled(rng);
    let fresh_bytes = rig.disk.used_bytes();
    let reads = reads_after(&mut rig, rng, KEYS);
    assert!(rig.disk.used_bytes() < fresh_bytes * 3 / 2, "it has cleaned");
    assert!(reads < 500, "{reads}");
    rig.assert_intact();
}

/// Writes that press the chore make it give up copying ahead, and those that wait for it end it.
#[test]
fn a_sweep_may_be_hurried_and_ended_at_any_step() {
    for calm_steps in (0..120).step_by(8) {
        let rng = &mut SmallRng::seed_from_u64(calm_steps);
        let mut rig = Rig::seeded(Config::tiny(), 0);
        let mut write = |rig: &mut Rig, count, len| {
            for _ in 0..count {
                rig.put(&format!("key {}", rng.random_range(0..2000)), rig::random_bytes(rng, len));
                rig.commit();
            }
        };
        write(&mut rig, 4000, 100);
        rig.run_chore(false);
        rig.commit();
        let mut chore = rig.region.chore(false).expect("there is much to clean");
        (0..calm_steps).for_each(|_| drop(chore.step().unwrap()));
        write(&mut rig, 600, 20);
        while !chore.step().unwrap().done {}
        rig.region.finish(chore);
        rig.commit();
        rig.assert_intact();
        rig.settle(true);
        assert!(rig.disk.used_bytes() < 3 * rig.region.stats().live_bytes);
        rig.assert_intact();
    }
}

#[test]
fn tenants_that_clean_at_once_share_the_memory_for_hauls() {
    let config = Config { unfolded_bytes: 1 << 20, step_bytes: 2 << 10, ..Config::tiny() };
    let (host, rng) = (Rig::seeded(config.clone(), 0), &mut SmallRng::seed_from_u64(0));
    let mut tenant = |number: u8| {
        let name = format!("tenant{number}").parse().unwrap();
        let folder = host.store.folder(&name, TenantId([number; 16]), &TenantKey::from_bytes([9; 32]));
        let region = folder.open(&Version::EMPTY).unwrap().begin(1, u64::MAX);
        let mut rig =
            Rig { disk: host.disk.clone(), store: host.store.clone(), region, ..Rig::new(config.clone()) };
        for key in 0..200 {
            rig.put(&format!("{key:0200}"), rig::random_bytes(rng, 20));
            rig.put(&format!("short-lived {key}"), rig::random_bytes(rng, 500));
            rig.commit();
        }
        rig.settle(true);
        (0..200).for_each(|key| rig.delete(&format!("short-lived {key}")));
        rig.commit();
        (rig, None)
    };
    let (mut tenants, mut peak_bytes) = (Vec::from_iter((20..40).map(&mut tenant)), 0);
    loop {
        let mut is_busy = false;
        for (rig, chore) in &mut tenants {
            rig.commit();
            *chore = chore.take().or_else(|| rig.region.chore(true));
            is_busy |= chore.is_some();
            if let Some(done) = chore.take_if(|chore| chore.step().unwrap().done) {
                rig.region.finish(done);
            }
            peak_bytes = peak_bytes.max(host.store.stats().hauled_bytes);
        }
        if !is_busy {
            break;
        }
    }
    assert!((32 << 10..100 << 10).contains(&peak_bytes), "{peak_bytes}");
    assert_eq!(host.store.stats().hauled_bytes, 0);
    for (rig, _) in &tenants {
        assert!(rig::contents(&rig.region).unwrap() == rig.expected);
        assert_eq!(rig.region.stats().debt_bytes, 0, "it has cleaned");
    }
}
