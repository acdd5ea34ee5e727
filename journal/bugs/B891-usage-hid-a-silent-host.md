# B891: `usage` and `status` hid a silent host that had joined later

## Found by

The model that tested the operator's tools.

## How it showed

With a file from before the host joined, `usage` exited 0 without its counts, and `status` said that all hosts were up. `upgrade finish` passed in the same way.

## Cause

They expected only the hosts of the caller's file, and owners.

## Fix

All three also expect mirrors, and hosts that the leader has heard and that are not drained. `usage` adds any host whose counts others keep (B892).

The ledger has no lasting list of hosts. So `status` and `upgrade finish` still miss an unlisted host that holds no copy and has been down since before the last election. `usage` misses it only if no run has ever read it.

## Test

`pytest tests/clients -k B891`.

## Cost

A dead host that was never drained must now be revoked. Taking it out of the file is not enough.

## What failed

Nothing.
