//! The operator gives up writes that the ledger has lost. Their files stay until they are discarded.

use keelbox_admin::{leftovers::Leftover, rewind::Keep};
use keelbox_chain::Head;
use keelbox_machine::Disk;
use keelbox_sim::{Fleet, Request, Shape};

use crate::{
    insist,
    rewound_ledger::{SAVED, copy_ledger, has_noticed, put_back_after},
};

fn leftovers(fleet: &mut Fleet) -> Vec<Leftover> {
    let survey = fleet.administer(async |admin| admin.survey().await.leftovers);
    fleet.wait(survey).unwrap()
}

fn discard(fleet: &mut Fleet, head: &Head) -> Result<(), String> {
    let id = head.tenant();
    let discarded = fleet.administer(async move |admin| admin.discard(id, admin.kept_of(id).await?).await);
    fleet.wait(discarded).unwrap().map_err(|error| error.to_string())
}

fn copies(fleet: &Fleet, head: &Head) -> usize {
    // The check is made after a power cut, which would bring back files whose removal was never synced.
    fleet
        .hosts
        .iter()
        .for_each(|&host| fleet.world.disk(host).sync_dir("/disk/tenants/t0".as_ref()).unwrap());
    fleet.hosts.iter().filter(|&&host| fleet.check_copy(host, head).is_ok()).count()
}

#[test]
fn what_a_lost_head_needs_stays_through_cleaning_until_it_is_discarded() {
    for (seed, hosts) in [(0, 1), (1, 3), (2, 3)] {
        let mut fleet = Fleet::start(seed, Shape { hosts, copies: hosts, tenants: 1, ..Shape::default() });
        let fleet = &mut fleet;
        let host = fleet.hosts[0];
        insist(fleet, host, Request::Put(0));
        fleet.run_for(SAVED);
        let old = copy_ledger(fleet);
        fleet.restart(host);
        insist(fleet, host, Request::Put(1));
        fleet.run_for(SAVED);
        let lost = fleet.head(0).unwrap();
        put_back_after(fleet, &old, 1000);
        assert!(fleet.run_until(|fleet| has_noticed(fleet, host)));
        assert!(discard(fleet, &lost).unwrap_err().contains("has yet to choose"));

        let kept = fleet.administer(async |admin| {
            let rewind = admin.rewind(None).await.unwrap();
            let (dispute, kept) = rewind.names[0].choose(&Keep::Ledger, &[]).remove(0);
            admin.reinstate(dispute, kept.unwrap()).await.unwrap();
        });
        fleet.wait(kept).unwrap();
        let folder = "/disk/tenants".as_ref();
        let mut ever = std::collections::BTreeSet::new();
        for round in 0..600 {
            insist(fleet, host, Request::Put(round % 4));
            ever.extend(fleet.world.disk(host).files(folder));
        }
        fleet.run_for(SAVED);
        assert!(fleet.world.disk(host).files(folder).len() < ever.len() / 2, "cleaning goes on");
        assert_eq!((copies(fleet, &lost), leftovers(fleet).len()), (hosts, hosts));

        assert_eq!(discard(fleet, &lost), Ok(()));
        fleet.run_for(SAVED);
        let head = fleet.head(0).unwrap();
        assert_eq!((copies(fleet, &lost), copies(fleet, &head), leftovers(fleet).len()), (0, hosts, 0));
    }
}
