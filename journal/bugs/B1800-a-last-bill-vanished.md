# B1800: a last bill vanished when its name was used again

This is the half of B1800 about bills.

## Found by

A model that used Keelbox as a hosting service would.

## How it showed

A customer was deleted, and another took its name before the next `usage`. The first one's last traffic was on no bill.

## Cause

Hosts count by id, and still had the counts. But `usage` listed the ledger's heads, and that list has only each name's last tenant.

## Fix

The ledger also lists its *forerunners*: the tenants whose names have been used again. It has always kept their chains, so bills that had vanished come back. `usage` gives a row for each id, with a name's present tenant last, and its table shows the ids. It needs level 9.

## Test

`pytest tests/clients -k B1800`.

## Cost

One more read of each group, and another for every 1,024 forerunners. A script that keys bills by name must now go by `id`.

## What was rejected

Keeping names in the file `usage-seen` would miss a tenant that came and went between two runs, and every reader with another file.
