# B126: a retired host stays a mirror

## Found by

The model that tested the operator's tools.

## How it showed

After one of three hosts is retired, every tenant keeps it as a mirror, and is short of a copy for good. A fleet that shrinks to one host takes no writes.

## Cause

Confirmed. Upkeep replaced and added mirrors, and never dropped one.

## Fix

A mirror that would be replaced is dropped if there is no host for that, the others are whole, and they are as many as the bundle's `copies` asks for.
The last mirror is dropped only on the operator's word: the bundle has `copies` 1, and the ledger says that the host is drained or revoked. Silence is never enough.

## Test

`test_a_fleet_that_shrinks_to_two_hosts_misses_no_copy` and `test_a_fleet_that_shrinks_to_one_host_takes_writes` in `tests/clients/test_operator_promises.py`.

## Cost

None.

## What failed

Dropping only mirrors that the list of hosts calls draining did not pass the test, since a revoked host leaves that list.
