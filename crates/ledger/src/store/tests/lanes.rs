//! A witness's appends that are under way at once, on real threads. The clock moves only when a test moves it.

use tokio::time::advance;

use super::{
    witnessed::{Keeper, writer},
    *,
};

/// A start, before its first append.
async fn started(disk: &MemoryDisk) -> (Arc<Store>, Keeper) {
    let store = Store::open(folder(disk), 3, 1 << 20, Histogram::new([])).unwrap();
    store.log.adopt(TERM).await.unwrap();
    let keeper = Keeper::of(&store);
    (store, keeper)
}

/// A disk on which as many appends have overlapped as may, each with the anchor of another tenant.
async fn overlapped() -> (MemoryDisk, usize) {
    let disk = formatted(0);
    let (_store, mut keeper) = started(&disk).await;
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
    let (disk, appends) = overlapped().await;
    assert_eq!([appends, named(&disk, "witnessed").len(), named(&disk, "synced").len()], [5; 3]);
    let store = open(&disk.copy_after_power_cut(Loss::All)).unwrap();
    assert_eq!((store.lost.is_set(), store.take_witness().0.kept().count()), (false, 5));
}

/// B2030
#[tokio::test(start_paused = true)]
async fn appends_that_do_not_overlap_keep_to_one_lane() {
    let disk = formatted(0);
    let (_store, mut keeper) = started(&disk).await;
    keeper.disk.turns_lanes = false;
    for number in 0..5 {
        keeper.begin_soon(&writer(&format!("t{number}")).anchor()).await;
        keeper.await_those_begun().await;
    }
    assert_eq!([named(&disk, "witnessed").len(), named(&disk, "synced").len()], [1, 1]);
}

/// B1850. The newest frame names none of those that were under way with it.
#[tokio::test(start_paused = true)]
async fn the_loss_of_any_frame_that_counted_marks_the_disk() {
    let (disk, _) = overlapped().await;
    for name in named(&disk, "witnessed") {
        let damaged = disk.copy();
        folder(&damaged).remove(&name).unwrap();
        assert!(open(&damaged).unwrap().lost.is_set(), "{name}");
    }
}

/// Begins an append that finds no room for its lane's file, and returns once there is room again.
async fn begin_in_vain(disk: &MemoryDisk, keeper: &mut Keeper) {
    let (removed, is_removed) = std::sync::mpsc::channel();
    let steps = AtomicU64::new(0);
    // The file is made, written and removed.
    disk.before_each_step(move |disk, path| {
        if path.to_string_lossy().contains("witnessed-") {
            match steps.fetch_add(1, std::sync::atomic::Ordering::SeqCst) {
                1 => disk.set_capacity(Some(0)),
                2 => _ = (disk.set_capacity(None), removed.send(())),
                _ => {}
            }
        }
    });
    keeper.begin_soon(&writer("in-vain").anchor()).await;
    disk.machine().blocking(move || is_removed.recv().unwrap()).await;
}

/// B1920 and B1924. The witness loop hears of a failure only in its next turn, and may try to begin another append before that.
#[tokio::test]
async fn no_append_begins_behind_one_that_carries_rows_and_its_failure_removes_no_old_file() {
    let disk = formatted(0);
    let (store, mut keeper) = started(&disk).await;
    let vouched = writer("vouched").anchor();
    keeper.keep(std::slice::from_ref(&vouched)).await.unwrap();
    store.folder.close().await;
    let (store, mut keeper) = started(&disk).await;
    begin_in_vain(&disk, &mut keeper).await;
    store.folder.close().await;
    assert!(!keeper.begin(&writer("later").anchor()));
    assert!(keeper.next_result().await.is_err());
    let store = open(&disk).unwrap();
    assert!(!store.lost.is_set());
    assert!(store.take_witness().0.kept().any(|row| row.0.to_record() == vouched), "its row is gone");
}

/// B1921.
#[tokio::test]
async fn an_append_that_counts_is_noted_though_a_later_one_has_failed() {
    let disk = formatted(0);
    let (store, mut keeper) = started(&disk).await;
    keeper.keep(&[]).await.unwrap();
    let held = disk.hold_syncs(Path::new("/disk/group-0/witnessed-"));
    assert!(keeper.begin(&writer("vouched").anchor()));
    let sync = held.next().await;
    begin_in_vain(&disk, &mut keeper).await;
    // A third can begin only once the second has ended.
    keeper.begin_soon(&writer("later").anchor()).await;
    drop((held.next().await, held, sync));
    keeper.next_result().await.unwrap();
    store.folder.close().await;
    folder(&disk).remove(&named(&disk, "witnessed")[1]).unwrap();
    assert!(open(&disk).unwrap().lost.is_set(), "the loss of its frame passes for a power cut");
}

/// B1924 and B1925. Some of these cuts come as a lap gets the last of the rows that were only in the lap before.
#[tokio::test(start_paused = true)]
async fn damage_is_noticed_though_a_power_cut_has_kept_an_append_and_lost_the_one_before() {
    for (earlier, is_own) in (0..24).flat_map(|count| [(count, false), (count, true)]) {
        let (disk, mut idle, mut busy) = (formatted(0), writer("idle"), writer("busy"));
        let store = Store::open(folder(&disk), 3, VOLUME_BYTES / 2, Histogram::new([])).unwrap();
        store.log.adopt(TERM).await.unwrap();
        let mut keeper = Keeper::of(&store);
        [&idle, &busy].into_iter().for_each(|tenant| keeper.admit(tenant));
        let vouched = idle.anchor();
        keeper.keep(std::slice::from_ref(&vouched)).await.unwrap();
        for _ in 0..earlier {
            keeper.keep(&[busy.anchor()]).await.unwrap();
        }
        let held = disk.hold_syncs(Path::new("/disk/group-0/witnessed-"));
        held.doom_next();
        assert!(keeper.begin(&if is_own { idle.anchor() } else { busy.anchor() }));
        let _lost = held.next().await;
        advance(Duration::from_millis(10)).await;
        let _kept = if keeper.begin(&busy.anchor()) { Some(held.next().await) } else { None };
        let after = disk.copy_after_power_cut(Loss::All);
        assert!(!open(&after.copy()).unwrap().lost.is_set(), "a power cut passes for damage");
        for name in named(&after, "witnessed") {
            let damaged = after.copy();
            folder(&damaged).remove(&name).unwrap();
            let store = open(&damaged).unwrap();
            let has_row = store.take_witness().0.kept().any(|row| row.0.tenant() == vouched.tenant());
            assert!(has_row || store.lost.is_set(), "{name} after {earlier} appends, {is_own}");
        }
    }
}
