//! A host that starts keeps the ballast that it finds.

use std::path::Path;

use keelbox_machine::{Disk, Open, memory::MemoryDisk};
use keelbox_store::{Config, Store};

const DISK_BYTES: u64 = 16 << 20;
const BALLAST_BYTES: u64 = 256 << 10;

fn start(disk: &MemoryDisk) {
    let config = Config {
        reserve_bytes: 2 * BALLAST_BYTES,
        ballast_bytes: BALLAST_BYTES,
        note_bytes: (512 << 10, 64 << 20),
        note_interval: std::time::Duration::from_secs(1),
        sync_bytes: 4 << 20,
    };
    Store::new(disk.machine(), Path::new("/disk"), config).check_space();
}

/// B1246.
#[test]
fn a_kill_at_any_step_of_a_start_leaves_the_whole_ballast_and_wastes_no_room() {
    for steps in 0.. {
        let disk = MemoryDisk::new(0);
        disk.set_capacity(Some(DISK_BYTES));
        disk.create_dir(Path::new("/disk")).unwrap();
        start(&disk);
        disk.stop_after(steps);
        start(&disk);
        let was_killed = disk.has_stopped();
        disk.carry_on();

        let filler_bytes = DISK_BYTES - disk.used_bytes();
        disk.open(Path::new("/filler"), Open::New).unwrap().truncate(filler_bytes).unwrap();
        start(&disk);
        assert_eq!(disk.size(Path::new("/disk/ballast")).unwrap(), BALLAST_BYTES, "after {steps} steps");
        assert_eq!(disk.used_bytes(), filler_bytes + BALLAST_BYTES, "after {steps} steps");
        if !was_killed {
            break;
        }
    }
}
