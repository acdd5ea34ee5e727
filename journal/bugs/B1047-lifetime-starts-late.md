# B1047: a lifetime started late if its client had gone

## Found by

The model that checked a record of clients' requests.

## How it showed

A key that was set with `PX` lived for seconds too long if its client closed before the reply.

## Cause

The start was noted only when the reply was taken.

## Fix

A runner that is dropped still awaits its writes, and notes their starts.

## Test

`pytest tests/clients -k B1047`.

## Cost

Nothing that was measured.

## What failed

Nothing else was tried.
