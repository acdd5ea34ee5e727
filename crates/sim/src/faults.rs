//! The faults of one seed.
//!
//! Each seed turns on a random few kinds, so that rare mixtures come up. Any node suffers honest faults at any
//! time. Disks lose synced bytes on one host and one replica only, again and again: that is "one disk at a
//! time" without having to know when a repair has finished.

use std::{collections::BTreeMap, path::Path, time::Duration};

use keelbox_chain::TenantName;
use keelbox_machine::memory::{Faults, Loss, Snapshot};
use rand::{Rng, seq::IndexedRandom};

use tokio::time::timeout;

use crate::{
    Fleet,
    fleet::DISK,
    shape::pick,
    tamper,
    world::{Millis, Site},
};

const MAX_CLONES: usize = 3;
const YEAR_SECONDS: i64 = 366 * 24 * 3600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    Drain,
    PowerCut,
    Blackout,
    CrashAtDiskStep,
    Pause,
    Partition,
    Isolate,
    ResetConnections,
    ClockJump,
    WallClockJump,
    SlowDisk,
    DiskErrors,
    FullDisk,
    CloneOnSharedDisk,
    CloneOnCopiedDisk,
    Rewind,
    Damage,
    Wipe,
    SpoilReplicaDisk,
    Move,
    RotateSecret,
    DeleteAndRecreate,
    DrainHost,
    DestroyHost,
}

const ALL: [Fault; 25] = {
    use Fault::*;
    [
        Kill,
        Drain,
        PowerCut,
        Blackout,
        CrashAtDiskStep,
        Pause,
        Partition,
        Isolate,
        ResetConnections,
        ClockJump,
        WallClockJump,
        SlowDisk,
        DiskErrors,
        FullDisk,
        CloneOnSharedDisk,
        CloneOnCopiedDisk,
        Rewind,
        Damage,
        Wipe,
        SpoilReplicaDisk,
        Move,
        RotateSecret,
        DeleteAndRecreate,
        DrainHost,
        DestroyHost,
    ]
};

type Undo = Box<dyn FnOnce(&mut Fleet)>;

struct Storm<'a> {
    fleet: &'a mut Fleet,
    /// The host and the replica whose disks are attacked.
    victims: [Site; 2],
    /// The disks at earlier moments.
    pasts: Vec<BTreeMap<Site, Snapshot>>,
    /// The victim host's disk before each attack.
    good: Vec<Snapshot>,
    undos: Vec<(Millis, Undo)>,
    restarts: BTreeMap<Site, Millis>,
}

/// Runs the fleet through a storm, and then takes every fault away.
pub fn inject(fleet: &mut Fleet) {
    let rng = &mut fleet.world.rng;
    // Nothing here can tell when a replica has caught up, so a second storm has the same one as its victim.
    let replica = *fleet.spoiled_replica.get_or_insert(pick(rng, &fleet.replicas));
    let victims = [pick(rng, &fleet.hosts), replica];
    let count = pick(rng, &[2, 4, 8, ALL.len()]);
    let kinds: Vec<_> = ALL.choose_multiple(rng, count).copied().collect();
    let gap = pick(rng, &[150, 400, 1000]);
    let (pasts, good, undos, restarts) = Default::default();
    let mut storm = Storm { fleet, victims, pasts, good, undos, restarts };
    for millis in 0..storm.fleet.shape.storm {
        if millis % 250 == 0 {
            let attacked = victims.iter().chain(&storm.fleet.hosts);
            storm
                .pasts
                .push(attacked.map(|site| (*site, storm.fleet.world.disk(*site).snapshot())).collect());
        }
        if storm.fleet.world.rng.random_ratio(1, gap) {
            let fault = pick(&mut storm.fleet.world.rng, &kinds);
            if let Some(detail) = storm.strike(fault) {
                let mut log = storm.fleet.log.lock();
                log.count(format!("fault: {fault:?}"), 1);
                log.tell(format!("{fault:?} {detail}"));
            }
        }
        storm.tick();
    }
    storm.calm();
}

impl Storm<'_> {
    /// From a blink to longer than a failover takes.
    fn a_while(&mut self) -> Millis {
        let rng = &mut self.fleet.world.rng;
        let most = pick(rng, &[30, 500, 4000]);
        rng.random_range(1..most)
    }

    fn later(&mut self, undo: impl FnOnce(&mut Fleet) + 'static) -> Millis {
        let millis = self.a_while();
        self.undos.push((self.fleet.world.now() + millis, Box::new(undo)));
        millis
    }

    /// Moves time on, ends the faults that are due, and restarts dead nodes after a while.
    fn tick(&mut self) {
        self.fleet.tick();
        let now = self.fleet.world.now();
        for (_, undo) in self.undos.extract_if(.., |(due, _)| *due <= now) {
            undo(self.fleet);
        }
        for site in self.fleet.sites() {
            if self.fleet.world.is_up(site) {
                continue;
            }
            match self.restarts.get(&site) {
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
        let Self { fleet, victims: [victim, _], mut good, undos, .. } = self;
        fleet.log.lock().tell("the faults end".into());
        undos.into_iter().for_each(|(_, undo)| undo(fleet));
        for site in fleet.sites() {
            fleet.world.disk(site).carry_on();
        }
        let copies = fleet.clones.iter().filter(|(_, host)| **host == victim);
        good.extend(copies.map(|(clone, _)| fleet.world.disk(*clone).snapshot()));
        fleet.end_clones();
        if fleet.shape.copies == 1 && !fleet.exposed.is_empty() {
            // The earliest state goes on last, as later ones may hold the damage.
            good.iter().rev().for_each(|good| tamper::mend(fleet.world.disk(victim), good));
        }
    }

    /// Injects a fault, if it can be, and says where.
    fn strike(&mut self, fault: Fault) -> Option<String> {
        let sites = self.fleet.sites();
        let world = &mut self.fleet.world;
        let [site, other] = [(); 2].map(|()| pick(&mut world.rng, &sites));
        let (disk, name) = (world.disk(site).clone(), world.name(site).to_owned());
        let lasts = match fault {
            Fault::Kill => {
                world.kill(site);
                0
            }
            Fault::Drain if !self.fleet.replicas.contains(&site) => {
                self.fleet.drain(site);
                0
            }
            Fault::Drain => return None,
            Fault::PowerCut => {
                world.cut_power(site, Loss::Random);
                0
            }
            Fault::Blackout => {
                let loss = pick(&mut world.rng, &[Loss::All, Loss::Random]);
                sites.iter().for_each(|site| world.cut_power(*site, loss));
                return Some(String::new());
            }
            Fault::CrashAtDiskStep if world.is_up(site) => {
                disk.stop_after(world.rng.random_range(0..12));
                0
            }
            Fault::CrashAtDiskStep => return None,
            Fault::Pause => {
                let notices = world.rng.random();
                world.pause(site);
                self.later(move |fleet| fleet.world.resume(site, notices))
            }
            Fault::Partition | Fault::Isolate => {
                let peers = if fault == Fault::Isolate { sites } else { vec![other] };
                let (out, back) = pick(&mut world.rng, &[(true, true), (true, false), (false, true)]);
                let links = peers
                    .iter()
                    .flat_map(|&peer| [out.then_some((site, peer)), back.then_some((peer, site))]);
                let links: Vec<_> = links.flatten().collect();
                links.iter().for_each(|&(from, to)| world.net.cut(from, to));
                let peer = if fault == Fault::Isolate { "all" } else { world.name(other) }.to_owned();
                let lasts = self
                    .later(move |fleet| links.iter().for_each(|&(from, to)| fleet.world.net.mend(from, to)));
                return Some(format!("{name} from {peer} (out {out}, back {back}) for {lasts} ms"));
            }
            Fault::ResetConnections => {
                world.net.reset(site);
                0
            }
            Fault::ClockJump => {
                let jump = pick(&mut world.rng, &[200, 3000, 60_000]);
                world.jump_clock(site, jump);
                return Some(format!("{name} by {jump} ms"));
            }
            Fault::WallClockJump => {
                let seconds = pick(&mut world.rng, &[-YEAR_SECONDS, -60, 7200, 2 * YEAR_SECONDS]);
                world.skew_wall_clock(site, seconds);
                return Some(format!("{name} by {seconds} s"));
            }
            Fault::SlowDisk => {
                let most = pick(&mut world.rng, &[20, 300, 3000]);
                world.set_disk_delay(site, most);
                self.later(move |fleet| fleet.world.set_disk_delay(site, 1))
            }
            Fault::DiskErrors => {
                let [read, write, sync] = [(); 3].map(|()| pick(&mut world.rng, &[0.0, 0.05, 1.0]));
                // A failed sync can lose bytes that a later one seems to save, so it counts as losing a disk.
                let may_lose = self.victims.contains(&site)
                    || self.fleet.shape.copies == 1 && self.fleet.hosts.contains(&site);
                let faults = Faults { read, write, sync: if may_lose { sync } else { 0.0 } };
                disk.set_faults(faults);
                return Some(format!(
                    "{name} {faults:?} for {} ms",
                    self.later(move |_| disk.set_faults(Faults::default()))
                ));
            }
            Fault::FullDisk => {
                disk.set_capacity(Some(disk.used_bytes() + pick(&mut world.rng, &[0, 2 << 10, 16 << 10])));
                self.later(move |_| disk.set_capacity(None))
            }
            Fault::CloneOnSharedDisk | Fault::CloneOnCopiedDisk => return self.clone_a_host(fault),
            Fault::Rewind | Fault::Damage | Fault::Wipe => return self.attack_host(fault),
            Fault::SpoilReplicaDisk if self.fleet.replicas.len() > 1 => {
                world.kill(self.victims[1]);
                let how = pick(&mut world.rng, &[Fault::Rewind, Fault::Damage, Fault::Wipe]);
                let moment = self.some_moment();
                return self.spoil(self.victims[1], how, moment).map(|path| format!("{how:?} {path}"));
            }
            Fault::SpoilReplicaDisk => return None,
            Fault::Move | Fault::RotateSecret | Fault::DeleteAndRecreate => return Some(self.order(fault)),
            Fault::DrainHost => {
                let host = pick(&mut world.rng, &self.fleet.hosts);
                let (host, millis) = (self.fleet.host_name(host), self.a_while());
                let detail = format!("{host} for {millis} ms");
                self.fleet.administer(async move |admin| {
                    let _ = timeout(Duration::from_millis(millis), admin.drain(&host, |_| ())).await;
                    while admin.resume(&host).await.is_err() {}
                });
                return Some(detail);
            }
            Fault::DestroyHost => {
                let (fleet, victim) = (&mut *self.fleet, self.victims[0]);
                // Writes need two hosts.
                if fleet.shape.copies == 1
                    || fleet.hosts.len() < 3
                    || !fleet.hosts.contains(&victim)
                    || !fleet.clones.is_empty()
                {
                    return None;
                }
                fleet.destroy(victim);
                return Some(fleet.world.name(victim).to_owned());
            }
        };
        Some(if lasts == 0 { name } else { format!("{name} for {lasts} ms") })
    }

    fn clone_a_host(&mut self, fault: Fault) -> Option<String> {
        if self.fleet.clones.len() == MAX_CLONES || !self.fleet.hosts.contains(&self.victims[0]) {
            return None;
        }
        let (host, disk) = if fault == Fault::CloneOnSharedDisk {
            (pick(&mut self.fleet.world.rng, &self.fleet.hosts), None)
        } else {
            self.expose(false);
            (self.victims[0], Some(self.fleet.world.disk(self.victims[0]).copy()))
        };
        let clone = self.fleet.start_clone(host, disk);
        Some(format!("{} as {}", self.fleet.world.name(host), self.fleet.world.name(clone)))
    }

    /// Without mirrors, notes that the tenants which are or may come to be on the victim have no other copy.
    fn expose(&mut self, for_good: bool) {
        let fleet = &mut *self.fleet;
        if fleet.shape.copies == 1 {
            let disk = fleet.world.disk(self.victims[0]);
            let is_there = |name: &&TenantName| {
                !disk.files(&Path::new(DISK).join("tenants").join(name.as_str())).is_empty()
            };
            fleet.exposed.extend(fleet.names.iter().cloned());
            fleet.forfeit.extend(fleet.names.iter().filter(is_there).filter(|_| for_good).cloned());
            self.good.push(disk.snapshot());
        }
    }

    fn attack_host(&mut self, fault: Fault) -> Option<String> {
        if self.fleet.shape.is_lawless {
            return self.attack_hosts(fault);
        }
        let victim = self.victims[0];
        if self.fleet.world.rng.random() {
            self.fleet.world.kill(victim);
        }
        // A running enclave may go on writing to a file that no longer has a name.
        let is_running =
            self.fleet.world.is_up(victim) || self.fleet.clones.values().any(|host| *host == victim);
        self.expose(is_running && fault != Fault::Damage);
        let moment = self.some_moment();
        self.spoil(victim, fault, moment)
            .map(|path| format!("{path}{}", if is_running { ", while it runs" } else { "" }))
    }

    /// Attacks most of the hosts at once, and rewinds them all to the same moment.
    fn attack_hosts(&mut self, fault: Fault) -> Option<String> {
        let fleet = &mut *self.fleet;
        fleet.exposed.extend(fleet.names.clone());
        fleet.forfeit.extend(fleet.names.clone());
        let (moment, mut attacked) = (self.some_moment(), Vec::new());
        for host in self.fleet.hosts.clone() {
            if self.fleet.world.rng.random_ratio(2, 3) {
                attacked.extend(self.spoil(host, fault, moment));
            }
        }
        Some(attacked.join(", "))
    }

    fn some_moment(&mut self) -> usize {
        self.fleet.world.rng.random_range(0..self.pasts.len())
    }

    fn spoil(&mut self, victim: Site, how: Fault, moment: usize) -> Option<String> {
        let world = &mut self.fleet.world;
        let (disk, rng) = (world.disk(victim).clone(), &mut world.rng);
        let mut path = tamper::some_path(&disk, rng);
        match how {
            Fault::Rewind => disk.rewind(self.pasts[moment].get(&victim)?, &path),
            Fault::Wipe => tamper::wipe(&disk, &path),
            _ => path = tamper::damage(&disk, rng)?,
        }
        Some(format!("{} on {}", path.display(), world.name(victim)))
    }

    /// Gives an administrator's order, and does not wait for it.
    fn order(&mut self, fault: Fault) -> String {
        let fleet = &mut *self.fleet;
        let name = fleet.names.choose(&mut fleet.world.rng).expect("there is a tenant").clone();
        let host = pick(&mut fleet.world.rng, &fleet.hosts);
        let (host, log) = (fleet.host_name(host), fleet.log.clone());
        let detail = format!("{name} ({host})");
        let secrets = log.lock().secrets.get(&name).cloned().unwrap_or_default();
        fleet.administer(async move |admin| {
            let done = match fault {
                Fault::Move => admin.move_tenant(&name, &host).await,
                Fault::RotateSecret => admin.rotate_secret(&name).await.map(drop),
                _ => admin.delete(&name).await.map(drop),
            };
            log.lock().tell(format!("{fault:?} {name}: {done:?}"));
            if done.is_ok() {
                log.lock().count(format!("done: {fault:?}"), 1);
                log.lock().retired.extend(secrets.into_iter().filter(|_| fault != Fault::Move));
            }
            if fault == Fault::DeleteAndRecreate {
                let created = admin.create(&name, 1 << 30, Some(&host)).await;
                log.lock().tell(format!("create {name}: {:?}", created.map(drop)));
            }
        });
        detail
    }
}
