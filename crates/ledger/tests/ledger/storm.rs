//! Rival writers under random faults. Every verdict is checked against the history that is left.

use std::sync::Arc;

use futures::future::join_all;
use keelbox_chain::Record;
use keelbox_ledger::Writer;
use keelbox_ledger_client::{Client, Verdict};
use keelbox_machine::memory::{Faults, Loss, MemoryDisk};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    cluster::{Cluster, millis, soon},
    net::Wall,
};

/// Writes in bursts, takes the chain over whenever it has lost it, and returns each record with its fate.
async fn rival(
    client: Client,
    mut writer: Writer,
    newest: Arc<Mutex<u64>>,
    mut random: SmallRng,
    end: CancellationToken,
) -> Vec<(Record, bool)> {
    let (mut fates, mut owns) = (Vec::new(), false);
    while !end.is_cancelled() {
        let mut records = Vec::new();
        if !owns {
            sleep(millis(random.random_range(0..500))).await;
            let known = *newest.lock();
            writer.head = client.head(writer.name()).await.expect("the chain never vanishes");
            assert!(writer.head.slot().0 >= known, "a read missed a published record");
            records.push(writer.boot());
        }
        records.extend((0..random.random_range(1..8)).map(|_| writer.anchor()));
        let mut sent = Vec::new();
        for record in &records {
            sent.push(client.append(0, record.clone()));
            sleep(millis(random.random_range(0..8))).await;
        }
        for (record, verdict) in records.into_iter().zip(join_all(sent).await) {
            assert!(matches!(verdict, Verdict::Published | Verdict::Rejected { .. }), "{verdict:?}");
            owns = verdict == Verdict::Published;
            let mut newest = newest.lock();
            *newest = newest.max(if owns { record.slot().0 } else { 0 });
            fates.push((record, owns));
        }
    }
    fates
}

async fn strike(cluster: &mut Cluster, old_disks: &mut [MemoryDisk], random: &mut SmallRng) {
    let members = cluster.members.len();
    let leader = cluster.leader(0).filter(|_| random.random());
    let victim = leader.unwrap_or(random.random_range(0..members));
    let (fault, name) = (random.random_range(0..9), cluster.members[victim].name.clone());
    match fault {
        0 => (0..members).for_each(|member| cluster.cut_power(member, Loss::Random)),
        1 => cluster.isolate(victim),
        2 => cluster.net.hold(&name, ["rival-0", "ledger-0", "ledger-1"][random.random_range(0..3)]),
        3 => cluster.members[victim].disk.set_faults(Faults { read: 0.05, write: 0.05, sync: 0.05 }),
        _ => cluster.kill(victim),
    }
    match fault {
        4 => cluster.members[victim].disk = MemoryDisk::new(random.random()),
        5 => cluster.members[victim].disk = old_disks[victim].copy(),
        6 => cluster.damage(victim, ["log", "snapshot"][random.random_range(0..2)]),
        7 => old_disks[victim] = cluster.members[victim].disk.copy(),
        _ => {}
    }
    sleep(millis(random.random_range(0..700))).await;
    cluster.members[victim].disk.set_faults(Faults::default());
    cluster.net.heal();
    cluster.start_all().await;
    // Only a minority may lose data at once. Crashes and cuts may follow on at any moment.
    if matches!(fault, 4..=6) {
        cluster.settled().await;
    }
    sleep(millis(random.random_range(0..300))).await;
}

#[tokio::test(start_paused = true)]
async fn every_verdict_is_true_through_random_faults() {
    let seeds = std::env::var("LEDGER_STORM_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let mut cluster =
            Cluster::with(if seed % 4 == 3 { 5 } else { 3 }, 1, |config| config.volume_bytes = 16 << 10)
                .await;
        cluster
            .members
            .iter()
            .for_each(|member| *member.threads.delay.lock() = millis(random.random_range(0..6)));
        // No verdict may depend on a calendar.
        cluster.members.iter().for_each(|member| *member.threads.wall.lock() = Wall::Random);
        let (writer, newest, end) = (cluster.create("a").await, Arc::default(), CancellationToken::new());
        let rivals = ["rival-0", "rival-1", "rival-2"].map(|name| {
            cluster.net.move_away(name, millis(random.random_range(0..10)));
            let (client, random) = (cluster.owner_at(name), SmallRng::from_rng(&mut random));
            tokio::spawn(rival(client, writer.clone(), Arc::clone(&newest), random, end.clone()))
        });
        let mut old_disks: Vec<_> = cluster.members.iter().map(|member| member.disk.copy()).collect();
        for _ in 0..30 {
            strike(&mut cluster, &mut old_disks, &mut random).await;
        }
        end.cancel();
        let fates: Vec<_> = soon(join_all(rivals)).await.into_iter().flat_map(Result::unwrap).collect();
        cluster.settled().await;
        let history = cluster.history(&writer).await;
        assert!(history.len() > 500 && history.windows(2).all(|pair| pair[1].previous() == pair[0].hash()));
        assert_eq!(history.len(), fates.iter().filter(|(_, published)| *published).count() + 1);
        for (record, published) in fates {
            assert_eq!(history.get(record.slot().0 as usize) == Some(&record), published, "{record:?}");
        }
        (0..cluster.members.len()).for_each(|member| cluster.kill(member));
    }
}
