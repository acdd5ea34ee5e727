# Answering in time, whatever the share

## The problem

Three things were wrong in a flood.

- redis-py heard nothing for 5 s, and wrote twice ([B2444](bugs/B2444-redis-py-resends-in-a-flood.md)).
- `scripts/bench flooded` gave 4 to 25 `UNKNOWN`, where 0.8.0 gave none.
- It acknowledged about 40% fewer writes than 0.8.0.

The first two have one cause. Every deadline is kept by the connection's own task, and nothing bounded that task's wait for a turn. Twelve connections, 133 busy tenants and turns of 5 ms make a round of 8 s.
Slices are timed by the clock, so a host that loses its core for 50 ms also makes one tenant wait 133 times as long.

## The options

| Option | Verdict |
|---|---|
| Let an overdue connection go ahead of its tenant's others | Not built. It does nothing while the tenant itself has no turn |
| Cap what one slice can cost a tenant | Not built. It does not bound a round of many connections |
| Refuse all in any turn that comes late, and go to the back | Not built. Which connection then runs is chance, and a bulk load on 1,000 connections would fail where it was only slowed |
| Charge overdue turns to the tenant | Not built. If they came to more than its share it would never have a proper turn again |
| Overdue turns of 0.5 ms, for tenants in rotation | Built first. **6 of 12 counters were still too high** in one of two runs |
| **Turns of 0.1 ms, half of them for the task that has been overdue for longest** | Kept. 0 of 36 |

The first try's flaw was the old one again. On a starved host all 133 tenants are overdue, so twelve connections shared one place in a round. The longest overdue alone would let one tenant's 5,000 connections delay everybody, hence the halves.
Both changes were made at once, so their gains are not known apart.

An overdue turn runs one request. If it ran none, a flight's first request would be refused, and that refusal [must be worded `UNKNOWN`](overload.md#where-unknown-came-from).

That trial has two hosts on two cores, each offered 100,000 writes a second, beside twelve redis-py clients. It ran on a debug build, on a machine whose load average was 140 to 240. The old build failed at a load average of 20.

`scripts/bench flooded-pipelines --seconds 8` is the same trial. In two runs of each debug build, at a load average near 50, the longest silence fell from 7.8 and 8.3 s to 2.4 and 2.9.
Its count of `UNKNOWN` fell from 13,600 and 16,600 to 1,500 and 3,800, and a third run had none. Those that remained were [B2820](bugs/B2820-a-flooded-owner-drops-a-relayed-pipeline.md).

## What each change gains

This is `scripts/bench flooded --seconds 10`, with the disks in memory, on 16 of 32 cores beside another fleet. One release build had [a switch for each row](overdue-turns-switches.patch). Each cell has three runs.
Other virtual machines took 96 s from the first round, and 6 and 11 s from the others.

| | Thousands acknowledged a second | Backlog, s | `UNKNOWN` | p99, s |
|---|---|---|---|---|
| No refusal by age, which stands for 0.8.0 | 224, 227, 228 | 3.4, 3.6, 3.2 | 0, 0, 0 | 10.7, 10.0, 10.3 |
| As it was | 117, 130, 128 | 1.9, 1.7, 1.6 | 14, 13, 9 | 6.0, 4.8, 5.5 |
| With overdue turns, and the wait counted in a request's age | 116, 124, 121 | 1.7, 1.6, 1.6 | 0, 0, 0 | 5.4, 3.8, 5.3 |
| And refusals that keep no words, and share a write | 138, 142, 140 | 1.1, 1.2, 1.2 | 0, 0, 0 | 4.6, 4.1, 4.6 |
| **And an age of 1.5 s instead of 0.5** | 165, 156, 170 | 1.3, 1.1, 1.1 | 0, 0, 0 | 5.6, 4.5, 4.6 |

From the third row on, an eager client was also refused while its oldest request had waited 1 s, or 2 s in the last row. The code has 1 s.

**Refusing is the whole of the loss, and a quarter is still lost.** The guess was that a refusal's cost lay in its allocations. Removing those gained only 15%. In the profile that remains, decrypting has 9%, copying 10% and waking other threads 13%, and the parser about 2%.
A host that does not refuse leaves those bytes unread, and the generator drops them. So 2.2 million refusals cost about as much as 0.7 million writes, and that is the price of a backlog that ends in 1 s and not 3.

The p99 is that of the busiest tenants, which send faster than they can even be refused. They hear replies all the while, and their wait is in their own sockets.

## The loud tenants, and short floods

The same rounds ran `overload` for 6 s and `short-floods` for 8 s on the other 16 cores. Order of arrival may pass over the tenant with the least time for 8 ms, in turns of 4 ms.

| | `overload`: the loud tenants' thousands a second | `short-floods`: the quiet p99, ms | The flooders' p99 |
|---|---|---|---|
| As it is | 638, 704, 730 | 47.8, 48.2, 47.6 | 50.6, 56.7, 52.2 |
| No refusal by age | 646, 749, 696 | | |
| No order of arrival | 674, 735, 759 | 42.5, 41.5, 42.7 | 88.1, 87.1, 86.7 |
| Passing over for 2 ms, in turns of 1 ms | | 43.6, 44.0, 44.7 | 53.0, 51.6, 50.4 |

[Order of arrival](arrival-order.md) is the 5 to 6 ms that quiet tenants lost in `short-floods`, and it gains the flooders 35. Shorter limits give back 4 ms at no cost here. They were not taken, since the main job's bursts were not timed with them.

Refusing is not why `overload`'s loud tenants get 15 to 20% less than in 0.8.0. Order of arrival may be 4% of it. The rest was not found.

## A backlog in a relay's tunnel

A hot tenant's relayed clients waited over a second with no refusal. By reading, a tunnel holds about 1,000 requests for each connection, so the client's socket stays empty and the backlog has no age.
Input is now also refused while the owner is crowded and answering, and the oldest request ahead of it is 1 s old. The fleet on which that was seen was not run again.

## What a greedy tenant gains

Overdue turns count against no tenant, so one with many connections can take them all. Six tenants kept a host of one thread busy with pipelines of scripts, five on 8 connections and one on 400. Each row is one run of 10 s, of a debug build on a busy machine.

| Steps in a script | Overdue turns | Scripts run for the one | For each of the five |
|---|---|---|---|
| 3,000 | No | 6,846 | About 8,100 |
| 3,000 | Yes | 12,404 | About 7,000 |
| 30,000 | No | 1,259 | About 1,200 |
| 30,000 | Yes | 3,370 | About 960 |

The five had no error, and the one's gain stayed within the third of a thread that such turns may take.

## Pressing turns

Overdue turns have a third of one thread, and each may run a request. So 4,000 connections with requests of 1 ms make a round of those up to 12 s long, and the reply to a write waits in it ([B3004](bugs/B3004-a-queued-write-landed-over-a-newer-one.md)).

| Option | Verdict |
|---|---|
| Overdue turns run no request | Not built. A flight's first request would be refused in every flood, and worded `UNKNOWN` |
| Connections with a write go first among the overdue | Not built. If all 4,000 write, the round is as long |
| A line of its own for owed replies, used at every wake-up | Not built. It would change the order of the main job, and a queued task hears of no further wake-up |
| **A second time for those with a write at stake, after which they go first and start nothing** | Kept. It does nothing until a connection has waited 150 to 600 ms |

A pressing turn is cheap, so a round of them is short. It comes from the third that overdue turns have, or from its tenant's own share, whichever is first. The task keeps its place for a proper turn, and its age for an overdue one.
New work gets one of a tenant's turns in 32, so that a starved host does not only listen.

A seeded test has one thread and 4,000 such connections, whose pressing turns take 0.02 ms. These are the longest times for which a writer goes unheard.

| Writers | Busy neighbours | Without pressing turns, s | With them, s | The tenant's requests in 30 s, without | With |
|---|---|---|---|---|---|
| 8 | 0 | 6.0 | 0.6 | 30,000 | 29,999 |
| 8 | 100 | 11.9 | 0.6 | 14,160 | 14,153 |
| 4,000 | 0 | 6.0 | 0.6 | 30,000 | 26,586 |
| 4,000 | 100 | 12.0 | 0.6 | 14,160 | 10,704 |

The bound is not absolute. At that cost a thread hears about 30,000 writers in 600 ms. Past that a reply can be late again, though a write that is 4 s old still never runs.

## Hosts with a tenth of a core

Three hosts at the peak got 0.04 to 0.1 cores each, beside 30 redis-py clients with their default retries. In four runs, 0, 0, 2 and 6 increments counted twice. With no time-out, 47 of about 500 replies took over 5 s, and two of those were successes.
A round of pressing turns took seconds there, by reading mostly for streams that would never send anything again.

[A patch](logins-by-source-and-foremost-replies.patch) lets a connection of redis-py's or go-redis's that is owed a reply go first among the pressing ones. It showed no gain: 61 replies took over 5 s, and five were successes. Its test's control also fails. So such hosts can still make a stock client write twice.

Refusing sooner on a slow host was not built. The wait for a turn varied from 1 to 7 s, so the last one says little of the next.
