# B190: a host that woke ran S3 writes of any age

## Found by

The model that tested the clients a third time.

## How it showed

Uploads, deletes and copies lay for 8 s in a paused relay's sockets. Their client wrote the keys again through another host. The relay woke, and all 12 old writes landed. 0.4.0 does the same.

## Cause

The fix of [B4](B4-woken-host-runs-an-abandoned-write.md) was in the Redis front end alone.

## Fix

The pulse has moved to the enclave, and both front ends date their input by it. An S3 write that may be from before a pause of 4 s gets a 503. An owner runs none from a tunnel whose relay has at any time been away, as for Redis. It sends a new one back to the relay, which knows its age.

## Test

`test_a_host_that_wakes_runs_no_upload_or_delete_that_has_waited`, in `tests/clients/test_relays_oddities.py`.

## Cost

A write that comes within 0.3 s after such a pause can get a 503 too. So does an upload that was under way. So does one through a host that stands still for 2.5 s ([B230](B230-a-short-pause-spoils-an-upload.md)).

## What failed

The first fix dated only a request's head. The model that read the fix landed an upload whose body alone had waited. Each piece of a body is checked now.

The model that read the second fix paused a relay between that check and its sending, and lost up to 44 writes of 288. The owner had asked only whether the relay was there now.
