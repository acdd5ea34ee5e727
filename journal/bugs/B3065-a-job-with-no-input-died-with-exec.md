# B3065: A job with no input died with `keelbox exec`

## Found by

A model, testing programs and volumes.

## How it showed

A job that was given `</dev/null`, as the manual advises, died when `keelbox exec` was killed. Under `nohup` it died at a logout.

## Cause

It got SIGHUP. Had it survived that, its next output would have met a broken pipe. The promise's test used `trap` and `setsid`.

## Fix

The run goes on following such a job, and drops its output. `keelbox exec` passes on no SIGHUP that it was started to ignore.

## Test

`pytest tests/clients -k B3065`.

## Cost

Such a job keeps its descriptors in the run until it ends, and one that never ends must be killed by hand.
