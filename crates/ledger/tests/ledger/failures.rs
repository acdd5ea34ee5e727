//! Replicas that crash, are cut off, or come back on an old, damaged or empty disk.

use keelbox_machine::memory::Loss;

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn what_was_published_survives_a_power_cut_to_every_replica() {
    for replicas in [1, 3, 5] {
        let mut cluster = Cluster::with(replicas, 1, |_| ()).await;
        let mut writer = cluster.create("a").await;
        let mut chain = vec![writer.head.fence.clone()];
        for count in [1, 7, 500] {
            chain.extend(cluster.write(&mut writer, count).await);
            (0..replicas).for_each(|member| cluster.cut_power(member, Loss::All));
            cluster.start_all().await;
            assert_eq!(cluster.history(&writer).await, chain);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_replica_in_turn_is_replaced_by_an_empty_one() {
    let mut cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    let mut chain = vec![writer.head.fence.clone()];
    for member in 0..3 {
        chain.extend(cluster.write(&mut writer, 700).await);
        cluster.wipe(member);
        chain.extend(cluster.write(&mut writer, 50).await);
        cluster.start(member).await;
        cluster.settled().await;
    }
    assert_eq!(cluster.history(&writer).await, chain);
}
