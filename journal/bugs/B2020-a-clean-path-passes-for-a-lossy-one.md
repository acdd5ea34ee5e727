# B2020: a clean path passes for a lossy one, and writes wait longer

**Fixed.**

## Found by

The model that timed [the path to the witnesses](../path-to-the-witnesses.md) with real TCP on a quiet machine.

## How it showed

`scripts/bench loss-0 --seconds 10 --dir /dev/shm` loses no packet. Its p99 was 46.8, 42.7 and 45.1 ms with `584d25d2`, and 35.9, 35.6 and 35.4 with 0.8.0.
`peak`, whose delay comes from a relay and not from a wide-area path, did not show it. Nor did the simulator.
On 36 busy machines with no loss, a third of the commits rode at most, and each replica took about 100 new links a second.

## Cause

There were four, and [the trace](../links-that-stayed-paced.md) tells them apart.

1. **Every dialled link was paced.** A socket chose Reno only once it was connected. Where the kernel's default is BBR, it had begun with that, and Linux then goes on pacing it, at about twice its window in a round trip.
   That costs a wide window nothing. On a spare link's ten packets it held a message of three packets or more for 5 to 10 ms.
2. **A tick could be larger than a link's window.** A burst's ticks have up to 15 packets. The host believed that its spare links' windows had grown, but Linux takes that back after a rest of 50 ms.
3. **Late or reordered answers passed for lost packets.** So the first two kept the host spreading for ever, and so did any pause of a host or a replica.
4. **One replica's stall of three quarters of a round trip began it all.** TCP's slow start can make one.

## Fix

A socket chooses Reno before it connects. A host counts on ten packets at most, and cuts its ticks to fit. An overtaken question shows a loss only if its answer stays missing. Stalls count only if they are a whole
round trip long, and leave no steady majority.

## Test

`loss-0` and `loss-0.1` for the pacing, which only a real kernel has. `narrow_paths.rs` in the simulator for the rest.
