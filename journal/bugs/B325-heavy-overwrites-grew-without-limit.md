# B325: Heavy overwrites grew a region without limit

## Found by

A trial of failures with gigabytes of data.

## How it showed

1.25 GB of small records took 6 GB, against 2.4 GB when freshly loaded.

## Cause

Writers were paced by the fold alone. A chore that they waited for gave its sweep one step, and a sweep frees little until its end.

## Fix

[A brake on writers, and cheaper sweeps](../region-churn.md).

## Test

`heavy_overwrites_keep_within_half_again_the_fresh_size_and_never_stop_the_writers`, in `crates/region/tests/region/churn.rs`. It reached 2.16 times the fresh size before.
