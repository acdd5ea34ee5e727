//! `<disk>/heads`, edited by a hostile host: it yields only published heads, and forgets none from before the damage.

use std::{
    path::Path,
    sync::{Arc, LazyLock},
};

use keelbox_chain::{Descriptor, FenceKind, Head, Lineage, Record, RunId, TenantId, Version};
use keelbox_machine::{Disk, memory::MemoryDisk};
use keelbox_mirror::HeadsFile;
use keelbox_seal::{Keyring, TenantKey};

use crate::{edits, log::store, records::descriptor};

const FILE: &str = "/disk/heads";

struct Good {
    disk: MemoryDisk,
    keys: Keyring,
    /// Each published head, and the file as it was once that had been saved.
    saved: Vec<(Head, Vec<u8>)>,
}

/// Three heads each of three tenants, two of which have one name.
static GOOD: LazyLock<Good> = LazyLock::new(|| {
    let disk = MemoryDisk::new(0);
    disk.create_dir(Path::new("/disk/tenants")).expect("the disk works");
    let keys = Keyring::generate(&disk.machine());
    let (file, mut saved) = (load(&disk, &keys), Vec::new());
    for (id, name) in [(1, "alice"), (2, "bob"), (3, "alice")] {
        let (tenant, tenant_key) = (TenantId([id; 16]), TenantKey::from_bytes([id; 32]));
        let key = tenant_key.signing_key();
        let descriptor = Descriptor {
            name: name.parse().expect("a valid name"),
            sealed_key: keys.seal_key(&disk.machine(), tenant, &tenant_key),
            ..descriptor(&key)
        };
        let mut head = Head::start(Record::create(tenant, descriptor, [6; 16], &key)).expect("a creation");
        for number in 1..4 {
            file.seen.note(&head);
            file.save().expect("the disk works");
            saved.push((head.clone(), edits::read(&disk, Path::new(FILE))));
            head.advance(head.anchor(Version { number, ..Version::EMPTY }, &key));
            // Enough boots for bob's entries to hold more generations than his fences name.
            for boot in (0..3).filter(|_| name == "bob") {
                head.advance(head.next_fence(FenceKind::Boot, head.descriptor().clone(), [boot; 16], &key));
            }
        }
    }
    Good { disk, keys, saved }
});

fn load(disk: &MemoryDisk, keys: &Keyring) -> Arc<HeadsFile> {
    let file = HeadsFile::new(store(disk), keys.clone(), RunId(disk.machine().random()), None);
    file.load();
    file
}

fn all(file: &HeadsFile) -> Vec<Lineage> {
    file.seen.at_least().names().iter().flat_map(|name| file.seen.at_least().named(name)).collect()
}

pub fn examples() -> Vec<Vec<u8>> {
    edits::examples()
}

/// The input is a list of edits.
pub fn check(input: &[u8]) {
    let Good { disk, keys, saved } = &*GOOD;
    let disk = disk.copy();
    edits::apply(&disk, Path::new("/disk"), input);
    let edited = edits::read(&disk, Path::new(FILE));

    let file = load(&disk, keys);
    let loaded = all(&file);
    for head in loaded.iter().map(Lineage::head) {
        assert!(saved.iter().any(|(published, _)| published == head), "{head:?} was never published");
    }
    for (head, _) in saved.iter().filter(|(_, bytes)| edited.starts_with(bytes)) {
        let is_covered = loaded.iter().any(|it| it.has(&head.last) == Some(true));
        assert!(is_covered, "{head:?} is forgotten");
    }

    // Damage does not hide what is saved after it.
    let (newest, _) = &saved[saved.len() - 1];
    file.seen.note(newest);
    file.save().expect("the disk works");
    let set = |file: &HeadsFile| all(file).into_iter().collect::<std::collections::HashSet<_>>();
    assert!(set(&load(&disk, keys)) == set(&file));
}
