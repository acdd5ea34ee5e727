//! An input as a list of a host's edits to files. Their keys are random, so their own bytes would make no corpus.

use std::path::Path;

use keelbox_machine::memory::MemoryDisk;

/// What to do, to which file, at which offset (two bytes), and with which byte.
const EDIT_BYTES: usize = 5;

pub fn examples() -> Vec<Vec<u8>> {
    (0..5).map(|kind| vec![kind, kind, 7, 1, 0x80]).chain([Vec::new()]).collect()
}

/// Edits the files under `dir`.
pub fn apply(disk: &MemoryDisk, dir: &Path, input: &[u8]) {
    let (files, before) = (disk.files(dir), disk.snapshot());
    for &[kind, file, low, high, byte] in input.as_chunks::<EDIT_BYTES>().0 {
        let pick = |index: u8| &files[usize::from(index) % files.len()];
        let edit = |bytes: &mut Vec<u8>| {
            let at = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
            match kind % 5 {
                0 => bytes.iter_mut().skip(at).take(1).for_each(|old| *old ^= byte),
                1 => bytes.iter_mut().skip(at).take(4).for_each(|old| *old = byte),
                2 => bytes.truncate(at),
                3 => bytes.insert(at, byte),
                _ => drop(
                    bytes.splice(at.., before.0[pick(byte)].iter().flat_map(|other| other.iter().copied())),
                ),
            }
        };
        disk.tamper(pick(file), edit).expect("the file exists");
    }
}

pub fn read(disk: &MemoryDisk, file: &Path) -> Vec<u8> {
    disk.snapshot().0[file].iter().flat_map(|bytes| bytes.iter().copied()).collect()
}
