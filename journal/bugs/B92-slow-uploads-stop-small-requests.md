# B92: slow uploads stopped small requests

## Found by

The model that tested S3.

## How it showed

Beside 100 slow uploads, requests for ten bytes got 503, a quiet neighbour's too. A burst of uploads cut downloads off.

## Cause

An upload took 2 MiB at its first byte for as long as any room was left. A download's 30 tries for memory were used up at once, since a tenant
that has waited in vain is refused at once for a second.

## Fix

A stream takes large blocks only while its tenant holds little and has room to spare. Otherwise it takes 256 KiB. An object of up to 8 KiB needs no room,
as its connection has paid for that. A download waits 60 s by the clock.

## Test

`tests/clients/bugs/test_transfers.py`.

## Cost

A tenant that holds over 64 MiB uploads in blocks of 128 KiB; not measured. About 700 slow uploads still fill a share, and then its requests of over 8 KiB get 503.

## What failed

Nothing.
