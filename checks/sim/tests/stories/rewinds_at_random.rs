//! Random rewinds of the ledger, with old hosts' disks, deletions, reused names, forgetful hosts and reinstatements.
//!
//! At most two of a tenant's three holders forget at once, so somebody always remembers. Then no acknowledged write may
//! go unless the operator chose the other branch, and `audit` must say which went. `REWIND_SEEDS=100..200` runs others.

use std::{collections::BTreeMap, path::Path};

use keelbox_admin::{
    audit::Standing,
    rewind::{Keep, Obstacle, Rewind},
};
use keelbox_chain::{Record, TenantId, TenantName};
use keelbox_enclave::{Error, LEDGER_WENT_BACK, Space};
use keelbox_machine::{Disk, memory::Loss};
use keelbox_sim::{Fleet, Shape, world::Site};
use rand::{Rng, seq::IndexedRandom, seq::SliceRandom};

use crate::rewound_ledger::{SAVED, copy_ledger, has_noticed, put_back_after};

const SEEDS: &str = "0..6";
const REWINDS: usize = 2;

/// An acknowledged write, which has a key of its own.
#[derive(Clone)]
struct Write {
    key: u32,
    receipt: Record,
    side: Side,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Side {
    /// Every ledger has it.
    Common,
    /// After the copy of the ledger was taken.
    Lost,
    /// On the old ledger, by hosts that had forgotten.
    Rival,
    GivenUp,
}

struct Storm {
    fleet: Fleet,
    /// The tenant that should have each name.
    living: BTreeMap<TenantName, TenantId>,
    writes: Vec<Write>,
    side: Side,
    /// Which of the lost and the rival writes the ledger has.
    in_ledger: Side,
}

impl Storm {
    fn one_in(&mut self, chances: u32) -> bool {
        self.fleet.world.rng.random_ratio(1, chances)
    }

    fn any_host(&mut self) -> Site {
        *self.fleet.hosts.choose(&mut self.fleet.world.rng).unwrap()
    }

    fn running_hosts(&self) -> Vec<Site> {
        self.fleet.hosts.iter().copied().filter(|&host| self.fleet.world.is_up(host)).collect()
    }

    /// Which of `keys` the tenant has, if `host` serves it. It first writes `new`.
    fn visit(
        &mut self,
        host: Site,
        name: &TenantName,
        new: Option<u32>,
    ) -> Result<(Record, Vec<u32>), Error> {
        let (name, keys) = (name.clone(), self.writes.iter().map(|write| write.key).collect::<Vec<_>>());
        let visit = self.fleet.in_enclave(host, async move |enclave| {
            let session = enclave.tenant(&name).await?.session().await?;
            let found = session.transact(move |txn| {
                new.iter()
                    .try_for_each(|key| txn.put(Space::Records, &key.to_be_bytes(), "v".into()).map(drop))?;
                let mut found = Vec::new();
                for &key in &keys {
                    found.extend(txn.get(Space::Records, &key.to_be_bytes())?.map(|_| key));
                }
                Ok(found)
            });
            let found = found.await?;
            Ok((session.receipt().await?.last, found))
        });
        self.fleet.wait(visit).flatten().unwrap_or_else(|| Err(Error::Unknown("no answer".into())))
    }

    fn try_write(&mut self, name: &TenantName) -> bool {
        let key = self.fleet.world.rng.random();
        let written =
            self.running_hosts().into_iter().find_map(|host| self.visit(host, name, Some(key)).ok());
        written.map(|(receipt, _)| self.writes.push(Write { key, receipt, side: self.side })).is_some()
    }

    fn insist(&mut self, what: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let patience = self.fleet.world.now() + 60_000;
        while !is_done(self) {
            assert!(self.fleet.world.now() < patience, "it never happens that {what}");
            self.fleet.run_for(200);
        }
    }

    fn create(&mut self, name: &TenantName) -> Result<(), String> {
        let (host, created) = (self.any_host(), name.clone());
        let host = self.fleet.host_name(host);
        let created = self.fleet.administer(async move |admin| {
            admin.create(&created, 1 << 30, Some(&host)).await?;
            admin.head(&created).await
        });
        let head = self.fleet.wait(created).unwrap().map_err(|error| format!("{error:#}"))?;
        self.living.insert(name.clone(), head.tenant());
        Ok(())
    }

    /// What goes on while the ledger is sound.
    fn live(&mut self, steps: usize) {
        for _ in 0..steps {
            let name = self.fleet.names.choose(&mut self.fleet.world.rng).unwrap().clone();
            if !self.living.contains_key(&name) {
                self.create(&name).unwrap();
            }
            match self.fleet.world.rng.random_range(0..8) {
                0 | 1 => {
                    self.living.remove(&name);
                    let deleted = self.fleet.administer(async move |admin| admin.delete(&name).await);
                    self.fleet.wait(deleted).unwrap().unwrap();
                }
                2 => {
                    let host = self.any_host();
                    self.fleet.restart(host);
                    self.fleet.run_for(500);
                }
                // More fences than one names of its ancestors.
                3 => {
                    let changed = self.fleet.administer(async move |admin| {
                        for _ in 0..5 {
                            admin.rotate_secret(&name).await.unwrap();
                        }
                    });
                    self.fleet.wait(changed).unwrap();
                }
                _ => self.insist("a write is taken", |storm| storm.try_write(&name)),
            }
        }
        self.fleet.run_for(SAVED);
    }

    fn forget_heads(&mut self, host: Site) {
        self.fleet.world.kill(host);
        let _ = self.fleet.world.disk(host).remove(Path::new("/disk/heads"));
    }

    /// Returns whether the ledger has lost a write.
    fn rewind(&mut self) -> bool {
        let ledger = copy_ledger(&self.fleet);
        let disks: BTreeMap<_, _> =
            self.fleet.hosts.iter().map(|&it| (it, self.fleet.world.disk(it).snapshot())).collect();
        self.side = Side::Lost;
        self.live(6);

        let mut hosts = self.fleet.hosts.clone();
        hosts.shuffle(&mut self.fleet.world.rng);
        let (forgetful, others) = hosts.split_at(self.fleet.world.rng.random_range(0..=2));
        let is_dark = !forgetful.is_empty() && !self.one_in(3);
        for &host in forgetful {
            if self.one_in(4) {
                self.forget_heads(host);
            } else {
                self.fleet.world.kill(host);
                self.fleet.world.disk(host).rewind(&disks[&host], Path::new("/"));
            }
        }
        for &host in others {
            if is_dark || self.one_in(4) {
                self.fleet.world.cut_power(host, Loss::All);
            }
        }
        println!(
            "the ledger goes back; {forgetful:?} forget{}",
            if is_dark { ", and run alone" } else { "" }
        );
        let outage = *[0, 0, 1000].choose(&mut self.fleet.world.rng).unwrap();
        let right = put_back_after(&mut self.fleet, &ledger, outage);

        // Those that have forgotten run alone, and fork the chains.
        (self.side, self.in_ledger) = (Side::Rival, Side::Rival);
        for _ in 0..if is_dark { self.fleet.world.rng.random_range(1..=6) } else { 0 } {
            forgetful.iter().for_each(|&host| self.fleet.restart(host));
            self.fleet.run_for(2000);
            let name = self.fleet.names.choose(&mut self.fleet.world.rng).unwrap().clone();
            if forgetful.len() > 1 {
                self.try_write(&name);
            }
        }
        self.fleet.start_all();
        self.fleet.run_for(SAVED);
        if is_dark && self.one_in(3) {
            println!("the right ledger is back");
            put_back_after(&mut self.fleet, &right, outage);
            self.fleet.run_for(SAVED);
            self.in_ledger = Side::Lost;
            return false;
        }
        let is_lost =
            |it: &Write| it.side == Side::Lost && self.living.values().any(|&id| id == it.receipt.tenant());
        self.writes.iter().any(is_lost)
    }

    /// Whether some host serves the name. None may give an answer that contradicts what was acknowledged.
    fn is_served(&mut self, name: &TenantName) -> bool {
        let (living, mut is_served) = (self.living.get(name).copied(), false);
        for host in self.running_hosts() {
            match self.visit(host, name, None) {
                Ok((receipt, found)) => {
                    assert_eq!(
                        Some(receipt.tenant()),
                        living,
                        "{name} is served as a tenant that was deleted"
                    );
                    for write in self.writes.iter().filter(|write| Some(write.receipt.tenant()) == living) {
                        let is_due = write.side != Side::GivenUp;
                        assert_eq!(
                            found.contains(&write.key),
                            is_due,
                            "{name}: {:?}, {:?}",
                            write.side,
                            write.receipt
                        );
                    }
                    is_served = true;
                }
                Err(Error::NoSuchTenant) => assert_eq!(living, None, "{host:?} says that there is no {name}"),
                Err(_) => {}
            }
        }
        is_served
    }

    fn survey(&mut self) -> Rewind {
        let surveyed = self.fleet.administer(async |admin| admin.rewind(None).await);
        let rewind = self.fleet.wait(surveyed).unwrap().unwrap();
        assert!(rewind.silent_hosts.is_empty(), "{:?} are up", rewind.silent_hosts);
        rewind
    }

    fn has_writes(&self, tenant: TenantId, side: Side) -> bool {
        self.writes.iter().any(|write| write.receipt.tenant() == tenant && write.side == side)
    }

    /// Takes the default wherever there is one, and otherwise chooses.
    fn reinstate(&mut self, rewind: Rewind) {
        for disputed in rewind.names {
            let mut keep = Keep::All;
            for (dispute, choice) in disputed.choose(&Keep::All, &[]) {
                let heads: Vec<_> = dispute.heads().map(|it| &it.head().last).collect();
                println!(
                    "{}: of {heads:?}, the default is {:?}",
                    disputed.name,
                    choice.as_ref().map(|it| &it.head().last)
                );
                let is_living = self.living.get(&disputed.name) == Some(&dispute.tenant);
                let has_rival = self.has_writes(dispute.tenant, Side::Rival);
                assert!(!matches!(choice, Err(Obstacle::Silent(_))), "every host is up");
                if choice == Err(Obstacle::Forked) {
                    let keeps_rival = is_living && has_rival && self.one_in(2);
                    let newest =
                        dispute.lost.iter().map(|it| it.lineage.head()).max_by_key(|it| it.era()).unwrap();
                    let keeps_ledger = keeps_rival == (self.in_ledger == Side::Rival);
                    keep =
                        if keeps_ledger { Keep::Ledger } else { Keep::Head(newest.last.hash().to_string()) };
                    let other = if keeps_rival { Side::Lost } else { Side::Rival };
                    let is_other =
                        |it: &&mut Write| it.receipt.tenant() == dispute.tenant && it.side == other;
                    self.writes.iter_mut().filter(is_other).for_each(|write| write.side = Side::GivenUp);
                }
            }
            let reinstated = self.fleet.administer(async move |admin| {
                for (dispute, choice) in disputed.choose(&keep, &[]) {
                    match choice {
                        Ok(kept) => admin.reinstate(dispute, kept).await.unwrap(),
                        Err(obstacle) => assert_eq!(obstacle, Obstacle::Settled, "{}", disputed.name),
                    }
                }
            });
            self.fleet.wait(reinstated).unwrap();
        }
    }

    fn audit(&mut self, name: &TenantName) {
        let tenant = self.living[name];
        for write in self.writes.clone().into_iter().filter(|write| write.receipt.tenant() == tenant) {
            let (name, receipt) = (name.clone(), Some(write.receipt.clone()));
            let audit = self.fleet.administer(async move |admin| admin.audit(&name, receipt, |_| ()).await);
            match self.fleet.wait(audit).unwrap().unwrap().receipt.unwrap() {
                Standing::Descends if write.side != Side::GivenUp => {}
                Standing::GivenUp { by: "a reinstatement", .. } if write.side == Side::GivenUp => {}
                standing => panic!("{:?}, {:?}: {standing:?}", write.side, write.receipt),
            }
        }
    }

    fn round(&mut self) {
        self.live(3);
        let has_lost = self.rewind();
        // No client has asked for anything yet.
        let is_noticed = self.running_hosts().into_iter().any(|host| has_noticed(&mut self.fleet, host));
        assert!(is_noticed || !has_lost, "no host notices");
        for (index, name) in self.fleet.names.clone().into_iter().enumerate() {
            self.is_served(&name);
            if self.living.contains_key(&name) && self.fleet.head(index).is_err() {
                assert!(
                    self.create(&name).is_err_and(|why| why.contains(LEDGER_WENT_BACK)),
                    "{name} is given away"
                );
            }
        }

        let rewind = self.survey();
        if self.one_in(2) {
            let host = self.any_host();
            self.forget_heads(host);
            self.fleet.restart(host);
        }
        self.reinstate(rewind);
        self.fleet.run_for(SAVED);
        for (index, name) in self.fleet.names.clone().into_iter().enumerate() {
            if self.living.contains_key(&name) {
                self.insist("a reinstated tenant is served", |storm| storm.is_served(&name));
                self.audit(&name);
            } else {
                assert!(self.fleet.head(index).is_err() && !self.is_served(&name), "{name} is back");
            }
        }
        assert!(
            !self.running_hosts().into_iter().any(|host| has_noticed(&mut self.fleet, host)),
            "a dispute is left"
        );
        self.writes.iter_mut().filter(|it| it.side != Side::GivenUp).for_each(|it| it.side = Side::Common);
        self.side = Side::Common;
    }
}

#[test]
fn no_write_that_a_holder_remembers_is_lost_unless_the_operator_chooses() {
    let seeds = std::env::var("REWIND_SEEDS").unwrap_or(SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("REWIND_SEEDS is FIRST..END");
    // With RUST_LOG=info, a seed shows what each process did.
    if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
        let _ =
            tracing_subscriber::fmt().with_env_filter(filter).without_time().with_test_writer().try_init();
    }
    let fails = |&seed: &u64| {
        let storm = || {
            let mut fleet = Fleet::start(seed, Shape { hosts: 4, copies: 3, tenants: 2, ..Shape::default() });
            let heads = [0, 1].map(|tenant| fleet.head(tenant).unwrap());
            let living = heads.map(|head| (head.descriptor().name.clone(), head.tenant())).into();
            let mut storm =
                Storm { fleet, living, writes: Vec::new(), side: Side::Common, in_ledger: Side::Common };
            (0..REWINDS).for_each(|_| storm.round());
        };
        std::panic::catch_unwind(storm).inspect_err(|_| println!("seed {seed} has failed")).is_err()
    };
    let failed: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    assert!(failed.is_empty(), "seeds {failed:?} fail");
}
