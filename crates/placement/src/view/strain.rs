//! Whether this host is starved of processor time. No I/O.
//!
//! Starved means that it waits far longer for a processor than the rest of its cell, for seconds on end. So where a whole cell
//! or fleet is short, nobody is starved, and nothing moves.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use super::disk_speed::{SAMPLES, push, quartile};

/// A request has several steps, so a longer wait at each doubles its time.
const HARMLESS_WAIT: Duration = Duration::from_millis(20);
/// How many times its cell's wait a starved host's is.
const STARVED_FACTOR: u32 = 4;
/// A host with a longer wait is given none of a starved one's tenants.
const ROOMY_WAIT: Duration = Duration::from_millis(10);

/// How hard pressed a host is. From level 10 it follows each heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Strain {
    /// Its usual wait for a processor.
    wait: Duration,
    /// How much longer than usual its clients wait, in the steps of the planner's budget.
    pub pressure: u8,
}

impl Strain {
    pub fn has_room(self) -> bool {
        self.wait < ROOMY_WAIT
    }
}

#[derive(Default)]
pub(crate) struct Starvation {
    /// The longest wait between each two heartbeats.
    waits: VecDeque<Duration>,
    is_starved: bool,
}

impl Starvation {
    /// Takes a sample, and the strains of those in its `cell` that are heard.
    pub fn note(&mut self, wait: Duration, cell: Vec<Strain>) {
        push(&mut self.waits, wait);
        let can_compare = self.waits.len() == SAMPLES && cell.iter().any(|it| it.has_room());
        let limit = HARMLESS_WAIT.max(quartile(cell.iter().map(|it| it.wait).collect(), 2) * STARVED_FACTOR);
        self.is_starved = can_compare
            && if self.is_starved { self.quartile(2) > limit / 2 } else { self.quartile(1) > limit };
    }

    pub fn strain(&self) -> Strain {
        Strain { wait: self.quartile(2), pressure: 0 }
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    fn quartile(&self, which: usize) -> Duration {
        quartile(self.waits.iter().copied().collect(), which)
    }
}

#[test]
fn only_a_lasting_wait_that_its_cell_does_not_share_is_starvation() {
    let is_starved = |samples: usize, wait_ms, cell_ms: &[u64]| {
        let mut host = Starvation::default();
        let cell =
            Vec::from_iter(cell_ms.iter().map(|&ms| Strain { wait: Duration::from_millis(ms), pressure: 0 }));
        for ms in [vec![1; SAMPLES], vec![wait_ms; samples]].concat() {
            host.note(Duration::from_millis(ms), cell.clone());
        }
        host.is_starved()
    };
    assert!(is_starved(SAMPLES, 60, &[1, 1]));
    assert!(!is_starved(SAMPLES / 2, 5000, &[1, 1]));
    assert!(!is_starved(SAMPLES, 15, &[1, 1]));
    assert!(!is_starved(SAMPLES, 60, &[1, 60]));
    assert!(!is_starved(SAMPLES, 500, &[30, 30]));
    assert!(!is_starved(SAMPLES, 60, &[]));
}
