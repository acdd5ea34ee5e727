# B848: watches that had ended kept their memory

## Found by

The model that tested hosts under stress.

## How it showed

Tenants watched or waited for many keys and left. The idle host stayed past its cap.

## Cause

Dead watches were swept out only when later ones had doubled the table, while their charge ended at once.

## Fix

A key leaves the table with its last watcher, so there is no sweep. The table has its own lock, since a watch may be dropped with or without the region's.

## Test

`pytest tests/clients -k B848`. Its host is killed if its peak memory passes `--memory`.

## Cost

One more allocation for each watch, and one more lock for each transaction that writes.
