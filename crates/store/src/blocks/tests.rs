#![allow(clippy::disallowed_methods)]

use std::{
    fs,
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
    sync::{Barrier, atomic::AtomicBool},
    thread,
};

use keelbox_machine::{Disk, Open, Os};

use super::*;

const FILES: u32 = 300;
const FILE_BYTES: usize = 1 << 20;
const BAD: usize = 170 * BLOCK_BYTES as usize;

fn run(program: &str, flags: &[&str], paths: &[&Path]) {
    assert!(Command::new(program).args(flags).args(paths).status().unwrap().success(), "{program}");
}

struct Mounted<'a>(&'a Path);

impl<'a> Mounted<'a> {
    fn new(image: &Path, at: &'a Path) -> Self {
        run("mount", &["-o", "loop"], &[image, at]);
        Self(at)
    }
}

impl Drop for Mounted<'_> {
    fn drop(&mut self) {
        run("umount", &[], &[self.0]);
    }
}

fn content(number: u32) -> Vec<u8> {
    let mut bytes = vec![0; FILE_BYTES];
    blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes[BAD..][..6].copy_from_slice(b"DAMAGE");
    bytes
}

/// Each file has one bad block.
fn damaged_btrfs<'a>(image: &Path, dir: &'a Path) -> Mounted<'a> {
    fs::create_dir(dir).unwrap();
    fs::File::create(image).unwrap().set_len(800 << 20).unwrap();
    run("mkfs.btrfs", &["-q"], &[image]);
    let mounted = Mounted::new(image, dir);
    (0..FILES).for_each(|number| fs::write(dir.join(number.to_string()), content(number)).unwrap());
    drop(mounted);
    let mut bytes = fs::read(image).unwrap();
    bytes.chunks_mut(BLOCK_BYTES as usize).filter(|it| it.starts_with(b"DAMAGE")).for_each(|it| it[0] ^= 1);
    fs::write(image, bytes).unwrap();
    Mounted::new(image, dir)
}

/// B1245.
#[test]
#[ignore = "it needs root and mkfs.btrfs; scripts/test-filesystems runs it"]
fn healing_on_btrfs_works_while_readers_hold_the_bad_block_in_the_cache() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("mount");
    let _mounted = damaged_btrfs(&scratch.path().join("image"), &dir);
    for number in 0..20 {
        let (path, good, is_over) = (dir.join(number.to_string()), content(number), AtomicBool::new(false));
        let (file, reader) = (Os.open(&path, Open::Existing).unwrap(), fs::File::open(&path).unwrap());
        let read = |at| drop(reader.read_exact_at(&mut [0], at));
        (0..FILE_BYTES as u64).step_by(BLOCK_BYTES as usize).for_each(read);
        let (healed, started) = (BAD - 100..BAD + BLOCK_BYTES as usize + 100, Barrier::new(5));
        let written = thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    started.wait();
                    while !is_over.load(Relaxed) {
                        read(BAD as u64);
                    }
                });
            }
            started.wait();
            let written = write_over(&*file, &good[healed.clone()], healed.start as u64);
            is_over.store(true, Relaxed);
            written
        });
        written.unwrap();
        assert!(read_exact(&*file, 0, FILE_BYTES).unwrap() == Some(good));
    }
}

#[test]
#[ignore = "it needs root and mkfs.btrfs; scripts/test-filesystems runs it"]
fn healing_on_btrfs_beside_a_reader_keeps_every_good_block() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path().join("mount");
    let _mounted = damaged_btrfs(&scratch.path().join("image"), &dir);
    let harmed = (0..FILES).filter(|&number| {
        let (path, good, is_over) = (dir.join(number.to_string()), content(number), AtomicBool::new(false));
        let file = Os.open(&path, Open::Existing).unwrap();
        let reader = fs::File::open(&path).unwrap();
        // Small reads in order make Linux read ahead in large units.
        let failed_reads = || {
            let offsets = (0..FILE_BYTES as u64).step_by(BLOCK_BYTES as usize);
            offsets.filter(|&at| reader.read_exact_at(&mut [0], at).is_err()).count()
        };
        assert!(failed_reads() > 0, "the damage does not show");
        // Both ends lie in good blocks.
        let healed = BAD - 100..BAD + BLOCK_BYTES as usize + 100;
        let started = Barrier::new(2);
        let written = thread::scope(|scope| {
            scope.spawn(|| {
                started.wait();
                while !is_over.load(Relaxed) {
                    failed_reads();
                }
            });
            started.wait();
            let read = read_exact(&*file, 0, BAD);
            let written = write_over(&*file, &good[healed.clone()], healed.start as u64);
            is_over.store(true, Relaxed);
            read.is_ok_and(|read| read.as_deref() == Some(&good[..BAD])) && written.is_ok()
        });
        !written || read_exact(&*file, 0, FILE_BYTES).unwrap() != Some(good)
    });
    assert_eq!(harmed.count(), 0);
}
