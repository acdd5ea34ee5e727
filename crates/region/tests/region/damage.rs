//! A host that changes the disk gets an error that says how, never a wrong answer.

use std::path::Path;

use bytes::Bytes;
use keelbox_chain::{TenantId, Version};
use keelbox_machine::{
    Disk, Open,
    memory::{Faults, MemoryDisk, Snapshot},
};
use keelbox_region::{Config, Error, Folder, Mismatch, MismatchKind, Region, ScrubCursor, Space};
use keelbox_seal::TenantKey;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::rig::{self, DISK, Rig, transact};

/// A tree, a tail, dead blocks and several segments.
pub fn used_rig(seed: u64) -> Rig {
    let (mut rig, mut rng) = (Rig::seeded(Config::tiny(), seed), SmallRng::seed_from_u64(seed));
    for _ in 0..120 {
        let len = rng.random_range(0..200);
        rig.put(&format!("key {}", rng.random_range(0..40)), rig::random_bytes(&mut rng, len));
        rig.settle(false);
    }
    rig
}

pub fn mismatch<T>(result: Result<T, Error>) -> Mismatch {
    match result {
        Err(Error::Mismatch(mismatch)) => mismatch,
        Err(other) => panic!("not a mismatch: {other}"),
        Ok(_) => panic!("nothing was noticed"),
    }
}

pub fn scrub(region: &Region) -> Result<(), Error> {
    let mut cursor = ScrubCursor::default();
    while !region.scrub(&mut cursor, 700)?.done {}
    Ok(())
}

pub fn heal(folder: &Folder, from: &Folder, mismatch: &Mismatch) {
    for want in &mismatch.wants {
        let mut offset = want.offset;
        while offset < want.end {
            let chunk = from.read(want.segment, offset, (want.end - offset) as usize).unwrap();
            folder.put(&chunk).unwrap();
            offset = chunk.end();
        }
    }
    folder.sync().unwrap();
}

#[test]
fn any_flipped_byte_is_an_error_or_harmless_and_verification_knows_which() {
    let rig = used_rig(1);
    let (mut live, mut dead) = (0, 0);
    for path in rig::segment_files(&rig.disk) {
        for at in (0..rig.disk.size(&path).unwrap() as usize).step_by(13) {
            let disk = rig.disk.copy();
            disk.tamper(&path, |bytes| bytes[at] ^= 0x10).unwrap();
            let opened = rig::folder(&rig::store(&disk, &rig.config)).open(&rig.anchored);
            let verified = opened.and_then(|opened| opened.verify_all());
            match rig::read_back(&disk, &rig.config, &rig.anchored) {
                Ok(contents) => {
                    assert!(contents == rig.expected && verified.is_ok());
                    dead += 1;
                }
                Err(error) => {
                    assert_eq!(mismatch::<()>(Err(error)).kind, MismatchKind::Damaged);
                    assert_eq!(mismatch(verified).kind, MismatchKind::Damaged);
                    live += 1;
                }
            }
        }
    }
    assert!(live > 100 && dead > 20, "{live} live, {dead} dead");
}

#[test]
fn the_scrub_reports_a_bad_live_block_and_cleans_away_a_bad_dead_one() {
    let (mut live, mut dead) = (0, 0);
    let each_file = |seed| rig::segment_files(&used_rig(seed).disk).into_iter().map(move |path| (seed, path));
    let mut rng = SmallRng::seed_from_u64(0);
    for (seed, path) in (0..60).flat_map(each_file) {
        let mut rig = used_rig(seed);
        scrub(&rig.region).unwrap();
        let at = rng.random_range(0..rig.disk.size(&path).unwrap() as usize);
        rig.disk.tamper(&path, |bytes| bytes[at] ^= 1).unwrap();
        if rig::read_back(&rig.disk, &rig.config, &rig.anchored).is_err() {
            assert_eq!(mismatch(scrub(&rig.region)).kind, MismatchKind::Damaged);
            live += 1;
        } else {
            scrub(&rig.region).unwrap();
            rig.settle(false);
            assert!(!rig::segment_files(&rig.disk).contains(&path), "seed {seed}");
            rig.assert_intact();
            dead += 1;
        }
    }
    assert!(live > 30 && dead > 30, "{live} live, {dead} dead");
}

#[test]
fn a_rewound_folder_is_refused_with_both_versions_and_left_alone() {
    let mut rig = used_rig(2);
    let (old_disk, old) = (rig.disk.snapshot(), rig.anchored);
    for reboots in [false, true] {
        if reboots {
            rig.reboot(u64::MAX);
        }
        rig.put("newer", Bytes::from_static(b"write"));
        rig.commit();
        let disk = rig.disk.copy();
        disk.rewind(&old_disk, Path::new(DISK));
        let steps = disk.counts().steps;
        let found = mismatch(rig::read_back(&disk, &rig.config, &rig.anchored));
        assert_eq!(
            (found.kind, found.expected, found.found),
            (MismatchKind::Rewound, Some(rig.anchored.number), Some(old.number))
        );
        assert_eq!(disk.counts().steps, steps);
    }
}

#[test]
fn a_blank_disk_or_another_tenants_files_are_not_an_empty_tenant() {
    let rig = used_rig(3);
    assert_eq!(
        mismatch(rig::read_back(&MemoryDisk::new(0), &rig.config, &rig.anchored)).kind,
        MismatchKind::Missing
    );
    let store = || rig::store(&rig.disk, &rig.config);
    let name = "alice".parse().unwrap();
    let other_id = store().folder(&name, TenantId([8; 16]), &TenantKey::from_bytes([9; 32]));
    assert_eq!(mismatch(other_id.open(&rig.anchored)).kind, MismatchKind::Missing);
    let other_key = store().folder(&name, rig::TENANT, &TenantKey::from_bytes([1; 32]));
    assert_eq!(mismatch(other_key.open(&rig.anchored)).kind, MismatchKind::Damaged);
}

#[test]
fn whatever_the_host_did_healing_ends_in_a_few_rounds() {
    for seed in 0..100 {
        let (rig, mut rng) = (used_rig(seed % 5), SmallRng::seed_from_u64(seed));
        let (disk, files) = (rig.disk.copy(), rig::segment_files(&rig.disk));
        for path in &files {
            let len = disk.size(path).unwrap() as usize;
            let (a, b) = (rng.random_range(0..len), rng.random_range(0..len));
            match rng.random_range(0..8) {
                0 => disk.remove(path),
                1 => disk.tamper(path, |bytes| bytes.truncate(a)),
                2 => disk.tamper(path, |bytes| bytes[a.min(b)..a.max(b)].fill(0)),
                3 => disk.tamper(path, |bytes| rng.fill(&mut bytes[a..])),
                4 => disk.tamper(path, |bytes| bytes.rotate_left(a)),
                5 => disk.tamper(path, |bytes| bytes[a..].fill(0x11)),
                _ => Ok(()),
            }
            .unwrap();
        }
        let folder = rig::folder(&rig::store(&disk, &rig.config));
        let mut rounds = 0;
        while let Err(error) = folder.open(&rig.anchored).and_then(|opened| opened.verify_all()) {
            heal(&folder, rig.region.folder(), &mismatch::<()>(Err(error)));
            rounds += 1;
            assert!(rounds <= 2 * files.len(), "seed {seed}");
        }
        assert!(rig::read_back(&disk, &rig.config, &rig.anchored).unwrap() == rig.expected);
    }
}

#[test]
fn a_version_that_points_anywhere_is_an_error() {
    let rig = used_rig(4);
    let head = rig.anchored;
    for version in [
        Version { len: u32::MAX, ..head },
        Version { len: 0, ..head },
        Version { offset: u64::MAX, ..head },
        Version { offset: 1 << 31, ..head },
        Version { number: head.number + 1, ..head },
    ] {
        mismatch(rig.region.folder().open(&version));
    }
}

#[test]
fn a_file_swapped_under_a_running_region_stops_its_next_commit() {
    let mut rig = Rig::new(Config::default());
    rig.put("a", vec![1; 100].into());
    rig.commit();
    let old = rig.disk.snapshot();
    rig.put("b", vec![2; 100].into());
    rig.commit();
    rig.assert_intact();

    // A new file under the old name, so the descriptor that reads have cached still sees the right bytes.
    let path = &rig::segment_files(&rig.disk)[0];
    rig.disk.remove(path).unwrap();
    rig.disk.open(path, Open::OrCreate).unwrap().write_at(old.0[path].as_ref().unwrap(), 0).unwrap();
    assert_eq!(mismatch(rig.region.check_presence()).kind, MismatchKind::Rewound);
    assert_eq!(mismatch(scrub(&rig.region)).kind, MismatchKind::Rewound);
    rig.put("c", vec![3; 100].into());
    let gone = Error::Io("bytes that were written have gone".into());
    assert_eq!(rig.region.persist(rig.region.seal().as_slice()), Err(gone));
}

#[test]
fn an_upload_whose_file_has_gone_is_not_committed() {
    let rig = Rig::new(Config::tiny());
    // Enough to fill its segment, which is then synced.
    let (blob, _) = rig.region.stage(vec![1; 5000].into()).unwrap();
    rig.disk.remove(&rig::segment_files(&rig.disk)[0]).unwrap();
    transact(&rig.region, |txn| txn.put_blob(Space::Extents, b"key", blob.clone())).unwrap();
    assert_eq!(mismatch(rig.region.persist(rig.region.seal().as_slice())).kind, MismatchKind::Missing);
}

#[test]
fn reads_use_a_healed_file_without_a_reboot() {
    let mut rig = used_rig(5);
    rig.reboot(u64::MAX);
    let spare = rig::folder(&rig::store(&rig.disk.copy(), &rig.config));
    transact(&rig.region, |txn| txn.get(Space::Records, b"key 1")).unwrap();
    rig.disk.rewind(&Snapshot::default(), Path::new(DISK));
    for _ in 0..=rig.region.needs().len() {
        match rig::contents(&rig.region) {
            Ok(contents) => return assert!(contents == rig.expected),
            error => heal(rig.region.folder(), &spare, &mismatch(error)),
        }
    }
    panic!("healing never ended");
}

#[test]
fn a_failed_sync_is_never_retried() {
    let mut rig = used_rig(6);
    rig.put("a", Bytes::new());
    rig.disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    let sealed = rig.region.seal();
    assert!(matches!(rig.region.persist(sealed.as_slice()), Err(Error::Io(_))));
    rig.disk.set_faults(Faults::default());
    assert!(matches!(rig.region.persist(sealed.as_slice()), Err(Error::Io(_))));
}

#[test]
fn a_fenced_clone_on_the_same_disk_cannot_harm_its_successor() {
    let mut clone = used_rig(7);
    let mut successor = Rig {
        disk: clone.disk.clone(),
        anchored: clone.anchored,
        expected: clone.expected.clone(),
        ..Rig::new(Config::tiny())
    };
    successor.reboot(u64::MAX);
    // The clone goes on writing, folding and cleaning, but none of it is published.
    for round in 0..200 {
        clone.put(&format!("key {}", round % 40), vec![0; 100].into());
        if let Some(mut chore) = clone.region.chore(false) {
            while !chore.step().unwrap().done {}
            clone.region.finish(chore);
        }
        clone.region.persist(clone.region.seal().as_slice()).unwrap();
        clone.region.folder().remove(&clone.region.published(clone.anchored.number)).unwrap();
        clone.region.folder().remove_strays(&clone.region.folder().strays(1, &[]).unwrap()).unwrap();
        successor.put("own", vec![round; 100].into());
        successor.commit();
    }
    successor.assert_intact();
}

#[test]
fn the_live_frames_are_just_what_a_restore_needs() {
    let mut padded = 0;
    for seed in 0..12 {
        let (mut rig, mut rng) = (used_rig(seed), SmallRng::seed_from_u64(seed));
        // A commit in pieces, in the tail or not.
        (0..rng.random_range(0..200)).for_each(|number| rig.put(&format!("small {number}"), "value".into()));
        rig.commit();
        let (source, version) = (rig.region.folder(), rig.anchored);
        let mut frames = Vec::new();
        for extent in source.open(&version).unwrap().needs() {
            let live = source.live_frames(&version, extent.segment).unwrap();
            frames.extend(live.into_iter().map(|offset| source.read(extent.segment, offset, 0).unwrap()));
        }
        let unpack = |left_out: Option<usize>| {
            let scratch = rig::folder(&rig::store(&MemoryDisk::new(0), &rig.config));
            let kept = frames.iter().enumerate().filter(|(index, _)| Some(*index) != left_out);
            kept.for_each(|(_, frame)| scratch.put(frame).unwrap());
            scratch
        };
        let restore = |scratch: Folder| {
            let disk = MemoryDisk::new(0);
            let target = rig::folder(&rig::store(&disk, &rig.config));
            let restored = scratch.open_with_gaps(&version)?.copy_into(&target, 9).finish(0, 0)?;
            rig::read_back(&disk, &rig.config, &restored)
        };
        padded += usize::from(unpack(None).open(&version).is_err());
        let mut restored = restore(unpack(None)).unwrap();
        restored.retain(|(space, _), _| *space != Space::System);
        assert!(restored == rig.expected, "seed {seed}");
        (0..frames.len()).for_each(|index| drop(mismatch(restore(unpack(Some(index))))));
    }
    assert!(padded > 0, "no segment ended in a dead block");
}
