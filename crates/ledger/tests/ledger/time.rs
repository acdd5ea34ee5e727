//! The ledger's time, with wrong clocks, elections and old disks.

use std::time::Duration;

use keelbox_ledger::Writer;
use keelbox_machine::memory::Loss;
use keelbox_seal::Role;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, millis, seconds, soon},
    net::{Wall, true_time},
};

const YEAR_SECONDS: i64 = 365 * 86_400;

/// The time that a read brings to a client which has heard none before.
async fn told(cluster: &Cluster, writer: &Writer) -> Duration {
    let client = cluster.connect(Role::Enclave, "reader", Default::default());
    assert!(soon(client.confirm(0, writer.head.tenant(), writer.head.generation())).await);
    client.heard_time(0).get().since_epoch()
}

async fn assert_right(cluster: &Cluster, writer: &Writer) {
    let (before, told, after) = (true_time(), told(cluster, writer).await, true_time());
    assert!(
        before <= told + millis(1) && told <= after + millis(40),
        "{told:?} from {before:?} to {after:?}"
    );
}

fn set_clocks(cluster: &Cluster, wall: Wall) {
    cluster.members.iter().for_each(|member| *member.threads.wall.lock() = wall);
}

#[tokio::test(start_paused = true)]
async fn a_read_brings_the_present_time_whatever_one_replicas_clock_says() {
    let wrong = [-YEAR_SECONDS, -1, 1, 9000 * YEAR_SECONDS].map(|seconds| Wall::Off { seconds });
    for (wall, role) in wrong.into_iter().chain([Wall::Random]).flat_map(|wall| [(wall, 0), (wall, 1)]) {
        let mut cluster = Cluster::new().await;
        let (writer, roles) = (cluster.create("a").await, cluster.roles());
        *cluster.members[roles[role]].threads.wall.lock() = wall;
        for pause in [0, 3, 30, 333, 1234] {
            sleep(millis(pause)).await;
            assert_right(&cluster, &writer).await;
        }
        cluster.kill(roles[0]);
        for pause in [0, 12_000] {
            sleep(millis(pause)).await;
            assert_right(&cluster, &writer).await;
        }
        roles[1..].iter().for_each(|&member| cluster.kill(member));
        sleep(seconds(300)).await;
        cluster.start_all().await;
        assert_right(&cluster, &writer).await;
    }
}

#[tokio::test(start_paused = true)]
async fn it_never_goes_back_even_if_every_clock_and_one_disk_do() {
    for replicas in [1, 3] {
        let mut cluster = Cluster::with(replicas, 1, |_| ()).await;
        let (mut writer, old_disk) = (cluster.create("a").await, cluster.members[0].disk.copy());
        let mut newest = Duration::ZERO;
        for step in 0..6 {
            // Enough for a snapshot, every other time.
            cluster.write(&mut writer, step % 2 * 500).await;
            for _ in 0..5 {
                let next = told(&cluster, &writer).await;
                assert!(next >= newest, "{next:?} after {newest:?}");
                newest = next;
                sleep(millis(7)).await;
            }
            (0..replicas).for_each(|member| cluster.cut_power(member, Loss::All));
            set_clocks(&cluster, Wall::Off { seconds: -YEAR_SECONDS });
            if replicas > 1 {
                cluster.members[0].disk = old_disk.copy();
            }
            cluster.start_all().await;
            cluster.settled().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_jump_of_every_clock_ends_a_lock_early() {
    let cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(60)).await;
    let mut writer = cluster.create("a").await;
    cluster.write(&mut writer, 500).await;
    for step in 1..=500 {
        set_clocks(&cluster, Wall::Off { seconds: step * YEAR_SECONDS / 100 });
        cluster.write(&mut writer, 1).await;
        sleep(millis(110)).await;
    }
    assert!(told(&cluster, &writer).await > true_time() + seconds(4 * YEAR_SECONDS as u64));
    assert_eq!(cluster.history(&writer).await.len(), 1001);
    sleep(seconds(80)).await;
    assert_eq!(cluster.history(&writer).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_successor_learns_by_when_the_anchors_before_its_fence_were_published() {
    let mut cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    sleep(seconds(5)).await;
    cluster.write(&mut writer, 1).await;
    let published = true_time();
    for _ in 0..2 {
        sleep(seconds(5)).await;
        cluster.publish(&writer.clone(), [writer.boot()]).await;
    }
    cluster.write(&mut writer, 1).await;
    cluster.kill(cluster.roles()[0]);
    let (tenant, generation) = (writer.head.tenant(), writer.head.generation());
    let inherited = soon(cluster.client.inherited_time(0, tenant, generation)).await.latest.since_epoch();
    assert!((published..=published + millis(40)).contains(&inherited), "{inherited:?} for {published:?}");
}
