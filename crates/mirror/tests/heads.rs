//! The file of heads that were seen, in each of its formats. A golden one is the fleet's key and then the file.

use std::{path::Path, sync::Arc};

use keelbox_chain::{FenceKind, Head, Lineage};
use keelbox_machine::{Disk, Open, memory::MemoryDisk};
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
    let file = HeadsFile::new(store.files(), keys.clone());
    file.load().unwrap();
    file
}

fn branches(file: &HeadsFile) -> Vec<Lineage> {
    file.seen.named(&"t00000".parse().unwrap())
}

/// Release 0.3.0 wrote it, for two tenants in their third generation. It was then given nine more, and a rival.
#[test]
fn a_released_file_opens_and_becomes_the_golden_one_of_this_release() {
    let (disk, keys) = disk_with(include_bytes!("golden/heads-1"));
    let file = load(&disk, &keys);
    let [released] = &branches(&file)[..] else { panic!("{:?}", branches(&file)) };
    let mut head = released.head().clone();
    assert_eq!((file.seen.names().len(), head.rank().1, head.slot().0, head.version().number), (2, 3, 4, 2));

    let key = keys.unseal_key(head.tenant(), &head.descriptor().sealed_key).unwrap().signing_key();
    let boot = |head: &Head, id| {
        let fence = head.next_fence(FenceKind::Boot, head.descriptor().clone(), [id; 16], &key);
        Head { fence: fence.clone(), last: fence }
    };
    let rival = boot(&head, 1);
    for _ in 0..9 {
        head = boot(&head, 0);
        file.seen.note(&head);
    }
    file.seen.note(&rival);
    file.save().unwrap();

    let (golden, _) = disk_with(include_bytes!("golden/heads-2"));
    for disk in [&disk, &golden] {
        let loaded = branches(&load(disk, &keys));
        assert!(loaded.iter().map(Lineage::head).eq([&head, &rival]));
        assert_eq!(loaded[0].has(&released.head().last), Some(true));
    }
}
