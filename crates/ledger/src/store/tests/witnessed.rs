//! The files of witnessed anchors.

use std::{collections::VecDeque, future::poll_fn};

use super::*;
use crate::Change;

/// Stands in for the witness loop.
pub struct Keeper {
    witness: Witness,
    disk: Witnessed,
}

impl Keeper {
    pub fn of(store: &Store) -> Self {
        let (witness, disk) = store.take_witness();
        Self { witness, disk }
    }

    pub async fn keep(&mut self, anchors: &[Record]) -> io::Result<()> {
        anchors.iter().filter(|it| self.witness.inherit(it)).for_each(|new| self.disk.push(new.clone()));
        self.disk.begin(&self.witness, &Histogram::new([]));
        while self.disk.durable() < self.disk.needed() {
            poll_fn(|context| self.disk.poll_durable(context)).await?;
        }
        Ok(())
    }
}

pub fn writer(name: &str) -> Writer {
    Writer::create(&Machine::os(), name.parse().unwrap(), "host".parse().unwrap(), vec![])
}

fn found(disk: &MemoryDisk) -> Vec<Record> {
    open(disk).unwrap().take_witness().0.kept().cloned().collect()
}

fn files(disk: &MemoryDisk) -> Vec<u64> {
    let paths = disk.files(Path::new("/disk"));
    let mine = paths.iter().filter(|path| path.to_string_lossy().contains("witnessed"));
    mine.map(|path| disk.machine().disk.size(path).unwrap()).collect()
}

/// Through several laps and starts, with one anchor that is never applied, and the others applied a little later.
/// Returns those that were synced and are still kept.
async fn go_round(disk: &MemoryDisk, creation: &Record, stuck: &Record, anchors: &[Record]) -> Vec<Record> {
    let (mut synced, mut unapplied, mut applied) = (Vec::new(), VecDeque::new(), vec![creation.clone()]);
    for (start, anchors) in anchors.chunks(15).enumerate() {
        let Ok(store) = Store::open(folder(disk), 3, 4 * VOLUME_BYTES, Histogram::new([])) else { break };
        if store.log.adopt(TERM).await.is_err() {
            break;
        }
        let mut keeper = Keeper::of(&store);
        applied.iter().for_each(|record| keeper.witness.apply(Change::Appended(record.clone())));
        for anchor in (start == 0).then_some(stuck).into_iter().chain(anchors) {
            if keeper.keep(std::slice::from_ref(anchor)).await.is_err() {
                return synced;
            }
            synced.push(anchor.clone());
            unapplied.extend((anchor != stuck).then_some(anchor));
            if unapplied.len() > 4 {
                let oldest = unapplied.pop_front().unwrap();
                keeper.witness.apply(Change::Appended(oldest.clone()));
                applied.push(oldest.clone());
                synced.retain(|it| it != oldest);
            }
        }
    }
    synced
}

#[tokio::test]
async fn a_power_cut_at_any_step_keeps_every_synced_anchor_that_is_not_applied() {
    let mut busy = writer("a");
    let (creation, stuck) = (busy.head.fence.clone(), writer("b").anchor());
    let anchors: Vec<_> = (0..45).map(|_| busy.anchor()).collect();
    for steps in 0.. {
        let disk = formatted(steps);
        disk.stop_after(steps);
        let kept = go_round(&disk, &creation, &stuck, &anchors).await;
        for loss in [Loss::All, Loss::Random, Loss::Random] {
            let after = disk.copy_after_power_cut(loss);
            assert!(
                !open(&after).unwrap().lost.is_set(),
                "a power cut after {steps} steps passes for damage"
            );
            let found = found(&after);
            assert!(kept.iter().all(|it| found.contains(it)), "{found:?} after {steps} steps");
        }
        if !disk.has_stopped() {
            assert!(
                kept.len() == 5 && !found(&disk.copy()).contains(&anchors[30]),
                "the files are written over"
            );
            let disk = disk.copy();
            assert!(files(&disk).len() == 2 && files(&disk).iter().all(|&size| size < 4 * VOLUME_BYTES));
            return;
        }
    }
}

#[tokio::test]
async fn an_anchor_that_is_read_back_after_a_failed_sync_is_made_durable() {
    let (disk, mut writer) = (formatted(0), writer("a"));
    let anchors = [(); 2].map(|()| writer.anchor());
    let mut keeper = Keeper::of(&open(&disk).unwrap());
    keeper.keep(&anchors[..1]).await.unwrap();
    disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
    keeper.keep(&anchors[1..]).await.unwrap_err();
    disk.set_faults(Faults::default());
    Keeper::of(&open(&disk).unwrap()).keep(&anchors).await.unwrap();
    assert_eq!(found(&disk.copy_after_power_cut(Loss::All)), anchors);
}

#[tokio::test]
async fn the_anchors_in_a_log_of_format_3_outlast_it_and_the_folder_is_then_of_this_format() {
    let disk = disk_with(GOLDEN_V3);
    let (before, store) = (found(&disk), open(&disk).unwrap());
    store.log.adopt(TERM).await.unwrap();
    let logs = Vec::from_iter(store.folder.prepare().unwrap().into_iter().filter(|it| it.starts_with("log")));
    let newest = logs.last().unwrap();
    assert!(!Path::new(GOLDEN_V3).join(newest).exists());
    assert!(store.folder.read(newest).unwrap().starts_with(&store.folder.frames(newest).header()));
    Keeper::of(&store).keep(&[]).await.unwrap();
    logs.iter().for_each(|name| store.folder.remove(name).unwrap());
    assert_eq!((before.len(), found(&disk.copy_after_power_cut(Loss::All))), (2, before));
}
