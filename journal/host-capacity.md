# A host's capacity: the processor's side

## The problem

Since the host's log and the committer came in, several paths had been slower than the first release (`7cfd10a`). `SET` flat out gave 270,000
a second against 455,000. One copy at 100,000 writes/s had a p99 of 100 ms against 55. Trial patches had found most of the causes. By
reading, the committer could also wait for 2 s behind one tenant's transaction.

Unless a line says otherwise, figures are from idle 32-core EPYC virtual machines with one disk, the builds in turn. Waits are p50/p99 in ms.
Loads were held for 5 s after 2 s of warm-up, with the ledger 30 ms away. `SET` is `scripts/bench-records set`, with no added delay.

## Tenants' tasks are polled from the fair queue

Each poll of a tenant's task needed one of seven slots, on eight workers. The eighth worker moved every ready task into the slots' queue. So
under load each task was polled twice, and a slot stood idle while its task crossed the runtime's queues.

| Option | Outcome |
|---|---|
| A slot for every worker, and a thread of its own for the committer, its links and the heartbeats | An earlier trial gave 410,000 `SET`/s without the thread. Not built. If every worker always finds a slot, no task ever waits in the fair queue, so a quiet tenant waits behind a busy one's thousand tasks. The thread would also add two wake-ups to every write at the usual load |
| A waker puts the task straight into the fair queue, and seven tasks of the runtime poll from there | Kept. One worker stays free as before, and a write at the usual load still runs on one thread from its socket to the log |
| The same with `async-task` | Not used. A task that sleeps is kept alive by its wakers, so ending a runtime would not close its sockets, which the simulator's crashes rely on |

With it, a connection reads again while its buffer fills, and a turn collects every finished job and seals for at most 250 µs. The trial had
16 seals a turn. A time needs no fitting to the size of the commits. Three runs each, the three changes together:

| | Before (`efff92f`) | After |
|---|---|---|
| `SET`/s, 2 million | 247,000; 263,000; 225,000 | 315,000; 292,000; 291,000 |
| Processor time for each, µs | 21.6; 20.5; 23.3 | 17.5; 18.6; 18.8 |
| One copy on 8 cores, 100,000 writes/s | 38.4/81.1; 37.8/83.8; 40.5/94.3 | 36.5/44.6; 37.3/48.2; 37.8/49.0 |
| Three copies, 1,200 writes/s a host, `--threads 2` | 33.1/34.7; 33.2/35.3; 33.2/34.9 | 33.1/35.5; 33.3/57.6; 33.5/35.4 |

The 57.6 is unexplained. Reads had the same tail, and the machine's processors waited 1.2 s for their host in that run, but they waited
1.8 s in a run of the older build that showed nothing.

## One lock for each tenant

A transaction held `admitting` for reading from before it was applied until it had its ticket, so that a drain would miss none. A drain took
it for writing, and the committer's read then queued behind that. A long transaction and an ordinary move were enough to stop every tenant.

Now a transaction is counted in and out under the gate's lock, and a drain is over when the count is 0. The same lock has what `marks` and
`unpublished` had, so a write takes it twice where it took five locks. Only transactions that must wait use the line for long ones. The committer
counts itself in while it seals, so that no long transaction can begin to apply its writes meanwhile. It still shares the region's own lock
with short transactions, which hold it for a slice at most. It tries that lock for 100 µs first, and otherwise seals on another thread.

Anchors were signed under the gate's lock, and no longer are. `commit_writes` was read when a commit had been sealed, from a counter that the
next commit had reset if the sealing was on another thread. Each commit now has its own count, which is read when it is anchored.

## Where the rest of `SET`'s time went

One run of 1.5 million for each row, on one machine. Stages are the mean waits of a commit until it is sealed, durable and anchored.

| | `SET`/s | µs each | Stages, ms | Mean commit |
|---|---|---|---|---|
| `7cfd10a`, with and without a profiler | 390,000; 447,000 | 13.9; 13.1 | 2.3+2.2+2.4 | 357 KiB |
| After the changes above, the same | 295,000; 309,000 | 19.2; 18.3 | 1.4+1.0+1.2 | 93 KiB |
| Runners yield every 500 µs, and not 100 | 345,000 | 16.7 | the same | 99 KiB |
| A runner for every worker | 344,000 | 16.6 | the same | 104 KiB |
| Wake a runner only for 2 or 8 tasks for each that is awake | 310,000; 310,000 | 18.3; 18.1 | the same | 90 KiB |
| Commits of up to 1 MiB go into the log | 326,000 | 17.4 | the same | 96 KiB |
| One commit waiting to be durable, and not two | 390,000 | 14.9 | 3.1+1.0+1.2 | 277 KiB |
| Valkey | 157,000 | 25.6 | | |

I had guessed that runners were woken too eagerly, and then that the atomic counters which all connections share were to blame. The first
changed nothing, and the second was not tried. The stages were half the release's while the rate was lower, so the time went before a write
was applied. Sampling the context switches, on a busy machine, showed where: about three quarters of those that were not preemptions were waits for
the region's lock. Each seal takes that lock to index its commit, the runners go to sleep behind it, and they are woken one at a time. The
quicker write path made four times as many commits, and so four times as many such convoys.

So a tenant now seals nothing behind a commit of over 64 KiB. Smaller ones still overlap, which the usual load needs.

That rule has not been timed itself. The row with one commit is the nearest, and the rule's cost at 100,000 writes/s is not known.

## Not kept: letting the chores rest

At the usual load nearly every second anchor wakes its tenant's chores, which find nothing to do. In a trial they rested for up to a second
unless commits had added 64 KiB or a disk was full. At 1,200 writes/s a host, two runs each, that took 1.20 and 1.21 cores against 1.26 and
1.24, with as many context switches. The p99 was 45.4 and 39.6 against 36.8 and 35.3, and the generator itself lagged in the first of those. The
simulator's story of a full disk also failed with it: a delete was refused. The last section has the cause.

## An idle host

The folders' sweep looked at the clock every 4 ms, in up to eight futures. It now sleeps until the next folder is due, or the log has filled
that far. A host with 133 tenants, `--threads 2` and no load then took 1.73% of a core and 197 context switches a second, against 1.81% and 254
for `7cfd10a`. That is one run each, of 5 s. Hosts with few tenants, and the restart of 300, were not timed.

## Small `PUT`s: still slower

| One run of 3 s each | 20,000/s offered | Flat out |
|---|---|---|
| `7cfd10a` | 40.7/48.2 | 47,800/s |
| With the fair queue, one lock and two committers | 35.2/41.0 | 29,500/s |

So the processor's slots, an earlier suspect, are not the cause. On a busy machine a `PUT` took about 185 µs of processor time, in a flat profile.
It has lookups in the tree, about 3% of reallocation, and tasks that wake themselves: `admit_soon` yields, which costs a pass through the
fair queue. Each byte is also written twice now, at about 120 MB/s. None of these has been tried alone.

## Not timed

- A committer for every four workers was built, and was in the build of the two tables above. It was never timed against one, so it was not kept. At
  100,000 writes/s the one committer makes 22,000 to 27,000 commits a second, and a commit waits 2 to 3 ms for it, so this is still the next thing to try.
- Quiet tenants beside others that offer three times what the host can take.
- The usual load with the one lock, in turn with the build before it. Alone, it had p99s of 36.8 and 35.3.

## Tests that were wrong or marginal

- **The test of a hung mirror hung itself**, in 13 of 16 runs side by side on a busy machine, and as often in a build from before these changes.
  It waited for two threads inside the disk. When the first held the folder's lock, the other 17 waited behind it uncounted, so its limit of 32
  also said little. It now counts all of the host's blocking jobs.
- **`no_one_machines_clocks_move_the_time_that_a_tenant_is_told` failed once**, with a time 21 ms before the request where it allows 20. After
  a rebase it passed, and failed for 1 seed of 300, by 24 ms, at the same step: just after a replica's clocks have jumped. The simulator shows a
  process its clock up to 10 ms late, and a sample of a peer's clock passes two processes and the network. That was the wrong explanation: see below.

## A second look, on a shared machine

Every figure here is from a **shared** 32-core machine at a load of 13 to 55, with the builds in turn. Rates moved by a factor of four
with the neighbours, so only the processor time for each request says much.

### Small `PUT`s

Flat out on 2,660 connections, 2 or 3 s a run. In the quietest minute `7cfd10a` made 68,500 and 70,000 a second at 132 and 131 µs each, and
main 44,500 and 30,100 at 152 and 164 µs. With the files in memory the gap stayed, so it is not the bytes that are written twice. In
main's best run on the disk, all eight workers were 87 to 93% busy.

The deadline that every write now has was a suspect, and does not show in the profile. Nothing large does. With their callees, the
transaction is 11.5%, the committer 10%, the signature 5%, and the fair queue with its wake-ups 6%. Copying memory is 6.5% against the
release's 3.4%. A connection wakes itself while it reads a request's body, and each time went to the back of the fair queue. Such a task is
now polled again at once: at most four polls in all, and only while its slice is under 100 µs old.

| µs of processor for each `PUT`, files in memory | Four rounds |
|---|---|
| `7cfd10a` | -; -; 134; 111 |
| One poll a slice | 166; 147; 151; 158 |
| Up to four (kept) | 150; 145; 136; 139 |
| And runners yield every 500 µs | 142; 133; 137; 126 |
| Up to four, and a runner for every worker | -; -; 153; 132 |

That is about 8% less, and `7cfd10a` is still ahead. The longer run was not kept, since the committer waits behind it and this machine
could not show what that does to the usual load's p99.

### `SET`

In the quietest minute `7cfd10a` made 721,000 and 722,000 a second at 8.6 and 8.7 µs each, and main 580,000 and 583,000 at 10.8 and 11.1.
Commits were 355 KiB against 240. Half of main's context switches were waits for the region's lock, at a transaction's first look at
the state. One thread may spin for that lock, and the rest sleep.

| µs for each `SET`, 1.5 million a run | Four rounds |
|---|---|
| `7cfd10a` | 8.2; 10.0; 8.5; 9.4 |
| Main | 10.4; 12.0; 9.8; 11.4 |
| Three threads may spin | 10.4; 11.5; -; - |
| Seven may | 9.7; 12.1; -; - |
| Seven may, for a quarter as long | 10.9; 10.8; 10.6; 10.6 |
| Runners yield every 500 µs | 11.0; 11.3; 10.0; 10.7 |
| Up to four polls a slice | 10.9; 11.2; 10.2; 12.0 |

No row differs from main by more than its own noise, so nothing was changed for `SET`. Seven short spinners had the best rate in the
two rounds that were least disturbed, 644,000 and 581,000 against 487,000 and 529,000. That is the one to time on an idle machine.

### The ledger's time after a stall was a real fault

The worst of 399 seeds were all at one step: the leader's monotonic clock has just jumped, and its wall clock is a year slow. A trace
showed why. Its own clock and the first peer to answer made a majority, so the time counted as current. But the second highest of the
three readings was the other peer's, from before the gap. So the time was behind by all that had really passed in the gap. That is about
20 ms in the simulator, and after a real stall it is the stall's length, until the third answer comes. One slow clock on any replica is enough.

Now, if the clocks that have been read since a gap disagree, the leader waits for the others. It does so once for each gap, and for at
most 160 ms for each answer. Waiting without a limit would stop a group with one wrong clock and one member down. That group can still be
behind after a stall, as it cannot know which of two clocks is right. Over seeds 1 to 399 the earliest time went from 21 ms before its
request to 17. What is left is the simulator's late clocks and a sample's way back. The test is unchanged.

### The delete that a full disk refused

On main it was refused in none of 1,000 seeds. With the chores resting 40 ms and not 5 it was in 9, with 32 KB of ballast still unused.
In the seed that was traced:

1. A commit that is too large for the log finds no room, and a small one has been sealed behind it.
2. The tenant boots again. The large commit is dropped from the folder's buffer, and the small one stays, now after a gap.
3. The delete's write-back claims 280 bytes of ballast, for its own commit and that small one.
4. The simulator's disk charges for a file's length, holes included. So the small commit's write needs 800 bytes, and fails.

A filesystem with holes would take no room for the gap, and the claim would be right. So the simulator's disk is stricter than those, and on a
filesystem without holes the fault is real. Claiming the gap too would refuse deletes that work today, behind a commit larger than the ballast. The cure is
probably to drop what follows a dropped commit in its segment, but the log may have called that durable. Neither was tried, and the story is unchanged.
