//! Locked history: reading it, its expiry, and verdicts that depend on it.

use futures::TryStreamExt;
use keelbox_chain::{Record, Rejection};
use keelbox_ledger::{Retention, Writer};
use keelbox_ledger_client::{HistoryError, ReplicaState, Verdict};
use tokio::time::sleep;

use crate::cluster::{Cluster, millis, rejected, seconds, soon, until};

/// Some generations of anchors, with a neighbour's in between.
async fn long_chain(cluster: &Cluster, anchors: usize) -> (Writer, Vec<Record>) {
    let (mut writer, mut neighbour) = (cluster.create("a").await, cluster.create("b").await);
    let mut chain = vec![writer.head.fence.clone()];
    for _ in 0..20 {
        let fence = writer.boot();
        cluster.publish(&writer, [fence.clone()]).await;
        chain.push(fence);
        chain.extend(cluster.write(&mut writer, anchors / 20).await);
        cluster.write(&mut neighbour, 30).await;
    }
    (writer, chain)
}

#[tokio::test(start_paused = true)]
async fn a_chain_reads_back_whole_whatever_the_size_of_a_volume() {
    for volume_bytes in [1 << 10, 200 << 10, 32 << 20] {
        let cluster = Cluster::with(3, 1, |config| config.volume_bytes = volume_bytes).await;
        let (mut writer, chain) = long_chain(&cluster, 5000).await;
        let head = writer.head.clone();
        cluster.write(&mut writer, 10).await;
        assert_eq!(cluster.client.history(&head).try_concat().await, Ok(chain));
    }
}

#[tokio::test(start_paused = true)]
async fn an_ancient_resend_gets_a_true_verdict_before_and_after_expiry() {
    let cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(20)).await;
    let mut writer = cluster.create("a").await;
    let own = cluster.write(&mut writer, 2).await.remove(0);
    let mut loser = writer.clone();
    let (lost_fence, twin) = (loser.boot(), loser.anchor());
    cluster.write(&mut writer, 300).await;
    let (mut sleeper, own_fence) = (writer.clone(), writer.boot());
    let overtaken = [sleeper.anchor(), sleeper.anchor(), sleeper.anchor()];
    cluster.publish(&writer, [own_fence.clone()]).await;
    for _ in 0..2 {
        cluster.write(&mut writer, 300).await;
        let fence = writer.boot();
        cluster.publish(&writer, [fence]).await;
    }
    let taken = rejected(&writer, Rejection::SlotTaken);
    for _before_and_after_expiry in 0..2 {
        assert_eq!(
            cluster.send(&writer, [own.clone(), twin.clone()]).await,
            [Verdict::Published, taken.clone()]
        );
        assert_eq!(
            cluster.send(&writer, [own_fence.clone(), lost_fence.clone()]).await,
            [Verdict::Published, taken.clone()]
        );
        assert_eq!(cluster.send(&writer, overtaken.clone()).await, vec![taken.clone(); 3]);
        sleep(seconds(30)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_wins_no_slot_after_everything_but_the_head_has_expired() {
    let retention = Retention { anchors: seconds(5), fences: seconds(20) };
    let cluster = Cluster::with(3, 1, |config| config.retention = retention).await;
    let mut writer = cluster.create("a").await;
    let (creation, mut sleeper, mut booter) = (writer.head.fence.clone(), writer.clone(), writer.clone());
    cluster.write(&mut writer, 300).await;
    let fence = writer.boot();
    cluster.publish(&writer, [fence.clone()]).await;
    let last = cluster.write(&mut writer, 300).await.pop().unwrap();
    sleep(seconds(5)).await;
    assert_eq!(cluster.history(&writer).await.len(), 602);
    sleep(seconds(5)).await;
    assert_eq!(cluster.history(&writer).await, [creation, fence.clone(), last.clone()]);
    sleep(seconds(20)).await;
    assert_eq!(cluster.history(&writer).await, [fence, last]);
    assert!(
        (0..3).all(|member| cluster.files(member, "anchors").is_empty()
            && cluster.files(member, "fences").is_empty())
    );
    let verdicts = cluster.send(&writer, [sleeper.anchor(), booter.boot()]).await;
    assert_eq!(verdicts, vec![Verdict::Unknown { head: writer.head.clone() }; 2]);
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn neither_downtime_nor_a_shorter_setting_ends_a_lock() {
    let mut cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(30)).await;
    let (writer, chain) = long_chain(&cluster, 400).await;
    (0..3).for_each(|member| cluster.kill(member));
    sleep(seconds(100)).await;
    cluster.members.iter_mut().for_each(|member| member.config.retention.anchors = seconds(1));
    cluster.start_all().await;
    sleep(seconds(25)).await;
    assert_eq!(cluster.history(&writer).await, chain);
}

#[tokio::test(start_paused = true)]
async fn an_empty_replacement_votes_long_before_it_has_the_history() {
    let mut cluster = Cluster::with(3, 1, |config| config.volume_bytes = 4 << 10).await;
    let ((mut writer, chain), [leader, replaced, third]) =
        (long_chain(&cluster, 4000).await, cluster.roles());
    cluster.wipe(replaced);
    *cluster.members[replaced].threads.delay.lock() = millis(50);
    cluster.start(replaced).await;
    until(|| cluster.status(replaced, 0).state == ReplicaState::Follower).await;
    assert!(cluster.status(replaced, 0).missing_volumes > 100);
    assert_eq!(cluster.history(&writer).await, chain);
    cluster.kill(leader);
    cluster.write(&mut writer, 1).await;
    cluster.settled().await;
    cluster.kill(third);
    assert_eq!(soon(cluster.client.history(&writer.head).try_concat()).await.unwrap()[..chain.len()], chain);
}

#[tokio::test(start_paused = true)]
async fn damaged_volumes_are_found_and_fetched_again_and_never_pass_for_expired() {
    let cluster = Cluster::new().await;
    let (writer, chain) = long_chain(&cluster, 200).await;
    cluster.settled().await;
    let volumes = |member: usize| {
        let mut files = cluster.members[member].disk.snapshot().0;
        files.retain(|path, _| {
            path.to_string_lossy().contains("anchors-") || path.to_string_lossy().contains("fences-")
        });
        files
    };
    for kind in ["anchors", "fences"] {
        (0..2).for_each(|member| cluster.damage(member, kind));
    }
    assert_eq!(cluster.history(&writer).await, chain);
    sleep(seconds(90)).await;
    assert!(volumes(0) == volumes(2) && volumes(1) == volumes(2));
    (0..3).for_each(|member| cluster.damage(member, "anchors"));
    assert_eq!(soon(cluster.client.history(&writer.head).try_concat()).await, Err(HistoryError::Missing));
}
