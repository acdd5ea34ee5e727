//! A replica that stays away, and what befalls the others while they excuse it.

use keelbox_machine::memory::Loss;
use rand::Rng;

use super::{Fault, Storm, accidents::Accident, attacks::Attack};
use crate::{shape::pick, world::Millis};

/// Longer than the silence after which a replica is excused.
const LONG_SILENCE_MILLIS: Millis = 21_000;
/// An excusing takes a few polls.
const EXCUSING_MILLIS: Millis = 400;

/// What strikes in the middle of an excusing.
const INTERRUPTIONS: [Fault; 7] = [
    Fault::Accident(Accident::Blackout),
    Fault::Attack(Attack::SpoilReplicaDisk),
    Fault::Attack(Attack::AmbushReplica),
    Fault::Attack(Attack::TwinReplica),
    Fault::Attack(Attack::SplitTwins),
    Fault::Absence(Absence::Stumble),
    Fault::Absence(Absence::Stumble),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Absence {
    /// A replica is dead, paused or cut off. Another is then told to stop, or else the silence lasts.
    Excuse,
    /// The power fails, the victim stays dark, and the administrator gives it up.
    GiveUp,
    /// A replica crashes or loses a link.
    Stumble,
}

/// At least as many as the `others`.
pub(super) fn kinds(others: usize) -> impl Iterator<Item = Fault> {
    let mixture = [Absence::Excuse, Absence::Excuse, Absence::Excuse, Absence::GiveUp];
    mixture.into_iter().cycle().take(others.max(mixture.len())).map(Fault::Absence)
}

impl Storm<'_> {
    pub(super) fn absent(&mut self, absence: Absence) -> Option<String> {
        let (a_while, now) = (self.a_while(), self.fleet.world.now());
        let (rng, replicas) = (&mut self.fleet.world.rng, &self.fleet.replicas);
        let [away, other] = [(); 2].map(|()| pick(rng, replicas));
        match absence {
            Absence::Stumble => {
                let accidents =
                    [Accident::PowerCut, Accident::CrashAtDiskStep, Accident::Partition, Accident::Isolate];
                let accident = pick(rng, &accidents);
                self.befall(away, accident, a_while).map(|detail| format!("by {accident:?} {detail}"))
            }
            Absence::Excuse => {
                let is_long = self.fleet.shape.storm > LONG_SILENCE_MILLIS && rng.random_ratio(1, 3);
                let begins = if is_long { LONG_SILENCE_MILLIS - 1000 } else { rng.random_range(0..800) };
                let lasts = begins + rng.random_range(200..6000);
                let accident = pick(rng, &[Accident::PowerCut, Accident::Pause, Accident::Isolate]);
                self.restarts.extend((accident == Accident::PowerCut).then_some((away, now + lasts)));
                self.later(begins, move |storm| {
                    if !is_long && storm.fleet.replicas.contains(&other) {
                        storm.fleet.drain(other);
                    }
                    storm.interrupt(EXCUSING_MILLIS);
                });
                self.count_if_excused(absence, begins + 2 * EXCUSING_MILLIS);
                self.befall(away, accident, lasts).map(|detail| format!("by {accident:?} {detail}"))
            }
            // It spends a bad disk, so only the victim may be given up.
            Absence::GiveUp => {
                let (victim, lasts) = (self.victim_replica, rng.random_range(3000..7000));
                replicas.clone().into_iter().for_each(|site| self.fleet.world.cut_power(site, Loss::Random));
                self.restarts.insert(victim, now + lasts);
                let (name, log) = (self.fleet.world.name(victim).to_owned(), self.fleet.log.clone());
                let detail = format!("{name}, which is dark for {lasts} ms");
                for group in 0..self.fleet.shape.groups {
                    let (name, log) = (name.clone(), log.clone());
                    self.fleet.administer(async move |admin| {
                        let done = admin.give_up(group, std::slice::from_ref(&name)).await;
                        log.lock()
                            .tell(format!("GiveUp {name}: {:?}", done.map_err(|error| error.to_string())));
                    });
                }
                self.later(1000, |storm| storm.interrupt(2000));
                self.count_if_excused(absence, lasts - 1);
                Some(detail)
            }
        }
    }

    fn count_if_excused(&mut self, absence: Absence, after: Millis) {
        self.later(after, move |Storm { fleet, .. }| {
            let is_excused = fleet.replicas.iter().any(|&it| !fleet.status(it).excused.is_empty());
            fleet.log.lock().count(format!("done: {absence:?}"), is_excused.into());
        });
    }

    /// Half the time, has one more fault strike `within` this long.
    fn interrupt(&mut self, within: Millis) {
        let rng = &mut self.fleet.world.rng;
        let (wait, fault) = (rng.random_range(0..within), pick(rng, &INTERRUPTIONS));
        if rng.random() {
            self.later(wait, move |storm| storm.strike(fault));
        }
    }
}
