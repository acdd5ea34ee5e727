# What relays, conversations and scripts cost

All timings here are from six cores of a machine that had two or three times as much work as cores. They are hints, and counts and shares are the better guide.

## A relayed write

A relayed write and its read took about twice a direct one's processor time. Connections run in [the crew](crew.md), but a trunk's task and each tunnel's reader ran on the runtime's threads. So a request and its reply
each changed threads at both hosts. Those tasks have now joined the crew.

Three hosts at the peak, with lifetimes, for each write and its read. One run of 6 s each.

| | Threads that go to sleep | Writing system calls | µs |
|---|---|---|---|
| Direct | 3.1 to 3.4 | 3.6 to 3.9 | 470 to 499 |
| Relayed, before | 5.5 | 7.5 | 653 |
| Relayed, after | 3.6 | 6.4 | 613 |

A busy machine batches more and sleeps less, so it hides most of both the cost and the gain. What is left is four more messages, and 6% of a host's time in HTTP/2 and the tunnel, of which no function has over 0.5%.

## `SET` under load

[One conversation](one-conversation.md) made it about 5% slower, and the guess was that each turn asks its questions again. **It is the first look that costs.** In each of the dearest functions, most samples lie on two or three loads that miss the cache.
With 1,000 connections, a connection's state and its words are cold or on another core by the time of its reply.

| Change | Share of a host's time, before | After | Kept |
|---|---|---|---|
| Read the host's pulse with no lock, and listen for a pause through one flag | 1.5% | 0.6% | Yes |
| Listen for the session's end through one flag, in place of a queue of futures | 0.9% | Under 0.35% | Yes |
| Prefetch the whole connection and its runner at each turn | 2.3% | Over 2.1% | No |
| Prefetch a batch's words before they are freed | 1.3% | 1.4% | No |

So about 2 of the 5% are won back. The prefetches stalled as long as the loads had, probably on the page tables, since the enclave has no huge pages. Most of the rest is the price of keeping a request until its reply,
which is what lets another owner run it: freeing cold words, and filling those same cold blocks with the next request.

## Late scripts

200 connections that sent scripts flat out got `UNKNOWN` after 4 s. A script's 2 ms are on the clock, so on a busy host it is often late by chance. Its sandbox is then frozen, and the tenant's other scripts are late too.
They all queued for long work. **That queue passes its turn on once for each round of the tenant's tasks,** since the next holder is woken at the back of them. So it filled until few connections were left outside it.

A late script now takes the turn only if it is free, and otherwise tries again as short work, up to three times. One that really is long loses up to 6 ms more, but only while its tenant has other long work.

| 16,000 scripts of ten calls in the tests' build, three times in turn | Thousands a second | The longest wait, ms |
|---|---|---|
| Trying again with the turn, on keys in memory | 4.7, 4.5, 3.5 | 2,243, 1,753, 1,691 |
| Without it | 4.4, 4.5, 5.2 | 449, 406, 322 |
| With the turn, on random keys | 3.5, 3.1, 4.4 | 3,000 or more twice, 1,989 |
| Without it | 3.5, 3.5, 3.5 | 624, 497, 545 |

The wrong guess was that the changes of thread made the queue slow. So the first two tries still queued, and then ran as short work: those that had found no sandbox ready, and then all that were late. Neither ended the waits of seconds.
Their tests did turn up [B390](bugs/B390-sandboxes-died-of-freed-memory.md).

## Against Valkey

`scripts/bench command-rates`, one run of about 2 s, as a share of Valkey's rate with `appendfsync always`. The aim is half.

| `SET` | `RPUSH` | `LPOP` | `SADD` | `SPOP` | `XADD` | `ZADD` | `ZPOPMIN` |
|---|---|---|---|---|---|---|---|
| 1.08 | 0.86 | 1.34 | 1.20 | 0.88 | 0.84 | 0.44 | 0.50 |

In `commands-at-peak`, the medians of a push, a pop, `ZADD`, `XADD` and a script of ten calls were from 0.5 ms under `SET`'s to 0.1 over.

## Ten million members

`scripts/bench collection-sizes`, as a share of the rate with a thousand. The aim is half, and **two commands of sorted sets miss it.**

| `RPOPLPUSH` | `LINDEX` | `ZREVRANGE` of ten | `ZRANK` | `ZADD` of a random score |
|---|---|---|---|---|
| 0.77 | 1.00 | 0.63 | 0.34 | 0.14 |

[The counted tree](collections.md) then has about five levels in place of two. A new score rewrites two paths of 1 KB nodes, and each of their lower nodes is a lookup in the region's own tree, made while the tenant's lock is held. In a profile of
three million no function had over 6%, apart from sleeping. Making those lookups outside the lock might double the rate, which would still miss. Storing a change to a node in place of the node could do more, and is a new format. Neither was built. [A later profile](cost-of-collections.md) has the causes, and what else was tried.
