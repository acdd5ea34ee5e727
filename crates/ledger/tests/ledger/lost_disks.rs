//! A group waits for the operator while most of its disks are empty or damaged.

use std::path::Path;

use keelbox_ledger::{Replica, Writer};
use keelbox_ledger_client::ReplicaState;
use keelbox_machine::{
    memory::MemoryDisk,
    planted::{Bug, plant},
};
use tokio::time::sleep;

use crate::cluster::{Cluster, DISK, Member, millis, never, seconds, until};

/// A stopped group. The members in the list, which are a bare majority, have anchors that the others lack.
pub async fn stopped_with_a_minority_behind(members: usize) -> (Cluster, Writer, Vec<usize>) {
    let mut cluster = Cluster::with(members, 1, |_| ()).await;
    let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
    cluster.settled().await;
    let mut ahead: Vec<_> = (0..=members / 2).map(|step| (leader + step) % members).collect();
    ahead.sort();
    (0..members).filter(|it| !ahead.contains(it)).for_each(|behind| cluster.kill(behind));
    cluster.write(&mut writer, 5).await;
    sleep(seconds(2)).await;
    ahead.iter().for_each(|&member| cluster.kill(member));
    (cluster, writer, ahead)
}

impl Cluster {
    async fn assert_waits_for(&self, lost: &[usize], writer: &Writer) {
        never(self.client.head(writer.name())).await;
        let names: Vec<_> = lost.iter().map(|&member| self.members[member].name.clone()).collect();
        lost.iter().for_each(|&member| assert_eq!(self.status(member, 0).lost_disks, names));
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_lost_most_of_its_disks_waits_through_restarts_until_one_is_back() {
    for (members, damage) in [3, 5]
        .into_iter()
        .flat_map(|it| [None, Some("format"), Some("log"), Some("snapshot")].map(|kind| (it, kind)))
    {
        println!("{members} members, {damage:?}");
        let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(members).await;
        let right = cluster.members[ahead[0]].disk.copy();
        for &member in &ahead {
            match damage {
                Some("format") => {
                    let Member { disk, config, .. } = &mut cluster.members[member];
                    *disk = MemoryDisk::new(0);
                    Replica::format(&disk.machine(), &config.bundle, Path::new(DISK)).unwrap();
                }
                Some(kind) => cluster.damage(member, kind),
                None => cluster.members[member].disk = MemoryDisk::new(0),
            }
        }
        for _ in 0..2 {
            cluster.start_all().await;
            cluster.assert_waits_for(&ahead, &writer).await;
            (0..members).for_each(|member| cluster.kill(member));
        }
        cluster.members[ahead[0]].disk = right;
        cluster.start_all().await;
        assert_eq!(cluster.head(&writer).await, writer.head);
        cluster.settled().await;
        assert!((0..members).all(|member| cluster.files(member, "lost").is_empty()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_that_did_not_count_them_would_go_back() {
    let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(3).await;
    ahead.iter().for_each(|&member| cluster.members[member].disk = MemoryDisk::new(0));
    plant(Some(Bug::LostDisksAreNotCounted));
    cluster.start_all().await;
    assert!(cluster.head(&writer).await.slot() < writer.head.slot());
    plant(None);
}

/// The first has agreed, and has yet to take its peers' anchors or to reach its floor.
#[tokio::test(start_paused = true)]
async fn a_second_disk_that_is_lost_while_the_first_is_made_good_is_counted() {
    let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(3).await;
    let (first, second) = (ahead[0], ahead[1]);
    cluster.members[first].disk = MemoryDisk::new(0);
    *cluster.members[first].threads.delay.lock() = millis(200);
    cluster.start_all().await;
    until(|| cluster.status(first, 0).term > 0).await;
    cluster.wipe(second);
    cluster.start(second).await;
    cluster.assert_waits_for(&ahead, &writer).await;
    assert_eq!(
        cluster.status(first, 0).state,
        ReplicaState::Starting,
        "it has not taken an empty disk's word"
    );
}

#[tokio::test(start_paused = true)]
async fn the_operator_can_go_on_from_a_copy_of_the_folder_that_is_left() {
    for members in [3, 5] {
        let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(members).await;
        let left = cluster.members[(0..).find(|it| !ahead.contains(it)).unwrap()].disk.snapshot();
        ahead.iter().for_each(|&member| cluster.members[member].disk = MemoryDisk::new(0));
        cluster.start_all().await;
        cluster.assert_waits_for(&ahead, &writer).await;
        (0..members).for_each(|member| cluster.kill(member));
        cluster.members[ahead[0]].disk.rewind(&left, &Path::new(DISK).join("group-0"));
        cluster.start_all().await;
        assert_eq!(cluster.head(&writer).await.last, writer.head.fence);
        cluster.settled().await;
    }
}
