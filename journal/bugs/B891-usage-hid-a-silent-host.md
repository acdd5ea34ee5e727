# B891: `usage` and `status` hid a silent host that had joined later

## Found by

The model that tested the operator's tools.

## How it showed

With a file from before the host joined, `usage` exited 0 without its counts, and `status` said that all hosts were up. `upgrade finish` passed in the same way.

## Cause

They expected only the hosts of the caller's file, and owners.

## Fix

All three also expect mirrors, and every host that the ledger has heard and that is not drained. From level 8 on, the first group's leader enrols those hosts in its log, so the list outlasts elections.

A fleet at level 7 cannot store that list, so all three go by what the leader and the running hosts of this release remember.

**The rest is open.** At level 7, a host that holds no copy is forgotten once all of those have restarted since it stopped. Its test is expected to fail. A file on each host would not close it, since 0.7.0 writes none, and the upgrade restarts every node.

## Test

`pytest tests/clients -k B891`.

## Cost

A dead host that was never drained must now be revoked. Taking it out of the file is not enough.

## What failed

The first fix went only by the leader's memory. It missed a host that held no copy, and had been down since before the election.
