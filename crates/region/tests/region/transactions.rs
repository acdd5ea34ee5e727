//! What one transaction can do, and what it sees of others.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use bytes::Bytes;
use keelbox_region::{
    Applied, Config, Error, MAX_CHUNK_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, Pins, Region, Space, Txn,
};

use crate::rig::{self, Rig, transact};

#[test]
fn a_failed_transaction_leaves_nothing() {
    let rig = Rig::new(Config::default());
    for (key, value) in [(MAX_KEY_BYTES + 1, 0), (0, MAX_VALUE_BYTES + 1)] {
        let result = transact(&rig.region, |txn| {
            txn.put(Space::Records, b"first", "value".into())?;
            txn.put(Space::Records, &vec![0; key], vec![0; value].into())
        });
        assert!(matches!(result, Err(Error::TooLarge { .. })));
    }
    assert!(!rig.region.is_dirty());
}

#[test]
fn the_longest_keys_and_values_fit() {
    let mut rig = Rig::new(Config::default());
    for key in 0..300 {
        rig.put(
            &format!("{key:0>MAX_KEY_BYTES$}"),
            vec![1; if key < 5 { MAX_VALUE_BYTES - key } else { key }].into(),
        );
    }
    rig.commit();
    rig.assert_intact();
    rig.settle(true);
    rig.assert_intact();
    assert!(rig.shipped.iter().all(|chunk| chunk.bytes.len() <= MAX_CHUNK_BYTES));
}

#[test]
fn one_transaction_links_or_deletes_a_huge_file() {
    let mut rig = Rig::new(Config::default());
    let (blob, _) = rig.region.stage(vec![1; 100].into()).unwrap();
    let keys = || (0..130_000u64).map(u64::to_be_bytes);
    transact(&rig.region, |txn| keys().try_for_each(|key| txn.put_blob(Space::Extents, &key, blob.clone())))
        .unwrap();
    rig.commit();
    rig.reboot(u64::MAX);
    assert_eq!(
        transact(&rig.region, |txn| Ok(txn.scan(Space::Extents, b"", usize::MAX)?.len())).unwrap().value,
        130_000
    );
    assert_eq!(transact(&rig.region, |txn| txn.used_bytes()).unwrap().value, 130_000 * 108);
    rig.settle(false);
    rig.reboot(u64::MAX);
    transact(&rig.region, |txn| keys().try_for_each(|key| txn.delete(Space::Extents, &key).map(drop)))
        .unwrap();
    rig.settle(true);
    rig.assert_intact();
}

#[test]
fn a_blind_put_needs_no_disk_and_a_read_says_when_it_does() {
    let mut rig = Rig::new(Config::tiny());
    (0..100).for_each(|key| rig.put(&format!("key {key}"), vec![1; 100].into()));
    rig.settle(true);
    rig.reboot(1 << 20);
    let (pins, before) = (Pins::default(), rig.disk.counts());
    let put = rig.region.transact(&pins, &|txn| txn.put(Space::Records, b"key 1", "new".into())).unwrap();
    assert_eq!((put.saw, put.wrote), (rig.anchored.number + 1, true));
    assert!(matches!(rig.region.transact(&pins, &|txn| txn.get(Space::Records, b"key 2")), Err(Error::Cold)));
    assert_eq!(rig.disk.counts(), before);
}

#[test]
fn over_the_quota_a_tenant_can_still_shrink() {
    let mut rig = Rig::new(Config::tiny());
    rig.put("a", vec![1; 999].into());
    rig.put("b", vec![1; 999].into());
    rig.commit();
    rig.reboot(1000);
    assert_eq!(rig.try_put("c", Bytes::new()), Err(Error::Quota { saw: rig.anchored.number }));
    rig.put("a", vec![2; 499].into());
    rig.delete("b");
    rig.put("c", vec![3; 499].into());
    assert_eq!(rig.try_put("c", vec![3; 500].into()), Err(Error::Quota { saw: rig.anchored.number + 1 }));
}

#[test]
fn room_that_was_promised_to_a_blind_write_is_checked() {
    let mut rig = Rig::new(Config::tiny());
    rig.reboot(1000);
    let put_if_it_fits = |key: &[u8]| {
        retrying(&rig.region, |txn| {
            let fits = txn.has_room_for(600);
            if fits {
                txn.put(Space::Records, key, vec![1; 599].into())?;
            }
            Ok(fits)
        })
    };
    assert_eq!([b"a", b"b"].map(|key| put_if_it_fits(key)), [true, false]);
    assert_eq!(retrying(&rig.region, |txn| txn.used_bytes()), 600);
}

#[test]
fn a_space_that_was_presumed_empty_is_checked() {
    let rig = Rig::new(Config::tiny());
    let put_if_first = |key: &[u8]| {
        retrying(&rig.region, |txn| {
            let is_first = txn.presume_empty(Space::Files) || txn.count_bounds([Space::Files]) == [0];
            if is_first {
                txn.put(Space::Files, key, Bytes::new())?;
            }
            Ok(is_first)
        })
    };
    assert_eq!([b"a", b"b"].map(|key| put_if_first(key)), [true, false]);
    assert_eq!(retrying(&rig.region, |txn| txn.count(Space::Files)), 1);
}

#[test]
fn a_watch_sees_writes_to_its_key_and_reboots() {
    let mut rig = Rig::new(Config::tiny());
    let watch = |rig: &Rig| transact(&rig.region, |txn| Ok(txn.watch(Space::Records, b"key"))).unwrap().value;
    let changed = |rig: &Rig, watch| transact(&rig.region, |txn| Ok(txn.changed(watch))).unwrap().value;
    let first = watch(&rig);
    rig.put("other", vec![1; 2000].into());
    rig.delete("key");
    transact(&rig.region, |txn| txn.put(Space::Records, b"key", Bytes::new()).map(|()| txn.rollback()))
        .unwrap();
    rig.settle(true);
    assert!(!changed(&rig, &first));
    rig.put("key", Bytes::new());
    rig.delete("key");
    let second = watch(&rig);
    assert!(changed(&rig, &first) && !changed(&rig, &second));
    rig.reboot(u64::MAX);
    assert!(changed(&rig, &second));
}

#[test]
fn a_blob_from_before_a_reboot_cannot_be_named() {
    let mut rig = Rig::new(Config::tiny());
    let (blob, _) = rig.region.stage(vec![1; 100].into()).unwrap();
    rig.reboot(u64::MAX);
    let _same_number = rig.region.stage(vec![2; 100].into()).unwrap();
    assert!(!rig.region.owns(&blob));
    let result = transact(&rig.region, |txn| txn.put_blob(Space::Extents, b"key", blob.clone()));
    assert!(matches!(result, Err(Error::ForeignBlob)));
}

/// B2740. The holder does nothing between the end of its generation and the removal.
#[test]
fn a_blob_that_outlasts_its_generation_outlasts_its_file() {
    let value = Bytes::from(vec![1; 100_000]);
    for outlasts in [false, true] {
        let rig = Rig::new(Config::tiny());
        let (blob, _) = rig.region.stage(value.clone()).unwrap();
        if outlasts {
            blob.outlast();
        }
        let folder = rig::folder(&rig.store);
        folder.remove_strays(&folder.strays(rig.generation + 1, &[]).unwrap()).unwrap();
        assert!(rig::segment_files(&rig.disk).is_empty());
        assert_eq!(blob.read().ok(), outlasts.then(|| value.clone()));
    }
}

/// Runs `body`, and has another transaction write "a" and "b" the first time that it calls its second argument.
fn overtaken<T>(rig: &Rig, body: impl Fn(&mut Txn<'_>, &dyn Fn()) -> Result<T, Error>) -> Applied<T> {
    let is_first = AtomicBool::new(true);
    let write = |txn: &mut Txn<'_>| {
        [b"a", b"b"].iter().try_for_each(|key| txn.put(Space::Records, *key, "new".into()))
    };
    let overtake = || {
        if is_first.swap(false, Relaxed) {
            transact(&rig.region, write).unwrap();
        }
    };
    rig.region.transact(&Pins::default(), &|txn| body(txn, &overtake)).unwrap()
}

#[test]
fn a_transaction_that_is_overtaken_while_it_reads_the_tree_starts_over() {
    let cached = || {
        let mut rig = Rig::new(Config { checkpoint_bytes: 1, ..Config::tiny() });
        ["a", "b"].iter().for_each(|key| rig.put(key, "old".into()));
        rig.settle(false);
        rig.assert_intact();
        rig
    };
    let get = |txn: &mut Txn<'_>, key: &[u8]| txn.get(Space::Records, key).map(Option::unwrap);

    let rig = cached();
    let both =
        overtaken(&rig, |txn, overtake| Ok([get(txn, b"a").inspect(|_| overtake())?, get(txn, b"b")?]));
    assert_eq!((both.value, both.saw), (["new", "new"].map(Bytes::from), rig.anchored.number + 1));

    let rig = cached();
    overtaken(&rig, |txn, overtake| {
        let value = get(txn, b"a").inspect(|_| overtake())?;
        txn.put(Space::Records, b"c", value)
    });
    assert_eq!(retrying(&rig.region, |txn| get(txn, b"c")), "new");

    let rig = cached();
    let watch = retrying(&rig.region, |txn| Ok(txn.watch(Space::Records, b"b")));
    let seen =
        overtaken(&rig, |txn, overtake| Ok((get(txn, b"a").inspect(|_| overtake())?, txn.changed(&watch))));
    assert_eq!((seen.value, seen.saw), (("new".into(), true), rig.anchored.number + 1));

    // A blind write has not begun until it is applied, so it comes after.
    let rig = cached();
    overtaken(&rig, |txn, overtake| txn.put(Space::Records, b"a", "last".into()).inspect(|()| overtake()));
    assert_eq!(retrying(&rig.region, |txn| get(txn, b"a")), "last");

    // One read is whole by itself, as of the version that it began with.
    let rig = cached();
    let one = overtaken(&rig, |txn, overtake| get(txn, b"a").inspect(|_| overtake()));
    assert_eq!((one.value, one.saw), ("old".into(), rig.anchored.number));
}

#[tokio::test]
async fn reading_ahead_changes_no_answer() {
    let mut rig = Rig::new(Config { checkpoint_bytes: 1, ..Config::default() });
    let keys: Vec<_> = (0..100).map(|key| format!("key {key}")).chain(["a".into(), "b".into()]).collect();
    let old = |key: &str| Bytes::from(key.repeat(70));
    keys.iter().for_each(|key| rig.put(key, old(key)));
    rig.settle(false);
    rig.assert_intact();
    rig.delete("key 7");
    let get_all = |txn: &mut Txn<'_>, meanwhile: &dyn Fn(&mut Txn<'_>) -> Result<(), Error>| {
        txn.read_ahead(Space::Records, keys.iter().map(String::as_bytes))?;
        meanwhile(txn)?;
        keys.iter().map(|key| txn.get(Space::Records, key.as_bytes())).collect::<Result<Vec<_>, _>>()
    };
    let mut expected: Vec<_> = keys.iter().map(|key| (key != "key 7").then(|| old(key))).collect();
    let before = expected.clone();
    expected[100..].fill(Some("new".into()));

    // Which it sees depends on the other threads, but it sees one version whole.
    let seen = overtaken(&rig, |txn, overtake| get_all(txn, &|_| Ok(()).inspect(|()| overtake()))).value;
    assert!(seen == before || seen == expected);

    expected[0] = Some("own".into());
    let put = |txn: &mut Txn<'_>| txn.put(Space::Records, b"key 0", "own".into());
    assert_eq!(retrying(&rig.region, |txn| get_all(txn, &put)), expected);
}

fn retrying<T>(region: &Region, body: impl Fn(&mut Txn<'_>) -> Result<T, Error>) -> T {
    let mut pins = Pins::default();
    loop {
        match region.transact(&pins, &body) {
            Err(Error::Cold) => region.warm(&body, &mut pins).unwrap(),
            result => return result.unwrap().value,
        }
    }
}

/// Writers move tokens between keys, and readers count them, while other threads commit, clean and scrub.
#[test]
fn threads_see_whole_transactions_while_everything_else_runs() {
    const TOKENS: u32 = 60;
    let mut rig = Rig::new(Config::tiny());
    (0..TOKENS).for_each(|token| rig.put(&format!("{token:02} 0"), vec![token as u8; 80].into()));
    rig.commit();
    let (region, done) = (&rig.region, AtomicBool::new(false));
    let until_done = |work: &mut dyn FnMut()| {
        while !done.load(Relaxed) {
            work();
            thread::yield_now();
        }
    };
    let move_token = |round: u32| {
        let (token, prefix) = (round % TOKENS, format!("{:02} ", round % TOKENS));
        let (staged, _) = region.stage(vec![token as u8; 80].into()).unwrap();
        retrying(region, |txn| {
            let Some((key, blob)) = txn.scan(Space::Records, prefix.as_bytes(), 1)?.pop() else {
                return Ok(());
            };
            txn.delete(Space::Records, &key)?;
            let blob = [blob, staged.clone(), Bytes::from(vec![token as u8; 80]).into()]
                [round as usize % 7 % 3]
                .clone();
            txn.put_blob(Space::Records, format!("{prefix}{round}").as_bytes(), blob)
        });
    };
    let count_tokens = || {
        let (rows, count) =
            retrying(region, |txn| Ok((txn.scan(Space::Records, b"", 1000)?, txn.count(Space::Records)?)));
        assert_eq!((rows.len(), count), (TOKENS as usize, TOKENS.into()));
        rows.iter().zip(0..).for_each(|((_, blob), token)| assert_eq!(blob.read().unwrap(), vec![token; 80]));
    };
    let mut version = rig.anchored;
    let mut commit = || {
        let Some(sealed) = region.seal() else { return };
        region.persist(std::slice::from_ref(&sealed)).unwrap();
        version = sealed.version;
        region.folder().remove(&region.published(version.number)).unwrap();
    };
    let mut chore = || {
        let Some(mut chore) = region.chore(false) else { return };
        while !chore.step().unwrap().done {}
        region.finish(chore);
    };
    thread::scope(|scope| {
        scope.spawn(|| until_done(&mut commit));
        scope.spawn(|| until_done(&mut chore));
        scope.spawn(|| until_done(&mut { count_tokens }));
        scope.spawn(|| until_done(&mut || _ = region.scrub(&mut Default::default(), 1 << 20).unwrap()));
        let writers =
            [0, 1, 2].map(|writer| scope.spawn(move || (0..4000).for_each(|it| move_token(3 * it + writer))));
        let results = writers.map(|writer| writer.join());
        done.store(true, Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    commit();
    assert!(rig::read_back(&rig.disk, &rig.config, &version).unwrap() == rig::contents(region).unwrap());
}

#[test]
fn a_short_value_keeps_nothing_larger_in_memory() {
    let mut rig = Rig::new(Config::default());
    (0..100).for_each(|key| rig.put(&format!("key {key}"), vec![1].into()));
    for is_folded in [false, true] {
        rig.commit();
        if is_folded {
            rig.put("long", vec![1; 1 << 20].into());
            rig.settle(true);
        }
        let value = transact(&rig.region, |txn| txn.get(Space::Records, b"key 7")).unwrap().value.unwrap();
        assert!(value.try_into_mut().is_ok_and(|value| value.capacity() == 1));
    }
}

#[test]
fn a_scan_sorts_a_large_open_commit_only_in_a_dry_run() {
    let rig = Rig::new(Config::default());
    let watch =
        transact(&rig.region, |txn| Ok(txn.watch(Space::Records, &7_u32.to_be_bytes()))).unwrap().value;
    let fill = |txn: &mut Txn| {
        (0..50_000_u32).rev().try_for_each(|key| txn.put(Space::Records, &key.to_be_bytes(), Bytes::new()))
    };
    transact(&rig.region, fill).unwrap();
    let scan = |txn: &mut Txn| Ok((txn.scan(Space::Records, b"", 1)?[0].0.clone(), txn.changed(&watch)));
    assert!(matches!(rig.region.transact(&Pins::default(), &scan), Err(Error::Cold)));
    assert_eq!(transact(&rig.region, scan).unwrap().value, (vec![0; 4].into(), true));
}

#[test]
fn a_transaction_pays_for_sorting_its_writes_once_a_scan_may_meet_them() {
    let rig = Rig::new(Config::default());
    let body = |txn: &mut Txn| {
        (1..=100).try_for_each(|key| txn.put(Space::Records, &[key], Bytes::new()))?;
        let unsorted_bytes = txn.commit_bytes();
        assert!(txn.scan(Space::Records, &[101], 1)?.is_empty() && txn.commit_bytes() == unsorted_bytes);
        assert_eq!(txn.scan(Space::Records, &[100], 2)?.len(), 1);
        Ok(txn.commit_bytes() > unsorted_bytes)
    };
    assert!(transact(&rig.region, body).unwrap().value);
}

#[test]
fn a_long_count_is_exact_while_commits_are_sealed_beside_it() {
    let mut rig = Rig::new(Config::default());
    let fill = |txn: &mut Txn| {
        (0..30_000_u32).try_for_each(|key| txn.put(Space::Records, &key.to_be_bytes(), Bytes::new()))
    };
    for delay_micros in [0, 100, 1000, 3000] {
        transact(&rig.region, fill).unwrap();
        let (region, mut pins) = (rig.region.clone(), Pins::default());
        let count = |txn: &mut Txn| {
            txn.allow(keelbox_region::Allowance { work: u64::MAX, memory: None, is_alone: true });
            txn.count(Space::Records)
        };
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::park_timeout(std::time::Duration::from_micros(delay_micros));
                rig.commit();
            });
            let counted = loop {
                match region.transact(&pins, &count) {
                    Err(Error::Cold) => region.warm(&count, &mut pins).unwrap(),
                    counted => break counted.unwrap().value,
                }
            };
            assert_eq!(counted, 30_000);
        });
    }
}
