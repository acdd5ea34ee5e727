//! The docket goes wherever a version goes, but into no copy, and nothing else can tell that it is there.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use keelbox_chain::{Era, RunId};
use keelbox_region::{
    Config, Region, Space, Txn,
    docket::{Envelope, Finding, History, Kept, Mark},
};

use crate::rig::{self, Rig, transact};

fn envelope(number: u64) -> Envelope {
    Envelope { number, settled: number, date: 100, is_in_doubt: true }
}

pub fn kept(number: u64, reply: &Bytes) -> Kept {
    Kept { numbers: number..number + 1, until: None, reply: reply.clone() }
}

pub fn enter(txn: &mut Txn, client: u64, number: u64, reply: &Bytes) -> Result<(), keelbox_region::Error> {
    let (session, replies) = ((RunId([1; 16]), client), vec![kept(number, reply)]);
    txn.enter(Mark { session, envelope: envelope(number), next: number + 1, replies })
}

fn find_in(region: &Region, history: History, client: u64, number: u64) -> Finding {
    let find =
        |txn: &mut Txn| txn.find_request((RunId([1; 16]), client), &history, &envelope(number), number);
    transact(region, find).unwrap().value
}

pub fn find(region: &Region, client: u64, number: u64) -> Finding {
    find_in(region, region.history(Era(0)), client, number)
}

#[test]
fn marks_outlast_checkpoints_and_boots_and_take_no_quota() {
    let mut rig = Rig::new(Config::tiny());
    let reply = |number: u64| Bytes::from(number.to_string());
    for number in 0..300 {
        rig.put(&format!("key {}", number % 40), vec![1; 100].into());
        rig.commit();
        transact(&rig.region, |txn| enter(txn, number % 7, number, &reply(number))).unwrap();
        rig.commit();
        rig.settle(number % 50 == 0);
        if number % 23 == 0 {
            rig.reboot(u64::MAX);
        }
        for earlier in number.saturating_sub(6)..=number {
            assert_eq!(
                find(&rig.region, earlier % 7, earlier),
                Finding::Answered(kept(earlier, &reply(earlier)))
            );
            assert_eq!(find(&rig.region, earlier % 7, earlier + 7), Finding::New);
        }
    }
    rig.assert_intact();
    rig.reboot(0);
    transact(&rig.region, |txn| enter(txn, 0, 1000, &vec![0; 10_000].into())).unwrap();
}

#[test]
fn a_mark_is_undone_with_its_transaction_and_lost_with_its_commit() {
    let mut rig = Rig::new(Config::tiny());
    transact(&rig.region, |txn| {
        enter(txn, 0, 0, &Bytes::new())?;
        txn.rollback();
        txn.put(Space::Records, b"key", "value".into())
    })
    .unwrap();
    assert_eq!(find(&rig.region, 0, 0), Finding::New);
    let written = transact(&rig.region, |txn| enter(txn, 0, 0, &Bytes::new())).unwrap();
    let history = rig.region.history(Era(0));
    let found = transact(&rig.region, |txn| txn.find_request((RunId([1; 16]), 0), &history, &envelope(0), 0));
    assert_eq!(found.unwrap().basis, written.basis, "a stored reply waits for its commit");
    rig.reboot(u64::MAX);
    assert_eq!(find(&rig.region, 0, 0), Finding::New);
}

#[test]
fn a_restore_or_a_reinstatement_ends_a_history_and_a_copy_has_no_replies() {
    let mut rig = Rig::new(Config::tiny());
    transact(&rig.region, |txn| enter(txn, 0, 0, &"reply".into())).unwrap();
    rig.commit();
    let (history, target) = (rig.region.history(Era(0)), Rig::new(Config::tiny()));
    let backup = rig::folder(&rig::store(&rig.disk, &rig.config)).open(&rig.anchored).unwrap();
    let version = backup.copy_into(target.region.folder(), 2).finish(0, 77).unwrap();
    let restored = target.region.folder().open(&version).unwrap().begin(3, u64::MAX);
    assert_eq!((find_in(&restored, history, 0, 0), find(&restored, 0, 0)), (Finding::Unproven, Finding::New));
    rig.region.open_docket(Era(1), Box::new(|_| true));
    assert_eq!(find_in(&rig.region, history, 0, 1), Finding::Unproven);
}

#[test]
fn a_docket_is_charged_and_gives_way_when_its_tenant_has_no_room() {
    let (rig, charged) = (Rig::new(Config::default()), Arc::new(AtomicUsize::new(0)));
    let told = charged.clone();
    let pay = move |bytes| {
        told.store(bytes, Relaxed);
        bytes < 500_000
    };
    rig.region.open_docket(Era(0), Box::new(pay));
    for client in 0..20 {
        transact(&rig.region, |txn| enter(txn, client, 0, &vec![0; 100_000].into())).unwrap();
        let bytes = charged.load(Relaxed);
        assert!(
            bytes < 500_000 && (client > 3 || bytes > 96_000 * (client as usize + 1)),
            "{client}: {bytes}"
        );
    }
    assert_eq!(find(&rig.region, 0, 0), Finding::Unproven);
}

#[test]
fn stored_replies_bring_a_checkpoint_on_as_any_bytes_do() {
    let mut rig = Rig::new(Config::default());
    for number in 0..200 {
        transact(&rig.region, |txn| enter(txn, 0, number, &vec![number as u8; 500_000].into())).unwrap();
        rig.commit();
        rig.settle(false);
    }
    let before = rig.disk.counts().read_bytes;
    rig.reboot(u64::MAX);
    let read_bytes = rig.disk.counts().read_bytes - before;
    // A busy tenant's tail may have a fifth of what it has lately written.
    assert!(read_bytes < 25_000_000, "a boot has read {read_bytes} bytes");
}
