# B89: unread replies lock neighbours out

## Found by

The model that tested neighbours.

## How it showed

One tenant's unread replies, or seven batch deletes, fill the pool, and a neighbour's 17th login fails. Beside 2,000 idle connections and 60 unread
ones, a neighbour's `MGET` of 8 MiB does.

## Cause

By reading, and not yet confirmed: `Charge::force` sheds nobody: `shares/src/socket.rs:53`, `s3/src/http/local.rs:99`.

## Fix

None yet.

## Test

Expected to fail, and seen to fail on 0.4.0:

- `test_unread_replies_do_not_lock_a_neighbour_out` in `tests/clients/bugs/test_neighbours.py`
- `test_unread_answers_to_batch_deletes_do_not_lock_a_neighbour_out` in `tests/clients/bugs/test_neighbours.py`

## Cost

None yet.

## What failed

No fix has been tried.
