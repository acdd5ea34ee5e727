//! Two appends whose syncs are under way at once, on real threads. The clock moves only when a test moves it.

use std::thread;

use keelbox_machine::memory::HeldSync;
use tokio::{task::JoinHandle, time::advance};

use super::*;

const SLOW_SYNC: Duration = Duration::from_millis(10);
const LOG_FILES: &str = "/disk/group-0/log-";

/// Entry 1 is durable. The syncs of entries 2 and 3 have done their work, and have yet to return.
struct Overlapped {
    disk: MemoryDisk,
    store: Arc<Store>,
    syncs: [Option<HeldSync>; 2],
    appends: [JoinHandle<io::Result<()>>; 2],
}

fn start(store: &Arc<Store>, index: u64, bytes: usize) -> JoinHandle<io::Result<()>> {
    let store = store.clone();
    tokio::spawn(async move { append(&store, entry(TERM, index, vec![7; bytes])).await })
}

impl Overlapped {
    async fn new(entry_bytes: usize, doomed: Option<u64>) -> Self {
        let disk = formatted(0);
        let store = open(&disk).unwrap();
        let held = disk.hold_syncs(Path::new(LOG_FILES));
        let begin = async |index| {
            if doomed == Some(index) {
                held.doom_next();
            }
            let (append, sync) = (start(&store, index, entry_bytes), held.next().await);
            advance(SLOW_SYNC).await;
            (append, Some(sync))
        };
        // Only a disk that has been slow gets overlapping syncs.
        let (slow, sync) = begin(1).await;
        drop(sync);
        slow.await.unwrap().unwrap();
        let (earlier, later) = (begin(2).await, begin(3).await);
        Self { disk, store, syncs: [earlier.1, later.1], appends: [earlier.0, later.0] }
    }

    /// Lets the syncs return in `order`. Says which appends succeeded, how far the log calls itself durable, and
    /// how far a power cut leaves it.
    async fn finish(mut self, order: [usize; 2]) -> ([bool; 2], u64, u64) {
        for sync in order {
            self.syncs[sync] = None;
            // Time for a wrong answer. A right one does not depend on it.
            thread::sleep(Duration::from_millis(20));
        }
        let [earlier, later] = self.appends;
        let succeeded = [earlier.await.unwrap().is_ok(), later.await.unwrap().is_ok()];
        let durable = self.store.log.durable().unwrap().index;
        let left = open(&self.disk.copy_after_power_cut(Loss::All)).unwrap().log.durable().unwrap().index;
        let goes_on = start(&self.store, 4, 1).await.unwrap().is_ok();
        assert_eq!(goes_on, succeeded == [true; 2], "nothing follows a failure");
        (succeeded, durable, left)
    }
}

/// The size of each entry, so that they share a file or have one each, and the order in which the syncs return.
const CASES: [(usize, [usize; 2]); 4] = [(20, [0, 1]), (20, [1, 0]), (600, [0, 1]), (600, [1, 0])];

#[tokio::test(start_paused = true)]
async fn both_are_durable_whichever_sync_returns_first() {
    for (bytes, order) in CASES {
        let outcome = Overlapped::new(bytes, None).await.finish(order).await;
        assert_eq!(outcome, ([true, true], 3, 3), "{bytes} bytes, {order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_fails_with_the_one_before_it_though_its_own_sync_succeeded() {
    for (bytes, order) in CASES {
        let outcome = Overlapped::new(bytes, Some(2)).await.finish(order).await;
        assert_eq!(outcome, ([false, false], 1, 1), "{bytes} bytes, {order:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_whose_sync_failed_is_not_saved_by_the_one_before_it() {
    for (bytes, order) in CASES {
        let outcome = Overlapped::new(bytes, Some(3)).await.finish(order).await;
        assert_eq!(outcome, ([true, false], 2, 2), "{bytes} bytes, {order:?}");
    }
}

/// The last frame of one file and the first of the next are synced at once, and the power goes when only the second is down.
#[tokio::test(start_paused = true)]
async fn a_power_cut_at_a_file_boundary_keeps_what_was_acknowledged() {
    // The production sizes. 20 KiB is an entry of about a hundred anchors, too long for zeros to be written ahead.
    const ENTRY_BYTES: usize = 20 << 10;
    let open = |disk: &MemoryDisk| Store::open(folder(disk), 3, 32 << 20, Histogram::new([])).unwrap();
    let disk = formatted(0);
    let store = open(&disk);
    let held = disk.hold_syncs(Path::new(LOG_FILES));
    let size = || disk.machine().disk.size(Path::new("/disk/group-0/log-0000000000")).unwrap_or(0);
    let mut acknowledged = 0;
    while size() + (ENTRY_BYTES as u64) < 8 << 20 {
        acknowledged += 1;
        let (append, sync) = (start(&store, acknowledged, ENTRY_BYTES), held.next().await);
        advance(SLOW_SYNC).await;
        drop(sync);
        append.await.unwrap().unwrap();
    }
    // `doom_next` stands for a sync that has not reached the disk yet: it never returns before the cut.
    held.doom_next();
    let (_earlier, _first) = (start(&store, acknowledged + 1, ENTRY_BYTES), held.next().await);
    advance(SLOW_SYNC).await;
    let (_later, second) = (start(&store, acknowledged + 2, ENTRY_BYTES), held.next().await);
    drop(second);
    thread::sleep(Duration::from_millis(100));
    let after = disk.copy_after_power_cut(Loss::All);
    assert!(!open(&after).lost.is_set(), "a power cut passes for damage");
    let left = open(&after).log.durable().unwrap().index;
    assert!(left >= acknowledged, "acknowledged {acknowledged} entries; {left} are left after the cut");
}
