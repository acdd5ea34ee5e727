//! Replicas that come back on an old, damaged, empty or foreign disk.

use std::{io::ErrorKind, path::Path};

use keelbox_ledger::{Replica, Writer};
use keelbox_ledger_client::{ClientConfig, ReplicaState, Verdict};
use keelbox_machine::memory::{Loss, MemoryDisk};
use keelbox_seal::Role;
use tokio::time::sleep;

use crate::cluster::{Cluster, DISK, millis, never, seconds, soon, until};

#[derive(Clone, Copy, Debug)]
enum Harm {
    Wipe,
    Rewind,
    Damage(&'static str),
}

/// Publishes on the leader and one follower only, harms that follower, and cuts the leader off as soon as the
/// follower has started again. Returns the head that the other two then give, if they give one.
async fn lose_one_of_two_copies(harm: Harm) -> (Cluster, Writer, Option<keelbox_chain::Head>) {
    let mut cluster = Cluster::new().await;
    let (mut writer, [a, b, c]) = (cluster.create("a").await, cluster.roles());
    cluster.settled().await;
    let old = cluster.members[b].disk.copy();
    cluster.cut(a, c);
    cluster.write(&mut writer, 5).await;
    cluster.kill(b);
    match harm {
        Harm::Wipe => cluster.members[b].disk = MemoryDisk::new(0),
        Harm::Rewind => cluster.members[b].disk = old,
        Harm::Damage(kind) => cluster.damage(b, kind),
    }
    cluster.net.cut("host", &cluster.members[a].name);
    cluster.start(b).await;
    while cluster.status(b, 0).state == ReplicaState::Starting {
        tokio::task::yield_now().await;
    }
    cluster.isolate(a);
    let head = tokio::time::timeout(seconds(10), cluster.client.head(writer.name())).await;
    (cluster, writer, head.ok().flatten())
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lost_an_entry_elects_no_leader_that_lacks_it() {
    for harm in [Harm::Wipe, Harm::Rewind, Harm::Damage("log"), Harm::Damage("snapshot")] {
        let (cluster, writer, head) = lose_one_of_two_copies(harm).await;
        assert_eq!(head, None, "{harm:?}");
        cluster.net.heal();
        assert_eq!(cluster.head(&writer).await, writer.head, "{harm:?}");
        cluster.settled().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_trusted_its_disk_would_lose_that_entry() {
    use keelbox_machine::planted::{Bug, plant};
    plant(Some(Bug::ReplicaTrustsItsDisk));
    let (_cluster, writer, head) = lose_one_of_two_copies(Harm::Rewind).await;
    plant(None);
    assert!(head.as_ref().is_some_and(|head| head.slot() < writer.head.slot()), "{head:?}");
}

#[tokio::test(start_paused = true)]
async fn a_wiped_replica_does_not_answer_a_deposed_leader() {
    let mut cluster = Cluster::new().await;
    let (old, [a, b, c]) = (cluster.create("a").await, cluster.roles());
    let (mut new, other) = (old.clone(), cluster.connect(Role::Enclave, "other", ClientConfig::default()));
    [b, c].into_iter().for_each(|member| cluster.net.cut("host", &cluster.members[member].name));
    cluster.isolate(a);
    assert_eq!(soon(other.append(0, new.boot())).await, Verdict::Published);
    cluster.wipe(b);
    cluster.net.mend(&cluster.members[a].name, &cluster.members[b].name);
    cluster.start(b).await;
    let mut stale = Box::pin(cluster.client.append(0, old.clone().anchor()));
    let outcome = tokio::time::timeout(seconds(10), &mut stale).await;
    assert_ne!(outcome, Ok(Verdict::Published));
    cluster.net.heal();
    assert_eq!(cluster.head(&new).await, new.head);
}

#[tokio::test(start_paused = true)]
async fn a_rewound_leader_does_not_resume_its_term() {
    let mut cluster = Cluster::new().await;
    let (mut writer, [leader, ..]) = (cluster.create("a").await, cluster.roles());
    let (old, term) = (cluster.members[leader].disk.copy(), cluster.status(leader, 0).term);
    cluster.write(&mut writer, 5).await;
    cluster.kill(leader);
    cluster.members[leader].disk = old;
    cluster.start(leader).await;
    cluster.write(&mut writer, 5).await;
    cluster.settled().await;
    assert!(cluster.status(leader, 0).term > term);
    assert_eq!(cluster.history(&writer).await.len(), 11);
}

/// Kills a candidate while its voter is syncing the grant, and starts it again on a disk from before the
/// campaign. Returns the campaign's term, and the first term that the successor or the voter then leads.
async fn restart_a_candidate_before_its_grant_arrives() -> (u64, u64) {
    let mut cluster = Cluster::new().await;
    let (writer, [leader, b, c]) = (cluster.create("a").await, cluster.roles());
    cluster.settled().await;
    let (before, old) = (cluster.status(leader, 0).term, [0, 1, 2].map(|m| cluster.members[m].disk.copy()));
    // The lower position campaigns first.
    let (candidate, voter) = (b.min(c), b.max(c));
    *cluster.members[voter].threads.delay.lock() = millis(50);
    cluster.isolate(leader);
    while cluster.status(voter, 0).term == before {
        sleep(millis(1)).await;
    }
    let campaign = cluster.status(candidate, 0);
    assert_eq!(
        (campaign.state, campaign.term),
        (ReplicaState::Follower, before + 1),
        "it is not elected yet"
    );
    cluster.kill(candidate);
    cluster.members[candidate].disk = old[candidate].copy();
    cluster.net.mend(&cluster.members[leader].name, &cluster.members[candidate].name);
    cluster.start(candidate).await;
    until(|| cluster.status(candidate, 0).state != ReplicaState::Starting).await;
    cluster.isolate(leader);
    until(|| cluster.leader(0).is_some_and(|new| new != leader)).await;
    let led = cluster.status(cluster.leader(0).unwrap(), 0).term;
    assert_eq!(cluster.head(&writer).await, writer.head);
    (campaign.term, led)
}

#[tokio::test(start_paused = true)]
async fn a_grant_meant_for_a_dead_process_does_not_elect_its_successor() {
    let (granted, led) = restart_a_candidate_before_its_grant_arrives().await;
    assert!(led > granted, "term {led} is led, and term {granted} was granted to the dead process");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_trusted_its_disk_would_be_elected_by_that_grant() {
    use keelbox_machine::planted::{Bug, plant};
    plant(Some(Bug::ReplicaTrustsItsDisk));
    let (granted, led) = restart_a_candidate_before_its_grant_arrives().await;
    plant(None);
    assert_eq!(led, granted);
}

#[tokio::test(start_paused = true)]
async fn a_floor_whose_only_holder_lost_it_blocks_nobody() {
    let mut cluster = Cluster::new().await;
    let (writer, [a, b, c]) = (cluster.create("a").await, cluster.roles());
    let old = cluster.members[a].disk.copy();
    [b, c].into_iter().for_each(|member| cluster.kill(member));
    drop(cluster.client.append(0, writer.clone().anchor()));
    sleep(millis(20)).await;
    cluster.start_all().await;
    while [b, c].iter().any(|&member| cluster.status(member, 0).state == ReplicaState::Starting) {
        sleep(millis(1)).await;
    }
    assert_eq!([b, c].map(|member| cluster.status(member, 0).state), [ReplicaState::CatchingUp; 2]);
    cluster.kill(a);
    cluster.members[a].disk = old;
    cluster.start(a).await;
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn an_empty_group_never_starts_by_itself() {
    let mut cluster = Cluster::new().await;
    let writer = cluster.create("a").await;
    (0..3).for_each(|member| cluster.wipe(member));
    cluster.start_all().await;
    never(cluster.client.head(writer.name())).await;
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

#[tokio::test(start_paused = true)]
async fn another_ledgers_disk_is_refused_and_left_alone() {
    let (mut cluster, other) = (Cluster::new().await, Cluster::new().await);
    cluster.kill(0);
    let config = &cluster.members[0].config;
    for (owner, has_label, kind, whose) in [
        (&other.members[0], false, ErrorKind::AlreadyExists, "belongs to another ledger"),
        (&other.members[0], true, ErrorKind::Unsupported, "of ledger ledger-0 of another fleet"),
        (&cluster.members[1], true, ErrorKind::Unsupported, "of ledger ledger-1 of this fleet"),
    ] {
        let foreign = owner.disk.copy();
        if !has_label {
            foreign.machine().disk.remove(&Path::new(DISK).join("label")).unwrap();
        }
        let before = foreign.snapshot();
        assert_eq!(
            Replica::format(&foreign.machine(), &config.bundle, Path::new(DISK)).unwrap_err().kind(),
            kind
        );
        let error =
            Replica::start(foreign.machine(), config.clone(), &mut Default::default()).await.err().unwrap();
        assert!(error.to_string().contains(whose), "{error}");
        assert!(foreign.snapshot().0 == before.0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_replica_refuses_a_damaged_disk_rather_than_forget() {
    for kind in ["log", "snapshot"] {
        let mut cluster = Cluster::with(1, 1, |_| ()).await;
        let mut writer = cluster.create("a").await;
        cluster.write(&mut writer, 100).await;
        cluster.cut_power(0, Loss::All);
        cluster.damage(0, kind);
        cluster.start(0).await;
        let error = soon(cluster.members[0].running.as_ref().unwrap().replica.failed()).await;
        assert!(error.to_string().contains("no other replica"), "{error}");
    }
}
