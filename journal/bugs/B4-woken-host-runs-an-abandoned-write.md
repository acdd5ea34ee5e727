# B4: a host that woke ran a write that its client had given up

## Found by

The model that tested Redis clients.

## How it showed

A `SET` that had lain in a paused host's socket for 20 s overwrote its client's later, acknowledged write.

## Cause

A request was dated from when it was read. And an owner took a relayed write's wait behind unread replies for the client's own, even while the relay was paused.

## Fix

Each host keeps a pulse (`enclave/src/pulse.rs`). Input that may have come during a gap in it is dated from the gap's start, and a write that is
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
That news comes a round trip after the host wakes, or much later if the ledger is out of reach. Two rules cover the time between:

- A write that has run at this host by then is answered `UNKNOWN`, by either port. An abandoned write may have run after it, but then over nothing that was acknowledged.
- No write goes to another host before this one knows. On an old tunnel the owner has noticed the absence. A new tunnel is accepted with the time that the owner has heard (`enclave/src/trunk/mod.rs`).
  An owner that has acknowledged a newer write has heard a time from after it. This needs no round trip and no way to the ledger.
  It is sent at every level, since 0.7.0 ignores it. Behind level 8, it left a fleet unprotected until its upgrade was finished, as the model that tested the fixes showed.

`tests/clients/test_frozen_hosts.py` wakes an owner, a Redis relay and an S3 relay while the ledger is paused. All three lost the newer write before, in 9 runs of 9.
The simulator has `a_write_that_waited_in_a_frozen_machine_lands_over_no_acknowledged_one`.

The second rule was at first a question to the ledger, which a Redis connection asked when it had lost its owner. The model that tested the fixes found three ways past it: S3 never asked, the question was given up
after 1 s, and a planned move skipped it. Mending each would have added a round trip to every move and every new S3 connection, and refused the writes of a relay that is cut off from the ledger.
The new test then showed that a host which only relayed noticed no freeze at all, which is [B1422](B1422-a-relay-noticed-no-freeze.md).

A step of a second in most replicas' clocks looks the same, and costs the writes of that moment `UNKNOWN` or `TRYAGAIN`.

## When the ledger's time shows nothing

There are three such cases: the ledger is out during the freeze, its clocks have just been set back, or the owner runs 0.7.0 and tells no time. In each, a real relay passed an old write on.

But an owner tells each relay its own clock twice a second, as 0.7.0 does too. It reads that for one beat only after the last has arrived. So a reading that is 2 s further on than the relay's clock allows
shows a freeze, and no mere delay (`enclave/src/trunk/clock.rs`). A relay uses a new tunnel only once it has taken the beats that came ahead of it. No message has changed.

`test_a_relay_learns_of_its_freeze_without_the_ledgers_time` has the first two cases. The third was run by hand with a binary of 0.7.0.

The cost is that a host can make its clock leap, and so give `TRYAGAIN` or `UNKNOWN` to that moment's writes at the hosts that relay to it.

The test at first passed without the fix. A Redis write on its old tunnel misses its deadline anyway, so the tenant must move. And a ledger that is set back goes on at half speed, so it hides only a freeze that begins some seconds later.

## What is left

The abandoned write itself can still run, in that first round trip. To stop it, an enclave would have to ask the ledger before every write, since it has no clock that the host does not set.
`test_an_owner_that_was_frozen_with_its_clock_answers_truly_a_write_that_has_waited` shows that.

A woken host hears no other clock if it had relayed nothing for a minute, or its links have all broken. If the ledger's time shows nothing either, it passes the old write on. So it can if it reaches a new owner before the old one answers.
The same test's last case shows the first, and is expected to fail. An owner could compare each tunnel's idea of the time with what it hears later, but the write has run by then.

## The rest is a limit, and needs no frozen host

On a healthy fleet, a proxy held a `SET` of default redis-py. The client sent it again after 5 s and got `OK`, and a newer `SET` got `OK` too. The proxy then let the first go, and the old value was back. Valkey did the same. So no test for a freeze can close this, and no more are built.

One more way was considered, by reasoning alone: to date a request by TLS, with a request for new keys every second or two. An idle client reads nothing, so its next honest write comes under old keys too, exactly as a held one does. Closing every connection that is idle for 5 s would bound the delay, and break every pool.

For S3 it is fixed by the SDK's call id (B1803), and for a Redis client by [`keelbox connect`](../connect.md), with the tests in `tests/clients/test_connect_faults.py`. For one that dials a host itself, [the guide](../../docs/tenants.md#do-not-let-a-write-apply-twice) states it, and its examples turn resending off. `test_a_write_that_is_held_back_lands_over_a_newer_one_unless_it_has_a_condition` asserts both the limit and its way out. The two tests above that were expected to fail now assert that the answer is true.
