# B818: a key expired inside the transaction that set it

## Found by

The model that tested the Redis port.

## How it showed

`MULTI`, `SET k 0 EX 1 NX`, `INCR k` waited behind scripts, and left a counter with no lifetime.

## Cause

A step keeps its ticket while it waits. A later request noted a time for that ticket, so the lifetime had ended before it was set. Reading found two more routes. Another's lifetime could get its start between two looks at the key. And a short lifetime could end before a time by which another thread had already hidden keys.

## Fix

- A transaction's own lifetimes have not begun, whatever has been noted.
- No lifetime starts before its transaction's date, or ends before the keys that are hidden.
- A transaction keeps to the starts that it first saw. `Timeline` copies them on write.

## Test

`resp/src/commands/tests/time.rs` sets each time by itself, so it needs no race.

## Cost

Noting a start copies up to 32 KiB if a transaction is using the list. No format changes.

## What failed

Testing `is_own` first was not enough, by reading: the key would have gone as soon as `EXEC` answered. Remembering each start that a transaction has asked for would take memory for each key of a `KEYS`.
