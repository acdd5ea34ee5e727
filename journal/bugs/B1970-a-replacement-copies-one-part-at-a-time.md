# B1970: a replacement copies one part of a trail at a time

## Found by

The witnesses' storm, whose seed 3 (five replicas) failed in 4 of 8 runs.

## How it showed

One replica had applied everything, and stayed at `missing_volumes` 1 for the test's 30 s.

## Cause

It was not stuck. A log of its offers showed a new one every 11 to 13 ms until the test gave up.
Each part took two calls and two jobs, one after another, however small it was. A part that the replica already had took one of each.
The storm's parts have 9 kB, and a peer also offers its copies of every earlier disk's trail. So a late replacement went through 3,000 to 6,000 offers.

A real group's parts are small when it is quiet, or restarts often. There the cost was a longer wait for `can-stop`.

## Fix

An offer has as many parts as fit in one piece of 1 MiB, up to 128, or one larger part. They are fetched in one call and stored in one job.
A replica that is short of room takes the first half of them, or the first quarter, and so on.

Copying from all peers at once was not built. It could gain only the number of peers, and would fetch the copies that they share more than once.

## Test

`cargo test -p keelbox-ledger few_turns`. With 50 ms for each job, it made 32 copies in 5 s before the fix. Now it has finished by then, with over 200.

## Cost

Up to 1 MiB of parts that the replica already has may travel beside one that it lacks. Each copy still has syncs of its own, which the test's clock does not count.

## What failed

The first guess was a wait that never ends, such as two replacements that wait for each other. None does: a peer offers what it has while it copies.
But that was a bug of its own, [B1971](B1971-two-replacements-trust-each-others-trails.md).
