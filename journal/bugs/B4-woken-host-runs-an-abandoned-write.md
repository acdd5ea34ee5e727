# B4: a host that woke ran a write that its client had given up

## Found by

The model that tested Redis clients.

## How it showed

A `SET` that had lain in a paused host's socket for 20 s overwrote its client's later, acknowledged write.

## Cause

A request was dated from when it was read. And an owner took a relayed write's wait behind unread replies for the client's own, even while the relay was paused.

## Fix

Each host keeps a pulse (`resp/src/flight/pulse.rs`). Input that may have come during a gap in it is dated from the gap's start, and a write that is
then 4 s old is refused, by an owner or a relay. Reads follow the tenant, for which a woken owner first asks the ledger.

An owner runs no write from a tunnel whose relay it has at any time not heard for 2.5 s (`enclave/src/trunk/presence.rs`). It ends the tunnel in order, and the relay,
which knows each write's age, sends it again or refuses it. So a relay that wakes no longer drops its tunnel.

## Test

`tests/clients/test_relays_lost_owners.py` and `test_relays_slow.py`.

## Cost

For 0.3 s after a pause of 4 s or more, fresh writes on older connections get `TRYAGAIN` too. After a silence of 2.5 s between two hosts, each relayed connection
logs in again for its next write, and its `WATCH` counts as broken.

## What failed

A read first ran in the woken owner's old generation, and got `FENCED`. A refused write first got `UNKNOWN` when its connection became a relay. The
test found both. The model that tested clients then showed that a pause was excused as the client's own stall if its socket was full.

Then a relay that woke dropped a tunnel that had writes. That was a race: the relay's word that it had taken more replies could reach the owner ahead of the reset. In 48 runs on a
busy machine, the two writes that this made room for ran 5 times. Another 5 runs closed the client's connection amid a reply. With the fix, 48 runs of 48 passed.

Two more routes have their own pages: [B157](B157-a-write-that-came-with-a-handshake.md) and [B159](B159-the-tail-of-a-backed-up-pipeline.md).

## A machine that is frozen with its clock

Its pulse has no gap. But the ledger's next answer tells a time that is further on than the host's clock allows. If it is a second further, the pulse takes that for the end of a long pause (`ledger-client/src/time.rs`).
That news comes a round trip after the host wakes, and two rules cover the time between:

- A Redis write that has run by then is answered `UNKNOWN`. An abandoned write may have run after it, but then over nothing that was acknowledged.
- A connection that loses its owner, other than by a planned move, hears from the ledger before it sends a write to the next. It waits for that for 1 s at most.

`a_write_that_waited_in_a_frozen_machine_lands_over_no_acknowledged_one` in `checks/sim/tests/stock.rs` passes on 20 seeds. Without the second rule, 5 seeds of 6 lost the write, since an owner hears of its successor
sooner than it hears the time. That rule first looked only at writes that had been parsed, and 7 seeds of 20 still failed.

A step of a second in most replicas' clocks looks the same, and costs the writes of that moment `UNKNOWN` or `TRYAGAIN`.

## What is left

The abandoned write itself can still run, in that first round trip. To stop it, an enclave would have to ask the ledger before every write, since it has no clock that the host does not set.
`test_an_owner_that_was_frozen_with_its_clock_runs_no_write_that_has_waited` shows that, and is expected to fail.

It can land over an acknowledged write if both are S3's, if it was sent together with its login, or if the woken host can hear no leader.

The model that tested the fixes showed three ways in which an old write is acknowledged over a newer one. All are open, and have no test yet:

- An S3 `PUT` waits in a frozen relay. S3 never asks for the time first.
- The woken owner hears the ledger 2 s after it hears the hosts. `find` in `resp/src/connection.rs` goes on once `TIME_PATIENCE` has passed. Refusing the write then would close this, at a cost to hosts that are far from the ledger.
- The tenant is moved while a relay is frozen. This is a race, probably because `was_moved` skips the question. Asking then too would add a round trip to the ledger to each planned move.
