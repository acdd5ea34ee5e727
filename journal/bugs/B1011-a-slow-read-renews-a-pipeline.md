# B1011: a slow read lets a pipeline outlast a single time-out

## Found by

The simulator, at seeds 19, 21, 40, 96 and 134 of the stock clients on 761d7537.

## How it showed

At seed 96, a client sent `GET` and `INCR` together. The `GET` succeeded at 3.94 s, and the `INCR` had no reply by 5 s. The client sent both again, and the increment ran twice. At the other seeds too, reads succeeded just before 4 s.

It takes a client that gives a whole pipeline one time-out and is not known as go-redis. The simulator's client is one, since it logs in with a plain `AUTH`. It was not shown on real nodes.

## Cause

A reply that succeeds gives the rest of its pipeline 4 s more. [B116](B116-go-redis-has-one-time-out.md) turned that off for go-redis alone.

## Fix

**This is open.** The host does as [the manual](../../docs/internals/records-details.md#clients-that-retry) says. One time-out for all clients would close it, but would fail every pipeline that needs over 4 s. Renewing only for libraries that are known to start afresh has not been tried.

## Test

On 761d7537, `STOCK_SEEDS=96..97 cargo test --workspace --test stock no_stall` fails. No test is marked as expected to fail, since unrelated changes shift the seeds. For the same reason, this bug can come to fail one of that test's eight usual seeds.
