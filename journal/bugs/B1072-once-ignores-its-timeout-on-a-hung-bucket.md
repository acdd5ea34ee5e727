# B1072: `archive run --once` ignores its timeout on a hung bucket

## Found by

It was on the list of known bugs, with no script.

## How it showed

With `--timeout 1s`, it still waited after 10 s for a bucket that did not answer.

## Cause

Requests to a bucket have a fixed timeout and fixed retries. `--timeout` is looked at only between rounds.

## Fix

Every request to a bucket gets the command's `--timeout`. One that moves many bytes gets a second more for each 16 KiB, but only while the bucket answers a small request beside it within the timeout.

## Test

`pytest tests/clients -k B1072`.

## Cost

A bucket that takes over 30 s for a small request needs a longer `--timeout`. A round has several shards' requests in turn, so a command can take a few times its timeout.

## What failed

Giving each request the command's timeout lost by reasoning: a pack's upload over a slow link would then never end.
