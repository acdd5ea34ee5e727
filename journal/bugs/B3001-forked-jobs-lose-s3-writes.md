# B3001: forked pyarrow jobs got success for S3 writes that never happened

New in 0.9.0, with the fix of [B1803](B1803-a-held-put-undid-a-newer-one.md).

## Found by

A model, testing the clients.

## How it showed

With no fault, a program made one call with pyarrow and then forked a job at a time. From the second job on, copies, moves, deletions and uploads of the same bytes succeeded and changed nothing.

## Cause

The AWS SDK for C++ draws `amz-sdk-invocation-id` from a generator that a fork copies. Keelbox took the id for unique, and gave each later job the first one's answer.

## Fix

An id counts only from a library whose ids are unique, and only if the attempt's number and date fit the one that ran (`s3/src/once/identity.rs`). The first check applies at once. The second needs a
longer entry, and so level 10. [The design](../s3-calls-run-once.md#whose-ids-count) has the options.

## Test

`pytest tests/clients -k B3001` forks real pyarrow jobs, and sends one id again under three agents.

## Cost

Other SDKs run each attempt again, as in 0.8.0. An entry is 7 bytes longer.
