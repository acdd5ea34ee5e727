# Runs of the checks

These are the long runs of each check. [Evidence](../docs/internals/evidence.md) has the methods. The newest are [those of 0.9.0](#090), at the end.

## Planted bugs

The tests switch each of these on, and fail unless it is caught.

| Bug | What the model reports |
|---|---|
| Acknowledging before publication | An acknowledged write is not in the head |
| An anchor sent before its sync | The head's version is not synced |
| A rider acknowledged before it is durable | A write that was shown is not durable |
| A rider called "not applied" when its holders fail | A write called "not applied" appears |
| A boot that skips the cargo, or asks the holders first | A tenant is refused |
| A fence or a replica's start that drops cargo, or a commit that rides without its staged value | Nobody has the head's version |
| A rider sent bare to the leader | A tenant is refused |
| An anchor noted as seen from a head read | No disk has the newest seen head |
| A reply released by the wrong anchor | An acknowledged write is not in the head |
| A read that skips the fence | A stale read |
| A fence that does not check the head | An acknowledged write is not in the head |
| Deleting before publication | The head's version is not on disk |
| Rolling an unanchored tail forward | A write called "not applied" appears |
| A replica that trusts its disk | A leader lacks a committed entry |
| A replica that takes all logs to be of one history | The committed log forks |
| A replica that starts after one round with its peers | A leader lacks a committed entry |
| A replica that starts though its peers name different starts | A leader lacks a committed entry |
| An excuse by a bare majority, by a replica that is behind, without the others' logs or anchors, or while the member is still talked to | One more bad disk could lose an acknowledged write |
| An excuse that is taken from a rival history, an excused member that counts as remembering a twin, or a `give-up` that counts as no lost disk | A working member has forgotten what it acknowledged |
| A close that one witness answers | A fence passes an acknowledged anchor |
| A fence that needs no close | A fence passes an acknowledged anchor |
| A row that takes the anchor that came last | A fence passes an acknowledged anchor |
| A collection that takes the highest slot, in whatever generation | A fence passes an acknowledged anchor |
| A barred generation whose rows are still logged | A barred head moves |
| An anchor that carries only its own commits' deadlines, or a restart that takes a declined anchor | A commit is published after its deadline |
| A verdict by the head's slot alone | An anchor that a fence passed is called published |
| A closed witness that vouches for a resend | A fence passes an acknowledged anchor |
| Witnesses that do not name each other's starts | A fence passes an acknowledged anchor |
| A start that forgets closes | A fenced generation is confirmed |
| A start that takes over no anchors | A head read misses an acknowledged anchor |
| A witness that answers before its sync | A head read misses an acknowledged anchor |
| A head read that asks no witness | A head read misses an acknowledged anchor |
| A volume's change applied twice after a failover | A change is applied out of turn |
| A fetch answered by a stale owner | A fetch lacks the program's own write |
| A program's output released before its anchor | A barrier passes before its writes are anchored |
| A read-only answer that skips the confirmation | A barrier passes after a takeover |
| A file of the host's log used again before the folders are synced | Not modelled |
| A lifetime that starts at the time last heard | Not modelled |
| A key found alive by the time last heard | Not modelled |
| Witnesses whose answers bring no time | Not modelled |
| One replica's time believed | A moment passes early |
| A late anchor called final with no bar | A write with no effect is in the chain |

## Up to 0.6.0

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

### The independent check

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

[The next section](#080) has the last runs. Their fuzzers were built without link-time optimisation, since with it no target had linked after 14 minutes of processor time.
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

## 0.9.0

The product's code is that of `dc78a0dd`, and a row names any earlier commit that it used. The checks ran side by side on 32 cores, at a load of 40 to 380, with development builds.

| Check | Result |
|---|---|
| [The weather check](weather-check.md), for 600 s | No rule was broken in 187,498 requests, with 108,746 acknowledged writes. It noticed all 34 planted lies |
| The same for 240 s, with the first recorder's stock clients beside it | No rule was broken in 91,592 requests, nor in that recorder's 187,003 |
| The hostile host, 5 rounds of 3 minutes | No violation, and none of 2.27 million acknowledged writes was lost |
| The simulator, 4,000 seeds. Half are plain, and the rest have rekeys, reloads, absent replicas or programs | No promise was broken. Six **failed** in the simulator itself, which killed a process of a host that it had destroyed. `9ffad8f2` mends that, and they now pass |
| The simulator, 9,000 seeds from 7,000,000 at `b99d444c`, and 4,000 from 6,000,000 at `65e72a00` | None failed |
| The models, at the tests' sizes | No counterexample. The larger searches were not run |
| 18 fuzzers, for 2 minutes each | No failure |
| `scripts/roll` from 0.8.0, without faults and with them | None of 237,505 and 210,105 answers was wrong. The longest outages were 1.0 and 2.5 s |
| The ten scripts that showed 0.8.0's newest bugs, at `b99d444c` | None shows its bug |
| The demo in a fresh clone, and an install from a git URL | Both work |
| [300 hosts](the-fleet-on-0.9.0.md), with kills and clones, at `b99d444c` | None of 297 million answers was wrong |

**The aim was 100,000 seeds on the last code.** A seed takes about 1.3 s of a core, so that needs this machine for over an hour.

Building the fuzzers with the release profile's link-time optimisation had not ended after 25 minutes. With `CARGO_PROFILE_RELEASE_LTO=off` and an `opt-level` of 1 it took four.

The client tests also ran twice under other work, to find those that fail by bad luck. Four of 2,200 failed at a load of up to 270, and 26 at up to 380. The four were time-outs of starved processes. The 26 were only skimmed. Most look the same, but in two RQ lost a job, and in one a write ran twice after its client had connected again. Those were not traced.
`test_a_stranger_who_knows_a_name_cannot_hold_that_tenants_lock` failed twice at a load of over 100, when a write waited its 4 s. At a load of 80, its longest wait was under 1 s.

### Earlier runs

These are from before `65e72a00`.

| Check | Result |
|---|---|
| `scripts/roll` from 0.8.0, without faults and with them | None of 234,703 and 201,277 answers was wrong |
| The ten scripts that showed 0.8.0's newest bugs | None shows its bug |
| A second recorder, with some of its loads: 420 s of kills, power cuts, partitions and bad disks, and 12 rewinds of the ledger | No violation, shortly before `e2d55f36` |
| The simulator: 200 fresh seeds, and 30 each of rewinds and disasters | None failed, shortly before `e2d55f36` |
| The simulator: 950 fresh seeds on lossy, narrow paths | None failed, shortly before `ff0ee549`. Their load seldom fills a link |
| The models, at the tests' sizes | No counterexample |

[What 0.9.0 gains and costs](cost-of-0.9.0.md) has the timed runs beside 0.8.0.

### The weather check

[This check](weather-check.md) ran with development builds, on a machine whose load was 80 to 300 for its 32 cores. Most runs had a chosen few of its faults, and it gained rules between them. None was of the release's last commit.

| Build | Runs, and seconds of faults | Requests; acknowledged writes | Result |
|---|---|---|---|
| `65e72a00` | 10; 2,300 | 777,464; 466,070 | No write was lost, and no answer was wrong. Three runs first **failed** for [a null `readers` or an `EXECABORT`](weather-check.md#what-it-found), which the checker now allows |
| The same, on nine hosts | 1 | | It **failed** as [B2700](bugs/B2700-an-old-landmark-refuses-tenants.md), and read nothing back |
| The same, losing the ledger while two replicas were slow | 1 | | It **gave up** after two minutes in which `reinstate` failed, and read nothing back |
| With rekeys, shortly before `5de71dfc` | 4; 1,120 | 326,836; 184,558 | No violation. One run played all 49 faults, and one took a tenant to its limit of 32 rekeys |
| The same, with `--stock` | 1; 200 | 36,634; 20,500 | It **failed** for a mistake of its own, about a revoked `keelbox connect`. No other rule was broken |
| Four branches, shortly before `e34d3fe7`, `25eb2266` and `8a7c220e` | 4; 1,100 | 361,718; 211,837 | No violation |
| With rekeys, at about `73c3fe75` | 2; 490 | 172,159; 95,669 | No violation |

Two of those runs had `record.py` beside them, whose checker found no violation in 281,646 further requests.

A separate script rekeyed six tenants that had past holders, and killed every node straight after each rekey or one more write. It then emptied or rewound the whole ledger and one holder. After `reinstate`, all six had their data, and only their present holders as readers.
