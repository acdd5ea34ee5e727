# B2090: a pipelined `SET` read the leaf of its key

## Found by

A model that was counting what a `SET` asks of the disk.

## How it showed

In a database with one collection or lifetime, fetching ahead for 200 cold `SET`s took 176 reads, and the commands then used none of them. They waited for those reads all the same.

## Cause

The prefetch knew two cases: a `SET` that reads nothing, and one that reads its key's whole entry. A `SET` in such a database needs only `KeyMeta`. `SET ... EX` and `SETEX` got the second case in any database.

## Fix

A request that replaces its key whatever it holds has only `KeyMeta` fetched, and nothing if the database has none.

## Test

`a_set_reads_nothing_of_the_string_that_it_replaces`, in `crates/resp/src/commands/tests/cold.rs`.

## Cost

None is known.

## What failed

Nothing.
