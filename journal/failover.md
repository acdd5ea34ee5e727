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
