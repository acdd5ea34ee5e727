# A host's cost, after riding

## The problem

At the peak a host spent 458 to 582 µs on a write and its read, where the pieces come to 32. At 10,000 writes a second on four cores its p99 was 65 ms. The guess was that bursts exhaust the one committer.

## How it was measured

Unless a section says otherwise, figures are from six cores of a busy virtual machine, with a fleet's data in memory and syncs of 0.3 ms. **The same build cost 105 to 190 µs a write from one minute to the next,**
so waits and processor times there are only hints. Counts of syncs and switches hold. At 10,000 writes a second only one host of the three took load, on three or four cores.

There were three tools: `perf record` for processor time, the same on `sched_switch` for who slept and why, and a log of each stage of each commit, read in slices of 20 ms.

## What a burst showed

The rate trebles for 100 ms in every 2 s. That is 15% of the writes, so the p99 is a burst's 93rd percentile. Four things added up there.

| Finding | Evidence |
|---|---|
| The committer is short of time, but not alone | In a burst its turns took 0.7 to 1.0 of the wall clock. Samples gave it only 0.4 to 0.55 of a core, and the clients' tasks twice that. The rest of its time it was off its core |
| A busy tenant stopped riding | Its commits passed 16 KiB and went bare. The next grew while it waited, and went bare too. Those waited up to 10 ms to be sealed |
| Reads held up their connections | 1,603 times in 5 s, a read that had seen a rider stopped its connection, for a mean of 2.8 ms. Each hurried the holders: 178 syncs a second, and 111 without them |
| Each request cost two wake-ups | Under load the crew's first hand only watched the sockets, and woke another for each event |

## The steps

| Step | Counted, before and after |
|---|---|
| The tick's timer is kept, and the batch has none while a tick is coming. Links that the other host dialled join the crew | Five system calls a tick, then one |
| A cell's hosts share their syncs | 290 syncs of the log a second at the peak, then 105 to 120. It is 130 to 150 on crowded cores, where a host can answer too late |
| The tally keeps a prefix as a number, and buffers grow in runs | Not timed apart. They were 3% of the profile at 10,000 writes a second |
| A pipeline goes on behind a read | 177 syncs a second at 10,000 writes, then 120, with the sharing above |
| Folders are synced four at a time | The runtime's own threads switched 1.0 to 1.1 times a write, then 0.8. Before all these steps it was 1.8 |
| A busy tenant's commits ride up to 64 KiB | 132 to 139 bare commits in 5 s, then 92 to 98. Checkpoints are among both |
| [Any hand watches the sockets](crew.md#taking-turns-at-the-reactor) | 1.8 switches a write at 10,000 on three cores, then 0.9 |
| The queues' locks do not yield, and the crew has one hand fewer | In 7.5 s, runners had yielded their cores 1,345 times at one lock, and the committer had lost 68 ms there |
| Strays are removed in turn | 133 tenants had each started a thread at one moment, 10 s after their boot. Whatever else needed a thread waited up to 9 ms |

### Sharing a sync

Each host synced three times in a batch's interval: once for itself, and once for each other owner. These were the ways to make that one.

| Option | Outcome |
|---|---|
| A mirror's commits wait for its own next batch | Dropped on paper. It doubles the longest wait for the holders, and leaves their disks 7 ms to stall in, where they had 18 |
| The owner's own commits wait for the next mirror's | Dropped on paper. It saves one sync of the three, and makes the slower mirror count |
| Batches leave on the wall clock | Dropped on paper. It needs clocks that agree to a millisecond, and would make a whole fleet sync at once |
| **A batch lingers, and draws the others' out** | Built. The interval shortens by the lingering, so the holders are done as early as before. A mean commit is durable about 1 ms later, which no reply waits for |

The owner says how long its commits may linger, because a mirror cannot know that one is bare. A batch follows another only after two fifths of its own interval. With less, hosts could drive one another
ever faster. With over a half, two hosts could stay opposite for good.

## On a quiet machine

`scripts/bench peak small-hosts --seconds 7` ran three times on each build in turn, on 32 cores that ran nothing else. The last two rows of the table of steps came later, and are not in these.

| Build | `peak`: p99 | A host's µs | `small-hosts`: p99 | A host's µs |
|---|---|---|---|---|
| `6d767480` | 35.0; 35.4; 35.4 | 505; 515; 538 | 65.1; 64.6; 66.3 | 254; 252; 256 |
| With the first six steps | 35.2; 35.2; 35.8 | 462; 469; 503 | 57.4; 60.7; 54.1 | 231; 245; 236 |
| And any hand watches | 35.5; 35.7; 36.7 | 489; 492; 552 | 51.1; 57.7; 50.0 | 215; 235; 211 |

**Both aims are missed:** 400 µs at the peak, and a p99 of 40 on small hosts. The new crew is a trade too, the other way round: it gains under load, and costs 5 to 10% at the peak.

A trace there had a p99 of 49.3 on the disk and 48.4 in memory, so the guess that the shared disk makes the tail was wrong. The first guess holds: in a burst the committer's turns filled 0.92 to 1.0 of the time. Commits then waited up to
9 ms to be sealed, and the witnesses' answers up to 5 ms more than usual. A queue of tenants drains much faster as it shortens, so a quarter off the committer's work might be enough.

Three changes followed from that, and **none has been timed:**

- A hand enters the runtime once for a run of tasks, and not for each. That is a guess at the crew's cost at the peak.
- An unhurried batch is encoded and written by its link's task. That was a sixteenth of the committer's work.
- The benchmark keeps the ledger's delay off the hosts' cores. That relay stands in for the network, took 0.3 cores for each loaded host, and had run on any core. On the busy machine the change showed nothing above the noise.
  Figures of confined hosts from before it do not compare with later ones.

## What was tried and dropped

- **Hearing the sockets only once a tick.** A request waits for its tick anyway, so the crew slept deaf for up to 1.9 ms. Side by side on crowded cores that took 351 µs against 391, and 381 against 374 with 0.5 ms.
  It also delayed the witnesses' answers, and added 3 ms to the median. Dozing on clients' sockets alone would avoid that, but needs a reactor of our own. It was not built for a tenth.
- **One thread, with huge pages for the heap.** 418 µs, and 402 with them, in one run each.
- **More patience under load,** 300 µs for 50. It cut a sixth of the switches. Never letting the first hand stop work cut two fifths, which led to the new crew.

## What was not built

- **A committer that owns the gate.** Polling the gate is 0.5% of the profile, lock and all.
- **One scheduler.** The crew's tasks still set the runtime's timers, and whatever they spawn is the runtime's. Its workers now take under 4% of a host. One thread with no crew at all [saved only 5% more](crew.md#the-options).
- **Sealing in parallel.** Sealing and signing are a third of the committer's work, and a tenth of the host's. It is the next step, since the committer is what a burst exhausts. The simulator's clock stands still while a tick seals, so it would need a way to cut ticks short first.

## What is left

A profile at the peak, before the last two steps. Its run cost 478 µs a write, with the profiler.

| Part | Share | Of which |
|---|---|---|
| Clients' connections | 27% | A third is the kernel's TCP, which on loopback delivers the packet too. The commands themselves are 2.4% of the host |
| The committer | 29% | Writing to and reading from the witnesses 11%, sealing 3%, signing 2.6% |
| Mirroring for two other owners | 10% | |
| Sleeping and waking in the crew | 12% | 2.6 switches a write: two requests, a tick and its answers |
| The log and the folders | 8% | |
| The runtime's workers, chores and the allocator | 8% | |

The profile is flat. The same code takes a third as long for each write at 10,000 a second, with two thirds as many commits for each. So most of the gap to the floor is the fixed cost of a turn, of which
a host takes about 3,000 a second, probably on cold caches: this machine has no counters to show that. Only fewer and larger turns can close it, and those cost wait: a tick of 4 ms saved 29% in an earlier trial, and adds 1 ms.
