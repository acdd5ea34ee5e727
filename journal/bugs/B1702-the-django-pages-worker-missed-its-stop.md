# B1702: the Django page's worker missed its stop

## Found by

`.ci/run`, on an idle machine.

## How it showed

The page's last step sent SIGTERM once, and waited for ever. The worker had just been started afresh after the failover, and went on taking jobs.

## Cause

RQ's pool passes a stop on as one SIGINT. A script's background jobs begin with SIGINT ignored, and a worker that is still starting then misses it.
On plain Valkey, with no Keelbox, 6 of 32 such pools outlived a SIGTERM that was aimed at their start. A second one ended all six.

## Fix

The page repeats the signal every 10 s, until its runs have ended.

## Test

`tests/clients/test_django_guide.py` follows the page, and is unchanged. It does not force the race.

## Cost

The step takes 10 s, and the second signal cuts a job that is still running then.

## What failed

Two tries to reproduce it showed nothing, since they did not ignore SIGINT. The fix of B1662 was suspected meanwhile.
