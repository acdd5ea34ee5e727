//! What clients are told about their records and heads.

use futures::{TryStreamExt, future::join_all};
use keelbox_chain::{FenceKind, Rejection, SigningKey};
use keelbox_ledger::Writer;
use keelbox_ledger_client::{ClientConfig, Forbidden, HistoryError, Outcome, Verdict};
use keelbox_machine::Machine;
use keelbox_seal::Role;
use tokio::time::{Instant, sleep};

use crate::{
    cluster::{Cluster, millis, never, rejected, seconds, soon},
    tended::Tended,
};

#[tokio::test(start_paused = true)]
async fn a_fence_ends_the_generation_before_it() {
    let cluster = Cluster::new().await;
    let mut old = cluster.create("a").await;
    cluster.write(&mut old, 3).await;
    let (tenant, mut new) = (old.head.tenant(), old.clone());
    assert!(cluster.client.confirm(0, tenant, old.head.generation()).await);
    let fence = new.boot();
    cluster.publish(&new, [fence]).await;
    let late = [old.anchor(), old.anchor()];
    assert_eq!(
        cluster.send(&old, late).await,
        [Rejection::SlotTaken, Rejection::WrongPrevious].map(|why| rejected(&new, why))
    );
    assert!(!cluster.client.confirm(0, tenant, old.head.generation()).await);
    assert!(cluster.client.confirm(0, tenant, new.head.generation()).await);
}

#[tokio::test(start_paused = true)]
async fn two_clones_with_the_same_generation_number_are_told_apart() {
    let cluster = Cluster::new().await;
    let mut winner = cluster.create("a").await;
    let mut loser = winner.clone();
    let fences = [winner.boot(), loser.boot()];
    assert_eq!(
        cluster.send(&winner, fences).await,
        [Verdict::Published, rejected(&winner, Rejection::SlotTaken)]
    );
    assert_eq!(winner.head.generation().number, loser.head.generation().number);
    assert!(!cluster.client.confirm(0, loser.head.tenant(), loser.head.generation()).await);
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_replies_were_lost_knows_its_own_records_from_a_clones() {
    let cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    let (mut clone, other) = (writer.clone(), cluster.owner_at("other"));
    cluster.members.iter().for_each(|member| cluster.net.hold(&member.name, "host"));
    let mine =
        join_all([writer.anchor(), writer.anchor(), writer.anchor()].map(|it| cluster.client.append(0, it)));
    // Long enough for the client to give its links up, so that it has to send all three again.
    sleep(seconds(5)).await;
    assert_eq!(soon(other.append(0, clone.anchor())).await, rejected(&writer, Rejection::SlotTaken));
    assert_eq!(soon(other.append(0, writer.boot())).await, Verdict::Published);
    cluster.net.heal();
    assert_eq!(soon(mine).await, [Verdict::Published, Verdict::Published, Verdict::Published]);
}

#[tokio::test(start_paused = true)]
async fn only_the_host_that_the_newest_fence_names_has_an_anchor_published() {
    for replicas in [1, 3] {
        let mut cluster = Cluster::with(replicas, 1, |_| ()).await;
        let mut writer = cluster.create("a").await;
        cluster.write(&mut writer, 1).await;
        (0..replicas).for_each(|member| cluster.kill(member));
        cluster.start_all().await;
        let other = cluster.connect(Role::Enclave, "other", ClientConfig::default());
        soon(other.head(writer.name())).await;
        sleep(seconds(2)).await;
        let mut pipe = Tended::new(&other);
        pipe.lock().append(0, writer.clone().anchor(), ());
        pipe.lock().flush();
        let mut outcomes = Vec::new();
        soon(pipe.recv(&mut outcomes)).await;
        assert_eq!(outcomes, [((), Outcome::Verdict(Verdict::Forbidden))]);
        assert_eq!(cluster.head(&writer).await, writer.head);

        let fence = writer.fence(FenceKind::Boot, |it| it.owner.host = "other".parse().unwrap());
        cluster.publish(&writer, [fence]).await;
        assert_eq!(cluster.send(&writer, [writer.clone().anchor()]).await, [Verdict::Forbidden]);
        assert_eq!(soon(other.append(0, writer.anchor())).await, Verdict::Published);
    }
}

#[tokio::test(start_paused = true)]
async fn two_fences_race_while_the_quorum_is_lost_and_one_wins() {
    let cluster = Cluster::new().await;
    let (writer, [leader, follower, _]) = (cluster.create("a").await, cluster.roles());
    let other = cluster.connect(Role::Enclave, "other", ClientConfig::default());
    soon(other.head(writer.name())).await;
    [leader, follower].into_iter().for_each(|member| cluster.isolate(member));
    let fences = [writer.clone().boot(), writer.clone().boot()];
    let racing = [cluster.client.append(0, fences[0].clone()), other.append(0, fences[1].clone())];
    let mut racing = racing.map(Box::pin);
    for race in &mut racing {
        never(race).await;
    }
    cluster.net.heal();
    let won =
        soon(join_all(racing)).await.iter().map(|verdict| *verdict == Verdict::Published).collect::<Vec<_>>();
    let head = cluster.head(&writer).await;
    assert_eq!(won, fences.map(|fence| fence == head.last));
    assert_ne!(head, writer.head);
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_confirms_nothing() {
    let cluster = Cluster::new().await;
    let (old, [leader, second, third]) = (cluster.create("a").await, cluster.roles());
    let (mut new, other) = (old.clone(), cluster.connect(Role::Enclave, "other", ClientConfig::default()));
    // The old owner can reach only the old leader, which is cut off from the new majority.
    [second, third].into_iter().for_each(|member| cluster.net.cut("host", &cluster.members[member].name));
    cluster.isolate(leader);
    assert_eq!(soon(other.append(0, new.boot())).await, Verdict::Published);
    let mut confirmed = Box::pin(cluster.client.confirm(0, old.head.tenant(), old.head.generation()));
    never(&mut confirmed).await;
    cluster.net.heal();
    assert!(!soon(confirmed).await);
}

#[tokio::test(start_paused = true)]
async fn a_late_reply_answers_only_the_check_that_it_was_sent_for() {
    let cluster = Cluster::new().await;
    let old = cluster.create("a").await;
    let (mut new, other) = (old.clone(), cluster.connect(Role::Enclave, "other", ClientConfig::default()));
    cluster.members.iter().for_each(|member| cluster.net.hold(&member.name, "host"));
    let check = || cluster.client.confirm(0, old.head.tenant(), old.head.generation());
    let before = check();
    sleep(millis(10)).await;
    assert_eq!(soon(other.append(0, new.boot())).await, Verdict::Published);
    let after = check();
    cluster.net.heal();
    assert_eq!(soon(join_all([before, after])).await, [true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_fence_needs_the_tenants_key_and_the_right_group() {
    let cluster = Cluster::with(3, 2, |_| ()).await;
    let writer = cluster.create("a").await;
    let (thief, mut descriptor) = (SigningKey::from_seed(&[7; 32]), writer.head.descriptor().clone());
    let forged = writer.head.next_fence(FenceKind::Boot, descriptor.clone(), Default::default(), &thief);
    descriptor.public_key = thief.public_key();
    let rekeyed = writer.head.next_fence(FenceKind::Boot, descriptor, Default::default(), &thief);
    let unsigned = Verdict::Rejected { head: None, why: Rejection::BadSignature };
    assert_eq!(
        cluster.send(&writer, [forged, rekeyed]).await,
        [unsigned, rejected(&writer, Rejection::WrongTenant)]
    );
    let twin = Writer::create(&Machine::os(), writer.name().clone(), "host".parse().unwrap(), Vec::new());
    let verdict = cluster.client.append(1 - cluster.client.group_of(writer.name()), twin.head.fence).await;
    assert_eq!(verdict, Verdict::Rejected { head: None, why: Rejection::WrongTenant });
}

#[tokio::test(start_paused = true)]
async fn a_creation_follows_only_the_tenant_that_it_names() {
    let cluster = Cluster::new().await;
    let mut first = cluster.create("a").await;
    let tombstone = first.fence(FenceKind::Tombstone, |_| ());
    cluster.publish(&first, [tombstone]).await;
    let second = Writer::create(&Machine::os(), first.name().clone(), "host".parse().unwrap(), Vec::new());
    let create = |after| cluster.client.create(0, second.head.fence.clone(), after);
    assert_eq!(soon(create(None)).await, rejected(&first, Rejection::NameTaken));
    // The second time it is a resend.
    for _ in 0..2 {
        assert_eq!(soon(create(Some(first.head.tenant()))).await, Verdict::Published);
    }
}

#[tokio::test(start_paused = true)]
async fn a_barred_generation_leaves_a_gap_for_a_fence() {
    let cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    let (admin, barred) =
        (cluster.connect(Role::Administrator, "admin", ClientConfig::default()), writer.head.clone());
    let bar = || admin.bar(0, barred.tenant(), barred.generation());
    assert_eq!(soon(bar()).await, Ok(Some(barred.clone())));
    assert_eq!(
        cluster.send(&writer, [writer.clone().anchor()]).await,
        [rejected(&writer, Rejection::Barred)]
    );
    let fence = writer.boot();
    cluster.publish(&writer, [fence]).await;
    bar().await.unwrap();
    cluster.write(&mut writer, 1).await;
}

#[tokio::test(start_paused = true)]
async fn only_enclaves_append_and_an_auditor_reads_only_its_own_tenant() {
    let cluster = Cluster::new().await;
    let (mine, theirs) = (cluster.create("mine").await, cluster.create("theirs").await);
    let auditor = cluster.connect(
        Role::Auditor,
        &keelbox_seal::Peer::auditor(&mine.head).name,
        ClientConfig::default(),
    );
    let admin = cluster.connect(Role::Administrator, "admin", ClientConfig::default());
    for client in [&auditor, &admin] {
        assert_eq!(soon(client.append(0, mine.clone().anchor())).await, Verdict::Forbidden);
        assert_eq!(client.append(0, mine.clone().boot()).await, Verdict::Forbidden);
        assert_eq!(client.checked_head(mine.name()).await, Ok(Some(mine.head.clone())));
        assert_eq!(client.history(&mine.head).try_concat().await, Ok(vec![mine.head.fence.clone()]));
    }
    assert_eq!(auditor.bar(0, mine.head.tenant(), mine.head.generation()).await, Err(Forbidden));
    assert_eq!(auditor.set_draining(&"host".parse().unwrap(), true).await, Err(Forbidden));
    assert_eq!(auditor.checked_head(theirs.name()).await, Err(Forbidden));
    assert_eq!(auditor.history(&theirs.head).try_concat().await, Err(HistoryError::Forbidden));
    never(auditor.list(0, None, 10)).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_boots_thousands_of_tenants_with_a_handful_of_messages() {
    let cluster = Cluster::new().await;
    let host = "host".parse().unwrap();
    let writer = |number| {
        Writer::create(
            &Machine::os(),
            format!("t{number:04}").parse().unwrap(),
            Clone::clone(&host),
            Vec::new(),
        )
    };
    let writers: Vec<_> = (0..2100).map(writer).collect();
    cluster.publish(&writers[0], writers.iter().map(|writer| writer.head.fence.clone())).await;
    let heads: Vec<_> = writers.iter().map(|writer| writer.head.clone()).collect();
    assert_eq!(cluster.client.heads_of(0, &host).await, heads);
    let each = join_all(writers.iter().map(|writer| cluster.client.head(writer.name()))).await;
    assert!(each.into_iter().flatten().eq(heads.iter().cloned()));
    assert_eq!(cluster.metric(cluster.roles()[0], "batches_total"), 9.0);
    // A later reading has eight pages of 262, and one for the rest.
    assert_eq!(cluster.client.heads_of(0, &host).await, heads);
    assert_eq!(cluster.metric(cluster.roles()[0], "batches_total"), 18.0);
    assert_eq!(cluster.client.list(0, Some(writers[9].name()), 1500).await, heads[10..1510]);
    assert_eq!(cluster.client.head(&"nobody".parse().unwrap()).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_far_ledger_takes_one_round_trip_for_every_call_and_holds_none_behind_another() {
    let cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    cluster.net.move_away("far", millis(400));
    let far = cluster.owner_at("far");
    soon(far.head(writer.name())).await;
    let mut waits = Vec::new();
    for _ in 0..150 {
        let (began, verdict) = (Instant::now(), far.append(0, writer.anchor()));
        let confirmed = far.confirm(0, writer.head.tenant(), writer.head.generation());
        waits.push(tokio::spawn(async move {
            (confirmed.await, began.elapsed(), verdict.await, began.elapsed())
        }));
        sleep(millis(2)).await;
    }
    for wait in waits {
        assert_eq!(wait.await.unwrap(), (true, millis(400), Verdict::Published, millis(400)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_link_sends_each_fence_and_anchor_at_once() {
    let cluster = Cluster::new().await;
    let mut writer = cluster.create("a").await;
    sleep(millis(100)).await;
    for step in 0..40 {
        let (record, began) = (if step % 4 == 0 { writer.anchor() } else { writer.boot() }, Instant::now());
        // A fence takes two entries. openraft leaves a microsecond between two syncs, which is a tick of this clock.
        let wait = millis(record.fence().is_some().into());
        assert_eq!(
            (cluster.client.append(0, record).await, began.elapsed()),
            (Verdict::Published, wait),
            "step {step}"
        );
        sleep(millis(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_gets_the_ledgers_heads_whichever_fences_it_has() {
    let cluster = Cluster::new().await;
    let mut writers =
        join_all(["idle", "moved-on", "unknown", "written"].map(|name| cluster.create(name))).await;
    let known = [0, 1, 3].map(|at| writers[at].head.fence.clone());
    let fence = writers[1].boot();
    cluster.publish(&writers[1], [fence]).await;
    cluster.write(&mut writers[3], 2).await;
    let (host, mut heads) = (writers[0].head.descriptor().owner.host.clone(), Vec::new());
    soon(cluster.client.visit_heads_of(0, &host, &known, |head| heads.push(head))).await;
    assert!(heads.iter().eq(writers.iter().map(|writer| &writer.head)));
    for writer in &writers {
        assert_eq!(
            soon(cluster.client.head_knowing(writer.name(), known.to_vec())).await.as_ref(),
            Some(&writer.head)
        );
    }
    assert_eq!(soon(cluster.client.head_knowing(&"nobody".parse().unwrap(), known.to_vec())).await, None);
    // A fence that is not sent again is the reader's own, in memory too.
    assert_eq!(heads[3].fence.bytes().as_ptr(), known[2].bytes().as_ptr());
}
