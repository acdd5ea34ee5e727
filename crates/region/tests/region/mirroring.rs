//! A folder claims only what is synced, gap-free and authentic.

use std::path::Path;

use keelbox_chain::{SegmentId, TenantId, Version};
use keelbox_machine::{
    Disk,
    memory::{Faults, Loss, MemoryDisk},
};
use keelbox_region::{Chunk, Config, Error, Extent, Folder, ScrubCursor, Space};
use keelbox_seal::TenantKey;

use crate::{
    damage::{mismatch, used_rig},
    rig::{self, DISK, Rig, transact},
};

/// `count` commits of one segment.
fn chunks(count: usize) -> Vec<Chunk> {
    let mut rig = Rig::new(Config::default());
    for round in 0..count {
        rig.put("key", vec![round as u8; 500].into());
        rig.commit();
    }
    rig.shipped
}

fn restart(disk: &MemoryDisk) -> Folder {
    rig::folder(&rig::store(disk, &Config::tiny()))
}

fn store_all(folder: &Folder, chunks: &[Chunk]) {
    chunks.iter().for_each(|chunk| folder.put(chunk).unwrap());
    folder.sync().unwrap();
}

fn up_to(chunk: &Chunk) -> Vec<Extent> {
    vec![Extent { segment: chunk.segment, len: chunk.end() }]
}

#[test]
fn only_the_bytes_for_a_place_are_accepted() {
    let (chunk, disk) = (chunks(1).remove(0), MemoryDisk::new(0));
    let mut flipped = chunk.bytes.to_vec();
    flipped[30] ^= 1;
    for forged in [
        Chunk { bytes: flipped.into(), ..chunk.clone() },
        Chunk { bytes: chunk.bytes.slice(..chunk.bytes.len() - 1), ..chunk.clone() },
        Chunk { bytes: chunk.bytes.slice(..0), ..chunk.clone() },
        Chunk { offset: 1, ..chunk.clone() },
        Chunk { offset: u64::MAX, ..chunk.clone() },
        Chunk { segment: SegmentId { generation: 2, ..chunk.segment }, ..chunk.clone() },
    ] {
        assert_eq!(restart(&disk).put(&forged), Err(keelbox_store::Error::Forged));
    }
    assert_eq!(disk.counts().steps, 0);
}

#[test]
fn a_hole_ends_the_holdings_whatever_the_length() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let folder = restart(&disk);
    store_all(&folder, &chunks[..5]);
    store_all(&folder, &chunks[6..]);
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[4]));
    assert_eq!(restart(&disk).holdings().unwrap(), up_to(&chunks[4]));
    store_all(&folder, &chunks[5..6]);
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[19]));
}

#[test]
fn what_the_holdings_claim_survives_a_power_cut() {
    let (chunks, disk) = (chunks(10), MemoryDisk::new(0));
    chunks.iter().for_each(|chunk| restart(&disk).put(chunk).unwrap());
    assert_eq!(restart(&disk).holdings().unwrap(), up_to(&chunks[9]));
    disk.power_cut(Loss::All);
    assert_eq!(restart(&disk).read(chunks[9].segment, chunks[9].offset, 4096).unwrap(), chunks[9]);
}

#[test]
fn a_disk_wiped_under_a_running_folder_is_filled_again_durably() {
    let (chunks, disk) = (chunks(1), MemoryDisk::new(0));
    let folder = restart(&disk);
    store_all(&folder, &chunks);
    disk.rewind(&Default::default(), Path::new(DISK));
    store_all(&folder, &chunks);
    disk.power_cut(Loss::All);
    assert_eq!(restart(&disk).holdings().unwrap(), up_to(&chunks[0]));
}

#[test]
fn a_restart_reads_only_what_came_after_the_note() {
    let (chunks, disk) = (chunks(200), MemoryDisk::new(0));
    let folder = restart(&disk);
    chunks.chunks(1).for_each(|chunk| store_all(&folder, chunk));
    disk.power_cut(Loss::All);
    let before = disk.counts().read_bytes;
    assert_eq!(restart(&disk).holdings().unwrap(), up_to(&chunks[199]));
    assert!(disk.counts().read_bytes - before < 4096);
}

#[test]
fn an_old_note_does_not_vouch_for_a_file_made_again() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let folder = restart(&disk);
    store_all(&folder, &chunks);
    folder.remove(&[chunks[0].segment]).unwrap();
    folder.put(&chunks[19]).unwrap();
    assert_eq!(restart(&disk).holdings().unwrap(), []);
}

#[test]
fn a_running_folder_notices_a_shortened_or_removed_file() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let folder = restart(&disk);
    store_all(&folder, &chunks);
    let path = &rig::segment_files(&disk)[0];
    disk.tamper(path, |bytes| bytes.truncate(chunks[7].end() as usize + 5)).unwrap();
    assert_eq!(
        mismatch(folder.check_presence(&up_to(&chunks[19])).map_err(Error::from)).wants[0].offset,
        chunks[7].end()
    );
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[7]));
    disk.remove(path).unwrap();
    assert_eq!(folder.holdings().unwrap(), []);
}

#[test]
fn a_mirrors_scrub_shortens_its_holdings_until_it_is_healed() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let folder = restart(&disk);
    store_all(&folder, &chunks);
    disk.tamper(&rig::segment_files(&disk)[0], |bytes| bytes[chunks[7].offset as usize + 9] ^= 1).unwrap();
    assert_eq!(
        mismatch(folder.scrub(&mut ScrubCursor::default(), 1 << 20).map_err(Error::from)).wants[0].offset,
        chunks[7].offset
    );
    assert_eq!(restart(&disk).holdings().unwrap(), up_to(&chunks[6]));
    store_all(&folder, &chunks[7..8]);
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[19]));
    assert!(folder.scrub(&mut ScrubCursor::default(), 1 << 20).unwrap().done);
}

#[test]
fn bytes_whose_sync_failed_are_claimed_only_once_they_are_written_again() {
    let (chunks, disk) = (chunks(3), MemoryDisk::new(0));
    let folder = restart(&disk);
    store_all(&folder, &chunks[..1]);
    folder.put(&chunks[1]).unwrap();
    disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    assert!(folder.sync().is_err());
    disk.set_faults(Faults::default());
    assert!(folder.sync().is_err());
    disk.set_faults(Faults { write: 1.0, ..Faults::default() });
    assert!(folder.holdings().is_err() && !folder.holds(up_to(&chunks[1])[0]));
    disk.set_faults(Faults::default());
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[1]));
    assert_eq!(restart(&disk.copy_after_power_cut(Loss::All)).holdings().unwrap(), up_to(&chunks[1]));
    store_all(&folder, &chunks[2..]);
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[2]));
}

#[test]
fn removal_spares_another_tenant_of_the_same_name() {
    let old = used_rig(1);
    let (name, id, key) = ("alice".parse().unwrap(), TenantId([8; 16]), TenantKey::from_bytes([1; 32]));
    let new = old.store.folder(&name, id, &key).open(&Version::EMPTY).unwrap().begin(1, u64::MAX);
    transact(&new, |txn| txn.put(Space::Records, b"key", "value".into())).unwrap();
    let sealed = new.seal().unwrap();
    new.persist(std::slice::from_ref(&sealed)).unwrap();
    assert_eq!(old.store.ids(&name).unwrap(), [rig::TENANT, id]);

    old.region.folder().remove_strays(&old.region.folder().strays(7, &[]).unwrap()).unwrap();
    let folder = old.region.folder();
    folder.discard(folder.set_aside(u64::MAX, [0; 8]).unwrap().unwrap()).unwrap();
    assert_eq!(old.store.ids(&name).unwrap(), [id]);
    new.folder().open(&sealed.version).unwrap();
    old.store.destroy(&name, id).unwrap();
    assert!(old.disk.files(Path::new(DISK)).is_empty() && old.store.tenants().unwrap().is_empty());
}

#[test]
fn a_copy_for_a_restore_shares_no_segment_with_its_source() {
    for source in [used_rig(2), Rig::new(Config::tiny())] {
        let disk = MemoryDisk::new(0);
        let opened = source.region.folder().open(&source.anchored).unwrap();
        let version = opened.copy_into(&restart(&disk), 9).finish(1000, 77).unwrap();
        disk.power_cut(Loss::All);
        assert!(version.number > 1000);
        let mut expected = source.expected.clone();
        expected.insert(
            (keelbox_region::Space::System, b"restored".into()),
            77_u64.to_le_bytes().to_vec().into(),
        );
        assert!(rig::read_back(&disk, &source.config, &version).unwrap() == expected);
        assert!(restart(&disk).holdings().unwrap().iter().all(|extent| extent.segment.generation == 9));
    }
}

#[test]
fn a_new_process_does_not_trust_what_a_failed_sync_left_readable() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let folder = restart(&disk);
    chunks.iter().for_each(|chunk| folder.put(chunk).unwrap());
    disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    assert!(folder.sync().is_err());
    disk.set_faults(Faults::default());
    assert_eq!(restart(&disk).holdings().unwrap(), up_to(&chunks[19]));
    disk.power_cut(Loss::All);
    for chunk in chunks {
        assert_eq!(restart(&disk).read(chunk.segment, chunk.offset, chunk.bytes.len()), Ok(chunk));
    }
}

#[test]
fn bytes_that_a_failed_comparison_lost_are_not_claimed_by_the_next_sync() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let folder = restart(&disk);
    chunks.iter().for_each(|chunk| folder.put(chunk).unwrap());
    disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    assert!(folder.holdings().is_err());
    disk.set_faults(Faults::default());
    let _ = folder.sync();
    assert_eq!(folder.holdings().unwrap(), up_to(&chunks[19]));
    disk.power_cut(Loss::All);
    for chunk in chunks {
        assert_eq!(restart(&disk).read(chunk.segment, chunk.offset, chunk.bytes.len()), Ok(chunk));
    }
}

#[test]
fn a_folder_that_a_clone_removed_and_made_again_is_made_durable() {
    let (chunks, disk) = (chunks(20), MemoryDisk::new(0));
    let (folder, clone) = (restart(&disk), restart(&disk));
    folder.put(&chunks[0]).unwrap();
    folder.sync().unwrap();
    folder.remove(&[chunks[0].segment]).unwrap();
    clone.discard(clone.set_aside(u64::MAX, [0; 8]).unwrap().unwrap()).unwrap();
    disk.machine().disk.sync_dir("/disk/tenants".as_ref()).unwrap();
    clone.put(&chunks[0]).unwrap();
    folder.put(&chunks[0]).unwrap();
    folder.sync().unwrap();
    disk.power_cut(Loss::All);
    let chunk = &chunks[0];
    assert_eq!(restart(&disk).read(chunk.segment, chunk.offset, chunk.bytes.len()).as_ref(), Ok(chunk));
}
