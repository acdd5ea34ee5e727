//! Faults aimed at anchors that witnesses have published and Raft does not have.
//!
//! The leader gets an anchor within milliseconds, so an aimless fault seldom meets one. Each of these first keeps
//! anchors from some replica, and then strikes while they are still missing there.

use keelbox_machine::memory::Loss;
use rand::{Rng, seq::SliceRandom};

use super::{Storm, attacks::MAX_CLONES, tamper};
use crate::{
    Fleet,
    fleet::DISK,
    shape::pick,
    world::{Millis, Site},
};

/// A boot's fence comes about this long after its start.
const BOOT_MILLIS: Millis = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trap {
    /// A host does not reach the leader, and is then killed or fenced.
    BehindTheLeadersBack,
    /// Each host is cut off from one replica, in one direction.
    CutSingleReplicas,
    /// A replica is wiped or twinned after it has answered a host, and before the others hear that host.
    ReplaceBetweenAnswers,
    /// The followers lose power while they sync anchors that the leader lacks.
    PowerCutMidSync,
    /// A replica restarts, or the leader is lost, while a host's generations are being ended.
    RaceAClose,
}

impl Trap {
    pub const ALL: [Self; 5] = [
        Self::BehindTheLeadersBack,
        Self::CutSingleReplicas,
        Self::ReplaceBetweenAnswers,
        Self::PowerCutMidSync,
        Self::RaceAClose,
    ];
}

impl Storm<'_> {
    /// Sets a trap, if the ledger has a leader, and describes it.
    pub(super) fn set(&mut self, trap: Trap) -> Option<String> {
        let leader = self.fleet.leader()?;
        let Fleet { world, hosts, replicas, .. } = &mut *self.fleet;
        let host = pick(&mut world.rng, hosts);
        let mut followers: Vec<_> = replicas.iter().copied().filter(|&site| site != leader).collect();
        followers.shuffle(&mut world.rng);
        let (springs, rest) = (world.rng.random_range(20..300), world.rng.random_range(200..2000));
        let detail = format!("{}, with {} leading", world.name(host), world.name(leader));
        match trap {
            Trap::BehindTheLeadersBack => {
                self.cut_for(springs + rest, host, leader);
                self.later(springs, move |storm| storm.succeed(host));
            }
            Trap::CutSingleReplicas => {
                for host in self.fleet.hosts.clone() {
                    let Fleet { world, replicas, .. } = &mut *self.fleet;
                    let mut ends = [host, pick(&mut world.rng, replicas)];
                    ends.shuffle(&mut world.rng);
                    self.cut_for(springs + rest, ends[0], ends[1]);
                }
            }
            Trap::ReplaceBetweenAnswers => self.replace_between_answers(host, springs, rest),
            Trap::PowerCutMidSync => {
                self.cut_for(springs + rest, host, leader);
                self.later(springs, move |storm| storm.cut_power_mid_sync(host, followers));
            }
            Trap::RaceAClose => {
                self.cut_for(springs + rest, host, leader);
                self.later(springs, move |storm| {
                    storm.succeed(host);
                    let race = storm.fleet.world.rng.random_range(0..2 * BOOT_MILLIS);
                    storm.later(race, move |storm| storm.race(leader, followers[0], rest));
                });
            }
        }
        Some(detail)
    }

    pub(super) fn tell(&mut self, what: &str, site: Site) {
        self.fleet.log.lock().tell(format!("  {what} {}", self.fleet.world.name(site)));
    }

    pub(super) fn cut_for(&mut self, lasts: Millis, from: Site, to: Site) {
        self.tell(&format!("for {lasts} ms, nothing from {} reaches", self.fleet.world.name(from)), to);
        self.fleet.world.net.cut(from, to);
        let mend = move |fleet: &mut Fleet| fleet.world.net.mend(from, to);
        self.undos.push((self.fleet.world.now() + lasts, Box::new(mend)));
    }

    /// Has a clone or the host's next start take its tenants.
    pub(super) fn succeed(&mut self, host: Site) {
        let fleet = &mut *self.fleet;
        if !fleet.hosts.contains(&host) {
            return;
        }
        if fleet.world.rng.random() && fleet.clones.len() < MAX_CLONES {
            let clone = fleet.start_clone(host, None);
            return self.tell("a clone starts as", clone);
        }
        // Without power, it loses what it has sent to the leader.
        fleet.world.cut_power(host, Loss::Random);
        let is_back_at_once = fleet.world.rng.random();
        if is_back_at_once {
            fleet.replicas.iter().for_each(|&replica| fleet.world.net.mend(host, replica));
            fleet.restart(host);
        }
        self.tell(if is_back_at_once { "the power blinks on" } else { "the power fails on" }, host);
    }

    fn replace_between_answers(&mut self, host: Site, springs: Millis, rest: Millis) {
        let victim = self.victim_replica;
        for other in self.fleet.replicas.clone().into_iter().filter(|&other| other != victim) {
            let lasts = springs + self.fleet.world.rng.random_range(0..rest);
            self.cut_for(lasts, host, other);
        }
        self.later(springs, move |storm| {
            if storm.fleet.world.rng.random_ratio(1, 3) {
                let twin = storm.start_twin();
                storm.tell("a twin starts as", twin);
            } else {
                storm.fleet.world.kill(victim);
                tamper::wipe(storm.fleet.world.disk(victim), DISK.as_ref());
                storm.fleet.restart(victim);
                storm.tell("an empty disk for", victim);
            }
            let wait = storm.fleet.world.rng.random_range(0..rest / 2);
            storm.later(wait, move |storm| storm.succeed(host));
        });
    }

    fn cut_power_mid_sync(&mut self, host: Site, followers: Vec<Site>) {
        let world = &mut self.fleet.world;
        let (hang, loss) =
            (world.rng.random_range(10..150), pick(&mut world.rng, &[Loss::All, Loss::Random]));
        followers.iter().for_each(|&follower| world.hang_disk(follower, 2 * hang));
        self.later(hang, move |storm| {
            for site in followers.into_iter().chain([host]) {
                storm.fleet.world.cut_power(site, loss);
                storm.tell("the power fails on", site);
            }
        });
    }

    fn race(&mut self, leader: Site, follower: Site, rest: Millis) {
        let rng = &mut self.fleet.world.rng;
        let (site, style) = (pick(rng, &[leader, follower]), rng.random_range(0..3));
        if !self.fleet.replicas.contains(&site) {
            return;
        }
        match style {
            0 => {
                self.fleet.restart(site);
                self.tell("a restart of", site);
            }
            1 => {
                self.fleet.world.hang_disk(site, rest);
                self.tell(&format!("for {rest} ms, the disk hangs on"), site);
            }
            _ => {
                for peer in self.fleet.replicas.clone().into_iter().filter(|&peer| peer != site) {
                    self.cut_for(rest, site, peer);
                    self.cut_for(rest, peer, site);
                }
            }
        }
    }
}
