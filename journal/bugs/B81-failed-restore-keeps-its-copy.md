# B81: a failed restore kept its copy (open in part)

## Found by

The model that tested the operator's tools.

## How it showed

Each restore that failed left its copy, or a part of it, on its host and on the mirrors that it had tried. Nothing listed or removed those.

## Cause

The copy has the next generation's number, so it is a stray only two generations later.

## Fix

The host removes the segments that it made if the copy fails half way, if no mirror takes them, or once the fence's slot has gone to another record. It has the mirrors remove theirs.

## Test

`test_a_failed_restore_leaves_no_copy_behind`, and `tests/clients/bugs/test_restore_room.py`. In that, `test_a_restore_that_a_crash_cuts_short_leaves_nothing` is expected to fail.

## Cost

One more request in links 5.

## What failed

A copy that is cut short by a crash, or is on a mirror that cannot be reached, still stays until the tenant has booted twice. Its segments cannot be told from those of a
generation that has begun meanwhile, or of one that the ledger has lost, and a wrong guess would lose data. No fix was tried.

Telling each mirror as soon as it had failed would be wrong: the request could arrive after another mirror had let the restore succeed.
