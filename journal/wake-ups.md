# A host's wake-ups, and what they cost

**A quarter of a host's wake-ups were needless, and are gone. That saved under 1% of its processor time.** The aims were half of the wake-ups and a third of the time, and both are missed.
Wake-ups are not what makes a request dear: a host that slept two fifths less again saved only 4%.

## The problem

At full size a host has two threads, 133 connections, and 1,200 writes and as many reads a second. It spends 470 to 630 µs on a write and its read, where a bare prototype takes 235 to 287.
On machines that lose cores to their neighbours, a threefold burst needs more than the host's share, so that cost sets the p99. The guess was that wake-ups, hand-offs and system calls make most of the gap.

## The method

Three such hosts, the ledger and the load shared eight cores of a virtual machine whose other 24 were busy. Data was in memory, with syncs of 0.3 ms, and half the keys had lifetimes. The builds had the `quick` profile and frame pointers.

**The same build cost from 385 to over 600 µs, by the minute.** So each host of one fleet ran another build or setting, and only hosts of one run are compared. Even those can differ by a tenth.
Sleeps are the kernel's counts for each thread. Calls were traced with their stacks, and timers and allocations with breakpoints. Tracing slows a host, which then batches a little more. The machine cannot count instructions.

## The counts

All are for a write and its read. "Needed" is what the design asks of a host that deals with each message as it comes, with 530 ticks and 140 syncs a second. It counts a tick's three answers as one event.
A real host can do with less, since what comes while it is busy shares a call.

| Sleeps | Before | After | Needed | What ends them |
|---|---|---|---|---|
| The first hand | 1.8 | 1.7 | 3.1 | Two requests, 0.44 ticks, their answers, and the mirrors. It is busy a third of the time, so many share |
| The second hand | 0.2 | 0.25 | 0 | Work that has waited for 0.5 ms, or a long poll |
| The runtime's workers | 1.0 | 0.3 | 0 | The keys' upkeep made 0.7. Timers and heartbeats make the rest |
| Threads for the disk | 0.33 | 0.33 | 0.24 | Two for each sync of the log, and one for each step of each folder |
| **All** | **3.39** | **2.58** | | Relayed: 3.69, then 2.88 |

| System calls | Before | After | Needed | Relayed, after | By cause |
|---|---|---|---|---|---|
| Sends | 3.1 | 3.1 | 3.8 | 4.6 | Clients 1.7, witnesses 1.05, mirrors 0.4. Trunks add 1.9, and the others then batch more |
| Receives | 3.2 | 3.2 | 3.8 | 4.1 | About one for each send, so next to none finds its socket empty |
| Waits for events | 2.0 | 1.7 | 3.1 | 1.4 | The hands 1.5, and the workers the rest |
| Looks for events, by a busy hand | 1.5 | 1.5 | 0 | 2.1 | One for each 0.1 ms of work. They take 0.7% of the time |
| Futexes | 2.1 | 1.2 | 0.24 | 1.4 | Before: the workers and what woke them 0.8, threads for the disk 0.7, the hands 0.45 |
| Waking a reactor | 0.53 | 0.19 | 0.12 | 0.25 | Before: a worker woke the other 0.2 times |
| Setting an exact timer | 0.46 | 0.46 | 0.44 | 0.42 | The tick, and a batch that lingers |
| Opening, measuring and writing files | 1.3 | 0.9 | 0.12 | 1.2 | The log and the folders. The change did not touch these, and they vary by the second |
| Giving memory back | 0.2 | 0.2 | 0 | 0.2 | With 2 page faults, 3% of the time |

The request itself changes thread nowhere between its socket and its reply, unless the second hand has been called. Only its sync does, and a commit that rides seldom waits for that.

| Other counts, after the upkeep had moved | | By cause |
|---|---|---|
| Allocations | 83 | Decoding and saving heads about 26, parsing requests 6, the fair queue 2.4. The allocator has under 6% of the time |
| The runtime's timers that are set | 1.6 | Chores 1.0, the keys' upkeep 0.3, the folders 0.13. Connections set 0.02, so a request sets none |
| Turns of a connection; of the committer | 6.7; 1.3 | |
| Reading the clock | Not counted | 1% of the time |

| Where the time went, before | Share | Of which |
|---|---|---|
| Connections | 31% | Sending 6, receiving 3, transactions 7 |
| The committer | 23% | Sending to the witnesses 6.5, sealing and signing 5 |
| Threads for the disk | 13% | The log 4, the file of heads 3 |
| Links to mirrors | 9% | |
| The runtime's workers | 9% | |
| The hands' waits and looks | 8% | |

## What each change gains

| Change | Sleeps | µs | Kept |
|---|---|---|---|
| **The keys' upkeep runs in the crew, and its timers ring on the chores' beat.** The mean of nine runs, with the new build on each host in turn | 3.39 to 2.58 | 456 to 453 | Yes |
| The same relayed, in three runs | 3.69 to 2.88 | 582 to 584 | |
| The same at 10,000 writes a second on one host of four cores, in one run of each | 0.63 to 0.50 | 149 to 153 | |
| **The file of heads is known for the fleet's by its first head.** All had been decoded, each time that it was replaced | | That was 1.4% of a profile. Not timed | Yes |
| Twice the patience before the second hand, at 1,800 writes a second in three runs | 1.63 to 1.48 | 371 to 363 | No. The p99 was worse in two runs, by 1 and 5 ms |
| Half the patience, likewise | 1.63 to 1.95 | 371 to 387 | No |
| A look every 0.4 ms | No change | No change | No |
| Deaf until the next tick, in one run | 2.38 to 1.40 | 472 to 453 | No. The median rose by 2 ms |
| One thread, and so no crew, in three runs | 2.6 to 1.3 | 550 to 480 | No. The p99 was worse in each, by 3 to 41 ms |
| The program's code in huge pages, in three runs | | 503 to 518 | No |
| The whole heap in huge pages, likewise | | 503 to 489 | No. [It has no bound](guided-builds-and-huge-pages.md#huge-pages) |
| Freed pages kept for 10 s, in one run | | 543 to 531 | No. It took 17 MiB |
| The first hand on a core of its own, in one run | | 385 to 334 | No. A host cannot know that it has one |
| The log copies a sealed key in one piece | | Not timed | No. The bytes are the same, but the check of formats takes it for a change |

[A patch](wake-ups-switches.patch) has the switches for patience, looks and deafness.

A sweep had changed threads five times: at its timer, at the write that it waits for, into its slice and out of it, and at its anchor. A worker that is woken from outside also wakes the other.
The workers now take 20 µs less, but the hands have their work, and the beat calls the second hand a little more often. Counting expired keys stays on the workers. Its steps take a millisecond or more, and the crew's queue is not fair.

The change is kept for machines on which a wake-up can wait for the hypervisor. What it gains there was not measured.

## Bursts

One host of four cores took the load, directly, and its mirrors had other cores. So these are easier than the benchmarks' cases. Each row is one run.

| 10,000 writes a second | µs a write | p50 / p99, ms | What stood out |
|---|---|---|---|
| 133 tenants, with reads and lifetimes | 153 | 34.6 / 44.2 | Connections 42%, the committer and its helpers 28%, the fair queue 4%. No function of ours has 2% |
| 3,333 tenants, of which 3% are busy, with plain writes | 122 | 34.2 / 46.6 | Most seconds had a p99 of 35 to 38. The first had 63, and the last two 49 and 54 |
| 3,333 tenants that are all busy, with reads and lifetimes, before the change | 269 | 42 / 427 | 0.82 commits a write. The workers slept 0.56 times a write, and the threads for the disk 0.45 |

A burst is 30,000 writes a second, for which four cores allow 133 µs each. The last row needs twice that, so no order of the queue can save it. Serving replies ahead of new requests was considered, and not built:
it does the same work in more turns, and a reply's turn would be a way past the fair queue.

## What stands in the way

The profile is flat, and over half of it is our own code, which takes about a third as long for each write at 10,000 a second. Neither fewer sleeps, nor a core of its own, nor huge pages brought much of that back.
The likely cause is that each request and commit runs a long path once, so the processor's caches of instructions and branches never help. This machine has no counters to show it.
[A guided build](guided-builds-and-huge-pages.md) works on just that, and saved 12 to 17% at higher rates. It is the largest lever that is left, and was not timed at the peak.

## Wrong guesses

- That wake-ups were a third of the cost. The kernel's switching has a fifth of a profile, but 0.8 fewer sleeps saved next to nothing.
- That the upkeep's move saved 9%. The first two runs said so, with the old build on the same host in both. Twelve runs with the hosts in turn did not.
- That reads often meet an empty socket, and that each request sets a timer. Neither does.
- That a program of 47 MB suffers from its small pages.
