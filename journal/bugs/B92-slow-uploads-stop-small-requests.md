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

About 700 slow uploads still fill a share. They then get 503 as far as a much smaller tenant needs their room and theirs holds over 64 MiB, by [B89](B89-unread-replies-lock-neighbours-out.md)'s rule.

## Test

`tests/clients/test_s3_transfers.py`, and `test_slow_clients_of_larger_tenants_make_room_for_a_neighbours_large_requests` in `tests/clients/test_fairness_neighbours.py`.
Nothing is taken from tenants that each hold under 64 MiB, so a neighbour's large request borrows from the reserve. `test_slow_uploads_of_many_middling_tenants_make_room_for_a_neighbours_large_requests` shows that.

## Cost

A tenant that holds over 64 MiB uploads in blocks of 128 KiB; not measured. While its own uploads fill its share, its requests of over 8 KiB get 503.

## What failed

The first fix only raised the number of uploads that it took to refuse a neighbour's large requests, from 100 to 700.
