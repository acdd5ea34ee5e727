# Links that are ready before the first loss

**The ready links are [a patch](ready-links.patch), and not in the product.** With them, a write in the simulator's `clients_that_resume_hold_no_stop_up_and_have_no_reply_kept_back` waited over 150 ms, against 116 without. That has not been traced.
The other three changes below were kept.

## The problem

[Spreading](links-that-stayed-paced.md) met its aims once it had begun, but a fault's first second had a p99 of 60 to 130 ms. At 10,000 writes a second the p99 was 55 to 62, and riding seemed to do worse than not riding.
On [a fleet with jitter](where-the-time-goes.md#what-stands-in-the-way), a write waited 2.9 ms for its tick.

## The method

Each option had a switch in one release build, and ran as `scripts/bench CASE --dir /dev/shm` on 32 virtual cores. The cases at the peak ran three at once on 10 cores each, and the busy ones alone. No request failed.
**The runs lasted 3 to 5 s, so that the first second sets their p99. They do not compare with the aims,** which are for 60 s. Waits are in ms.
There were two series. In the second, other virtual machines took about one core on average from the second and third runs of each three.

## What was found

| Cause | The measurement | The change |
|---|---|---|
| Spare links were dialled only after two replicas had stalled, which takes four round trips more on links whose windows are cut | With no riding at all, `loss-busy` still had 82, and seconds of 99, 70, 72, 56 and 44. So riding was not the main cause | A busy committer whose ledger is far keeps its links ready |
| Cargo that crowded the links rested for 1 s, whatever the load did meanwhile | At the peak and 0.1%, each burst stopped riding for a second | It follows the cargo that is offered in a round trip, and has no timer |
| The pacer took jitter for a queue, since the least of eight delays is always above the least of thousands | In `jitter` a commit waited 4.1 and 4.3 ms for its tick | An eighth of a far path's delay is no queue |
| The rig's one thread also ran the receivers' TCP | With no loss at 10,000 a second, it had 0.6 cores on average, and a burst has three times the packets. 35% rode, against 88% without that limit | A thread for each link |

## What each part gains

| Part | Case | With it | Without |
|---|---|---|---|
| Ready links, with the two other changes | `loss-3`: p99 | 66, 74, 70 | 101, 90, 106 |
| Ready links alone, in the first series | `loss-1`: p99, one run each, in different rounds | 52 | 87 |
| Following the offered cargo, with ready links and the late majority below | `loss-0.1`: commits that rode, % | 99, 100, 99 | 94, 74, 80 |
| | Its p99 | 36.0, 37.4, 42.3 | 39.3, 37.2, 42.4 |
| | `loss-busy`: p99 | 60, 62, 47 | 61, 62, 59 |
| The allowance for jitter, alone | `jitter`: p50 | 44.0, 44.5 | 46.6, 46.4 |
| | Its p99 | 54.8, 55.5 | 62.8, 63.4 |
| | The mean wait for the tick | 1.9, 2.0 | 4.3, 4.1 |

**Ready links with the two other changes were timed only in `loss-3`, and those two were not timed together without them.** In the simulator, with 15 seeds, all three have 56 writes over 50 ms in the first second at 3%, where there were 85. At 1% they have 30 against 24, which is no gain.

At first, two of the simulator's stories were slow after a very narrow spell, with a p99 of 60 and 127. A ready link took the flooded one's place, though its probes had met the flood too.
The patch dials all links afresh after a flood. That came after the timing, so it may explain the worse figures of `narrow` below.

Ready links cost a replica what a lossy path did already: 32 links from each busy committer, or about 1,200 from 36 hosts, and a probe on each every 3 s.

## Spreading when a majority is late: built, and not taken

[This patch](ready-links-late-majority.patch) also spreads when most answers stay half a round trip overdue, which shows before any stall. Each cell is the p99 of three runs.

| Case | Before all of this | With the patch | The same, and nothing rides while spreading |
|---|---|---|---|
| `loss-0` | 35.6, 41.2, 35.7 | **44.3**, 41.1, 35.6 | |
| `loss-0.1` | 59, 71, 80 | 36, 37, 42 | |
| `loss-1` | 78, 73, 106 | 50, 37, 57 | |
| `loss-3` | 101, 90, 106 | 39, 58, 68 | |
| `loss-busy` | 96, 82, 88 | 60, 62, 47 | 51, 68, 58 |
| `narrow`, the worst second after the first | 82, 75, 79 | 88, 174, 110 | |

So with it, riding under loss does no worse than not riding. But one clean run on a quiet machine had seconds of 55 and 52, 2 s apart, and `jitter` had seconds of 80 and 87. An earlier form had seconds of 52 and 45 on a clean path.
The likely cause, which was not traced, is a false alarm: 2 s later the host goes back to one link, whose window of ten packets is a quarter of what riders need. Some of the patch's gain may come from such alarms too, during the warm-up.
Without ready links it gained nothing: `loss-1` had 73, 87 and 103.

**What to try next** is to go back to one link only when spreading keeps cargo back. A false alarm would then cost no waiting.

## Other options

[The switches](ready-links-switches.patch) are for `65e72a00`. Each figure is of one run, unless there are two.

| Option | Result | Why it was not taken |
|---|---|---|
| Always spread | `loss-1` 37.8, `loss-3` 38.6, `loss-0.1` 36.5. `loss-busy` had 42.2, with ticks at least 1 ms apart | A clean path had 36.6 against 36.0, and the fleet took 12% more processor time. Large riders would never ride |
| 32 ticks a round trip | `peak` 33.3 and 34.2, against 34.5 and 35.2. `loss-0` 35.7 against 36.0, and 35.6 with 64 | A host takes 11 to 17% more processor time, and on the fleet that is what turned stolen time into queues. Over real TCP it gains 0.3 ms. The witnesses' gap already bounds the tick, so a test of their room would add nothing |
| On a narrow path, leave the fullest of three links out of each question | The worst later second was 72, 81, 98 and 214, against 72, 99 and 120 | No gain showed |
| Never ride on a narrow path | The worst later second was 76 and 89 | It is the floor: a burst's bare anchors alone are over 5 Mbit/s |
| Ticks at least 1 ms apart while spreading | `loss-busy` 46 and 59, against 45 and 61 | No gain showed |

A witness's wait of up to 1 ms for the append under way was not changed or timed.

## What stands in the way

- **On a clean path at 10,000 writes a second, riding still does worse than not riding:** `loss-0-busy` had 59 and 67, against 41 and 45. Riders need 80 Mbit/s, and in one run the link's window was 573 packets, where a burst needs about 650.
- **One link whose window is cut goes unnoticed** until a second replica stalls, and cannot stand in meanwhile. With 16 ready links, that took `a_lost_packet_seldom_costs_a_round_trip` to 44 ms and 145 KiB, over its limits.
  Those do not hold for every seed: one of eight failed before these changes, and one of eight with them and the patch.

## Riding on a majority

The model of riding already covered [B2220's rule](bugs/B2220-one-slow-replica-stops-riding.md), since any witness there may hear any claim, or none. It now must reach a state in which only two witnesses have published a rider that no disk has.
It also refutes the shortcut that this rule makes tempting, a collection that takes cargo from one witness of its majority.
