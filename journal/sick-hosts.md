# Sick hosts

## The problem

A host with a third of the processor time that it needed kept its tenants, at a p99 of 1.3 to 1.7 s, and passed `/health`. Killed instead, it cost them half a second. Heartbeats bypass requests, and the time-out stretches with their gaps.
A host whose link was down for 2 s in 15 got its tenants back each time, and lost them again.

## What to measure

| Signal | Verdict, by reading |
|---|---|
| The age of the oldest request | One greedy tenant sets it. It also has the ledger's and the disks' time in it, which have their own rules |
| A quiet tenant's wait in the processor's queue | A tenant with long slices raises it, and would then be passed round the cell |
| How late the heartbeat's timer is | It is there already. But a quota is renewed every 100 ms too, so a timer that was set at the start of one allowance falls due at the start of the next |
| **How late a timer of 40 ms is** | Built. No tenant can move it, since one thread is kept from them |

So a quota, a hypervisor and a crowded machine are noticed. A host that simply has more requests than cores is not.

The first idea needed no new message: a host that waits long calls itself unwilling, and sheds only to willing ones. But a whole fleet on one busy machine would then fail `/health` and take no new tenant.
So the wait follows each heartbeat, from level 9, and is compared.

## Relapses

Owners could count how often a home fails, but a roll or a crash test would then look like flapping. The host itself knows better: it sees a tenant leave with itself named as the home.
It then reports its time of being well at a half, a quarter and so on, so no other host needed a change. A process that crashes again and again forgets, and is not slowed by this.

The first test of this failed: after a pause of under a second, the tenant was home again in 115 ms. The host had not noticed a hang, and its first heartbeat left before it knew of the loss.
That had always been so, and may be why tenants went home amid a link's short flaps. Now a home must also have been heard for 2 s without a break.

## Figures

In the simulator, a host that runs for 33 ms of each 100 has lost both its tenants, and fails `/health`, within 5 s. A cell in which all three do so makes no fence in 8 s, and still takes over from a host that is then killed.
A real quota with 133 tenants has not been timed. They leave 16 at a time, and each step of a move waits for the next allowance.

On real processes, with three hosts of three tenants, hosts were pinned to one core beside two busy loops. This is one run of each, on a busy machine, where an undisturbed pipeline took 36 ms.

| Pinned | The median wait of the first host's tenants | What happened |
|---|---|---|
| One host, at `nice` 10 | 60 ms | Nothing in 16 s. It passed `/health` |
| One host, at `nice` 17 | 500 ms | Within 5 s its tenants had gone, and it failed `/health`. They were home 11 s after it was freed. Clients who stayed connected to it still waited 100 to 300 ms |
| All three, at `nice` 15 | 200 ms | No fence in 20 s, and all passed `/health` |

No client got an error, and no write was lost.

## A debt in place of a quartile

On 300 hosts, machines with stolen time set the p99 and kept their tenants. The quartile asked for a long wait in nearly every heartbeat, which a quota gives and a hypervisor does not.

| Option | Verdict |
|---|---|
| A lower threshold for the quartile | By reading: two seconds of mild noise would move a whole host, for a gain smaller than the move's cost |
| A probe on a thread of its own | By reading: Linux favours a sleeper, so it would miss a crowded machine |
| **Add up the wait beyond the limit, and move at 0.8 s** | Built. The time to a verdict follows from the harm: 1.6 s at 60 ms, 10 s at 18 ms, never at 10 ms |
| One spell in a cell at a time, with a pause after it | By reading: a grave shortage would wait minutes for a neighbour's mild one |
| A host's own spells raise the debt that it needs | By reading: under a lasting quota each return would end in a longer collapse. Its own spells delay its tenants' return instead |
| **Its neighbours' spells raise it,** up to 16 times | Built. A shortage that goes round a cell, every 3 to 20 s for ten minutes, makes at most six spells |

The constants are not fitted to real machines, whose waits nobody has recorded. In the simulator, a host with half its time stolen in bursts of 20 ms sheds its tenants within 20 s beside neighbours that lose 5%, and not beside ones that lose half too.

With a real quota of a third and 133 tenants, all had gone after 6.3 s, with no error. That is about what the quartile took. Behind a balancer that follows `/health`, clients that resume like ioredis had their usual median again after 11 s. Clients of an unknown library that never paused took over 23 s.
With a quota on all three hosts there was no fence.

## What is left

- [Some clients stay with a starved host](bugs/B3053-a-starved-host-keeps-its-tenants.md#what-is-left).
- With two members of a cell starved, nothing moves. The third would have three times its load.
