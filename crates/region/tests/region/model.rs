//! Seeded runs against a `BTreeMap`. Every stage of the pipeline advances at random, the disk fails, and the
//! power is cut. `REGION_SEEDS=from..to` runs other seeds.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keelbox_chain::{SegmentId, Version};
use keelbox_machine::{
    memory::{Faults, Loss, MemoryDisk},
    planted::{self, Bug},
};
use keelbox_region::{Blob, Chore, Chunk, Config, Error, Folder, Region, Sealed, Space, Txn};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::rig::{self, Contents, Rig, transact};

type Key = (Space, Vec<u8>);

enum Op {
    Put(Key, Bytes),
    Link(Key, Blob, Bytes),
    Copy(Key, Key),
    Delete(Key),
    DeleteRange(Key, Vec<u8>, usize),
    Get(Key),
    Scan(Key, usize),
    Count(Space),
    Rollback,
}

#[derive(Debug, PartialEq)]
enum Answer {
    Value(Option<Bytes>),
    Rows(Vec<(Vec<u8>, Bytes)>),
    Number(u64),
}

fn on_region(txn: &mut Txn<'_>, ops: &[Op]) -> Result<Vec<Answer>, Error> {
    let mut answers = Vec::new();
    for op in ops {
        match op {
            Op::Put((space, key), value) => txn.put(*space, key, value.clone())?,
            Op::Link((space, key), blob, _) => txn.put_blob(*space, key, blob.clone())?,
            Op::Copy(from, to) => {
                if let Some(blob) = txn.blob(from.0, &from.1)? {
                    txn.put_blob(to.0, &to.1, blob)?;
                }
            }
            Op::Delete((space, key)) => answers.push(Answer::Number(txn.delete(*space, key)?.into())),
            Op::DeleteRange((space, from), to, limit) => {
                answers.push(Answer::Number(txn.delete_range(*space, from, to, *limit)? as u64));
            }
            Op::Get((space, key)) => answers.push(Answer::Value(txn.get(*space, key)?)),
            Op::Scan((space, from), limit) => {
                let rows = txn.scan(*space, from, *limit)?.into_iter();
                let rows = rows.map(|(key, blob)| Ok((key.to_vec(), txn.read(&blob)?)));
                answers.push(Answer::Rows(rows.collect::<Result<_, Error>>()?));
            }
            Op::Count(space) => answers.extend([txn.count(*space)?, txn.used_bytes()?].map(Answer::Number)),
            Op::Rollback => txn.rollback(),
        }
    }
    Ok(answers)
}

fn on_model(before: &Contents, ops: &[Op]) -> (Contents, Vec<Answer>) {
    let (mut map, mut answers) = (before.clone(), Vec::new());
    for op in ops {
        match op {
            Op::Put(key, value) | Op::Link(key, _, value) => map.extend([(key.clone(), value.clone())]),
            Op::Copy(from, to) => map.extend(map.get(from).map(|value| (to.clone(), value.clone()))),
            Op::Delete(key) => answers.push(Answer::Number(map.remove(key).is_some().into())),
            Op::DeleteRange(from, to, limit) => {
                let keys =
                    map.range(from..).map(|(key, _)| key).take_while(|key| key.0 == from.0 && key.1 < *to);
                let keys: Vec<_> = keys.take(*limit).cloned().collect();
                map.retain(|key, _| !keys.contains(key));
                answers.push(Answer::Number(keys.len() as u64));
            }
            Op::Get(key) => answers.push(Answer::Value(map.get(key).cloned())),
            Op::Scan(from, limit) => {
                let rows = map.range(from..).take_while(|(key, _)| key.0 == from.0).take(*limit);
                answers.push(Answer::Rows(rows.map(|(key, value)| (key.1.clone(), value.clone())).collect()));
            }
            Op::Count(space) => {
                let count = map.keys().filter(|key| key.0 == *space).count() as u64;
                answers.extend([count, rig::used_bytes(&map)].map(Answer::Number));
            }
            Op::Rollback => map = before.clone(),
        }
    }
    (map, answers)
}

/// What dies with a generation.
struct Running {
    region: Region,
    contents: Contents,
    sealed: Vec<(Sealed, Contents)>,
    persisted: VecDeque<(Sealed, Contents)>,
    chore: Option<Chore>,
    /// Staged or read earlier, and perhaps dead by now.
    blobs: Vec<(Blob, Bytes)>,
    /// Worked out from `Sealed::needs` and `Sealed::dropped` alone, as a shipper does.
    needs: BTreeMap<SegmentId, u64>,
}

struct World {
    rng: SmallRng,
    config: Config,
    keys: u32,
    quota_bytes: u64,
    faults: Faults,
    disk: MemoryDisk,
    mirror_disk: MemoryDisk,
    mirror: Folder,
    generation: u64,
    anchored: (Version, Contents),
    chores: u32,
    most_runs: usize,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let config = Config {
            node_bytes: *[64, 256, 1024].choose(&mut rng).unwrap(),
            step_bytes: *[1, 512, 8192].choose(&mut rng).unwrap(),
            checkpoint_bytes: *[256, 1024, 8192].choose(&mut rng).unwrap(),
            ..Config::tiny()
        };
        let chance = *[0.0, 0.0, 0.002].choose(&mut rng).unwrap();
        let mirror_disk = MemoryDisk::new(seed);
        Self {
            keys: *[4, 40, 300].choose(&mut rng).unwrap(),
            quota_bytes: *[u64::MAX, u64::MAX, 6000].choose(&mut rng).unwrap(),
            faults: Faults { read: chance / 10.0, write: chance, sync: chance },
            disk: MemoryDisk::new(seed),
            mirror: rig::folder(&rig::store(&mirror_disk, &config)),
            mirror_disk,
            generation: 0,
            anchored: (Version::EMPTY, Contents::new()),
            chores: 0,
            most_runs: 0,
            config,
            rng,
        }
    }

    /// So many keys that few of the changes in a tail are neighbours, and several sorted runs build up.
    fn large(seed: u64) -> Self {
        let mut world = Self { keys: 1200, quota_bytes: u64::MAX, ..Self::new(seed) };
        world.config = Config { node_bytes: 400, checkpoint_bytes: 256, step_bytes: 8192, ..world.config };
        let region = world.boot().region;
        world.disk.set_faults(Faults::default());
        for _ in 0..2 * world.keys {
            let ((space, key), value) =
                (world.key(), world.value().iter().copied().take(30).collect::<Bytes>());
            transact(&region, |txn| txn.put(space, &key, value.clone())).unwrap();
            world.anchored.1.insert((space, key), value);
        }
        let sealed = region.seal().unwrap();
        region.persist(std::slice::from_ref(&sealed)).unwrap();
        world.ship(sealed.chunks());
        world.anchored.0 = sealed.version;
        world
    }

    fn boot(&mut self) -> Running {
        self.disk.set_faults(Faults::default());
        self.generation += 1;
        let folder = rig::folder(&rig::store(&self.disk, &self.config));
        let opened = folder.open(&self.anchored.0).expect("a crash refuses nobody");
        opened.verify_all().unwrap();
        let region = opened.begin(self.generation, self.quota_bytes);
        folder.remove_strays(&folder.strays(self.generation, &region.needs()).unwrap()).unwrap();
        self.assert_holds_anchored(&self.disk);
        self.disk.set_faults(self.faults);
        Running {
            needs: region.needs().iter().map(|extent| (extent.segment, extent.len)).collect(),
            region,
            contents: self.anchored.1.clone(),
            sealed: Vec::new(),
            persisted: VecDeque::new(),
            chore: None,
            blobs: Vec::new(),
        }
    }

    fn assert_holds_anchored(&self, disk: &MemoryDisk) {
        let found = rig::read_back(disk, &self.config, &self.anchored.0).expect("the anchored version opens");
        assert!(found == self.anchored.1, "version {} has other contents", self.anchored.0.number);
    }

    fn key(&mut self) -> Key {
        let number = self.rng.random_range(0..self.keys);
        let space = [Space::Records, Space::Records, Space::Files, Space::Extents][number as usize % 4];
        let key = match number % 7 {
            0 => vec![0; number as usize / 7],
            1 => format!("a long prefix that many keys have in common/{number}").into(),
            _ => number.to_string().into(),
        };
        (space, key)
    }

    fn value(&mut self) -> Bytes {
        let longest = *[4, 40, 40, 200, 1500].choose(&mut self.rng).unwrap();
        let len = self.rng.random_range(0..longest);
        rig::random_bytes(&mut self.rng, len)
    }

    fn op(&mut self, running: &Running) -> Op {
        match (self.rng.random_range(0..100), running.blobs.choose(&mut self.rng)) {
            (0..8, Some((blob, value))) => Op::Link(self.key(), blob.clone(), value.clone()),
            (0..50, _) => Op::Put(self.key(), self.value()),
            (50..56, _) => Op::Copy(self.key(), self.key()),
            (56..75, _) => Op::Delete(self.key()),
            (75, _) => Op::DeleteRange(self.key(), self.key().1, self.rng.random_range(0..12)),
            (76..90, _) => Op::Get(self.key()),
            (90..98, _) => Op::Scan(self.key(), self.rng.random_range(0..12)),
            (98, _) => Op::Count(self.key().0),
            _ => Op::Rollback,
        }
    }

    fn ship(&self, chunks: &[Chunk]) {
        chunks.iter().for_each(|chunk| self.mirror.put(chunk).unwrap());
    }

    fn step(&mut self, running: &mut Running) -> Result<(), Error> {
        match self.rng.random_range(0..100) {
            0..30 => self.transact(running)?,
            30..42 => self.seal(running),
            42..52 => {
                let count = self.rng.random_range(0..=running.sealed.len());
                let commits: Vec<_> = running.sealed[..count].iter().map(|it| it.0.clone()).collect();
                running.region.persist(&commits)?;
                running.persisted.extend(running.sealed.drain(..count));
            }
            52..64 => {
                if let Some((sealed, contents)) = running.persisted.pop_front() {
                    self.anchored = (sealed.version, contents);
                }
                let unneeded = running.region.published(self.anchored.0.number);
                self.mirror.remove(&unneeded).unwrap();
                running.region.folder().remove(&unneeded)?;
            }
            64..90 => self.work_on_chore(running)?,
            90..93 => {
                let value = self.value();
                let (blob, chunks) = running.region.stage(value.clone())?;
                self.ship(&chunks);
                running.blobs.push((blob, value));
            }
            93..95 => {
                let key = self.key();
                let blob = transact(&running.region, |txn| txn.blob(key.0, &key.1))?.value;
                running.blobs.extend(blob.map(|blob| (blob, running.contents[&key].clone())));
            }
            95..99 if !running.blobs.is_empty() => {
                let (blob, value) = running.blobs.swap_remove(self.rng.random_range(0..running.blobs.len()));
                assert_eq!(blob.read()?, value, "a blob outlives its key");
            }
            99 => self.assert_holds_anchored(&self.disk.copy_after_power_cut(Loss::Random)),
            _ => {}
        }
        Ok(())
    }

    fn transact(&mut self, running: &mut Running) -> Result<(), Error> {
        let ops: Vec<_> = (0..self.rng.random_range(1..6)).map(|_| self.op(running)).collect();
        let (after, answers) = on_model(&running.contents, &ops);
        let is_over = rig::used_bytes(&after) > self.quota_bytes.max(rig::used_bytes(&running.contents));
        match transact(&running.region, |txn| on_region(txn, &ops)) {
            Ok(applied) => {
                assert!(!is_over, "the quota holds");
                assert_eq!(applied.value, answers);
                assert!(applied.wrote || after == running.contents);
                running.contents = after;
            }
            Err(Error::Quota { .. }) => assert!(is_over, "only the quota refuses"),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn seal(&mut self, running: &mut Running) {
        let saw = transact(&running.region, |_| Ok(())).unwrap().saw;
        let Some(sealed) = running.region.seal() else { return };
        assert!((saw..=saw + 1).contains(&sealed.version.number));
        running.needs.retain(|segment, _| !sealed.dropped.contains(segment));
        for extent in &sealed.needs {
            let len = running.needs.entry(extent.segment).or_default();
            *len = extent.len.max(*len);
        }
        assert_eq!(running.needs, running.region.needs().iter().map(|it| (it.segment, it.len)).collect());
        self.ship(sealed.chunks());
        running.sealed.push((sealed, running.contents.clone()));
    }

    fn work_on_chore(&mut self, running: &mut Running) -> Result<(), Error> {
        let Some(mut chore) = running.chore.take() else {
            running.chore = running.region.chore(self.rng.random_bool(0.1));
            return Ok(());
        };
        for _ in 0..if self.config.step_bytes == 1 { 30 } else { 2 } {
            let step = chore.step()?;
            self.ship(&step.chunks);
            if step.done {
                running.region.finish(chore);
                self.chores += 1;
                self.most_runs = self.most_runs.max(running.region.stats().runs);
                return Ok(());
            }
        }
        running.chore = self.rng.random_bool(0.98).then_some(chore);
        Ok(())
    }
}

/// Returns how many chores were finished.
fn run(seed: u64) -> u32 {
    run_in(World::new(seed), seed).chores
}

fn run_in(mut world: World, seed: u64) -> World {
    let mut running = world.boot();
    for _ in 0..1500 {
        let failed = match world.step(&mut running) {
            Ok(()) | Err(Error::Quota { .. }) => false,
            Err(Error::Io(_)) if world.faults != Faults::default() => true,
            Err(error) => panic!("seed {seed}: {error}"),
        };
        if failed || world.rng.random_bool(0.003) {
            drop(running);
            if world.rng.random_bool(0.6) {
                world.disk.power_cut(Loss::Random);
            }
            running = world.boot();
        }
    }
    world.mirror.sync().unwrap();
    world.mirror_disk.power_cut(Loss::All);
    world.assert_holds_anchored(&world.mirror_disk);
    assert_all_is_given_back(&mut world);
    world
}

/// A mistake in any segment's live bytes would keep it for good.
fn assert_all_is_given_back(world: &mut World) {
    world.faults = Faults::default();
    let mut rig =
        Rig { region: world.boot().region, disk: world.disk.clone(), ..Rig::new(world.config.clone()) };
    for &space in Space::ALL {
        transact(&rig.region, |txn| txn.delete_range(space, b"", &[0xff], usize::MAX)).unwrap();
    }
    rig.settle(true);
    let stats = rig.region.stats();
    assert!(stats.live_bytes == 0 || stats.disk_bytes <= world.config.idle_slack_bytes, "{stats:?}");
}

pub fn seeds(default: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("REGION_SEEDS").unwrap_or(default.into());
    let (from, to) = seeds.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn behaves_like_a_map_with_several_sorted_runs() {
    let run = |seed| std::panic::catch_unwind(|| run_in(World::large(seed), seed).most_runs);
    let runs: Vec<_> =
        seeds("0..12").map(|it| run(it).unwrap_or_else(|_| panic!("seed {it} failed"))).collect();
    assert!(runs.iter().all(|&most| most >= 2) && runs.contains(&3), "{runs:?}");
}

#[test]
fn behaves_like_a_map_through_faults_and_power_cuts() {
    let seeds = seeds("0..150");
    let run = |seed| std::panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| panic!("seed {seed} failed"));
    let chores: u32 = seeds.clone().map(run).sum();
    assert!(chores as usize > 10 * seeds.count(), "the runs include checkpoints");
}

#[test]
fn catches_the_planted_bugs() {
    for bug in [Bug::DeleteBeforePublication, Bug::RollTailForward] {
        planted::plant(Some(bug));
        assert!(
            (0..10).any(|seed| std::panic::catch_unwind(|| run(seed)).is_err()),
            "{bug:?} went unnoticed"
        );
    }
}
