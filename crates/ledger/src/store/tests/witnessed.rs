//! The files of witnessed anchors.

use std::{collections::VecDeque, future::poll_fn};

use super::*;
use crate::{Change, Load};

/// Stands in for the witness loop.
pub struct Keeper {
    witness: Witness,
    pub disk: Witnessed,
    /// `None` for a trail that is never written.
    trail: Option<Arc<Trail>>,
}

impl Keeper {
    pub fn of(store: &Store) -> Self {
        let (witness, mut disk) = store.take_witness();
        disk.turns_lanes = true;
        Self { witness, disk, trail: Some(store.trail.clone()) }
    }

    /// Gives a new tenant its row, as Raft does.
    pub fn admit(&mut self, tenant: &Writer) {
        self.witness.apply(Change::Appended(tenant.head.fence.clone(), Cargo::default()));
    }

    pub async fn keep(&mut self, anchors: &[Record]) -> io::Result<()> {
        self.keep_with(anchors, Load::default()).await
    }

    /// Begins the append of one anchor, and says whether that was allowed.
    pub fn begin(&mut self, anchor: &Record) -> bool {
        let anchor = anchor.as_anchor().unwrap();
        if self.witness.inherit(&anchor, Load::default()) {
            self.disk.push(&anchor, Load::default());
        }
        self.disk.begin(&mut self.witness, &Histogram::new([]));
        !self.disk.has_unwritten()
    }

    /// Waits until that is allowed.
    pub async fn begin_soon(&mut self, anchor: &Record) {
        while !self.begin(anchor) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub async fn await_those_begun(&mut self) {
        while self.disk.durable() + u64::from(self.disk.has_unwritten()) < self.disk.needed() {
            self.next_result().await.unwrap();
        }
    }

    /// The result of the oldest append under way.
    pub async fn next_result(&mut self) -> io::Result<()> {
        poll_fn(|context| self.disk.poll_durable(context)).await
    }

    pub async fn keep_with(&mut self, anchors: &[Record], load: Load<'_>) -> io::Result<()> {
        let anchors = anchors.iter().filter_map(Record::as_anchor);
        anchors.filter(|it| self.witness.inherit(it, load)).for_each(|new| self.disk.push(&new, load));
        self.disk.begin(&mut self.witness, &Histogram::new([]));
        while self.disk.durable() < self.disk.needed() {
            self.next_result().await?;
        }
        self.trail.as_ref().map_or(Ok(()), |trail| trail.write())
    }
}

pub fn writer(name: &str) -> Writer {
    Writer::create(&Machine::os(), name.parse().unwrap(), "host".parse().unwrap(), vec![])
}

fn found(disk: &MemoryDisk) -> Vec<Record> {
    open(disk).unwrap().take_witness().0.kept().map(|row| row.0.to_record()).collect()
}

/// The anchors of this record's tenant on the trail, and the files that cannot be read.
pub fn trail_of(store: &Store, record: &Record) -> (Vec<Record>, u32) {
    let (mut all, mut passed_over, mut cursor) = (Vec::new(), 0, None);
    loop {
        let page = store.trail.page(record.tenant(), cursor, Slot(u64::MAX));
        let Finding::Trail { anchors, next, unreadable } = page else { panic!("{page:?}") };
        all.extend(anchors);
        (passed_over, cursor) = (passed_over + unreadable, next);
        if cursor.is_none() {
            return (all, passed_over);
        }
    }
}

fn files(disk: &MemoryDisk) -> Vec<u64> {
    let paths = disk.files(Path::new("/disk"));
    let mine = paths.iter().filter(|path| path.to_string_lossy().contains("witnessed"));
    mine.map(|path| disk.machine().disk.size(path).unwrap()).collect()
}

/// Through several laps and starts, with one anchor that is never applied, and the others applied a little later.
/// Returns those that were synced.
async fn go_round(disk: &MemoryDisk, creation: &Record, stuck: &Record, anchors: &[Record]) -> Vec<Record> {
    let (mut synced, mut unapplied, mut applied) = (Vec::new(), VecDeque::new(), vec![creation.clone()]);
    for (start, anchors) in anchors.chunks(15).enumerate() {
        let Ok(store) = Store::open(folder(disk), 3, VOLUME_BYTES / 2, Histogram::new([])) else {
            break;
        };
        if store.log.adopt(TERM).await.is_err() {
            break;
        }
        let mut keeper = Keeper::of(&store);
        applied
            .iter()
            .for_each(|record| keeper.witness.apply(Change::Appended(record.clone(), Cargo::default())));
        for anchor in (start == 0).then_some(stuck).into_iter().chain(anchors) {
            if keeper.keep(std::slice::from_ref(anchor)).await.is_err() {
                return synced;
            }
            synced.push(anchor.clone());
            unapplied.extend((anchor != stuck).then_some(anchor));
            if unapplied.len() > 4 {
                let oldest = unapplied.pop_front().unwrap();
                keeper.witness.apply(Change::Appended(oldest.clone(), Cargo::default()));
                applied.push(oldest.clone());
            }
        }
    }
    synced
}

#[tokio::test]
async fn a_power_cut_at_any_step_keeps_every_row_and_has_every_synced_anchor_on_the_trail() {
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
            let is_reached =
                |it: &Record| found.iter().any(|row| row.tenant() == it.tenant() && row.slot() >= it.slot());
            assert!(kept.iter().all(is_reached), "{found:?} after {steps} steps");
            let store = open(&after).unwrap();
            let trailed = [&stuck, &creation].map(|it| trail_of(&store, it).0).concat();
            assert!(kept.iter().all(|it| trailed.contains(it)), "{trailed:?} after {steps} steps");
        }
        if !disk.has_stopped() {
            assert_eq!(kept.len(), 46);
            let disk = disk.copy();
            assert!(
                (6..=10).contains(&files(&disk).len())
                    && files(&disk).iter().all(|&size| size < VOLUME_BYTES),
                "the files are written over"
            );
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
    assert_eq!(found(&disk.copy_after_power_cut(Loss::All)), anchors[1..]);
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
    assert_eq!((before.len(), found(&disk.copy_after_power_cut(Loss::All))), (1, before));
}

#[tokio::test]
async fn no_file_is_written_over_while_the_trail_is_behind() {
    let (disk, mut writer) = (formatted(0), writer("a"));
    let mut keeper = Keeper { trail: None, ..Keeper::of(&open(&disk).unwrap()) };
    let anchors: Vec<_> = (0..100).map(|_| writer.anchor()).collect();
    for anchor in anchors.chunks(1) {
        keeper.keep(anchor).await.unwrap();
    }
    assert_eq!(trail_of(&open(&disk.copy_after_power_cut(Loss::All)).unwrap(), &anchors[0]), (anchors, 0));
}

#[tokio::test]
async fn a_trail_gives_the_very_bytes_back_in_pages_reports_damage_and_expires_only_once_dated() {
    let (disk, mut writers) = (formatted(0), ["a", "b"].map(writer));
    let open = || Store::open(folder(&disk), 3, 1 << 20, Histogram::new([])).unwrap();
    let (store, mut chains) = (open(), [Vec::new(), Vec::new()]);
    let mut keeper = Keeper::of(&store);
    for _ in 0..60 {
        for (writer, chain) in writers.iter_mut().zip(&mut chains) {
            // It never hears the first of each hundred.
            let some = Vec::from_iter((0..100).map(|_| writer.anchor())).split_off(1);
            keeper.keep(&some).await.unwrap();
            chain.extend(some);
        }
    }
    assert!(chains.iter().all(|chain| trail_of(&store, &chain[0]) == (chain.clone(), 0)));
    let store = open();
    Keeper::of(&store).keep(&[]).await.unwrap();
    assert!(chains.iter().all(|chain| trail_of(&store, &chain[0]) == (chain.clone(), 0)));
    assert!(store.trail.bytes().0 < 110 * 2 * 60 * 99, "{:?}", store.trail.bytes());

    assert_eq!(store.trail.undated(), [0, 1, 2]);
    store.trail.date(0, 7).unwrap();
    let (store, first) = (open(), &chains[0][0]);
    for (retained, is_there) in [(7, true), (8, false)] {
        store.expire(Tier::Anchors, retained).unwrap();
        assert_eq!(trail_of(&store, first).0.contains(first), is_there);
    }
    disk.tamper("/disk/group-0/trail-0000000001".as_ref(), |bytes| bytes.truncate(999)).unwrap();
    let (left, unreadable) = trail_of(&store, first);
    assert!(unreadable == 1 && !left.is_empty() && chains[0].ends_with(&left));
}
