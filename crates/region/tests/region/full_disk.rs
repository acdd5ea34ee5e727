//! A tenant fills the disk with short records in random order, and deletes them faster than chores can follow.
//! Its mirrors share the disk, as in a local fleet. The sizes are those of a 256 MiB disk, divided by 32.

use std::{path::Path, time::Duration};

use keelbox_chain::TenantId;
use keelbox_machine::memory::MemoryDisk;
use keelbox_region::{Chore, Chunk, Config, Error, Folder, Region, Space, Store};
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::rig::{self, transact};

const DISK_BYTES: u64 = 8 << 20;
const BATCH: usize = 200;

pub fn small_disk_config() -> Config {
    Config {
        ballast_bytes: 256 << 10,
        min_segment_bytes: 32 << 10,
        node_bytes: 1024,
        plain_tree_bytes: 16 << 10,
        checkpoint_bytes: 16 << 10,
        step_bytes: 32 << 10,
        slack_bytes: 8 << 10,
        busy_window: Duration::ZERO,
        ..Config::default()
    }
}

struct Host {
    stores: Vec<Store>,
    region: Region,
    mirrors: Vec<Folder>,
    chore: Option<Chore>,
    /// The most turns for which writers have been held.
    longest_hold: u32,
}

impl Host {
    fn new(copies: usize) -> Self {
        let config = small_disk_config();
        let disk = MemoryDisk::new(0);
        disk.set_capacity(Some(DISK_BYTES));
        let store = |copy| Store::new(disk.machine(), Path::new(&format!("/host-{copy}")), config.clone());
        let stores: Vec<_> = (0..copies).map(store).collect();
        stores.iter().for_each(|store| store.check_space());
        let region = rig::folder(&stores[0]).open(&keelbox_chain::Version::EMPTY).unwrap().begin(1, u64::MAX);
        Self {
            mirrors: stores[1..].iter().map(rig::folder).collect(),
            stores,
            region,
            chore: None,
            longest_hold: 0,
        }
    }

    fn ship(&self, chunks: &[Chunk]) {
        self.mirrors.iter().for_each(|mirror| chunks.iter().for_each(|chunk| mirror.put(chunk).unwrap()));
    }

    /// A commit, and one step of a chore. Whether there was such a step.
    fn turn(&mut self) -> bool {
        if let Some(sealed) = self.region.seal() {
            self.region.persist(std::slice::from_ref(&sealed)).unwrap();
            self.ship(sealed.chunks());
        }
        let dead = self.region.published(u64::MAX);
        for folder in self.mirrors.iter().chain([self.region.folder()]) {
            folder.sync().and_then(|()| folder.remove(&dead)).unwrap();
        }
        let Some(mut chore) = self.chore.take().or_else(|| self.region.chore(false)) else { return false };
        let step = chore.step().expect("a chore always has room");
        self.ship(&step.chunks);
        if step.done {
            self.region.finish(chore)
        } else {
            self.chore = Some(chore)
        }
        true
    }

    fn wait_while_held(&mut self) {
        let mut turns = 0..20_000;
        while self.turn() && self.region.holds_writers() {
            self.longest_hold = self.longest_hold.max(turns.next().expect("writers are not held for good"));
        }
    }

    fn neighbour_can_write(&self) -> bool {
        self.stores[0].check_space();
        let folder = self.stores[0].folder(
            &"bob".parse().unwrap(),
            TenantId([8; 16]),
            &TenantKey::from_bytes([1; 32]),
        );
        let region = folder.open(&keelbox_chain::Version::EMPTY).unwrap().begin(1, u64::MAX);
        transact(&region, |txn| txn.put(Space::Records, b"key", vec![1].into())).is_ok()
    }
}

fn fill_and_delete(copies: usize, value_bytes: usize) {
    let (mut host, mut rng, mut keys) = (Host::new(copies), SmallRng::seed_from_u64(0), Vec::new());
    loop {
        let batch: Vec<[u8; 24]> = (0..BATCH).map(|_| rng.random()).collect();
        let value = rig::random_bytes(&mut rng, value_bytes);
        match transact(&host.region, |txn| {
            batch.iter().try_for_each(|key| txn.put(Space::Records, key, value.clone()))
        }) {
            Ok(_) => keys.extend(batch),
            // It is full for good only once the chores have done what they can.
            Err(Error::DiskFull) if host.turn() || host.turn() || host.neighbour_can_write() => {}
            Err(Error::DiskFull) => break,
            Err(error) => panic!("{error}"),
        }
        host.wait_while_held();
    }
    assert!(host.region.stats().live_bytes * copies as u64 > DISK_BYTES / 2, "{:?}", host.region.stats());

    keys.shuffle(&mut rng);
    for (number, batch) in keys.chunks(BATCH).enumerate() {
        transact(&host.region, |txn| {
            batch.iter().try_for_each(|key| txn.delete(Space::Records, key).map(drop))
        })
        .unwrap();
        host.wait_while_held();
        if number == keys.len() / BATCH / 2 {
            while host.turn() {}
            assert!(host.neighbour_can_write(), "half of it is deleted: {:?}", host.region.stats());
        }
    }
    while host.turn() {}
    assert!(host.region.stats().disk_bytes < DISK_BYTES / 16, "{:?}", host.region.stats());
    // B2360. One round of thin cleaning after another held them for 1,500 turns.
    assert!(copies > 1 || host.longest_hold < 400, "writers were held for {} turns", host.longest_hold);
}

#[test]
fn deletes_give_room_back_with_one_copy() {
    [8, 100].into_iter().for_each(|value_bytes| fill_and_delete(1, value_bytes));
}

#[test]
fn deletes_give_room_back_with_three_copies() {
    [8, 100].into_iter().for_each(|value_bytes| fill_and_delete(3, value_bytes));
}
