# B300: a key that was found expired in another database could come back

## Found by

A model that read the databases' code again, before any release had it.

## How it showed

It was not seen to happen. A transaction finds a key expired in another database, by `COPY ... DB`, `MOVE` or a `WATCH`, and is then undone. If the owner crashes before the start
of that key's lifetime is stored, its successor could find the key alive for up to 8 s.

## Cause

An undone transaction deletes such keys again, but looked for them only in its own database.

## Fix

It remembers each key's database, as that was before the transaction's swaps.

## Test

`an_undone_transaction_still_deletes_what_it_found_expired_in_another_database`, in `crates/resp/src/commands/tests.rs`.
