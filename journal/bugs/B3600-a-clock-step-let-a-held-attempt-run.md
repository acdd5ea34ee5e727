# B3600: boto3's held attempt undid a newer write after its clock had stepped back

The fix of [B3001](B3001-forked-jobs-lose-s3-writes.md) caused it, and no release has it.

## Found by

A model, testing the archive.

## How it showed

A host held the first attempt of a `put_object`, and the client's clock stepped back 10 s. The retry succeeded, and so did a newer write. The host let the first attempt go, and the old bytes were back.

## Cause

A request from botocore with a lower number and a later date than the attempt that ran counted as a new call. That trusted the client's clock, which the host of a client in an enclave can set.

## Fix

Another number always fits, as it did for the other libraries. That removes a kind of library from the rule.

## Test

`pytest tests/clients -k B3600`. B3001's test took that very request for a new call, and now does so only for libraries that are not known.

## Cost

If a machine is cloned with its memory, botocore draws one id in both copies, and the first call ran only on a retry, then the second call passes for a repeat. It must also have the same target and body.
