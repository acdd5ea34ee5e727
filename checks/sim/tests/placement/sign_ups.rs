//! Where new tenants go.

use std::time::Duration;

use futures::future::join_all;
use keelbox_sim::Fleet;
use tokio::time::sleep;

use crate::{SECOND, zoned};

fn start() -> Fleet {
    let mut fleet = Fleet::start(1, zoned(3, 3, 0));
    fleet.run_for(3 * SECOND);
    fleet
}

/// B670.
#[test]
fn a_crowd_is_dealt_out_evenly_at_any_pace() {
    for gap in [0, 100, 300, 1000, 5000].map(Duration::from_micros) {
        let mut fleet = start();
        let created = fleet.administer(async move |admin| {
            let create = async |number| {
                sleep(gap * number).await;
                admin.create(&format!("u{number}").parse().unwrap(), 1 << 20, None).await.unwrap().host
            };
            join_all((0..60).map(create)).await
        });
        let mut hosts = fleet.wait(created).unwrap();
        hosts.sort();
        assert_eq!(Vec::from_iter(hosts.chunk_by(PartialEq::eq).map(<[_]>::len)), [20; 3], "{gap:?}");
    }
}

#[test]
fn a_host_that_deletions_have_emptied_is_filled_first() {
    let mut fleet = start();
    let story = fleet.administer(async |admin| {
        let create =
            async |number| admin.create(&format!("u{number}").parse().unwrap(), 1 << 20, None).await.unwrap();
        let first = join_all((0..6).map(create)).await;
        for tenant in first.iter().filter(|it| it.host == first[0].host) {
            admin.delete(&tenant.name).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        let second = join_all((6..8).map(create)).await;
        (first[0].host.clone(), Vec::from_iter(second.into_iter().map(|it| it.host)))
    });
    let (emptied, chosen) = fleet.wait(story).unwrap();
    assert_eq!(chosen, [emptied.clone(), emptied]);
}
