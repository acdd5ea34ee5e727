# B81: a failed restore kept its copy

## Found by

The model that tested the operator's tools.

## How it showed

Each restore that failed left its copy, or a part of it, on its host and on the mirrors that it had tried. Nothing listed or removed those.

## Cause

The copy has the next generation's number, so it was a stray only two generations later. Its segments could not be told from those of a generation that had begun meanwhile.

## Fix

The host removes the segments that it made if the copy fails half way, if no mirror takes them, or once the fence's slot has gone to another record. It has the mirrors remove theirs.

For a crash, or a mirror that cannot be reached, a restore's segments carry a mark in their ids, which no other segment has. One that its own generation does not need is a stray at once.
One that is ahead of the ledger is listed as a leftover. It goes once an anchor has come after it, since the restore's fence can then never land. Both need the usual proof that no lost head wants it.

## Test

`test_a_failed_restore_leaves_no_copy_behind`, and `tests/clients/test_restores_room.py`.

## Cost

One more request in links 5, and one more reason for a leftover. The id of a restore's segment has 96 random bits, and not 128. A mirror lists a long restore as a leftover while it runs.

A tenant that is neither written nor booted keeps the copy, since the fence could still land. What an earlier release left has no mark, and still goes after two boots.

## What failed

Telling each mirror as soon as it had failed would be wrong: the request could arrive after another mirror had let the restore succeed.

Listing the folder before each boot's fence would have served the owner, but not a mirror that comes back later. Giving the segments the old generation's number would have let a
host that is no holder remove them under a running restore.
