//! Anchors that a majority has witnessed, and that the leader has never had.

use futures::TryStreamExt;
use keelbox_chain::{FenceKind, Record, Rejection};
use keelbox_ledger::{HOSTS_WAIT, Writer};
use keelbox_ledger_client::{Client, ClientConfig, LedgerTime, Outcome, Reading, ReplicaState, Verdict};
use keelbox_machine::{
    memory::Loss,
    planted::{Bug, plant},
};
use keelbox_seal::Role;
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, millis, rejected, seconds, soon, until, with_trails},
    net::true_time,
    tended::Tended,
};

const PUBLISHED: Outcome = Outcome::Verdict(Verdict::Published);

/// A tenant's owner, which cannot reach some of the replicas.
pub struct Owner {
    pub writer: Writer,
    pipe: Tended<()>,
    _client: Client,
}

impl Owner {
    async fn cut_off_from(cluster: &Cluster, members: &[usize]) -> Self {
        let writer = cluster.create("a").await;
        members.iter().for_each(|&member| cluster.net.cut("owner", &cluster.members[member].name));
        let client = cluster.owner_at("owner");
        sleep(millis(200)).await;
        Self { writer, pipe: Tended::new(&client), _client: client }
    }

    fn send(&mut self, anchor: Record) {
        self.pipe.lock().append(0, anchor, ());
        self.pipe.lock().flush();
    }

    /// The next outcome, if it comes at once.
    async fn outcome(&mut self) -> Option<Outcome> {
        let mut outcomes = Vec::new();
        timeout(millis(5), self.pipe.recv(&mut outcomes)).await.ok()?;
        outcomes.pop().map(|((), outcome)| outcome)
    }

    async fn write(&mut self) -> Option<Outcome> {
        let anchor = self.writer.anchor();
        self.send(anchor);
        self.outcome().await
    }

    async fn confirm(&mut self) -> Option<Outcome> {
        self.pipe.lock().confirm(0, self.writer.head.tenant(), self.writer.head.generation(), ());
        self.pipe.lock().flush();
        self.outcome().await
    }
}

/// An owner with three acknowledged anchors that only the followers have, and its chain as the leader knows it.
pub async fn behind_the_leaders_back(cluster: &Cluster) -> (Owner, Writer) {
    let mut owner = Owner::cut_off_from(cluster, &[cluster.leader(0).unwrap()]).await;
    let known = owner.writer.clone();
    for _ in 0..3 {
        assert_eq!(owner.write().await, Some(PUBLISHED));
    }
    (owner, known)
}

/// Whether a fence that leaves out the acknowledged anchors is turned away.
async fn a_stale_fence_fails(replicas: usize, kind: FenceKind) -> bool {
    let cluster = Cluster::with(replicas, 1, |_| ()).await;
    let (mut owner, mut stale) = behind_the_leaders_back(&cluster).await;
    let verdict = soon(cluster.client.append(0, stale.fence(kind, |_| ()))).await;
    if verdict == Verdict::Published {
        return false;
    }
    assert_eq!(verdict, rejected(&owner.writer, Rejection::SlotTaken));
    // It has evicted nobody.
    sleep(millis(50)).await;
    assert_eq!(owner.write().await, Some(PUBLISHED));
    true
}

#[tokio::test(start_paused = true)]
async fn no_fence_passes_a_witnessed_anchor() {
    for (replicas, kind) in [(3, FenceKind::Boot), (3, FenceKind::Tombstone), (5, FenceKind::Boot)] {
        assert!(a_stale_fence_fails(replicas, kind).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_asked_only_itself_would_let_one_pass() {
    plant(Some(Bug::OneWitnessCloses));
    assert!(!a_stale_fence_fails(3, FenceKind::Boot).await);
}

#[tokio::test(start_paused = true)]
async fn a_bar_takes_in_the_witnessed_anchors_and_stops_the_next() {
    let cluster = Cluster::new().await;
    let (mut owner, known) = behind_the_leaders_back(&cluster).await;
    let barred = soon(cluster.client.bar(0, known.head.tenant(), known.head.generation())).await;
    assert_eq!(barred, Ok(Some(owner.writer.head.clone())));
    assert_eq!(owner.write().await, None);
    sleep(seconds(5)).await;
    assert_eq!(Ok(Some(cluster.head(&known).await)), barred);
}

#[tokio::test(start_paused = true)]
async fn a_fenced_owner_gets_nothing_from_witnesses_that_have_yet_to_apply_the_fence() {
    let cluster = Cluster::new().await;
    let mut owner = Owner::cut_off_from(&cluster, &[cluster.leader(0).unwrap()]).await;
    assert_eq!(owner.confirm().await, Some(Outcome::Confirmed(true)));
    let mut successor = owner.writer.clone();
    cluster.publish(&owner.writer, [successor.boot()]).await;
    assert_eq!((owner.confirm().await, owner.write().await), (None, None));
}

/// Whether a read by name, and then a listing, each have all that was acknowledged before it.
async fn heads_are_current() -> [bool; 2] {
    let cluster = Cluster::new().await;
    let (mut owner, known) = behind_the_leaders_back(&cluster).await;
    let by_name = cluster.head(&known).await == owner.writer.head;
    assert_eq!(owner.write().await, Some(PUBLISHED));
    [by_name, soon(cluster.client.list(0, None, 10)).await == [owner.writer.head]]
}

#[tokio::test(start_paused = true)]
async fn a_head_has_every_acknowledged_anchor() {
    assert_eq!(heads_are_current().await, [true; 2]);
    plant(Some(Bug::HeadReadCollectsNothing));
    assert_eq!(heads_are_current().await, [false; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_audit_finds_a_receipt_from_the_moment_of_its_reply() {
    for (replicas, kills_the_leader) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut cluster = Cluster::with(replicas, 1, |_| ()).await;
        let leader = cluster.leader(0).unwrap();
        let mut owner = Owner::cut_off_from(&cluster, &[leader]).await;
        let name = keelbox_seal::Peer::auditor(&owner.writer.head).name;
        let auditor = cluster.connect(Role::Auditor, &name, ClientConfig::default());
        let mut receipts = vec![owner.writer.head.last.clone()];
        for step in 0..20 {
            assert_eq!(owner.write().await, Some(PUBLISHED));
            receipts.push(owner.writer.head.last.clone());
            if kills_the_leader && step == 10 {
                cluster.wipe(leader);
            }
            let head = soon(auditor.head(owner.writer.name())).await.unwrap();
            assert_eq!(with_trails(&auditor, &head).await, receipts);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_close_that_cannot_finish_holds_up_no_other_tenant_on_its_link() {
    let mut cluster = Cluster::new().await;
    let (mut closing, writer) = (cluster.create("a").await, cluster.create("b").await);
    let mut neighbour = Owner { writer, pipe: Tended::new(&cluster.client), _client: cluster.client.clone() };
    // Two replicas follow the leader, but cannot ask it what is committed. So they never answer a close.
    (0..3).for_each(|member| cluster.kill(member));
    cluster.start_all().await;
    for member in [1, 2] {
        while cluster.status(member, 0).state == ReplicaState::Starting {
            sleep(millis(1)).await;
        }
    }
    [1, 2].into_iter().for_each(|member| cluster.net.hold_dialled_by(&cluster.members[member].name));
    let fence = tokio::spawn(cluster.client.append(0, closing.boot()));
    sleep(HOSTS_WAIT + seconds(2)).await;
    assert_eq!([0, 1, 2].map(|member| cluster.metric(member, "witnessing")), [1.0, 0.0, 0.0]);

    let (tenant, generation) = (neighbour.writer.head.tenant(), neighbour.writer.head.generation());
    for _ in 0..100 {
        assert_eq!(neighbour.write().await, Some(PUBLISHED));
        assert_eq!(neighbour.confirm().await, Some(Outcome::Confirmed(true)));
        neighbour.pipe.lock().append_by(0, neighbour.writer.anchor(), LedgerTime::MAX, ());
        neighbour.pipe.lock().flush();
        assert_eq!(neighbour.outcome().await, Some(PUBLISHED));
        neighbour.pipe.lock().confirm(0, tenant, generation, ());
        neighbour.pipe.lock().flush();
        assert_eq!(neighbour.outcome().await, Some(Outcome::Confirmed(true)));
        sleep(millis(50)).await;
    }
    assert!(!fence.is_finished());
    cluster.net.heal();
    assert_eq!(soon(fence).await.unwrap(), Verdict::Published);
}

#[tokio::test(start_paused = true)]
async fn a_close_that_cannot_be_committed_holds_up_no_other_tenants_witnesses() {
    let cluster = Cluster::new().await;
    let (mut closing, writer) = (cluster.create("a").await, cluster.create("b").await);
    let mut neighbour = Owner { writer, pipe: Tended::new(&cluster.client), _client: cluster.client.clone() };
    sleep(millis(200)).await;
    assert_eq!(neighbour.write().await, Some(PUBLISHED));
    (0..3).for_each(|member| cluster.isolate(member));
    let fence = tokio::spawn(cluster.client.append(0, closing.boot()));
    for _ in 0..100 {
        sleep(millis(50)).await;
        assert_eq!(neighbour.write().await, Some(PUBLISHED));
        assert_eq!(neighbour.confirm().await, Some(Outcome::Confirmed(true)));
    }
    assert!(!fence.is_finished());
    cluster.net.heal();
    assert_eq!(soon(fence).await.unwrap(), Verdict::Published);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_the_leader_never_got_reaches_the_log_unasked() {
    let cluster = Cluster::new().await;
    let (owner, _) = behind_the_leaders_back(&cluster).await;
    drop(owner);
    sleep(seconds(2)).await;
    assert_eq!([0, 1, 2].map(|member| cluster.metric(member, "unapplied_anchors")), [0.0; 3]);
}

#[tokio::test(start_paused = true)]
async fn writes_go_on_with_no_leader_but_one_witness_is_not_enough() {
    let mut cluster = Cluster::new().await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    let [leader, second, third] = cluster.roles();
    cluster.cut(second, third);
    cluster.kill(leader);
    for _ in 0..100 {
        sleep(millis(10)).await;
        assert_eq!(
            (owner.write().await, owner.confirm().await),
            (Some(PUBLISHED), Some(Outcome::Confirmed(true)))
        );
    }
    let acknowledged = owner.writer.head.clone();
    cluster.net.cut("owner", &cluster.members[second].name);
    assert_eq!((owner.write().await, cluster.leader(0)), (None, None));
    cluster.net.heal();
    assert!(cluster.head(&owner.writer).await.slot() >= acknowledged.slot());
}

#[tokio::test(start_paused = true)]
async fn what_late_witnesses_decide_is_not_kept_for_the_next_leader() {
    let cluster = Cluster::new().await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    (0..3).for_each(|member| cluster.isolate(member));
    sleep(seconds(3)).await;
    cluster.members.iter().for_each(|member| cluster.net.hold("owner", &member.name));
    owner.pipe.lock().append(0, owner.writer.anchor(), ());
    owner.pipe.lock().flush();
    sleep(millis(300)).await;
    cluster.members.iter().for_each(|member| cluster.net.mend("owner", &member.name));
    assert_eq!(soon(owner.pipe.recv_timed()).await[0].1, PUBLISHED);
    sleep(seconds(1)).await;
    let batches = || [0, 1, 2].map(|member| cluster.metric(member, "batches_total"));
    let before = batches();
    cluster.net.heal();
    sleep(seconds(5)).await;
    assert_eq!(batches(), before);
    assert_eq!(cluster.head(&owner.writer).await, owner.writer.head);
}

#[tokio::test(start_paused = true)]
async fn witnesses_tell_the_time_and_pass_an_anchor_that_has_a_deadline_with_no_leader() {
    let cluster = Cluster::new().await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    (0..3).for_each(|member| cluster.isolate(member));
    sleep(millis(300)).await;
    let (tenant, generation) = (owner.writer.head.tenant(), owner.writer.head.generation());
    let now = LedgerTime::ZERO + true_time();
    owner.pipe.lock().confirm(0, tenant, generation, ());
    owner.pipe.lock().append_by(0, owner.writer.anchor(), now + millis(1), ());
    owner.pipe.lock().flush();
    let time = Reading { earliest: now, latest: now };
    assert_eq!(
        soon(owner.pipe.recv_timed()).await,
        [Outcome::Confirmed(true), PUBLISHED].map(|it| ((), it, time))
    );
}

/// One follower keeps an anchor in time, and the owner reaches the others only after its deadline. Returns the verdict,
/// and whether the chain holds the anchor in the end.
async fn late_at_all_but_one(is_kept: bool) -> (Outcome, bool) {
    let cluster = Cluster::new().await;
    let [leader, keeper, third] = cluster.roles();
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    // A new start takes the horizon as said.
    sleep(seconds(1)).await;
    let (anchor, deadline) = (owner.writer.anchor(), LedgerTime::ZERO + true_time() + millis(50));
    cluster.isolate(keeper);
    for member in [leader, third].into_iter().chain((!is_kept).then_some(keeper)) {
        cluster.net.hold("owner", &cluster.members[member].name);
    }
    owner.pipe.lock().append_by(0, anchor.clone(), deadline, ());
    owner.pipe.lock().flush();
    sleep(millis(60)).await;
    assert_eq!(cluster.metric(keeper, "witnessed_total"), f64::from(is_kept));
    cluster.net.heal();
    cluster.isolate(keeper);
    let ((), outcome, _) = soon(owner.pipe.recv_timed()).await.remove(0);
    cluster.net.heal();
    cluster.isolate(third);
    sleep(seconds(5)).await;
    (outcome, cluster.head(&owner.writer).await.last == anchor)
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_is_called_late_never_lands_though_a_witness_has_kept_it() {
    let is_late =
        |outcome| matches!(outcome, Outcome::Verdict(Verdict::Rejected { why: Rejection::Late, .. }));
    for (bug, is_kept, lands) in
        [(None, false, false), (None, true, false), (Some(Bug::LateIsFinal), true, true)]
    {
        plant(bug);
        let (outcome, has_landed) = late_at_all_but_one(is_kept).await;
        plant(None);
        assert_eq!((is_late(outcome), has_landed), (true, lands), "{bug:?}, kept: {is_kept}");
    }
}

/// The followers witness anchors and lose power at once, with the leader. Returns whether the anchors survive.
async fn survives_a_power_cut(is_wiped: bool) -> bool {
    let mut cluster = Cluster::new().await;
    let [_, second, _] = cluster.roles();
    let mut owner = Owner::cut_off_from(&cluster, &[cluster.leader(0).unwrap()]).await;
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(2));
    assert_eq!(owner.write().await, Some(PUBLISHED));
    let Owner { writer, .. } = owner;
    cluster.net.cut("owner", &cluster.members[second].name);
    for member in 0..3 {
        if is_wiped && member == second { cluster.wipe(member) } else { cluster.cut_power(member, Loss::All) }
    }
    cluster.start_all().await;
    cluster.head(&writer).await == writer.head
}

#[tokio::test(start_paused = true)]
async fn witnessed_anchors_survive_a_power_cut_and_a_lost_disk() {
    assert!(survives_a_power_cut(false).await && survives_a_power_cut(true).await);
    plant(Some(Bug::WitnessAnswersBeforeSync));
    assert!(!survives_a_power_cut(false).await);
}

/// One witness is replaced by an empty one, and the other then goes down.
async fn survives_its_witnesses() -> bool {
    let mut cluster = Cluster::new().await;
    let [_, second, third] = cluster.roles();
    let (Owner { writer, .. }, _) = behind_the_leaders_back(&cluster).await;
    cluster.net.cut("owner", &cluster.members[second].name);
    cluster.wipe(second);
    cluster.start(second).await;
    until(|| cluster.metric(second, "witnessing") == 1.0).await;
    cluster.kill(third);
    cluster.head(&writer).await == writer.head
}

#[tokio::test(start_paused = true)]
async fn a_replacement_takes_over_what_its_predecessor_witnessed() {
    assert!(survives_its_witnesses().await);
    plant(Some(Bug::StartTakesNoAnchors));
    assert!(!survives_its_witnesses().await);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_stands_for_one_that_nobody_heard_even_after_a_power_cut() {
    let mut cluster = Cluster::new().await;
    let mut owner = Owner::cut_off_from(&cluster, &[cluster.leader(0).unwrap()]).await;
    let [missing, early] = [(); 2].map(|()| owner.writer.anchor());
    owner.send(early);
    assert_eq!(owner.outcome().await, Some(PUBLISHED));
    let Owner { mut writer, .. } = owner;
    (0..3).for_each(|member| cluster.cut_power(member, Loss::All));
    cluster.start_all().await;
    assert_eq!(cluster.head(&writer).await, writer.head);
    // Its generation is the head's, then one that the head's fence names, and at last one that only older fences do.
    for _ in 0..7 {
        let records = [missing.clone(), writer.boot()];
        cluster.publish(&writer, records).await;
    }
}

/// The leader lacks witnessed anchors that nobody will send again, as after it has answered them `Full`.
#[tokio::test(start_paused = true)]
async fn the_leader_rejects_no_anchor_for_a_gap() {
    let cluster = Cluster::new().await;
    let (Owner { mut writer, .. }, _) = behind_the_leaders_back(&cluster).await;
    let [next, _never_sent, ahead] = [(); 3].map(|()| writer.anchor());
    cluster.publish(&writer, [next, ahead]).await;
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn every_witnessed_anchor_stays_locked_through_power_cuts_and_a_lost_disk_and_then_expires() {
    let mut cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(120)).await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    let mut chain = vec![owner.writer.head.last.clone()];
    for loss in [Loss::All, Loss::Random, Loss::Random, Loss::All] {
        until(|| (0..3).all(|member| cluster.metric(member, "witnessing") == 1.0)).await;
        sleep(HOSTS_WAIT + seconds(2)).await;
        for _ in 0..500 {
            assert_eq!(owner.write().await, Some(PUBLISHED));
            chain.push(owner.writer.head.last.clone());
            sleep(millis(3)).await;
        }
        (0..3).for_each(|member| cluster.cut_power(member, loss));
        cluster.start_all().await;
    }
    cluster.settled().await;
    cluster.wipe(1);
    cluster.start(1).await;
    sleep(seconds(80)).await;
    assert!(cluster.history(&owner.writer).await.len() < 50, "the log takes only heads");
    assert!(with_trails(&cluster.client, &owner.writer.head).await == chain);
    sleep(seconds(120)).await;
    let head = owner.writer.head;
    assert_eq!(with_trails(&cluster.client, &head).await, [head.fence, head.last]);
}

/// Some anchors are in files of the trails, and the last are still in memory.
#[tokio::test(start_paused = true)]
async fn every_anchor_stays_locked_for_its_time_though_the_replicas_are_emptied_in_turn() {
    let mut cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(100)).await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    let mut chain = vec![owner.writer.head.last.clone()];
    for pause in [seconds(15), millis(0)] {
        for _ in 0..200 {
            assert_eq!(owner.write().await, Some(PUBLISHED));
            chain.push(owner.writer.head.last.clone());
        }
        sleep(pause).await;
    }
    let mut copies = Vec::new();
    for member in [0, 1, 2, 0, 1, 2] {
        cluster.wipe(member);
        *cluster.members[member].threads.delay.lock() = millis(20);
        cluster.start(member).await;
        until(|| cluster.status(member, 0).state == ReplicaState::Follower).await;
        let status = cluster.client.group_status(0).await;
        let objection = status.may_stop(&[&cluster.members[(member + 1) % 3].name]).unwrap_err();
        assert!(objection.contains("still copying"), "{objection}");
        cluster.cut_power(member, Loss::All);
        cluster.start(member).await;
        cluster.settled().await;
        copies.push(cluster.files(member, "copy").len());
    }
    assert!(copies[3] == copies[5], "copies of copies multiply: {copies:?}");
    let head = owner.writer.head;
    assert!(with_trails(&cluster.client, &head).await == chain);
    let vouched_for: Vec<_> = soon(cluster.client.trail(&head, 0).try_concat()).await.unwrap();
    assert!(vouched_for.is_empty(), "a copy passes for a witness's word");
    sleep(seconds(130)).await;
    assert_eq!(with_trails(&cluster.client, &head).await, [head.fence, head.last]);
    assert!((0..3).all(|member| cluster.files(member, "copy").is_empty()));
}

/// B1970. The copying used to take two calls and two jobs for each part, however small.
#[tokio::test(start_paused = true)]
async fn a_replacement_copies_many_small_parts_in_few_turns() {
    let mut cluster = Cluster::with(3, 1, |config| config.volume_bytes = 4 << 10).await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    while cluster.files(1, "trail").len() < 200 {
        assert_eq!(owner.write().await, Some(PUBLISHED));
    }
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(50));
    cluster.wipe(0);
    cluster.start(0).await;
    until(|| !cluster.files(0, "lacks-trail").is_empty()).await;
    sleep(seconds(5)).await;
    assert!(cluster.files(0, "lacks-trail").is_empty(), "{} copies", cluster.files(0, "copy").len());
    assert!(cluster.files(0, "copy").len() >= 200);
}

/// B1971.
#[tokio::test(start_paused = true)]
async fn two_replacements_in_five_do_not_take_each_other_for_a_whole_trail() {
    let mut cluster = Cluster::with(5, 1, |_| ()).await;
    // The leader is the last to be asked, and is the only witness that keeps its disk.
    let [leader, first, second] = cluster.roles();
    let mut owner = Owner::cut_off_from(&cluster, &[(leader + 3) % 5, (leader + 4) % 5]).await;
    let mut anchors = Vec::new();
    for _ in 0..50 {
        assert_eq!(owner.write().await, Some(PUBLISHED));
        anchors.push(owner.writer.head.last.clone());
    }
    sleep(seconds(3)).await;
    for member in [first, second] {
        cluster.wipe(member);
        *cluster.members[member].threads.delay.lock() = millis(50);
    }
    cluster.start_all().await;
    cluster.settled().await;
    for member in [first, second] {
        let copies = cluster.client.copied_trails(&owner.writer.head, member);
        let copied: Vec<_> = soon(copies.try_concat()).await.unwrap();
        assert_eq!(anchors.iter().filter(|it| !copied.contains(it)).count(), 0, "member {member}");
    }
}

/// B1940.
#[tokio::test(start_paused = true)]
async fn a_replacement_with_no_room_for_copies_holds_up_its_peers_only_while_the_lost_anchors_are_locked() {
    let mut cluster = Cluster::with(3, 1, |config| config.retention.anchors = seconds(40)).await;
    let mut owner = Owner::cut_off_from(&cluster, &[]).await;
    let mut write_for = async |time: u64| {
        for _ in 0..time * 20 {
            assert_eq!(owner.write().await, Some(PUBLISHED));
            sleep(millis(50)).await;
        }
    };
    write_for(50).await;
    let [_, member, other] = cluster.roles();
    let used_bytes = cluster.members[member].disk.used_bytes();
    cluster.wipe(member);
    cluster.members[member].disk.set_capacity(Some(used_bytes / 2));
    cluster.start(member).await;
    for (time, is_copying) in [(35, true), (25, false)] {
        write_for(time).await;
        let objection = cluster.client.group_status(0).await.may_stop(&[&cluster.members[other].name]);
        assert_eq!(objection.as_ref().is_err_and(|it| it.contains("copying")), is_copying, "{objection:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_read_does_not_wait_for_another_hosts_fence() {
    let cluster = Cluster::new().await;
    let (mut fenced, read) = (cluster.create("a").await, cluster.create("b").await);
    let reader = cluster.connect(Role::Enclave, "reader", ClientConfig::default());
    soon(reader.head(read.name())).await;
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(20));
    let fence = tokio::spawn(cluster.client.append(0, fenced.boot()));
    sleep(millis(30)).await;
    assert_eq!(soon(reader.head(read.name())).await, Some(read.head));
    sleep(millis(5)).await;
    assert!(!fence.is_finished());
    assert_eq!(soon(fence).await.unwrap(), Verdict::Published);
}

#[tokio::test(start_paused = true)]
async fn an_anchor_reaches_each_replica_once_and_one_that_misses_it_still_follows() {
    const ANCHORS: usize = 2000;
    let cluster = Cluster::with(3, 1, |config| config.volume_bytes = 32 << 20).await;
    let [_, second, third] = cluster.roles();
    let mut owner = Owner::cut_off_from(&cluster, &[third]).await;
    assert_eq!(owner.write().await, Some(PUBLISHED));
    let bytes = |member: usize| cluster.net.bytes_of(&cluster.members[member].name);
    let (before, mut whole) = (bytes(second), 0);
    for _ in 0..ANCHORS / 50 {
        for _ in 0..50 {
            let anchor = owner.writer.anchor();
            whole += anchor.bytes().len();
            owner.pipe.lock().append(0, anchor, ());
        }
        owner.pipe.lock().flush();
        assert_eq!(owner.outcome().await, Some(PUBLISHED));
        sleep(millis(5)).await;
    }
    sleep(millis(100)).await;
    let got = bytes(second) - before;
    assert!(got < whole * 11 / 10, "{got} bytes for anchors of {whole}");
    cluster.settled().await;
    assert_eq!(cluster.history(&owner.writer).await.last(), Some(&owner.writer.head.last));
}
