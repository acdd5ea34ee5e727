//! Anchors that are published before they are durable, and the cargo that the ledger keeps for them.

use bytes::Bytes;
use futures::future::join_all;
use keelbox_chain::{FenceKind, Rejection, Slot};
use keelbox_ledger::Writer;
use keelbox_ledger_client::{
    ClientConfig, MAX_HOST_CARGO, MAX_RIDING_SLOTS, MAX_TENANT_CARGO, Outcome, Rider, Verdict,
};
use keelbox_machine::{
    memory::Loss,
    planted::{Bug, plant},
};
use keelbox_seal::Role;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, millis, never, rejected, seconds, soon, until},
    tended::Tended,
};

/// One host's pipe.
struct Host(Tended<()>);

/// A tenant's owner, and the parcels that it has no word for.
struct Owner {
    writer: Writer,
    cargo: Vec<Bytes>,
}

impl Host {
    async fn new(cluster: &Cluster, name: &str) -> Self {
        let pipe = Tended::new(&cluster.owner_at(name));
        sleep(millis(200)).await;
        Self(pipe)
    }

    async fn adopt(&mut self, cluster: &Cluster, name: &str) -> Owner {
        let mut owner = Owner { writer: cluster.create(name).await, cargo: Vec::new() };
        sleep(millis(200)).await;
        self.bare(&mut owner);
        self.published(1).await;
        owner
    }

    fn bare(&self, owner: &mut Owner) {
        owner.cargo.clear();
        self.0.lock().append(0, owner.writer.anchor(), ());
        self.0.lock().flush();
    }

    fn ride(&self, owner: &mut Owner, bytes: usize) {
        let word = Slot(owner.writer.head.slot().0 - owner.cargo.len() as u64);
        let anchor = owner.writer.anchor();
        let parcel = Bytes::from_iter(anchor.hash().0.into_iter().map(|it| !it).cycle().take(bytes));
        owner.cargo.push(parcel.clone());
        self.0.lock().ride(0, Rider { anchor, parcel, word, deadline: None }, ());
        self.0.lock().flush();
    }

    /// The oldest `count` riders have become durable.
    fn durable(&self, owner: &mut Owner, count: usize) {
        owner.cargo.drain(..count);
        let head = &owner.writer.head;
        self.0.lock().durable(
            head.tenant(),
            head.generation(),
            Slot(head.slot().0 - owner.cargo.len() as u64),
        );
    }

    fn may_ride(&self, owner: &Owner, bytes: usize) -> bool {
        self.0.lock().may_ride(0, owner.writer.head.tenant(), bytes).is_ok()
    }

    async fn outcomes(&mut self, count: usize) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        while outcomes.len() < count {
            soon(self.0.recv(&mut outcomes)).await;
        }
        outcomes.into_iter().map(|it| it.1).collect()
    }

    async fn published(&mut self, count: usize) {
        assert_eq!(self.outcomes(count).await, vec![Outcome::Verdict(Verdict::Published); count]);
    }

    async fn publish_riders(&mut self, owner: &mut Owner, count: usize) {
        for _ in 0..count {
            self.ride(owner, 500);
            self.published(1).await;
        }
    }
}

impl Owner {
    async fn is_as_in(&self, cluster: &Cluster) -> bool {
        let found = soon(cluster.client.head_with_cargo(self.writer.name())).await;
        let cargo_of = |tenant| soon(cluster.client.cargo_of(self.writer.name(), tenant));
        assert!(cargo_of(keelbox_chain::TenantId([7; 16])).await.is_empty());
        found == Some((self.writer.head.clone(), self.cargo.clone()))
            && cargo_of(self.writer.head.tenant()).await == self.cargo
    }
}

async fn start() -> (Cluster, Host, Owner) {
    let cluster = Cluster::new().await;
    let mut host = Host::new(&cluster, "owner").await;
    let owner = host.adopt(&cluster, "a").await;
    (cluster, host, owner)
}

fn cut_off(cluster: &Cluster, member: usize) {
    cluster.net.cut("owner", &cluster.members[member].name);
}

fn kept_bytes(cluster: &Cluster) -> [usize; 3] {
    [0, 1, 2].map(|member| cluster.metric(member, "cargo_bytes") as usize)
}

#[tokio::test(start_paused = true)]
async fn cargo_is_kept_until_its_word_which_goes_with_a_rider_a_bare_anchor_or_alone() {
    let (cluster, mut host, mut owner) = start().await;
    host.publish_riders(&mut owner, 3).await;
    assert!(owner.is_as_in(&cluster).await);
    host.durable(&mut owner, 2);
    host.publish_riders(&mut owner, 1).await;
    assert!(owner.is_as_in(&cluster).await);
    host.bare(&mut owner);
    host.published(1).await;
    assert!(owner.is_as_in(&cluster).await);
    host.publish_riders(&mut owner, 2).await;
    assert!(owner.is_as_in(&cluster).await);

    // The word finds no link at first, and never one to the leader.
    let [_, second, third] = cluster.roles();
    (0..3).for_each(|member| cut_off(&cluster, member));
    host.durable(&mut owner, 2);
    sleep(seconds(5)).await;
    assert!(kept_bytes(&cluster).iter().all(|&bytes| bytes > 1000));
    [second, third].iter().for_each(|&it| cluster.net.mend("owner", &cluster.members[it].name));
    until(|| kept_bytes(&cluster) == [0; 3]).await;
    assert!(owner.is_as_in(&cluster).await);
}

#[tokio::test(start_paused = true)]
async fn fences_inherit_cargo_until_the_next_anchor_or_a_tombstone() {
    for is_deleted in [false, true] {
        let (mut cluster, mut host, mut owner) = start().await;
        host.publish_riders(&mut owner, 2).await;
        let mut heir = Owner { writer: owner.writer.clone(), cargo: owner.cargo.clone() };
        let fences = [(); 2].map(|()| heir.writer.boot());
        cluster.publish(&heir.writer, fences).await;
        host.durable(&mut owner, 2);
        // Enough for a snapshot.
        cluster.write(&mut cluster.create("b").await, 1000).await;
        sleep(seconds(3)).await;
        (0..3).for_each(|member| cluster.cut_power(member, Loss::All));
        cluster.start_all().await;
        assert!(heir.is_as_in(&cluster).await);
        let next =
            if is_deleted { heir.writer.fence(FenceKind::Tombstone, |_| ()) } else { heir.writer.anchor() };
        cluster.publish(&heir.writer, [next]).await;
        heir.cargo.clear();
        assert!(heir.is_as_in(&cluster).await);
        until(|| kept_bytes(&cluster) == [0; 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_enclaves_read_cargo_and_no_history_has_it() {
    let (cluster, mut host, mut owner) = start().await;
    host.publish_riders(&mut owner, 1).await;
    assert!(owner.is_as_in(&cluster).await);
    for role in [Role::Administrator, Role::Archiver, Role::Auditor] {
        let client = cluster.connect(role, "a", ClientConfig::default());
        never(client.head_with_cargo(owner.writer.name())).await;
        never(client.cargo_of(owner.writer.name(), owner.writer.head.tenant())).await;
    }
    host.publish_riders(&mut owner, 200).await;
    cluster.write(&mut cluster.create("b").await, 1000).await;
    sleep(seconds(3)).await;
    for (kind, has_it) in [("snapshot", true), ("trail", false), ("anchors", false)] {
        let (files, mut found) = (cluster.files(0, kind), false);
        for file in &files {
            let search =
                |bytes: &mut Vec<u8>| found |= bytes.windows(32).any(|it| *it == owner.cargo[0][..32]);
            cluster.members[0].disk.copy().tamper(file, search).unwrap();
        }
        assert!(!files.is_empty() && found == has_it, "{kind}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_link_gets_all_the_cargo_with_no_leader() {
    let (mut cluster, mut host, mut owner) = start().await;
    let [leader, second, third] = cluster.roles();
    (0..3).for_each(|member| cluster.isolate(member));
    cut_off(&cluster, third);
    host.publish_riders(&mut owner, 2).await;
    cluster.net.mend("owner", &cluster.members[third].name);
    sleep(seconds(10)).await;
    cluster.wipe(second);
    host.publish_riders(&mut owner, 1).await;
    sleep(millis(10)).await;
    assert_eq!(cluster.metric(third, "cargo_bytes"), cluster.metric(leader, "cargo_bytes"));
    assert_eq!(cluster.metric(third, "unwitnessed_total"), 0.0);
}

#[tokio::test(start_paused = true)]
async fn riders_that_meet_a_close_are_sent_again_with_all_their_cargo() {
    let (cluster, mut host, mut owner) = start().await;
    let mut stale = owner.writer.clone();
    host.publish_riders(&mut owner, 1).await;
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(20));
    let fence = tokio::spawn(cluster.client.append(0, stale.boot()));
    for _ in 0..30 {
        host.ride(&mut owner, 100);
        sleep(millis(10)).await;
    }
    host.published(30).await;
    assert!(cluster.metric(0, "unwitnessed_total") > 0.0 && fence.await.unwrap() != Verdict::Published);
    assert!(owner.is_as_in(&cluster).await);
}

/// The witnesses decline a rider for which they are short of cargo. Gives whether it lands only once it is durable.
async fn a_declined_rider_waits_for_its_word(is_first: bool) -> bool {
    let (cluster, mut host, mut owner) = start().await;
    if is_first {
        let fence = owner.writer.boot();
        cluster.publish(&owner.writer, [fence]).await;
    }
    let before = owner.writer.head.clone();
    if !is_first {
        owner.writer.anchor();
        owner.cargo.push(Bytes::new());
    }
    host.ride(&mut owner, 100);
    sleep(seconds(10)).await;
    if cluster.head(&owner.writer).await != before {
        return false;
    }
    let all = owner.cargo.len();
    host.durable(&mut owner, all);
    host.published(1).await;
    owner.is_as_in(&cluster).await
}

#[tokio::test(start_paused = true)]
async fn a_rider_that_is_first_or_short_of_cargo_is_published_only_when_durable() {
    assert!(
        a_declined_rider_waits_for_its_word(false).await && a_declined_rider_waits_for_its_word(true).await
    );
    for bug in [Bug::RiderSkipsCargo, Bug::LeaderGetsItEarly, Bug::FirstAnchorRides] {
        plant(Some(bug));
        assert!(!a_declined_rider_waits_for_its_word(bug == Bug::FirstAnchorRides).await, "{bug:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rider_learns_without_a_word_that_its_generation_has_ended() {
    for why in [Rejection::SlotTaken, Rejection::Barred] {
        let (cluster, mut host, mut owner) = start().await;
        host.publish_riders(&mut owner, 1).await;
        let mut heir = owner.writer.clone();
        if why == Rejection::Barred {
            soon(cluster.client.bar(0, heir.head.tenant(), heir.head.generation())).await.unwrap();
        } else {
            let fence = heir.boot();
            cluster.publish(&heir, [fence]).await;
        }
        host.ride(&mut owner, 100);
        assert_eq!(host.outcomes(1).await, [Outcome::Verdict(rejected(&heir, why))]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_of_one_takes_a_rider_only_when_it_is_durable() {
    let cluster = Cluster::with(1, 1, |_| ()).await;
    let mut host = Host::new(&cluster, "owner").await;
    let mut owner = host.adopt(&cluster, "a").await;
    assert!(!host.may_ride(&owner, 1));
    host.ride(&mut owner, 100);
    never(host.0.recv(&mut Vec::new())).await;
    host.durable(&mut owner, 1);
    host.published(1).await;
    assert!(owner.is_as_in(&cluster).await);
}

/// With no leader, riders fill the witnesses' files several times over.
async fn cargo_survives_laps_and_a_power_cut(riders: usize) -> bool {
    let (mut cluster, mut host, mut owner) = start().await;
    (0..3).for_each(|member| cluster.isolate(member));
    for _ in 0..riders {
        host.publish_riders(&mut owner, 1).await;
        sleep(millis(1)).await;
    }
    drop(host);
    for _ in 0..2 {
        (0..3).for_each(|member| cluster.cut_power(member, Loss::All));
        cluster.net.heal();
        cluster.start_all().await;
        sleep(millis(50)).await;
    }
    owner.is_as_in(&cluster).await
}

#[tokio::test(start_paused = true)]
async fn a_witness_file_can_be_read_alone() {
    for riders in [1, 46, 47, 48, 49, 95, 200] {
        assert!(cargo_survives_laps_and_a_power_cut(riders).await, "{riders}");
    }
    plant(Some(Bug::FileNeedsEarlierFile));
    assert!(!cargo_survives_laps_and_a_power_cut(200).await);
}

/// Only the followers have the riders. One is replaced by an empty one, and the other then goes down.
async fn cargo_survives_its_witnesses() -> bool {
    let (mut cluster, mut host, mut owner) = start().await;
    let [leader, second, third] = cluster.roles();
    cut_off(&cluster, leader);
    host.publish_riders(&mut owner, 3).await;
    drop(host);
    cluster.wipe(second);
    cluster.start(second).await;
    until(|| cluster.metric(second, "witnessing") == 1.0).await;
    cluster.kill(third);
    owner.is_as_in(&cluster).await
}

#[tokio::test(start_paused = true)]
async fn a_replacement_takes_cargo_over() {
    assert!(cargo_survives_its_witnesses().await);
    plant(Some(Bug::StartDropsCargo));
    assert!(!cargo_survives_its_witnesses().await);
}

#[tokio::test(start_paused = true)]
async fn a_collection_of_several_pages_misses_no_row() {
    let cluster = Cluster::with(3, 1, |config| config.volume_bytes = 32 << 20).await;
    let (mut host, mut owners) = (Host::new(&cluster, "owner").await, Vec::new());
    for number in 0..15 {
        owners.push(host.adopt(&cluster, &format!("t{number}")).await);
    }
    cut_off(&cluster, cluster.roles()[0]);
    let stale = Vec::from_iter(owners.iter().map(|owner| owner.writer.clone().boot()));
    owners.iter_mut().for_each(|owner| host.ride(owner, MAX_TENANT_CARGO / 2));
    host.published(owners.len()).await;
    let verdicts = soon(join_all(stale.into_iter().map(|fence| cluster.client.append(0, fence)))).await;
    for (verdict, owner) in verdicts.into_iter().zip(&owners) {
        assert_eq!(verdict, rejected(&owner.writer, Rejection::SlotTaken));
        assert!(owner.is_as_in(&cluster).await);
    }
}

#[tokio::test(start_paused = true)]
async fn cargo_is_bounded_for_a_tenant_a_host_and_a_group() {
    const PARCEL: usize = MAX_TENANT_CARGO - 4;
    let cluster = Cluster::with(3, 1, |config| config.volume_bytes = 32 << 20).await;
    let (mut host, mut loaded) = (Host::new(&cluster, "owner").await, Vec::new());
    let mut owner = host.adopt(&cluster, "a").await;
    assert!(host.may_ride(&owner, PARCEL) && !host.may_ride(&owner, PARCEL + 1));
    host.publish_riders(&mut owner, MAX_RIDING_SLOTS as usize).await;
    assert!(!host.may_ride(&owner, 1));
    host.durable(&mut owner, MAX_RIDING_SLOTS as usize);
    let mut other = Host::new(&cluster, "other").await;
    for number in 0..130 {
        loaded.push(other.adopt(&cluster, &format!("t{number}")).await);
    }

    // This host heeds no limit.
    for (number, owner) in loaded.iter_mut().enumerate() {
        assert_eq!(other.may_ride(owner, PARCEL), number < MAX_HOST_CARGO / MAX_TENANT_CARGO);
        other.ride(owner, PARCEL);
    }
    other.published(128).await;
    sleep(seconds(2)).await;
    assert_eq!(kept_bytes(&cluster), [32 << 20; 3]);
    assert!(!host.may_ride(&owner, 1) && loaded[127].is_as_in(&cluster).await);
    host.bare(&mut owner);
    host.published(1).await;

    loaded.iter_mut().for_each(|owner| other.durable(owner, 1));
    other.published(2).await;
    until(|| kept_bytes(&cluster) == [0; 3] && host.may_ride(&owner, 1)).await;
}
