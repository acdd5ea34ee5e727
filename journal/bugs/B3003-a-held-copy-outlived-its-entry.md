# B3003: a held copy outlived its call's entry, and undid a newer write

## Found by

A model, following a lead from a review of the design.

## How it showed

A host held a copy's first attempt, and the second copied 1 KiB. The source grew to 832 MiB, and the target was overwritten. The host let the first attempt go, and slowed its reads until the entry had been swept. It then landed.

## Cause

The entry's life followed the size of the attempt that ran, and the held one's grace followed its own. The look ahead asked for the entry only if its work failed. An upload whose file shrank between two attempts had the same fault.

## Fix

An attempt has a horizon, up to which it would find any entry of its call. That is at first its signature's end. Each look that finds none moves it to 30 minutes from then, and long work looks every 5 minutes.
Past its horizon an attempt gets a 503. [The design](../s3-calls-run-once.md#an-attempt-that-outlives-its-entry) has the options.

## Test

`a_long_attempt_runs_only_if_it_cannot_have_missed_an_entry`, in `crates/s3/src/once/tests.rs`.

## Cost

One more lookup in the look ahead of a large upload or a copy, and one read for each 5 minutes that it takes.
