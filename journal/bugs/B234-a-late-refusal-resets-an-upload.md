# B234: a late refusal reset a boto3 upload

## Found by

The model that tested the clients.

## How it showed

In an outage of the ledger, `put_object` of 20 MiB ended in an `SSLError`, and never saw its 503. 0.4.0 does the same.

## Cause

boto3 sends `Expect: 100-continue`, and after a second it sends the body anyway. A host took a body that it had not asked for as not being sent, and closed on it.

## Fix

After such an answer the host ends its own side, and drops what comes until the client closes, for 10 s at most.

## Test

`test_a_client_that_sends_its_body_unasked_hears_why_it_is_refused`, in `tests/clients/test_relays_oddities.py`.

## Cost

Such a connection can stay 10 s longer. A body that needs longer than that is still cut off.

## What failed

Nothing was tried first.
