# B1327: a test wrote before its client had begun to wait

## Found by

A run of the tests on a very busy machine.

## How it showed

In `test_replies_match`, a relayed `XREAD BLOCK` got `WRONGTYPE` after another client's `SET`.

## Cause

The test took the reply to a read ahead of the `XREAD` as a sign that this was waiting. With the ledger on the same machine, a busy owner can have that read confirmed before its next step.
The `SET` then comes first, and `WRONGTYPE` is right.

## Fix

The read ahead has a long reply, and the owner takes a step for each part that it sends. What the test asserts is the same.

## Test

`pytest tests/clients -k B1327`. On a starved fleet the old sign was wrong in 18 of 4,443 tries, and the new one in none of 1,973.

## Cost

Nothing in the product.

## What failed

A script made the long reply at first. That was wrong in 2 of 2,658 tries with six clients of one tenant, probably because the `XREAD` waited behind another client's script.
