//! The file of heads that were seen, in each of its formats. A golden one is the fleet's key and then the file.

use std::{path::Path, sync::Arc};

use keelbox_chain::{FenceKind, Head, Lineage, RunId};
use keelbox_machine::{
    Disk, Open,
    memory::{Loss, MemoryDisk},
};
use keelbox_mirror::HeadsFile;
use keelbox_region::{Config, Store};
use keelbox_seal::Keyring;

const FILE: &str = "/disk/heads";

fn disk_with(golden: &[u8]) -> (MemoryDisk, Keyring) {
    let (disk, (keys, file)) = (MemoryDisk::new(0), postcard::take_from_bytes(golden).unwrap());
    disk.create_dir(Path::new("/disk/tenants")).unwrap();
    disk.open(Path::new(FILE), Open::OrCreate).unwrap().write_at(file, 0).unwrap();
    (disk, Keyring::from_bytes(keys, "host"))
}

fn load(disk: &MemoryDisk, keys: &Keyring) -> Arc<HeadsFile> {
    let store = Store::new(disk.machine(), Path::new("/disk"), Config::default());
    store.check_space();
    let file = HeadsFile::new(store.files(), keys.clone(), RunId(disk.machine().random()), None);
    file.load();
    file
}

fn branches(file: &HeadsFile) -> Vec<Lineage> {
    file.seen.at_least().named(&"t00000".parse().unwrap())
}

fn boot(keys: &Keyring, head: &Head, id: u8) -> Head {
    let key = keys.unseal_key(head.tenant(), &head.descriptor().sealed_key).unwrap().signing_key();
    let fence = head.next_fence(FenceKind::Boot, head.descriptor().clone(), [id; 16], &key);
    Head { fence: fence.clone(), last: fence }
}

/// Sees one more generation, and returns its head if that is saved.
fn save_a_boot(file: &HeadsFile, keys: &Keyring, after: &Head) -> Option<Head> {
    let head = boot(keys, after, 0);
    file.seen.note(&head);
    file.save().ok().map(|()| head)
}

/// A disk on which this release has saved twice, and the last head.
fn saved_disk() -> (MemoryDisk, Keyring, Head) {
    let (disk, keys) = disk_with(include_bytes!("golden/heads-1"));
    let file = load(&disk, &keys);
    let first = save_a_boot(&file, &keys, branches(&file)[0].head()).unwrap();
    let last = save_a_boot(&file, &keys, &first).unwrap();
    (disk.copy(), keys, last)
}

fn has(file: &HeadsFile, head: &Head) -> bool {
    branches(file).iter().any(|it| it.has(&head.last) == Some(true))
}

/// Release 0.3.0 wrote it, for two tenants in their third generation. It was then given nine more, and a rival.
#[test]
fn a_released_file_opens_and_becomes_the_golden_one_of_this_release() {
    let (disk, keys) = disk_with(include_bytes!("golden/heads-1"));
    let file = load(&disk, &keys);
    let [released] = &branches(&file)[..] else { panic!("{:?}", branches(&file)) };
    let mut head = released.head().clone();
    assert_eq!(
        (file.seen.at_least().names().len(), head.rank().1, head.slot().0, head.version().number),
        (2, 3, 4, 2)
    );

    let rival = boot(&keys, &head, 1);
    for _ in 0..9 {
        head = boot(&keys, &head, 0);
        file.seen.note(&head);
    }
    file.seen.note(&rival);
    file.save().unwrap();

    let (golden, _) = disk_with(include_bytes!("golden/heads-2"));
    for disk in [&disk, &golden] {
        let file = load(disk, &keys);
        let loaded = branches(&file);
        assert!(file.seen.whole().is_ok());
        assert!(loaded.iter().map(Lineage::head).eq([&head, &rival]));
        assert_eq!(loaded[0].has(&released.head().last), Some(true));
    }
}

/// B1960
#[test]
fn wrong_or_missing_bytes_never_pass_for_fewer_heads() {
    let (good, keys, head) = saved_disk();
    let edits: [fn(&mut Vec<u8>, usize); 3] =
        [|it, at| it[at] ^= 0x40, |it, at| it[at..].fill(0), |it, at| it.truncate(at)];
    let len = good.size(Path::new(FILE)).unwrap() as usize;
    let places = (0..100).step_by(3).chain((100..len).step_by(41));
    for (at, (kind, edit)) in places.flat_map(|at| edits.iter().enumerate().map(move |it| (at, it))) {
        let disk = good.copy();
        disk.tamper(Path::new(FILE), |bytes| edit(bytes, at)).unwrap();
        let file = load(&disk, &keys);
        let has_all = has(&file, &head) && file.seen.at_least().names().len() == 2;
        assert!(has_all || file.seen.whole().is_err(), "edit {kind} at {at}");
    }
}

#[test]
fn no_power_cut_looks_like_damage() {
    let (good, keys, first) = saved_disk();
    for steps in 0.. {
        let (disk, mut saved) = (good.copy(), first.clone());
        let file = load(&disk, &keys);
        disk.stop_after(steps);
        for _ in 0..4 {
            saved = save_a_boot(&file, &keys, &saved).unwrap_or(saved);
        }
        for _ in 0..10 {
            let file = load(&disk.copy_after_power_cut(Loss::Random), &keys);
            assert!(file.seen.whole().is_ok() && has(&file, &saved), "after {steps} steps");
        }
        if !disk.has_stopped() {
            break;
        }
    }
}

/// B1960 and B1963
#[test]
fn every_unread_file_is_kept_until_it_has_been_read() {
    let (disk, keys, head) = saved_disk();
    let (mut heads, mut contents) = (vec![head.clone()], Vec::new());
    for (id, name) in [(1, FILE), (2, FILE), (3, "/disk/heads.new")] {
        if name != FILE {
            disk.rename(Path::new(FILE), Path::new(name)).unwrap();
        }
        disk.tamper(Path::new(name), |bytes| contents.push(bytes.clone())).unwrap();
        disk.spoil(Path::new(name), 0..1).unwrap();
        let file = load(&disk, &keys);
        heads.push(save_a_boot(&file, &keys, &boot(&keys, &head, id)).unwrap());
        assert!(file.seen.whole().is_err());
    }
    for (name, bytes) in ["heads.unread", "heads.unread.2", "heads.unread.3"].iter().zip(contents) {
        assert!(load(&disk, &keys).seen.whole().is_err());
        let mended = disk.open(&Path::new("/disk").join(name), Open::Existing).unwrap();
        mended.truncate(0).and_then(|()| mended.write_at(&bytes, 0)).unwrap();
        load(&disk, &keys).save().unwrap();
    }
    let file = load(&disk, &keys);
    assert!(file.seen.whole().is_ok() && heads.iter().all(|head| has(&file, head)));
    assert!(disk.list(Path::new("/disk")).unwrap().iter().all(|it| !it.contains("unread")));
}

/// B3281. The first process has begun a fresh file when the second makes a whole save.
#[test]
fn two_processes_on_one_disk_never_write_into_one_file() {
    let (disk, keys, head) = saved_disk();
    let (first, second) = (load(&disk, &keys), load(&disk, &keys));
    let held = disk.hold_syncs(Path::new("/disk/heads.new"));
    let heads = std::thread::scope(|scope| {
        let earlier = scope.spawn(|| save_a_boot(&first, &keys, &head));
        let sync = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .unwrap()
            .block_on(held.next());
        drop(held);
        let later = save_a_boot(&second, &keys, &boot(&keys, &head, 1));
        drop(sync);
        [earlier.join().unwrap(), later].map(|it| it.expect("it is saved"))
    });
    let file = load(&disk.copy_after_power_cut(Loss::All), &keys);
    assert!(file.seen.whole().is_ok() && heads.iter().all(|head| has(&file, head)));
}
