# A crowded path between holders

## The problem

With every node alive, a saturated network ended generations. [B3331](bugs/B3331-a-crowded-path-ended-generations.md) has the causes.

## What it gave

The simulator has one cell with 120 tenants, and 1,200 writes a second on each host. Its paths between hosts are bad for 12 to 15 s. Each figure is one seed's.

| The path | Fences, and writes in doubt: before | With the convoy on the way out | And on the way back |
|---|---|---|---|
| 300 KB/s | 0, 0 | 0, 0 | Not run |
| 5% loss, and a round trip of 100 ms | 77, 0 | 0, 0 | 0, 0 |
| A round trip of 1.4 s | 120, 557 | 0, 0 | Not run |
| 60 KB/s | 240, 3,222 | 240, 6,969 | **0, 0** |
| 15% loss, and a round trip of 200 ms | 240, 593 | 120, 254 | Not run |

Writes were calm again 5 s after the path was mended. Silences of 0.6, 1.4 and 3.3 s in turn cost 24 dials before, and none with placement's patience.

## A window for each link

The convoy let a second of load in, which such a path needs ten for. So each link now keeps its unanswered commits to what it carries in 1.25 s, once a `Show` has found the path slow. Other writes wait unapplied, and are refused once they could not be answered in time.
With that alone the table's last row fenced nobody, but the longest write still took 11.8 s. Two more causes were found:

- Writes that wait for their tenant's last commit were not counted, so the same room was given out at every tick. They are counted now.
- [Heads filled the link](bugs/B3540-heads-filled-a-slow-link.md).

The longest write then took 3.9 s at 60 KB/s and at 5% loss, 6.9 s with a round trip of 1.4 s, and 9.3 s at 15% loss.

These are real processes on real TCP, with [the trunks' rig](crowded-trunks-rig.patch). Three hosts have 500 writes a second each, and as many reads, from clients that do not await their replies. The path is bad for 12 s of 20.
Each cell is one run on a busy machine. The first build is a release one, and the others are debug builds.

| The path | Before: fences, `FENCED`, `UNKNOWN` | With the window | With all three |
|---|---|---|---|
| 60 KB/s | 0, 3,365, 4,734 | 0, 713, 6,377; and 14, 1,330, 5,197 | 0, 0, 5,384 |
| 200 KB/s | Not run | Not run | 0, 0, 2,750 |
| 30% loss | 80, 2,076, 4,760 | 5, 838, 7,108; and 0, 2,342, 6,016 | 0, 1,054, 5,546 |
| 15% loss | Not run | 0, 0, 0 | Not run |

No request failed later than 2 s after the path was mended.

## What is left

- **Redis clients that do not await their replies still get `UNKNOWN` on such a path** ([B3541](bugs/B3541-a-narrow-path-leaves-pipelined-writes-in-doubt.md)), as often as before.
- A path that is merely long, with a round trip of 1.4 s, now has most of its writes refused.
- Uploads were in no convoy, until [B3410](bugs/B3410-a-long-upload-outruns-both-mirrors.md)'s fix.
- The slower of two mirrors may be compared afresh if its own line is over 15 s long.

## The options

| Option | Outcome |
|---|---|
| A longer limit than 5 s | Not built. It would slow every dead host's case, and bound no queue |
| **Count the 5 s from the convoy's last move** | Kept. A dead holder moves nothing, so its case is as quick as before |
| **A window of bytes for each link** | Kept. It holds writes back, and refuses them only once late answers have kept coming for 0.25 s |
| Refuse writes at once when the line is long | Not built. A stall of half a second looks the same, and today costs only a wait |
| Take one overdue heartbeat among commits for a crowded way back | It passed. But any pause makes one, so a noisy machine would never give a hung commit up |
| Take three in a row | It passed on one schedule, and fenced every tenant on the next |
| **Time a `Show`, which waits for no disk** | Kept. It measures the very queue that answers are in. An empty one is sent only when commits have gone unanswered for a whole check |
| Keep little unsent in the socket, so that answers pass commits | Not built. It would remove that queue, but the simulator's sockets have no such limit |
