//! Faults aimed at commits that have ridden into the ledger, and that no holder has.
//!
//! That lasts a millisecond or two, so an aimless fault seldom meets it. This one first holds the holders up. It then
//! ends the owner's generation, and strikes again while the cargo may still be all that there is.

use keelbox_machine::memory::Loss;
use rand::Rng;

use super::{Fault, Storm, accidents::Accident, attacks::Attack};
use crate::{Fleet, Request, shape::pick, world::Site};

/// What may come before, with or after the owner's end. Nothing here spends more than the storm's one disk of each kind.
const BLOWS: [Fault; 9] = [
    Fault::Accident(Accident::Blackout),
    Fault::Accident(Accident::ResetConnections),
    Fault::Accident(Accident::CrashAtDiskStep),
    Fault::Accident(Accident::FullDisk),
    Fault::Attack(Attack::SpoilReplicaDisk),
    Fault::Attack(Attack::CloneOnCopiedDisk),
    Fault::Attack(Attack::Rewind),
    Fault::Attack(Attack::Wipe),
    Fault::Attack(Attack::DestroyHost),
];

impl Storm<'_> {
    pub(super) fn outrun_the_holders(&mut self) -> String {
        let Fleet { world, hosts, .. } = &mut *self.fleet;
        let (host, lasts) = (pick(&mut world.rng, hosts), world.rng.random_range(20..200));
        let (detail, hosts) = (format!("for {lasts} ms, and then end {}", world.name(host)), hosts.clone());
        if world.rng.random() {
            hosts.iter().for_each(|&host| world.hang_disk(host, lasts + 1));
        } else {
            hosts.into_iter().filter(|&it| it != host).for_each(|it| self.cut_for(lasts + 1, host, it));
        }
        if self.fleet.world.rng.random() {
            let wait = self.fleet.world.rng.random_range(0..lasts);
            let replica = pick(&mut self.fleet.world.rng, &self.fleet.replicas);
            // It misses some cargo for good, and so must decline what follows, or be sent it all again.
            self.cut_for(wait, host, replica);
            self.later(wait, move |storm| storm.fleet.world.net.reset(replica));
        }
        for _ in 0..self.fleet.world.rng.random_range(0..6) {
            let wait = self.fleet.world.rng.random_range(0..lasts.min(40));
            self.later(wait, move |storm| storm.write_on(host));
        }
        self.later(lasts, move |storm| storm.end_owner(host));
        for _ in 0..self.fleet.world.rng.random_range(0..3) {
            let rng = &mut self.fleet.world.rng;
            let (blow, most) = (pick(rng, &BLOWS), lasts + pick(rng, &[1, 100, 800]));
            let wait = rng.random_range(lasts - 10..most);
            self.later(wait, move |storm| storm.strike(blow));
        }
        detail
    }

    /// The usual clients may all be thinking, or waiting for an earlier write.
    fn write_on(&mut self, host: Site) {
        let fleet = &mut *self.fleet;
        if fleet.world.is_up(host) && !fleet.shape.has_expiry && !fleet.shape.has_queues {
            for tenant in 0..fleet.names.len() {
                let record = fleet.world.rng.random_range(0..fleet.shape.records);
                fleet.send(host, tenant, Request::Put(record));
            }
        }
    }

    fn end_owner(&mut self, host: Site) {
        let Fleet { world, hosts, .. } = &mut *self.fleet;
        match world.rng.random_range(0..4) {
            0 => {
                let loss = pick(&mut world.rng, &[Loss::All, Loss::Random]);
                hosts.iter().for_each(|&host| world.cut_power(host, loss));
                self.tell("the power fails on every host, and so on", host);
            }
            1 => self.strike(Fault::Accident(Accident::Blackout)),
            _ => self.succeed(host),
        }
    }
}
