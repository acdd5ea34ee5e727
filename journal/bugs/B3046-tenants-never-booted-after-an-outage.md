# B3046: after an outage on a lossy path, thousands of tenants never booted

## Found by

A model, testing the fleet at its limits.

## How it showed

Three hosts had 3,000 tenants each. The path to the ledger lost 1% of its packets, and was away for 10 s. In 0.9.0 none was served a minute later, and `/health` stayed 200.
[Shorter heads](../known-fences.md) then hid it at 1%. At 2%, one host still made no fence for 25 s, while the leader sent it 1 MB a second.

## Cause

Only a host's first boots took turns. Those after a failed generation all read their heads at once, gave each read up after 3 s, and asked again. Every read had been sent at once, so the leader answered them all.
With a queue of over 3 s, each answer came after its caller had left. A boot with a client took no turn either, so a restart under load did the same.

## Fix

[The journal](../boots-in-turn.md) has the design and the figures.

- Every boot that nobody has ordered takes turns, in a line for each ledger group. Those with clients go first.
- A boot waits for its reads while the leader is working through this host's calls.
- On a slow path, calls wait at the host, where one whose caller has left is dropped. The mirrors' reads of heads yield.

## Test

`boots_go_on_steadily_on_a_narrow_path_and_one_with_a_client_goes_first`, in `checks/sim/tests/placement/outages.rs`, and the tests in `enclave/src/lifecycle/line.rs` and `ledger-client/src/outbox.rs`.

## Cost

After an outage, a group's boots begin with 32 at a time, or 64 with clients, and are at 256 two rounds later.
