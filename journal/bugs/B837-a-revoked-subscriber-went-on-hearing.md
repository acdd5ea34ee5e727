# B837: a revoked subscriber went on hearing

## Found by

The model that checked a record of requests against the promises.

## How it showed

A subscriber that stayed behind heard what was published 20 s after its credential had been revoked.

## Cause

Its runner left only once the mailbox was empty, and new messages kept it from ever being so.

## Fix

A mailbox looks at its client's session as each message is put in, and takes none once that has ended ahead of the tenant's stay. So it does not matter what the runner is waiting for. The client gets what was delivered before, and is closed. A session that ends with the stay, as in a move, still gets the last messages.

## Test

`pytest tests/clients -k B837`.

## Cost

One more lock for each delivery. `PUBLISH` counts the subscriber until it is closed.
