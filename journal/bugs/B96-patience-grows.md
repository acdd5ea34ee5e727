# B96: A run waited ever longer on silent hosts

## Found by

The model that tested programs and volumes.

## How it showed

A busy run left a silent host after 3, 3, 6, 6 and 12 s, though the next address always answered. And it never got past a name's first address if that was silent.

## Cause

Only an idle link reset the patience. Each attempt connected to a name's addresses in the same order, and the first used up the attempt.

## Fix

Any prompt answer resets the patience. The client resolves each name itself, and its addresses take turns.

## Test

`tests/clients/test_run_starts_and_stops.py`: the two tests marked B96.

## Cost

An address that refuses connections now costs an attempt of its own, and a pause of 10 to 250 ms.

## What failed

The first test passed on 0.4.0 until its ledger was 30 ms away: with a nearer one, the link was idle often enough.

The finder's script now measures 3.1 to 3.2 s six times, but cannot decide: it expects seven connections, and [B31](B31-unexecutable-program-takes-over.md) has added one.
