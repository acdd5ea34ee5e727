//! Work that needs several of a tenant's locks takes them in one order.

#[path = "../examples/support/mod.rs"]
mod support;

use std::{sync::mpsc, thread, time::Duration};

use bytes::Bytes;
use keelbox_enclave::Space;

const WRITES: usize = 30;

/// B1300. A transaction can come to wait for the head, behind the committer. These ask for it themselves.
async fn pin_beside_transactions() {
    let folder = tempfile::tempdir().unwrap();
    let fleet = support::start(folder.path()).await.unwrap();
    let (name, session) = (fleet.session.name().clone(), fleet.session.clone());
    let tenant = fleet.enclave.known(&name).unwrap();
    let writers = Vec::from_iter((0..4).map(|_| {
        let (session, tenant) = (session.clone(), tenant.clone());
        tokio::spawn(async move {
            for _ in 0..WRITES {
                let tenant = tenant.clone();
                let write = session.transact(move |txn| {
                    txn.get(Space::Records, b"key")?;
                    txn.put(Space::Records, b"key", Bytes::new())?;
                    thread::sleep(Duration::from_millis(5));
                    Ok(tenant.has_anchored())
                });
                write.await.unwrap();
            }
        })
    }));
    while !writers.iter().all(|writer| writer.is_finished()) {
        fleet.enclave.pin(&name).await.unwrap();
    }
    futures::future::try_join_all(writers).await.unwrap();
}

#[test]
fn a_pin_holds_no_lock_that_a_transaction_awaits() {
    // A deadlock stops the runtime's own timers too.
    let (done, ended) = mpsc::channel();
    thread::spawn(move || {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
        runtime.block_on(pin_beside_transactions());
        done.send(())
    });
    assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok(()));
}
