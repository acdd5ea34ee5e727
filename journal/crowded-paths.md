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

## What is left

- **Writes that have been taken can wait for 10 s,** and a Redis client gets `UNKNOWN` after 4. A second of load is let in before a convoy shows, and the path may need ten for it. A window of bytes for each link would bound that.
- **The last row still fences.** It was not traced. Such a path is probably silent for seconds from its start, which is how a partition looks.
- **Uploads are in no convoy** (B3410). Each piece goes to whichever mirror has room first, so two equal mirrors take turns, and both fall behind. The writer should wait for a mirror that has no gap. That is not built.
- The slower of two mirrors may be compared afresh if its own line is over 15 s long.

## The options

| Option | Outcome |
|---|---|
| A longer limit than 5 s | Not built. It would slow every dead host's case, and bound no queue |
| **Count the 5 s from the convoy's last move** | Kept. A dead holder moves nothing, so its case is as quick as before |
| Refuse writes at once when the line is long | Not built. A stall of half a second looks the same, and today costs only a wait |
| Take one overdue heartbeat among commits for a crowded way back | It passed. But any pause makes one, so a noisy machine would never give a hung commit up |
| Take three in a row | It passed on one schedule, and fenced every tenant on the next |
| **Time a `Show`, which waits for no disk** | Kept. It measures the very queue that answers are in. An empty one is sent only when commits have gone unanswered for a whole check |
| Keep little unsent in the socket, so that answers pass commits | Not built. It would remove that queue, but the simulator's sockets have no such limit |
