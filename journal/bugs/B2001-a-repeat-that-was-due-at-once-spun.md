# B2001: a repeat that was due at once kept its committer spinning

## Found by

The ledger's storm of witnesses, which never ended. It came with [repeats](../path-to-the-witnesses.md), and is in no release.

## How it showed

The test used a whole core for 13 minutes, in `WitnessLinks::transmit`.

## Cause

A repeat is due a part of a round trip after its question. If the round trip has been timed as nothing, it is due at once. But no repeat goes at the instant of its question, so the alarm rang again and again. It takes a clock that stands still, as a test's does and a host's can.

## Fix

A repeat is due no sooner than a millisecond after its question.

## Test

`cargo test -p keelbox-ledger --test ledger every_witnessed_verdict_is_true_while_a_minority_runs_twice`.
