//! Many tenants' operations from one task.

use keelbox_ledger_client::{LedgerTime, Outcome, Verdict};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, millis, never, seconds, soon},
    tended::Tended,
};

const PUBLISHED: Outcome = Outcome::Verdict(Verdict::Published);

async fn outcomes<Tag: Send + 'static>(pipe: &mut Tended<Tag>, count: usize) -> Vec<(Tag, Outcome)> {
    let mut outcomes = Vec::new();
    while outcomes.len() < count {
        soon(pipe.recv(&mut outcomes)).await;
    }
    outcomes
}

#[tokio::test(start_paused = true)]
async fn a_flush_is_one_message_and_its_outcomes_survive_the_leader() {
    let mut cluster = Cluster::new().await;
    let (mut writers, mut pipe) =
        ([cluster.create("a").await, cluster.create("b").await], Tended::new(&cluster.client));
    let fenced = writers[1].head.generation();
    cluster.publish(&writers[1].clone(), [writers[1].boot()]).await;
    // The client learns that the replicas are witnesses, and they apply the fence.
    pipe.lock().confirm(0, writers[0].head.tenant(), writers[0].head.generation(), 0);
    pipe.lock().flush();
    assert_eq!(outcomes(&mut pipe, 1).await, [(0, Outcome::Confirmed(true))]);
    sleep(seconds(1)).await;
    for kills in [false, true] {
        let [leader, ..] = cluster.roles();
        let messages = |cluster: &Cluster| [0, 1, 2].map(|it| cluster.metric(it, "witness_messages_total"));
        let (before, batches) = (messages(&cluster), cluster.metric(leader, "batches_total"));
        let mut expected = Vec::new();
        for step in 0..100 {
            let writer = &mut writers[step % 2];
            let generation = if step % 2 == 0 { writer.head.generation() } else { fenced };
            pipe.lock().append(0, writer.anchor(), 2 * step);
            pipe.lock().confirm(0, writer.head.tenant(), generation, 2 * step + 1);
            expected.extend([(2 * step, PUBLISHED), (2 * step + 1, Outcome::Confirmed(step % 2 == 0))]);
        }
        pipe.lock().flush();
        if kills {
            cluster.kill(leader);
        }
        // Only one tenant's outcomes of one kind have an order, which a stable sort keeps.
        let mut found = outcomes(&mut pipe, 200).await;
        found.sort_by_key(|(tag, _)| tag % 4);
        expected.sort_by_key(|(tag, _)| tag % 4);
        assert_eq!(found, expected);
        if !kills {
            assert_eq!(messages(&cluster), before.map(|count| count + 1.0));
            assert_eq!(cluster.metric(leader, "batches_total"), batches + 1.0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_verdict_from_the_history_holds_back_only_its_own_tenant() {
    let cluster = Cluster::new().await;
    let (mut old, mut other) = (cluster.create("a").await, cluster.create("b").await);
    let mut pipe = Tended::new(&cluster.client);
    sleep(seconds(1)).await;
    let anchors: Vec<_> = (0..1000).map(|_| old.anchor()).collect();
    for some in anchors.chunks(20) {
        some.iter().for_each(|anchor| pipe.lock().append(0, anchor.clone(), "old"));
        pipe.lock().flush();
        outcomes(&mut pipe, some.len()).await;
        sleep(millis(30)).await;
    }
    // Their generation's fence leaves memory, so that only the history knows who holds an old slot.
    let fences: Vec<_> = (0..40).map(|_| old.boot()).collect();
    cluster.publish(&old, fences).await;
    sleep(seconds(1)).await;
    pipe.lock().append(0, anchors[5].clone(), "looked up");
    pipe.lock().append(0, old.anchor(), "behind it");
    pipe.lock().append(0, other.anchor(), "other");
    pipe.lock().flush();
    assert_eq!(outcomes(&mut pipe, 3).await, ["other", "looked up", "behind it"].map(|tag| (tag, PUBLISHED)));
}

#[tokio::test(start_paused = true)]
async fn a_witnessed_anchor_publishes_a_lost_one_before_it_with_no_leader() {
    let cluster = Cluster::new().await;
    let (mut writer, mut pipe) = (cluster.create("a").await, Tended::new(&cluster.client));
    pipe.lock().append(0, writer.anchor(), "first");
    pipe.lock().flush();
    outcomes(&mut pipe, 1).await;
    sleep(seconds(1)).await;
    (0..3).for_each(|member| cluster.isolate(member));
    // An owner would give the later one this deadline too. Here it only makes the witnesses decline.
    pipe.lock().append_by(0, writer.anchor(), LedgerTime::default(), "declined");
    pipe.lock().flush();
    never(pipe.recv(&mut Vec::new())).await;
    pipe.lock().append(0, writer.anchor(), "later");
    pipe.lock().flush();
    assert_eq!(outcomes(&mut pipe, 2).await, ["declined", "later"].map(|tag| (tag, PUBLISHED)));
    cluster.net.heal();
    assert_eq!(cluster.head(&writer).await, writer.head);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_generation_is_not_sent_again_and_gets_no_outcome() {
    let mut cluster = Cluster::new().await;
    let (mut given_up, mut kept) = (cluster.create("a").await, cluster.create("b").await);
    let (head, mut pipe) = (given_up.head.clone(), Tended::new(&cluster.client));
    (0..3).for_each(|member| cluster.net.hold("host", &cluster.members[member].name));
    pipe.lock().append(0, given_up.anchor(), "sent");
    pipe.lock().append(0, kept.anchor(), "kept");
    pipe.lock().flush();
    sleep(seconds(1)).await;
    pipe.lock().append(0, given_up.anchor(), "unflushed");
    pipe.lock().cancel(head.tenant(), head.generation());
    pipe.lock().flush();
    (0..3).for_each(|member| cluster.kill(member));
    cluster.net.heal();
    cluster.start_all().await;
    assert_eq!(outcomes(&mut pipe, 1).await, [("kept", PUBLISHED)]);
    never(pipe.recv(&mut Vec::new())).await;
    assert_eq!(cluster.head(&given_up).await, head);
}
