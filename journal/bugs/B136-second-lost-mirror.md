# B136: a second lost mirror stopped its tenant for 5 s

## Found by

The model that tested the core.

## How it showed

With a writer, and the second mirror killed 6 s after the first, the tenant answered nothing for 5.2 s. With both killed at once it was 1.6 s.

## Cause

The first mirror had been away long enough to be replaced at once, but the second had not yet been missed for 1.5 s. So the owner changed its holders by a drain, which
waited for a write that no mirror could take.

## Fix

An owner that takes no writes changes its holders without a drain.

## Test

`test_a_second_lost_mirror_is_replaced_without_waiting_out_a_write`.

## Cost

A write that a returning mirror might still have carried gets `TRYAGAIN`.

## What failed

Nothing.
