//! What must hold of any range of seeds.

use std::{ops::Range, process::Command};

use keelbox_sim::run;

pub fn assert_pass(seeds: Range<u64>) {
    let range = [seeds.start, seeds.end - seeds.start].map(|number| number.to_string());
    assert!(Command::new(env!("CARGO_BIN_EXE_keelbox-sim")).args(range).status().unwrap().success());
}

pub fn assert_replay_exactly(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        let [first, again] = [(); 2].map(|()| run(seed).map(|run| (run.fingerprint, run.story)).unwrap());
        assert_eq!(first, again, "seed {seed}");
    }
}

/// Each of the things that are `wanted` is counted in some seed.
#[allow(dead_code, reason = "not every campaign asks it")]
pub fn assert_all_happen(seeds: Range<u64>, wanted: &[&str]) {
    let mut wanted = wanted.to_vec();
    let is_last = |seed| {
        let counts = run(seed).unwrap().counts;
        wanted.retain(|what| counts.get(*what).is_none_or(|&times| times == 0));
        wanted.is_empty()
    };
    assert!(seeds.into_iter().any(is_last), "{wanted:?} never happened");
}
