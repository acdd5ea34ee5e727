use std::{path::Path, time::Duration};

use keelbox_chain::{SegmentId, TenantId};
use keelbox_machine::memory::{Faults, Loss, MemoryDisk};
use keelbox_seal::TenantKey;

use crate::{Chunk, Config, Folder, Store, frame::Kind};

fn folder(disk: &MemoryDisk) -> Folder {
    let (note_bytes, note_interval) = ((u64::MAX, u64::MAX), Duration::MAX);
    let config =
        Config { reserve_bytes: 0, ballast_bytes: 0, note_bytes, note_interval, sync_bytes: 4 << 20 };
    let store = Store::new(disk.machine(), Path::new("/disk"), config);
    store.check_space();
    store.folder(&"t".parse().unwrap(), TenantId([1; 16]), &TenantKey::from_bytes([1; 32]))
}

fn accept(folder: &Folder, segment: u8) -> Chunk {
    let (segment, mut bytes) = (SegmentId { generation: 1, random: [segment; 16] }, Vec::new());
    folder.cipher(segment).seal(Kind::Commit, 0, &[7; 980], &mut bytes);
    let chunk = Chunk { segment, offset: 0, bytes: bytes.into() };
    folder.accept(chunk.clone()).unwrap();
    chunk
}

/// Between the start and the end of a write-back, another caller's sync fails, or a segment is removed, or neither.
#[tokio::test]
async fn a_write_back_that_was_started_writes_again_only_what_may_be_lost() {
    for (meanwhile, written_bytes) in [("nothing", 1000), ("failure", 3000), ("removal", 2000)] {
        let disk = MemoryDisk::new(0);
        let mirror = folder(&disk);
        let (first, second) = (accept(&mirror, 1), accept(&mirror, 2));
        mirror.clone().start_write_back().await;
        match meanwhile {
            "failure" => {
                disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
                mirror.sync_written().unwrap_err();
                disk.set_faults(Faults::default());
            }
            "removal" => mirror.remove(&[first.segment]).unwrap(),
            _ => {}
        }
        let (third, before) = (accept(&mirror, 3), disk.counts().written_bytes);
        mirror.write_back().unwrap();
        assert_eq!(disk.counts().written_bytes - before, written_bytes, "{meanwhile}");
        disk.power_cut(Loss::All);
        for chunk in [second, third] {
            assert_eq!(folder(&disk).read(chunk.segment, 0, 0), Ok(chunk), "{meanwhile}");
        }
    }
}
