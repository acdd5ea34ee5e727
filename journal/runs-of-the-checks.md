# Runs of the checks

These are the newest long runs of each check. [Evidence](../docs/internals/evidence.md) has the methods.

Where a row names no commit, its run is of release 0.4.0 or earlier. Other tests break some of the promises that these runs kept: see
[the known issues](../README.md#known-issues).

The planted bugs, the three greedy episodes and the model of mirrors last had their long runs on release 0.3.0.

| Check | What ran | Result |
|---|---|---|
| Simulator | 50,000 fresh seeds on `0389d3f`, and 25,000 on `1268564` | One failed: [the ledger lost anchors](bugs/B267-a-replaced-replica-outvotes-the-right-log.md), and the hosts refused their tenants. That is fixed, and the seed passes |
| | The stories of witnesses, under 100 schedules each | All pass. Each planted shortcut is caught under 69 to 100 of them |
| Model of the chain | Three searches on `0389d3f`, with up to two clones | No counterexample in up to 42,902,569 states |
| Model of replicas | Three searches on `0389d3f`: two restarts, a twin with a late probe, and a disk of another history | No counterexample in up to 177,022,786 states |
| Model of starts | Three replicas with a twin and three restarts, probe by probe. Five with two twins in place and three restarts, round by round | No counterexample in up to 7,715,477 states |
| | 400,000 random walks of five with two twins and six restarts | No counterexample in 39 million steps |
| Model of excusing | Random stories with twins, bad disks and `give-up`: 20,000 in groups of three, and 13,000 in groups of five | No counterexample in 41 million steps |
| Model of time | Seven searches on `0389d3f` | No counterexample in up to 8,837,995 states |
| Model of eras | A rewind, a reused name, two hosts that forget and two reinstatements | No counterexample in 46,121,422 states |
| Model of forcing | Two searches, with up to four commits, two losses of the ledger and one of a holder's disk, on `3ae72d3c` | No counterexample in up to 5,742,557 states |
| | Two searches with up to three commits, in which owners outlast a loss | No counterexample in up to 692,545 states |
| Model of volumes | Two searches on `0389d3f`, with a failover and up to two programs | No counterexample in up to 4,298,211 states |
| Model of early answers | Three steps with three faults, and four steps with one | No counterexample in up to 19,936,978 states |
| Model of witnesses | Ten searches in groups of three and five, with up to two restarts | No counterexample in up to 6,954,375 states |
| Model of mirrors | One mirror: a commit, two changes of holders, a lost disk | No counterexample in 416,952 states |
| | Two mirrors: two commits, a takeover, a lost disk | None in 851,693 |
| | Two mirrors: three commits, a power cut | None in 1,958,861 |
| | Three larger searches | Not finished. The first was stopped at 60 GB of memory |
| Fuzzers | Ten targets under libFuzzer on `13c8958`, ten minutes each | No failure in 477 million inputs. The target with the fewest had 883,186 |
| Hostile host | 19 rounds of 171 s with all faults on `1268564`, three at a time on a busy machine | No lost write and no wrong answer in 8.5 million acknowledged writes. In one round a greedy tenant kept a neighbour from connecting, which breaks promise 5 |
| | Three bugs planted in the output gate, 12 s each | All caught; the build without them passed |
| | `--only greedy`, 50 fresh seeds of 20 s on `48544bb`, on a busy machine | 46 pass. In four, a neighbour at the flood's own address took over 3 s to connect or log in |
| | A greedy tenant, three episodes | The quiet neighbour saw no error. Its p99 was 90 to 109 ms, which misses the target of 50. That counts presigned uploads, which took two round trips in that run; [small writes alone](greedy-tenant.md#why-the-neighbours-p99-missed-the-bar) also miss it under some abuses |

Before their fixes, the simulator's rarest bugs showed in one seed in 10,000 to 100,000, so rarer ones may remain. The journal has
[each of those bugs](bugs-simulation.md), and [the runs on earlier code](earlier-runs.md).

## The independent check

Apart from the two violations below, no run broke a promise in [the list](../docs/internals/evidence.md#what-it-checks). [Its own entry](independent-check.md) has the runs of `service.py`.

| Fleet | Commit | Hostile host: operations, acknowledged writes | Recorder: acknowledged writes | Lost writes | Violations |
|---|---|---|---:|---:|---:|
| `local_faults.py` | `4e91cf24` | 807,584; 385,685 | 267,713 | 0 | 1 |
| `runbook.py` | `4e91cf24` | 109,256; 52,180 | 32,014 | 0 | 1 |
| `runbook.py --replicas 5` | `4e91cf24` | 112,871; 54,033 | 35,041 | 0 | 0 |
| `local_faults.py --groups 4` | `8cd172e` | 564,919; 264,609 | 112,435 | 0 | 0 |
| `local_faults.py --replicas 5` | `494043c` | 536,823; 249,784 | 96,996 | 0 | 0 |
| Five virtual machines, shared by a fleet with groups of three and one with groups of five | `225151e` | 1,435,256; 666,462 | 170,753 | 0 | 0 |

Every tenant has three copies, the ledger is 30 ms away, and each host's wall clock is wrong. The first three rows are of a late build of 0.6.0. Neither violation is a wrong answer: one is a failed connection that the recorder probably
put down to the wrong host, and one a stopping host's 503 for a download, which the rule now allows. [The journal](independent-check.md#lost-replicas-rolls-and-early-answers-at-4e91cf24) has both.
The other rows are of 0.4.0. The fifth row's commit lacks two small fixes for failing disks, and the last one's
also lacks the latest changes to relays and to how nodes start. On the virtual machines a minority of the replicas have wrong clocks, and the faults are:

- nine power cuts, which drop unsynced writes. Five hit all machines, and after two of those one machine has an old or an empty disk;
- twelve partitions, three of them one-way, a pause, lost packets, and delays of 2.4 s;
- disks capped at 20 or 100 operations a second, on one machine and on all.

No tenant of the hostile host goes longer than 14.4 s without an acknowledged write there. Clones, twins, swapped and full disks and a rewound ledger are
checked on one machine only.

## Towards 0.7.0

These ran with the development build of `740d6182`, on a busy machine.

| Check | Result |
|---|---|
| `apps.py` | No violation in 151,057 events, and all 132 planted lies are caught |
| `service.py` | No violation in 63,469 events, and all 56 are caught |
| `scripts/roll` from level 6, back, and on to level 7 | None of 231,065 answers is wrong, and none is `UNKNOWN`. The longest outage is 1.1 s |

Seeds 210,000 to 216,011 pass on `3ae72d3c`, and 220,000 to 231,999 on `2c9a8116`. One round of the hostile host failed, as [B662](bugs/B662-logins-timed-out-beside-a-flood.md).

## 0.7.0

These ran with release builds, several at once on one busy machine. The only change to the code after `48fcc44c` is the fix of B740.

| Check | At `644fe1e1` | At `48fcc44c` |
|---|---|---|
| `local_faults.py`, `runbook.py` and `apps.py` | No violation, and every planted lie caught | The same |
| `service.py` | One violation, [B735](bugs/B735-forbidden-after-the-change-was-made.md) | No violation in 68,669 events, and all 61 lies caught |
| `scripts/roll` from level 6, without and with faults | None of 372,328 answers was wrong | |
| The hostile host, in rounds of 3 minutes | B662's seed passed | 19 rounds lost none of 9.3 million acknowledged writes. One failed, as [B662](bugs/B662-logins-timed-out-beside-a-flood.md) |
| 18 fuzzers, for 3 minutes each | | One failure, [B740](bugs/B740-a-printed-location-lost-its-space.md). That target then passed 35 million inputs |
| The simulator | One of 137,800 seeds failed, as [B730](bugs/B730-an-old-note-covered-unsynced-bytes.md) | One of the first 53,500 failed, as [B741](bugs/B741-a-new-group-waits-after-one-lost-disk.md) |

The seeds count up from 1,000,000, and 13,000 of the first passed on `3a7ebf06`.

To save time, the simulator was built for the machine's own processor and from a profile, and ran with mimalloc preloaded. On a busy machine, 25 seeds took 12.6 s of processor time as a plain release, 11.4 with that build, and 10.4 with mimalloc too.
But mimalloc added 0.7 s in the kernel, so it gained little. All three gave the same counts.

## Towards 0.8.0

These ran with development builds, on a busy machine.

| Check | Result |
|---|---|
| Seeds 3,100,000 to 3,102,999, at `5bb7f492` | None failed |
| `runbook.py`, at `5bb7f492` | It stopped at [B1513](bugs/B1513-empty-replicas-never-found-a-moved-peer.md). With that fix there was no violation, and all 53 lies were caught |
| `service.py`, at `5bb7f492` | No violation in 71,023 events, but one lie went unnoticed: an audit without its reinstatement. Only an excuse that has been removed had looked for that. With a rule for it and B1512's fix, there was no violation, and all 61 were caught |
| `scripts/roll` from 0.7.0 with faults, at `b8d414f6` | None of 178,202 answers was wrong. The longest outage was 2.7 s |
| An independent recorder's four stories, at `b8d414f6` | No write was lost. The rough one found [B1515](bugs/B1515-an-interrupted-clones-files-outlast-deletion.md) |
| `DISASTER_SEEDS=0..120`, before `20e727aa` | Seed 74 kept a write that had got `TRYAGAIN`, as in B864 |

[Evidence](../docs/internals/evidence.md#current-results) has the last runs. Their fuzzers were built without link-time optimisation, since with it no target had linked after 14 minutes of processor time.
`.ci/run` failed one test at `037538bd`, at a load of about 340: a script of `test_garbage_is_collected_by_its_bytes` got an error, whose text was not kept. It takes 0.3 s of its 1 s at a load of 100, so that limit is the likely cause.

## 0.8.0

The product's code is that of `ed891f6c`, and a row names any earlier commit that it used. The checks ran side by side on 32 cores, at a load of about 60 to 340.

| Check | Result |
|---|---|
| A recorder that a testing model extended: planned changes, a forced ledger, and limits and roles | No violation. It covers 158 of the 301 listed promises, many only in part |
| The same, with kills, power cuts, partitions and bad disks | No write was lost. It **failed** because its own program did not expect `ENOSPC` on a full disk |
| The recorder that it extends: those faults, and every host going back | No violation |
| The same, with no faults | It **failed**: one key lived 13 ms longer than is allowed ([B1701](bugs/B1701-a-lifetime-began-late-on-a-busy-machine.md)) |
| The hostile host, 17 rounds of 3 minutes, 8 of them at `037538bd` | None of 6.8 million acknowledged writes was lost. One round **failed**, as [B662](bugs/B662-logins-timed-out-beside-a-flood.md) |
| The simulator, 11,675 seeds from 5,000,000 | None failed |
| The simulator, 51,725 seeds from 4,000,000, at `ca7bafc4` | Three **failed**, since a host kept a needless copy ([B1700](bugs/B1700-a-bad-block-keeps-an-old-copy.md)) |
| The models, at the tests' sizes, at `037538bd` | No counterexample. The larger searches were not run |
| 18 fuzzers, for 3 minutes each | No failure |
| `scripts/roll` from 0.7.0, without faults and with them | None of 245,647 and 246,590 answers was wrong. The longest outages were 1.3 and 2.7 s |
| `tests/filesystems`, which `.ci/run` leaves out | 49 tests pass, and one fails as expected |
| The 169 scripts that showed 0.7.0's bugs | 161 show nothing. Three still **show** B879 and B913. Five assume 0.7.0's level or steps, and show nothing once adapted |
| The demo in a fresh clone, and an install from a git URL | Both work |

[The list of bugs](bugs/README.md) gives each one's state, and its page says what was tried.

| State | Bugs |
|---|---|
| Fixed | 556 |
| Fixed in part, with the rest open | 60 |
| A limit, wholly or in part | 11 |
| Not a fault | B108, B172 and B1303 |
| Open: a fix was built, and failed | B230 |
| Open: no fix was built | B162, B879, B1004, B1161, B1220, B1400, B1648, B1663, B1665 to B1667 and B1700 |
| Open: the cause is not known | B501, B597, B662 and B1701 |

[The changelog](../CHANGELOG.md) says what the fixes cost in speed, availability and formats. [The journal](cost-of-0.8.0.md) has every timed run beside 0.7.0.
