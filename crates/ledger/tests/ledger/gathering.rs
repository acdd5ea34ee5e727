//! A group whose replicas have started together hears its hosts before it answers anybody.

use std::time::Duration;

use keelbox_chain::HostName;
use keelbox_ledger::{HOSTS_WAIT, Replica};
use keelbox_ledger_client::{About, Client, Inventory, Landmark, Waiver};
use keelbox_machine::{
    level::Level,
    memory::{Loss, MemoryDisk},
};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, DISK, millis, seconds, soon, until};

impl Cluster {
    fn copy(&self) -> Vec<MemoryDisk> {
        self.members.iter().map(|it| it.disk.copy_after_power_cut(Loss::All)).collect()
    }

    /// Returns once the first group has a leader.
    async fn go_back(&mut self, disks: &[MemoryDisk]) {
        for (member, disk) in disks.iter().enumerate() {
            self.kill(member);
            self.members[member].disk = disk.copy_after_power_cut(Loss::All);
        }
        self.forget();
        self.start_all().await;
        until(|| self.leader(0).is_some()).await;
    }

    async fn time_to_answer(&self) -> Duration {
        let began = Instant::now();
        soon(self.client.host_book()).await;
        began.elapsed()
    }

    fn forcings(&self, group: usize) -> usize {
        self.status(self.leader(group).unwrap(), group).forcings.len()
    }

    /// A host that starts on a disk with these landmarks, and has been judged.
    async fn host_with(&self, name: &str, landmarks: &[(usize, Landmark)]) -> Client {
        let (_, host) = self.host(name, 9);
        host.learn_landmarks(landmarks);
        sleep(seconds(2)).await;
        host
    }

    async fn raise_level(&self) {
        soon(self.administrator().raise_level(Level::TEN)).await.unwrap();
        sleep(seconds(2)).await;
    }
}

/// B3029.
#[tokio::test(start_paused = true)]
async fn nobody_is_confirmed_or_witnessed_before_a_slow_host_that_knows_is_heard() {
    let mut cluster = Cluster::new().await;
    let (writer, slow) = (cluster.create("t").await, cluster.host_with("slow", &[]).await);
    let old = cluster.copy();
    sleep(seconds(2)).await;
    let landmarks = slow.landmarks();
    drop(slow);
    cluster.go_back(&old).await;
    // The owner has heard nothing since the copy.
    let (_, owner) = cluster.host("host", 3);
    let confirmed = tokio::spawn(owner.confirm(0, writer.head.tenant(), writer.head.generation()));
    assert!(!cluster.testifies(0, 3, &[]).await);
    let _slow = cluster.host_with("slow", &landmarks).await;
    assert!(!soon(confirmed).await.unwrap());
}

/// B3030.
#[tokio::test(start_paused = true)]
async fn a_host_forces_a_group_that_it_does_not_attend() {
    let mut cluster = Cluster::with(3, 2, |_| ()).await;
    let (_, host) = cluster.host("host", 1);
    sleep(seconds(1)).await;
    let old = cluster.copy();
    soon(host.heard_by(1)).await;
    sleep(seconds(10)).await;
    assert!(!host.attends(1));
    cluster.go_back(&old).await;
    soon(cluster.client.heard_by(1)).await;
    assert_eq!(cluster.forcings(1), 1);
}

/// B3290. Another host may have forced the group by then, with what little it knew.
#[tokio::test(start_paused = true)]
async fn a_host_that_joined_after_the_copy_is_heard_before_anybody_is_answered() {
    for is_forced_first in [false, true] {
        let mut cluster = Cluster::new().await;
        let (known, old) = (cluster.host_with("known", &[]).await, cluster.copy());
        sleep(seconds(2)).await;
        let little = if is_forced_first { known.landmarks() } else { Vec::new() };
        let much = cluster.host_with("newcomer", &[]).await.landmarks();
        drop(known);
        cluster.go_back(&old).await;
        let admin = cluster.administrator();
        let roll = tokio::spawn(async move { admin.roll(0, About::Nothing).await });
        let _known = cluster.host_with("known", &little).await;
        let _newcomer = cluster.host_with("newcomer", &much).await;
        assert!(soon(roll).await.unwrap().unheard.contains("newcomer"));
    }
}

/// What is left of B3290.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it passes for new")]
async fn a_copy_from_before_the_first_start_waits_too() {
    let mut cluster = Cluster::new().await;
    cluster.create("t").await;
    let formatted = Vec::from_iter(cluster.members.iter().map(|member| {
        let disk = MemoryDisk::new(0);
        Replica::format(&disk.machine(), &member.config.bundle, DISK.as_ref()).unwrap();
        disk
    }));
    cluster.go_back(&formatted).await;
    assert!(cluster.time_to_answer().await > seconds(2), "it passes for new");
}

/// B3292. The others must also learn where it is, since they ask it what was lost.
#[tokio::test(start_paused = true)]
async fn a_host_that_reaches_only_one_follower_is_heard_before_anybody_is_answered() {
    for is_forced_first in [false, true] {
        let mut cluster = Cluster::new().await;
        cluster.raise_level().await;
        let old = cluster.copy();
        let landmarks = cluster.host_with("far", &[]).await.landmarks();
        cluster.go_back(&old).await;
        let admin = cluster.administrator();
        let heard =
            tokio::spawn(async move { (admin.roll(0, About::Nothing).await, admin.heard_by(0).await) });
        let (_, near) = cluster.host("near", 1);
        near.learn_landmarks(if is_forced_first { &landmarks } else { &[] });
        sleep(seconds(2)).await;
        cluster.roles()[..2].iter().for_each(|&it| cluster.net.cut("far", &cluster.members[it].name));
        let _far = cluster.host_with("far", &landmarks).await;
        let (roll, listed) = soon(heard).await.unwrap();
        assert!(roll.unheard.contains("far") && listed.iter().any(|it| it.host.as_str() == "far"));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_restart_of_most_replicas_costs_the_wait() {
    let mut cluster = Cluster::new().await;
    assert!(cluster.time_to_answer().await < millis(500));
    let [_living, dying] = [cluster.host("living", 1), cluster.host("dying", 2)];
    sleep(seconds(2)).await;
    drop(dying);
    for member in 0..3 {
        cluster.kill(member);
        cluster.start(member).await;
        cluster.settled().await;
        assert!(cluster.time_to_answer().await < millis(500));
        assert!(cluster.testifies(member, 1, &[]).await);
    }
    cluster.go_back(&cluster.copy()).await;
    let waited = cluster.time_to_answer().await;
    assert!(waited > HOSTS_WAIT - millis(500) && waited < HOSTS_WAIT + millis(500), "{waited:?}");
    assert_eq!(cluster.forcings(0), 0);
}

/// B3031.
#[tokio::test(start_paused = true)]
async fn an_empty_host_ends_no_roll_call() {
    let mut cluster = Cluster::new().await;
    let name = |it: &str| it.parse::<HostName>().unwrap();
    cluster.restart_with_empty(&[0, 1, 2]).await;
    let (admin, (_, empty)) = (cluster.administrator(), cluster.host("empty", 1));
    let enrolled = admin.enrol(0, vec![name("empty"), name("whole")]);
    while cluster.leader(0).is_none() {
        admin.order(&admin.group_status(0).await, Waiver::Force).await.unwrap();
        sleep(millis(100)).await;
    }
    let answer = async |host: &Client, me: &str, others: &[&str]| {
        let roll = soon(host.roll(0, About::Keeper(name(me)))).await;
        assert!(roll.unheard.contains(me));
        let others = others.iter().map(|it| name(it)).collect();
        let inventory = Inventory { host: name(me), since: Some(roll.newest), kept: [].into(), others };
        soon(host.give_inventory(0, inventory)).await.unwrap();
        Vec::from_iter(soon(admin.roll(0, About::Nothing)).await.unheard)
    };
    assert_eq!(answer(&empty, "empty", &[]).await, [name("whole")]);
    enrolled.await;
    assert_eq!(answer(&cluster.host("whole", 2).1, "whole", &[]).await, []);
    // The operator's file may lack hosts too.
    cluster.raise_level().await;
    assert_eq!(answer(&cluster.host("late", 3).1, "late", &["empty", "keeper"]).await, [name("keeper")]);
}

/// B2700.
#[tokio::test(start_paused = true)]
async fn an_old_disk_forces_nothing_though_the_group_has_lost_the_end_of_its_epoch() {
    for is_replaced in [false, true] {
        let mut cluster = Cluster::new().await;
        cluster.raise_level().await;
        let (old, mut host, mut old_disk) =
            (cluster.copy(), cluster.host_with("host", &[]).await, Vec::new());
        for loss in 0..3 {
            if is_replaced && loss == 2 {
                drop(host);
                host = cluster.host_with("host", &[]).await;
            }
            cluster.go_back(&old).await;
            sleep(seconds(4)).await;
            if loss == 0 {
                old_disk = host.landmarks();
            }
        }
        assert_eq!(cluster.forcings(0), 1);
        let _returned = cluster.host_with("other", &old_disk).await;
        assert_eq!(cluster.forcings(0), 1);
    }
}
