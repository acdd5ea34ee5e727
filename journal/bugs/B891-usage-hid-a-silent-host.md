# B891: `usage` and `status` hid a silent host that had joined later

## Found by

The model that tested the operator's tools.

## How it showed

With a file from before the host joined, `usage` exited 0 without its counts, and `status` said that all hosts were up. `upgrade finish` passed in the same way.

## Cause

They expected only the hosts of the caller's file, and owners.

## Fix

All three also expect mirrors, and every host that the ledger has heard and that is not drained. From level 8 on, the first group's leader enrols those hosts in its log, so the list outlasts elections.

Level 7 could not store that list, so release 0.8.0 went by what the leader and the running hosts remembered, and forgot a host once all of those had restarted. That went with level 7:
every fleet that 0.9.0 runs keeps the list from its first start, even before `upgrade finish`.

## Test

`pytest tests/clients -k B891`.

## Cost

A dead host that was never drained must now be revoked. Taking it out of the file is not enough.

## What failed

The first fix went only by the leader's memory. It missed a host that held no copy, and had been down since before the election.
