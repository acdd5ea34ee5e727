# B292: an S3 client that shut its sending side got no answer

## Found by

A model that reviewed 0.5.0.

## How it showed

A client sent a request, called `shutdown(SHUT_WR)`, and read nothing.

## Cause

hyper drops a request at the end of its connection's input, unless `half_close` is on.

## Fix

It is on for clients. But that drop was also what kept the write of a client that had timed out from running later, over its next write, and a close looks the same as a shutdown.
So the connection looks one byte ahead, in `http/parting.rs`. Reads go on. A write is given up at once if the end came over 250 ms after the request. Otherwise it has until 1 s after
it was sent, counting the time for which its body lay unread. It then gets `UNKNOWN`, from a relay only once the owner has given it up too.

## Test

`tests/clients/test_s3_half_close.py`, direct and relayed.

## Cost

Such a client gets `UNKNOWN` for a write that takes over a second. The write of a client that closes without waiting can begin up to a second later.
