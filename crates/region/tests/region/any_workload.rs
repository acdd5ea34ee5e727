//! The invariant of a full disk: whatever was admitted, a delete and its cleaning still fit on every holder.
//!
//! Each seed makes a cell of small disks, which its tenants fill. They then try, for long, every kind of write that a
//! full disk might let through. Last, each deletes all that it has. `REGION_SEEDS=100..200` runs other seeds.

use std::{
    collections::{BTreeSet, VecDeque},
    path::Path,
};

use keelbox_chain::{TenantId, Version};
use keelbox_machine::{Disk, Open, memory::MemoryDisk};
use keelbox_region::{Chore, Chunk, Config, Error, Folder, Region, Space, Store, Txn};
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::{
    full_disk::small_disk_config,
    rig::{self, DISK, transact},
};

type Key = [u8; 16];

/// Turns of the whole cell that one write may wait for.
const PATIENCE: usize = 3000;

/// The ways to write without growing.
#[derive(Clone, Copy, PartialEq)]
enum Churn {
    Replace,
    /// As a volume does, for a store through a mapping.
    Overwrite,
    OverwriteAndDeleteOne,
    ReplaceByHalf,
}

const CHURNS: [Churn; 4] =
    [Churn::Replace, Churn::Overwrite, Churn::OverwriteAndDeleteOne, Churn::ReplaceByHalf];

/// The reserve is a small part of the disk, as on a large one.
fn large_disk_config() -> Config {
    Config {
        reserve_bytes: 192 << 10,
        ballast_bytes: 96 << 10,
        checkpoint_bytes: 512 << 10,
        ..small_disk_config()
    }
}

struct Host {
    disk: MemoryDisk,
    capacity_bytes: u64,
    store: Store,
}

impl Host {
    /// Takes every free byte, as another program might.
    fn fill(&self) {
        let filler = self.disk.open(&Path::new(DISK).join("filler"), Open::OrCreate).unwrap();
        filler.allocate(self.capacity_bytes - self.disk.used_bytes()).unwrap();
        self.store.check_space();
    }
}

struct Mirror {
    store: Store,
    folder: Folder,
    lacks: VecDeque<Chunk>,
}

struct Tenant {
    owner: Store,
    region: Region,
    mirrors: Vec<Mirror>,
    chore: Option<Chore>,
    sealed: Version,
    published: Version,
    /// In about the order of their values on disk.
    keys: Vec<Key>,
    churned: usize,
    value_bytes: usize,
}

impl Mirror {
    fn catch_up(&mut self) {
        while let Some(chunk) = self.lacks.front() {
            let spare_bytes = self.store.headroom().room_for_mirrors().spare_bytes;
            if chunk.bytes.len() as u64 > spare_bytes || self.folder.put(chunk).is_err() {
                return;
            }
            self.lacks.pop_front();
        }
    }
}

impl Tenant {
    fn ship(&mut self, chunks: &[Chunk]) {
        for mirror in &mut self.mirrors {
            mirror.lacks.extend(chunks.iter().cloned());
            mirror.catch_up();
        }
    }

    fn has_a_whole_mirror(&self) -> bool {
        self.mirrors.is_empty() || self.mirrors.iter().any(|mirror| mirror.lacks.is_empty())
    }

    /// A commit, and one step of a chore, as an enclave would make them. Whether there was such a step.
    fn turn(&mut self) -> bool {
        let sealed = self.region.seal();
        self.region.persist(sealed.as_slice()).expect("what was admitted fits its owner's disk");
        self.sealed = sealed.as_ref().map_or(self.sealed, |sealed| sealed.version);
        self.ship(sealed.as_ref().map_or(&[], |sealed| sealed.chunks()));
        if self.has_a_whole_mirror() {
            self.published = self.sealed;
        }
        let dead = self.region.published(self.published.number);
        if !dead.is_empty() {
            self.region.folder().remove(&dead).unwrap();
            for Mirror { folder, lacks, .. } in &mut self.mirrors {
                lacks.retain(|chunk| !dead.contains(&chunk.segment));
                folder.sync().and_then(|()| folder.remove(&dead)).unwrap();
            }
        }
        self.mirrors.iter().for_each(|mirror| {
            mirror.store.headroom().keep_room_for_mirrored(self.owner.headroom().chore_bytes())
        });
        let rooms = self.mirrors.iter().map(|mirror| mirror.store.headroom().room_for_mirrors());
        self.region.set_mirror_room(rooms.max_by_key(|room| (!room.is_full(), room.spare_bytes)));
        let may_begin = self.has_a_whole_mirror();
        let chore = self.chore.take().or_else(|| may_begin.then(|| self.region.chore(false))?);
        let Some(mut chore) = chore else { return false };
        match chore.step() {
            Ok(step) => {
                self.ship(&step.chunks);
                if step.done { self.region.finish(chore) } else { self.chore = Some(chore) }
            }
            Err(error) => assert_eq!(error, Error::DiskFull),
        }
        true
    }
}

struct Cell {
    hosts: Vec<Host>,
    tenants: Vec<Tenant>,
    rng: SmallRng,
}

impl Cell {
    fn new(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let config = if rng.random() { large_disk_config() } else { small_disk_config() };
        let copies = 1 + seed % 3;
        let capacities: Vec<_> = (0..copies).map(|_| rng.random_range(12 << 20..18 << 20) / copies).collect();
        Self::on(&capacities, &config, rng)
    }

    fn on(capacities: &[u64], config: &Config, mut rng: SmallRng) -> Self {
        let host = |&capacity_bytes: &u64| {
            let disk = MemoryDisk::new(0);
            disk.set_capacity(Some(capacity_bytes));
            Host { store: rig::store(&disk, config), disk, capacity_bytes }
        };
        let hosts: Vec<_> = capacities.iter().map(host).collect();
        hosts.iter().for_each(|host| host.store.check_space());
        let count = rng.random_range(2..5);
        let tenant = |number: usize| {
            let (name, id) = (format!("t{number}").parse().unwrap(), TenantId([number as u8; 16]));
            let mut holders = hosts.iter().cycle().skip(number).take(hosts.len()).map(|host| Mirror {
                store: host.store.clone(),
                folder: host.store.folder(&name, id, &TenantKey::from_bytes([9; 32])),
                lacks: VecDeque::new(),
            });
            let Mirror { store: owner, folder, .. } = holders.next().unwrap();
            Tenant {
                owner,
                region: folder.open(&Version::EMPTY).unwrap().begin(1, u64::MAX),
                mirrors: holders.collect(),
                chore: None,
                sealed: Version::EMPTY,
                published: Version::EMPTY,
                keys: Vec::new(),
                churned: 0,
                value_bytes: [40, 300, 1000, 1000, 4000][rng.random_range(0..5)],
            }
        };
        let tenants = (0..count).map(tenant).collect();
        Self { hosts, tenants, rng }
    }

    fn turn(&mut self) -> bool {
        self.hosts.iter().for_each(|host| host.store.check_space());
        self.tenants.iter_mut().map(Tenant::turn).filter(|&was_busy| was_busy).count() > 0
    }

    fn wait_until(&mut self, what: &str, holds: impl Fn(&mut Self) -> bool) {
        for _ in 0..PATIENCE {
            if holds(self) {
                return;
            }
            self.turn();
        }
        let rooms: Vec<_> = self.hosts.iter().map(|host| host.store.headroom().room()).collect();
        let stats: Vec<_> = self.tenants.iter().map(|tenant| tenant.region.stats()).collect();
        panic!("it is wedged: {what}\n{rooms:#?}\n{stats:#?}");
    }

    /// Whether it was admitted.
    fn write(&mut self, tenant: usize, body: impl Fn(&mut Txn<'_>) -> Result<(), Error>) -> bool {
        self.turn();
        self.wait_until("a writer is held", |cell| {
            let tenant = &cell.tenants[tenant];
            tenant.has_a_whole_mirror() && !tenant.region.holds_writers()
        });
        let written = transact(&self.tenants[tenant].region, body);
        written.map_err(|error| assert_eq!(error, Error::DiskFull)).is_ok()
    }

    fn batch_len(&self, tenant: usize) -> usize {
        8000 / (self.tenants[tenant].value_bytes + 60)
    }

    fn add(&mut self, tenant: usize) -> bool {
        let keys: Vec<Key> = (0..self.batch_len(tenant)).map(|_| self.rng.random()).collect();
        let value = vec![1; self.tenants[tenant].value_bytes];
        let put = |txn: &mut Txn<'_>| {
            keys.iter().try_for_each(|key| txn.put(Space::Records, key, value.clone().into()))
        };
        self.write(tenant, put) && {
            self.tenants[tenant].keys.extend(keys);
            true
        }
    }

    /// A transaction that does not make the tenant any larger. Its keys lie far apart, so no segment empties soon.
    fn churn(&mut self, tenant: usize, kind: Churn) {
        let (len, Tenant { keys, value_bytes, churned, .. }) =
            (self.batch_len(tenant).max(2), &mut self.tenants[tenant]);
        let place = |step: usize| (*churned + step) * 31 % keys.len().max(1);
        let places: BTreeSet<_> = (0..len.min(keys.len())).map(place).collect();
        let old: Vec<_> = places.iter().map(|&place| keys[place]).collect();
        let value = bytes::Bytes::from(vec![2; *value_bytes]);
        let new: Vec<Key> = match kind {
            Churn::Replace => old.iter().map(|_| self.rng.random()).collect(),
            Churn::Overwrite => old.clone(),
            Churn::OverwriteAndDeleteOne => old.iter().skip(1).copied().collect(),
            Churn::ReplaceByHalf => old.iter().step_by(2).map(|_| self.rng.random()).collect(),
        };
        let body = |txn: &mut Txn<'_>| {
            if kind == Churn::Overwrite {
                txn.waive_quota();
            }
            old.iter().try_for_each(|key| txn.delete(Space::Records, key).map(drop))?;
            new.iter().try_for_each(|key| txn.put(Space::Records, key, value.clone()))
        };
        if self.write(tenant, body) {
            let (Tenant { keys, churned, .. }, mut new) = (&mut self.tenants[tenant], new.into_iter());
            for &place in places.iter().rev() {
                match new.next() {
                    Some(key) => keys[place] = key,
                    None => drop(keys.remove(place)),
                }
            }
            *churned += len;
        }
    }

    fn restart(&mut self, tenant: usize) {
        self.turn();
        self.wait_until("a commit has no mirror", |cell| cell.tenants[tenant].has_a_whole_mirror());
        let tenant = &mut self.tenants[tenant];
        let folder = tenant.region.folder().clone();
        let generation = transact(&tenant.region, |txn| Ok(txn.generation())).unwrap().value + 1;
        tenant.chore = None;
        tenant.region = folder.open(&tenant.sealed).unwrap().begin(generation, u64::MAX);
        let needs = tenant.region.needs();
        folder.remove_strays(&folder.strays(generation, &needs).unwrap()).unwrap();
        for Mirror { folder, lacks, .. } in &mut tenant.mirrors {
            lacks.retain(|chunk| needs.iter().any(|need| need.segment == chunk.segment));
            folder
                .sync()
                .and_then(|()| folder.remove_strays(&folder.strays(generation, &needs).unwrap()))
                .unwrap();
        }
    }

    fn delete_all(&mut self, tenant: usize) {
        let mut keys = std::mem::take(&mut self.tenants[tenant].keys);
        keys.shuffle(&mut self.rng);
        for batch in keys.chunks(100) {
            let delete = |txn: &mut Txn<'_>| {
                batch.iter().try_for_each(|key| txn.delete(Space::Records, key).map(drop))
            };
            assert!(self.write(tenant, delete), "a delete was refused");
        }
    }
}

fn run(seed: u64) {
    let mut cell = Cell::new(seed);
    let mut order: Vec<_> = (0..cell.tenants.len()).collect();
    // The first tenant takes most of the room, so that its dead bytes can be many and still thinly spread.
    let mut refusals = 0;
    while refusals < 50 {
        let tenant = if cell.rng.random_ratio(4, 5) { 0 } else { cell.rng.random_range(0..order.len()) };
        refusals += usize::from(!cell.add(tenant));
    }
    if cell.rng.random_ratio(1, 4) {
        cell.hosts[0].fill();
    }
    for _ in 0..4 {
        let tenant = if cell.rng.random() { 0 } else { cell.rng.random_range(0..order.len()) };
        let kind = CHURNS[cell.rng.random_range(0..CHURNS.len())];
        (0..300).for_each(|_| cell.churn(tenant, kind));
        if cell.rng.random_ratio(1, 3) {
            cell.restart(tenant);
        }
    }
    order.shuffle(&mut cell.rng);
    order.iter().for_each(|&tenant| cell.delete_all(tenant));
    cell.wait_until("the room does not come back", |cell| {
        !cell.turn() && cell.tenants.iter().all(|tenant| tenant.region.stats().disk_bytes < 256 << 10)
    });
    assert!(order.iter().all(|&tenant| cell.add(tenant)));
}

/// A disk that one tenant of long values has filled.
fn filled_by_one(config: &Config) -> Cell {
    let mut cell = Cell::on(&[16 << 20], config, SmallRng::seed_from_u64(0));
    cell.tenants[0].value_bytes = 4000;
    while cell.add(0) {}
    cell
}

#[test]
fn writes_with_no_net_growth_do_not_use_up_the_reserve() {
    for kind in CHURNS {
        let mut cell = filled_by_one(&large_disk_config());
        for _ in 0..500 {
            cell.churn(0, kind);
            let room = cell.hosts[0].store.headroom().room();
            assert!(room.free_bytes >= room.floor_bytes / 2, "{room:?}");
        }
        cell.delete_all(0);
    }
}

#[test]
fn overwrites_that_cannot_fail_go_on_at_the_pace_of_the_cleaner() {
    let stall = |segment_kib: u64| {
        let mut cell = filled_by_one(&Config { min_segment_bytes: segment_kib << 10, ..large_disk_config() });
        let keys = cell.tenants[0].keys.len();
        let goes_on = (0..PATIENCE).any(|_| {
            cell.churn(0, Churn::Overwrite);
            cell.tenants[0].churned > keys / 4
        });
        (!goes_on).then(|| format!("{segment_kib} KiB: {} of {keys}", cell.tenants[0].churned))
    };
    let stalls = Vec::from_iter([32, 64, 96, 128, 192, 256].into_iter().filter_map(stall));
    assert!(stalls.is_empty(), "they stopped at these sizes of segment: {stalls:?}");
}

#[test]
fn a_large_overwrite_that_waits_starts_the_cleaner_before_the_disk_is_about_full() {
    let mut cell = Cell::on(&[16 << 20], &large_disk_config(), SmallRng::seed_from_u64(0));
    let room = |cell: &Cell| cell.hosts[0].store.headroom().room();
    cell.tenants[0].value_bytes = 4000;
    while room(&cell).free_bytes > 6 << 20 {
        assert!(cell.add(0));
    }
    cell.wait_until("the room is not used", |cell| {
        cell.churn(0, Churn::Overwrite);
        room(cell).free_bytes < room(cell).reserve_bytes * 3 / 2
    });
    let keys = cell.tenants[0].keys[..room(&cell).bytes_above_floor() as usize / 4000 + 30].to_vec();
    let overwrite = |txn: &mut Txn<'_>| {
        txn.waive_quota();
        keys.iter().try_for_each(|key| txn.put(Space::Records, key, vec![3; 4000].into()))
    };
    assert!((0..1000).any(|_| cell.write(0, overwrite)), "it waits beside dead bytes: {:?}", room(&cell));
}

/// B1085.
#[test]
fn overwrites_that_split_their_values_go_on_though_another_program_has_filled_the_disk() {
    let config = Config { reserve_bytes: 1 << 20, ballast_bytes: 512 << 10, ..large_disk_config() };
    let mut cell = Cell::on(&[16 << 20], &config, SmallRng::seed_from_u64(0));
    cell.tenants[0].value_bytes = 7800;
    while cell.tenants[0].keys.len() < 320 {
        assert!(cell.add(0));
    }
    cell.hosts[0].store.check_space();
    cell.hosts[0].fill();
    for (number, key) in cell.tenants[0].keys.clone().iter().enumerate() {
        let split = |txn: &mut Txn<'_>| {
            txn.waive_quota();
            txn.put(Space::Records, key, vec![3; 3900].into())?;
            txn.put(Space::Records, format!("{number:0118}").as_bytes(), vec![3; 3900].into())
        };
        assert!((0..1000).any(|_| cell.write(0, split)), "overwrite {number} waits");
    }
}

#[test]
fn whatever_was_admitted_a_delete_and_its_cleaning_still_fit() {
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed)).is_err();
    assert_eq!(crate::model::seeds("0..6").filter(fails).collect::<Vec<_>>(), [], "these seeds failed");
}
