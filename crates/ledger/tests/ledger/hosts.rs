//! What the ledger knows of hosts, and what a host's links cost.

use keelbox_chain::FenceKind;
use keelbox_ledger_client::{Client, Forbidden};
use keelbox_seal::Role;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, millis, never, seconds, soon, until};

#[tokio::test(start_paused = true)]
async fn hosts_that_come_back_one_by_one_from_an_outage_find_nobody_silent() {
    let cluster = Cluster::new().await;
    let hosts = [("a", 1), ("b", 2), ("c", 3), ("dead", 4)].map(|(name, run)| cluster.host(name, run));
    let runs = hosts.each_ref().map(|(owner, _)| owner.run);
    sleep(seconds(5)).await;
    for ((owner, _), member) in hosts.iter().flat_map(|host| cluster.members.iter().map(move |it| (host, it)))
    {
        cluster.net.cut(owner.host.as_str(), &member.name);
    }
    sleep(seconds(10)).await;
    for (owner, _) in &hosts[..3] {
        cluster.members.iter().for_each(|member| cluster.net.mend(owner.host.as_str(), &member.name));
        for _ in 0..10 {
            let states = soon(hosts[0].1.run_states(0, &runs)).await;
            assert!(states.iter().all(|it| it.silence <= millis(150) && !it.hung_up), "{states:?}");
            sleep(millis(90)).await;
        }
    }
    sleep(seconds(2)).await;
    let silence = hosts[0].1.silence(0, &runs).await;
    assert!(silence[..3].iter().all(|&it| it <= millis(150)) && silence[3] > seconds(1), "{silence:?}");
}

#[tokio::test(start_paused = true)]
async fn the_list_of_hosts_follows_deaths_restarts_and_clones() {
    let cluster = Cluster::new().await;
    let (_witness, (first, first_client)) = (cluster.host("z", 9), cluster.host("a", 1));
    let of_a = async || soon(cluster.client.hosts()).await.remove(0);
    sleep(seconds(1)).await;
    assert!(!cluster.client.run_states(0, &[first.run]).await[0].hung_up);
    drop(first_client);
    sleep(millis(1)).await;
    assert!(cluster.client.run_states(0, &[first.run]).await[0].hung_up);
    let (second, second_client) = cluster.host("a", 2);
    for _ in 0..30 {
        sleep(millis(30)).await;
        assert!(matches!(of_a().await, it if it.owner == second && !it.cloned), "a restart is no clone");
    }
    let (clone, clone_client) = cluster.host("a", 3);
    sleep(millis(300)).await;
    for _ in 0..30 {
        sleep(millis(70)).await;
        assert!(matches!(of_a().await, it if it.owner == second && it.cloned));
    }
    drop(second_client);
    sleep(millis(200)).await;
    assert!(matches!(of_a().await, it if it.owner == clone && !it.cloned && it.silence < seconds(1)));
    drop(clone_client);
    for quiet in [2, 4, 6] {
        sleep(seconds(2)).await;
        assert!(of_a().await.silence.abs_diff(seconds(quiet)) <= millis(200));
    }
}

#[tokio::test(start_paused = true)]
async fn a_revoked_host_is_shut_out_of_every_group_for_good() {
    let mut cluster = Cluster::with(3, 2, |_| ()).await;
    let (admin, (stolen, client)) =
        (cluster.connect(Role::Administrator, "admin", Default::default()), cluster.host("stolen", 1));
    let _witness = cluster.host("witness", 2);
    sleep(seconds(1)).await;
    assert_eq!(soon(client.revoke(&cluster.revocation(Role::Enclave, "host"))).await, Err(Forbidden));
    soon(admin.revoke(&cluster.revocation(Role::Administrator, "stolen"))).await.unwrap();
    never(client.list(0, None, 1)).await;
    assert!(cluster.client.revoked().borrow().iter().eq([&stolen.host]));
    assert!(
        matches!(&cluster.client.hosts().await[..], [it, other] if it.revoked && it.draining && !other.revoked)
    );
    (0..3).for_each(|member| cluster.kill(member));
    cluster.start_all().await;
    let mut writer = cluster.create("a").await;
    let (head, group) = (writer.head.clone(), client.group_of(writer.name()));
    never(client.append(group, writer.boot())).await;
    never(client.list(1 - group, None, 1)).await;
    assert_eq!(cluster.head(&writer).await, head);
}

#[tokio::test(start_paused = true)]
async fn of_two_revocations_that_count_on_each_others_host_one_is_turned_away() {
    let cluster = Cluster::with(3, 2, |_| ()).await;
    let admin = cluster.connect(Role::Administrator, "admin", Default::default());
    let [a, b] = ["a", "b"].map(|host| cluster.revocation(Role::Administrator, host));
    let both = async { tokio::join!(admin.revoke_after(&a, [].into()), admin.revoke_after(&b, [].into())) };
    let (first, second) = soon(both).await;
    assert_ne!(first.unwrap(), second.unwrap());
    sleep(seconds(2)).await;
    let revoked = admin.revoked().borrow().clone();
    assert_eq!(revoked.len(), 1);
    for order in [a, b] {
        assert_eq!(soon(admin.revoke_after(&order, revoked.clone())).await, Ok(true));
    }
}

fn attended(client: &Client) -> Vec<usize> {
    (0..client.groups()).filter(|&group| client.attends(group)).collect()
}

#[tokio::test(start_paused = true)]
async fn an_idle_hosts_traffic_does_not_grow_with_the_hosts_and_hardly_with_the_groups() {
    let mut costs = Vec::new();
    for (groups, others) in [(2, 1), (2, 40), (8, 40)] {
        let cluster = Cluster::with(3, groups, |_| ()).await;
        let _others: Vec<_> = (0..others).map(|it| cluster.host(&format!("other-{it}"), it + 2)).collect();
        let mut names = (0..).map(|number| format!("t{number}"));
        let name = names.find(|name| cluster.layout.group_of(&name.parse().unwrap()) == 1).unwrap();
        let (mut writer, (owner, client)) = (cluster.create(&name).await, cluster.host("mine", 1));
        cluster
            .publish(
                &writer.clone(),
                [writer.fence(FenceKind::Boot, |it| it.mirrors = vec![owner.host.clone()])],
            )
            .await;
        for group in 0..groups {
            soon(client.heads_of(group, &owner.host)).await;
        }
        sleep(seconds(15)).await;
        assert_eq!((attended(&client), client.hosts().await.len()), (vec![0, 1], usize::from(others) + 1));
        let before = cluster.net.bytes_of("mine");
        for _ in 0..10 {
            sleep(seconds(1)).await;
            client.hosts().await;
        }
        costs.push(cluster.net.bytes_of("mine") - before);
        assert!(cluster.client.silence(1, &[owner.run]).await[0] <= millis(150));
        cluster.publish(&writer.clone(), [writer.fence(FenceKind::Tombstone, |_| ())]).await;
        until(|| attended(&client) == [0]).await;
    }
    assert!(costs[1] <= costs[0] * 21 / 20, "{costs:?}");
    // Six groups that it watches cost less than one of the two that it attends.
    assert!(costs[2] - costs[1] < costs[1] / 2, "{costs:?}");
}

#[tokio::test(start_paused = true)]
async fn a_host_finds_a_group_that_moved_whole_while_it_had_no_link_to_it() {
    let mut cluster = Cluster::laid_out(6, 2, 3, |_| ()).await;
    let (_, sleeper) = cluster.host("sleeper", 1);
    for member in 3..6 {
        cluster.wipe(member);
        let config = &mut cluster.members[member].config;
        config.listen = format!("elsewhere-{member}:1");
        config.advertise = Some(config.listen.clone());
        config.via.insert("ledger-3".to_owned(), "elsewhere-3:1".to_owned());
        cluster.start(member).await;
        cluster.settled().await;
    }
    let began = Instant::now();
    assert_eq!((attended(&sleeper), soon(sleeper.list(1, None, 1)).await), (vec![0], vec![]));
    assert!(began.elapsed() < seconds(1));
}

/// B1020.
#[tokio::test(start_paused = true)]
async fn a_resumption_that_was_held_up_undoes_no_later_drain() {
    let (cluster, host) = (Cluster::new().await, &"host".parse().unwrap());
    let client = &cluster.client;
    // The second drain finds the host drained, and must count all the same.
    for _ in 0..2 {
        let turn = soon(client.host_book()).await.drain_turn(host);
        assert_eq!(soon(client.set_draining_in(host, true, turn)).await, Ok(true));
        assert_eq!(soon(client.set_draining_in(host, false, turn)).await, Ok(false));
        assert_eq!(soon(client.set_draining_in(host, true, turn)).await, Ok(true), "a resend");
    }
    soon(client.hosts()).await;
    assert!(client.is_draining(host));
    let turn = soon(client.host_book()).await.drain_turn(host);
    assert_eq!(soon(client.set_draining_in(host, false, turn)).await, Ok(true));
    soon(client.hosts()).await;
    assert!(!client.is_draining(host));
}
