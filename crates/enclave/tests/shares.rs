//! Transactions keep to their tenant's share, whatever their bodies do.

#[path = "../examples/support/mod.rs"]
mod support;

use std::{sync::mpsc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use keelbox_chain::FenceKind;
use keelbox_enclave::{Error, SLICE_WORK, Session, Space::Records, Txn};
use keelbox_seal::Secret;
use parking_lot::Mutex;

const MIB: usize = 1 << 20;

async fn neighbour(fleet: &support::Fleet) -> Session {
    let (name, secret) = ("neighbour".parse().unwrap(), Secret::generate(fleet.enclave.machine()));
    fleet.enclave.create(&name, &secret, 1 << 30, Vec::new()).await.unwrap();
    fleet.enclave.tenant(&name).await.unwrap().session().await.unwrap()
}

async fn put(session: &Session, value: &'static str) -> Result<(), Error> {
    session.transact(move |txn| txn.put(Records, b"key", value.into())).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_long_transaction_holds_up_its_own_tenant_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let neighbour = neighbour(&fleet).await;
    let ((finish, finished), (began, mut has_begun)) = (mpsc::channel(), tokio::sync::mpsc::channel(1));
    let (session, finished) = (fleet.session.clone(), Mutex::new(finished));
    let body = move |txn: &mut Txn| {
        txn.get(Records, b"key")?;
        txn.spend(SLICE_WORK)?;
        began.try_send(()).unwrap();
        Ok(finished.lock().recv_timeout(Duration::from_secs(60)))
    };
    let long = tokio::spawn(async move { session.transact(body).await });
    has_begun.recv().await;
    assert!(fleet.session.submit(|_| Ok(())).now_or_never().is_none());
    put(&neighbour, "served").await.unwrap();
    finish.send(()).unwrap();
    assert_eq!(long.await.unwrap(), Ok(Ok(())));
    put(&fleet.session, "served too").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_drain_waits_for_a_long_transaction_and_no_neighbour_does() {
    drain_behind_a_long_transaction(false).await;
}

/// What is open of B919.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "its clients have lost their owner")]
async fn a_host_that_is_leaving_serves_a_tenant_until_its_long_transaction_has_ended() {
    drain_behind_a_long_transaction(true).await;
}

async fn drain_behind_a_long_transaction(is_leaving: bool) {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let neighbour = neighbour(&fleet).await;
    let ((finish, finished), (began, mut has_begun)) = (mpsc::channel(), tokio::sync::mpsc::channel(1));
    let (session, finished) = (fleet.session.clone(), Mutex::new(finished));
    let body = move |txn: &mut Txn| {
        txn.spend(2 * SLICE_WORK)?;
        began.try_send(()).unwrap();
        let outcome = finished.lock().recv_timeout(Duration::from_secs(60));
        txn.put(Records, b"key", "kept".into())?;
        Ok(outcome)
    };
    let long = tokio::spawn(async move { session.transact(body).await });
    has_begun.recv().await;
    let (enclave, name) = (fleet.enclave.clone(), fleet.session.name().clone());
    if is_leaving {
        enclave.env().leaving.cancel();
    }
    let amended = tokio::spawn(async move { enclave.amend(&name, FenceKind::Boot, |_, _| Ok(())).await });
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(
        fleet.enclave.report_of(fleet.session.name()).unwrap().served.is_some(),
        "its clients have lost their owner"
    );
    put(&neighbour, "served").await.unwrap();
    assert!(!amended.is_finished());
    finish.send(()).unwrap();
    assert_eq!(long.await.unwrap(), Ok(Ok(())));
    amended.await.unwrap().unwrap();
    assert_eq!(fleet.session.transact(|txn| txn.get(Records, b"key")).await, Ok(Some("kept".into())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_transaction_is_counted_though_its_commit_is_sealed_on_another_thread() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let mut replies = Vec::new();
    for key in 0..=u8::MAX {
        let large = move |txn: &mut Txn| txn.put(Records, &[key], vec![key; 100_000].into());
        replies.push(fleet.session.submit(large).await);
    }
    futures::future::try_join_all(replies).await.unwrap();
    let mut page = String::new();
    prometheus_client::encoding::text::encode(&mut page, &fleet.metrics).unwrap();
    let counted = page.lines().find_map(|line| line.strip_prefix("commit_writes_sum "));
    assert_eq!(counted, Some("256.0"));
}

/// B911.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn long_work_stops_once_nobody_waits_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let ((go_on, gone_on), (tell, mut told)) = (mpsc::channel(), tokio::sync::mpsc::channel(2));
    let (session, gone_on) = (fleet.session.clone(), Mutex::new(gone_on));
    let body = move |txn: &mut Txn| {
        txn.spend(2 * SLICE_WORK)?;
        tell.try_send(txn.put(Records, b"key", "lost".into()).is_ok()).unwrap();
        gone_on.lock().recv_timeout(Duration::from_secs(60)).unwrap();
        tell.try_send(txn.spend(1).is_ok()).unwrap();
        Ok(())
    };
    let long = tokio::spawn(async move { session.transact(body).await });
    assert_eq!(told.recv().await, Some(true));
    long.abort();
    assert!(long.await.is_err());
    go_on.send(()).unwrap();
    assert_eq!(told.recv().await, Some(false));
    assert_eq!(fleet.session.transact(|txn| txn.get(Records, b"key")).await, Ok(None));
}

#[tokio::test]
async fn endless_work_is_stopped_and_takes_no_effect() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let endless = fleet.session.transact::<(), _>(|txn| {
        txn.put(Records, b"key", "lost".into())?;
        loop {
            txn.spend(SLICE_WORK)?;
        }
    });
    assert!(matches!(endless.await, Err(Error::TooLarge(_))));
    assert_eq!(fleet.session.transact(|txn| txn.get(Records, b"key")).await, Ok(None));
}

#[tokio::test]
async fn a_write_stays_charged_until_it_is_anchored_though_its_client_has_gone() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let value = Bytes::from(vec![7; MIB]);
    drop(fleet.session.submit(move |txn| txn.put(Records, b"key", value.clone())).await);
    assert!(fleet.session.share().held_bytes() >= MIB);
    fleet.session.confirm().await.unwrap();
    assert_eq!(fleet.session.share().held_bytes(), 0);
}

#[tokio::test]
async fn a_transaction_stops_where_its_tenant_runs_out_of_memory() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let neighbour = neighbour(&fleet).await;
    let mut hoard = fleet.session.share().transaction_charge();
    while hoard.try_resize(hoard.bytes() + MIB).is_ok() {}
    let large = |txn: &mut Txn| (0..60).try_for_each(|key| txn.put(Records, &[key], vec![0; MIB].into()));
    assert!(matches!(fleet.session.transact(large).await, Err(Error::TryAgain(_))));
    put(&neighbour, "served").await.unwrap();
    drop(hoard);
    assert_eq!(fleet.session.transact(|txn| txn.count(Records)).await, Ok(0));
    fleet.session.transact(large).await.unwrap();
}

#[tokio::test]
async fn a_panic_ends_one_generation_of_one_tenant() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let neighbour = neighbour(&fleet).await;
    let generation = async |session: &Session| session.receipt().await.unwrap().generation().number;
    let before = (generation(&fleet.session).await, generation(&neighbour).await);
    put(&fleet.session, "kept").await.unwrap();
    let buggy = fleet.session.transact::<(), _>(|txn| {
        txn.put(Records, b"key", "lost".into())?;
        panic!("a bug")
    });
    assert!(matches!(buggy.await, Err(Error::Unknown(_))));
    assert_eq!(fleet.session.transact(|txn| txn.get(Records, b"key")).await, Ok(Some("kept".into())));
    assert_eq!((generation(&fleet.session).await, generation(&neighbour).await), (before.0 + 1, before.1));
}

/// B88. In a flood, a stranger's task can go without a turn for seconds.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_login_that_gets_no_turn_does_not_keep_its_tenants_lock() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let ((finish, finished), (began, mut has_begun)) = (mpsc::channel(), tokio::sync::mpsc::channel(1));
    let (session, finished) = (fleet.session.clone(), Mutex::new(finished));
    let body = move |txn: &mut Txn| {
        txn.spend(2 * SLICE_WORK)?;
        began.try_send(()).unwrap();
        Ok(finished.lock().recv_timeout(Duration::from_secs(60)))
    };
    let long = tokio::spawn(async move { session.transact(body).await });
    has_begun.recv().await;
    let mut login = Box::pin(fleet.session.tenant().login(b"wrong"));
    assert!(login.as_mut().now_or_never().is_none());
    finish.send(()).unwrap();
    assert_eq!(long.await.unwrap(), Ok(Ok(())));
    let next = fleet.session.transact(|txn| txn.spend(2 * SLICE_WORK));
    assert_eq!(tokio::time::timeout(Duration::from_secs(20), next).await, Ok(Ok(())));
    assert_eq!(login.await.err(), Some(Error::WrongSecret));
}
