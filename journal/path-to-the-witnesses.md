# The path to the witnesses, when it loses packets

## The problem

[A budget for cargo](narrow-links.md) stopped the collapses, but a write's p99 was still 48 to 74 ms at 0.1% loss and 110 at 1%, against 36. Never riding gave the same, so the rest was TCP's:

- A lost packet holds up a round trip's messages behind it. So a replica is late 16 times as often as it loses one, and two of three are soon late together.
- Reno's window is about 39 packets at 0.1% and 12 at 1%. Riders need 40 in a round trip, and 120 in a burst.

## What was built

[Witnesses](../docs/internals/witnesses.md#a-lossy-path) has the rules. The messages did not change. A repeat is the same bytes under another id, so level 8 needs no code of its own: it is the clean path.

- **A seam.** A carrier may lose, repeat, delay and reorder whole messages, and says only how much it would send at once. Losses are found above it, by overtaking, since no carrier knows of a lost answer.
- **One ballot for all copies** (`tally.rs`). The model `copies` calls it, and catches five planted bugs. The simulator has a carrier that does all that one may.
- **Nothing on a clean path.** Spare links begin with the first sign of loss. So a fault's first 150 ms are as before, which is the price of costing a clean fleet nothing.

## With real TCP, on a quiet machine

`scripts/bench CASE --seconds 10 --dir /dev/shm`, with release builds and switches. Two fleets ran at once on 16 cores each, and `loss-busy` alone. Each cell is the p99 in ms of three runs, with the fault's first second in it.
Other virtual machines took under 1% of the processor. No request failed, and no tenant was fenced.

**The design costs a clean path 6 to 11 ms** ([B2020](bugs/B2020-a-clean-path-passes-for-a-lossy-one.md)), which the simulator does not show.

In `3d696d3b`, every sign of loss brought repeats:

| Case | All of it | None of it | No repeats | One link, with repeats | Aim |
|---|---|---|---|---|---|
| No loss | 46.2, 41.5, 41.2 | 36.4, 35.4, 35.3 | | | 35, missed |
| 0.1% | 47.3, 49.9, 48.7 | 58.7, 54.2, 64.1 | 44.5, 46.5, 46.7 | 103, 83.8, 110 | 37, missed |
| 1% | 35.8, 42.7, 40.6 | 105, 110, 98.7 | 49.8, 58.8, 50.1 | 81.6, 111, 107 | 42, missed |
| 3% | 45.2, 47.5, 38.4 | | 55.5, 63.9, 62.9 | | 50, met |
| 1% in bursts | 41.0, 41.7, 42.0 | | | | 60, met |
| 0.1%, one down | 45.1, 44.3, 44.3 | | 53.6, 51.2, 60.0 | | 40, missed |
| 0.1%, 10,000 a second | 69.8, 66.7, 72.0 | | | | 45, missed |
| 5 Mbit/s | 425, 353, 386 | | | | |
| The same, in the worst second after the first | 323, 126, 133 | | | | 60, missed |

The last row is worse than the 72 to 80 of an earlier build, which was timed on another day. From 2 s after a fault the p99 was 44 to 58, or 70 to 77 at 10,000 a second, so the clean figure does not come back.

`584d25d2` repeats only under heavy loss, or with no replica to spare:

| Case | As it is | A stall raises no suspicion | Nothing rides under light loss |
|---|---|---|---|
| No loss | 46.8, 42.7, 45.1 | 35.5, 36.5, 36.0 | 40.8, 46.0, 43.8 |
| 0.1% | 44.6, 44.6, 45.4 | | 37.2, 35.5, 36.2 |
| 1% | 44.5, 46.0, 49.2 | | |

At 1% hardly anything rides, and most seconds after the first have a p99 of 35 or 36. At 0.1% nearly everything rides, and they have 44. So riding on several links is what costs.
The last column is one line in `take_cargo`. It was not taken, since it was timed only with the disks in memory, where a write loses little by not riding.

## With real TCP, on a starved machine

`scripts/bench CASE --seconds 15 --dir /dev/shm`, release build, four fleets at once on 8 cores each, three runs. **The processor was short**: other virtual machines took 7 to 15% of it, and the p99 with no loss was 60 to 68,
not 36. So these figures show neither that an aim is met nor by how much it is missed. The two tables ran in turn, and only the first had `loss-busy` beside it. No request failed, and no tenant was fenced.
In that build every sign of loss brought repeats. Waits are in ms.

| Case | p99 | Aim | p50 | p99 afterwards | Mbit/s to a replica | Riders, % |
|---|---|---|---|---|---|---|
| No loss | 68, 60, 63 | 35 | 43 to 45 | 58 to 77 | 9 to 16 | 34 to 76 |
| 0.1% | 65, 60, 63 | 37 | 42 to 44 | 55 to 73 | 11 to 17 | 42 to 75 |
| 1% | 66, 56, 57 | 42 | 38 to 42 | 60 to 72 | 4.5 to 6.5 | 1 to 8 |
| 3% | 60, 49, 52 | 50 | 36 to 38 | 56 to 66 | 5.4 | Under 1 |
| 1% in bursts | 67, 51, 60 | 60 | 38 to 42 | 61 to 70 | 5 to 7 | 3 to 16 |
| 0.1%, one down | 68, 60, 65 | 40 | 42 to 45 | 59 to 72 | 16 to 19 | 71 to 78 |
| 0.1%, 10,000 a second | 132, 116, 123 | 45 | 63 to 69 | 111 to 138 | 8 to 9 | Under 1 |
| 5 Mbit/s, the worst second after the first | 94, 98, 90 | 60 | 41 to 45 | 58 to 62 | 3 | 6 to 7 |

| Option | p99 | p50 | Mbit/s |
|---|---|---|---|
| One link, 0.1% | 82, 78, 70 | 36 to 38 | 7 |
| One link, 1% | 114, 105, 106 | 40 to 42 | 3 |
| No repeats, 0.1% | 58, 60, 56 | 38 to 40 | 12 to 13 |
| No repeats, 1% | 48, 46, 45 | 35 to 37 | 3.5 |
| No repeats, 3% | 56, 68, 57 | 36 to 37 | 3.3 |
| No repeats, 0.1%, one down | 60, 59, 60 | 36 to 38 | 14 |
| At most 8 links, 1% | 49, 54, 48 | 36 to 38 | 5 |
| No slow start in the estimate, 0.1% | 63, 62, 59 | 43 to 45 | 16 to 19 |

Several links halve the p99 at 1%. Repeats gained only at 3%, and elsewhere cost a short processor several ms. The bytes with no loss suggest that its stalls passed for loss, so that repeats were sent on a clean path.
So questions are now repeated only under heavy loss, or with no replica to spare ([below](#with-the-simulators-clock-put-right)).

## What each part gains, in the simulator

One host at the peak, 60 tenants, one seed, 8 s after the fault's first second. Its clean p99 is 40 or 41, and 44 if nothing rides. Its disks space ticks about 5 ms apart, so it needs fewer links than a real host.
Every sign of loss brought repeats here too. Each cell is the p99 in ms, and then the p99 from 2 s after the fault. [The patch](path-to-the-witnesses-switches.patch) has the switches, for `9a120c1a`.

| Option | 0.1% | 1% | 3% |
|---|---|---|---|
| **All of it** | 41; 40 | 45; 40 | 49; 40 |
| One link, as before | 48; 45 | 91; 47 | 154; 47 |
| No repeats | 41; 40 | 45; 40 | 65; 40 |
| At most 8 links | 41; 40 | 45; 40 | 52; 40 |
| A rider brings only its own parcel | 41; 40 | 46; 40 | 48; 40 |
| Cargo goes on under heavy loss | 41; 40 | 49; 41 | 52; 41 |
| Links that were cut are kept | 41; 40 | 46; 48 | 50; 46 |
| A window's estimate ignores slow start | 45; 40 | 46; 43 | 49; 43 |

So the links gain most. With three replicas up, repeats gain only at 3%, and they double the bytes: 2,120 B/ms against 1,100 at 0.1%, and 470 against 260 at 1%. Whole cargo showed no gain here. It stays because
a witness that misses one parcel declines a busy tenant's riders until that tenant pauses.

After a cap of 5, 15 or 25 Mbit/s the p99 was 46. With windows that lapse it was 40 or 41 in three of five runs, and 46 in two, whose first burst came before the lapse.
Loss of 1% and 3% among the replicas and among the mirrors failed nothing and moved no leader, so those links were left as they are. That was tried only in the simulator.

## With the simulator's clock put right

The figures above have [a fault of the simulator's](bugs/B2130-the-simulator-timed-a-path-as-too-short.md) in them. Without it, the clean p99 is 37, and clean traffic about 1,200 B/ms. One seed, at 0.1% loss:

| Repeats | p99 | Longest | Backlog, KiB | B/ms |
|---|---|---|---|---|
| At every sign of loss | 37 | 43 | 211 | 3,600 |
| **Only under heavy loss, or with no replica to spare** | 37 | 71 | 111 | 1,721 |

The second has a p99 of 43 at 1%, 45 at 3%, and 39 at 0.1% with one replica down. Its cost is that a write now and then waits a second round trip.

The tests' limits do not hold for every seed. With three other sets of seeds, 5 of 30 stories failed. One had a p99 of 51 and a backlog of 229 KiB at 0.1%, and one a backlog of 133 KiB on a narrow link.
Two had a p99 of 64 and 103 from 2 s after a very narrow spell, and one never waited long enough to test its stall. No request failed in them, up to where each ended.

## What failed

- **Two repeats under heavy loss.** 47 at 1% and 70 at 3%, against 46 and 68 with one. Room was short in bursts, which is when writes were late.
- **Every repeat in the same write as the next question.** It saves the replica a message, but at 3% a window is two or three packets, and the pair waited a round trip for it: 68, against 51 once they may part. They still travel together where both fit.
- **Splitting questions to the window's size.** No figure changed at the peak. It was not tried at 10,000 writes a second.
- **Counting every overtaken question as a loss.** One that overflows a window is overtaken too, so the host went on seeing heavy loss on a clean path. Only a first copy that had ample room counts now.
- **Ending repeats after 512 questions.** That was 2.5 s in the simulator, whose ticks are longer than was assumed.

## Wrong guesses

- That the repeats were the main thing. With two of three answers needed, keeping one loss from delaying 16 messages does nearly all the work.
- That the simulator's Reno was Linux's. It widened a window only when a packet had to wait, where Linux does when one is exactly full, and it kept fractions. Both were changed, which also took the old path from 104 to 91 at 1%.

## What it costs

By arithmetic, and not measured with 36 hosts. A clean or idle group has one link to each replica, as before. Under loss a replica that hears 36 hosts has up to 1,152 links for each of their committers, and with repeats twice the bytes and up to twice the messages, for which it asks a longer gap.
Dialling a cut link afresh costs a handshake for each loss, about two a second for a host at 0.1%, and none while losses come quicker than one in ten round trips. Many links take more of a congested path than one would, so it is the budget that yields to a queue.
