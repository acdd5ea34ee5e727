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
