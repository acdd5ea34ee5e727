# B3242: Dead keys refused a write to a volume

## Found by

A model, by reading, after the same had been shown for uploads.

## How it showed

A tenant deleted a list that took most of its quota. A write or an `fallocate` just after that got `ENOSPC`.

## Cause

A large collection gives its quota back as it is swept, and a volume's room went by what was still stored.

## Fix

Before a call is refused, the run asks for the usage after a sweep. That is a new request, so it is made from level 10. The plain request for the usage does not wait, or each `df` would cost a sweep.

## Test

`pytest tests/clients -k B3242`.

## Cost

Each refusal takes one more round trip to the owner, and a sweep. That was not timed. A sweep that takes over 32 s still ends in `ENOSPC`.
