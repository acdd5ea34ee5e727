# B1808: an empty bound deleted members, and groups broke no `WATCH`

## Found by

A model that read Valkey's newer releases.

## How it showed

`ZREMRANGEBYSCORE z ( +inf` deleted every member above 0. A program sends that when it joins `(` to an empty variable.
And a transaction ran though `XACK`, `XREADGROUP`, `XCLAIM` or `XGROUP` had changed its watched stream.

## Cause

Both copied Valkey 9.1.0, which the tests compare with, and both were faults of that release. [B1044](B1044-empty-score-bound.md) had even added the first.
Valkey 9.2 refuses the bound, and 9.1.5 breaks the `WATCH`.

## Fix

Follow the newer one. The cases are from `zslParseRange`, and from each `signalModifiedKey` in `t_stream.c`, at 9.2.2. They were read, and no newer Valkey was run.
A new consumer counts as a change. One that only asks in vain does not.

## Test

`pytest tests/clients -k B1808`.

## Cost

A `WATCH` of a stream takes a second flag.

## What failed

Touching the stream's record would have been one line. But blocked readers watch that record, so each `XACK` would have woken every `XREAD` of the stream for nothing.
It was rejected by reading.
