//! Races in a mirror: between its own syncs, with a clone that replays its log too, and between its two links.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use keelbox_mirror::HealError;
use keelbox_region::Config;
use tokio::time::{advance, sleep};

use crate::{
    A_WHILE, logged, lose_disk,
    support::{DISK, Fleet, name},
};

const SLOW_SYNC: Duration = Duration::from_millis(10);

/// The neighbour's commit goes into the log just before the tenant's, and their syncs return in `order`. The
/// failure cannot be the tenant's own: that would have its whole folder synced, and hide a false claim.
async fn overlap(earlier_fails: bool, order: [usize; 2]) {
    let mut fleet = Fleet::start(Config::default()).await;
    fleet.cut_power(2).await;
    let (writer, neighbour) = (fleet.begin(), fleet.begin_neighbour());
    for writer in [&writer, &neighbour] {
        writer.until(|progress| progress.whole == [name(1)]).await;
    }
    let held = fleet.disks[1].hold_syncs(&Path::new(DISK).join("log"));
    let commit = async |writer: &crate::Writer| {
        writer.put(0, 100);
        let (version, sync) = (writer.commit().await.unwrap(), held.next().await);
        advance(SLOW_SYNC).await;
        (version, Some(sync))
    };
    // Only a disk that has been slow gets overlapping syncs.
    let (slow, sync) = commit(&writer).await;
    drop(sync);
    fleet.anchor_when_mirrored(&writer, slow).await;

    if earlier_fails {
        held.doom_next();
    }
    let (earlier, later) = (commit(&neighbour).await, commit(&writer).await);
    drop(held);
    let mut syncs = [earlier.1, later.1];
    for sync in order {
        syncs[sync] = None;
        // Time for a wrong answer. A right one does not depend on it.
        thread::sleep(Duration::from_millis(20));
    }
    fleet.anchor_when_mirrored(&writer, later.0).await;
    assert!(fleet.survives_on(1), "{order:?}");

    neighbour.until_durable(earlier.0).await;
    fleet.write(&writer, 1, 100).await;
    assert!(fleet.survives_on(1), "{order:?}, the next commit");
}

#[tokio::test(start_paused = true)]
async fn overlapping_syncs_are_both_durable_whichever_returns_first() {
    overlap(false, [0, 1]).await;
    overlap(false, [1, 0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_record_behind_a_failed_sync_is_not_claimed_though_its_own_sync_succeeded() {
    overlap(true, [0, 1]).await;
    overlap(true, [1, 0]).await;
}

/// Host 1 starts, and its log has the only copy. Before its step `at` in replaying that, a clone starts on the
/// same disk, and dies after `clone_steps`. Returns whether the clone finished first, unless the replay has no such step.
async fn replay_beside_a_clone(at: u64, clone_steps: u64) -> Option<bool> {
    let (mut fleet, writer) = logged().await;
    drop(writer);
    fleet.cut_power(1).await;
    lose_disk(&mut fleet, 0).await;
    fleet.boot(2).await;
    fleet.boot(1).await;
    let (steps, replay) = (Arc::new(AtomicU64::new(0)), fleet.replayer());
    let (counted, has_finished) = (steps.clone(), Arc::new(AtomicBool::new(false)));
    let finished = has_finished.clone();
    fleet.disks[1].before_each_step(move |disk, _| {
        if counted.fetch_add(1, SeqCst) == at {
            disk.stop_after(clone_steps);
            replay(disk);
            finished.store(!disk.has_stopped(), SeqCst);
            disk.carry_on();
        }
    });
    sleep(Duration::from_millis(100)).await;
    fleet.disks[1].before_each_step(|_, _| ());

    let case = format!("a clone that took {clone_steps} steps before step {at}");
    assert!(fleet.survives_on(1), "{case}");
    assert_ne!(fleet.heal(0).await, Err(HealError::NobodyHasIt), "{case}");
    sleep(A_WHILE).await;
    assert_eq!(fleet.heal(0).await, Ok(()), "{case}");
    assert!(fleet.survives_on(1), "{case}");
    (steps.load(SeqCst) > at).then(|| has_finished.load(SeqCst))
}

#[tokio::test(start_paused = true)]
async fn a_mirror_whose_clone_replays_the_log_too_neither_loses_nor_denies_its_bytes() {
    // The clone dies at each of its steps, or has finished.
    for clone_steps in 1.. {
        let (mut at, mut always_finished) = (0, true);
        while let Some(finished) = replay_beside_a_clone(at, clone_steps).await {
            (at, always_finished) = (at + 1, always_finished && finished);
        }
        assert!(at > 8, "the clone met every step of the replay");
        if always_finished {
            break;
        }
    }
}

/// They would go by another link, and could arrive first. The mirror would turn them away, and stop counting.
#[tokio::test(start_paused = true)]
async fn no_bulk_bytes_leave_until_the_mirror_has_answered_the_attachment() {
    let mut fleet = Fleet::start(Config::default()).await;
    let first = fleet.begin();
    first.until(|progress| progress.whole.len() == 2).await;
    drop(first);

    let writer = fleet.begin();
    writer.put(0, 100);
    let sealed = writer.region.seal().unwrap();
    writer.shipper.bulk(sealed.chunks().to_vec()).await;
    assert_eq!(fleet.host(0).counter("shipped_bytes"), 0);
    writer.shipper.commit(sealed.version.number, &[], &sealed.needs, &sealed.dropped, false);
    writer.until_durable(sealed.version).await;
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_staged_bytes_ends_though_the_mirrors_take_turns() {
    let mut fleet = Fleet::start(Config::default()).await;
    let writer = fleet.begin();
    writer.until(|progress| progress.whole.len() == 2).await;
    fleet.cut_power(2).await;
    writer.until(|progress| progress.whole == [name(1)]).await;
    let (_blob, chunks) = writer.region.stage(vec![1; 5000].into()).unwrap();
    writer.shipper.bulk(chunks).await;
    let mut settled = std::pin::pin!(writer.shipper.settle());
    assert!(futures::poll!(&mut settled).is_pending());

    // The bytes reach one mirror, and then only the other is left.
    sleep(Duration::from_secs(1)).await;
    fleet.boot(2).await;
    writer.until(|progress| progress.whole.len() == 2).await;
    fleet.cut_power(1).await;
    writer.until(|progress| progress.whole == [name(2)]).await;
    tokio::time::timeout(Duration::from_secs(5), settled).await.expect("the other mirror is sent them too");
}

/// B3510. Each round holds the put back at a later step.
#[tokio::test(start_paused = true)]
async fn a_segment_that_is_released_while_a_slow_disk_takes_its_bytes_is_no_fault() {
    for slow_step in 0..4 {
        let mut fleet = Fleet::start(Config::default()).await;
        let writer = fleet.begin();
        writer.until(|progress| progress.whole.len() == 2).await;
        let (steps, is_held) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(true)));
        let (counted, holds) = (steps.clone(), is_held.clone());
        fleet.disks[1].before_each_step(move |_, path| {
            if path.starts_with(Path::new(DISK).join("tenants")) && counted.fetch_add(1, SeqCst) == slow_step
            {
                while holds.load(SeqCst) {
                    thread::yield_now();
                }
            }
        });
        let run_a_milli = async || {
            advance(Duration::from_millis(1)).await;
            thread::sleep(Duration::from_millis(1));
        };
        let (_blob, chunks) = writer.region.stage(vec![1; 5000].into()).unwrap();
        let segment = chunks[0].segment;
        writer.shipper.bulk(chunks).await;
        while steps.load(SeqCst) <= slow_step {
            run_a_milli().await;
        }
        writer.shipper.release(&[segment]);
        // Time for a wrong order. A right one does not depend on it.
        for _ in 0..50 {
            run_a_milli().await;
        }
        is_held.store(false, SeqCst);
        sleep(A_WHILE).await;
        assert_eq!(fleet.host(1).counter("faults"), 0, "at step {slow_step}");
    }
}

/// B3410
#[tokio::test(start_paused = true)]
async fn a_writer_that_outruns_both_mirrors_leaves_one_of_them_little_to_get() {
    let mut fleet = Fleet::start(Config::default()).await;
    for (host, delay_ms) in [(1, 500), (2, 510)] {
        fleet.disk_delays[host] = Duration::from_millis(delay_ms);
        fleet.cut_power(host).await;
        fleet.boot(host).await;
    }
    let writer = fleet.begin();
    writer.until(|progress| progress.whole.len() == 2).await;
    let mut blobs = Vec::new();
    for _ in 0..96 {
        let (blob, chunks) = writer.region.stage(vec![1; 1 << 20].into()).unwrap();
        blobs.push(blob);
        writer.shipper.bulk(chunks).await;
    }
    let mib = |host| fleet.host(host).store.files().folder_bytes(&fleet.head.descriptor().name) >> 20;
    let held =
        |host| fleet.host(host).folder.files().holdings().unwrap().iter().map(|it| it.len).sum::<u64>() >> 20;
    assert!(held(1).max(held(2)) >= 96 - 17, "{:?} MiB, in files of {:?}", [1, 2].map(held), [1, 2].map(mib));
}

#[tokio::test(start_paused = true)]
async fn a_mirror_whose_disk_does_not_answer_the_comparison_is_sent_little() {
    let mut fleet = Fleet::start(Config::default()).await;
    fleet.disk_delays[2] = Duration::from_secs(3600);
    fleet.cut_power(2).await;
    fleet.boot(2).await;
    let writer = fleet.begin();
    writer.until(|progress| progress.whole == [name(1)]).await;
    sleep(Duration::from_secs(1)).await;
    for key in 0..32 {
        writer.put(key, 500 << 10);
        writer.until_durable(writer.commit().await.unwrap()).await;
    }
    let to_the_hung_one = fleet.host(0).counter("shipped_bytes") - 32 * (500 << 10);
    assert!((1 << 20..5 << 20).contains(&to_the_hung_one), "{to_the_hung_one}");
}

/// B3056
#[tokio::test(start_paused = true)]
async fn a_mirror_with_a_slow_disk_holds_no_more_than_its_limit_and_catches_up_later() {
    // As in any real host, it leaves room for the pieces of a refill.
    const LIMIT: u64 = 6 << 20;
    const VALUE: usize = 256 << 10;
    let mut fleet = Fleet::start(Config::default()).await;
    fleet.disk_delays[2] = Duration::from_millis(300);
    fleet.cut_power(2).await;
    fleet.boot(2).await;
    fleet.host(2).mirrors.limit_backlog(LIMIT);
    let writer = fleet.begin();
    writer.until(|it| it.whole.len() == 2).await;
    for key in 0..40 {
        writer.put(key, VALUE);
        let version = writer.commit().await.unwrap();
        fleet.anchor_when_mirrored(&writer, version).await;
        sleep(Duration::from_millis(1)).await;
        assert!(fleet.host(2).store.buffered_bytes() < LIMIT + 2 * VALUE as u64);
    }
    sleep(Duration::from_secs(30)).await;
    assert!(fleet.survives_on(2));
}
