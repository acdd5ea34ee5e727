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

`tests/clients/test_relays_lost_owners.py` and `test_relays_slow.py`. `test_a_host_that_was_frozen_with_its_clock_runs_no_write_that_has_waited_for_it` shows what is left, and is expected to fail.

## Cost

For 0.3 s after a pause of 4 s or more, fresh writes on older connections get `TRYAGAIN` too. After a silence of 2.5 s between two hosts, each relayed connection
logs in again for its next write, and its `WATCH` counts as broken. This rests on the host's clock: a machine that is frozen with its clock notices nothing.

## What failed

A read first ran in the woken owner's old generation, and got `FENCED`. A refused write first got `UNKNOWN` when its connection became a relay. The
test found both. The model that tested clients then showed that a pause was excused as the client's own stall if its socket was full.

Then a relay that woke dropped a tunnel that had writes. That was a race: the relay's word that it had taken more replies could reach the owner ahead of the reset. In 48 runs on a
busy machine, the two writes that this made room for ran 5 times. Another 5 runs closed the client's connection amid a reply. With the fix, 48 runs of 48 passed.

Two more routes have their own pages: [B157](B157-a-write-that-came-with-a-handshake.md) and [B159](B159-the-tail-of-a-backed-up-pipeline.md).

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the same clients do the same on Valkey. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

## Open again

An owner that was frozen with its clock still runs a write that has waited for 5 s. A frozen relay refused it in each try, for a reason that was not traced.
`test_an_owner_that_was_frozen_with_its_clock_runs_no_write_that_has_waited` shows it, and is expected to fail.
