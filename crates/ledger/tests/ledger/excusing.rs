//! The running members excuse a dead one, and the administrator gives one up that they could not.

use std::time::Duration;

use keelbox_ledger::{HOSTS_WAIT, Writer};
use keelbox_ledger_client::{ClientConfig, Forbidden, ReplicaState, Waiver, protocol::Members};
use keelbox_machine::{
    memory::{Loss, MemoryDisk},
    planted::{Bug, plant},
};
use keelbox_seal::Role;
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{Cluster, millis, never, seconds, until},
    lost_disks::stopped_with_a_minority_behind,
    twins::add_replacement,
    witnesses::{Owner, behind_the_leaders_back},
};

/// Longer than the silence after which a member is excused.
const LONG: Duration = Duration::from_secs(22);

impl Cluster {
    fn up(&self) -> Vec<usize> {
        (0..self.members.len()).filter(|&member| self.members[member].running.is_some()).collect()
    }

    fn names(&self, members: &[usize]) -> Vec<String> {
        members.iter().map(|&member| self.members[member].name.clone()).collect()
    }

    /// Whether all the other members that are up have excused just these.
    pub fn has_excused(&self, members: &[usize]) -> bool {
        let mut rest = self.up().into_iter().filter(|it| !members.contains(it));
        rest.all(|it| self.status(it, 0).excused == self.names(members))
    }

    async fn stop(&mut self, member: usize) {
        self.members[member].running.take().expect("it is running").replica.stop().await;
    }

    async fn assert_serves(&self, writer: &mut Writer) {
        assert_eq!(self.head(writer).await, writer.head);
        self.write(writer, 3).await;
    }

    /// Repeats the order, as the command does, and returns whether the members came to be excused.
    async fn give_up(&self, absent: &[usize]) -> bool {
        let admin = self.connect(Role::Administrator, "admin", ClientConfig::default());
        for _ in 0..20 {
            let waiver = Waiver::GiveUp(absent.iter().copied().collect());
            admin.order(&admin.group_status(0).await, waiver).await.unwrap();
            sleep(millis(200)).await;
        }
        self.has_excused(absent)
    }
}

async fn with_excused(members: usize, dead: &[usize]) -> (Cluster, Writer) {
    let mut cluster = Cluster::with(members, 1, |_| ()).await;
    let mut writer = cluster.create("a").await;
    dead.iter().for_each(|&member| cluster.kill(member));
    sleep(seconds(15)).await;
    assert!(cluster.has_excused(&[]), "a reboot's worth of silence is not enough");
    cluster.write(&mut writer, 3).await;
    until(|| cluster.has_excused(dead)).await;
    (cluster, writer)
}

#[tokio::test(start_paused = true)]
async fn the_rest_restart_in_turn_and_all_at_once_and_on_bad_disks() {
    for (members, dead) in [(3, &[0][..]), (3, &[2]), (5, &[1]), (5, &[0, 4])] {
        let (mut cluster, mut writer) = with_excused(members, dead).await;
        let rest = cluster.up();
        for &member in &rest {
            let old = cluster.members[member].disk.copy();
            for disk in [None, Some(MemoryDisk::new(0)), Some(old)] {
                for restarting in [&[member][..], &rest] {
                    cluster.write(&mut writer, 2).await;
                    restarting.iter().for_each(|&it| cluster.kill(it));
                    if let Some(disk) = &disk {
                        cluster.members[member].disk = disk.copy();
                    }
                    for &it in restarting {
                        cluster.start(it).await;
                    }
                    cluster.assert_serves(&mut writer).await;
                    cluster.settled().await;
                    assert!(cluster.has_excused(dead));
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_of_three_serves_within_a_second_of_its_wait_for_hosts_after_a_survivors_return() {
    let (mut cluster, mut writer) = with_excused(3, &[2]).await;
    for member in [0, 1, 1, 0] {
        cluster.kill(member);
        sleep(seconds(3)).await;
        cluster.start(member).await;
        let back = Instant::now();
        cluster.assert_serves(&mut writer).await;
        assert!(back.elapsed() < HOSTS_WAIT + seconds(1), "{:?}", back.elapsed());
        sleep(seconds(15)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_told_to_stop_has_a_dead_peer_excused_first() {
    for (members, is_cut_off) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut cluster = Cluster::with(members, 1, |_| ()).await;
        let mut writer = cluster.create("a").await;
        cluster.stop(1).await;
        cluster.start(1).await;
        cluster.settled().await;
        assert!(cluster.files(0, "standings").is_empty(), "with nobody dead, a stop marks nobody");
        if is_cut_off {
            cluster.isolate(2)
        } else {
            cluster.kill(2)
        }
        cluster.stop(0).await;
        assert!(cluster.has_excused(&[2]));
        cluster.members[0].disk = MemoryDisk::new(0);
        cluster.start(0).await;
        until(|| matches!(cluster.status(0, 0).state, ReplicaState::Leader | ReplicaState::Follower)).await;
        cluster.assert_serves(&mut writer).await;
    }
}

/// B1501
#[tokio::test(start_paused = true)]
async fn a_peer_that_has_just_restarted_helps_to_excuse_a_dead_one_before_a_stop() {
    for outage in (0..100).step_by(5) {
        let mut cluster = Cluster::with(3, 1, |_| ()).await;
        cluster.settled().await;
        cluster.kill(1);
        sleep(millis(200 + outage)).await;
        cluster.start(1).await;
        cluster.settled().await;
        cluster.kill(2);
        cluster.stop(0).await;
        assert!(cluster.has_excused(&[2]), "{outage}");
    }
}

/// B1514
#[tokio::test(start_paused = true)]
async fn a_member_that_returns_for_a_moment_is_not_excused_again_at_once() {
    for phase in (0..100).step_by(10) {
        let mut cluster = Cluster::with(3, 1, |_| ()).await;
        cluster.settled().await;
        cluster.kill(2);
        until(|| cluster.has_excused(&[2])).await;
        sleep(millis(500 + phase)).await;
        cluster.start(2).await;
        until(|| cluster.has_excused(&[])).await;
        cluster.kill(2);
        sleep(seconds(5)).await;
        assert!(cluster.has_excused(&[]), "{phase}");
    }
}

/// B1513
#[tokio::test(start_paused = true)]
async fn members_that_were_once_excused_and_lose_their_disks_find_a_peer_that_has_moved() {
    let mut cluster = Cluster::with(3, 1, |_| ()).await;
    cluster.create("a").await;
    for member in [0, 1] {
        cluster.settled().await;
        cluster.kill(member);
        until(|| cluster.has_excused(&[member])).await;
        cluster.start(member).await;
    }
    cluster.settled().await;
    cluster.kill(2);
    let config = &mut cluster.members[2].config;
    (config.listen, config.advertise) = ("moved:1".into(), Some("moved:1".into()));
    [0, 1].into_iter().for_each(|member| cluster.wipe(member));
    cluster.start_all().await;
    until(|| cluster.status(2, 0).lost_disks == cluster.names(&[0, 1])).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_of_five_that_restarts_too_early_is_excused_as_well_and_returns() {
    let mut cluster = Cluster::with(5, 1, |_| ()).await;
    let mut writer = cluster.create("a").await;
    cluster.kill(4);
    cluster.kill(3);
    cluster.start(3).await;
    sleep(seconds(5)).await;
    assert_eq!(cluster.status(3, 0).waits_for, cluster.names(&[4]));
    assert!(cluster.client.group_status(0).await.to_give_up().is_empty(), "the group needs no operator");
    cluster.settled().await;
    assert!(cluster.has_excused(&[4]));
    cluster.assert_serves(&mut writer).await;
}

#[tokio::test(start_paused = true)]
async fn an_excused_member_returns_and_disturbs_nobody() {
    for members in [3, 5] {
        let mut cluster = Cluster::with(members, 1, |_| ()).await;
        let (mut writer, [away, other, _]) = (cluster.create("a").await, cluster.roles());
        cluster.isolate(away);
        until(|| cluster.has_excused(&[away])).await;
        // It names none of the starts that there are when it comes back.
        cluster.kill(other);
        cluster.start(other).await;
        cluster.assert_serves(&mut writer).await;
        sleep(seconds(2)).await;
        let starts = |cluster: &Cluster| {
            Vec::from_iter((0..members).filter(|&it| it != away).map(|it| cluster.status(it, 0).start))
        };
        let before = starts(&cluster);
        cluster.net.heal();
        until(|| cluster.has_excused(&[])).await;
        cluster.settled().await;
        assert_eq!(starts(&cluster), before);

        // It counts again, and must be heard again.
        cluster.kill(away);
        cluster.kill(other);
        cluster.start(other).await;
        sleep(seconds(5)).await;
        assert_eq!(cluster.status(other, 0).waits_for, cluster.names(&[away]));
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_replacement_elsewhere_takes_an_excused_members_place() {
    let (mut cluster, mut writer) = with_excused(3, &[2]).await;
    let new = add_replacement(&mut cluster, 2);
    cluster.start(new).await;
    until(|| cluster.status(new, 0).state == ReplicaState::Follower).await;
    cluster.kill(0);
    cluster.assert_serves(&mut writer).await;
}

#[tokio::test(start_paused = true)]
async fn nobody_is_excused_whom_any_of_the_rest_still_hears() {
    let cluster = Cluster::new().await;
    cluster.cut(0, 2);
    sleep(2 * LONG).await;
    assert!((0..3).all(|member| cluster.files(member, "standings").is_empty()));
}

/// Only a follower and the dead member have witnessed the last anchor, and the follower's disk is lost just after the excusing.
async fn keeps_an_anchor_that_the_leader_never_heard() -> bool {
    let mut cluster = Cluster::new().await;
    let [_, follower, dead] = cluster.roles();
    // With these, most hosts still reach the leader, so it does not hand over.
    let _others = [("one", 1), ("two", 2)].map(|(name, run)| cluster.host(name, run));
    sleep(seconds(1)).await;
    let (Owner { writer, .. }, _) = behind_the_leaders_back(&cluster).await;
    cluster.kill(dead);
    cluster.stop(follower).await;
    cluster.members[follower].disk = MemoryDisk::new(0);
    cluster.start(follower).await;
    cluster.head(&writer).await == writer.head
}

#[tokio::test(start_paused = true)]
async fn the_rest_have_each_others_anchors_before_anyone_is_excused() {
    assert!(keeps_an_anchor_that_the_leader_never_heard().await);
    plant(Some(Bug::ExcusesWithoutAnchors));
    assert!(!keeps_an_anchor_that_the_leader_never_heard().await);
    plant(None);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_moment_of_an_excusing_loses_nothing() {
    let mut outcomes = [0; 2];
    for (moment, is_back) in (0..12).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new().await;
        let mut writer = cluster.create("a").await;
        cluster.members.iter().for_each(|it| *it.threads.delay.lock() = millis(5));
        cluster.kill(2);
        while cluster.files(0, "standings").is_empty() && cluster.files(1, "standings").is_empty() {
            sleep(millis(5)).await;
        }
        cluster.write(&mut writer, 1).await;
        sleep(millis(10) * moment).await;
        for member in [0, 1] {
            cluster.cut_power(member, Loss::All);
        }
        if is_back {
            cluster.members[0].disk = MemoryDisk::new(0);
            cluster.start_all().await;
        } else {
            cluster.start(0).await;
            cluster.start(1).await;
            sleep(seconds(3)).await;
            let waits = !cluster.client.group_status(0).await.to_give_up().is_empty();
            assert!(!waits || cluster.give_up(&[2]).await);
            outcomes[usize::from(waits)] += 1;
        }
        cluster.assert_serves(&mut writer).await;
    }
    assert!(
        outcomes.iter().all(|&count| count > 0),
        "the cuts fell on both sides of the excuse: {outcomes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_of_standings_is_a_lost_disk() {
    let (mut cluster, mut writer) = with_excused(3, &[2]).await;
    cluster.kill(0);
    cluster.damage(0, "standings");
    cluster.cut(0, 1);
    cluster.start(0).await;
    until(|| !cluster.files(0, "lost").is_empty()).await;
    cluster.net.heal();
    cluster.assert_serves(&mut writer).await;
    cluster.settled().await;
    assert!(cluster.has_excused(&[2]));
}

#[tokio::test(start_paused = true)]
async fn the_excuses_of_another_history_count_for_nothing() {
    let mut cluster = Cluster::new().await;
    let writer = cluster.create("a").await;
    cluster.settled().await;
    let backups = Vec::from_iter(cluster.members.iter().map(|it| it.disk.copy()));
    cluster.kill(1);
    until(|| cluster.has_excused(&[1])).await;
    cluster.write(&mut writer.clone(), 3).await;
    let rival = cluster.members[0].disk.copy();
    cluster.up().into_iter().for_each(|member| cluster.kill(member));
    cluster.members.iter_mut().zip(backups).for_each(|(member, disk)| member.disk = disk);
    cluster.forget();
    cluster.start_all().await;
    let mut writer = writer;
    cluster.write(&mut writer, 1).await;
    cluster.settled().await;

    cluster.kill(0);
    cluster.members[0].disk = rival;
    cluster.start(0).await;
    sleep(seconds(5)).await;
    cluster.settled().await;
    assert!([1, 2].iter().all(|&member| cluster.files(member, "standings").is_empty()));
    cluster.assert_serves(&mut writer).await;
}

#[tokio::test(start_paused = true)]
async fn giving_up_brings_back_a_group_that_lost_power() {
    for (members, dead, restarting) in [(3, &[2][..], &[0, 1][..]), (3, &[0], &[1]), (5, &[1, 3], &[0, 2, 4])]
    {
        let mut cluster = Cluster::with(members, 1, |_| ()).await;
        let mut writer = cluster.create("a").await;
        cluster.write(&mut writer, 3).await;
        dead.iter().chain(restarting).for_each(|&member| cluster.kill(member));
        for &member in restarting {
            cluster.start(member).await;
        }
        sleep(LONG).await;
        never(cluster.client.head(writer.name())).await;
        let status = cluster.client.group_status(0).await;
        assert_eq!(status.names(status.to_give_up()), cluster.names(dead));
        assert_eq!(cluster.metric(restarting[0], "awaited_peers"), dead.len() as f64);
        assert!(cluster.give_up(dead).await);
        cluster.assert_serves(&mut writer).await;
        // It was wrong after all, and that costs nothing.
        cluster.start_all().await;
        until(|| cluster.has_excused(&[])).await;
        cluster.settled().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_given_up_counts_as_a_lost_disk() {
    for bug in [None, Some(Bug::GiveUpIsFree)] {
        let (mut cluster, writer, ahead) = stopped_with_a_minority_behind(3).await;
        cluster.members[ahead[0]].disk = MemoryDisk::new(0);
        plant(bug);
        for member in (0..3).filter(|&it| it != ahead[1]) {
            cluster.start(member).await;
        }
        sleep(seconds(1)).await;
        assert_eq!(cluster.give_up(&[ahead[1]]).await, bug.is_some());
        if bug.is_none() {
            assert_eq!(cluster.status(ahead[0], 0).lost_disks, cluster.names(&ahead));
            cluster.start_all().await;
        }
        assert_eq!(cluster.head(&writer).await == writer.head, bug.is_none());
    }
    plant(None);
}

#[tokio::test(start_paused = true)]
async fn an_order_needs_an_administrator_a_majority_and_the_present_starts() {
    let mut cluster = Cluster::new().await;
    let (writer, admin) =
        (cluster.create("a").await, cluster.connect(Role::Administrator, "admin", ClientConfig::default()));
    let give_up = |members: &[usize]| Waiver::GiveUp(members.iter().copied().collect());
    (0..3).for_each(|member| cluster.kill(member));
    let mut statuses = Vec::new();
    for _ in 0..2 {
        cluster.up().into_iter().for_each(|member| cluster.kill(member));
        cluster.start(0).await;
        cluster.start(1).await;
        sleep(seconds(1)).await;
        statuses.push(admin.group_status(0).await);
    }
    assert_eq!(cluster.client.order(&statuses[1], give_up(&[2])).await, Err(Forbidden));
    for (status, absent) in [(0, &[2][..]), (1, &[0, 1]), (1, &[0, 1, 2]), (1, &[9])] {
        assert_eq!(admin.order(&statuses[status], give_up(absent)).await, Ok(Members::default()));
    }
    never(cluster.client.head(writer.name())).await;
    assert!((0..2).all(|member| cluster.files(member, "standings").is_empty()));
}
