//! The file API of a running enclave, against a model and at its limits.

#[path = "../examples/support/mod.rs"]
mod support;

use std::{collections::BTreeMap, ops::Range, path::Path, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use keelbox_enclave::{
    Space,
    files::{Content, Extents, FileError, FileTxn, Files, Labels, MAX_FILE_BYTES, MAX_NAME_BYTES, Reader},
};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tempfile::TempDir;

const MIB: usize = 1 << 20;
const NAMES: [&[u8]; 5] = [b"a", b"a/b", b"a\0", b"b", b"\xff\xff"];

struct Setup {
    files: Files,
    _fleet: support::Fleet,
    folder: TempDir,
}

async fn setup() -> Setup {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    Setup { files: fleet.session.files(), _fleet: fleet, folder }
}

fn noise(rng: &mut SmallRng, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    bytes.into()
}

/// Up to 3 MiB: near a size at which the layout changes, or of any order of magnitude.
fn size(rng: &mut SmallRng) -> usize {
    if rng.random_bool(0.3) {
        [1, 16 << 10, 64 << 10, 256 << 10, MIB, 2 * MIB].choose(rng).unwrap() + rng.random_range(0..3) - 1
    } else {
        rng.random_range(0.0..21.5_f64).exp2() as usize
    }
}

async fn stream(files: &Files, rng: &mut SmallRng, mut data: Bytes) -> Content {
    let mut writer = files.writer().with_extent_bytes(*[MIB, MIB, 100_000].choose(rng).unwrap());
    while !data.is_empty() {
        writer.write(data.split_to(size(rng).min(data.len()))).await.unwrap();
    }
    writer.finish().await.unwrap()
}

async fn drain(reader: Reader) -> Vec<u8> {
    reader.try_collect::<Vec<_>>().await.unwrap().concat()
}

async fn used_bytes(files: &Files) -> u64 {
    files.transact(|txn| Ok(txn.records().used_bytes()?)).await.unwrap()
}

fn clip(file: &[u8], range: Range<usize>) -> &[u8] {
    &file[range.start.min(file.len())..range.end.min(file.len())]
}

fn write_into(file: &mut Vec<u8>, offset: usize, data: &[u8]) {
    if !data.is_empty() {
        file.resize(file.len().max(offset + data.len()), 0);
        file[offset..offset + data.len()].copy_from_slice(data);
    }
}

async fn random_step(files: &Files, model: &mut BTreeMap<&'static [u8], Vec<u8>>, rng: &mut SmallRng) {
    let (name, other) = (*NAMES.choose(rng).unwrap(), *NAMES.choose(rng).unwrap());
    let (offset, len) = (size(rng), size(rng));
    let Some(file) = model.get_mut(name).filter(|_| rng.random_bool(0.95)) else {
        let data = noise(rng, len);
        files.put(name, stream(files, rng, data.clone()).await).await.unwrap();
        model.insert(name, data.into());
        return;
    };
    match rng.random_range(0..20) {
        0..6 => {
            let data = noise(rng, len);
            write_into(file, offset, &data);
            assert_eq!(files.write_at(name, offset as u64, data).await.unwrap().len, file.len() as u64);
        }
        6..8 => {
            // Enough small writes close together to make their window fold.
            let longest = *[40, 6000].choose(rng).unwrap();
            let mut write = || {
                let len = rng.random_range(1..longest);
                (offset + rng.random_range(0..MIB), noise(rng, len))
            };
            let writes: Vec<_> = (0..400).map(|_| write()).collect();
            writes.iter().for_each(|(offset, data)| write_into(file, *offset, data));
            let apply = move |txn: &mut FileTxn| {
                writes
                    .iter()
                    .try_for_each(|(offset, data)| txn.write_at(name, *offset as u64, data).map(drop))
            };
            files.transact(apply).await.unwrap();
        }
        8..10 => {
            file.resize(len, 0);
            files.truncate(name, len as u64).await.unwrap();
        }
        10..13 => assert!(
            files.read_at(name, offset as u64, len).await.unwrap() == clip(file, offset..offset + len)
        ),
        13..16 => {
            let (_, reader) = files.open(name, offset as u64..(offset + len) as u64).await.unwrap();
            assert!(drain(reader).await == clip(file, offset..offset + len));
        }
        16 => {
            let file = model.remove(name).unwrap();
            model.insert(other, file);
            files.rename(name, other).await.unwrap();
        }
        17 => {
            let joined = if file.len() < 2 * MIB { file.repeat(2) } else { file.clone() };
            let is_doubled = joined.len() > file.len();
            model.insert(other, joined);
            let copy = move |txn: &mut FileTxn| {
                let mut content = txn.content(name)?;
                if is_doubled {
                    content.append(content.clone());
                }
                txn.put(other, &content, Labels::default())
            };
            files.transact(copy).await.unwrap();
        }
        18 => assert_eq!(files.remove(other).await.unwrap(), model.remove(other).is_some()),
        _ => {
            let limit = rng.random_range(0..4);
            let listed = files.list(&name[..1], other, limit).await.unwrap();
            let listed: Vec<_> =
                listed.iter().map(|entry| (&entry.name[..], entry.metadata.len as usize)).collect();
            let expected = model.range(other..).filter(|(found, _)| found[0] == name[0]).take(limit);
            assert_eq!(listed, expected.map(|(name, file)| (*name, file.len())).collect::<Vec<_>>());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_operations_agree_with_a_model_and_leak_nothing() {
    let Setup { files, .. } = &setup().await;
    let seeds = std::env::var("KEELBOX_FILE_SEEDS").map_or(4, |seeds| seeds.parse().unwrap());
    files.put(b"first", Content::default()).await.unwrap();
    files.remove(b"first").await.unwrap();
    let empty_bytes = used_bytes(files).await;
    for seed in 0..seeds {
        println!("seed {seed}");
        let (rng, mut model) = (&mut SmallRng::seed_from_u64(seed), BTreeMap::new());
        for _ in 0..250 {
            random_step(files, &mut model, rng).await;
        }
        for (name, file) in model {
            assert!(drain(files.open(name, 0..u64::MAX).await.unwrap().1).await == file);
            assert!(files.remove(name).await.unwrap());
        }
        assert_eq!(used_bytes(files).await, empty_bytes);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_transaction_changes_neither_files_nor_records() {
    let Setup { files, .. } = &setup().await;
    let outcome = files.transact(|txn| {
        txn.put(b"file", &Bytes::from("data").into(), Labels::default())?;
        txn.put_record(b"record", "value".into())?;
        txn.rename(b"absent", b"file")
    });
    assert!(matches!(outcome.await, Err(FileError::NotFound)));
    assert_eq!(files.metadata(b"file").await.unwrap(), None);
    assert_eq!(files.transact(|txn| txn.record(b"record")).await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_keeps_its_version_while_the_file_is_replaced_many_times() {
    let Setup { files, .. } = &setup().await;
    let rng = &mut SmallRng::seed_from_u64(1);
    let first = noise(rng, 12 * MIB);
    files.put(b"file", stream(files, rng, first.clone()).await).await.unwrap();
    let (_, reader) = files.open(b"file", 0..u64::MAX).await.unwrap();
    for _ in 0..6 {
        let data = noise(rng, 12 * MIB);
        files.put(b"file", stream(files, rng, data).await).await.unwrap();
    }
    assert!(drain(reader).await == first);
}

fn bytes_under(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.map(|entry| bytes_under(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_write_into_a_large_file_is_a_small_commit() {
    let Setup { files, folder, .. } = &setup().await;
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut writer = files.writer();
    writer.write(noise(rng, 16 * MIB)).await.unwrap();
    files.put(b"disk image", writer.finish().await.unwrap()).await.unwrap();
    let tenants = folder.path().join("host/tenants");
    let before = bytes_under(&tenants);
    files.write_at(b"disk image", 5 * MIB as u64 + 7, noise(rng, 100)).await.unwrap();
    assert!(before >= 16 * MIB as u64 && bytes_under(&tenants) < before + (16 << 10));
}

#[tokio::test(flavor = "multi_thread")]
async fn many_appends_leave_few_extents() {
    let Setup { files, .. } = &setup().await;
    files.put(b"log", Content::default()).await.unwrap();
    let extents = files.transact(|txn| {
        (0..5000).try_for_each(|line| txn.write_at(b"log", line * 10, &"0123456789".into()).map(drop))?;
        Ok(txn.records().count(Space::Extents)?)
    });
    assert!(extents.await.unwrap() < 300);
    assert_eq!(files.read_at(b"log", 0, MIB).await.unwrap(), "0123456789".repeat(5000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_clears_the_summary_and_a_rename_keeps_the_id() {
    let Setup { files, .. } = &setup().await;
    let labels = Labels { attributes: "kept".into(), summary: "of the content".into() };
    let first = files.transact(move |txn| txn.put(b"a", &Content::default(), labels.clone())).await.unwrap();
    files.rename(b"a", b"b").await.unwrap();
    let written = files.write_at(b"b", 0, "x".into()).await.unwrap();
    assert_eq!(written.labels, Labels { attributes: "kept".into(), summary: Bytes::new() });
    assert_eq!((written.id, written.revision), (first.id, first.revision + 1));
    files.remove(b"b").await.unwrap();
    assert_ne!(files.put(b"b", Content::default()).await.unwrap().id, first.id);
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_are_refused_and_holes_take_no_space() {
    let Setup { files, .. } = &setup().await;
    for name in [Vec::new(), vec![b'x'; MAX_NAME_BYTES + 1]] {
        assert!(matches!(files.put(&name, Content::default()).await, Err(FileError::BadName)));
    }
    files.put(b"sparse", Content::default()).await.unwrap();
    files.write_at(b"sparse", MAX_FILE_BYTES - 1, "x".into()).await.unwrap();
    assert_eq!(files.read_at(b"sparse", MAX_FILE_BYTES - 3, 10).await.unwrap(), "\0\0x");
    assert!(used_bytes(files).await < 1000);
    for offset in [MAX_FILE_BYTES, u64::MAX] {
        assert!(matches!(
            files.write_at(b"sparse", offset, "x".into()).await,
            Err(FileError::TooLarge { .. })
        ));
    }
    assert!(matches!(files.read_at(b"sparse", 0, usize::MAX).await, Err(FileError::TooLarge { .. })));
    assert!(matches!(files.write_at(b"absent", 0, "x".into()).await, Err(FileError::NotFound)));
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_bytes_are_charged_for_themselves_and_not_for_the_holes_between() {
    let Setup { files, .. } = &setup().await;
    files.put(b"sparse", Content::default()).await.unwrap();
    let scatter = |txn: &mut FileTxn| {
        (0..1000).try_for_each(|at| txn.write_at(b"sparse", at * 1000, &"x".into()).map(drop))
    };
    files.transact(scatter).await.unwrap();
    assert!(used_bytes(files).await < 1000 * 20);
    let expected: Vec<_> = (0..=999_000).map(|at| if at % 1000 == 0 { b'x' } else { 0 }).collect();
    assert!(files.read_at(b"sparse", 0, MIB).await.unwrap() == expected);
}

/// Set `KEELBOX_SCATTERED_WRITES` to 2,000,000 for more extents than any one transaction can delete.
#[tokio::test(flavor = "multi_thread")]
async fn a_file_of_many_extents_is_removed_replaced_and_cut_by_small_transactions() {
    let Setup { files, .. } = &setup().await;
    let writes: u64 =
        std::env::var("KEELBOX_SCATTERED_WRITES").map_or(4000, |writes| writes.parse().unwrap());
    type Change = fn(&mut FileTxn) -> Result<(), FileError>;
    let changes: [(Change, &[u8]); 3] = [
        (|txn| txn.put(b"f", &Bytes::from("new").into(), Labels::default()).map(drop), b"new"),
        (|txn| txn.truncate(b"f", 2).map(drop), b"x\0"),
        (
            |txn| {
                txn.remove(b"f").and_then(|_| txn.put(b"f", &Content::default(), Labels::default())).map(drop)
            },
            b"",
        ),
    ];
    for (change, left) in changes {
        files.put(b"f", Content::default()).await.unwrap();
        for first in (0..writes).step_by(2000) {
            let write = |txn: &mut FileTxn, at: u64| txn.write_at(b"f", at * 32_000, &"x".into()).map(drop);
            files.transact(move |txn| (first..first + 2000).try_for_each(|at| write(txn, at))).await.unwrap();
        }
        let counted = move |txn: &mut FileTxn| {
            let before = txn.records().count(Space::Extents)?;
            change(txn)?;
            Ok(before - txn.records().count(Space::Extents)?)
        };
        assert!(files.transact(counted).await.unwrap() < 1000);
        assert_eq!(files.read_at(b"f", 0, MIB).await.unwrap(), left);
        assert!(used_bytes(files).await < 1000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_extents_agree_with_a_model_while_garbage_waits() {
    const FILE_BYTES: usize = 2 * MIB;
    const PREFIX: &[u8] = b"\xff1";
    let Setup { files, .. } = &setup().await;
    let (rng, mut model) = (&mut SmallRng::seed_from_u64(1), vec![0; FILE_BYTES]);
    let mut times_left = 0;
    for round in 0..24 {
        let extent_bytes = *[4096, 16 << 10].choose(rng).unwrap();
        let reach = rng.random_range(1..FILE_BYTES - 20_000);
        let mut write = || {
            let len = rng.random_range(0.0..14.0_f64).exp2() as usize;
            (rng.random_range(0..reach), noise(rng, len))
        };
        let writes: Vec<_> = (0..[1200, 5][round % 2]).map(|_| write()).collect();
        let (at, bulk) = (rng.random_range(0..reach / 4 + 1), noise(rng, 200_000));
        let mut writer = files.writer().with_extent_bytes(extent_bytes);
        writer.write(bulk.clone()).await.unwrap();
        let content = writer.finish().await.unwrap();
        let len = rng.random_range(0..=reach / 2);
        writes.iter().for_each(|(offset, data)| write_into(&mut model, *offset, data));
        write_into(&mut model, at, &bulk);
        model[len..].fill(0);
        let change = move |txn: &mut FileTxn| {
            let mut file = Extents::open(txn.records(), PREFIX, extent_bytes)?;
            writes.iter().try_for_each(|(offset, data)| file.write(*offset as u64, data))?;
            file.write_content(at as u64, &content)?;
            Ok((file.truncate(len as u64)?, file.view(0..FILE_BYTES as u64)?))
        };
        let (is_left, view) = files.transact(change).await.unwrap();
        times_left += usize::from(is_left);
        assert!(drain(files.reader(view)).await == model);
        if round % 7 == 0 {
            assert_eq!(files.collect_garbage().await.unwrap(), is_left);
        }
    }
    assert!(times_left > 4);
    files.transact(|txn| Extents::open(txn.records(), PREFIX, 4096)?.truncate(0)).await.unwrap();
    files.collect_garbage().await.unwrap();
    assert_eq!(used_bytes(files).await, 0);
}

#[tokio::test]
async fn a_file_is_dated_no_earlier_than_the_call() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let (files, pause) = (fleet.session.files(), Duration::from_millis(50));
    for edits in [false, true] {
        let before = fleet.session.now().await.unwrap().since_epoch();
        // The time last heard grows old meanwhile.
        tokio::time::sleep(2 * pause).await;
        let file = if edits {
            files.write_at(b"a", 0, "text".into()).await.unwrap()
        } else {
            files.put(b"a", Content::default()).await.unwrap()
        };
        let now = fleet.session.now().await.unwrap().since_epoch();
        assert!(file.completed == Some(file.modified) && file.modified <= now, "{file:?} at {now:?}");
        assert!(file.modified >= before + pause, "{:?} after {before:?}", file.modified);
        assert_eq!(file.revision, u64::from(edits));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[allow(clippy::disallowed_methods, reason = "the ledger has this machine's clock")]
async fn a_transaction_that_is_held_up_into_the_next_second_is_dated_between_its_call_and_its_return() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
    let slow = |txn: &mut FileTxn| {
        let file = txn.put(b"a", &Content::default(), Labels::default())?;
        std::thread::sleep(Duration::from_millis(1100 - u64::from(file.modified.subsec_millis())));
        Ok(file)
    };
    // The time last heard is old by the call.
    tokio::time::sleep(Duration::from_millis(100)).await;
    let called = session.machine().system.wall_time();
    let file = session.files().transact(slow).await.unwrap();
    let written = file.modified;
    assert!(
        called <= written && written <= session.machine().system.wall_time(),
        "{written:?} after {called:?}"
    );
    assert_eq!(file.completed, Some(written));
    assert_eq!(session.files().metadata(b"a").await.unwrap(), Some(file));
}

#[tokio::test(flavor = "multi_thread")]
async fn each_version_of_a_name_is_dated_after_all_that_was_shown_of_the_last() {
    let Setup { files, .. } = &setup().await;
    let look = |txn: &mut FileTxn| txn.metadata(b"a")?.ok_or(FileError::NotFound);
    files.put(b"older", Content::default()).await.unwrap();
    files.put(b"a", Content::default()).await.unwrap();
    for step in 0..5 {
        let before = files.transact(look).await.unwrap().modified;
        let change = move |txn: &mut FileTxn| match step {
            0 => txn.rename(b"older", b"a"),
            1 => txn.write_at(b"a", 0, &"text".into()).map(drop),
            2 => txn.truncate(b"a", 1).map(drop),
            3 => {
                txn.remove(b"a").and_then(|_| txn.put(b"a", &Content::default(), Labels::default())).map(drop)
            }
            _ => txn.rename(b"a", b"b").and_then(|()| txn.rename(b"b", b"a")),
        };
        files.transact(change).await.unwrap();
        let (file, now) = files.transact_timed(look).await.unwrap();
        assert!(before < file.modified && file.modified <= now.since_epoch(), "step {step}");
        assert!(!file.is_unmodified_since(before.as_secs()), "step {step}");
        assert!(file.is_unmodified_since(now.since_epoch().as_secs() + 1), "step {step}");
    }
}

#[tokio::test]
async fn a_write_asks_for_the_time_only_if_its_client_knows_a_later_one() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { session, .. } = &support::start(folder.path()).await.unwrap();
    for (signed, asks) in [(Duration::ZERO, false), (Duration::MAX, true)] {
        let asked = std::sync::Arc::new(std::sync::OnceLock::new());
        let noted = asked.clone();
        let put = move |txn: &mut FileTxn| {
            txn.note_signed_date(signed);
            let file = txn.put(b"a", &Content::default(), Labels::default());
            if matches!(txn.records().shortage(), Some(keelbox_region::Shortage::Time)) {
                let _ = noted.set(());
            }
            file
        };
        session.now().await.unwrap();
        session.files().transact(put).await.unwrap();
        assert_eq!(asked.get().is_some(), asks);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_follows_a_file_that_the_cleaner_moves_from_among_more_than_a_quota_of_deleted_bytes() {
    let folder = tempfile::tempdir().unwrap();
    let support::Fleet { enclave, .. } = &support::start(folder.path()).await.unwrap();
    let (name, secret) = ("small".parse().unwrap(), keelbox_seal::Secret::generate(enclave.machine()));
    enclave.create(&name, &secret, 11 * MIB as u64, Vec::new()).await.unwrap();
    let files = enclave.tenant(&name).await.unwrap().session().await.unwrap().files();
    let rng = &mut SmallRng::seed_from_u64(97);
    let (mut expected, junk) = (noise(rng, 8 * MIB).to_vec(), noise(rng, MIB));
    files.put(b"kept", Bytes::from(expected.clone()).into()).await.unwrap();
    for at in (7 * MIB..).step_by(4096).take(80) {
        expected[at..at + 1000].fill(7);
        files.write_at(b"kept", at as u64, vec![7; 1000].into()).await.unwrap();
        files.put(b"junk", junk.clone().into()).await.unwrap();
    }
    let (_, mut reader) = files.open(b"kept", 0..u64::MAX).await.unwrap();
    let first = reader.try_next().await.unwrap().unwrap();
    let held_bytes = || {
        let entries = std::fs::read_dir(folder.path().join("host/tenants/small")).unwrap();
        entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|it| it.len() as usize).sum::<usize>()
    };
    // What the tenant may keep anyway, and what its readers may keep.
    let began = tokio::time::Instant::now();
    while held_bytes() > 30 * MIB {
        assert!(began.elapsed() < Duration::from_secs(120), "the deleted bytes stay");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let rest: Vec<_> = reader.try_collect().await.unwrap();
    assert!([&first[..], &rest.concat()].concat() == expected);
}
