//! A host is reloaded, and either of its two processes may die at any point of that.

use rand::Rng;

use super::Storm;
use crate::{Fleet, shape::pick};

impl Storm<'_> {
    pub(super) fn reload(&mut self) -> Option<String> {
        let rng = &mut self.fleet.world.rng;
        let (host, most) = (pick(rng, &self.fleet.hosts), pick(rng, &[100, 400, 1500]));
        let (wait, victim) = (rng.random_range(1..most), pick(rng, &["", "", "successor", "predecessor"]));
        self.fleet.reload(host).then_some(())?;
        let name = self.fleet.world.name(host).to_owned();
        let kill = match victim {
            "successor" => Fleet::kill_successor,
            "predecessor" => Fleet::kill_predecessor,
            _ => return Some(name),
        };
        self.later(wait, move |storm| {
            // Another fault may have destroyed it meanwhile.
            if storm.fleet.hosts.contains(&host) {
                kill(storm.fleet, host);
            }
        });
        Some(format!("{name}, whose {victim} dies after {wait} ms"))
    }
}
