//! A host with many regions has a chore done only where it gains something. The clock moves only when it is told to.

use std::time::Duration;

use bytes::Bytes;
use keelbox_chain::{TenantId, Version};
use keelbox_region::{Config, Region, Space};
use keelbox_seal::TenantKey;
use tokio::time::advance;

use crate::rig::{Rig, transact};

/// A tenant, and 132 empty ones on its host.
fn crowded(config: Config) -> (Rig, Vec<Region>) {
    let rig = Rig::new(config);
    rig.store.check_space();
    let open = |number: u8| {
        let (name, key) = (format!("t{number}").parse().unwrap(), TenantKey::from_bytes([number; 32]));
        let folder = rig.store.folder(&name, TenantId([number; 16]), &key);
        folder.open(&Version::EMPTY).unwrap().begin(1, u64::MAX)
    };
    let others = (100..232).map(open).collect();
    (rig, others)
}

fn write(rig: &mut Rig, keys: impl Iterator<Item = u32>, len: usize) {
    for key in keys {
        rig.put(&format!("key {key}"), vec![1; len].into());
        rig.commit();
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_idle_tenant_is_folded_only_once_that_gains_something() {
    let (mut rig, others) = crowded(Config::default());
    write(&mut rig, 0..20, 1000);
    assert!(!rig.run_chore(true));
    advance(Duration::from_secs(3600)).await;
    assert!(!rig.run_chore(true));
    write(&mut rig, (0..300).map(|it| it % 20), 1000);
    assert!(rig.run_chore(true));
    rig.settle(true);
    assert!(rig.disk.used_bytes() - rig.config.ballast_bytes < 1 << 20);

    write(&mut rig, 0..20, 1000);
    drop(others);
    assert!(rig.run_chore(true), "with the host to itself");
    rig.assert_intact();
}

#[tokio::test(start_paused = true)]
async fn a_blind_write_frees_a_large_value_at_once_if_those_are_usual_and_otherwise_in_minutes() {
    for small_keys in [0, 1000] {
        let (mut rig, _others) = crowded(Config::default());
        write(&mut rig, 0..1, 1 << 20);
        write(&mut rig, 1..1 + small_keys, 100);
        rig.settle(true);
        let before = rig.disk.used_bytes();
        write(&mut rig, 0..1, 100);
        rig.settle(true);
        assert_eq!(rig.disk.used_bytes() < before, small_keys == 0);
        advance(Duration::from_secs(641)).await;
        rig.settle(true);
        assert!(rig.disk.used_bytes() < before - (900 << 10));
    }
}

#[tokio::test(start_paused = true)]
async fn tails_grow_only_while_the_hosts_boot_would_stay_short() {
    let (rig, regions) = crowded(Config { checkpoint_bytes: 16 << 10, ..Config::default() });
    let (mut tails, mut most_bytes, mut folded) = (vec![0; regions.len()], 0, Vec::new());
    for round in 0..100_u32 {
        for (region, tail_bytes) in regions.iter().zip(&mut tails) {
            let value = Bytes::from(vec![1; 2000]);
            transact(region, |txn| txn.put(Space::Records, &round.to_be_bytes(), value.clone())).unwrap();
            region.persist(region.seal().as_slice()).unwrap();
            *tail_bytes += value.len() as u64;
            if let Some(mut chore) = region.chore(false) {
                while !chore.step().unwrap().done {}
                region.finish(chore);
                folded.push(std::mem::take(tail_bytes));
            }
        }
        most_bytes = tails.iter().sum::<u64>().max(most_bytes);
        advance(Duration::from_secs(1)).await;
    }
    assert!(most_bytes <= 384 * rig.config.checkpoint_bytes, "{most_bytes}");
    assert!(
        folded.iter().sum::<u64>() / folded.len() as u64 >= 2 * rig.config.checkpoint_bytes,
        "{folded:?}"
    );
}

#[test]
fn one_chore_folds_and_cleans_a_tail_that_is_mostly_dead() {
    let mut rig = Rig::new(Config::default());
    write(&mut rig, (0..300).map(|it| it % 20), 1000);
    assert!(rig.run_chore(true));
    assert!(!rig.run_chore(true));
    assert!(rig.disk.used_bytes() < 24 << 10, "{}", rig.disk.used_bytes());
    rig.assert_intact();
}
