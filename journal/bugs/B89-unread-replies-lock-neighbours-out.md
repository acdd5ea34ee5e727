# B89: unread replies locked neighbours out

## Found by

The model that tested neighbours.

## How it showed

One tenant's unread replies, or seven batch deletes, filled the pool, and a neighbour's 17th login failed. Beside 2,000 idle connections and 60 unread
ones, a neighbour's `MGET` of 8 MiB did.

## Cause

A reply that exists is charged whatever the share says, and so is what TLS keeps for a full socket. Nothing ever took those charges back from a client that did not read.

## Fix

Every such reply ends at a full socket, so the rule is kept there. The write fails if the tenant has been forced a twelfth of the pool past its share, and the pool is over 3/4 full.
Charges that ask first stop at 3/4, so modest tenants keep a sixteenth.

A tenant that finds no room also makes a claim (`shares/src/shedding.rs`). Tenants that hold over twice as much, and a sixth of the pool, must leave that room free, and the largest loses its slow clients:
those that take a second over 128 KiB, or over one request or transaction. A connection is closed for that only if its client can repeat no write.

If nobody can be shed, a large charge borrows from a reserve that is counted apart (`shares/src/reserve.rs`).

## Test

`test_unread_replies_do_not_lock_a_neighbour_out`, `test_unread_answers_to_batch_deletes_do_not_lock_a_neighbour_out` and
`test_slow_clients_of_larger_tenants_make_room_for_a_neighbours_large_requests`, in `tests/clients/test_fairness_neighbours.py`. `test_what_is_shed_has_no_effect_and_its_connection_goes_on` is beside them, and `shedding.rs` has a seeded test.

## Cost

Such a tenant loses connections, also ones that were only reading slowly. Its clients may then send their pipelines again.

## What failed

The trunks' rule was weighed: past the share, with the pool over 7/8. That is too late for a neighbour's write of 1 MiB, and by then a modest neighbour is past its share too.

Shedding failed in three ways at first. A request that waits has let go of its transaction's memory, so it found room, ran, and was short again: it now claims as it fails.
A connection that was shed kept its replies while it waited for room. And the system took a few bytes now and then for a client that read nothing, so that none seemed slow.

The first fix left the `MGET` of 8 MiB refused, as the pool stayed over 5/8 full. One more row in the table of shares was weighed for that, but two more greedy tenants would fill that row too.

Shedding could not take back unread Redis replies behind a write, since a close makes stock clients write twice ([B200](B200-neighbours-close-a-pipeline.md)). Nor did it take anything from tenants that each hold under 64 MiB,
or any idle connection: about 7,700 of those kept a neighbour to 6 MiB. That is what the reserve is for. As one more row of the table, at 11/16, it failed two of those three tests, because the hoarders had taken up to 12/16 by other rows.
Small tenants that are slow with large requests can still use it up.

Closing idle connections was ruled out, since a close can cross a pipeline or lose a `WATCH`. A lower limit on all connections would refuse the neighbour's logins instead.
