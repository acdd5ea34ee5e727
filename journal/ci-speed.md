# How CI shares its cores

## The problem

`.ci/run` took 31 minutes on 32 cores, and should take 15. Its phases ran in series, `cargo test` ran 44 programs one after another, and 11 workers ran client tests that mostly sleep.

## What the tests cost

| Tests | Count | Cost |
|---|---|---|
| Clients, at 0.5.0 | 921 | 10,086 s of waiting and 5,425 s of processor time, on a very busy machine |
| Rust, before riding | 935 | 1,881 s on three cores |

So the tests alone need about six minutes of all 32 cores. The 53 client tests that keep cores busy are marked `flood`.

## What was tried

| Plan | Result |
|---|---|
| Lints, tools and the build side by side | Kept. They took 283, 352 and 488 s, from a fresh clone, beside other builds |
| One pool for all Rust tests, with nextest and no retries | Kept |
| All Rust tests beside the tests that flood | 606 s on a busy machine, and three of the 53 failed. Two of those send requests that [take over half of their 4 s](two-slow-tests.md) on quiet cores. The guess that a flood does not mind other floods was wrong |
| **Rust tests, then floods, then the rest on 24 workers, with the models beside them all at the lowest priority** | Kept. The longest model took 604 s by itself in that run, so it must not have a phase to itself |

The aim of 15 minutes is missed. What is left is processor time: the build, the simulator's long stories of cells, and the replicas' model.
