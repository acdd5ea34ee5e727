# A budget for cargo

## The problem

Every figure before this came from a relay that delays bytes above TCP. With real TCP over 30 ms, one lost packet in a thousand took a write's p99 from 39 ms to between 258 and 622,
and one in a hundred stopped writes. Riders need 12 Mbit/s to each replica. Reno carries about 15 at 0.1% and 5 at 1%. Riding stopped only when most witnesses had been silent for over 100 ms, and a narrow link
is never silent: the time-out follows its queue. So the queue grew to 5 s, generations ended, and the boots joined the queue.

Riding gains a write about 3 ms. A byte too many costs it any number. That decided most of what follows.

## What was built

[The write path](../docs/internals/write-path.md#a-narrow-path) has the rules. `ledger-client/src/budget/` judges each link by its answers. The kernel's own window (`TCP_INFO`) was not tried:
an enclave behind a stream proxy does not have it, and it does not show a cap.

Anchors are held in the pipe, and not by slowing the tick. The tick is the whole host's, so one dead group would stop the others. No safety rule changes: the witnesses' model already lets a host send any anchor to any
replica at any moment, and lets it stand for those before it.

## With real TCP

`scripts/bench CASE --seconds 15 --dir /dev/shm`, `quick` builds, 32 cores, four or five cases at a time. 0.8.0 and `2aa62b9e` ran in turn, three times each. Other virtual machines took much of the processor
in 0.8.0's first two runs and the new build's first, and a little in its second. Only the third runs are a fair pair. Each cell has the runs in order. Waits are in ms.

| Case | 0.8.0's p99 | Its failed requests | Its fences | New p99 | New p99 afterwards | Mbit/s, third runs | Aim of the later redesign |
|---|---|---|---|---|---|---|---|
| No loss | 80, 59, 39.3 | 0 | 0 | 98, 70, 40.1 | 83, 38, 36 | 11.9, 11.7 | 35 |
| 0.1% | 622, 379, 258 | 0 | 0 | 92, 67, 50 | 94, 44, 44 | 11.5, 5.7 | 37 |
| 1% | 4,456, 4,379, 4,383 | 1,632, 3,476, 703 | 50, 102, 38 | 129, 112, 85 | 89, 45, 45 | 7.2, 2.8 | 42 |
| 3% | 4,571, 4,563, 4,555 | 4,231, 16,421, 10,516 | 103, 279, 264 | 372, 213, 267 | 67, 44, 45 | 5.3, 2.1 | 50 |
| 1% in bursts | 1,197, 424, 641 | 0 | 0 | 152, 63, 64 | 72, 44, 44 | 11.3, 4.6 | 60 |
| 0.1%, one down | 579, 391, 497 | 0 | 0 | 99, 74, 77 | 91, 45, 45 | 11.2, 6.3 | 40 |
| 0.1%, 10,000 a second | 4,102, 4,231, 3,922 | 0, 650, 0 | 0, 2, 0 | 160, 116, 109 | 62, 51, 57 | 32.9, 15.4 | 45 |
| 5 Mbit/s for 5 s | 3,338, 3,183, 3,072 | 0 | 0 | 94, 85, 112 | 116, 41, 41 | 5.0, 2.9 | 60 after the first second: it was 103, 83, 75 |
| 1 Mbit/s for 10 s | 9,257, 7,746, 6,869 | 63,942, 51,587, 59,717 | 399, 493, 394 | 664, 1,316, 1,094 | 76, 44, 44 | 1.0, 0.9 | |
| Jitter of 2.5 ms each way | 97, 75, 65 | 0 | 0 | 138, 57, 57 | 66, 41, 40 | 10.7, 2.5 | |
| `small-hosts`, with no such path | 105, 80, 42 | 0 | 0 | 85, 45, 50 | | | |

The new build failed no request and fenced no tenant. After a fault 0.8.0's p99 was 75 to 3,000 in its quiet run. The new one's is 41 to 57, which is not the clean 36.
On a starved machine the budget takes the processor's queue for the path's: with no loss, 3%, 79% and 99% of commits rode in the three runs.

### The clean path, and never riding

Three quiet runs of 12 s, with the options side by side. The p99 is in ms.

| Case | `2aa62b9e` | With no budget | Never riding | `d862b2f4` |
|---|---|---|---|---|
| No loss | 38.2, 38.9, 38.5 | 35.9, 36.0, 35.8 | | 36.2, 35.6, 35.4 |
| 0.1% | 44.5, 48.4, 46.1 | | 42.8, 40.8, 43.2 | 59, 74, 48 |
| 1% | | | | 144, 105, 94 |
| 5 Mbit/s for 5 s | | | | 325, 308, 353; after the first second 73, 80, 72 |
| `small-hosts`, 6 s | 47.4, 43.2, 44.8 | 43.5, 45.0, 42.8 | | |

The budget first cost a clean path 2.5 ms. The likely cause was that TCP's slow start made a queue stand, so that every link had a window from its first load on. `d862b2f4` makes a link's first queue stand for three
round trips, which removed that cost. The price is paid when a fault begins, since the link is flooded for longer, and such short runs weigh that heavily. So riding is still worse than never riding at 0.1%.

## What each part gains

These are from the simulator, whose paths now have Reno's window: one host at the peak, 60 tenants, one seed, 8 to 30 s. Its clean p99 is 40, and 44 if nothing rides. They were taken as the design grew, so compare
within a row. [The patch](narrow-links-options.patch) adds switches for most of them, and the experiment, to `2aa62b9e`.

| Part, and what it is compared with | Path | p99 with it | p99 without |
|---|---|---|---|
| The whole budget, against none | 0.1%; 1%; 5 Mbit/s | 47; 88; 55 | 159; 2,958; 3,853 |
| The same, against never riding | 0.1%; 1%; 3%; 5 Mbit/s; 15 Mbit/s | 48; 105; 199; 53; 49 | 48; 116; 227; 51; 46 |
| Any narrow link stops cargo, against a majority's | 0.1%; 1% | 48; 91 | 60; 114 |
| A rest of 1 s, against none | 0.1%; 1% | 48; 91 | 57; 90 |
| Leaving out a link that is overdue | 0.1%; 1% | 48; 91 | 48; 135 |
| Only each tenant's newest anchor | 1 Mbit/s; 0.3 | 794; 5,414 | 3,550; every tenant fenced |
| Sparing the leader while backed up | 1 Mbit/s | 794 | 953 |
| No gap for a queue while the window bounds it | 15 Mbit/s | 49 | 55 |
| The probe in a TLS record of its own, and backed up at two round trips | 1 Mbit/s; 0.3 | 409; 1,418 | 955; 5,390 |
| Ticks an eighth of a round trip apart | 0.1%; 1% | 48; 91 | The same: the simulator's disks already space them. A quarter gave 49; 113 |

So on a capped link riding still costs 2 or 3 ms of p99 against never riding, which is the price of finding out that the cap has gone. The stop on overdue answers was not timed by itself.

## What failed

- **Growing the window by a round's mean queue, and shrinking it above twice the slack.** It matched never riding, because it never rode again, even on a clean path.
- **A standing queue of an eighth of a round trip.** The same. The simulator's clean path shows 4 ms.
- **Pacing cargo within the window.** At 15 Mbit/s the p99 went from 55 to between 58 and 60. The guess was that bursts filled the window too quickly. The cause was the older gap of twice the queue: longer
  ticks make longer messages, whose own time on the wire counts as a queue, which keeps the ticks long.
- **A probe in the same write as its question.** It was to measure the bare path, and measured 300 ms, since TLS releases nothing of a record until all has come. The path then seemed long and not narrow,
  was flooded again, and one seed fenced every tenant.
- **Backed up at one round trip.** One message at a time keeps itself going once anchors take half the link: each wait fills the next message. At two round trips that takes two thirds.
- **Halving the window while it could still rise.** The draining queue's last answers raised it again at once.

## For the redesign of the path

- What is left at 1% and 3% is TCP's: never riding gives the same. Its window counts short packets as whole ones, both ways, and grows only while it is full, so a threefold burst always waits.
- The budget needs only each message's size, delay and time at the replica. Over datagrams it must also be told of a message that is lost for good, or those bytes stay unanswered.
- A ballot counts answers to one question, and takes its time from when that was asked. An anchor that is sent again must get a new question, or keep the first one's time. A confirmation must never share a
  ballot that was asked before its read arrived. The witnesses' model counts answers of any age for anchors, but has no questions' ids and no readings, so it does not check these yet.
- A link that is left out, or has lost a message, needs all the cargo since the word. Today any change of the audience sends that to every link.
