# Regressions since the first release

Three paths had timed slower than the first release, and one `greedy` run had gone over the memory cap. The shares were the suspect for
all four. They were behind one, for another reason than was thought. Every figure here is from a busy 32-core machine, at a load of 15 or more.

## A crowd could not log in

```sh
keelbox hostile --seed 3064136364 --copies 3 --duration 60s --only greedy --rate 300 --tenants 4
```

An earlier build reached 777 MiB in this run's third episode, where six tenants open 3,966 connections at once on a host with two
worker threads. Now the episode took only 81 MiB, which was no good news: nobody got in. The strangers' budget holds 3,072 connections and
closes the oldest. Accepting is far cheaper than a handshake, so each login was closed before its turn, and its client came again.

| Build | The neighbour's errors in that episode | Most memory in it, MiB |
|---|---|---|
| Before, two runs | 88 and 120; the first a reset | 81 and 88 |
| Every 64 accepts, wait for the queued logins (kept) | 8; the first a connection that took over 3 s | 321 |
| And new connections weigh as much as all waiting tenants, three runs | 8, 8 and 7 | 229, 366 and 388 |
| And only logins use that time | 8 | 346 |

I expected the weight to be enough, as 4,000 handshakes are about a second of work. The ports' queues drained at only 800 a second, and then
stayed at several hundred. From the code, two things spent the strangers' time: a connection ran its first requests in the slice of its login,
and a refused one stayed among the new for 16 whole slices. Ending both did not help either.

So the last two rows were taken out again, by the commit "Count new connections as one tenant again". The weight let a flood of handshakes take half of the
processor from busy tenants, and showed no gain. **This run still fails:** the neighbour is served, but a new connection of its own can wait over 3 s.
It has not been tried on an idle machine. Two other cures were not built. A least age before a stranger may be closed would let idle
connections hold up every login. Billing a whole login to its tenant afterwards would let a tenant that logs in again and again go ahead of all others.

No episode of these runs took over 491 MiB. But the third never had all its connections in for long, so that does not show that the 777 MiB is cured.

One run also reported that a tenant had booted again. Its holders were changed 0.2 s into the episode, after the move that sets the episode
up. That looks like a race in the check, which was left as it is.

## Pipelined reads

The processor time was the same as the release's and the wait was longer, so I guessed at the pauses between slices, and then at the ledger's
check waiting for the committer. Both were wrong. A profile by thread showed that the threads which read ahead never ran.

A connection reads 1 KiB at a time, unless it is in the middle of a request. The benchmark's requests are 32 bytes long, so every read ended
with one. Each batch then had 32 keys, under the 48 that wake a second thread, and its own question to the ledger. The release read 2 KiB, so
it had the same flaw and got by. Now a read that fills its buffer also counts as a sign that more is coming.

| 1,000 `GET`s: median of 40, the servers in turn | First release | Before | After |
|---|---|---|---|
| Values not yet cached | 7.5 ms | 16.4 ms | 7.9 ms |
| Cached | 5.5 ms | 9.3 ms | 5.5 ms |

## Listings

Not reproduced. In turn, four medians for a page in 1,000 files were 3.5 to 4.0 ms for the release and 3.5 to 3.7 ms for this code, and two
profiles had about as many samples. The 1.2 and 2.7 ms came from two machines. A difference that shows only on an idle one is not ruled out.

## Small `PUT`s, flat out

Reproduced, and not cured. One run of 2 s each:

| `PUT`s a second | First release | This code |
|---|---|---|
| On the disk | 44,800 | 34,500 |
| With the files in memory | 54,700 | 25,100 |

The first guess was that each `PUT` stages its body and takes a sync of its own. It does not: a body of up to 64 KiB travels in the commit.
A commit of over 64 KiB does pass the log by, but the gap stays when syncs are free. No function has over 5% of the profile, and the runs that serve
less also use less processor time, so something is waited for. The one committer and the handing over of processor slots are the untested suspects.

With 20,000 a second offered, the median wait was over 2 s in three runs of four, against one of three for the release. The load moved
too much between them to say more.

## `SET`, flat out

Reproduced, and not cured. On 1,000 connections with four requests each, an idle machine gives about half the release's rate, at 23 µs of processor
for each `SET` against 12. The allocator was the first suspect. But on a busy machine, one run each, 128 arenas took 18.6 µs, the default 8 took 16.4,
and the release 12.5. The profile is flat: 15% is threads going to sleep and being woken, 3% is yielding on locks, and no function of ours has over 2.5%.
The processor slots, the memory charges and the tenant's lock are each taken for every four requests. Leaving them out one at a time has not been tried.
