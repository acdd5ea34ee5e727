# A guided build, and huge pages within the cap

## The problem

At 15,000 writes a second a host's profile is flat: copying is 6%, and no function of ours has 2%. Much of the time is misses of the caches and of the page tables. Trials had shown that a profile-guided build and huge pages
each save up to a tenth, but not how either could ship.

## What each gains by itself

Three hosts of four cores on a 32-core virtual machine that ran nothing else, with bursts, as many reads, and lifetimes. Data was in memory, with syncs of 0.3 ms. Each cell has three runs of 5 s, taken in turn.
The build had the new trunk, and neither arrival order for bursts nor the new committer. So its p99 at 15,000 is that of a host whose bursts overload it.

| Writes a second | Change | A host's µs for a write and its read | p99, ms | Peak MiB |
|---|---|---|---|---|
| 15,000 | None | 179, 168, 179 | 110, 94, 107 | 215, 215, 214 |
| | Freed pages kept for 10 s, and larger caches for each thread | 174, 161, 160 | 98, 76, 80 | 289, 298, 319 |
| | That, with the whole heap huge | 165, 156, 156 | 86, 72, 58 | 316, 336, 334 |
| | **A fixed run of 48 MiB of huge pages** | 159, 160, 162 | 83, 83, 69 | 231, 220, 237 |
| | One of 256 MiB | 153, 148, 159 | 64, 59, 81 | 292, 270, 264 |
| | **The guided build** | 147, 144, 147 | 53, 57, 60 | 213, 211, 209 |
| 10,000 | None | 199, 198, 204 | 42.1, 42.3, 43.8 | 182, 178, 185 |
| | The guided build | 180, 175, 175 | 40.2, 40.1, 40.6 | 176, 175, 177 |
| 15,000, relayed | None | 209, 199, 210 | 145, 112, 125 | 219, 217, 213 |
| | The guided build | 187, 167, 192 | 92, 82, 102 | 215, 213, 208 |

The guided build and the run were not timed together. Nor were S3, volumes or scripts timed on the guided build.

## The guided build

`scripts/build-guided` took under ten minutes for `keelbox` alone. Four things were in the way.

| Trouble | Answer |
|---|---|
| Code that the profile has not seen is compiled for size. A profile of the benchmark would slow all else | The training has its own fleet's shape, a balancer, about 60 Redis commands, scripts, small S3 objects and volumes. It has no failover, archive or large S3 object |
| The program runs no exit handlers, which write the counts. And Lua runs in a sandbox that can open no file at its end | The counts live in a mapped file. Profiles of values cannot, so they are off |
| The counters would count toward a small sandbox's 12 MiB | The instrumented build allows 64 MiB more. As a plain constant, that changed how the crate was divided, and 11 functions' counts no longer fitted. It is now hidden from the optimiser |
| `keelbox-enclave` is compiled with other features, so its functions have other names | It is instrumented too, and runs as one of the training's hosts |

A guided build cannot be reproduced byte for byte, unless its profile is kept. The script leaves that beside the programs, but takes none as input yet.

## Huge pages

| Option | Verdict |
|---|---|
| The whole heap | No bound. The allocator gives pages back, and the kernel makes the 2 MiB around them whole again. It cost 100 to 120 MiB here within seconds |
| That, turned off when the process nears its cap | Not built. What the kernel has filled by then stays, and the allocator does not know of it. A host with a full cache would soon have it off for good |
| The allocator for huge pages in jemalloc 5.4 | Built, and not timed. Its authors call its settings experimental, its waste is a share of all memory in use, and its Rust interface needs `unsafe` where we now have none. So jemalloc stays at 5.3 |
| **A fixed run, through the allocator's hooks** | It can waste no more than its length. The allocator reuses its oldest memory first, so the run takes the short-lived buffers |

The guess was that a run of a fifth of the heap would gain a fifth as much. It gains about as much as the whole heap does, for 5 to 23 MiB. Probably it is the page faults of short-lived buffers that cost, more than the page tables.

An idle host with three tenants holds 33 MiB with it, and 7 without, since each of the eight arenas touches pages of its own.

The run is not charged to anything. What is free of it is part of the 80 MiB that the cap leaves for the code and the allocator's slack, and a host with less than the default memory has no run. One of 256 MiB would need its own place in the cap.
