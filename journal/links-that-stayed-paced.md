# Links that stayed paced

[Spreading over several links](path-to-the-witnesses.md) cost 10 ms of p99, even on a clean path. [B2020](bugs/B2020-a-clean-path-passes-for-a-lossy-one.md) has the causes.

## How they were found

A throwaway build logged each question's link, size and load, and each answer. With spreading forced on a clean path, a fifth of all messages were 5 to 10 ms late, and **every one of those had an idle link and
fitted its window**. So it was not the window. The delays came in steps of 5 ms, which is two packets at 1.2 windows in a round trip: Linux's pacing rate. But Reno does not pace.

A script on the same path then sent a few packets on a rested link, and waited for a byte. The kernel's default was BBR. The times are in ms.

| Packets | 1 | 2 | 3 | 4 | 6 | 9 |
|---|---|---|---|---|---|---|
| Reno chosen after `connect`, as the product did | 30.4 | 30.3 | 31.8 | 31.8 | 34.1 | 36.2 |
| Reno chosen before | 30.4 | 30.3 | 30.4 | 30.4 | 30.5 | 30.5 |

BBR turns pacing on when the connection opens, and nothing turns it off. `ss` says `reno` either way.

## What each part gains

`scripts/bench loss-0 --seconds 8 --dir /dev/shm`, with spreading forced. One run each of a release build, two fleets at once on 16 cores each of a quiet machine. Each cell is a write's p99 in ms. One link gave 35.1 to 35.8.

| | Paced | Unpaced |
|---|---|---|
| Whole ticks, and any rider | 62.1 | 50.5 |
| Ticks cut into questions of four packets, and riders that fit a link | 43.4 | **35.8** |

So both were needed, and spreading now costs a clean path no waiting. It costs bytes: 15.1 Mbit/s to a replica, against 12.0.

## Under loss

Each cell is a write's p99 in ms for three runs, with the disks in memory. The first six ran for 60 s, three at once on 10 or 12 cores each. The third runs had some stolen time. No request failed.
The build also had the slower ticks below, which act only once a queue of a round trip has stood. `narrow` ran without them.

| Case | p99 | Aim |
|---|---|---|
| No loss | 35.5, 35.6, 36.4 | 35, missed |
| 0.1% | 36.5, 36.2, 37.4 | 37, missed in one run |
| 1% | 35.9, 35.7, 37.2 | 42, met |
| 3% | 37.9, 36.6, 39.0 | 50, met |
| 1% in bursts | 37.7, 37.8, 38.3 | 60, met |
| 0.1%, one down | 37.5, 37.5, 37.9 | 40, met |
| 0.1%, 10,000 a second, alone for 20 s | 61.6, 54.7, 61.7 | 45, missed |
| 5 Mbit/s, the worst second after the first | 99, 82, 137 | 60, missed |

**The earlier tables ran for 10 s, so they do not compare directly.** A fault's first second has a p99 of 60 to 100, and that is now longer than it was, since a host waits for a second replica to stall.
In runs of 8 s the p99 was 41 at 0.1%, 58 at 1% and 69 at 3%. The later seconds fell from 44 to 36 at 0.1%, and were at 35 before too under heavy loss.

With syncs of 1 ms, one run each of 8 s on a clean path gave 37.6 and 38.2 with riders, and 39.2 with none. So riding is worth about 1.5 ms there, and it was kept under light loss.

## Other options

| Option | Result | Taken |
|---|---|---|
| Cargo that crowds the spread links rests for 1 s | In `loss-busy` the typical later second had 42 to 51, against 56 in one run without. At the peak and 0.1%, 83% ride where 99% did | Yes |
| [Three ticks a round trip on a narrow link](links-that-stayed-paced-slower-ticks.patch), so that a burst has fewer anchors | `narrow`'s worst later second was 118, 160 and 68, and its p50 rose by 6 ms | No |
| Ticks spaced by the last one's bytes over the link's rate | 136, against 99, in one run | No |
| 32 ticks a round trip for riders | 33.5 against 34.9 on a clean path, in one run of 10 s each. It doubles the witnesses' messages, and was not tried under loss or with many hosts | Not yet |

## What stands in the way

- **The clean path.** A majority answers in 31.0 ms, or 32.5 at the p99. The rest is mostly the wait for a tick of 1.9 ms.
- **A busy host is slow on this path with no loss at all:** 70 ms at 10,000 writes a second on one link, in one run, with 61% riding. With no cargo while spreading, its later seconds had 41 to 52. So riding does worse than not riding there.
  Whether the link's window, the budget or the rig's one thread is the cause was not traced.
- **A narrow path.** A burst's bare anchors alone queue for 25 to 45 ms at 5 Mbit/s. In the traced runs the seconds over 100 came with a spell of spreading, whose handshakes share the link.
- **Stolen time passes for a narrow path.** With 36 hosts on noisy machines and no loss, only 35 to 59% of commits rode.

## The simulator

Its Reno never takes back a rested link's window, which is why it missed the second cause. [With that added](links-that-stayed-paced-resting-windows.patch), two stories fail narrowly: a p99 of 61 against 60 at 5 Mbit/s, and one dial too many after pauses.

Of the stories that failed on other seeds, the slow ones after a very narrow spell fit [B2200](bugs/B2200-a-flooded-link-stayed-narrow.md). With the patch, 23 of 24 passed on two other sets of seeds.
The other fails without it too: with seed 110, a limit of 700 ms and 0.25 Mbit/s, requests fail. A trace of a neighbouring build showed links ceasing to count as backed up while a long message was still under way, which would end generations.
[A patch](links-that-stayed-paced-backed-up.patch) keeps that for a second. It is not the cure: see [B2460](bugs/B2460-a-probe-hid-a-backed-up-link.md).
