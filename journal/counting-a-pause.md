# What a failover's pause is made of

## The problem

On real processes, a killed owner cost clients of `keelbox connect` [356 to 397 ms](figures-0.9.0.md#failovers-and-upgrades), and a reload up to 302. Both aims are 250. A lost zone should cost 700, and had not been measured since the sessions.

All figures here are the simulator's, from the load of `checks/sim/src/roll.rs`. The ledger is 28 ms away, every other packet takes 1 ms, and an undisturbed write takes 40 to 45 ms. Cryptography and syncs cost nearly nothing, and a link has a window of 32 KiB.
So these count round trips, and say nothing of processor time.

## A killed owner

Three hosts have 133 tenants and 1,200 writes a second each. This is one seed, with the change below.

| Since the kill, ms | What has happened |
|---|---|
| 71 | The grace of 60 ms is over. The ledger has been asked about the owner, and the heads have been read, within it |
| 116 to 130 | All 133 fences are published |
| 151 to 209 | 26 of the 47 relayed clients that waited have their first reply |
| 232 to 268 | The other 21 have, in steps of a round trip |

The longest wait was 274 ms, and 295 on another seed. With 24 tenants and 300 writes a second on each host, it was 226, 221 and 201, and there was no such second group.

**One round trip is gone.** A client at the heir itself waited for the fence, and then for the ledger to confirm its login. But the ledger took that fence as the newest after the login had come, which is all that a confirmation says.
So the process counts the fences that it signs, and a login notes the count as it arrives. Two readings of the clock would have been simpler, but the host sets that. A restore's or a creation's fence confirms nothing, since it may have been published long before.
The first replies now come 35 ms after their fence, which is the write's own trip.

That shortens no failover's *longest* wait, which is a client's at some other host. Over 80 kills in `checks/sim/tests/stock.rs`, the mean of the longest waits was 316 ms before and 320 after, on a network that jitters.

**My wrong guess** was about the second group. A mirror that relays finds the heir by reading the head again and again, and I took it to need the ledger's history to check the new fence.
[A patch](claims-beside-the-poll.patch) let it take the head from the heir's own claim on its copy instead. That gained 3 ms for three clients, and was dropped.
The steps, and their absence with fewer tenants, suggest that the answers with the new heads fill the link's window, and that the confirmations wait behind them. That was not shown.
If so, the relay should go to the heir at its claim and have the witnesses confirm the login. That would cost about 30 ms where there are few tenants, and save up to 60 where there are many.

About 100 ms of the real figure is not round trips at all. 133 handshakes and 133 openings fall in the same moment there, and that has not been traced.

## A reload

With 24 tenants and 300 writes a second on each host, the p99 was 52 ms beside a median of 41, and the longest wait 185. By the code, that is four round trips: the drain, the read of the cargo, the fence and the write.

The cargo could be read beside the fence, since a fence inherits it and only the next anchor drops it. That would save one. It was not built: a boot opens its version with the cargo and only then fences, and the other order needs the model of riding.

## A lost zone

Six hosts have 20 tenants and 200 writes a second each. One host of each cell and one replica lose power together. These are the 27 clients that reach a lost owner through a host that lives, on one seed. None got an error.

| The lost replica | Median of their longest waits, ms | Longest |
|---|---|---|
| A follower | 555 | 662 |
| The leader | 837 | 889 |

The other tenants' writes took at most 60 ms. So the aim is met unless the zone has the leader. Then a new one leads after 112 ms, the takeovers begin at 673 to 685, and their fences are published by 734.
A new leader counts no silence from before the election, [nor for as long again after it](../docs/internals/ledger.md#what-a-leader-knows-of-hosts), and only then does the owner's 400 ms begin. That rule keeps an election from moving tenants, so it was left alone.

A client of the lost hosts themselves waits for its own time-out, unless it uses `keelbox connect`. The zone's repair and return were not counted, and are not yet paced as one event.
