//! Replicas that crash, hang, are cut off or have a failing disk. Times are on the paused clock.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use keelbox_ledger::Writer;
use keelbox_ledger_client::{ReplicaState, Verdict};
use keelbox_machine::memory::{Faults, Loss};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, millis, never, seconds, soon, until};

#[tokio::test(start_paused = true)]
async fn what_was_published_survives_a_power_cut_to_every_replica() {
    for replicas in [1, 3, 5] {
        let mut cluster = Cluster::with(replicas, 1, |_| ()).await;
        cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(3));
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
async fn a_leader_that_dies_or_hangs_stalls_writes_briefly_and_fails_none() {
    for (hangs, longest) in [(false, millis(20)), (true, millis(130))] {
        lose_the_leader_under_writes(Cluster::new().await, hangs, longest).await;
    }
}

/// B139. For its first second a replica leaves a doubt about the time, which only the hung one could remove.
#[tokio::test(start_paused = true)]
async fn a_leader_that_hangs_just_after_a_follower_has_started_stalls_writes_no_longer() {
    let mut cluster = Cluster::new().await;
    sleep(seconds(2)).await;
    let [.., follower] = cluster.roles();
    cluster.kill(follower);
    cluster.start(follower).await;
    cluster.settled().await;
    sleep(millis(200)).await;
    lose_the_leader_under_writes(cluster, true, millis(130)).await;
}

async fn lose_the_leader_under_writes(mut cluster: Cluster, hangs: bool, longest: Duration) {
    let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
    *cluster.members[leader].threads.delay.lock() = millis(2);
    let mut sent = Vec::new();
    for step in 0..600 {
        let (began, verdict) = (Instant::now(), cluster.client.append(0, writer.anchor()));
        sent.push(tokio::spawn(async move { (verdict.await, began.elapsed()) }));
        if step == 50 && hangs {
            cluster.isolate(leader);
            cluster.net.cut("host", &cluster.members[leader].name);
        } else if step == 50 {
            cluster.kill(leader);
        }
        sleep(millis(1)).await;
    }
    for (verdict, waited) in soon(join_all(sent)).await.into_iter().map(Result::unwrap) {
        assert!(verdict == Verdict::Published && waited <= longest, "{verdict:?} after {waited:?}");
    }
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_reaches_its_peers_but_no_host_hands_over_and_is_named() {
    for (inward, outward) in [(true, true), (true, false), (false, true)] {
        // With several groups, the favourite would be handed the lead back if it looked fit.
        let cluster = Cluster::with(3, 2, |_| ()).await;
        let hosts = [("a", 1), ("b", 2), ("c", 3)].map(|(name, run)| cluster.host(name, run));
        sleep(seconds(5)).await;
        let (runs, [leader, ..]) = (hosts.each_ref().map(|(owner, _)| owner.run), cluster.roles());
        let name = cluster.members[leader].name.clone();
        for host in ["a", "b", "c", "host"] {
            inward.then(|| cluster.net.hold(host, &name));
            outward.then(|| cluster.net.hold(&name, host));
        }
        let mut terms = BTreeSet::new();
        for _ in 0..200 {
            let (began, silence) = (Instant::now(), soon(hosts[0].1.silence(0, &runs)).await);
            assert!(began.elapsed() <= millis(600), "{:?}", began.elapsed());
            assert!(silence.iter().all(|&it| it <= millis(150)), "{silence:?}");
            terms.insert(cluster.status(leader, 0).term);
            sleep(millis(50)).await;
        }
        assert_eq!(terms.len(), 1);
        (0..3).for_each(|member| assert_eq!(cluster.status(member, 0).cut_off, std::slice::from_ref(&name)));
        assert_eq!(cluster.metric(leader, "cut_off"), 1.0);
        cluster.net.heal();
        until(|| cluster.leader(0) == Some(leader) && cluster.status(leader, 0).cut_off.is_empty()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_host_that_cannot_reach_the_leader_does_not_move_it() {
    let cluster = Cluster::new().await;
    let _hosts = [("a", 1), ("b", 2), ("c", 3)].map(|(name, run)| cluster.host(name, run));
    let [leader, ..] = cluster.roles();
    let term = cluster.status(leader, 0).term;
    cluster.net.cut("a", &cluster.members[leader].name);
    sleep(seconds(20)).await;
    assert_eq!((cluster.status(leader, 0).term, cluster.status(leader, 0).cut_off), (term, vec![]));
}

/// Cuts `leader` off for `stall_steps` of 10 ms, with a write in each. All must be published.
async fn publish_through_stall(cluster: &Cluster, writer: &mut Writer, leader: usize, stall_steps: usize) {
    cluster.isolate(leader);
    let mut sent = Vec::new();
    for _ in 0..stall_steps {
        sent.push(cluster.client.append(0, writer.anchor()));
        sleep(millis(10)).await;
    }
    cluster.net.heal();
    assert!(soon(join_all(sent)).await.iter().all(|verdict| *verdict == Verdict::Published));
}

/// Followers that have seen no stall before may elect another leader, which the old one meets when it is back.
#[tokio::test(start_paused = true)]
async fn a_first_stall_of_any_length_fails_no_write() {
    for stall_steps in [5, 9, 15, 25] {
        let cluster = Cluster::new().await;
        let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
        publish_through_stall(&cluster, &mut writer, leader, stall_steps).await;
        cluster.settled().await;
        assert_eq!(cluster.head(&writer).await, writer.head);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_disks_a_stray_follower_and_short_stalls_cause_no_election() {
    let cluster = Cluster::new().await;
    let (mut writer, [leader, follower, _]) = (cluster.create("a").await, cluster.roles());
    let term = cluster.status(leader, 0).term;
    cluster.cut(leader, follower);
    sleep(seconds(3)).await;
    cluster.net.heal();
    cluster.settled().await;
    // Each stall makes the followers more patient. The last two are longer than openraft lets a leader write
    // without hearing from a quorum.
    for stall_steps in [5, 9, 15, 25] {
        sleep(millis(100)).await;
        publish_through_stall(&cluster, &mut writer, leader, stall_steps).await;
    }
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(700));
    cluster.write(&mut writer, 100).await;
    assert_eq!((cluster.leader(0), cluster.status(follower, 0).term), (Some(leader), term));
}

#[tokio::test(start_paused = true)]
async fn an_election_ends_even_if_every_sync_outlasts_its_time_outs() {
    let mut cluster = Cluster::new().await;
    let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(500));
    cluster.kill(leader);
    cluster.write(&mut writer, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_or_fails_does_not_stop_the_group() {
    for hangs in [false, true] {
        let cluster = Cluster::new().await;
        let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
        let member = &cluster.members[leader];
        if hangs {
            *member.threads.delay.lock() = seconds(100);
        } else {
            member.disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
        }
        cluster.write(&mut writer, 2000).await;
        *member.threads.delay.lock() = seconds(0);
        member.disk.set_faults(Faults::default());
        sleep(seconds(100)).await;
        cluster.settled().await;
        assert_eq!(cluster.history(&writer).await.len(), 2001);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_waits_for_a_dead_one_or_its_empty_replacement() {
    let mut cluster = Cluster::new().await;
    let (writer, [_, second, third]) = (cluster.create("a").await, cluster.roles());
    cluster.wipe(third);
    cluster.kill(second);
    cluster.start(second).await;
    never(cluster.client.head(writer.name())).await;
    assert_eq!(cluster.status(second, 0).state, ReplicaState::Starting);
    cluster.start(third).await;
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn a_full_ledger_turns_anchors_away_takes_fences_and_recovers_by_expiry() {
    let mut cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(60)).await;
    let (mut writer, [leader, second, third]) = (cluster.create("a").await, cluster.roles());
    cluster.write(&mut writer, 3000).await;
    let fill = |cluster: &Cluster, member: usize| {
        let disk = &cluster.members[member].disk;
        disk.set_capacity(Some(disk.used_bytes() * 5 / 4));
    };
    // One full disk costs nothing but that replica's lead.
    fill(&cluster, leader);
    until(|| cluster.leader(0).is_some_and(|new| new != leader)).await;
    cluster.write(&mut writer, 1).await;
    [second, third].into_iter().for_each(|member| fill(&cluster, member));
    sleep(seconds(1)).await;
    for _ in 0..2 {
        let fence = writer.boot();
        assert_eq!(
            cluster.send(&writer, [fence, writer.clone().anchor()]).await,
            [Verdict::Published, Verdict::Full]
        );
        (0..3).for_each(|member| cluster.kill(member));
        (0..3).for_each(|member| fill(&cluster, member));
        cluster.start_all().await;
        cluster.settled().await;
    }
    assert_eq!(cluster.history(&writer).await.len(), 3004);
    sleep(seconds(70)).await;
    cluster.write(&mut writer, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_keep_up_does_not_fill_the_leaders_memory() {
    let cluster = Cluster::new().await;
    let (mut writer, [leader, slow, _]) = (cluster.create("a").await, cluster.roles());
    cluster.net.throttles.lock().insert(cluster.members[slow].name.clone(), millis(100));
    // A burst fills the pipe, and from then on the follower falls ever further behind.
    cluster.publish(&writer.clone(), (0..2000).map(|_| writer.anchor())).await;
    for _ in 0..300 {
        cluster.publish(&writer.clone(), (0..200).map(|_| writer.anchor())).await;
        sleep(millis(20)).await;
        let kept = cluster.metric(leader, "log_entries");
        assert!(kept < 120.0, "{kept} entries are kept");
    }
    cluster.net.throttles.lock().clear();
    cluster.settled().await;
}
