# B132: A run that gave up had evicted the running one

## Found by

The model that tested clients.

## How it showed

The ledger stalled just as a second run asked for the volume. That run exited 125 after 15 s. When the ledger came back, the first run was killed.

## Cause

The limit of 15 s still held after a request that named the holder had been sent, and such a request cannot be called back.

## Fix

From that request on, the run waits for the fleet as if its program had started.

## Test

`tests/clients/test_run_starts_and_stops.py`: `test_a_run_that_has_asked_for_the_volume_does_not_give_up`.

## Cost

Such a run waits without limit. A signal ends it, and the request may then still take effect.

## What failed

The finder's script waits for the second run to end before it resumes the ledger, so it now times out. The test resumes the ledger after 27 s.
