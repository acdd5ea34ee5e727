//! Disks of two histories of one group, as after the ledger has gone back, run, and been put right.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use keelbox_chain::Record;
use keelbox_ledger::Writer;
use keelbox_machine::memory::{Loss, MemoryDisk};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;

use crate::cluster::{Cluster, DISK, never, seconds};

/// A stopped group's disks, and the one chain that they hold.
struct History {
    disks: Vec<MemoryDisk>,
    writer: Writer,
    chain: Vec<Record>,
}

impl Cluster {
    fn stop_all(&mut self) -> Vec<MemoryDisk> {
        (0..self.members.len()).for_each(|member| self.cut_power(member, Loss::All));
        self.members.iter().map(|member| member.disk.copy()).collect()
    }

    async fn start_on(&mut self, disks: &[MemoryDisk]) {
        self.members.iter_mut().zip(disks).for_each(|(member, disk)| member.disk = disk.copy());
        self.forget();
        self.start_all().await;
    }

    /// Runs on copies of `from`. Each of `anchors` is one start of the whole group, and how much it writes.
    async fn go_on(&mut self, from: &History, anchors: &[usize]) -> History {
        let (mut disks, mut writer, mut chain) =
            (from.disks.clone(), from.writer.clone(), from.chain.clone());
        for &count in anchors {
            self.start_on(&disks).await;
            chain.push(writer.boot());
            self.publish(&writer, chain.last().cloned()).await;
            chain.extend(self.write(&mut writer, count).await);
            sleep(seconds(1)).await;
            self.settled().await;
            disks = self.stop_all();
        }
        History { disks, writer, chain }
    }

    /// Has each member lead or answer, by stopping the others in turn.
    async fn assert_holds(&mut self, history: &History) {
        for member in 0..self.members.len() {
            self.settled().await;
            self.kill(member);
            assert_eq!(self.head(&history.writer).await, history.writer.head, "without {member}");
            assert!(self.history(&history.writer).await == history.chain, "without {member}");
            self.start(member).await;
        }
    }
}

/// A stopped group, the history that it should have, and the one that it has given up.
async fn fork(members: usize, newest: &[usize], abandoned: &[usize]) -> (Cluster, History, History) {
    let mut cluster = Cluster::with(members, 1, |_| ()).await;
    let writer = cluster.create("a").await;
    cluster.settled().await;
    let copy = History { disks: cluster.stop_all(), chain: vec![writer.head.fence.clone()], writer };
    let (newest, abandoned) = (cluster.go_on(&copy, newest).await, cluster.go_on(&copy, abandoned).await);
    (cluster, newest, abandoned)
}

/// The files of history and the snapshot in a folder of `disk`.
fn locked_files(disk: &MemoryDisk, folder: &str) -> BTreeMap<String, Arc<Vec<u8>>> {
    let folder = Path::new(DISK).join(folder);
    let file = |(path, bytes): (PathBuf, Option<Arc<Vec<u8>>>)| {
        let name = path.strip_prefix(&folder).ok()?.to_str()?.to_owned();
        (!["log", "witnessed", "probe.new"].iter().any(|it| name.starts_with(it))).then_some((name, bytes?))
    };
    disk.snapshot().0.into_iter().filter_map(file).collect()
}

#[tokio::test(start_paused = true)]
async fn a_minority_of_another_history_is_set_aside_whatever_its_terms_and_length() {
    for seed in 0..24 {
        let mut random = SmallRng::seed_from_u64(seed);
        let members = if seed % 3 == 2 { 5 } else { 3 };
        let [newest, abandoned] = [(); 2].map(|()| {
            let starts = 0..random.random_range(1..4);
            Vec::from_iter(starts.map(|_| [0, 5, 400][random.random_range(0..3)]))
        });
        let (mut cluster, newest, abandoned) = fork(members, &newest, &abandoned).await;
        let first = random.random_range(0..members);
        let odd: Vec<_> = (first..first + members / 2).map(|member| member % members).collect();
        println!("seed {seed}: {odd:?} of {members}");
        let mut disks = newest.disks.clone();
        odd.iter().for_each(|&member| disks[member] = abandoned.disks[member].clone());
        if random.random() {
            cluster.start_on(&newest.disks).await;
            cluster.settled().await;
            for &member in &odd {
                cluster.kill(member);
                cluster.members[member].disk = disks[member].copy();
            }
            cluster.start_all().await;
        } else {
            cluster.start_on(&disks).await;
        }
        cluster.assert_holds(&newest).await;
        for (number, member) in cluster.members.iter().enumerate() {
            let expected = odd.contains(&number).then(|| locked_files(&disks[number], "group-0"));
            let (expected, aside) =
                (expected.unwrap_or_default(), locked_files(&member.disk, "group-0.aside-1"));
            let names = expected.keys().chain(aside.keys());
            let changed = Vec::from_iter(names.filter(|it| expected.get(*it) != aside.get(*it)));
            assert!(changed.is_empty(), "{number}: {changed:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_no_majority_for_either_history_the_group_waits_for_the_operator() {
    let (mut cluster, newest, abandoned) = fork(3, &[400], &[5, 5]).await;
    cluster.start_on(&[newest.disks[0].clone(), abandoned.disks[1].clone(), MemoryDisk::new(0)]).await;
    never(cluster.client.head(newest.writer.name())).await;
    cluster.kill(1);
    cluster.members[1].disk.rewind(&newest.disks[0].snapshot(), &Path::new(DISK).join("group-0"));
    cluster.start(1).await;
    cluster.assert_holds(&newest).await;
}

#[tokio::test(start_paused = true)]
async fn real_disks_that_come_to_an_empty_group_are_taken_once_they_are_a_majority() {
    let (mut cluster, newest, _) = fork(3, &[400], &[]).await;
    cluster.start_on(&[0, 1, 2].map(MemoryDisk::new)).await;
    for member in 0..2 {
        never(cluster.client.head(newest.writer.name())).await;
        cluster.kill(member);
        cluster.members[member].disk = newest.disks[member].copy();
        cluster.start(member).await;
    }
    cluster.assert_holds(&newest).await;
}
