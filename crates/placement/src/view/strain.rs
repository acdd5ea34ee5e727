//! Whether this host is starved of processor time. No I/O.
//!
//! What it waits for a processor, beyond a multiple of its cell's wait, adds up to a **debt**, which shorter waits pay off. It is
//! starved once the debt is worth moving its tenants for. So a grave shortage is judged in seconds, a mild one later, and a
//! brief one never. The multiple is of the longest wait in the cell, so no two members are starved at once, and no one
//! member can have another judged so by understating its own.
//!
//! Each **spell** in which a host has shed tenants doubles the debt that the rest of its cell must run up. That bounds the
//! moves of a cell whose members are short by turns.

use std::{collections::VecDeque, time::Duration};

use keelbox_machine::Moment;
use serde::{Deserialize, Serialize};

use super::disk_speed::{SAMPLES, push};

/// A request has several steps, and waits at each. A host with a longer wait is given none of a starved one's tenants.
const HARMLESS_WAIT: Duration = Duration::from_millis(10);
/// How many times its cell's wait a starved host's is. It recovers at half of that, which is still more than theirs.
const STARVED_FACTOR: u32 = 3;
const DEBT: Duration = Duration::from_millis(800);
/// The most that one sample adds, so that a few long pauses are no starvation.
const MOST_PER_SAMPLE: Duration = Duration::from_millis(50);
const MOST_DOUBLINGS: u32 = 4;
/// A starved host still slows the clients that it relays. Closing their connections has its price, so it takes this wait,
/// for this many samples in a row. By then a balancer has seen `/health` fail.
const DISMISSAL: (Duration, u32) = (Duration::from_millis(25), 50);
const SPELL_MEMORY: Duration = Duration::from_secs(600);

/// How hard pressed a host is. From level 10 it follows each heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Strain {
    /// Its mean wait for a processor.
    wait: Duration,
    /// Its recent spells.
    spells: u8,
    /// How much longer than usual its clients wait, in the steps of the planner's budget.
    pub pressure: u8,
}

impl Strain {
    pub fn has_room(self) -> bool {
        self.wait < HARMLESS_WAIT
    }
}

#[derive(Default)]
pub(crate) struct Starvation {
    /// The longest wait between each two heartbeats.
    waits: VecDeque<Duration>,
    debt: Duration,
    is_starved: bool,
    /// The last samples that count towards a dismissal. There is one for each verdict.
    grave_samples: u32,
    /// When each began.
    spells: VecDeque<Moment>,
}

impl Starvation {
    /// Takes a sample, and the strains of those in its `cell` that are heard. Returns whether a spell has begun.
    pub fn note(&mut self, wait: Duration, cell: &[Strain], has_tenants: bool, now: Moment) -> bool {
        push(&mut self.waits, wait);
        self.spells.retain(|began| now - *began < SPELL_MEMORY);
        let limit =
            cell.iter().map(|it| it.wait.saturating_mul(STARVED_FACTOR)).fold(HARMLESS_WAIT, Duration::max);
        let can_compare = self.waits.len() == SAMPLES && cell.iter().any(|it| it.has_room());
        if self.is_starved || !can_compare {
            self.is_starved &= can_compare && self.mean_wait() > limit / 2;
            self.debt = Duration::ZERO;
            let goes_on = self.mean_wait() >= DISMISSAL.0 || self.grave_samples >= DISMISSAL.1;
            self.grave_samples =
                if self.is_starved && goes_on { self.grave_samples.saturating_add(1) } else { 0 };
            return false;
        }
        self.debt = (self.debt + wait.min(limit.saturating_add(MOST_PER_SAMPLE))).saturating_sub(limit);
        let doublings = cell.iter().map(|it| u32::from(it.spells)).sum::<u32>().min(MOST_DOUBLINGS);
        self.is_starved = self.debt >= DEBT * (1 << doublings) && self.mean_wait() > limit;
        let begins = self.is_starved && has_tenants;
        if begins {
            push(&mut self.spells, now);
        }
        begins
    }

    pub fn strain(&self) -> Strain {
        Strain { wait: self.mean_wait(), spells: self.spells.len() as u8, pressure: 0 }
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    /// Whether the last sample is the one after which the relayed clients are sent to other hosts.
    pub fn dismisses_clients(&self) -> bool {
        self.grave_samples == DISMISSAL.1
    }

    fn mean_wait(&self) -> Duration {
        self.waits.iter().sum::<Duration>() / self.waits.len().max(1) as u32
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::{super::liveness::HEARTBEAT, *};

    /// Plays three hosts that were well, with each one's wait in each beat. Returns each spell's beat and host.
    fn spells(beats: u32, mut wait_ms: impl FnMut(u32, usize) -> u64) -> Vec<(u32, usize)> {
        let (mut hosts, mut spells) = (<[Starvation; 3]>::default(), Vec::new());
        hosts.iter_mut().for_each(|it| it.waits.resize(SAMPLES, Duration::from_millis(1)));
        for beat in 0..beats {
            let strains = hosts.each_ref().map(Starvation::strain);
            for (at, host) in hosts.iter_mut().enumerate() {
                let (wait, cell) =
                    (Duration::from_millis(wait_ms(beat, at)), [1, 2].map(|it| strains[(at + it) % 3]));
                // One that has shed its tenants gets some again when another does.
                let has_tenants = spells.last().is_none_or(|&(_, last)| last != at);
                let begins = host.note(wait, &cell, has_tenants, Moment::START + HEARTBEAT * beat);
                spells.extend(begins.then_some((beat, at)));
            }
        }
        spells
    }

    /// The beat in which the first host is judged, if it waits for so many `beats`.
    fn verdict(beats: u32, waits_ms: [u64; 3]) -> Option<u32> {
        Some(spells(600, |beat, host| if beat < beats { waits_ms[host] } else { 1 }).first()?.0)
    }

    #[test]
    fn only_a_lasting_wait_that_its_cell_does_not_share_is_starvation() {
        assert_eq!(verdict(20, [60, 1, 1]), Some(15));
        assert_eq!(verdict(10, [5000, 1, 1]), None);
        assert_eq!(verdict(600, [10, 1, 1]), None);
        assert_eq!(verdict(600, [60, 1, 60]), None);
        assert_eq!(verdict(600, [500, 30, 30]), None);
        assert_eq!(verdict(600, [500, 500, 500]), None);
    }

    /// B3053.
    #[test]
    fn a_milder_shortage_is_judged_later() {
        assert_eq!(verdict(600, [18, 1, 1]), Some(99));
        assert_eq!(verdict(90, [18, 1, 1]), None);
    }

    #[test]
    fn clients_are_dismissed_once_and_only_for_a_grave_shortage() {
        let dismissals = |wait_ms| {
            let (mut host, cell) = (Starvation::default(), [Starvation::default().strain()]);
            let dismisses = |&beat: &u32| {
                host.note(Duration::from_millis(wait_ms), &cell, true, Moment::START + HEARTBEAT * beat);
                host.dismisses_clients()
            };
            Vec::from_iter((0..3000).filter(dismisses))
        };
        assert_eq!([dismissals(60), dismissals(20)], [vec![84], vec![]]);
    }

    #[test]
    fn a_neighbour_that_lies_can_only_put_a_verdict_off() {
        let verdict = |wait_ms, others: &[Strain]| {
            let (mut host, wait) = (Starvation::default(), Duration::from_millis(wait_ms));
            (0..3000).find(|&beat| host.note(wait, others, true, Moment::START + HEARTBEAT * beat))
        };
        let strain = |ms, spells| Strain { wait: Duration::from_millis(ms), spells, pressure: 0 };
        assert_eq!(verdict(10, &[strain(0, 0), strain(0, 0)]), None);
        assert_eq!(verdict(60, &[strain(0, 0), strain(60, 0)]), None);
        assert!(verdict(60, &[strain(0, u8::MAX), strain(1, 0)]).is_some_and(|beat| beat < 300));
        assert_eq!(
            verdict(60, &[Strain { wait: Duration::MAX, spells: 0, pressure: 0 }, strain(1, 0)]),
            None
        );
        assert_eq!(verdict(60, &[]), None);
    }

    #[test]
    fn a_shortage_that_goes_round_a_cell_soon_moves_nothing() {
        for turn_beats in [30, 50, 100, 200] {
            let spells =
                spells(6000, |beat, host| if (beat / turn_beats) as usize % 3 == host { 70 } else { 1 });
            assert!((1..=6).contains(&spells.len()), "{spells:?}");
        }
    }

    #[test]
    fn hosts_that_are_equally_noisy_are_never_starved() {
        for mean_ms in [3.0, 8.0, 15.0, 40.0] {
            let mut random = SmallRng::seed_from_u64(1);
            assert_eq!(spells(36_000, |_, _| (-mean_ms * random.random::<f64>().ln()) as u64), []);
        }
    }
}
