# Failing over on evidence

## The problem

A killed host cost its tenants 1.6 s, a hung one 1.7 s, one cut off from the ledger 3.6 s and one cut off from the other hosts 13 s. All
four waited for a fixed silence, seen through the mirrors' claims, which carry a ping only every 250 ms. Yet wrong guesses were common: a
ledger outage of 10 s moved 9 tenants of 15 as it ended. So the waits were both too long and not what made the guesses safe.

## What was chosen

| Question | Options | Why one won |
|---|---|---|
| Where liveness comes from | The mirrors' claims; the ledger alone; a link of its own | A claim ends at every reboot of a tenant, and shares a link with commits. The ledger alone cannot tell a partition from a death. A link of its own costs about 120 small messages a second a host, whatever the fleet's size |
| Who acts for an owner that is cut off from the ledger | The owner offers its tenants, as before; the mirror takes them | With the owner's deafness in its heartbeat, one function decides every case from the same inputs, and the offer's second set of rules went |
| The time-out | A constant; mean plus four deviations; twice the longest recent gap | Starvation comes as rare long gaps, which hardly move a mean |
| An outage that ends unevenly | A grace after it; asking of each witness that it was in touch before the trouble began | The second needs no notion of "an outage", and also covers a partition that heals one link at a time |

These were settled by argument and in the simulator. Only the old design and the new one were measured.

A killed host gets 60 ms. That is the whole conflict between "400 ms" and "a fleet restart moves nothing": hosts that are killed within
it keep their tenants, and so does one that is started again within it. Slower restarts move some tenants, which go home later.

## What it gave

Three fleets on separate machines, at `e86baa0`; the worst of the three. The old figures are from other machines.

| Fault | Before | After | Median of the tenants that waited over 100 ms |
|---|---|---|---|
| Killed | 1.6 s | 358 ms | 273 ms |
| Hung | 1.7 s | 737 ms | 516 ms |
| Owner and a mirror | 7.2 s | 2.7 s | 860 ms |
| Cut off from hosts | 13 s | 1.3 s | 1.1 s |
| Cut off from the ledger | 3.6 s | 1.5 s | 1.3 s |
| SIGTERM | about 2 s | 355 ms | 138 ms |
| A machine of four hosts | not measured | 2.3 s | 610 ms |

The tail is far from the median wherever the client must find another host. For the machine of four, the logs show every takeover within 0.6 s.
The guess is that the rest is the load generator, which dials the dead machine's other hosts and waits 250 ms for each; that was not checked. After
SIGTERM a client that was connected to the owner pays for a drain, a fence, a login and its write, which is four trips to the ledger, and 25 to 75 ms
more each time that it dials the closed port. Relaying such a client from the stopping host would hide the handover, but it must still reconnect before that host
ends. That design was not built.

## Relayed clients

The relay was a pipe of bytes, so a failover closed the client's connection, and stock clients then resend silently. It now follows the
requests and replies. The rule for sending again is a suffix: a request goes to the new owner only if it and all after it are reads or are
known not to have run. Resending a read that lies before an unknown write would let it see that write. A TLS close from the owner proves that
it answered all that it ran, which makes planned moves free of unknown outcomes. Carrying a `WATCH` over was rejected: the new owner cannot
know what changed, so the connection closes.

## Wrong guesses

- The first clock for silence subtracted one reading from another. With several threads the later reading can be taken first, and every host
  of a real fleet aborted within seconds. The simulator has one thread, and passed.
- Heartbeats were taken as proof that a host can be called. They show only the way back, and a restore on a host that was cut off in one
  direction waited out two dials.
- An owner that had lost both mirrors took 6.2 s to name a spare, as it first drained writes that no mirror would ever answer. It now turns
  them down.
- In a fleet that was stopped together, the last host waited 5 s for mirrors that had gone, and was then taken for dead by those that had
  restarted. A stopping host now stays a mirror until its stopping neighbours have drained.
- A host that had handed its tenants over answered `TRYAGAIN` until it ended: one relayed client got 1,002 of them. It now answers `FENCED`,
  and closes its client ports first.
- News of a successor was read only between waits, so an owner that was already draining kept its clients for 5 s.

# With witnesses

## The problem

Witnesses made a fence three steps among the replicas, and a head read two. A story that allows 400 ms for a killed host took 415 under one
schedule. So the time from the kill until both of the host's tenants were served again was measured under 100 schedules. The simulator holds
one packet in 500 for up to 120 ms, and one disk job in 200 for up to 150 ms, so the worst cases are those in which two such stalls meet.

| Design | Median | 90th of 100 | Worst | Schedules in which a restart after 20 ms lost a tenant |
|---|---|---|---|---|
| Before witnesses (`efff92f`) | 93 | 129 | 158 | not measured |
| One queue for closes, head reads and the sweep (`74c6a10`) | 123 | 179 | 291 | not measured |
| Reads and the sweep beside the closes (`25c67f3`) | 121 | 156 | 409 | not measured |
| Also: fence when 60 ms have passed, with no second look at the ledger | 107 | 150 | 227 | 5 |
| **Also: fence at the first refusal after 60 ms** | 115 | 157 | 201 | 0 |

The fourth design was the quickest, and wrong. The second look had been a hidden part of the grace: a process that has started again needs a
handshake before it is heard. A refusal is evidence, and a timer is not. It was a few lines, and was not committed.

The story itself also waits 50 ms twice, lists all heads and makes a write. Its median is 219 ms and its 90th 277, but one schedule of the 100 took
460. Before witnesses the worst was 340. The slack is real for one stall, and not for two long ones.

Two ways to save more were not built:

- **A head read's round beside its collection.** It is unsafe. A witness leaves out what it has applied, so an anchor that is committed
  between the round and the collection is in neither. That is a fifth order which the shell must keep.
- **Several closes in force at once.** A fence that arrives during a cycle waits for it, which is two trips among the replicas. Saving those
  would change the replicated state and its model.

The same schedules found a stall that no story had. One takeover in 100 took 1.1 s, because its first bulk bytes outran the attachment on the other link. The
mirror turned away a ticket that it had not heard of, and was asked again only after 500 ms. Bulk bytes now wait for the comparison.

## Stalls

| What was seen | Cause | Change |
|---|---|---|
| An owner dies while a mirror's disk is slow, and writes stop for 7 to 11 s. As a story, 23 s | The slow mirror is heard, so no spare was named. Later the first absent mirror was replaced, which was the slow one | Heartbeats say whether the disk is slow or full. A spare takes the lost host's place if no mirror is fit: at the takeover, or after 1.5 s |
| Relays are cut 3 s after a full restart | A tunnel took its run from the head, which names the old one until the new one has fenced | The far end says which run it is |
| With a hung clone, writes resumed 700 ms after the takeover | A write in doubt barred its host, which was the twin's too. The relay then said `TRYAGAIN` for 500 ms before it closed | Only the run is barred, now that it is known |
| An owner and a mirror lose power together, and 2 schedules in 80 take 1.6 s where the rest take 0.55 | The mirror's last heartbeat came later, so it was not yet missed at the takeover, and no spare was named | Half the time-out is enough then. The first try chose that very mirror as the spare, since it still counted as alive. The worst is now 0.68 s |
| After SIGTERM the median of the waits over 100 ms was 140, and the worst 330 | By inference: all of the host's tenants were drained at once, and stood while their heirs opened them. Moves from a slow disk, 16 at a time, took at most 200 ms | They go in waves |

The clone's and SIGTERM's figures are from an idle machine, before those two changes. Neither has been measured since.

A restart of 12 hosts on one machine still took 2.9 s. The clones had fenced 0.6 s after the kill, and the median tenant waited 2.0 s. The cause is
not settled. On a busy machine it took as long with the disks in memory, so syncs are not the whole of it. There the generator's one thread spent 0.85 s of processor
while it made 1,600 connections, and each host 0.45 s. Clients also crowd onto the first hosts that open their ports, which must then relay them.
At a light load on 24 hosts, and the same busy machine, 32 threads in the generator took the outage from 2.5 s to 1.2 s. The case in `faults.py` still has one.

## The generator was part of the figure

It forgot a silent host after one time-out, so tenants dialled a dead machine again and again, at 250 ms each. It also paused after a refusal
while other hosts were up. It now leaves a failed host alone until a health check reaches it, as a balancer would. Figures from before that do not compare exactly. In one
run of each on the same fleet, it changed little where one host was lost: 341 to 318 ms for a kill, 939 to 922 with a clone, and 331 to 314 for SIGTERM.

No write of unknown fate cannot be promised to a client that is connected to a stopping host. An idle connection has to be closed at some moment, and
a write that crosses the close gets no answer. Busy connections are told `FENCED` first.

## A thousand hosts

`keelbox dev` had not been ready after 84 s, with 31 cores busy. That run was not repeated, so these causes come from smaller ones, on a busy machine.

| | 24 hosts | 96 hosts |
|---|---|---|
| Sockets of a host, of which 133 are clients | 157 | 157 |
| Memory of a host | 39 MiB | 40 MiB |
| Cores of a host at 30 writes a second | 0.06 | 0.04 |

- An idle host with 133 tenants uses 0.015 cores, whatever the fleet. A thousand need half of that machine to do nothing.
- Each new tenant had its host read the list of hosts and divide the fleet. That took 0.5 ms at 300 hosts and 1.4 to 3.9 ms at 1,000, so up to 500 core-seconds for
  133,000 tenants. An unchanged list is no longer divided.
- Two things still grow. Each host keeps the list of all hosts. And after a start it asks every ledger group for its tenants, twice, and keeps those links for 5 s.

`scripts/benchmarks/fleet_restart.py` runs the whole case on several machines.
