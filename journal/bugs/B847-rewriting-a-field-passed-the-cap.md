# B847: a script that rewrote a field passed `--memory`

## Found by

The model that tested hosts under stress.

## How it showed

A loop of `HSET` on a key of 1,000 bytes took about 430 MiB that were charged to nobody.

## Cause

`Txn::touch` kept another copy of the key at each call, and nothing counted them.

## Fix

They are a set, and count in `Txn::commit_bytes`.

## Test

`pytest tests/clients -k B847`. Its host is killed if its peak memory passes `--memory`.

## Cost

A lookup in that set for each touch.
