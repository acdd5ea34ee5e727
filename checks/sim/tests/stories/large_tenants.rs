//! Tenants that are large for their nodes or their disks.

use bytes::Bytes;
use keelbox_enclave::{Error, Space};
use keelbox_history::Key;
use keelbox_sim::{Fleet, Request, Shape, inject_faults, world::Site};

use crate::{insist, play};

const RECORDS: u64 = 480;

fn sorted_runs(fleet: &mut Fleet, host: Site) -> usize {
    let report = fleet.in_enclave(host, async |enclave| enclave.report().pop()?.served);
    fleet.wait(report).flatten().flatten().map_or(0, |served| served.stats.runs)
}

#[test]
fn a_tenant_with_several_sorted_runs_comes_through_random_faults() {
    for seed in 0..8 {
        let shape = Shape { tenants: 1, copies: 3, records: RECORDS, ..Shape::default() };
        let mut fleet = Fleet::start(seed, shape);
        let (host, name) = (fleet.hosts[0], fleet.names[0].clone());
        assert_eq!(fleet.ask(host, 0, Request::Put(0)), Ok(()));
        // Keys between those that the clients use, so that few of their writes share a leaf.
        let filled = fleet.in_enclave(host, async move |enclave| {
            let key = |number| format!("{}/{number}", Key::Record(number % RECORDS));
            let fill = move |txn: &mut keelbox_enclave::Txn| {
                (0..3 * RECORDS).try_for_each(|it| txn.put(Space::Records, key(it).as_bytes(), Bytes::new()))
            };
            enclave.tenant(&name).await?.session().await?.transact(fill).await
        });
        assert_eq!(fleet.wait(filled), Some(Some(Ok(()))));
        fleet.start_load();
        assert!(fleet.run_until(|fleet| sorted_runs(fleet, host) >= 2), "seed {seed}");
        inject_faults(&mut fleet);
        let run = fleet.finish();
        assert!(run.report.passed(), "seed {seed}: {}", run.report);
    }
}

#[test]
fn writes_stop_while_deletes_still_fit_on_the_mirrors() {
    play(Shape { tenants: 1, copies: 3, records: 8000, ..Shape::default() }, |fleet, host| {
        for &mirror in &fleet.hosts[1..] {
            let disk = fleet.world.disk(mirror);
            disk.set_capacity(Some(disk.used_bytes() + (384 << 10)));
        }
        fleet.run_for(1500);
        let mut written = 1;
        let full = loop {
            let sent: Vec<_> =
                (written..written + 8).map(|it| fleet.send(host, 0, Request::Put(it))).collect();
            written += 8;
            let answers: Vec<_> = sent.into_iter().map(|sent| fleet.answer(sent)).collect();
            if let Some(error) = answers.into_iter().find_map(Result::err) {
                break error;
            }
            fleet.run_for(50);
        };
        assert!(matches!(&full, Error::TryAgain(cause) if cause.contains("disk is full")), "{full:?}");
        (1..written).for_each(|record| insist(fleet, host, Request::Delete(record)));
        (1..written / 2).step_by(8).for_each(|record| insist(fleet, host, Request::Put(record)));
        fleet.hosts.iter().for_each(|&host| fleet.world.disk(host).set_capacity(None));
    });
}
