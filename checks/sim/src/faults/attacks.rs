//! What a hostile host does, and what a replica's disk may turn out to hold.

use std::path::Path;

use keelbox_chain::TenantName;
use rand::{Rng, seq::SliceRandom};

use super::{Storm, Undo, tamper};
use crate::{Fleet, fleet::DISK, shape::pick, world::Site};

pub(super) const MAX_CLONES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Attack {
    CloneOnSharedDisk,
    CloneOnCopiedDisk,
    Rewind,
    Damage,
    Wipe,
    DestroyHost,
    SpoilReplicaDisk,
    /// A replica forgets what a bare majority committed, just as the rest of that majority falls silent.
    AmbushReplica,
    /// A replica's replacement starts while it still runs.
    TwinReplica,
    /// The same, and the network then splits between the two.
    SplitTwins,
}

impl Attack {
    pub const ALL: [Self; 10] = [
        Self::CloneOnSharedDisk,
        Self::CloneOnCopiedDisk,
        Self::Rewind,
        Self::Damage,
        Self::Wipe,
        Self::DestroyHost,
        Self::SpoilReplicaDisk,
        Self::AmbushReplica,
        Self::TwinReplica,
        Self::SplitTwins,
    ];
}

impl Storm<'_> {
    /// Makes an attack, if it can be made, and describes it.
    pub(super) fn attack(&mut self, attack: Attack) -> Option<String> {
        let (fleet, victim) = (&mut *self.fleet, self.victim);
        let moment = fleet.world.rng.random_range(0..self.pasts.len());
        match attack {
            Attack::SpoilReplicaDisk if fleet.replicas.len() > 1 => {
                fleet.world.kill(self.victim_replica);
                let how = pick(&mut fleet.world.rng, &[Attack::Rewind, Attack::Damage, Attack::Wipe]);
                self.spoil(self.victim_replica, how, moment).map(|path| format!("{how:?} {path}"))
            }
            Attack::AmbushReplica if fleet.replicas.len() > 1 => Some(self.ambush()),
            Attack::TwinReplica if fleet.replicas.len() > 1 => {
                let twin = self.start_twin();
                let world = &self.fleet.world;
                Some(format!("{} as {}", world.name(self.victim_replica), world.name(twin)))
            }
            Attack::SplitTwins if fleet.replicas.len() > 1 => Some(self.split_twins()),
            _ if !fleet.hosts.contains(&victim) => None,
            Attack::CloneOnSharedDisk if fleet.clones.len() < MAX_CLONES => {
                let host = pick(&mut fleet.world.rng, &fleet.hosts);
                let clone = fleet.start_clone(host, None);
                Some(format!("{} as {}", fleet.world.name(host), fleet.world.name(clone)))
            }
            Attack::CloneOnCopiedDisk if fleet.clones.len() < MAX_CLONES => {
                let clone = fleet.start_clone(victim, Some(fleet.world.disk(victim).copy()));
                let detail = format!("{} as {}", fleet.world.name(victim), fleet.world.name(clone));
                self.expose(false);
                Some(detail)
            }
            // Writes need two hosts to be left.
            Attack::DestroyHost
                if fleet.shape.copies > 1 && fleet.hosts.len() > 2 && fleet.clones.is_empty() =>
            {
                fleet.destroy(victim);
                Some(fleet.world.name(victim).to_owned())
            }
            Attack::Rewind | Attack::Damage | Attack::Wipe if fleet.shape.is_lawless => {
                fleet.exposed.extend(fleet.names.clone());
                fleet.forfeit.extend(fleet.names.clone());
                let mut hosts = fleet.hosts.clone();
                hosts.retain(|_| fleet.world.rng.random_ratio(2, 3));
                Some(
                    hosts
                        .into_iter()
                        .filter_map(|host| self.spoil(host, attack, moment))
                        .collect::<Vec<_>>()
                        .join(", "),
                )
            }
            Attack::Rewind | Attack::Damage | Attack::Wipe => {
                if fleet.world.rng.random() {
                    fleet.world.kill(victim);
                }
                // A running enclave may go on writing to a file that no longer has a name.
                let is_running =
                    fleet.world.is_up(victim) || fleet.clones.values().any(|host| *host == victim);
                fleet.tampered_at = is_running.then(|| fleet.world.now()).or(fleet.tampered_at);
                self.expose(is_running && attack != Attack::Damage);
                let suffix = if is_running { ", while it runs" } else { "" };
                self.spoil(victim, attack, moment).map(|path| path + suffix)
            }
            _ => None,
        }
    }

    fn ambush(&mut self) -> String {
        let (world, victim) = (&mut self.fleet.world, self.victim_replica);
        let mut behind: Vec<_> = self.fleet.replicas.iter().copied().filter(|site| *site != victim).collect();
        behind.shuffle(&mut world.rng);
        let witnesses = behind.split_off(behind.len() / 2);
        let springs = world.now() + world.rng.random_range(100..900);
        let (ends, past) = (springs + world.rng.random_range(500..2000), world.disk(victim).snapshot());
        let detail = format!(
            "{} from {springs} ms to {ends} ms, with {} behind",
            world.name(victim),
            world.name(behind[0])
        );
        behind.iter().for_each(|site| world.pause(*site));
        let silent = witnesses.clone();
        let spring = move |fleet: &mut Fleet| {
            fleet.world.kill(victim);
            fleet.world.disk(victim).rewind(&past, Path::new(DISK));
            fleet.restart(victim);
            silent.iter().for_each(|site| fleet.world.pause(*site));
            // A restart loses what was sent to them meanwhile, which would let them catch up.
            behind.into_iter().for_each(|site| fleet.restart(site));
        };
        let end = move |fleet: &mut Fleet| witnesses.iter().for_each(|site| fleet.world.resume(*site, true));
        self.undos.extend([(springs, Box::new(spring) as Undo), (ends, Box::new(end))]);
        detail
    }

    /// Without mirrors, notes that the tenants which are or may come to be on the victim have no other copy.
    fn expose(&mut self, for_good: bool) {
        let fleet = &mut *self.fleet;
        if fleet.shape.copies == 1 {
            let disk = fleet.world.disk(self.victim);
            let is_there = |name: &&TenantName| {
                !disk.files(&Path::new(DISK).join("tenants").join(name.as_str())).is_empty()
            };
            fleet.exposed.extend(fleet.names.iter().cloned());
            fleet.forfeit.extend(fleet.names.iter().filter(is_there).filter(|_| for_good).cloned());
            self.good.push(disk.snapshot());
        }
    }

    fn spoil(&mut self, site: Site, how: Attack, moment: usize) -> Option<String> {
        let world = &mut self.fleet.world;
        let (disk, rng) = (world.disk(site).clone(), &mut world.rng);
        let mut path = tamper::some_path(&disk, rng);
        match how {
            Attack::Rewind => disk.rewind(self.pasts[moment].get(&site)?, &path),
            Attack::Wipe => tamper::wipe(&disk, &path),
            _ => path = tamper::damage(&disk, rng)?,
        }
        Some(format!("{} on {}", path.display(), world.name(site)))
    }
}
