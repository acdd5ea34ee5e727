# B202: a neighbour at a flood's own address misses its time to connect

## Found by

The hostile host. The list of known bugs had it in 4 runs of 46.

## How it showed

In 4 of 50 fresh seeds of `keelbox hostile --only greedy`, on a busy machine, a quiet neighbour took over 3 s to connect or log in. Its open connections had no error. Seeds 3844730521 and 2911782823 are two of them.

## Cause

It waits in the lobby, behind the flood's own handshakes. Both come from 127.0.0.1, and one source's connections are served in their order, as [the manual](../../docs/internals/shares.md#new-connections) says.

Probes during both seeds showed this:

- TCP connected within 0.03 s, and the kernel counted no overflow of a listen queue and no repeated SYN.
- The seeds open 4,000 to 8,000 connections at once. The host had about one core, and needed 5 to 8 s for them.
- All the handshakes that were begun from 127.0.0.1 meanwhile ended at about that moment. Those from 127.0.0.3 took 1.3 s at most.

## Fix

None. Before its handshake, nothing tells a neighbour's connection from the flood's. The check is unchanged, so these seeds fail on a busy machine.

## Test

`test_a_client_at_a_floods_own_address_does_not_wait_for_all_its_handshakes`, in `tests/clients/test_fairness_neighbours.py`, which is expected to fail. It passes if the last client has another address.

## Cost

None.

## What failed

The first guess was an overflow of the listen queue.

Serving the newest first was weighed, and not built. It helps a client that comes after the burst, but one that comes during it is buried by the rest, and under a lasting flood may never be served.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: a host can swap files, stop clocks and withhold blocks, and a stranger is known only by its address. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.
