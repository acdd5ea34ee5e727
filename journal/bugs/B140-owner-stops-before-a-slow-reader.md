# B140: an owner's stop gives errors to a relayed client that reads slowly (open)

## Found by

The model that tested clients.

## How it showed

A client of another host read 28 MB of replies at 600 KB/s while the owner stopped. It got `UNKNOWN` and `FENCED`, all true.

## Cause

A relay takes only 256 KiB ahead of its client, and a stopping owner waits 19 s for its replies to be taken.

## Fix

None yet. The owner could tell the relay to take all that is left, which is 16 MiB at most.

## Test

`tests/clients/bugs/test_slow_relays.py`, expected to fail.

## Cost

None.

## What failed

There was no time to try it.
