//! A block that the disk cannot read is damage like any other, although a write to a part of it fails too.

use std::path::{Path, PathBuf};

use keelbox_machine::{Disk, memory::MemoryDisk};
use keelbox_region::{Config, Error, MismatchKind, ScrubCursor};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    damage::{heal, mismatch},
    rig::{self, DISK, Rig},
};

/// Segments of several blocks, with a tree and a tail.
fn filled() -> Rig {
    let config = Config { min_segment_bytes: 16 << 10, checkpoint_bytes: 8 << 10, ..Config::tiny() };
    let (mut rig, mut rng) = (Rig::seeded(config, 0), SmallRng::seed_from_u64(0));
    for key in 0..200 {
        let len = rng.random_range(0..600);
        rig.put(&format!("key {key}"), rig::random_bytes(&mut rng, len));
        rig.settle(false);
    }
    rig.region.folder().holdings().unwrap();
    rig
}

/// A copy of the disk for each block of each file, the note too, with that block and perhaps the next gone bad.
fn spoilt(rig: &Rig) -> impl Iterator<Item = (MemoryDisk, PathBuf)> {
    let files = rig.disk.files(Path::new(DISK)).into_iter();
    let starts =
        |path: PathBuf| (0..rig.disk.size(&path).unwrap()).step_by(4096).map(move |at| (path.clone(), at));
    files.flat_map(starts).flat_map(|it| [(it.clone(), 1), (it, 4097)]).map(|((path, at), len)| {
        let disk = rig.disk.copy();
        disk.spoil(&path, at..at + len).unwrap();
        (disk, path)
    })
}

#[test]
fn an_owner_heals_each_frame_that_it_cannot_read() {
    let (rig, mut healed) = (filled(), 0);
    for (disk, _) in spoilt(&rig) {
        let folder = rig::folder(&rig::store(&disk, &rig.config));
        let (read, before) = (|| rig::read_back(&disk, &rig.config, &rig.anchored), healed);
        while let error @ Err(_) = read() {
            let found = mismatch(error);
            assert!(found.kind == MismatchKind::Damaged && healed < before + 200);
            heal(&folder, rig.region.folder(), &found);
            healed += 1;
        }
        assert!(read().unwrap() == rig.expected);
    }
    assert!(healed > 100 && keelbox_store::bad_block_reads() > 0);
}

#[test]
fn a_mirrors_scrub_finds_it_and_healing_makes_the_copy_whole() {
    let rig = filled();
    for (disk, path) in spoilt(&rig) {
        let (folder, mut cursor) = (rig::folder(&rig::store(&disk, &rig.config)), ScrubCursor::default());
        let is_whole = || rig.region.needs().into_iter().all(|extent| folder.holds(extent));
        folder.holdings().unwrap();
        loop {
            match folder.scrub(&mut cursor, 3000).map_err(Error::from) {
                Ok(step) if step.done => break,
                Ok(_) => {}
                error => heal(&folder, rig.region.folder(), &mismatch(error)),
            }
        }
        // What came after the note is found wanting without a scrub, and sent again by the owner.
        for extent in rig.region.needs().into_iter().filter(|&extent| !folder.holds(extent)) {
            rig.shipped
                .iter()
                .filter(|it| it.segment == extent.segment)
                .for_each(|it| folder.put(it).unwrap());
        }
        folder.sync().unwrap();
        assert!(is_whole(), "{path:?}");
        assert!(rig::read_back(&disk, &rig.config, &rig.anchored).unwrap() == rig.expected);
    }
}

#[test]
fn a_mirror_that_appends_to_a_bad_block_stops_claiming_it() {
    let (mut rig, disk) = (Rig::new(Config::default()), MemoryDisk::new(0));
    let mirror = rig::folder(&rig::store(&disk, &rig.config));
    for key in ["first", "second"] {
        rig::segment_files(&disk).iter().for_each(|path| disk.spoil(path, 0..1).unwrap());
        rig.put(key, vec![1; 100].into());
        rig.commit();
        mirror.put(rig.shipped.last().unwrap()).unwrap();
        mirror.sync().unwrap();
    }
    assert_eq!(mirror.holdings().unwrap(), []);
}
