# Earlier runs of the checks

These were the current results until the write path, the region, failover and the front ends were rebuilt for 0.2.0. They say nothing
of the present code. [Runs of the checks](runs-of-the-checks.md) has the latest runs. The rows for volumes and for `s3` are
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

## The independent check of 0.2.0

| Run | Hostile host: operations, acknowledged writes | Recorder: requests, acknowledged writes | Lost writes | Refused tenants |
|---|---|---|---:|---:|
| Separate machines, 220 s | 1,062,606; 500,344 | 184,302; 92,046 | 0 | 0 |
| One busy machine, `local_faults.py --rounds 3` | 425,094; 202,168 | 146,021; 66,908 | 0 | 0 |

On the separate machines, two fleets with three copies shared five virtual machines of 3 cores, and the clients had a sixth. Each
machine ran a host of each fleet, and three also ran a replica. One ledger was 30 ms away, and the other had no added delay. The counts
are of both fleets together. The faults were:

- six power cuts, which drop unsynced writes: two on one machine and four on all. Two ended with one machine on an old disk, and one with an empty disk;
- three partitions, one of them one-way, and a pause;
- a disk capped at 100 operations a second, twice, with a power cut each time;
- three clones: on another machine with an empty disk, on the same disk, and on a copy;
- three wrong clocks throughout: a day ahead, an hour behind and 3 s ahead. The first machine ran a replica too.

The longest time without an acknowledged write was 4.0 s for the median tenant, and 8.9 s for the worst. The run on one machine had 33
kills, pauses, clones, and rewound or emptied disks. Its hosts' clocks were up to 30 years wrong, and jumped before each fault.

## The hostile host during the work on 0.3.0

Five rounds of 150 s ran on a machine with twice as much work as cores. None of 2.2 million acknowledged writes was lost, and no answer was wrong. Four rounds
broke the fifth promise in their `greedy` episodes: in three a neighbour's new logins timed out, and in two a tenant began a new generation because its holders were changed.

At 8d3944b, four of nine rounds of 120 s on idle virtual machines failed, each by a fault of the checker. A gated program's clients did not pause for
`keep-one-copy`, so its tenant never came to rest. One round also counted the documented `ENOSPC` of a full disk as a violation. A model that did not write the
repair found its first version too loose: it excused deletes, every tenant, and the whole wait for the fleet to settle. It now excuses only puts of tenants with a copy on that
disk, until 5 s after there is room. The same review passed `a_floor_whose_only_holder_lost_it_blocks_nobody`, which spun on a paused clock and now sleeps, the
test of s3fs, and the mirrors' searches in turn.

## During the work on 0.4.0

| Commit | What ran | Result |
|---|---|---|
| Release 0.3.0 | 68,000 seeds; 20 hostile rounds of 120 s | No failure, in 7.1 million acknowledged writes |
| `6a7f556` | 21,000 seeds; six hostile runs of 120 s | No seed failed. Two runs applied a relayed write after its `UNKNOWN`, and one gave S3 a 400 for a broken relay. The first was mended. The second has not been, and has not recurred |
| `6f343ae` | 120,720 seeds; 16 hostile runs of 200 s | Three seeds failed, and were mended. In one run a flood of strangers kept a neighbour from logging in |
| `8cd172e` | 18 hostile runs of 200 s | Three had [a reply too many](clients-that-retry.md#a-reply-too-many). In two, a flood of strangers kept a neighbour from logging in |

## On the way to 0.5.0

The simulator played 208,640 seeds on 0.4.0, of which [two](bugs-simulation.md#seeds-that-left-a-tenant-unserved) left a tenant unserved, and 10,000 on `f5cff60`, of which [one](bugs/B186-kept-log-files-multiply.md) never ended.
The independent check passed on `f5cff60`, with 309,942 acknowledged writes of its recorder. On `48544bb` it stopped at [B201](bugs/B201-an-adopted-disk-stays-unlabelled.md).

## Before the last runs of 0.5.0

The models and fuzzers here ran on 0.3.0 or 0.4.0.

| Check | What ran | Result |
|---|---|---|
| Simulator | 46,000 fresh seeds on `48544bb` | All pass |
| Model of the chain | Three searches, with up to two clones | No counterexample in up to 35,283,166 states |
| Model of replicas | Two searches: one with two restarts, and one with a twin and a late probe | No counterexample in up to 30,756,577 states |
| Fuzzers | Nine targets under libFuzzer, two minutes each | No failure in 115 million inputs. The target with the fewest had 354,315 |
| Hostile host | 12 rounds of 100 s with all faults, on 8-core virtual machines | No lost write and no wrong answer in 3.5 million acknowledged writes. In one round a greedy tenant kept a neighbour from connecting, which breaks promise 5 |
| Independent check | `local_faults.py` on `2d4c46d` | No violation in 265,736 acknowledged writes, and 354,193 of the hostile host |
