# B452: `archive recover` silently skipped a name that had been deleted

## How it showed

An operator recovers a lost cell's tenants with `--suffix -recovered`, finds the time wrong, deletes them and runs it again. It said "Recovered 0 tenants" and exited 0. So it would for a suffix that an earlier
incident had used. The runbook's next step deletes the old tenants.

## Cause

A new name that had a tombstone was counted neither as missing nor as taken.

## Fix

With `--of-hosts` such a tenant is recovered. If the same file lists it, the command fails and asks for a new file, since this one would give it the secret that its deletion ended.
For a whole fleet a deleted name is still left out, because a repeat must not undo a deletion, but the command now names it.

## Test

`test_a_lost_hosts_tenant_comes_back_under_a_name_that_was_deleted`.
