# A jammed path to the ledger

## The problem

At the peak, 0.5 Mbit/s to each replica for three hosts fenced most or all tenants ([B2821](bugs/B2821-a-very-narrow-path-gets-tenants-fenced.md)). The sockets' queues showed why.

| After the path narrowed | One host's queues |
|---|---|
| 0.2 s | 72 to 77 kB for each witness. That is 50 ms of riders, sent before any answer was late |
| 0.5 s | 125 kB more for the leader, since every late call went there too |
| 1 to 2 s | 45 to 49 kB for each new leader, as the hosts called the last one out of reach |
| 4 to 5 s | Links are hung up, and the kernel goes on sending what they held. Each new link has no budget, and is flooded again |
| 5 s | Every generation ends, and the boots join the queue |

[The budget](narrow-links.md) needs a run of answers from each link. TCP starved some links for seconds, so they gave none. Each cure for silence then added to the load.

## What was built

[The write path](../docs/internals/write-path.md#a-narrow-path) has the rules. One judgement of a group's links together, the jam, switches those cures off.

Real TCP, 399 tenants, 3,600 writes a second and as many reads, and a cap for 17 s. The machine was three to seven times oversubscribed. The first row is a release build, and the others are debug builds. Each run is listed.

| Build | Mbit/s | Tenants fenced | `UNKNOWN` | `TRYAGAIN` |
|---|---|---|---|---|
| Before | 0.5 | 266; 399 | 35,036; 30,829 | 58,153; 59,111 |
| The jam, and a window for the leader | 0.5 | 0 | 4,539 | 3,461 |
| And refusals, with spare links closed once idle | 0.5 | 0; 121 | 2,463; 10,640 | 15,043; 28,118 |
| | 0.2 | 388; 0; 133 | 14,808; 12,074; 14,670 | 94,544; 75,786; 61,128 |
| And 5 s of grace, with spare links closed at once | 0.5 | 0; 0 | 2,752; 6,150 | 16,892; 12,226 |
| | 0.2 | 0; 0 | 16,196; 7,130 | 66,958; 71,841 |
| The same, with no refusals | 0.5 | 0 | 5,312 | 742 |
| | 0.2 | 0 | 30,347 | 25,954 |

In the last four rows no request failed from the second second after the cap was lifted.
Refusals halve `UNKNOWN` at 0.2 Mbit/s, or better. At 0.5 they gain little, and turn away writes that would have been answered in 3 to 4 s.

In the simulator at 0.06 Mbit/s, the jam and the window each suffice alone, and with neither every tenant is fenced. The window cuts the largest backlog from 151 to 59 kB. Refusals do not shorten the longest wait there.
Its paths charge nothing for a resent packet, so no link is starved as a real one is.

## Wrong guesses

- **That the jam's end could be taken at its word.** Calls that had waited through it were over 5 s old, so generations ended just as the path widened. The 5 s now count from when it was last backed up.
- **That spare links could be left to drain.** Each had backed off for many seconds, and its witness got no other question meanwhile.
- **That writes should be held, as they are for a slow disk.** One that is held for 2 s has only 2 s left for the ledger. They are refused at once. Holding was not tried.

## What stands in the way

The first flood takes 4 to 5 s to drain at 0.5 Mbit/s, and a front end gives `UNKNOWN` after 4. So the writes of the first second or two get it, though they are then published.
Only dropping those bytes would help: reset the link, and send bare anchors on a new one. By estimate that takes 2.5 to 4 s, with a handshake on a path that loses packets. It was not built.
The pace of a link also varies severalfold from one answer to the next, so some later writes are taken that should have been refused.
