//! Groups of five, whose replicas may start without one peer.

use keelbox_ledger_client::{ReplicaState, Verdict};
use keelbox_machine::memory::Loss;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, millis, never, seconds, soon, until};

/// The leader, then its followers.
fn roles(cluster: &Cluster) -> [usize; 5] {
    [0, 1, 2, 3, 4].map(|step| (cluster.roles()[0] + step) % 5)
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_four_serve_without_the_fifth_even_if_one_disk_is_old() {
    for (gone, old) in [(0, 1), (1, 0), (1, 2), (3, 4)] {
        let mut cluster = Cluster::with(5, 1, |_| ()).await;
        let (mut writer, roles) = (cluster.create("a").await, roles(&cluster));
        cluster.settled().await;
        let old_disk = cluster.members[roles[old]].disk.copy();
        // A bare majority has these.
        roles[3..].iter().for_each(|&member| cluster.isolate(member));
        cluster.write(&mut writer, 500).await;
        (0..5).for_each(|member| cluster.cut_power(member, Loss::All));
        cluster.members[roles[old]].disk = old_disk;
        cluster.net.heal();
        let began = Instant::now();
        for member in (0..5).filter(|&member| member != roles[gone]) {
            cluster.start(member).await;
        }
        cluster.write(&mut writer, 1).await;
        assert!(began.elapsed() < seconds(3), "{:?}", began.elapsed());
        cluster.start_all().await;
        cluster.settled().await;
        assert_eq!(cluster.history(&writer).await.len(), 502);
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_or_a_second_absent_peer_still_means_waiting() {
    for wipes in [false, true] {
        let mut cluster = Cluster::with(5, 1, |_| ()).await;
        let writer = cluster.create("a").await;
        if wipes {
            cluster.wipe(3)
        } else {
            cluster.kill(3)
        };
        [0, 1, 2, 4].into_iter().for_each(|member| cluster.kill(member));
        for member in 0..3 + usize::from(wipes) {
            cluster.start(member).await;
        }
        never(cluster.client.head(writer.name())).await;
        cluster.start(4).await;
        assert_eq!(cluster.head(&writer).await, writer.head);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_left_out_does_not_count_a_forgotten_acknowledgement() {
    for helper_restarts in [false, true] {
        let mut cluster = Cluster::with(5, 1, |_| ()).await;
        let (mut writer, [leader, forgetful, helper, d, e]) = (cluster.create("a").await, roles(&cluster));
        cluster.settled().await;
        let (name, old) = (cluster.members[leader].name.clone(), cluster.members[forgetful].disk.copy());
        // The followers cannot elect another until they have all met again.
        for (one, other) in
            [(helper, d), (helper, e), (d, e), (forgetful, helper), (forgetful, d), (forgetful, e)]
        {
            cluster.cut(one, other);
        }
        [helper, d, e].into_iter().for_each(|member| cluster.cut(leader, member));
        let (before, verdict) =
            (cluster.status(leader, 0).history_bytes, cluster.client.append(0, writer.anchor()));
        let others = [forgetful, helper].map(|member| cluster.members[member].name.clone());
        sleep(millis(50)).await;
        cluster.kill(forgetful);
        cluster.cut(leader, forgetful);
        cluster.members[forgetful].disk = old;
        [helper, d, e].iter().for_each(|&it| cluster.net.mend(&others[0], &cluster.members[it].name));
        cluster.start(forgetful).await;
        until(|| cluster.status(forgetful, 0).state != ReplicaState::Starting).await;
        [helper, d, e].into_iter().for_each(|member| cluster.cut(forgetful, member));
        if helper_restarts {
            cluster.kill(helper);
            [d, e].iter().for_each(|&it| cluster.net.mend(&others[1], &cluster.members[it].name));
            cluster.start(helper).await;
        }
        cluster.net.mend(&name, &others[1]);
        // Only two hold the anchor, and the other three could elect a leader without it.
        for _ in 0..500 {
            assert!(cluster.status(leader, 0).history_bytes <= before, "it was committed");
            sleep(millis(10)).await;
        }
        cluster.net.heal();
        assert_eq!(soon(verdict).await, Verdict::Published);
        assert_eq!(cluster.head(&writer).await, writer.head);
    }
}

#[tokio::test(start_paused = true)]
async fn with_one_replica_gone_the_others_restart_under_load() {
    let mut cluster = Cluster::with(5, 1, |_| ()).await;
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(2));
    let mut writer = cluster.create("a").await;
    cluster.kill(4);
    for restarting in [&[1][..], &[0], &[2, 3], &[0, 1], &[1, 2, 3]] {
        let verdicts: Vec<_> = (0..20).map(|_| cluster.client.append(0, writer.anchor())).collect();
        sleep(millis(1)).await;
        restarting.iter().for_each(|&member| cluster.kill(member));
        for &member in restarting {
            cluster.start(member).await;
        }
        for verdict in verdicts {
            assert_eq!(soon(verdict).await, Verdict::Published);
        }
        cluster.settled().await;
    }
    assert_eq!(cluster.history(&writer).await.len(), 101);
}
