//! Disks with bad blocks, short files or no room.

use super::*;

const LOG: &str = "/disk/group-0/log-0000000000";

#[tokio::test]
async fn a_bad_block_anywhere_leaves_an_older_log_that_goes_on() {
    let open = |disk: &MemoryDisk, members| Store::open(folder(disk), members, 64 << 10, Histogram::new([]));
    let disk = formatted(0);
    let store = open(&disk, 3).unwrap();
    for index in 1..=40 {
        append(&store, entry(TERM, index, vec![7; 1000])).await.unwrap();
    }
    let (whole, mut lengths) = (positions(&store).await, Vec::new());
    for path in data_files(&disk) {
        for byte in (0..disk.machine().disk.size(&path).unwrap()).step_by(4096) {
            let damaged = disk.copy();
            damaged.spoil(&path, byte..byte + 1).unwrap();
            let refusal = open(&damaged, 1).err().expect("a lone replica must not lose entries");
            assert_eq!(refusal.kind(), io::ErrorKind::Unsupported);
            let store = open(&damaged, 3).unwrap();
            let left = positions(&store).await;
            assert!(whole.starts_with(&left), "{path:?} at {byte}");
            append(&store, entry(TERM, left.len() as u64 + 1, vec![8; 1000])).await.unwrap();
            if !path.ends_with("snapshot") {
                let after = open(&damaged.copy_after_power_cut(Loss::All), 3).unwrap();
                assert_eq!(positions(&after).await.len(), left.len() + 1, "{path:?} at {byte}");
                lengths.push(left.len());
            }
        }
    }
    assert!(lengths.is_sorted() && lengths.last() == Some(&40), "only what follows is lost: {lengths:?}");
}

#[tokio::test]
async fn a_file_that_lost_a_truncation_is_not_joined_to_the_next() {
    let (disk, later) = (formatted(0), Term { number: 4, member: 0 });
    let store = open(&disk).unwrap();
    append(&store, entry(TERM, 1, vec![7; 20])).await.unwrap();
    let store = open(&disk).unwrap();
    let size = disk.machine().disk.size(LOG.as_ref()).unwrap();
    store.log.clone().truncate_after(Some(Position::default().into())).await.unwrap();
    for index in 1..=2 {
        append(&store, entry(later, index, vec![8; 600])).await.unwrap();
    }
    disk.tamper(LOG.as_ref(), |bytes| bytes.truncate(size as usize)).unwrap();
    assert_eq!(positions(&open(&disk).unwrap()).await, [Position { term: TERM, index: 1 }]);
}

#[tokio::test]
async fn a_gap_that_format_1_left_between_two_files_loses_only_what_follows_it() {
    let disk = formatted(0);
    let folder = folder(&disk);
    for (name, indexes) in [("log-0000000000", 1..=3), ("log-0000000001", 5..=6)] {
        let frames = folder.frames(name);
        let mut file = frames.header();
        for index in indexes {
            let changes = vec![segments::Change::Append(Position { term: TERM, index }, None)];
            frames.push(&mut file, 0, &segments::Frame { vote: TERM, elected: true, changes });
        }
        folder.replace(name, &file).unwrap();
    }
    assert_eq!(open(&disk).unwrap().log.durable(), Some(Position { term: TERM, index: 3 }));
}

#[tokio::test]
async fn a_disk_that_takes_no_writes_opens_and_reports_but_acknowledges_nothing() {
    let disk = formatted(0);
    append(&open(&disk).unwrap(), entry(TERM, 1, vec![7; 20])).await.unwrap();
    disk.set_faults(Faults { write: 1.0, ..Faults::default() });
    let store = open(&disk).unwrap();
    assert_eq!(store.log.last(), Some(Position { term: TERM, index: 1 }));
    disk.set_faults(Faults::default());
    store.log.adopt(TERM).await.expect_err("what it read is not known to be durable");
}

#[tokio::test]
async fn a_log_file_that_appears_after_the_start_is_not_written_over() {
    let disk = formatted(0);
    let early = open(&disk).unwrap();
    append(&open(&disk).unwrap(), entry(TERM, 1, vec![7; 20])).await.unwrap();
    let real = folder(&disk).read("log-0000000000").unwrap();
    early.log.adopt(TERM).await.expect_err("it has not read that file");
    assert!(folder(&disk).read("log-0000000000").unwrap() == real);
}
