# B1072: `archive run --once` ignores its timeout on a hung bucket

## Found by

It was on the list of known bugs, with no script.

## How it showed

With `--timeout 1s`, it still waited after 10 s for a bucket that did not answer.

## Cause

Requests to a bucket have a fixed timeout and fixed retries. `--timeout` is looked at only between rounds.

## Fix

None yet: this is open. It needs a measure of progress within a request.

## Test

`pytest tests/clients -k B1072` is expected to fail.

## Cost

None.

## What failed

Giving each request the command's timeout lost by reasoning: a pack's upload over a slow link would then never end.
