# B480: a forced ledger that had forgotten a move lost a write, silently

## Found by

[A review](../review-of-logins-and-forcing.md) of a case that the manual listed as a limit.

## How it showed

An idle tenant moved to another cell, and took a write. That needed under a second of simulated time. Then every host lost power, and the ledger lost the move with its disks.
After `ledger force`, the old holders passed the check and served the old version. Nothing was refused.

## Cause

The check asks the holders that the ledger names. The new ones were known only from fences, which a host syncs up to 2 s late.

## Fix

A mirror syncs its file of heads before it compares a copy, if any fence since the last such sync has added a holder. So old and new holders alike remember the move before a write can rest on it.
The tenant is refused, and `reinstate` finds the commits.

| Option | Verdict |
|---|---|
| The check asks every host | It would wait for any dead host, and ask 300 for each tenant |
| The owner syncs the fence that it makes | An owner adds holders when its own disk is failing, and that one disk may be the one that is lost |
| A mirror syncs at every comparison | A restart compares 10,000 copies |
| **A mirror syncs when a holder has been added** | At most one sync for each comparison that follows such a fence. Creations, restarts and plain failovers add none |

## Test

`a_write_just_after_a_move_to_other_holders_altogether_is_kept`. Its first draft passed without the fix, because the new holders had no other tenant, and a host syncs its first file of heads at once.
