# B199: requests that cross a move are not billed

## Found by

The model that tested the manual.

## How it showed

Of 195,000 pipelined requests through ten moves, 177,000 were billed.

## Cause

An owner counted a request as it read it. A relay could not know how far that had got, so it told the next owner to leave out every request that it had sent. So did an owner that became a relay.

## Fix

An owner counts a request as it answers it. One that leaves in order has answered all that it counted, so the next owner counts the rest. After a broken link, all that was sent is still left out.

## Test

`test_a_pipeline_that_crosses_moves_is_billed_whole`, in `tests/clients/test_relays_costs.py`. It checks that the bill is neither too low nor too high.

## Cost

Bytes are still counted as they are read, so those of requests that cross a move may not be billed. Nor may the requests that are under way in a crash.

## What failed

Nothing was tried first. Having the old owner report its count would have needed a new message.
