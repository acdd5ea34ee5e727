# B116: one stall made go-redis write twice

## Found by

The model that tested clients.

## How it showed

A pipeline that had run for 1.5 s met a stall of 3.9 s. Of 699 `INCR`s, 1,142 were stored.

## Cause

go-redis has one time-out for all of a pipeline's replies, and each reply started the 4 s afresh.

## Fix

For go-redis, the 4 s run from arrival alone (`resp/src/library.rs`). It is known by its `CLIENT SETINFO`, or with `DisableIdentity` by its login, in which it alone spells both `hello` and `auth` in lower case.

## Test

`tests/clients/test_pipelines_stalled.py`. The finder's script, with go-redis 9.17.2 itself, passed too. The login's spelling was read from go-redis's source, and is tested with a client that copies it.

## Cost

The end of a go-redis pipeline that needs over 4 s gets `TRYAGAIN`, whatever its `ReadTimeout`. So does that of any other client which logs in with that spelling.

## What failed

The same rule for all clients would fail every long pipeline of the others, so it was not built.
