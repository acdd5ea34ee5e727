//! A write that is dated takes effect within a few seconds of its date, or never.

use bytes::Bytes;
use keelbox_enclave::{COMMIT_WINDOW, Error, Session, Space::Records, Txn};
use keelbox_sim::{
    Fleet, Shape,
    world::{EPOCH, Millis, Task},
};

const FREEZE: Millis = COMMIT_WINDOW.as_millis() as Millis + 1000;

fn one_host() -> Fleet {
    let mut fleet = Fleet::start(0, Shape { hosts: 1, tenants: 1, ..Shape::default() });
    fleet.run_for(1000);
    fleet
}

fn with_session<T: Send + 'static, F: Future<Output = T> + Send>(
    fleet: &mut Fleet,
    work: impl FnOnce(Session) -> F + Send + 'static,
) -> Task<Option<T>> {
    let name = fleet.names[0].clone();
    fleet.in_enclave(fleet.hosts[0], async move |enclave| {
        let tenant = enclave.tenants().into_iter().find(|tenant| *tenant.name() == name).unwrap();
        work(tenant.session().await.unwrap()).await
    })
}

/// Its result is the date, if it takes one.
fn write(fleet: &mut Fleet, is_dated: bool) -> Task<Option<Result<Option<u64>, Error>>> {
    let body = move |txn: &mut Txn| {
        txn.put(Records, b"k", Bytes::new())?;
        Ok(is_dated.then(|| txn.date()))
    };
    with_session(fleet, async move |session| session.transact(body).await)
}

fn freeze_and_mend(fleet: &mut Fleet) {
    fleet.world.pause(fleet.hosts[0]);
    fleet.run_for(FREEZE);
    fleet.world.resume(fleet.hosts[0], false);
    fleet.world.net.mend_all();
}

fn size_later(fleet: &mut Fleet) -> Option<usize> {
    fleet.run_for(3000);
    let read = with_session(fleet, async |it| it.transact(|txn| txn.size(Records, b"k")).await);
    fleet.wait(read).flatten().unwrap().unwrap()
}

#[test]
fn a_frozen_host_cannot_land_a_dated_write_late_and_a_plain_one_has_no_deadline() {
    for is_dated in [true, false] {
        let mut fleet = one_host();
        let host = fleet.hosts[0];
        fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(host, *replica));
        let written = write(&mut fleet, is_dated);
        fleet.run_for(50);
        freeze_and_mend(&mut fleet);
        match fleet.wait(written).flatten().unwrap() {
            Err(Error::TryAgain(why)) => assert!(is_dated && why.contains("after it was dated"), "{why}"),
            other => assert_eq!(other, Ok(None)),
        }
        assert_eq!(size_later(&mut fleet), (!is_dated).then_some(0));
    }
}

#[test]
fn nor_does_a_plain_write_behind_a_dated_one_land_it_late() {
    let mut fleet = one_host();
    let host = fleet.hosts[0];
    fleet.replicas.iter().for_each(|replica| fleet.world.net.cut(host, *replica));
    let writes = [true, false].map(|is_dated| {
        let written = write(&mut fleet, is_dated);
        fleet.run_for(50);
        written
    });
    freeze_and_mend(&mut fleet);
    for written in writes {
        assert!(matches!(fleet.wait(written).flatten().unwrap(), Err(Error::TryAgain(_))));
    }
    assert_eq!(size_later(&mut fleet), None);
}

#[test]
fn an_honest_host_that_was_paused_hears_the_time_again_and_misses_no_deadline() {
    let mut fleet = one_host();
    let host = fleet.hosts[0];
    fleet.world.pause(host);
    fleet.run_for(FREEZE);
    fleet.world.resume(host, true);
    let sent = EPOCH.as_millis() as u64 + fleet.world.now();
    let written = write(&mut fleet, true);
    let date = fleet.wait(written).flatten().unwrap().unwrap().unwrap();
    assert!(date.abs_diff(sent) < 1000, "{date} for {sent}");
}
