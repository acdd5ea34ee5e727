# B18: a broken relay gave a final 400

## Found by

The model that reviewed the code.

## How it showed

A relay was paused for 63 s in the middle of a `PUT`. The client, which had sent every byte, got 400 `IncompleteBody`.

## Cause

Every failure to read a body was blamed on the client.

## Fix

Every such failure is 503 `TRYAGAIN`. A host cannot tell a silent client from a silent relay, a balancer, or its own pause. A body that arrives
whole and is malformed still gets a 400.

## Test

`tests/clients/test_s3_endings.py`: twelve uploads through a paused relay, and one that is cut below TLS.

## Cost

A client with broken HTTP chunking gets a 503 too.

## What failed

Nothing.
