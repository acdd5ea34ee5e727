# A zone's loss and a restart, on many machines

## The questions

They were written before the runs.

1. **What fails when a zone is away, second by second, and what are the machines short of then?** One machine has no limit on packets, so the repair costs it little. One group is the least that has three machines in each zone.
2. **Does the whole fleet now pass through a zone's loss and a restart without making them worse?** Only 300 hosts have a trunk for nearly each relayed connection.
3. **Is the new code slower than 0.9.0 there, with direct connections?** [The one earlier pair of runs](fleet-packets.md#300-hosts-in-turn-with-090) suggested so.

**With three threads a host, 300 hosts now lose a zone and get it back with 20 failed requests beyond the 26,336 of the loss itself.** Release 0.9.0, with two threads, had 5 million. With two threads the survivors are still short of processor time, and the full size has no clean run of that. The third question got no answer. No answer was wrong in any run.

## The method

It is [the last study's](fleet-packets.md#the-method), with [the script](fleet-packets-rig.patch) extended to give each second's load. The fault comes 10 s into the load. Each row is one run. Waits are in ms.

## One group: 36 hosts of two threads

Each build ran on other machines.

| Build | The zone is away for | Failed in the first 2 s | Failed after that | Changes of holders | p99 |
|---|---|---|---|---|---|
| Before (`556c6a35`); eight loads of nine ran | 30 s | 1,248 | 48,800 | 13,873 | 979 |
| The first budget, built without link-time optimization | 30 s | 1,850 | 88,600 | 3,152 | 968 |
| The same | 90 s | 3,777 | 1.6 million | 13,808 | 1,794 |
| `191b214f` | 30 s | 2,768 | 6,000 | 724 | 483 |
| The same | 90 s | 4,837 | 847,000 | 2,935 | 1,486 |

Before, 4,800 tenants got new mirrors within 4 s, and 48,000 requests failed then.
The first budget watched only the commits' waits, and was blind here: the survivors' tenants waited for their one thread, and the committer had another. So [the budget](repairs-take-turns.md) now reads the processor's queue too. None of these five runs has that.

In both long runs thousands of requests a second failed before any repair had begun. The machines had five or six of eight cores busy. But a host of two threads gives its tenants one, and it then had half as much load again, and clients to relay. I had put the failures down to the repair, and that was only part of them.

## 300 hosts

The build had all that is in `5b101a54`, but for one recorded shape, and two changes that were then left out: [room for each copy](room-for-each-copy.patch) and [logins by source](logins-by-source-and-foremost-replies.patch). The runs are in their order.

| Run | Threads | p50 | p99 | The echo's p50; p99 | Failed | Outage of half, 90%, 99% and the last tenant, s |
|---|---|---|---|---|---|---|
| Direct | 2 | **42.4** | **109** | 32; 48 | 0 | |
| A zone is away for 30 s, and one more replica has just come back empty | 2 | 63.6 | 7,569 | 34; 65 | 1.8 million | 0.5, 37, 39, 40 |
| Every host is killed and started, a tenth of them twice | 2, then 3 | 56.5 | 1,995 | 35; 70 | 875,000 | 2.5, 4.4, 5.9, 12.9 |
| A zone is away for 30 s | 3 | 64.1 | 321 | 33; 57 | **26,356** | 0.3, 1.7, 2.2, 3.1 |
| Behind a balancer | 3 | 246 | 1,377 | 42; 92 | 94,793 | |

- **Direct.** 99% of commits rode. The machine in the middle had a p99 of 62, the one at 90% 99, and the last 340. The last five lost 0.9 to 3.3 cores to their neighbours. The first 90% spent 23% of their time computing, 28% in the kernel, 5% waiting for the disk and 37% idle, and 7% was stolen.
  The limit is the echo and a witness's sync, so about 35 and 51. The p99 is just over twice that. These machines were quieter than those of the last run, which had 56 and 359, so the two do not compare.
- **The first loss of a zone was spoilt by me.** I replaced a stuck replica's machine, and it came back empty in the second of the fault. Its groups had no majority for 30 s, and 1.76 million requests were never sent. They served again without an operator. In the last 40 s, about 2,100 requests failed.
- **The clean loss.** 13,333 tenants were taken over and handed back, and there were 2,481 changes of holders, against 122,000. The p99 stayed at 210 to 320, as a third of the clients stayed relayed.
- **The restart is no better than 0.9.0's,** which failed 487,000 requests, with outages of 2.4, 4.3, 8.0 and 11.8 s. Here 53,000 connections were made again. Boots in turn may have cost some of that; it was not traced. The 2,323 takeovers [come from the clones](bugs/B3055-takeovers-in-a-fleets-restart.md).
- **Behind a balancer** 0.7% of requests failed, where 10 to 15% had. The hosts had a third thread and the machines were quieter, so not all of that is [the relays' gap](crowded-trunks.md). 1,349 requests got `UNKNOWN`.

**The runs of 0.9.0 were lost.** One machine held up the copying of files for two minutes, and the timetable had allowed 50 s. Start the timetable from a command that copies nothing.

## Not traced

- Half a minute after the clones had shared their hosts' disks, one scrub found a damaged segment that no other holder had (`NobodyHasIt`). Every key that was read back was right. It may be a segment that a clone had left.
- Two hosts warned in the restart that a leftover "may hold writes that the ledger has lost", though it had lost none.
- In an overload with no loss of packets, hosts spread over many links to the ledger, and stay so: 275 on a machine, against 36.
