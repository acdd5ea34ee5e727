# B2821: a path that is too narrow for bare anchors can get tenants fenced

**Fixed in part.** No tenant is fenced. Some writes still get `UNKNOWN`, most of them as the path narrows.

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

A model, recording clients under faults, then showed it every time. At the peak, 0.5 Mbit/s to each replica for three hosts fenced 266 of 399 tenants, and failed 95,605 requests.

## Cause

The links were flooded before any answer was late, and then gave too few answers to be judged backed up. So every call went to the leader too, the lead was handed round, links were dialled afresh and flooded again, and after 5 s the generations ended.

## Fix

A host judges a group's links together, and tells a **jammed** path from a dead one. In a jam it does none of those things, and refuses at once the writes that would wait too long. [The journal](../jammed-paths.md) has the figures, and what is left.

## Test

`a_path_that_is_jammed_at_once_costs_only_waiting_and_no_election` and the three after it, in `checks/sim/tests/narrow_paths.rs`. `no_write_that_is_taken_on_a_swamped_path_waits_too_long` is expected to fail.

## Cost

If a jammed path then goes dead, its host's generations end up to 8 s later, unless its mirrors have taken them. A mirror with no load of its own sees no jam, and may take tenants from an owner whose path is no worse. On a path that only just carries the load, some writes are refused that would have been answered in 3 to 4 s.
