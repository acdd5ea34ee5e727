# B893: `archive run --once` exited 0 without refused tenants' writes

## Found by

The model that tested the archive.

## How it showed

The ledger lost its disks and was forced, so a tenant was refused. `--once` exited 0, and the archive lacked the tenant's last write.

## Cause

The command took what it owed from the ledger's heads alone.

## Fix

A tenant counts as archived only while a host serves it. Before it exits 0, the command also asks the hosts for the tenants that they do not serve, and fails for each that the ledger lacks. That request needs level 8.

## Test

`pytest tests/clients -k B893` kills a tenant's only host, and forces an emptied ledger.

## Cost

`--once` now fails for an idle tenant whose hosts are down, as the manual always said. It asks each host one more question.

## What failed

The first fix had only the first half, and the case still showed. A ledger that has lost everything lists no head, so nothing was owed.
