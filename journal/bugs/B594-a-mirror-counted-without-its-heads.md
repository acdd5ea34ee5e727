# B594: a mirror counted after a move that it could not save

## Found by

Reading the fix of [B480](B480-a-forgotten-move-lost-a-write.md).

## How it showed

A mirror that could not write its file of heads took commits all the same. After a power cut and a forced ledger nobody remembered the move, so the old holders could serve the old version.

## Cause

The failure was only logged. A save also reported success if another thread had just given the file up.

## Fix

The comparison fails, so the copy does not count, and the owner asks again every half second. That holds only for tenants with such an unsaved fence. A save repeats until the file that it wrote is the one that it synced.

The cost is that a tenant takes no writes after a move while none of its mirrors can write that file. A full disk keeps room for it.

## Test

`no_write_rests_on_a_move_that_the_mirrors_cannot_remember`.
