# B89: unread replies locked neighbours out

## Found by

The model that tested neighbours.

## How it showed

One tenant's unread replies, or seven batch deletes, filled the pool, and a neighbour's 17th login failed. Beside 2,000 idle connections and 60 unread
ones, a neighbour's `MGET` of 8 MiB did.

## Cause

A reply that exists is charged whatever the share says, and so is what TLS keeps for a full socket. Nothing ever took those charges back from a client that did not read.

## Fix

Every such reply ends at a full socket, so the rule is kept there. The write fails if the tenant is past its share, holds over a twelfth of the pool, and the pool is over 3/4 full.
Charges that ask first stop at 3/4, so modest tenants keep a sixteenth.

## Test

`test_unread_replies_do_not_lock_a_neighbour_out` and `test_unread_answers_to_batch_deletes_do_not_lock_a_neighbour_out`, in `tests/clients/bugs/test_neighbours.py`.

## Cost

Such a tenant loses connections, also ones that were only reading slowly. Its clients may then send their pipelines again.

## What failed

The trunks' rule was weighed: past the share, with the pool over 7/8. That is too late for a neighbour's write of 1 MiB, and by then a modest neighbour is past its share too.

Still open: the `MGET` of 8 MiB has no test and was not tried again. By the table of shares it is refused while the pool is over 5/8 full.
