//! A replica that runs beside its replacement.

use rand::{Rng, seq::SliceRandom};

use super::{Storm, Undo};
use crate::{Fleet, world::Site};

type Links = Vec<(Site, Site)>;

fn between(these: &[Site], those: &[Site]) -> Links {
    these.iter().flat_map(|&this| those.iter().flat_map(move |&that| [(this, that), (that, this)])).collect()
}

fn cut(fleet: &Fleet, links: &Links) {
    links.iter().for_each(|&(from, to)| fleet.world.net.cut(from, to));
}

fn mend(fleet: &Fleet, links: &Links) {
    links.iter().for_each(|&(from, to)| fleet.world.net.mend(from, to));
}

impl Storm<'_> {
    /// Starts the victim's twin on an empty disk or a copy of the victim's, or restarts it if there is one.
    pub(super) fn start_twin(&mut self) -> Site {
        let (fleet, victim) = (&mut *self.fleet, self.victim_replica);
        if let Some(twin) = fleet.twin {
            fleet.restart(twin);
            return twin;
        }
        let is_copy: bool = fleet.world.rng.random();
        fleet.start_twin(victim, is_copy.then(|| fleet.world.disk(victim).copy()))
    }

    /// The victim is cut off and replaced. Half of its peers then restart, and reach it and not its twin. The
    /// network then splits so that each twin has a majority, and each host reaches one of them.
    pub(super) fn split_twins(&mut self) -> String {
        let (old, new) = (self.victim_replica, self.start_twin());
        let Fleet { world, replicas, hosts, .. } = &mut *self.fleet;
        let mut near: Vec<_> = replicas.iter().copied().filter(|site| ![old, new].contains(site)).collect();
        near.shuffle(&mut world.rng);
        let far = near.split_off(near.len() / 2);
        let halves = [[&near[..], &[old]].concat(), [&far[..], &[new]].concat()];
        let restarts = world.now() + world.rng.random_range(50..600);
        let splits = restarts + world.rng.random_range(50..400);
        let ends = splits + world.rng.random_range(500..3000);
        let detail = format!(
            "{} and {}: {} restarts at {restarts} ms, split from {splits} ms to {ends} ms",
            world.name(old),
            world.name(new),
            world.name(near[0])
        );
        let mut split = between(&halves[0], &halves[1]);
        for &host in hosts.iter() {
            split.extend(between(&[host], &halves[world.rng.random_range(0..2)]));
        }
        let (to_old, to_new) = (between(&near, &[old]), between(&near, &[new]));
        cut(self.fleet, &to_old);
        cut(self.fleet, &between(&[old], &halves[1]));
        let restart = move |fleet: &mut Fleet| {
            cut(fleet, &to_new);
            near.into_iter().for_each(|site| fleet.restart(site));
            mend(fleet, &to_old);
        };
        let all = split.clone();
        self.undos.extend([
            (restarts, Box::new(restart) as Undo),
            (splits, Box::new(move |fleet: &mut Fleet| cut(fleet, &split))),
            (ends, Box::new(move |fleet: &mut Fleet| mend(fleet, &all))),
        ]);
        detail
    }
}
