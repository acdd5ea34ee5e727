# Repairs take turns, and yield to clients

## The problem

A lost zone's repair failed 160 times as many requests as its loss ([B3045](bugs/B3045-a-repair-takes-no-account-of-clients.md)).
The planner priced a copy by its bytes alone, so nearly empty tenants were free: each host began 160 fences a second, and all hosts at the same moment.
A copy has two other costs. Its fences pause the tenant. And each later commit goes to one more host, which no pace undoes.

## The design

`planner/budget.rs` gives each job that could wait a turn, whose length follows how busy the host is and how long its clients wait. [The manual](../docs/internals/failover.md#repairs-yield-to-clients) has the table.
The wait for a host that is away was already a share of the time that copying would take. That time now counts the turns, so a pressed host waits 60 s in place of 20.

## What it gave

Six hosts in three zones on one busy machine, 798 tenants, 800 writes a second on each host with as many reads, and clients that leave a host after 1 s.
After the loss each survivor was capped at 1.15 times the processor time that it was then using. Each figure is one run, before the queue's signal was added. The loss itself failed 260 to 550 requests in each.

| The fault | Failures after the loss: before | With turns | Changes of holders: before | With turns |
|---|---|---|---|---|
| The zone is away for 30 s | 27,163 | **0** | 2,808 | 530 |
| For 50 s, in which the repair ends | 5,960 | **0** | 2,926 | 1,662 |
| For 35 s, and a second host of one cell is killed 3 s into the repair | 9,001, in both cells | 1,766, all but 103 of that cell's clients | 2,591 | 1,072 |

The parts were not timed one by one. In the planner's model, with 30 hosts, a zone that returned in mid-repair cost 214 needless copies before [the second part](#not-copying-twice) was whole, and under 40 after it.

## What failed

**The first signal was blind on real hosts.** It was the commits' wait alone, which rose on the capped hosts above, as a quota stops every thread.
On 36 real hosts the tenants' one thread was probably full while the committer's was not. Clients' p99 was 400 to 900 ms, and yet hosts made 6.5 copies a second, the calm rate.
A zone's 30 s failed 90,000 requests there, and its 90 s failed 1.65 million, nearly all with `TRYAGAIN`. That build was a fifth slower than a release, and its survivors were failing requests before any repair.
So the budget now also counts the wait in the processor's queue, which has yet to be run on such hosts.

**Going home first yielded as much as dropping a holder.** In that run failures fell as tenants went home, while they shared their turns with the dropping of stand-ins. It now goes first, and is stretched at most twofold.

## Not copying twice

A host lost its seat once half of its copies had been made again, and was then dropped from those tenants. If it returned, it got the seat back, and every one of them was copied to it again.
It now stays a holder until the last tenant has its copy, and for 10 s after it is back. We first took that for the whole cause.
But for the seconds in which the list of hosts lacked it, its other tenants also looked astray, and were copied to the stand-in. That waits too.

## Options that were not built

| Option | Why not |
|---|---|
| A fixed rate | The repaired fleet carries more load than the short one, so any rate ends in overload unless the waits can slow it |
| A rate that doubles while all is calm | Half of the added load would come in the last step, before a wait could show it |
| A longer fixed wait | It only moves the storm |
| No repair under pressure | A tenant could stay a copy short for good |
| Stretching a large copy's bytes too | 1.2 TB would take 20 hours in place of 77 minutes |

## What is left

- A fleet that cannot carry its load with every copy is overloaded once the repair has ended, at most nine minutes after the loss.
- A fence on a saturated host can still pause its tenant for longer than a client waits. Turns make that rarer, and do not shorten it.
- A hand-over is not priced by whether its clients will be relayed afterwards. That shows only later, in the waits.
- A zone that returns after the repair has ended is sent its copies again.
- With 20 Mbit/s between three hosts, a kill left no tenant healing after 4 s. With 12, which is less than the survivors needed, commits fell to a tenth and stayed there. That was not traced here, and is probably B3540.
