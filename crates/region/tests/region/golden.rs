//! Files written by an earlier build must open whole.
//!
//! Never write a folder under `tests/golden` again. For a new format, add one with
//! `GOLDEN=tests/golden/vN cargo test -p keelbox-region -- --ignored write_golden`.
#![allow(clippy::disallowed_methods)]

use std::{fs, path::Path};

use bytes::Bytes;
use keelbox_chain::{Era, Milestone, Stamp, Version};
use keelbox_machine::{Disk, Open, memory::MemoryDisk};
use keelbox_region::{Config, Space, docket::Finding};

use crate::{
    docket,
    rig::{self, Contents, DISK, Rig, transact},
};

/// In every space: values in leaves, in commits and staged.
fn records() -> impl Iterator<Item = (Space, Vec<u8>, Bytes)> {
    (0..90usize).map(|it| (Space::ALL[it % 6], format!("key {it}").into(), vec![it as u8; it * 3].into()))
}

/// Enough to cut a commit into pieces.
fn long_records() -> impl Iterator<Item = (Space, Vec<u8>, Bytes)> {
    (0..129).map(|it| (Space::Files, format!("{it:0>2048}").into(), Bytes::new()))
}

fn expected() -> Contents {
    let kept = records().enumerate().filter(|(index, _)| index % 10 > 0).map(|(_, record)| record);
    kept.chain(long_records()).map(|(space, key, value)| ((space, key), value)).collect()
}

#[test]
fn golden_files_open_whole() {
    let mut formats = 0;
    for golden in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden")).unwrap() {
        let (golden, disk, dir) =
            (golden.unwrap().path(), MemoryDisk::new(0), Path::new(DISK).join("tenants/alice"));
        disk.create_dir(&dir).unwrap();
        for file in fs::read_dir(golden.join("alice")).unwrap().map(Result::unwrap) {
            let copy = disk.open(&dir.join(file.file_name()), Open::OrCreate).unwrap();
            copy.write_at(&fs::read(file.path()).unwrap(), 0).unwrap();
        }
        let version: Version = postcard::from_bytes(&fs::read(golden.join("version")).unwrap()).unwrap();
        let folder = rig::folder(&rig::store(&disk, &Config::default()));
        let holdings = folder.holdings().unwrap();
        assert!(disk.counts().read_bytes < 4096, "the note is understood");
        let opened = folder.open(&version).unwrap();
        opened.verify_all().unwrap();
        assert_eq!(holdings, opened.needs());
        let region = opened.begin(3, u64::MAX);
        let shelved = transact(&region, |txn| {
            txn.select(15);
            let found = (txn.count(Space::Records)?, txn.get(Space::Records, b"key")?);
            txn.delete(Space::Records, b"key").and(txn.delete(Space::Shelves, b"")).map(|_| found)
        });
        let has_shelves = !golden.ends_with("v1") && !golden.ends_with("v2");
        assert_eq!(shelved.unwrap().value, (has_shelves.into(), has_shelves.then(|| "shelved".into())));
        assert!(rig::contents(&region).unwrap() == expected());
        let has_docket = golden.ends_with("v5");
        for (client, number, reply) in [(0, 5, "folded"), (1, 7, "in the tail")] {
            let expected = if has_docket {
                Finding::Answered(docket::kept(number, &reply.into()))
            } else {
                Finding::New
            };
            assert_eq!(docket::find(&region, client, number), expected);
        }
        formats += 1;
    }
    assert!(formats > 0);
}

#[test]
#[ignore = "writes new golden files"]
fn write_golden_files() {
    let mut rig = Rig::new(Config { min_segment_bytes: 8192, ..Config::tiny() });
    transact(&rig.region, |txn| {
        txn.select(3);
        txn.put(Space::Records, b"key", "shelved".into())?;
        txn.swap(3, 15)
    })
    .unwrap();
    transact(&rig.region, |txn| docket::enter(txn, 0, 5, &"folded".into())).unwrap();
    for (index, (space, key, value)) in records().enumerate() {
        let blob = if index % 4 == 0 { rig.region.stage(value).unwrap().0 } else { value.into() };
        transact(&rig.region, |txn| txn.put_blob(space, &key, blob.clone())).unwrap();
        // A run then has deletions too.
        if index == 78 {
            transact(&rig.region, |txn| txn.delete(Space::Records, b"key 30")).unwrap();
        }
        if index < 80 { rig.settle(index > 70) } else { rig.commit() }
    }
    rig.reboot(u64::MAX);
    transact(&rig.region, |txn| {
        docket::enter(txn, 1, 7, &"in the tail".into())?;
        records().step_by(10).try_for_each(|(space, key, _)| txn.delete(space, &key).map(drop))?;
        long_records().try_for_each(|(space, key, value)| txn.put(space, &key, value))
    })
    .unwrap();
    let milestone = Some(Milestone { index: 1000, author: [7; 4] });
    rig.commit_stamped(Some(Stamp {
        era: Era(1),
        published: rig.anchored.number,
        milestone,
        released: None,
    }));
    assert!(rig.region.stats().runs > 0);
    rig.region.folder().holdings().unwrap();

    let golden = std::path::PathBuf::from(std::env::var("GOLDEN").unwrap());
    fs::create_dir(&golden).and_then(|()| fs::create_dir(golden.join("alice"))).unwrap();
    fs::write(golden.join("version"), postcard::to_stdvec(&rig.anchored).unwrap()).unwrap();
    for (path, bytes) in rig.disk.snapshot().0.into_iter().filter_map(|(path, bytes)| Some((path, bytes?))) {
        fs::write(golden.join("alice").join(path.file_name().unwrap()), &*bytes).unwrap();
    }
}
