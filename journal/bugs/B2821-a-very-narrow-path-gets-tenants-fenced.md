# B2821: a path that is too narrow for bare anchors can get tenants fenced

**Open.** Nothing is lost, and every answer is true. But a slow path should cost only waiting.

## Found by

The wide-area rig of `scripts/bench`, with real TCP, on a debug build and a loaded machine. Each of three hosts had 300 writes a second and as many reads.

## How it showed

Every link to the ledger was held to 0.4 Mbit/s for 8 s, with a queue of 300 ms and 0.1% loss. Just before, it had lost packets in bursts, and had been held to 2 Mbit/s.

| Build | Runs with fences | Their fences | Their failed requests |
|---|---|---|---|
| With [the allowance for jitter, and cargo that follows the load](../ready-links.md) | 2 of 7 | 2 and 14 | 269 and 444 |
| Without those | 1 of 6 | 6 | 338 |

So those changes are not the cause. With no loss and no earlier spell, one run of each build had no failure. In the simulator, 0.3 Mbit/s for 12 s had none either.

With the ledger 200 ms away, 0.5 Mbit/s and a queue of 1 s gave 2,213 failures in one run of five, and ended 17 generations as "the ledger is out of reach". Four runs without the changes had none, which is too few to tell the builds apart.

## Cause

Not traced. In the run whose logs were kept, one host took six tenants of another, with the cause `CutOffFromLedger`, though its own path was as narrow.
Probably TCP backed off on the owner's links for longer than the two and a half time-outs which that cause allows. Whether any anchor got through meanwhile is not known.
