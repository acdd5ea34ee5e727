//! Overlapping appends, on real threads.

use std::{sync::mpsc, thread, time::Duration};

use keelbox_machine::{Append, Overlap};

trait SyncHere {
    fn sync_here<T>(&self, sync: impl FnOnce() -> T) -> T;
}

impl SyncHere for Append {
    fn sync_here<T>(&self, sync: impl FnOnce() -> T) -> T {
        futures::executor::block_on(self.sync(sync))
    }
}

/// Shows `overlap` a slow disk.
fn slow(overlap: Overlap) -> Overlap {
    overlap.begin().unwrap().sync_here(|| thread::sleep(Duration::from_millis(2)));
    overlap
}

fn next(overlap: &Overlap) -> Append {
    loop {
        match overlap.begin() {
            Ok(append) => return append,
            Err(retry) => assert!(retry.is_some(), "a slow disk's syncs overlap"),
        }
        thread::yield_now();
    }
}

#[test]
fn nothing_overlaps_by_default_or_before_a_slow_sync() {
    for overlap in [slow(Overlap::default()), Overlap::allowed()] {
        let first = overlap.begin().unwrap();
        first.sync_here(|| assert!(matches!(overlap.begin(), Err(None))));
        drop(first);
        assert!(overlap.begin().is_ok());
    }
}

#[test]
fn one_append_writes_at_a_time() {
    let overlap = slow(Overlap::allowed());
    let _writing = overlap.begin().unwrap();
    thread::sleep(Duration::from_millis(20));
    assert!(matches!(overlap.begin(), Err(Some(_))));
}

#[test]
fn a_sync_that_overtakes_another_learns_its_result_after_it() {
    let (overlap, (said, heard)) = (slow(Overlap::allowed()), mpsc::channel());
    let first = overlap.begin().unwrap();
    let second = first.sync_here(|| {
        let (second, said) = (next(&overlap), said.clone());
        let second = thread::spawn(move || {
            second.sync_here(|| said.send("second synced").unwrap());
            said.send("second ended").unwrap();
        });
        assert_eq!(heard.recv(), Ok("second synced"));
        thread::sleep(Duration::from_millis(20));
        second
    });
    said.send("first ended").unwrap();
    drop(first);
    second.join().unwrap();
    assert_eq!(heard.try_iter().collect::<Vec<_>>(), ["first ended", "second ended"]);
}

#[test]
fn an_eager_log_overlaps_a_slow_sync_after_quick_ones() {
    let overlap = Overlap::eager();
    overlap.begin().unwrap().sync_here(|| ());
    overlap.begin().unwrap().sync_here(|| drop(next(&overlap)));
}
