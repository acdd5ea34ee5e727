mod alone;
mod bad_disks;
mod interleaved;
mod lanes;
mod lost;
mod overlap;
mod witnessed;

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use keelbox_chain::{Digest, FenceKind, Head, Record, Slot};
use keelbox_machine::{
    Machine,
    memory::{Faults, Loss, MemoryDisk},
};
use keelbox_seal::{Authority, Peer, Revocation, Role};
use openraft::{
    EntryPayload, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
    type_config::TypeConfigExt,
};

use super::*;
use crate::{
    Cargo, LedgerTime, Retention, StartId, Timeline, Writer,
    protocol::Laden,
    protocol::{CloseId, Finding, Term, Tier, Write},
    raft::{Encoded, Entry, Position, Types},
    state::Command,
};

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v6");
const GOLDEN_V5: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v5");
const GOLDEN_V4: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v4");
const GOLDEN_V3: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v3");
const GOLDEN_V2: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v2");
const GOLDEN_V1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/v1");
const GOLDEN_MILLIS: u64 = 1_800_000_000_000;
const TERM: Term = Term { number: 3, member: 1 };
const AUTHOR: Option<StartId> = Some(StartId([5; 8]));
const VOLUME_BYTES: u64 = 2048;

fn folder(disk: &MemoryDisk) -> Folder {
    Folder::new(disk.machine(), "/disk/group-0".into(), Digest::of(b"a group"))
}

fn open(disk: &MemoryDisk) -> io::Result<Arc<Store>> {
    Store::open(folder(disk), 3, VOLUME_BYTES, Histogram::new([]))
}

fn formatted(seed: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    disk.lose_unsynced_on_close();
    Store::format(&folder(&disk)).unwrap();
    disk
}

/// All but the notes of how far the others go.
fn data_files(disk: &MemoryDisk) -> Vec<std::path::PathBuf> {
    let files = disk.files(Path::new("/disk")).into_iter();
    files.filter(|path| !path.ends_with("extent") && !path.to_string_lossy().contains("/synced")).collect()
}

fn entry(term: Term, index: u64, command: impl Into<Bytes>) -> Entry {
    Entry {
        log_id: Position { term, index }.into(),
        payload: EntryPayload::Normal(Encoded::from(command.into())),
    }
}

async fn append(store: &Store, entry: Entry) -> io::Result<()> {
    let (done, synced) = Types::oneshot();
    store.log.clone().append([entry], IOFlushed::signal(done)).await?;
    synced.await.unwrap()
}

async fn entries(store: &Store) -> Vec<Entry> {
    store.log.clone().try_get_log_entries(..).await.unwrap()
}

async fn positions(store: &Store) -> Vec<Position> {
    entries(store).await.iter().map(|entry| entry.log_id.into()).collect()
}

/// Appends, truncates, votes and takes snapshots until the disk fails. Returns the last vote and log end that
/// were synced, then those that were under way.
async fn work(store: &Store) -> [(Term, Position); 2] {
    let mut synced = (Term::default(), Position::default());
    for step in 1..60 {
        let (mut next, mut log) = (synced, store.log.clone());
        let done = if step % 13 == 0 {
            next.0.number += 1;
            log.adopt(next.0).await
        } else if step % 13 == 1 && step > 1 {
            next.1.index -= 1;
            log.truncate_after(Some(next.1.into())).await
        } else if step % 13 == 8 {
            let mut stored = Stored::formatted();
            stored.applied = Some(synced.1);
            match store.save(Saved::of(&stored)) {
                Ok(index) => log.release(index).await,
                Err(error) => Err(error),
            }
        } else {
            next.1 = Position { term: synced.0, index: synced.1.index + 1 };
            append(store, entry(next.1.term, next.1.index, vec![step; 200])).await
        };
        if done.is_err() {
            return [synced, next];
        }
        synced = next;
    }
    [synced; 2]
}

#[tokio::test]
async fn a_power_cut_at_any_step_keeps_all_that_was_synced() {
    for steps in 0.. {
        let disk = formatted(steps);
        let store = open(&disk).unwrap();
        disk.stop_after(steps);
        let allowed = work(&store).await;
        for loss in [Loss::All, Loss::Random, Loss::Random] {
            let log = open(&disk.copy_after_power_cut(loss)).unwrap().log.clone();
            let left = (log.vote(), log.last().unwrap());
            assert!(allowed.contains(&left), "{left:?} after {steps} steps");
        }
        if !disk.has_stopped() {
            assert!(steps > 100 && data_files(&disk).len() <= 7, "old segments are removed");
            return;
        }
    }
}

#[tokio::test]
async fn what_is_read_back_after_a_failed_sync_is_made_durable() {
    for seed in 0..20 {
        let disk = formatted(seed);
        let store = open(&disk).unwrap();
        append(&store, entry(TERM, 1, vec![1; 99])).await.unwrap();
        disk.set_faults(Faults { sync: 1.0, ..Faults::default() });
        append(&store, entry(TERM, 2, vec![2; 99])).await.unwrap_err();
        disk.set_faults(Faults::default());
        append(&store, entry(TERM, 3, vec![3; 99])).await.expect_err("it is not retried in place");
        let claimed = positions(&open(&disk).unwrap()).await;
        assert_eq!(positions(&open(&disk.copy_after_power_cut(Loss::All)).unwrap()).await, claimed);
    }
}

#[tokio::test]
async fn any_damaged_byte_or_missing_file_leaves_an_older_log() {
    let disk = formatted(0);
    let store = open(&disk).unwrap();
    for index in 1..=30 {
        append(&store, entry(TERM, index, vec![7; 20])).await.unwrap();
    }
    // Opening cuts the zeros off.
    let whole = positions(&open(&disk).unwrap()).await;
    for path in data_files(&disk) {
        for byte in (0..disk.machine().disk.size(&path).unwrap() as usize).map(Some).chain([None]) {
            let damaged = disk.copy();
            match byte {
                Some(byte) => damaged.tamper(&path, |bytes| bytes[byte] ^= 0x10).unwrap(),
                None => damaged.machine().disk.remove(&path).unwrap(),
            }
            let left = positions(&open(&damaged).unwrap()).await;
            assert!(left.len() < whole.len() && whole.starts_with(&left), "{path:?} at {byte:?}");
        }
    }
}

#[tokio::test]
async fn damage_to_the_zeros_after_a_log_loses_nothing_even_for_a_lone_replica() {
    let disk = formatted(0);
    let store = open(&disk).unwrap();
    append(&store, entry(TERM, 1, vec![7; 20])).await.unwrap();
    let whole = positions(&store).await;
    // Opening cuts the zeros off.
    let opened = disk.copy();
    open(&opened).unwrap();
    let mut cases = 0;
    for path in data_files(&disk) {
        let [written, size] = [&opened, &disk].map(|disk| disk.machine().disk.size(&path).unwrap() as usize);
        for (at, cuts) in (written..size).flat_map(|at| [(at, false), (at, true)]) {
            let damaged = disk.copy();
            damaged.tamper(&path, |bytes| if cuts { bytes.truncate(at) } else { bytes[at] ^= 0x10 }).unwrap();
            let store = Store::open(folder(&damaged), 1, VOLUME_BYTES, Histogram::new([])).unwrap();
            assert_eq!(positions(&store).await, whole, "at {at}, cut: {cuts}");
            append(&store, entry(TERM, 2, vec![8; 20])).await.unwrap();
            let after = positions(&open(&damaged.copy_after_power_cut(Loss::All)).unwrap()).await;
            assert_eq!(after.len(), whole.len() + 1, "at {at}, cut: {cuts}");
            cases += 1;
        }
    }
    assert!(cases > 100, "{cases} cases");
}

/// Applies what is in the log, and reads every chain's history.
async fn chains(store: &Store) -> Vec<(Head, Vec<Record>)> {
    for entry in entries(store).await {
        let EntryPayload::Normal(encoded) = entry.payload else { continue };
        for (id, runs) in store.state.lock().apply(&encoded.command().unwrap()).1 {
            store.archive.hold(id, Arc::new(runs));
        }
    }
    let heads = store.state.lock().heads(None, None, usize::MAX);
    let chain = |head: Head| {
        let read = |tier| match store.history(head.tenant(), tier, None, head.slot()) {
            Finding::History { records, next: None } => records,
            other => panic!("{other:?}"),
        };
        let mut records = Tier::BOTH.map(read).concat();
        records.sort_by_key(Record::slot);
        (head, records)
    };
    heads.into_iter().map(chain).collect()
}

fn golden_disk() -> MemoryDisk {
    disk_with(GOLDEN_V1)
}

fn disk_with(files: &str) -> MemoryDisk {
    let disk = MemoryDisk::new(0);
    folder(&disk).prepare().unwrap();
    for file in fs::read_dir(files).unwrap().map(Result::unwrap) {
        folder(&disk).replace(file.file_name().to_str().unwrap(), &fs::read(file.path()).unwrap()).unwrap();
    }
    disk
}

#[tokio::test]
async fn a_volume_cut_short_anywhere_is_never_read_as_empty() {
    let (id, (head, records)) = ((Tier::Fences, 0), chains(&open(&golden_disk()).unwrap()).await.remove(0));
    // What the header would say if it were taken for the index depends on the group.
    for group in 0..32 {
        let disk = MemoryDisk::new(0);
        let folder = Folder::new(disk.machine(), "/disk".into(), Digest::of(&[group]));
        let file = volume::encode(&folder, id, &vec![records[..2].to_vec()]);
        folder.prepare().and_then(|_| folder.replace(&volume::name(id), &file)).unwrap();
        let read = || volume::read(&folder, id, head.tenant(), &volume::Wanted::First(Slot(0)..=Slot(9), 9));
        assert_eq!(read().unwrap(), records[..2]);
        for len in (0..file.len()).rev() {
            disk.tamper(&Path::new("/disk").join(volume::name(id)), |bytes| bytes.truncate(len)).unwrap();
            assert!(read().is_err(), "group {group} at {len} bytes: {:?}", read());
        }
    }
}

#[tokio::test]
async fn a_volume_that_reads_whole_again_is_no_longer_missing() {
    let disk = golden_disk();
    let (store, id) = (open(&disk).unwrap(), (Tier::Anchors, 0));
    for missing in [vec![0], vec![]] {
        disk.tamper(&Path::new("/disk/group-0").join(volume::name(id)), |bytes| bytes[100] ^= 1).unwrap();
        assert_eq!(store.archive.scrub(id).is_ok(), missing.is_empty());
        assert_eq!(Vec::from_iter(store.archive.missing(Tier::Anchors, 0..1)), missing);
    }
}

#[tokio::test]
async fn the_golden_files_open_whole() {
    check_golden(GOLDEN_V1, [0, 0]).await;
    check_golden(GOLDEN_V2, [GOLDEN_MILLIS + 6, GOLDEN_MILLIS + 9]).await;
    check_golden(GOLDEN_V3, [GOLDEN_MILLIS + 6, GOLDEN_MILLIS + 9]).await;
    check_golden(GOLDEN_V4, [GOLDEN_MILLIS + 6, GOLDEN_MILLIS + 9]).await;
    check_golden(GOLDEN_V5, [GOLDEN_MILLIS + 6, GOLDEN_MILLIS + 9]).await;
    check_golden(GOLDEN, [GOLDEN_MILLIS + 6, GOLDEN_MILLIS + 9]).await;
}

fn golden_cargo(parcels: u64) -> Cargo {
    (0..parcels).map(|_| "a parcel").collect()
}

/// `millis` is the ledger's time in the snapshot, and after the log.
async fn check_golden(files: &str, millis: [u64; 2]) {
    let store = open(&disk_with(files)).unwrap();
    assert_eq!(store.state.lock().stored.time.as_millis(), millis[0]);
    let has_witnesses = [GOLDEN_V3, GOLDEN_V4, GOLDEN_V5, GOLDEN].contains(&files);
    let has_authors = [GOLDEN_V5, GOLDEN].contains(&files);
    assert_eq!(store.state.lock().closure().is_in_force(), has_witnesses);
    let (witness, parcels) = (store.take_witness().0, u64::from(files == GOLDEN));
    let witnessed: Vec<_> = witness.kept().map(|row| row.0.to_record()).collect();
    assert!(witness.kept().all(|(_, load)| load == golden_cargo(parcels).load()));
    let cargo_of_each = || {
        let state = store.state.lock();
        Vec::from_iter(state.heads(None, None, 2).iter().map(|head| state.cargo(head.tenant())))
    };
    assert_eq!(cargo_of_each(), [(); 2].map(|()| golden_cargo(parcels)));
    let slots = |records: &[Record]| Vec::from_iter(records.iter().map(|record| record.slot().0));
    assert_eq!(slots(&witnessed), if has_witnesses { vec![35] } else { vec![] });
    witnessed.iter().for_each(|row| assert_eq!(slots(&witnessed::trail_of(&store, row).0), [34, 35]));
    assert_eq!(store.log.vote(), TERM);
    assert_eq!(
        positions(&store).await,
        (7..=9).map(|index| Position { term: TERM, index }).collect::<Vec<_>>()
    );
    let (first, author, committed) = if has_authors { (1, AUTHOR, 9) } else { (6, None, 7) };
    let mut timeline = Timeline::default();
    if has_authors {
        timeline.push(Position::default(), || None);
    }
    (first..=9).for_each(|index| timeline.push(Position { term: TERM, index }, || author));
    assert_eq!(store.report(), Report { vote: TERM, timeline, committed, ..Report::default() });
    let chains = chains(&store).await;
    assert_eq!(chains.iter().map(|(head, _)| head.slot()).collect::<Vec<_>>(), [Slot(33); 2]);
    for (head, records) in &chains {
        let mut replayed = Head::start(records[0].clone()).unwrap();
        for record in &records[1..] {
            replayed.admits(record).unwrap();
            record.verify(&head.descriptor().public_key).unwrap();
            replayed.advance(record.clone());
        }
        assert_eq!(&replayed, head);
    }
    let state = store.state.lock();
    assert!(
        state.stored.draining.iter().map(|host| host.as_str()).eq(["host"])
            && state.chain(chains[0].0.tenant()).unwrap().barred
    );
    assert!(chains[1].0.is_deleted());
    assert_eq!(state.stored.time.as_millis(), millis[1]);
    assert_eq!(state.stored.revoked.len(), if files == GOLDEN_V1 { 0 } else { 2 });
    assert_eq!(state.stored.revocations.len(), usize::from(has_authors));
    for tier in Tier::BOTH {
        store.archive.scrub((tier, 0)).unwrap();
    }
}

/// Only a group that has marked a member has this file, so it is kept apart from the folder.
#[tokio::test]
async fn the_golden_standings_open() {
    let (disk, path) = (golden_disk(), format!("{GOLDEN}-standings"));
    let mut expected = crate::Standings::default();
    [(0, 3), (2, 200)].into_iter().for_each(|(member, number)| expected.lift(member, number));
    open(&disk).unwrap().folder.replace("standings", &fs::read(path).unwrap()).unwrap();
    assert_eq!(open(&disk).unwrap().standings.found, expected);
}

/// Run it once for a new format, with `GOLDEN` pointing at a new folder. The old folders stay as they are.
#[tokio::test]
#[ignore = "writes the golden files"]
async fn write_the_golden_files() {
    let disk = formatted(0);
    let store = open(&disk).unwrap();
    store.log.adopt(TERM).await.unwrap();
    let create =
        |name: &str| Writer::create(&Machine::os(), name.parse().unwrap(), "host".parse().unwrap(), vec![]);
    let [mut a, mut b] = ["a", "b"].map(create);
    let admin =
        Authority::generate(&Machine::os()).identity(&Machine::os(), Peer::new(Role::Administrator, "admin"));
    for index in 1..=9 {
        let mut records = Vec::new();
        for (writer, last) in [(&mut a, FenceKind::Boot), (&mut b, FenceKind::Tombstone)] {
            match index {
                1 => records.push(writer.head.fence.clone()),
                5 => {
                    records.extend((0..8).map(|slot| if slot == 3 { writer.boot() } else { writer.anchor() }))
                }
                9 => records.push(writer.fence(last, |_| ())),
                _ => records.extend((0..4).map(|_| writer.anchor())),
            }
        }
        let time = LedgerTime::from_millis(GOLDEN_MILLIS + index);
        let write = |record| if index == 8 { Write::AppendBy(record, time) } else { Write::Append(record) };
        let mut writes: Vec<_> = records.into_iter().map(write).collect();
        // The snapshot has the first close in force.
        if let Some(close) = [5, 9].iter().position(|&at| at == index) {
            let tenants = [a.head.tenant(), b.head.tenant()].into();
            let collected = Write::Rows(Some(CloseId(close as u64 + 1)), vec![]);
            writes.splice(..0, [Write::Close(tenants), collected]);
        } else if index == 6 || index == 7 {
            let anchors = writes.iter().filter_map(Write::record).cloned();
            let rows = anchors.map(|anchor| Laden { anchor, cargo: golden_cargo(1) }).collect();
            writes =
                (index == 7).then_some(Write::Reopen).into_iter().chain([Write::Rows(None, rows)]).collect();
        }
        // If this one were taken, the next command's fence would lose its slot.
        let passed = LedgerTime::from_millis(GOLDEN_MILLIS);
        writes.extend((index == 8).then(|| Write::AppendBy(a.clone().anchor(), passed)));
        // Nobody has had this name, so the creation is rejected.
        writes.extend((index == 8).then(|| Write::Create(create("c").head.fence, Some(a.head.tenant()))));
        writes.extend((index == 9).then(|| Write::Bar(a.head.tenant(), a.head.generation())));
        writes.push(Write::SetDraining("host".parse().unwrap(), true));
        writes.extend((index == 8).then(|| Write::Unbar(b.head.tenant())));
        let gone = format!("gone-{index}").parse().unwrap();
        match index {
            3 => writes.push(Write::Revoke(Revocation::sign(&admin, gone).unwrap(), None)),
            // It does not know of the first, and is rejected.
            8 => writes.push(Write::Revoke(Revocation::sign(&admin, gone).unwrap(), Some([].into()))),
            9 => writes.push(Write::RevokeUnsigned(gone)),
            _ => {}
        }
        let (elapsed, retention) = (Duration::from_millis(5), Retention::default());
        let command = Command {
            elapsed,
            retention,
            volume_bytes: VOLUME_BYTES,
            full: false,
            writes,
            time,
            has_witnesses: true,
            author: AUTHOR,
            skips_slots: true,
            forcings: Vec::new(),
            level: Default::default(),
        };
        append(&store, entry(TERM, index, postcard::to_stdvec(&command).unwrap())).await.unwrap();
        if index <= 6 {
            let mut state = store.state.lock();
            state.apply(&command).1.iter().for_each(|(id, runs)| store.archive.write(*id, runs).unwrap());
            state.stored.note_applied(Position { term: TERM, index }, AUTHOR);
            store.save(Saved::of(&state.stored)).unwrap();
        }
    }
    store.log.note_committed(Position { term: TERM, index: 8 });
    append(&store, entry(TERM, 10, Bytes::new())).await.unwrap();
    store.log.clone().truncate_after(Some(Position { term: TERM, index: 9 }.into())).await.unwrap();
    witnessed::Keeper::of(&store).keep(&[a.anchor()]).await.unwrap();
    store.log.release(6).await.unwrap();
    witnessed::Keeper::of(&open(&disk).unwrap())
        .keep_with(&[a.anchor()], golden_cargo(1).load())
        .await
        .unwrap();
    fs::create_dir(GOLDEN).unwrap();
    for name in store.folder.prepare().unwrap() {
        fs::write(Path::new(GOLDEN).join(&name), store.folder.read(&name).unwrap()).unwrap();
    }
}
