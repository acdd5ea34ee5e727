//! A replica that is alone in its group, and so has to tell damage from a power cut by itself.

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const SECTOR_BYTES: usize = 512;

fn open(disk: &MemoryDisk) -> io::Result<Arc<Store>> {
    Store::open(folder(disk), 1, 32 << 10, Histogram::new([]))
}

async fn written(entries: u64) -> (MemoryDisk, Vec<Position>) {
    let disk = formatted(0);
    let store = open(&disk).unwrap();
    for index in 1..=entries {
        append(&store, entry(TERM, index, vec![7; 90])).await.unwrap();
    }
    (disk.copy(), positions(&store).await)
}

/// Returns whether it refused.
async fn assert_loses_nothing(damaged: &MemoryDisk, whole: &[Position]) -> bool {
    let before = damaged.snapshot().0;
    match open(damaged) {
        Ok(store) => assert_eq!(positions(&store).await, whole),
        Err(error) => {
            assert_eq!(error.kind(), io::ErrorKind::Unsupported, "{error}");
            assert!(damaged.snapshot().0 == before, "it has changed its files");
            return true;
        }
    }
    false
}

#[tokio::test]
async fn it_opens_whole_or_refuses_whatever_befalls_one_file() {
    let mut refusals = 0;
    for seed in 0..400 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (disk, whole) = written(random.random_range(1..200)).await;
        let files = disk.files(Path::new("/disk"));
        let path = &files[random.random_range(0..files.len())];
        let damage = |bytes: &mut Vec<u8>| {
            let used = bytes.iter().rposition(|&byte| byte != 0).unwrap();
            let at = if random.random() { used } else { random.random_range(0..=used) };
            let sector = bytes.chunks_mut(SECTOR_BYTES).nth(at / SECTOR_BYTES).unwrap();
            match random.random_range(0..6) {
                0 => sector.fill(0),
                1 => random.fill(sector),
                2 => bytes[at] ^= 1,
                3 => bytes.truncate(at),
                4 => bytes.fill(0),
                _ => bytes.clear(),
            }
        };
        match seed % 8 {
            0 => disk.machine().disk.remove(path).unwrap(),
            _ => disk.tamper(path, damage).unwrap(),
        }
        println!("seed {seed}: {path:?}");
        refusals += usize::from(assert_loses_nothing(&disk, &whole).await);
    }
    assert!(refusals > 200, "{refusals} refusals");
}

#[tokio::test]
async fn intact_frames_behind_a_zeroed_sector_show_damage_with_no_note_of_the_extent() {
    let (disk, whole) = written(40).await;
    disk.machine().disk.remove("/disk/group-0/extent".as_ref()).unwrap();
    for sector in 0..8 {
        let (damaged, zero) =
            (disk.copy(), |bytes: &mut Vec<u8>| bytes[sector * SECTOR_BYTES..][..SECTOR_BYTES].fill(0));
        damaged.tamper("/disk/group-0/log-0000000000".as_ref(), zero).unwrap();
        assert!(assert_loses_nothing(&damaged, &whole).await, "sector {sector}");
    }
}

#[tokio::test]
async fn no_power_cut_is_taken_for_damage() {
    let open = |disk: &MemoryDisk| Store::open(folder(disk), 1, VOLUME_BYTES, Histogram::new([])).unwrap();
    for steps in 0.. {
        let disk = formatted(steps);
        let store = open(&disk);
        disk.stop_after(steps);
        let allowed = work(&store).await;
        for loss in [Loss::All, Loss::Random, Loss::Random] {
            let log = open(&disk.copy_after_power_cut(loss)).log.clone();
            assert!(allowed.contains(&(log.vote(), log.last().unwrap())), "after {steps} steps");
        }
        if !disk.has_stopped() {
            return;
        }
    }
}

#[tokio::test]
async fn damage_to_the_last_frame_is_noticed_after_a_power_cut() {
    for entries in 1..20 {
        let disk = formatted(0);
        let store = open(&disk).unwrap();
        for index in 1..=entries {
            append(&store, entry(TERM, index, vec![7; 90])).await.unwrap();
        }
        let after = disk.copy_after_power_cut(Loss::All);
        let zero_the_end = |bytes: &mut Vec<u8>| {
            let used = bytes.iter().rposition(|&byte| byte != 0).unwrap();
            bytes[used - 20..].fill(0);
        };
        after.tamper("/disk/group-0/log-0000000000".as_ref(), zero_the_end).unwrap();
        assert!(assert_loses_nothing(&after, &positions(&store).await).await);
    }
}
