# One link for each pair of hosts

## The problem

On separate machines, 6.3 ms of a mean write went to becoming durable, and each packet and wake-up was dear. A bare skeleton of the write
path sent half as many packets when three hosts mirrored one another over shared links. In the product, a pair of hosts had six links: commits,
heartbeats and seen heads, each in both directions. So every answer was a message of its own, even with commits queued for the same host.

## What was built

`a1307c6` carries commits and answers both ways on one link. `8062a06` moves the heartbeats and the seen heads onto it, and the heartbeat
replaces the link's pings. Three hosts now keep 3 such links where they kept 18. [The protocol](../docs/internals/protocol.md#pair) and
[the rules for sending](../docs/internals/mirrors.md#when-a-link-sends) are in the manual.

## Which link a pair keeps

These were settled by argument. Only the last was built.

| Option | Why not |
|---|---|
| Only the lesser name dials | The other cannot ask for a link, and learns nothing from a refused dial, which is failover's quickest evidence |
| Use any link that the host has dialled in | A clone has the same name and may claim the same address. Commits would reach one process and bulk bytes another |
| Start on two links, and move to one | Tickets end with their link, so every tenant would be compared a second time at each boot |
| **Always dial, learn the process, and join a link that it already has** | Chosen. It costs a handshake that is thrown away, as many as before |

## The gap between messages

An answer goes at once, and takes the queued commits along. The question is how long commits wait for such a ride.

**Every figure here is from a busy machine**, in single runs of 6 s, with three hosts at 1,200 writes/s each and their data in memory. A packet
is a TCP segment between two hosts, bare acknowledgements included. The counts had been expected to hold on a busy machine, and they do not: a starved
process makes larger batches. With the machine at its worst, the old build sent 0.7 packets a write. So compare only within a row, whose runs were side by side.

| Syncs take | Packets a write, before | After | Context switches a write | System calls a write |
|---|---|---|---|---|
| No time; the gap half the answer's time | 3.12 | 3.51 | 12.7, then 11.8 | 56, then 52 |
| 2 ms; likewise | 2.03 | 1.90 | 10.4, then 10.0 | 39, then 37 |
| 2 ms; the gap the whole of it, with heartbeats and heads riding (kept) | 1.57 | 0.82 | 5.1, then 4.8 | 23, then 18 |

The first row was the surprise: sharing a link saves nothing by itself. Where an answer takes 0.6 ms, nothing is queued when it leaves. And
Linux then sent 0.6 bare acknowledgements a write, against 0.05 on links where each message was answered by exactly one. The saving comes from the gap.
Sharing makes the gap cheaper, since half the messages that carry commits had to go anyway.

| Rule, with 2 ms syncs, in runs one after another | Packets a write | Outcome |
|---|---|---|
| Half the measured time to answer | 1.90 | It misses the aim of 1.2 |
| **The measured time, at most 4 ms** | 1.12, when the limit was 8 ms | Kept. The mean wait to be durable was 4.3 ms, against 3.5 for half |
| Twice that | 0.40 | The wait was 6.6 ms |
| A fixed 2 ms, even with no answer owed | 1.12 | It also gives 1.24 with instant syncs, but makes a quick network wait, and is fitted to one fleet |
| A fixed 3 ms, likewise | 0.72 | The same |

So with a quick disk and network the kept rule sends about 3 packets a write, and not 1.2. That is deliberate: packets are cheap there, and the wait is what shows.

## One mirror at once, and the other lazily

In a trial, a commit went at once only to the next host round the cell. The other mirror got it, and answered it, on a ride within 10 ms. Both got it
at once if the first mirror or the owner's log was 8 ms late. With instant syncs it sent 1.08 packets a write against 2.18, side by side. With 2 ms syncs it sent 0.72, beside
1.57 for half the gap and 1.24 for a fixed 2 ms.

It was not kept. A write no longer takes the quicker of two answers, which is what shortens the tail, and a disk that turns slow delays the writes
of the next 8 ms. The gap already brings the packets under the aim wherever answers are slow. [An earlier trial](mirror-shipping.md#both-mirrors-at-once-or-one-at-once-and-one-lazily)
came to the same end. It has not been timed on separate machines.

## Hand-offs

A link had a task at the owner and another at the mirror, with a queue and a channel between their parts. Now one task reads the link, feeds the log,
and writes the answer with the queued commits. Whoever holds something that is due can write it to the socket without waking that task, and can set the task's timer.

In a trial the committer wrote its commits to the sockets itself, in place of waking the links' tasks. Side by side, with 2 ms syncs, a write took 4.82 context
switches against 4.95, and 18.4 system calls against 18.5, which is within the noise. On a busy link most commits leave with an answer, from the link's task.

Polling the links inside the committer's own task was not built. It would put all of a mirror's decryption on the committer's core, which is already the limit at high rates.

## What went wrong

- **A heartbeat can wait behind commits** in a socket's buffer, which it could not on a link of its own. So commits that arrive while a heartbeat is
  overdue count as a repeat of the last one, and a message holds about 1 MiB of commits at most, with answers and heartbeats ahead of them.
- **A clone on its host's disk sometimes booted twice.** The new timing showed it in a simulated story. The predecessor removed a dead segment after the clone had
  looked at it, and the clone's comparison took that for a fault. `f3b8374` compares only the segments that the version needs.
