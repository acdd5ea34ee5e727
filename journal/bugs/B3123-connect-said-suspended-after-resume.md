# B3123: `keelbox connect` said `SUSPENDED` after `tenant resume`

## Found by

A model, testing the clients. It was before any release.

## How it showed

For up to 250 ms after the resumption, a new connection's request was refused.

## Cause

A request was given the last login's refusal, which was older than the request.

## Fix

A refusal bears the time at which its login was dialled, and answers only the searches that had begun by then. Any other waits for the next try.

## Test

`pytest tests/clients -k B3123`.

## Cost

A refusal can take 250 ms longer.
