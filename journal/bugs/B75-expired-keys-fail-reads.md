# B75: expired keys fail reads

## Found by

The model that tested Redis. The model that tested the ledger.

## How it showed

Expired keys fail reads and `WATCH` when there is no mirror, or the ledger is full.

## Cause

Four things.

- A listing deleted each expired key that it met and then undid that, which could take more memory than the tenant had. `WATCH` really deleted them.
- A key whose deadline was not stored yet had to be deleted before it was reported gone, and the read failed if that write was turned away.
- Reads waited for the sweeper's commits.
- When a full ledger rejected one of those, the reads that were waiting failed with the generation.

## Fix

Deleting an expired key is a write that only tidies: it spoils no watch, nobody waits for it, and a client's transaction that has made no other is undone. Listings and `WATCH`
delete nothing, and `EXEC` looks for itself whether a watched key has expired. A read that meets an ended lifetime that is not stored, while writes cannot be anchored, waits
until they can, or until no crash can bring the key back. The rest is [B73](B73-reads-stall-when-the-last-mirror-dies.md).

## Test

In `tests/clients/test_failover_reads.py`:

- `test_a_key_that_expires_with_no_mirror_fails_no_read`
- `test_many_expired_keys_fail_no_listing_or_watch`
- `test_an_expired_key_fails_no_read_while_the_ledger_is_full`
- `test_a_key_whose_deadline_could_not_be_stored_is_read_at_once_after_its_end`, which is expected to fail

## Cost

That wait is up to 8 s. A `TTL` of a key whose deadline is not stored is still a write, and is turned away with the others. The sweeper's commit that stores a deadline is a real
write too, so if a full ledger rejects it, a read of that very key that is waiting gets `TRYAGAIN`.

## What failed

Answering at once that such a key is gone was ruled out by reasoning: a successor starts the lifetime later, and would find the key alive.

The wait stays. With no mirror nothing can be stored, so the only bound that every successor honours is the one in the write itself, 8 s after its date. These were weighed, and none was built:

- Finding the key alive until that bound answers at once, but lets a lock or a session outlive its end with no crash. A late answer is better.
- Asking for the time before each such write removes the wait, and doubles the latency of every `SET ... EX`.
- Storing the deadline straight after the write doubles those writes' anchors, and still leaves a round trip in which the mirror can go.
- Going by the ledger's time of the last anchor holds only if no later anchor, from any front end or successor, comes before the deadline is stored. That is a new rule for the chain.

## Settled in 0.6.0

What is left is a limit, and will not be fixed: the answer is a true `TRYAGAIN`, which the fourth promise allows. See [settled limits](../settled-limits.md) for where it is stated, and what its test now asserts.

In 0.8.0 it counts as open again, since the ways above could fix it at a cost. It has its expected-failure test back.
