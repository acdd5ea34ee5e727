//! What happens to honest machines. None of it may get a tenant refused.

use keelbox_machine::memory::{Faults, Loss};
use rand::Rng;

use super::{Storm, Undo};
use crate::{
    shape::pick,
    world::{Millis, Site},
};

const YEAR_SECONDS: i64 = 366 * 24 * 3600;
/// About when mirrors take over from a dead, a silent and a stranded owner, and when an owner turns to a spare.
const FAILOVER_MILLIS: [Millis; 4] = [60, 400, 1000, 1500];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Accident {
    Kill,
    Shutdown,
    PowerCut,
    Blackout,
    CrashAtDiskStep,
    Pause,
    Partition,
    Isolate,
    /// A host is cut off from all the other hosts, or from the whole ledger.
    Strand,
    /// A host is dead, dark, paused or cut off for about as long as a failover takes, or longer.
    Outage,
    ResetConnections,
    ClockJump,
    WallClockJump,
    SlowDisk,
    DiskErrors,
    FullDisk,
}

impl Accident {
    pub const ALL: [Self; 16] = [
        Self::Kill,
        Self::Shutdown,
        Self::PowerCut,
        Self::Blackout,
        Self::CrashAtDiskStep,
        Self::Pause,
        Self::Partition,
        Self::Isolate,
        Self::Strand,
        Self::Outage,
        Self::ResetConnections,
        Self::ClockJump,
        Self::WallClockJump,
        Self::SlowDisk,
        Self::DiskErrors,
        Self::FullDisk,
    ];
}

impl Storm<'_> {
    /// Lets an accident happen, if it can, and describes it.
    pub(super) fn suffer(&mut self, accident: Accident) -> Option<String> {
        let (sites, lasts) = (self.fleet.sites(), self.a_while());
        let rng = &mut self.fleet.world.rng;
        if accident != Accident::Outage {
            let site = pick(rng, &sites);
            return self.befall(site, accident, lasts);
        }
        let host = pick(rng, &self.fleet.hosts);
        let accident = pick(
            rng,
            &[Accident::Kill, Accident::PowerCut, Accident::Pause, Accident::Isolate, Accident::Strand],
        );
        let failover = pick(rng, &FAILOVER_MILLIS);
        let [lasts, aftershock] =
            [pick(rng, &[300, 3000]), 300].map(|most| failover + rng.random_range(0..most));
        let now = self.fleet.world.now();
        self.aftershocks.push(now + aftershock);
        self.restarts
            .extend(matches!(accident, Accident::Kill | Accident::PowerCut).then_some((host, now + lasts)));
        self.befall(host, accident, lasts).map(|detail| format!("by {accident:?} {detail}"))
    }

    pub(super) fn befall(&mut self, site: Site, accident: Accident, lasts: Millis) -> Option<String> {
        let (sites, is_replica) = (self.fleet.sites(), self.fleet.replicas.contains(&site));
        let kinds = [self.fleet.hosts.clone(), self.fleet.replicas.clone()];
        let keeps_time = is_replica && self.fleet.shape.has_expiry;
        if keeps_time && matches!(accident, Accident::ClockJump | Accident::WallClockJump) {
            return None;
        }
        let world = &mut self.fleet.world;
        let (disk, mut detail) = (world.disk(site).clone(), world.name(site).to_owned());
        let mut undo: Option<Undo> = None;
        match accident {
            Accident::Kill => world.kill(site),
            Accident::Shutdown if !is_replica => self.fleet.drain(site),
            Accident::PowerCut => world.cut_power(site, Loss::Random),
            Accident::Blackout => {
                let loss = pick(&mut world.rng, &[Loss::All, Loss::Random]);
                sites.iter().for_each(|site| world.cut_power(*site, loss));
                detail = format!("{loss:?}");
            }
            Accident::CrashAtDiskStep if world.is_up(site) => disk.stop_after(world.rng.random_range(0..12)),
            Accident::Pause => {
                // A frozen machine's clock stays behind.
                let notices = world.rng.random::<bool>() || keeps_time;
                world.pause(site);
                undo = Some(Box::new(move |fleet| fleet.world.resume(site, notices)));
            }
            Accident::Partition | Accident::Isolate | Accident::Strand => {
                let peers = match accident {
                    Accident::Isolate => sites,
                    Accident::Strand => kinds[world.rng.random_range(0..2)].clone(),
                    _ => vec![pick(&mut world.rng, &sites)],
                };
                let (out, back) = pick(&mut world.rng, &[(true, true), (true, false), (false, true)]);
                let links = peers
                    .iter()
                    .flat_map(|&peer| [out.then_some((site, peer)), back.then_some((peer, site))]);
                let links: Vec<_> = links.flatten().collect();
                links.iter().for_each(|&(from, to)| world.net.cut(from, to));
                let peer = Vec::from_iter(peers.iter().map(|&peer| world.name(peer))).join(", ");
                detail += &format!(" from {peer} (out {out}, back {back})");
                undo = Some(Box::new(move |fleet| {
                    links.iter().for_each(|&(from, to)| fleet.world.net.mend(from, to))
                }));
            }
            Accident::ResetConnections => world.net.reset(site),
            Accident::ClockJump => {
                let jump = pick(&mut world.rng, &[200, 3000, 60_000]);
                world.jump_clock(site, jump);
                detail += &format!(" by {jump} ms");
            }
            Accident::WallClockJump => {
                let seconds = pick(&mut world.rng, &[-YEAR_SECONDS, -60, 7200, 2 * YEAR_SECONDS]);
                world.skew_wall_clock(site, seconds);
                detail += &format!(" by {seconds} s");
            }
            Accident::SlowDisk => {
                let most = pick(&mut world.rng, &[20, 300, 3000]);
                world.set_disk_delay(site, most);
                detail += &format!(" by up to {most} ms");
                undo = Some(Box::new(move |fleet| fleet.world.set_disk_delay(site, 1)));
            }
            Accident::DiskErrors => {
                let [read, write, sync] = [(); 3].map(|()| pick(&mut world.rng, &[0.0, 0.05, 1.0]));
                let faults = Faults { read, write, sync };
                disk.set_faults(faults);
                detail += &format!(" {faults:?}");
                undo = Some(Box::new(move |_| disk.set_faults(Faults::default())));
            }
            Accident::FullDisk => {
                disk.set_capacity(Some(disk.used_bytes() + pick(&mut world.rng, &[0, 2 << 10, 16 << 10])));
                undo = Some(Box::new(move |_| disk.set_capacity(None)));
            }
            Accident::Shutdown | Accident::CrashAtDiskStep | Accident::Outage => return None,
        }
        if let Some(undo) = undo {
            self.undos.push((self.fleet.world.now() + lasts, undo));
            detail += &format!(" for {lasts} ms");
        }
        Some(detail)
    }
}
