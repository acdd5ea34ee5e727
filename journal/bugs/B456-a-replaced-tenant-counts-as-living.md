# B456: A lost tenant counted as living for an hour after its name was used again

## How it showed

It was found by reading. A tenant's hosts are lost, and the operator deletes it and recovers it under its own name. The archive then showed both as living for up to an hour.
`archive recover --at` gives a name to the tenant that was found deleted first after that time. So for a time in that hour it would have taken the old tenant's last point, and not the new one's.

## Cause

An archiver asks the ledger about an unserved tenant once, and then only every hour.

## Fix

It asks in every round about one whose name another tenant is serving.

## Test

`test_a_lost_tenant_is_found_deleted_as_soon_as_another_has_its_name`.
