//! The faults of one seed.
//!
//! Each seed turns on a random few kinds, so that rare mixtures come up. Any node suffers accidents at any time.
//! Disks lose synced bytes on one host and one replica only, again and again: that is "one disk at a time"
//! without having to know when a repair has finished. Only that replica ever runs twice.

mod absences;
mod accidents;
mod attacks;
mod orders;
mod reloads;
mod riders;
mod tamper;
mod twins;
mod witnesses;

use std::collections::BTreeMap;

use absences::Absence;
use accidents::Accident;
use attacks::Attack;
use keelbox_machine::memory::{Loss, Snapshot};
use orders::Order;
use rand::{Rng, seq::IndexedRandom};
pub(crate) use tamper::wipe;
use witnesses::Trap;

use crate::{
    Fleet,
    shape::pick,
    world::{Millis, Site},
};

const SNAPSHOT_MILLIS: Millis = 250;
/// A third of the faults are followed by another within this, to hit the reaction to the first.
const AFTERSHOCK_MILLIS: Millis = 60;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Absence(Absence),
    Accident(Accident),
    Attack(Attack),
    Order(Order),
    Trap(Trap),
    OutrunTheHolders,
    Reload,
    Rekey,
}

type Undo = Box<dyn FnOnce(&mut Fleet)>;
/// A later step of a fault. It is left out if the storm ends first.
type Sequel = Box<dyn FnOnce(&mut Storm)>;

struct Storm<'a> {
    fleet: &'a mut Fleet,
    /// The host and the replica whose disks are attacked.
    victim: Site,
    victim_replica: Site,
    /// The disks at earlier moments.
    pasts: Vec<BTreeMap<Site, Snapshot>>,
    /// The victim's disk before each attack.
    good: Vec<Snapshot>,
    /// Moments at which some fault strikes, besides the random ones.
    aftershocks: Vec<Millis>,
    undos: Vec<(Millis, Undo)>,
    sequels: Vec<(Millis, Sequel)>,
    restarts: BTreeMap<Site, Millis>,
}

/// Runs the fleet through a storm, and then takes every fault away.
pub fn inject(fleet: &mut Fleet) {
    let rng = &mut fleet.world.rng;
    let accidents = Accident::ALL.map(Fault::Accident);
    let all = [&accidents[..], &Attack::ALL.map(Fault::Attack), &Order::ALL.map(Fault::Order)].concat();
    let count = pick(rng, &[2, 4, 8, all.len()]);
    let mut kinds: Vec<_> = all.choose_multiple(rng, count).copied().collect();
    if fleet.shape.copies > 1 && rng.random() {
        kinds.extend(vec![Fault::Accident(Accident::Outage); count.div_ceil(4)]);
    }
    if fleet.shape.replicas > 1 && rng.random() {
        kinds.extend(Trap::ALL.choose_multiple(rng, count.div_ceil(2)).copied().map(Fault::Trap));
    }
    if fleet.shape.copies > 1 && fleet.shape.replicas > 1 && rng.random() {
        kinds.extend(vec![Fault::OutrunTheHolders; count.div_ceil(2)]);
    }
    if fleet.shape.has_absences {
        kinds.extend(absences::kinds(kinds.len()));
    }
    if fleet.shape.has_reloads {
        kinds.extend(vec![Fault::Reload; kinds.len().div_ceil(2)]);
    }
    if fleet.shape.has_rekeys {
        kinds.extend(vec![Fault::Rekey; kinds.len().div_ceil(2)]);
    }
    // Only a group that is otherwise well excuses anybody.
    let gap = pick(rng, &[200, 500, 1000]) * if fleet.shape.has_absences { 4 } else { 1 };
    let victim = pick(rng, &fleet.hosts);
    // Nothing here can tell when a replica has caught up, so a second storm attacks the same one.
    let victim_replica = *fleet.spoiled_replica.get_or_insert(pick(rng, &fleet.replicas));
    let mut storm = Storm {
        fleet,
        victim,
        victim_replica,
        pasts: Vec::new(),
        good: Vec::new(),
        aftershocks: Vec::new(),
        undos: Vec::new(),
        sequels: Vec::new(),
        restarts: BTreeMap::new(),
    };
    for millis in 0..storm.fleet.shape.storm {
        let Fleet { world, hosts, .. } = &mut *storm.fleet;
        if millis % SNAPSHOT_MILLIS == 0 {
            let attacked = hosts.iter().chain([&victim_replica]);
            storm.pasts.push(attacked.map(|site| (*site, world.disk(*site).snapshot())).collect());
        }
        if storm.aftershocks.contains(&world.now()) || world.rng.random_ratio(1, gap) {
            if world.rng.random_ratio(1, 3) {
                storm.aftershocks.push(world.now() + world.rng.random_range(1..AFTERSHOCK_MILLIS));
            }
            let fault = pick(&mut world.rng, &kinds);
            storm.strike(fault);
        }
        storm.tick();
    }
    storm.calm();
}

impl Storm<'_> {
    fn strike(&mut self, fault: Fault) {
        let (kind, detail) = match fault {
            Fault::Absence(absence) => (format!("{absence:?}"), self.absent(absence)),
            Fault::Accident(accident) => (format!("{accident:?}"), self.suffer(accident)),
            Fault::Attack(attack) => (format!("{attack:?}"), self.attack(attack)),
            Fault::Order(order) => (format!("{order:?}"), Some(self.order(order))),
            Fault::Trap(trap) => (format!("{trap:?}"), self.set(trap)),
            Fault::Reload => (format!("{fault:?}"), self.reload()),
            Fault::Rekey => (format!("{fault:?}"), Some(self.rekey())),
            Fault::OutrunTheHolders => (format!("{fault:?}"), Some(self.outrun_the_holders())),
        };
        if let Some(detail) = detail {
            let mut log = self.fleet.log.lock();
            log.count(format!("fault: {kind}"), 1);
            log.tell(format!("{kind} {detail}"));
        }
    }

    /// From a blink to longer than a failover takes.
    fn a_while(&mut self) -> Millis {
        let rng = &mut self.fleet.world.rng;
        let most = pick(rng, &[30, 500, 4000]);
        rng.random_range(1..most)
    }

    fn later(&mut self, wait: Millis, sequel: impl FnOnce(&mut Storm) + 'static) {
        self.sequels.push((self.fleet.world.now() + wait, Box::new(sequel)));
    }

    /// Moves time on, ends the faults that are due, and restarts dead nodes after a while.
    fn tick(&mut self) {
        self.fleet.tick();
        let now = self.fleet.world.now();
        for (_, undo) in self.undos.extract_if(.., |(due, _)| *due <= now) {
            undo(self.fleet);
        }
        let due: Vec<_> = self.sequels.extract_if(.., |(due, _)| *due <= now).collect();
        for (_, sequel) in due {
            sequel(self);
        }
        for site in self.fleet.sites() {
            match self.restarts.get(&site) {
                _ if self.fleet.world.is_up(site) => {}
                None => {
                    // The power may fail before what a dead process wrote has reached the disk.
                    if self.fleet.world.rng.random_ratio(1, 3) {
                        self.fleet.world.cut_power(site, Loss::Random);
                    }
                    let due = now + self.a_while();
                    self.restarts.insert(site, due);
                }
                Some(due) if *due <= now => {
                    self.restarts.remove(&site);
                    self.fleet.log.lock().tell(format!("{} starts", self.fleet.world.name(site)));
                    self.fleet.restart(site);
                }
                Some(_) => {}
            }
        }
    }

    fn calm(self) {
        let Self { fleet, victim, mut good, undos, .. } = self;
        fleet.log.lock().tell("the faults end".into());
        undos.into_iter().for_each(|(_, undo)| undo(fleet));
        fleet.sites().into_iter().for_each(|site| fleet.world.disk(site).carry_on());
        let copies = fleet.clones.iter().filter(|(_, host)| **host == victim);
        good.extend(copies.map(|(clone, _)| fleet.world.disk(*clone).snapshot()));
        fleet.end_clones();
        fleet.end_twin();
        fleet.await_stops();
        if fleet.shape.has_reloads {
            fleet.await_reloads();
        }
        if fleet.shape.copies == 1 && !fleet.exposed.is_empty() {
            // The earliest state goes on last, as later ones may hold the damage.
            good.iter().rev().for_each(|good| tamper::mend(fleet.world.disk(victim), good));
        }
    }
}
