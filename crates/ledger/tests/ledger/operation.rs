//! Groups, moves, presence and status.

use keelbox_ledger_client::ReplicaState;
use keelbox_machine::memory::MemoryDisk;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, millis, seconds, soon, until};

#[tokio::test(start_paused = true)]
async fn leaders_are_spread_and_spread_again_after_a_restart() {
    let mut cluster = Cluster::with(3, 3, |_| ()).await;
    let leaders = |cluster: &Cluster| [0, 1, 2].map(|group| cluster.leader(group));
    until(|| leaders(&cluster) == [0, 1, 2].map(Some)).await;
    let terms = [1, 2].map(|group| cluster.status(1, group).term);
    cluster.kill(0);
    cluster.settled().await;
    let status = cluster.client.status().await;
    assert_eq!(
        status.iter().map(|group| group.leader.as_deref().unwrap()).collect::<Vec<_>>()[1..],
        ["ledger-1", "ledger-2"]
    );
    assert_eq!(status[0].replicas[0], ("ledger-0".to_owned(), None));
    cluster.start(0).await;
    let mut writers = Vec::new();
    for name in ["a", "b", "c", "d", "e", "f"] {
        writers.push(cluster.create(name).await);
    }
    for step in 0..500 {
        cluster.write(&mut writers[step % 6], 3).await;
        sleep(millis(10)).await;
    }
    assert_eq!(leaders(&cluster), [0, 1, 2].map(Some));
    assert_eq!([1, 2].map(|group| cluster.status(1, group).term), terms, "the other groups notice nothing");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_stopped_hands_over_first() {
    let mut cluster = Cluster::new().await;
    let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
    sleep(seconds(1)).await;
    let began = Instant::now();
    cluster.members[leader].running.take().unwrap().replica.stop().await;
    cluster.write(&mut writer, 1).await;
    assert!(began.elapsed() < millis(50), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn every_replica_moves_to_another_machine_while_a_client_writes() {
    let mut cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    for member in 0..3 {
        cluster.wipe(member);
        let config = &mut cluster.members[member].config;
        config.listen = format!("elsewhere-{member}:1");
        config.advertise = Some(config.listen.clone());
        if member == 2 {
            // No address in its bundle is right any more, so it has to be told one.
            config.via.insert("ledger-0".to_owned(), "elsewhere-0:1".to_owned());
        }
        cluster.start(member).await;
        cluster.write(&mut writer, 300).await;
        cluster.settled().await;
        sleep(seconds(2)).await;
    }
    assert_eq!(cluster.history(&writer).await.len(), 901);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_left_running_is_shut_out_by_its_replacement() {
    let mut cluster = Cluster::new().await;
    let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
    let member = &mut cluster.members[leader];
    let forgotten = member.running.take().unwrap();
    (member.disk, member.config.listen) = (MemoryDisk::new(0), "elsewhere:1".to_owned());
    member.config.advertise = Some(member.config.listen.clone());
    cluster.start(leader).await;
    until(|| forgotten.replica.status()[0].1.state != ReplicaState::Leader).await;
    for _ in 0..50 {
        cluster.write(&mut writer, 10).await;
        sleep(millis(100)).await;
    }
    drop(forgotten);
    cluster.settled().await;
    assert_eq!(cluster.history(&writer).await.len(), 501);
}

#[tokio::test(start_paused = true)]
async fn silence_counts_only_under_one_leader_that_is_listening() {
    let mut cluster = Cluster::new().await;
    let ((alive, alive_client), (dead, dead_client)) = (cluster.host("alive", 1), cluster.host("dead", 2));
    soon(cluster.client.set_draining(&alive.host, true)).await.unwrap();
    sleep(seconds(1)).await;
    drop(dead_client);
    sleep(seconds(5)).await;
    let runs = [alive.run, dead.run];
    let silence = cluster.client.silence(0, &runs).await;
    assert!(silence[0] <= millis(150) && (millis(4900)..millis(5200)).contains(&silence[1]), "{silence:?}");
    assert!(alive_client.last_heard(0).elapsed() <= millis(150));
    let hosts = cluster.client.hosts().await;
    assert!(hosts.iter().map(|info| (&info.owner, info.draining)).eq([(&alive, true), (&dead, false)]));
    assert!(cluster.client.host_silence(0, std::slice::from_ref(&dead.host)).await[0] >= silence[1]);

    (0..3).for_each(|member| cluster.isolate(member));
    sleep(seconds(5)).await;
    assert!(alive_client.last_heard(0).elapsed() >= seconds(5));
    cluster.net.heal();
    assert!(soon(cluster.client.silence(0, &runs)).await.iter().all(|&silence| silence <= millis(150)));
    sleep(seconds(5)).await;
    cluster.kill(cluster.roles()[0]);
    assert!(soon(cluster.client.silence(0, &runs)).await.iter().all(|&silence| silence <= millis(150)));
    sleep(seconds(1)).await;
    assert!(
        cluster.client.hosts().await.iter().map(|info| (&info.owner, info.draining)).eq([(&alive, true)])
    );
}

/// A host that thinks itself deaf takes no tenant over.
#[tokio::test(start_paused = true)]
async fn a_lone_replica_is_heard_while_nothing_is_written() {
    let cluster = Cluster::with(1, 1, |_| {}).await;
    let (_, client) = cluster.host("idle", 1);
    for _ in 0..10 {
        sleep(seconds(1)).await;
        assert!(client.last_heard(0).elapsed() <= millis(250));
    }
}
