# B1931: small writes waited for long steps of the sweep

## Found by

The model that tested the Redis front end, before any release.

## How it showed

Beside three bulk writers whose keys had lifetimes, the p99 of a lone `SET ... EX` was about twice that of 0.8.0's code.

## Cause

[B1806](B1806-dead-data-gave-oom.md)'s fix made a step as large as the writers' lead. Such a step is long work, which runs alone, so every other transaction of the tenant waited for it.

## Fix

Steps are as short as in 0.8.0 again. The sweep keeps a debt over all of them, and bulk writers wait while that is high. [Keeping pace](../keeping-pace-with-dead-data.md) has the numbers.

## Test

`bulk_writers_wait_through_many_short_steps_and_small_ones_for_none` in `crates/resp/src/sweeper.rs` checks the debt, and `pytest tests/clients -k B1806` that the sweep keeps pace. No test times the small write.

## Cost

The small write's median is higher than with long steps, which held the bulk writers back for longer at a time. It is still below that of 0.8.0's code.

## What failed

Nothing else was tried.
