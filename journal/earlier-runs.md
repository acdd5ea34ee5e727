# Earlier runs of the checks

These were the current results until the write path, the region, failover and the front ends were rebuilt for 0.2.0. They say nothing
of the present code. [docs/evidence.md](../docs/evidence.md#latest-runs) has the latest runs. The rows for volumes and for `s3` are
from the work on 0.2.0, and the others from before it.

## The simulator

| Seeds | Failed | Requests | Acknowledged writes | Fences | Changes of owner | Simulated time | CPU time a seed |
|---|---:|---:|---:|---:|---:|---:|---:|
| 12,000,000 to 12,101,199, at `6b1ddaa` | 0 | 27,744,730 | 11,841,705 | 733,171 | 61,389 | 426 h | 0.2 s |

Earlier commits failed about one seed in 100,000, so rarer bugs may remain. [The list of bugs](bugs-simulation.md) has each
failure, with its fix.

Seeds from 1,000,000,000 on run programs on volumes. Of 1,500 such seeds, with 580,690 calls and 11,648 takeovers, none failed.

## The hostile host

22 rounds of `keelbox hostile --copies N --duration 3m` at `6b1ddaa`, each with a fresh seed on its own 8-core virtual
machine. Six had one copy and the rest three, and seven had every sync slowed to 2 ms.

| Minutes | Faults | Operations | Acknowledged writes | Unknown outcomes | Violations |
|---|---|---|---|---|---|
| 66 | 2,078 | 24,698,725 | 10,580,499 | 1,959,884 | 0 |

Of the eight planted bugs, it fails on seven. [Its page](hostile-host.md) has that trial, and the
one violation that it found in an earlier build.

## The models

The model of mirrors then had no real code in it, and always counted the owner as one of the two holders.

| Model | Bounds | States, none a counterexample |
|---|---|---:|
| Chain | 2 enclaves, 3 writes, 2 reads, 1 cleaning | 35,283,166 |
| Chain | 2 enclaves, 2 writes, 1 read, 1 cleaning, 1 upload | 1,475,885 |
| Chain | 3 enclaves, 2 writes, 1 read | 465,655 |
| Replicas | 3 replicas, 2 campaigns, 2 entries, 2 restarts | 7,643,856 |
| Mirrors | 3 hosts, 2 copies, 2 commits, 2 fences, 1 power cut, 2 lost disks | 16,402,925 |
| Mirrors | 3 hosts, 3 copies, 2 commits, 2 fences, 1 power cut, 2 lost disks | 14,469,251 |
| Mirrors | 4 hosts, 3 copies, 1 commit, 2 fences, 1 power cut, 1 lost disk | 20,169,977 |
| Volumes | 1 program, 2 connections, 1 failover, 2 writes, 1 fetch, 2 barriers | 4,298,211 |
| Volumes | 2 programs, 1 failover, 2 writes, 1 fetch, 1 barrier | 1,855,059 |

## The fuzzers

The tests run each target on seeded mutations too. That is the only run so far of `volumes`, which checks the limits of a volume's requests. These libFuzzer runs took five minutes each:

| Target | Checks | Inputs | Failures |
|---|---|---:|---:|
| `requests` | Redis requests parse the same however they are split, in bounded memory | 4,243,148 | 0 |
| `records` | Chain records and heads parse or fail cleanly; only what was signed verifies | 45,456,413 | 0 |
| `s3` | An S3 request that is accepted means what was signed, however its body is split; XML stays within its limits | 11,335,002 | 0 |
| `segments` | After any edits to a region's files, each read is right or an error | 815,024 | 0 |
| `blocks` | Decrypted commits and tree nodes parse or fail cleanly | 67,229,508 | 0 |
