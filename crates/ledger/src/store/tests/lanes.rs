//! A witness's appends that are under way at once, on real threads. The clock moves only when a test moves it.

use tokio::time::advance;

use super::{
    witnessed::{Keeper, writer},
    *,
};

/// A disk on which as many appends have overlapped as `level` allows, each with the anchor of another tenant.
async fn overlapped(level: Level) -> (MemoryDisk, usize) {
    let disk = formatted(0);
    let store = Store::open(folder_at(level, &disk), 3, 1 << 20, Histogram::new([])).unwrap();
    store.log.adopt(TERM).await.unwrap();
    let mut keeper = Keeper::of(&store);
    keeper.keep(&[]).await.unwrap();
    let (held, mut syncs) = (disk.hold_syncs(Path::new("/disk/group-0/witnessed-")), Vec::new());
    while keeper.begin(&writer(&format!("t{}", syncs.len())).anchor()) {
        syncs.push(held.next().await);
        advance(Duration::from_millis(10)).await;
    }
    let appends = syncs.len();
    drop((held, syncs));
    keeper.await_those_begun().await;
    (disk, appends)
}

fn named(disk: &MemoryDisk, start: &str) -> Vec<String> {
    folder(disk).prepare().unwrap().into_iter().filter(|it| it.starts_with(start)).collect()
}

#[tokio::test(start_paused = true)]
async fn each_append_under_way_has_a_file_and_a_note_to_itself() {
    for (level, lanes) in [(Level::EIGHT, 1), (Level::NINE, 5)] {
        let (disk, appends) = overlapped(level).await;
        assert_eq!([appends, named(&disk, "witnessed").len(), named(&disk, "synced").len()], [lanes; 3]);
        let store = open(&disk.copy_after_power_cut(Loss::All)).unwrap();
        assert_eq!((store.lost.is_set(), store.take_witness().0.kept().count()), (false, lanes));
    }
}

/// B1850. The newest frame names none of those that were under way with it.
#[tokio::test(start_paused = true)]
async fn the_loss_of_any_frame_that_counted_marks_the_disk() {
    let (disk, _) = overlapped(Level::NINE).await;
    for name in named(&disk, "witnessed") {
        let damaged = disk.copy();
        folder(&damaged).remove(&name).unwrap();
        assert!(open(&damaged).unwrap().lost.is_set(), "{name}");
    }
}
