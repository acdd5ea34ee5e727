# B61: a clock past 9999 ended a host

## Found by

The model that tested neighbours.

## How it showed

With that clock, S3 connections panicked, and one `GET /health` aborted the enclave.

## Cause

`hyper` formats the wall clock whenever a server is polled, even with its date header off, and `httpdate` panics outside 1970 to 9999.

## Fix

The workspace patches `httpdate` with a small crate that clamps the time. The ports for clients also got the links' fixed date for TLS.

## Test

`tests/clients/test_ports_far_clocks.py`. `test_s3_time.py` and the hostile host no longer excuse a closed connection past 9999.

## Cost

A program that embeds the enclave must add the same patch.

## What failed

With the patch alone, the test's clock of 1927 still aborted the host, in `rustls`. That is why TLS changed too.
