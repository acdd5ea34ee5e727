//! One witness's links, as an enclave that keeps to the protocol or breaks it would use them.

use std::io;

use keelbox_chain::Record;
use keelbox_ledger::Writer;
use keelbox_ledger_client::{
    Claim, Claims, Greeting, Load, Outcome, Verdict,
    directory::service_of,
    witness_protocol::{
        MAX_CLAIMS, MAX_LINKS, MAX_PIPES, MAX_QUESTIONS, Question, Testified, WITNESS_SERVICE,
    },
};
use keelbox_machine::memory::Faults;
use keelbox_seal::{Peer, Role};
use keelbox_wire::{Receiver, Sender};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, millis, seconds, soon, until, with_trails},
    tended::Tended,
};

struct Asker {
    sender: Sender<Question>,
    receiver: Receiver<Testified>,
}

impl Asker {
    async fn dial(cluster: &Cluster, member: usize, peer: Peer) -> io::Result<Self> {
        let (to, service) = (&cluster.layout.replicas[member], service_of(WITNESS_SERVICE, 0));
        let link =
            cluster.node(peer).connect(&to.address, &Peer::new(Role::Ledger, &to.name), &service).await?;
        let (sender, receiver) = Greeting { landmarks: Vec::new(), run: None }.send(link).await?.split();
        // No question gets testimony before the witness has judged the greeting.
        sleep(millis(20)).await;
        Ok(Self { sender, receiver })
    }

    async fn new(cluster: &Cluster, member: usize, host: &str) -> Self {
        Self::dial(cluster, member, Peer::new(Role::Enclave, host)).await.unwrap()
    }

    async fn ask(&mut self, id: u64, claims: Claims) {
        self.sender.send(&Question { id, claims }).await.unwrap();
    }

    /// The id of the next answer if it comes at once, and whether it vouches for everything.
    async fn answer(&mut self) -> Option<(u64, bool)> {
        let Testified { id, testimony, .. } = timeout(millis(5), self.receiver.recv()).await.ok()?.unwrap();
        Some((id, testimony.is_some_and(|it| it.refused.is_empty())))
    }

    async fn is_closed(&mut self) -> bool {
        timeout(millis(5), async { while self.receiver.recv().await.is_ok() {} }).await.is_ok()
    }
}

fn anchor(anchor: Record) -> Claims {
    Claims::from_iter([Claim::Anchor(anchor.bytes(), None, Load::default())])
}

fn confirmation(writer: &Writer) -> Claims {
    confirmations(writer, 1)
}

fn confirmations(writer: &Writer, count: usize) -> Claims {
    (0..count).map(|_| Claim::Confirm(writer.head.tenant(), writer.head.generation())).collect()
}

/// The most claims in the fewest bytes, so that no socket holds them back. Each is malformed, and is listed in the answer.
fn crowd() -> Claims {
    postcard::from_bytes(&postcard::to_stdvec(&(MAX_CLAIMS, "")).unwrap()).unwrap()
}

async fn with_a_tenant() -> (Cluster, Writer) {
    let cluster = Cluster::new().await;
    let writer = cluster.create("a").await;
    sleep(seconds(1)).await;
    (cluster, writer)
}

#[tokio::test(start_paused = true)]
async fn the_leader_logs_witnessed_anchors_in_few_entries_without_being_sent_them() {
    let (cluster, mut writer) = with_a_tenant().await;
    let (leader, mut pipe) = (cluster.leader(0).unwrap(), Tended::new(&cluster.client));
    sleep(seconds(1)).await;
    let counts = || ["batches_total", "applied_index", "anchors_total"].map(|it| cluster.metric(leader, it));
    let (before, mut outcomes) = (counts(), Vec::new());
    for _ in 0..300 {
        pipe.lock().append(0, writer.anchor(), ());
        pipe.lock().flush();
        soon(pipe.recv(&mut outcomes)).await;
        sleep(millis(1)).await;
    }
    assert_eq!(outcomes, vec![((), Outcome::Verdict(Verdict::Published)); 300]);
    sleep(millis(1050)).await;
    assert_eq!([0, 1, 2].map(|member| cluster.metric(member, "unapplied_anchors")), [0.0; 3]);
    sleep(millis(100)).await;
    let [batches, entries, anchors] = [0, 1, 2].map(|it| counts()[it] - before[it]);
    assert!(batches == 0.0 && entries < 10.0 && anchors <= 2.0, "{batches} {entries} {anchors}");
    assert_eq!(with_trails(&cluster.client, &writer.head).await.len(), 301);
}

#[tokio::test(start_paused = true)]
async fn a_hung_sync_stops_no_confirmation_and_what_comes_meanwhile_shares_the_next() {
    let (cluster, mut writer) = with_a_tenant().await;
    let mut asker = Asker::new(&cluster, 0, "host").await;
    let syncs = cluster.metric(0, "witness_sync_seconds_count");
    *cluster.members[0].threads.delay.lock() = seconds(2);
    for id in 0..100 {
        asker.ask(id, anchor(writer.anchor())).await;
        asker.ask(1000 + id, confirmation(&writer)).await;
        assert_eq!((asker.answer().await, asker.answer().await), (Some((1000 + id, true)), None));
    }
    *cluster.members[0].threads.delay.lock() = seconds(0);
    sleep(seconds(2)).await;
    for id in 0..100 {
        assert_eq!(asker.answer().await, Some((id, true)));
    }
    assert_eq!(cluster.metric(0, "witness_sync_seconds_count"), syncs + 2.0);
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_vouches_for_nothing_and_the_group_starts_again() {
    let (cluster, mut writer) = with_a_tenant().await;
    let [_, follower, _] = cluster.roles();
    let mut asker = Asker::new(&cluster, follower, "host").await;
    cluster.members[follower].disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    asker.ask(1, anchor(writer.anchor())).await;
    assert!(soon(asker.receiver.recv()).await.is_err());
    cluster.members[follower].disk.set_faults(Faults::default());
    until(|| cluster.metric(follower, "restarts_total") > 0.0).await;
    sleep(seconds(2)).await;
    let mut asker = Asker::new(&cluster, follower, "host").await;
    asker.ask(2, anchor(writer.head.last.clone())).await;
    assert_eq!(asker.answer().await, Some((2, true)));
}

#[tokio::test(start_paused = true)]
async fn a_host_and_its_clones_get_one_share_of_each_turn() {
    let (cluster, mut writer) = with_a_tenant().await;
    let (first, mut clones) = (writer.anchor(), Vec::new());
    for _ in 0..12 {
        let mut clone = Asker::new(&cluster, 0, "host").await;
        clone.ask(0, anchor(first.clone())).await;
        assert_eq!(clone.answer().await, Some((0, true)));
        clones.push(clone);
    }
    let mut quiet = Asker::new(&cluster, 0, "quiet").await;
    let before = cluster.metric(0, "witness_messages_total");
    for clone in &mut clones {
        (1..=25).for_each(|id| clone.sender.feed(&Question { id, claims: crowd() }).unwrap());
        clone.sender.flush().await.unwrap();
    }
    quiet.ask(7, confirmation(&writer)).await;
    assert_eq!(quiet.answer().await, Some((7, true)));
    let read = || cluster.metric(0, "witness_messages_total") - before;
    assert!(read() < 8.0, "{} questions were read before the quiet host's answer", read());
    // Nor does one clone starve the others.
    for clone in &mut clones {
        assert_eq!(clone.answer().await, Some((1, false)));
    }
    assert!(read() < 25.0, "{} questions were read before each clone had an answer", read());
    until(|| read() == 301.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_that_reads_no_answers_loses_its_link_and_holds_nobody_up() {
    let (cluster, writer) = with_a_tenant().await;
    let (mut deaf, mut other) =
        (Asker::new(&cluster, 0, "deaf").await, Asker::new(&cluster, 0, "other").await);
    cluster.net.hold(&cluster.members[0].name, "deaf");
    let before = cluster.metric(0, "unwitnessed_total");
    for id in 1..4 * MAX_QUESTIONS as u64 {
        let question = Question { id, claims: crowd() };
        drop(timeout(millis(1), deaf.sender.send(&question)).await);
        other.ask(id, confirmation(&writer)).await;
        assert_eq!(other.answer().await, Some((id, true)));
    }
    let read = (cluster.metric(0, "unwitnessed_total") - before) as usize / MAX_CLAIMS;
    assert!((MAX_QUESTIONS..2 * MAX_QUESTIONS).contains(&read), "{read} were read");
    cluster.net.heal();
    assert!(deaf.is_closed().await);
}

#[tokio::test(start_paused = true)]
async fn answers_that_a_full_socket_has_held_back_are_sent_when_it_drains() {
    let (cluster, mut writer) = with_a_tenant().await;
    let mut asker = Asker::new(&cluster, 0, "host").await;
    writer.boot();
    asker.ask(0, anchor(writer.anchor())).await;
    for id in 1..MAX_QUESTIONS as u64 {
        asker.ask(id, confirmations(&writer, MAX_CLAIMS)).await;
    }
    sleep(millis(100)).await;
    for id in 0..MAX_QUESTIONS as u64 {
        assert_eq!(asker.answer().await, Some((id, false)));
    }
}

#[tokio::test(start_paused = true)]
async fn bytes_that_are_no_anchor_are_declined_and_never_kept() {
    let (cluster, writer) = with_a_tenant().await;
    let (mut asker, next) =
        (Asker::new(&cluster, cluster.leader(0).unwrap(), "host").await, writer.clone().anchor());
    for bytes in
        [&[][..], &next.bytes()[1..], &[next.bytes(), &[0][..]].concat(), writer.clone().boot().bytes()]
    {
        asker.ask(0, Claims::from_iter([Claim::Anchor(bytes, None, Load::default())])).await;
        assert_eq!(asker.answer().await, Some((0, false)));
    }
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn a_link_is_closed_at_each_limit() {
    let (cluster, mut writer) = with_a_tenant().await;
    for role in [Role::Administrator, Role::Auditor, Role::Ledger] {
        let refused = Asker::dial(&cluster, 0, Peer::new(role, "a")).await.err().unwrap();
        assert_eq!(refused.kind(), io::ErrorKind::PermissionDenied);
    }
    let first = writer.anchor();
    for (claims, is_closed) in
        [(confirmations(&writer, MAX_CLAIMS), false), (confirmations(&writer, MAX_CLAIMS + 1), true)]
    {
        let mut asker = Asker::new(&cluster, 0, "host").await;
        asker.ask(0, anchor(first.clone())).await;
        asker.ask(1, claims).await;
        assert_eq!(asker.is_closed().await, is_closed);
    }

    let mut links = Vec::new();
    for _ in 0..=3 * MAX_PIPES * MAX_LINKS {
        links.push(Asker::new(&cluster, 0, "host").await);
        links[0].ask(0, Claims::default()).await;
        assert_eq!(links[0].answer().await, Some((0, true)));
    }
    assert!(links[1].is_closed().await && !links[2].is_closed().await);
    for _ in 0..12 {
        links[0].ask(0, Claims::default()).await;
        sleep(seconds(1)).await;
    }
    assert!(links[2].is_closed().await && !links[0].is_closed().await);

    *cluster.members[0].threads.delay.lock() = seconds(1);
    for id in 0..=MAX_QUESTIONS as u64 {
        assert!(id < MAX_QUESTIONS as u64 || !links[0].is_closed().await);
        links[0].ask(id, anchor(writer.anchor())).await;
    }
    assert!(links[0].is_closed().await);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_behind_is_given_no_anchor_twice() {
    let (cluster, mut writer) = with_a_tenant().await;
    let leader = cluster.leader(0).unwrap();
    let mut askers =
        futures::future::join_all((0..3).map(|member| Asker::new(&cluster, member, "host"))).await;
    let before = cluster.metric(leader, "entry_writes_sum");
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(800));
    for id in 0..100 {
        let next = writer.anchor();
        for asker in &mut askers {
            asker.ask(id, anchor(next.clone())).await;
        }
        sleep(millis(30)).await;
    }
    cluster.members.iter().for_each(|member| *member.threads.delay.lock() = millis(0));
    sleep(seconds(5)).await;
    let proposed = cluster.metric(leader, "entry_writes_sum") - before;
    assert!(proposed <= 4.0, "{proposed} anchors in three seconds");
    assert_eq!(cluster.history(&writer).await.len(), 1 + proposed as usize);
    assert_eq!(cluster.head(&writer).await, writer.head);
}
