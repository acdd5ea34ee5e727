# B140: an owner's stop gave errors to a relayed client that read slowly

## Found by

The model that tested clients.

## How it showed

A client of another host read 28 MB of replies at 600 KB/s while the owner stopped. It got `UNKNOWN` and `FENCED`, all true.

## Cause

A relay takes only 256 KiB ahead of its client, and a stopping owner waits 19 s for its replies to be taken.

## Fix

An owner that stops serving says so on each trunk for records, and the relay then lifts the limit on what may be on its way (`enclave/src/trunk/mod.rs`). So the last replies wait at the relay.

## Test

`tests/clients/test_relays_slow.py`.

## Cost

The relay holds those replies, about 16 MiB for each such connection, and charges them to the tenant. Each trunk has one more stream.

## What failed

Nothing.
