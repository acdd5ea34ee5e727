# B3061: Overwrites side by side got `ENOSPC` at the quota

## Found by

A model, testing programs and volumes.

## How it showed

Five threads each overwrote 36 MiB of their own file, and 79 of 90 writes failed.

## Cause

The room that other rewrites held counted as gone for good, though the next anchor gives it back.

## Fix

A rewrite is refused only if it does not fit alone, and otherwise waits. Nor does a rewrite's room refuse a write that adds bytes. A write that has stood still for 5 s is not waited for, since it may be waiting for its waiter's lock.

## Test

`pytest tests/clients -k B3061`.

## Cost

Such writes take turns.
