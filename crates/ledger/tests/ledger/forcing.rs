//! An administrator forces a group that has lost most of its disks to go on.

use keelbox_chain::{FenceKind, Milestone, Rejection, RunId};
use keelbox_ledger::Writer;
use keelbox_ledger_client::{
    Client, ClientConfig, Forbidden, ForceId, Greeting, Landmark, Verdict, Waiver,
    directory::service_of,
    witness_protocol::{Question, Testified, WITNESS_SERVICE},
};
use keelbox_machine::{
    memory::MemoryDisk,
    planted::{Bug, plant},
};
use keelbox_seal::{Peer, Role};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, millis, never, seconds, soon},
    lost_disks::stopped_with_a_minority_behind,
};

impl Cluster {
    pub fn administrator(&self) -> Client {
        self.connect(Role::Administrator, "admin", ClientConfig::default())
    }

    /// Gives orders until the group has recorded `count` of them, and returns the last.
    async fn force(&self, count: usize) -> ForceId {
        let admin = self.administrator();
        soon(async {
            loop {
                let recorded =
                    self.leader(0).map(|leader| self.status(leader, 0).forcings).unwrap_or_default();
                if let Some(forcing) = recorded.get(count - 1) {
                    return forcing.id;
                }
                admin.order(&admin.group_status(0).await, Waiver::Force).await.unwrap();
                sleep(millis(100)).await;
            }
        })
        .await
    }

    pub async fn restart_with_empty(&mut self, emptied: &[usize]) {
        for member in 0..self.members.len() {
            if self.members[member].running.is_some() {
                self.kill(member);
            }
        }
        emptied.iter().for_each(|&member| self.members[member].disk = MemoryDisk::new(0));
        self.forget();
        self.start_all().await;
        sleep(seconds(2)).await;
    }

    /// Whether a witness testifies to this run of a host.
    pub async fn testifies(&self, member: usize, run: u8, landmarks: &[Landmark]) -> bool {
        let (to, service) = (&self.layout.replicas[member], service_of(WITNESS_SERVICE, 0));
        let (node, peer) = (self.node(Peer::new(Role::Enclave, "host")), Peer::new(Role::Ledger, &to.name));
        let greeting = Greeting { landmarks: landmarks.to_vec(), run: Some(RunId([run; 16])) };
        let link = greeting.send(node.connect(&to.address, &peer, &service).await.unwrap()).await;
        let (mut sender, mut receiver) = link.unwrap().split::<Question, Testified>();
        sleep(seconds(1)).await;
        sender.send(&Question { id: 0, claims: Default::default() }).await.unwrap();
        soon(receiver.recv()).await.unwrap().testimony.is_some()
    }

    /// `writer`, gone back to the ledger's head.
    async fn at_head(&self, writer: &Writer) -> Writer {
        let mut behind = writer.clone();
        behind.head = self.head(writer).await;
        behind
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_group_ends_every_generation_and_takes_only_a_checked_fence() {
    for members in [3, 5] {
        let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(members).await;
        cluster.restart_with_empty(&ahead).await;
        let force = cluster.force(1).await;
        cluster.settled().await;
        cluster.restart_with_empty(&[]).await;
        let (mut behind, client) = (cluster.at_head(&writer).await, &cluster.client);
        for member in 0..members {
            let status = cluster.status(member, 0);
            assert_eq!((status.forcings[0].lost, status.unchecked), (ahead.iter().copied().collect(), 1));
        }
        assert_eq!(client.unchecked(0, None).await, [(behind.head.clone(), force)]);
        assert_eq!(client.unchecked(0, Some(&"other".parse().unwrap())).await, []);
        assert!(!client.confirm(0, behind.head.tenant(), behind.head.generation()).await);
        let anchored = client.append(0, behind.clone().anchor()).await;
        assert!(matches!(anchored, Verdict::Rejected { why: Rejection::Barred, .. }), "{anchored:?}");

        let fence = behind.boot();
        assert_eq!(client.append(0, fence.clone()).await, Verdict::Forced(force));
        assert_eq!(client.append_checked(0, fence.clone(), ForceId([0; 8])).await, Verdict::Forced(force));
        assert_eq!(client.append_checked(0, fence, force).await, Verdict::Published);
        cluster.write(&mut behind, 2).await;
        cluster.publish(&behind.clone(), [behind.boot()]).await;
        assert_eq!(client.unchecked(0, None).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_needs_no_check() {
    let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(3).await;
    cluster.restart_with_empty(&ahead).await;
    cluster.force(1).await;
    let mut behind = cluster.at_head(&writer).await;
    cluster.publish(&behind.clone(), [behind.fence(FenceKind::Tombstone, |_| ())]).await;
    assert_eq!(cluster.client.unchecked(0, None).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_group_with_no_disk_left_begins_a_history_that_says_so() {
    for members in [1, 3, 5] {
        let mut cluster = Cluster::with(members, 1, |_| ()).await;
        let writer = cluster.create("a").await;
        cluster.restart_with_empty(&Vec::from_iter(0..members)).await;
        cluster.force(1).await;
        cluster.settled().await;
        assert_eq!(cluster.client.head(writer.name()).await, None);
        cluster.create("b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_is_an_administrators_and_is_for_a_group_that_waits_and_for_its_present_starts() {
    let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(3).await;
    cluster.restart_with_empty(&ahead).await;
    let admin = cluster.administrator();
    let before = admin.group_status(0).await;
    assert_eq!(cluster.client.order(&before, Waiver::Force).await, Err(Forbidden));
    cluster.kill(ahead[0]);
    cluster.start_all().await;
    sleep(seconds(2)).await;
    assert_eq!(admin.order(&before, Waiver::Force).await.unwrap().count(), 0);
    never(cluster.client.head(writer.name())).await;

    cluster.force(1).await;
    cluster.settled().await;
    assert_eq!(admin.order(&admin.group_status(0).await, Waiver::Force).await.unwrap().count(), 0);
    cluster.restart_with_empty(&ahead).await;
    never(cluster.client.head(writer.name())).await;
    cluster.force(2).await;
}

/// Cuts the power at each moment after an order. Returns whether the group then ever took a fence that had no check.
async fn serves_unrecorded_after_some_power_cut() -> bool {
    for delay in [0, 10, 25, 50, 75, 100, 150, 200, 300, 500, 1000] {
        let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(3).await;
        cluster.restart_with_empty(&ahead).await;
        cluster.members.iter().for_each(|it| *it.threads.delay.lock() = millis(5));
        let admin = cluster.administrator();
        admin.order(&admin.group_status(0).await, Waiver::Force).await.unwrap();
        sleep(millis(delay)).await;
        cluster.restart_with_empty(&[]).await;
        if cluster.leader(0).is_some() {
            let fence = cluster.at_head(&writer).await.boot();
            if cluster.client.append(0, fence).await == Verdict::Published {
                return true;
            }
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_after_an_order_leaves_the_group_waiting_or_with_its_record() {
    assert!(!serves_unrecorded_after_some_power_cut().await);
    plant(Some(Bug::ForceIsNotRecorded));
    assert!(serves_unrecorded_after_some_power_cut().await);
    plant(None);
}

#[tokio::test(start_paused = true)]
async fn a_lost_landmark_forces_once_and_no_witness_testifies_to_its_host_before_that() {
    let cluster = Cluster::new().await;
    let writer = cluster.create("t").await;
    let lost = |author| Landmark {
        entry: Milestone { index: 1 << 30, author: [author; 4] },
        since: ForceId::default(),
    };
    for member in 0..3 {
        assert!(!cluster.testifies(member, 1, &[lost(1)]).await);
        // One that it has passed needs no entry that it may yet have to apply.
        assert!(cluster.testifies(member, 2, &[]).await && cluster.testifies(member, 2, &[lost(1)]).await);
    }
    assert_eq!(cluster.client.unchecked(0, None).await, []);

    for author in [1, 2] {
        let (_, host) = cluster.host("host", author);
        soon(host.hosts()).await;
        host.learn_landmarks(&[(0, lost(author))]);
        assert!(!soon(host.confirm(0, writer.head.tenant(), writer.head.generation())).await);
        assert_eq!(cluster.status(cluster.leader(0).unwrap(), 0).forcings.len(), 1);
    }
    for member in 0..3 {
        assert!(cluster.testifies(member, 1, &[lost(1)]).await);
    }
}
