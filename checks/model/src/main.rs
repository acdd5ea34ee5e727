//! Searches the models at sizes that take too long for the test suite. Name some, or none for all.

use std::{env, process::ExitCode, thread};

use keelbox_model::{
    Search,
    chain::{self, Chain},
    mirrors::{self, Mirrors},
    replicas::{self, Replicas},
    search,
    volumes::{self, Volumes},
};

const MODELS: [&str; 4] = ["chain", "mirrors", "replicas", "volumes"];

fn main() -> ExitCode {
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let mut models: Vec<_> = env::args().skip(1).collect();
    if models.is_empty() {
        models = MODELS.map(String::from).into();
    }
    let mut sound = true;
    let mut report = |model: String, search: Search| {
        println!("{model}: {search:?}");
        sound &= search.counterexample.is_none() && search.unreached.is_empty();
    };
    for model in models {
        match model.as_str() {
            "chain" => {
                for (clones, writes, reads, cleanings, uploads) in
                    [(2, 2, 1, 0, 0), (1, 2, 1, 1, 1), (1, 3, 2, 1, 0)]
                {
                    let budget = chain::Budget { clones, writes, reads, cleanings, uploads };
                    report(format!("chain {budget:?}"), search(Chain::new(budget, None), threads));
                }
            }
            "mirrors" => {
                for (hosts, mirrors, commits, fences, power_cuts, lost_disks) in
                    [(3, 2, 3, 0, 1, 0), (3, 1, 2, 2, 1, 2), (3, 2, 2, 2, 1, 2), (4, 2, 1, 2, 1, 1)]
                {
                    let budget = mirrors::Budget { commits, fences, power_cuts, lost_disks };
                    let model = Mirrors { hosts, mirrors, budget, flaw: None };
                    report(format!("{hosts} hosts, {mirrors} mirrors, {budget:?}"), search(model, threads));
                }
            }
            "replicas" => {
                for (campaigns, entries, restarts, twins, late_probes) in [(2, 2, 2, 0, 0), (1, 1, 1, 1, 1)] {
                    let budget = replicas::Budget { campaigns, entries, restarts, twins, late_probes };
                    report(format!("replicas {budget:?}"), search(Replicas { budget, flaw: None }, threads));
                }
            }
            "volumes" => {
                for (programs, reconnects, failovers, writes, fetches, barriers) in
                    [(1, 1, 1, 2, 1, 2), (2, 0, 1, 2, 1, 1)]
                {
                    let budget =
                        volumes::Budget { programs, reconnects, failovers, writes, fetches, barriers };
                    report(format!("volumes {budget:?}"), search(Volumes { budget, flaw: None }, threads));
                }
            }
            _ => {
                eprintln!("the models are {}", MODELS.join(", "));
                return ExitCode::FAILURE;
            }
        }
    }
    if sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
