//! Searches the models at sizes that take too long for the test suite.

use std::{process::ExitCode, thread};

use keelbox_model::{
    Search,
    chain::{self, Chain},
    mirrors::{self, Mirrors},
    replicas::{self, Replicas},
    search,
};

fn main() -> ExitCode {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let mut sound = true;
    let mut report = |model: String, search: Search| {
        println!("{model}: {search:?}");
        sound &= search.counterexample.is_none() && search.unreached.is_empty();
    };
    for (clones, writes, reads, cleanings, uploads) in [(1, 3, 2, 1, 0), (1, 2, 1, 1, 1), (2, 2, 1, 0, 0)] {
        let budget = chain::Budget { clones, writes, reads, cleanings, uploads };
        report(format!("chain {budget:?}"), search(Chain::new(budget, None), threads));
    }
    for (hosts, mirrors, commits, fences, power_cuts, lost_disks) in
        [(3, 1, 2, 2, 1, 2), (3, 2, 2, 2, 1, 2), (4, 2, 1, 2, 1, 1)]
    {
        let budget = mirrors::Budget { commits, fences, power_cuts, lost_disks };
        let model = Mirrors { hosts, mirrors, budget, flaw: None };
        report(format!("{hosts} hosts, {mirrors} mirrors, {budget:?}"), search(model, threads));
    }
    for (campaigns, entries, restarts) in [(2, 2, 2), (1, 2, 3)] {
        let budget = replicas::Budget { campaigns, entries, restarts };
        report(format!("replicas {budget:?}"), search(Replicas { budget, flaw: None }, threads));
    }
    if sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
