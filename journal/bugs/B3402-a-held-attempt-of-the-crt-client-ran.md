# B3402: a held attempt of the aws CLI's CRT client undid a newer write

The fix of [B3001](B3001-forked-jobs-lose-s3-writes.md) caused it, and no release has it.

## Found by

A model, testing the clients.

## How it showed

`aws s3 cp` ran with `preferred_transfer_client = crt`. A host held the first attempt, and the retry succeeded. Another client wrote the object, the host let the first attempt go, and the old bytes were back.

## Cause

The rule trusted a library to count its attempts, and took the same number with another date for a new call. But botocore builds the request once, and the Common Runtime signs it afresh for each retry.

## Fix

| Change | What it closes by itself |
|---|---|
| A request with the call's id that is dated no later than the attempt that ran is a repeat, whatever its number | Every held attempt of any sender that signs by a clock which does not step back, known or not |
| With `CRTS3NativeClient` in a known library's agent, any number and date fit | That client's retry after a lost reply, which would run a second time |

The first trusts no count. It is safe for two calls that share an id too: the one that was sent first and arrives last overlaps the other, and writes the same bytes.

Refusing every request that does not fit would be safe for any client. It was not built, since a new call with a copied id would then fail where it now runs.

## Test

`pytest tests/clients -k B3402`.

## Cost

A sender that is not known here and gives every attempt one number runs a call again if a reply is lost. That happens while its caller still waits.
