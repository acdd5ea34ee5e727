# Failover and placement with no master

The rules for who is alive, and their waits, have since been replaced: see `failover.md`. So have the ring of six peers and the way of evening out: see `cells.md`.

## Who decides

A dead host's tenants must be back in 3 s, and an election, a restart or a partition must move nothing. A mirror acts
only on silence that it and the ledger both see. That leaves owners that are alive and useless: deaf to the ledger, or on
an empty, full or failing disk.

The first plan had such an owner stop claiming its tenants, for the mirrors to notice. But the ledger still hears it, so
the mirrors would have to drop the second test, and then a partition between two hosts moves tenants. So the owner offers
the tenant instead. One offer serves moves, drains, returns and balance too.

An owner was first called deaf after 1.6 s. On an overloaded machine with 300 hosts, 69 idle tenants changed hands
within 30 s with no fault. It is now 3.1 s, and the taker must have heard the ledger throughout.

## An owner that reaches only the ledger

Such an owner cannot offer anything, so at first it kept its tenants, and they took no writes. Having it stop its
heartbeat would also look like silence when every host is cut off from every other, and then tenants would move for
nothing. So the mirrors decide, and only if all of them miss the owner and the taker will have a mirror.

The wait of 10 s is an estimate. It leaves the owner its 4 s to add a spare host first. It is counted by host, since a
tenant with no mirror stalls and boots again every 5 s, and each boot resets the time for which it is unclaimed. In
simulation a write succeeded 12.6 s after the cut, and 17.6 s with two copies, where the taker must add a mirror first.
It has not been tried on real machines.

## The time to fail over

The first limit on silence was 1.5 s, to leave half the budget for the takeover and the client. A killed host's tenants came back in 1.8 s at
the first try, but a hung host's in 3.4 s. The fence was not late. A client that reconnected during the failover was
relayed to the hung owner, waited out a dial, and was told to try again. The relay now watches the head while it dials.

That still gave 3.3 s on a loaded machine. A client with a time-out of a second moves in whole seconds: the successor
became visible just after its second try had run out, and its third went to the hung host. With 1.25 s the second try
has room.

## Heal or hand over

Fetching is the quicker cure for a rewind, and cannot meet 3 s for an emptied disk of any size. So an owner that lacks
more than 8 MiB offers the tenant, and is refilled as a mirror. The limit is an estimate: 133 tenants at 8 MiB are 1 GB,
which is why it falls to 256 KiB once the host is fetching 128 MiB.

## Evening out

| Option | Verdict |
|---|---|
| Even out the number of tenants owned | Undoes an operator's moves, or pushes other tenants off the host that they chose. A returning host gets other tenants than it had |
| Record a home in the fence | Chosen for failovers and drains. It does nothing for a new host |
| Compare copies held | Chosen for new hosts. Failovers and moves among holders leave that count alone |

These were settled by argument. In simulation, with 24 tenants and a fourth host, the first neighbour to notice gave too
much: 7, 6, 4 and 7. A host now gives only while it is above its neighbours' mean.

## Six peers

With the next six hosts in a ring, 300 hosts have 1,800 links and 4,500 of the 4.5 million sets of three hosts hold all
the copies of some tenant. A failover gives each peer about 22 tenants. Mirrors chosen at random would need up to 266
links a host, batch nothing, and put about 40,000 sets at risk.

## What a failover costs the neighbours

`scripts/bench_mirrors.py` on an idle 32-core machine, three runs each, at `9732207`. The p99 of the surviving hosts' own
tenants was 39 to 51 ms when a host hung, 62 to 65 ms when it was killed, and 59 to 65 ms while an emptied disk refilled
at 500 MB/s. The bar is 50 ms.

The guess for the gap between a kill and a hang was the killed host's clients, which were turned away at once and
reconnected every 50 ms. A relay now holds them through the failover. The refill ran at twice its pace, since each of two
owners paced only itself, so the mirror now paces too.
Neither change has been measured on an idle machine, and on a loaded one the noise hid any difference.

## Room for a copy

Placement used to ignore sizes. Six hosts at 56% lost one, and then copied 2.5 GB a minute for ever: each copy filled its host, went absent,
and was sent to the next. A move to a small host filled it and evicted its tenants.

| Option | Verdict |
|---|---|
| The owner reads the free space in the heartbeat | Not enough alone. Two owners start 32 copies a tick each against the same figure |
| The mirror refuses an attachment that does not fit | Too late: a fence already names it, and each try costs two more |
| **The owner books room first, and the host counts what has yet to arrive** | Kept. The heartbeat's figure only spares it the hopeless questions |

The first margin was a sixteenth of the disk. In a simulated fleet of very small disks a host still went full for under a second, and handed its
tenant away. Its log had probably been small when it was asked, so the margin now holds the log too. That story's tenants were also no larger than
a host's overheads, so that on some builds no copy fitted at all. They are now four times as large.
